//! The replicated state, and what may be read from it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, LayoutId, Lineage, NodeId, Since};
use roundhouse_plan::Plan;
use roundhouse_protocol::{AdminError, FeedError, Finished, GraphEntry, LogIndex, Placement, Progress, Publishing};
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Serialize};

use crate::admission::lineage;
use crate::admission::producers::{MINUTE_MS, Producers};
use crate::admission::tickets::Tickets;
use crate::admission::turns::Turns;
use crate::archives::Archives;
use crate::batches::clock::Clock;
use crate::batches::refusals::RefusedGroups;
use crate::graphs::States;
use crate::graphs::graph_state::GraphState;
use crate::graphs::layout_state::LayoutState;
use crate::memory::when_full::WhenFull;
use crate::placement::PlacementState;
use crate::recovery::Course;
use crate::retention::cuts::{Cuts, Point};
use crate::retention::skips::Skips;
use crate::totals::Memo;
use crate::{Answer, Assignment, Carriers, Command, Entry, Fences, Limits, Membership, Precedence, Stretch, Timestamp};

/// Everything that the log's nodes agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterState {
    is_founded: bool,
    /// What the layouts of new graphs are seeded from. It is never shown.
    seed: u64,
    pub(crate) is_manual: bool,
    pub(crate) limits: Limits,
    /// The latest stamp.
    pub(crate) now_ms: u64,
    /// The end of the last entry applied.
    pub(crate) end: Point,
    pub(crate) cuts: Cuts,
    pub(crate) fences: Fences,
    pub(crate) open_batch: Batch,
    /// Whether the open manual batch is still empty while some graph needs a job, as one does after a halt. The cluster
    /// state then closes that batch itself, since no client may be about to.
    pub(crate) is_job_owed: bool,
    /// The numbers that each forced recovery has given up.
    pub(crate) lost_batches: Vec<Range<Batch>>,
    /// Release 0.1.0 kept this between two entries of a forced recovery. Nothing reads it.
    survived: Option<(LayoutId, BTreeMap<LayoutId, Arc<GraphEntry>>)>,
    /// The position of the last request that was applied.
    pub(crate) position: u64,
    pub(crate) producers: Producers,
    pub(crate) tickets: Tickets,
    pub(crate) precedence: Option<Precedence>,
    /// How many hundredths full the cluster was when an insert last found no room.
    pub(crate) refused_percent: Option<u32>,
    #[serde(with = "crate::graphs::first_release")]
    pub(crate) states: States,
    pub(crate) skips: Skips,
    pub(crate) placement_state: PlacementState,
    /// Whether inserts must leave room for the work of any one node.
    #[serde(with = "Since::<15>")]
    pub(crate) keeps_spare_room: bool,
    #[serde(with = "Since::<15>")]
    pub(crate) clock: Clock,
    #[serde(with = "Since::<15>")]
    pub(crate) lineage: Lineage,
    #[serde(with = "Since::<15>")]
    pub(crate) carriers: Carriers,
    #[serde(with = "Since::<16>")]
    pub(crate) rollback_witness: Option<NodeId>,
    /// Which leader has made which [changes](Self::last_change).
    #[serde(with = "Since::<16>")]
    pub(crate) ticket_lineage: Lineage,
    #[cfg(feature = "planted-bugs")]
    pub(crate) applies_retries_twice: bool,
    /// The cells and relays that have moved since the cluster last had spare room, each with the node that it was on then.
    #[serde(with = "Since::<16>")]
    pub(crate) strays: BTreeMap<Assignment, NodeId>,
    #[serde(with = "Since::<16>")]
    pub(crate) when_full: WhenFull,
    /// No graph that has been purged had updates in a later batch.
    #[serde(with = "Since::<17>")]
    pub(crate) purged_through: Batch,
    /// See [`Command::NoteFollowed`].
    #[serde(with = "Since::<17>")]
    pub(crate) is_followed: bool,
    #[serde(with = "Since::<17>")]
    pub(crate) refused_groups: RefusedGroups,
    #[serde(with = "Since::<17>")]
    pub(crate) course: Course,
    /// When the log gave up waiting for an archive, unless one has followed since, or an operator has said that none will.
    #[serde(with = "Since::<18>")]
    pub(crate) archive_lost_ms: Option<u64>,
    /// How often an operator has said so.
    #[serde(with = "Since::<18>")]
    pub(crate) forgotten_archives: u64,
    #[serde(with = "Since::<18>")]
    pub(crate) archives: Archives,
    #[serde(with = "Since::<18>")]
    pub(crate) turns: Turns,
    /// How many entries have closed a manual batch, purged a graph or changed the members. Those take neither a position nor a ticket.
    #[serde(with = "Since::<18>")]
    pub(crate) unticketed_count: u64,
    #[serde(skip)]
    pub(crate) memo: Memo,
}

