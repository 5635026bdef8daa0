//! Growing, moving and dropping, above all while a node stays away.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Change, Simulation};

const SECOND: Duration = Duration::from_secs(1);

fn lone_edges(ids: std::ops::Range<u64>) -> Vec<Update> {
    ids.map(|id| Update::insert(id, id)).collect()
}

#[test]
fn a_cluster_that_grew_from_one_node_survives_the_loss_of_any_disk() {
    for (victim, is_old_copy) in [(0, false), (0, true), (1, false), (2, false)] {
        let cluster = Cluster { checkpoint_every_bytes: Some(500), ..Cluster::of_size(1) };
        let (mut sim, victim) = (Simulation::start(&cluster, 1), NodeId(victim));
        sim.save(lone_edges(0..100));
        sim.run_for(5 * SECOND);
        let from_when_alone = sim.machines.world.disk(NodeId(0)).copy();
        (0..2).for_each(|_| sim.make(Change::AddWorker));
        sim.save(lone_edges(100..200));
        sim.await_health();

        sim.machines.world.cut_power(victim);
        sim.machines.world.disk(victim).wipe();
        if is_old_copy {
            sim.machines.world.disk(victim).restore(&from_when_alone);
        }
        // No other node can tell it in time that it is not alone.
        sim.machines.world.partition(&[victim], &sim.machines.nodes());
        sim.machines.start(victim);
        sim.run_for(5 * SECOND);
        sim.machines.world.heal();
        let saved = sim.save(lone_edges(200..300));
        assert_eq!(sim.summary_through(saved.batch).edges, 300);
        sim.finish().unwrap();
    }
}
