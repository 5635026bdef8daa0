//! What a vertex's edges in one cell are worth. This is the inner loop of `prices`, and much of a cell's time.
//!
//! The other ends' prices are first gathered side by side. The arithmetic then takes four edges at a time, in a form that
//! compiles to vector instructions. Each lane has a sum of its own, so the result does not depend on whether it does.

use std::array::from_fn;

use crate::gauge::cost_at;
use crate::layout::Side;
use crate::messages::Quote;
use crate::money::{Money, PARTS, exp2, log2};
use crate::store::{Flag, Link, RUN_LEN_MAX, Slot, Store};
use crate::weight::Weight;

/// What an end that is out of the problem offers.
pub const NO_OFFER: f32 = -1e20;

const LANES: usize = 4;
type Lanes<T> = [T; LANES];
/// In place of the price of an end that is out of the problem, or of a lane that has no edge.
const NO_PRICE: u32 = u32::MAX;

/// Scratch space for one run of links.
pub struct Quoter {
    weights: [f32; RUN_LEN_MAX + LANES],
    prices: [u32; RUN_LEN_MAX + LANES],
    len: usize,
}

impl Quoter {
    pub fn new() -> Self {
        Self { weights: [0.0; _], prices: [0; _], len: 0 }
    }

    /// The quote of one vertex, at the prices of its edges' other ends.
    #[inline]
    pub fn quote<W: Weight>(&mut self, store: &Store<W>, side: Side, slot: Slot) -> Quote {
        let near = &store.sides[side];
        let (own, runs) = (near.record(slot), near.adjacency.runs(slot));
        let (mut best, mut needed, mut pair_cost, mut run_count) = ([NO_OFFER; LANES], 0, 0, 0);
        for run in runs.clone() {
            let (run_needs, run_cost) = self.gather(store, side, own.price(), run);
            (needed, pair_cost, run_count) = (run_needs.max(needed), run_cost.max(pair_cost), run_count + 1);
            best = self.offers().fold(best, |best, (offers, _)| from_fn(|at| greater(offers[at], best[at])));
        }
        let best = greater(greater(best[0], best[1]), greater(best[2], best[3]));
        let quote = Quote { id: near.ids.id(slot), needed: Money::at_least(needed), pair_cost, ..Quote::default() };
        if best == NO_OFFER {
            return quote;
        }
        // Fractions are added up as they would be at the best offer, so that none overflows. But a fleet's price is far below
        // that, and with mixed weights the sum is exact only where it is taken.
        let from = if own.is(Flag::Fleet) { best.min(own.price().amount()) } else { best };
        let mut sums = [[0.0; LANES]; 2];
        for run in runs {
            if run_count > 1 {
                self.gather(store, side, own.price(), run);
            }
            self.add_fractions(from, 1.0 / store.temperature, &mut sums);
        }
        let [sum, weighted_sum] = sums.map(|lanes| (lanes[0] + lanes[1]) + (lanes[2] + lanes[3]));
        let halving = Money::at_least((store.temperature * PARTS as f32 * weighted_sum / sum) as i64 as u64);
        Quote { price: from + halving.amount() * log2(sum), halving, ..quote }
    }

    /// Takes a `run` of a vertex's links. Returns the parts that a load needs to cover them, and the cost of the dearest pair.
    #[inline(always)]
    fn gather<W: Weight>(&mut self, store: &Store<W>, side: Side, own_price: Money, run: &[Link<W>]) -> (u64, u8) {
        let (far, mut needed, mut pair_cost) = (&store.sides[side.other()], 0, 0);
        for ((link, weight), price) in run.iter().zip(&mut self.weights).zip(&mut self.prices) {
            let other = far.record(link.neighbour());
            *weight = link.weight() as f32;
            *price = u32::from(other.price().0) | (NO_PRICE * u32::from(other.is(Flag::Booked)));
            if side == Side::Left {
                needed = needed.max((u64::from(link.weight()) * PARTS).saturating_sub(other.local_dual().parts()));
            }
            if link.is_paired() && !other.is(Flag::Booked) {
                pair_cost = pair_cost.max(cost_at(store, own_price.amount() + other.price().amount(), link.weight()));
            }
        }
        self.len = run.len();
        self.weights[self.len..][..LANES].fill(1.0);
        self.prices[self.len..][..LANES].fill(NO_PRICE);
        (needed, pair_cost)
    }

    /// What each gathered edge would leave for this end, and its weight.
    #[inline(always)]
    fn offers(&self) -> impl Iterator<Item = (Lanes<f32>, Lanes<f32>)> {
        let chunks = self.weights.as_chunks().0.iter().zip(self.prices.as_chunks::<LANES>().0);
        chunks.take(self.len.div_ceil(LANES)).map(|(&weights, prices): (&Lanes<f32>, _)| {
            let offers: Lanes<f32> = from_fn(|at| weights[at] - Money(prices[at] as u16).amount());
            (from_fn(|at| if prices[at] == NO_PRICE { NO_OFFER } else { offers[at] }), weights)
        })
    }

    /// Adds up the fractions that the gathered edges carry at the price `from`: as they are, and times their weights.
    #[inline(never)]
    fn add_fractions(&self, from: f32, steepness: f32, [sum, weighted_sum]: &mut [Lanes<f32>; 2]) {
        for (offers, weights) in self.offers() {
            let fractions: Lanes<f32> = from_fn(|at| exp2((offers[at] - from) * (steepness / weights[at])));
            *sum = from_fn(|at| sum[at] + fractions[at]);
            *weighted_sum = from_fn(|at| weighted_sum[at] + fractions[at] * weights[at]);
        }
    }
}

/// Unlike `f32::max`, this is one instruction.
#[inline(always)]
fn greater(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}
