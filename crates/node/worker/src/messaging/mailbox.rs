//! The messages that a cell has not opened yet. No I/O, and no clock of its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use roundhouse_protocol::{Message, Sender, Stamp};
use tokio::time::Instant;

/// The room for messages that are not wanted yet. At the cap the latest are handed to the `overflow`.
///
/// The wanted ones do not count: they are the cell's inbox, which the log has reserved room for.
pub(super) const EARLY_BYTES_MAX: usize = 3 << 19;
/// The same for all the cells of a node, which replay together when it starts or stands in for another.
const NODE_EARLY_BYTES_MAX: usize = 2 * EARLY_BYTES_MAX;
/// Each may keep this much whatever the others do, so that a small graph's rounds go on beside a large replay.
const OWN_EARLY_BYTES: usize = 16 << 10;
const OVERHEAD_BYTES: usize = 160;
/// How many opened messages are remembered, to compare with a peer replica's copies that come later.
const OPENED_MAX: usize = 256;

/// What the early messages of all of a node's cells take.
#[derive(Clone, Default)]
pub(crate) struct EarlyBytes {
    taken: Arc<AtomicUsize>,
    /// What a large node adds to their room. One cell may have a quarter of it, for the pages of the jobs that are queued.
    further: usize,
}

impl EarlyBytes {
    pub(crate) fn with_further(further: usize) -> Self {
        Self { further, ..Self::default() }
    }
}

pub(super) struct Mailbox {
    wanted: Stamp,
    /// Who the wanted messages are from. Empty once they are taken.
    senders: Vec<Sender>,
    /// Those of them whose message is not here.
    missing: Vec<Sender>,
    is_taken: bool,
    messages: BTreeMap<(Stamp, Sender), Waiting>,
    early_bytes: usize,
    node_early_bytes: EarlyBytes,
    /// The latest stamp that some copy of each sender is known to have sent.
    heard: BTreeMap<Sender, Stamp>,
    opened: VecDeque<(Stamp, Sender, u32)>,
}

pub(super) struct Waiting {
    pub(super) message: Message,
    pub(super) ready_at: Instant,
}

impl Mailbox {
    pub(super) fn new(first: Stamp, node_early_bytes: EarlyBytes) -> Self {
        Self {
            wanted: first,
            senders: Vec::new(),
            missing: Vec::new(),
            is_taken: false,
            messages: BTreeMap::new(),
            early_bytes: 0,
            node_early_bytes,
            heard: BTreeMap::new(),
            opened: VecDeque::new(),
        }
    }

    pub(super) fn wanted(&self) -> Stamp {
        self.wanted
    }

    pub(super) fn want(&mut self, stamp: Stamp, senders: &[Sender]) {
        if stamp > self.wanted {
            // What was never opened has been released already.
            while let Some(passed) = self.messages.first_entry().filter(|it| it.key().0 <= self.wanted) {
                passed.remove();
            }
            let no_longer_early = self.messages.iter().take_while(|((sent, _), _)| *sent <= stamp);
            self.release(no_longer_early.map(|(_, waiting)| cost(&waiting.message)).sum());
        }
        (self.wanted, self.is_taken) = (stamp, false);
        senders.clone_into(&mut self.senders);
        senders.clone_into(&mut self.missing);
        self.missing.retain(|&from| !self.messages.contains_key(&(stamp, from)));
    }

    pub(super) fn hear(&mut self, from: Sender, stamp: Stamp) {
        let heard = self.heard.entry(from).or_insert(stamp);
        *heard = stamp.max(*heard);
    }

    /// Notes that the copy of `from` that was asked has only come to `stamp`. One that was further on may be gone.
    ///
    /// Otherwise each of its messages would count as lost, and be asked for, before it was made. If a peer replica is still
    /// further on, its next message says so.
    pub(super) fn fall_back(&mut self, from: Sender, stamp: Stamp) {
        self.heard.insert(from, stamp);
    }

