//! Saving a large cell at a cost that follows its changes.
//!
//! A cell deals its contents out to 256 *stripes*. An *increment* has what has changed since the last one, and all of a few
//! stripes, which take turns. So the newest increments that cover every stripe are the whole cell, older ones can be dropped,
//! and no job ever waits for all of it to be written.
//!
//! ```
//! use roundhouse_rounds::{Coverage, Stripes};
//!
//! let mut coverage = Coverage::default();
//! let needed = (0..100).rev().position(|number| coverage.add(Stripes::in_turn(number, 8)));
//! assert_eq!(needed, Some(7));
//! ```

use std::io::{self, Write};

use serde::{Deserialize, Serialize};

use crate::{Bookmark, Keep};

/// A cell that knows what has changed since it was last saved.
///
/// [`Cell::save`](crate::Cell::save) must write its head and then [`Stripes::ALL`]. [`Measure::load_cell`](crate::Measure::load_cell)
/// is handed the newest head, and then increments from the newest back, until they have covered every stripe.
pub trait Incremental {
    /// How much there is to save. It is asked after every job, so it must be quick. Equal histories give equal figures.
    fn unsaved(&self) -> Unsaved;

    /// About what it would take in memory if it were saved and loaded.
    fn loaded_bytes(&self) -> u64;

    /// Writes the little that belongs to no stripe.
    fn save_head(&self, out: &mut dyn Write) -> io::Result<()>;

    /// Writes all of `stripes`, and of the others what has changed.
    fn save_increment(&self, stripes: Stripes, out: &mut dyn Write) -> io::Result<()>;

    /// Counts everything as unchanged, as it is in a cell that has just been loaded.
    fn forget_changes(&mut self);

    /// Begins an increment that is written in slices, between any later calls, and forgets the changes. The bytes will be those that
    /// [`Incremental::save_increment`] would write now. If `keep` has too little for that, it does nothing.
    ///
    /// Until the last slice, the cell must begin no other increment, and forget no further changes.
    fn freeze(&mut self, stripes: Stripes, keep: &Keep) -> Option<Bookmark>;

    /// Writes and flushes the next slice, and says whether that was the last. An error ends the increment too, and does the cell no harm.
    ///
    /// It does about so much `work`, which is counted in bytes, or whatever takes as long as writing one.
    fn save_slice(&mut self, bookmark: &mut Bookmark, work: usize, out: &mut dyn Write) -> io::Result<bool>;
}

/// About how many bytes a cell would write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unsaved {
    /// For its changes alone.
    pub changed_bytes: u64,
    /// For all of it.
    pub whole_bytes: u64,
}

impl std::iter::Sum for Unsaved {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            changed_bytes: sum.changed_bytes + part.changed_bytes,
            whole_bytes: sum.whole_bytes + part.whole_bytes,
        })
    }
}

/// Every so manyth stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Stripes {
    /// The bits of a stripe's number that must be as in `turn`.
    mask: u8,
    turn: u8,
}

impl Stripes {
    /// How many there are.
    pub const COUNT: u32 = 256;
    /// All of them.
    pub const ALL: Self = Self { mask: 0, turn: 0 };

    /// Those of the increment with this `number`, if each is to be saved once in `period`, which is a power of two.
    ///
    /// Any [`Stripes::COUNT`] numbers in a row cover all, however their periods differ.
    pub fn in_turn(number: u8, period: u32) -> Self {
        let mask = (period.min(Self::COUNT) - 1) as u8;
        Self { mask, turn: number & mask }
    }

    /// The period in which they take their turn.
    pub fn period(self) -> u32 {
        u32::from(self.mask) + 1
    }

    /// Whether they have a stripe. Numbers wrap around.
    #[inline]
    pub fn has(self, stripe: usize) -> bool {
        (stripe as u8 ^ self.turn) & self.mask == 0
    }
}

/// The stripes that some increments have between them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage([u64; Stripes::COUNT as usize / 64]);

impl Coverage {
    /// Adds those of one more, and says whether that makes all.
    pub fn add(&mut self, stripes: Stripes) -> bool {
        let stripes = (0..Stripes::COUNT as usize).filter(|&stripe| stripes.has(stripe));
        stripes.for_each(|stripe| self.0[stripe / 64] |= 1 << (stripe % 64));
        self.0.iter().all(|&word| word == u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Coin;

    use super::*;

    #[test]
    fn one_lap_of_numbers_covers_every_stripe_whatever_the_periods() {
        for seed in 0..50 {
            let (coin, mut coverage) = (Coin::new(seed), Coverage::default());
            let period = |step| 256 >> coin.below(step, 3);
            assert!((0..256).any(|step| coverage.add(Stripes::in_turn((seed + step) as u8, period(step)))));
        }
    }
}
