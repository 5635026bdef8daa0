//! How long an update waits for its result if the log's leader is lost just as it is sent.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Simulation, What, When};
use roundhouse_sim_machine::World;

use crate::cases::side_by_side;
use crate::stalls::work;

/// The waits in twelve runs, from the shortest. The client stays with one gateway, and repeats at once what fails.
fn waits(node_count: u32, strike: fn(&mut World, NodeId)) -> Vec<Duration> {
    let mut waits = side_by_side(0..12, |seed| {
        let mut sim = Simulation::start(&Cluster { replicas: Some(2), ..Cluster::of_size(node_count) }, seed);
        let leader = sim.await_health().leader.unwrap();
        work(&mut sim, Duration::from_millis(1_000 + 37 * seed));
        let gateway = sim.machines.gateways().into_iter().find(|&it| it != leader).unwrap();
        let (began, write) = (sim.machines.world.now(), sim.draft(vec![Update::insert(seed, 1_000)]));
        strike(&mut sim.machines.world, leader);
        let saved = |answer| if let Answer::Saved(receipt) = answer { Some(receipt.batch) } else { None };
        let batch = (0..10).find_map(|_| saved(sim.ask(gateway, write))).unwrap();
        assert!(matches!(sim.ask(gateway, Ask::Read(What::Summary, When::AtLeast(batch))), Answer::Result(..)));
        let waited = sim.machines.world.now() - began;
        sim.finish().unwrap();
        waited
    });
    waits.sort();
    println!("{node_count} nodes: {waits:?}");
    waits
}

#[test]
fn a_killed_leader_delays_a_result_by_a_quarter_of_a_second() {
    let longest = [3, 5, 12].map(|node_count| waits(node_count, World::kill)[11]);
    assert!(longest.iter().all(|&it| it <= Duration::from_millis(250)), "{longest:?}");
}

#[test]
fn a_silent_leader_delays_a_result_by_seven_tenths_of_a_second() {
    let longest = [3, 5, 12].map(|node_count| waits(node_count, |world, node| world.set_paused(node, true))[11]);
    assert!(longest.iter().all(|&it| it <= Duration::from_millis(700)), "{longest:?}");
}

#[test]
fn a_log_node_leads_after_an_outage_and_not_a_standby() {
    side_by_side(0..24, |seed| {
        let mut sim = Simulation::start(&Cluster::of_size(5), seed);
        sim.await_health();
        let (log_nodes, nodes) = (sim.machines.log_nodes(), sim.machines.nodes());
        sim.machines.world.partition(&log_nodes, &nodes);
        sim.run_for(Duration::from_millis(4_000 + 41 * seed));
        sim.machines.world.heal();
        sim.run_for(Duration::from_secs(2));
        assert!(log_nodes.contains(&sim.await_health().leader.unwrap()));
    });
}
