//! The record: everything that clients sent and got back, and every fault, one JSON value a line.
//!
//! All times are microseconds on the recorder's one monotonic clock. `sent_us` is taken before a request leaves and
//! `done_us` after its answer has arrived, so "A was done before B was sent" is certain whenever the record says so.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::reference::Update;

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
}

/// The shape of a local cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    /// How many nodes there are.
    pub nodes: usize,
    /// The nodes that hold the update log.
    pub log: Vec<NodeId>,
    /// The nodes that hold part of a graph.
    pub workers: Vec<NodeId>,
}

/// One of the two graphs, and with it the measure that is kept on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Graph {
    /// The bipartite graph, with its matching.
    Compat,
    /// The weighted graph, with its betweenness.
    Routes,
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
    /// `GET /v1/status`.
    Status,
    /// `GET /healthz`.
    CaughtUp,
    /// `POST /v1/batches`.
    CloseBatch,
    /// A request at or past the edge of the contract, which must leave both graphs as they were.
    Probe(Probe),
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The body.
    pub body: String,
}

/// A step of the nemesis, which took effect at some moment between its two times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// Before the step began.
    pub began_us: u64,
    /// After it was seen to be in force.
    pub done_us: u64,
    /// What was done.
    pub step: Step,
}

/// Something that the nemesis can do. A fault story is a list of these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// `kill -9`, all at once.
    Kill(Vec<NodeId>),
    /// Runs killed nodes again through their `command`.
    Start(Vec<NodeId>),
    /// `roundhouse down`, and then `roundhouse up` on the same folder.
    DownAndUp,
    /// Runs an operator's command to its end.
    Change(Change),
    /// SIGSTOP.
    Pause(Vec<NodeId>),
    /// SIGCONT.
    Resume(Vec<NodeId>),
    /// Copies a node's disk, for a later [`Damage::OlderCopy`].
    CopyDisk(NodeId),
    /// Harms a killed node's disk.
    Damage(NodeId, Damage),
    /// Cuts the first group of nodes off from the second.
    Cut(Vec<NodeId>, Vec<NodeId>, Direction),
    /// Ends the cut.
    Heal,
    /// Lets this many milliseconds pass.
    Sleep(u64),
    /// Waits until every gateway says `healthy`, after which one more disk may be lost.
    AwaitHealthy,
    /// Waits only for the first gateway to say so, which is as much as a hasty operator would do.
    AwaitFirstHealthy,
    /// Waits until new writes are saved and published although a fault is still in force.
    AwaitProgress,
}

/// The commands that change a cluster's members.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// `roundhouse add`.
    Add,
    /// `roundhouse drain`.
    Drain(NodeId),
    /// `roundhouse replace`.
    Replace(NodeId),
}

/// The ways to lose a disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Damage {
    /// Emptied.
    Wipe,
    /// Replaced by its last copy.
    OlderCopy,
    /// Bytes flipped at places drawn from this seed.
    FlipBytes(u64),
    /// Files cut short at places drawn from this seed.
    Truncate(u64),
}

/// Which packets a cut drops.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Direction {
    /// All of them.
    Both,
    /// Those from the first group to the second.
    OneWay,
    /// Only those of connections that the first group opens: it can still be called, and can answer.
    Calls,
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
