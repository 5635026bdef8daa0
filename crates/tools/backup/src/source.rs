//! The running cluster that a backup is taken from, and which of its graphs are wanted.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roundhouse_client::Graph;
use roundhouse_environment::Host;
use roundhouse_model::{Batch, FormatVersion, LayoutId, NodeId};
use roundhouse_protocol::{Bookmark, GraphEntry, LayoutPlacement, ListAddresses, ListBatches, LogClient, Placement};
use roundhouse_rounds::{Kind, Kinds, Measure};

/// The pause before the cluster is asked again.
pub(crate) const ATTEMPT_PAUSE: Duration = Duration::from_millis(100);
const LISTS_ADDRESSES: FormatVersion = FormatVersion(18);

/// A graph that the backup has to hold.
pub(crate) type Chosen<'a> = (LayoutId, &'a LayoutPlacement);

/// The layout whose stable checkpoint a `chosen` graph is made from. In a move, that is the one which it is leaving.
pub(crate) fn base_of<'a>(placement: &'a Placement, chosen: Chosen<'a>) -> Chosen<'a> {
    placement.migration_to(chosen.0).map_or(chosen, |it| (it.from, &placement.measures[&it.from]))
}

/// A running cluster, as one of its nodes would see it.
#[derive(Clone)]
pub struct Source {
    /// The way to its nodes, and a disk with room for one copy of its checkpoints.
    pub host: Host,
    /// The way to its leader.
    pub log: LogClient,
    /// The kinds of measure that its graphs can have.
    pub kinds: Kinds,
    /// The graphs to copy. If it is empty, all are.
    pub only: Vec<Graph>,
    /// How long to wait for a leader, for the batch, and for a log that is not cut before it is copied.
    pub patience: Duration,
    /// A random number, which tells this backup from others that are being taken.
    pub run: u64,
}

impl Source {
    /// Finds the members that have joined lately, of which one may lead.
    pub(crate) async fn learn_addresses(&self) {
        if self.host.format() >= LISTS_ADDRESSES {
            let addresses = self.log.ask_any(&ListAddresses, Duration::from_secs(1)).await;
            addresses.iter().flatten().for_each(|(node, address)| self.host.net().assume(*node, address));
        }
    }

    /// These log nodes, and last the leader, which may be a standby.
    pub(crate) fn with_leader(&self, mut log_nodes: Vec<NodeId>) -> Vec<NodeId> {
        let leader = self.log.leader();
        log_nodes.retain(|&node| Some(node) != leader);
        log_nodes.extend(leader);
        log_nodes
    }

    pub(crate) fn kind(&self, graph: &GraphEntry) -> Result<&Arc<dyn Kind>> {
        let kind = self.kinds.get(&graph.definition.measure);
        kind.with_context(|| format!("this program lacks the measure of {}", graph.name))
    }

    pub(crate) fn measure(&self, graph: &GraphEntry) -> Result<Arc<dyn Measure>> {
        Ok(self.kind(graph)?.build(&graph.definition, &graph.layout))
    }

    /// The graphs that a backup as of `batch` has to hold, each by its newest layout.
    pub(crate) fn choose<'a>(&self, placement: &'a Placement, batch: Option<Batch>) -> Result<Vec<Chosen<'a>>> {
        let mut chosen = Vec::from_iter(placement.measures.iter().map(|(&id, part)| (id, part)));
        chosen.retain(|&(id, part)| self.is_wanted(&part.graph, batch) && placement.migration_from(id).is_none());
        let then = batch.map(|batch| format!(" at batch {batch}")).unwrap_or_default();
        for graph in &self.only {
            ensure!(chosen.iter().any(|(_, part)| part.graph.name == graph.name()), "there is no graph {graph}{then}");
        }
        for GraphEntry { name, life, .. } in chosen.iter().map(|(_, part)| &*part.graph) {
            let remedy = "name a later batch, or the other graphs with --graph";
            ensure!(batch.is_none_or(|it| life.0 <= it), "{name} was not yet undropped{then}: {remedy}");
        }
        ensure!(!chosen.is_empty(), "there is no graph to back up");
        Ok(chosen)
    }

    /// Fails if a graph that was wanted at `batch` has been dropped since, and so is not among the `chosen`.
    pub(crate) async fn ensure_none_is_gone(&self, chosen: &[Chosen<'_>], batch: Batch) -> Result<()> {
        let call = ListBatches { after: None, through: None, seen: Bookmark::default() };
        let listed = self.log.ask(&call, self.patience).await?;
        let remedy = "name a later batch, or the other graphs with --graph";
        for (layout, notes) in &listed.graphs {
            for (name, first, dropped) in &notes.drops {
                let was_wanted = self.is_named(name) && *first <= batch.next() && batch < *dropped;
                ensure!(!was_wanted, "{name} was dropped after batch {batch}: {remedy}");
            }
            // The cluster lists only a graph's last few drops.
            let graph = &listed.placement.measures[layout].graph;
            let has_lost_name = notes.drops.first().is_some_and(|it| graph.created <= batch && batch.next() < it.1);
            ensure!(!has_lost_name || !self.only.is_empty(), "a graph was dropped after batch {batch}: {remedy}");
        }
        // One that was created just after the batch may have the name of the one that has gone.
        let may_lack = self.only.is_empty() || chosen.iter().any(|(_, part)| part.graph.created == batch);
        ensure!(!may_lack || listed.purged_through <= batch, "a graph was purged after batch {batch}: {remedy}");
        Ok(())
    }

    pub(crate) fn is_wanted(&self, graph: &GraphEntry, batch: Option<Batch>) -> bool {
        self.is_named(&graph.name) && !graph.is_dropped() && batch.is_none_or(|batch| graph.created <= batch)
    }

    fn is_named(&self, name: &str) -> bool {
        self.only.is_empty() || self.only.iter().any(|only| only.name() == name)
    }
}
