//! A graph's grid follows its size and its rate, and not only the number of nodes.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;

/// The fewest that have a grid of 16 cells. The graph leaves out the standby, which has less room than the other workers.
const WIDE_SIZE: u32 = 36;

fn wide() -> Cluster {
    Cluster::of_size(WIDE_SIZE)
}

/// Saves an edge every second, and returns the cells of each grid that `compat` has moved to.
fn trickle(sim: &mut Simulation, seconds: u64) -> Vec<usize> {
    for id in 0..seconds {
        sim.save(vec![Update::insert(id, id)]);
        sim.run_for(Duration::from_secs(1));
    }
    sim.machines.layouts.of_compat().map(|graph| graph.layout.setup.grid.cell_count()).collect()
}

#[test]
fn a_small_graph_is_narrowed_in_a_trickle_and_spreads_again_when_it_is_large() {
    let mut sim = Simulation::start(&Cluster { spread_from_bytes: Some(64 << 10), ..wide() }, 1);
    sim.await_health();
    assert_eq!(trickle(&mut sim, 25), [0; 0]);
    assert_eq!(trickle(&mut sim, 10), [4]);
    sim.save((0..4_000).map(|id| Update::insert(id, id)).collect());
    assert_eq!(trickle(&mut sim, 6), [4, 16]);
    sim.finish().unwrap();
}

#[test]
fn a_narrowed_graph_spreads_again_when_its_cells_cannot_keep_up() {
    let mut sim = Simulation::start(&wide(), 1);
    sim.await_health();
    assert_eq!(trickle(&mut sim, 35), [4]);
    (3..WIDE_SIZE).for_each(|node| sim.machines.world.set_slowness(NodeId(node), 10));
    for _ in 0..30 {
        sim.save((0..25_000).map(|id| Update::delete(id, id + 1)).collect());
        sim.run_for(Duration::from_millis(100));
    }
    assert_eq!(trickle(&mut sim, 4), [4, 16]);
    sim.finish().unwrap();
}
