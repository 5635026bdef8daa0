//! Graphs of which most vertices have no open edge.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use roundhouse_betweenness::{Betweenness, Effort, Method, WhatIf};
use roundhouse_model::{Op, Update};
use roundhouse_rounds::{Change, EDGES_TABLE, Key};
use roundhouse_workload::routes;

use crate::support::{Meter, Rig, inserts, measure, side_by_side, true_scores};

/// Both directions of a graph that is never contracted.
fn measures() -> [Betweenness; 2] {
    let plain = measure(2, 2, 1).with_effort(Effort { samples: 0, ..Effort::USUAL });
    [plain.clone(), plain.directed()]
}

fn depots(count: u64) -> Vec<Update> {
    (0..count).map(|id| Update::on_vertex(Op::InsertVertex, id)).collect()
}

#[test]
fn a_large_graph_has_results_after_its_last_open_edge_has_gone() {
    side_by_side(measures(), |measure| {
        let (mut rig, roads) = (Rig::new(measure), inserts(vec![(1, 2, 1), (2, 3, 1)]));
        rig.run(&depots(5_000));
        for op in [Op::Delete, Op::Close] {
            assert_eq!(rig.run(&roads).top[0].vertex, 2);
            let result = rig.run(&[Update::on_edge(op, 1, 2), Update::on_edge(op, 2, 3)]);
            assert!(result.top.is_empty() && result.summary.vertices == 5_000, "{:?}", result.summary);
        }
    });
}

/// Each search passes all vertices, so one from each would be quadratic.
#[test]
fn no_search_starts_from_a_lone_or_closed_vertex() {
    let [measure, _] = measures();
    let (town, spurs) = (routes::grid(100, 9, 1), (20_000..30_000).map(|id| (id % 100, id, 1)));
    let closures = spurs.clone().map(|(a, b, _)| Update::on_edge(Op::Close, a, b)).collect();
    let mut rig = Rig::new(measure);
    let result = rig.run(&[depots(20_000), inserts(town.clone()), inserts(spurs.collect()), closures].concat());
    let searches = rig.meter.polls.load(Ordering::Relaxed);
    assert!(result.summary.method() == Method::Exact && searches < 1_000, "{searches} of {:?}", result.summary);
    let (truth, pairs) = (true_scores(&town), |vertices: f64| vertices * (vertices - 1.0));
    assert!(result.top.len() > 50);
    for ranked in &result.top {
        let score = truth[&ranked.vertex] * pairs(truth.len() as f64) / pairs(30_000.0);
        assert!((ranked.score / score - 1.0).abs() < 1e-6, "{ranked:?} for {score}");
    }
}

#[test]
fn a_what_if_is_exact_if_each_side_is_small_although_both_together_are_not() {
    let measure = measure(1, 1, 1).directed().with_effort(Effort { visits_per_cell: 1_000, ..Effort::USUAL });
    let updates = vec![Update::delete(0, 1), Update::insert(5_000, 5_001)];
    let entry = |id| Change { key: Key { table: EDGES_TABLE, id, second: id + 1 }, old: None, new: Some(1) };
    let mut what_if = WhatIf::new(&measure, updates, Arc::new(Meter::default()), 8 << 20).unwrap();
    what_if.take(&Vec::from_iter((0..4_096).step_by(2).map(entry))).unwrap();
    let answer = what_if.compare(10).unwrap();
    assert_eq!((answer.versions.map(|it| it.vertices), answer.method), ([4_096; 2], Method::Exact));
}
