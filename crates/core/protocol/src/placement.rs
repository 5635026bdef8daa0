//! Who does what. It goes down from the log to every node.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId, NodeId, Since};
use serde::{Deserialize, Serialize};

use crate::{Descent, Era, FromLeader, GraphEntry, LogIndex, Migration, Sender};

/// The committed assignment of work. Safety never rests on a node having the newest: an old one only wastes effort.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Grows with every change, from 1.
    pub version: u64,
    /// Drawn when the cluster was founded. It tells its files from those of another cluster, or of an earlier start.
    pub history: u64,
    /// The members, in order of id.
    pub nodes: Vec<NodeEntry>,
    /// The catalogue: one for each graph.
    pub measures: BTreeMap<LayoutId, LayoutPlacement>,
    /// The number of the next graph to be created. Any lower one that the catalogue lacks has been dropped.
    pub next_measure: LayoutId,
    /// The graphs that have two layouts in the catalogue just now.
    pub migrations: Vec<Migration>,
    /// The version that last changed `nodes` or `migrations`, or which graphs there are.
    pub members_version: u64,
    /// For each cell and relay that has ever been moved, the version that last changed its replica nodes or checkpoint replicas.
    pub moved_versions: BTreeMap<(LayoutId, Sender), u64>,
    /// Each format that the cluster has had since the first, with the batch that was open when it began.
    #[serde(with = "Since::<15>")]
    pub formats: Vec<(Batch, FormatVersion)>,
    /// The layouts on which release 0.1.0 has published jobs.
    #[serde(with = "Since::<15>")]
    pub conversions: BTreeMap<LayoutId, Conversion>,
    /// Where the batches' numbers have skipped, the oldest first.
    #[serde(with = "Since::<16>")]
    pub eras: Vec<Era>,
    /// What it follows from.
    #[serde(with = "Since::<17>")]
    pub descent: Descent,
}

impl Placement {
    /// The conversion that a new copy of a cell begins with, as long as no later checkpoint is stable.
    pub fn due_conversion(&self, measure: LayoutId) -> Option<&Conversion> {
        let stable = self.measures.get(&measure)?.stable.batch;
        self.conversions.get(&measure).filter(|conversion| stable <= conversion.through)
    }

    /// The format that the cluster has reached.
    pub fn format(&self) -> FormatVersion {
        self.formats.last().map_or(FormatVersion::FIRST, |&(_, format)| format)
    }

    /// The format that the job of a closed `batch` runs in. No job runs in the first.
    pub fn format_at(&self, batch: Batch) -> FormatVersion {
        let place = self.formats.partition_point(|&(first, _)| first <= batch).saturating_sub(1);
        self.formats.get(place).map_or(FormatVersion::OLDEST, |&(_, format)| format)
    }
}

/// One member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its number.
    pub id: NodeId,
    /// The `host:port` where other nodes reach it.
    pub address: String,
    /// Nodes that name the same machine fail together.
    pub machine: String,
    /// So may all that name the same zone.
    pub zone: Option<String>,
    /// What it does.
    pub roles: Roles,
    /// The cap on its resident memory.
    pub memory_bytes: u64,
}

/// The parts of Roundhouse that a node runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Roles {
    /// It holds the log.
    pub log: bool,
    /// It serves clients.
    pub gateway: bool,
    /// It may be given cells, relays and checkpoints.
    pub worker: bool,
}

impl Roles {
    /// Whether it works, and no client waits for it directly.
    pub fn is_only_worker(self) -> bool {
        self.worker && !self.log && !self.gateway
    }

    /// The contract's names for them.
    pub fn names(self) -> Vec<&'static str> {
        let names = [(self.gateway, "gateway"), (self.log, "log"), (self.worker, "worker")];
        names.into_iter().filter(|&(has, _)| has).map(|(_, name)| name).collect()
    }
}

