//! A snapshot of a graph with weights and capacities, for the algorithms that start from scratch.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::auction::Auction;
use super::splitmix64;
use crate::{Edge, WeightedEdge};

/// A set of pairs, and the sum of their weights.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Solution {
    /// The pairs, in no special order.
    pub pairs: Vec<Edge>,
    /// Their total weight.
    pub weight: u64,
}

/// The search for a heaviest set of edges that uses each left vertex once, and each right one up to its capacity.
///
/// ```
/// use roundhouse_workload::reference::Problem;
///
/// let edges = [(1, 10, 5), (1, 20, 4), (2, 10, 4)];
/// assert_eq!(Problem::new(edges, []).greedy().weight, 5);
/// assert_eq!(Problem::new(edges, []).optimum().weight, 8);
/// assert_eq!(Problem::new(edges, [(10, 2)]).optimum().weight, 9);
/// assert_eq!(Problem::new(edges, []).keeping([(1, 10)]).optimum().weight, 5);
/// ```
pub struct Problem {
    ids: [Vec<u64>; 2],
    /// As (left, right, weight), with the vertices numbered from 0.
    edges: Vec<(u32, u32, u32)>,
    capacities: Vec<u32>,
    kept: Solution,
}

impl Problem {
    /// Edges must not repeat. A right vertex that is not among the `capacities` has 1.
    pub fn new(
        edges: impl IntoIterator<Item = WeightedEdge>,
        capacities: impl IntoIterator<Item = (u64, u32)>,
    ) -> Self {
        let mut ids = [Vec::new(), Vec::new()];
        let mut numbers = [FxHashMap::default(), FxHashMap::default()];
        let mut number = |side: usize, id: u64| {
            *numbers[side].entry(id).or_insert_with(|| {
                ids[side].push(id);
                ids[side].len() as u32 - 1
            })
        };
        let edges =
            edges.into_iter().map(|(left, right, weight)| (number(0, left), number(1, right), weight)).collect();
        let given: FxHashMap<u64, u32> = capacities.into_iter().collect();
        let capacities = ids[1].iter().map(|right| given.get(right).copied().unwrap_or(1)).collect();
        Self { ids, edges, capacities, kept: Solution::default() }
    }

    /// Puts these edges in every solution, whatever the capacities, as claims do.
    pub fn keeping(mut self, claims: impl IntoIterator<Item = Edge>) -> Self {
        let claims: FxHashMap<u64, u64> = claims.into_iter().collect();
        let claimed: Vec<Option<u64>> = self.ids[0].iter().map(|left| claims.get(left).copied()).collect();
        self.edges.retain(|&(left, right, weight)| {
            let (left, right) = (left as usize, right as usize);
            if claimed[left] == Some(self.ids[1][right]) {
                self.capacities[right] = self.capacities[right].saturating_sub(1);
                self.kept.pairs.push((self.ids[0][left], self.ids[1][right]));
                self.kept.weight += u64::from(weight);
            }
            claimed[left].is_none()
        });
        self
    }

    /// Takes every edge that it can, the heaviest first and equal ones in a random order.
    pub fn greedy(&self) -> Solution {
        let mut edges = self.edges.clone();
        let shuffled = |left: u32, right: u32| splitmix64(u64::from(left) << 32 | u64::from(right));
        edges.sort_by_cached_key(|&(left, right, weight)| (Reverse(weight), shuffled(left, right) as u32));
        let (mut taken, mut spare) = (vec![false; self.ids[0].len()], self.capacities.clone());
        edges.retain(|&(left, right, _)| {
            let fits = !taken[left as usize] && spare[right as usize] > 0;
            if fits {
                taken[left as usize] = true;
                spare[right as usize] -= 1;
            }
            fits
        });
        self.solution(edges)
    }

    /// An exact optimum.
    ///
    /// # Panics
    /// If its own dual does not prove it one.
    pub fn optimum(&self) -> Solution {
        let scale = self.ids[0].len() as i64 + 1;
        let (rights, prices) = Auction::new(&self.edges, self.ids[0].len(), &self.capacities, scale).run();
        let is_pair = |&(left, right, _): &(u32, u32, u32)| rights[left as usize] == Some(right);
        let pairs: Vec<_> = self.edges.iter().copied().filter(is_pair).collect();
        self.prove(&pairs, &prices, scale);
        self.solution(pairs)
    }

    /// Any prices from 0 up bound every solution: by what all the capacity costs, plus each left vertex's best profit.
    /// Weights are whole numbers, so a solution within less than 1 of that bound is optimal. Prices are times `scale`.
    fn prove(&self, pairs: &[(u32, u32, u32)], prices: &[i64], scale: i64) {
        let mut spare = self.capacities.clone();
        for &(_, right, _) in pairs {
            spare[right as usize] = spare[right as usize].checked_sub(1).expect("no capacity is exceeded");
        }
        assert!(prices.iter().all(|&price| price >= 0));
        let mut profits = vec![0; self.ids[0].len()];
        for &(left, right, weight) in &self.edges {
            profits[left as usize] = profits[left as usize].max(i64::from(weight) * scale - prices[right as usize]);
        }
        let costs = prices.iter().zip(&self.capacities).map(|(&price, &count)| i128::from(price) * i128::from(count));
        let bound = costs.chain(profits.into_iter().map(i128::from)).sum::<i128>() / i128::from(scale);
        let weight: i128 = pairs.iter().map(|pair| i128::from(pair.2)).sum();
        assert_eq!(weight, bound, "the dual proves the optimum");
    }

    fn solution(&self, pairs: Vec<(u32, u32, u32)>) -> Solution {
        let mut solution = self.kept.clone();
        for (left, right, weight) in pairs {
            solution.pairs.push((self.ids[0][left as usize], self.ids[1][right as usize]));
            solution.weight += u64::from(weight);
        }
        solution
    }
}
