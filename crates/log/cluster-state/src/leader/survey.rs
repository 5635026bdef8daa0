//! The cluster state and the heartbeats side by side: which nodes are really doing what the placement says.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId, NodeId};
use roundhouse_protocol::{CellFailure, Holding, Starvation};

use super::Roll;
use super::roll::{Heard, SILENT_MS};
use super::spread::Spread;
use crate::placement::member::Member;
use crate::{Assignment, ClusterState, Command, Limits, Task};

/// A copy has caught up if it has finished what was published this long before its heartbeat arrived, and all that was
/// published before its node came back.
const LAG_MS_MAX: u64 = 1_500;
/// The same while another copy is about to stop or be dropped, as results will then wait for all that this one lacks.
const TAKEOVER_LAG_MS_MAX: u64 = 300;
/// A checkpoint replica that has been silent for this long is replaced. It holds up checkpoints, and is cheap to replace.
const CHECKPOINT_REPLICA_PATIENCE_MS: u64 = 5_000;
/// The same for a copy whose peer replica carries on. It is costly to replace, and its node is probably restarting.
const PEER_REPLICA_PATIENCE_MS: u64 = 15_000;
/// The same for the only copy of something that a job is waiting for.
pub(super) const WAITING_PATIENCE_MS: u64 = 700;
/// The same when only readers can be waiting.
const IDLE_PATIENCE_MS: u64 = 2_000;
/// Added to those, as heartbeats take longer and come less evenly in a large cluster.
const JITTER_MS_PER_MEMBER: u64 = 2;
/// Added to each of those while many nodes are silent or degraded: they are starting, or the trouble is on the leader's side.
const UPHEAVAL_PATIENCE_MS: u64 = 15_000;
/// Stopped work waits no more than this for each member on that account. A small cluster has started by then, and needless
/// stand-ins are too few there to do harm.
const UPHEAVAL_PATIENCE_MS_PER_MEMBER: u64 = 250;
/// A node that has been up for this long has checked the checkpoints on its disk.
const STOCKTAKING_MS: u64 = 60_000;
/// Entries that only let time pass are at least this far apart.
const TICK_PAUSE_MS: u64 = 1_000;

/// The cluster at one moment, as the leader sees it.
pub struct Survey<'a> {
    pub(super) cluster_state: &'a ClusterState,
    pub(super) roll: &'a Roll,
    pub(super) now_ms: u64,
    /// How much longer than usual the leader waits for a node that is silent or degraded.
    slack_ms: u64,
    /// The same for work that a job is waiting for, and that no node is doing.
    rescue_slack_ms: u64,
    /// How widely each checkpoint must be spread.
    pub(super) least: Spread,
    /// The members' versions of what they were given, in a crowd of graphs. Their own lists are too long to search.
    given_versions: OnceCell<BTreeMap<(NodeId, Assignment), u64>>,
}

impl<'a> Survey<'a> {
    /// Looks at the cluster at `now_ms`.
    pub fn new(cluster_state: &'a ClusterState, roll: &'a Roll, now_ms: u64) -> Self {
        let (least, given_versions) = Default::default();
        let mut survey = Self { cluster_state, roll, now_ms, slack_ms: 0, rescue_slack_ms: 0, least, given_versions };
        let (placement_state, member_count) =
            (&cluster_state.placement_state, cluster_state.placement_state.members.len() as u64);
        let busy = || placement_state.members.iter().filter(|(_, member)| !member.assignments.is_empty());
        let is_missing = |node| !survey.is_responsive(node) || survey.is_degraded(node);
        let missing_count = busy().filter(|&(&node, _)| is_missing(node)).count();
        let patience_if_over = |share: usize| match missing_count > (busy().count() / share).max(2) {
            true => UPHEAVAL_PATIENCE_MS,
            false => 0,
        };
        survey.slack_ms = JITTER_MS_PER_MEMBER * member_count + patience_if_over(8);
        // While most are heard, the trouble is not on the leader's side: a rack or a zone is gone, and may stay away.
        survey.rescue_slack_ms = patience_if_over(2).min(UPHEAVAL_PATIENCE_MS_PER_MEMBER * member_count);
        let workers = placement_state.members.keys().copied().filter(|&node| placement_state.is_worker(node));
        // Where no other node could keep a silent one's checkpoints, to wait for it only gives it more to replay.
        let has_others = workers.clone().count() > placement_state.replicas;
        let is_working = |&node: &NodeId| {
            survey.is_trusted(node, Task::Keep) && (has_others || roll.silence_ms(node, now_ms) < SILENT_MS)
        };
        let working = Spread::of(placement_state, workers.clone().filter(is_working));
        survey.least = Spread::least(Spread::of(placement_state, workers), working, placement_state.replicas);
        survey
    }

