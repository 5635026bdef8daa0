//! Vertices with so many edges in one cell that a look at all of them would hold a stream's job up.
//!
//! A hub that is no fleet has one pair among very many, so its best edge is not worth that wait. While updates come, a cell *skims* it:
//! it chooses among a seeded few thousand of its edges, and raises it as far as any edge could need. Once updates have stopped
//! and the pairs are near their bound, it looks at all.

use roundhouse_model::Coin;

use super::market::Market;
use crate::layout::Side;
use crate::store::{Flag, Links, Slot};
use crate::weight::Weight;

/// A vertex with fewer edges in a cell is not skimmed.
const DEGREE_MIN: usize = 8192;
/// Nor is one whose like could, with their raises, add more than this share of the pairs' weight to the bound.
pub const WEIGHT_SHARE: u64 = 256;
/// How many leaves of a hub's links are looked at. Each has a few hundred.
const LEAF_COUNT: usize = 8;

impl<W: Weight> Market<W> {
    #[inline]
    pub fn is_skimmed(&self, side: Side, slot: Slot) -> bool {
        let degree = self.sides[side].adjacency.degree(slot);
        degree >= DEGREE_MIN
            && self.method.skims_hubs
            && !self.sides[side].record(slot).is(Flag::Fleet)
            && degree as u128 * u128::from(self.sums.pairs.weight)
                >= u128::from(WEIGHT_SHARE * self.sums.edges.count) * u128::from(self.method.heaviest)
    }

    /// The edges among which a vertex chooses. A free one always finds a spare place that is beside it.
    #[inline(always)]
    pub fn choices_of(&self, side: Side, slot: Slot, coin: Coin) -> Links<'_, W> {
        let skimmed = if self.is_skimmed(side, slot) { self.skim(side, slot, coin) } else { None };
        skimmed.unwrap_or_else(|| self.sides[side].adjacency.links(slot))
    }

    #[cold]
    fn skim(&self, side: Side, slot: Slot, coin: Coin) -> Option<Links<'_, W>> {
        let (near, far) = (&self.sides[side], &self.sides[side.other()]);
        let some = || near.adjacency.some_links(slot, LEAF_COUNT, coin.toss(slot.into()));
        // A load counts as full from when its cell may bid for it.
        let is_free = !near.record(slot).is(Flag::Full) || (side == Side::Left && self.has_loose_place(slot));
        let is_open = |slot| far.record(slot).is_tradable() && !far.record(slot).is(Flag::Full);
        (!is_free || some().any(|link| is_open(link.neighbour()))).then(some)
    }

    /// The raise that covers every edge of a vertex, whatever its other end has.
    pub fn ample_raise(&self, side: Side, slot: Slot) -> u64 {
        self.method.scale.value(self.method.heaviest).saturating_sub(self.sides[side].record(slot).ask())
    }
}
