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
}

/// One numbered request of one producer.
pub struct Request {
    /// Whose it is.
    pub producer: usize,
    /// Its number.
    pub seq: u64,
    /// Whether it is for the `routes` graph, and not for `compat`.
    pub is_routes: bool,
    /// Its body.
    pub updates: Vec<Update>,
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
    /// From beginning to end, nothing that the gateway sent could reach another node.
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
    /// The mate of a right vertex.
    Right(u64),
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
    /// That batch was closed.
    Closed(u64),
    /// A result, with its label.
    Result(u64, Content),
    /// The most central vertices.
    Top(Top),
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

/// The body of a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    /// The matching's figures.
    Summary(Summary),
    /// Its pairs, in order.
    Pairs(Vec<Edge>),
    /// The pairs that it has lost and those that it has gained, in order.
    Changes(Vec<Edge>, Vec<Edge>),
    /// A vertex's mate.
    Mate(Option<u64>),
}

/// A matching's figures, as the contract names them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Summary {
    /// Its label.
    pub batch: u64,
    /// How many pairs it has.
    pub size: u64,
    /// No matching of its graph is larger.
    pub upper_bound: u64,
    /// The size of its graph.
    pub edges: u64,
    /// The digest of its graph.
    pub graph_digest: String,
    /// The digest of its pairs.
    pub matching_digest: String,
    /// The exchanges that it waited for.
    pub rounds: u32,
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
            Answer::Saved(receipt) => Some((exchange, request, receipt)),
            _ => None,
        })
    }
}

impl Answer {
    /// Whether it leaves open what became of a write.
    pub(crate) fn is_unknown(&self) -> bool {
        matches!(self, Self::Silence | Self::Error(503, _))
    }
}
