//! A grid of metered cells, run job by job.
#![allow(dead_code, reason = "each test uses its own part of this")]

#[path = "../../../../testing/sim/tests/cases/mod.rs"]
mod cases;
mod metered;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use roundhouse_betweenness::{
    Betweenness, Effort, Freight, RANKING_TABLE, Rank, Ranked, RankedEdge, Summary, score_key,
};
use roundhouse_model::{Batch, Coin, Grid, Update};
use roundhouse_rounds::{Lockstep, Measure, Need, Ramp, Setup};
use roundhouse_workload::reference::Network;
use roundhouse_workload::routes::Route;

pub use self::cases::side_by_side;
pub use self::metered::Meter;
use self::metered::Metered;

/// For tests of anything but accuracy.
pub const HASTY: Effort =
    Effort { visits_per_cell: 20_000, sources_min: 4, relative_error_percent_max: u16::MAX, ..Effort::USUAL };

/// What one job came to, and what it cost.
#[derive(Debug, PartialEq)]
pub struct Published {
    pub summary: Summary,
    pub freight: Option<Freight>,
    pub top: Vec<Ranked>,
    pub top_edges: Vec<RankedEdge>,
    /// Those of the vertices, and those of the edges.
    pub margins: [Vec<f64>; 2],
    pub rounds: u32,
    pub sent_bytes: u64,
}

pub struct Rig {
    /// What a usage probe found just before the last job.
    pub weighed_bytes: u64,
    measure: Arc<dyn Measure>,
    cells: Lockstep,
    pub meter: Arc<Meter>,
    batch: Batch,
    ramp: Ramp,
}

pub fn measure(rows: u16, columns: u16, seed: u64) -> Betweenness {
    Betweenness::new(Setup { seed, grid: Grid::new(rows, columns), cell_bytes_max: 47 << 20, epsilon_thousandths: 100 })
}

/// Cells that never get more room than their graph needs.
pub fn cramped(rows: u16, columns: u16, seed: u64) -> Betweenness {
    Betweenness::new(Setup { cell_bytes_max: 1 << 20, ..measure(rows, columns, seed).setup() })
}

pub fn inserts(routes: Vec<Route>) -> Vec<Update> {
    routes.into_iter().map(|(a, b, weight)| Update { weight, ..Update::insert(a, b) }).collect()
}

/// Every two of `vertices` are joined.
pub fn complete(vertices: u64, weight_max: u32) -> Vec<Route> {
    let weight = |a: u64, b: u64| 1 + Coin::new(a).below(b, weight_max.into()) as u32;
    (0..vertices).flat_map(|a| (0..a).map(move |b| (a, b, weight(a, b)))).collect()
}

/// A path of `edges` from vertex 0, through new vertices from `first` on.
pub fn tail(first: u64, edges: u64) -> impl Iterator<Item = Route> {
    (first..first + edges).map(move |vertex| (if vertex == first { 0 } else { vertex - 1 }, vertex, 1))
}

pub fn true_scores(routes: &[Route]) -> BTreeMap<u64, f64> {
    let mut network = Network::default();
    network.extend(inserts(routes.to_vec()));
    network.betweenness()
}

/// Runs `routes` under 24 seeds, and checks that the bound holds and is below `bound_max`. Returns the first result.
///
/// The claim is 90%. At that rate, more than 6 misses in 24 would have a chance of under 1%.
pub fn assert_covered(
    (routes, truth): (&[Route], &BTreeMap<u64, f64>),
    measure: impl Fn(u64) -> Betweenness + Sync,
    bound_max: f64,
) -> Published {
    let updates = inserts(routes.to_vec());
    let mut results = side_by_side(0..24, |seed| Rig::new(measure(seed)).run(&updates));
    let misses = results.iter().filter(|result| result.error(truth) > result.summary.error_bound).count();
    assert!(misses <= 6, "{misses} misses");
    for Published { summary, .. } in &results {
        assert!((1e-9..bound_max).contains(&summary.error_bound), "{summary:?}");
    }
    results.swap_remove(0)
}

impl Published {
    /// Whether the best come first, and equal ones go by their ids.
    pub fn is_sorted(&self) -> bool {
        self.top.is_sorted_by_key(|it| (-it.score, it.vertex))
            && self.top_edges.is_sorted_by_key(|it| (-it.score, it.ends))
    }

    /// The largest error of any listed score.
    pub fn error(&self, truth: &BTreeMap<u64, f64>) -> f64 {
        self.top.iter().map(|ranked| (ranked.score - truth[&ranked.vertex]).abs()).fold(0.0, f64::max)
    }
}

