//! Bringing back the graphs that the lost history has created, from their checkpoints, after a forced recovery.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Batch, MeasureId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Checkpoint, GraphEntry, LogIndex, MeasureBoard, NotedLayout, Positions};
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Serialize};

use crate::adoption::is_same_graph;
use crate::limits::GRAPHS_MAX;
use crate::track::Track;
use crate::{Ledger, Remains};

/// All that the ledger needs to bring back a graph that it has never heard of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revival {
    /// The layout that its checkpoint is of.
    pub noted: NotedLayout,
    /// The batch of that.
    pub batch: Batch,
    /// Where its sources stood then. The leader commits no entry that lacks this.
    pub positions: Option<Positions>,
    /// How a graph of its kind is run, on any grid.
    pub policy: Policy,
    /// Its measure's outcome for the empty graph.
    pub empty: Outcome,
}

impl Ledger {
    /// For each name, the newest whole checkpoint among the `remains` of the last graph that the lost history has given it.
    pub fn lost_graphs(&self, remains: &Remains) -> Vec<(NotedLayout, Batch)> {
        let mut found = Vec::from_iter(remains.noted_checkpoints());
        found.retain(|&(batch, measure, part)| self.may_revive(measure, &part.graph, batch));
        found.sort_by_key(|&(batch, measure, part)| (part.graph.id, batch, measure));
        let newest = BTreeMap::from_iter(found.into_iter().map(|it| (&it.2.graph.name, it)));
        newest
            .into_values()
            .map(|(batch, measure, part)| (NotedLayout { measure, part: part.clone() }, batch))
            .collect()
    }

    /// A graph that has a checkpoint from after this log's end is none that the log has dropped. And an older one of its name has
    /// been dropped to make way for it.
    fn may_revive(&self, measure: MeasureId, graph: &GraphEntry, batch: Batch) -> bool {
        let namesake = self.find(&graph.name);
        let has_place = match namesake.map(|id| &self.board().measures[&id].graph) {
            Some(other) => other.id <= graph.id && !is_same_graph(other, graph),
            None => self.graphs().count() < GRAPHS_MAX,
        };
        let is_later = batch >= self.open_batch && batch > graph.created && !self.is_lost(batch);
        has_place && is_later && (!self.has(measure) || namesake == Some(measure))
    }

    /// Adds a graph to the catalogue in the entry that has just been counted, and has it adopt its checkpoint.
    pub(crate) fn revive(&mut self, revival: &Revival) {
        let Revival { noted: NotedLayout { measure, part }, batch, positions, policy, empty } = revival;
        if !self.may_revive(*measure, &part.graph, *batch) {
            return;
        }
        if let Some(namesake) = self.find(&part.graph.name) {
            self.remove_graph(namesake);
        }
        let (created, index, next_measure) = (part.graph.created, self.end.index, self.board().next_measure);
        let policy = Policy { grid: part.graph.layout.setup.grid, copies: part.runners[0].len(), ..*policy };
        // Other graphs may have the numbers of its former layouts here.
        let graph = Arc::new(GraphEntry { former_ids: Vec::new(), ..GraphEntry::clone(&part.graph) });
        let duties = self.duties_as_noted(*measure, part);
        self.tracks.insert(*measure, Track::new(policy, empty, created, index));
        let unplaced = MeasureBoard::unplaced(graph, Checkpoint { batch: created, closed_at: LogIndex(index) });
        self.seats.add_graph(*measure, unplaced, duties.into_iter());
        self.seats.skip_to(next_measure);
        self.adopt(*measure, *batch, positions.as_ref());
    }
}
