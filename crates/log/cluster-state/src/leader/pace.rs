//! When to close a batch.
//!
//! An update waits for its batch to close and then for its job. So a batch closes as soon as the cells can start on
//! it, and no sooner: a job that has to queue only keeps later updates out. Slow jobs thus get large batches.
//!
//! A close takes time to reach the cells, and their report to come back, so waiting for the report would leave them idle
//! for both. The next batch therefore closes one job's working time after the last one could start, if no report has
//! come by then. Both times are measured, so the one rule serves a fast network, a slow one and busy cells.
//!
//! Every job costs each cell a few rounds of messages, however small it is. So between short jobs the cells rest as long as
//! they work. On idle cores that gives fifty results a second, and on busy ones it falls to ten by itself. That cost also grows with the
//! cells, and idle cores do not show it, so a wide grid has no more than twenty-five. If every node has a computer to itself, cells hardly rest.
//!
//! An *urgent* graph, such as a matching, wants a result for every batch that changes it.
//! Where there are several, a batch closes when the first of them is ready, and goes to all that are. The others
//! skip it. So a large graph's long jobs hold up no small one, and a graph without updates has no jobs.
//!
//! A graph with claims cannot skip a batch, as they must be judged before the next one's updates. So a close waits for it a while.
//!
//! Any other graph, such as one of betweenness, rests between long jobs, for as long as its `refresh_ms` allows and nobody is waiting for it.

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_plan::budget::MIB;
use roundhouse_rounds::Outcome;

use super::Roll;
use super::intake::{FOR_CLAIMS, JOB_MS};
use crate::batches::results::READABLE_MS;
use crate::graphs::graph_state::GraphState;
use crate::graphs::layout_state::Wear;
use crate::limits::{CHECKPOINT_EVERY_JOBS, JOBS_IN_FLIGHT_MAX, checkpoint_every_work_ms};
use crate::{Closing, ClusterState, DIAGONAL_UPDATES_MAX};

