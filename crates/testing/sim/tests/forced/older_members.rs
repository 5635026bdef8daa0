//! Forced recoveries from a log that is older than the cluster's last change of members.

use std::time::Duration;

use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Change, Simulation};
use roundhouse_sim_machine::DiskCopy;

use super::{carry_on, edges, publish, start};

#[test]
fn a_log_from_before_a_replacement_goes_on_with_the_new_node() {
    let (mut sim, _) = start(Cluster::of_size(3));
    let [kept, lost, old, new] = [0, 1, 2, 3].map(NodeId);
    let old_disk = sim.machines.world.disk(kept).copy();
    sim.begin(Change::ReplaceLogNode(old));
    sim.run_for(Duration::from_secs(30));
    sim.machines.mark_left();
    [kept, lost, new].into_iter().for_each(|node| sim.machines.world.cut_power(node));
    [lost, new].into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
    sim.machines.world.disk(kept).restore(&old_disk);
    sim.machines.force_recovery(&[lost, new]);
    sim.machines.start_all();
    carry_on(&mut sim, &[]);
    sim.await_health();
}

/// Has node 3 replace node 2, stops all, and puts nodes 0 and 1 back to before that. Node 3 is emptied.
fn put_back_from_before_a_replacement(sim: &mut Simulation) {
    let old_disks = [0, 1].map(|id| (NodeId(id), sim.machines.world.disk(NodeId(id)).copy()));
    sim.make(Change::ReplaceLogNode(NodeId(2)));
    sim.machines.mark_left();
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    old_disks.iter().for_each(|(node, disk)| sim.machines.world.disk(*node).restore(disk));
    sim.machines.world.disk(NodeId(3)).wipe();
}

#[test]
fn an_old_log_goes_on_with_the_new_node_after_a_restart_before_the_replacement_is_made_again() {
    for restarted in [&[0, 1, 3][..], &[0]] {
        let (mut sim, _) = start(Cluster::of_size(3));
        put_back_from_before_a_replacement(&mut sim);
        // The new node is late, so the generation begins with the old voters.
        sim.machines.force_recovery(&[NodeId(3)]);
        sim.change_producer();
        sim.save(edges(100..103));
        restarted.iter().for_each(|&id| sim.machines.world.cut_power(NodeId(id)));
        sim.machines.start_all();
        assert_eq!(publish(&mut sim, edges(103..105)).edges, 15);
        sim.await_health();
        sim.machines.destroy(NodeId(0));
        carry_on(&mut sim, &[]);
    }
}

/// All disks are old or empty, so no witness can tell.
#[test]
fn a_recovery_does_not_excuse_the_loss_of_a_later_replacement() {
    let (mut sim, _) = start(Cluster::of_size(3));
    sim.machines.force_recovery(&[]);
    carry_on(&mut sim, &[]);
    sim.await_health();
    put_back_from_before_a_replacement(&mut sim);
    sim.machines.start_all();
    sim.run_for(Duration::from_secs(30));
    let write = sim.draft(edges(200..205));
    assert!(!matches!(sim.ask(NodeId(0), write), Answer::Saved(_)));
}

/// A cluster that has stopped after nodes 3 and 4 replaced 1 and 2. Those two are emptied, and node 0 has its disk from before.
fn put_back_from_before_two_replacements() -> (Simulation, DiskCopy) {
    let (mut sim, _) = start(Cluster::of_size(3));
    let (kept, new) = (NodeId(0), [3, 4].map(NodeId));
    let old_disk = sim.machines.world.disk(kept).copy();
    [1, 2].into_iter().for_each(|old| sim.make(Change::ReplaceLogNode(NodeId(old))));
    sim.machines.mark_left();
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    new.into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
    sim.machines.world.disk(kept).restore(&old_disk);
    (sim, old_disk)
}

#[test]
fn a_log_from_before_two_replacements_goes_on_with_the_new_nodes() {
    let (mut sim, old_disk) = put_back_from_before_two_replacements();
    sim.machines.force_recovery(&[3, 4].map(NodeId));
    sim.machines.start_all();
    carry_on(&mut sim, &[]);

    // From then on that disk is one old disk like any other, although the configuration still names the others as lost.
    sim.await_health();
    let saved = publish(&mut sim, edges(200..205));
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.machines.world.disk(NodeId(0)).restore(&old_disk);
    for node in [0, 3, 4].map(NodeId) {
        sim.machines.start(node);
        sim.run_for(Duration::from_secs(5));
    }
    sim.await_health();
    assert_eq!(publish(&mut sim, edges(300..305)).edges, saved.edges + 5);
}

#[test]
fn an_old_log_goes_on_with_two_new_nodes_if_the_power_fails_or_another_recovery_is_forced() {
    for pause_ms in (0..900).step_by(100) {
        let (mut sim, _) = put_back_from_before_two_replacements();
        sim.machines.force_recovery(&[3, 4].map(NodeId));
        sim.machines.start(NodeId(3));
        sim.run_for(Duration::from_millis(pause_ms));
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
        if pause_ms % 200 == 0 {
            sim.machines.force_recovery(&[NodeId(4)]);
        }
        sim.machines.start_all();
        carry_on(&mut sim, &[]);
        sim.await_health();
    }
}

/// A cluster that has grown from one node to three, and whose only log is the first node's, with `voter_count` voters.
fn recover_from_before_it_grew(voter_count: usize) -> Simulation {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    publish(&mut sim, edges(0..10));
    (1..voter_count).for_each(|_| sim.make(Change::AddWorker));
    let (old_disk, added) = (sim.machines.world.disk(NodeId(0)).copy(), [1, 2].map(NodeId));
    (voter_count..3).for_each(|_| sim.make(Change::AddWorker));
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    added.into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
    sim.machines.world.disk(NodeId(0)).restore(&old_disk);
    sim.machines.force_recovery(&added);
    sim
}

fn assert_outlives_the_first_node(mut sim: Simulation) {
    carry_on(&mut sim, &[]);
    sim.await_health();
    sim.machines.destroy(NodeId(0));
    assert_eq!(publish(&mut sim, edges(200..205)).edges, 20);
}

#[test]
fn a_log_from_before_the_cluster_grew_gets_its_three_replicas_again() {
    for voter_count in [1, 2] {
        let mut sim = recover_from_before_it_grew(voter_count);
        sim.machines.start_all();
        assert_outlives_the_first_node(sim);
    }
}

#[test]
fn an_old_log_gets_its_three_replicas_by_the_replacement_of_an_added_node_that_is_gone() {
    let mut sim = recover_from_before_it_grew(1);
    sim.machines.destroy(NodeId(2));
    sim.machines.start_all();
    sim.run_for(Duration::from_secs(20));
    sim.make(Change::ReplaceLogNode(NodeId(2)));
    assert_outlives_the_first_node(sim);
}
