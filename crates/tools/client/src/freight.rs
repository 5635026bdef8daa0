//! What freight planners read of a graph of betweenness.

use std::fmt;

use roundhouse_model::{Batch, Decimal, leading_csv_field};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use serde_json::value::RawValue;

use crate::call::{Call, Repeat};
use crate::{At, Body, Client, EdgeScore, Error, Graph, Ids, Pair, Row, Rows, Score, VertexId};

/// What all freight costs. In JSON it keeps every digit, of which it may have more than a double does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TotalCost(pub Decimal);

impl fmt::Display for TotalCost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Serialize for TotalCost {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        RawValue::from_string(self.to_string()).map_err(ser::Error::custom)?.serialize(out)
    }
}

impl<'de> Deserialize<'de> for TotalCost {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        let cost = Decimal::parse(Box::<RawValue>::deserialize(json)?.get().as_bytes());
        cost.map(Self).ok_or_else(|| de::Error::custom("the cost is no number"))
    }
}

/// What some updates would do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WhatIf<I = u64> {
    /// The batch whose graph they were applied to.
    pub batch: Batch,
    /// `exact`, or `sources` if both sides follow the paths of the same sample of vertices.
    pub method: String,
    /// The graph without them.
    pub before: WhatIfSide,
    /// The graph with them.
    pub after: WhatIfSide,
    /// The edges whose scores rise most, the greatest rise first.
    pub gains: Vec<Shift<I>>,
    /// The same for those that fall.
    pub losses: Vec<Shift<I>>,
}

/// One side of a [`WhatIf`]. Its fields are as in a [ranking](crate::Betweenness).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WhatIfSide {
    /// How many vertices have an edge, or were inserted by themselves.
    pub vertices: u64,
    /// How many edges there are.
    pub edges: u64,
    /// With demand: all of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub demand: Option<u64>,
    /// The part of that which has no path.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unserved: Option<u64>,
    /// What the rest costs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cost: Option<TotalCost>,
}

/// An edge whose score would change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shift<I = u64> {
    /// Where it starts, or in an undirected graph its lesser end.
    pub src: I,
    /// Its other end.
    pub dst: I,
    /// Its score without the updates.
    pub before: f64,
    /// Its score with them.
    pub after: f64,
}

impl<I: VertexId> Row for Score<I> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        let (vertex, rest) = leading_csv_field(line.as_bytes()).ok()?;
        let score = str::from_utf8(rest.strip_prefix(b",")?).ok()?.parse().ok()?;
        Some(Self { vertex: I::from_written(str::from_utf8(&vertex).ok()?, ids)?, score, margin: None })
    }
}

impl<I: VertexId> Row for EdgeScore<I> {
    fn parse(line: &str, ids: Ids) -> Option<Self> {
        let (ends, score) = line.rsplit_once(',')?;
        let (src, dst) = Pair::<I>::parse(ends, ids)?;
        Some(Self { src, dst, score: score.parse().ok()?, margin: None })
    }
}

impl<I: VertexId> Client<I> {
    /// The betweenness of every vertex whose score is not 0, as a stream in no order.
    pub async fn scores(&self, at: At) -> Result<Rows<Score<I>>, Error> {
        self.rows_of(Graph::Routes, "betweenness/scores?", None, at).await
    }

    /// What up to 1,000 `updates` would do to the scores of the edges, with up to `k` of those in each list. Nothing is saved.
    pub async fn what_if(&self, updates: Body, k: usize, at: At) -> Result<WhatIf<I>, Error> {
        if matches!(at, At::Exactly(_)) {
            return Err(Error::BadInput("a what-if takes no exact batch".into()));
        }
        // All the waiting for a batch comes first.
        let (batch, graph) = (self.betweenness(1, at).await?.batch, self.graph.unwrap_or(Graph::Routes));
        let target = format!("/v1/graphs/{graph}/betweenness/what-if?k={k}&min_batch={batch}&wait_ms=10000");
        self.json(Call::post(target, updates.as_ref().to_vec().into(), Repeat::Lengthy)).await
    }

    /// The same as [`Self::scores`] for the edges.
    pub async fn edge_scores(&self, at: At) -> Result<Rows<EdgeScore<I>>, Error> {
        self.rows_of(Graph::Routes, "betweenness/scores?edges=true&", None, at).await
    }
}
