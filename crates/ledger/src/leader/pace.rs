//! When to close a batch.
//!
//! An update waits for its batch to close and then for its job. So a batch closes as soon as the cells can start on
//! it, and no sooner: a job that has to queue only keeps later updates out. Slow jobs thus get large batches.
//!
//! A close takes time to reach the cells, and their report to come back, so waiting for the report would leave them idle
//! for both. The next batch therefore closes one job's working time after the last one could start, if no report has
//! come by then. Both times are measured, so the one rule serves a fast network, a slow one and busy cells.

use roundhouse_model::MeasureId;
use roundhouse_protocol::Request;

use crate::limits::CHECKPOINT_EVERY_JOBS;
use crate::track::Track;
use crate::{Closing, DIAGONAL_UPDATES_MAX, Ledger};

/// The least time between two closes, as every job costs each cell a few rounds of messages however small it is.
const CLOSE_PAUSE_MS: u64 = 100;
/// What an operator may set it to. A minute's results must fit their cap, and a second leaves time for a fault.
const CLOSE_PAUSE_MS_MIN: u64 = 20;
const CLOSE_PAUSE_MS_MAX: u64 = 1_000;
/// The least pause while the log cannot be cut and is running out of entries.
const SPARING_PAUSE_MS: u64 = 500;
/// While a straggler is helped, the cells get as long to rest as they worked, but closes are no further apart than this.
const SLACK_PAUSE_MS_MAX: u64 = 1_200;
/// The least time between two closes for a measure that skips batches.
const SKIPPING_PAUSE_MS: u64 = 1_000;

/// What the pace depends on beside the ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// Whether an insert is waiting for room that only checkpoints can free.
    pub wants_room: bool,
    /// The least time between two closes, if the operator has set it.
    pub pause_ms: Option<u64>,
    /// Whether a copy needs the others to rest, if it is to catch up with them.
    pub wants_slack: bool,
    /// Whether a client has asked for the open batch to be closed. It closes no sooner than an update would make it.
    pub is_asked: bool,
}

/// What to do about the open batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Turn {
    /// Close it now.
    Close(Closing),
    /// Ask again at this time, or when the ledger changes.
    WaitUntil(u64),
    /// Ask again when the ledger changes.
    Rest,
}

impl Pace {
    /// What to do at `now_ms`.
    pub fn turn(self, ledger: &Ledger, now_ms: u64) -> Turn {
        if ledger.is_manual || ledger.closing_obstacle().is_some() {
            return Turn::Rest;
        }
        let is_bound = |&measure: &MeasureId| ledger.track(measure).policy.every_batch;
        let wanted = ledger.measures().filter_map(|measure| self.wants_job_ms(ledger, measure)).min();
        let wanted = if self.is_asked { Some(0) } else { wanted };
        let free = ledger
            .measures()
            .filter(is_bound)
            .map(|measure| free_ms(ledger.track(measure), self.spacing_ms(ledger, measure)));
        match wanted.map(|wanted_ms| free.fold(wanted_ms, u64::max)) {
            None | Some(u64::MAX) => Turn::Rest,
            Some(at_ms) if at_ms > now_ms => Turn::WaitUntil(at_ms),
            Some(_) => {
                let is_ready = |&measure: &MeasureId| self.wants_job_ms(ledger, measure).is_some_and(|at| at <= now_ms);
                let joining = ledger.measures().filter(|measure| !is_bound(measure)).filter(is_ready).collect();
                Turn::Close(Closing { joining, frees_room: self.wants_room })
            }
        }
    }

    /// The least time between two closes for `measure`, which takes every batch.
    fn spacing_ms(self, ledger: &Ledger, measure: MeasureId) -> u64 {
        let least_ms = if ledger.is_short_of_entries() { SPARING_PAUSE_MS } else { CLOSE_PAUSE_MS_MIN };
        let pause_ms = self.pause_ms.unwrap_or(CLOSE_PAUSE_MS).clamp(least_ms, CLOSE_PAUSE_MS_MAX);
        let slack_ms = if self.wants_slack { 2 * ledger.track(measure).typical(|timing| timing.busy_ms) } else { 0 };
        pause_ms.max(slack_ms.min(SLACK_PAUSE_MS_MAX))
    }

    /// From when `measure` would like a job, if it has a use for one.
    fn wants_job_ms(self, ledger: &Ledger, measure: MeasureId) -> Option<u64> {
        let track = ledger.track(measure);
        // Slow empty jobs alone call for no checkpoint, or the job that makes one could lead to the next for ever.
        let has_changed = track.wear.first_update.is_some() || track.wear.jobs >= CHECKPOINT_EVERY_JOBS;
        let wants_checkpoint =
            (has_changed && ledger.is_checkpoint_due(measure, 0)) || (self.wants_room && ledger.can_free_room(measure));
        // One job seldom finishes what the last left. So the next need not wait for its result, which on a slow network
        // would leave the cells idle for two hops in seven. That costs one empty job at the end.
        let has_work = track.has_updates || track.is_unfinished || wants_checkpoint;
        if track.policy.every_batch {
            return has_work.then_some(0);
        }
        // A reader may wait for any batch that a receipt named, so in the end every measure publishes the last one.
        let is_behind = track.newest_job().next() < ledger.open_batch();
        let since_ms = if track.has_updates { track.closed_updates_ms } else { track.closed_ms };
        match since_ms {
            _ if ledger.job_obstacle(measure).is_some() => None,
            _ if is_filling(track) => Some(0),
            _ if !track.in_flight.is_empty() || !(has_work || is_behind) => None,
            since_ms => Some(since_ms.map_or(0, |since_ms| since_ms + SKIPPING_PAUSE_MS)),
        }
    }
}

/// From when another job would find the cells of `track` free by the time it reached them.
fn free_ms(track: &Track, pause_ms: u64) -> u64 {
    let paced_ms = track.closed_ms.map_or(0, |closed_ms| closed_ms + pause_ms);
    match (track.in_flight.front(), track.in_flight.len()) {
        _ if is_filling(track) => 0,
        (None, _) => paced_ms,
        (Some(running), 1) if !track.timings.is_empty() => {
            let unhindered_ms = running.closed_ms.max(track.results.newest_ms().saturating_sub(track.travel_ms));
            (unhindered_ms + track.typical(|timing| timing.busy_ms)).max(paced_ms)
        }
        _ => u64::MAX,
    }
}

/// Whether the open batch is about to turn requests away. Only then is a job that has to queue the lesser evil.
fn is_filling(track: &Track) -> bool {
    track.open_updates.iter().any(|&updates| updates >= DIAGONAL_UPDATES_MAX / 8 * 7)
        || track.open_share >= Request::WHOLE_JOB / 8 * 7
}
