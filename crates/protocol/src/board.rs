//! Who does what, which goes down from the log to every node, and the heartbeats that come up.

use std::collections::BTreeMap;

use roundhouse_model::{Batch, CellId, MeasureId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Abridged, BoardNews, FromLeader, LogIndex, Roster, Sender, Vitals};

/// The committed assignment of work. Safety never rests on a node having the newest: an old one only wastes effort.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Board {
    /// Grows with every change, from 1.
    pub version: u64,
    /// The members, in order of id.
    pub nodes: Vec<NodeEntry>,
    /// One for each measure.
    pub measures: Vec<MeasureBoard>,
    /// The version that last changed `nodes`.
    pub members_version: u64,
    /// For each cell and relay that has ever been moved, the version that last changed its runners or keepers.
    pub moved_versions: BTreeMap<(MeasureId, Sender), u64>,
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
    /// What it does.
    pub roles: Roles,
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
pub struct MeasureBoard {
    /// For each cell, the nodes that run a copy of it.
    pub runners: Vec<Vec<NodeId>>,
    /// For each cell, the nodes that must hold its checkpoints.
    pub keepers: Vec<Vec<NodeId>>,
    /// For each diagonal, the nodes that run a copy of its relay.
    pub relays: Vec<Vec<NodeId>>,
    /// The newest checkpoint that was whole on enough disks. Every new copy starts from it. Batch 0 needs no files.
    pub stable: Checkpoint,
    /// The checkpoint that is being made, if any. There is one at a time, and it is never given up.
    pub pending: Option<Batch>,
}

impl MeasureBoard {
    /// The nodes that run a copy of `sender`.
    pub fn copies(&self, sender: Sender) -> &[NodeId] {
        match sender {
            Sender::Relay(diagonal) => &self.relays[usize::from(diagonal)],
            Sender::Cell(cell) => &self.runners[cell.index()],
        }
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

/// One node's sign of life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// Whose.
    pub node: NodeId,
    /// Differs at each of its starts.
    pub incarnation: u64,
    /// The board that it has acted on: it runs nothing that this version does not give it.
    pub board_version: u64,
    /// The cells that it runs, each with the last job it finished. One that is still being loaded is left out.
    pub running: Vec<Holding>,
    /// The checkpoints that it has checked and synced.
    pub keeping: Vec<Holding>,
    /// Its disk has just refused a write, so its work is better done elsewhere.
    pub disk_failing: bool,
    /// Its memory and traffic, for operators to see.
    pub vitals: Vitals,
}

/// One cell at one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    /// Whose cell.
    pub measure: MeasureId,
    /// Which cell.
    pub cell: CellId,
    /// As of which job.
    pub batch: Batch,
}

/// A reading of one leader's clock. A pulse that quotes it was made later, whatever any other clock says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beacon {
    /// The leader's term.
    pub term: u64,
    /// The ledger's time.
    pub at_ms: u64,
}

/// A pulse, with proof of how old it is at most. It may have lain in a paused deputy while its node lost its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedPulse {
    /// What the node said.
    pub pulse: Pulse,
    /// The last beacon that it had seen by then.
    pub after: Option<Beacon>,
}

/// Brings the leader the pulses that a deputy has heard since its last call.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeats {
    /// Who calls.
    pub deputy: NodeId,
    /// Names this call, and the [`Roster`] that it makes. No other has it, even after a restart.
    pub serial: u64,
    /// The call whose roster this one builds on, if any.
    pub base: Option<u64>,
    /// The pulses that are sent in full.
    pub pulses: Vec<DatedPulse>,
    /// The rest, as the roster of `base` abridged them.
    pub abridged: Option<Abridged>,
    /// The sender's board; 0 if it has none.
    pub board_version: u64,
}
call!(24, Heartbeats => FromLeader<Bulletin>);

impl Heartbeats {
    /// All of its pulses, and the roster that it makes, given that of its base.
    pub fn read(&self, base: &Roster) -> (Vec<DatedPulse>, Roster) {
        let restored = self.abridged.iter().flat_map(|abridged| base.restore(abridged));
        let pulses: Vec<_> = restored.chain(self.pulses.iter().cloned()).collect();
        let roster = base.with(&pulses);
        (pulses, roster)
    }
}

/// The leader's answer to [`Heartbeats`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bulletin {
    /// If not, the leader lacks the call's base. It has heard only the pulses in full, and has kept no roster.
    pub is_understood: bool,
    /// For the next pulses to quote.
    pub beacon: Beacon,
    /// What the sender's board lacks, if anything.
    pub news: Option<BoardNews>,
}

/// Asks the leader which nodes last said that they hold a checkpoint, when its keepers do not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holders(pub Holding);
call!(25, Holders => FromLeader<Vec<NodeId>>);
