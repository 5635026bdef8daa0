//! A small honest record, and doctored copies of it that prove that every check can fail.

mod batches;
mod beyond;
mod named;
mod rides;
mod steady;

use serde_json::{Value, json};

use super::Rule::{self, *};
use super::{compare, judge};
use crate::record::*;
use crate::reference::Update::{Delete, DeleteLeft, Insert};
use crate::reference::{Pair, Routes, Update, mix, pairs_digest};

const FIRST_EDGES: [Pair; 3] = [(1, 1), (1, 2), (2, 1)];
const FIRST_PAIRS: [Pair; 2] = [(1, 2), (2, 1)];
const SECOND_EDGES: [Pair; 2] = [(2, 1), (3, 3)];
const ANY: At = At::Min { batch: 0, wait_ms: 0 };

fn ok(batch: Option<u64>, body: impl ToString) -> Result<Answer, String> {
    Ok(Answer { status: 200, batch, body: body.to_string(), ..Answer::default() })
}

fn error(status: u16) -> Result<Answer, String> {
    Ok(Answer { status, body: json!({"error": {"code": "no", "message": "line 5"}}).to_string(), ..Answer::default() })
}

fn receipt(batch: u64, position: u64) -> Result<Answer, String> {
    ok(None, json!({"batch": batch, "position": position}))
}

/// An exchange with node 0 that begins at a whole second and takes a microsecond.
fn at(second: u64, request: Request, outcome: Result<Answer, String>) -> Event {
    let sent_us = second * SECOND_US;
    Event::Exchange(Exchange { gateway: 0, sent_us, done_us: sent_us + 1, request, outcome })
}

fn write(seq: Option<u64>, updates: &[Update]) -> Request {
    let (sender, graph) = (seq.map(|seq| ("p".to_owned(), seq)), Graph::Compat);
    Request::Write(Write { graph, sender, spelling: Spelling::Csv, updates: updates.into() })
}

fn second_write() -> Request {
    write(Some(2), &[DeleteLeft(1), Insert(3, 3, 1)])
}

fn summary(batch: u64, edges: &[Pair], pairs: &[Pair]) -> Value {
    let hex = |pairs| format!("{:016x}", pairs_digest(pairs));
    json!({"batch": batch, "size": pairs.len(), "upper_bound": 2 * pairs.len(), "edges": edges.len(),
           "graph_digest": hex(edges), "matching_digest": hex(pairs), "rounds": 3})
}

/// The path 1 - 2 - 3.
fn ranking(batch: u64) -> Value {
    let edge = |u: u64, v| mix(mix(mix(u).wrapping_add(v)).wrapping_add(5));
    json!({"batch": batch, "vertices": 3, "edges": 2, "samples": 3, "error_bound": 0.0, "confidence": 1.0, "rounds": 2,
           "graph_digest": format!("{:016x}", edge(1, 2).wrapping_add(edge(2, 3))),
           "top": [{"vertex": 2, "score": 1.0 / 3.0}, {"vertex": "1", "score": 0.0}]})
}

fn with(mut body: Value, field: &str, value: Value) -> Value {
    body[field] = value;
    body
}

fn shows(second: u64, route: Route, when: At, body: Value) -> Event {
    at(second, Request::Read(route, when), ok(body["batch"].as_u64(), body))
}

fn streams(route: Route, batch: u64, lines: &str) -> Event {
    at(20, Request::Read(route, At::Exact(batch)), ok(Some(batch), lines))
}

/// Batch 3 as the last word of the record.
fn third(edges: &[Pair], pairs: &[Pair]) -> Event {
    shows(30, Route::Summary, At::Plain, summary(3, edges, pairs))
}

fn fault(second: u64, step: Step) -> Event {
    Event::Fault(Fault { began_us: second * SECOND_US, done_us: second * SECOND_US + 1, step })
}

fn waited_in_vain(goal: Goal) -> Event {
    Event::Waited(Waited { goal, met: false, began_us: 0, done_us: 1 })
}

