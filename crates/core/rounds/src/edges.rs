//! What a cell tells the runtime about its edges, so that readers can be shown them.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

/// The table of a view that has the edges of an [`EdgeSource::View`]: the weight, by one end and then the other.
pub const EDGES_TABLE: u8 = u8::MAX;
/// In an [`EdgeSource::DirectedView`] that table has each edge by its `src` only, and this one has it by its `dst`.
pub const INCOMING_TABLE: u8 = u8::MAX - 1;

/// Where the runtime finds a vertex's edges as of a published batch, when the cell has long gone on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EdgeSource {
    /// Among the cell's live [`neighbours`](crate::Cell::neighbours), with what it has
    /// [reported](crate::Cell::apply_and_report) since undone. For a bipartite graph whose steps are short.
    Cell,
    /// In [`EDGES_TABLE`], which it fills from [`Cell::changed_edges`](crate::Cell::changed_edges). For an undirected
    /// graph. It asks less of a cell, and costs each update more.
    View,
    /// The same for a directed graph.
    DirectedView,
}

impl EdgeSource {
    /// The table of a view that has the edges by their end on `side`.
    pub fn table(self, side: Side) -> u8 {
        if (self, side) == (Self::DirectedView, Side::Right) { INCOMING_TABLE } else { EDGES_TABLE }
    }
}

/// One of the two ends of an edge in a bipartite or a directed graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// An update's `src`.
    Left,
    /// An update's `dst`.
    Right,
}

impl Side {
    /// The opposite one.
    #[must_use]
    pub fn other(self) -> Self {
        if self == Self::Left { Self::Right } else { Self::Left }
    }
}

/// The far end of one of a vertex's edges. The heavier of two comes first, and then the lower id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbour {
    /// The other vertex.
    pub id: u64,
    /// The edge's weight.
    pub weight: u32,
}

impl Ord for Neighbour {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (other.weight, self.id).cmp(&(self.weight, other.id))
    }
}

impl PartialOrd for Neighbour {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// How much worse the best matching would be without one place of a vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// By how many pairs it would shrink: 0 or 1.
    pub pairs: u32,
    /// By how much weight.
    pub weight: i64,
}

/// A number that a cell keeps for a vertex, and that readers need as of a published batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tally {
    /// How many pairs a right vertex may be in.
    Capacity = 1,
    /// 1 while a left vertex is retired.
    Retirements,
    /// How many of a left vertex's edges in this cell are blocked.
    Blocks,
}

/// One edge's weight before and after an update. Zero means that there is no such edge.
///
/// If the two are equal, it is the change of a [`Tally`] instead.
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

impl EdgeChange {
    /// Says that a tally of `vertex` has risen `by` so much.
    pub fn of_tally(tally: Tally, vertex: u64, by: i64) -> Self {
        Self { src: vertex, dst: by as u64, old: tally as u32, new: tally as u32 }
    }

    /// The arguments of [`EdgeChange::of_tally`], if it was made so.
    #[inline]
    pub fn tally(self) -> Option<(Tally, u64, i64)> {
        let is_it = |&tally: &Tally| self.old == self.new && self.old == tally as u32;
        let tally = [Tally::Capacity, Tally::Retirements, Tally::Blocks].into_iter().find(is_it)?;
        Some((tally, self.src, self.dst as i64))
    }
}
