//! A grid whose every result is compared with the plain sequential model.

use std::collections::BTreeSet;
use std::sync::Arc;

use roundhouse_matching::{Matching, Side, Summary};
use roundhouse_model::{Batch, Grid, Update};
use roundhouse_rounds::{JobReport, Lockstep, Setup};
use roundhouse_workload::reference::{Graph, Indexed, digest};
use roundhouse_workload::{Edge, Workload};

/// Room that makes every cap as small as it can be, so that a few thousand edges overflow them all.
pub const TINY: u64 = 1;
pub const ROOMY: u64 = 44 << 20;

pub fn setup(seed: u64, (rows, columns): (u16, u16), cell_bytes_max: u64) -> Setup {
    Setup { seed, grid: Grid::new(rows, columns), cell_bytes_max, epsilon_thousandths: 100 }
}

pub fn inserts(edges: impl IntoIterator<Item = Edge>) -> Vec<Update> {
    edges.into_iter().map(|(left, right)| Update::insert(left, right)).collect()
}

pub struct Checked {
    pub grid: Lockstep,
    pub pairs: BTreeSet<Edge>,
    pub maximum: u64,
    pub summary: Summary,
    setup: Setup,
    graph: Graph,
    batch: Batch,
    unfinished: bool,
}

impl Checked {
    pub fn new(setup: Setup) -> Self {
        let (pairs, maximum, summary, graph, batch, unfinished) = Default::default();
        let grid = Lockstep::new(Arc::new(Matching::new(setup)));
        Self { grid, pairs, maximum, summary, setup, graph, batch, unfinished }
    }

    /// Runs one job, and checks all that is promised of its result.
    pub fn run(&mut self, updates: &[Update]) -> JobReport {
        self.batch = self.batch.next();
        let report = self.grid.run(self.batch, updates);
        if !updates.is_empty() {
            self.graph.extend(updates.iter().copied());
            self.maximum = Indexed::new(self.graph.edges()).maximum() as u64;
        }
        let at = (self.setup, self.batch);
        let pairs: BTreeSet<Edge> =
            self.grid.entries(Side::Left.table()).map(|(left, right, _)| (left, right)).collect();
        let mirrored: BTreeSet<Edge> =
            self.grid.entries(Side::Right.table()).map(|(right, left, _)| (left, right)).collect();
        let (lefts, rights): (BTreeSet<u64>, BTreeSet<u64>) = pairs.iter().copied().unzip();
        assert_eq!((lefts.len(), rights.len()), (pairs.len(), pairs.len()), "{at:?}");
        assert_eq!(pairs, mirrored, "{at:?}");
        assert!(pairs.iter().all(|&(left, right)| self.graph.contains(left, right)), "{at:?}");
        self.check_only_paths_were_flipped(&pairs);

        let summary = Summary::decode(&report.outcome.summary).unwrap();
        let (size, upper_bound, edges) = (pairs.len() as u64, summary.upper_bound, self.graph.edge_count() as u64);
        let (graph_digest, matching_digest) = (self.graph.digest(), digest(pairs.iter().copied()));
        assert_eq!(
            summary,
            Summary { size, weight: size, claimed: 0, upper_bound, edges, graph_digest, matching_digest },
            "{at:?}"
        );
        assert!(self.maximum <= upper_bound, "{at:?}: {summary:?} but the maximum is {}", self.maximum);
        assert!(upper_bound * 1000 <= size * u64::from(2000 + self.setup.epsilon_thousandths), "{at:?}: {summary:?}");
        (self.pairs, self.summary, self.unfinished) = (pairs, summary, report.outcome.unfinished);
        report
    }

    /// Runs one job, and tells `workload` which pairs came and went.
    pub fn run_for(&mut self, workload: &mut Workload, updates: &[Update]) -> JobReport {
        let before = self.pairs.clone();
        let report = self.run(updates);
        before.difference(&self.pairs).for_each(|&(left, right)| workload.unpaired(left, right));
        self.pairs.difference(&before).for_each(|&(left, right)| workload.paired(left, right));
        report
    }

    /// Runs empty jobs for as long as the grid asks for them.
    pub fn rest(&mut self) {
        let first = self.batch.0;
        while self.unfinished {
            assert!(self.batch.0 < first + 2000, "{:?} does not come to rest", self.setup);
            self.run(&[]);
        }
    }

    pub fn quality(&self) -> f64 {
        if self.maximum == 0 { 1.0 } else { self.summary.size as f64 / self.maximum as f64 }
    }

    /// An augmenting path leaves no vertex free, so only the deletion of its pair's edge may.
    fn check_only_paths_were_flipped(&self, pairs: &BTreeSet<Edge>) {
        let (lefts, rights): (BTreeSet<u64>, BTreeSet<u64>) = pairs.iter().copied().unzip();
        let spared = self.pairs.iter().filter(|&&(left, right)| self.graph.contains(left, right));
        assert!(spared.clone().all(|(left, right)| lefts.contains(left) && rights.contains(right)));
        assert!(spared.clone().count() < pairs.len() || spared.eq(pairs), "pairs were undone for no gain");
    }
}
