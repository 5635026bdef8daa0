//! Ordinary faults must not stop results for long: a second fault during a recovery, a planned stop, a slow disk or node.
//!
//! Each story keeps writing, and limits how long any update waits for its result.

use std::time::Duration;

use roundhouse_model::{NodeId, Update, mix};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_sim::{Answer, Ask, Health, Simulation};
use roundhouse_sim_machine::Trouble;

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

/// Keeps publishing for `duration`, and returns the longest that an update waited.
fn work(sim: &mut Simulation, duration: Duration) -> Duration {
    let end = sim.machines.world.now() + duration;
    std::iter::from_fn(|| (sim.machines.world.now() < end).then(|| publish(sim))).max().unwrap()
}

fn status(sim: &mut Simulation) -> Health {
    let Answer::Health(health) = sim.ask(NodeId(0), Ask::Status) else { panic!("there is no status") };
    health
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

#[test]
fn a_leader_with_slow_syncs_hands_over_within_three_seconds() {
    side_by_side([3, 9], |node_count| {
        let mut sim = Simulation::start(&Cluster::of_size(node_count), 1);
        let slow = sim.await_health().leader.unwrap();
        sim.machines.world.disk(slow).set_trouble(Some(Trouble::SyncsTake(5 * SECOND)));
        let longest = work(&mut sim, 5 * SECOND / 2);
        let successor = status(&mut sim).leader.unwrap();
        assert_ne!(successor, slow);
        let longest = longest.max(work(&mut sim, 30 * SECOND));
        assert!(longest < SECOND, "an update waited for {longest:?}");
        assert_eq!(status(&mut sim).leader, Some(successor));
        sim.finish().unwrap();
    });
}

#[test]
fn the_lead_stays_where_it_is_if_most_disks_are_slow() {
    side_by_side([2, 3], |slow_count| {
        let mut sim = Simulation::start(&Cluster::of_size(3), 1);
        let leader = sim.await_health().leader.unwrap();
        for node in (0..slow_count).map(|step| NodeId((leader.0 + step) % 3)) {
            sim.machines.world.disk(node).set_trouble(Some(Trouble::SyncsTake(2 * SECOND)));
        }
        for _ in 0..10 {
            publish(&mut sim);
            assert!(status(&mut sim).leader.is_none_or(|now| now == leader));
        }
        sim.machines.mend();
        assert_eq!(sim.await_health().leader, Some(leader));
        sim.finish().unwrap();
    });
}
