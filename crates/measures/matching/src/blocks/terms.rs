//! The rules of one cycle, which every cell works out alike. journal/blocks.md says what each figure was tried against.

use roundhouse_model::{CellId, Coin, FormatVersion};

use super::course::Course;
use crate::Matching;
use crate::layout::Side;
use crate::solver::UNIT;
use crate::store::Sum;

/// An edge or a pair may miss the rules by so many hundredths of the scale, which is the mean weight or cost of a pair.
const TOLERANCE: i64 = 2;
/// A price may at first fall so far below what the edges outside its block would leave its vertex.
const SLACK: i64 = 8;
/// Edges that differ by less are about as good.
const GRAIN: i64 = 3;
/// With costs, a load stops searching at so many times the scale. Prices would never get to the end of a huge unmatched cost.
const RANGE: i64 = 8;
/// The cells of a line together send a block at least so many edges of a vertex, and rank so many that leave it.
const INNER_EDGES: u64 = 10;
const OUTER_EDGES: u64 = 6;
/// Of the latter they wish for so many tenths, while blocks have room.
const WISHED_TENTHS: u64 = 25;
/// A graph rests after so many cycles without updates or progress.
const RESTING_CYCLES: u32 = 24;
/// Before this format, a job must come to what release 0.4.0 does. So it turns orderly only after so many idle cycles that
/// the release would never end it.
const ORDERLY_SOON: FormatVersion = FormatVersion(18);
const STUCK_CYCLES: u32 = 1024;

/// How far a job has gone in order to prove its result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resort {
    #[default]
    None,
    /// Prices may move by as much as the heaviest edge weighs, and the switch cost is halved in each cycle.
    Stalled,
    /// There is no switch cost, and the job may undo any pair that it has made.
    Thawed,
    /// Each price is the weight of its vertex's lightest pair.
    Safe,
    /// The same, and carriers go to a block before their loads. Otherwise loads can take all room, and no carrier gets its price.
    Orderly,
}

impl Resort {
    /// That after so many cycles without progress. In the last `unpriced_cycles` the bound of the prices has made none either.
    pub fn after(idle_cycles: u32, unpriced_cycles: u32) -> Self {
        let is_stuck = idle_cycles.min(unpriced_cycles) >= STUCK_CYCLES;
        match idle_cycles {
            0..2 => Self::None,
            2..10 => Self::Stalled,
            10..16 => Self::Thawed,
            24.. if is_stuck || FormatVersion::in_use() >= ORDERLY_SOON => Self::Orderly,
            _ => Self::Safe,
        }
    }
}

/// The weight from which costs are counted, or 0, and the mean weight or cost of a `sample` of pairs, in [`UNIT`]s.
///
/// Weights that all lie just under the `heaviest` are costs too, as far as the switch cost lets their differences matter.
pub fn scale_of(sample: Sum, unmatched_cost: Option<u32>, heaviest: u32, switch_cost: i64) -> (u32, i64) {
    let mean = (u128::from(sample.weight) * UNIT as u128 / u128::from(sample.count.max(1))) as i64;
    let cost = |top: u32| i64::from(top) * UNIT - mean;
    match (unmatched_cost, cost(heaviest).max(switch_cost)) {
        (Some(top), _) => (top, cost(top).max(UNIT)),
        (None, scale) if scale > 0 && scale * 2 * RANGE < mean && heaviest > 1 => (heaviest, scale.max(UNIT)),
        _ => (0, mean.max(UNIT)),
    }
}

/// All amounts are in [`UNIT`]s.
#[derive(Clone, Debug, Default)]
pub struct Terms {
    pub cycle: u32,
    pub salt: u32,
    pub switch_cost: i64,
    /// For how many cycles the job has gone on without a result that it could publish.
    pub urgency: u32,
    pub resort: Resort,
    /// Whether the searches have been given up, so that only bids are left.
    pub is_closing: bool,
    /// How many vertices a block may have.
    pub block_vertices: u32,
    /// The least price of each side.
    pub base: [i64; 2],
    pub grain: i64,
    /// The first slack of a vertex.
    pub near: i64,
    tolerance: i64,
    slack_max: i64,
    inner_edges: u64,
    open_count: u16,
    /// Sixteen times the demand for blocks, over all their room.
    pressure: u64,
}

