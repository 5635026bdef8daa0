//! A small true record passes, and each lie that is planted in it is caught.

use std::sync::Arc;
use std::time::{Duration, Instant};

use roundhouse_client::{
    Batch, Change::*, Claim, ClaimOutcome, Edge, Edges, Lookup, Matching, Op, Pair, Receipt, Update, Vertex,
};
use roundhouse_workload::reference::digest;

use super::verify;
use crate::record::{Booking, EdgeRead, Fetched, Read, Record, Seen, Sent, Step};

const FIRST_PAIRS: [Pair; 2] = [(1, 10), (3, 30)];
const SECOND_PAIRS: [Pair; 2] = [(1, 20), (2, 10)];

fn seen(batch: u64, edges: &[Pair], pairs: &[Pair]) -> Seen {
    let (graph_digest, matching_digest) = (digest(edges.iter().copied()), digest(pairs.iter().copied()));
    let (edges, size) = (edges.len() as u64, pairs.len() as u64);
    let matching = Matching {
        switch_cost: 0.into(),
        exact: false,
        cost_bound: None,
        cost: None,
        batch: Batch(batch),
        size,
        weight: size.into(),
        claimed: 0,
        upper_bound: (2 * size).into(),
        edges,
        graph_digest,
        matching_digest,
        rounds: 4,
    };
    Seen { at: Instant::now(), matching }
}

/// Replaces the pairs of batch 3, consistently in its summary and its step.
fn republish(record: &mut Record, pairs: &[Pair]) {
    record.seen[2] = seen(3, &[(1, 10), (1, 20), (2, 10)], pairs);
    let removed = FIRST_PAIRS.into_iter().filter(|pair| !pairs.contains(pair)).map(Removed);
    let added = pairs.iter().copied().filter(|pair| !FIRST_PAIRS.contains(pair)).map(Added);
    record.steps[1].changes = Arc::new(removed.chain(added).collect());
    (record.reads, record.fetches) = Default::default();
}

/// Batch 1 loads four edges. Batch 2 is skipped, and deletes a matched vertex. Batch 3 flips a path.
fn true_record() -> Record {
    let now = Instant::now();
    let sent = |batch, position, updates| Sent {
        due: now,
        saved: now,
        receipt: Receipt { batch: Batch(batch), position },
        updates,
        abridged: None,
    };
    let edges = [(1, 10), (1, 20), (2, 10), (3, 30)];
    let step = |batch, changes| Step { batch: Batch(batch), changes: Arc::new(changes) };
    let answer = Lookup { batch: Batch(3), left: Some(2), right: Some(10), ..Lookup::default() };
    let digest_change = digest(SECOND_PAIRS).wrapping_sub(digest(FIRST_PAIRS));
    Record {
        sent: vec![
            sent(1, 1, edges.map(|(left, right)| Update::insert(left, right)).into()),
            sent(2, 3, vec![Update::on_vertex(Op::DeleteRight, 30)]),
            sent(2, 2, vec![Update::insert(4, 30)]),
        ],
        seen: vec![seen(0, &[], &[]), seen(1, &edges, &FIRST_PAIRS), seen(3, &edges[..3], &SECOND_PAIRS)],
        steps: vec![
            step(1, FIRST_PAIRS.map(Added).into()),
            step(3, [FIRST_PAIRS.map(Removed), SECOND_PAIRS.map(Added)].concat()),
        ],
        reads: vec![Read { latency: Duration::ZERO, left: 2, answer }],
        fetches: vec![Fetched { from: Batch(1), to: Batch(3), digest_change, at: now }],
        ..Record::default()
    }
}

#[test]
fn a_true_record_passes_and_only_the_flipped_pair_is_churn() {
    let verified = verify(&true_record(), &[Batch(1), Batch(3)], 0.1).unwrap();
    assert_eq!(verified.maxima, [(Batch(1), 3), (Batch(3), 2)]);
    assert_eq!((verified.unforced, verified.reads_checked), (vec![0, 1], 1));
}

#[test]
fn every_planted_lie_is_caught() {
    type Lie = fn(&mut Record);
    let lies: [(Lie, &str); 14] = [
        (|record| record.sent[2].receipt.position = 3, "the same receipt"),
        (|record| record.sent[2].receipt.position = 4, "its receipts give 4"),
        (|record| record.sent[1].receipt.batch = Batch(1), "batch 1 claims 4 edges"),
        (|record| record.seen[1].matching.graph_digest ^= 1, "batch 1 claims 4 edges"),
        (|record| record.seen[2].matching.size = 3, "claims 3 pairs"),
        (|record| record.seen[2].matching.weight = 3.into(), "its pairs weigh 2"),
        (|record| record.sent[1].updates.push(Update::capacity(10, 0)), "its receipts give 3"),
        (|record| record.seen[2].matching.upper_bound = 5.into(), "does not fit"),
        (|record| record.seen[1].matching.upper_bound = 2.into(), "its maximum is 3"),
        (|record| republish(record, &FIRST_PAIRS), "(3, 30), which is not an edge"),
        (|record| republish(record, &[(1, 10), (2, 20)]), "(2, 20), which is not an edge"),
        (|record| republish(record, &[(1, 10), (2, 10)]), "already matched"),
        (|record| record.reads[0].answer.right = None, "left 2 has Some(10)"),
        (|record| record.fetches[0].digest_change = 0, "do not lead to"),
    ];
    for (lie, complaint) in lies {
        let mut record = true_record();
        lie(&mut record);
        let error = format!("{:#}", verify(&record, &[Batch(1), Batch(3)], 0.1).err().expect(complaint));
        assert!(error.contains(complaint), "`{error}` should say `{complaint}`");
    }
}

