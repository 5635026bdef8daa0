//! How many updates a second the graphs have lately had, which says how many cells they need for their work.

use std::collections::BTreeMap;

use roundhouse_model::LayoutId;

use super::Roll;
use crate::ClusterState;

/// So many updates a second take a cell about as much CPU as its messages do.
pub(super) const UPDATES_PER_CELL: u64 = 20_000;
/// A graph goes to fewer cells only if that leaves it no more than this part of them.
pub(super) const NARROWING_MIN: u64 = 4;
/// Its updates are *light* once they have flowed for this long at a rate that so few could take.
const LIGHT_AFTER_MS: u64 = 30_000;
/// A graph that has none for this long has few jobs, and so little to save.
const LULL_MS: u64 = 3_000;
/// They are *heavy* once they have come for this long at twice the rate that suits its cells.
const HEAVY_AFTER_MS: u64 = 2_000;
/// They are *swamping* once jobs have taken the first time for the second, while the graph has not grown much.
/// The exact solver may need some seconds to catch up with a load.
const SWAMPING_MS: [u64; 2] = [200, 15_000];
/// The same for heavy updates.
const HEAVY_SWAMPING_MS: [u64; 2] = [100, 3_000];
/// They are *calm* once the graph has not grown much for this long, and they have been few enough for one cell, and under half of those
/// that last swamped it.
const CALM_AFTER_MS: u64 = 10_000;

/// What a leader has seen of each graph's updates.
#[derive(Clone, Debug, Default)]
pub(super) struct Demands(BTreeMap<LayoutId, Demand>);

#[derive(Clone, Copy, Debug)]
struct Demand {
    seen_ms: u64,
    saved_updates: u64,
    light_since_ms: u64,
    /// What a cell needed then, and the highest rate since.
    first_bytes: u64,
    peak_rate: u64,
    heavy_since_ms: u64,
    /// Since when a cell has not grown much, and what it needed then.
    level_since_ms: u64,
    level_bytes: u64,
    calm_since_ms: u64,
    /// Since when updates have flowed and jobs have taken at least the first of [`SWAMPING_MS`], and of [`HEAVY_SWAMPING_MS`].
    slow_since_ms: [u64; 2],
    /// The rate of the last seconds, and what that was when it last swamped the graph, in any of its layouts.
    usual_rate: u64,
    swamping_rate: u64,
}

impl Demand {
    fn new(cluster_state: &ClusterState, id: LayoutId, now_ms: u64) -> Self {
        Self {
            seen_ms: now_ms,
            saved_updates: cluster_state.graph(id).saved.updates,
            light_since_ms: now_ms,
            first_bytes: cluster_state.layout_state(id).needs.settled_bytes(),
            peak_rate: 0,
            heavy_since_ms: now_ms,
            level_since_ms: now_ms,
            level_bytes: cluster_state.layout_state(id).needs.settled_bytes(),
            calm_since_ms: now_ms,
            slow_since_ms: [now_ms; 2],
            usual_rate: 0,
            swamping_rate: u64::MAX,
        }
    }

    fn next(self, cluster_state: &ClusterState, id: LayoutId, now_ms: u64) -> Self {
        let (graph, layout_state) = (cluster_state.graph(id), cluster_state.layout_state(id));
        let updates = graph.saved.updates.saturating_sub(self.saved_updates);
        let rate = updates * 1_000 / now_ms.saturating_sub(self.seen_ms).max(1);
        let suitable_rate = UPDATES_PER_CELL * layout_state.policy.grid.cell_count() as u64;
        let mut next = Self::new(cluster_state, id, now_ms);
        // A graph that is being loaded slowly would only have to move back.
        let is_growing = next.first_bytes > self.first_bytes + self.first_bytes / 4;
        let is_flowing = graph.closed_updates_ms.is_some_and(|closed_ms| now_ms < closed_ms + LULL_MS);
        if is_flowing && !is_growing && rate <= suitable_rate / NARROWING_MIN {
            (next.light_since_ms, next.first_bytes) = (self.light_since_ms, self.first_bytes);
            next.peak_rate = self.peak_rate.max(rate);
        }
        if rate > 2 * suitable_rate {
            next.heavy_since_ms = self.heavy_since_ms;
        }
        if next.level_bytes <= self.level_bytes + self.level_bytes / 8 {
            (next.level_since_ms, next.level_bytes) = (self.level_since_ms, self.level_bytes);
        }
        for (at, [job_ms, _]) in [SWAMPING_MS, HEAVY_SWAMPING_MS].into_iter().enumerate() {
            if is_flowing && graph.typical(|timing| timing.busy_ms) >= job_ms {
                next.slow_since_ms[at] = self.slow_since_ms[at];
            }
        }
        next.usual_rate = (3 * self.usual_rate + rate) / 4;
        next.swamping_rate = if next.is_swamping() { next.usual_rate } else { self.swamping_rate };
        if rate.max(next.usual_rate) <= UPDATES_PER_CELL && next.usual_rate <= next.swamping_rate / 2 {
            next.calm_since_ms = self.calm_since_ms;
        }
        next
    }

    fn is_swamping(&self) -> bool {
        let has_lasted = |since_ms: u64, [_, ms]: [u64; 2]| self.seen_ms >= since_ms.max(self.level_since_ms) + ms;
        has_lasted(self.slow_since_ms[0], SWAMPING_MS)
            || has_lasted(self.slow_since_ms[1].max(self.heavy_since_ms), HEAVY_SWAMPING_MS)
    }
}

impl Demands {
    /// The highest rate that `graph` has had since its updates became light, if they are.
    pub(super) fn light_rate(&self, graph: LayoutId) -> Option<u64> {
        self.0.get(&graph).filter(|it| it.seen_ms >= it.light_since_ms + LIGHT_AFTER_MS).map(|it| it.peak_rate)
    }

    pub(super) fn is_swamping(&self, graph: LayoutId) -> bool {
        self.0.get(&graph).is_some_and(Demand::is_swamping)
    }

    pub(super) fn is_calm(&self, graph: LayoutId) -> bool {
        self.0.get(&graph).is_some_and(|it| it.seen_ms >= it.calm_since_ms.max(it.level_since_ms) + CALM_AFTER_MS)
    }

    pub(super) fn is_heavy(&self, graph: LayoutId) -> bool {
        self.0.get(&graph).is_some_and(|it| it.seen_ms >= it.heavy_since_ms + HEAVY_AFTER_MS)
    }
}

impl Roll {
    /// Takes note of the graphs' rates. It is called about twice a second.
    pub fn review_demands(&mut self, cluster_state: &ClusterState, now_ms: u64) {
        let review = |id| {
            let first = || {
                let mut former_ids = cluster_state.placement().measures[&id].graph.former_ids.iter();
                let former = former_ids.find_map(|id| self.demands.0.get(id));
                let (usual_rate, swamping_rate) = former.map_or((0, u64::MAX), |it| (it.usual_rate, it.swamping_rate));
                Demand { usual_rate, swamping_rate, ..Demand::new(cluster_state, id, now_ms) }
            };
            (id, self.demands.0.get(&id).map_or_else(first, |it| it.next(cluster_state, id, now_ms)))
        };
        self.demands.0 = cluster_state.graphs().map(review).collect();
    }
}
