//! How far a graph's jobs have come, and how long they take. During a move they are divided between two layouts.

use std::collections::BTreeMap;

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::MeasureStatus;

use super::layout_state::InFlight;
use crate::ClusterState;
use crate::limits::USUAL_JOB_MS_MAX;

impl ClusterState {
    /// The newest published batch of `measure`.
    pub fn newest(&self, measure: LayoutId) -> Batch {
        self.up_to_last_job(measure, self.graph(measure).results.newest())
    }

    /// The batch that was that at `at_ms`, or the oldest that is kept.
    pub(crate) fn newest_at(&self, measure: LayoutId, at_ms: u64) -> Batch {
        self.up_to_last_job(measure, self.graph(measure).results.newest_at(at_ms))
    }

    /// The cells of an old layout stop at its last job. They would seem to lag if they were held to the graph's later results.
    fn up_to_last_job(&self, measure: LayoutId, batch: Batch) -> Batch {
        let migration = self.placement().migration_from(measure);
        migration.map_or(batch, |migration| batch.min(self.placement().measures[&migration.to].graph.since))
    }

    /// The batch of the newest job of `measure`, published or not.
    pub fn newest_job(&self, measure: LayoutId) -> Batch {
        self.layout_state(measure).in_flight.back().map_or_else(|| self.newest(measure), |newest| newest.job.batch)
    }

    /// Since when the oldest unpublished job of `measure` has had the cells to itself.
    pub(crate) fn running_since_ms(&self, measure: LayoutId) -> Option<u64> {
        Some(self.layout_state(measure).in_flight.front()?.closed_ms.max(self.graph(measure).results.newest_ms()))
    }

    /// Whether the job that the graph under `measure` is running, or the one before it, is a long one.
    pub(crate) fn has_long_job(&self, measure: LayoutId) -> bool {
        let since_ms = self.running_since_ms(self.oldest_layout(measure)).or(self.running_since_ms(measure));
        let running_ms = since_ms.map(|since_ms| self.now_ms.saturating_sub(since_ms));
        running_ms.max(self.graph(measure).timings.front().map(|timing| timing.ran_ms)) > Some(USUAL_JOB_MS_MAX)
    }

    /// Whether the graph under `measure` has long jobs by its nature, as betweenness may, and so would hold the log for long.
    ///
    /// A matching with a long job has met a fault. It is usually the graph that fills the log, so it gets no more of that.
    /// But any graph counts once it has stopped, as it would else hold the log until an operator acts.
    pub(crate) fn is_slow(&self, measure: LayoutId) -> bool {
        let layout_state = self.layout_state(measure);
        if (layout_state.is_halted || layout_state.is_stranded) && self.format() >= FormatVersion(16) {
            return true;
        }
        let policy = layout_state.policy;
        let may_take_long = match self.format() {
            FormatVersion::FIRST => !policy.every_batch,
            _ => policy.wait_ms_max > USUAL_JOB_MS_MAX,
        };
        may_take_long && self.has_long_job(measure)
    }

    /// When the graph's oldest update that is in no result began to wait. One in a manual batch does once that is closed.
    pub(crate) fn waiting_since_ms(&self, measure: LayoutId) -> Option<u64> {
        match self.is_manual {
            true => self.oldest_job_with_updates(measure).map(|job| job.closed_ms),
            false => self.oldest_update_ms(measure),
        }
    }

    /// When the graph's oldest update that is in no result was saved.
    fn oldest_update_ms(&self, measure: LayoutId) -> Option<u64> {
        self.oldest_job_with_updates(measure).map_or(self.graph(measure).opened_ms, |job| job.opened_ms)
    }

    fn oldest_job_with_updates(&self, measure: LayoutId) -> Option<&InFlight> {
        let mut jobs =
            [self.oldest_layout(measure), measure].into_iter().flat_map(|id| &self.layout_state(id).in_flight);
        jobs.find(|job| job.opened_ms.is_some())
    }

    /// How each graph stands at `now_ms`.
    pub fn measure_statuses(&self, now_ms: u64) -> BTreeMap<LayoutId, MeasureStatus> {
        let status = |id| {
            let (graph, layout_state) = (self.graph(id), self.layout_state(id));
            MeasureStatus {
                name: self.name(id).into(),
                memory_bytes: layout_state.state_bytes() * layout_state.policy.copies as u64,
                published: graph.results.newest(),
                saved_updates: graph.saved.updates,
                waiting_ms: self.oldest_update_ms(id).map_or(0, |oldest_ms| now_ms.saturating_sub(oldest_ms)),
                freshness_ms: graph.freshness_ms,
                is_halted: layout_state.is_halted,
            }
        };
        self.graphs().map(|id| (id, status(id))).collect()
    }
}
