//! Giving matchings a second replica in room that nothing else needs.
//!
//! Below eight nodes, every layout is chosen for one replica. On large nodes the second is added afterwards, and catches up
//! like any new copy, so no result waits for it. It goes again when its node or its quota is nearly full, and before anything is
//! refused for want of room. So the cluster holds as much as it would without.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_plan::{GAINING_PERCENT_MAX, Plan, Policy, SecondReplica};
use roundhouse_protocol::Placing;

use super::MOVES_MAX;
use super::planner::Planner;
use crate::leader::{Roll, Survey};
use crate::memory::needs::Depth;
use crate::placement::member::Member;
use crate::{Assignment, ClusterState, Command, Task};

/// A replica is dropped once its node or its graph's quota is fuller than this.
const KEEPING_PERCENT_MAX: u64 = 80;
/// None is added for this long after something lacked room. That is the time in which it is tried again.
const REST_MS: u64 = 30_000;

/// What a leader remembers about second replicas.
#[derive(Clone, Debug, Default)]
pub(crate) struct Replicas {
    /// When room was last lacking: within one graph's quota, or else on the nodes.
    lacked_ms: BTreeMap<Option<LayoutId>, u64>,
    /// The graphs whose new replicas have yet to catch up for the first time.
    pub gaining: BTreeSet<LayoutId>,
}

impl ClusterState {
    /// Whether graphs may have replicas that they give up for room, in the cluster that was founded by `plan`.
    pub(crate) fn second_replica(&self, plan: &Plan) -> SecondReplica {
        if self.can_set_replicas() { plan.second_replica(self.staying_members()) } else { SecondReplica::Fixed }
    }

    /// `placing` as it would be without a second replica that its graph, which is to be run by `policy`, starts without.
    pub fn for_first_replicas(&self, plan: &Plan, policy: Policy, mut placing: Placing) -> Placing {
        let had_two = placing.replica_nodes.iter().map(Vec::len).min() >= Some(2);
        if had_two && policy.copies == 1 && self.second_replica(plan) == SecondReplica::Wanted {
            placing.memory_bytes /= 2;
            // Each cell prefers the one of its nodes that has the fewest so far.
            let mut counts = BTreeMap::<NodeId, usize>::new();
            for nodes in &mut placing.replica_nodes {
                nodes.sort_by_key(|node| counts.get(node).copied());
                *counts.entry(nodes[0]).or_default() += 1;
            }
        }
        placing
    }

    /// The layouts with several replicas, but for those that graphs are leaving.
    fn replicated(&self) -> impl Iterator<Item = LayoutId> {
        self.measures()
            .filter(|&id| self.layout_state(id).policy.copies > 1 && self.placement().migration_from(id).is_none())
    }

    /// Whether two replicas of `id` take at most `percent` of its quota.
    fn has_quota_for_two(&self, id: LayoutId, percent: u64) -> bool {
        let layout_state = self.layout_state(id);
        let quota_bytes = self.cell_quota_bytes(id, Policy { copies: 2, ..layout_state.policy });
        quota_bytes.is_none_or(|bytes| layout_state.needs.settled_bytes() <= bytes / 100 * percent)
    }

    /// The graphs that must give up their second replicas so that no node is nearly full. The largest go first.
    ///
    /// They share one entry. Each such entry takes the turn of the upkeep, which is what drops the replicas.
    fn in_the_way(&self) -> Vec<LayoutId> {
        let (mut members, reservations) = (self.members_at_rest(), self.reservations_bytes(Depth::Settled, None, true));
        let mut measures = Vec::new();
        loop {
            let full = members.values().filter(|it| reservations.on(it) > it.quota_bytes() / 100 * KEEPING_PERCENT_MAX);
            let tenants = BTreeSet::from_iter(full.flat_map(|member| member.tenants(Task::Run)).map(|it| it.measure));
            let left = self.replicated().filter(|id| tenants.contains(id) && !measures.contains(id));
            let Some(id) = left.max_by_key(|&id| self.layout_state(id).state_bytes()) else { return measures };
            for (node, member) in &mut members {
                member
                    .assignments
                    .retain(|&it| it.measure != id || self.placement_state.holders(it).last() == Some(node));
            }
            measures.push(id);
        }
    }

    /// Whether a replica that has been given up may still take room.
    fn is_shedding(&self) -> bool {
        let is_left_over = |it: Assignment| {
            let layout_state = self.layout_state(it.measure);
            it.task == Task::Run
                && layout_state.policy.every_batch
                && !layout_state.is_halted
                && self.placement_state.holders(it).len() > layout_state.policy.copies
        };
        self.placement_state.assignments().any(is_left_over)
            || self.placement_state.members.values().any(|member| !member.vacated.is_empty())
    }
}

impl Roll {
    /// Notes that something lacks room, on the nodes or in the `quota` of one graph. Says whether replicas will give some back.
    pub fn asks_replicas_for_room(
        &mut self,
        cluster_state: &ClusterState,
        plan: &Plan,
        quota: Option<LayoutId>,
        now_ms: u64,
    ) -> bool {
        let rule = cluster_state.second_replica(plan);
        if rule == SecondReplica::Fixed {
            return false;
        }
        self.replicas.lacked_ms.insert(quota, now_ms);
        cluster_state.replicated().any(|id| quota.is_none_or(|it| it == id))
            || (quota.is_none() && rule == SecondReplica::Wanted && cluster_state.is_shedding())
    }