    /// The entry that is called for apart from closes and moves, if any is.
    pub fn chore(&self, limits: Limits) -> Option<Command> {
        let cluster_state = self.cluster_state;
        let is_tick_wanted = || {
            let is_ageing = cluster_state.states.graphs.values().any(|graph| graph.results.wants_tick(self.now_ms))
                || !cluster_state.idle_changes(self.now_ms).is_empty();
            cluster_state.now_ms + TICK_PAUSE_MS <= self.now_ms
                && (is_ageing || cluster_state.producers.wants_sweep(self.now_ms))
        };
        (cluster_state.limits != limits)
            .then_some(Command::Limit(limits))
            .or_else(|| self.stabilization())
            .or_else(|| self.rescue_by_way_of_disks())
            .or_else(|| self.roll.disks.misfits.chore(cluster_state))
            .or_else(|| cluster_state.graphs().find(|&measure| self.cannot_load(measure)).map(Command::Strand))
            .or_else(|| self.newly_halted().map(Command::Halt))
            .or_else(|| cluster_state.following_chore(self.roll.is_followed))
            .or_else(|| self.roll.archive_news.map(|(id, silent_from_ms)| Command::NoteArchive(id, silent_from_ms)))
            .or_else(|| cluster_state.farewell_chore(self.roll.archived_ends, self.now_ms))
            .or_else(|| cluster_state.dropped_chore(self.now_ms))
            .or_else(|| self.late_save())
            .or_else(|| is_tick_wanted().then_some(Command::Tick))
            .or_else(|| {
                let format = self.shared_format()?.min(self.roll.archive_format.unwrap_or(FormatVersion::NEWEST));
                (format > cluster_state.format()).then_some(Command::Upgrade(format))
            })
    }

    /// The entry that has a dropped graph make the checkpoint which an outage has kept it from, once that is over.
    fn late_save(&self) -> Option<Command> {
        let cluster_state = self.cluster_state;
        let measure = cluster_state.measures().find(|&id| cluster_state.is_due_to_save(id, self.now_ms))?;
        let is_over = cluster_state.placement_state.members.keys().all(|&node| self.is_responsive(node));
        Some(Command::SaveDropped(measure, is_over.then(|| self.place_dropped(measure))??))
    }

    /// The entry that makes a checkpoint stable or, in a crowd of graphs, all that can be. Each such entry makes a new placement.
    fn stabilization(&self) -> Option<Command> {
        let cluster_state = self.cluster_state;
        let pending = cluster_state.placement().measures.iter().filter(|(_, part)| part.pending.is_some());
        let free = pending.map(|(&id, _)| id).filter(|&id| !self.is_log_held(id));
        let mut whole = free.filter_map(|id| Some((id, self.whole_checkpoint(id)?)));
        let first = whole.next()?;
        Some(match cluster_state.crowd_count() > 0 && !cluster_state.is_moving() {
            true => Command::StabilizeEach([first].into_iter().chain(whole).collect()),
            false => Command::Stabilize(first.0, first.1),
        })
    }

    /// The newest format that all members know. None is sure unless all have just been heard, as a node may have gone back.
    fn shared_format(&self) -> Option<FormatVersion> {
        let known = |node| Some(self.roll.heard(node).filter(|_| self.is_fresh(node))?.heartbeat.vitals.newest_format);
        self.cluster_state.placement_state.members.keys().map(|&node| known(node)).min()?
    }

