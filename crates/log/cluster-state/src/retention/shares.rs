//! No graph holds the log for the others, whatever keeps it from its checkpoint.
//!
//! Its own requests may take two thirds of what the others leave, so some of the log is always left for them. And once the log is
//! long, the updates of whichever graph keeps it from being cut are [carried](super::carry). See journal/carried-updates.md.

use roundhouse_model::{FormatVersion, LayoutId};

use crate::ClusterState;
use crate::limits::ENTRIES_MAX;

/// From this format on, the graphs that are stuck have one share of the log among them.
const STUCK_GRAPHS_SHARE: FormatVersion = FormatVersion(18);

impl ClusterState {
    /// Whether the requests of `measure` take more than one part in so many of its share of the log. Only its checkpoint ends that.
    pub(crate) fn has_taken_of_its_share(&self, measure: LayoutId, parts: u64) -> bool {
        let own_bytes = self.graph(measure).log_bytes();
        let is_over = |bytes_max: u64| {
            let others_bytes = self.totals().saved_log_bytes - own_bytes;
            own_bytes > bytes_max.saturating_sub(others_bytes) / 3 * 2 / parts
        };
        let needs_log = |id| self.layout_state(id).trail.first_needed().is_some();
        self.has_format_17()
            && self.passes_log_limit(is_over)
            && (needs_log(measure) || needs_log(self.oldest_layout(measure)))
    }

    /// Whether `measure` is in a long job, and all graphs that are have taken as much of the log as one alone may.
    pub(crate) fn is_among_too_many_stuck(&self, measure: LayoutId) -> bool {
        let is_stuck = |id| self.has_long_job(id) && self.running_since_ms(self.oldest_layout(id)).is_some();
        let stuck_bytes =
            || self.states.graphs.iter().filter(|it| is_stuck(*it.0)).map(|it| it.1.log_bytes()).sum::<u64>();
        self.format() >= STUCK_GRAPHS_SHARE
            && is_stuck(measure)
            && self.passes_log_limit(|bytes_max| stuck_bytes() > bytes_max / 3 * 2)
    }

    /// Whether `is_over` holds of the most that the log may take. It must not begin to hold for a higher limit.
    pub(crate) fn passes_log_limit(&self, is_over: impl Fn(u64) -> bool) -> bool {
        is_over(self.limits.log_bytes_max(self.totals().state_bytes)) && is_over(self.log_bytes_max())
    }

    /// The size of the log without the carriers. Those count against the shares of their graphs, and hold up no other.
    pub(crate) fn loose_log_bytes(&self) -> u64 {
        self.log_bytes().saturating_sub(if self.has_format_17() { self.totals().carried_bytes } else { 0 })
    }

    /// Whether the log is to be cut past the updates of the layout `measure`, as it cannot wait for its checkpoint.
    pub(super) fn holds_log(&self, measure: LayoutId) -> bool {
        let layout_state = self.layout_state(measure);
        let Some(first) = layout_state.trail.first_needed().filter(|_| self.has_format_17()) else { return false };
        // By now every graph has been due for a checkpoint for a while.
        let is_long = self.passes_log_limit(|bytes_max| self.log_bytes() >= bytes_max / 8 * 5)
            || self.log_entries() >= ENTRIES_MAX / 8
            || self.skips.is_full();
        // An open manual batch waits for nobody but its clients.
        let is_waiting = !self.is_manual || !layout_state.in_flight.is_empty() || self.pending(measure).is_some();
        first <= self.cut() || (is_long && is_waiting && self.cuts.newest_before(first).is_none())
    }
}
