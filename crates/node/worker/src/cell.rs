//! The loop that runs one copy of a cell, be it new, up to date, or replaying after a crash.
//!
//! `run` loads a checkpoint, and then for each job:
//!
//! 1. applies the pages of updates that its relay sends, until one closes the batch (`take_pages`);
//! 2. steps the cell, posts its messages and collects those of its peers, until the job is done (`run_rounds`);
//! 3. reports the summary to the log's leader, if it is the grid's first cell;
//! 4. writes a checkpoint, if the log has ordered one.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_conversion::Replay;
use roundhouse_environment::{Crew, contain_panic};
use roundhouse_model::{Batch, CellId, FormatVersion, Position, Round, Update, payload};
use roundhouse_protocol::{
    CheckpointOrder, Conversion, Finished, Holding, Job, Message, Page, Rebuild, Sender, Stage, Stamp,
};
use roundhouse_rounds::{Cell, EdgeSource, Moment, NameTables, Outcome, Step, while_wanted};
use roundhouse_store::checkpoint::{Lineage, SavedCell};
use roundhouse_store::{DiskScratch, History, UndoLog, export, record_edge};
use tokio::time::Instant;

use crate::handle::CopyHandle;
use crate::messaging::{Collector, Poster};
use crate::prices::Prover;
use crate::report::Reporter;
use crate::shared::Shared;
use crate::stopwatch::Stopwatch;
use crate::supervisor::Lease;
use crate::{checkpoints, migration};

/// Updates are unpacked this many at a time.
const UPDATES_PER_PIECE: usize = 4096;
/// So much of a panic's message goes to the status. The node's own messages have all of it.
const ERROR_CHARS_MAX: usize = 200;
/// All cells know a job's outcome, so the copies of one report it.
pub(crate) const REPORTING_CELL: CellId = CellId(0);

/// A lone cell's step is taken for brief if its page is no larger than this, and its last step took no longer than that.
const BRIEF_PAGE_BYTES: usize = 4 << 10;
const BRIEF_STEP: Duration = Duration::from_millis(2);

/// All that computes, which is never done inside a task.
pub(crate) struct State {
    pub(crate) cell: Box<dyn Cell>,
    /// If its edges are read from the cell.
    pub(crate) undo: Option<UndoLog>,
    pub(crate) history: History,
    pub(crate) lineage: Lineage,
    pub(crate) prover: Prover,
    pub(crate) is_within_job: bool,
    /// What a cell that is being converted has read so far.
    pub(crate) replay: Option<Replay>,
    _lease: Lease,
}

pub(crate) struct RunningCell<'a> {
    pub(crate) shared: &'a Arc<Shared>,
    pub(crate) handle: &'a Arc<CopyHandle>,
    pub(crate) id: CellId,
    /// Whether it has applied any page since its last job.
    has_pages: bool,
    /// That of its latest job. All copies must compute and write the same, whichever program runs them.
    pub(crate) format: FormatVersion,
    /// That of the checkpoint which it began from. A forced recovery may give it jobs that an older log has closed in an earlier one.
    least_format: FormatVersion,
    /// The entry that has closed its latest job, if that runs in a format with timelines.
    pub(crate) closed_at: Option<Position>,
    /// As of its latest job. See [`Finished::cell_per_change`].
    cell_per_change: u32,
    last_step: Duration,
    stopwatch: Stopwatch,
    pub(crate) state: Arc<Mutex<State>>,
    poster: Poster<'a>,
    pub(crate) collector: Collector<'a>,
}

/// A step on another thread outlives the task that began it. This tells it to end when that task is stopped.
struct AbandonOnDrop(Arc<DiskScratch>);

impl Drop for AbandonOnDrop {
    fn drop(&mut self) {
        self.0.abandon();
    }
}

enum Stepped {
    /// A message for each peer, and what the cell says to itself.
    Sent { messages: Vec<Message>, own: Bytes },
    /// With [`Finished::cell_per_change`].
    Done(Outcome, u32),
}

