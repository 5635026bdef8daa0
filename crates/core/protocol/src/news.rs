//! What a node is told when its placement is out of date.
//!
//! A placement grows with the cluster, and changes twice for every checkpoint. Sent whole to the √N nodes that each sender
//! serves, it would cost N^1.5 bytes each time. So only a node that starts, or a change of members or graphs, needs all of it.

use std::sync::Arc;

use roundhouse_model::{Batch, LayoutId, Lineage, NodeId, Position, Since};
use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Descent, Placement, Sender};

/// Brings an older placement up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementNews {
    /// The whole of the newer one.
    Whole(Arc<Placement>),
    /// Only what has changed.
    Amendment(Amendment),
}

/// It usually comes with the answer to a heartbeat. The leader also sends it straight to a node that has been given work.
impl roundhouse_environment::Notice for PlacementNews {
    const KIND: u8 = 61;
}

/// All that has changed between two versions of the placement, which have the same members and graphs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    since_version: u64,
    version: u64,
    /// Each measure's stable and pending checkpoint, and the job after which it is idle.
    checkpoints: Vec<(Checkpoint, Option<Batch>, Option<Batch>)>,
    moved: Vec<Moved>,
    /// The entry that made the newer one.
    #[serde(with = "Since::<17>")]
    last: Option<Position>,
    /// The log's timelines, if they have changed, with the version that did that.
    #[serde(with = "Since::<17>")]
    timelines: Option<(Arc<Lineage>, u64)>,
}

/// Where a cell or a relay is now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Moved {
    what: (LayoutId, Sender),
    version: u64,
    replica_nodes: Vec<NodeId>,
    checkpoint_replicas: Vec<NodeId>,
}

impl PlacementNews {
    /// What `placement` has to tell a node whose own is of `known_version`, if anything.
    pub fn of(placement: &Arc<Placement>, known_version: u64) -> Option<Self> {
        match known_version {
            known if known >= placement.version => None,
            known if known < placement.members_version => Some(Self::Whole(placement.clone())),
            known => Some(Self::Amendment(Amendment::new(placement, known))),
        }
    }

    /// The placement that follows `known`. `None` if this is old news, or was meant for a newer placement than that.
    pub fn update(self, known: Option<&Placement>) -> Option<Arc<Placement>> {
        let (last, mut placement) = match self {
            Self::Whole(placement) if known.is_some_and(|known| known.version >= placement.version) => return None,
            Self::Whole(placement) => (placement.descent.ancestry.last(), placement),
            Self::Amendment(amendment) => (amendment.last, Arc::new(amendment.apply_to(known?)?)),
        };
        // Versions say which is the later only within one history.
        if let Some(known) = known.filter(|_| last.is_some()) {
            placement.follow(known, last);
        }
        Some(placement)
    }
}

impl Amendment {
    fn new(placement: &Placement, since_version: u64) -> Self {
        let moved = |(&(measure, sender), &version): (&(LayoutId, Sender), &u64)| {
            let part = &placement.measures[&measure];
            let (replica_nodes, checkpoint_replicas) = match sender {
                Sender::Cell(cell) => (part.copies(sender).to_vec(), part.checkpoint_replicas[cell.index()].clone()),
                Sender::Relay(diagonal) => (part.relays[usize::from(diagonal)].clone(), Vec::new()),
            };
            Moved { what: (measure, sender), version, replica_nodes, checkpoint_replicas }
        };
        let Descent { ancestry, timelines_version, .. } = &placement.descent;
        Self {
            last: ancestry.last(),
            timelines: (*timelines_version > since_version).then(|| (ancestry.timelines.clone(), *timelines_version)),
            since_version,
            version: placement.version,
            checkpoints: placement.measures.values().map(|part| (part.stable, part.pending, part.idle_after)).collect(),
            moved: placement
                .moved_versions
                .iter()
                .filter(|&(_, &version)| version > since_version)
                .map(moved)
                .collect(),
        }
    }

    /// It suits any placement between its two versions, as it says where things are and not how they got there.
    fn apply_to(self, known: &Placement) -> Option<Placement> {
        let mut placement = (self.since_version..self.version).contains(&known.version).then(|| known.clone())?;
        (placement.version, placement.descent.ancestry.end) = (self.version, self.last.map_or(0, |it| it.index));
        if let Some(timelines) = self.timelines {
            (placement.descent.ancestry.timelines, placement.descent.timelines_version) = timelines;
        }
        for (part, checkpoints) in placement.measures.values_mut().zip(self.checkpoints) {
            (part.stable, part.pending, part.idle_after) = checkpoints;
        }
        for Moved { what: (measure, sender), version, replica_nodes, checkpoint_replicas } in self.moved {
            let part = placement.measures.get_mut(&measure)?;
            match sender {
                Sender::Cell(cell) => {
                    // An old layout that has been stopped has checkpoint replicas only.
                    part.replica_nodes
                        .get_mut(cell.index())
                        .into_iter()
                        .for_each(|nodes| nodes.clone_from(&replica_nodes));
                    *part.checkpoint_replicas.get_mut(cell.index())? = checkpoint_replicas;
                }
                Sender::Relay(diagonal) => *part.relays.get_mut(usize::from(diagonal))? = replica_nodes,
            }
            placement.moved_versions.insert((measure, sender), version);
        }
        Some(placement)
    }
}
