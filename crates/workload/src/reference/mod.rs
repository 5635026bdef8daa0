//! Slow, obvious answers to compare the engine's with. Nothing here shares logic with the engine, not even the hash.

mod exact;
mod graph;
mod indexed;
mod network;
mod pairs;

pub use graph::Graph;
pub use indexed::Indexed;
pub use network::{Network, recall};
pub use pairs::{Invalid, Pairs};

use crate::Edge;

/// The contract's digest of a set of edges or pairs, written out from the contract's text.
///
/// ```
/// assert_eq!(roundhouse_workload::reference::digest([(0, 0)]), 0xa706_dd2f_4d19_7e6f);
/// ```
pub fn digest(edges: impl IntoIterator<Item = Edge>) -> u64 {
    edges.into_iter().fold(0, |sum, (left, right)| sum.wrapping_add(splitmix64(splitmix64(left).wrapping_add(right))))
}

fn splitmix64(state: u64) -> u64 {
    let a = state.wrapping_add(0x9e3779b97f4a7c15);
    let b = (a ^ (a >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
    let c = (b ^ (b >> 27)).wrapping_mul(0x94d049bb133111eb);
    c ^ (c >> 31)
}
