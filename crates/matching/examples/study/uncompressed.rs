//! The repair that round compression replaces: propose and accept over the network, one phase at a time.
//!
//! Every residual edge draws a rank, and those that are the best at both their ends become pairs. Only its exchanges are
//! counted, and in its favour: its messages have no caps, and its totals cost nothing.

use std::collections::{HashMap, HashSet};

use roundhouse_model::Coin;
use roundhouse_workload::Edge;

/// The news of the broken pairs.
const OPENING_EXCHANGES: u32 = 1;
/// One to find each vertex's best edge, and one to announce the pairs.
const EXCHANGES_PER_PHASE: u32 = 2;

/// Where the repair stands after a phase.
#[derive(Clone, Copy)]
pub struct Progress {
    pub exchanges: u32,
    pub size: usize,
}

/// Repairs the `spared` pairs among `edges`. Returns how it stood once it had proved 2.1, and once it was maximal.
pub fn repair(edges: impl Iterator<Item = Edge>, spared: &[Edge], coin: Coin) -> [Progress; 2] {
    let mut residual: Vec<Edge> = edges.filter(is_clear_of(spared)).collect();
    let (mut progress, mut proved) = (Progress { exchanges: OPENING_EXCHANGES, size: spared.len() }, None);
    while !residual.is_empty() {
        let (lefts, rights) = ends(&residual);
        if 10 * lefts.len().min(rights.len()) <= progress.size {
            proved.get_or_insert(progress);
        }
        let pairs = best_at_both_ends(&residual, coin.with(progress.exchanges.into()));
        residual.retain(is_clear_of(&pairs));
        progress = Progress { exchanges: progress.exchanges + EXCHANGES_PER_PHASE, size: progress.size + pairs.len() };
    }
    [proved.unwrap_or(progress), progress]
}

fn best_at_both_ends(edges: &[Edge], coin: Coin) -> Vec<Edge> {
    let rank = |(left, right): Edge| coin.with(left).toss(right);
    let (mut of_lefts, mut of_rights) = (HashMap::new(), HashMap::new());
    for &edge in edges {
        for best in [of_lefts.entry(edge.0).or_insert(0), of_rights.entry(edge.1).or_insert(0)] {
            *best = rank(edge).max(*best);
        }
    }
    edges.iter().copied().filter(|&edge| [of_lefts[&edge.0], of_rights[&edge.1]] == [rank(edge); 2]).collect()
}

fn is_clear_of(pairs: &[Edge]) -> impl Fn(&Edge) -> bool + use<> {
    let (lefts, rights) = ends(pairs);
    move |(left, right)| !lefts.contains(left) && !rights.contains(right)
}

fn ends(edges: &[Edge]) -> (HashSet<u64>, HashSet<u64>) {
    edges.iter().copied().unzip()
}
