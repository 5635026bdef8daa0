//! When a matching on a few large nodes can afford a third replica.
//!
//! A node that returns takes seconds to load and replay a large graph, and with two replicas a second fault in that time stops
//! results. A third needs idle memory, which is known, and idle cores, which show only in how the graph fares. So it is added
//! once the graph has been at ease for a moment, and dropped under lasting strain. See journal/third-replica.md.

use std::collections::BTreeMap;

use roundhouse_model::{FormatVersion, LayoutId, NodeId};

use crate::Task;
use crate::leader::Survey;
use crate::memory::needs::Depth;

/// A third replica is added if its nodes and its graph's quota are then at most this full, and dropped above the second figure.
pub(super) const GAINING_PERCENT_MAX: u64 = 40;
const KEEPING_PERCENT_MAX: u64 = 60;
/// A smaller graph is back within a second.
const STATE_BYTES_MIN: u64 = 64 << 20;
/// An older leader would never drop it for the sake of the cores.
const FORMAT: FormatVersion = FormatVersion(18);
/// A graph is at ease once it has had no strain for this long, and has not grown by this part. So a bulk load does not pay for it.
const EASE_MS: u64 = 2_000;
const GROWTH_SHARE: u64 = 32;
/// Jobs that take this long are a strain, and so is a node that has loaded a cell and is behind in it.
const SLOW_JOB_MS: u64 = 500;
/// One strain that lasts this long costs the replica, for the second time. No replay after a short fault takes as long.
const STRAIN_MS: u64 = 30_000;
const REST_MS: u64 = 600_000;

/// How one graph has fared under this leader.
#[derive(Clone, Debug, Default)]
pub(super) struct Ease {
    /// From when it is at ease, and its size when that was last put off for growth.
    due_ms: u64,
    state_bytes: u64,
    /// From when it may have the replica back that strain has cost it.
    rested_ms: u64,
    /// Since when each node has been behind, and the jobs (`None`) have been slow.
    strains: BTreeMap<Option<NodeId>, u64>,
}

impl Ease {
    fn is_overstrained(&self, now_ms: u64) -> bool {
        self.strains.values().any(|&since_ms| now_ms >= since_ms + STRAIN_MS)
    }
}

impl Survey<'_> {
    /// How the large graphs with several replicas have fared until now.
    pub(super) fn eases(&self) -> BTreeMap<LayoutId, Ease> {
        let (cluster_state, now_ms) = (self.cluster_state, self.now_ms);
        let ease = |id| {
            let layout_state = cluster_state.layout_state(id);
            let mut ease = self.roll.replicas.eases.get(&id).cloned().unwrap_or_default();
            let cells =
                cluster_state.placement_state.assignments().filter(|it| (it.measure, it.task) == (id, Task::Run));
            let behind = cells.flat_map(|cell| {
                let is_replaying = move |&node: &NodeId| self.is_live(node) && self.reached(node, cell).is_some();
                self.muster(cell).1.into_iter().filter(is_replaying)
            });
            let is_slow = !layout_state.in_flight.is_empty()
                && cluster_state.graph(id).typical(|timing| timing.busy_ms) >= SLOW_JOB_MS;
            let strains = behind.map(Some).chain(is_slow.then_some(None));
            ease.strains = strains.map(|it| (it, ease.strains.get(&it).copied().unwrap_or(now_ms))).collect();
            let has_grown = layout_state.state_bytes() > ease.state_bytes + ease.state_bytes / GROWTH_SHARE;
            if has_grown {
                ease.state_bytes = layout_state.state_bytes();
            }
            if layout_state.policy.copies > 2 && ease.is_overstrained(now_ms) {
                ease.rested_ms = now_ms + REST_MS;
            }
            if has_grown || !ease.strains.is_empty() {
                ease.due_ms = now_ms + EASE_MS;
            }
            (id, ease)
        };
        let is_large = |&id: &LayoutId| {
            let layout_state = cluster_state.layout_state(id);
            let bytes_min = if layout_state.policy.copies > 2 { STATE_BYTES_MIN / 2 } else { STATE_BYTES_MIN };
            layout_state.state_bytes() >= bytes_min
        };
        cluster_state.replicated().filter(is_large).map(ease).collect()
    }

    /// Whether the graph `id` is large, has several replicas, and could take on some more work.
    pub(super) fn is_at_ease(&self, id: LayoutId) -> bool {
        self.roll.replicas.eases.get(&id).is_some_and(|it| it.due_ms <= self.now_ms)
    }

    /// Whether the graph `id`, which has two replicas, should get a third if that finds room.
    pub(super) fn wants_third(&self, id: LayoutId) -> bool {
        self.is_at_ease(id)
            && self.roll.replicas.eases[&id].rested_ms <= self.now_ms
            && self.cluster_state.format() >= FORMAT
            && !self.roll.replicas.gaining.contains(&id)
            && self.has_hands_free()
    }

    /// The graphs that should go back from three replicas to two.
    pub(super) fn spare_thirds(&self) -> Vec<LayoutId> {
        let cluster_state = self.cluster_state;
        let mut thirds =
            Vec::from_iter(cluster_state.replicated().filter(|&id| cluster_state.layout_state(id).policy.copies > 2));
        let is_tight = || {
            let settled = cluster_state.reservations_bytes(Depth::Settled, None, true);
            cluster_state
                .members_at_rest()
                .values()
                .any(|it| settled.on(it) > it.quota_bytes() / 100 * KEEPING_PERCENT_MAX)
        };
        if !thirds.is_empty() && self.has_hands_free() && !is_tight() {
            thirds.retain(|&id| {
                self.roll.replicas.eases.get(&id).is_none_or(|it| it.is_overstrained(self.now_ms))
                    || !cluster_state.has_quota_for(id, 3, KEEPING_PERCENT_MAX)
            });
        }
        thirds
    }

    /// Whether no disk is short and no worker is lost or leaving. The cells of such a worker have two replicas left, and need no other.
    fn has_hands_free(&self) -> bool {
        let mut busy = self.cluster_state.placement_state.members.iter().filter(|(_, it)| !it.assignments.is_empty());
        !self.roll.disks.is_pressed() && busy.all(|(&node, _)| self.is_trusted(node, Task::Run))
    }
}
