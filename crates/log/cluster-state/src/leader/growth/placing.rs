//! Finding nodes for a layout that a graph is known to fit, and the moves after which all graphs fit less memory.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use roundhouse_model::{FormatVersion, LayoutId, NodeId};
use roundhouse_protocol::Placing;
use roundhouse_rounds::Layout;

use super::{Candidate, HEADROOM_PARTS};
use crate::leader::Survey;
use crate::placement::member::Member;
use crate::{MigrationPlan, Resized};

/// The first format that has [`Layout::has_hurried_import`].
const HURRIED_IMPORTS: FormatVersion = FormatVersion(18);
/// A stream counts as going on for this long after a batch with updates.
const FED_FOR_MS: u64 = 2_000;

impl Survey<'_> {
    /// Finds nodes for a new layout, if there is room. It tries for those that leave each cell most of its allowance.
    pub fn place_candidate(&self, candidate: Candidate) -> Option<MigrationPlan> {
        let cluster_state = self.cluster_state;
        let (from, to) = (
            Some(candidate.migration_plan.from).filter(|&id| cluster_state.has(id))?,
            cluster_state.placement().next_measure,
        );
        let need_bytes = cluster_state.need_by_now(&candidate.migration_plan).reservation_bytes(0);
        let wanted_bytes = need_bytes.max(candidate.allowance_bytes / 5 * 4);
        let place = |members: &BTreeMap<NodeId, Member>, old_bytes, new_bytes, placing: Option<&Placing>| {
            let reservations = candidate
                .reason
                .reservations_with_headroom(cluster_state, candidate.is_for_restore)
                .with(from, old_bytes)
                .with(to, new_bytes);
            self.place_among(members.clone(), reservations, candidate.migration_plan.policy, placing)
                .filter(|placement| self.passes_trial(&candidate, placement, need_bytes))
        };
        let is_busy = self.is_publishing(from);
        let without_old = cluster_state.members_without(from);
        // Beside the old cells, a node must have room for both now, and for what is wanted once they have gone.
        let beside_bytes = (cluster_state.reservations().of(from) + need_bytes).saturating_sub(wanted_bytes);
        let mut resized = without_old.clone();
        for &(node, budget) in &candidate.budgets {
            resized.entry(node).and_modify(|member| member.budget = budget);
        }
        let roomy = LazyCell::new(|| place(&without_old, 0, wanted_bytes, None));
        // Results would wait for the disks. So the new cells rather share nodes until the old ones have gone, and balance then spreads them.
        let huddled = || {
            let (members, old_bytes) = (&cluster_state.placement_state.members, cluster_state.reservations().of(from));
            (is_busy && self.is_half_empty() && roomy.is_some())
                .then(|| place(members, old_bytes, need_bytes + need_bytes / HEADROOM_PARTS, None))?
        };
        let placement = (Some(&resized).filter(|_| !candidate.budgets.is_empty()))
            .and_then(|resized| place(resized, 0, need_bytes, None))
            .or_else(|| place(&cluster_state.placement_state.members, beside_bytes, wanted_bytes, None))
            .or_else(huddled)
            .or_else(|| roomy.clone())
            .or_else(|| place(&without_old, 0, need_bytes, None))
            .or_else(|| place(&without_old, 0, need_bytes, Some(&self.roomy_placing(&candidate, need_bytes)?)))?;
        let has_hurried_import = is_busy && cluster_state.format() >= HURRIED_IMPORTS;
        let layout = Layout { has_hurried_import, ..candidate.migration_plan.layout };
        Some(MigrationPlan { placement, layout, ..candidate.migration_plan })
    }

    /// Whether half of all room is free. In a fuller cluster, balance may not find places as good as those that a move can choose.
    fn is_half_empty(&self) -> bool {
        let (members, reservations) = (&self.cluster_state.placement_state.members, self.cluster_state.reservations());
        let taken_bytes: u64 = members.values().map(|member| reservations.on(member)).fold(0, u64::saturating_add);
        taken_bytes <= members.values().map(Member::quota_bytes).sum::<u64>() / 2
    }

    /// Whether the graph `id` is in a stream of updates whose results a move would hold up.
    fn is_publishing(&self, id: LayoutId) -> bool {
        let (cluster_state, graph) = (self.cluster_state, self.cluster_state.graph(id));
        let is_fed = graph.has_updates || graph.closed_updates_ms.is_some_and(|at_ms| self.now_ms < at_ms + FED_FOR_MS);
        is_fed && cluster_state.is_urgent(id) && !cluster_state.is_manual && !cluster_state.has_promises()
    }

    /// The moves after which the graphs fit the `resized` nodes, if there are any. `options` has a list for each graph,
    /// of its [`Layouts::prospects_to_fit`] that it fits. They are tried out on a copy of the cluster state.
    ///
    /// Graphs keep their grids if that is enough. If not they get fewer cells, as each cell has working memory of its own.
    pub fn moves_to_fit(&self, resized: &[Resized], options: &[Vec<Candidate>]) -> Option<Vec<MigrationPlan>> {
        let (cluster_state, reservations) = (self.cluster_state, self.cluster_state.reservations());
        let mut options = Vec::from_iter(
            options.iter().filter(|it| it.first().is_some_and(|it| cluster_state.has(it.migration_plan.from))),
        );
        let present = |list: &[Candidate]| {
            (list[0].migration_plan.from, cluster_state.layout_state(list[0].migration_plan.from).policy)
        };
        let present_bytes = |list: &[Candidate]| {
            let (id, policy) = present(list);
            reservations.of(id) * (policy.grid.cell_count() * policy.copies) as u64
        };
        // The largest are the hardest to place, so they go first.
        options.sort_by_key(|list| Reverse(present_bytes(list)));
        let on_own_grid =
            |list: &&Vec<Candidate>| (list[0].migration_plan.policy.grid == present(list).1.grid).then_some(0);
        let mut chosen = Vec::from_iter(options.iter().map(on_own_grid));
        loop {
            let moves = options.iter().zip(&chosen).filter_map(|(list, &at)| Some(&list[at?]));
            if let Some(migration_plans) = self.try_moves(resized, moves) {
                return Some(migration_plans);
            }
            let saving = |graph: usize| {
                let list = options[graph];
                let (next, bytes) =
                    chosen[graph].map_or((0, present_bytes(list)), |at| (at + 1, list[at].total_bytes()));
                let smaller = (next..list.len()).find(|&at| list[at].total_bytes() < bytes)?;
                Some((bytes - list[smaller].total_bytes(), graph, smaller))
            };
            let (_, graph, smaller) = (0..options.len()).filter_map(saving).max()?;
            chosen[graph] = Some(smaller);
        }
    }

    /// The first few of `moves` with their nodes, if the graphs fit the `resized` nodes after them.
    fn try_moves<'c>(
        &self,
        resized: &[Resized],
        moves: impl Iterator<Item = &'c Candidate>,
    ) -> Option<Vec<MigrationPlan>> {
        let (mut trial, mut migration_plans) = (self.cluster_state.without_producers(), Vec::new());
        // The room of earlier moves is about to come back, and no further move is needed for that.
        trial.placement_state.members.values_mut().for_each(|member| member.dropped.clear());
        let mut waiting = Vec::from_iter(moves);
        while !trial.can_resize(resized) {
            // One that cannot be placed yet may be once another has made room.
            let survey = Survey::new(&trial, self.roll, self.now_ms);
            let place = |(at, &it): (usize, &&Candidate)| Some((at, survey.place_candidate(it.clone())?));
            let (at, migration_plan) = waiting.iter().enumerate().find_map(place)?;
            trial.assume_moved(&migration_plan).then(|| waiting.remove(at))?;
            migration_plans.push(migration_plan);
        }
        Some(migration_plans)
    }
}
