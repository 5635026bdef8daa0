//! Writes that race with a drop, and sources.

use super::*;
use crate::reference::Kind;

fn call(second: u64, generation: u32, call: Call, outcome: Result<Answer, String>) -> Event {
    at(second, Request::Named(Named { name: "raced".to_owned(), generation, kind: Kind::Weighted }, call), outcome)
}

fn create(second: u64, generation: u32, batch: u64) -> Event {
    let answer = ok(None, json!({"batch": batch})).map(|answer| Answer { status: 201, ..answer });
    call(second, generation, Call::Create, answer)
}

fn marks(generation: u32, ids: &[u64]) -> Event {
    let edges = Vec::from_iter(ids.iter().map(|&id| json!({"src": MARKED, "dst": id, "weight": mark_weight(id)})));
    let body = json!({"batch": 9, "degree": ids.len(), "edges": edges});
    call(90, generation, Call::Read(MARKS, At::Plain), ok(Some(9), body))
}

#[test]
fn a_write_beside_a_drop_goes_to_the_graph_that_has_the_name() {
    let lives = [create(1, 0, 1), call(20, 0, Call::Drop, ok(None, "{}")), create(30, 1, 5)];
    let judge = |rules: &[Rule], second, outcome, ids: &[u64]| {
        let mark = call(second, 0, Call::Mark { id: 2, version: None }, outcome);
        assert_breaks(rules, &[&lives[..], &[mark, marks(1, ids)]].concat());
    };
    judge(&[], 10, receipt(2, 1), &[]);
    judge(&[], 10, receipt(6, 1), &[]);
    judge(&[], 10, error(503), &[2]);
    judge(&[], 25, error(404), &[]);
    judge(&[], 40, receipt(6, 1), &[2]);
    judge(&[Catalogue], 10, receipt(2, 1), &[2]);
    judge(&[Catalogue], 10, receipt(6, 1), &[2]);
    judge(&[Catalogue], 10, error(404), &[]);
    judge(&[Catalogue], 25, receipt(4, 1), &[]);
    judge(&[Catalogue], 25, error(404), &[2]);
    judge(&[Catalogue], 40, receipt(6, 1), &[]);
    judge(&[Catalogue], 40, receipt(10, 1), &[2]);
    judge(&[Catalogue], 40, error(400), &[]);
    judge(&[Catalogue], 40, error(409), &[]);
}

#[test]
fn each_record_of_a_source_is_copied_once() {
    let copy = |second, id: u64, outcome| call(second, 0, Call::Mark { id, version: Some(id / 2) }, outcome);
    let judge = |rules: &[Rule], events: &[Event]| {
        assert_breaks(rules, &[&[create(1, 0, 1), copy(2, 0, receipt(2, 1))], events].concat());
    };
    let position =
        |version: u64, id: &str| call(9, 0, Call::Source, ok(None, json!({"version": version, "position": id})));
    judge(&[], &[copy(3, 1, error(409)), position(1, "0"), copy(10, 3, error(503)), marks(0, &[0, 3])]);
    judge(&[Source], &[copy(3, 1, receipt(2, 2)), marks(0, &[0, 1])]);
    judge(&[Source], &[copy(3, 2, error(503)), copy(4, 4, receipt(3, 3)), marks(0, &[0, 4])]);
    judge(&[Source], &[marks(0, &[])]);
    judge(&[Source], &[copy(3, 0, receipt(2, 2))]);
    judge(&[Source], &[copy(3, 0, error(409))]);
    judge(&[Source], &[copy(3, 1, error(409)), position(2, "1")]);
    judge(&[Source], &[position(2, "0")]);
}
