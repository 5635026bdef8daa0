//! The ledger and the pulses side by side: which nodes are really doing what the board says.

use roundhouse_model::{Batch, CellId, FormatVersion, MeasureId, NodeId};
use roundhouse_protocol::{CellFailure, Holding};

use super::Roll;
use super::roll::Heard;
use super::spread::Spread;
use crate::{Command, Duty, Ledger, Limits, Task};

/// A copy has caught up if it has finished what was published this long before its pulse arrived, and all that was
/// published before its node came back.
const LAG_MS_MAX: u64 = 1_500;
/// The same while another copy is about to stop, as results will then wait for all that this one lacks.
const TAKEOVER_LAG_MS_MAX: u64 = 300;
/// A keeper that has been silent for this long is replaced. It holds up checkpoints, and is cheap to replace.
const KEEPER_PATIENCE_MS: u64 = 5_000;
/// The same for a copy whose twin carries on. It is dear to replace, and its node is probably restarting.
const TWIN_PATIENCE_MS: u64 = 15_000;
/// The same for the only copy of something that a job is waiting for.
const WAITING_PATIENCE_MS: u64 = 700;
/// The same when only readers can be waiting.
const IDLE_PATIENCE_MS: u64 = 2_000;
/// Added to those, as pulses take longer and come less evenly in a large cluster.
const JITTER_MS_PER_MEMBER: u64 = 2;
/// Added to each of those while many nodes are silent or ailing: they are starting, or the trouble is on the leader's side.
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
    pub(super) ledger: &'a Ledger,
    pub(super) roll: &'a Roll,
    pub(super) now_ms: u64,
    /// How much longer than usual silence or ailing is put up with.
    slack_ms: u64,
    /// The same for work that a job is waiting for, and that no node is doing.
    rescue_slack_ms: u64,
    /// How widely each checkpoint must be spread.
    pub(super) least: Spread,
}

impl<'a> Survey<'a> {
    /// Looks at the cluster at `now_ms`.
    pub fn new(ledger: &'a Ledger, roll: &'a Roll, now_ms: u64) -> Self {
        let mut survey = Self { ledger, roll, now_ms, slack_ms: 0, rescue_slack_ms: 0, least: Spread::default() };
        let (seats, member_count) = (&ledger.seats, ledger.seats.members.len() as u64);
        let busy = || seats.members.iter().filter(|(_, member)| !member.duties.is_empty());
        let is_missing = |node| !survey.is_live_within(node, WAITING_PATIENCE_MS) || survey.is_ailing(node);
        let missing_count = busy().filter(|&(&node, _)| is_missing(node)).count();
        let patience_if_over = |share: usize| match missing_count > (busy().count() / share).max(2) {
            true => UPHEAVAL_PATIENCE_MS,
            false => 0,
        };
        survey.slack_ms = JITTER_MS_PER_MEMBER * member_count + patience_if_over(8);
        // While most are heard, the trouble is not on the leader's side: a rack or a zone is gone, and may stay away.
        survey.rescue_slack_ms = patience_if_over(2).min(UPHEAVAL_PATIENCE_MS_PER_MEMBER * member_count);
        let workers = seats.members.keys().copied().filter(|&node| seats.is_worker(node));
        let working = Spread::of(seats, workers.clone().filter(|&node| survey.is_trusted(node, Task::Keep)));
        survey.least = Spread::least(Spread::of(seats, workers), working, seats.replicas);
        survey
    }

    /// The entry that is called for apart from closes and moves, if any is.
    pub fn chore(&self, limits: Limits) -> Option<Command> {
        let ledger = self.ledger;
        let is_tick_wanted = || {
            let is_ageing = ledger.tracks.values().any(|track| track.results.wants_tick(self.now_ms))
                || !ledger.idle_changes(self.now_ms).is_empty();
            ledger.now_ms + TICK_PAUSE_MS <= self.now_ms && (is_ageing || ledger.producers.wants_sweep(self.now_ms))
        };
        let stabilize = |measure| self.whole_checkpoint(measure).map(|batch| Command::Stabilize(measure, batch));
        (ledger.limits != limits)
            .then_some(Command::Limit(limits))
            .or_else(|| ledger.measures().filter(|&measure| !self.is_log_held(measure)).find_map(stabilize))
            .or_else(|| self.rescue_by_way_of_disks())
            .or_else(|| ledger.graphs().find(|&measure| self.cannot_load(measure)).map(Command::Strand))
            .or_else(|| self.newly_halted().map(Command::Halt))
            .or_else(|| ledger.dropped_chore(self.now_ms))
            .or_else(|| is_tick_wanted().then_some(Command::Tick))
            .or_else(|| self.shared_format().filter(|&format| format > ledger.format()).map(Command::Upgrade))
    }