/// Where one measure's work is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutPlacement {
    /// Its graph.
    pub graph: Arc<GraphEntry>,
    /// For each cell, the nodes that run a copy of it.
    pub replica_nodes: Vec<Vec<NodeId>>,
    /// For each cell, the nodes that must hold its checkpoints.
    pub checkpoint_replicas: Vec<Vec<NodeId>>,
    /// For each diagonal, the nodes that run a copy of its relay.
    pub relays: Vec<Vec<NodeId>>,
    /// The newest checkpoint that was whole on enough disks. New copies start from it.
    pub stable: Checkpoint,
    /// The checkpoint that is being made, if any. There is one at a time.
    pub pending: Option<Batch>,
    /// Its last job, if it has had neither jobs nor updates for a while. Copies that have finished that ask for nothing more.
    pub idle_after: Option<Batch>,
    /// The jobs since `stable` that another release's method has published, if there may be any.
    #[serde(with = "Since::<17>")]
    pub rebuild: Option<Arc<Rebuild>>,
    /// The last checkpoint that was given up for want of disk space. None up to it is ordered again.
    #[serde(with = "Since::<18>")]
    pub given_up: Batch,
}

/// How a graph's cells get past the jobs of an older method. They run those with their own, and nobody is shown the results.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebuild {
    /// The last of those jobs. The cells must come to its edges, its digest and its claims.
    pub through: Batch,
    /// Its summary, unless a forced recovery has lost that.
    pub summary: Option<Bytes>,
    /// The last job that had been closed. The older method may have left a checkpoint under its name, or an earlier one's.
    pub closed: Batch,
}

/// How a graph's cells get past the jobs of release 0.1.0, which no later program can run again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conversion {
    /// The last of those jobs.
    pub through: Batch,
    /// Its summary, unless a forced recovery has lost that.
    pub summary: Option<Bytes>,
    /// The most that a cell has needed in any of them since the stable checkpoint.
    #[serde(rename = "room_bytes")]
    pub quota_bytes: u64,
}

impl LayoutPlacement {
    /// The part of a graph whose work has not been given out yet.
    pub fn unplaced(graph: Arc<GraphEntry>, stable: Checkpoint) -> Self {
        let grid = graph.layout.setup.grid;
        let (replica_nodes, relays) =
            (vec![Vec::new(); grid.cell_count()], vec![Vec::new(); grid.diagonal_count().into()]);
        Self {
            graph,
            checkpoint_replicas: replica_nodes.clone(),
            replica_nodes,
            relays,
            stable,
            pending: None,
            idle_after: None,
            rebuild: None,
            given_up: Batch(0),
        }
    }

    /// Whether the checkpoint at `batch` has been given up. If so, no later placement makes it stable.
    pub fn has_given_up(&self, batch: Batch) -> bool {
        self.stable.batch < batch && batch <= self.given_up && self.pending != Some(batch)
    }

    /// Whether `stable` has files. Until it has, a new copy starts from the empty graph, or from an import.
    pub fn has_checkpoint(&self) -> bool {
        self.stable.batch > self.graph.created
    }

    /// The nodes that run a copy of `sender`. There are none once an old layout has been stopped.
    pub fn copies(&self, sender: Sender) -> &[NodeId] {
        match sender {
            Sender::Relay(diagonal) => self.relays.get(usize::from(diagonal)),
            Sender::Cell(cell) => self.replica_nodes.get(cell.index()),
        }
        .map_or(&[], Vec::as_slice)
    }
}

/// A point between two jobs at which all of a measure's cells were saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The job before it.
    pub batch: Batch,
    /// The entry that closed that job.
    pub closed_at: LogIndex,
}

/// One cell at one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    /// Whose cell.
    pub measure: LayoutId,
    /// Which cell.
    pub cell: CellId,
    /// As of which job.
    pub batch: Batch,
}

/// About how many batches a replica replays in the time that it takes to load a cell of `cell_bytes`.
///
/// One that is behind by fewer should not start again from a newer checkpoint.
pub fn replayed_batches_max(cell_bytes: u64) -> u64 {
    cell_bytes / (16 << 20)
}

/// Asks the leader for the placement. It first proves that it still leads, so no graph that was created before is missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPlacement;
call!(171, GetPlacement => FromLeader<Arc<Placement>>);
