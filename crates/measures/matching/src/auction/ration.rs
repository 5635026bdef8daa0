//! How hard the auction searches during a stream, so that its work follows the updates.
//!
//! Without weights, only the last step of a search gains a pair, and every other step undoes one. The last free loads of a large graph are
//! far from any free carrier, and some have none to find. So a search *rests* once it is tired, and meanwhile takes only a spare place.
//! Resting searches are woken in turn, as far as the updates or the gap to the bound pay for them. When updates stop, all are.
//!
//! With or without weights, a large cell has more searches than a short job has time for. Its *effort* caps them, as updates wait meanwhile.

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

/// How many pairs a cell's searches should undo in one job, and how many vertices with pairs it may call in one step.
///
/// It grows with the cell's `updates`, and with the `quiet_jobs` since the last one. It shrinks with the cell's `items`.
pub fn effort(items: u64, updates: u64, quiet_jobs: u32) -> u64 {
    let usual = EFFORT_MIN * (4 + u64::from(quiet_jobs)) / 4 + updates / 4;
    usual * CACHED_ITEMS_MAX / items.clamp(CACHED_ITEMS_MAX, SLOWDOWN_MAX * CACHED_ITEMS_MAX)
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
