//! How far the [walks](super::walks) go, how many pairs they may visit, and when they are gathered.
//!
//! A party makes two strides in each of its jobs, and the job after gathers it while the next sets out. One job is enough
//! for what a stream breaks, and finds the paths that undo the fewest pairs. A *backlog*, left by a load or a storm or by
//! a graph whose paths are long, gets two or three. A party's size follows the updates and what the last one gained, so
//! the search grows while it pays and fades when it does not.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use super::Standing;
use super::walks::Stride;
use crate::Matching;
use crate::gather::{Extra, Seating};
use crate::records::Sampled;
use crate::word::Word;

/// What a guest takes of a solver: its pair, the edge that leads to it and about one onward.
const GUEST_BYTES: u64 = 3 * Sampled::BYTES as u64;
/// A party gets at least this many guests for each pair that the updates put at stake.
const GUESTS_PER_UPSET: u64 = 2;
/// Or this many for each pair that the last one gained, and twice as many while much is missing.
const GUESTS_PER_GAIN: u64 = 32;
/// But if one pair in this many may be missing, a job allows one guest for each of those. That grows as the square.
///
/// The last percent costs the most work and the most churn, so within what is tolerated it shrinks as the cube.
const PAIRS_PER_STINT: u64 = 200;
/// The allowance is this many times as large for a backlog.
const BACKLOG_STINTS: u64 = 2;
/// While little is missing, parties should undo one pair in this many a job at most.
const PAIRS_PER_UNDONE: u64 = 220;
/// Its parties walk for a third job once the last one's paths undid so many pairs each.
const LONG_PATH_PAIRS: u64 = 6;
/// While little is missing, a job allows no more guests than this for each pair that it puts at stake, or so many in all.
///
/// So a stream's cost follows its updates, and not what a load happened to leave.
const GUESTS_PER_UPSET_MAX: u64 = 6;
const GUESTS_PER_JOB: u64 = 2048;
/// Walks meet as the square of their number. So while little is missing, small jobs save up for a party: for so many
/// jobs, or as long as under one pair in this many would be waiting to be mended.
const SAVING_JOBS_MAX: u64 = 12;
const PAIRS_PER_WAITING: u64 = 100;
/// Without updates, parties stop once they gain less than one pair in this many.
const PAIRS_PER_LEAST_GAIN: u64 = 2000;

/// One party.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Party {
    number: u64,
    guests_max: u64,
    /// How many solvers it goes to.
    seats: u32,
    /// For how many jobs it walks, and for how many it has.
    jobs: u64,
    walked: u64,
}

impl Party {
    /// The seating of the pass that gathers it. Its coin tags the guests, and so seats the roots with them.
    pub fn seating(&self, measure: &Matching) -> Seating {
        let (extra, coin) = (Extra::Party(self.seats), self.coin(measure));
        Seating::new(&measure.layout, coin, extra).with_coin(coin)
    }

    /// The stride that this `step` of the job belongs to, if any.
    pub fn stride(&self, measure: &Matching, step: u32, is_priced: bool, luck: Coin) -> Option<Stride> {
        let number = 2 * self.walked + u64::from(step / 2);
        // Each stride has two sides' moves, and the meetings take about as many as one more stride.
        let shares = (4 * self.jobs + 2) * measure.layout.grid.cell_count() as u64;
        (step < 4 && self.walked < self.jobs).then(|| Stride {
            number,
            width: self.guests_max.div_ceil(shares) as usize,
            is_wide: number == 1 && self.jobs == 1,
            is_priced,
            chooser: self.seating(measure).chooser,
            seats: self.seats,
            tags: self.coin(measure),
            luck,
        })
    }

    fn coin(&self, measure: &Matching) -> Coin {
        measure.party_coin(self.number)
    }
}

/// How many guests a party could have, and how many pairs it gained and undid.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Yield {
    guests_max: u64,
    gain: u64,
    undone: u64,
}

/// What has come together since the last party was planned.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Savings {
    jobs: u64,
    /// The pairs that the updates have put at stake.
    upset: u64,
    /// The guests that the gap has allowed.
    guests: u64,
}

