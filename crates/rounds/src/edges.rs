//! What a cell tells the runtime about its edges, so that readers can be shown them.

use serde::{Deserialize, Serialize};

/// One of the two ends of an edge in a bipartite graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// An update's `src`.
    Left,
    /// An update's `dst`.
    Right,
}

/// The far end of one of a vertex's edges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbour {
    /// The other vertex.
    pub id: u64,
    /// The edge's weight.
    pub weight: u32,
}

/// One edge's weight before and after an update. Zero means that there is no such edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EdgeChange {
    /// Its left end.
    pub src: u64,
    /// Its right end.
    pub dst: u64,
    /// Its weight before.
    pub old: u32,
    /// Its weight after.
    pub new: u32,
}
