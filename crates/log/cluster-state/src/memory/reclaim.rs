//! Getting room back while the open batch stays open.
//!
//! Usually the leader closes a batch for that: its job settles the reservations, and may end in a checkpoint. Under
//! manual batches only a client can, and it is promised a whole batch first. So there is another way to each.
//!
//! - A *usage probe* has the cells say what the open batch has really added to them so far. It changes no cell, and so no
//!   result. It is an entry, so that all cells weigh the same updates.
//! - A *late checkpoint* is one of a job that has already run. The cells have gone on into the open batch, so they make
//!   it by a replay, as they would if its files were lost.

use roundhouse_model::{FormatVersion, LayoutId};
use roundhouse_protocol::{LogIndex, Positions, Request};

use crate::batches::clock::ONE_TIME_PER_BATCH;
use crate::batches::deadlines::BatchTimes;
use crate::{BeforeClose, ClusterState, Command, Obstacle};

const UNDATED_PROBES: FormatVersion = FormatVersion(18);

/// The format from which a late checkpoint is also made for the sake of the disks.
const LATE_FOR_DISKS: FormatVersion = FormatVersion(18);

impl ClusterState {
    /// What the leader should commit for a request that has met `obstacle`, if no close will clear it.
    pub fn remedies(&self, obstacle: Obstacle) -> Vec<Command> {
        let remedy = |measure| match obstacle {
            _ if !self.is_manual => None,
            Obstacle::Reservations if self.can_spare_the_time(measure) => None,
            Obstacle::Reservations => self.layout_state(measure).needs.can_weigh().then_some(Command::Weigh(measure)),
            Obstacle::Unweighed => {
                let needs = &self.layout_state(measure).needs;
                (needs.is_guess && needs.can_weigh()).then_some(Command::Weigh(measure))
            }
            Obstacle::Past if !self.can_free_room(measure) => None,
            Obstacle::Disks if !self.can_free_disks(measure) => None,
            Obstacle::Past | Obstacle::Disks => self.late_positions(measure).map(|_| Command::Checkpoint(measure)),
            _ => None,
        };
        self.graphs().filter_map(remedy).collect()
    }

    /// The same for `request`, whose obstacle may be only its graph's quota.
    pub fn remedies_for(&self, request: &Request, obstacle: Obstacle) -> Vec<Command> {
        match obstacle == Obstacle::Reservations && self.quota_obstacle(request, false) == Some(obstacle) {
            true => Vec::from_iter(self.probe_for_quota(request.measure)),
            false => self.remedies(obstacle),
        }
    }

    /// The usage probe before the cells of `measure` count for a move, which may be only for its quota.
    pub fn probe_for_count(&self, measure: LayoutId, is_for_quota: bool) -> Option<Command> {
        if is_for_quota && !self.must_move_before_close(measure) {
            return self.probe_for_quota(measure);
        }
        self.remedies(Obstacle::Reservations).into_iter().find(|it| it.measure() == Some(measure))
    }

    /// Whether such a count for a quota has to do without some of the open batch, until that is closed.
    pub fn count_awaits_close(&self, measure: LayoutId) -> bool {
        self.is_manual && self.is_graph(measure) && self.needs_time(measure) && !self.must_move_before_close(measure)
    }

    fn must_move_before_close(&self, measure: LayoutId) -> bool {
        self.before_close().any(|step| step == BeforeClose::Move(measure))
    }

    /// A few inserts can fill a quota, so that is no reason to fix the open batch's time for all graphs.
    ///
    /// A duration may enter the log before the probe does, so it is [the entry](Self::weigh_undated) that decides.
    fn probe_for_quota(&self, measure: LayoutId) -> Option<Command> {
        let probe = if self.format() >= UNDATED_PROBES { Command::WeighUndated } else { Command::Weigh };
        let can_weigh = self.is_manual && self.is_graph(measure) && self.layout_state(measure).needs.can_weigh();
        (can_weigh && !self.needs_time(measure)).then(|| probe(measure))
    }

