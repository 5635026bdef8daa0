//! Graphs by name: naming, creating, listing and dropping them.

use std::fmt;
use std::str::FromStr;

use reqwest::Method;
use roundhouse_model::{Batch, Decimal, Rules, Shape};
use serde::{Deserialize, Serialize};

use crate::call::{Call, Repeat};
use crate::{Client, Error, VertexId};

const NAME_BYTES_MAX: usize = 64;

/// One of a cluster's graphs, by its name.
///
/// ```
/// use roundhouse_client::Graph;
///
/// assert_eq!("berlin".parse::<Graph>()?.name(), "berlin");
/// assert_eq!("compat".parse::<Graph>()?, Graph::Compat);
/// assert!("Berlin".parse::<Graph>().is_err());
/// # Ok::<(), roundhouse_client::Error>(())
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Graph {
    /// `compat`, the matching that a new cluster has.
    Compat,
    /// `routes`, the graph with betweenness that it has.
    Routes,
    /// Any other.
    Named(Name),
}

/// A graph's name that has been checked. It is kept in place, so that a [`Graph`] can be copied freely.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    bytes: [u8; NAME_BYTES_MAX],
    len: u8,
}

impl Name {
    fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.len.into()]).expect("a name is ASCII")
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl Graph {
    /// The two that a new cluster has.
    pub const FIRST: [Self; 2] = [Self::Compat, Self::Routes];

    /// Its name in the API.
    pub fn name(&self) -> &str {
        match self {
            Self::Compat => "compat",
            Self::Routes => "routes",
            Self::Named(name) => name.as_str(),
        }
    }

    /// What it is in a new cluster, if that has it.
    pub fn first_definition(self) -> Option<Definition> {
        match self {
            Self::Compat => Some(Definition::matching(false)),
            Self::Routes => Some(Definition::betweenness()),
            Self::Named(_) => None,
        }
    }
}

impl FromStr for Graph {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"_-".contains(&byte);
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(Error::BadInput(format!("a graph's name is 1 to 64 of a-z0-9_-, which `{name}` is not")));
        }
        let mut bytes = [0; NAME_BYTES_MAX];
        bytes[..name.len()].copy_from_slice(name.as_bytes());
        let first = Self::FIRST.into_iter().find(|graph| graph.name() == name);
        Ok(first.unwrap_or(Self::Named(Name { bytes, len: name.len() as u8 })))
    }
}

impl fmt::Display for Graph {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl Serialize for Graph {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

impl<'de> Deserialize<'de> for Graph {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// What a matching strives for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Objective {
    /// The greatest total weight, or the most pairs.
    #[default]
    MaxWeight,
    /// The least total cost. An edge's `weight` is its cost, wherever it is written or read.
    MinCost,
}

impl Objective {
    fn is_usual(&self) -> bool {
        *self == Self::MaxWeight
    }
}

/// What a graph is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// `matching`, `betweenness`, or another measure that the cluster's program has.
    pub measure: String,
    /// Whether its edges have weights.
    pub weighted: bool,
    /// To how many places weights are rounded, from 0 to 6. Without it, they must be whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decimals: Option<u8>,
    /// What a matching strives for.
    #[serde(default, skip_serializing_if = "Objective::is_usual")]
    pub objective: Objective,
    /// With costs: that of a left vertex without a pair. Every edge costs less. By default, the most that fits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unmatched_cost: Option<Decimal>,
    /// For a matching: the least gain for which an unclaimed pair is worth undoing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub switch_cost: Option<Decimal>,
    /// What its vertices are called by.
    #[serde(default, skip_serializing_if = "Ids::is_number")]
    pub ids: Ids,
    /// The most memory that its cells may take, over all their copies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_bytes: Option<u64>,
    /// For betweenness: whether an edge leads from its `src` to its `dst` only.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub directed: bool,
    /// For betweenness: whether scores count the amounts of [`Update::demand`](crate::Update::demand), and not all pairs alike.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub demand: bool,
    /// For betweenness: how long a result may be put off to save work, while no reader waits for it. At most 60,000.
    #[serde(default = "usual_refresh_ms", skip_serializing_if = "is_usual_refresh")]
    pub refresh_ms: u32,
}

/// What a graph's vertices are called by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ids {
    /// Any `u64`.
    #[default]
    Number,
    /// A string of 1 to 128 bytes, without control characters.
    Text,
}

impl Ids {
    /// Whether they are numbers.
    pub fn is_number(&self) -> bool {
        *self == Self::Number
    }
}

fn usual_refresh_ms() -> u32 {
    10_000
}

fn is_usual_refresh(ms: &u32) -> bool {
    *ms == usual_refresh_ms()
}

impl Definition {
    /// A graph of any measure, with the defaults for all else.
    pub fn new(measure: &str, weighted: bool) -> Self {
        Self {
            measure: measure.into(),
            weighted,
            decimals: None,
            objective: Objective::MaxWeight,
            unmatched_cost: None,
            switch_cost: None,
            ids: Ids::Number,
            directed: false,
            demand: false,
            refresh_ms: usual_refresh_ms(),
            max_bytes: None,
        }
    }

    /// Which updates it takes.
    pub fn shape(&self) -> Shape {
        Shape::of(self.is_matching(), self.weighted, self.directed)
    }

    /// A bipartite graph, whose matching has the most pairs or the most weight.
    pub fn matching(weighted: bool) -> Self {
        Self::new("matching", weighted)
    }

