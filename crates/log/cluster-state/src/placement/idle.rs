//! Which graphs are idle.
//!
//! A relay keeps calls waiting at the log, and a cell asks its relay about once a second, because a lone update's messages
//! may be lost with none to follow. Over many graphs that adds up. So the placement says which graphs have nothing coming,
//! and their copies wait for the placement to change. Heartbeats bring every change of it, whatever else is lost.

use std::ops::RangeInclusive;

use roundhouse_model::{Batch, LayoutId};

use crate::ClusterState;

/// Longer than the gaps in a slow stream of updates, as every node is told when a graph goes idle and when it wakes.
const IDLE_AFTER_MS: u64 = 10_000;

impl ClusterState {
    /// The graphs of which the placement should say otherwise at `now_ms`, with what it should say.
    pub(crate) fn idle_changes(&self, now_ms: u64) -> Vec<(LayoutId, Option<Batch>)> {
        let parts = self.placement().measures.iter();
        // The first two graphs follow the batches of all the others.
        let created = parts.filter(|(_, part)| part.graph.created > Batch(0));
        let is_moving =
            |measure| self.placement().migration_from(measure).or(self.placement().migration_to(measure)).is_some();
        // It must be awake before anything runs out, as waking takes a heartbeat.
        let soon_ms = self.time_at(now_ms, None) + IDLE_AFTER_MS;
        let state = |measure| {
            let batch = self.idle_after(measure, now_ms)?;
            let is_due_soon = self.graph(measure).deadline_ms.is_some_and(|ms| ms < soon_ms);
            (!is_moving(measure) && !is_due_soon).then_some(batch)
        };
        let states = created.map(|(&measure, part)| (measure, part.idle_after, state(measure)));
        states.filter(|(_, said, state)| said != state).map(|(measure, _, state)| (measure, state)).collect()
    }

    /// Until when there are no such changes but for updates, and within which times of the batches.
    pub(crate) fn idleness_holds(&self) -> (u64, RangeInclusive<u64>) {
        let time_ms = self.time_at(self.now_ms, None);
        let mut until_ms = if self.idle_changes(self.now_ms).is_empty() { u64::MAX } else { 0 };
        let mut times_ms = 0..=u64::MAX;
        for graph in self.states.graphs.values() {
            let quiet_ms = graph.results.newest_ms().max(graph.created_ms.unwrap_or(0)) + IDLE_AFTER_MS;
            if quiet_ms > self.now_ms {
                until_ms = until_ms.min(quiet_ms);
            } else if let Some(deadline_ms) = graph.deadline_ms {
                times_ms = match deadline_ms.checked_sub(IDLE_AFTER_MS) {
                    Some(last_ms) if time_ms <= last_ms => *times_ms.start()..=last_ms.min(*times_ms.end()),
                    Some(last_ms) => (last_ms + 1).max(*times_ms.start())..=*times_ms.end(),
                    None => times_ms,
                };
            }
        }
        (until_ms, times_ms)
    }

    /// Brings the placement up to date in the entry that has just been applied.
    pub(crate) fn note_idle(&mut self) {
        for (measure, state) in self.idle_changes(self.now_ms) {
            self.placement_state.edit(measure).idle_after = state;
        }
    }

    fn idle_after(&self, measure: LayoutId, now_ms: u64) -> Option<Batch> {
        let graph = self.graph(measure);
        let since_ms = graph.results.newest_ms().max(graph.created_ms.unwrap_or(0));
        let is_quiet = !graph.has_updates && since_ms + IDLE_AFTER_MS <= now_ms;
        (is_quiet && self.layout_state(measure).in_flight.is_empty()).then(|| graph.results.newest())
    }
}
