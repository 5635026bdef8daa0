//! Seeded graphs and update streams to test with, and the plain [`mod@reference`] that results are checked against.
//!
//! A [`Workload`] first loads a graph and then changes it for ever, keeping its size steady. It is told which pairs
//! have been published, and deletes those very pairs, as dispatchers do. What it produces depends only on its seed and
//! on what it was told. It has no clock, socket or file. [`FAMILIES`] lists those that have a name.
//!
//! ```
//! use roundhouse_workload::{Workload, reference::{Graph, Indexed}};
//!
//! let (mut workload, mut graph) = (Workload::dense(20_000, 7), Graph::default());
//! graph.extend(workload.load(usize::MAX));
//! assert_eq!(graph.edge_count(), 20_000);
//!
//! let pairs = Indexed::new(graph.edges()).maximum_pairs();
//! pairs.iter().for_each(|&(left, right)| workload.paired(left, right));
//! graph.extend(workload.stream(5_000));
//! assert_eq!(graph.edge_count(), 20_000);
//! assert!(pairs.iter().any(|&(left, right)| !graph.contains(left, right)));
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod adversarial;
mod city;
mod dice;
mod edge_file;
mod exchange;
mod families;
mod fixed;
mod hub;
mod ids;
mod lots;
mod market;
mod marketplace;
pub mod planted;
mod prices;
pub mod reference;
pub mod routes;
mod workload;

pub use edge_file::{BadLine, parse_edges, parse_weighted_edges};
pub use families::{FAMILIES, Family};
pub use hub::HubSide;
pub use workload::Workload;

/// An edge or a pair, as (left, right).
pub type Edge = (u64, u64);

/// An edge, as (left, right, weight).
pub type WeightedEdge = (u64, u64, u32);

/// One half of a bipartite graph: loads are on the left, and carriers on the right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Side {
    Left,
    Right,
}

impl Side {
    fn other(self) -> Self {
        match self {
            Self::Left => Self::Right,
            Self::Right => Self::Left,
        }
    }

    /// As (left, right), the edge between `own` on this side and `other`.
    fn edge<T>(self, own: T, other: T) -> (T, T) {
        match self {
            Self::Left => (own, other),
            Self::Right => (other, own),
        }
    }

    /// The update that removes every edge of `vertex`.
    fn deletion(self, vertex: u64) -> roundhouse_model::Update {
        use roundhouse_model::{Op, Update};
        Update::on_vertex(if self == Self::Left { Op::DeleteLeft } else { Op::DeleteRight }, vertex)
    }
}
