//! A large node's cell starts from the pending checkpoint, and goes back to the stable one if others need that.

use std::time::Duration;

use roundhouse_model::{Grid, NodeId, Update, mix};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::LayoutPlacement;
use roundhouse_sim::Simulation;
use roundhouse_sim_machine::DiskCopy;

use crate::stalls::work;

const SECOND: Duration = Duration::from_secs(1);

fn part(sim: &Simulation) -> LayoutPlacement {
    sim.machines.layouts.placement().unwrap().measures[&MATCHING].clone()
}

/// A cluster with a checkpoint that is pending after many jobs, and stays so: the third checkpoint replica of cell 1 is paused.
fn with_pending_checkpoint() -> (Simulation, NodeId) {
    let cluster = Cluster {
        memory_bytes: 2 << 30,
        replicas: Some(2),
        matching_grid: Some(Grid::new(2, 2)),
        log_standbys: Some(false),
        ..Cluster::of_size(20)
    };
    let mut sim = Simulation::start(&cluster, 1);
    sim.await_health();
    let first = part(&sim).stable;
    let mut ids = (0..).map(mix);
    while part(&sim).stable == first || part(&sim).pending.is_none() {
        let receipt = sim.save(ids.by_ref().take(100).map(|id| Update::insert(id % 5_000, mix(id) % 5_000)).collect());
        sim.summary_through(receipt.batch);
    }
    let LayoutPlacement { checkpoint_replicas, replica_nodes, .. } = part(&sim);
    let keeper = *checkpoint_replicas[1].iter().find(|it| !replica_nodes[1].contains(it)).unwrap();
    sim.machines.world.set_paused(keeper, true);
    work(&mut sim, SECOND / 2);
    assert!(part(&sim).pending.unwrap().0 > part(&sim).stable.batch.0 + 50, "{:?}", part(&sim));
    (sim, keeper)
}

fn restart(sim: &mut Simulation, node: NodeId, is_wiped: bool) {
    sim.machines.world.kill(node);
    if is_wiped {
        sim.machines.world.disk(node).restore(&DiskCopy::default());
    }
    sim.machines.start(node);
}

#[test]
fn a_replica_that_returns_does_not_replay_the_jobs_before_the_pending_checkpoint() {
    let (mut sim, _) = with_pending_checkpoint();
    let [returning, other] = part(&sim).replica_nodes[3][..] else { panic!("there are two replicas") };
    restart(&mut sim, returning, false);
    sim.run_for(SECOND / 10);
    sim.machines.world.set_slowness(returning, 10);
    sim.machines.world.set_paused(other, true);
    let waited = work(&mut sim, SECOND / 2);
    assert!(waited < SECOND * 3 / 4, "an update waited for {waited:?}");
    sim.finish().unwrap();
}

#[test]
fn replicas_give_up_their_head_starts_for_a_peer_that_needs_the_earlier_messages() {
    let (mut sim, keeper) = with_pending_checkpoint();
    let replica_nodes = part(&sim).replica_nodes;
    replica_nodes[0].iter().for_each(|&node| restart(&mut sim, node, false));
    replica_nodes[1].iter().for_each(|&node| restart(&mut sim, node, true));
    sim.machines.world.set_paused(keeper, false);
    let waited = work(&mut sim, SECOND);
    assert!((SECOND..5 * SECOND).contains(&waited), "an update waited for {waited:?}");
    sim.finish().unwrap();
}
