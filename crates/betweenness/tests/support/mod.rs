//! A grid of metered cells, run job by job.
#![allow(dead_code, reason = "each test uses its own part of this")]

mod metered;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use roundhouse_betweenness::{Betweenness, RANKING_CELL, Ranked, Summary};
use roundhouse_model::{Batch, Grid, Update};
use roundhouse_rounds::{Lockstep, Measure, Setup};
use roundhouse_workload::routes::Route;

use self::metered::{Meter, Metered};

/// What one job came to, and what it cost.
#[derive(Debug, PartialEq)]
pub struct Published {
    pub summary: Summary,
    pub top: Vec<Ranked>,
    pub rounds: u32,
    pub sent_bytes: u64,
}

pub struct Rig {
    measure: Arc<dyn Measure>,
    cells: Lockstep,
    meter: Arc<Meter>,
    batch: Batch,
}

pub fn measure(rows: u16, columns: u16, seed: u64) -> Betweenness {
    Betweenness::new(Setup { seed, grid: Grid::new(rows, columns), cell_bytes_max: 47 << 20, epsilon_thousandths: 100 })
}

/// Cells that start with the least room that any can. They may still grow as far as their graph needs.
pub fn cramped(rows: u16, columns: u16, seed: u64) -> Betweenness {
    Betweenness::new(Setup { cell_bytes_max: 1 << 20, ..measure(rows, columns, seed).setup() })
}

pub fn inserts(routes: Vec<Route>) -> Vec<Update> {
    routes.into_iter().map(|(a, b, weight)| Update { weight, ..Update::insert(a, b) }).collect()
}

impl Rig {
    pub fn new(measure: Betweenness) -> Self {
        let meter = Arc::new(Meter::default());
        meter.room_bytes.store(measure.empty().cell_bytes, Ordering::Relaxed);
        let measure = Arc::new(Metered { inner: Arc::new(measure), meter: meter.clone() });
        Self { cells: Lockstep::new(measure.clone()), measure, meter, batch: Batch(0) }
    }

    /// Reserves room as the log does, and runs one job.
    pub fn run(&mut self, updates: &[Update]) -> Published {
        let mut charges = vec![0; self.measure.setup().grid.cell_count()];
        self.measure.reserve(updates, &mut charges);
        let charge = charges.into_iter().min().unwrap();
        let granted = self.meter.room_bytes.fetch_add(charge, Ordering::Relaxed) + charge;
        self.batch = self.batch.next();
        let report = self.cells.run(self.batch, updates);
        assert!(report.outcome.cell_bytes <= granted + 1, "the room grew by more than was reserved");
        self.meter.room_bytes.store(report.outcome.cell_bytes, Ordering::Relaxed);
        let values: Vec<u64> = self.cells.view(RANKING_CELL).values().copied().collect();
        let (summary, top) = (Summary::decode(&report.outcome.summary).unwrap(), Ranked::from_view(&values).collect());
        Published { summary, top, rounds: report.exchanges + 1, sent_bytes: report.sent_bytes }
    }

    /// Replaces every cell by what its checkpoint loads as, and returns the checkpoints.
    pub fn reload(&mut self) -> Vec<Vec<u8>> {
        self.measure.setup().grid.cells().map(|cell| self.cells.reload(cell)).collect()
    }

    /// The most that a cell has taken since this was last asked, and its room now.
    pub fn peak_and_room_bytes(&self) -> (u64, u64) {
        (self.meter.peak_bytes.swap(0, Ordering::Relaxed), self.meter.room_bytes.load(Ordering::Relaxed))
    }
}
