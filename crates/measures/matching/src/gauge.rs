//! How promising an edge is, and lists of the most promising.

use std::collections::BinaryHeap;

use roundhouse_model::Coin;

use crate::audit;
use crate::money::log2;
use crate::prices::TEMPERATURE;
use crate::store::{Slot, Store};
use crate::weight::Weight;

/// A cost is the negative logarithm of the fraction of a pair that an edge carries, in so many steps for each halving.
pub const STEPS: i32 = 4;
/// The cost of an edge that carries a whole pair. Lower ones are for edges that are worth more than their ends' prices.
pub const TIGHT: i32 = 32;

/// How many of its best edges a vertex offers, over all the cells of its line. In a random graph, so many a vertex
/// lose under a thousandth of the best matching.
pub const CHOICES: usize = 7;

/// Judges edges by the prices, or in an audit by the weights of the pairs.
#[derive(Clone, Copy)]
pub struct Gauge {
    pub is_audit: bool,
    pub coin: Coin,
}

impl Gauge {
    /// The cost of an edge that is no pair. In an audit, only edges that would gain by themselves have one.
    ///
    /// It has Gumbel noise, so the `k` cheapest edges are a sample of `k` in proportion to their fractions.
    #[inline]
    pub fn cost<W: Weight>(self, store: &Store<W>, slots: [Slot; 2], weight: u32) -> Option<u8> {
        let cost = match self.is_audit {
            true => TIGHT + ((32.0 - log2(audit::gain(store, slots, weight)? as f32)) * STEPS as f32) as i32,
            false => plain_cost(store, slots, weight).into(),
        };
        Some((cost + noise(self.coin.toss(pack(0, slots)))).clamp(0, 255) as u8)
    }
}

/// The cost of an edge by the prices, with no noise.
#[inline]
pub fn plain_cost<W: Weight>(store: &Store<W>, slots: [Slot; 2], weight: u32) -> u8 {
    let [load, carrier] = store.records(slots).map(|record| record.price().amount());
    cost_at(load + carrier, weight)
}

/// The same, for an edge whose ends' prices add up to `prices`.
#[inline]
pub fn cost_at(prices: f32, weight: u32) -> u8 {
    (TIGHT as f32 + (prices / weight as f32 - 1.0) * (STEPS as f32 / TEMPERATURE)) as u8
}

/// The logarithm of an exponentially distributed number, in steps.
#[inline]
pub fn noise(luck: u64) -> i32 {
    const QUANTILES: [i8; 32] = [
        -24, -18, -15, -12, -11, -10, -9, -8, -7, -6, -5, -5, -4, -3, -3, -2, -2, -1, -1, 0, 0, 1, 1, 2, 2, 3, 3, 4, 5,
        5, 6, 8,
    ];
    QUANTILES[luck as usize % QUANTILES.len()].into()
}

/// An edge and its rank in one number, which orders by the rank.
#[inline]
pub fn pack(rank: u16, [load, carrier]: [Slot; 2]) -> u64 {
    (u64::from(rank) << 48) | (u64::from(load) << 24) | u64::from(carrier)
}

#[inline]
pub fn unpack(packed: u64) -> [Slot; 2] {
    [packed >> 24, packed].map(|bits| bits as Slot & ((1 << 24) - 1))
}

/// The least few of the items that it is offered.
pub struct Shortlist<T> {
    items: BinaryHeap<T>,
    most: usize,
}

impl<T: Ord + Copy> Shortlist<T> {
    pub fn new(most: usize) -> Self {
        Self { items: BinaryHeap::new(), most }
    }

    pub fn most(&self) -> usize {
        self.most
    }

    /// Sets how many it keeps. It must be empty.
    #[inline]
    pub fn keep(&mut self, most: usize) {
        self.most = most;
    }

    #[inline]
    pub fn would_keep(&self, item: T) -> bool {
        self.items.len() < self.most || self.items.peek().is_some_and(|&worst| item < worst)
    }

    #[inline]
    pub fn offer(&mut self, item: T) {
        if self.items.len() < self.most {
            if self.items.len() == self.items.capacity() {
                self.items.reserve_exact((self.items.len() / 2 + 8).min(self.most - self.items.len()));
            }
            self.items.push(item);
        } else if let Some(mut worst) = self.items.peek_mut()
            && item < *worst
        {
            *worst = item;
        }
    }

    /// Empties it, in an order that must not reach a result.
    #[inline]
    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        self.items.drain()
    }

    /// The item that another must be less than, once it is full.
    #[inline]
    pub fn threshold(&self) -> Option<T> {
        self.items.peek().copied().filter(|_| self.items.len() == self.most)
    }

    pub fn into_sorted(self) -> Vec<T> {
        let mut items = self.items.into_vec();
        items.sort_unstable();
        items
    }
}
