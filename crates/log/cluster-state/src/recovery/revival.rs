//! Bringing back the graphs that the lost history has created, from their checkpoints, after a forced recovery.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Batch, LayoutId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Checkpoint, GraphEntry, LayoutPlacement, LogIndex, NotedLayout, Provenance};
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Serialize};

use super::adoption::noted_copies;
use super::remains::is_same_graph;
use crate::graphs::graph_state::GraphState;
use crate::graphs::layout_state::LayoutState;
use crate::limits::GRAPHS_MAX;
use crate::{ClusterState, Remains};

/// All that the cluster state needs to bring back a graph that it has never heard of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revival {
    /// The layout that its checkpoint is of.
    pub noted: NotedLayout,
    /// The batch of that.
    pub batch: Batch,
    /// What it says of its requests. The leader takes no step that lacks this.
    pub provenance: Option<Provenance>,
    /// How a graph of its kind is run, on any grid.
    pub policy: Policy,
    /// Its measure's outcome for the empty graph.
    pub empty: Outcome,
}

impl ClusterState {
    /// For each name, the newest whole checkpoint among the `remains` of the last graph that the lost history has given it.
    pub fn lost_graphs(&self, remains: &Remains) -> Vec<(NotedLayout, Batch)> {
        let mut found = Vec::from_iter(remains.noted_checkpoints());
        let vacated = Vec::from_iter(self.vacancies(remains).into_iter().map(|(measure, _)| measure));
        found.retain(|&(batch, measure, part)| {
            let is_free = vacated.contains(&measure) || self.is_free_for_name(measure, &part.graph);
            is_free && self.has_missed(&part.graph, batch)
        });
        found.sort_by_key(|&(batch, measure, part)| (part.graph.id, batch, measure));
        let newest = BTreeMap::from_iter(found.into_iter().map(|it| (&it.2.graph.name, it)));
        newest
            .into_values()
            .map(|(batch, measure, part)| (NotedLayout { measure, part: part.clone() }, batch))
            .collect()
    }

    /// Whether `graph`, which has a checkpoint at `batch`, was created after this log's last committed entry.
    pub(crate) fn has_missed(&self, graph: &GraphEntry, batch: Batch) -> bool {
        // A graph that has a checkpoint from after this log's end is none that the log has dropped. But closes that were
        // never committed may have run ahead of it.
        self.may_revive(graph, batch)
            && (batch >= self.open_batch || (self.has_never_had(graph) && batch > self.last_proved()))
    }

    /// Whether the log has not given out the first number of `graph`, or has given it to another that no checkpoint proves.
    fn has_never_had(&self, graph: &GraphEntry) -> bool {
        let (first, placement) = (LayoutId(graph.id as u32), self.placement());
        let is_anothers = |part: &LayoutPlacement| !part.has_checkpoint() && !is_same_graph(&part.graph, graph);
        // All graphs that the cluster began with have the id 0.
        graph.id != 0 && (first >= placement.next_measure || placement.measures.get(&first).is_some_and(is_anothers))
    }

    fn is_free_for_name(&self, measure: LayoutId, graph: &GraphEntry) -> bool {
        !self.has(measure) || self.find(&graph.name) == Some(measure)
    }

    /// An older graph of its name has been dropped to make way for it, and a newer one that nothing proves was never created.
    ///
    /// The test for its generation turns an entry away that comes late, after the generation has begun.
    fn may_revive(&self, graph: &GraphEntry, batch: Batch) -> bool {
        let has_place = match self.find(&graph.name).map(|id| (id, &self.placement().measures[&id])) {
            Some((id, other)) => {
                let is_proved = self.has_reported(id) || other.has_checkpoint();
                (other.graph.id <= graph.id || !is_proved) && !is_same_graph(&other.graph, graph)
            }
            None => self.graphs().count() < GRAPHS_MAX,
        };
        has_place && batch > graph.created && !self.is_lost(batch) && batch.generation() >= self.generation()
    }

    /// Adds a graph to the catalogue in the entry that has just been counted, and has it adopt its checkpoint.
    pub(crate) fn revive(&mut self, revival: &Revival) {
        let Revival { noted: NotedLayout { measure, part }, batch, provenance, policy, empty } = revival;
        if !self.is_free_for_name(*measure, &part.graph) || !self.may_revive(&part.graph, *batch) {
            return;
        }
        if let Some(namesake) = self.find(&part.graph.name) {
            self.remove_graph(namesake);
        }
        let (created, index, next_measure) = (part.graph.created, self.end.index, self.placement().next_measure);
        let policy = Policy { grid: part.graph.layout.setup.grid, copies: noted_copies(part), ..*policy };
        // Other graphs may have the numbers of its former layouts here.
        let graph = Arc::new(GraphEntry { former_ids: Vec::new(), ..GraphEntry::clone(&part.graph) });
        let assignments = self.assignments_as_noted(*measure, part);
        let mut graph_state = GraphState::new(policy.grid, empty, created, index);
        graph_state.results.date_all(self.clock.closed_ms());
        self.states.insert(*measure, graph_state, LayoutState::new(policy, empty));
        let unplaced = LayoutPlacement::unplaced(graph, Checkpoint { batch: created, closed_at: LogIndex(index) });
        self.placement_state.add_graph(*measure, unplaced, assignments.into_iter());
        self.placement_state.skip_to(next_measure);
        self.adopt(*measure, *batch, provenance.as_ref());
    }
}
