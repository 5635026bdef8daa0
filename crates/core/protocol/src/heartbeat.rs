//! What each node runs and holds. It comes up to the log's leader, by way of an aggregator.

use roundhouse_model::{CellId, LayoutId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Abridged, FromLeader, Holding, PlacementNews, Roster, Vitals};

/// One node's sign of life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Whose.
    pub node: NodeId,
    /// Differs at each of its starts.
    pub incarnation: u64,
    /// The placement that it has acted on: it runs nothing that this version does not give it.
    pub placement_version: u64,
    /// The cells that it runs, each with the last job it finished. One that is still being loaded is left out.
    pub running: Vec<Holding>,
    /// The checkpoints that it has checked and synced.
    pub keeping: Vec<Holding>,
    /// Its disk has just refused a write, or it cannot reach the log's leader. So its work is better done elsewhere.
    pub is_degraded: bool,
    /// How much of the last second or two it wanted to run and could not.
    pub starvation: Starvation,
    /// The cells that it has given up, as their work panics whenever it is tried. One of each graph at most.
    pub failures: Vec<CellFailure>,
    /// Its memory and traffic, for operators to see.
    pub vitals: Vitals,
}

/// How much of the time a node waits for its machine. It is coarse, as a heartbeat in which it changes cannot be abridged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Starvation {
    /// Under a quarter.
    #[default]
    Little,
    /// In between.
    Some,
    /// Three quarters or more.
    Severe,
    /// From format 17: most of its links lose packets.
    Lossy,
    /// From format 17: a write to its disk has lately begun, and none has ended.
    Hung,
}

/// A cell that has met a bug in the program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellFailure {
    /// Whose cell it is.
    pub measure: LayoutId,
    /// Which.
    pub cell: CellId,
    /// How the message of its panic begins.
    pub error: String,
}

impl Heartbeat {
    /// The time between two of a node's heartbeats.
    pub const PAUSE_MS: u64 = 250;
    /// The same while the cluster is at rest. A node's failure must still show within two seconds.
    pub const RESTING_PAUSE_MS: u64 = 750;
}

/// A reading of one leader's clock. A heartbeat that quotes it was made later, whatever any other clock says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beacon {
    /// The leader's term.
    pub term: u64,
    /// The cluster state's time.
    pub at_ms: u64,
}

/// A heartbeat, with proof of how old it is at most. It may have lain in a paused aggregator while its node lost its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedHeartbeat {
    /// What the node said.
    pub heartbeat: Heartbeat,
    /// The last beacon that it had seen by then.
    pub after: Option<Beacon>,
}

/// Brings the leader the heartbeats that an aggregator has heard since its last call.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeats {
    /// Who calls.
    pub aggregator: NodeId,
    /// Names this call, and the [`Roster`] that it makes. No other has it, even after a restart.
    pub serial: u64,
    /// The call whose roster this one builds on, if any.
    pub base: Option<u64>,
    /// The heartbeats that are sent in full.
    pub heartbeats: Vec<DatedHeartbeat>,
    /// The rest, as the roster of `base` abridged them.
    pub abridged: Option<Abridged>,
    /// The sender's placement; 0 if it has none.
    pub placement_version: u64,
}
call!(24, Heartbeats => FromLeader<Bulletin>);

impl Heartbeats {
    /// All of its heartbeats, and the roster that it makes, given that of its base.
    pub fn read(&self, base: &Roster) -> (Vec<DatedHeartbeat>, Roster) {
        let restored = self.abridged.iter().flat_map(|abridged| base.restore(abridged));
        let heartbeats: Vec<_> = restored.chain(self.heartbeats.iter().cloned()).collect();
        let roster = base.with(&heartbeats);
        (heartbeats, roster)
    }
}

/// The leader's answer to [`Heartbeats`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bulletin {
    /// If not, the leader lacks the call's base. It has heard only the heartbeats in full, and has kept no roster.
    pub is_understood: bool,
    /// Whether nothing has happened for a while. The heartbeats of this call may then be followed by slow ones.
    pub is_at_rest: bool,
    /// For the next heartbeats to quote.
    pub beacon: Beacon,
    /// What the sender's placement lacks, if anything.
    pub news: Option<PlacementNews>,
}

/// Asks the leader which nodes last said that they hold a checkpoint, when its checkpoint replicas do not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holders(pub Holding);
call!(25, Holders => FromLeader<Vec<NodeId>>);

/// Tells the leader that a node is about to stop, so that its work is moved. It is repeated until the answer is yes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MayStop {
    /// Which node.
    pub node: NodeId,
    /// Which of its starts.
    pub incarnation: u64,
}
call!(95, MayStop => FromLeader<bool>);