/// The least time between two closes is this many times a job's, up to the second figure. Longer jobs follow each other at once.
const PAUSE_PER_JOB: u64 = 2;
const CLOSE_PAUSE_MS: u64 = 100;
/// It is also a millisecond for each replica of a cell, up to this. That is about what a job's messages cost each, so they take one core.
const WIDE_PAUSE_MS: u64 = 40;
/// On cores of their own, cells rest only for this part of a job, so that one which was held up can catch up.
const OWN_CORES_WORK_PER_REST: u64 = 8;
/// What it can be, also if an operator sets it. A minute's results must fit their cap, and a second leaves time for a fault.
const CLOSE_PAUSE_MS_MIN: u64 = 20;
const CLOSE_PAUSE_MS_MAX: u64 = 1_000;
/// It is also a millisecond for each busy graph, up to this, so that a few hundred graphs do not fill all cores with tiny jobs.
const CROWDED_PAUSE_MS: u64 = 125;
/// The pause before a job that only polishes a result, unless an operator sets it, and the longest that can be set.
/// A reader of prices waits ten seconds for a job that keeps them, and may need three. See journal/polishing.md.
const POLISH_PAUSE_MS: u64 = 1_000;
const POLISH_PAUSE_MS_MAX: u64 = 3_000;
/// The least pause while the log cannot be cut and is running out of entries.
const SPARING_PAUSE_MS: u64 = 500;
/// While a straggler is helped, the cells get as long to rest as they worked, but closes are no further apart than this.
const SLACK_PAUSE_MS_MAX: u64 = 1_200;
/// A job without updates gives way to a replica that is behind for this many times its own length, but not so soon after an update.
const PAUSE_PER_YIELDING_JOB: u64 = 4;
const PROMPT_MS: u64 = 2_000;
/// A graph that has claims keeps two closes no further apart than this. After that its jobs queue.
const CLAIMS_PAUSE_MS_MAX: u64 = 1_200;
/// The least time between two closes for a measure that skips batches.
const SKIPPING_PAUSE_MS: u64 = 1_000;
/// While a reader waits, it is only as long as so many of its jobs take, down to the second figure.
const JOBS_PER_AWAITED_PAUSE: u64 = 4;
const AWAITED_PAUSE_MS: u64 = 100;
/// If its `refresh_ms` allows, they are as far apart as so many of its jobs take.
const JOBS_PER_REFRESH: u64 = 10;
/// A checkpoint may be held up for as long as a node is down, and results must go on.
const CHECKPOINT_WAIT_MS_MAX: u64 = 15_000;
/// Where a close and its report travel for this long, a checkpoint takes about as long as a job of ten or twenty seconds.
const SLOW_TRAVEL_MS: u64 = 50;
/// After a fault, three jobs that are shorter than this still end within the 90 s in which a cluster must heal.
const THRICE_AFFORDABLE_JOB_MS: u64 = 25_000;
/// A cell of this size or more makes a cheap checkpoint after so much work. See journal/increments.md.
const EARLY_CELL_BYTES_MIN: u64 = 32 << 20;
const EARLY_WORK_MS: u64 = 500;
/// That is unless its changes would add up to over so many times its size in the usual time between two checkpoints.
const EARLY_CHANGE_MAX: u64 = 4;
/// On a few large nodes, a replay holds up results only after two have failed, and then the log may be down too. So while all are up,
/// a graph with two replicas works this long, which is what a start of the whole cluster repeats. See journal/cheap-files.md.
const SHELTERED_WORK_MS: u64 = 10_000;
const SHELTERING_NODES_MAX: usize = 7;
/// Such cells also make one once the log since the last is this part of their memory. In a bulk load the log's nodes and the
/// relays would otherwise keep several times the graph. See journal/small-disks.md.
const STATE_PER_LOG: u64 = 16;
/// The same if it would be whole, as the first after a move is. A load adds to the cells about as fast as to the log.
const STATE_PER_LOG_IF_WHOLE: u64 = 4;
/// A small cell's whole checkpoint is cheap after this many jobs, and a second of work for each mebibyte. See journal/stalls.md.
const EARLY_JOBS_MIN: u32 = 64;
/// Or after this much work, if all the graph's cells together then write no faster than so. They may share one disk.
const MODEST_WORK_MS: u64 = 3_000;
const MODEST_BYTES_PER_MS: u64 = 64 << 10;
/// A measure counts as busy for this long after a close.
const BUSY_FOR_MS: u64 = 3_000;
/// The calendar may jump, so a distant deadline is looked at again after this long.
const CLOCK_LOOK_MS: u64 = 400;
/// From this format on, a result says which claims run out.
const DEADLINES_ARE_SHOWN: FormatVersion = FormatVersion(18);

/// What the pace depends on beside the cluster state.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace<'a> {
    /// Whether an insert is waiting for room that only checkpoints can free.
    pub wants_room: bool,
    /// Whether a write has lately been held up, which any result might have prevented.
    pub has_held_writes: bool,
    /// The least time between two closes, if the operator has set it.
    pub pause_ms: Option<u64>,
    /// The same before a job that only polishes a result.
    pub polish_pause_ms: Option<u64>,
    /// Whether that also goes for the first few jobs after an update.
    pub polishes_at_once: bool,
    /// Whether each of several nodes has a computer to itself. A resting cell then leaves its core to nobody.
    pub has_own_cores: bool,
    /// Whether a copy needs the others to rest, if it is to catch up with them.
    pub wants_slack: bool,
    /// Whether a client has asked for the open batch to be closed. It closes no sooner than an update would make it.
    pub is_asked: bool,
    /// What the leader has heard of the cells.
    pub roll: Option<&'a Roll>,
    /// What a close would have as its [`Timestamp::wall_ms`](crate::Timestamp::wall_ms).
    pub wall_ms: Option<u64>,
}

/// What to do about the open batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Close it now.
    Close(Closing),
    /// Ask again at this time, or when the cluster state changes.
    WaitUntil(u64),
    /// Ask again when the cluster state changes.
    Rest,
}

