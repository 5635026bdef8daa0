//! All log nodes run on empty disks for a while, and elect leaders of a log that has no beginning. No real log may yield to that.

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use roundhouse_sim_machine::DiskCopy;

use super::histories::{SECOND, stop_all};
use crate::cases::side_by_side;
use crate::dead_log_node::publish;
use crate::members::{get, started};

const LOG_NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
const STANDBY: NodeId = NodeId(3);

/// Stops all nodes, and runs all but the standby for so many `terms` with the log nodes emptied. Returns the disks that those had.
fn run_emptied(sim: &mut Simulation, terms: u32) -> [DiskCopy; 3] {
    stop_all(sim);
    let disks = LOG_NODES.map(|node| sim.machines.world.disk(node).copy());
    LOG_NODES.into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
    for _ in 0..terms {
        stop_all(sim);
        sim.machines.nodes().into_iter().filter(|&node| node != STANDBY).for_each(|node| sim.machines.start(node));
        sim.run_for(10 * SECOND);
    }
    disks
}

fn assert_has_edges(sim: &mut Simulation, count: u64) {
    sim.change_producer();
    let batch = publish(sim, 100);
    assert_eq!(sim.summary_through(batch).edges, count + 1);
    assert_eq!(sim.await_health().warnings, [""; 0]);
}

#[test]
fn a_forced_recovery_goes_on_from_the_standbys_log_whatever_term_the_empty_ones_have() {
    side_by_side([(1, false), (4, false), (4, true)], |(terms, meets_them_first)| {
        let mut sim = started(&Cluster::of_size(6));
        run_emptied(&mut sim, terms);
        if meets_them_first {
            sim.machines.start(STANDBY);
            sim.run_for(5 * SECOND);
        }
        sim.machines.force_recovery(&LOG_NODES[..2]);
        sim.machines.start_all();
        sim.change_producer();
        let batch = publish(&mut sim, 100);
        assert_eq!(sim.summary_through(batch).edges, 2);
    });
}

#[test]
fn the_cluster_goes_on_once_two_real_disks_are_back() {
    side_by_side([(1, true), (4, true), (1, false), (4, false)], |(terms, stops_the_third)| {
        let mut sim = started(&Cluster::of_size(6));
        let disks = run_emptied(&mut sim, terms);
        if stops_the_third {
            stop_all(&mut sim);
        }
        for (node, disk) in LOG_NODES.into_iter().zip(&disks).take(2) {
            sim.machines.world.cut_power(node);
            sim.machines.world.disk(node).restore(disk);
        }
        sim.machines.start_all();
        assert_has_edges(&mut sim, 1);
    });
}

#[test]
fn the_status_calls_for_an_operator_while_witnesses_keep_the_cluster_from_being_founded_again() {
    let mut sim = started(&Cluster::of_size(6));
    run_emptied(&mut sim, 1);
    let (_, status) = get(&mut sim, 2, "/v1/status");
    assert!(status.contains("follow an earlier log") && status.contains(r#""needs_operator":true"#), "{status}");
}

#[test]
fn a_stale_standby_is_not_gone_on_from_unless_an_operator_says_so() {
    let mut sim = started(&Cluster::of_size(6));
    for _ in 0..3 {
        stop_all(&mut sim);
        sim.machines.start_all();
        sim.await_health();
    }
    sim.run_for(3 * SECOND);
    // No witness is left to see the next write.
    [3, 4, 5].into_iter().for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    sim.run_for(SECOND);
    sim.save(vec![roundhouse_model::Update::insert(1, 1)]);
    run_emptied(&mut sim, 1);
    stop_all(&mut sim);
    sim.machines.start_all();
    sim.run_for(20 * SECOND);
    let (_, status) = get(&mut sim, 2, "/v1/status");
    assert!(status.contains("most of the log's disks are empty"), "{status}");
    let mut write = sim.machines.send_plain(NodeId(0), Method::POST, "/v1/graphs/compat/updates", "insert,2,2".into());
    sim.run_for(40 * SECOND);
    assert!(matches!(write.as_mut().unwrap().poll(), Some(Some(Some((503, ..))))));
}
