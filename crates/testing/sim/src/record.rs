//! All that clients sent and got back, which is all that the checkers see.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_workload::Edge;
use serde::Deserialize;

/// One run, from outside.
#[derive(Default)]
pub struct Record {
    /// Every request that a producer made up, however often it was then sent.
    pub requests: Vec<Request>,
    /// Every exchange, in the order of sending.
    pub exchanges: Vec<Exchange>,
    /// Whether any node's clock was made to run fast, which may shorten what the contract promises in seconds.
    pub had_fast_clock: bool,
    /// Whether any node's calendar was ever behind, and whether those of half the log's nodes were ever ahead at once.
    pub had_late_clock: bool,
    #[allow(missing_docs, reason = "see the field before")]
    pub had_early_majority: bool,
}

/// One numbered request of one producer.
pub struct Request {
    /// Whose it is.
    pub producer: usize,
    /// Its number.
    pub seq: u64,
    /// Whether it is for the `routes` graph, and not for `compat`.
    pub is_routes: bool,
    /// Its body. Claims are among no other updates, and the tag of a group is its number.
    pub updates: Vec<Update>,
}

impl Request {
    /// Whether it makes claims.
    pub(crate) fn has_claims(&self) -> bool {
        self.updates.first().is_some_and(|update| update.op.is_judged())
    }

    /// Those, each with the number of its group.
    pub(crate) fn claims(&self) -> impl Iterator<Item = (Update, Option<u64>)> {
        let claims = self.updates.iter().enumerate().filter(|(_, update)| update.op.is_claim());
        claims.map(|(at, &claim)| (claim, claim.is_member().then(|| self.updates[at - 1].src)))
    }
}

/// A point in a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// The true time.
    pub time: Duration,
    /// Orders the events of one instant.
    pub event: u64,
}

/// One HTTP request, and what came of it.
#[derive(Clone, Debug)]
pub struct Exchange {
    /// Who was asked.
    pub gateway: NodeId,
    /// For what.
    pub ask: Ask,
    /// When.
    pub sent: Moment,
    /// When the client had the answer, or gave up.
    pub ended: Moment,
    /// The answer.
    pub answer: Answer,
    /// From beginning to end, nothing that the gateway sent could reach another node, and it was not the log's only voter.
    pub was_cut_off: bool,
}

/// What a client asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    /// To save one of [`Record::requests`].
    Write(usize),
    /// To close the open batch.
    CloseBatch,
    /// For a result.
    Read(What, When),
    /// For the most central vertices.
    Top(When),
    /// For up to so many of a vertex's edges.
    Edges(Vertex, usize, When),
    /// How the cluster is doing.
    Status,
}

/// Which part of a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum What {
    /// The matching's figures.
    Summary,
    /// The whole matching.
    Pairs,
    /// Its net change since a batch.
    Changes(u64),
    /// The mate of a left vertex.
    Left(u64),
    /// The partners of a right vertex.
    Right(u64),
    /// All claims.
    Claims,
}

/// Which batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    /// A plain read.
    Newest,
    /// `min_batch`.
    AtLeast(u64),
    /// `batch`.
    Exactly(u64),
}

/// What a client got back.
#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// Nothing, or a stream that was cut off.
    Silence,
    /// A status other than 200, and its body.
    Error(u16, String),
    /// A write was saved.
    Saved(Receipt),
    /// A claim was saved, and has this outcome.
    Judged(Receipt, Outcome),
    /// The same for a list of claims.
    JudgedAll(Receipt, Vec<Outcome>),
    /// That batch was closed.
    Closed(u64),
    /// A result, with its label.
    Result(u64, Content),
    /// The most central vertices.
    Top(Top),
    /// A vertex's edges.
    Edges(Edges),
    /// How the cluster is doing.
    Health(Health),
}

/// Where a saved request stands in the order of all requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Receipt {
    /// The batch that it is applied in.
    pub batch: u64,
    /// Its place in that batch.
    pub position: u64,
}

/// What became of a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Outcome {
    /// The batch that this is true of.
    #[serde(default)]
    pub batch: u64,
    /// Whether the owner holds the pair.
    pub granted: bool,
    /// Why not.
    pub reason: Option<Reason>,
    /// Whether the owner holds the pair although its group is refused.
    #[serde(default)]
    pub held: bool,
}

/// The contract's reasons to refuse a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the contract defines them")]
pub enum Reason {
    NoEdge,
    LeftTaken,
    RightFull,
    Contended,
    NotHeld,
    Group,
    Unknown,
}

/// A left vertex's pair, if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Mate {
    /// The other end.
    pub right: Option<u64>,
    /// The edge's weight.
    pub weight: Option<u64>,
    /// Who has claimed it.
    pub owner: Option<u64>,
    /// When that claim runs out.
    pub until_ms: Option<u64>,
}

