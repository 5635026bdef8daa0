//! Replaying a forced recovery of release 0.1.0, which committed each step as an entry of its own.
//!
//! The requests after those must get the verdicts that their clients were told. This module can go once that release's folders need not open.

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{NotedLayout, Provenance};

use super::adoption::policy_on;
use super::remains::is_same_graph;
use crate::memory::needs::Depth;
use crate::{ClusterState, Command, Revival};

impl ClusterState {
    /// Applies one step, unless it has come twice, or after its generation began.
    pub(crate) fn replay_recovery_step(&mut self, step: &Command) {
        match *step {
            _ if self.format() > FormatVersion::FIRST => {}
            Command::Vacate(measure, to) if self.is_graph(measure) && to >= self.placement().next_measure => {
                self.vacate(measure, to)
            }
            Command::Adopt(measure, batch, ref provenance) => self.replay_adoption(measure, batch, provenance.as_ref()),
            Command::AdoptMoved(from, measure, ref part, batch, ref provenance)
                if self.replay_move(from, &NotedLayout { measure, part: (**part).clone() }, batch) =>
            {
                self.replay_adoption(measure, batch, provenance.as_ref())
            }
            Command::Revive(ref revival) => self.replay_revival(revival),
            _ => {}
        }
    }

    /// That release has no undrop, so a namesake with a lower id has been dropped. A later one that nothing proves was never created.
    fn replay_revival(&mut self, revival: &Revival) {
        let graph = &revival.noted.part.graph;
        let namesake = self.find(&graph.name);
        let gives_way = namesake.is_none_or(|id| {
            let other = &self.placement().measures[&id].graph;
            (other.id <= graph.id || !self.is_proved(id)) && !is_same_graph(other, graph)
        });
        if gives_way && self.has_place_for(&revival.noted) && self.is_of_this_history(graph, revival.batch) {
            namesake.into_iter().for_each(|id| self.remove_graph(id));
            self.revive(revival);
        }
    }

    fn replay_adoption(&mut self, measure: LayoutId, batch: Batch, provenance: Option<&Provenance>) {
        if self.is_graph(measure) && !self.is_lost(batch) && self.can_skip_to(measure, batch) {
            self.skip_to_checkpoint(measure, batch, provenance);
        }
    }

    /// Puts the graph under `from` on the `noted` layout, and says whether that was still due.
    fn replay_move(&mut self, from: LayoutId, noted: &NotedLayout, batch: Batch) -> bool {
        if !self.is_graph(from) || self.is_lost(batch) || !self.can_run_on(from, noted, batch) {
            return false;
        }
        let reached = self.stable(from).max(self.newest_job(from));
        let is_after_all_jobs = batch > reached || (batch == reached && noted.measure >= self.placement().next_measure);
        let states = if is_after_all_jobs {
            let (old, index, now_ms) = (self.layout_state(from), self.end.index, self.now_ms);
            let (policy, need) = (policy_on(&noted.part, old.policy), old.needs.need(Depth::Settled));
            let has_import = self.newest_job(from) > self.placement().measures[&from].graph.created;
            let graph = self.graph(from);
            (graph.clone(), old.successor(graph, policy, need, has_import, (from, index), now_ms).0)
        } else {
            self.whole_states(from, &noted.part)
        };
        self.replace_layouts(from, noted, states);
        true
    }
}
