//! The min-cost flow of a matching with capacities, by Bertsekas's auction with ε-scaling.
//!
//! In a phase, left vertices first outbid each other for the slots of right ones, until each has one within ε of its
//! best or prefers none. Then right vertices with empty slots cut their prices, until they are full or cost nothing.
//! The result is within ε for each left vertex of the optimum. The next phase keeps the prices and has a smaller ε.
//! Weights are multiplied by more than the number of left vertices, so a phase with ε = 1 is exact.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use super::lists::Lists;

/// Each phase divides ε by this.
const SCALING: i64 = 6;

pub struct Auction<'a> {
    lefts: Lists,
    rights: Lists,
    capacities: &'a [u32],
    scale: i64,
    /// Of each right vertex, the price of its cheapest slot, and how many slots are empty.
    prices: Vec<i64>,
    empty: Vec<u32>,
    /// Of each left vertex, its right one, and that edge's weight less what it pays.
    partners: Vec<Option<u32>>,
    profits: Vec<i64>,
}

impl<'a> Auction<'a> {
    pub fn new(edges: &[(u32, u32, u32)], left_count: usize, capacities: &'a [u32], scale: i64) -> Self {
        let usable = edges.iter().copied().filter(|edge| capacities[edge.1 as usize] > 0);
        Self {
            lefts: Lists::new(left_count, usable.clone()),
            rights: Lists::new(capacities.len(), usable.map(|(left, right, weight)| (right, left, weight))),
            capacities,
            scale,
            prices: vec![0; capacities.len()],
            empty: Vec::new(),
            partners: vec![None; left_count],
            profits: vec![0; left_count],
        }
    }

    /// The partner of each left vertex, and the price of each right one.
    pub fn run(mut self) -> (Vec<Option<u32>>, Vec<i64>) {
        let heaviest = self.lefts.all().iter().map(|edge| i64::from(edge.1)).max().unwrap_or(1);
        let mut epsilon = (heaviest * self.scale).max(2);
        while epsilon > 1 {
            epsilon = (epsilon / SCALING).max(1);
            self.raise_prices(epsilon);
            self.cut_prices(epsilon);
        }
        let closed = self.prices.iter_mut().zip(self.capacities).filter(|(_, capacity)| **capacity == 0);
        closed.for_each(|(price, _)| *price = i64::MAX);
        (self.partners, self.prices)
    }

    fn raise_prices(&mut self, epsilon: i64) {
        self.empty = self.capacities.to_vec();
        let mut bids = vec![BinaryHeap::new(); self.capacities.len()];
        let mut bidders: VecDeque<u32> = (0..self.partners.len() as u32).collect();
        while let Some(left) = bidders.pop_front() {
            let (mut best, mut best_profit, mut second_profit) = (None, 0, 0);
            for &(right, weight) in self.lefts.of(left) {
                let profit = i64::from(weight) * self.scale - self.prices[right as usize];
                second_profit = second_profit.max(profit.min(best_profit));
                if profit > best_profit {
                    (best, best_profit) = (Some(right), profit);
                }
            }
            self.partners[left as usize] = best;
            let Some(right) = best.map(|right| right as usize) else { continue };
            bids[right].push(Reverse((self.prices[right] + best_profit - second_profit + epsilon, left)));
            match self.empty[right] {
                0 => bidders.extend(bids[right].pop().map(|Reverse((_, outbid))| outbid)),
                _ => self.empty[right] -= 1,
            }
            if let (0, Some(&Reverse((lowest, _)))) = (self.empty[right], bids[right].peek()) {
                self.prices[right] = lowest;
            }
        }
    }

    /// All who have a slot of `right` pay its price, whatever they bid.
    fn charge(&mut self, right: u32) {
        for &(left, weight) in self.rights.of(right).iter().filter(|edge| self.partners[edge.0 as usize] == Some(right))
        {
            self.profits[left as usize] = i64::from(weight) * self.scale - self.prices[right as usize];
        }
    }

    /// A hub's turn to cut its price is dear and fills all its slots at once, so those with few edges go first.
    fn turn(&self, right: u32) -> (usize, u32) {
        (self.rights.of(right).len(), right)
    }

    fn cut_prices(&mut self, epsilon: i64) {
        self.profits.fill(0);
        (0..self.prices.len() as u32).for_each(|right| self.charge(right));
        let with_room = (0..self.empty.len() as u32).filter(|&right| self.empty[right as usize] > 0);
        let (mut sellers, mut offers): (BTreeSet<_>, _) =
            (with_room.map(|right| self.turn(right)).collect(), Vec::new());
        while let Some((_, right)) = sellers.pop_first() {
            let (price, empty) = (&mut self.prices[right as usize], self.empty[right as usize] as usize);
            if *price == 0 {
                continue;
            }
            // An offer is the price at which a left vertex would do as well here as where it is.
            let others = self.rights.of(right).iter().filter(|edge| self.partners[edge.0 as usize] != Some(right));
            let all =
                others.map(|&(left, weight)| (i64::from(weight) * self.scale - self.profits[left as usize], left));
            offers.clear();
            offers.extend(all.filter(|offer| offer.0 > epsilon));
            let first_refused =
                (offers.len() > empty).then(|| offers.select_nth_unstable_by_key(empty, |offer| Reverse(offer.0)).1.0);
            *price = first_refused.map_or(0, |offer| offer - epsilon);
            for &(_, left) in offers.iter().take(empty) {
                self.empty[right as usize] -= 1;
                if let Some(former) = self.partners[left as usize].replace(right) {
                    self.empty[former as usize] += 1;
                    sellers.insert(self.turn(former));
                }
            }
            self.charge(right);
        }
    }
}
