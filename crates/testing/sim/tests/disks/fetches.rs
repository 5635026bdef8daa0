//! A chain that takes longer to fetch than the next checkpoint takes to come.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{Grid, NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;

use crate::graphs::ask;

const SECOND: Duration = Duration::from_secs(1);

const LOADS: u64 = 120_000;

/// The names and sizes of the cell's files on `node`.
fn files(sim: &mut Simulation, node: NodeId) -> Vec<(String, u64)> {
    let all = sim.machines.world.disk(node).copy().0.into_iter();
    all.filter(|(name, _)| name.starts_with("0-0-")).map(|(name, bytes)| (name, bytes.len() as u64)).collect()
}

fn nodes(sim: &mut Simulation) -> serde_json::Value {
    ask(sim, 0, Method::GET, "nodes", "").1
}

/// A cell of eight megabytes, and the node of one of its replicas, which has just started far away and with an empty disk.
///
/// It has been away for so long that checkpoints become stable without it.
fn start() -> (Simulation, NodeId) {
    // Checkpoints are so far apart that the replica has begun its fetch before the next is stable.
    let (matching_grid, checkpoint_every_bytes) = (Some(Grid::new(1, 1)), Some(5_000));
    let cluster = Cluster { matching_grid, checkpoint_every_bytes, memory_bytes: 512 << 20, ..Cluster::of_size(8) };
    let mut sim = Simulation::start(&cluster, 1);
    for first in (0..LOADS).step_by(20_000) {
        sim.save((first..first + 20_000).map(|load| Update::insert(load, load)).collect());
        sim.run_for(SECOND);
    }
    sim.await_health();
    let far = NodeId(nodes(&mut sim)["grids"]["compat"][0][0][0].as_u64().unwrap() as u32);
    sim.machines.world.cut_power(far);
    sim.machines.world.disk(far).wipe();
    stream(&mut sim, 160);
    sim.machines.world.set_distance(far, 400);
    sim.machines.start(far);
    (sim, far)
}

/// Writes so many times, and so often that the cell never rests.
fn stream(sim: &mut Simulation, count: u64) {
    for _ in 0..count {
        let load = sim.machines.world.now().as_millis() as u64 % LOADS;
        sim.save(vec![Update::delete(load, load), Update::insert(load, LOADS + load)]);
        sim.run_for(SECOND / 20);
    }
}

#[test]
fn a_fetch_keeps_what_it_has_when_newer_checkpoints_overtake_it() {
    let (mut sim, far) = start();
    let (mut begun, mut chain) = (BTreeSet::new(), Vec::new());
    for _ in 0..80 {
        stream(&mut sim, 4);
        let (unfinished, whole): (Vec<_>, Vec<_>) =
            files(&mut sim, far).into_iter().partition(|(name, _)| name.ends_with(".unfinished"));
        begun.extend(unfinished.into_iter().filter(|_| whole.is_empty()).map(|(name, _)| name));
        chain = Vec::from_iter(whole.into_iter().map(|(_, bytes)| bytes));
    }
    // One long fetch, and then only what was added meanwhile.
    chain.sort_unstable();
    let (first_bytes, later) = chain.split_last().expect("no fetch has ended");
    assert!(
        begun.len() == 1 && later.len() >= 2 && later.iter().sum::<u64>() < first_bytes / 2,
        "{begun:?}: {chain:?}"
    );
}
