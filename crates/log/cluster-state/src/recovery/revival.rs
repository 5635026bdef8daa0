//! Bringing back the graphs that the lost history has created, from their checkpoints, after a forced recovery.

use roundhouse_model::{Batch, LayoutId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{GraphEntry, LayoutPlacement, NotedLayout, Provenance};
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Serialize};

use super::adoption::policy_on;
use crate::graphs::graph_state::GraphState;
use crate::graphs::layout_state::LayoutState;
use crate::{Base, ClusterState, Remains};

/// All that the cluster state needs to bring back a graph that it has never heard of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revival {
    /// The layout that its checkpoint is of.
    pub noted: NotedLayout,
    /// The batch of that.
    pub batch: Batch,
    /// What it says of its requests.
    pub provenance: Option<Provenance>,
    /// How a graph of its kind is run, on any grid.
    pub policy: Policy,
    /// Its measure's outcome for the empty graph.
    pub empty: Outcome,
}

impl Remains {
    /// The sound checkpoints of the graphs that the `log` has never heard of. Of those of one graph, the best comes last.
    pub(super) fn unheard_of(&self, log: Option<&ClusterState>) -> Vec<Base> {
        let is_unheard =
            |&(batch, _, part): &(_, _, &LayoutPlacement)| log.is_none_or(|log| log.has_missed(&part.graph, batch));
        let mut unheard = Vec::from_iter(self.noted_checkpoints().filter(is_unheard).map(Base::unheard));
        unheard.sort_by_key(|base| (base.graph().id, base.batch));
        unheard
    }
}

impl ClusterState {
    /// Whether `graph`, which has a checkpoint at `batch`, was created after this log's last committed entry.
    fn has_missed(&self, graph: &GraphEntry, batch: Batch) -> bool {
        // A graph that has a checkpoint from after this log's end is none that the log has dropped. But closes that were
        // never committed may have run ahead of it.
        self.is_of_this_history(graph, batch)
            && !self.measures().any(|measure| self.is_noted_as(measure, graph))
            && (batch >= self.open_batch || (self.has_never_had(graph) && batch > self.last_proved()))
    }

    /// Whether the log has not given out the first number of `graph`, or has given it to another that no checkpoint proves.
    fn has_never_had(&self, graph: &GraphEntry) -> bool {
        let (first, placement) = (LayoutId(graph.id as u32), self.placement());
        let is_anothers = |part: &LayoutPlacement| !part.has_checkpoint() && !self.is_noted_as(first, graph);
        // All graphs that the cluster began with have the id 0.
        graph.id != 0 && (first >= placement.next_measure || placement.measures.get(&first).is_some_and(is_anothers))
    }

    /// Whether no earlier recovery has given up the checkpoint of `graph` at `batch`.
    pub(super) fn is_of_this_history(&self, graph: &GraphEntry, batch: Batch) -> bool {
        batch > graph.created && !self.is_lost(batch) && batch.generation() >= self.generation()
    }

    /// Whether the `noted` graph can have its number and a place in the catalogue, if need be those of its namesake.
    pub(super) fn has_place_for(&self, noted: &NotedLayout) -> bool {
        match self.has(noted.measure) {
            true => self.is_graph(noted.measure) && self.name(noted.measure) == noted.part.graph.name,
            false => self.find(&noted.part.graph.name).is_some() || self.graphs().count() < self.graphs_max(),
        }
    }

    /// Adds a graph that [has a place](Self::has_place_for) to the catalogue, at its checkpoint.
    pub(super) fn revive(&mut self, Revival { noted, batch, provenance, policy, empty }: &Revival) {
        let graph = &noted.part.graph;
        if self.has(noted.measure) {
            self.remove_graph(noted.measure);
        }
        let policy = policy_on(&noted.part, *policy);
        let mut graph_state = GraphState::new(policy.grid, empty, graph.created, self.end.index);
        graph_state.results.date_all(self.clock.closed_ms());
        let states = (graph_state, LayoutState::new(policy, empty));
        // Other graphs may have the numbers of its former layouts here.
        self.add_noted(noted, GraphEntry { former_ids: Vec::new(), ..GraphEntry::clone(graph) }, states);
        self.skip_to_checkpoint(noted.measure, *batch, provenance.as_ref());
    }
}
