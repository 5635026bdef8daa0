//! Whether results would go on if one more worker were lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_protocol::Placement;

use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::{Assignment, ClusterState, Task};

/// Only this many of the emptiest workers are tried, as every request is checked.
const HOSTS_MAX: usize = 8;

/// A worker, as it would be with some of another's assignments.
#[derive(Clone, Copy)]
struct Host<'a> {
    node: NodeId,
    member: &'a Member,
    cells: u64,
    relays: u64,
    taken_bytes: u64,
}

impl Host<'_> {
    fn with(mut self, assignment: Assignment, reservations: &Reservations) -> Self {
        match assignment.task {
            Task::Run => {
                (self.cells, self.taken_bytes) =
                    (self.cells + 1, self.taken_bytes.saturating_add(reservations.of(assignment.measure)));
            }
            Task::Relay => self.relays += 1,
            Task::Keep => {}
        }
        self
    }

    /// Nothing if it is over its room.
    fn free_bytes(self) -> Option<u64> {
        self.quota_bytes().checked_sub(self.taken_bytes)
    }

    fn quota_bytes(self) -> u64 {
        self.member.budget.quota_bytes(self.cells, self.relays)
    }
}

/// The workers that would take over from a lost one.
pub(crate) struct Hosts<'a> {
    reservations: &'a Reservations,
    emptiest: Vec<Host<'a>>,
    leaving: BTreeSet<LayoutId>,
}

impl<'a> Hosts<'a> {
    pub fn new(
        cluster_state: &'a ClusterState,
        members: &'a BTreeMap<NodeId, Member>,
        reservations: &'a Reservations,
        is_up: impl Fn(NodeId) -> bool,
    ) -> Self {
        let leaving = cluster_state.leaving();
        let workers = members.iter().filter(|&(&node, _)| cluster_state.placement_state.is_worker(node) && is_up(node));
        let mut emptiest = Vec::from_iter(workers.map(|(&node, member)| {
            let empty = Host { node, member, cells: 0, relays: 0, taken_bytes: 0 };
            member
                .assignments
                .iter()
                .filter(|assignment| goes_on_taking_room(&leaving, assignment))
                .fold(empty, |host, &assignment| host.with(assignment, reservations))
        }));
        emptiest.sort_by_cached_key(|host| Reverse(host.free_bytes()));
        emptiest.truncate(HOSTS_MAX);
        Self { reservations, emptiest, leaving }
    }

    /// One of the `assignments` of the node `lost` that finds no room.
    pub fn homeless(&self, lost: NodeId, assignments: impl Iterator<Item = Assignment>) -> Option<Assignment> {
        self.rehome(lost, assignments).find_map(|(assignment, host)| host.is_err().then_some(assignment))
    }

    /// Each of those with its new node, or the bytes that this lacks. The largest goes first, each to the host with the most room.
    pub fn rehome(
        &self,
        lost: NodeId,
        assignments: impl Iterator<Item = Assignment>,
    ) -> impl Iterator<Item = (Assignment, Result<NodeId, u64>)> {
        let mut assignments =
            Vec::from_iter(assignments.filter(|assignment| goes_on_taking_room(&self.leaving, assignment)));
        assignments.sort_by_key(|assignment| (assignment.task, Reverse(self.reservations.of(assignment.measure))));
        let mut others =
            Vec::from_iter(self.emptiest.iter().copied().filter(|host| host.node != lost).take(assignments.len()));
        assignments.into_iter().map(move |assignment| {
            let host = others.iter_mut().max_by_key(|host| host.free_bytes()).ok_or(1).and_then(|host| {
                *host = host.with(assignment, self.reservations);
                host.free_bytes().map(|_| host.node).ok_or_else(|| host.taken_bytes - host.quota_bytes())
            });
            (assignment, host)
        })
    }