    /// Whether a backup still needs the log since the stable checkpoint of `measure`, and the cluster can afford to keep it.
    fn is_log_held(&self, measure: LayoutId) -> bool {
        let cluster_state = self.cluster_state;
        let has_room = || {
            cluster_state.log_bytes() < cluster_state.limits.log_bytes_max(cluster_state.state_bytes()) / 2
                && !cluster_state.is_short_of_entries()
                && !cluster_state.is_short_of_jobs(measure)
        };
        // No archive can come to a batch that is still open.
        let closed = cluster_state.pending(measure).filter(|&batch| batch < cluster_state.open_batch());
        let is_unarchived = match self.roll.archived {
            // That wait has an end of its own.
            archived if cluster_state.awaits_archive(measure) => cluster_state.pending(measure) > archived,
            archived => archived.is_some() && closed > archived,
        };
        let is_copied = self.roll.log_holds.get(&measure).is_some_and(|&until_ms| self.now_ms < until_ms)
            && cluster_state.is_graph(measure);
        // Writers that lack disk space wait for an archive, which is seconds behind, and not for a whole copy.
        let is_awaited = is_unarchived || (is_copied && !self.roll.disks.is_pressed());
        (is_copied && cluster_state.is_carried(measure)) || (is_awaited && has_room())
    }

    /// The cells that live nodes have given up and are still meant to run, each with its node.
    pub(super) fn failures(&self) -> impl Iterator<Item = (NodeId, &'a CellFailure)> {
        let live = self.cluster_state.placement_state.members.keys().filter(|&&node| self.is_live(node));
        let heartbeats = live.filter_map(|&node| Some(&self.roll.heard(node)?.heartbeat));
        let failures =
            heartbeats.flat_map(|heartbeat| heartbeat.failures.iter().map(|failure| (heartbeat.node, failure)));
        failures.filter(|&(node, failure)| {
            let replica_nodes = self
                .cluster_state
                .placement()
                .measures
                .get(&failure.measure)
                .and_then(|it| it.replica_nodes.get(failure.cell.index()));
            replica_nodes.is_some_and(|replica_nodes| replica_nodes.contains(&node))
        })
    }

    /// Whether no node has a sound file of some cell of the checkpoint that `measure` has adopted, unless the cluster state knows already.
    fn cannot_load(&self, measure: LayoutId) -> bool {
        let (layout_state, part) =
            (self.cluster_state.layout_state(measure), &self.cluster_state.placement().measures[&measure]);
        let live = || {
            self.cluster_state
                .placement_state
                .members
                .keys()
                .filter(|&&it| self.is_live(it))
                .filter_map(|&it| self.roll.heard(it))
        };
        let is_missing = |cell| {
            let file = Holding { measure, cell, batch: part.stable.batch };
            !live().any(|heard| heard.heartbeat.keeping.contains(&file))
        };
        let is_waiting = |&node: &NodeId| {
            self.is_live(node)
                && self.roll.heard(node).is_some_and(|it| it.steady_since_ms + STOCKTAKING_MS <= self.now_ms)
        };
        let mut cells = (0..).map(CellId).zip(&part.checkpoint_replicas);
        layout_state.needs.is_guess
            && !layout_state.is_stranded
            && cells.any(|(cell, nodes)| nodes.iter().any(is_waiting) && is_missing(cell))
    }

    /// A measure that waits for a cell which all its live nodes have given up, or has no checkpoint or no room, unless the cluster state knows already.
    fn newly_halted(&self) -> Option<LayoutId> {
        let cluster_state = self.cluster_state;
        let halted = |&CellFailure { measure, cell, .. }: &CellFailure| {
            let assignment = Assignment { measure, task: Task::Run, number: cell.0 };
            let has_failed = |node| self.failures().any(|(other, it)| (other, it.measure) == (node, measure));
            let is_hopeless = |&node: &NodeId| !self.is_live(node) || has_failed(node);
            // An import waits for the old cells' last jobs, and then for their exports.
            let importer =
                cluster_state.placement().migration_from(measure).filter(|it| !it.is_imported).map(|it| it.to);
            let waiting = Some(importer.unwrap_or(measure)).filter(|&id| cluster_state.can_halt(id))?;
            (!cluster_state.layout_state(waiting).is_halted
                && cluster_state.placement_state.holders(assignment).iter().all(is_hopeless))
            .then_some(waiting)
        };
        let is_stranded = |&id: &LayoutId| {
            let has_no_room = cluster_state.lacks_nodes(id) && !self.is_awaiting_workers();
            (cluster_state.layout_state(id).is_stranded || has_no_room)
                && !cluster_state.layout_state(id).is_halted
                && cluster_state.is_awaited(id)
        };
        self.failures().find_map(|(_, failure)| halted(failure)).or_else(|| cluster_state.graphs().find(is_stranded))
    }