/// What all cells know alike about the walks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Parties {
    /// The party that walks in the next job, or has walked and waits for the solvers.
    pub walking: Option<Party>,
    /// Whether it must stand still in that job, as a harvest would leave its strides no room.
    is_paused: bool,
    /// The one that the next job gathers.
    pub gathered: Option<Party>,
    planned: u64,
    savings: Savings,
    /// That of the last one to be gathered.
    last: Yield,
}

impl Parties {
    /// The party that makes strides in this job.
    pub fn striding(&self) -> Option<Party> {
        self.walking.filter(|_| !self.is_paused)
    }

    /// Whether no party is under way, and the next job only adds to the savings for one.
    pub fn is_saving(&self) -> bool {
        self.savings.jobs > 0 && self.walking.is_none() && self.gathered.is_none()
    }

    /// Moves on at the end of a job, and says whether there is work for another.
    ///
    /// A party `must_wait` while a forest has the solvers. What one gains says little while prices are being learnt.
    pub fn advance(&mut self, standing: &Standing, must_wait: bool, is_learning: bool) -> bool {
        let (grid, upset) = (standing.grid, standing.upset());
        self.savings.jobs += 1;
        self.savings.upset += upset;
        self.savings.guests += allowance(standing);
        if let Some(Party { guests_max, .. }) = self.gathered.take() {
            self.last = Yield { guests_max, gain: grid.flipped, undone: grid.undone };
        }
        self.gathered = self.walking.take_if(|party| {
            party.walked += u64::from(!self.is_paused);
            party.walked >= party.jobs && !must_wait
        });
        self.is_paused = must_wait;
        let is_little = standing.is_tolerated() && self.savings.upset + upset < grid.pairs / PAIRS_PER_WAITING;
        let is_saving = upset > 0 && self.savings.jobs < SAVING_JOBS_MAX && is_little;
        if self.walking.is_none() && !is_saving {
            self.walking = self.plan(standing, is_learning);
        }
        is_saving || self.walking.is_some() || self.gathered.is_some()
    }

    /// Spends the savings on a party, unless even the last yield and the latest updates give no reason to.
    fn plan(&mut self, standing: &Standing, is_learning: bool) -> Option<Party> {
        let &Standing { layout, grid, line_bytes, is_small, .. } = standing;
        let (savings, last) = (std::mem::take(&mut self.savings), self.last);
        let (is_tolerated, is_backlog) = (standing.is_tolerated(), standing.is_backlog());

        let by_room = u64::from(layout.grid.rows.max(layout.grid.columns)) * line_bytes / GUEST_BYTES;
        let by_gap = savings.guests * if is_backlog { BACKLOG_STINTS } else { 1 };
        let by_churn = (last.guests_max * savings.jobs * (grid.pairs / PAIRS_PER_UNDONE)).checked_div(last.undone);
        let most = by_churn.filter(|_| is_tolerated).unwrap_or(u64::MAX).min(by_room).min(by_gap);

        let wanted = (GUESTS_PER_UPSET * savings.upset).max((GUESTS_PER_GAIN * last.gain) << u32::from(!is_tolerated));
        let is_worthwhile = savings.upset > 0 || last.gain > grid.pairs / PAIRS_PER_LEAST_GAIN;
        let guests_max = if is_learning { most } else { wanted.min(most) };
        let jobs = if is_backlog { 2 + u64::from(last.undone > LONG_PATH_PAIRS * last.gain) } else { 1 };
        self.planned += 1;
        (!is_small && (is_worthwhile || is_learning) && guests_max > 0).then(|| {
            let seats = (guests_max * GUEST_BYTES).div_ceil(line_bytes) as u32;
            Party { number: self.planned, guests_max, seats, jobs, walked: 0 }
        })
    }
}

/// How many guests one job adds to the savings.
fn allowance(standing: &Standing) -> u64 {
    let (gap, tolerated) = (standing.gap, standing.tolerated());
    let stint = gap.saturating_mul(gap).div_ceil(standing.grid.pairs / PAIRS_PER_STINT + 1);
    match standing.upset() {
        _ if gap >= tolerated => stint,
        0 => (stint * gap).div_ceil(tolerated),
        upset => (stint * gap).div_ceil(tolerated).min(GUESTS_PER_JOB.max(GUESTS_PER_UPSET_MAX * upset)),
    }
}
