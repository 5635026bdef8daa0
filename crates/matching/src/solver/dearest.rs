//! Choosing *which* augmenting paths to flip: those with the dearest ends, for the pairs that they undo.
//!
//! Any maximum matching of a subgraph is as large as any other, but they leave different vertices free. A vertex with
//! plenty of options will soon be matched for nothing, and a dear one only along a long path. So a path costs the
//! `plenty` of its two ends, and something for each pair on the way, and the cheapest paths are flipped first.
//!
//! This is greedy, and makes no promise. The phases of [`augment`](super::augment()) find whatever it leaves.

use super::augment::{Mates, PATH_PAIRS_MAX};
use super::subgraph::{NONE, Subgraph};

/// How many times the costs are worked out afresh, as the flips use up the paths that they stood for.
const PASSES: u32 = 5;
/// A chooser whose cheapest path has been taken may still take one that costs this much more.
const SLACK: u32 = 16;

/// How a solver trades the pairs that it undoes against the vertices that it leaves free.
#[derive(Clone, Copy)]
pub struct Tariff {
    /// What undoing a pair costs, in the steps of a price.
    undoing_cost: u32,
    /// How many times over a pass hands the costs on. Each time reaches one pair further at least.
    sweeps: u32,
}

impl Tariff {
    /// For what a stream breaks, where churn counts.
    pub const STREAM: Self = Self { undoing_cost: 24, sweeps: 2 };
    /// For a backlog. Short paths between cheap ends would only leave the rest to longer ones.
    pub const BACKLOG: Self = Self { undoing_cost: 2, sweeps: 4 };
}

struct Pass<'a> {
    graph: &'a Subgraph,
    mates: &'a mut Mates,
    tariff: Tariff,
    /// The cheapest way from each matched chooser to a free vertex; [`NONE`] if there is none, or the pass has been there.
    costs: Vec<u32>,
}

/// Flips the cheapest paths.
pub fn flip_dearest(graph: &Subgraph, mates: &mut Mates, tariff: Tariff) {
    let mut pass = Pass { graph, costs: vec![NONE; mates.of_choosers.len()], mates, tariff };
    for _ in 0..PASSES {
        pass.work_out_costs();
        let roots = pass.ranked_roots();
        for &(cost, root) in &roots {
            pass.descend(root, cost - u32::from(graph.choosers.plenty[root as usize]) + SLACK, PATH_PAIRS_MAX);
        }
        if roots.is_empty() {
            break;
        }
    }
}

impl Pass<'_> {
    /// The cheapest way on from `chooser`, and the neighbour that it begins with.
    #[inline]
    fn cheapest(&self, chooser: u32) -> (u32, u32) {
        let cost = |chosen: u32| match self.mates.of_chosen[chosen as usize] {
            NONE => self.graph.chosen.plenty[chosen as usize].into(),
            next => self.costs[next as usize].saturating_add(self.tariff.undoing_cost),
        };
        self.graph.neighbours(chooser).iter().map(|&chosen| (cost(chosen), chosen)).min().unwrap_or((NONE, NONE))
    }

    fn work_out_costs(&mut self) {
        self.costs.fill(NONE);
        for _ in 0..self.tariff.sweeps {
            for chooser in (0..self.costs.len()).filter(|&chooser| self.mates.of_choosers[chooser] != NONE) {
                self.costs[chooser] = self.cheapest(chooser as u32).0;
            }
        }
    }

    /// The free choosers that have a path, each after its cost, cheapest first.
    fn ranked_roots(&self) -> Vec<(u32, u32)> {
        let free = (0..self.costs.len() as u32).filter(|&chooser| self.mates.of_choosers[chooser as usize] == NONE);
        let cost = |root: u32| self.cheapest(root).0.saturating_add(self.graph.choosers.plenty[root as usize].into());
        let mut roots: Vec<_> = free.map(|root| (cost(root), root)).filter(|&(cost, _)| cost < NONE).collect();
        roots.sort_unstable();
        roots
    }

    /// Flips a path from `chooser` that costs `cost_max` and undoes `pairs_max` at most, and says whether there was one.
    fn descend(&mut self, chooser: u32, cost_max: u32, pairs_max: u32) -> bool {
        self.costs[chooser as usize] = NONE;
        while let (cost, chosen) = self.cheapest(chooser)
            && cost <= cost_max
        {
            let next = self.mates.of_chosen[chosen as usize];
            if next != NONE && pairs_max == 0 {
                break;
            }
            if next == NONE || self.descend(next, cost_max - self.tariff.undoing_cost, pairs_max - 1) {
                self.mates.pair(chooser, chosen);
                return true;
            }
        }
        false
    }
}
