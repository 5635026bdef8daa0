//! What a graph needs on another grid, and the order in which a new cell takes in the old ones.

use roundhouse_model::{CellId, Grid, Update};

use crate::{Measure, Need};

/// The old cells, of which there are `count`, in the order in which `cell` imports from them. Cells begin at different
/// ones, to share out the work.
pub fn import_order(cell: CellId, count: usize) -> impl Iterator<Item = CellId> {
    (0..count).map(move |step| CellId(((cell.index() + step) % count) as u16))
}

/// What `measure` would [reserve](Measure::reserve) in each of its cells for `updates`.
pub fn charges(measure: &dyn Measure, mut updates: impl Iterator<Item = Update>) -> Vec<u64> {
    let mut cell_bytes = vec![0; measure.setup().grid.cell_count()];
    let requests = std::iter::repeat_with(|| Vec::from_iter(updates.by_ref().take(256)));
    requests.take_while(|request| !request.is_empty()).for_each(|request| measure.reserve(&request, &mut cell_bytes));
    cell_bytes
}

/// Adds one cell's `forecast` to the `sums` of others.
pub fn add_forecast(mut sums: Vec<u64>, forecast: Vec<u64>) -> Vec<u64> {
    sums.resize(sums.len().max(forecast.len()), 0);
    sums.iter_mut().zip(forecast).for_each(|(sum, more)| *sum = sum.saturating_add(more));
    sums
}

/// About what `successor` needs for a graph for which `predecessor` needs `need`, if both hash it to rows and columns.
pub(crate) fn scaled_need(successor: &(impl Measure + ?Sized), predecessor: &dyn Measure, need: Need) -> Need {
    let stored_bytes = need.stored_bytes(predecessor.empty().need());
    successor.empty().need().after(scaled_bytes(stored_bytes, predecessor.setup().grid, successor.setup().grid))
}

/// About what a cell of the grid `to` stores, if one of the grid `from` stores `bytes`.
///
/// A cell's edges go by the number of cells. But it may have a record of every vertex of its row and of its column, and
/// those go by the side that gains least. A vertex has a record only beside an edge, so a quarter of the bytes at least
/// are taken to follow the edges.
fn scaled_bytes(bytes: u64, from: Grid, to: Grid) -> u64 {
    let scale = |from: usize, to: usize| (bytes * from as u64).div_ceil(to as u64);
    let by_side = scale(from.rows.into(), to.rows.into()).max(scale(from.columns.into(), to.columns.into()));
    let by_cells = scale(from.cell_count(), to.cell_count());
    by_cells.max((3 * by_side + by_cells).div_ceil(4))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vertices_limit_what_a_larger_grid_saves_and_edges_set_what_a_smaller_one_costs() {
        let scaled =
            |from: (u16, u16), to: (u16, u16)| scaled_bytes(1200, Grid::new(from.0, from.1), Grid::new(to.0, to.1));
        assert_eq!([scaled((2, 2), (2, 2)), scaled((2, 2), (4, 4)), scaled((1, 3), (3, 3))], [1200, 525, 1000]);
        assert_eq!(scaled((4, 4), (2, 2)), 4800);
    }
}
