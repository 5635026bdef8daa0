//! Adds dual values up to a bound.
//!
//! With weights that is their sum, each times its vertex's room. With equal weights some best dual solution is all zeros and
//! ones: a vertex cover. Any threshold makes one, of the carriers whose prices are above it and the loads that have an edge to
//! another. The plain sum is the mean of these covers, and the least is far smaller: prices need dozens of steps to reach zero
//! and one, but only two or three to be in the right order. So dual values have a few *levels*, and each is a cover of its own.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::{Flag, Record};
use crate::money::{Money, PARTS};
use crate::weight::Weight;

const LEVELS: usize = 8;
const LEVEL_PARTS: u64 = PARTS / LEVELS as u64;
/// With weights, an amount is added up in so many digits. A word then holds those of two billion fleets of the greatest capacity.
const DIGITS: usize = 4;
const DIGIT_BITS: usize = 12;

/// The dual value of a carrier with this `price` in a graph without weights. Prices begin at zero, so levels are closer there.
///
/// The top one is only for those with no `room`, so that one of the covers is always that of all loads.
#[inline]
pub fn level_of(price: f32, room: u32) -> Money {
    let level = if room == 0 { LEVELS } else { ((price.sqrt() * LEVELS as f32) as usize).min(LEVELS - 1) };
    Money::at_least(level as u64 * LEVEL_PARTS)
}

/// What some vertices add to the bound. All of it wraps, and adds up word by word.
///
/// With weights the first words are the sums of one digit each. Without, each says how many more places are in the
/// cover at one level than at the level below.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct Bound([i64; LEVELS]);

impl Bound {
    /// Counts so many `places` of one copy of a vertex. All copies together add no less than any relies on.
    #[inline]
    pub(super) fn count<W: Weight>(&mut self, record: Record<W>, places: i64) {
        let dual = record.dual().parts();
        let (from, to) = (if record.is(Flag::Home) { 0 } else { dual }, dual.max(record.local_dual().parts()));
        if W::IS_STORED {
            for (at, word) in self.0[..DIGITS].iter_mut().enumerate() {
                *word += places * (((to - from) >> (at * DIGIT_BITS)) % (1 << DIGIT_BITS)) as i64;
            }
        } else {
            for (parts, places) in [(from, places), (to, -places)] {
                self.0.get_mut((parts / LEVEL_PARTS) as usize).into_iter().for_each(|step| *step += places);
            }
        }
    }

    /// What `loads` and `carriers` come to together. Without weights, each word is then the size of one cover.
    pub fn of<W: Weight>(loads: Self, carriers: Self) -> Self {
        let up_to = |steps: Self, level: usize| steps.0[..=level].iter().sum::<i64>();
        Self(std::array::from_fn(|at| match W::IS_STORED {
            true => loads.0[at] + carriers.0[at],
            // An edge's two values add up to one, so if its carrier is not above this level, its load is above the opposite.
            false => up_to(carriers, at) + up_to(loads, LEVELS - 1 - at),
        }))
    }

    /// The bound that the sum of all cells' [`Bound::of`] proves for the loads that are not claimed.
    pub fn proved<W: Weight>(self) -> u64 {
        let parts = || self.0[..DIGITS].iter().rfold(0, |parts, &word| (parts << DIGIT_BITS) + word as u128);
        match W::IS_STORED {
            true => (parts() / u128::from(PARTS)).try_into().unwrap_or(u64::MAX),
            false => self.0.into_iter().min().expect("there are levels") as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Carriers keep their high prices for a while after their capacities have been raised.
    #[test]
    fn the_sum_of_millions_of_great_fleets_does_not_wrap_to_a_small_bound() {
        let mut record = Record::<u32> { dual: Money::at_least(PARTS << 32), ..Record::zeroed() };
        record.set(Flag::Home, true);
        let mut bound = Bound::default();
        bound.count(record, 3);
        assert_eq!(bound.proved::<u32>(), 3 << 32);
        (0..1 << 21).for_each(|_| bound.count(record, 1 << 19));
        assert_eq!(bound.proved::<u32>(), u64::MAX);
    }
}
