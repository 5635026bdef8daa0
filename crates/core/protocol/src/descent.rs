//! Which history a checkpoint is of, and whether that is the cluster's.
//!
//! A file's name is a layout, a cell and a batch, and two histories may use the same. So each file also says which entry has closed
//! its job, and each placement which entries it follows from.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Ancestry, LayoutId, NodeId, Order, Position, Timeline};
use serde::{Deserialize, Serialize};

use crate::{FromLeader, Holding, Inventory, Placement, Provenance};

/// What a placement follows from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    /// The log, through the entry that made this version.
    pub ancestry: Ancestry,
    /// The version that last had other timelines than the one before.
    pub timelines_version: u64,
    /// The checkpoints of lost histories that forced recoveries have gone on from: the last of each layout.
    pub adopted: BTreeMap<LayoutId, Position>,
    /// Set if this node has heard of placements from two histories. The log lacks one of their positions.
    #[serde(skip)]
    pub clash: Option<[Position; 2]>,
}

impl Descent {
    /// Makes it that of the placement's next `version`.
    pub fn advance(&mut self, ancestry: Ancestry, version: u64) {
        if ancestry.timelines != self.ancestry.timelines {
            self.timelines_version = version;
        }
        self.ancestry = ancestry;
    }
}

/// Where a checkpoint comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth {
    /// The entry that closed its job.
    pub position: Position,
    /// The number of the last forced recovery before its batch.
    pub recovery: u16,
}

/// The history that a worker has last served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    /// The number of its last forced recovery.
    pub recovery: u16,
    /// Its log, at least into the last timeline that the worker has heard of.
    pub ancestry: Ancestry,
}

impl Provenance {
    /// Nothing for a file of a format before 17.
    pub fn birth(&self) -> Option<Birth> {
        Some(Birth { position: self.position?, recovery: self.recovery })
    }
}

impl Placement {
    /// How the `file` that comes from `position` stands to this placement.
    pub fn order(&self, file: Holding, position: Position) -> Order {
        self.order_in(&self.descent.ancestry, file, position)
    }

    /// The same for a longer or a shorter `ancestry` of the same log.
    pub fn order_in(&self, ancestry: &Ancestry, file: Holding, position: Position) -> Order {
        let adopted = self.descent.adopted.get(&file.measure);
        match adopted.is_some_and(|it| it.timeline == position.timeline && it.index >= position.index) {
            true => Order::Before,
            // A log of that format could not note what it adopted.
            false if self.format_at(file.batch) < Timeline::FORMAT => Order::Forgotten,
            false => ancestry.order(position),
        }
    }

    /// Notes a clash, unless this placement follows from the `known` one and has the `last` position that its news named.
    pub(crate) fn follow(self: &mut Arc<Self>, known: &Self, last: Option<Position>) {
        let (ancestry, earlier) = (&self.descent.ancestry, &known.descent.ancestry);
        let is_forked = ancestry.last() != last || ancestry.is_forked_from(earlier);
        // A node that has run alone starts again when it finds that its cluster has grown.
        let is_news = is_forked && known.history == self.history && known.nodes.len() > 1;
        let clash = known.descent.clash.or(earlier.last().zip(last).filter(|_| is_news).map(Into::into));
        if clash.is_some() {
            Arc::make_mut(self).descent.clash = clash;
        }
    }
}

impl Inventory {
    /// Leaves out the files that say where they come from, and that `keeps` refuses.
    pub fn retain(&mut self, keeps: impl Fn(Holding, Birth) -> bool) {
        let gone = Vec::from_iter(self.births.extract_if(.., |(file, birth)| !keeps(*file, *birth)).map(|it| it.0));
        self.remove(&gone);
    }

    /// Leaves out the files that are `gone`, of which none has a birth.
    pub fn remove(&mut self, gone: &[Holding]) {
        for files in [&mut self.checkpoints, &mut self.exports, &mut self.damaged] {
            files.retain(|file| !gone.contains(file));
        }
        self.provenances.retain(|(file, _)| !gone.contains(file));
    }
}

/// Tells the leader that a node has a checkpoint or a placement from a position which its present placement lacks.
///
/// If the log lacks it too, the cluster has run on old copies. It then stops, and there is no answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShowPosition(pub NodeId, pub Position);
call!(173, ShowPosition => FromLeader<Shown>);

/// Why a position that was shown does not stop the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shown {
    /// The log has it, and the placement is behind.
    Own,
    /// The node has begun the cluster alone, so the position may be of a second log.
    OfSecondLog,
}