    /// The members that have not been heard from lately.
    pub fn silent(&self) -> Vec<NodeId> {
        self.cluster_state.placement_state.members.keys().copied().filter(|&node| !self.is_live(node)).collect()
    }

    /// The pending checkpoint of `measure`, if it is published and every cell of it has been synced often enough.
    ///
    /// A checkpoint replica counts even if it has fallen silent since it said so, which is no worse than its doing so a moment
    /// later. Otherwise one failure after another could keep a large cluster from ever having a stable checkpoint.
    fn whole_checkpoint(&self, measure: LayoutId) -> Option<Batch> {
        let batch = self.cluster_state.reported_checkpoint(measure)?;
        let cell_count = self.cluster_state.placement().measures[&measure].checkpoint_replicas.len() as u16;
        let mut keeps = (0..cell_count).map(|number| Assignment { measure, task: Task::Keep, number });
        let is_saved = |assignment| {
            let copies = self.holders_where(assignment, |node| self.keeps(node, assignment, batch));
            (self.is_enough(assignment, &copies) || self.is_all_that_can_be(assignment, batch, &copies))
                && !self.would_overtake_a_replica(assignment, batch)
        };
        keeps.all(is_saved).then_some(batch)
    }

    /// Whether too few workers with the disk space are left for all of a checkpoint's replicas, and `copies` are on all of them, and two or more.
    ///
    /// That is as safe as an entry of the log: the cluster is not healthy before the last copy is made, and until then
    /// only a minority may lose their disks. There is no copy to spare, so only those count that have just been confirmed.
    fn is_all_that_can_be(&self, assignment: Assignment, batch: Batch, copies: &[NodeId]) -> bool {
        let confirmed = copies.iter().copied().filter(|&node| self.is_fresh(node));
        self.is_spread_enough(assignment, Spread::of(&self.cluster_state.placement_state, confirmed), Some(batch))
    }

    /// Whether `node` is alive, and its last heartbeat was surely made lately.
    fn is_fresh(&self, node: NodeId) -> bool {
        self.roll.heard(node).is_some_and(|heard| heard.is_live(self.now_ms) && self.roll.is_recent(heard, self.now_ms))
    }

    pub(super) fn is_live(&self, node: NodeId) -> bool {
        self.roll.heard(node).is_some_and(|heard| heard.is_live(self.now_ms))
    }

    pub(super) fn is_live_within(&self, node: NodeId, silence_ms: u64) -> bool {
        self.roll.heard(node).is_some() && self.roll.silence_ms(node, self.now_ms) < silence_ms
    }

    /// Whether `node` is a worker that is meant to stay, and is not known to be degraded.
    fn is_fit(&self, node: NodeId) -> bool {
        self.cluster_state.placement_state.is_worker(node) && !self.is_degraded(node)
    }

    /// A stranger's work is not moved, as each move makes a later placement, and it would soon pass for a member.
    pub(super) fn is_degraded(&self, node: NodeId) -> bool {
        self.roll.heard(node).is_some_and(|heard| heard.is_degraded(self.slack_ms)) && !self.is_stranger(node)
    }

    /// Placements come only from the log, so a node that has a later one than the leader's had it from another log.
    pub(super) fn is_stranger(&self, node: NodeId) -> bool {
        self.roll
            .heard(node)
            .is_some_and(|heard| heard.heartbeat.placement_version > self.cluster_state.placement().version)
    }

    pub(super) fn is_quarantined(&self, node: NodeId, task: Task) -> bool {
        self.roll.stragglers.is_quarantined(node, task, self.now_ms)
    }

    /// Whether `node` has lately been degraded. A full disk seems sound once it has no work, and fails again when it gets some.
    pub(super) fn may_relapse(&self, node: NodeId) -> bool {
        self.roll.stragglers.may_relapse(node, self.now_ms)
    }

