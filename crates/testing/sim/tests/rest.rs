//! A cluster with nothing to do says little, and still sees a failure and takes up work as soon as promised.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_sim::{Answer, Ask, Simulation};

const SECOND: Duration = Duration::from_secs(1);
const GATEWAY: NodeId = NodeId(1);

/// A cluster that has had a job and has since come to rest, and a worker of it that is neither a relay nor an aggregator.
fn resting(seed: u64) -> (Simulation, NodeId) {
    let mut sim = Simulation::start(&Cluster::of_size(36), seed);
    sim.await_health();
    publish(&mut sim, 1);
    sim.run_for(15 * SECOND + Duration::from_millis(97 * seed));
    let placement = sim.machines.plan.first_placement(2);
    let is_relay = |node: &NodeId| placement.measures.values().any(|part| part.relays.concat().contains(node));
    (
        sim,
        placement.measures[&MATCHING].replica_nodes.concat().into_iter().filter(|node| !is_relay(node)).min().unwrap(),
    )
}

fn publish(sim: &mut Simulation, load: u64) {
    let receipt = sim.save(vec![Update::insert(load, load)]);
    sim.summary_through(receipt.batch);
}

fn is_healthy(sim: &mut Simulation) -> bool {
    matches!(sim.ask(GATEWAY, Ask::Status), Answer::Health(health) if health.healthy)
}

#[test]
fn a_resting_worker_says_little_and_the_cluster_stays_healthy() {
    let (mut sim, worker) = resting(1);
    let message_count = |sim: &Simulation| sim.machines.world.enter(worker, |host| host.vitals().messages);
    let before = message_count(&sim);
    sim.run_for(30 * SECOND);
    assert!(message_count(&sim) - before <= 30 * 6, "a busy one has sixteen a second for its pulses alone");
    for _ in 0..60 {
        sim.run_for(SECOND / 20);
        assert!(is_healthy(&mut sim));
    }
}

#[test]
fn a_failure_at_rest_shows_within_two_seconds() {
    for seed in 0..8 {
        let (mut sim, worker) = resting(seed);
        sim.machines.world.cut_power(worker);
        sim.run_for(Duration::from_millis(1_900));
        assert!(!is_healthy(&mut sim), "seed {seed}");
    }
}

#[test]
fn a_copy_that_missed_a_job_at_rest_catches_up() {
    let (mut sim, worker) = resting(1);
    sim.machines.world.partition(&[worker], &sim.machines.nodes());
    publish(&mut sim, 2);
    sim.run_for(10 * SECOND);
    sim.machines.world.heal();
    sim.await_health();
    sim.finish().unwrap();
}

#[test]
fn the_loss_of_the_leader_or_an_aggregator_at_rest_makes_no_other_node_look_lost() {
    const AGGREGATOR: NodeId = NodeId(35);
    for seed in 0..4 {
        let (mut sim, _) = resting(seed);
        let lost = if seed % 2 == 0 { sim.await_health().leader.unwrap() } else { AGGREGATOR };
        sim.machines.world.partition(&[lost], &sim.machines.nodes());
        sim.run_for(3 * SECOND);
        let gateway = NodeId(u32::from(lost == NodeId(0)));
        for _ in 0..20 {
            let Answer::Health(health) = sim.ask(gateway, Ask::Status) else { panic!("seed {seed}: no status") };
            let names_it = |problem: &String| problem.contains(&format!("[{lost}]")) || problem.contains("log node");
            assert!(health.problems.iter().all(names_it), "seed {seed}: {:?}", health.problems);
            sim.run_for(SECOND / 10);
        }
    }
}
