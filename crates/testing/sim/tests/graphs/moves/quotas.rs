//! A graph's quota is for its edges first, and only then for a split over cores.

use std::num::NonZero;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;

use super::Story;
use crate::graphs::SECOND;

impl Story {
    /// Sends the same 200,000 edges four times over, to nodes that are slow enough for that to keep the graph busy.
    fn flood(&mut self) {
        self.slow_down(20);
        for _ in 0..4 {
            let send = |part: u32| {
                let lines = (0..20_000).map(|at| format!("insert,{},{},1\n", 100 * part + at / 200, at % 200));
                let path = "/v1/graphs/g/updates";
                self.sim.machines.send_plain(NodeId(part % 3), Method::POST, path, String::from_iter(lines)).unwrap()
            };
            let mut waiting = Vec::from_iter((0..10).map(send));
            while !waiting.is_empty() {
                self.sim.step();
                waiting.retain_mut(|task| task.poll().is_none());
            }
        }
        self.slow_down(0);
        self.sim.run_for(10 * SECOND);
    }

    /// Keeps slow nodes busy with writes that are too small for a quota to refuse.
    fn trickle(&mut self) {
        self.slow_down(40);
        for weight in 1..=60 {
            assert!(self.write(&[((0, 0), weight)]));
            self.sim.run_for(SECOND / 10);
        }
        self.slow_down(0);
        self.sim.run_for(10 * SECOND);
    }

    fn slow_down(&mut self, ms: u64) {
        (0..3).for_each(|node| self.sim.machines.world.set_slowness(NodeId(node), ms));
    }

    fn is_split(&self) -> bool {
        self.layout().1.replica_nodes.len() > 3
    }

    fn memory_bytes(&mut self) -> u64 {
        self.insist(Method::GET, "status", "").1["memory_bytes"]["g"].as_u64().unwrap()
    }
}

#[test]
fn a_split_is_taken_back_for_an_insert_that_the_quota_keeps_out_and_is_not_made_again() {
    // A second replica would go first, and that alone would satisfy the quota.
    let (cores, spread_from_bytes, replicas) = (NonZero::new(16), Some(1 << 10), Some(1));
    let cluster = Cluster { memory_bytes: 4 << 30, cores, spread_from_bytes, replicas, ..Cluster::of_size(3) };
    let mut story = Story::new(&cluster, 1, "matching");
    story.flood();
    assert!(story.is_split(), "the graph is not split");
    let max_bytes = story.memory_bytes() * 3 / 4;
    assert_eq!(story.insist(Method::PUT, &format!("graphs/g/quota?max_bytes={max_bytes}"), "").0, 200);
    assert!(story.write(&[((0, 0), 2)]), "the insert is refused");
    story.sim.run_for(10 * SECOND);
    assert!(!story.is_split(), "the split is kept");
    let merged = story.layout().0;
    story.flood();
    story.trickle();
    assert!(story.layout().0 == merged && story.memory_bytes() <= max_bytes, "it is split again");
    assert_eq!(story.insist(Method::DELETE, "graphs/g/quota", "").0, 200);
    story.trickle();
    assert!(story.is_split(), "it was not the quota that kept the graph whole");
}