fn honest() -> Vec<Event> {
    let path = [Insert(2, 1, 9), Insert(1, 2, 5), Insert(3, 2, 5)].into();
    let path = Write { graph: Graph::Routes, sender: None, spelling: Spelling::Csv, updates: path };
    vec![
        Event::Layout(Layout {
            nodes: 3,
            log: vec![0, 1, 2],
            standbys: Vec::new(),
            workers: vec![0, 1, 2],
            zones: Vec::new(),
        }),
        at(1, write(Some(1), &FIRST_EDGES.map(|(left, right)| Insert(left, right, 1))), receipt(1, 10)),
        at(2, Request::Write(path), receipt(1, 11)),
        shows(3, Route::Summary, At::Plain, summary(1, &FIRST_EDGES, &FIRST_PAIRS)),
        at(4, second_write(), error(503)),
        at(5, second_write(), receipt(2, 20)),
        at(6, second_write(), receipt(2, 20)),
        shows(7, Route::Summary, At::Plain, summary(2, &SECOND_EDGES, &SECOND_EDGES)),
        shows(8, Route::Summary, ANY, summary(1, &FIRST_EDGES, &FIRST_PAIRS)),
        shows(9, Route::Top(2), At::Plain, ranking(1)),
        shows(9, Route::Left(1), At::Exact(1), json!({"batch": 1, "left": 1, "right": 2})),
        streams(Route::Pairs, 1, "2,1\n1,2\n"),
        streams(Route::Changes(1), 2, "+,3,3\n-,1,2\n"),
        at(21, Request::Read(Route::Summary, At::Exact(9)), error(404)),
        at(70, Request::Read(Route::Summary, At::Exact(1)), error(410)),
    ]
}

/// The honest record with these events added breaks exactly these rules.
#[track_caller]
fn assert_breaks(rules: &[Rule], events: &[Event]) {
    let verdict = judge(&[&honest(), events].concat());
    assert_eq!(Vec::from_iter(verdict.breaches.keys().copied()), rules, "\n{verdict}");
}

#[test]
fn the_honest_record_is_clean() {
    assert_breaks(&[], &[]);
}

#[test]
fn an_abridged_record_catches_a_wrong_digest_and_a_false_pair_in_its_sample() {
    let added = |batch, edges: &[Pair]| (batch, (pairs_digest(edges), edges.len() as u64));
    let changes = vec![added(3, &[(4, 4), (5, 5)]), added(2, &SECOND_EDGES)];
    let sample =
        Event::Sample(Sample { lefts_divisible_by: 2, is_weighted: false, batch: 2, edges: vec![(2, 1)], changes });
    let told = |ending| [sample.clone(), at(10, write(None, &[Insert(4, 4, 1)]), receipt(3, 30)), ending];
    let whole = [(2, 1), (3, 3), (4, 4), (5, 5)];
    assert_breaks(&[], &told(third(&whole, &whole)));
    assert_breaks(&[], &told(streams(Route::Pairs, 3, "2,1\n4,4\n5,5\n")));
    assert_breaks(&[P1Saved], &told(third(&whole[..3], &whole[..3])));
    assert_breaks(&[P4Good], &told(streams(Route::Pairs, 3, "2,1\n4,5\n")));
}

#[test]
fn an_abridged_record_with_weights_holds_the_bound_against_the_weight() {
    let breaks_p4 = |weight: Option<u64>, upper_bound: u64| {
        let sample = Sample { lefts_divisible_by: 2, is_weighted: true, batch: 9, edges: vec![], changes: vec![] };
        let mut body = summary(3, &SECOND_EDGES, &SECOND_EDGES);
        (body["weight"], body["upper_bound"]) = (weight.into(), upper_bound.into());
        let read = at(10, Request::Read(Route::Summary, ANY), ok(Some(3), body));
        judge(&[Event::Sample(sample), read]).breaches.contains_key(&P4Good)
    };
    assert!(!breaks_p4(Some(1000), 1000) && !breaks_p4(Some(1000), 2100));
    assert!(breaks_p4(Some(1000), 999) && breaks_p4(Some(1000), 2101) && breaks_p4(None, 2));
}

