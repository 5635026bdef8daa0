//! Trying a move out by the rules that admit inserts.
//!
//! Layouts are chosen by an estimate of their capacity, which knows nothing of the nodes that they will get. A move that only
//! seemed to gain would take the spare room or be undone by the next, so each is checked once it has its nodes.

use std::collections::BTreeMap;

use roundhouse_model::{LayoutId, NodeId};

use super::{Candidate, HEADROOM_PARTS, Reason};
use crate::leader::Survey;
use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::{Assignment, ClusterState, FirstPlacement, Task};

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
    fn admits(&self, id: LayoutId, more_bytes: u64) -> bool {
        let grown = self.reservations.clone().with(id, self.reservations.of(id) + more_bytes).with_margin();
        let mut hosts = self.members.values().filter(|member| member.tenants(Task::Run).any(|it| it.measure == id));
        hosts.all(|member| grown.on(member) <= member.quota_bytes()) && self.has_spare_room(&grown)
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

    fn could_undrop(&self, survey: &Survey, id: LayoutId) -> bool {
        survey.place_dropped_among(self.members.clone(), self.reservations.clone(), id).is_some()
    }
}

impl Survey<'_> {
    /// Whether `candidate` does what it is for on the nodes of `placement`, and no harm.
    pub(super) fn passes_trial(&self, candidate: &Candidate, placement: &FirstPlacement, need_bytes: u64) -> bool {
        let (cluster_state, from) = (self.cluster_state, candidate.migration_plan.from);
        if candidate.is_for_restore || matches!(candidate.reason, Reason::Oversized | Reason::LacksReplicas) {
            return true;
        }
        let (before, after) = (Trial::of(cluster_state), Trial::of(cluster_state).moved(from, placement, need_bytes));
        let spares_the_dropped = || {
            let mut dropped = cluster_state.dropped().into_iter().take(DROPPED_MAX);
            dropped.all(|id| after.could_undrop(self, id) || !before.could_undrop(self, id))
        };
        let headroom_bytes = |trial: &Trial, id| {
            trial.headroom_bytes(id, cluster_state.placement().measures[&id].graph.layout.setup.cell_bytes_max)
        };
        (after.has_spare_room(&after.reservations) || !before.has_spare_room(&before.reservations))
            && match candidate.reason {
                Reason::Large | Reason::Busy => {
                    after.has_spare_room(&after.reservations.clone().grown_by_one_in(HEADROOM_PARTS))
                        && spares_the_dropped()
                }
                Reason::Light => spares_the_dropped(),
                Reason::Full if candidate.is_refused => after.admits(from, 0),
                Reason::ShrinksFor(full) => {
                    cluster_state.is_graph(full) && headroom_bytes(&after, full) >= headroom_bytes(&before, full)
                }
                _ => true,
            }
    }
}