/// How a report of a finished job stands to the cluster state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// An earlier job must be published first, or this cluster state does not know the job.
    Early,
    /// It is the next to be published.
    Next,
    /// Its batch is published, or its graph is dropped.
    Published,
    /// Its batch is published with another result. Two copies of a cell disagree, which is a bug.
    Contradicted,
}

impl ClusterState {
    /// The cluster state of a new cluster, whose measures have the given outcomes for the empty graph.
    pub fn new(plan: &Plan, empty: &[Outcome]) -> Self {
        let mut states = States::default();
        for (id, empty) in (0..).map(LayoutId).zip(empty) {
            let policy = plan.policy(id);
            states.insert(id, GraphState::new(policy.grid, empty, Batch(0), 0), LayoutState::new(policy, empty));
        }
        Self {
            is_founded: true,
            seed: plan.cluster().seed.unwrap_or_default(),
            is_manual: plan.cluster().manual_batches,
            limits: Limits::default(),
            now_ms: 0,
            end: Point::default(),
            cuts: Cuts::default(),
            fences: Fences::default(),
            open_batch: Batch(1),
            lost_batches: Vec::new(),
            survived: None,
            position: 0,
            producers: Producers::default(),
            tickets: Tickets::default(),
            is_job_owed: false,
            precedence: None,
            refused_percent: None,
            states,
            skips: Skips::default(),
            placement_state: PlacementState::new(plan, empty.len()),
            keeps_spare_room: false,
            strays: BTreeMap::new(),
            when_full: WhenFull::default(),
            purged_through: Batch(0),
            is_followed: false,
            archive_lost_ms: None,
            forgotten_archives: 0,
            unticketed_count: 0,
            archives: Archives::default(),
            turns: Turns::default(),
            refused_groups: RefusedGroups::default(),
            memo: Memo::default(),
            clock: Clock::default(),
            lineage: Lineage::default(),
            carriers: Carriers::default(),
            rollback_witness: None,
            course: Course::default(),
            ticket_lineage: Lineage::default(),
            #[cfg(feature = "planted-bugs")]
            applies_retries_twice: false,
        }
    }

    /// A stand-in until the log's first [`Command::Found`]. Nothing may be decided by it.
    ///
    /// Log nodes could not each make the first cluster state for themselves: they may draw different seeds, and one that replays
    /// the log from its start may have been given other memory since.
    /// `history` is a random number, which the cluster takes if this cluster state becomes its first.
    #[must_use]
    pub fn provisional(mut self, history: u64) -> Self {
        Arc::make_mut(&mut self.placement_state.placement).history = history;
        // The founding entry is written in this state's format, which must have a place for all that it says.
        if self.placement().measures.values().any(|part| part.graph.layout.has_blocks) {
            self.upgrade(FormatVersion(17));
        }
        Self { is_founded: false, ..self }
    }

    /// The entry that makes this cluster state the cluster's, if it is provisional.
    pub fn founding(&self) -> Option<Command> {
        (!self.is_founded).then(|| Command::Found(Box::new(self.clone())))
    }

    /// How many copies the log and the checkpoints are to have. A cluster that began with one node gains them as it grows.
    pub fn replicas(&self) -> usize {
        self.placement_state.replicas
    }

    /// Whether the log's first entry has replaced the [provisional](Self::provisional) cluster state.
    pub fn is_founded(&self) -> bool {
        self.is_founded
    }

    /// A copy to plan by, without the producers and the sources, which are large and decide nothing there.
    #[must_use]
    pub fn without_producers(&self) -> Self {
        Self {
            clock: self.clock.clone(),
            archives: Archives::default(),
            turns: Turns::default(),
            refused_groups: RefusedGroups::default(),
            lineage: Lineage::default(),
            ticket_lineage: Lineage::default(),
            course: self.course.clone(),
            carriers: self.carriers.clone(),
            cuts: self.cuts.clone(),
            fences: self.fences.clone(),
            states: self.states.without_sources(),
            placement_state: self.placement_state.clone(),
            strays: self.strays.clone(),
            when_full: self.when_full.clone(),
            memo: Memo::default(),
            skips: self.skips.clone(),
            producers: Producers::default(),
            tickets: self.tickets.clone(),
            lost_batches: Vec::new(),
            survived: None,
            ..*self
        }
    }

