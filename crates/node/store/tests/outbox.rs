//! Whatever was sent since the stable checkpoint can be had again, byte for byte.

use bytes::Bytes;
use roundhouse_model::{Batch, Round};
use roundhouse_protocol::{Message, Stage, Stamp};
use roundhouse_sim_machine::SimDisk;
use roundhouse_store::Outbox;

fn stamp(after: u64, round: u32) -> Stamp {
    Stamp { after: Batch(after), stage: Stage::Round(Round(round)) }
}

/// Sixty jobs of five rounds, with a checkpoint after every twentieth. Receivers 0 and 2 get the same body.
fn filled() -> (Outbox, Vec<Vec<Message>>) {
    let outbox = Outbox::new(SimDisk::new(0).mount());
    let mut sent = Vec::new();
    for after in 0..60 {
        for round in 0..5 {
            let shared = Bytes::from(vec![after as u8; round as usize * 100]);
            let bodies = vec![shared.clone(), format!("{after} {round}").into(), shared];
            sent.push(outbox.append(stamp(after, round), bodies).unwrap());
        }
        if (after + 1) % 20 == 0 {
            outbox.seal();
        }
    }
    (outbox, sent)
}

#[test]
fn messages_come_back_in_order_from_any_stamp() {
    let (outbox, sent) = filled();
    for (first, receiver) in (0..sent.len()).zip((0..3).cycle()) {
        let expected: Vec<_> = sent[first..].iter().map(|messages| messages[receiver].clone()).collect();
        assert_eq!(outbox.read(receiver, expected[0].stamp, usize::MAX).unwrap().messages, expected);
        assert_eq!(outbox.read(receiver, expected[0].stamp, 0).unwrap().messages, expected[..1]);
    }
    let beyond = outbox.read(0, stamp(60, 0), usize::MAX).unwrap();
    assert_eq!((beyond.messages.len(), beyond.newest), (0, Some(stamp(59, 4))));
}

#[test]
fn trimming_keeps_all_that_a_replay_from_the_stable_checkpoint_needs() {
    let (outbox, _) = filled();
    assert!(!outbox.can_trim(Batch(19)));
    outbox.trim(Batch(20));
    assert_eq!(outbox.read(1, Stamp::first_after(Batch(20)), usize::MAX).unwrap().messages.len(), 200);
    assert_eq!(outbox.read(1, stamp(19, 4), usize::MAX).unwrap().messages, []);
}