#[test]
fn p1_catches_wrong_receipts() {
    let unchanged = || third(&SECOND_EDGES, &SECOND_EDGES);
    let no_op = |second, seq, outcome| at(second, write(seq, &[Delete(8, 8)]), outcome);
    assert_breaks(&[P1Saved], &[at(10, second_write(), receipt(2, 21))]);
    assert_breaks(&[P1Saved], &[no_op(5, None, receipt(2, 20))]);
    assert_breaks(&[P1Saved], &[no_op(6, None, receipt(2, 19))]);
    assert_breaks(&[P1Saved], &[no_op(10, None, receipt(2, 21))]);
    assert_breaks(&[P1Saved], &[no_op(10, Some(2), receipt(3, 30)), unchanged()]);
    assert_breaks(&[P1Saved], &[no_op(10, Some(3), error(409))]);
    assert_breaks(&[P1Saved], &[at(10, second_write(), error(507))]);
    assert_breaks(&[], &[no_op(10, Some(3), receipt(3, 30)), at(11, second_write(), error(409)), unchanged()]);
}

#[test]
fn p1_catches_lost_doubled_and_refused_writes() {
    let fourth = |outcome| at(10, write(None, &[Insert(4, 4, 1), Delete(3, 3)]), outcome);
    let after = [(2, 1), (4, 4)];
    assert_breaks(&[], &[fourth(receipt(3, 30)), third(&after, &after)]);
    assert_breaks(&[P1Saved], &[fourth(receipt(3, 30)), third(&[(2, 1)], &[(2, 1)])]);
    assert_breaks(&[P1Saved], &[fourth(receipt(3, 30)), third(&[(2, 1), (3, 3), (4, 4)], &after)]);
    assert_breaks(&[P1Saved], &[fourth(error(507)), third(&after, &after)]);
}

#[test]
fn a_write_in_doubt_may_land_whole_or_not_at_all_but_never_vanishes() {
    let doubts = (0..20).map(|id| at(10, write(None, &[Insert(10 + id, 0, 1), Insert(10 + id, 1, 1)]), error(503)));
    let told = |ending: &[Event]| Vec::from_iter(doubts.clone().chain(ending.iter().cloned()));
    let landed = [(2, 1), (3, 3), (11, 0), (11, 1), (28, 0), (28, 1)];
    assert_breaks(&[], &told(&[third(&SECOND_EDGES, &SECOND_EDGES)]));
    assert_breaks(&[], &told(&[third(&landed, &SECOND_EDGES)]));
    assert_breaks(&[P1Saved], &told(&[third(&landed[..5], &SECOND_EDGES)]));
    let vanished = shows(31, Route::Summary, At::Plain, summary(4, &landed[..4], &SECOND_EDGES));
    assert_breaks(&[P1Saved], &told(&[third(&landed, &SECOND_EDGES), vanished]));
}

#[test]
fn p2_catches_a_wrong_label_and_two_results_for_one_batch() {
    let lookup = |route, left: Value, right: Value| {
        shows(20, route, At::Exact(1), json!({"batch": 1, "left": left, "right": right}))
    };
    assert_breaks(&[P2Labelled], &[third(&FIRST_EDGES, &FIRST_PAIRS)]);
    assert_breaks(&[P2Labelled], &[shows(20, Route::Summary, ANY, summary(1, &FIRST_EDGES, &[(1, 1)]))]);
    assert_breaks(&[P2Labelled], &[shows(20, Route::Summary, At::Exact(2), summary(1, &FIRST_EDGES, &FIRST_PAIRS))]);
    assert_breaks(&[P2Labelled], &[streams(Route::Pairs, 2, "2,1\n")]);
    assert_breaks(&[P2Labelled], &[streams(Route::Changes(1), 2, "+,3,3\n")]);
    assert_breaks(&[P2Labelled], &[streams(Route::Changes(1), 2, "+,3,3\n-,1,2\n-,2,1\n+,2,1\n")]);
    assert_breaks(&[P2Labelled], &[lookup(Route::Right(1), json!(1), json!(1))]);
    assert_breaks(&[P2Labelled], &[lookup(Route::Left(2), json!(2), Value::Null)]);
    assert_breaks(&[P2Labelled], &[lookup(Route::Left(5), json!(6), Value::Null)]);
    assert_breaks(&[P2Labelled], &[shows(20, Route::Top(2), ANY, with(ranking(1), "rounds", json!(7)))]);
}

