//! Counting what a graph would bring to the cells of another grid, and the order in which a new cell takes in the old ones.

use roundhouse_model::{CellId, Op, Update};
use serde::{Deserialize, Serialize};

use crate::{Cell, Measure, Need};

const UPDATES_PER_CHARGE: usize = 256;

/// The old cells, of which there are `count`, in the order in which `cell` imports from them. Cells begin at different
/// ones, to share out the work.
pub fn import_order(cell: CellId, count: usize) -> impl Iterator<Item = CellId> {
    (0..count).map(move |step| CellId(((cell.index() + step) % count) as u16))
}

/// What `measure` would [reserve](Measure::reserve) in each of its cells for `updates`.
pub fn charges(measure: &dyn Measure, mut updates: impl Iterator<Item = Update>) -> Vec<u64> {
    let mut cell_bytes = vec![0; measure.setup().grid.cell_count()];
    let requests = std::iter::repeat_with(|| Vec::from_iter(updates.by_ref().take(UPDATES_PER_CHARGE)));
    requests.take_while(|request| !request.is_empty()).for_each(|request| measure.reserve(&request, &mut cell_bytes));
    cell_bytes
}

/// What some cells would bring to those of another layout.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Forecast {
    /// The sum of their [`Cell::forecast`]s.
    figures: Vec<u64>,
    /// How many edges that covers. Those that the coming job's updates have deleted are not among them.
    pub edges: u64,
}

impl Forecast {
    /// That of one `cell`, which must not be within a job.
    pub fn of(cell: &dyn Cell, successor: &dyn Measure) -> Self {
        let edges = cell.edges().filter(|update| update.op == Op::Insert).count() as u64;
        Self { figures: cell.forecast(successor), edges }
    }

    /// That of these cells and some others.
    #[must_use]
    pub fn plus(mut self, other: Self) -> Self {
        self.figures.resize(self.figures.len().max(other.figures.len()), 0);
        self.figures.iter_mut().zip(other.figures).for_each(|(sum, more)| *sum = sum.saturating_add(more));
        Self { edges: self.edges.saturating_add(other.edges), ..self }
    }

    /// What the fullest cell of `successor` needs, if this is the forecast of all cells.
    pub fn need(&self, successor: &dyn Measure) -> Option<Need> {
        successor.forecast_need(&self.figures)
    }

    /// What it would need if all its cells got equal shares. No other hash does much better.
    pub fn even_need(&self, successor: &dyn Measure) -> Option<Need> {
        let cell_count = successor.setup().grid.cell_count();
        let width = self.figures.len() / cell_count;
        let mean = |at| self.figures.iter().skip(at).step_by(width).sum::<u64>() / cell_count as u64;
        successor.forecast_need(&Vec::from_iter((0..width).map(mean)).repeat(cell_count))
    }
}
