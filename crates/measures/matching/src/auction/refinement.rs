//! Finer prices for a large graph with weights, so that more of its weight is proved.
//!
//! A bid overpays by a step, and the bound counts that for every pair. So with steps of a 32nd of a weight, no more than 0.97 can be proved.
//! Finer ones make searches longer, and every step of a search undoes a pair. They are therefore taken only where the cells'
//! [`effort`] holds that to a small share of the pairs. See journal/auction-refinement.md.

use serde::{Deserialize, Serialize};

use super::ration::effort;
use crate::store::Sum;

/// The usual step has so many parts, each of which is a 1024th of the weight. The finest has so many.
const PARTS: u64 = 32;
const PARTS_MIN: u64 = 10;
/// A step is at least this share of the gap to the bound. Steps cause a little more than their own size of it, so they can go on falling.
const GAP_SHARE: u64 = 3;
/// With a gap of less than the first share of the weight, searches get the second share of their effort. The first that holds counts.
const EFFORT_SHARES: [(u64, u64); 2] = [(128, 8), (80, 4)];

/// Every cell has the same. The default changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Refinement {
    /// How many parts are taken off the step.
    parts_off: u64,
    /// Whether a graph is being loaded that is large enough for finer steps afterwards.
    is_loading: bool,
}

impl Refinement {
    /// The one after a job with so many `updates`, which have `added` so many edges, and left these `pairs` a `gap` under their bound.
    ///
    /// Steps grow at once, as after a storm. They shrink by a part at most, so that a short lull in a busy stream changes little.
    pub fn after(self, pairs: Sum, gap: u64, [updates, added]: [u64; 2], cells: u64) -> Self {
        let parts =
            |part: u64, whole: u64| (1024 * u128::from(part) / u128::from(whole.max(1))).min(PARTS.into()) as u64;
        // A cell of any size has this effort at most.
        let for_churn = |updates: u64| parts(effort(0, updates / cells, 0) * cells, pairs.count);
        let needed = parts(gap / GAP_SHARE, pairs.weight).max(for_churn(updates)).max(PARTS_MIN);
        Self {
            parts_off: (PARTS - needed).min(self.parts_off + 1),
            is_loading: 2 * added > updates && for_churn(0) < PARTS,
        }
    }

    /// What it leaves of the usual `step`.
    #[inline]
    pub fn of_step(self, step: u64) -> u64 {
        (step * (PARTS - self.parts_off)).div_ceil(PARTS)
    }

    /// How much of a `step` a load overpays when it bids afresh for its own pair.
    ///
    /// Such bids only ever lift prices. What they have overpaid during a load stays in the bound, as the prices then have no room left to rise.
    pub fn overbid(self, step: u64) -> u64 {
        let range = PARTS - PARTS_MIN;
        (step * (range - self.parts_off) / range).min(if self.is_loading { step / 4 } else { step })
    }

    /// How many steps make so many `usual` ones.
    pub fn steps_in(self, usual: u64) -> u64 {
        usual * PARTS / (PARTS - self.parts_off)
    }

    /// What it leaves of the `usual` sweeps. Prices that take the finest steps have not far to go.
    pub fn of_sweeps(self, usual: u32) -> u32 {
        usual.min(self.of_step((2 * usual).into()) as u32)
    }

    /// What it leaves of the searches' `usual` effort, with a `gap` between the `weight` and its bound.
    pub fn of_effort(self, usual: u64, weight: u64, gap: u64) -> u64 {
        let shares = EFFORT_SHARES.into_iter().find(|&(of_gap, _)| self.parts_off > 0 && gap < weight / of_gap);
        shares.map_or(usual, |(_, of_effort)| usual / of_effort)
    }

    /// For how many calls a free carrier waits for a searching load, before it lures one from a pair.
    pub fn patience(self) -> u8 {
        self.parts_off.div_ceil(4) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAIRS: Sum = Sum { count: 12_000_000, weight: 12_000_000_000, digest: 0 };
    const FINEST: Refinement = Refinement { parts_off: PARTS - PARTS_MIN, is_loading: false };

    /// The one after so many `jobs` of a stream on 36 cells.
    fn after(from: Refinement, jobs: u32, pairs: Sum, gap_percent: u64, updates: u64) -> Refinement {
        (0..jobs).fold(from, |it, _| it.after(pairs, pairs.weight * gap_percent / 100, [updates, 0], 36))
    }

    #[test]
    fn steps_shrink_slowly_and_grow_at_once() {
        let shrunk = [1, 10, 100].map(|jobs| after(Refinement::default(), jobs, PAIRS, 2, 60_000).of_step(32));
        assert_eq!(shrunk, [31, 22, 10]);
        assert_eq!([6, 50].map(|gap_percent| after(FINEST, 1, PAIRS, gap_percent, 60_000).of_step(32)), [20, 32]);
    }

    #[test]
    fn nothing_changes_where_a_job_may_undo_many_of_the_pairs() {
        for (pairs, updates) in [(Sum { count: 500_000, ..PAIRS }, 0), (PAIRS, 2_000_000), (Sum::default(), 0)] {
            assert_eq!(after(FINEST, 1, pairs, 2, updates), Refinement::default());
        }
    }

    #[test]
    fn only_a_large_graph_overpays_less_while_it_is_loaded() {
        let loaded = |count| FINEST.after(Sum { count, ..PAIRS }, 0, [2_000_000; 2], 36);
        assert_eq!([500_000, 12_000_000].map(|count| loaded(count).overbid(32)), [32, 8]);
        assert_eq!(FINEST.overbid(32), 0);
    }
}
