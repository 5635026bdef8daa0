//! On large nodes a cell takes each message from whichever replica has it first.

use std::time::Duration;

use roundhouse_model::{Grid, NodeId, Update};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_sim::Simulation;

use crate::cases::side_by_side;

const SMALL: u64 = 64 << 20;
const LARGE: u64 = 1 << 30;
const JOB_COUNT: usize = 40;

/// A healthy cluster, and the nodes of each of its cells.
fn start(memory_bytes: u64) -> (Simulation, Vec<Vec<NodeId>>) {
    let matching_grid = Some(Grid::new(3, 3));
    let mut sim =
        Simulation::start(&Cluster { memory_bytes, matching_grid, twins: Some(true), ..Cluster::of_size(24) }, 1);
    sim.await_health();
    let cells = sim.machines.layouts.placement().unwrap().measures[&MATCHING].replica_nodes.clone();
    assert_eq!(Vec::from_iter(cells.iter().map(Vec::len)), [2; 9]);
    (sim, cells)
}

/// How long each of some updates took from its receipt to its result, the shortest first, and the messages of all that time.
fn work(sim: &mut Simulation) -> (Vec<u128>, u64) {
    let sent_before = sim.machines.world.sent_count();
    let job = |id| {
        sim.run_for(Duration::from_millis(150));
        let (batch, began) = (sim.save(vec![Update::delete(id, id)]).batch, sim.machines.world.now());
        sim.summary_through(batch);
        (sim.machines.world.now() - began).as_millis()
    };
    let mut times_ms = Vec::from_iter((0..JOB_COUNT as u64).map(job));
    times_ms.sort_unstable();
    (times_ms, sim.machines.world.sent_count() - sent_before)
}

#[test]
fn a_slow_replica_of_every_cell_holds_up_no_result_and_that_takes_few_more_messages() {
    let [(paired, paired_counts), (racing, racing_counts)] = [SMALL, LARGE].map(|memory_bytes| {
        let (mut sim, cells) = start(memory_bytes);
        let (calm_ms, calm_count) = work(&mut sim);
        // Both the first and the second replicas have slow ones among them, and none is late enough for a stand-in.
        cells.iter().enumerate().for_each(|(cell, nodes)| sim.machines.world.set_slowness(nodes[cell % 2], 12));
        let (times_ms, sent_count) = work(&mut sim);
        sim.finish().unwrap();
        (times_ms[JOB_COUNT / 2].saturating_sub(calm_ms[JOB_COUNT / 2]), [calm_count, sent_count])
    });
    assert!(paired > 25 && racing < paired / 3, "the slow ones cost {paired} ms in pairs, and {racing} ms in a race");
    for (racing_count, paired_count) in racing_counts.into_iter().zip(paired_counts) {
        assert!(racing_count < paired_count * 5 / 4, "{racing_count} messages against {paired_count}");
    }
}

#[test]
fn a_faster_replica_that_reaches_only_its_peer_replica_holds_up_few_results() {
    side_by_side([0, 4], |cell| {
        let (mut sim, cells) = start(LARGE);
        let others = Vec::from_iter(cells.iter().flatten().copied().filter(|node| !cells[cell].contains(node)));
        let others = Vec::from_iter(others.into_iter().filter(|&it| sim.machines.plan.roles(it).is_only_worker()));
        sim.machines.world.set_slowness(cells[cell][1], 12);
        sim.machines.world.cut(&cells[cell][..1], &others);
        let (times_ms, _) = work(&mut sim);
        assert!(times_ms[JOB_COUNT * 9 / 10] < 150 && times_ms[JOB_COUNT - 1] < 1_000, "{times_ms:?}");
        sim.machines.world.heal();
        sim.finish().unwrap();
    });
}
