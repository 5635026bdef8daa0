//! Trying a move out by the rules that admit inserts.
//!
//! Layouts are chosen by an estimate of their capacity, which knows nothing of the nodes that they will get. A move that only
//! seemed to gain would take the spare room or be undone by the next, so each is checked once it has its nodes.

use std::collections::BTreeMap;

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_protocol::Placing;
use roundhouse_rounds::Method;

use super::{Candidate, HEADROOM_PARTS, Reason};
use crate::leader::Survey;
use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::{Assignment, ClusterState, FirstPlacement, MigrationPlan};

/// Moves that are not needed leave room for so many of the latest dropped graphs, each by itself.
const DROPPED_MAX: usize = 8;

/// The nodes and their cells, once all room that is on its way back has come.
pub(super) struct Trial<'a> {
    cluster_state: &'a ClusterState,
    members: BTreeMap<NodeId, Member>,
    reservations: Reservations,
}

impl<'a> Trial<'a> {
    pub fn of(cluster_state: &'a ClusterState) -> Self {
        let mut members = cluster_state.placement_state.members.clone();
        for member in members.values_mut() {
            member.dropped.clear();
            member.vacated.clear();
        }
        Self { cluster_state, members, reservations: cluster_state.reservations() }
    }

    /// The same with new cells of `need_bytes` in the place of those of `measure`, and under its number.
    fn moved(mut self, measure: LayoutId, placement: &FirstPlacement, need_bytes: u64) -> Self {
        self.members.values_mut().for_each(|member| member.forget(measure));
        for &(node, task, number) in placement {
            self.members.entry(node).and_modify(|member| member.give(Assignment { measure, task, number }));
        }
        Self { reservations: self.reservations.with(measure, need_bytes), ..self }
    }

    fn has_spare_room(&self, reservations: &Reservations) -> bool {
        self.cluster_state.leaves_spare_room(&self.members, reservations)
    }

    /// Whether inserts could make the cells of `id` so much larger.
    pub fn admits(&self, id: LayoutId, more_bytes: u64) -> bool {
        let grown = self.reservations.clone().with(id, self.reservations.of(id) + more_bytes);
        self.cluster_state.shortage(&self.members, &grown, |measure| measure == id) == 0
    }

    /// How much each cell of `id` could grow, if its layout allows it `cell_bytes_max`.
    fn headroom_bytes(&self, id: LayoutId, cell_bytes_max: u64) -> u64 {
        let (mut low, mut high) = (0, cell_bytes_max.saturating_sub(self.reservations.of(id)));
        while low < high {
            let middle = (low + high).div_ceil(2);
            (low, high) = if self.admits(id, middle) { (middle, high) } else { (low, middle - 1) };
        }
        low
    }

    /// Whether the nodes keep the graph `id` from [growing much](HEADROOM_PARTS).
    pub fn is_hemmed_in(&self, id: LayoutId) -> bool {
        !self.admits(id, self.reservations.of(id) / HEADROOM_PARTS)
    }
}