/// The body of a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// The matching's figures.
    Summary(Summary),
    /// Its pairs, in order.
    Pairs(Vec<Edge>),
    /// The pairs that it has lost and those that it has gained, in order.
    Changes(Vec<Edge>, Vec<Edge>),
    /// A left vertex's pair.
    Left(Mate),
    /// A right vertex's partners.
    Right(Vec<u64>),
    /// Its claims as left, right and owner, in order.
    Claims(Vec<[u64; 3]>),
}

/// A matching's figures, as the contract names them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Summary {
    /// Its label.
    pub batch: u64,
    /// How many pairs it has.
    pub size: u64,
    /// Their weight.
    pub weight: u64,
    /// How many of them are claimed.
    pub claimed: u64,
    /// No matching of its graph that keeps those weighs more.
    pub upper_bound: u64,
    /// The size of its graph.
    pub edges: u64,
    /// The digest of its graph.
    pub graph_digest: String,
    /// The digest of its pairs.
    pub matching_digest: String,
    /// The exchanges that it waited for.
    pub rounds: u32,
    /// Its header `Roundhouse-Time`.
    #[serde(skip)]
    pub time_ms: u64,
}

/// A result of betweenness, as the contract names its parts.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Top {
    /// Its label.
    pub batch: u64,
    /// How many vertices its graph has.
    pub vertices: u64,
    /// How many edges.
    pub edges: u64,
    /// The digest of its graph.
    pub graph_digest: String,
    /// The exchanges that it waited for.
    pub rounds: u32,
    /// The best first.
    pub top: Vec<Score>,
}

/// A vertex of either graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vertex {
    /// On the left of the matching's graph.
    Left(u64),
    /// On its right.
    Right(u64),
    /// Of the routes.
    Depot(u64),
}

/// A vertex's edges, as the contract defines them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[allow(missing_docs, reason = "the contract describes its fields")]
pub struct Edges {
    pub batch: u64,
    pub degree: u64,
    pub edges: Vec<ShownEdge>,
}

/// One of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[allow(missing_docs, reason = "the contract describes its fields")]
pub struct ShownEdge {
    pub src: u64,
    pub dst: u64,
    pub weight: u32,
}

/// One vertex of a [`Top`].
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Score {
    /// Its id.
    pub vertex: u64,
    /// Its betweenness.
    pub score: f64,
}

/// The body of `/v1/status`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Health {
    /// All saved data has its replicas, and results are being published.
    pub healthy: bool,
    /// Why not, if not.
    pub problems: Vec<String>,
    /// What an operator should see to.
    pub warnings: Vec<String>,
    /// The log's leader. This and the rest are known only while it is within reach.
    pub leader: Option<NodeId>,
    /// The share of its room that the fullest node has given out.
    pub fullness: Option<f64>,
    /// The size of the log since it was last cut.
    pub log_bytes: Option<u64>,
}

impl Record {
    /// Every exchange that brought a result, with its label and its body.
    pub(crate) fn results(&self) -> impl Iterator<Item = (&Exchange, u64, &Content)> {
        self.exchanges.iter().filter_map(|exchange| match &exchange.answer {
            Answer::Result(batch, content) => Some((exchange, *batch, content)),
            _ => None,
        })
    }

    /// Every attempt to save a request, with the request's place in [`Record::requests`].
    pub(crate) fn writes(&self) -> impl Iterator<Item = (&Exchange, usize)> {
        self.exchanges.iter().filter_map(|exchange| match exchange.ask {
            Ask::Write(request) => Some((exchange, request)),
            _ => None,
        })
    }

    /// Every attempt that brought a receipt.
    pub(crate) fn receipts(&self) -> impl Iterator<Item = (&Exchange, usize, Receipt)> {
        self.writes().filter_map(|(exchange, request)| match exchange.answer {
            Answer::Saved(receipt) | Answer::Judged(receipt, _) | Answer::JudgedAll(receipt, _) => {
                Some((exchange, request, receipt))
            }
            _ => None,
        })
    }
}

impl Answer {
    /// The batch of the matching that it shows, if any.
    pub(crate) fn label(&self) -> Option<u64> {
        match self {
            Self::Result(batch, _) => Some(*batch),
            _ => self.outcomes().map(|(_, outcomes)| outcomes[0].batch),
        }
    }

    /// What it says of each claim, if it is about any.
    pub(crate) fn outcomes(&self) -> Option<(Receipt, &[Outcome])> {
        match self {
            Self::Judged(receipt, outcome) => Some((*receipt, std::slice::from_ref(outcome))),
            Self::JudgedAll(receipt, outcomes) => Some((*receipt, outcomes)),
            _ => None,
        }
    }

    /// Whether it says that a write or a claim is saved.
    pub(crate) fn is_saved(&self) -> bool {
        matches!(self, Self::Saved(_) | Self::Judged(..) | Self::JudgedAll(..))
    }

    /// Whether it leaves open what became of a write.
    pub(crate) fn is_unknown(&self) -> bool {
        matches!(self, Self::Silence | Self::Error(503, _))
    }
}
