//! The exact method is given up as soon as a close or an undrop needs that.

use axum::http::Method as Verb;
use roundhouse_model::{NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_rounds::Method;

use super::Story;
use crate::cases::side_by_side;
use crate::graphs::SECOND;

#[test]
fn a_manual_close_leaves_the_exact_method_at_once_and_alike_although_a_node_has_just_died() {
    let results = |victim: Option<u32>| {
        let mut story = Story::new(&Cluster { manual_batches: true, ..Cluster::of_size(4) }, 1, "matching");
        victim.into_iter().for_each(|node| story.sim.machines.world.kill(NodeId(node)));
        let results = Vec::from_iter((0..8).map(|batch| {
            let edge = |at: u64| ((mix(at) % 40_000, mix(!at) % 40_000), 1 + (mix(at + 7) % 1000) as u32);
            let began = story.sim.machines.world.now();
            assert!(story.write(&Vec::from_iter((10_000 * batch..10_000 * (batch + 1)).map(edge))));
            story.publish();
            let taken = story.sim.machines.world.now() - began;
            assert!(taken < 15 * SECOND, "batch {batch} takes {taken:?} without {victim:?}");
            story.insist(Verb::GET, "graphs/g/matching", "").1["matching_digest"].take()
        }));
        assert_eq!(story.layout().1.graph.layout.method, Method::Distributed);
        results
    };
    let calm = results(None);
    side_by_side([1, 2, 3], |victim| assert_eq!(results(Some(victim)), calm, "without node {victim}"));
}

#[test]
fn an_exact_graph_gives_up_its_method_for_an_undrop() {
    let mut story = Story::new(&Cluster::of_size(1), 1, "matching");
    let fill = |story: &mut Story, graph: &str, count: u64| {
        assert!(story.insist(Verb::PUT, &format!("graphs/{graph}"), r#"{"measure": "matching"}"#).0 < 300);
        for first in (0..count).step_by(1000) {
            let body = String::from_iter((first..first + 1000).map(|id| format!("insert,{id},{id}\n")));
            assert_eq!(story.insist(Verb::POST, &format!("graphs/{graph}/updates"), &body).0, 200);
        }
        story.sim.run_for(5 * SECOND);
    };
    fill(&mut story, "dropped", 24_000);
    assert_eq!(story.insist(Verb::DELETE, "graphs/dropped", "").0, 200);
    story.sim.run_for(10 * SECOND);
    fill(&mut story, "later", 24_000);
    assert_eq!(story.layout().1.graph.layout.method, Method::Exact);
    assert_eq!(story.insist(Verb::POST, "graphs/dropped/undrop", "").0, 200);
    assert_eq!(story.layout().1.graph.layout.method, Method::Distributed);
}