    pub(super) fn heard(&self, from: Sender) -> Option<Stamp> {
        self.heard.get(&from).copied()
    }

    /// Keeps the first copy of a message. Returns those that it then has no room for.
    ///
    /// # Panics
    /// If two copies differ. A cell is then not deterministic, and going on could mix two computations.
    pub(super) fn put(&mut self, from: Sender, message: Message, ready_at: Instant) -> Vec<(Sender, Waiting)> {
        let stamp = message.stamp;
        self.hear(from, stamp);
        let is_opened = stamp < self.wanted || (stamp == self.wanted && self.is_taken);
        let first_checksum = match is_opened {
            true => self.opened.iter().rev().find(|old| (old.0, old.1) == (stamp, from)).map(|old| old.2),
            false => self.messages.get(&(stamp, from)).map(|waiting| waiting.message.checksum),
        };
        assert!(
            first_checksum.is_none_or(|first| first == message.checksum),
            "copies of {from:?} disagree at {stamp:?}"
        );
        let mut evicted = Vec::new();
        if is_opened || first_checksum.is_some() {
            return evicted;
        }
        if stamp > self.wanted {
            self.early_bytes += cost(&message);
            self.node_early_bytes.taken.fetch_add(cost(&message), Relaxed);
        } else {
            self.missing.retain(|&sender| sender != from);
        }
        self.messages.insert((stamp, from), Waiting { message, ready_at });
        while self.early_bytes > self.early_bytes_max() {
            let ((_, from), latest) = self.messages.pop_last().expect("early bytes belong to messages");
            self.release(cost(&latest.message));
            evicted.push((from, latest));
        }
        evicted
    }

    /// The room for its early messages, beside those of the node's other cells.
    pub(super) fn early_bytes_max(&self) -> usize {
        let others_bytes = self.node_early_bytes.taken.load(Relaxed) - self.early_bytes;
        (NODE_EARLY_BYTES_MAX + self.node_early_bytes.further)
            .saturating_sub(others_bytes)
            .clamp(OWN_EARLY_BYTES, EARLY_BYTES_MAX + self.node_early_bytes.further / 4)
    }

    fn release(&mut self, bytes: usize) {
        self.early_bytes -= bytes;
        self.node_early_bytes.taken.fetch_sub(bytes, Relaxed);
    }

    /// The senders whose wanted message is not here.
    pub(super) fn missing(&self) -> impl ExactSizeIterator<Item = Sender> {
        self.missing.iter().copied()
    }

    /// Whether the wanted message of `from` has been sent, and yet is not here.
    pub(super) fn has_lost(&self, from: Sender) -> bool {
        self.missing.contains(&from) && self.heard(from) >= Some(self.wanted)
    }

    /// The senders that are at least two jobs further on, which shows that this copy is replaying.
    pub(super) fn far_ahead(&self) -> impl Iterator<Item = Sender> {
        self.heard.iter().filter(|(_, heard)| heard.after > self.wanted.after.next()).map(|(&from, _)| from)
    }

    fn is_complete(&self) -> bool {
        !self.is_taken && self.missing.is_empty()
    }

    /// The wanted bodies in the order of their senders, and when the last may be opened, if all are here.
    pub(super) fn take(&mut self) -> Option<(Vec<Bytes>, Option<Instant>)> {
        if !self.is_complete() {
            return None;
        }
        self.is_taken = true;
        let (mut bodies, mut last_ready_at) = (Vec::with_capacity(self.senders.len() + 1), None);
        for from in self.senders.drain(..) {
            let Waiting { message, ready_at } = self.messages.remove(&(self.wanted, from)).expect("all are here");
            self.opened.push_back((self.wanted, from, message.checksum));
            last_ready_at = last_ready_at.max(Some(ready_at));
            bodies.push(message.body);
        }
        self.opened.drain(..self.opened.len().saturating_sub(OPENED_MAX));
        Some((bodies, last_ready_at))
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.release(self.early_bytes);
    }
}

