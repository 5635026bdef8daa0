//! A grid like `Lockstep`'s, but on several threads and with a stopwatch, for graphs of fifty million edges.

use std::time::Duration;

use bytes::Bytes;
use rayon::prelude::*;
use roundhouse_matching::{Matching, Table};
use roundhouse_model::{Batch, CellId, LaneSet, Round, Update};
use roundhouse_rounds::{Cell, Change, Measure, Moment, Outcome, Step};
use rustix::time::{ClockId, clock_gettime};

/// The CPU time of this thread, which other programs on the machine disturb less than they do the wall clock.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a thread's CPU time is not negative")
}

struct Seat {
    cell: Box<dyn Cell>,
    lanes: LaneSet,
    peers: Vec<CellId>,
    inbox: Vec<Bytes>,
    changes: Vec<Change>,
    busy: Duration,
}

impl Seat {
    fn timed<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let start = cpu_time();
        let result = work(self);
        self.busy += cpu_time() - start;
        result
    }

    fn step(&mut self, at: Moment) -> Step {
        self.timed(|seat| seat.cell.step(at, std::mem::take(&mut seat.inbox), &mut seat.changes))
    }
}

pub struct Job {
    pub outcome: Outcome,
    pub exchanges: u32,
    pub sent_bytes: usize,
    /// The CPU time that all cells together spent on applying updates, and on their steps.
    pub busy: [Duration; 2],
    /// That of the slowest cell in applying them and in each step, which is what the others wait for.
    pub slowest: Vec<Duration>,
    /// The changes to the mates of left vertices.
    pub changes: Vec<Change>,
}

pub struct TimedGrid {
    measure: Matching,
    seats: Vec<Seat>,
    batch: Batch,
}

impl TimedGrid {
    pub fn new(measure: Matching) -> Self {
        let seat = |id| {
            let (lanes, peers) = (measure.lanes_of(id).into_iter().collect(), measure.peers(id));
            Seat { cell: measure.new_cell(id), lanes, peers, inbox: vec![], changes: vec![], busy: Duration::ZERO }
        };
        Self { seats: measure.setup().grid.cells().map(seat).collect(), measure, batch: Batch(0) }
    }

    pub fn measure(&self) -> &Matching {
        &self.measure
    }

    pub fn run(&mut self, updates: &[Update]) -> Job {
        self.batch = self.batch.next();
        let lanes: Vec<_> = updates.iter().map(|update| self.measure.lane(update)).collect();
        self.seats.par_iter_mut().for_each(|seat| {
            let own = (0..updates.len()).filter(|&at| seat.lanes.contains(lanes[at]));
            let own: Vec<_> = own.map(|at| updates[at]).collect();
            seat.timed(|seat| seat.cell.apply(&own));
        });
        let mut slowest = Vec::from_iter(self.seats.iter().map(|seat| seat.busy).max());
        let (applying, mut sent_bytes, mut round) = (self.take_busy(), 0, Round(0));
        let mut stepping = Duration::ZERO;
        loop {
            let at = Moment { batch: self.batch, round };
            let steps: Vec<Step> = self.seats.par_iter_mut().map(|seat| seat.step(at)).collect();
            slowest.extend(self.seats.iter().map(|seat| seat.busy).max());
            stepping += self.take_busy();
            for (from, step) in steps.into_iter().enumerate() {
                match step {
                    Step::Done(outcome) => {
                        let busy = [applying, stepping];
                        let changes = self.seats.iter_mut().flat_map(|seat| std::mem::take(&mut seat.changes));
                        let changes = changes.filter(|change| change.key.table == Table::PairsByLeft as u8).collect();
                        return Job { outcome, exchanges: round.0, sent_bytes, busy, slowest, changes };
                    }
                    Step::Send(messages) => {
                        for (peer, message) in self.seats[from].peers.clone().into_iter().zip(messages) {
                            sent_bytes += message.len();
                            self.seats[peer.index()].inbox.push(message);
                        }
                    }
                }
            }
            round = round.next();
        }
    }

    pub fn slack(&self, graph: &roundhouse_workload::reference::Graph) {
        self.seats.iter().for_each(|s| drop(s.cell.weigh()));
        let t = roundhouse_matching::knob::take();
        let p = |at: usize| 100.0 * t[at] as f64 / t[6] as f64;
        let _ = graph;
        print!("  [raise {:.2} {:.2} free {:.2} {:.2} pair {:.2} {:.2} price {:.1} mv {} ev {}]", p(0), p(1), p(2), p(3), p(4), p(5), p(9), t[10], t[11]);
    }

    fn take_busy(&mut self) -> Duration {
        self.seats.iter_mut().map(|seat| std::mem::take(&mut seat.busy)).sum()
    }
}
