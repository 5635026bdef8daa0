//! The layouts that the cluster has chosen. When a graph moves counts as configuration, so a checker must be told.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{MeasureId, NodeId};
use roundhouse_plan::MATCHING;
use roundhouse_protocol::{Board, GraphEntry, Handover};
use tokio::sync::watch;

/// All that any node's board has shown.
#[derive(Default)]
pub struct Layouts {
    boards: BTreeMap<NodeId, watch::Receiver<Option<Arc<Board>>>>,
    version: u64,
    graphs: BTreeMap<MeasureId, Arc<GraphEntry>>,
    /// By the new layout.
    pub handovers: BTreeMap<MeasureId, Handover>,
}

impl Layouts {
    /// Follows the board of a node that has just started.
    pub(crate) fn follow(&mut self, node: NodeId, board: watch::Receiver<Option<Arc<Board>>>) {
        self.boards.insert(node, board);
    }

    /// Takes note of the nodes' boards.
    pub(crate) fn poll(&mut self) {
        let mut boards = Vec::from_iter(self.boards.values().filter_map(|board| board.borrow().clone()));
        boards.retain(|board| board.members_version > self.version);
        for board in boards {
            self.version = self.version.max(board.members_version);
            self.graphs.extend(board.measures.iter().map(|(&id, part)| (id, part.graph.clone())));
            self.handovers.extend(board.handovers.iter().map(|&handover| (handover.to, handover)));
        }
    }

    /// The newest board that any node has.
    pub fn board(&self) -> Option<Arc<Board>> {
        self.boards.values().filter_map(|board| board.borrow().clone()).max_by_key(|board| board.version)
    }

    /// The layouts that `compat` has had after its first, in order. One whose import was made again has never run a batch.
    pub fn of_compat(&self) -> impl Iterator<Item = &GraphEntry> {
        let is_replaced = |id: &MeasureId| {
            let later = || self.handovers.range(id.next()..).map(|(_, handover)| handover.from);
            self.handovers.get(id).is_some_and(|own| later().any(|from| from == own.from))
        };
        let kept = self.graphs.iter().filter(move |(id, _)| !is_replaced(id));
        kept.map(|(_, graph)| &**graph).filter(|graph| graph.former_ids.contains(&MATCHING))
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_plan::{Cluster, Plan};

    use super::*;

    #[test]
    fn an_import_that_is_made_again_is_one_move_and_the_next_is_another() {
        let (mut layouts, first) = (Layouts::default(), Plan::new(&Cluster::of_size(3)).unwrap().first_graph(MATCHING));
        let mut former_ids = vec![MATCHING];
        for [from, to] in [[0, 2], [0, 3], [3, 4]].map(|ids| ids.map(MeasureId)) {
            layouts.graphs.insert(to, Arc::new(GraphEntry { former_ids: former_ids.clone(), ..first.clone() }));
            layouts.handovers.insert(to, Handover { from, to, saved_as: None, is_imported: false });
            former_ids.push(to);
        }
        assert_eq!(Vec::from_iter(layouts.of_compat().map(|graph| graph.former_ids.len())), [2, 3]);
    }
}
