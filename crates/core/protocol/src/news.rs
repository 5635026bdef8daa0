//! What a node is told when its board is out of date.
//!
//! A board grows with the cluster, and changes twice for every checkpoint. Sent whole to the √N nodes that each sender
//! serves, it would cost N^1.5 bytes each time. So only a node that starts, or a change of members or graphs, needs all of it.

use std::sync::Arc;

use roundhouse_model::{Batch, MeasureId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Board, Checkpoint, Sender};

/// Brings an older board up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BoardNews {
    /// The whole of the newer one.
    Whole(Arc<Board>),
    /// Only what has changed.
    Amendment(Amendment),
}

/// It usually comes with the answer to a pulse. The leader also sends it straight to a node that has been given work.
impl roundhouse_host::Notice for BoardNews {
    const KIND: u8 = 61;
}

/// All that has changed between two versions of the board, which have the same members and graphs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    since_version: u64,
    version: u64,
    /// Each measure's stable and pending checkpoint, and the job after which it is idle.
    checkpoints: Vec<(Checkpoint, Option<Batch>, Option<Batch>)>,
    moved: Vec<Moved>,
}

/// Where a cell or a relay is now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Moved {
    what: (MeasureId, Sender),
    version: u64,
    runners: Vec<NodeId>,
    keepers: Vec<NodeId>,
}

impl BoardNews {
    /// What `board` has to tell a node whose own is of `known_version`, if anything.
    pub fn of(board: &Arc<Board>, known_version: u64) -> Option<Self> {
        match known_version {
            known if known >= board.version => None,
            known if known < board.members_version => Some(Self::Whole(board.clone())),
            known => Some(Self::Amendment(Amendment::new(board, known))),
        }
    }

    /// The board that follows `known`. `None` if this is old news, or was meant for a newer board than that.
    pub fn update(self, known: Option<&Board>) -> Option<Arc<Board>> {
        match self {
            Self::Whole(board) => known.is_none_or(|known| known.version < board.version).then_some(board),
            Self::Amendment(amendment) => amendment.apply_to(known?).map(Arc::new),
        }
    }
}

impl Amendment {
    fn new(board: &Board, since_version: u64) -> Self {
        let moved = |(&(measure, sender), &version): (&(MeasureId, Sender), &u64)| {
            let part = &board.measures[&measure];
            let (runners, keepers) = match sender {
                Sender::Cell(cell) => (part.copies(sender).to_vec(), part.keepers[cell.index()].clone()),
                Sender::Relay(diagonal) => (part.relays[usize::from(diagonal)].clone(), Vec::new()),
            };
            Moved { what: (measure, sender), version, runners, keepers }
        };
        Self {
            since_version,
            version: board.version,
            checkpoints: board.measures.values().map(|part| (part.stable, part.pending, part.idle_after)).collect(),
            moved: board.moved_versions.iter().filter(|&(_, &version)| version > since_version).map(moved).collect(),
        }
    }

    /// It suits any board between its two versions, as it says where things are and not how they got there.
    fn apply_to(self, known: &Board) -> Option<Board> {
        let mut board = (self.since_version..self.version).contains(&known.version).then(|| known.clone())?;
        board.version = self.version;
        for (part, checkpoints) in board.measures.values_mut().zip(self.checkpoints) {
            (part.stable, part.pending, part.idle_after) = checkpoints;
        }
        for Moved { what: (measure, sender), version, runners, keepers } in self.moved {
            let part = board.measures.get_mut(&measure)?;
            match sender {
                Sender::Cell(cell) => {
                    // An old layout that has been stopped has keepers only.
                    part.runners.get_mut(cell.index()).into_iter().for_each(|nodes| nodes.clone_from(&runners));
                    *part.keepers.get_mut(cell.index())? = keepers;
                }
                Sender::Relay(diagonal) => *part.relays.get_mut(usize::from(diagonal))? = runners,
            }
            board.moved_versions.insert((measure, sender), version);
        }
        Some(board)
    }
}
