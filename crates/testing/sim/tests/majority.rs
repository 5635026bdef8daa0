//! Three nodes with one down go on for as long as it takes, and lose nothing.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Simulation};

const SECOND: Duration = Duration::from_secs(1);
const LOG_BYTES_MAX: u64 = 30_000;

/// A cluster that has saved ten times what its log may hold since node 2 went down.
fn two_of_three() -> Simulation {
    let mut sim = Simulation::start(&Cluster { log_bytes_max: Some(LOG_BYTES_MAX), ..Cluster::of_size(3) }, 1);
    sim.await_health();
    sim.machines.world.cut_power(NodeId(2));
    for turn in 0..150 {
        sim.save((0..200).map(|load| Update::insert(load, (load + turn) % 20)).collect());
        sim.run_for(SECOND / 4);
        assert!(sim.machines.world.disk(NodeId(0)).used_bytes() < 20 * LOG_BYTES_MAX);
    }
    assert!(matches!(sim.ask(NodeId(0), Ask::Status), Answer::Health(health) if !health.healthy));
    sim
}

#[test]
fn either_of_the_two_may_then_lose_its_disk() {
    for victim in [0, 1].map(NodeId) {
        let mut sim = two_of_three();
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
        sim.machines.world.disk(victim).wipe();
        sim.finish().unwrap();
    }
}

#[test]
fn the_third_has_the_checkpoints_by_the_time_that_the_cluster_is_healthy() {
    let mut sim = two_of_three();
    sim.machines.start_all();
    sim.await_health();
    let files = sim.machines.world.disk(NodeId(2)).copy().0;
    assert!(files.keys().filter(|name| name.ends_with(".checkpoint")).count() >= 3, "{:?}", files.keys());
    sim.finish().unwrap();
}