#[test]
fn p3_catches_a_step_backward() {
    for when in [At::Plain, At::Min { batch: 2, wait_ms: 0 }] {
        assert_breaks(&[P3Forward], &[shows(20, Route::Summary, when, summary(1, &FIRST_EDGES, &FIRST_PAIRS))]);
    }
}

#[test]
fn p4_catches_invalid_and_poor_matchings() {
    let bounded = |pairs, bound: u64| {
        shows(30, Route::Summary, At::Plain, with(summary(3, &SECOND_EDGES, pairs), "upper_bound", json!(bound)))
    };
    assert_breaks(&[P4Good], &[streams(Route::Pairs, 3, "1,2\n")]);
    assert_breaks(&[P4Good], &[streams(Route::Pairs, 3, "3,3\n3,3\n")]);
    assert_breaks(&[P4Good], &[bounded(&[(3, 3)], 1)]);
    assert_breaks(&[P4Good], &[bounded(&[(3, 3)], 3)]);
    assert_breaks(&[P4Good], &[bounded(&[], 0)]);
    assert_breaks(&[], &[bounded(&[(3, 3)], 2)]);
    let within = |epsilon_thousandths| Event::Settings(Settings { epsilon_thousandths, ..Settings::default() });
    assert_breaks(&[P4Good], &[within(999), bounded(&[(3, 3)], 3)]);
    assert_breaks(&[], &[within(1000), bounded(&[(3, 3)], 3)]);
}

#[test]
fn p5_catches_a_minority_that_acknowledges_or_relabels() {
    let cut = |one: &[NodeId], other: &[NodeId]| {
        let acknowledged = at(11, write(None, &[Delete(8, 8)]), receipt(3, 30));
        let cut = Step::Cut(one.to_vec(), other.to_vec(), Direction::Both);
        [fault(10, cut), acknowledged, fault(12, Step::Heal), third(&SECOND_EDGES, &SECOND_EDGES)]
    };
    assert_breaks(&[P5Honest], &cut(&[0], &[1, 2]));
    assert_breaks(&[], &cut(&[0, 1], &[2]));
    assert_breaks(&[], &cut(&[0], &[2]));
    let unsynced = |nodes: &[usize]| {
        let [_, acknowledged, _, shown] = cut(&[], &[]);
        [fault(10, Step::FailSyncs(nodes.to_vec())), acknowledged, fault(12, Step::FreeSyncs), shown]
    };
    assert_breaks(&[P5Honest], &unsynced(&[1, 2]));
    assert_breaks(&[], &unsynced(&[0]));
    let newest = shows(10, Route::Summary, At::Plain, summary(4, &SECOND_EDGES, &SECOND_EDGES));
    assert_breaks(&[P5Honest], &[newest, shows(20, Route::Summary, ANY, summary(3, &FIRST_EDGES, &FIRST_PAIRS))]);
}

#[test]
fn p6_catches_any_difference() {
    let differs = |other: Vec<Event>| !compare(&honest(), &other).is_clean();
    let first = |event| [vec![event], honest()].concat();
    assert!(!differs(honest()));
    assert!(differs(first(shows(2, Route::Summary, ANY, summary(1, &FIRST_EDGES, &[(1, 1)])))));
    assert!(differs(first(shows(2, Route::Top(2), ANY, with(ranking(1), "error_bound", json!(1e-300))))));
    assert!(differs(first(streams(Route::Pairs, 1, "1,1\n"))));
    assert!(differs(first(at(0, write(None, &[Delete(8, 8)]), receipt(1, 1)))));
    assert!(!compare(&[], &[]).is_clean());
}

