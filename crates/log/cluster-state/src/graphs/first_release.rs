//! The states of graphs and layouts in a cluster state that still has the format of release 0.1.0.
//!
//! That release kept one record for each layout, with the graph's fields mixed in. A move copied the record, and the old layout
//! passed only its results on to the copy. Its logs must replay with the verdicts that their clients were told. So until the
//! upgrade, an old layout keeps a graph state of its own here too.

use std::collections::BTreeMap;

use roundhouse_model::{Batch, FormatVersion, Grid, LayoutId};
use roundhouse_plan::Policy;
use roundhouse_protocol::Published;
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::States;
use super::graph_state::GraphState;
use super::layout_state::LayoutState;
use crate::ClusterState;

/// The fields of a record, in the order of its bytes. Postcard writes nothing for the nesting, and serde ends at tuples of sixteen.
macro_rules! record {
    ($graph:ident, $layout:ident) => {
        (
            ($layout.policy, $graph.created_ms, $graph.open_updates, $graph.open_share, $graph.has_updates),
            ($layout.in_flight, $graph.is_unfinished, $layout.is_halted, $layout.is_stranded, $graph.was_deleting),
            ($graph.closed_ms, $graph.closed_updates_ms, $graph.touched, $graph.opened_ms),
            ($graph.published.updates, $graph.saved.fingerprint, $graph.published.fingerprint),
            ($graph.dropped_through, $graph.is_past_dropped, $graph.saved.updates, $graph.freshness_ms),
            ($graph.timings, $graph.travel_ms, $layout.wear, $graph.churned, $graph.churned_updates),
            ($layout.needs, $graph.results, $layout.trail, $graph.sources),
            ($layout.last_checkpoint.positions, $layout.last_checkpoint.fingerprint, $graph.oldest_ticket),
        )
    };
}

struct Record(GraphState, LayoutState);

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(bytes: D) -> Result<Self, D::Error> {
        let (grid, empty) = (Grid::new(1, 1), Outcome::default());
        let policy = Policy { grid, copies: 0, every_batch: false, overdue_ms: 0, wait_ms_max: 0 };
        let (mut graph, mut layout) = (GraphState::new(grid, &empty, Batch(0), 0), LayoutState::new(policy, &empty));
        record!(graph, layout) = Deserialize::deserialize(bytes)?;
        Ok(Self(graph, layout))
    }
}

/// For `#[serde(with)]`: writes `states` in the format that is in use.
pub(crate) fn serialize<S: Serializer>(states: &States, out: S) -> Result<S::Ok, S::Error> {
    if FormatVersion::in_use() > FormatVersion::FIRST {
        return states.serialize(out);
    }
    out.collect_map(states.layouts.iter().map(|(id, layout)| {
        let (graph, layout) = (states.graphs[id].clone(), layout.clone());
        (id, record!(graph, layout))
    }))
}

/// Undoes [`serialize`].
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(bytes: D) -> Result<States, D::Error> {
    if FormatVersion::in_use() > FormatVersion::FIRST {
        return States::deserialize(bytes);
    }
    let mut states = States::default();
    for (id, Record(graph, layout)) in BTreeMap::deserialize(bytes)? {
        states.insert(id, graph, layout);
    }
    Ok(states)
}

impl ClusterState {
    /// Gives the layout `from` its copy of the state of the graph that has just moved on to the layout `to`.
    pub(super) fn copy_graph_as_first_release(&mut self, from: LayoutId, to: LayoutId) {
        if self.format() == FormatVersion::FIRST {
            let graph = self.graph(to).clone();
            let copy = GraphState { has_updates: false, opened_ms: None, sources: Default::default(), ..graph };
            self.states.graphs.insert(from, Box::new(copy));
        }
    }

    /// Passes on the `result` that the layout `from` has just published, if it has such a copy.
    pub(super) fn copy_result_as_first_release(&mut self, from: LayoutId, result: Published) {
        if let Some(migration) = self.placement().migration_from(from).filter(|_| self.format() == FormatVersion::FIRST)
        {
            let (is_unfinished, index, now_ms) = (self.graph(from).is_unfinished, self.end.index, self.now_ms);
            self.graph_mut(migration.to).results.push(result, index, now_ms);
            self.graph_mut(migration.to).is_unfinished = is_unfinished;
        }
    }

    /// Drops those copies, at the upgrade.
    pub(crate) fn share_graph_states(&mut self) {
        for migration in self.placement().migrations.clone() {
            self.states.graphs.remove(&migration.from);
        }
    }
}