/// Load 3 loses its carrier at 1 s, has the free carrier 20, and gets it at 5 s. Load 5 comes at 2 s and is matched at 3 s.
/// Load 6 comes for a carrier that is taken, load 7 comes and goes, and load 8 is never served.
#[test]
fn a_pair_wait_lasts_until_a_result_has_one_end_of_the_free_edge_matched() {
    let start = Instant::now();
    let at = |seconds| start + Duration::from_secs(seconds);
    let sent = |(second, batch, updates): (u64, u64, Vec<Update>)| {
        let receipt = Receipt { batch: Batch(batch), position: second };
        Sent { due: at(second), saved: at(second), receipt, updates, abridged: None }
    };
    let inserts = |edges: &[Pair]| edges.iter().map(|&(left, right)| Update::insert(left, right)).collect();
    let requests = [
        (0, 1, inserts(&[(1, 10), (3, 20), (3, 30)])),
        (1, 2, vec![Update::on_vertex(Op::DeleteRight, 30)]),
        (2, 2, [inserts(&[(5, 50), (6, 10), (7, 70), (8, 80)]), vec![Update::delete(7, 70)]].concat()),
    ];
    let steps =
        [(1, FIRST_PAIRS.map(Added).into()), (2, vec![Removed((3, 30)), Added((5, 50))]), (3, vec![Added((3, 20))])];
    let record = Record {
        sent: requests.map(sent).into(),
        seen: [(0, 1), (3, 2), (5, 3)].map(|(second, batch)| Seen { at: at(second), ..seen(batch, &[], &[]) }).into(),
        steps: steps.map(|(batch, changes)| Step { batch: Batch(batch), changes: Arc::new(changes) }).into(),
        ..Record::default()
    };
    let waits = super::pair_waits(&record, &Vec::from_iter(&record.sent), |_| true);
    let seconds = |waits: &[Duration]| Vec::from_iter(waits.iter().map(Duration::as_secs));
    assert_eq!((seconds(&waits.new), seconds(&waits.freed), waits.unserved), (vec![1, 3], vec![4], 1));
}

/// The true record, in which batch 1 has granted a claim on `pair`, and the results count `claimed`.
fn with_claim((left, right): Pair, claimed: [u64; 2]) -> Record {
    let (mut record, outcome) =
        (true_record(), ClaimOutcome { batch: Batch(1), granted: true, reason: None, held: false });
    let (due, claim) = (Instant::now(), Claim { left, right, owner: 7 });
    record.bookings.push(Booking { due, latency: Duration::ZERO, claim, is_just_published: true, outcome });
    [record.seen[1].matching.claimed, record.seen[2].matching.claimed] = claimed;
    record
}

#[test]
fn a_claimed_pair_must_stay_until_its_edge_goes_or_its_owner_releases_it() {
    let released = |owner| {
        let mut record = with_claim((1, 10), [1, 0]);
        record.sent[1].updates.push(Update::release(1, 10, owner));
        record
    };
    let complaint = |record: Record| format!("{:#}", verify(&record, &[], 0.1).err().unwrap());
    assert!(verify(&with_claim((3, 30), [1, 0]), &[], 0.1).is_ok());
    assert_eq!(verify(&released(7), &[Batch(1)], 0.1).unwrap().maxima, [(Batch(1), 2)]);
    assert!(complaint(released(8)).contains("batch 3 has 0 claims"));
    assert!(complaint(with_claim((1, 10), [1, 1])).contains("lacks the claim of left 1"));
    assert!(complaint(with_claim((1, 20), [1, 1])).contains("batch 1 is no matching: it lacks the claim"));
    let mut twice = with_claim((1, 10), [2, 2]);
    twice.bookings.extend(with_claim((1, 20), [0, 0]).bookings);
    assert!(complaint(twice).contains("that load was claimed"));
}

#[test]
fn a_read_of_edges_must_have_the_degree_and_the_edges_of_its_batch_in_order() {
    let is_accepted = |degree, lefts: &[u64]| {
        let (mut record, edges) =
            (true_record(), lefts.iter().map(|&src| Edge { src, dst: 10, weight: 1.into() }).collect());
        let answer = Edges { batch: Batch(3), degree, edges };
        record.edge_reads.push(EdgeRead { latency: Duration::ZERO, vertex: Vertex::Right(10), answer });
        verify(&record, &[], 0.1).is_ok()
    };
    assert!(is_accepted(2, &[1, 2]));
    for (degree, lefts) in [(3, &[1, 2][..]), (2, &[1]), (2, &[2, 1]), (2, &[1, 3]), (2, &[1, 1])] {
        assert!(!is_accepted(degree, lefts), "{degree} {lefts:?}");
    }
}
