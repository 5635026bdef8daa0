//! The record: everything that clients sent and got back, and every fault, one JSON value a line.
//!
//! All times are microseconds on the recorder's one monotonic clock. `sent_us` is taken before a request leaves and
//! `done_us` after its answer has arrived, so "A was done before B was sent" is certain whenever the record says so.

mod cluster;
mod faults;
mod named;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use cluster::{Layout, Settings};
pub use faults::{Change, Damage, Direction, Fault, Step, Surroundings};
pub use named::{Call, Named, View};

use crate::reference::{Pair, Update};

/// One second on the record's clock.
pub const SECOND_US: u64 = 1_000_000;

/// A node's place in `cluster.json`, which is its id until members change, or in the list of a remote cluster's
/// gateways.
pub type NodeId = usize;

/// One line of the record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// What the judge has to know of a local cluster, at the start and after each change of its members.
    Layout(Layout),
    /// How a local cluster was started. Without this, the defaults are assumed.
    Settings(Settings),
    /// A request and what came of it.
    Exchange(Exchange),
    /// A step of the nemesis.
    Fault(Fault),
    /// The end of a wait for something that has to happen.
    Waited(Waited),
    /// A process's peak resident memory, read just before it was ended.
    Peak(Peak),
    /// A node's process ended although nobody had asked it to.
    Exited(Exited),
    /// A run of `roundhouse backup`.
    Backup(Backup),
    /// An attempt at something that has to be refused, other than an ordinary request.
    Trespass(Trespass),
    /// `compat` is too large to record, and its writes are abridged.
    Sample(Sample),
    /// A crowd asked a gateway for more streams than it takes.
    Siege(Siege),
}

/// Where and when the crowd, whose requests are not recorded, had its connections open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Siege {
    /// The node.
    pub gateway: NodeId,
    /// Just before the first connection.
    pub began_us: u64,
    /// Just after the last request.
    pub ended_us: u64,
}

/// What the benchmark tells of a graph of billions of edges. Its writes are complete only for a sample of the left vertices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// The sample is the left vertices whose ids are multiples of this.
    pub lefts_divisible_by: u64,
    /// Whether the graph has weights, so that its bounds are on those.
    #[serde(default)]
    pub is_weighted: bool,
    /// The graph of an earlier batch is not known.
    pub batch: u64,
    /// The sample's edges at that batch.
    pub edges: Vec<Pair>,
    /// The batch of each write, and what it adds to the whole graph's digest and edge count. Both wrap.
    pub changes: Vec<(u64, Fingerprint)>,
}

/// The most updates that an open manual batch is promised to take.
pub const GREAT_BATCH_UPDATES: u64 = 200_000;

/// One of the two graphs, and with it the measure that is kept on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Graph {
    /// The bipartite graph, with its matching.
    Compat,
    /// The weighted graph, with its betweenness.
    Routes,
}

impl Graph {
    /// Its name in the contract.
    pub fn name(self) -> &'static str {
        if self == Graph::Compat { "compat" } else { "routes" }
    }
}

/// A request that may have reached a node. One whose connection was refused is not recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// The node that was asked.
    pub gateway: NodeId,
    /// Just before the request left.
    pub sent_us: u64,
    /// Just after the answer was complete, or the client gave up.
    pub done_us: u64,
    /// What was asked.
    pub request: Request,
    /// The whole answer, or why there was none.
    pub outcome: Result<Answer, String>,
}

impl Exchange {
    /// The HTTP status, if a whole answer arrived.
    pub fn status(&self) -> Option<u16> {
        self.outcome.as_ref().ok().map(|answer| answer.status)
    }

    /// The answer, if it was a 200.
    pub fn success(&self) -> Option<&Answer> {
        self.outcome.as_ref().ok().filter(|answer| answer.status == 200)
    }

    /// Whether a write with this outcome may or may not have been applied.
    pub fn is_in_doubt(&self) -> bool {
        !matches!(self.status(), Some(200 | 400..=499 | 507))
    }
}

/// What a client asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// A well-formed write.
    Write(Write),
    /// A well-formed read.
    Read(Route, At),
    /// One piece of a subscription. Its answer is the events up to the next `batch` or `dropped`, as they came.
    Follow(Follow),
    /// A well-formed request about a graph that the checker creates itself.
    Named(Named, Call),
    /// `GET /v1/status`.
    Status,
    /// `GET /v1/nodes`, which shows the grid of each graph.
    Nodes,
    /// `GET /healthz`.
    CaughtUp,
    /// `POST /v1/batches`.
    CloseBatch,
    /// A request at or past the edge of the contract, which must leave both graphs as they were.
    Probe(Probe),
    /// A request without the token that it needs. It deserves its status whatever state the node is in.
    Intrude(Probe),
}

/// Where a subscriber stood when a piece of its stream came. All pieces of a stream count as sent when it was opened.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Follow {
    /// The batch whose matching it had, unless it asked for a snapshot.
    pub from: Option<u64>,
    /// Whether this is the stream's first piece.
    pub is_first: bool,
}

/// A well-formed write.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Write {
    /// The graph that it changes.
    pub graph: Graph,
    /// Its `producer` and `seq`, unless it is anonymous.
    pub sender: Option<(String, u64)>,
    /// How its body was spelled.
    pub spelling: Spelling,
    /// Its updates, in order.
    pub updates: Arc<[Update]>,
}

