//! The time of each batch.
//!
//! It is the calendar time of the entry that ends the batch, as a majority of the log's nodes had it. It must never fall, though
//! their clocks may be set back. It then stays ahead of them, and runs at 31/32 of their pace until they have caught up. So a
//! duration is never stretched by more than that, and downtime counts either way. While nothing is to run out it stands still instead,
//! which is the quickest way back. But it first waits out the setback's hold: if that is undone, the time leaps over all that it has stood
//! still for, and so ends the offers that were made meanwhile.

use std::collections::VecDeque;

use roundhouse_model::{Batch, FormatVersion, Since};
use roundhouse_protocol::{BatchEnd, BatchTime, HeldStep, LogIndex};
use serde::{Deserialize, Serialize};

use crate::batches::results::READABLE_MS;
use crate::batches::setback::Setback;
use crate::graphs::graph_state::GraphState;
use crate::{ClusterState, Timestamp};

/// From this format on, neither a drop nor a usage probe gives a batch a second time, or tells its time twice.
pub(crate) const ONE_TIME_PER_BATCH: FormatVersion = FormatVersion(16);
/// From this format on, a time that is ahead stands still while nothing is to run out.
const RESTS_WHILE_AHEAD: FormatVersion = FormatVersion(17);
/// Readings fall by less than this from the delays of a network, or from a leader whose clock runs fast. The time then only stands still.
const JITTER_MS: u64 = 950;
/// A time that is ahead loses a millisecond in so many.
const SLEW: u64 = 32;
/// The most batches whose times are kept. The pace of closes allows under half as many in a minute.
const CLOSED_MAX: usize = 16_384;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    latest: Reading,
    /// The time of the open batch, if cells have needed it before its end.
    open_ms: Option<u64>,
    /// The last minute's batches, and always the last one.
    closed: VecDeque<Closed>,
    /// The last batch that a backup may be of, and the entry that has ended it.
    #[serde(with = "Since::<16>")]
    pub noted_end: Option<(Batch, LogIndex)>,
    #[serde(with = "Since::<17>")]
    pub(super) setback: Setback,
    /// When the holds of all setbacks have ended, by the cluster state's own clock.
    #[serde(with = "Since::<17>")]
    rests_from_ms: u64,
}

/// The time at one entry, and what its stamp said. All are 0 until some stamp has had a calendar time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Reading {
    time_ms: u64,
    wall_ms: u64,
    at_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Closed {
    batch: Batch,
    time_ms: u64,
    /// By the cluster state's own clock, which does not jump.
    at_ms: u64,
    /// The entry that has ended it.
    #[serde(with = "Since::<17>")]
    index: LogIndex,
}

impl Reading {
    fn next(self, at_ms: u64, wall_ms: Option<u64>) -> Self {
        let Self { time_ms, wall_ms: last_wall_ms, .. } = self;
        let counted_ms = at_ms.saturating_sub(self.at_ms);
        match wall_ms {
            None if time_ms == 0 => self,
            None => Self { time_ms: time_ms + counted_ms, wall_ms: last_wall_ms + counted_ms, at_ms },
            Some(wall_ms) if wall_ms + JITTER_MS >= time_ms => Self { time_ms: time_ms.max(wall_ms), wall_ms, at_ms },
            // The clocks have just been set back, and say nothing of how much time has passed.
            Some(wall_ms) if wall_ms + JITTER_MS < last_wall_ms => {
                Self { time_ms: time_ms + counted_ms, wall_ms, at_ms }
            }
            Some(wall_ms) => {
                let wall_ms = wall_ms.max(last_wall_ms);
                let slowed = |ms: u64| ms - ms / SLEW;
                Self { time_ms: time_ms + slowed(wall_ms) - slowed(last_wall_ms), wall_ms, at_ms }
            }
        }
    }
}

impl Clock {
    /// From when on the time may stand still, after an entry with these readings.
    fn rests_from_ms(&self, at_ms: u64, wall_ms: u64) -> u64 {
        if wall_ms + JITTER_MS >= self.latest.wall_ms {
            return self.rests_from_ms;
        }
        let setback_ms = self.latest.wall_ms + at_ms.saturating_sub(self.latest.at_ms) - wall_ms;
        self.rests_from_ms.max(at_ms + HeldStep::hold_ms(setback_ms))
    }

    /// The time of the open batch, if that were fixed now.
    pub fn open_ms(&self) -> u64 {
        self.open_ms.unwrap_or(self.latest.time_ms)
    }

