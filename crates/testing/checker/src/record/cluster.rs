//! What the judge is told of a local cluster.

use serde::{Deserialize, Serialize};

use super::NodeId;

/// The shape of a local cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    /// How many nodes there are.
    pub nodes: usize,
    /// The log nodes.
    pub log: Vec<NodeId>,
    /// The nodes that vote beside those. Another node of the same zone may take each one's place.
    #[serde(default)]
    pub standbys: Vec<NodeId>,
    /// The nodes that hold part of a graph.
    pub workers: Vec<NodeId>,
    /// The nodes of each zone, if there are zones.
    #[serde(default)]
    pub zones: Vec<Vec<NodeId>>,
}

impl Layout {
    /// The workers that are no log nodes.
    pub fn plain_workers(&self) -> Vec<NodeId> {
        self.workers.iter().copied().filter(|node| !self.log.contains(node)).collect()
    }
}

/// The flags of `roundhouse up` that change what is promised.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// `--memory`.
    pub memory_kib: u64,
    /// `--epsilon`.
    pub epsilon_thousandths: u64,
    /// `--batch-pause`, if it was given.
    pub batch_pause_us: Option<u64>,
    /// `--filter`, with which every result keeps P10.
    #[serde(default)]
    pub has_filter: bool,
}

/// Those of the contract.
impl Default for Settings {
    fn default() -> Self {
        Settings { memory_kib: 64 * 1024, epsilon_thousandths: 100, batch_pause_us: None, has_filter: false }
    }
}