    /// Whether `node` could take up work now. It must not be near being taken for lost, or its stand-in would be dropped.
    pub(super) fn is_at_hand(&self, node: NodeId) -> bool {
        self.is_fit(node) && self.is_responsive(node)
    }

    fn is_responsive(&self, node: NodeId) -> bool {
        self.is_live_within(node, WAITING_PATIENCE_MS) && !self.is_hung(node)
    }

    /// Whether the disk of `node` has ended no write for as long as a job waits for a silent node.
    pub(super) fn is_hung(&self, node: NodeId) -> bool {
        self.roll.heard(node).is_some_and(|heard| heard.heartbeat.starvation == Starvation::Hung)
            && !self.is_stranger(node)
    }

    /// Whether a `task` can be left to `node`.
    pub(super) fn is_reliable(&self, node: NodeId, task: Task) -> bool {
        self.is_reliable_but_for_its_disk(node, task) && !self.is_hung(node)
    }

    /// The same, whether or not its disk [hangs](Self::is_hung).
    pub(super) fn is_reliable_but_for_its_disk(&self, node: NodeId, task: Task) -> bool {
        self.is_fit(node)
            && self.is_live_within(node, WAITING_PATIENCE_MS)
            && !self.is_quarantined(node, task)
            && !self.roll.is_stopping(node)
    }

    /// Whether `node` is still expected to do its part of a `task` that others also do.
    pub(super) fn is_trusted(&self, node: NodeId, task: Task) -> bool {
        let patience_ms =
            if task == Task::Keep { CHECKPOINT_REPLICA_PATIENCE_MS } else { PEER_REPLICA_PATIENCE_MS } + self.slack_ms;
        self.is_fit(node) && !self.is_quarantined(node, task) && self.roll.silence_ms(node, self.now_ms) < patience_ms
    }

    /// Whether it is no use waiting for `node` to act on the placement.
    pub(super) fn is_out_of_touch(&self, node: NodeId) -> bool {
        self.is_degraded(node)
            || self.roll.silence_ms(node, self.now_ms) >= CHECKPOINT_REPLICA_PATIENCE_MS + self.slack_ms
    }

    /// Whether `node` has restarted twice within the running job of a cell that has no peer replica.
    ///
    /// It may never be silent for long, and has every published batch. But each restart begins the job again.
    /// A job that has halted never ends, so a drain could not wait for that.
    pub(super) fn keeps_restarting(&self, node: NodeId, assignment: Assignment) -> bool {
        let earlier_ms = self.roll.heard(node).and_then(|heard| heard.restarted_ms[0]);
        // A layout that is being placed has no state yet.
        let layout_state = self
            .cluster_state
            .states
            .layouts
            .get(&assignment.measure)
            .filter(|it| assignment.task == Task::Run && it.policy.copies == 1);
        layout_state
            .and_then(|_| self.cluster_state.running_since_ms(assignment.measure))
            .is_some_and(|since_ms| earlier_ms > Some(since_ms))
            && !self.is_halted_beside_a_drain(assignment)
    }

    /// Whether no node seems to be doing `assignment` at all.
    pub(super) fn is_orphan(&self, assignment: Assignment) -> bool {
        let is_idle = self.cluster_state.layout_state(assignment.measure).in_flight.is_empty();
        // That one heartbeat is late is common. That those of all replicas are is not, so they get no such allowance.
        let is_alone = self.cluster_state.placement_state.holders(assignment).len() == 1;
        let jitter_ms =
            if is_alone { JITTER_MS_PER_MEMBER * self.cluster_state.placement_state.members.len() as u64 } else { 0 };
        let patience_ms = match is_idle {
            true => IDLE_PATIENCE_MS + self.slack_ms,
            false => WAITING_PATIENCE_MS + jitter_ms.max(self.rescue_slack_ms),
        };
        let silence_ms =
            |node| self.roll.silence_ms(node, self.now_ms) + self.roll.head_start_ms(self.cluster_state, node);
        let is_stuck = |node| !is_idle && self.rescue_slack_ms == 0 && self.is_hung(node);
        let is_gone = |&node: &NodeId| self.is_degraded(node) || is_stuck(node) || silence_ms(node) >= patience_ms;
        self.cluster_state.placement_state.holders(assignment).iter().all(is_gone)
    }

