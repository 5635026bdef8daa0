//! How much work may wait for a graph's cells, and in which order writes get to add to it.
//!
//! A claim waits for the job that is running and then for its own, so jobs must stay short however much is offered. Each graph
//! has a *window*: as many updates as its cells have lately done in [`JOB_MS`]. Claims do not count against it. Small writes may
//! fill the open batch to twice the window. *Bulk* writes, which are all others, fill it to the window, in the order in which they came.
//!
//! This only delays requests that the cluster state would take, so the leader decides it without the log. See journal/intake.md.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use roundhouse_model::LayoutId;
use roundhouse_protocol::{Finished, Request};

use crate::{ClusterState, DIAGONAL_UPDATES_MAX};

/// How long a job should take while more is offered than the cells can do, in a graph that has claims and in any other.
/// An update waits for two jobs. The shorter ones can cost a load a third of its speed.
pub(super) const JOB_MS: [u64; 2] = [350, 750];
pub(super) const FOR_CLAIMS: usize = 0;
const USUAL: usize = 1;
/// A graph counts as one that has claims for this long after each.
const CLAIMS_MEMORY_MS: u64 = 30_000;
/// A smaller job would not shorten the time that messages travel. So a job may also take this many times as long as they do.
const JOB_PER_TRAVEL: u64 = 3;
/// The least window for each cell. With fewer updates, a job is mostly messages.
const CELL_WINDOW_MIN: u64 = 4_096;
/// The same before any job has been timed. It is larger if a stream may be waiting for a move, or for this leader's election.
const CELL_FIRST_WINDOW: u64 = 16_384;
const CELL_INHERITED_WINDOW: u64 = 65_536;
/// The largest windows for each diagonal. The usual one leaves it to the cap on a batch. But a batch that nearly reaches that is closed
/// at once, and claims would wait behind the queue of those.
const DIAGONAL_WINDOW_MAX: [u64; 2] = [DIAGONAL_UPDATES_MAX as u64 / 4 * 3, 2 * DIAGONAL_UPDATES_MAX as u64];

/// The graphs' windows, and the bulk writes that wait for them.
#[derive(Debug, Default)]
pub struct Intake {
    gates: BTreeMap<LayoutId, Gate>,
    hop_ms: Option<u64>,
}

/// What a request that the cluster state would take is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// Go into the log.
    Now,
    /// Ask again.
    Later,
    /// Give its memory back, as those before it have all that one graph may have.
    Crowded,
}

#[derive(Debug, Default)]
struct Gate {
    /// The windows for the two [`JOB_MS`]. A job's time is not in proportion to its updates, so each is learned by itself.
    windows: [u64; 2],
    /// What the latest job has spent on waiting for messages.
    travel_ms: u64,
    /// What the job before it has taken in all.
    last_busy_ms: u64,
    /// When the graph was last sent a claim.
    claimed_ms: Option<u64>,
    /// The bulk writes that are waiting or on their way into the log, by their numbers.
    line: BTreeMap<u64, Bulk>,
    /// The updates that the graph will have saved once those on their way have arrived.
    promised_updates: u64,
}

#[derive(Debug)]
struct Bulk {
    updates: u64,
    weight_bytes: u64,
    is_let_in: bool,
}

impl Intake {
    /// A write with more updates than this is bulk.
    pub(super) const SMALL_UPDATES_MAX: u32 = 256;

    /// Whether `request` goes before bulk writes.
    pub fn is_small(request: &Request) -> bool {
        request.job_share > 0 || request.update_count <= Self::SMALL_UPDATES_MAX
    }

