//! The running cluster that a backup is taken from, and which of its graphs are wanted.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roundhouse_client::Graph;
use roundhouse_environment::Host;
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{GraphEntry, LayoutPlacement, LogClient, Placement};
use roundhouse_rounds::{Kind, Kinds, Measure};

/// The pause before the cluster is asked again.
pub(crate) const ATTEMPT_PAUSE: Duration = Duration::from_millis(100);

/// A graph that the backup has to hold.
pub(crate) type Chosen<'a> = (LayoutId, &'a LayoutPlacement);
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
    pub(crate) fn kind(&self, graph: &GraphEntry) -> Result<&Arc<dyn Kind>> {
        let kind = self.kinds.get(&graph.definition.measure);
        kind.with_context(|| format!("this program lacks the measure of {}", graph.name))
    }

    pub(crate) fn measure(&self, graph: &GraphEntry) -> Result<Arc<dyn Measure>> {
        Ok(self.kind(graph)?.build(&graph.definition, &graph.layout))
    }

    /// The graphs that a backup as of `batch` has to hold.
    pub(crate) fn choose<'a>(&self, placement: &'a Placement, batch: Option<Batch>) -> Result<Vec<Chosen<'a>>> {
        let mut chosen = Vec::from_iter(placement.measures.iter().map(|(&id, part)| (id, part)));
        chosen.retain(|(_, part)| self.is_wanted(&part.graph, batch));
        let then = batch.map(|batch| format!(" at batch {batch}")).unwrap_or_default();
        for graph in &self.only {
            ensure!(chosen.iter().any(|(_, part)| part.graph.name == graph.name()), "there is no graph {graph}{then}");
        }
        ensure!(!chosen.is_empty(), "there is no graph to back up");
        Ok(chosen)
    }

    pub(crate) fn is_wanted(&self, graph: &GraphEntry, batch: Option<Batch>) -> bool {
        let is_named = self.only.is_empty() || self.only.iter().any(|only| only.name() == graph.name);
        is_named && !graph.is_dropped() && batch.is_none_or(|batch| graph.created <= batch)
    }
}
