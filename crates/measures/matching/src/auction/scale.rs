//! What an edge is worth to the auction, when all good edges weigh nearly the same.
//!
//! Who minimises a cost loads a constant less the cost. A step of a 32nd of such a weight would swamp the costs. With a step that suits
//! them, a price would take millions of steps to reach the weight, which it must where loads are too many. So the auction shrinks the
//! part that the weights have in common. The bound is stretched by as much, which keeps it true.

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::Tariff;
use serde::{Deserialize, Serialize};

use super::calls::Agenda;
use super::market::{BUSY, Market};
use super::rules::UNIT;
use super::totals::Totals;
use crate::layout::Side;
use crate::money::Money;
use crate::store::Flag;
use crate::weight::Weight;

/// Weights keep their differences down to so many mean costs under the top. All that lies below shrinks to twice as much, so the
/// stretched bound is too high by half at most.
const RANGE_COSTS: u64 = 5;

/// Every cell has the same. The default takes weights as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Pod, Zeroable)]
#[repr(C)]
pub struct Scale {
    /// The greatest weight, when the scale was chosen.
    top: u32,
    /// By how much the mean pair then weighed less.
    cost: u32,
    /// The part of a weight up to `floor` counts `slope` / 2^32 times.
    floor: u32,
    slope: u32,
}

impl Scale {
    /// The scale for a graph that has these `totals`, unless this one will still do. If it `has_costs`, its steps always follow them.
    pub fn successor(self, totals: &Totals, has_costs: bool) -> Option<Self> {
        let (sums, top) = (totals.sums, totals.heaviest);
        let typical = if sums.pairs.count > 0 { sums.pairs } else { sums.edges };
        let cost = (top - typical.weight.checked_div(typical.count)?.min(top)).max(1);
        let (old_cost, are_equal) = (u64::from(self.cost), sums.edges.weight == top.wrapping_mul(sums.edges.count));
        if (old_cost * 3 / 4..=old_cost * 2).contains(&cost) && top <= u64::from(self.top) + old_cost {
            return None;
        }
        let floor = top.saturating_sub(RANGE_COSTS * cost);
        let scale = match top > 16 * cost && !are_equal {
            true => Self {
                top: top as u32,
                cost: cost as u32,
                floor: floor as u32,
                slope: ((2 * RANGE_COSTS * cost) << 32).div_ceil(floor) as u32,
            },
            false if has_costs && !are_equal => Self { top: top as u32, cost: cost as u32, ..Self::default() },
            false => Self::default(),
        };
        (scale != self).then_some(scale)
    }

    /// Whether it makes the number of pairs count for less than it does.
    pub fn is_shrunk(self) -> bool {
        self.floor > 0
    }

    /// What an edge of `weight` is worth at a price of zero.
    #[inline]
    pub fn value(self, weight: u32) -> u64 {
        let common = weight.min(self.floor);
        (u64::from(common) * u64::from(self.slope)).div_ceil((1 << 32) / UNIT) + u64::from(weight - common) * UNIT
    }

    /// The most that edges can weigh whose values add up to `value`.
    pub fn weight_max(self, value: u128) -> u64 {
        let stretched = if self.floor == 0 { value } else { value.saturating_mul(1 << 32) / u128::from(self.slope) };
        u64::try_from(stretched / u128::from(UNIT)).unwrap_or(u64::MAX)
    }

    /// The same for single prices, if no edge weighs more than `most`.
    pub fn tariff(self, most: u32) -> Tariff {
        match self.floor {
            0 => Tariff::of_parts(UNIT as u32, most),
            _ => Tariff { times: ((1 << 32) / UNIT) as u32, ..Tariff::of_parts(self.slope, most) },
        }
    }

    /// The least by which an eviction over an edge of `weight` raises the price.
    #[inline]
    pub fn step(self, weight: u32) -> u64 {
        match self.cost {
            // Among equal weights, prices are all that tells a search where to go, so they have more levels.
            0 if weight == 1 => UNIT / 48,
            0 => u64::from(weight) * UNIT * crate::knob::k('S', 32) / 1024,
            cost => (u64::from(cost) * UNIT / 24).min(self.value(weight) / 32).max(1),
        }
    }

    /// What an edge of `weight` must be worth beyond its rivals, for a pair to be undone at this `switch_cost`.
    #[inline]
    pub fn toll(self, weight: u32, switch_cost: u32) -> u64 {
        match switch_cost {
            0 => 0,
            // A gain of just the switch cost is enough.
            _ if self.floor == 0 => u64::from(switch_cost) * UNIT - UNIT / 2,
            _ => (self.value(weight) - self.value(weight.saturating_sub(switch_cost))).saturating_sub(UNIT / 2),
        }
    }