#[test]
fn p7_catches_memory_and_refused_deletes() {
    let peak = |peak_kib| Event::Peak(Peak { node: 0, at_us: 0, peak_kib });
    assert_breaks(&[], &[peak(65_536), at(10, write(Some(3), &[Insert(8, 8, 1)]), error(507))]);
    assert_breaks(&[P7Bounded], &[peak(65_537)]);
    assert_breaks(
        &[P7Bounded],
        &[Event::Settings(Settings { memory_kib: 32_768, ..Settings::default() }), peak(32_769)],
    );
    assert_breaks(&[P7Bounded], &[at(10, write(Some(3), &[Delete(8, 8)]), error(507))]);
    assert_breaks(&[P7Bounded], &[waited_in_vain(Goal::RoomAgain)]);
}

#[test]
fn p8_catches_a_cluster_that_does_not_recover() {
    assert_breaks(&[P8Live], &[waited_in_vain(Goal::Healthy)]);
    assert_breaks(&[P8Live], &[Event::Exited(Exited { node: 1, at_us: 0 })]);
    assert_breaks(&[P8Live], &[at(10, write(Some(3), &[Delete(8, 8)]), receipt(3, 30))]);
    assert_breaks(&[P8Live], &[at(10, write(Some(3), &[Delete(8, 8)]), Err("timeout".to_owned()))]);
    assert!(judge(&[]).breaches.contains_key(&P8Live));
}

#[test]
fn wrong_rankings_are_caught() {
    let entry = |vertex: u64, score: f64| json!({"vertex": vertex, "score": score});
    for (field, value) in [
        ("top", json!([entry(2, 0.333)])),
        ("top", json!([entry(1, 0.0)])),
        ("top", json!([entry(1, 0.0), entry(2, 1.0 / 3.0)])),
        ("top", json!([entry(2, 1.0 / 3.0), entry(3, 0.0), entry(1, 0.0)])),
        ("top", json!([entry(2, 1.0 / 3.0), entry(4, 0.0)])),
        ("vertices", json!(4)),
        ("confidence", json!(0.5)),
    ] {
        assert_breaks(&[Betweenness], &[shows(20, Route::Top(3), At::Plain, with(ranking(2), field, value))]);
    }
    let lost = with(ranking(2), "graph_digest", json!("0000000000000001"));
    assert_breaks(&[P1Saved], &[shows(20, Route::Top(3), At::Plain, lost)]);
}

#[test]
fn wrong_scores_are_caught_on_a_graph_too_large_for_brandes() {
    // The path 1 - 2 - 3 grows into a star around 2.
    let (spokes, mut star) =
        (Vec::from_iter((1..=20_000).filter(|&v| v != 2).map(|v| Insert(2, v, 5))), Routes::default());
    spokes.iter().for_each(|&spoke| star.apply(spoke));
    let grow = Write { graph: Graph::Routes, sender: None, spelling: Spelling::Csv, updates: spokes.into() };
    let events = |vertex: u64, score: f64| {
        let body = json!({"batch": 3, "vertices": 20_000, "edges": 19_999, "samples": 9, "error_bound": 0.01,
                          "confidence": 0.9, "rounds": 2, "graph_digest": format!("{:016x}", star.digest()),
                          "top": [{"vertex": vertex, "score": score}]});
        [at(10, Request::Write(grow.clone()), receipt(3, 30)), shows(20, Route::Top(1), At::Plain, body)]
    };
    assert_breaks(&[], &events(2, 0.99));
    assert_breaks(&[Betweenness], &events(2, 0.95));
    assert_breaks(&[Betweenness], &events(1, 0.05));
}

