//! P7 while a graph moves: every kind of measure knows beforehand what the cells of another layout will need.

use std::sync::Arc;

use roundhouse_model::{Batch, Grid, Update, mix};
use roundhouse_node::kinds;
use roundhouse_plan::Cluster;
use roundhouse_rounds::{Layout, Lockstep, Measure, Setup};

const EDGES: u64 = 6_000;

/// There is so little memory that none of it is optional.
fn measure(kind: &str, seed: u64, (rows, columns): (u16, u16)) -> Arc<dyn Measure> {
    let setup = Setup { seed, grid: Grid::new(rows, columns), cell_bytes_max: 1, epsilon_thousandths: 100 };
    kinds(&Cluster::default()).get(kind).unwrap().build(true, &Layout::alone(setup))
}

#[test]
fn a_forecast_holds_for_hubs_lone_edges_and_ids_that_all_go_to_one_new_cell() {
    for kind in ["matching", "betweenness", "degree"] {
        let (old, new) = (measure(kind, 1, (1, 3)), measure(kind, 2, (2, 2)));
        let lone = (0..).map(|at| Update::insert(2 * at, 2 * at + 1));
        let aimed = lone.clone().filter(|edge| new.lane(edge) == new.lane(&Update::insert(0, 1)));
        let hubs = (0..).map(|at| Update::insert(at % 2, 2 + mix(at) % EDGES));
        let graphs: [Box<dyn Iterator<Item = Update>>; 3] = [Box::new(lone), Box::new(hubs), Box::new(aimed)];
        for (shape, graph) in graphs.into_iter().enumerate() {
            let mut grid = Lockstep::new(old.clone());
            let need = grid.run(Batch(1), &Vec::from_iter(graph.take(EDGES as usize))).outcome.need();
            let [forecast, estimate] = [grid.forecast(&*new).unwrap(), new.need_after(&*old, need, EDGES)];
            let real_bytes = grid.regrid(new.clone(), Batch(1)).run(Batch(2), &[]).outcome.cell_bytes;
            let about = format!("{kind}, shape {shape}: {real_bytes} bytes after {forecast:?} and {estimate:?}");
            assert!((real_bytes..real_bytes * 5 / 4).contains(&forecast.claim_bytes(0)), "{about}");
            match shape {
                2 => assert!(estimate.claim_bytes(0) < real_bytes, "the ids are not well aimed: {about}"),
                _ => assert!(!new.spreads_evenly() || estimate.claim_bytes(0) >= real_bytes, "{about}"),
            }
        }
    }
}
