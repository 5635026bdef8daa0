//! A large node's cell starts from the pending checkpoint, and goes back to the stable one if others need that.

use std::time::Duration;

use roundhouse_model::{Grid, NodeId, Update, mix};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::LayoutPlacement;
use roundhouse_sim::Simulation;
use roundhouse_sim_machine::{DiskCopy, Trouble};

use crate::stalls::work;

const SECOND: Duration = Duration::from_secs(1);

fn part(sim: &Simulation) -> LayoutPlacement {
    sim.machines.layouts.placement().unwrap().measures[&MATCHING].clone()
}

/// A cluster with a checkpoint that is pending after many jobs, and stays so: the third checkpoint replica of cell 1 is slow to sync.
fn with_pending_checkpoint() -> Simulation {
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
    for job in 0.. {
        if part(&sim).stable != first {
            let LayoutPlacement { checkpoint_replicas, replica_nodes, .. } = part(&sim);
            let keeper = checkpoint_replicas[1].iter().find(|it| !replica_nodes[1].contains(it)).unwrap();
            sim.machines.world.disk(*keeper).set_trouble(Some(Trouble::SyncsTake(14 * SECOND)));
            if part(&sim).pending.is_some() {
                break;
            }
        }
        let receipt = sim.save((0..100).map(|step| Update::insert(mix(job + step), mix(job * step))).collect());
        sim.summary_through(receipt.batch);
    }
    work(&mut sim, SECOND / 4);
    assert!(part(&sim).pending.unwrap().0 > part(&sim).stable.batch.0 + 50, "{:?}", part(&sim));
    sim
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
    let mut sim = with_pending_checkpoint();
    let [returning, other] = part(&sim).replica_nodes[0][..] else { panic!("there are two replicas") };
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
    let mut sim = with_pending_checkpoint();
    let replica_nodes = part(&sim).replica_nodes;
    replica_nodes[0].iter().for_each(|&node| restart(&mut sim, node, false));
    replica_nodes[1].iter().for_each(|&node| restart(&mut sim, node, true));
    let waited = work(&mut sim, SECOND);
    assert!((3 * SECOND..10 * SECOND).contains(&waited), "an update waited for {waited:?}");
    sim.finish().unwrap();
}
