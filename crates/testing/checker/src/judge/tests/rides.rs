//! Text ids, costs, decimals, and clearing a vertex.

use super::*;
use crate::reference::{Claim, Ids, Kind, Line, Side, fnv, text_id};

/// Load 1 has two trucks, and load 2 only the cheaper of those.
const EDGES: [(u64, u64, u32); 3] = [(1, 7, 0), (1, 8, 950), (2, 7, 125)];

fn call(second: u64, call: Call, outcome: Result<Answer, String>) -> Event {
    at(
        second,
        Request::Named(
            Named { name: "rides".to_owned(), generation: 0, kind: Kind::Rides, ids: Ids::Texts, switch_cost: None },
            call,
        ),
        outcome,
    )
}

fn save(batch: u64, lines: &[Line]) -> Event {
    let write = Call::Write { sender: (format!("w{batch}"), 1), is_json: false, lines: lines.into() };
    call(batch, write, receipt(batch, batch))
}

fn view(view: View, batch: u64, body: impl ToString) -> Event {
    call(20, Call::Read(view, At::Min { batch, wait_ms: 0 }), ok(Some(batch), body))
}

fn summary() -> Value {
    let term = |left, right| pairs_digest(&[(fnv(&text_id(left)), fnv(&text_id(right)))]);
    let terms = EDGES.map(|(left, right, cost)| mix(term(left, right).wrapping_add(cost.into())));
    json!({"batch": 2, "size": 2, "weight": 389.25, "cost": 10.75, "claimed": 0, "upper_bound": 389.25, "edges": 3,
           "graph_digest": format!("{:016x}", terms.into_iter().fold(0, u64::wrapping_add)),
           "matching_digest": format!("{:016x}", term(1, 8).wrapping_add(term(2, 7))), "rounds": 2})
}

fn pairs(pairs: &[Pair], spell: fn(u64) -> String) -> Event {
    let quoted = |id| format!("\"{}\"", spell(id).replace('"', "\"\""));
    let lines = pairs.iter().map(|&(left, right)| format!("{},{}\n", quoted(left), quoted(right)));
    view(View::Pairs, 2, String::from_iter(lines))
}

fn options(batch: u64, options: &[(u64, f64)]) -> Event {
    let edges = options.iter().map(|&(dst, cost)| json!({"src": text_id(1), "dst": text_id(dst), "weight": cost}));
    let body = json!({"batch": batch, "degree": options.len(), "edges": Vec::from_iter(edges)});
    view(View::Edges(Side::Left, 1, 100), batch, body)
}

#[track_caller]
fn assert_breaks(rules: &[Rule], events: &[Event]) {
    let opening = save(2, &EDGES.map(|(left, right, cost)| Line::Edges(Insert(left, right, cost))));
    super::assert_breaks(rules, &[&[opening], events].concat());
}

#[test]
fn costs_add_up_and_are_bounded_by_what_they_save() {
    let with_pairs = |summary| [view(View::Summary, 2, summary), pairs(&[(1, 8), (2, 7)], text_id)];
    assert_breaks(&[], &with_pairs(summary()));
    assert_breaks(&[P2Labelled], &with_pairs(with(summary(), "cost", 10.76.into())));
    assert_breaks(&[P2Labelled], &with_pairs(with(summary(), "cost", Value::Null)));
    assert_breaks(&[P4Good], &with_pairs(with(summary(), "upper_bound", 389.24.into())));
    assert_breaks(&[Form], &with_pairs(with(summary(), "cost", 10.751.into())));
}

#[test]
fn a_text_id_comes_back_as_it_was_written() {
    assert_breaks(&[Form], &[view(View::Summary, 2, summary()), pairs(&[(1, 8), (2, 7)], |id| text_id(id) + " ")]);
    assert_breaks(&[P4Good], &[pairs(&[(2, 8)], text_id)]);
}

#[test]
fn the_cheapest_edge_comes_first() {
    assert_breaks(&[], &[options(2, &[(7, 0.0), (8, 9.5)])]);
    assert_breaks(&[Edges], &[options(2, &[(8, 9.5), (7, 0.0)])]);
}

#[test]
fn clearing_a_vertex_leaves_only_its_claimed_edge() {
    let granted = ok(None, json!({"batch": 3, "granted": true}));
    let claim = Call::Claim(("d".to_owned(), 1), Claim { left: 1, right: 8, owner: 5 });
    let claim = call(3, claim, granted.map(|answer| Answer { receipt: Some("3,3".to_owned()), ..answer }));
    let after = |left| [claim.clone(), save(4, &[Line::Clear(Side::Left, 1)]), options(4, left)];
    assert_breaks(&[], &after(&[(8, 9.5)]));
    assert_breaks(&[Edges], &after(&[]));
    assert_breaks(&[Edges], &after(&[(7, 0.0), (8, 9.5)]));
}

#[test]
fn a_cost_bound_is_true_and_no_weaker_than_the_upper_bound_makes_it() {
    let with_bound = |cost_bound: Value| {
        let summary = with(with(summary(), "switch_cost", 0.125.into()), "exact", false.into());
        [view(View::Summary, 2, with(with(summary, "upper_bound", 390.25.into()), "cost_bound", cost_bound))]
    };
    for (bound, rules) in [(9.74, &[Exact][..]), (9.75, &[]), (10.75, &[]), (10.76, &[Exact])] {
        assert_breaks(rules, &with_bound(bound.into()));
    }
    assert_breaks(&[Form], &with_bound(Value::Null));
}

#[test]
fn prices_have_text_ids_and_the_units_of_the_costs() {
    let priced = |price| {
        let line = format!("\"{}\",{price}\n", text_id(7).replace('"', "\"\""));
        [view(View::Summary, 2, summary()), view(View::Prices, 2, line)]
    };
    assert_breaks(&[], &priced("9.495"));
    assert_breaks(&[Exact], &priced("9.49"));
}