    /// Whether the cells of `measure` cannot apply the open batch without its time.
    fn needs_time(&self, measure: LayoutId) -> bool {
        self.layout_state(measure).batch_times.is_holding()
    }

    /// Whether a checkpoint of some closed manual batch is under way, or can be had without a client's close.
    pub(crate) fn can_save_closed_batches(&self) -> bool {
        let is_running = |measure| !self.has_halted(measure) && !self.layout_state(measure).in_flight.is_empty();
        self.is_manual
            && self.format() >= LATE_FOR_DISKS
            && (self.is_checkpointing() || self.graphs().any(is_running) || !self.remedies(Obstacle::Disks).is_empty())
    }

    /// Whether a checkpoint of `measure` could start now, and would take the place of published updates in the log.
    fn can_free_disks(&self, measure: LayoutId) -> bool {
        let graph = self.graph(measure);
        self.format() >= LATE_FOR_DISKS
            && self.pending(measure).is_none()
            && graph.published.log_bytes > graph.checkpointed_log_bytes
    }

    /// Whether a probe of `measure` would fix the open batch's time, while one of another graph would not and may free more.
    fn can_spare_the_time(&self, measure: LayoutId) -> bool {
        let bytes = |measure| self.layout_state(measure).needs.unweighed_bytes();
        let frees_more = |other| !self.needs_time(other) && !self.has_halted(other) && bytes(other) > bytes(measure);
        self.needs_time(measure) && self.graphs().any(frees_more)
    }

    /// The entry that asked the cells of `measure` for weights which the cluster state is still waiting for.
    pub fn usage_probe(&self, measure: LayoutId) -> Option<LogIndex> {
        self.states.layouts.get(&measure).filter(|_| !self.is_dropped(measure))?.needs.usage_probe().map(LogIndex)
    }

    /// Begins a usage probe in the entry that is being applied, if there is still a use for one.
    pub(crate) fn weigh(&mut self, measure: LayoutId) {
        let release = if self.format() >= ONE_TIME_PER_BATCH { BatchTimes::release_early } else { BatchTimes::release };
        let (index, layout_state) = (self.end.index, self.states.layouts.get_mut(&measure).expect("it is a measure"));
        if layout_state.needs.can_weigh() {
            // The cells cannot apply the open batch without its time, so it gets that now.
            if layout_state.batch_times.is_holding() {
                release(&mut layout_state.batch_times, self.clock.fix_open());
            }
            layout_state.needs.begin_usage_probe(index);
            layout_state.trail.weigh(index);
        }
    }

    /// The same, unless it would fix the open batch's time.
    pub(crate) fn weigh_undated(&mut self, measure: LayoutId) {
        if !self.needs_time(measure) {
            self.weigh(measure);
        }
    }

    /// Orders a checkpoint of the newest published job, if there is still a use for one.
    pub(crate) fn checkpoint_late(&mut self, measure: LayoutId) {
        if let Some(positions) = self.late_positions(measure) {
            self.layout_state_mut(measure).needs.checkpoint_newest();
            self.order_checkpoint(measure, self.newest(measure), positions);
        }
    }

    /// The positions for a late checkpoint, if one can be made. A graph with sources may have to finish its jobs first.
    fn late_positions(&self, measure: LayoutId) -> Option<Positions> {
        let is_of_use = self.is_graph(measure)
            && (self.can_free_room(measure) || self.can_free_disks(measure))
            && self.newest(measure) > self.stable(measure);
        // An older release may have left files under the name of a job that it has closed.
        let is_converted =
            self.placement().conversions.get(&measure).is_some_and(|it| it.through >= self.newest(measure));
        let rebuild = self.placement().measures[&measure].rebuild.as_ref();
        let may_have_files = is_converted || rebuild.is_some_and(|it| it.closed >= self.newest(measure));
        (is_of_use && !may_have_files).then(|| self.positions_after_job(measure, self.newest(measure)))?
    }
}
