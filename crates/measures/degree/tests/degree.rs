//! The cells, in one process, against a count that shares nothing with them.

use std::collections::BTreeMap;

use roundhouse_degree::{DegreeKind, RANKS_MAX};
use roundhouse_model::{Batch, CellId, Grid, Op, Update, mix};
use roundhouse_rounds::{Definition, Figures, Kind, Layout, Lockstep, Setup};
use roundhouse_workload::reference::Network;

fn layout(rows: u16, columns: u16) -> Layout {
    Layout::alone(Setup { seed: 7, grid: Grid::new(rows, columns), cell_bytes_max: 44 << 20, epsilon_thousandths: 100 })
}

fn update(number: u64) -> Update {
    let (bits, src) = (mix(number), mix(number) % 300);
    let dst = (src + 1 + (bits >> 16) % 299) % 300;
    match bits >> 56 {
        0..3 => Update::on_vertex(Op::DeleteVertex, src),
        3..80 => Update::delete(src, dst),
        _ => Update::weighted(src, dst, 1 + (bits >> 32) as u32 % 9),
    }
}

#[test]
fn every_grid_gives_the_true_ranking_also_after_a_cell_is_saved_and_loaded() {
    for (rows, columns) in [(1, 1), (1, 3), (4, 5), (12, 12)] {
        let (mut cells, mut network) = (
            Lockstep::new(DegreeKind.build(&Definition::new("degree", true), &layout(rows, columns))),
            Network::default(),
        );
        for batch in 1..=6 {
            let updates = Vec::from_iter((batch * 1_000..).take(1_000).map(update));
            let summary = cells.run(Batch(batch), &updates).outcome.summary;
            network.extend(updates);
            let others = vec![("vertices", network.vertices().len() as u64)];
            let expected = Figures { edges: network.edge_count() as u64, graph_digest: network.digest(), others };
            assert_eq!(DegreeKind.figures(&summary), Some(expected));

            // The digest has shown that these are the graph's edges.
            let mut degrees = BTreeMap::<u64, i64>::new();
            cells
                .contents()
                .iter()
                .flat_map(|edge| [edge.src, edge.dst])
                .for_each(|end| *degrees.entry(end).or_default() += 1);
            let mut ranked = Vec::from_iter(degrees);
            ranked.sort_by_key(|&(vertex, degree)| (-degree, vertex));
            let values =
                ranked.iter().take(RANKS_MAX).flat_map(|&(vertex, degree)| [vertex, (degree as f64).to_bits()]);
            assert!(cells.table(0).map(|(_, value)| value).eq(values));
            cells.reload(CellId((batch % 2) as u16 % columns));
        }
    }
}

/// Ids in order leave a B-tree's nodes at their emptiest.
#[test]
fn a_cell_takes_no_more_memory_than_was_reserved() {
    let measure = DegreeKind.build(&Definition::new("degree", true), &layout(1, 1));
    let (inserts, mut reserved_bytes) = (Vec::from_iter((0..50_000).map(|id| Update::insert(2 * id, 2 * id + 1))), [0]);
    measure.reserve(&inserts, &mut reserved_bytes);
    let taken = allocation_counter::measure(|| measure.new_cell(CellId(0)).apply(&inserts));
    assert!(taken.bytes_max <= measure.empty().cell_bytes + reserved_bytes[0], "{taken:?}");
}