impl Survey<'_> {
    /// Whether the dropped graphs that could come back beside the cells `before` a move still could `after` it.
    pub(crate) fn spares_the_dropped(&self, [before, after]: [(&BTreeMap<NodeId, Member>, &Reservations); 2]) -> bool {
        let fits = |(members, reservations): (&BTreeMap<_, _>, &Reservations), id| {
            self.place_dropped_among(members.clone(), reservations.clone(), id).is_some()
        };
        self.cluster_state.dropped().into_iter().take(DROPPED_MAX).all(|id| fits(after, id) || !fits(before, id))
    }

    /// Nodes for `candidate` that give the refused graph more room, if those of the best rank do not.
    pub(super) fn roomy_placing(&self, candidate: &Candidate, need_bytes: u64) -> Option<Placing> {
        let (cluster_state, &MigrationPlan { from, policy, .. }) = (self.cluster_state, &candidate.migration_plan);
        let before = Trial::of(cluster_state);
        let (full, more_bytes) = match candidate.reason {
            Reason::Full => (from, 0),
            Reason::ShrinksFor(full) | Reason::HuddlesFor(full) | Reason::MakesWayFor(full, _)
                if cluster_state.is_graph(full) =>
            {
                let cell_bytes_max = cluster_state.placement().measures[&full].graph.layout.setup.cell_bytes_max;
                (full, before.headroom_bytes(full, cell_bytes_max))
            }
            _ => return None,
        };
        // The last insert may have left some already.
        let present_bytes =
            cluster_state.shortage(&before.members, &before.reservations, |id| id == full && id != from);
        let moved = before.reservations.with(from, need_bytes);
        let is_large = matches!(candidate.reason, Reason::HuddlesFor(_));
        let own_bytes = need_bytes + if is_large { need_bytes / HEADROOM_PARTS } else { 0 };
        [more_bytes + moved.of(full) / HEADROOM_PARTS, more_bytes].into_iter().find_map(|more_bytes| {
            let grown = moved.clone().with(from, own_bytes).with(full, moved.of(full) + more_bytes);
            let shortage = |members: &_| {
                cluster_state.shortage(members, &grown, |id| id == from || id == full).saturating_sub(present_bytes)
            };
            self.placing_for(from, policy, &grown, shortage)
        })
    }

    /// Whether `candidate` does what it is for on the nodes of `placement`, and no harm.
    pub(super) fn passes_trial(&self, candidate: &Candidate, placement: &FirstPlacement, need_bytes: u64) -> bool {
        let (cluster_state, from) = (self.cluster_state, candidate.migration_plan.from);
        if candidate.is_for_restore || matches!(candidate.reason, Reason::Oversized | Reason::LacksReplicas) {
            return true;
        }
        let (before, after) = (Trial::of(cluster_state), Trial::of(cluster_state).moved(from, placement, need_bytes));
        let spares_the_dropped =
            || self.spares_the_dropped([&before, &after].map(|it| (&it.members, &it.reservations)));
        let headroom_bytes = |trial: &Trial, id| {
            trial.headroom_bytes(id, cluster_state.placement().measures[&id].graph.layout.setup.cell_bytes_max)
        };
        let was_exact = cluster_state.placement().measures[&from].graph.layout.method == Method::Exact;
        // What all cells of the graph itself could add, after the move and before it.
        let own_headrooms = || {
            let (old, new) = (cluster_state.placement().measures[&from].graph.layout, candidate.migration_plan.layout);
            [(&after, new.setup), (&before, old.setup)]
                .map(|(trial, setup)| trial.headroom_bytes(from, setup.cell_bytes_max) * setup.grid.cell_count() as u64)
        };
        (after.has_spare_room(&after.reservations) || !before.has_spare_room(&before.reservations))
            && match candidate.reason {
                Reason::Large | Reason::Busy => {
                    after.has_spare_room(&after.reservations.clone().grown_by_one_in(HEADROOM_PARTS))
                        && spares_the_dropped()
                }
                Reason::Light => spares_the_dropped(),
                Reason::Full if candidate.is_refused => {
                    let [new_bytes, old_bytes] = own_headrooms();
                    // The same memory holds more with any other method.
                    new_bytes > old_bytes || (was_exact && new_bytes == old_bytes)
                }
                Reason::HuddlesFor(new) if new == cluster_state.placement().next_measure => true,
                Reason::ShrinksFor(full) | Reason::HuddlesFor(full) => {
                    let is_large = candidate.reason == Reason::HuddlesFor(full);
                    let [new_bytes, old_bytes] = own_headrooms();
                    let ample_bytes = cluster_state.layout_state(from).state_bytes() / HEADROOM_PARTS;
                    cluster_state.is_graph(full)
                        && (!is_large || new_bytes >= old_bytes.min(ample_bytes))
                        && headroom_bytes(&after, full) >= headroom_bytes(&before, full) + u64::from(is_large)
                }
                _ => true,
            }
    }
}
