//! Telling the checkpoints of two histories apart, after the cluster has run on old copies of its log's disks.
//!
//! Both have used the same names, so only the node that has a file says anything about it. This log's side made each of its stable
//! checkpoints on the nodes that it lists for that. Any other copy serves only if those have none, as it may be from before the fork.

use std::collections::BTreeMap;

use roundhouse_model::NodeId;
use roundhouse_protocol::{Holding, Inventory, KeptBookmark};

use crate::ClusterState;

/// What one disk shows of the side that it is on.
pub struct Holder<'a> {
    /// Whose it is, if that is known.
    pub node: Option<NodeId>,
    /// What it has kept as a witness.
    pub bookmark: Option<KeptBookmark>,
    /// Its checkpoints.
    pub inventory: &'a Inventory,
}

impl ClusterState {
    /// For each of the `holders`, its files that count as this log's stable checkpoints. Nothing, unless the log has noted a rollback.
    pub fn own_side(&self, holders: &[Holder<'_>]) -> Option<Vec<Vec<Holding>>> {
        self.rollback_witness()?;
        let ranked = Vec::from_iter(holders.iter().map(|holder| self.ranked(holder)));
        let mut best = BTreeMap::new();
        for &(file, rank) in ranked.iter().flatten() {
            best.entry(file).and_modify(|best: &mut [bool; 3]| *best = rank.max(*best)).or_insert(rank);
        }
        let best_of = |files: Vec<(Holding, _)>| {
            files.into_iter().filter(|(file, rank)| best[file] == *rank).map(|it| it.0).collect()
        };
        Some(ranked.into_iter().map(best_of).collect())
    }

    /// The files of `holder` that are named like a stable checkpoint's, each with how far it can be trusted.
    fn ranked(&self, &Holder { node, bookmark, inventory }: &Holder<'_>) -> Vec<(Holding, [bool; 3])> {
        let is_of_other_side = bookmark.is_some_and(|kept| self.has_lost_any_of(&kept))
            || inventory.checkpoints.iter().any(|file| file.batch > self.open_batch);
        let rank = |&file: &Holding| {
            let part = self.placement().measures.get(&file.measure).filter(|part| part.stable.batch == file.batch)?;
            let is_listed = node.is_some_and(|node| {
                part.checkpoint_replicas.get(file.cell.index()).is_some_and(|it| it.contains(&node))
            });
            Some((file, [!is_of_other_side, !inventory.damaged.contains(&file), is_listed]))
        };
        inventory.checkpoints.iter().filter_map(rank).collect()
    }
}
