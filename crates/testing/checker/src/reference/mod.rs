//! Plain versions of both graphs and both measures, written from the contract alone.

mod assignment;
mod brandes;
mod compat;
mod cuts;
mod freight;
mod matcher;
mod named;
mod routes;
mod texts;

use std::str::FromStr;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

pub use brandes::Service;
pub use brandes::betweenness;
pub use compat::Compat;
pub use cuts::Cuts;
pub use freight::FreightLine;
pub use matcher::maximum_matching;
pub use named::{Claim, Kind, Line, NamedGraph, Side, UNMATCHED_CENTS};
pub use routes::Routes;
pub use texts::{Ids, fnv, number_of, text_id};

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

impl FromStr for Update {
    type Err = anyhow::Error;

    /// Reads a line of CSV as the contract spells it.
    fn from_str(line: &str) -> Result<Update> {
        let mut fields = line.split(',');
        let op = fields.next().unwrap_or_default();
        let numbers: Vec<u64> = fields.map(str::parse).collect::<Result<_, _>>()?;
        Ok(match (op, &numbers[..]) {
            ("insert", &[src, dst]) => Update::Insert(src, dst, 1),
            ("insert", &[src, dst, weight]) => Update::Insert(src, dst, weight.try_into()?),
            ("delete", &[src, dst]) => Update::Delete(src, dst),
            ("delete_left", &[src]) => Update::DeleteLeft(src),
            ("delete_right", &[src]) => Update::DeleteRight(src),
            ("delete_vertex", &[src]) => Update::DeleteVertex(src),
            _ => bail!("{line:?} is no update"),
        })
    }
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
