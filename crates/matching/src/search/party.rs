//! How many pairs the [walks](super::walks) may visit, and when they are gathered.
//!
//! Jobs take turns: one walks, and the next gathers the party. Walking in that one too gains nothing, since its solvers
//! are just then flipping the steepest moves. A party's size follows the updates and what the last one gained, so the
//! search grows while it pays and fades when it does not.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use super::{PAIRS_PER_TOLERATED, Standing};
use crate::Matching;
use crate::layout::Layout;
use crate::records::Sampled;
use crate::word::Word;

/// How many moves a walk makes.
const STRIDES: u64 = 3;
/// What a guest takes of a solver: its pair, the edge that leads to it and about two onward.
const GUEST_BYTES: u64 = 4 * Sampled::BYTES as u64;
/// The guests that a party gets for each pair that the last one gained, and the most for each that may be missing.
const GUESTS_PER_GAIN: u64 = 24;
/// It gets at least this many for each broken pair, and one for so many inserts.
const GUESTS_PER_BROKEN: u64 = 2;
const INSERTS_PER_GUEST: u64 = 64;
/// While little is missing, a party has at most one pair in this many. It undoes about a fifth of its guests.
const PAIRS_PER_CALM_GUEST: u64 = 40;
/// Without updates, parties stop once they gain less than one pair in this many.
const PAIRS_PER_LEAST_GAIN: u64 = 2000;

/// What the next job does about the party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Resting,
    /// Walk to at most so many guests.
    Walking(u64),
    /// Nothing, as a forest has the solvers. The party needs so many of them.
    Waiting(u32),
    Gathering(u32),
}

/// What all cells know alike about the walks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Party {
    phase: Phase,
    /// How many there have been.
    number: u64,
    /// The guests that the updates since the last one began have earned.
    earned: u64,
    /// The pairs that the last one gained.
    gain: u64,
}

impl Party {
    pub fn is_walking(&self) -> bool {
        matches!(self.phase, Phase::Walking(_))
    }

    /// How many solvers the party goes to, if this job gathers it.
    pub fn seats(&self) -> Option<u32> {
        if let Phase::Gathering(seats) = self.phase { Some(seats) } else { None }
    }

    /// The coin that tags the guests, and later seats the roots with them.
    pub fn coin(&self, measure: &Matching) -> Coin {
        measure.party_coin(self.number)
    }

    /// How many moves each cell makes for each side in one stride, if this job walks.
    pub fn width(&self, layout: &Layout) -> Option<usize> {
        let Phase::Walking(guests) = self.phase else { return None };
        Some(guests.div_ceil(2 * STRIDES * layout.grid.cell_count() as u64) as usize)
    }

    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, standing: &Standing, must_wait: bool) -> bool {
        let grid = standing.grid;
        self.earned += GUESTS_PER_BROKEN * grid.broken + grid.inserted.div_ceil(INSERTS_PER_GUEST);
        let seated = |seats| if must_wait { Phase::Waiting(seats) } else { Phase::Gathering(seats) };
        self.phase = match self.phase {
            // The tally is too old to have the last stride.
            Phase::Walking(_) => {
                let bytes = grid.guests * STRIDES / (STRIDES - 1) * GUEST_BYTES;
                seated(bytes.div_ceil(standing.line_bytes).max(1) as u32)
            }
            Phase::Waiting(seats) => seated(seats),
            Phase::Gathering(_) => {
                self.gain = grid.flipped;
                self.begin(standing)
            }
            Phase::Resting => self.begin(standing),
        };
        self.phase != Phase::Resting
    }

    fn begin(&mut self, &Standing { layout, grid, gap, line_bytes, is_small, .. }: &Standing) -> Phase {
        let earned = std::mem::take(&mut self.earned);
        if is_small || gap == 0 || (earned == 0 && self.gain <= grid.pairs / PAIRS_PER_LEAST_GAIN) {
            return Phase::Resting;
        }
        let table_guests = u64::from(layout.grid.rows.max(layout.grid.columns)) * line_bytes / GUEST_BYTES;
        let is_calm = gap <= grid.pairs / PAIRS_PER_TOLERATED;
        let guests_max = if is_calm { table_guests.min(grid.pairs / PAIRS_PER_CALM_GUEST) } else { table_guests };
        self.number += 1;
        Phase::Walking(earned.max(self.gain * GUESTS_PER_GAIN).min(gap * GUESTS_PER_GAIN).min(guests_max))
    }
}
