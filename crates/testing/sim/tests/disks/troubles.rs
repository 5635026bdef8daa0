//! Disks that hang, or cannot be read, for a while.

use axum::http::Method;
use roundhouse_model::{Grid, NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Simulation};
use roundhouse_sim_machine::Trouble;

use super::histories::{SECOND, cutting, publish, stop_all};
use crate::cases::side_by_side;
use crate::graphs::ask;

/// They are ten times what the log may hold.
#[test]
fn writes_and_results_go_on_beside_a_node_whose_syncs_hang() {
    side_by_side([(0, false), (1, false), (2, false), (1, true)], |(victim, is_restarted)| {
        let mut sim = Simulation::start(&Cluster { log_bytes_max: Some(30_000), ..Cluster::of_size(3) }, 1);
        publish(&mut sim, 0..20);
        sim.machines.world.disk(NodeId(victim)).set_trouble(Some(Trouble::SyncsHang));
        if is_restarted {
            sim.machines.world.kill(NodeId(victim));
            sim.machines.start_all();
        }
        for turn in 0..150 {
            let receipt = sim.save((0..200).map(|load| Update::insert(load, (load + turn) % 20)).collect());
            sim.summary_through(receipt.batch);
        }
        sim.finish().unwrap();
    });
}

#[test]
fn checkpoints_count_again_once_they_can_be_read() {
    for (node_count, is_restarted) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut sim = Simulation::start(&cutting(node_count), 1);
        publish(&mut sim, 0..3);
        sim.await_health();
        for node in sim.machines.nodes() {
            sim.machines.world.disk(node).fail_reads(|name, _| name.ends_with(".checkpoint"));
        }
        if is_restarted {
            stop_all(&mut sim);
            sim.machines.start_all();
        }
        sim.run_for(8 * SECOND);
        sim.machines.mend();
        sim.await_health();
        sim.finish().unwrap();
    }
}

/// The leader's clock hardly moves during the pause, so the last heartbeats seem new by it.
#[test]
fn after_a_pause_of_the_log_no_heartbeat_from_before_makes_the_cluster_healthy() {
    for seed in 0..8 {
        let mut sim = Simulation::start(&Cluster::of_size(7), seed);
        publish(&mut sim, 0..1);
        let (leader, log_nodes) = (sim.await_health().leader.unwrap(), sim.machines.log_nodes());
        log_nodes.iter().for_each(|&node| sim.machines.world.set_paused(node, true));
        (4..7).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
        sim.run_for(3 * SECOND);
        for node in std::iter::once(leader).chain(log_nodes) {
            sim.machines.world.set_paused(node, false);
            sim.run_for(SECOND / 100);
        }
        let end = sim.machines.world.now() + SECOND;
        while sim.machines.world.now() < end {
            assert!(!matches!(sim.ask(leader, Ask::Status), Answer::Health(health) if health.healthy), "seed {seed}");
        }
    }
}

/// Five nodes with a checkpoint of `compat`, whose one cell has no second replica, and the node of that cell.
fn with_a_lone_cell() -> (Simulation, NodeId) {
    let cluster = Cluster { matching_grid: Some(Grid::new(1, 1)), replicas: Some(1), ..cutting(5) };
    let mut sim = Simulation::start(&cluster, 1);
    publish(&mut sim, 0..3);
    sim.await_health();
    let nodes = ask(&mut sim, 0, Method::GET, "nodes", "").1;
    (sim, NodeId(nodes["grids"]["compat"][0][0][0].as_u64().unwrap() as u32))
}

/// Every checkpoint that it reads seems damaged, so the node blames those who sent it.
#[test]
fn a_lone_cell_leaves_a_node_that_never_loads_it_and_names_no_cause() {
    let (mut sim, victim) = with_a_lone_cell();
    stop_all(&mut sim);
    sim.machines.world.disk(victim).wipe();
    sim.machines.start_all();
    let (began, write) = (sim.machines.world.now(), sim.draft(vec![Update::insert(1, 1)]));
    let disk = sim.machines.world.disk(victim);
    disk.garble(|name| name.contains(".checkpoint"));
    let receipt = sim.resend(write);
    sim.summary_through(receipt.batch);
    assert!(sim.machines.world.now() < began + 50 * SECOND);
}

#[test]
fn a_cell_of_betweenness_leaves_a_node_whose_writes_hang() {
    let mut sim = Simulation::start(&Cluster::of_size(5), 1);
    sim.await_health();
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/compat", "").0, 200);
    let publish = |sim: &mut Simulation, weight: u64| {
        let roads =
            String::from_iter((0..3_000).map(|at| format!("insert,{},{},{weight}\n", at % 100, 100 + at / 100)));
        let batch = ask(sim, 0, Method::POST, "graphs/routes/updates", &roads).1["batch"].clone();
        ask(sim, 0, Method::GET, &format!("graphs/routes/betweenness?min_batch={batch}&wait_ms=15000"), "").0
    };
    assert_eq!(publish(&mut sim, 1), 200);
    for victim in [3, 4].map(NodeId) {
        sim.machines.world.disk(victim).set_trouble(Some(Trouble::WritesHang));
        (2..6).for_each(|weight| assert_eq!(publish(&mut sim, weight), 200, "beside node {victim}"));
        sim.machines.mend();
        sim.run_for(5 * SECOND);
    }
}
