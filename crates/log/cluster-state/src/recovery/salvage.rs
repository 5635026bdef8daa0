//! What a salvage makes each graph from: its newest sound [`Base`] of the best fit, and the log's requests after that.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{GraphEntry, LogIndex, Positions};

use super::remains::Grade;
use crate::{Base, ClusterState, Fit, Form, Mark, Remains};

/// What is left of one graph.
#[derive(Clone, Debug)]
pub struct Salvageable {
    /// Its number in the log, if that has heard of it.
    pub measure: Option<LayoutId>,
    /// Its best files, unless no set of them is whole and sound.
    pub base: Option<Base>,
    /// Where its sources stand, once the log's requests are added to a base that is joined.
    pub positions: Positions,
}

impl Remains {
    /// What is left of each graph, by its name. With the cluster state comes the entry through which its log is cut.
    pub fn salvageable(&self, log: Option<(&ClusterState, u64)>) -> BTreeMap<String, Salvageable> {
        match log {
            Some((cluster_state, _)) => self.beside(cluster_state).all_left(log),
            None => self.all_left(None),
        }
    }

    fn all_left(&self, log: Option<(&ClusterState, u64)>) -> BTreeMap<String, Salvageable> {
        let cluster_state = log.map(|(cluster_state, _)| cluster_state);
        let mut found = BTreeMap::<String, (Arc<GraphEntry>, bool, Salvageable)>::new();
        let mut offer = |graph: Arc<GraphEntry>, is_proved: bool, mut left: Salvageable| {
            if self.stays_dropped(&graph, cluster_state) {
                return;
            }
            if let Some(base) = &mut left.base {
                Arc::make_mut(&mut base.noted.part.graph).name.clone_from(&graph.name);
            }
            let namesake = found.get(&graph.name);
            if namesake.is_none_or(|(other, is_other_proved, _)| {
                (is_proved, self.is_named_later(&graph, other)) > (*is_other_proved, false)
            }) {
                found.insert(graph.name.clone(), (graph, is_proved, left));
            }
        };
        if let Some((cluster_state, cut)) = log {
            for measure in cluster_state.graphs().chain(cluster_state.dropped()) {
                let part =
                    cluster_state.later_life(measure, self).unwrap_or(&cluster_state.placement().measures[&measure]);
                if !part.graph.is_dropped() {
                    let left = self.left_of(measure, cluster_state, cut);
                    let has_files = left.base.as_ref().is_some_and(|base| base.form != Form::Empty);
                    offer(part.graph.clone(), has_files || cluster_state.is_proved(measure), left);
                }
            }
        }
        for base in self.unheard_of(cluster_state).into_iter().rev() {
            let (graph, positions) = (base.graph().clone(), self.saved_positions(&base));
            offer(graph, true, Salvageable { measure: None, base: Some(base), positions });
        }
        for part in self.layouts.values().filter(|_| log.is_none()) {
            offer(part.graph.clone(), true, Salvageable { measure: None, base: None, positions: Positions::new() });
        }
        found.into_iter().map(|(name, (.., left))| (name, left)).collect()
    }

    fn saved_positions(&self, base: &Base) -> Positions {
        self.provenance(base.noted.measure, base.batch).unwrap_or_default().positions
    }

    /// What is left of the graph that the log has under `measure`.
    fn left_of(&self, measure: LayoutId, cluster_state: &ClusterState, cut: u64) -> Salvageable {
        let sound = cluster_state.bases(measure, self, cut).into_iter().filter(|base| base.grade == Grade::Sound);
        let base = sound.max_by_key(|base| (base.fit, base.batch));
        let positions = match &base {
            Some(base) if base.fit != Fit::Joined => self.saved_positions(base),
            _ => cluster_state.graph(measure).sources.positions(),
        };
        Salvageable { measure: Some(measure), base, positions }
    }
}

impl ClusterState {
    /// What the log has for the graph under `measure` after its job `batch`. With each mark comes the layout that its requests name.
    pub fn marks_after(&self, measure: LayoutId, batch: Batch) -> Vec<(u64, Mark, LayoutId)> {
        let (mut marks, mut after) = (Vec::new(), LogIndex(0));
        for layout in [self.oldest_layout(measure), measure] {
            // Two layouts both list the batch that was open at the move.
            after = after.max(self.placement().measures[&layout].stable.closed_at);
            // The trail also has the updates that are held for their batch's time.
            let stretch_after = |after| self.layout_state(layout).trail.stretch(after, self.end.index, &self.skips);
            while let Some(stretch) = stretch_after(after).ok().filter(|it| !it.marks.is_empty()) {
                for &(index, mark) in &stretch.marks {
                    match mark {
                        Mark::Closed(job) if job.batch <= batch => marks.clear(),
                        _ => marks.push((index.0, mark, stretch.former_at(index).unwrap_or(layout))),
                    }
                    after = index;
                }
            }
        }
        marks
    }

    /// The quota of the graph under `measure`.
    pub fn max_bytes(&self, measure: LayoutId) -> Option<u64> {
        self.graph(measure).max_bytes
    }

    /// The summary of the newest result of `measure`, if that has all of the graph.
    pub fn final_summary(&self, measure: LayoutId) -> Option<&[u8]> {
        let graph = self.graph(measure);
        let is_final = graph.unpublished_updates() == 0 && !graph.has_updates && !self.has_adopted(measure);
        // A job without updates changes the graph too, if something runs out in it.
        let running = self.layout_state(measure).in_flight.back();
        let may_expire = running.zip(graph.deadline_ms).is_some_and(|(job, due_ms)| due_ms <= job.time_ms);
        (is_final && !may_expire).then(|| graph.results.newest_summary())
    }
}
