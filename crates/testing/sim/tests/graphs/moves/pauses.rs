//! A graph in a stream of updates has its next result soon after a move, also where each round takes 150 ms.

use std::time::Duration;

use axum::http::Method as Verb;
use roundhouse_model::mix;
use roundhouse_plan::Cluster;
use roundhouse_rounds::Method;

use super::{PATIENCE, Story};
use crate::cases::side_by_side;
use crate::graphs::SECOND;

const TICK: Duration = Duration::from_millis(25);

impl Story {
    /// Sixteen small nodes on a slow network, whose matching is about to outgrow the exact method.
    fn nearly_outgrown(seed: u64) -> Self {
        let mut story = Self::new(&Cluster { round_delay_ms: 150, ..Cluster::of_size(16) }, seed, "matching");
        for _ in 0..60 {
            story.add_edges(10_000);
            story.publish();
        }
        story.sim.run_for(3 * SECOND);
        assert_eq!(story.layout().1.graph.layout.method, Method::Exact);
        story
    }

    fn add_edges(&mut self, count: u64) {
        let edge = |at: u64| ((at / 25, mix(at) % 20_000), 1 + (mix(!at) % 1000) as u32);
        let edges = Vec::from_iter((0..count).map(|at| edge(10_000 * self.seq + at)));
        let body = String::from_iter(edges.iter().map(|((src, dst), weight)| format!("insert,{src},{dst},{weight}\n")));
        let path = format!("graphs/g/updates?producer={}&seq={}", self.producer, self.seq);
        self.batch = self.insist(Verb::POST, &path, &body).1["batch"].as_u64().expect("it is a receipt");
        self.seq += 1;
        self.edges.extend(edges);
    }

    /// Writes and reads until `is_over`, and returns the longest time between two results.
    fn stream_until(&mut self, mut is_over: impl FnMut(&Self) -> bool) -> Duration {
        let began = self.sim.machines.world.now();
        let (mut newest, mut since, mut longest) = (None, began, Duration::ZERO);
        while !is_over(self) {
            self.add_edges(500);
            self.sim.run_for(TICK);
            let (batch, now) =
                (self.insist(Verb::GET, "graphs/g/matching", "").1["batch"].as_u64(), self.sim.machines.world.now());
            assert!(now < began + PATIENCE, "the stream does not end");
            longest = longest.max(now - since);
            if batch > newest {
                (newest, since) = (batch, now);
            }
        }
        longest
    }

    fn stream_for(&mut self, duration: Duration) -> Duration {
        let end = self.sim.machines.world.now() + duration;
        self.stream_until(|story| story.sim.machines.world.now() >= end)
    }
}

#[test]
fn results_pause_for_under_a_second_when_a_graph_leaves_the_exact_method() {
    let mut story = Story::nearly_outgrown(1);
    let (first, mut is_beside) = (story.layout().0, true);
    let longest = story.stream_until(|story| {
        is_beside &= story.migration().is_none_or(|it| it.saved_as.is_none());
        story.layout().0 > first && story.migration().is_none()
    });
    assert!(story.layout().1.replica_nodes.len() > 1 && is_beside);
    println!("the longest gap was {longest:?}");
    assert!(longest < SECOND);
    story.stream_for(10 * SECOND);
    story.publish();
    let mut nodes = story.layout().1.replica_nodes.concat();
    nodes.sort_unstable();
    assert!(nodes.windows(2).all(|it| it[0] != it[1]), "cells still share nodes: {nodes:?}");
}

#[test]
fn a_hurried_move_outlives_the_crash_of_both_replicas_of_an_old_or_a_new_cell() {
    side_by_side([(true, 200), (false, 350), (true, 600), (false, 900)], |(is_old, delay_ms)| {
        let mut story = Story::nearly_outgrown(delay_ms);
        let (first, old) = story.layout();
        story.stream_until(|story| story.migration().is_some());
        story.stream_for(Duration::from_millis(delay_ms));
        let new = story.layout().1;
        assert!(new.graph.layout.has_hurried_import && story.migration().is_some());
        (if is_old { old } else { new }).replica_nodes[0].iter().for_each(|&node| story.restart(node));
        story.stream_until(|story| story.migration().is_none());
        story.publish();
        assert_eq!(story.layout().0, first.next(), "no import was refused");
    });
}
