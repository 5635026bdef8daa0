//! Slow, obvious answers to compare the engine's with. Nothing here shares logic with the engine, not even the hash.

mod adjacency;
mod arcs;
mod auction;
mod estimate;
mod exact;
mod graph;
mod indexed;
mod lists;
mod network;
mod pairs;
mod problem;
mod random_paths;
mod recall;
mod steady;
mod timetable;

pub use arcs::{Arcs, Centrality};
pub use estimate::Estimate;
pub use graph::Graph;
pub use indexed::Indexed;
pub use network::Network;
pub use pairs::{Invalid, Pairs};
pub use problem::{Problem, Solution};
pub use recall::recall;
pub use steady::Switch;
pub use timetable::Timetable;

use crate::Edge;

/// The contract's digest of a set of edges or pairs, written out from the contract's text.
///
/// ```
/// assert_eq!(roundhouse_workload::reference::digest([(0, 0)]), 0xa706_dd2f_4d19_7e6f);
/// ```
pub fn digest(edges: impl IntoIterator<Item = Edge>) -> u64 {
    edges.into_iter().fold(0, |sum, edge| sum.wrapping_add(edge_digest(edge, None)))
}

/// What an edge adds to `graph_digest`. It has a `weight` only in a weighted graph.
#[inline]
pub fn edge_digest((left, right): Edge, weight: Option<u32>) -> u64 {
    let plain = splitmix64(splitmix64(left).wrapping_add(right));
    weight.map_or(plain, |weight| splitmix64(plain.wrapping_add(weight.into())))
}

/// What a capacity adds to `graph_digest`.
pub fn capacity_digest(right: u64, capacity: u32) -> u64 {
    if capacity == 1 { 0 } else { splitmix64(splitmix64(!right).wrapping_add(capacity.into())) }
}

#[inline]
fn splitmix64(state: u64) -> u64 {
    let a = state.wrapping_add(0x9e3779b97f4a7c15);
    let b = (a ^ (a >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
    let c = (b ^ (b >> 27)).wrapping_mul(0x94d049bb133111eb);
    c ^ (c >> 31)
}