    /// The newest format that all members know. None is sure unless all have just been heard, as a node may have gone back.
    fn shared_format(&self) -> Option<FormatVersion> {
        let known = |node| Some(self.roll.heard(node).filter(|_| self.is_fresh(node))?.pulse.vitals.newest_format);
        self.ledger.seats.members.keys().map(|&node| known(node)).min()?
    }

    /// Whether a backup still needs the log since the stable checkpoint of `measure`, and the cluster can afford to keep it.
    fn is_log_held(&self, measure: MeasureId) -> bool {
        let ledger = self.ledger;
        self.roll.log_holds.get(&measure).is_some_and(|&until_ms| self.now_ms < until_ms)
            && ledger.is_graph(measure)
            && ledger.log_bytes() < ledger.limits.log_bytes_max(ledger.state_bytes()) / 2
            && !ledger.is_short_of_entries()
    }

    /// The cells that live nodes have given up and are still meant to run, each with its node.
    pub(super) fn failures(&self) -> impl Iterator<Item = (NodeId, &'a CellFailure)> {
        let live = self.ledger.seats.members.keys().filter(|&&node| self.is_live(node));
        let pulses = live.filter_map(|&node| Some(&self.roll.heard(node)?.pulse));
        let failures = pulses.flat_map(|pulse| pulse.failures.iter().map(|failure| (pulse.node, failure)));
        failures.filter(|&(node, failure)| {
            let runners =
                self.ledger.board().measures.get(&failure.measure).and_then(|it| it.runners.get(failure.cell.index()));
            runners.is_some_and(|runners| runners.contains(&node))
        })
    }

    /// Whether no node has a sound file of some cell of the checkpoint that `measure` has adopted, unless the ledger knows already.
    fn cannot_load(&self, measure: MeasureId) -> bool {
        let (track, part) = (self.ledger.track(measure), &self.ledger.board().measures[&measure]);
        let live =
            || self.ledger.seats.members.keys().filter(|&&it| self.is_live(it)).filter_map(|&it| self.roll.heard(it));
        let is_missing = |cell| {
            let file = Holding { measure, cell, batch: part.stable.batch };
            !live().any(|heard| heard.pulse.keeping.contains(&file))
        };
        let is_waiting = |&node: &NodeId| {
            self.is_live(node)
                && self.roll.heard(node).is_some_and(|it| it.steady_since_ms + STOCKTAKING_MS <= self.now_ms)
        };
        let mut cells = (0..).map(CellId).zip(&part.keepers);
        track.needs.is_guess
            && !track.is_stranded
            && cells.any(|(cell, nodes)| nodes.iter().any(is_waiting) && is_missing(cell))
    }

    /// A measure that waits for a cell which all its live nodes have given up, or has no checkpoint or no room, unless the ledger knows already.
    fn newly_halted(&self) -> Option<MeasureId> {
        let ledger = self.ledger;
        let halted = |&CellFailure { measure, cell, .. }: &CellFailure| {
            let duty = Duty { measure, task: Task::Run, number: cell.0 };
            let has_failed = |node| self.failures().any(|(other, it)| (other, it.measure) == (node, measure));
            let is_hopeless = |&node: &NodeId| !self.is_live(node) || has_failed(node);
            // An import waits for the old cells' last jobs, and then for their exports.
            let importer = ledger.board().handover_from(measure).filter(|it| !it.is_imported).map(|it| it.to);
            let waiting = Some(importer.unwrap_or(measure)).filter(|&id| ledger.is_awaited(id))?;
            (!ledger.track(waiting).is_halted && ledger.seats.holders(duty).iter().all(is_hopeless)).then_some(waiting)
        };
        let is_stranded = |&id: &MeasureId| {
            let has_no_room = ledger.lacks_nodes(id) && !self.is_awaiting_workers();
            (ledger.track(id).is_stranded || has_no_room) && !ledger.track(id).is_halted && ledger.is_awaited(id)
        };
        self.failures().find_map(|(_, failure)| halted(failure)).or_else(|| ledger.graphs().find(is_stranded))
    }

    /// The members that have not been heard from lately.
    pub fn silent(&self) -> Vec<NodeId> {
        self.ledger.seats.members.keys().copied().filter(|&node| !self.is_live(node)).collect()
    }

