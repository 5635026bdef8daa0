//! What the leader's services remember between calls. None of it is replicated, so a new leader starts without.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use roundhouse_cluster_state::leader::{Refused, Setbacks};
use roundhouse_cluster_state::{Closing, ClusterState, MigrationPlan};
use roundhouse_model::{LayoutId, NodeId};
use roundhouse_protocol::{HeldStep, NodeEntry};
use tokio::time::Instant;

use crate::drift::Drift;
use crate::repacking::Searches;

/// What the other voters' clocks have shown.
#[derive(Default)]
pub(crate) struct Readings {
    /// When this node began to lead.
    pub since: Option<Instant>,
    pub clocks: BTreeMap<NodeId, Drift>,
    /// The step that each one's last reading has left out.
    pub held: BTreeMap<NodeId, Option<HeldStep>>,
    /// The share of this node's time that a majority's clocks do not count, as they run slower.
    pub excess: f64,
}

/// A backup's order for checkpoints at one batch. Busy graphs nearly always have one pending, so until then they begin none.
pub(crate) struct Order {
    pub graphs: Vec<LayoutId>,
    /// Whether the next close is to be that batch's.
    pub is_ripe: bool,
    /// It lapses by itself, as the backup may be gone.
    pub until: Instant,
}

/// How far a leader has come in asking the other nodes, before it founds a cluster or a generation.
#[derive(Default)]
pub(crate) struct Inquiry {
    pub began_at: Option<Instant>,
    /// What it is waiting for, in words for an operator.
    pub obstacle: Option<String>,
    /// Whether that is a witness of an earlier log, which no wait will end.
    pub is_opposed: bool,
}

/// What a leader knows of graphs that should move.
#[derive(Default)]
pub(crate) struct Growth {
    /// The graphs that have had an insert refused as full since the last look.
    pub refused: BTreeSet<Refused>,
    pub setbacks: Setbacks,
    /// A graph whose updates get 429 just now, so that its cells catch up and can count them all.
    pub held: Option<LayoutId>,
    pub resizing: Option<Resizing>,
    /// When each node last asked by itself for less memory than its cells need. It runs none meanwhile.
    pub too_small: BTreeMap<NodeId, u64>,
    /// A graph that is being counted for a split.
    pub splitting: Option<LayoutId>,
    pub searches: Searches,
}

impl Growth {
    /// Whether `closing` would only queue another job for cells that are about to be replaced by many more.
    ///
    /// The open batch goes to the new cells. But the old ones must first do every job that they were given, and export its edges.
    pub fn puts_off(&self, cluster_state: &ClusterState, closing: &Closing) -> bool {
        self.splitting.is_some_and(|id| closing.joining == [id] && cluster_state.flooded_graphs().any(|it| it == id))
    }
}

/// A change of memory that needs graphs to move first.
pub(crate) struct Resizing {
    pub nodes: Vec<NodeEntry>,
    pub asked_ms: u64,
    /// The moves that are left to make. They are all planned before the first is made, so that a refusal changes nothing.
    pub moves: VecDeque<MigrationPlan>,
    pub is_refused: bool,
}