    /// What `request` is to do at `now_ms`. Later requests have higher numbers, and each must [leave](Self::leave) in the end.
    ///
    /// Those that wait for one graph may take `line_bytes_max`.
    pub fn ask(
        &mut self,
        state: &ClusterState,
        (number, request): (u64, &Request),
        line_bytes_max: u64,
        now_ms: u64,
    ) -> Passage {
        let measure = request.measure;
        // A client that closes batches decides their size. So does a graph that skips them.
        if state.is_manual || !state.is_urgent(measure) || request.update_count == 0 {
            return Passage::Now;
        }
        let is_running = !state.layout_state(measure).in_flight.is_empty();
        let gate = self.gate(state, measure, if is_running { CELL_INHERITED_WINDOW } else { CELL_FIRST_WINDOW });
        let graph = state.graph(measure);
        if request.job_share > 0 {
            gate.claimed_ms = Some(now_ms);
            return Passage::Now;
        }
        let (allowance, open) =
            (gate.allowance(state, measure, now_ms), state.layout_state(measure).unclosed_updates(graph));
        if Self::is_small(request) {
            return if open < 2 * allowance { Passage::Now } else { Passage::Later };
        }
        gate.leave(number);
        let coming = gate.promised_updates.saturating_sub(graph.saved.updates);
        let earlier = || gate.line.range(..number).map(|(_, bulk)| bulk).filter(|bulk| !bulk.is_let_in);
        let ahead = open + coming + earlier().map(|bulk| bulk.updates).sum::<u64>();
        let (updates, weight_bytes) = (u64::from(request.update_count), request.weight_bytes());
        // A request cannot be divided, so it may pass the end of a window that is mostly empty.
        let is_let_in = ahead + updates <= allowance || ahead < allowance / 2;
        let earlier_bytes: u64 = earlier().map(|bulk| bulk.weight_bytes).sum();
        if is_let_in {
            gate.promised_updates = graph.saved.updates + coming + updates;
        } else if earlier_bytes > 0 && earlier_bytes + weight_bytes > line_bytes_max {
            return Passage::Crowded;
        }
        gate.line.insert(number, Bulk { updates, weight_bytes, is_let_in });
        if is_let_in { Passage::Now } else { Passage::Later }
    }

    /// Notes that the request `number` no longer waits, and is not on its way into the log.
    pub fn leave(&mut self, measure: LayoutId, number: u64) {
        self.gates.get_mut(&measure).into_iter().for_each(|gate| gate.leave(number));
    }

    /// Whether any bulk write of `measure` is waiting or on its way.
    pub fn has_line(&self, measure: LayoutId) -> bool {
        self.gates.get(&measure).is_some_and(|gate| !gate.line.is_empty())
    }

    /// Notes how long a commit has taken. The quickest stands for the time of a message between two cells.
    pub fn time_commit(&mut self, commit_ms: u64) {
        self.hop_ms = Some(self.hop_ms.map_or(commit_ms, |hop_ms| hop_ms.min(commit_ms)));
    }

    /// Learns from the job of `report`, which is the next to be published.
    pub fn time_job(&mut self, state: &ClusterState, report: &Finished, round_delay_ms: u64) {
        let measure = report.measure;
        if !state.is_graph(measure) || !state.is_urgent(measure) || state.is_importing(measure) {
            return;
        }
        let (updates, busy_ms) = (running_updates(state, measure), u64::from(report.busy_ms).max(1));
        let grid = state.layout_state(measure).policy.grid;
        let least = CELL_WINDOW_MIN * grid.cell_count() as u64;
        // The report counts as a round.
        let travel_ms = u64::from(report.rounds).saturating_sub(1) * (self.hop_ms.unwrap_or(0) + round_delay_ms);
        let gate = self.gate(state, measure, CELL_FIRST_WINDOW);
        gate.travel_ms = travel_ms;
        for pace in [FOR_CLAIMS, USUAL] {
            let most = least.max(DIAGONAL_WINDOW_MAX[pace] * u64::from(grid.diagonal_count()));
            gate.learn(pace, updates, busy_ms, least..=most);
        }
        gate.last_busy_ms = busy_ms;
    }

    fn gate(&mut self, state: &ClusterState, measure: LayoutId, cell_window: u64) -> &mut Gate {
        if !self.gates.contains_key(&measure) {
            self.gates.retain(|&id, _| state.is_graph(id));
        }
        self.gates.entry(measure).or_insert_with(|| Gate {
            windows: [cell_window * state.layout_state(measure).policy.grid.cell_count() as u64; 2],
            ..Gate::default()
        })
    }
}