    /// Fixes it.
    pub fn fix_open(&mut self) -> u64 {
        *self.open_ms.insert(self.open_ms())
    }

    /// The time of the last batch that has ended.
    pub fn closed_ms(&self) -> u64 {
        self.closed.back().map_or(0, |closed| closed.time_ms)
    }

    /// The least time that the open batch can get, if the calendars show `wall_ms`.
    pub fn open_ms_by(&self, wall_ms: Option<u64>) -> u64 {
        self.open_ms.unwrap_or(self.latest.time_ms.max(wall_ms.unwrap_or(0)))
    }

    /// The batches that have ended after `batch`, unless some are forgotten. Without one, it is only the last.
    pub fn ends_after(&self, batch: Option<Batch>) -> Option<impl Iterator<Item = BatchEnd>> {
        let start = batch.map_or(self.closed.len().checked_sub(1), |batch| {
            let start = self.closed.partition_point(|closed| closed.batch <= batch);
            (start > 0 || self.closed.front()?.batch == batch.next()).then_some(start)
        })?;
        Some(self.closed.range(start..).map(|&Closed { batch, time_ms, index, .. }| BatchEnd { batch, time_ms, index }))
    }

    /// Notes that `batch` ends at `now_ms`, in the entry `index`, and returns its time.
    pub fn close(&mut self, batch: Batch, now_ms: u64, index: LogIndex) -> u64 {
        let is_old = |closed: &Closed| closed.at_ms + READABLE_MS <= now_ms;
        self.closed.drain(..self.closed.partition_point(is_old).max(usize::from(self.closed.len() == CLOSED_MAX)));
        roundhouse_protocol::trim_results(&mut self.closed);
        let time_ms = self.open_ms.take().unwrap_or(self.latest.time_ms);
        self.closed.push_back(Closed { batch, time_ms, at_ms: now_ms, index });
        time_ms
    }

    pub fn batches_mut(&mut self) -> impl Iterator<Item = &mut Batch> {
        self.closed.iter_mut().map(|closed| &mut closed.batch)
    }
}

impl ClusterState {
    /// Moves the batches' time on to that of the entry with `stamp`.
    pub(crate) fn read_clock(&mut self, stamp: Timestamp) {
        if self.format() == FormatVersion::FIRST {
            return;
        }
        if let Some(wall_ms) = stamp.wall_ms.filter(|_| self.format() >= FormatVersion(17)) {
            self.clock.setback.note(self.now_ms, wall_ms);
            self.clock.rests_from_ms = self.clock.rests_from_ms(self.now_ms, wall_ms);
        }
        let is_first = self.clock.latest.time_ms == 0;
        self.clock.latest = self.reading_at(self.now_ms, stamp.wall_ms);
        let time_ms = self.clock.latest.time_ms;
        // Batch 0 gets this time, and so do those that release 0.1.0 has closed.
        if is_first && time_ms > 0 {
            if self.clock.closed.is_empty() {
                self.clock.close(Batch(self.open_batch.0 - 1), self.now_ms, LogIndex(0));
            }
            self.clock.closed.iter_mut().for_each(|closed| closed.time_ms = time_ms);
            self.states.graphs.values_mut().for_each(|graph| graph.results.date_all(time_ms));
            self.states.layouts.values_mut().flat_map(|it| &mut it.in_flight).for_each(|job| job.time_ms = time_ms);
        }
    }

    /// The time that an entry with these readings would have.
    pub fn time_at(&self, at_ms: u64, wall_ms: Option<u64>) -> u64 {
        self.reading_at(at_ms, wall_ms).time_ms
    }

    fn reading_at(&self, at_ms: u64, wall_ms: Option<u64>) -> Reading {
        let (latest, next) = (self.clock.latest, self.clock.latest.next(at_ms, wall_ms));
        let rests = self.format() >= RESTS_WHILE_AHEAD
            && wall_ms.is_some_and(|it| self.is_ahead_of(it) && self.clock.rests_from_ms(at_ms, it) <= at_ms)
            && !self.has_running_deadlines();
        Reading { time_ms: if rests { latest.time_ms } else { next.time_ms }, ..next }
    }

