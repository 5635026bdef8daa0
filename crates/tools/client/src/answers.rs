//! The cluster's answers, as the contract defines them.

use roundhouse_model::{Batch, Decimal, NodeId, mix};
use serde::{Deserialize, Serialize};

use crate::{TotalCost, VertexId};

/// Proof that a request is saved. Receipts sort in the order in which their requests apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// The batch that the request is in.
    pub batch: Batch,
    /// Its place in the order of requests.
    pub position: u64,
}

/// What the result of every measure has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headline {
    /// The last batch that it reflects.
    pub batch: Batch,
    /// How many edges the graph has.
    pub edges: u64,
    /// The digest of the graph.
    #[serde(with = "hex")]
    pub graph_digest: u64,
}

/// The summary of a published matching.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Matching {
    /// The last batch that it reflects.
    pub batch: Batch,
    /// How many pairs it has.
    pub size: u64,
    /// Their total weight, which is `size` in a graph without weights.
    #[serde(default)]
    pub weight: Decimal,
    /// Their total cost, in a graph with costs. Each pair there weighs the `unmatched_cost` less its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cost: Option<Decimal>,
    /// How many of them are claimed.
    #[serde(default)]
    pub claimed: u64,
    /// No matching of this graph that keeps the claimed pairs weighs more.
    pub upper_bound: Decimal,
    /// Each connected change since the previous result has gained at least this for every pair that it undid.
    #[serde(default)]
    pub switch_cost: Decimal,
    /// Whether no matching that keeps the claims is better, when each pair of the previous result counts `switch_cost` more.
    #[serde(default)]
    pub exact: bool,
    /// In a graph with costs, no matching that keeps the claims and has `size` pairs costs less.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cost_bound: Option<Decimal>,
    /// How many edges the graph has.
    pub edges: u64,
    /// The digest of those edges.
    #[serde(with = "hex")]
    pub graph_digest: u64,
    /// The digest of the pairs.
    #[serde(with = "hex")]
    pub matching_digest: u64,
    /// How many exchanges between nodes it had to wait for.
    pub rounds: u32,
}

/// A matched (left, right).
pub type Pair<I = u64> = (I, I);

/// One difference between two matchings, or between their claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change<T = Pair> {
    /// Only the older one has this. Removals sort first, which is the order to apply changes in.
    Removed(T),
    /// Only the newer one has it.
    Added(T),
}

/// One vertex and its partners.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lookup<I = u64> {
    /// The batch that answered.
    pub batch: Batch,
    /// The left vertex; none if a right one was asked about and is unmatched.
    pub left: Option<I>,
    /// The right vertex; none if a left one was asked about and is unmatched.
    pub right: Option<I>,
    /// The pair's weight, if a left vertex was asked about and is matched.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weight: Option<Decimal>,
    /// Who holds the pair, if a left vertex was asked about and is claimed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<u64>,
    /// The batch time at which that claim runs out, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until_ms: Option<u64>,
    /// If a right vertex was asked about: its partners by ascending id, up to 10,000. `left` is the first.
    #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
    pub lefts: Vec<I>,
}

/// The most central vertices of a graph.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Betweenness<T = Score> {
    /// The last batch that it reflects.
    pub batch: Batch,
    /// How many vertices the graph has.
    pub vertices: u64,
    /// How many edges it has.
    pub edges: u64,
    /// The digest of those edges.
    #[serde(with = "hex")]
    pub graph_digest: u64,
    /// How the scores were found: `exact`, or from samples by `contraction`, from `sources` or between `pairs`.
    #[serde(default)]
    pub method: String,
    /// How many samples the estimate rests on.
    pub samples: u64,
    /// How far from the truth a score may be.
    pub error_bound: f64,
    /// Whether that is more than half of the best score, so that the ranking may say little.
    #[serde(default)]
    pub rough: bool,
    /// The probability that every score is within that bound.
    pub confidence: f64,
    /// How many exchanges between nodes it had to wait for.
    pub rounds: u32,
    /// With demand: all amounts together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub demand: Option<u64>,
    /// With demand: the amounts that have no path.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unserved: Option<u64>,
    /// With demand: each other amount, times the length of its path.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cost: Option<TotalCost>,
    /// Best first.
    pub top: Vec<T>,
}

/// One vertex's betweenness.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Score<I = u64> {
    /// Its id.
    pub vertex: I,
    /// The share of shortest paths that pass through it.
    pub score: f64,
    /// In a ranking: how far from the truth this one score may be, with the ranking's `confidence`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub margin: Option<f64>,
}

/// One edge's betweenness.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EdgeScore<I = u64> {
    /// Where it starts, or in an undirected graph its lesser end.
    pub src: I,
    /// Its other end.
    pub dst: I,
    /// The share of shortest paths that use it.
    pub score: f64,
    /// In a ranking: how far from the truth this one score may be, with the ranking's `confidence`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub margin: Option<f64>,
}

/// One vertex's betweenness at one batch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct VertexScore<I = u64> {
    /// The last batch that it reflects.
    pub batch: Batch,
    /// Its id.
    pub vertex: I,
    /// The share of shortest paths that pass through it. It is 0 for an unknown vertex.
    pub score: f64,
    /// How far from the truth that may be.
    pub error_bound: f64,
}

/// How the cluster is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Whether all saved data has its full number of replicas, and results are being published.
    pub healthy: bool,
    /// The node that leads the log, if one is known to.
    #[serde(default)]
    pub leader: Option<NodeId>,
    /// Whatever else the cluster said.
    #[serde(flatten)]
    pub details: serde_json::Map<String, serde_json::Value>,
}

/// One node of a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its number.
    pub id: NodeId,
    /// Any of `gateway`, `log` and `worker`.
    pub roles: Vec<String>,
    /// Nodes that name the same machine fail together.
    #[serde(default)]
    pub machine: String,
    /// Whether it has been heard from lately. That is not known while the log has no leader.
    #[serde(default)]
    pub live: Option<bool>,
    /// The version of its program, if it is live.
    #[serde(default)]
    pub version: Option<String>,
    /// Its zone, if the cluster has any.
    #[serde(default)]
    pub zone: Option<String>,
    /// The cap on its memory.
    #[serde(default)]
    pub memory_bytes_max: u64,
    /// What it has last said of itself, unless it is silent.
    #[serde(flatten)]
    pub vitals: Option<Vitals>,
}

/// A node's memory, and its traffic with other nodes. Reads are not counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// How much memory its process holds.
    pub resident_bytes: u64,
    /// How many nodes it has exchanged a message with in the last ten seconds.
    pub peers: u64,
    /// How many messages it has sent or received since it started.
    pub messages: u64,
    /// The size of those that it sent.
    pub sent_bytes: u64,
    /// The size of those that it received.
    pub received_bytes: u64,
}

mod hex {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(digest: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&format_args!("{digest:016x}"))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        u64::from_str_radix(&String::deserialize(deserializer)?, 16).map_err(D::Error::custom)
    }
}

/// The contract's digest of a matching, after `changes`. It shows whether they are changes of that matching, and not of another
/// graph that has had the same name and batch.
pub fn digest_after<I: VertexId>(digest: u64, changes: impl IntoIterator<Item = Change<Pair<I>>>) -> u64 {
    let term = |(left, right): Pair<I>| mix(mix(left.digest_id()).wrapping_add(right.digest_id()));
    changes.into_iter().fold(digest, |digest, change| match change {
        Change::Removed(pair) => digest.wrapping_sub(term(pair)),
        Change::Added(pair) => digest.wrapping_add(term(pair)),
    })
}
