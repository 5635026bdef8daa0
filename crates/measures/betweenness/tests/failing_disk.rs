//! At any moment of a job its disk may fail, or its cell be stopped. The step must then end, and not in a panic.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use roundhouse_betweenness::{Effort, Method, Summary};
use roundhouse_model::{Batch, CellId, Round, Update};
use roundhouse_rounds::{Measure, MemoryScratch, Moment, Scratch, ScratchFailed, ScratchFile, Step};
use roundhouse_workload::routes;

use crate::support::{HASTY, cramped, inserts, measure};

/// How many more reads and writes will succeed. It goes on counting below zero.
#[derive(Clone)]
struct Fuse(Arc<AtomicI64>);

impl Fuse {
    fn burn(&self) -> Result<(), ScratchFailed> {
        if self.0.fetch_sub(1, Relaxed) > 0 { Ok(()) } else { Err(ScratchFailed) }
    }
}

impl Scratch for Fuse {
    fn create(&self, page_bytes: usize) -> Result<Box<dyn ScratchFile>, ScratchFailed> {
        Ok(Box::new(Fused(self.clone(), MemoryScratch.create(page_bytes)?)))
    }
}

struct Fused(Fuse, Box<dyn ScratchFile>);

impl ScratchFile for Fused {
    fn write(&mut self, page: usize, bytes: &[u8]) -> Result<(), ScratchFailed> {
        self.0.burn().and_then(|()| self.1.write(page, bytes))
    }

    fn read(&mut self, page: usize, bytes: &mut [u8]) -> Result<(), ScratchFailed> {
        self.0.burn().and_then(|()| self.1.read(page, bytes))
    }
}

/// Runs a job on a lone cell until it ends or the disk fails, and returns what is left of the `transfers`.
fn run(effort: Effort, updates: &[Update], transfers: i64) -> i64 {
    let (mut cell, fuse) = (cramped(1, 1, 1).with_effort(effort).new_cell(CellId(0)), Fuse(Arc::new(transfers.into())));
    cell.use_scratch(Arc::new(fuse.clone()));
    cell.apply(updates);
    let (mut at, mut inbox) = (Moment { batch: Batch(1), round: Round(0) }, Vec::new());
    while let Step::Send(outbox) = cell.step(at, inbox, &mut Vec::new())
        && fuse.0.load(Relaxed) >= 0
    {
        (at.round, inbox) = (at.round.next(), outbox);
    }
    fuse.0.load(Relaxed)
}

#[test]
fn every_way_of_searching_stops_when_its_disk_fails() {
    let plain = Effort { samples: 0, ..HASTY };
    let cases = [
        (Effort { samples: 1_024, ..HASTY }, routes::roads(20_000, 1)),
        (Effort { samples: 1_024, ..HASTY }, routes::grid(14_000, 1_000, 1)),
        (plain, routes::small_world(12_000, 2, 100, 1)),
        (Effort { pairs_max: 0, ..plain }, routes::grid(14_000, 1, 1)),
    ];
    for (effort, routes) in cases {
        let updates = inserts(routes);
        let all = i64::MAX - run(effort, &updates, i64::MAX);
        assert!(all > 16, "{all} transfers");
        for transfers in (0..16).map(|part| all * part / 16).chain([all - 1]) {
            assert!(run(effort, &updates, transfers) < 0);
        }
    }
}

/// How many more times a job will be told that it is wanted. It goes on counting below zero.
struct Patience(AtomicI64);

impl Scratch for Patience {
    fn create(&self, page_bytes: usize) -> Result<Box<dyn ScratchFile>, ScratchFailed> {
        MemoryScratch.create(page_bytes)
    }

    fn ensure_wanted(&self) -> Result<(), ScratchFailed> {
        if self.0.fetch_sub(1, Relaxed) > 0 { Ok(()) } else { Err(ScratchFailed) }
    }
}

/// Runs a job on a lone cell until it ends or has asked more than `times`. Returns how often it asked, and its summary.
fn run_while_wanted(effort: Effort, updates: &[Update], times: i64) -> (i64, Option<Summary>) {
    let (mut cell, patience) =
        (measure(1, 1, 1).with_effort(effort).new_cell(CellId(0)), Arc::new(Patience(times.into())));
    cell.use_scratch(patience.clone());
    cell.apply(updates);
    let (mut at, mut inbox) = (Moment { batch: Batch(1), round: Round(0) }, Vec::new());
    loop {
        let (step, asked) = (cell.step(at, inbox, &mut Vec::new()), times - patience.0.load(Relaxed));
        match step {
            Step::Done(outcome) => return (asked, Summary::decode(&outcome.summary)),
            Step::Send(_) if asked > times => return (asked, None),
            Step::Send(outbox) => (at.round, inbox) = (at.round.next(), outbox),
        }
    }
}

#[test]
fn every_way_of_searching_asks_before_each_sample_whether_it_is_wanted_and_stops_if_not() {
    let plain = Effort { samples: 0, visits_per_cell: 400_000, ..HASTY };
    let cases = [
        (HASTY, routes::grid(400, 1, 1), Method::Exact),
        (HASTY, routes::grid(2_000, 1, 1), Method::Exact),
        (Effort::of_samples(256), routes::roads(20_000, 1), Method::Contraction),
        (plain, routes::small_world(12_000, 2, 100, 1), Method::Pairs),
        (Effort { pairs_max: 0, ..plain }, routes::grid(5_000, 1, 1), Method::Sources),
    ];
    for (effort, routes, method) in cases {
        let updates = inserts(routes);
        let (all, Some(summary)) = run_while_wanted(effort, &updates, i64::MAX) else { panic!("it did not end") };
        assert!(summary.method() == method && all >= summary.samples as i64, "asked {all} times for {summary:?}");
        for times in [0, 3, all / 2, all - 1] {
            assert_eq!(run_while_wanted(effort, &updates, times), (times + 1, None), "{method:?}");
        }
    }
}