    /// Whether anything may be running out. What the open batch brings has not begun to, unless that has its time.
    fn has_running_deadlines(&self) -> bool {
        let has_jobs = self.states.layouts.values().any(|layout_state| !layout_state.in_flight.is_empty());
        let may_have_begun = |graph: &GraphState| graph.deadline_ms.is_some() || graph.last_timed < self.open_batch;
        let mut timed = self.states.graphs.values().filter(|graph| graph.has_deadlines());
        timed.any(|graph| has_jobs || self.clock.open_ms.is_some() || may_have_begun(graph))
    }

    /// Whether the batches' time is ahead of `wall_ms` by more than delays explain.
    pub fn is_ahead_of(&self, wall_ms: u64) -> bool {
        wall_ms + JITTER_MS < self.clock.latest.time_ms
    }

    /// Whether any entry has had a calendar time.
    pub fn knows_time(&self) -> bool {
        self.clock.latest.time_ms > 0
    }

    /// The time of `batch`, if it is of the last minute or has a readable result.
    pub fn batch_time(&self, batch: Batch) -> BatchTime {
        let closed = self.clock.closed.iter().rfind(|closed| closed.batch == batch).map(|closed| closed.time_ms);
        // The last job of a dropped graph may have run before its batch ended.
        let mut graphs = self.states.graphs.iter().filter(|&(&measure, _)| !self.is_dropped(measure));
        match closed.or_else(|| graphs.find_map(|(_, graph)| Some(graph.results.get(batch)?.time_ms))) {
            _ if batch >= self.open_batch => BatchTime::Unclosed,
            Some(time_ms) => BatchTime::Known(time_ms),
            None => BatchTime::Forgotten,
        }
    }

    /// The entry that has ended `batch`, if that is the last one that a backup may be of.
    pub fn end_of_batch(&self, batch: Batch) -> Option<LogIndex> {
        self.clock.noted_end.filter(|&(noted, _)| noted == batch).map(|(_, end)| end)
    }

    /// Whether some graph has updates that are in no job yet.
    pub fn has_unclosed_updates(&self) -> bool {
        self.graphs().any(|measure| self.graph(measure).has_updates)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    /// The time after readings of both clocks.
    fn time_after(readings: impl IntoIterator<Item = (u64, Option<u64>)>) -> u64 {
        let step = |last: Reading, (at_ms, wall_ms)| {
            let next = last.next(at_ms, wall_ms);
            assert!(next.time_ms >= last.time_ms);
            next
        };
        readings.into_iter().fold(Reading::default(), step).time_ms
    }

    #[test]
    fn the_batches_time_follows_the_calendar_through_downtime_and_whatever_the_leader_counts() {
        assert_eq!(time_after([(5, None), (9, Some(HOUR_MS))]), HOUR_MS);
        assert_eq!(time_after([(0, Some(HOUR_MS)), (1, Some(9 * HOUR_MS))]), 9 * HOUR_MS);
        assert_eq!(time_after([(0, Some(HOUR_MS)), (9_000, Some(HOUR_MS + 70))]), HOUR_MS + 70);
        assert_eq!(time_after([(0, Some(HOUR_MS)), (30, Some(HOUR_MS - 20)), (50, None)]), HOUR_MS + 20);
    }

    #[test]
    fn once_it_is_ahead_it_keeps_about_the_true_pace_until_the_clocks_have_caught_up() {
        let set_back = |seconds: u64| {
            let ticks = (1..=seconds * 100).map(|tick| (10 * tick, Some(HOUR_MS + 10 * tick)));
            time_after([(0, Some(HOUR_MS + 5_000))].into_iter().chain(ticks)) - HOUR_MS - 1_000 * seconds
        };
        assert!((4_670..4_700).contains(&set_back(10)), "{}", set_back(10));
        assert_eq!(set_back(160), 0);
        let after_downtime = time_after([(0, Some(9 * HOUR_MS)), (0, Some(HOUR_MS)), (0, Some(HOUR_MS + 32_000))]);
        assert_eq!(after_downtime, 9 * HOUR_MS + 31_000);
    }

    #[test]
    fn clocks_that_were_set_back_by_mistake_do_not_put_it_ahead_when_they_are_mended() {
        let readings = [(0, 9 * HOUR_MS), (100, HOUR_MS), (900, HOUR_MS + 800), (1_000, 9 * HOUR_MS + 1_000)];
        assert_eq!(time_after(readings.map(|(at_ms, wall_ms)| (at_ms, Some(wall_ms)))), 9 * HOUR_MS + 1_000);
    }
}