impl Terms {
    pub fn new(measure: &Matching, course: &Course, working_bytes: u64, urgency: u32, resort: Resort) -> Self {
        let (block_vertices, scale) = (super::block_vertices(working_bytes), course.scale);
        let hundredths = |count: i64| (scale * count / 100).max(1);
        let is_stalled = resort >= Resort::Stalled;
        let top = if is_stalled { 0 } else { i64::from(course.top) * UNIT };
        let room = u64::from(block_vertices) * measure.setup.grid.cell_count() as u64;
        // A graph that one block can hold with all its edges is solved to the end.
        let is_small = course.items <= u64::from(block_vertices);
        Self {
            cycle: course.cycle,
            salt: Coin::new(measure.setup.seed).toss(course.cycle.into()) as u32,
            switch_cost: course.switch_cost,
            urgency,
            resort,
            is_closing: course.patience.idle_cycles >= RESTING_CYCLES && urgency == 0,
            block_vertices,
            base: [(top - RANGE * scale).max(0), 0],
            grain: hundredths(GRAIN),
            near: hundredths(SLACK),
            tolerance: if is_small || resort >= Resort::Safe { 0 } else { hundredths(TOLERANCE) },
            slack_max: 2 * scale.max(if is_stalled { i64::from(course.heaviest) * UNIT / 4 } else { 0 }),
            inner_edges: (2 * u64::from(block_vertices) / course.block_slots.max(1)).clamp(INNER_EDGES, 256),
            open_count: course.open_count.max(1),
            pressure: (16 * course.demand / room).min(255),
        }
    }

    pub fn is_safe(&self) -> bool {
        self.resort >= Resort::Safe
    }

    /// Whether far more vertices want a block than all have room for.
    pub fn is_swamped(&self) -> bool {
        self.pressure >= 24
    }

    /// How many cycles ago another one was.
    pub fn age(&self, cycle: u32) -> u32 {
        self.cycle.wrapping_sub(cycle)
    }

    /// By how much an edge of this weight may miss the rules.
    #[inline]
    pub fn tolerance(&self, weight: u32) -> i64 {
        self.tolerance.min(i64::from(weight) * UNIT / 4)
    }

    /// By how much the `prices` of a pair's ends are wrong for its `weight`, if that matters.
    #[inline]
    pub fn overcharge(&self, [load, carrier]: [i64; 2], weight: u32) -> Option<i64> {
        let value = i64::from(weight) * UNIT;
        let excess = match self.is_safe() {
            true => (load - value).abs().max(carrier - value),
            false => load + carrier - value - self.switch_cost,
        };
        (excess > self.tolerance(weight)).then_some(excess)
    }

    pub fn is_worth_posting(&self, side: Side, old: i64, new: i64) -> bool {
        old != new && (new == self.base[side] || (old - new).abs() > (self.tolerance / 4).min(old.max(new) / 32))
    }

    /// How far a price may fall below what the edges outside its block would leave a vertex with so many `spare` places.
    pub fn slack(&self, strain: u8, spare: u32) -> i64 {
        let doublings = (u32::from(strain) + spare.max(1).ilog2() / 2).saturating_add(self.urgency.saturating_mul(4));
        let most = self.slack_max << strain.saturating_sub(5).min(18);
        if self.is_safe() {
            i64::MAX / 2
        } else {
            (self.near << doublings.min(self.near.leading_zeros() - 2)).min(most)
        }
    }

    /// By how much less than its price a load's bid may leave it.
    pub fn bid_slack(&self) -> i64 {
        let takes_any = self.is_closing || self.urgency >= 3;
        if takes_any { i64::MAX / 2 } else { self.slack(0, 0).max(self.near * (16 + self.pressure as i64) / 16) }
    }

    /// An edge within a block is sent there if it is no further than this from being wanted.
    pub fn margin(&self) -> i64 {
        (self.near * 3 / 2) << self.urgency.saturating_mul(4).min(6)
    }

    /// How many edges of a vertex with so many `spare` places each cell of its line sends to its block, and how many others it ranks.
    #[inline]
    pub fn list_lens(&self, spare: u64, line_len: u64) -> [usize; 2] {
        let more = (2 * spare.saturating_sub(1)).min(u64::from(self.block_vertices) / 8);
        [self.inner_edges, OUTER_EDGES].map(|count| (count + more).div_ceil(line_len) as usize)
    }

    /// Whether the lot falls on an `edge`, which is one of so many that a line has `ranked` for a vertex with `spare` places.
    pub fn draws(&self, edge: u32, ranked: u64, spare: u64) -> bool {
        let dice = u64::from((edge ^ self.salt).wrapping_mul(0x9e37_79b9) >> 16);
        (dice * 10 * ranked) >> 16 < WISHED_TENTHS * (1 + spare.saturating_sub(1) / 2) * 8 / (8 + self.pressure.min(4))
    }

    /// The block for new business with a vertex.
    pub fn block_for(&self, id: u64) -> CellId {
        CellId(Coin::new((self.cycle / 8).into()).below(id, self.open_count.into()) as u16)
    }

    pub fn is_open(&self, block: CellId) -> bool {
        block.0 < self.open_count
    }

    /// Of two blocks that want a vertex, that with the lower rank gets it.
    pub fn rank(&self, block: CellId) -> (bool, u64) {
        (!self.is_open(block), Coin::new((self.cycle / 2).into()).with(0).toss(block.0.into()))
    }
}
