//! How far the [walks](super::walks) go, how many pairs they may visit, and when they are gathered.
//!
//! A job or two walk, and the next gathers the party and makes the first stride of another. That stride keeps clear of
//! the old guests, whose pairs the solvers are just then flipping. A party's size follows the updates and what the last
//! one gained, so the search grows while it pays and fades when it does not.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use super::{PAIRS_PER_TOLERATED, Standing};
use crate::Matching;
use crate::layout::Layout;
use crate::records::Sampled;
use crate::word::Word;

/// What a guest takes of a solver: its pair, the edge that leads to it and about two onward.
const GUEST_BYTES: u64 = 4 * Sampled::BYTES as u64;
/// A party gets at least this many guests for each pair that the updates put at stake.
const GUESTS_PER_UPSET: u64 = 2;
/// Or this many for each pair that the last one gained.
const GUESTS_PER_GAIN: u64 = 32;
/// But if one pair in this many may be missing, it gets one guest for each of those at most. The cap grows as the square.
///
/// Each path undoes two or three pairs, so the last percent costs the most churn, and a party is slow to go after it.
const PAIRS_PER_STINT: u64 = 200;
/// A gap that so many jobs' updates cannot explain is left from a load or a storm, and needs longer walks.
const BACKLOG_JOBS: u64 = 3;
/// Without updates, parties stop once they gain less than one pair in this many.
const PAIRS_PER_LEAST_GAIN: u64 = 2000;

/// What the next job does about the party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Resting,
    /// Walk, as so many jobs have done before.
    Walking(u64),
    /// Nothing, as a forest has the solvers. The party needs so many of them.
    Waiting(u32),
    Gathering(u32),
}

/// What all cells know alike about the walks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Party {
    phase: Phase,
    /// How many have been planned, how many guests the last of them may have, and for how many jobs it walks.
    number: u64,
    guests_max: u64,
    jobs: u64,
    /// The moves of one of its strides.
    moves: u64,
    /// The pairs that the updates have put at stake since then.
    upset: u64,
    /// The pairs that the last one to be gathered gained.
    gain: u64,
}

impl Party {
    /// How many jobs have walked before this one, if it does.
    pub fn walked(&self) -> Option<u64> {
        if let Phase::Walking(jobs) = self.phase { Some(jobs) } else { None }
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
        self.guests_max.div_ceil(2 * self.strides() * layout.grid.cell_count() as u64) as usize
    }

    /// How many moves a walk makes. Jobs of five exchanges have room for one more.
    fn strides(&self) -> u64 {
        1 + 2 * self.jobs
    }

    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, standing: &Standing, must_wait: bool) -> bool {
        self.upset += standing.upset();
        if self.walked() == Some(0) {
            self.moves = standing.grid.moves;
        }
        self.phase = match self.phase {
            Phase::Walking(walked) if walked + 1 < self.jobs => Phase::Walking(walked + 1),
            Phase::Walking(_) => {
                let bytes = self.moves * self.strides() * GUEST_BYTES;
                self.seat(bytes.div_ceil(standing.line_bytes).max(1) as u32, standing, must_wait)
            }
            Phase::Waiting(seats) => self.seat(seats, standing, must_wait),
            Phase::Gathering(_) => self.set_out(standing.grid.flipped, standing),
            Phase::Resting => self.set_out(0, standing),
        };
        self.phase != Phase::Resting
    }

    /// Has the next job gather the party and begin another, if it can.
    fn seat(&mut self, seats: u32, standing: &Standing, must_wait: bool) -> Phase {
        if must_wait {
            return Phase::Waiting(seats);
        }
        self.plan(standing);
        Phase::Gathering(seats)
    }

    /// Has the next job walk, unless even this `gain` and the latest updates give no reason to.
    fn set_out(&mut self, gain: u64, standing: &Standing) -> Phase {
        self.gain = gain;
        if self.guests_max == 0 {
            self.plan(standing);
        }
        if self.guests_max == 0 { Phase::Resting } else { Phase::Walking(0) }
    }

    fn plan(&mut self, standing: &Standing) {
        let &Standing { layout, grid, gap, line_bytes, is_small, .. } = standing;
        let upset = std::mem::take(&mut self.upset);
        let is_worthwhile = !is_small && (upset > 0 || self.gain > grid.pairs / PAIRS_PER_LEAST_GAIN);
        let wanted = (GUESTS_PER_UPSET * upset).max(GUESTS_PER_GAIN * self.gain);
        let in_table = u64::from(layout.grid.rows.max(layout.grid.columns)) * line_bytes / GUEST_BYTES;
        let stint = gap.saturating_mul(gap).div_ceil(grid.pairs / PAIRS_PER_STINT + 1);
        let is_backlog = gap > (grid.pairs / PAIRS_PER_TOLERATED).max(BACKLOG_JOBS * standing.upset());
        (self.number, self.jobs) = (self.number + 1, if is_backlog { 2 } else { 1 });
        self.guests_max = if is_worthwhile { wanted.min(in_table).min(stint) } else { 0 };
    }
}
