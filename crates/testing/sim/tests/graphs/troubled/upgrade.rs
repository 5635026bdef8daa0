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