/// The ways in which the contract lets a body be spelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Spelling {
    /// CSV with LF after every line.
    Csv,
    /// CSV with CRLF between lines and nothing after the last.
    CsvCrLf,
    /// JSON with ids as numbers.
    Json,
    /// JSON with ids as decimal strings.
    JsonStrings,
    /// An Arrow stream of one record batch, in the narrowest types that hold it and with no column that it can spare.
    Arrow,
    /// An Arrow stream of several record batches, with every column in the widest type.
    ArrowWide,
}

/// A route that answers with a labelled result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Route {
    /// The matching's summary.
    Summary,
    /// All its pairs.
    Pairs,
    /// Its net change from this batch.
    Changes(u64),
    /// The partner of this left vertex.
    Left(u64),
    /// The partner of this right vertex.
    Right(u64),
    /// This many vertices of highest betweenness.
    Top(usize),
}

impl Route {
    /// The graph whose measure the route shows.
    pub fn graph(self) -> Graph {
        if matches!(self, Route::Top(_)) { Graph::Routes } else { Graph::Compat }
    }
}

/// Which batch a read asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum At {
    /// No parameter: at least as new as anything shown so far.
    Plain,
    /// This batch or a later one.
    Min {
        /// `min_batch`.
        batch: u64,
        /// `wait_ms`.
        wait_ms: u64,
    },
    /// Exactly this batch.
    Exact(u64),
}

/// What is expected of a request at or past the edge of the contract.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// What was odd about it.
    pub name: String,
    /// The status that it deserves. A node that is behind or cut off may say so instead.
    pub status: u16,
    /// Text that the error's message must contain.
    pub mention: Option<String>,
}

/// A complete HTTP answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    /// The status code.
    pub status: u16,
    /// The `Roundhouse-Batch` header.
    pub batch: Option<u64>,
    /// The `Retry-After` header.
    pub retry_after: Option<String>,
    /// The `Roundhouse-Receipt` header of a claim.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
    /// The body.
    pub body: String,
}

/// The end of a wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waited {
    /// What was waited for.
    pub goal: Goal,
    /// Whether it happened in time.
    pub met: bool,
    /// When the wait began.
    pub began_us: u64,
    /// When it ended.
    pub done_us: u64,
}

/// Something that has to happen once nothing stands in its way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Goal {
    /// Every gateway has caught up and says `healthy`.
    Healthy,
    /// A write is acknowledged.
    Acknowledged,
    /// Writes are saved and published while one node is out.
    Progress,
    /// A manual batch is closed.
    Closed,
    /// A gateway shows this batch or a later one.
    Published(Graph, u64),
    /// A gateway of a healthy cluster serves this recent batch.
    Readable(Graph, u64),
    /// A cluster that was full, and has had edges deleted, takes inserts again.
    RoomAgain,
    /// The cluster holds as many edges as it is promised to before it is full.
    Capacity,
    /// A matching that is left alone comes near the best.
    Climbed,
    /// A subscriber is brought up to this batch.
    Followed(u64),
    /// A backup is taken of a healthy cluster.
    BackedUp,
    /// A backup is restored into a new cluster.
    Restored,
    /// A node's data, removed from under it, is back, or no gateway says `healthy`.
    Noticed,
    /// `down` leaves no node running.
    Stopped,
}

/// A process's peak resident memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peak {
    /// The node that the process ran.
    pub node: NodeId,
    /// When it was read.
    pub at_us: u64,
    /// `VmHWM`.
    pub peak_kib: u64,
}

/// A node's process that was found dead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exited {
    /// The node.
    pub node: NodeId,
    /// When it was noticed.
    pub at_us: u64,
}

/// A graph's digest and its number of edges.
pub type Fingerprint = (u64, u64);

/// A run of `roundhouse backup`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backup {
    /// Before the command was started.
    pub began_us: u64,
    /// After it had ended.
    pub done_us: u64,
    /// Whether it said that it had succeeded.
    pub succeeded: bool,
    /// If it left a `backup.json`: what is in the backup, or why that cannot be read.
    pub archive: Option<Result<Archive, String>>,
}

/// What is in a backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archive {
    /// The batch that `backup.json` names.
    pub batch: u64,
    /// What it says of `compat` and of `routes`.
    pub stated: [Fingerprint; 2],
    /// The graphs that the files really make.
    pub held: [Fingerprint; 2],
}

/// An attempt at something that has to be refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trespass {
    /// What was tried.
    pub what: String,
    /// When it was over.
    pub at_us: u64,
    /// Whether it succeeded.
    pub got_in: bool,
}

/// Reads a record from a file.
pub fn load(path: &Path) -> Result<Vec<Event>> {
    map_lines(path, Ok)
}

/// Parses a file with one JSON value a line, on all cores, and gives what `take` makes of each, in their order.
pub(crate) fn map_lines<T: DeserializeOwned, U: Send>(
    path: &Path,
    take: impl Fn(T) -> Result<U> + Sync,
) -> Result<Vec<U>> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        let taken = (|| take(serde_json::from_str(&line?)?))();
        Ok((index, taken.with_context(|| format!("line {} of {}", index + 1, path.display()))?))
    };
    let lines = BufReader::with_capacity(1 << 20, file).lines().enumerate();
    let mut values = lines.par_bridge().map(parse).collect::<Result<Vec<_>>>()?;
    values.sort_unstable_by_key(|&(index, _)| index);
    Ok(values.into_iter().map(|(_, value)| value).collect())
}
