//! A graph's quota is for its edges first, and only then for a split over cores.

use std::num::NonZero;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;

use super::Story;
use crate::graphs::SECOND;

impl Story {
    /// Sends the same 200,000 edges four times over, so fast that the graph is busy.
    fn flood(&mut self) {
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
        self.sim.run_for(10 * SECOND);
    }

    fn memory_bytes(&mut self) -> u64 {
        self.insist(Method::GET, "status", "").1["memory_bytes"]["g"].as_u64().unwrap()
    }
}

#[test]
fn a_split_is_taken_back_for_an_insert_that_the_quota_keeps_out_and_is_not_made_again() {
    let (cores, spread_from_bytes) = (NonZero::new(16), Some(1 << 10));
    let cluster = Cluster { memory_bytes: 4 << 30, cores, spread_from_bytes, ..Cluster::of_size(3) };
    // A simulated job takes no time to compute, so a flood makes the graph busy on fewer than half of the seeds.
    let split = (1..=20).find_map(|seed| {
        let mut story = Story::new(&cluster, seed, "matching");
        story.flood();
        (story.layout().1.replica_nodes.len() > 3).then_some(story)
    });
    let mut story = split.expect("the graph is not split");
    let max_bytes = story.memory_bytes() * 3 / 4;
    assert_eq!(story.insist(Method::PUT, &format!("graphs/g/quota?max_bytes={max_bytes}"), "").0, 200);
    assert!(story.write(&[((0, 0), 2)]), "the split is kept");
    story.sim.run_for(10 * SECOND);
    let merged = story.layout().0;
    story.flood();
    assert!(story.layout().0 == merged && story.memory_bytes() <= max_bytes, "it is split again");
}
