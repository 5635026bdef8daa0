//! Taking room back from a node that does not say that it has let go of it.
//!
//! A node that is cut off from the leader may still run cells that the placement has taken from it, and yet be sent updates.
//! If their room went to its other cells, it would pass its cap. So the entry that frees the room also sets a *fence*: no
//! cell applies a later update until its node has acted on a given version of the placement.

use roundhouse_protocol::LogIndex;
use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// The entries that have set a fence, each with its version of the placement. Both rise.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fences(Vec<(u64, u64)>);

impl Fences {
    /// The placement that a node must have acted on before it applies the updates of an entry that is still needed.
    pub fn at(&self, LogIndex(index): LogIndex) -> u64 {
        self.0.iter().rfind(|&&(set_at, _)| set_at < index).map_or(0, |&(_, version)| version)
    }
}

impl ClusterState {
    /// All fences that matter to the entries that are still needed.
    pub fn fences(&self) -> &Fences {
        &self.fences
    }

    /// Sets a fence in the entry that is being applied, unless an earlier one is as high.
    pub(crate) fn fence(&mut self, version: u64) {
        let (cut, Fences(fences)) = (self.cuts.cut.index.min(self.first_needed() - 1), &mut self.fences);
        fences.drain(..fences.partition_point(|&(set_at, _)| set_at <= cut).saturating_sub(1));
        if fences.last().is_none_or(|&(_, highest)| highest < version) {
            fences.push((self.end.index, version));
        }
    }
}