    /// A `price` of this scale in a `new` one. It keeps its distance from zero, or from the greatest value if that is nearer.
    pub fn convert(self, price: u64, new: Self) -> u64 {
        let [old_top, new_top] = [self, new].map(|scale| scale.value(self.top.max(new.top)));
        // Far from both ends, a price says no more than which is nearer.
        let distance = |from: u64| if from > 64 * new_top { 0 } else { from.min(new_top / 2) };
        match price <= old_top / 2 {
            _ if self == new => price,
            true => distance(price),
            false => new_top - distance(old_top.saturating_sub(price)),
        }
    }
}

/// How much larger than the scale's own the steps are.
///
/// Where loads are too many, they evict each other until the prices have risen by a whole weight: dozens of steps, or hundreds on a fine scale.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Heat {
    /// In quarters of a doubling, now and at the most since it was last zero.
    quarters: u32,
    peak: u32,
    /// Whether carriers are scarce, and whether they were a job ago.
    is_short: [bool; 2],
}

impl Heat {
    pub fn doublings(self) -> u32 {
        self.quarters / 4
    }

    /// Whether the steps have just become fine again, so that the pairs which coarse ones chose should be looked at.
    pub fn has_cooled(self) -> bool {
        self.quarters == 0 && self.peak >= 12
    }

    /// Whether carriers have just ceased to be scarce. Their prices are then far too high, and would take hundreds of steps to fall.
    pub fn has_glut(self) -> bool {
        self.is_short == [false, true]
    }

    /// How far it may rise after a job with these `totals`, whose pairs weighed `old_weight` before.
    ///
    /// The default scale's steps are coarse already. They grow only while pairs are undone far faster than weight is gained or edges change.
    /// A rest keeps the fine ones, as it has time, and readers see only its gains.
    fn quarters_max<W: Weight>(totals: &Totals, old_weight: u64) -> u32 {
        let (pairs, undone) = (totals.sums.pairs, u128::from(totals.counts.undone));
        let undoes_over = |part: u128, whole: u64| undone * u128::from(whole) > part * u128::from(pairs.count);
        let is_in_vain = totals.counts.updates > 0
            && undoes_over(10 * u128::from(pairs.weight.saturating_sub(old_weight)), pairs.weight)
            && undoes_over(3 * u128::from(totals.counts.updates), totals.items());
        match totals.scale == Scale::default() {
            false if undoes_over(1, 100) => 19,
            true if is_in_vain && W::IS_STORED && undoes_over(1, 50) => 11,
            true if is_in_vain && undoes_over(1, 300) => 7,
            _ => 0,
        }
    }

    /// It goes by a quarter towards what the job calls for.
    pub fn after<W: Weight>(self, totals: &Totals, old_weight: u64) -> Self {
        let quarters =
            Self::quarters_max::<W>(totals, old_weight).clamp(self.quarters.saturating_sub(1), self.quarters + 1);
        let [loads, carriers] = totals.duals.map(|it| it.room);
        let is_short =
            totals.scale != Scale::default() && carriers < loads + if self.is_short[0] { loads / 32 } else { 0 };
        Self {
            quarters,
            is_short: [is_short, self.is_short[0]],
            peak: if self.quarters == 0 { quarters } else { self.peak.max(quarters) },
        }
    }

    pub fn is_over(self) -> bool {
        self.peak == 0
    }
}

impl<W: Weight> Market<W> {
    /// Goes over to another scale, as every cell does in the same step, and has every vertex look round again.
    ///
    /// If the graph [`has_glut`](Heat::has_glut), all prices begin again from zero. The pairs stay.
    pub fn rescale(&mut self, new: Scale, has_glut: bool, agenda: &mut Agenda<W>) {
        let old = std::mem::replace(&mut self.method.scale, new);
        let convert = |price| if has_glut { 0 } else { old.convert(price, new) };
        for side in Side::BOTH {
            for notice in &mut agenda.notices[side] {
                (notice.price, notice.margin) = (convert(notice.price.get()).into(), Money::ZERO);
            }
            for slot in 0..self.sides[side].ids.slots() {
                // A claimed load has its owner in these bytes.
                if side == Side::Left && self.sides[side].record(slot).is(Flag::Booked) {
                    continue;
                }
                self.sides[side].edit(slot, |record| {
                    record.set_ask(convert(record.ask()));
                    record.raise = Money::ZERO;
                });
                if side == Side::Left && self.margin(slot) != BUSY {
                    self.set_margin(slot, 0);
                }
            }
        }
        self.review_loads(true);
        self.call_all();
    }
}
