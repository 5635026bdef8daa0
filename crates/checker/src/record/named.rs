//! Requests to graphs that the checker creates itself, which may have weights, capacities and claims.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{At, Follow};
use crate::reference::{Claim, Kind, Line, Side};

/// The graph whose matching is soon the best there is, and one of many. A pair that changes there changes for no gain.
pub const TIED: &str = "tied";

/// The vertex that has the edge of each [`Call::Mark`]. It is no mark's id.
pub const MARKED: u64 = u64::MAX;
/// The most edges that one read gives.
pub const MARKS_MAX: u64 = 10_000;
/// The read of all marks.
pub const MARKS: View = View::Edges(Side::Left, MARKED, MARKS_MAX as usize);

/// Every other mark is illegal in a graph without weights.
pub fn mark_weight(id: u64) -> u32 {
    1 + (id % 2) as u32
}

/// One graph, from its creation to its drop.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Named {
    /// Its name, which graphs before and after it may have too.
    pub name: String,
    /// Tells it from those.
    pub generation: u32,
    /// Its definition.
    pub kind: Kind,
}

/// What a client asked of such a graph.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Call {
    /// `PUT`.
    Create,
    /// `DELETE`.
    Drop,
    /// `GET /v1/graphs`.
    List,
    /// A write.
    Write {
        /// Its `producer` and `seq`.
        sender: (String, u64),
        /// Whether it was JSON, and not CSV.
        is_json: bool,
        /// Its updates, in order.
        lines: Arc<[Line]>,
    },
    /// A claim, with its `producer` and `seq`.
    Claim((String, u64), Claim),
    /// A read.
    Read(View, At),
    /// One piece of a subscription to pairs and claims.
    Follow(Follow),
    /// A write with no producer, of one edge that no other write has. It goes to whichever graph has the name.
    Mark {
        /// The edge's other end.
        id: u64,
        /// The version of the source, if it also saves `id` as that source's position.
        version: Option<u64>,
    },
    /// A read of that source.
    Source,
}

/// A route that answers with a labelled result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum View {
    /// The measure's summary.
    Summary,
    /// All pairs.
    Pairs,
    /// All claims.
    Claims,
    /// The net change of the pairs from this batch.
    Changes(u64),
    /// That of the claims.
    ClaimChanges(u64),
    /// The partners of a vertex.
    Partners(Side, u64),
    /// The same with `explain`.
    Explained(Side, u64),
    /// At most this many edges of a vertex.
    Edges(Side, u64, usize),
}
