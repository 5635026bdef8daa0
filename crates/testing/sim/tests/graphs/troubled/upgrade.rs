//! Long jobs while one node has yet to be upgraded.

use roundhouse_model::{FormatVersion, Grid};

use super::planted::{LONG, STUCK};
use super::*;

const COMPAT: (&str, &str) = FIRST_GRAPHS[1];

#[test]
fn only_a_stuck_job_waits_for_the_last_upgrade_and_the_status_says_so() {
    let cluster = Cluster { matching_grid: Some(Grid::new(1, 1)), ..Cluster::of_size(3) };
    let mut sim = Simulation::start(&cluster, 1);
    let kinds = roundhouse_node::kinds(&cluster).with(PlantedKind(MatchingKind::of(&Default::default())));
    sim.machines.world.newest_format = FormatVersion(15);
    restart_with(&mut sim, Some(kinds));
    sim.await_health();
    sim.machines.world.newest_format = FormatVersion::NEWEST;
    let upgrade = |sim: &mut Simulation, node| {
        sim.machines.world.kill(NodeId(node));
        sim.machines.start(NodeId(node));
        sim.await_health();
    };
    let grid = ask(&mut sim, 0, Method::GET, "nodes", "").1["grids"]["compat"].to_string();
    let last = (0..3).find(|node| !grid.contains(&format!("{node}"))).unwrap();
    (0..3).filter(|&node| node != last).for_each(|node| upgrade(&mut sim, node));

    let batch = insert(&mut sim, COMPAT.0, LONG);
    assert_eq!(edges_through(&mut sim, COMPAT, &batch), 1);
    let batch = insert(&mut sim, COMPAT.0, STUCK);
    sim.run_for(30 * SECOND);
    assert_eq!(edges_through(&mut sim, COMPAT, &0.into()), 1);
    let status = ask(&mut sim, 0, Method::GET, "status", "").1;
    assert_eq!(status["format"], 15);
    let problem = status["problems"].to_string();
    assert!(problem.contains("graph compat is held") && problem.contains("until all nodes are upgraded"), "{status}");

    upgrade(&mut sim, last);
    assert_eq!(edges_through(&mut sim, COMPAT, &batch), 2);
}

#[test]
fn a_dropped_graph_takes_a_new_name_only_after_the_last_upgrade() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    sim.machines.world.newest_format = FormatVersion(15);
    restart_with(&mut sim, None);
    sim.await_health();
    let batch = insert(&mut sim, COMPAT.0, 1);
    assert_eq!(edges_through(&mut sim, COMPAT, &batch), 1);
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/compat", "").0, 200);
    let (status, refusal) = ask(&mut sim, 0, Method::POST, "graphs/compat/undrop?as=old", "");
    assert!(status == 503 && refusal.to_string().contains("once all nodes are upgraded"), "{status} {refusal}");

    sim.machines.world.newest_format = FormatVersion::NEWEST;
    restart_with(&mut sim, None);
    sim.await_health();
    sim.run_for(5 * SECOND);
    let (status, undropped) = ask(&mut sim, 0, Method::POST, "graphs/compat/undrop?as=old", "");
    assert_eq!((status, edges_through(&mut sim, ("old", COMPAT.1), &undropped["batch"])), (200, 1.into()));
}