    /// The pending checkpoint of `measure`, if it is published and every cell of it has been synced often enough.
    ///
    /// A keeper counts even if it has fallen silent since it said so, which is no worse than its doing so a moment
    /// later. Otherwise one failure after another could keep a large cluster from ever having a stable checkpoint.
    fn whole_checkpoint(&self, measure: MeasureId) -> Option<Batch> {
        let batch = self.ledger.reported_checkpoint(measure)?;
        let mut keeps = self.ledger.seats.duties().filter(|duty| (duty.measure, duty.task) == (measure, Task::Keep));
        let is_saved = |duty| {
            let copies = self.holders_where(duty, |node| self.keeps(node, duty, batch));
            self.is_enough(&copies) || self.is_all_that_can_be(&copies)
        };
        keeps.all(is_saved).then_some(batch)
    }

    /// Whether too few workers are left for all of a checkpoint's replicas, and `copies` are on all of them, and two or more.
    ///
    /// That is as safe as an entry of the log: the cluster is not healthy before the last copy is made, and until then
    /// only a minority may lose their disks. There is no copy to spare, so only those count that have just been confirmed.
    fn is_all_that_can_be(&self, copies: &[NodeId]) -> bool {
        let confirmed = copies.iter().copied().filter(|&node| self.is_fresh(node));
        Spread::of(&self.ledger.seats, confirmed).covers(self.least)
    }

    /// Whether `node` is alive, and its last pulse was surely made lately.
    fn is_fresh(&self, node: NodeId) -> bool {
        self.roll.heard(node).is_some_and(|heard| heard.is_live(self.now_ms) && self.roll.is_recent(heard, self.now_ms))
    }

    pub(super) fn is_live(&self, node: NodeId) -> bool {
        self.roll.heard(node).is_some_and(|heard| heard.is_live(self.now_ms))
    }

    fn is_live_within(&self, node: NodeId, silence_ms: u64) -> bool {
        self.roll.heard(node).is_some() && self.roll.silence_ms(node, self.now_ms) < silence_ms
    }

    /// Whether `node` is a worker that is meant to stay, and is not known to be ailing.
    fn is_fit(&self, node: NodeId) -> bool {
        self.ledger.seats.is_worker(node) && !self.is_ailing(node)
    }

    /// A stranger's work is not moved, as each move makes a later board, and it would soon pass for a member.
    fn is_ailing(&self, node: NodeId) -> bool {
        self.roll.heard(node).is_some_and(|heard| heard.is_ailing(self.slack_ms)) && !self.is_stranger(node)
    }

    /// Boards come only from the log, so a node that has a later one than the leader's had it from another log.
    pub(super) fn is_stranger(&self, node: NodeId) -> bool {
        self.roll.heard(node).is_some_and(|heard| heard.pulse.board_version > self.ledger.board().version)
    }

    pub(super) fn is_benched(&self, node: NodeId, task: Task) -> bool {
        self.roll.stragglers.is_benched(node, task, self.now_ms)
    }

    /// Whether `node` could take up work now. It must not be near being taken for lost, or its stand-in would be dropped.
    pub(super) fn is_at_hand(&self, node: NodeId) -> bool {
        self.is_fit(node) && self.is_live_within(node, WAITING_PATIENCE_MS)
    }

    /// Whether a `task` can be left to `node`.
    pub(super) fn is_reliable(&self, node: NodeId, task: Task) -> bool {
        self.is_at_hand(node) && !self.is_benched(node, task) && !self.roll.is_stopping(node)
    }

    /// Whether `node` is still expected to do its part of a `task` that others also do.
    pub(super) fn is_trusted(&self, node: NodeId, task: Task) -> bool {
        let patience_ms = if task == Task::Keep { KEEPER_PATIENCE_MS } else { TWIN_PATIENCE_MS } + self.slack_ms;
        self.is_fit(node) && !self.is_benched(node, task) && self.roll.silence_ms(node, self.now_ms) < patience_ms
    }

    /// Whether it is no use waiting for `node` to act on the board.
    pub(super) fn is_out_of_touch(&self, node: NodeId) -> bool {
        self.is_ailing(node) || self.roll.silence_ms(node, self.now_ms) >= KEEPER_PATIENCE_MS + self.slack_ms
    }

