//! How hard the auction searches during a stream, so that its work follows the updates.
//!
//! Without weights, only the last step of a search gains a pair, and every other step undoes one. The last free loads of a large graph are
//! far from any free carrier, and some have none to find. So a search *rests* once it is tired, and meanwhile takes only a spare place.
//! Resting searches are woken in turn, as far as the updates or the gap to the bound pay for them. When updates stop, all are.
//!
//! With or without weights, a large cell has more searches than a short job has time for. Its *effort* caps them, as updates wait meanwhile.

use roundhouse_model::FormatVersion;
use serde::{Deserialize, Serialize};

use super::market::{Market, PATIENT_AGE};
use super::totals::Totals;
use crate::layout::Side;
use crate::store::Flag;
use crate::weight::Weight;

/// Shares of all pairs or edges, and a cell's searches, are counted in so many parts.
const ONE: u64 = 1 << 20;
/// With a wider gap, no search rests.
const GAP_MAX: u64 = ONE / 25;
/// A job may undo as large a share of the pairs as this many times the square of the gap.
const GAP_FACTOR: u64 = 100;
/// That share is of at most so many pairs for each row. Otherwise the last hundredth of a huge graph would make every job long.
const ROW_PAIRS_MAX: u64 = 250_000;
/// One more search in each exchange undoes about so many pairs in each job.
const UNDONE_PER_SEARCH: u64 = 8;

/// So many searches or sweeps take a cell about ten milliseconds.
const EFFORT_MIN: u64 = 1024;
/// In a cell of more items every one of them misses the caches, and they take up to so many times as long.
const CACHED_ITEMS_MAX: u64 = 12_000_000;
const SLOWDOWN_MAX: u64 = 4;

/// A cell of more items has less than [`EFFORT_MIN`] for a job, beside what its updates earn.
const BRIEF_ITEMS: u64 = 6_000_000;
/// In a rest it has so many times as much, as only the next update waits for it.
const REST_FACTOR: u64 = 8;
/// So many jobs that have only that may count as one. See [`jobs_per_try`].
const JOBS_PER_TRY_MAX: u64 = 8;
/// With fewer edges than this for each pair, falls of prices are passed on from edge to edge. See [`Market::is_narrow`].
const NARROW_EDGES_PER_PAIR: u64 = 6;

/// Whether jobs are kept short by the rules of journal/auction-short-jobs.md.
pub fn keeps_jobs_short() -> bool {
    FormatVersion::in_use() >= FormatVersion(18)
}

/// How many pairs a cell's searches should undo in one job, and how many vertices with pairs it may call in one step.
///
/// It grows with the cell's `updates`, and with the `quiet_jobs` since the last one. It shrinks with the cell's `items`.
pub fn effort(items: u64, updates: u64, quiet_jobs: u32) -> u64 {
    let usual = EFFORT_MIN * (4 + u64::from(quiet_jobs)) / 4 + updates / 4;
    usual * CACHED_ITEMS_MAX / items.clamp(CACHED_ITEMS_MAX, SLOWDOWN_MAX * CACHED_ITEMS_MAX)
}

/// The most effort that keeps a job of such a cell short. What one job is spared, the next can do the sooner.
pub fn effort_max(items: u64, updates: u64, quiet_jobs: u32) -> u64 {
    let fixed = EFFORT_MIN * BRIEF_ITEMS / items.clamp(1, 2 * SLOWDOWN_MAX * BRIEF_ITEMS);
    let for_updates = effort(items, updates, 0) - effort(items, 0, 0);
    match updates {
        _ if !keeps_jobs_short() => u64::MAX,
        0 => fixed * (4 + u64::from(quiet_jobs)).min(4 * REST_FACTOR) / 4,
        _ => fixed + for_updates,
    }
}

/// How many jobs of a rest do the work of one that [`effort_max`] does not hold back. A grid gives up after so much work in vain.
pub fn jobs_per_try(items: u64, quiet_jobs: u32) -> u32 {
    (effort(items, 0, quiet_jobs) / effort_max(items, 0, quiet_jobs)).clamp(1, JOBS_PER_TRY_MAX) as u32
}

