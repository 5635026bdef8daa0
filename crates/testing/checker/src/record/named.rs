//! Requests to graphs that the checker creates itself, which may have weights, capacities and claims.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::At;
use crate::reference::{Claim, Ids, Kind, Line, Side};

/// One graph, from its creation to its drop.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Named {
    /// Its name, which graphs before and after it may have too.
    pub name: String,
    /// Tells it from those.
    pub generation: u32,
    /// Its definition.
    pub kind: Kind,
    /// What its vertices are called by.
    #[serde(default)]
    pub ids: Ids,
    /// The `switch_cost` of its definition, in units of weight or in cents.
    #[serde(default)]
    pub switch_cost: Option<u32>,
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
    /// The partners of a vertex.
    Partners(Side, u64),
    /// At most this many edges of a vertex.
    Edges(Side, u64, usize),
    /// The betweenness of a vertex.
    Score(u64),
    /// So many of the most central edges.
    TopEdges(usize),
    /// The prices of the right vertices.
    Prices,
}