/// Runs the cell from the checkpoint `after` on, until its disk fails.
pub(crate) async fn run(
    shared: &Arc<Shared>,
    handle: &Arc<CopyHandle>,
    id: CellId,
    mut after: Batch,
    (conversion, rebuild): (Option<Conversion>, Option<Arc<Rebuild>>),
    lease: Lease,
) -> io::Result<Infallible> {
    let (loaded, first) = match &conversion {
        Some(conversion) => (handle.graph.created, conversion.through),
        None => (after, after.max(handle.graph.since)),
    };
    let from = Holding { measure: handle.measure, cell: id, batch: loaded };
    let (mut state, saved_in) = load(shared, handle, from, lease).await?;
    // A job of any format before the oldest is saved in the oldest.
    let least_format = saved_in.filter(|&it| it > FormatVersion::OLDEST).unwrap_or(FormatVersion::FIRST);
    let has_undo = handle.definition.edge_source() == Some(EdgeSource::Cell);
    state.undo = has_undo.then(|| UndoLog::new(shared.disk(), first));
    *handle.edges.names.lock() = state.cell.names().as_ref().map(NameTables::downgrade).unwrap_or_default();
    state.prover.show(loaded, handle);
    handle.latent_bytes.store(state.cell.latent_view_bytes(), Ordering::Relaxed);
    handle.results.send_replace(Some(state.history.results()));
    let format = shared
        .with_whole_placement(|placement| Some(placement.format_at(first)))
        .expect("a placement has started the copy");
    let (poster, collector) = (Poster::new(shared, handle), Collector::new(shared, handle, id));
    let mut copy = RunningCell {
        shared,
        handle,
        id,
        has_pages: false,
        format: format.max(least_format),
        least_format,
        closed_at: None,
        cell_per_change: 0,
        last_step: Duration::MAX,
        stopwatch: Stopwatch::start(&shared.host),
        state: Arc::new(Mutex::new(state)),
        poster,
        collector,
    };
    *handle.edges.state.lock() = Arc::downgrade(&copy.state);
    let _chores = crate::chores::start(shared, handle);
    let reporter = (id == REPORTING_CELL).then(|| Reporter::start(shared.clone()));
    if let Some(conversion) = conversion {
        Box::pin(copy.convert(std::mem::replace(&mut after, first), conversion)).await?;
    } else if after < handle.graph.since {
        copy.import(|part, state| {
            export::import(part, &mut *state.cell, &mut state.history).and_then(|()| state.prover.import(part))
        })
        .await?;
    }
    loop {
        let began = Instant::now();
        let (job, last_page, idle) = tokio::select! {
            biased;
            migration = migration::ordered(shared, handle.measure, after) => {
                // The open batch now belongs to the next layout.
                if copy.has_pages {
                    handle.ask_for_restart("its graph moves, and only a replay can undo the updates of the open batch");
                } else {
                    copy.export(migration).await?;
                }
                return std::future::pending().await;
            }
            taken = copy.take_pages(after) => taken,
        };
        let (outcome, exchanges) = copy.run_rounds(after, job, last_page, Stage::Round).await?;
        handle.cell_bytes.store(outcome.cell_bytes, Ordering::Relaxed);
        if let Some(rebuild) = rebuild.as_ref().filter(|it| job.batch <= it.through) {
            if job.batch == rebuild.through {
                copy.check_rebuilt(rebuild.summary.as_deref(), &outcome.summary).await;
            }
        } else if let Some(reporter) = &reporter {
            // The report is one. What a lone cell says to itself passes between no nodes.
            let rounds = 1 + if handle.receivers.len() > 1 { exchanges.0 } else { 0 };
            let [idle_ms, busy_ms] = [idle, began.elapsed() - idle].map(|time| time.as_millis() as u32);
            let (measure, batch, cell_per_change) = (handle.measure, job.batch, copy.cell_per_change);
            reporter.report(Finished { measure, batch, outcome, rounds, idle_ms, busy_ms, cell_per_change }).await;
        }
        copy.stopwatch.end_job(handle.measure, id, job.batch);
        // A checkpoint may also be ordered after its job has run. This is then the replay that makes it.
        if job.checkpoint.is_some() || shared.with_placement(handle.measure, |it| it.pending) == Some(job.batch) {
            copy.write_checkpoint(job).await;
        }
        handle.prices.expire(Instant::now());
        handle.reach(job.batch);
        after = job.batch;
    }
}

