//! A graph is not full while a move of another would give it room.

use std::collections::BTreeMap;

use axum::http::Method;
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_sim::Simulation;

use super::Story;
use crate::cases::side_by_side;
use crate::graphs::SECOND;

/// Inserts so many lone edges into one graph after another, `step` at a time. Says whether all were taken.
fn fits(story: &mut Story, counts: [(&str, u64); 2], step: u64) -> bool {
    let mut insert = |graph: &str, ids: std::ops::Range<u64>| {
        let first = ids.start;
        let body = String::from_iter(ids.map(|id| format!("insert,{},{}\n", 2 * id, 2 * id + 1)));
        let is_taken = (0..3).any(|_| {
            let is_taken = story.insist(Method::POST, &format!("graphs/{graph}/updates"), &body).0 == 200;
            story.sim.run_for(if is_taken { SECOND / 20 } else { 3 * SECOND });
            is_taken
        });
        assert!(story.insist(Method::GET, "status", "").1["fullness"].as_f64().is_some_and(|it| it <= 1.0));
        if !is_taken {
            eprintln!("{graph} is full at {first} edges: {}", story.insist(Method::GET, "nodes", "").1["grids"]);
        }
        is_taken
    };
    counts.into_iter().all(|(graph, count)| (0..count / step).all(|at| insert(graph, at * step..(at + 1) * step)))
}

/// `routes` has a cell on every node. Those that also hold the log are its tightest, and `compat` can leave them.
#[test]
fn a_graph_on_every_node_is_not_full_while_its_neighbour_can_leave_the_tightest() {
    side_by_side([(Some(false), 960_000), (None, 960_000)], |(spare_room, count)| {
        let mut sim = Simulation::start(&Cluster { seed: Some(1), spare_room, ..Cluster::of_size(8) }, 1);
        sim.await_health();
        let mut story = Story { sim, measure: "matching", edges: BTreeMap::new(), producer: "story", seq: 1, batch: 0 };
        assert!(fits(&mut story, [("compat", 60_000), ("routes", count)], 20_000), "`compat` has not made way");
    });
}

/// The small graph spreads over four of the five nodes if it is written first, and would lose room by going back to one.
#[test]
fn two_graphs_fit_whichever_is_written_first() {
    let fit = |spare_room, counts| {
        let cluster = Cluster { seed: Some(1), spare_room, quota_bytes_max: Some(4 * MIB), ..Cluster::of_size(5) };
        let mut story = Story::new(&cluster, 1, "matching");
        assert_eq!(story.insist(Method::PUT, "graphs/large", r#"{"measure": "matching"}"#).0, 201);
        fits(&mut story, counts, 2000)
    };
    side_by_side([(Some(false), 120_000), (None, 90_000)], |(spare_room, count)| {
        assert!(fit(spare_room, [("large", count), ("g", 20_000)]), "they do not fit at all");
        assert!(fit(spare_room, [("g", 20_000), ("large", count)]), "the order of the writes decides what fits");
    });
}