    /// By how much the reservations on every node could grow, with [`Self::rehome`] still sure to find room for all `assignments`.
    ///
    /// It picks the emptiest of some hosts, which has at least their mean. No assignment costs a host over `overhead_bytes`
    /// beside its reservation, and beyond its first three cells and three relays, an eighth of that.
    pub fn sure_slack_bytes(
        &self,
        lost: NodeId,
        assignments: impl Iterator<Item = Assignment>,
        overhead_bytes: u64,
    ) -> u64 {
        let (mut count, mut all_bytes, mut largest_bytes) = (0_u64, 0_u64, 0);
        for assignment in assignments.filter(|assignment| goes_on_taking_room(&self.leaving, assignment)) {
            let bytes = if assignment.task == Task::Run { self.reservations.of(assignment.measure) } else { 0 };
            (count, all_bytes, largest_bytes) = (count + 1, all_bytes.saturating_add(bytes), largest_bytes.max(bytes));
        }
        if count == 0 {
            return u64::MAX;
        }
        let others = self.emptiest.iter().filter(|host| host.node != lost).take((HOSTS_MAX - 1).min(count as usize));
        let mut free_bytes = 0_u64;
        let slack = (1..).zip(others.map_while(|host| host.free_bytes())).map(|(host_count, bytes): (u64, _)| {
            free_bytes = free_bytes.saturating_add(bytes);
            let overheads_bytes = count * (overhead_bytes / 8 + 1) + count.min(6 * host_count) * overhead_bytes;
            let stranded_bytes = largest_bytes.saturating_add(overhead_bytes + 1).saturating_mul(host_count - 1);
            [all_bytes, overheads_bytes, stranded_bytes].into_iter().fold(free_bytes, u64::saturating_sub)
                / (2 * host_count)
        });
        slack.max().unwrap_or(0)
    }
}

/// That is not so for a dropped graph, or a layout that a graph is leaving. It is for a graph that is being created.
fn goes_on_taking_room(leaving: &BTreeSet<LayoutId>, assignment: &Assignment) -> bool {
    assignment.task != Task::Keep && !leaving.contains(&assignment.measure)
}

impl ClusterState {
    /// The placement in which others run what only the node `missing` did, as far as they have the room. It has the same version.
    ///
    /// It is in no log, and serves stale reads while there is no leader to move anything.
    pub fn placement_without(&self, missing: NodeId) -> Placement {
        let (members, reservations) = (&self.placement_state.members, self.reservations());
        let hosts = Hosts::new(self, members, &reservations, |_| true);
        let held = members.get(&missing).into_iter().flat_map(|member| &member.assignments).copied();
        let sole = held.filter(|&assignment| *self.placement_state.holders(assignment) == [missing]);
        let mut placement = Placement::clone(self.placement());
        for (Assignment { measure, task, number }, host) in hosts.rehome(missing, sole) {
            let part = placement.measures.get_mut(&measure).expect("its assignments are of graphs in the catalogue");
            let places = if task == Task::Run { &mut part.replica_nodes } else { &mut part.relays };
            places[usize::from(number)] = vec![host.unwrap_or(missing)];
        }
        placement
    }

    /// Why the cluster could not do without some node that `is_up`, if that is so of any.
    pub fn single_point_of_failure(&self, is_up: impl Fn(NodeId) -> bool) -> Option<String> {
        let reservations = self.reservations();
        let hosts = Hosts::new(self, &self.placement_state.members, &reservations, &is_up);
        let leaving = self.leaving();
        let is_stopped = |&it: &Assignment| {
            goes_on_taking_room(&leaving, &it) && !self.placement_state.holders(it).iter().any(|&node| is_up(node))
        };
        if let Some(stopped) = self.placement_state.assignments().find(is_stopped) {
            return Some(format!(
                "results of {} have stopped already, as no working node has one of its parts",
                self.name(stopped.measure)
            ));
        }
        let mut workers = self.placement_state.members.iter().filter(|&(&node, _)| is_up(node));
        workers.find_map(|(&lost, member)| {
            let is_sole = |assignment: &Assignment| self.placement_state.holders(*assignment).iter().all(|&node| node == lost || !is_up(node));
            let (kept, run): (Vec<_>, Vec<_>) =
                member.assignments.iter().copied().filter(is_sole).partition(|assignment| assignment.task == Task::Keep);
            if let Some(assignment) = kept.iter().find(|assignment| self.placement().measures[&assignment.measure].has_checkpoint()) {
                return Some(format!("node {lost} has the last copy of a checkpoint of {}", self.name(assignment.measure)));
            }
            let homeless = hosts.homeless(lost, run.into_iter())?;
            Some(format!(
                "without node {lost}, results of {} would stop, as no other worker has room for its part: add nodes or memory",
                self.name(homeless.measure)
            ))
        })
    }
}
