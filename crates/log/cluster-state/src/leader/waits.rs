//! How long saved updates have really waited for their results.
//!
//! The log's own clock cannot say: it stands still while there is no leader, or the leader is paused. So every log node
//! notes by its machine's clock when the log reached each time. Where it cannot know, it takes the longer wait.

use std::collections::VecDeque;

use roundhouse_model::LayoutId;

use crate::ClusterState;

/// A status may be this old when it is read, so it tells of a wait this much sooner.
const STATUS_AGE_MS_MAX: u64 = 2_000;
/// The least time between two samples. An update seems to have waited up to this much longer than it has.
const SAMPLE_PAUSE_MS: u64 = 500;
/// Enough to span the longest wait that any measure is allowed.
const SAMPLES_MAX: usize = 512;

/// The log's time beside one node's own, lately.
#[derive(Clone, Debug, Default)]
pub struct Waits(VecDeque<Sample>);

/// Every entry that is stamped later than `log_ms` was saved after `own_ms`.
#[derive(Clone, Copy, Debug)]
struct Sample {
    log_ms: u64,
    own_ms: u64,
}

impl Waits {
    /// Notes that `cluster_state` is current at `own_ms` by this node's clock.
    pub fn sample(&mut self, cluster_state: &ClusterState, own_ms: u64) {
        if self.0.back().is_none_or(|last| last.own_ms + SAMPLE_PAUSE_MS <= own_ms) {
            self.0.drain(..self.0.len().saturating_sub(SAMPLES_MAX - 1));
            self.0.push_back(Sample { log_ms: cluster_state.now_ms, own_ms });
        }
    }

    /// How long the oldest unpublished update of `measure` has waited at `own_ms`, less the error of sampling.
    pub fn waited_ms(&self, cluster_state: &ClusterState, measure: LayoutId, own_ms: u64) -> u64 {
        let before = cluster_state.waiting_since_ms(measure).and_then(|it| self.last_before(it));
        before.map_or(0, |sample| (own_ms - sample.own_ms).saturating_sub(2 * SAMPLE_PAUSE_MS))
    }

    fn last_before(&self, log_ms: u64) -> Option<&Sample> {
        self.0.iter().rfind(|sample| sample.log_ms < log_ms)
    }

    /// The measures for which a saved update may have waited too long at `own_ms`, in words for an operator.
    pub fn problems(&self, cluster_state: &ClusterState, own_ms: u64) -> Vec<String> {
        let problem = |measure| {
            let (layout_state, name) = (cluster_state.layout_state(measure), cluster_state.name(measure));
            let since_ms = cluster_state.waiting_since_ms(measure)?;
            let Some(before) = self.last_before(since_ms) else {
                return Some(format!("an update has waited for {name} for longer than the log's leader remembers"));
            };
            let waited_ms = own_ms - before.own_ms;
            (waited_ms + STATUS_AGE_MS_MAX > layout_state.policy.wait_ms_max)
                .then(|| format!("an update has waited {} s for {name}", waited_ms / 1000))
        };
        cluster_state.graphs().filter_map(problem).collect()
    }
}