    /// The entry that adds or drops second replicas, if one is due. It is asked for only when no work can be rescued.
    pub fn review_replicas(&mut self, cluster_state: &ClusterState, plan: &Plan, now_ms: u64) -> Option<Command> {
        let rule = Some(cluster_state.second_replica(plan)).filter(|&rule| rule != SecondReplica::Fixed)?;
        let survey = Survey::new(cluster_state, self, now_ms);
        let is_behind = |&it: &Assignment| {
            it.task == Task::Run && self.replicas.gaining.contains(&it.measure) && !survey.muster(it).1.is_empty()
        };
        let gaining = cluster_state.placement_state.assignments().filter(is_behind).map(|it| it.measure).collect();
        if cluster_state.replicated().next().is_some() && survey.lacks_room() {
            self.replicas.lacked_ms.insert(None, now_ms);
        }
        self.replicas.gaining = gaining;
        self.replicas.lacked_ms.retain(|_, at_ms| now_ms < *at_ms + REST_MS);
        let survey = Survey::new(cluster_state, self, now_ms);
        let command = survey.shedding(rule).or_else(|| (rule == SecondReplica::Wanted).then(|| survey.gaining())?);
        if let Some(Command::SetReplicas(measures, 2, _)) = &command {
            self.replicas.gaining.extend(measures);
        }
        command
    }
}

impl Survey<'_> {
    /// Whether stopped work, a drain or the spare room is short of memory.
    fn lacks_room(&self) -> bool {
        let (cluster_state, placement_state) = (self.cluster_state, &self.cluster_state.placement_state);
        let is_homeless = |it: Assignment| {
            let could_host = |&node: &_| self.is_at_hand(node) && !placement_state.holders(it).contains(&node);
            it.task == Task::Run && self.is_orphan(it) && placement_state.members.keys().any(could_host)
        };
        placement_state.assignments().any(is_homeless)
            || placement_state.members.iter().any(|(&node, member)| member.is_draining && self.is_drain_stuck(node))
            || (self.is_settled() && !cluster_state.is_cell_in_transit() && cluster_state.has_lost_spare_room())
    }

    fn has_lacked_room(&self, id: LayoutId) -> bool {
        [None, Some(id)].iter().any(|quota| self.roll.replicas.lacked_ms.contains_key(quota))
    }

    /// A dropped graph gives its replica up too, so that it needs no more room to come back than it must.
    fn shedding(&self, rule: SecondReplica) -> Option<Command> {
        let cluster_state = self.cluster_state;
        let mut measures = Vec::from_iter(cluster_state.replicated().filter(|&id| {
            rule == SecondReplica::Unwanted
                || cluster_state.is_dropped(id)
                || self.has_lacked_room(id)
                || !cluster_state.has_quota_for_two(id, KEEPING_PERCENT_MAX)
        }));
        // A node may be full only for as long as it has both layouts of a move.
        if measures.is_empty() && !cluster_state.is_moving() && cluster_state.replicated().next().is_some() {
            measures = cluster_state.in_the_way();
        }
        (!measures.is_empty()).then(|| Command::SetReplicas(measures, 1, Vec::new()))
    }

    fn gaining(&self) -> Option<Command> {
        let cluster_state = self.cluster_state;
        let is_due = |&id: &LayoutId| {
            let layout_state = cluster_state.layout_state(id);
            layout_state.policy.copies == 1
                && layout_state.policy.every_batch
                && cluster_state.can_export(id)
                && cluster_state.has_quota_for_two(id, GAINING_PERCENT_MAX)
                && !self.has_lacked_room(id)
        };
        let mut due = Vec::from_iter(cluster_state.graphs().filter(is_due));
        let is_draining = cluster_state.placement_state.members.values().any(|member| member.is_draining);
        if due.is_empty() || is_draining || cluster_state.has_promises() || !self.is_settled() {
            return None;
        }
        due.sort_by_key(|&id| cluster_state.layout_state(id).state_bytes());
        let (mut planner, mut measures) = (Planner::new(self), Vec::new());
        let settled = cluster_state.reservations_bytes(Depth::Settled, None, true);
        let is_roomy = |member: &Member| settled.on(member) <= member.quota_bytes() / 100 * GAINING_PERCENT_MAX;
        let keeps_spare_room = |command: &[LayoutId], moves: &[_]| {
            let mut trial = cluster_state.without_producers();
            trial.set_replicas(command, 2, moves);
            !trial.takes_spare_room(&settled.clone().grown_by_one_in(4))
        };
        for id in due {
            let (members, move_count) = (planner.members.clone(), planner.moves.len());
            measures.push(id);
            if !planner.add_replicas(id, is_roomy) || !keeps_spare_room(&measures, &planner.moves) {
                planner.members = members;
                planner.moves.truncate(move_count);
                measures.pop();
                // The rest are larger.
                break;
            }
            if planner.moves.len() >= MOVES_MAX {
                break;
            }
        }
        (!measures.is_empty()).then_some(Command::SetReplicas(measures, 2, planner.moves))
    }
}