    /// The cluster's seed.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// Plants a bug: the repeat of a producer's latest request is applied again.
    #[cfg(feature = "planted-bugs")]
    pub fn apply_retries_twice(&mut self) {
        self.applies_retries_twice = true;
    }

    /// Applies the entry at `index`.
    pub fn apply(&mut self, index: u64, entry: &Entry) -> Answer {
        let is_quick =
            matches!(&entry.command, Command::Save(requests) if self.leaves_others_alone(requests, entry.stamp));
        if !matches!(entry.command, Command::Save(_)) {
            self.forget_totals();
        }
        self.apply_with(index, entry, is_quick)
    }

    /// The same. An entry that `is_quick` need not look at the graphs that it does not name.
    pub(crate) fn apply_with(&mut self, index: u64, entry: &Entry, is_quick: bool) -> Answer {
        assert!(index > self.end.index, "entry {index} comes after entry {}", self.end.index);
        if entry.stamp.at_ms / MINUTE_MS > self.now_ms / MINUTE_MS {
            self.states.graphs.values_mut().for_each(|graph| graph.writers.sweep(entry.stamp.at_ms));
        }
        self.now_ms = self.now_ms.max(entry.stamp.at_ms);
        let (last_change, last_version, last_open) = (self.last_change(), self.placement().version, self.open_batch);
        if self.producers.sweep(self.now_ms) {
            self.tickets.void_all();
        }
        let (stamp, ticket_before) = (Timestamp { at_ms: self.now_ms, ..entry.stamp }, self.tickets.newest);
        if !is_quick {
            self.states.graphs.values_mut().for_each(|graph| graph.results.age(stamp, index));
        }

        // Requests are judged by the log before their entry, or one larger than the log's cap could never be saved.
        let mut answer = Answer::Noted;
        if let Command::Save(requests) = &entry.command {
            lineage::note(&mut self.lineage, self.position + 1, stamp.mark);
            answer = Answer::Saved(self.save(requests, index));
        } else {
            self.read_clock(stamp);
        }
        let last_index = self.end.index;
        self.end = Point { index, bytes: self.end.bytes + entry.command.weight_bytes() };
        match &entry.command {
            command if command.measure().is_some_and(|measure| !self.has(measure)) => {}
            Command::Create(new, placement) => answer = Answer::Created(self.create(new, placement)),
            Command::CreateWithin(new, placement, max_bytes) => {
                answer = Answer::Created(self.create_within(new, placement, *max_bytes))
            }
            Command::SetQuota(name, max_bytes) => {
                answer = if self.set_quota(name, *max_bytes) { Answer::Noted } else { Answer::Declined }
            }
            Command::SetQuotaWithTicket(name, max_bytes, ticket) => match self.check_ticket(*ticket, name) {
                Ok(()) if self.set_quota(name, *max_bytes) => self.tickets.void_for_name(name),
                Ok(()) => answer = Answer::Declined,
                Err(void) => answer = Answer::Void(void),
            },
            Command::Drop(call) => answer = Answer::Dropped(self.admit_drop(call).map(|it| self.discard(it))),
            Command::DropFollowed(call, farewell) => answer = Answer::Dropped(self.drop_followed(call, *farewell)),
            Command::PurgeOnceArchived(measure) => self.purge_once_archived(*measure),
            Command::NoteFollowed(is_followed) => self.note_followed(*is_followed),
            Command::ForgetArchive => self.forget_archive(),
            Command::NoteArchive(id, silent_from_ms) => self.note_archive(*id, *silent_from_ms),
            Command::EndFarewell(measure) => self.end_farewell(*measure),
            Command::DropAndKeep(call) => answer = Answer::Dropped(self.drop_and_keep(call)),
            Command::WindDown(measure) => self.wind_down(*measure),
            Command::SaveDropped(measure, placement) => self.save_dropped(*measure, placement),
            Command::Purge(measure) => self.purge(*measure),
            Command::Undrop(call, measure, placement) => {
                answer = Answer::Undropped(self.undrop(call, *measure, placement))
            }
            Command::Close(closing) => answer = Answer::Closed(self.close(closing).map_err(Into::into)),
            Command::SkipPast(old, random) => {
                answer = Answer::Closed(self.skip_past(*old, *random).map_err(Into::into))
            }
            Command::Enrol(change) => answer = Answer::Enrolled(self.placement_state.enrol(change)),
            Command::Publish(report) => self.publish(report),
            Command::PublishEach(reports) => {
                for report in reports {
                    if self.has(report.measure) {
                        self.publish(report);
                    }
                }
            }
            Command::MigrationPlan(migration_plan) => {
                answer = if self.begin_migration(migration_plan) { Answer::Noted } else { Answer::Declined }
            }
            Command::Reimport(measure) => self.reimport(*measure),
            Command::SaveExport(from, moves) => self.save_export(*from, moves),
            Command::Resize(nodes) => answer = if self.resize(nodes) { Answer::Noted } else { Answer::Declined },
            Command::Found(first) if !self.is_founded => {
                let (cuts, course) = (self.cuts.clone(), self.course.clone());
                *self = Self { is_founded: true, end: self.end, cuts, course, ..Self::clone(first) };
                self.read_clock(stamp);
            }
            Command::NoteFull => self.note_full(),
            Command::Halt(measure) => self.halt(*measure),
            Command::Stabilize(measure, batch) => self.stabilize(*measure, *batch),
            Command::StabilizeEach(checkpoints) => {
                for &(measure, batch) in checkpoints {
                    if self.has(measure) {
                        self.stabilize(measure, batch);
                    }
                }
            }
            Command::GiveUpCheckpoint(measure, batch) => self.give_up_checkpoint(*measure, *batch),
            Command::Weigh(measure) => self.weigh(*measure),
            Command::WeighUndated(measure) => self.weigh_undated(*measure),
            Command::Weighed(measure, at, need) => self.layout_state_mut(*measure).needs.end_usage_probe(at.0, *need),
            Command::Checkpoint(measure) => self.checkpoint_late(*measure),
            Command::Place(moves) => {
                self.forget_strays();
                moves.iter().for_each(|&step| self.make_move(step));
            }
            Command::SetReplicas(measures, copies, moves) => self.set_replicas(measures, *copies, moves),
            Command::KeepSpareRoom(is_kept) => self.keeps_spare_room = *is_kept,
            Command::Carry(carrier) => answer = if self.carry(carrier) { Answer::Noted } else { Answer::Declined },
            Command::Limit(limits) => self.limits = *limits,
            Command::Recover(recovery) => {
                answer = if self.recover(recovery, last_index) { Answer::Noted } else { Answer::Declined }
            }
            Command::RecoverAndUpgrade(recovery) => {
                answer = if self.recover_and_upgrade(recovery, last_index) { Answer::Noted } else { Answer::Declined }
            }
            Command::Strand(measure) => self.layout_state_mut(*measure).is_stranded = true,
            Command::FitAdopted(generation, found) => self.fit_adopted(*generation, found, &[]),
            step @ (Command::Adopt(..) | Command::AdoptMoved(..) | Command::Revive(_) | Command::Vacate(..)) => {
                self.replay_recovery_step(step)
            }
            Command::Upgrade(format) => self.apply_upgrade(*format),
            Command::Rebuild(format) => self.rebuild(*format),
            Command::NoteRollback(witness) => self.note_rollback(*witness),
            Command::Begin(generation) => self.begin(*generation),
            Command::Precede(contender) if self.may_precede(*contender, self.now_ms) => {
                self.precedence = Some(*contender)
            }
            Command::Save(_) | Command::Tick | Command::Precede(_) | Command::Found(_) => {}
        }
        // A relay starts after the entry of its stable checkpoint, which may be an adoption's. It would miss a job of that entry.
        if !matches!(
            entry.command,
            Command::Adopt(..) | Command::AdoptMoved(..) | Command::Revive(_) | Command::FitAdopted(..)
        ) {
            self.close_if_owed();
        }
        if self.tickets.newest > ticket_before {
            self.note_change_of_graphs(&entry.command, stamp.mark);
        }
        self.count_unticketed(&entry.command, last_open);
        if self.last_change() > last_change && self.has_format_16() {
            lineage::note(&mut self.ticket_lineage, last_change + 1, stamp.mark);
        }
        match self.memo.totals.get().filter(|_| is_quick) {
            Some(totals) => self.cut_before(totals.first_read, totals.state_bytes),
            None => {
                self.note_idle();
                self.cut_what_is_done();
                match entry.command {
                    // The headroom depends on no time, and requests have kept it up to date.
                    Command::Save(_) => drop(self.memo.totals.take()),
                    _ => self.forget_totals(),
                }
            }
        }
        self.note_course(stamp, last_version);
        answer
    }

