//! Weights, capacities, claims, edges and graphs by name.

use super::*;
use crate::reference::{Claim, Kind, Line, Side};

/// Loads 1 and 2 both want truck 7, and truck 8 takes two.
const EDGES: [(u64, u64, u32); 5] = [(1, 7, 10), (2, 7, 6), (2, 8, 1), (3, 8, 4), (4, 8, 3)];
pub(super) const BOOKED: Claim = Claim { left: 2, right: 7, owner: 5 };
/// The best matching that keeps that claim. It weighs 13, and the best of all 17.
pub(super) const PAIRS: [Pair; 3] = [(2, 7), (3, 8), (4, 8)];

pub(super) fn call(second: u64, call: Call, outcome: Result<Answer, String>) -> Event {
    at(
        second,
        Request::Named(
            Named {
                name: "bids".to_owned(),
                generation: 0,
                kind: Kind::Weighted,
                ids: Default::default(),
                switch_cost: None,
            },
            call,
        ),
        outcome,
    )
}

pub(super) fn save(second: u64, batch: u64, lines: &[Line]) -> Event {
    let write = Call::Write { sender: (format!("w{second}"), 1), is_json: false, lines: lines.into() };
    call(second, write, receipt(batch, second))
}

fn bid(position: u64, [left, right, owner]: [u64; 3]) -> Call {
    Call::Claim((format!("d{position}"), 1), Claim { left, right, owner })
}

/// The reason "" grants.
fn outcome(saved: u64, position: u64, batch: u64, reason: &str) -> Result<Answer, String> {
    let body = json!({"batch": batch, "granted": reason.is_empty(), "reason": (!reason.is_empty()).then_some(reason)});
    ok(None, body).map(|answer| Answer { receipt: Some(format!("{saved},{position}")), ..answer })
}

/// A claim of batch 3.
pub(super) fn claim(position: u64, claim: [u64; 3], reason: &str) -> Event {
    call(10, bid(position, claim), outcome(3, position, 3, reason))
}

pub(super) fn result(batch: u64, pairs: &[Pair], claimed: u64) -> Value {
    let term =
        |&(left, right, weight): &(u64, u64, u32)| mix(pairs_digest(&[(left, right)]).wrapping_add(weight.into()));
    let digest = EDGES.iter().map(term).fold(mix(mix(!8).wrapping_add(2)), u64::wrapping_add);
    let weight: u32 = EDGES.iter().filter(|edge| pairs.contains(&(edge.0, edge.1))).map(|edge| edge.2).sum();
    json!({"batch": batch, "size": pairs.len(), "weight": weight, "claimed": claimed, "upper_bound": 14, "edges": 5,
           "graph_digest": format!("{digest:016x}"), "matching_digest": format!("{:016x}", pairs_digest(pairs)), "rounds": 6})
}

pub(super) fn view(view: View, batch: u64, body: impl ToString) -> Event {
    call(20, Call::Read(view, At::Min { batch, wait_ms: 0 }), ok(Some(batch), body))
}

pub(super) fn sums_up(body: Value) -> Event {
    view(View::Summary, body["batch"].as_u64().unwrap(), body)
}

fn edges(batch: u64, degree: u64, edges: &[(u64, u64, u32)]) -> Event {
    let edges =
        Vec::from_iter(edges.iter().map(|(src, dst, weight)| json!({"src": src, "dst": dst, "weight": weight})));
    view(View::Edges(Side::Right, 8, 2), batch, json!({"batch": batch, "degree": degree, "edges": edges}))
}

pub(super) fn opening() -> Vec<Event> {
    let inserts = EDGES.map(|(left, right, weight)| Line::Edges(Insert(left, right, weight)));
    vec![
        call(1, Call::Create, ok(None, json!({"batch": 1})).map(|answer| Answer { status: 201, ..answer })),
        save(2, 2, &[&inserts[..], &[Line::Capacity(8, 2)]].concat()),
        call(2, bid(3, [2, 7, 5]), outcome(2, 3, 2, "")),
        sums_up(result(2, &PAIRS, 1)),
        view(View::Pairs, 2, "4,8\n2,7\n3,8\n"),
        view(View::Claims, 2, "2,7,5\n"),
    ]
}

