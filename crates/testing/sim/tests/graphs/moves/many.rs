//! Loading many matchings waits little for the room that the exact method and second replicas have taken.

use axum::http::Method as Verb;
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_rounds::Method;

use super::Story;
use crate::cases::side_by_side;
use crate::graphs::SECOND;

/// Too many for the auction to solve exactly.
const EDGE_COUNT: u64 = 9_000;

fn story(manual_batches: bool) -> Story {
    Story::new(&Cluster { memory_bytes: 256 * MIB, manual_batches, ..Cluster::of_size(3) }, 1, "matching")
}

impl Story {
    fn create_numbered(&mut self, number: usize) {
        assert!(self.insist(Verb::PUT, &format!("graphs/g{number}"), r#"{"measure": "matching"}"#).0 < 300);
    }

    fn load_numbered(&mut self, number: usize) {
        let body = String::from_iter((0..EDGE_COUNT).map(|id| format!("insert,{id},{id}\n")));
        assert_eq!(self.insist(Verb::POST, &format!("graphs/g{number}/updates"), &body).0, 200, "graph {number}");
        if self.sim.machines.plan.cluster().manual_batches {
            self.insist(Verb::POST, "batches", "");
        }
    }

    fn move_count(&self) -> usize {
        let placement = self.sim.machines.layouts.placement().expect("the nodes have a board");
        placement.measures.values().map(|part| part.graph.former_ids.len()).sum()
    }

    fn is_exact(&self, number: usize) -> bool {
        let placement = self.sim.machines.layouts.placement().expect("the nodes have a board");
        let mut graphs = placement.measures.values().map(|part| &part.graph);
        graphs.any(|graph| *graph.name == format!("g{number}") && graph.layout.method == Method::Exact)
    }
}

#[test]
fn matchings_that_fit_only_under_the_auction_are_loaded_with_few_moves_and_then_stay() {
    side_by_side([(false, false, 60), (false, true, 60), (true, true, 90)], |(is_manual, are_created_first, count)| {
        let mut story = story(is_manual);
        if are_created_first {
            (0..count).for_each(|number| story.create_numbered(number));
            story.sim.run_for(20 * SECOND);
        }
        let began = story.sim.machines.world.now();
        for number in 0..count {
            story.create_numbered(number);
            story.load_numbered(number);
        }
        let (taken, move_count) = (story.sim.machines.world.now() - began, story.move_count());
        story.sim.run_for(20 * SECOND);
        assert!(move_count <= 12 && taken < 15 * SECOND, "{move_count} moves in {taken:?}");
        assert_eq!(
            story.move_count(),
            move_count,
            "graphs return to the exact method in a cluster that is nearly full"
        );
    });
}

#[test]
fn a_few_cities_start_exact_and_one_among_many_small_graphs_becomes_so() {
    let mut story = story(false);
    (0..30).for_each(|number| story.create_numbered(number));
    [0, 10, 29].into_iter().for_each(|number| story.load_numbered(number));
    assert!((0..=10).all(|number| story.is_exact(number)));
    story.await_that("the last city is exact", |story| story.is_exact(29));
    story.sim.run_for(5 * SECOND);
    assert_eq!(story.move_count(), 1);
}

#[test]
fn many_second_replicas_give_their_room_back_together() {
    let cluster = Cluster { memory_bytes: 1024 * MIB, quota_bytes_max: Some(256 * MIB), ..Cluster::of_size(3) };
    let mut story = Story::new(&cluster, 1, "matching");
    (0..100).for_each(|number| story.create_numbered(number));
    story.sim.run_for(10 * SECOND);
    assert_eq!(story.layout().1.replica_nodes[0].len(), 2);
    for number in 0..100 {
        let began = story.sim.machines.world.now();
        story.load_numbered(number);
        let waited = story.sim.machines.world.now() - began;
        assert!(waited < 3 * SECOND, "graph {number} waits {waited:?}");
    }
}

/// Expected to fail: see journal/bugs/many-matchings-load-slowly.md.
#[test]
#[should_panic = "the inserts wait"]
fn exact_matchings_that_all_grow_together_wait_little_for_their_room() {
    let mut story = story(false);
    for number in 0..24 {
        story.create_numbered(number);
        story.load_numbered(number);
    }
    story.sim.run_for(40 * SECOND);
    let exact_count = (0..24).filter(|&number| story.is_exact(number)).count();
    let mut waits = Vec::new();
    for (step, number) in (1..3).flat_map(|step| (0..24).map(move |number| (step, number))) {
        let ids = step * EDGE_COUNT..(step + 1) * EDGE_COUNT;
        let (body, began) =
            (String::from_iter(ids.map(|id| format!("insert,{id},{id}\n"))), story.sim.machines.world.now());
        assert_eq!(story.insist(Verb::POST, &format!("graphs/g{number}/updates"), &body).0, 200, "{step} of {number}");
        waits.push(story.sim.machines.world.now() - began);
    }
    let (waited, longest) = (waits.iter().sum::<std::time::Duration>(), waits.iter().max().unwrap());
    assert!(
        waited < 5 * SECOND,
        "the inserts wait {waited:?}, and one {longest:?}, for {} moves of {exact_count} exact graphs",
        story.move_count()
    );
}