impl Pace<'_> {
    /// What to do at `now_ms`.
    pub fn turn(self, cluster_state: &ClusterState, now_ms: u64) -> Turn {
        if cluster_state.is_manual || cluster_state.closing_obstacle().is_some() {
            return Turn::Rest;
        }
        let (bound, pause_ms) = (cluster_state.bound(), self.pause_ms(cluster_state));
        // A client's close is for every urgent graph, so it waits for them all.
        let is_asked = |measure| {
            self.is_asked && cluster_state.is_urgent(measure) && !cluster_state.layout_state(measure).is_halted
        };
        let awaits =
            |&measure: &LayoutId| bound.contains(&measure) || (is_asked(measure) && !cluster_state.is_dropped(measure));
        let reached = |id| match cluster_state.graph(id) {
            graph if bound.contains(&id) && graph.closed_ms.is_some() => cluster_state.newest_job(id),
            graph => graph.touched,
        };
        let awaited = cluster_state.graphs().map(reached).max().unwrap_or_default();
        let wants = cluster_state.graphs().filter_map(|id| {
            let for_expiry = self.expiry_ms(cluster_state, id, pause_ms, now_ms);
            Some((id, self.wants_job_ms(cluster_state, id, pause_ms, awaited).into_iter().chain(for_expiry).min()?))
        });
        let wants = Vec::from_iter(wants);
        let free =
            cluster_state.measures().filter(awaits).map(|measure| self.free_ms(cluster_state, measure, pause_ms));
        // Graphs that are ready at about the same time share a close, and from then on keep in step.
        let last_close_ms =
            cluster_state.states.graphs.values().filter_map(|graph| graph.closed_ms).max().filter(|_| bound.is_empty());
        let paced_ms = last_close_ms.map(|closed_ms| {
            self.claims_free_ms(cluster_state, pause_ms)
                .min(closed_ms + CLAIMS_PAUSE_MS_MAX)
                .max(closed_ms + pause_ms / 2)
        });
        let wanted_ms = wants.iter().map(|&(_, at_ms)| at_ms).chain(self.is_asked.then_some(0)).min();
        match wanted_ms.map(|wanted_ms| free.chain(paced_ms).chain(paid_ms(cluster_state)).fold(wanted_ms, u64::max)) {
            None | Some(u64::MAX) => Turn::Rest,
            Some(at_ms) if at_ms > now_ms => Turn::WaitUntil(at_ms),
            Some(_) => {
                let ready = wants.into_iter().filter(|(measure, at_ms)| !bound.contains(measure) && *at_ms <= now_ms);
                let joining = Vec::from_iter(ready.map(|(measure, _)| measure));
                let early = bound.iter().chain(&joining).filter(|&&id| self.checkpoints_early(cluster_state, id));
                let early = Vec::from_iter(early.copied());
                let unworn =
                    bound.iter().chain(&joining).filter(|&&id| self.puts_checkpoint_off(cluster_state, id, pause_ms));
                let saving = unworn.copied().filter(|measure| !early.contains(measure)).collect();
                let closing = Closing { joining, frees_room: self.wants_room, saving, early, ..Closing::default() };
                Turn::Close(cluster_state.ration_checkpoints(closing))
            }
        }
    }

    /// The least time between two jobs of an urgent measure. It is longer if so many are busy that their results would
    /// not all fit.
    fn pause_ms(self, cluster_state: &ClusterState) -> u64 {
        let least_ms = if cluster_state.is_short_of_entries() { SPARING_PAUSE_MS } else { CLOSE_PAUSE_MS_MIN };
        let is_busy =
            |graph: &GraphState| graph.closed_ms.is_some_and(|at_ms| cluster_state.now_ms < at_ms + BUSY_FOR_MS);
        let busy_count = cluster_state.states.graphs.values().filter(|graph| is_busy(graph)).count() as u64;
        let sharing_ms = busy_count * READABLE_MS / (cluster_state.all_results_max() as u64 / 8 * 7);
        self.pause_ms
            .unwrap_or(0)
            .clamp(least_ms, CLOSE_PAUSE_MS_MAX)
            .max(sharing_ms)
            .max(busy_count.min(CROWDED_PAUSE_MS))
    }

    /// From when another job would find the cells of the urgent `measure` free by the time it reached them.
    fn free_ms(self, cluster_state: &ClusterState, measure: LayoutId, pause_ms: u64) -> u64 {
        let graph = cluster_state.graph(measure);
        let for_trailing = self.roll.and_then(|roll| roll.stragglers.rests_percent.get(&measure).copied());
        let rest_percent = if self.wants_slack { Some(100) } else { for_trailing };
        let slack_ms = rest_percent.map_or(0, |percent| graph.typical(|timing| timing.busy_ms) * (100 + percent) / 100);
        free_ms(
            cluster_state,
            measure,
            self.own_pause_ms(cluster_state, measure, pause_ms).max(slack_ms.min(SLACK_PAUSE_MS_MAX)),
        )
    }

    /// The least time between two jobs of `measure`, if that of any graph is `pause_ms`.
    fn own_pause_ms(self, cluster_state: &ClusterState, measure: LayoutId, pause_ms: u64) -> u64 {
        let (graph, layout_state) = (cluster_state.graph(measure), cluster_state.layout_state(measure));
        let busy_ms = graph.typical(|timing| timing.busy_ms);
        let replica_count = (layout_state.policy.grid.cell_count() * layout_state.policy.copies) as u64;
        let earned_ms = match self.has_own_cores {
            _ if self.pause_ms.is_some() => 0,
            true => busy_ms + busy_ms / OWN_CORES_WORK_PER_REST,
            false => (PAUSE_PER_JOB * busy_ms).max(replica_count.min(WIDE_PAUSE_MS)),
        };
        let sparing_ms = if cluster_state.is_short_of_jobs(measure) { SPARING_PAUSE_MS } else { 0 };
        pause_ms.max(earned_ms.min(CLOSE_PAUSE_MS)).max(sparing_ms)
    }

    /// Whether a checkpoint is due only because the jobs of `measure` are so many. It would hold up results, and a replay of
    /// many small jobs takes hardly longer than one of a few large ones.
    fn puts_checkpoint_off(self, cluster_state: &ClusterState, measure: LayoutId, pause_ms: u64) -> bool {
        let (graph, layout_state) = (cluster_state.graph(measure), cluster_state.layout_state(measure));
        let (Wear { jobs, work_ms, .. }, pause_ms) =
            (layout_state.wear, self.own_pause_ms(cluster_state, measure, pause_ms));
        let excess = u64::from(jobs) * CLOSE_PAUSE_MS.saturating_sub(pause_ms) / CLOSE_PAUSE_MS;
        let work_ms = work_ms.saturating_sub(excess * graph.travel_ms);
        let (wear, expected_ms) =
            (Wear { jobs: jobs - excess as u32, work_ms, ..layout_state.wear }, graph.typical(|it| it.ran_ms));
        layout_state.policy.every_batch
            && (graph.has_updates || graph.is_unfinished)
            && !self.wants_room
            && cluster_state.is_checkpoint_due(measure, expected_ms)
            && !cluster_state.is_checkpoint_due_after(wear, measure, expected_ms)
    }

    /// Whether the next job of `measure` should end in a checkpoint just to keep a replay short.
    ///
    /// That is for small cells with replicas, whose checkpoints are otherwise rare, and
    /// for large ones that change slowly enough. A replica that is
    /// catching up must start again whenever a checkpoint overtakes it, so it is left the time, unless it is far behind.
    fn checkpoints_early(self, cluster_state: &ClusterState, measure: LayoutId) -> bool {
        let layout_state = cluster_state.layout_state(measure);
        let (Wear { work_ms, cell_per_change, .. }, cell_bytes) =
            (layout_state.wear, layout_state.needs.settled_bytes());
        let has_changed_little = cell_bytes >= EARLY_CELL_BYTES_MIN
            && EARLY_CHANGE_MAX * work_ms * u64::from(cell_per_change)
                >= checkpoint_every_work_ms(cell_bytes, layout_state.policy);
        let is_modest = work_ms >= MODEST_WORK_MS && layout_state.state_bytes() <= work_ms * MODEST_BYTES_PER_MS;
        let is_small = layout_state.policy.copies > 1
            && layout_state.wear.jobs >= EARLY_JOBS_MIN
            && (cell_bytes <= work_ms * MIB / 1_000 || (is_modest && cell_bytes < EARLY_CELL_BYTES_MIN));
        let log_bytes =
            cluster_state.graph(measure).saved.log_bytes.saturating_sub(layout_state.last_checkpoint.log_bytes);
        let has_logged_much = cell_bytes >= EARLY_CELL_BYTES_MIN
            && layout_state.policy.every_batch
            && if cell_per_change > 0 { STATE_PER_LOG } else { STATE_PER_LOG_IF_WHOLE } * log_bytes
                >= layout_state.state_bytes();
        let work_ms_min = if self.is_sheltered(cluster_state, measure) { SHELTERED_WORK_MS } else { EARLY_WORK_MS };
        let is_wanted = match self.roll.map(|roll| &roll.stragglers).filter(|it| it.is_catching_up(measure)) {
            Some(stragglers) => stragglers.wants_leap(measure, cell_bytes, work_ms),
            None => has_logged_much || (work_ms >= work_ms_min && (has_changed_little || is_small)),
        };
        is_wanted && cluster_state.pending(measure).is_none()
    }

    /// Whether no replay of `measure` will be waited for, unless two of a few nodes fail.
    fn is_sheltered(self, cluster_state: &ClusterState, measure: LayoutId) -> bool {
        let nodes = &cluster_state.placement().nodes;
        let is_up =
            |node| self.roll.and_then(|roll| roll.heard(node)).is_some_and(|it| it.is_live(cluster_state.now_ms));
        cluster_state.layout_state(measure).policy.copies > 1
            && nodes.len() <= SHELTERING_NODES_MAX
            && nodes.iter().all(|node| is_up(node.id))
    }

    /// From when the graphs that would join a close for the sake of their claims are ready for it, unless they are far behind.
    fn claims_free_ms(self, cluster_state: &ClusterState, pause_ms: u64) -> u64 {
        let joining = cluster_state
            .graphs()
            .filter(|&id| cluster_state.graph(id).has_claims() && cluster_state.job_obstacle(id).is_none());
        joining.map(|measure| self.free_ms(cluster_state, measure, pause_ms)).max().unwrap_or(0)
    }

    /// The least time between two jobs without updates, while a replica is behind. Such jobs leave no idle time in which it could gain.
    fn yielding_ms(self, cluster_state: &ClusterState, measure: LayoutId) -> u64 {
        let graph = cluster_state.graph(measure);
        let is_quiet = graph.closed_ms > graph.closed_updates_ms.map(|closed_ms| closed_ms + PROMPT_MS);
        let is_waited_for = self.roll.is_some_and(|roll| roll.stragglers.is_behind(measure));
        let pause_ms = PAUSE_PER_YIELDING_JOB * graph.typical(|timing| timing.busy_ms);
        if is_quiet && is_waited_for { pause_ms.min(POLISH_PAUSE_MS_MAX) } else { 0 }
    }

    /// Whether a reader is waiting for a batch that `measure` has no job for yet.
    fn is_awaited(self, cluster_state: &ClusterState, measure: LayoutId) -> bool {
        self.roll.and_then(|roll| roll.awaited.get(&measure)) > Some(&cluster_state.newest_job(measure))
    }

    /// The least time between two closes for `measure`, which skips batches.
    fn skipping_pause_ms(self, cluster_state: &ClusterState, measure: LayoutId) -> u64 {
        let earned_ms = JOBS_PER_AWAITED_PAUSE * cluster_state.graph(measure).typical(|timing| timing.busy_ms);
        match self.is_awaited(cluster_state, measure) {
            true => earned_ms.clamp(AWAITED_PAUSE_MS, SKIPPING_PAUSE_MS),
            false => SKIPPING_PAUSE_MS,
        }
    }

    /// How long after its last close `measure` may put the next off, to save work.
    fn rest_ms(self, cluster_state: &ClusterState, measure: LayoutId) -> u64 {
        let (graph, layout_state) = (cluster_state.graph(measure), cluster_state.layout_state(measure));
        let is_awaited = self.is_awaited(cluster_state, measure);
        if layout_state.policy.every_batch || is_awaited || self.is_asked || self.has_held_writes {
            return 0;
        }
        let refresh_ms = cluster_state.placement().measures[&measure].graph.definition.refresh_ms;
        refresh_ms.min(JOBS_PER_REFRESH * graph.typical(|timing| timing.busy_ms))
    }

    /// From when `measure` would like a job because something runs out, as it seems at `now_ms`.
    fn expiry_ms(self, cluster_state: &ClusterState, measure: LayoutId, pause_ms: u64, now_ms: u64) -> Option<u64> {
        let (graph, layout_state) = (cluster_state.graph(measure), cluster_state.layout_state(measure));
        let deadline_ms =
            layout_state.unmet_deadline_ms(graph).filter(|_| cluster_state.job_obstacle(measure).is_none())?;
        let left_ms = deadline_ms.saturating_sub(cluster_state.time_at(now_ms, self.wall_ms));
        Some((now_ms + left_ms.min(CLOCK_LOOK_MS)).max(self.free_ms(cluster_state, measure, pause_ms)))
    }

    /// From when `measure` would like a job, if it has a use for one. Some reader may be waiting for the batch `awaited`.
    fn wants_job_ms(
        self,
        cluster_state: &ClusterState,
        measure: LayoutId,
        pause_ms: u64,
        awaited: Batch,
    ) -> Option<u64> {
        let (graph, layout_state) = (cluster_state.graph(measure), cluster_state.layout_state(measure));
        // Slow empty jobs alone call for no checkpoint, or the job that makes one could lead to the next for ever.
        let has_changed = layout_state.wear.first_update.is_some()
            || layout_state.wear.jobs >= CHECKPOINT_EVERY_JOBS
            || layout_state.has_much_to_forget(graph);
        let is_resting = self.roll.is_some_and(|it| it.disks.misfits.is_resting(measure));
        let wants_checkpoint = (has_changed && !is_resting && cluster_state.is_checkpoint_due(measure, 0))
            || (self.wants_room && !is_resting && cluster_state.can_free_room(measure))
            || (self.roll.is_some_and(|it| it.disks.wants_checkpoint(measure))
                && cluster_state.pending(measure).is_none());
        // One job seldom finishes what the last left. So the next need not wait for its result, which on a slow network
        // would leave the cells idle for two hops in seven. That costs one empty job at the end.
        let is_asked = self.is_asked && layout_state.policy.every_batch;
        // After a forced recovery, clients may have seen later batches than any of the old generation that is left.
        let is_outdated = cluster_state.is_outdated(measure) || hides_deadlines(cluster_state, measure);
        let has_other_work = graph.has_updates || wants_checkpoint || is_asked || is_outdated;
        let has_work = has_other_work || graph.is_unfinished;
        // A client of the first two graphs may wait, in either, for a batch that any receipt named.
        let is_behind = cluster_state.newest_job(measure) < awaited
            && cluster_state.placement().measures[&measure].graph.created == Batch(0);
        // A request that only moves a source has a receipt too, and a reader may wait for its batch.
        let is_behind = is_behind || graph.sources.has_moved_after(cluster_state.newest_job(measure));
        // Jobs that polish also give back the room of what was deleted.
        let is_needed = self.has_held_writes || (is_behind && self.is_awaited(cluster_state, measure));
        // A checkpoint that is due but put off stays due for hundreds of jobs.
        let is_unhurried = || {
            !(graph.has_updates || is_asked || is_outdated)
                && self.puts_checkpoint_off(cluster_state, measure, pause_ms)
        };
        let pause_ms = match graph.unfinished_pause_ms {
            set_ms if has_other_work && !(set_ms >= Outcome::EARLY_POLISH_PAUSE && is_unhurried()) => 0,
            Outcome::EARLY_POLISH_PAUSE if !self.polishes_at_once => 0,
            Outcome::EARLY_POLISH_PAUSE.. if is_needed => 0,
            Outcome::EARLY_POLISH_PAUSE.. => self.polish_pause_ms.unwrap_or(POLISH_PAUSE_MS).min(POLISH_PAUSE_MS_MAX),
            unfinished_ms => unfinished_ms.into(),
        }
        .max(pause_ms)
        .max(if has_other_work || is_needed { 0 } else { self.yielding_ms(cluster_state, measure) });
        let since_ms = if graph.has_updates { graph.closed_updates_ms } else { graph.closed_ms };
        match since_ms {
            _ if cluster_state.job_obstacle(measure).is_some() => None,
            _ if closes_early(cluster_state, measure) => Some(0),
            _ if layout_state.policy.every_batch && has_work => Some(self.free_ms(cluster_state, measure, pause_ms)),
            _ if !layout_state.in_flight.is_empty() || !(has_work || is_behind) => None,
            since_ms => {
                let is_pressing = graph.is_unfinished || wants_checkpoint || is_outdated;
                let rest_ms = if is_pressing { 0 } else { self.rest_ms(cluster_state, measure) };
                let least_ms = self.skipping_pause_ms(cluster_state, measure);
                let paced_ms = since_ms.map_or(0, |since_ms| since_ms + least_ms.max(pause_ms).max(rest_ms));
                Some(
                    paced_ms.max(
                        cluster_state
                            .pending(measure)
                            .map_or(0, |_| checkpoint_awaited_ms(cluster_state, measure, self.roll)),
                    ),
                )
            }
        }
    }
}