    /// The time of the latest entry, and its index.
    pub fn stamp(&self) -> Timestamp {
        Timestamp { at_ms: self.now_ms, committed: self.end.index, wall_ms: None, mark: 0 }
    }

    /// The newest entry after which the log may some day be cut.
    pub fn cut_point(&self) -> u64 {
        self.cuts.newest().index
    }

    /// The entry through which the log is no longer needed.
    pub fn cut(&self) -> u64 {
        self.cuts.cut.index
    }

    /// The size of the log since the cut.
    pub fn log_bytes(&self) -> u64 {
        self.end.bytes - self.cuts.cut.bytes
    }

    pub(crate) fn log_entries(&self) -> u64 {
        self.end.index - self.cuts.cut.index
    }

    /// The batch that takes updates now.
    pub fn open_batch(&self) -> Batch {
        self.open_batch
    }

    /// Who does what.
    pub fn placement(&self) -> &Arc<Placement> {
        &self.placement_state.placement
    }

    /// All layouts, also those that graphs are leaving and those of dropped graphs. Most methods panic on any other
    /// number.
    pub fn measures(&self) -> impl Iterator<Item = LayoutId> + use<> {
        Vec::from_iter(self.states.layouts.keys().copied()).into_iter()
    }

    /// Whether the jobs of `measure` are short, so that a request may wait for one.
    pub fn is_urgent(&self, measure: LayoutId) -> bool {
        self.states.layouts.get(&measure).is_some_and(|layout_state| layout_state.policy.every_batch)
    }

