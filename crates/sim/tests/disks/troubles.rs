//! Disks that hang, or cannot be read, for a while.

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use roundhouse_sim_machine::Trouble;

use crate::histories::{SECOND, cutting, publish, stop_all};

/// They are ten times what the log may hold.
#[test]
fn writes_and_results_go_on_beside_a_node_whose_syncs_hang() {
    for (victim, is_restarted) in [(0, false), (1, false), (2, false), (1, true)] {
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
    }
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