    /// Whether `node` is alive and doing `assignment` in full: it has caught up, or it has the stable checkpoint.
    pub(super) fn is_doing(&self, node: NodeId, assignment: Assignment) -> bool {
        let Some(heard) = self.current(node, assignment).filter(|_| self.is_fresh(node)) else { return false };
        let part = &self.cluster_state.placement().measures[&assignment.measure];
        match assignment.task {
            Task::Relay => true,
            Task::Keep => !part.has_checkpoint() || self.keeps(node, assignment, part.stable.batch),
            Task::Run => {
                let is_successor = self
                    .cluster_state
                    .placement_state
                    .holders(assignment)
                    .iter()
                    .any(|&other| other != node && self.roll.is_stopping(other));
                let lag_ms_max = if is_successor { TAKEOVER_LAG_MS_MAX } else { LAG_MS_MAX };
                let due_ms = heard.at_ms.saturating_sub(lag_ms_max).max(heard.steady_since_ms);
                self.reached(node, assignment) >= Some(self.cluster_state.newest_at(assignment.measure, due_ms))
            }
        }
    }

    /// Whether results would wait for the copy on `node` to catch up, if that on `leaver` were dropped.
    pub(super) fn trails(&self, node: NodeId, leaver: NodeId, assignment: Assignment) -> bool {
        let Some(heard) = self.current(node, assignment) else { return true };
        let due = self.cluster_state.newest_at(assignment.measure, heard.at_ms.saturating_sub(TAKEOVER_LAG_MS_MAX));
        self.reached(node, assignment) < self.reached(leaver, assignment).min(Some(due))
    }

    /// The holders of `assignment` that are doing it in full, and the others.
    pub(super) fn muster(&self, assignment: Assignment) -> (Vec<NodeId>, Vec<NodeId>) {
        self.cluster_state
            .placement_state
            .holders(assignment)
            .iter()
            .partition(|&&node| self.is_doing(node, assignment))
    }

    /// The last job that the copy on `node` said it had finished, once it was loaded.
    pub(super) fn reached(&self, node: NodeId, assignment: Assignment) -> Option<Batch> {
        let mut running = self.current(node, assignment)?.heartbeat.running.iter();
        running.find(|&&cell| cell == holding(assignment, cell.batch)).map(|cell| cell.batch)
    }

    /// Whether `node` last said that it has the checkpoint at `batch` of the cell of `assignment`.
    pub(super) fn keeps(&self, node: NodeId, assignment: Assignment, batch: Batch) -> bool {
        self.current(node, assignment)
            .is_some_and(|heard| heard.heartbeat.keeping.contains(&holding(assignment, batch)))
    }

    /// Whether copies on `nodes` are enough for a checkpoint of `assignment`.
    pub(super) fn is_enough(&self, assignment: Assignment, nodes: &[NodeId]) -> bool {
        nodes.len() >= self.cluster_state.placement_state.replicas
            && self.is_spread_enough(assignment, self.spread(nodes), None)
    }

    pub(super) fn holders_where(&self, assignment: Assignment, is_wanted: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.cluster_state.placement_state.holders(assignment).iter().copied().filter(|&node| is_wanted(node)).collect()
    }

    pub(super) fn spread(&self, nodes: &[NodeId]) -> Spread {
        Spread::of(&self.cluster_state.placement_state, nodes.iter().copied())
    }

    /// The last heartbeat of `node`, if it knew of `assignment` by then.
    fn current(&self, node: NodeId, assignment: Assignment) -> Option<&'a Heard> {
        let members = &self.cluster_state.placement_state.members;
        let index = || {
            let of =
                |(&node, member): (&NodeId, &'a Member)| member.given().rev().map(move |(it, at)| ((node, it), at));
            members.iter().flat_map(of).collect()
        };
        let given_version = match (members.get(&node)?, self.cluster_state.crowd_count()) {
            (member, 0) => member.given_version(assignment),
            _ => self.given_versions.get_or_init(index).get(&(node, assignment)).copied().unwrap_or(1),
        };
        self.roll.heard(node).filter(|heard| heard.heartbeat.placement_version >= given_version)
    }
}

fn holding(assignment: Assignment, batch: Batch) -> Holding {
    Holding { measure: assignment.measure, cell: CellId(assignment.number), batch }
}
