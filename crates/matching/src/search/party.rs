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
/// While little is missing, a party should undo one pair in this many at most. That is 0.4% in each of its two results.
const PAIRS_PER_UNDONE: u64 = 125;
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
    /// Nothing, as a forest has the solvers.
    Waiting,
    /// Gather the party that could have so many guests, at so many solvers.
    Gathering { guests_max: u64, seats: u32 },
}

/// How many guests a party could have, and how many pairs it gained and undid.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Yield {
    guests_max: u64,
    gain: u64,
    undone: u64,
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
    /// The last one to be gathered.
    last: Yield,
}

impl Party {
    /// How many jobs have walked before this one, if it does.
    pub fn walked(&self) -> Option<u64> {
        if let Phase::Walking(jobs) = self.phase { Some(jobs) } else { None }
    }

    /// How many solvers a party goes to, if this job gathers one.
    pub fn seats(&self) -> Option<u32> {
        if let Phase::Gathering { seats, .. } = self.phase { Some(seats) } else { None }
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
            Phase::Walking(_) | Phase::Waiting if must_wait => Phase::Waiting,
            Phase::Walking(_) | Phase::Waiting => self.seat(standing),
            Phase::Gathering { guests_max, .. } => {
                self.set_out(Yield { guests_max, gain: standing.grid.flipped, undone: standing.grid.undone }, standing)
            }
            Phase::Resting => self.set_out(Yield::default(), standing),
        };
        self.phase != Phase::Resting
    }

    /// Has the next job gather the party and begin another.
    fn seat(&mut self, standing: &Standing) -> Phase {
        let seats = (self.moves * self.strides() * GUEST_BYTES).div_ceil(standing.line_bytes).max(1) as u32;
        let gathering = Phase::Gathering { guests_max: self.guests_max, seats };
        self.plan(standing);
        gathering
    }

    /// Has the next job walk, unless even the `last` yield and the latest updates give no reason to.
    fn set_out(&mut self, last: Yield, standing: &Standing) -> Phase {
        self.last = last;
        if self.guests_max == 0 {
            self.plan(standing);
        }
        if self.guests_max == 0 { Phase::Resting } else { Phase::Walking(0) }
    }

    /// Decides on the length and the size of the next party.
    fn plan(&mut self, standing: &Standing) {
        let (&Standing { layout, grid, gap, line_bytes, is_small, .. }, last) = (standing, self.last);
        let (upset, is_tolerated) = (std::mem::take(&mut self.upset), gap <= grid.pairs / PAIRS_PER_TOLERATED);
        let is_worthwhile = !is_small && (upset > 0 || last.gain > grid.pairs / PAIRS_PER_LEAST_GAIN);
        let wanted = (GUESTS_PER_UPSET * upset).max(GUESTS_PER_GAIN * last.gain);

        let by_room = u64::from(layout.grid.rows.max(layout.grid.columns)) * line_bytes / GUEST_BYTES;
        let by_gap = gap.saturating_mul(gap).div_ceil(grid.pairs / PAIRS_PER_STINT + 1);
        let by_churn = (last.guests_max * (grid.pairs / PAIRS_PER_UNDONE)).checked_div(last.undone);
        let most = by_churn.filter(|_| is_tolerated).unwrap_or(u64::MAX).min(by_room).min(by_gap);

        let is_backlog = !is_tolerated && gap > BACKLOG_JOBS * standing.upset();
        (self.number, self.jobs) = (self.number + 1, if is_backlog { 2 } else { 1 });
        self.guests_max = if is_worthwhile { wanted.min(most) } else { 0 };
    }
}