#[track_caller]
pub(super) fn assert_breaks(rules: &[Rule], events: &[Event]) {
    super::assert_breaks(rules, &[&opening(), events].concat());
}

#[test]
fn p9_catches_grants_that_exclude_each_other() {
    assert_breaks(&[], &[claim(11, [2, 7, 5], ""), claim(12, [3, 8, 6], ""), claim(13, [4, 8, 6], "")]);
    assert_breaks(&[P9Exclusive], &[claim(11, [2, 7, 6], "")]);
    assert_breaks(&[P9Exclusive], &[claim(11, [2, 8, 5], "")]);
    assert_breaks(&[P9Exclusive], &[claim(11, [1, 7, 6], "")]);
    assert_breaks(&[P9Exclusive], &[claim(11, [1, 8, 6], "")]);
    let lower = save(10, 3, &[Line::Capacity(8, 1)]);
    assert_breaks(&[P9Exclusive], &[lower, claim(12, [3, 8, 6], ""), claim(13, [4, 8, 6], "")]);
}

#[test]
fn p9_catches_false_reasons() {
    let true_ones =
        [claim(11, [1, 8, 6], "no_edge"), claim(12, [2, 8, 6], "left_taken"), claim(13, [1, 7, 6], "right_full")];
    assert_breaks(&[], &true_ones);
    for reason in ["no_edge", "left_taken", "right_full", "contended", "not_held"] {
        assert_breaks(&[P9Exclusive], &[claim(11, [3, 8, 6], reason)]);
        assert_breaks(&[P9Exclusive], &[claim(11, [2, 7, 5], reason)]);
    }
    assert_breaks(&[P9Exclusive], &[claim(11, [1, 7, 6], "left_taken")]);
    assert_breaks(&[Form], &[claim(11, [1, 7, 6], "busy")]);
}

#[test]
fn p9_catches_claims_that_are_judged_out_of_order() {
    for reason in ["left_taken", "contended"] {
        assert_breaks(&[], &[claim(11, [3, 8, 6], ""), claim(12, [3, 8, 9], reason)]);
        assert_breaks(&[P9Exclusive], &[claim(12, [3, 8, 6], ""), claim(11, [3, 8, 9], reason)]);
    }
    // A claim that is bound to fail contends with nobody.
    assert_breaks(&[P9Exclusive], &[claim(11, [3, 7, 6], "no_edge"), claim(12, [3, 8, 9], "contended")]);
    assert_breaks(&[P9Exclusive], &[claim(11, [4, 8, 6], ""), claim(12, [3, 8, 9], "contended")]);
}

#[test]
fn p9_catches_claims_that_end_too_soon_or_too_late() {
    let again = Line::Edges(Insert(2, 7, 6));
    for ending in [vec![Line::Release(BOOKED)], vec![Line::Edges(DeleteLeft(2)), again]] {
        assert_breaks(&[], &[save(10, 3, &ending), view(View::Claims, 3, "")]);
        assert_breaks(&[P9Exclusive], &[save(10, 3, &ending), view(View::Claims, 3, "2,7,5\n")]);
    }
    for other in [Line::Release(Claim { owner: 6, ..BOOKED }), Line::Capacity(7, 0), Line::Edges(Insert(2, 7, 1))] {
        assert_breaks(&[], &[save(10, 3, &[other]), view(View::Claims, 3, "2,7,5\n"), view(View::Pairs, 3, "2,7\n")]);
        assert_breaks(&[P9Exclusive], &[save(10, 3, &[other]), view(View::Claims, 3, "")]);
    }
    assert_breaks(&[P9Exclusive], &[view(View::Pairs, 3, "1,7\n")]);
    assert_breaks(&[P9Exclusive], &[sums_up(result(3, &PAIRS, 0))]);
    let unowned = json!({"batch": 2, "left": 2, "right": 7, "weight": 6, "owner": null});
    assert_breaks(&[P9Exclusive], &[view(View::Partners(Side::Left, 2), 2, unowned)]);
}

