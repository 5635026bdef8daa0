//! The layouts that the cluster has chosen. When a graph moves counts as configuration, so a checker must be told.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_plan::MATCHING;
use roundhouse_protocol::{GraphEntry, Migration, Placement};
use tokio::sync::watch;

/// All that any node's placement has shown.
#[derive(Default)]
pub struct Layouts {
    placements: BTreeMap<NodeId, watch::Receiver<Option<Arc<Placement>>>>,
    version: u64,
    graphs: BTreeMap<LayoutId, Arc<GraphEntry>>,
    /// By the new layout.
    pub migrations: BTreeMap<LayoutId, Migration>,
}

impl Layouts {
    /// Follows the placement of a node that has just started.
    pub(crate) fn follow(&mut self, node: NodeId, placement: watch::Receiver<Option<Arc<Placement>>>) {
        self.placements.insert(node, placement);
    }

    /// Takes note of the nodes' placements.
    pub(crate) fn poll(&mut self) {
        let mut placements =
            Vec::from_iter(self.placements.values().filter_map(|placement| placement.borrow().clone()));
        placements.retain(|placement| placement.members_version > self.version);
        for placement in placements {
            self.version = self.version.max(placement.members_version);
            self.graphs.extend(placement.measures.iter().map(|(&id, part)| (id, part.graph.clone())));
            self.migrations.extend(placement.migrations.iter().map(|&migration| (migration.to, migration)));
        }
    }

    /// The newest placement that any node has.
    pub fn placement(&self) -> Option<Arc<Placement>> {
        self.placements
            .values()
            .filter_map(|placement| placement.borrow().clone())
            .max_by_key(|placement| placement.version)
    }

    /// The layouts that `compat` has had after its first, in order. One whose import was made again has never run a batch.
    pub fn of_compat(&self) -> impl Iterator<Item = &GraphEntry> {
        let is_replaced = |id: &LayoutId| {
            let later = || self.migrations.range(id.next()..).map(|(_, migration)| migration.from);
            self.migrations.get(id).is_some_and(|own| later().any(|from| from == own.from))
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
        for [from, to] in [[0, 2], [0, 3], [3, 4]].map(|ids| ids.map(LayoutId)) {
            layouts.graphs.insert(to, Arc::new(GraphEntry { former_ids: former_ids.clone(), ..first.clone() }));
            layouts.migrations.insert(to, Migration { from, to, saved_as: None, is_imported: false, cell_bytes: 0 });
            former_ids.push(to);
        }
        assert_eq!(Vec::from_iter(layouts.of_compat().map(|graph| graph.former_ids.len())), [2, 3]);
    }
}