#[test]
fn early_expiry_and_denial_are_caught() {
    assert_breaks(&[Retention], &[at(63, Request::Read(Route::Summary, At::Exact(1)), error(410))]);
    assert_breaks(&[Retention], &[at(70, Request::Read(Route::Pairs, At::Exact(1)), error(404))]);
    assert_breaks(&[Retention], &[at(20, Request::Read(Route::Changes(0), At::Plain), error(404))]);
    assert_breaks(&[Retention], &[waited_in_vain(Goal::Readable(Graph::Compat, 1))]);
}

#[test]
fn a_stale_healthy_is_caught() {
    let healthy = |second| at(second, Request::Status, ok(None, json!({"healthy": true})));
    let wiped = [fault(10, Step::Kill(vec![1])), fault(10, Step::Damage(1, Damage::Wipe))];
    assert_breaks(&[], &[fault(10, Step::Pause(vec![1, 2])), healthy(11)]);
    assert_breaks(&[Status], &[fault(10, Step::Pause(vec![1, 2])), healthy(13)]);
    assert_breaks(&[Status], &[&wiped[..], &[healthy(13)]].concat());
    let saved_by_two = |step, status_second| {
        let saved = at(12, write(None, &[Delete(8, 8)]), receipt(3, 30));
        [fault(10, step), saved, healthy(status_second), third(&SECOND_EDGES, &SECOND_EDGES)]
    };
    for step in [Step::Pause(vec![1]), Step::HangSyncs(1), Step::FailSyncs(vec![1])] {
        assert_breaks(&[], &saved_by_two(step.clone(), 13));
        assert_breaks(&[Status], &saved_by_two(step, 15));
    }
}

#[test]
fn answers_out_of_form_are_caught() {
    let probe = |mention: &str| {
        Request::Probe(Probe { name: "bad".to_owned(), status: 400, mention: Some(mention.to_owned()) })
    };
    let plain = || Request::Read(Route::Summary, At::Plain);
    let second = || summary(2, &SECOND_EDGES, &SECOND_EDGES);
    assert_breaks(&[], &[at(20, probe("5"), error(400))]);
    for (request, outcome) in [
        (probe("6"), error(400)),
        (probe("5"), receipt(3, 30)),
        (plain(), error(500)),
        (plain(), Ok(Answer { status: 503, ..Answer::default() })),
        (plain(), ok(None, second())),
        (plain(), ok(Some(3), second())),
        (plain(), ok(Some(2), with(second(), "graph_digest", json!("ABC")))),
        (Request::Read(Route::Pairs, At::Plain), ok(Some(2), "2,1\n3,")),
        (write(None, &[Delete(8, 8)]), error(429)),
    ] {
        assert_breaks(&[Form], &[at(20, request, outcome)]);
    }
}

#[test]
fn a_stream_may_get_429_only_while_a_crowd_is_at_its_gateway() {
    let busy = error(429).map(|answer| Answer { retry_after: Some(Default::default()), ..answer });
    for (gateway, ended_s, broken) in [(0, 21, &[][..]), (1, 21, &[Form]), (0, 19, &[Form])] {
        let siege = Event::Siege(Siege { gateway, began_us: 0, ended_us: ended_s * SECOND_US });
        assert_breaks(broken, &[siege, at(20, Request::Read(Route::Pairs, At::Plain), busy.clone())]);
    }
}

#[test]
fn a_gap_between_matchings_is_caught_only_while_gaps_are_limited() {
    let limited = |from, to, ms| [fault(from, Step::LimitGaps(Some(ms))), fault(to, Step::LimitGaps(None))];
    assert_breaks(&[], &limited(2, 9, 4000));
    assert_breaks(&[], &limited(6, 9, 2000));
    assert_breaks(&[Gaps], &limited(2, 9, 3999));
    // An older batch, which is shown at 8 s, is no news.
    assert_breaks(&[Gaps], &limited(6, 10, 2000));
}