#[test]
fn a_repeat_is_not_judged_again() {
    let after_release = |batch, reason| {
        [
            save(10, 3, &[Line::Release(BOOKED)]),
            view(View::Claims, 3, ""),
            call(11, bid(3, [2, 7, 5]), outcome(2, 3, batch, reason)),
        ]
    };
    assert_breaks(&[], &after_release(2, ""));
    assert_breaks(&[], &after_release(3, "not_held"));
    assert_breaks(&[P9Exclusive], &after_release(3, ""));
    assert_breaks(&[P9Exclusive], &after_release(3, "right_full"));
    assert_breaks(&[P1Saved], &[call(11, bid(3, [2, 7, 5]), outcome(3, 4, 3, ""))]);
    assert_breaks(&[P1Saved], &[call(11, bid(3, [2, 7, 5]), error(409))]);
}

#[test]
fn a_claim_whose_answer_was_lost_may_be_held_until_it_is_answered() {
    let lost = call(9, bid(9, [3, 8, 6]), error(503));
    let answered = call(30, bid(9, [3, 8, 6]), outcome(3, 9, 5, "not_held"));
    let with = |event| [lost.clone(), answered.clone(), event];
    assert_breaks(&[], &with(view(View::Claims, 4, "2,7,5\n3,8,6\n")));
    assert_breaks(&[], &with(claim(11, [3, 8, 9], "left_taken")));
    assert_breaks(&[P9Exclusive], &with(view(View::Claims, 5, "2,7,5\n3,8,6\n")));
    assert_breaks(&[P8Live], &[lost]);
    let full = [call(9, bid(9, [1, 7, 6]), error(503)), call(30, bid(9, [1, 7, 6]), outcome(3, 9, 5, ""))];
    assert_breaks(&[P9Exclusive], &full);
}

#[test]
fn p4_catches_poor_and_invalid_weighted_matchings() {
    let bound = |upper_bound: u64| sums_up(with(result(3, &PAIRS, 1), "upper_bound", upper_bound.into()));
    assert_breaks(&[], &[bound(13)]);
    assert_breaks(&[P4Good], &[bound(12)]);
    assert_breaks(&[P4Good], &[bound(28)]);
    assert_breaks(&[P4Good], &[sums_up(with(result(3, &PAIRS, 1), "weight", 14.into()))]);
    for pairs in ["2,7\n1,8\n", "2,7\n2,8\n", "2,7\n1,7\n"] {
        assert_breaks(&[P4Good], &[view(View::Pairs, 3, pairs)]);
    }
    let lighter = json!({"batch": 2, "left": 3, "right": 8, "weight": 1, "owner": null});
    assert_breaks(&[P4Good], &[view(View::Partners(Side::Left, 3), 2, lighter)]);
}

#[test]
fn p4_catches_pairs_that_change_for_no_gain() {
    let fewer = sums_up(result(3, &PAIRS[..2], 1));
    assert_breaks(&[P4Good], &[save(10, 3, &[Line::Edges(Delete(9, 9))]), fewer.clone()]);
    assert_breaks(&[], &[save(10, 3, &[Line::Edges(Delete(4, 8)), Line::Edges(Insert(4, 8, 3))]), fewer]);
}

#[test]
fn p2_catches_results_that_are_not_of_their_batch() {
    for line in [Line::Capacity(8, 3), Line::Edges(Insert(1, 7, 11))] {
        assert_breaks(&[P2Labelled], &[save(10, 3, &[line]), sums_up(result(3, &PAIRS, 1))]);
    }
    assert_breaks(&[P2Labelled], &[sums_up(with(result(2, &PAIRS, 1), "rounds", 7.into()))]);
    assert_breaks(&[P2Labelled], &[sums_up(result(3, &PAIRS, 1)), view(View::Pairs, 3, "2,7\n3,8\n")]);
    assert_breaks(&[P2Labelled], &[view(View::Pairs, 3, "2,7\n3,8\n"), view(View::Changes(2), 3, "-,3,8\n")]);
    let partners = |lefts: &[u64]| {
        view(View::Partners(Side::Right, 8), 2, json!({"batch": 2, "left": 3, "right": 8, "lefts": lefts}))
    };
    assert_breaks(&[], &[partners(&[3, 4])]);
    assert_breaks(&[P2Labelled], &[partners(&[3])]);
    assert_breaks(&[Form], &[partners(&[4, 3])]);
}