    /// How many updates the open batch has for the diagonals of `measure`, if that is in the catalogue.
    pub fn open_update_count(&self, measure: LayoutId) -> u64 {
        let graph = self.has(measure).then(|| self.graph(measure));
        graph.iter().flat_map(|graph| &graph.open_updates).copied().map(u64::from).sum()
    }

    /// The readable results of the graph under `measure` after some batch.
    pub fn publishing(&self, measure: LayoutId, after: Option<Batch>) -> Publishing {
        self.graph(measure).results.after(after)
    }

    /// The first entries after `after` that matter to `measure`.
    pub fn stretch(&self, measure: LayoutId, after: LogIndex) -> Result<Stretch, FeedError> {
        // A cluster state that is behind may not have heard of the graph yet.
        let missing = if measure < self.placement().next_measure { FeedError::Cut } else { FeedError::Unable };
        let LayoutState { trail, batch_times, .. } = &**self.states.layouts.get(&measure).ok_or(missing)?;
        let stretch = batch_times.date(trail.stretch(after, self.end.index, &self.skips)?, after);
        Ok(Stretch { carriers: self.carriers.covering(after.0 + 1, stretch.through.0), ..stretch })
    }

    /// How `report` stands.
    pub fn standing(&self, report: &Finished) -> Standing {
        let Some(layout_state) = self.states.layouts.get(&report.measure) else {
            return if report.measure < self.placement().next_measure { Standing::Published } else { Standing::Early };
        };
        let since = self.placement().measures[&report.measure].graph.since;
        match self.graph(report.measure).results.get(report.batch) {
            _ if self.is_importing(report.measure) => {
                match report.batch == since && self.newest(report.measure) == since {
                    true => Standing::Next,
                    false => Standing::Early,
                }
            }
            // An import may come to another result than the old layout did, as nobody is shown it.
            _ if report.batch == since => Standing::Published,
            Some(result) if result.summary != report.outcome.summary => Standing::Contradicted,
            _ if report.batch <= self.newest(report.measure) => Standing::Published,
            _ if layout_state.in_flight.front().is_some_and(|oldest| oldest.job.batch == report.batch) => {
                Standing::Next
            }
            _ => Standing::Early,
        }
    }

    /// Whether `change` would be carried out.
    pub fn check(&self, change: &Membership) -> Result<(), AdminError> {
        self.placement_state.check(change)
    }

    /// How far the draining of `node` has come, or `None` if it is a worker that is not being drained.
    pub fn draining(&self, node: NodeId) -> Option<Progress> {
        match self.placement_state.members.get(&node) {
            Some(member) if member.is_draining => Some(Progress::Moving(member.assignments.len() as u32)),
            _ => (!self.placement_state.is_worker(node)).then_some(Progress::Done),
        }
    }

    /// The batch of the stable checkpoint of `measure`.
    pub(crate) fn stable(&self, measure: LayoutId) -> Batch {
        self.placement().measures[&measure].stable.batch
    }
}
