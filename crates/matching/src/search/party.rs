//! How many pairs the [walks](super::walks) may visit, and when they are gathered.
//!
//! Jobs take turns: one walks, and the next gathers the party and makes the first stride of another. That stride keeps
//! clear of the old guests, whose pairs the solvers are just then flipping. A party's size follows the updates and what
//! the last one gained, so the search grows while it pays and fades when it does not.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use super::{PAIRS_PER_TOLERATED, Standing};
use crate::Matching;
use crate::layout::Layout;
use crate::records::Sampled;
use crate::word::Word;

/// How many moves a walk makes, or one more if the job has a step for it.
const STRIDES: u64 = 3;
/// What a guest takes of a solver: its pair, the edge that leads to it and about two onward.
const GUEST_BYTES: u64 = 4 * Sampled::BYTES as u64;
/// The guests that a party gets for each pair that the last one gained, and the most for each that may be missing.
const GUESTS_PER_GAIN: u64 = 24;
/// It gets at least this many for each pair that the updates put at stake.
const GUESTS_PER_UPSET: u64 = 2;
/// While little is missing, a party has at most one pair in this many. It undoes about a fifth of its guests.
const PAIRS_PER_CALM_GUEST: u64 = 40;
/// Without updates, parties stop once they gain less than one pair in this many.
const PAIRS_PER_LEAST_GAIN: u64 = 2000;

/// What the next job does about the party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Resting,
    Walking,
    /// Nothing, as a forest has the solvers. The party needs so many of them.
    Waiting(u32),
    Gathering(u32),
}

/// What all cells know alike about the walks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Party {
    phase: Phase,
    /// How many have been planned, and how many guests the last of them may have.
    number: u64,
    guests_max: u64,
    /// The guests that the updates since then have earned.
    earned: u64,
    /// The pairs that the last one to be gathered gained.
    gain: u64,
}

impl Party {
    pub fn is_walking(&self) -> bool {
        self.phase == Phase::Walking
    }

    /// How many solvers a party goes to, if this job gathers one.
    pub fn seats(&self) -> Option<u32> {
        if let Phase::Gathering(seats) = self.phase { Some(seats) } else { None }
    }

    /// The coin that tags the guests.
    pub fn tags(&self, measure: &Matching) -> Coin {
        measure.party_coin(self.number)
    }

    /// The coin that tagged the guests who are being gathered, and now seats the roots with them.
    pub fn gathered_tags(&self, measure: &Matching) -> Coin {
        measure.party_coin(self.number - 1)
    }

    /// How many moves each cell makes for each side in one stride.
    pub fn width(&self, layout: &Layout) -> usize {
        self.guests_max.div_ceil(2 * STRIDES * layout.grid.cell_count() as u64) as usize
    }

    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, standing: &Standing, must_wait: bool) -> bool {
        let grid = standing.grid;
        self.earned += GUESTS_PER_UPSET * standing.upset();
        let seats = match self.phase {
            Phase::Walking => (grid.moves * STRIDES * GUEST_BYTES).div_ceil(standing.line_bytes).max(1) as u32,
            Phase::Waiting(seats) => seats,
            Phase::Gathering(_) | Phase::Resting => {
                self.gain = if self.phase == Phase::Resting { 0 } else { grid.flipped };
                if self.guests_max == 0 {
                    self.plan(standing);
                }
                self.phase = if self.guests_max > 0 { Phase::Walking } else { Phase::Resting };
                return self.is_walking();
            }
        };
        self.phase = if must_wait { Phase::Waiting(seats) } else { Phase::Gathering(seats) };
        if !must_wait {
            self.plan(standing);
        }
        true
    }

    /// Decides on the size of the next party.
    fn plan(&mut self, &Standing { layout, grid, gap, line_bytes, is_small, .. }: &Standing) {
        let earned = std::mem::take(&mut self.earned);
        let is_paying = earned > 0 || self.gain > grid.pairs / PAIRS_PER_LEAST_GAIN;
        let table_guests = u64::from(layout.grid.rows.max(layout.grid.columns)) * line_bytes / GUEST_BYTES;
        let is_calm = gap <= grid.pairs / PAIRS_PER_TOLERATED;
        let most = if is_calm { table_guests.min(grid.pairs / PAIRS_PER_CALM_GUEST) } else { table_guests };
        let wanted = earned.max(self.gain * GUESTS_PER_GAIN).min(gap * GUESTS_PER_GAIN);
        (self.number, self.guests_max) = (self.number + 1, if is_paying && !is_small { wanted.min(most) } else { 0 });
    }
}