#[test]
fn edges_are_those_of_their_batch() {
    assert_breaks(&[], &[edges(2, 3, &EDGES[3..])]);
    assert_breaks(&[Edges], &[edges(2, 2, &EDGES[3..])]);
    assert_breaks(&[Edges], &[edges(2, 3, &[EDGES[4], EDGES[3]])]);
    assert_breaks(&[Edges], &[save(10, 3, &[Line::Edges(Insert(4, 8, 2))]), edges(3, 3, &EDGES[3..])]);
}

#[test]
fn a_named_graph_keeps_the_older_promises() {
    let read = |at, outcome| call(30, Call::Read(View::Claims, at), outcome);
    assert_breaks(&[P3Forward], &[claim(11, [2, 7, 5], ""), read(At::Plain, ok(Some(2), "2,7,5\n"))]);
    assert_breaks(&[P2Labelled], &[read(At::Exact(3), ok(Some(2), "2,7,5\n"))]);
    assert_breaks(&[Retention], &[read(At::Exact(2), error(404))]);
    assert_breaks(&[Retention], &[read(At::Exact(2), error(410))]);
    assert_breaks(&[P1Saved], &[save(10, 2, &[Line::Capacity(9, 1)])]);
    assert_breaks(&[P8Live], &[save(10, 3, &[Line::Capacity(9, 1)])]);
    let full =
        |line| call(10, Call::Write { sender: ("w".to_owned(), 1), is_json: false, lines: [line].into() }, error(507));
    assert_breaks(&[], &[full(Line::Capacity(9, 2))]);
    assert_breaks(&[P7Bounded], &[full(Line::Release(BOOKED))]);
    assert_breaks(&[Form], &[call(10, bid(11, [3, 8, 6]), error(507))]);
}

#[test]
fn a_graph_exists_from_its_creation_to_its_drop() {
    let list = |second, graphs: Value| call(second, Call::List, ok(None, json!({"graphs": graphs})));
    let bids = |weighted: bool| json!([{"name": "bids", "measure": "matching", "weighted": weighted}]);
    let dropped = || call(40, Call::Drop, ok(None, "{}"));
    assert_breaks(&[], &[list(30, bids(true)), dropped(), list(50, json!([]))]);
    assert_breaks(&[Catalogue], &[list(30, json!([]))]);
    assert_breaks(&[Catalogue], &[list(30, bids(false))]);
    assert_breaks(&[Catalogue], &[dropped(), list(50, bids(true))]);
    assert_breaks(&[Catalogue], &[call(40, Call::Drop, error(404))]);
    assert_breaks(&[Catalogue], &[view(View::Pairs, 0, "")]);
}

#[test]
fn p6_catches_named_graphs_that_differ() {
    let record = |pairs| [honest(), opening(), vec![sums_up(result(3, pairs, 1))]].concat();
    assert!(compare(&record(&PAIRS), &record(&PAIRS)).is_clean());
    assert!(compare(&record(&PAIRS), &record(&PAIRS[..2])).breaches.contains_key(&P6Repeatable));
}

#[test]
fn p7_follows_a_change_of_the_cap() {
    let peak = || Event::Peak(Peak { node: 0, at_us: 0, peak_kib: 60 * 1024 });
    assert_breaks(&[], &[peak(), fault(30, Step::Resize(48 * 1024))]);
    assert_breaks(&[P7Bounded], &[fault(30, Step::Resize(48 * 1024)), peak()]);
}

#[test]
fn lost_data_has_to_be_noticed() {
    assert_breaks(&[Status], &[waited_in_vain(Goal::Noticed)]);
}

#[test]
fn a_repeat_that_calls_a_granted_claim_not_held_is_caught() {
    for batch in [2, 3] {
        let repeat = call(11, bid(3, [2, 7, 5]), outcome(2, 3, batch, "not_held"));
        assert_breaks(&[P9Exclusive], &[save(10, 3, &[Line::Capacity(8, 2)]), sums_up(result(3, &PAIRS, 1)), repeat]);
    }
}

#[test]
fn a_write_that_gets_another_producers_receipt_is_caught() {
    let inserts = EDGES.map(|(left, right, weight)| Line::Edges(Insert(left, right, weight)));
    let lines = [&inserts[..], &[Line::Capacity(8, 2)]].concat().into();
    let write = Call::Write { sender: ("stranger".into(), 1), is_json: false, lines };
    assert_breaks(&[P1Saved], &[call(11, write, receipt(2, 2))]);
}
