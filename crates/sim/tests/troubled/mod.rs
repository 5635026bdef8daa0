//! A graph whose job goes wrong stops no other.

mod planted;

use roundhouse_rounds::Kinds;

use self::planted::{ENDLESS, ENDLESS_SCRATCH, PlantedKind};
use super::*;

/// Starts all nodes again, as a program with these kinds or else the usual ones.
fn restart_with(sim: &mut Simulation, kinds: Option<Kinds>) {
    sim.machines.kinds = kinds;
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.kill(node));
    sim.machines.start_all();
}

fn planted(cluster: &Cluster) -> Simulation {
    let mut sim = Simulation::start(cluster, 1);
    restart_with(&mut sim, Some(roundhouse_node::kinds(cluster).with(PlantedKind)));
    sim.await_health();
    sim
}

fn write(sim: &mut Simulation, name: &str, updates: &str) -> (u16, Value) {
    ask(sim, 0, Method::POST, &format!("graphs/{name}/updates"), updates)
}

#[test]
fn the_job_of_a_dropped_graph_is_told_to_end() {
    let mut sim = planted(&Cluster::of_size(3));
    let is_wanted = || ENDLESS_SCRATCH.with_borrow(|scratch| scratch.as_ref().unwrap().ensure_wanted().is_ok());
    assert_eq!(create(&mut sim, "slow", "betweenness"), 201);
    assert_eq!(write(&mut sim, "slow", &format!("insert,{ENDLESS},1")).0, 200);
    sim.run_for(3 * SECOND);
    assert!(is_wanted());
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/slow", "").0, 200);
    sim.run_for(SECOND);
    assert!(!is_wanted());
}
