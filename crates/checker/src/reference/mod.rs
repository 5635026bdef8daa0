//! Plain versions of both graphs and both measures, written from the contract alone.

mod brandes;
mod compat;
mod cuts;
mod matcher;
mod routes;

use serde::{Deserialize, Serialize};

pub use brandes::betweenness;
pub use compat::Compat;
pub use cuts::Cuts;
pub use matcher::maximum_matching;
pub use routes::Routes;

/// An edge of `compat` or a pair of its matching, as (left, right).
pub type Pair = (u64, u64);

/// One line of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Update {
    /// Source, destination and weight. The weight is 1 on `compat`.
    Insert(u64, u64, u32),
    /// Source and destination.
    Delete(u64, u64),
    /// Every edge of a left vertex of `compat`.
    DeleteLeft(u64),
    /// Every edge of a right vertex of `compat`.
    DeleteRight(u64),
    /// Every edge of a vertex of `routes`.
    DeleteVertex(u64),
}

/// The contract's `mix`: splitmix64's output for the state `x`.
///
/// ```
/// assert_eq!(roundhouse_checker::reference::mix(0), 0xe220_a839_7b1d_cdaf);
/// ```
pub fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// What one edge or pair adds to a digest of `compat`.
pub fn pair_digest((left, right): Pair) -> u64 {
    mix(mix(left).wrapping_add(right))
}

/// The digest of a list of edges or pairs.
pub fn pairs_digest(pairs: &[Pair]) -> u64 {
    pairs.iter().fold(0, |sum, &pair| sum.wrapping_add(pair_digest(pair)))
}