impl Gate {
    fn job_ms(&self, pace: usize) -> u64 {
        JOB_MS[pace].max(JOB_PER_TRAVEL * self.travel_ms)
    }

    /// Moves a window half of the way to what would fit a job, by one that has taken `busy_ms` for so many `updates`.
    fn learn(&mut self, pace: usize, updates: u64, busy_ms: u64, range: RangeInclusive<u64>) {
        let (job_ms, window) = (self.job_ms(pace), &mut self.windows[pace]);
        // More updates do not make messages travel longer. So a calm stream on a slow network leaves room for a storm.
        let fixed_ms = if busy_ms < job_ms { self.travel_ms.min(busy_ms * 3 / 4) } else { 0 };
        let fitting = updates * (job_ms - fixed_ms) / (busy_ms - fixed_ms);
        // A small job is mostly overhead, so it can show only that more would fit.
        if fitting > *window {
            *window = window.midpoint(fitting).min(*range.end());
        } else if busy_ms > job_ms && updates > *range.start() {
            // One long job may have met a checkpoint or a storm. The next must take all that has come meanwhile, or that waits for two.
            let from = if self.last_busy_ms > job_ms { updates.min(*window) } else { *window };
            *window = from.midpoint(fitting).max(*range.start());
        }
    }

    /// How many updates the open batch may have.
    ///
    /// While a fault holds a job up, writes go on at the rate that the cells had before it. So a stream that they can keep up
    /// with does not notice.
    fn allowance(&self, state: &ClusterState, measure: LayoutId, now_ms: u64) -> u64 {
        let pace = if self.claimed_ms.is_some_and(|ms| now_ms < ms + CLAIMS_MEMORY_MS) { FOR_CLAIMS } else { USUAL };
        let (window, job_ms) = (self.windows[pace], self.job_ms(pace));
        let oldest = state.oldest_layout(measure);
        let running = [oldest, measure].into_iter().find_map(|id| Some((id, state.running_since_ms(id)?)));
        let late_ms = running.map_or(0, |(id, since_ms)| {
            let expected_ms = job_ms.max(job_ms * running_updates(state, id) / window);
            now_ms.saturating_sub(since_ms + 2 * expected_ms)
        });
        window + window * late_ms / job_ms
    }

    fn leave(&mut self, number: u64) {
        // One that was let in may have been refused after all.
        if self.line.remove(&number).is_some_and(|it| it.is_let_in) && !self.line.values().any(|it| it.is_let_in) {
            self.promised_updates = 0;
        }
    }
}

/// How many updates the oldest unpublished job of `measure` has.
fn running_updates(state: &ClusterState, measure: LayoutId) -> u64 {
    let (graph, layout_state) = (state.graph(measure), state.layout_state(measure));
    let saved = layout_state.in_flight.front().map(|it| layout_state.saved_through(graph, it.job.batch));
    saved.map_or(0, |saved| saved.updates.saturating_sub(graph.published.updates))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The usual window after some jobs at 150 ms a round, each with its thousands of updates and its milliseconds.
    fn window_after(jobs: &[(u64, u64)]) -> u64 {
        let mut gate = Gate { windows: [200_000; 2], travel_ms: 300, ..Gate::default() };
        for &(thousands, busy_ms) in jobs {
            gate.learn(USUAL, 1000 * thousands, busy_ms, 200_000..=3_000_000);
            gate.last_busy_ms = busy_ms;
        }
        gate.windows[USUAL]
    }

    const CALM: [(u64, u64); 10] = [(225, 450); 10];

    #[test]
    fn a_calm_stream_on_a_slow_network_leaves_room_for_a_storm_in_the_same_job() {
        assert!((225_000 + 500_000..1_000_000).contains(&window_after(&CALM)));
    }

    #[test]
    fn one_long_job_does_not_hold_the_stream_up_and_two_do() {
        let after = |count| window_after(&[&CALM[..], &[(225, 1000); 2][..count]].concat());
        assert!(after(1) >= 500_000 && after(2) <= 225_000, "{:?}", [after(1), after(2)]);
    }
}
