//! Checkpoints that build on earlier ones: what they cost, and what happens when a part of one is lost.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;

use crate::cases::side_by_side;

const SECOND: Duration = Duration::from_secs(1);
const LOADS: u64 = 30_000;

/// One cell with a checkpoint on all three nodes, and another due after every step of a [`trickle`].
pub(crate) fn start() -> Simulation {
    start_on(3)
}

fn start_on(node_count: u32) -> Simulation {
    start_as(Cluster::of_size(node_count))
}

fn start_as(cluster: Cluster) -> Simulation {
    let one = Some(roundhouse_model::Grid::new(1, 1));
    let cluster = Cluster { checkpoint_every_bytes: Some(100), matching_grid: one, ..cluster };
    let mut sim = Simulation::start(&cluster, 1);
    for first in (0..LOADS).step_by(10_000) {
        sim.save((first..first + 10_000).map(|load| Update::insert(load, load)).collect());
        sim.run_for(2 * SECOND);
    }
    sim.await_health();
    sim
}

/// Each step moves ten loads to new carriers.
pub(crate) fn trickle(sim: &mut Simulation, steps: Range<u64>) {
    for step in steps {
        let loads = (0..10).map(|at| (step + 2_999 * at) % LOADS);
        sim.save(loads.flat_map(|load| [Update::delete(load, load), Update::insert(load, LOADS + load)]).collect());
        sim.run_for(SECOND);
    }
}

/// The matching's files on one node, with their sizes.
fn files(sim: &mut Simulation, node: u32) -> BTreeMap<String, usize> {
    let all = sim.machines.world.disk(NodeId(node)).copy().0.into_iter();
    all.filter(|(name, _)| name.starts_with("0-0-")).map(|(name, bytes)| (name, bytes.len())).collect()
}

fn finish_after_power_loss(mut sim: Simulation) {
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.finish().unwrap();
}

#[test]
fn small_changes_cost_a_tenth_of_whole_checkpoints_and_old_files_go() {
    let mut sim = start();
    let (first, mut written) = (files(&mut sim, 2), BTreeMap::new());
    // A lone node saves no increments.
    let [whole_bytes] = Vec::from_iter(files(&mut start_on(1), 0).into_values())[..] else { panic!("it has one file") };
    for step in 0..60 {
        trickle(&mut sim, step..step + 1);
        let new = files(&mut sim, 2)
            .into_iter()
            .filter(|(name, _)| name.ends_with(".checkpoint") && !name.contains(".earlier"));
        written.extend(new.filter(|(name, _)| !first.contains_key(name)));
    }
    let written_bytes: usize = written.values().sum();
    assert!(written.len() >= 50 && written_bytes < written.len() * whole_bytes / 10, "{whole_bytes}: {written:?}");
    sim.run_for(10 * SECOND);
    let last = files(&mut sim, 2);
    assert!(last.values().sum::<usize>() < 3 * whole_bytes / 2, "{whole_bytes}: {last:?}");
    assert!(last.len() > 8 && last == files(&mut sim, 0) && last == files(&mut sim, 1));
    finish_after_power_loss(sim);
}

#[test]
fn a_node_that_returns_fetches_only_what_it_lacks_and_a_wiped_one_all() {
    let mut sim = start();
    trickle(&mut sim, 0..5);
    let (before, late) = (files(&mut sim, 2), NodeId(2));
    sim.machines.world.cut_power(late);
    sim.run_for(5 * SECOND);
    trickle(&mut sim, 5..10);
    sim.machines.start(late);
    sim.await_health();
    let new = files(&mut sim, 2)
        .into_iter()
        .filter(|(name, _)| !before.keys().any(|old| name.replace(".earlier", "") == old.replace(".earlier", "")));
    let new_bytes: usize = new.map(|(_, bytes)| bytes).sum();
    assert!((1..before.values().sum::<usize>() / 2).contains(&new_bytes), "{new_bytes} beside {before:?}");

    for node in sim.machines.nodes() {
        sim.machines.world.cut_power(node);
        sim.machines.world.disk(node).wipe();
        sim.machines.start(node);
        sim.await_health();
        trickle(&mut sim, 10 + 3 * u64::from(node.0)..13 + 3 * u64::from(node.0));
    }
    finish_after_power_loss(sim);
}

#[test]
fn rot_in_an_earlier_file_is_mended_from_another_node_or_else_by_a_whole_checkpoint() {
    let cases: [(&[u32], u64); 3] = [(&[1], 0), (&[0, 1, 2], 3), (&[0, 1, 2], 70)];
    side_by_side(cases, |(rotten, later_steps)| {
        let mut sim = start();
        trickle(&mut sim, 0..5);
        let (oldest, _) = files(&mut sim, 0).into_iter().max_by_key(|&(_, bytes)| bytes).unwrap();
        assert!(oldest.contains(".earlier"));
        for &node in rotten {
            sim.machines.world.disk(NodeId(node)).corrupt(|name| name == oldest).unwrap();
        }
        sim.run_for(if later_steps < 60 { 130 } else { 40 } * SECOND);
        trickle(&mut sim, 5..5 + later_steps);
        sim.await_health();
        sim.run_for(10 * SECOND);
        assert!((0..3).all(|node| rotten.contains(&node) != files(&mut sim, node).contains_key(&oldest)));
        finish_after_power_loss(sim);
    });
}

#[test]
fn chains_keep_within_the_open_files_that_clients_leave() {
    let mut sim = start_as(Cluster { open_files_max: Some(40), ..Cluster::of_size(3) });
    for step in 0..40 {
        trickle(&mut sim, step..step + 1);
        assert!((0..3).all(|node| files(&mut sim, node).len() < 40 / 4), "{:?}", files(&mut sim, 0));
    }
}