/// The cell in the checkpoint `from`, and the format of its file if it has one.
async fn load(
    shared: &Arc<Shared>,
    handle: &CopyHandle,
    from: Holding,
    lease: Lease,
) -> io::Result<(State, Option<FormatVersion>)> {
    let (measure, disk) = (handle.definition.clone(), shared.disk());
    if from.batch == handle.graph.created {
        let state = State {
            cell: measure.new_cell(from.cell),
            prover: Prover::new(disk.clone(), None, false),
            history: History::empty_at(disk, from.batch),
            undo: None,
            lineage: Lineage::default(),
            is_within_job: false,
            replay: None,
            _lease: lease,
        };
        return Ok((state, None));
    }
    let began = Instant::now();
    let file = checkpoints::obtain(shared, from).await;
    let (fetching, bytes) = (began.elapsed(), file.len_bytes()?);
    let read = async {
        let saved = Arc::new(contained(shared, handle, move || SavedCell::verified(&file, from)).await?);
        let (for_history, format, is_import) = (saved.clone(), saved.format(), from.batch == handle.graph.since);
        let ((cell, lease), (prover, (history, lineage))) = tokio::try_join!(
            biased;
            contained(shared, handle, move || saved.load(&*measure).map(|cell| (cell, lease))),
            contained(shared, handle, move || {
                let prover = Prover::new(disk.clone(), for_history.load_prices(&*disk)?, is_import);
                Ok((prover, for_history.load_history(disk)?))
            })
        )?;
        let state =
            State { cell, history, lineage, prover, undo: None, is_within_job: false, replay: None, _lease: lease };
        Ok((state, Some(format)))
    };
    let loaded = read.await;
    match loaded {
        Ok(_) => tracing::info!(?from, bytes, ?fetching, reading = ?began.elapsed() - fetching, "loaded"),
        Err(_) => checkpoints::recheck(shared, from).await,
    }
    loaded
}

async fn contained<T: Send + 'static>(
    shared: &Shared,
    handle: &CopyHandle,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    match shared.host.blocking(|| contain_panic(work)).await {
        Ok(outcome) => outcome,
        Err(error) => stop_after_panic(shared, handle, &error).await,
    }
}

/// Stops a copy whose work has panicked, and nothing else. Ending the node would only pass the job on to the next.
///
/// It is replayed once, in case that was bad luck. After a second panic at the same job it stays as it is.
pub(crate) async fn stop_after_panic<T>(shared: &Shared, handle: &CopyHandle, error: &str) -> T {
    let (key, reached) = ((handle.measure, handle.sender), handle.reached());
    let is_again = shared.panicked.lock().insert(key, reached) == Some(reached);
    tracing::error!(graph = handle.graph.name, copy = ?handle.sender, %reached, is_again, error, "a cell has failed");
    if is_again {
        handle.failure.get_or_init(|| error.chars().take(ERROR_CHARS_MAX).collect());
    } else {
        handle.ask_for_restart("its work has panicked");
    }
    std::future::pending().await
}

