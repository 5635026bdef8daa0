//! Ordinary faults must not stop results for long: a second fault during a recovery, a planned stop, a slow disk or node.
//!
//! Each story keeps writing, and limits how long any update waits for its result.

use std::time::Duration;

use roundhouse_model::{NodeId, Update, mix};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_sim::Simulation;

use crate::cases::side_by_side;

const SECOND: Duration = Duration::from_secs(1);

/// A healthy cluster whose cells would have twenty jobs to replay, with more letters than one request fetches.
fn start(node_count: u32, twins: bool) -> Simulation {
    let mut sim = Simulation::start(&Cluster { twins: Some(twins), ..Cluster::of_size(node_count) }, 1);
    sim.await_health();
    let stable = |sim: &Simulation| sim.machines.layouts.board().unwrap().measures[&MATCHING].stable;
    let first = stable(&sim);
    while stable(&sim) == first {
        publish(&mut sim);
    }
    let second = stable(&sim);
    let edges = |job: u64| (job * 8000..(job + 1) * 8000).map(|id| (mix(id), mix(!id)));
    for job in 1..=20 {
        let deletes = edges(job - 1).map(|(left, right)| Update::delete(left, right));
        let receipt = sim.save(deletes.chain(edges(job).map(|(left, right)| Update::insert(left, right))).collect());
        sim.summary_through(receipt.batch);
    }
    assert_eq!(stable(&sim), second);
    sim
}

/// Saves a few updates, and says how long it took until they were in a result.
fn publish(sim: &mut Simulation) -> Duration {
    let began = sim.machines.world.now();
    let load = began.as_millis() as u64 % 500;
    let receipt = sim.save((0..5).map(|step| Update::insert(load + step, load * step % 500)).collect());
    sim.summary_through(receipt.batch);
    sim.machines.world.now() - began
}

/// The nodes that run each cell of the matching now.
fn runners(sim: &Simulation) -> Vec<Vec<NodeId>> {
    sim.machines.layouts.board().unwrap().measures[&MATCHING].runners.clone()
}

fn restart(sim: &mut Simulation, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.machines.world.kill(node));
    nodes.iter().for_each(|&node| sim.machines.start(node));
}

#[test]
fn a_cell_that_restarts_while_another_replays_delays_results_by_under_two_seconds() {
    side_by_side([(5, false, 100), (9, true, 300)], |(node_count, twins, apart_ms)| {
        let mut sim = start(node_count, twins);
        let [.., first, second] = &runners(&sim)[..] else { panic!("there is one cell") };
        restart(&mut sim, first);
        sim.run_for(Duration::from_millis(apart_ms));
        restart(&mut sim, second);
        let waited = publish(&mut sim);
        assert!(waited < 2 * SECOND, "an update waited for {waited:?}");
        sim.finish().unwrap();
    });
}

#[test]
fn a_replay_serves_another_although_it_has_heard_its_dead_twin_far_ahead() {
    let mut sim = start(16, true);
    let [.., first, second] = &runners(&sim)[..] else { panic!("there is one cell") };
    restart(&mut sim, &first[..1]);
    (0..2).for_each(|_| _ = publish(&mut sim));
    sim.machines.world.kill(first[1]);
    restart(&mut sim, second);
    let waited = publish(&mut sim);
    assert!(waited < SECOND, "an update waited for {waited:?}");
    sim.finish().unwrap();
}