    /// A bipartite graph, whose matching has the most pairs at the least cost.
    pub fn min_cost() -> Self {
        Self { objective: Objective::MinCost, ..Self::matching(true) }
    }

    /// An undirected graph with weights, and its betweenness.
    pub fn betweenness() -> Self {
        Self::new("betweenness", true)
    }

    /// The gateways' own rules for its updates.
    pub fn rules(&self) -> Rules {
        let plain = Rules { decimals: self.decimals, has_text_ids: self.ids == Ids::Text, ..self.shape().into() };
        let unmatched_cost = self.unmatched_cost.and_then(|cost| plain.amount(cost)).unwrap_or(u32::MAX);
        Rules { unmatched_cost: (self.objective == Objective::MinCost).then_some(unmatched_cost), ..plain }
    }

    /// Whether its measure is a matching.
    pub fn is_matching(&self) -> bool {
        self.measure == "matching"
    }
}

/// One graph of a cluster's catalogue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Its name.
    pub name: Graph,
    /// What it is.
    #[serde(flatten)]
    pub definition: Definition,
}

/// What the log holds of a graph, whether or not a result shows it yet.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct GraphState {
    /// Tells it from every other graph that ever has its name.
    pub id: u64,
    /// What it is.
    #[serde(flatten)]
    pub definition: Definition,
    /// How many updates and claims it has been given since its creation.
    pub saved_updates: u64,
    /// How many of them its newest result lacks.
    pub unpublished_updates: u64,
    /// How many sources it has.
    pub sources: u32,
    /// Whether anything in it is yet to run out.
    #[serde(default)]
    pub has_deadlines: bool,
    /// The mark of the restore that has sent its last updates, unless another client has.
    pub restore_mark: Option<u32>,
}

impl<I: VertexId> Client<I> {
    /// All graphs, in order of name.
    pub async fn graphs(&self) -> Result<Vec<Listed>, Error> {
        #[derive(Deserialize)]
        struct Catalogue {
            graphs: Vec<Listed>,
        }
        Ok(self.json::<Catalogue>(Call::get("/v1/graphs".into())).await?.graphs)
    }

    /// What `graph` is, if there is such a graph.
    pub async fn definition(&self, graph: Graph) -> Result<Option<Definition>, Error> {
        unless_missing(self.json(Call::get(format!("/v1/graphs/{graph}"))).await)
    }

    /// The state of `graph` after every request that was acknowledged before, if there is such a graph.
    pub async fn graph_state(&self, graph: Graph) -> Result<Option<GraphState>, Error> {
        unless_missing(self.json(Call::get(format!("/v1/graphs/{graph}/state"))).await)
    }

    /// Creates `graph`, unless it exists with that definition. Returns the batch at which it was empty.
    pub async fn create_graph(&self, graph: Graph, definition: &Definition) -> Result<Batch, Error> {
        self.create_graph_by(graph, definition).await
    }

    /// The same by any body that the route takes. A restore says more than the definition.
    #[doc(hidden)]
    pub async fn create_graph_by(&self, graph: Graph, definition: &impl Serialize) -> Result<Batch, Error> {
        #[derive(Deserialize)]
        struct Creation {
            batch: Batch,
        }
        let body = Some(serde_json::to_vec(definition).expect("a definition is plain data").into());
        let call =
            Call { method: Method::PUT, body, repeat: Repeat::InTurn, ..Call::get(format!("/v1/graphs/{graph}")) };
        Ok(self.json::<Creation>(call).await?.batch)
    }

    /// Changes the [`Definition::max_bytes`] of `graph`.
    pub async fn set_quota(&self, graph: Graph, max_bytes: Option<u64>) -> Result<(), Error> {
        let (method, query) = match max_bytes {
            Some(bytes) => (Method::PUT, format!("?max_bytes={bytes}")),
            None => (Method::DELETE, String::new()),
        };
        let call = Call { method, repeat: Repeat::InTurn, ..Call::get(format!("/v1/graphs/{graph}/quota{query}")) };
        self.json::<serde::de::IgnoredAny>(call).await.map(drop)
    }

    /// Drops `graph`, which is kept for a day, and says whether it was there. No attempt, however late, drops a later graph
    /// of that name.
    pub async fn drop_graph(&self, graph: Graph) -> Result<bool, Error> {
        let Some(GraphState { id, .. }) = self.graph_state(graph).await? else { return Ok(false) };
        self.delete(format!("/v1/graphs/{graph}?graph_id={id}")).await.map(|_| true)
    }

    /// Drops the graph that had `state`. It is refused with 409 if that has been written to since, or has a source.
    ///
    /// Says whether it was still there, which it is not after an attempt that got no answer has dropped it.
    pub async fn drop_unchanged(&self, graph: Graph, state: &GraphState) -> Result<bool, Error> {
        self.delete(format!("/v1/graphs/{graph}?graph_id={}&saved_updates={}", state.id, state.saved_updates)).await
    }

    async fn delete(&self, target: String) -> Result<bool, Error> {
        let call = Call { method: Method::DELETE, repeat: Repeat::InTurn, ..Call::get(target) };
        Ok(unless_missing(self.json::<serde_json::Value>(call).await)?.is_some())
    }
}

pub(crate) fn unless_missing<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(Error::Refused { status: 404, .. }) => Ok(None),
        answer => answer.map(Some),
    }
}