    /// Whether `node` has restarted twice within the running job of a cell that has no twin.
    ///
    /// It may never be silent for long, and has every published batch. But each restart begins the job again.
    /// A job that has halted never ends, so a drain could not wait for that.
    pub(super) fn keeps_restarting(&self, node: NodeId, duty: Duty) -> bool {
        let earlier_ms = self.roll.heard(node).and_then(|heard| heard.restarted_ms[0]);
        // A layout that is being placed has no track yet.
        let track = self.ledger.tracks.get(&duty.measure).filter(|it| duty.task == Task::Run && it.policy.copies == 1);
        track.and_then(|track| track.running_since_ms()).is_some_and(|since_ms| earlier_ms > Some(since_ms))
            && !self.is_halted_beside_a_drain(duty)
    }

    /// Whether no node seems to be doing `duty` at all.
    pub(super) fn is_orphan(&self, duty: Duty) -> bool {
        let is_idle = self.ledger.track(duty.measure).in_flight.is_empty();
        // That one pulse is late is common. That those of all replicas are is not, so they get no such allowance.
        let is_alone = self.ledger.seats.holders(duty).len() == 1;
        let jitter_ms = if is_alone { JITTER_MS_PER_MEMBER * self.ledger.seats.members.len() as u64 } else { 0 };
        let patience_ms = match is_idle {
            true => IDLE_PATIENCE_MS + self.slack_ms,
            false => WAITING_PATIENCE_MS + jitter_ms.max(self.rescue_slack_ms),
        };
        let is_gone = |&node: &NodeId| self.is_ailing(node) || self.roll.silence_ms(node, self.now_ms) >= patience_ms;
        self.ledger.seats.holders(duty).iter().all(is_gone)
    }

    /// Whether `node` is alive and doing `duty` in full: it has caught up, or it has the stable checkpoint.
    pub(super) fn is_doing(&self, node: NodeId, duty: Duty) -> bool {
        let Some(heard) = self.current(node, duty).filter(|_| self.is_fresh(node)) else { return false };
        let part = &self.ledger.board().measures[&duty.measure];
        match duty.task {
            Task::Relay => true,
            Task::Keep => !part.has_checkpoint() || self.keeps(node, duty, part.stable.batch),
            Task::Run => {
                let is_successor =
                    self.ledger.seats.holders(duty).iter().any(|&other| other != node && self.roll.is_stopping(other));
                let lag_ms_max = if is_successor { TAKEOVER_LAG_MS_MAX } else { LAG_MS_MAX };
                let due_ms = heard.at_ms.saturating_sub(lag_ms_max).max(heard.steady_since_ms);
                self.reached(node, duty) >= Some(self.ledger.track(duty.measure).results.newest_at(due_ms))
            }
        }
    }

    /// The holders of `duty` that are doing it in full, and the others.
    pub(super) fn muster(&self, duty: Duty) -> (Vec<NodeId>, Vec<NodeId>) {
        self.ledger.seats.holders(duty).iter().partition(|&&node| self.is_doing(node, duty))
    }

    /// The last job that the copy on `node` said it had finished, once it was loaded.
    pub(super) fn reached(&self, node: NodeId, duty: Duty) -> Option<Batch> {
        let mut running = self.current(node, duty)?.pulse.running.iter();
        running.find(|&&cell| cell == holding(duty, cell.batch)).map(|cell| cell.batch)
    }

    /// Whether `node` last said that it has the checkpoint at `batch` of the cell of `duty`.
    pub(super) fn keeps(&self, node: NodeId, duty: Duty, batch: Batch) -> bool {
        self.current(node, duty).is_some_and(|heard| heard.pulse.keeping.contains(&holding(duty, batch)))
    }

    /// Whether copies on `nodes` are enough for a checkpoint.
    pub(super) fn is_enough(&self, nodes: &[NodeId]) -> bool {
        nodes.len() >= self.ledger.seats.replicas && self.spread(nodes).covers(self.least)
    }

    pub(super) fn holders_where(&self, duty: Duty, is_wanted: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        self.ledger.seats.holders(duty).iter().copied().filter(|&node| is_wanted(node)).collect()
    }

    pub(super) fn spread(&self, nodes: &[NodeId]) -> Spread {
        Spread::of(&self.ledger.seats, nodes.iter().copied())
    }

    /// The last pulse of `node`, if it knew of `duty` by then.
    fn current(&self, node: NodeId, duty: Duty) -> Option<&'a Heard> {
        let given_version = self.ledger.seats.members.get(&node)?.given_version(duty);
        self.roll.heard(node).filter(|heard| heard.pulse.board_version >= given_version)
    }
}

fn holding(duty: Duty, batch: Batch) -> Holding {
    Holding { measure: duty.measure, cell: CellId(duty.number), batch }
}
