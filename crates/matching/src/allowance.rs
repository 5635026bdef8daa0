//! The most that one job may spend on improving the matching.
//!
//! An update waits for the job before its own and then for its own, so jobs must stay short. Each cell may do a fixed amount of
//! work, so that the whole grows with the grid. Work is counted in *looks* at an edge, of which one takes about 10 ns.

use roundhouse_model::Grid;

use crate::budget::Quotas;
use crate::solver::{EDGE_BYTES, LOAD_BYTES};
use crate::store::Sums;
use crate::tally::Tally;

/// A cell may take one look for so many bytes of a solver's memory, which is 7 ms on a node of 64 MiB.
const BYTES_PER_LOOK: f32 = 8.0;
/// A job at rest may be so many times as long. No longer, as the first update after it waits for it too.
const IDLE_LENGTH: f32 = 3.0;
/// The share of the quota of quotes that a slice may take. The rest is for new and stale vertices.
const SLICE_SHARE: f32 = 0.75;

/// What it costs to apply an update, as measured.
const UPDATE_LOOKS: f32 = 64.0;
/// The same for a quote and its answer.
const QUOTE_LOOKS: u64 = 12;
/// For a vertex that is sampled, solved and announced.
const VERTEX_LOOKS: f32 = 500.0;
/// For each of its edges, over all levels of the search and the sample.
const EDGE_LOOKS: f32 = 20.0;

/// The search and the prices may each have half of the work.
pub struct Allowance {
    /// The invitations of each level of the search.
    pub width: u64,
    /// The share of all prices that is refreshed.
    pub sweep: f32,
}

impl Allowance {
    /// For the job after one that had these `totals`, and `gained` the weight of so many pairs.
    pub fn after(totals: &Tally, gained: f32, grid: Grid, quotas: Quotas) -> Self {
        let Sums { pairs, edges, .. } = totals.sums;
        let usual = (quotas.solver_bytes * grid.cell_count()) as f32 / BYTES_PER_LOOK;
        // Great batches and storms make jobs long anyway, so these may spend as much again.
        let batch = totals.updates as f32 * UPDATE_LOOKS + gained * VERTEX_LOOKS;
        let looks = if totals.updates == 0 { IDLE_LENGTH * usual } else { usual + batch } / 2.0;

        let degree = edges.count as f32 / pairs.count.max(1) as f32;
        // Solvers have room for two levels of loads with three edges each. But a full one keeps the whole grid waiting.
        let fitting_width = usize::from(grid.rows) * quotas.solver_bytes / (5 * (LOAD_BYTES + 3 * EDGE_BYTES));
        // The fullest cell decides, as in a hub's line. A vertex's dual value can fall only if all its cells quote at once.
        let fitting_sweep = SLICE_SHARE * quotas.quotes as f32 / totals.quotes.max(1) as f32;
        Self {
            width: ((looks / (VERTEX_LOOKS + EDGE_LOOKS * degree)) as u64).min(fitting_width as u64),
            sweep: (looks / (2 * edges.count + QUOTE_LOOKS * totals.records).max(1) as f32).min(fitting_sweep).min(1.0),
        }
    }
}