impl Roll {
    /// Notes the batches that a gateway's readers are waiting for, and says whether any has yet to get its job.
    pub fn hear_readers(&mut self, cluster_state: &ClusterState, awaited: &[(LayoutId, Batch)]) -> bool {
        let mut is_news = false;
        for &(measure, batch) in
            awaited.iter().filter(|&&(id, batch)| cluster_state.has(id) && batch > cluster_state.newest_job(id))
        {
            self.awaited.retain(|&known, _| cluster_state.has(known));
            self.awaited.insert(measure, batch.min(cluster_state.open_batch));
            is_news = true;
        }
        is_news
    }
}

/// Whether `measure` may have offers, and needs a job since the upgrade to tell them from bookings.
fn hides_deadlines(cluster_state: &ClusterState, measure: LayoutId) -> bool {
    cluster_state.graph(measure).has_deadlines()
        && cluster_state.format() >= DEADLINES_ARE_SHOWN
        && cluster_state.placement().format_at(cluster_state.newest_job(measure)) < DEADLINES_ARE_SHOWN
}

/// Until when the last close has used up the results that may be published, once half of their cap is taken.
///
/// At the cap nothing closes until the oldest have expired. A pause for each graph cannot prevent that by itself, as it may be
/// longer than a graph counts as busy. Beside a minute's results, each graph has an older one, and one of the newest close.
fn paid_ms(cluster_state: &ClusterState) -> Option<u64> {
    let (closes, count_max) =
        (|| cluster_state.states.graphs.values().filter_map(|graph| graph.closed_ms), cluster_state.all_results_max());
    let last_ms = closes().max().filter(|_| cluster_state.result_counts().sum::<usize>() >= count_max / 2)?;
    let job_count = closes().filter(|&closed_ms| closed_ms == last_ms).count() as u64;
    Some(last_ms + job_count * READABLE_MS / (count_max - 2 * cluster_state.graphs().count()) as u64)
}