/// Whether a stream's jobs should sweep a graph that has so many `edges` and `pairs`.
pub fn needs_sweeps<W: Weight>(edges: u64, pairs: u64) -> bool {
    W::IS_STORED || edges >= NARROW_EDGES_PER_PAIR * pairs || !keeps_jobs_short()
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ration {
    /// How many searches of each side a cell wakes in one exchange.
    searches: u64,
    /// Whether the pairs are near their bound. Otherwise only the effort holds the searches back.
    pub is_near: bool,
}

impl Ration {
    /// The ration after a job that ended with these `totals`, on so many `cells` with this `effort` each. Without one, no search rests.
    ///
    /// If it is given a `bound`, a narrow gap to that lowers it further.
    pub fn after(totals: &Totals, bound: Option<u64>, cells: usize, effort: u64) -> Option<Self> {
        // The totals have what one of the job's two exchanges undid.
        let (undone, count) = (2 * totals.counts.undone * ONE, cells as u64);
        // The searches settle where half of the allowance is undone.
        let most = (2 * ONE * count).saturating_mul(effort);
        let near = bound.and_then(|bound| Self::near_allowance(totals, bound, cells));
        let allowed = near.or((undone > most / 4).then_some(most))?.min(most);
        Some(Self { searches: allowed.saturating_sub(undone) / UNDONE_PER_SEARCH / count, is_near: near.is_some() })
    }

    /// How many pairs a job may undo, if they are near their `bound`.
    fn near_allowance(totals: &Totals, bound: u64, cells: usize) -> Option<u64> {
        let (pairs, counts) = (totals.sums.pairs.count, totals.counts);
        let gap = (bound.saturating_sub(pairs) * ONE).checked_div(pairs).filter(|&gap| gap < GAP_MAX)?;
        let changed = (counts.updates * ONE / totals.items()).min(ONE);
        // That part of the gap is made of the last batches' loads, which are still on their way.
        let lasting = gap.saturating_sub(changed * 5 / 2);
        let for_gap = pairs.min(ROW_PAIRS_MAX * cells.isqrt() as u64) * (GAP_FACTOR * lasting * lasting / ONE);
        Some(for_gap.max(pairs * changed * 5 / 4))
    }

    /// Whether a graph that is within a hundredth of its bound still has so many searches that a new update would wait long for a job.
    pub fn holds_at_rest(pairs: u64, gap: u64, cells: usize) -> bool {
        (ROW_PAIRS_MAX * cells.isqrt() as u64 / 50..pairs / 100).contains(&gap)
    }

    /// It as a whole number, rounded up or down by `luck`.
    pub fn searches(self, luck: u64) -> u64 {
        (self.searches + luck % ONE) / ONE
    }
}

impl<W: Weight> Market<W> {
    /// Queues calls for up to `most` of the vertices that rest here. A load's search begins afresh, and a carrier lures a load at once.
    pub fn wake(&mut self, side: Side, mut most: u64) {
        let vertices = &mut self.sides[side];
        let mut lap = vertices.queues.resting.lap();
        while most > 0
            && let Some(slot) = vertices.queues.resting.next(&mut lap)
        {
            vertices.queues.resting.clear(slot);
            if !vertices.record(slot).is(Flag::Full) {
                vertices.queues.wanted.set(slot);
                vertices.uncounted(slot).set_age([1, PATIENT_AGE][side]);
                most -= 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn granted(items: u64, updates: u64, quiet_jobs: u32) -> u64 {
        effort(items, updates, quiet_jobs).min(effort_max(items, updates, quiet_jobs))
    }

    #[test]
    fn a_large_cells_effort_stops_growing_in_a_rest_and_falls_back_with_its_first_update() {
        assert_eq!([0, 4, 28, 1000].map(|quiet_jobs| granted(48_000_000, 0, quiet_jobs)), [128, 256, 1024, 1024]);
        assert_eq!([0, 1000].map(|quiet_jobs| granted(48_000_000, 1600, quiet_jobs)), [228; 2]);
        assert_eq!([0, 60, 1000].map(|quiet_jobs| jobs_per_try(48_000_000, quiet_jobs)), [2, 4, 8]);
    }

    #[test]
    fn small_cells_and_old_formats_keep_their_effort() {
        assert_eq!(granted(1_000_000, 4000, 4), effort(1_000_000, 4000, 4));
        assert_eq!((granted(0, 0, 100), jobs_per_try(0, 100)), (effort(0, 0, 100), 1));
        let old = FormatVersion(17).applying_to(|| (granted(48_000_000, 0, 1000), jobs_per_try(48_000_000, 1000)));
        assert_eq!(old, (effort(48_000_000, 0, 1000), 1));
    }
}