fn cost(message: &Message) -> usize {
    message.body.len() + OVERHEAD_BYTES
}

#[cfg(test)]
pub(super) mod tests {
    use roundhouse_model::{Batch, CellId, Round};
    use roundhouse_protocol::Stage;

    use super::*;

    pub(in crate::messaging) const PEERS: [Sender; 2] = [Sender::Cell(CellId(1)), Sender::Cell(CellId(2))];

    pub(in crate::messaging) fn stamp(after: u64) -> Stamp {
        Stamp { after: Batch(after), stage: Stage::Round(Round(0)) }
    }

    pub(in crate::messaging) fn put(mailbox: &mut Mailbox, peer: usize, after: u64, body: &[u8]) {
        let checksum = body.iter().map(|&byte| u32::from(byte)).sum();
        let message = Message { stamp: stamp(after), checksum, body: Bytes::copy_from_slice(body) };
        mailbox.put(PEERS[peer], message, Instant::now());
    }

    pub(in crate::messaging) fn wanting(after: u64) -> Mailbox {
        let mut mailbox = Mailbox::new(stamp(after), EarlyBytes::default());
        mailbox.want(stamp(after), &PEERS);
        mailbox
    }

    #[test]
    fn messages_are_opened_in_sender_order_whatever_order_they_came_in() {
        let mut mailbox = wanting(5);
        put(&mut mailbox, 1, 6, b"early");
        put(&mut mailbox, 1, 5, b"second");
        put(&mut mailbox, 0, 4, b"stale");
        assert!(mailbox.take().is_none());
        put(&mut mailbox, 0, 5, b"first");
        put(&mut mailbox, 0, 5, b"first");
        assert_eq!(mailbox.take().unwrap().0, ["first", "second"]);
    }

    #[test]
    fn a_message_that_is_never_opened_gives_its_room_back_once() {
        let mut mailbox = wanting(5);
        put(&mut mailbox, 0, 6, b"passed over");
        [7, 8].into_iter().for_each(|after| mailbox.want(stamp(after), &PEERS));
        assert_eq!((mailbox.early_bytes, mailbox.messages.len()), (0, 0));
    }

    #[test]
    fn at_the_cap_the_latest_messages_go_and_the_wanted_stay() {
        let mut mailbox = wanting(0);
        for after in (0..10).rev() {
            (0..2).for_each(|peer| put(&mut mailbox, peer, after, &vec![0; EARLY_BYTES_MAX / 5]));
        }
        for after in 0..3 {
            mailbox.want(stamp(after), &PEERS);
            assert!(mailbox.take().is_some());
        }
        mailbox.want(stamp(3), &PEERS);
        assert!(mailbox.has_lost(PEERS[0]) && mailbox.early_bytes == 0);
    }

    #[test]
    fn many_cells_together_keep_little_more_than_two_do() {
        let shared = EarlyBytes::default();
        let fill = |_| {
            let mut mailbox = Mailbox::new(stamp(0), shared.clone());
            (1..200).for_each(|after| put(&mut mailbox, 0, after, &[0; 10_000]));
            mailbox
        };
        let mailboxes = Vec::from_iter((0..30).map(fill));
        assert!(mailboxes.iter().all(|mailbox| !mailbox.messages.is_empty()));
        let kept_bytes: usize =
            mailboxes.iter().flat_map(|it| it.messages.values()).map(|it| it.message.body.len()).sum();
        assert!(kept_bytes <= NODE_EARLY_BYTES_MAX + 30 * OWN_EARLY_BYTES);
        drop(mailboxes);
        assert_eq!(shared.taken.load(Relaxed), 0);
    }

    #[test]
    #[should_panic = "disagree"]
    fn a_peer_replica_that_disagrees_stops_the_node_even_after_the_message_was_opened() {
        let mut mailbox = wanting(0);
        (0..2).for_each(|peer| put(&mut mailbox, peer, 0, b"heads"));
        mailbox.take().unwrap();
        put(&mut mailbox, 1, 0, b"tails");
    }
}