impl RunningCell<'_> {
    pub(crate) async fn compute<T: Send + 'static>(&self, work: impl FnOnce(&mut State) -> T + Send + 'static) -> T {
        self.compute_on(Crew::Step, "moving", work).await
    }

    /// The same on the threads of `crew`, if the graph is urgent. `name` is for the [`Stopwatch`].
    pub(crate) async fn compute_on<T: Send + 'static>(
        &self,
        crew: Crew,
        name: &'static str,
        work: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> T {
        let is_urgent = self.handle.definition.is_urgent();
        let (crew, state) = (if is_urgent { crew } else { Crew::Background }, self.state.clone());
        let stepping = is_urgent.then(|| self.shared.starvation.begin_step());
        let stopwatch = self.stopwatch.clone();
        let contained = move || {
            let mut state = state.lock();
            // Without the undo log, nobody reads edges from a cell that was left half changed.
            stopwatch.time(name, || contain_panic(|| work(&mut state))).inspect_err(|_| state.undo = None)
        };
        let format = self.format.max(FormatVersion::OLDEST);
        let outcome = self.shared.host.blocking_on(crew, move || format.applying_to(contained)).await;
        // A copy that has failed waits for ever, and must not pass for one that wants to run.
        drop(stepping);
        self.stopwatch.lap("loop");
        match outcome {
            Ok(outcome) => outcome,
            Err(error) => stop_after_panic(self.shared, self.handle, &error).await,
        }
    }

    /// Applies all but the last of a job's pages. The last is applied together with the first step.
    /// Also says how long it waited for them.
    async fn take_pages(&mut self, after: Batch) -> (Job, Page, Duration) {
        let grid = self.handle.definition.setup().grid;
        let relay = [Sender::Relay(grid.diagonal(self.id))];
        let (mut number, mut idle) = (0, Duration::ZERO);
        loop {
            let (stamp, began) = (Stamp { after, stage: Stage::Page(number) }, Instant::now());
            let body = self.collector.receive(stamp, &relay).await.remove(0);
            let (page, rest): (Page, _) =
                payload::sharing(&body, || postcard::take_from_bytes(&body)).expect("a relay sends pages");
            self.closed_at = postcard::from_bytes(rest).ok();
            drop(body);
            self.shared.until_acted_on(page.fence).await;
            idle += began.elapsed();
            self.stopwatch.lap("page");
            self.has_pages = page.close.is_none();
            if let Some((job, format)) = page.close {
                self.format = format.max(self.least_format);
                self.handle.weight.send_replace(None);
                return (job, page, idle);
            }
            let _turn = self.handle.turn.lock().await;
            let weight = self.compute_on(Crew::Step, "apply", move |state| {
                state.apply(&page);
                page.weigh.map(|at| (at, state.cell.weigh()))
            });
            if let Some(weight) = weight.await {
                self.handle.weight.send_replace(Some(weight));
            }
            number += 1;
        }
    }

    pub(crate) async fn run_rounds(
        &mut self,
        after: Batch,
        job: Job,
        last_page: Page,
        stage: impl Fn(Round) -> Stage,
    ) -> io::Result<(Outcome, Round)> {
        let (peers, _turn) = (&self.handle.receivers, self.handle.turn.lock().await);
        let own_place = peers.binary_search(&self.id).expect("a cell is its own peer");
        let (mut page, mut inbox, mut round) = (Some(last_page), Vec::new(), Round(0));
        let (format, is_import) = (self.format, after < job.batch && job.batch == self.handle.graph.since);
        let scratch = AbandonOnDrop(Arc::new(DiskScratch::new(self.shared.disk())));
        loop {
            let (handle, page, scratch) = (self.handle.clone(), page.take(), scratch.0.clone());
            let stamp = Stamp { after, stage: stage(round) };
            let stable = self.shared.with_placement(handle.measure, |placement| placement.stable.batch);
            let is_small = page.as_ref().is_none_or(|page| page.records.as_bytes().len() <= BRIEF_PAGE_BYTES);
            let is_brief = peers.len() == 1 && is_small && self.last_step <= BRIEF_STEP;
            let began = Instant::now();
            let (crew, stopwatch) = (if is_brief { Crew::BriefStep } else { Crew::Step }, self.stopwatch.clone());
            let stepped = self.compute_on(crew, "files", move |state| {
                if let Some(page) = page {
                    state.apply(&page);
                    state.is_within_job = true;
                    state.cell.use_scratch(scratch.clone());
                    // An upgrade takes an import's checkpoint away, and withdraws the results before it.
                    let horizon = job.checkpoint.map_or(job.batch, |order| order.horizon);
                    match is_import {
                        true => state.history.begin_again(horizon, job.batch),
                        false => state.history.begin(job.batch),
                    }
                    let State { cell, history, .. } = state;
                    if let Some(source) = handle.definition.edge_source() {
                        cell.changed_edges(&mut |ends, was_present, weight| {
                            record_edge(history, source, ends, was_present, weight)
                        });
                    }
                    stopwatch.lap("apply");
                    handle.outbox.trim(stable);
                    stopwatch.lap("files");
                }
                // What an old job makes of claims and deadlines goes by its own format.
                let at = Moment { batch: job.batch, round };
                let step = || while_wanted(scratch.clone(), || state.cell.step(at, inbox, &mut state.history));
                let step = format.applying_to(step);
                stopwatch.lap("step");
                // A step that has ended early may have left its cell half changed.
                state.undo.take_if(|_| step.is_none());
                scratch.check()?;
                let step = step.expect("only a step that was abandoned ends early");
                state.prover.note(&*state.cell, round, matches!(step, Step::Done(_)), &handle.prices)?;
                match step {
                    Step::Send(mut bodies) => {
                        // A replay makes this one again, so it is neither kept nor posted.
                        let own = std::mem::take(&mut bodies[own_place]);
                        handle.outbox.append(stamp, bodies).map(|messages| Stepped::Sent { messages, own })
                    }
                    Step::Done(outcome) => state
                        .finish(&handle, job)
                        .map(|()| Stepped::Done(outcome, state.lineage.cell_per_change(&mut *state.cell))),
                }
            });
            let stepped = stepped.await?;
            self.last_step = began.elapsed();
            inbox = match stepped {
                Stepped::Done(outcome, ratio) => {
                    self.cell_per_change = ratio;
                    return Ok((outcome, round));
                }
                Stepped::Sent { messages, own } => self.exchange(stamp, messages, own).await,
            };
            round = round.next();
        }
    }

    /// Posts `messages`, and returns what all peers have sent at `stamp`, with the cell's `own` message in its place.
    pub(crate) async fn exchange(&mut self, stamp: Stamp, messages: Vec<Message>, own: Bytes) -> Vec<Bytes> {
        self.poster.post(messages);
        let peers = &self.handle.receivers;
        let others: Vec<_> = peers.iter().filter(|&&peer| peer != self.id).map(|&peer| Sender::Cell(peer)).collect();
        let mut inbox = self.collector.receive(stamp, &others).await;
        self.stopwatch.lap("peers");
        inbox.insert(peers.partition_point(|&peer| peer < self.id), own);
        inbox
    }
}

impl State {
    fn apply(&mut self, page: &Page) {
        self.prover.is_untouched = false;
        let mut updates = page.records.updates().peekable();
        let mut piece: Vec<Update> = Vec::new();
        while updates.peek().is_some() {
            piece.clear();
            piece.extend(updates.by_ref().take(UPDATES_PER_PIECE));
            match &mut self.undo {
                Some(undo) => self.cell.apply_and_report(&piece, &mut |change| undo.record(change)),
                None => self.cell.apply(&piece),
            }
        }
    }

    fn finish(&mut self, handle: &CopyHandle, job: Job) -> io::Result<()> {
        self.is_within_job = false;
        self.history.commit()?;
        self.undo.as_mut().map_or(Ok(()), |undo| undo.commit(job.batch))?;
        if let Some(CheckpointOrder { horizon, .. }) = job.checkpoint {
            self.history.forget_before(horizon)?;
            self.undo.iter_mut().for_each(|undo| undo.forget_before(horizon));
            handle.outbox.seal();
        }
        if job.batch == handle.graph.since {
            self.prover.inherit();
        }
        self.prover.show(job.batch, handle);
        handle.results.send_replace(Some(self.history.results()));
        Ok(())
    }
}
