//! A running node whose saved data is damaged finds that out by itself, and mends it or says so.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Simulation};
use roundhouse_sim_machine::{DiskCopy, SimDisk};

use crate::cases::side_by_side;

const MINUTE: Duration = Duration::from_secs(60);

/// An idle cluster with a stable checkpoint, and an update that only the log has.
fn start(node_count: u32) -> Simulation {
    let cluster = Cluster { checkpoint_every_bytes: Some(20_000), ..Cluster::of_size(node_count) };
    let mut sim = Simulation::start(&cluster, 1);
    for loads in [0..10_000, 10_000..10_500] {
        sim.save(loads.map(|load| Update::insert(load, load % 50)).collect());
        sim.run_for(MINUTE / 20);
    }
    sim.await_health();
    sim
}

#[test]
fn each_copy_in_turn_is_damaged_in_silence_and_is_whole_again_within_a_minute() {
    let blows: [fn(&SimDisk); 4] = [
        |disk| disk.truncate(|name| name.ends_with(".checkpoint")),
        |disk| disk.truncate(|name| name.starts_with("log-entries")),
        |disk| disk.truncate(|name| name == "log-cut"),
        |disk| (0..20).for_each(|_| drop(disk.corrupt(|name| name.starts_with("log-entries")))),
    ];
    side_by_side(blows, |blow| {
        let mut sim = start(3);
        for node in sim.machines.nodes() {
            blow(&sim.machines.world.disk(node));
            sim.run_for(MINUTE);
            sim.await_health();
        }
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
        sim.finish().unwrap();
    });
}

#[test]
fn a_cluster_that_has_lost_every_copy_does_not_start_afresh_and_call_itself_healthy() {
    for node_count in [1, 3] {
        let mut sim = start(node_count);
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.disk(node).truncate(|_| true));
        sim.run_for(MINUTE);
        assert!(matches!(sim.ask(NodeId(0), Ask::Status), Answer::Health(health) if !health.healthy));
    }
}

/// With no checkpoint yet, an emptied log looks just like a new one.
#[test]
fn a_cluster_that_never_cut_its_log_does_not_start_afresh_after_losing_every_copy() {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    let receipt = sim.save(vec![Update::insert(1, 1)]);
    sim.summary_through(receipt.batch);
    sim.machines.world.disk(NodeId(0)).truncate(|_| true);
    sim.run_for(MINUTE);
    assert!(matches!(sim.ask(NodeId(0), Ask::Status), Answer::Health(health) if !health.healthy));
}

fn checkpoints(sim: &mut Simulation, node: NodeId) -> Vec<(String, Vec<u8>)> {
    sim.machines.world.disk(node).copy().0.into_iter().filter(|(name, _)| name.ends_with(".checkpoint")).collect()
}

#[test]
fn a_node_that_is_sent_a_damaged_checkpoint_tells_the_sender() {
    let (mut sim, [rotten, wiped, sound]) = (start(3), [0, 1, 2].map(NodeId));
    let before = checkpoints(&mut sim, rotten);
    // So that the one that is wiped has nobody else to ask.
    sim.machines.world.disk(sound).fail_reads(|name, bytes| name.ends_with(".checkpoint") && bytes.start == 0);
    sim.machines.world.disk(rotten).corrupt(|name| name.ends_with(".checkpoint")).unwrap();
    sim.machines.world.cut_power(wiped);
    sim.machines.world.disk(wiped).wipe();
    sim.machines.start(wiped);
    sim.run_for(MINUTE / 20);
    sim.machines.mend();
    sim.run_for(MINUTE / 6);
    assert!(checkpoints(&mut sim, rotten) == before);
}

#[test]
fn a_damaged_checkpoint_that_nobody_can_replace_is_removed_once_there_is_a_newer_one() {
    let mut sim = start(1);
    let (damaged, _) = checkpoints(&mut sim, NodeId(0)).remove(0);
    sim.machines.world.disk(NodeId(0)).truncate(|name| name == damaged);
    sim.run_for(MINUTE / 6);
    for first in [20_000, 30_000] {
        sim.save((first..first + 10_000).map(|load| Update::insert(load, load % 50)).collect());
        sim.run_for(MINUTE / 10);
    }
    sim.await_health();
    assert!(checkpoints(&mut sim, NodeId(0)).iter().all(|(name, _)| *name != damaged));
}

#[test]
fn a_checkpoint_whose_middle_is_overwritten_is_sound_again_within_40_s_whenever_that_happens() {
    side_by_side([0, 13, 29, 47], |pause_s| {
        let (mut sim, node) = (start(3), NodeId(1));
        sim.run_for(Duration::from_secs(pause_s));
        let before = checkpoints(&mut sim, node);
        let (name, mut bytes) = before.iter().max_by_key(|(_, bytes)| bytes.len()).unwrap().clone();
        bytes[1_000..2_000].fill(0);
        sim.machines.world.disk(node).overwrite(&DiskCopy([(name, bytes)].into()));
        sim.run_for(Duration::from_secs(40));
        assert!(checkpoints(&mut sim, node) == before, "after a pause of {pause_s} s");
    });
}
