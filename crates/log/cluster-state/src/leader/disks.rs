//! Keeping the last of the disks for deletes and claims, and checkpoints off disks that cannot take them.
//!
//! A full disk takes no checkpoint, so not even a delete could then free it. [`peaks`] works out what each disk has to spare, and
//! [`watch`] holds writes to that. One node that runs low stops nothing, as the others can do without it. See journal/disk-room.md.
//!
//! A node is given a cell's checkpoints only if they leave it well above that. If no third node has the space, a checkpoint becomes
//! stable on two, as it does when there is no third node: only a new one lets the log and the outboxes go.

mod copies;
mod misfits;
mod peaks;
pub(super) mod watch;

use roundhouse_model::{Batch, LayoutId, NodeId};
use roundhouse_protocol::{Holding, Space, Vitals};

use super::Survey;
use super::spread::Spread;
use crate::memory::needs::{Depth, Needs};
use crate::placement::member::Member;
use crate::{Assignment, Task};

/// The most nodes that a warning names.
const NAMED_MAX: usize = 12;
/// A chain of this size takes a second or more to fetch, and counts on a disk.
const LARGE_CHAIN_BYTES: u64 = 64 << 20;

impl Survey<'_> {
    /// Which disks are full or soon will be, in words for an operator.
    pub(super) fn disk_warning(&self) -> Option<String> {
        let nodes = Vec::from_iter(self.nearly_full_disks().into_iter().map(|node| node.0).take(NAMED_MAX));
        (!nodes.is_empty()).then(|| {
            let remark = if self.lacks_disk_space() { ", so inserts are refused" } else { "" };
            format!(
                "the disks of nodes {nodes:?} are nearly full{remark}: free some space, enlarge them, delete edges, or purge \
                 dropped graphs"
            )
        })
    }

    /// About what the checkpoints of one cell of `measure` take on a disk. A layout that is being placed has none yet.
    fn chain_bytes(&self, measure: LayoutId) -> u64 {
        self.bytes_of_cell(measure, Needs::settled_bytes)
    }

    /// The same for the largest that a cell has been since its stable checkpoint. The pending one may be of that time.
    fn largest_bytes(&self, measure: LayoutId) -> u64 {
        self.bytes_of_cell(measure, |needs| needs.reservation_bytes(0, Depth::Past))
    }

    fn bytes_of_cell(&self, measure: LayoutId, memory_bytes: impl Fn(&Needs) -> u64) -> u64 {
        let by_memory = self.cluster_state.states.layouts.get(&measure).map_or(0, |it| memory_bytes(&it.needs) / 4 * 3);
        self.roll.disks.saved_bytes_max.get(&measure).map_or(by_memory, |&by_files| by_files.min(by_memory))
    }

    pub(super) fn has_large_chains(&self, measure: LayoutId) -> bool {
        self.chain_bytes(measure) >= LARGE_CHAIN_BYTES
    }

    /// Whether `node` lacks the stable checkpoint of the cell of `assignment`, although there is one.
    pub(super) fn lacks_chain(&self, node: NodeId, assignment: Assignment) -> bool {
        let part = self.cluster_state.placement().measures.get(&assignment.measure).filter(|it| it.has_checkpoint());
        part.is_some_and(|part| !self.keeps(node, assignment.with(Task::Keep), part.stable.batch))
    }

    /// Whether the disk of `node` can take what `assignment` brings, after the chains that `member` has been given and still lacks.
    ///
    /// If it `leaves_reserve`, the disk must then still be well above the mark at which it is low.
    pub(super) fn has_disk_for(
        &self,
        (node, member): (NodeId, &Member),
        assignment: Assignment,
        leaves_reserve: bool,
    ) -> bool {
        let Some(vitals @ Vitals { space: Some(space), .. }) = self.live_vitals(node) else { return true };
        if assignment.task == Task::Relay {
            return true;
        }
        if self.would_crowd((node, member), assignment) {
            return false;
        }
        if member.assignments.contains(&assignment.with(Task::Keep)) {
            return self.has_or_can_fetch(node, assignment) && !self.would_fail_too(node, assignment);
        }
        let kept = || member.assignments.iter().filter(|it| it.task == Task::Keep);
        let (new_bytes, bytes_of) =
            (self.chain_bytes(assignment.measure), |it: &Assignment| self.chain_bytes(it.measure));
        let all_bytes = new_bytes + kept().map(bytes_of).sum::<u64>();
        // Small graphs do not bring a disk nearer to the mark, and must be able to leave a node even if all disks are low.
        let reserve_bytes = vitals.disk_reserve_bytes().filter(|_| leaves_reserve).unwrap_or(0);
        let spare_bytes = space.usable_bytes().saturating_sub(all_bytes.min(reserve_bytes / 2 * 3));
        spare_bytes >= all_bytes
            || spare_bytes >= new_bytes + kept().filter(|&&it| self.lacks_chain(node, it)).map(bytes_of).sum::<u64>()
    }

    /// Whether the cell of `assignment` has failed on a disk that is short of space, as that of `node` is.
    ///
    /// A further copy would only take from the other cells what they need, and no copy goes before another has caught up.
    fn would_fail_too(&self, node: NodeId, assignment: Assignment) -> bool {
        let placement_state = &self.cluster_state.placement_state;
        let is_short = |node| self.usable_bytes(node).is_some_and(|it| it < self.largest_bytes(assignment.measure));
        let has_failed = |&holder: &NodeId| {
            (self.is_degraded(holder) || self.may_relapse(holder))
                && !placement_state.members[&holder].is_draining
                && is_short(holder)
        };
        assignment.task == Task::Run
            && self.cluster_state.has(assignment.measure)
            && placement_state.holders(assignment).iter().any(has_failed)
            && is_short(node)
    }

    /// Whether `node`, which has been given the checkpoints of `assignment`, is expected to hold them.
    pub(super) fn can_keep(&self, node: NodeId, assignment: Assignment) -> bool {
        self.is_trusted(node, Task::Keep) && self.has_or_can_fetch(node, assignment)
    }

    /// Whether `node` has the stable checkpoint of the cell of `assignment`, or the space for it.
    fn has_or_can_fetch(&self, node: NodeId, assignment: Assignment) -> bool {
        self.usable_bytes(node).is_none_or(|bytes| bytes >= self.chain_bytes(assignment.measure))
            || !self.lacks_chain(node, assignment)
    }

    /// Whether `node` lacks the checkpoint of `assignment` at `batch`, and the space to fetch it. A worker asks for a quarter more.
    fn cannot_fetch(&self, node: NodeId, assignment: Assignment, batch: Batch) -> bool {
        let needed_bytes = || self.largest_bytes(assignment.measure) / 4 * 5;
        self.usable_bytes(node).is_some_and(|bytes| bytes < needed_bytes()) && !self.keeps(node, assignment, batch)
    }

    /// Whether a checkpoint of `assignment` has as wide a `spread` as the nodes and their disks allow.
    ///
    /// If it is the one that is `pending`, no node is waited for that has the space for it only once the stable one has gone.
    pub(super) fn is_spread_enough(&self, assignment: Assignment, spread: Spread, pending: Option<Batch>) -> bool {
        let placement_state = &self.cluster_state.placement_state;
        let is_blocked = |node| pending.is_some_and(|batch| self.cannot_fetch(node, assignment, batch));
        let is_possible = |&(&node, member): &(&NodeId, &Member)| match member.assignments.contains(&assignment) {
            true => self.can_keep(node, assignment) && !is_blocked(node),
            false => self.is_trusted(node, Task::Keep) && self.has_disk_for((node, member), assignment, true),
        };
        let least = || {
            let workers = placement_state.members.keys().copied().filter(|&node| placement_state.is_worker(node));
            let possible = placement_state.members.iter().filter(is_possible).map(|(&node, _)| node);
            let [workers, possible] = [Spread::of(placement_state, workers), Spread::of(placement_state, possible)];
            Spread::least(workers, possible, placement_state.replicas)
        };
        let is_nearly_low = |&node: &NodeId| self.live_vitals(node).is_some_and(Vitals::is_disk_nearly_low);
        let may_lack_space = || {
            self.has_large_chains(assignment.measure)
                || placement_state.members.keys().any(is_nearly_low)
                || placement_state.holders(assignment).iter().any(|&node| is_blocked(node))
        };
        spread.covers(self.least) || (may_lack_space() && spread.covers(least()))
    }

    /// Whether the disk of `node` is low, and has no large checkpoint that is only waiting for a newer one to be dropped.
    pub(super) fn should_shed(&self, node: NodeId) -> bool {
        let member = &self.cluster_state.placement_state.members[&node];
        let is_left_over = |it: &Holding| {
            let assignment = Assignment { measure: it.measure, task: Task::Keep, number: it.cell.0 };
            self.has_large_chains(it.measure) && !member.assignments.contains(&assignment)
        };
        self.live_vitals(node).is_some_and(Vitals::is_disk_low)
            && self.roll.heard(node).is_some_and(|heard| !heard.heartbeat.keeping.iter().any(is_left_over))
    }

    fn usable_bytes(&self, node: NodeId) -> Option<u64> {
        self.space(node).map(Space::usable_bytes)
    }

    fn live_vitals(&self, node: NodeId) -> Option<&Vitals> {
        Some(&self.roll.heard(node).filter(|_| self.is_live(node))?.heartbeat.vitals)
    }
}
