//! How hard a job works at improving the matching, and when the grid may rest. Every cell has the same copy of this.
//!
//! Two things are paced, each within its `allowance`.
//!
//! - **Prices** are annealed. Changes to the graph raise the temperature, and each sweep over the vertices lowers it. So a load
//!   is followed by a few dozen sweeps, and a stream pays for sweeps in proportion to its updates.
//! - **The search** follows what it gains. So it widens after a load or a storm, settles in a stream where a further invitation
//!   no longer pays, and dies away when nothing is left to find.
//!
//! Both are cut back as the weight nears the bound, since the last percent costs the most work and the most churn.

use roundhouse_model::{Grid, Op, Update};
use serde::{Deserialize, Serialize};

use crate::allowance::Allowance;
use crate::budget::Quotas;
use crate::prices::{HASHES, Slice};
use crate::store::Sums;
use crate::tally::Tally;
use crate::weight::Weight;

/// The temperature of a graph that is all new. At the first, prices cross their whole range in a few sweeps. But it would
/// blur which edge is the heavier, so the second is for graphs with weights.
const HOT: [f32; 2] = [1.0 / 8.0, 1.0 / 32.0];
/// The lowest, at which prices blur the bound by a percent or two at most. Their two bytes could not resolve a lower one.
const COLD: f32 = 1.0 / 128.0;
/// The share by which one sweep lowers it.
const COOLING: f32 = 0.1;
/// What it rises by when every edge has been replaced. At the lowest, that takes forty sweeps to undo.
const HEATING: f32 = 1.0 / 32.0;
/// Updates leave it no lower than this much of the gap. Prices blur the bound by three times the temperature at worst, so with
/// more, the blur could keep itself up.
const TEMPERATURE_PER_GAP: f32 = 0.25;
/// Work is cut back by the square of the gap between the weight and the bound, once that is under this share of the bound.
const GAP_TOLERATED: f32 = 0.02;
/// The invitations that a gain of one pair's weight earns. This is the rate of exchange between CPU and quality.
const WIDTH_PER_PAIR: f32 = 32.0;
/// Work is so many times cheaper when there are no updates, and so the cores have nothing better to do.
const IDLE_DISCOUNT: f32 = 16.0;
/// The search narrows by one part in this many a job at most, as prices take several jobs to show a gain.
const FADING_JOBS: u64 = 8;
/// The least width, which costs about as much as a job's messages.
const WIDTH_MIN: u64 = 256;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pace {
    width: u64,
    temperature: f32,
    slice: Slice,
    /// The part of a sweep that has been paid for, and was too small to be worth a look at every record.
    credit: f32,
    last_bound: u64,
    /// How many more jobs than one the search has had.
    deepenings: u64,
    is_stalled: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            width: 0,
            temperature: HOT[0],
            slice: Slice::default(),
            credit: 0.0,
            last_bound: 0,
            deepenings: 0,
            is_stalled: false,
        }
    }
}

impl Pace {
    /// The invitations of each level of the search.
    pub fn width(&self) -> u64 {
        self.width.max(WIDTH_MIN)
    }

    /// Whether the next job goes on with the last one's trees, in place of starting new ones.
    pub fn is_deepening(&self) -> bool {
        self.deepenings > 0
    }

    /// Whether the last job had no updates, and its search found little.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn last_bound(&self) -> u64 {
        self.last_bound
    }

    /// What another grid needs to go on at this pace. A width of 0 says that the search has ended.
    pub fn to_update(self, is_unfinished: bool) -> Update {
        let width = if is_unfinished { self.width().try_into().unwrap_or(u32::MAX) } else { 0 };
        Update { op: Op::Progress, ..Update::weighted(self.last_bound, self.temperature.to_bits().into(), width) }
    }

    /// The pace of such an update, and whether the search goes on.
    pub fn from_update(update: &Update) -> (Self, bool) {
        let (temperature, width) = (f32::from_bits(update.dst as u32), update.weight.into());
        (Self { width, temperature, last_bound: update.src, ..Self::default() }, width > 0)
    }

    pub fn temperature<W: Weight>(&self) -> f32 {
        self.temperature.min(HOT[usize::from(W::IS_STORED)])
    }

    pub fn slice(&self) -> Slice {
        self.slice
    }

    /// Notes a job's `totals`, the weight that it has `gained` and its `bound`. Returns whether another would be of use.
    pub fn advance<W: Weight>(&mut self, totals: &Tally, gained: u64, bound: u64, grid: Grid, quotas: Quotas) -> bool {
        let (Sums { pairs, edges, .. }, is_idle) = (totals.sums, totals.updates == 0);
        let in_pairs = |weight: u64| weight as f32 / pairs.weight.max(1) as f32 * pairs.count as f32;
        let allowance = Allowance::after(totals, in_pairs(gained), grid, quotas);
        let fall = std::mem::replace(&mut self.last_bound, bound).saturating_sub(bound);
        let gap = (bound - pairs.weight) as f32 / bound.max(1) as f32;
        let (missing, urgency) = (gap * pairs.count as f32, gap / GAP_TOLERATED);

        let progress = if is_idle { IDLE_DISCOUNT * in_pairs(gained + fall) } else { in_pairs(gained) };
        let earned = (progress * WIDTH_PER_PAIR) as u64;
        // With no updates, pairs may change only for a gain, so a long path cannot be walked in pieces. It must be found whole.
        self.is_stalled = is_idle && earned < self.width();
        let may_deepen = self.width * (self.deepenings + 2) <= allowance.width.max(WIDTH_MIN * FADING_JOBS);
        self.deepenings = if self.is_stalled && may_deepen { (self.deepenings + 1) % FADING_JOBS } else { 0 };
        let useful = (missing * if is_idle { IDLE_DISCOUNT } else { urgency }) as u64;
        let most = useful.min(allowance.width).max(WIDTH_MIN);
        self.width = earned.max(self.width - self.width.div_ceil(FADING_JOBS)).min(most);

        if !is_idle {
            // Updates make prices stale. And few of them can do much, as to a great fleet's capacity, which the gap then shows.
            let turnover = totals.updates as f32 / edges.count.max(1) as f32;
            self.temperature = (self.temperature + turnover * HEATING).max(gap * TEMPERATURE_PER_GAP);
            self.temperature = self.temperature::<W>();
        }
        let share = if is_idle { 1.0 } else { (urgency * urgency).min(1.0) };
        let is_cooling = self.cool(allowance.sweep * share, allowance.sweep);
        !is_idle || gained > 0 || self.width > WIDTH_MIN / FADING_JOBS || (is_cooling && urgency * IDLE_DISCOUNT > 1.0)
    }

    /// Chooses the next job's slice, now that so much more of a sweep is `paid` for, if a job may do the `most`.
    ///
    /// Returns whether the prices have yet to cool.
    fn cool(&mut self, paid: f32, most: f32) -> bool {
        let wanted = (1.0 - COLD / self.temperature) / COOLING;
        self.credit = (self.credit + paid).min(most).min(wanted);
        let sweep = if self.credit >= most / 4.0 { std::mem::take(&mut self.credit) } else { 0.0 };
        self.temperature = (self.temperature * (1.0 - COOLING * sweep)).max(COLD);
        self.slice =
            Slice { start: self.slice.start.wrapping_add(self.slice.len as u16), len: (sweep * HASHES as f32) as u32 };
        wanted >= most / 4.0
    }
}