/// From when another job would find the cells of `measure` free by the time it reached them.
fn free_ms(cluster_state: &ClusterState, measure: LayoutId, pause_ms: u64) -> u64 {
    let (graph, layout_state) = (cluster_state.graph(measure), cluster_state.layout_state(measure));
    let paced_ms = graph.closed_ms.map_or(0, |closed_ms| closed_ms + pause_ms);
    match (layout_state.in_flight.front(), layout_state.in_flight.len()) {
        _ if closes_early(cluster_state, measure) => 0,
        (None, _) => paced_ms,
        (Some(running), 1) if !graph.timings.is_empty() => {
            let unhindered_ms = running.closed_ms.max(graph.results.newest_ms().saturating_sub(graph.travel_ms));
            (unhindered_ms + graph.typical(|timing| timing.busy_ms)).max(paced_ms)
        }
        _ => u64::MAX,
    }
}

/// Until when the next job of `measure` waits for the checkpoint of the last one.
///
/// A job gets no checkpoint while another is pending. Were long jobs run back to back, only every second one would have
/// one, and a cell that is lost would have to do two again. Nodes that fail faster than that would hold up every round.
///
/// If the last job had to be done again, the wait counts from `redone_ms`, as the next could not have begun before. It
/// still ends when updates become overdue, in case that replay never does.
///
/// On a slow network the wait would halve the number of results. So there it is only for very long jobs, and soon after a node's restart.
fn checkpoint_awaited_ms(cluster_state: &ClusterState, measure: LayoutId, roll: Option<&Roll>) -> u64 {
    let redone_ms = roll.map_or(0, |roll| roll.redone_ms(measure));
    let (graph, layout_state) = (cluster_state.graph(measure), cluster_state.layout_state(measure));
    let (ran_ms, published_ms) = (graph.typical(|timing| timing.ran_ms), graph.results.newest_ms());
    let ended_ms = redone_ms.clamp(published_ms, published_ms + layout_state.policy.overdue_ms);
    let is_long = ran_ms >= checkpoint_every_work_ms(layout_state.needs.settled_bytes(), layout_state.policy);
    let restarted_ms =
        || cluster_state.placement().nodes.iter().filter_map(|it| roll?.heard(it.id)?.restarted_ms[1]).max();
    let is_calm = || restarted_ms().is_none_or(|at_ms| at_ms + 3 * ran_ms < published_ms);
    let is_too_dear = graph.travel_ms >= SLOW_TRAVEL_MS && ran_ms < THRICE_AFFORDABLE_JOB_MS && is_calm();
    // The wait can save only a job's work, and not the time for which its nodes were down.
    if is_long && !is_too_dear {
        ended_ms + graph.typical(|timing| timing.busy_ms).min(CHECKPOINT_WAIT_MS_MAX)
    } else {
        0
    }
}

/// Whether `measure` should get a job that has to queue, as that is better than to turn requests away.
///
/// An urgent graph keeps its last place for claims, and queues no more work than they should wait for.
fn closes_early(cluster_state: &ClusterState, measure: LayoutId) -> bool {
    let (graph, layout_state) = (cluster_state.graph(measure), cluster_state.layout_state(measure));
    let count = layout_state.in_flight.len();
    let is_short =
        || count + 1 < JOBS_IN_FLIGHT_MAX && count as u64 * graph.typical(|it| it.busy_ms) < JOB_MS[FOR_CLAIMS];
    is_filling(graph) && (!layout_state.policy.every_batch || is_short())
}

/// Whether the open batch is about to turn requests away.
///
/// Claims do not count. A job can judge only so many, and takes no less time for having fewer updates, so closing early would
/// judge no more of them and make every update wait behind the queue.
pub(crate) fn is_filling(graph: &GraphState) -> bool {
    graph.open_updates.iter().any(|&updates| updates >= DIAGONAL_UPDATES_MAX / 8 * 7)
}