impl Rig {
    pub fn new(measure: Betweenness) -> Self {
        let meter = Arc::new(Meter::default());
        meter.quota_bytes.store(measure.empty().cell_bytes, Ordering::Relaxed);
        let measure = Arc::new(Metered { inner: Arc::new(measure), meter: meter.clone() });
        Self {
            cells: Lockstep::new(measure.clone()),
            ramp: measure.empty().ramp,
            measure,
            meter,
            batch: Batch(0),
            weighed_bytes: 0,
        }
    }

    /// Reserves room as the log does, and runs one job.
    pub fn run(&mut self, updates: &[Update]) -> Published {
        let mut charges = vec![0; self.measure.setup().grid.cell_count()];
        self.measure.reserve(updates, &mut charges);
        let charge = charges.into_iter().max().unwrap();
        let granted = Need { cell_bytes: self.meter.quota_bytes.load(Ordering::Relaxed), ramp: self.ramp }
            .reservation_bytes(charge);
        self.meter.quota_bytes.store(granted, Ordering::Relaxed);
        self.batch = self.batch.next();
        self.meter.peak_bytes.store(0, Ordering::Relaxed);
        self.weighed_bytes = self.cells.weigh(updates).reservation_bytes(0);
        let report = self.cells.run(self.batch, &[]);
        let peak_bytes = self.meter.peak_bytes.load(Ordering::Relaxed);
        assert!(peak_bytes.max(report.outcome.cell_bytes) <= self.weighed_bytes, "the weighing found too little");
        assert!(peak_bytes <= report.outcome.peak_bytes, "a cell took {peak_bytes} bytes, and reported fewer");
        assert!(report.outcome.cell_bytes <= granted + 1, "the room grew by more than was reserved");
        self.meter.quota_bytes.store(report.outcome.cell_bytes, Ordering::Relaxed);
        self.ramp = report.outcome.ramp;
        let [vertices, edges] =
            [RANKING_TABLE, RankedEdge::TABLE].map(|it| Vec::from_iter(self.cells.table(it).map(|it| it.1)));
        let (top, top_edges) = (Ranked::from_view(&vertices).collect(), RankedEdge::from_view(&edges).collect());
        let summary = Summary::decode(&report.outcome.summary).unwrap();
        Published {
            summary,
            freight: Freight::decode(&report.outcome.summary),
            top,
            top_edges,
            margins: [
                Ranked::with_margins(&vertices, summary.error_bound).map(|it| it.1).collect(),
                RankedEdge::with_margins(&edges, summary.error_bound).map(|it| it.1).collect(),
            ],
            rounds: report.exchanges + 1,
            sent_bytes: report.sent_bytes,
        }
    }

    /// A vertex's score in the last result, which has `summary`, as a gateway finds it.
    pub fn score(&self, summary: Summary, vertex: u64) -> f64 {
        let key = score_key(summary.vertices, vertex);
        self.cells.view(self.measure.home_of(key)).get(&key).map_or(0.0, |&bits| f64::from_bits(bits))
    }

    /// The scores in `tables` of the last result, by their ids. Each must be in the cell where a move would look for it.
    pub fn all_scores(&self, tables: [u8; 2]) -> BTreeMap<[u64; 2], f64> {
        let mut scores = BTreeMap::new();
        for cell in self.measure.setup().grid.cells() {
            for (&key, &bits) in self.cells.view(cell).iter().filter(|(key, _)| tables.contains(&key.table)) {
                assert_eq!(self.measure.home_of(key), cell);
                assert!(scores.insert([key.id, key.second], f64::from_bits(bits)).is_none() && bits != 0);
            }
        }
        scores
    }

    /// What a move or a backup takes from the cells.
    pub fn contents(&self) -> Vec<Update> {
        self.cells.contents()
    }

    /// Replaces every cell by what its checkpoint loads as, and returns the checkpoints.
    pub fn reload(&mut self) -> Vec<Vec<u8>> {
        self.measure.setup().grid.cells().map(|cell| self.cells.reload(cell)).collect()
    }

    /// How many temporary files the cells have made so far.
    pub fn files(&self) -> u64 {
        self.meter.files.load(Ordering::Relaxed)
    }

    /// The most that the temporary files of all cells have taken together.
    pub fn disk_peak_bytes(&self) -> u64 {
        self.meter.disk_bytes[1].load(Ordering::Relaxed)
    }

    /// The most that a cell took in the last job, and its room now.
    pub fn peak_and_quota_bytes(&self) -> (u64, u64) {
        (self.meter.peak_bytes.load(Ordering::Relaxed), self.meter.quota_bytes.load(Ordering::Relaxed))
    }
}
