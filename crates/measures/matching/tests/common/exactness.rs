//! What the exact solver promises beyond the auction.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_matching::Exactness;
use roundhouse_model::CellId;
use roundhouse_rounds::{Side, Witness};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::{Problem, Switch};

use super::{Checked, count_rights};

/// The last result, and what the updates since have done to it.
#[derive(Default)]
pub struct Past {
    pub pairs: BTreeSet<Edge>,
    pub claims: BTreeMap<Edge, u64>,
    pub capacities: BTreeMap<u64, u32>,
    /// The edges that were absent at some moment.
    pub removed: BTreeSet<Edge>,
}

impl Checked {
    pub(super) fn check_exactness(&self, Exactness { switch_cost_hundredths, is_exact }: Exactness) {
        let (at, summary) = ((self.setup, self.batch), self.summary);
        let price = |right| (self.grid.cell(CellId(0)).price(Side::Right, right).unwrap() * 100.0).round() as u64;
        // The prices of blocks and of the auction have moved on since their bound. `check_prices` has those that prove it.
        if matches!(self.grid.cell(CellId(0)).proof().witness, Witness::Standing(_)) {
            assert!(self.graph.bound_by_prices(self.claims.keys().copied(), price) <= summary.upper_bound, "{at:?}");
        }
        // The batch may have been one request, or each update one.
        let mut standing = self.past.pairs.clone();
        standing.retain(|&(left, right)| self.graph.contains(left, right));
        self.check_steadiness(&standing, switch_cost_hundredths);
        self.check_steadiness(&(&standing - &self.past.removed), switch_cost_hundredths);
        if is_exact {
            assert!(100 * (summary.upper_bound - summary.weight) <= switch_cost_hundredths * summary.size, "{at:?}");
            assert_eq!(self.waiting_count(), 0, "{at:?}");
            self.check_none_is_better(switch_cost_hundredths);
        }
    }

    /// P10. A carrier that had more claims than places must also lose the pair of one that ends.
    fn check_steadiness(&self, old: &BTreeSet<Edge>, switch_cost_hundredths: u64) {
        let (old_claims, new_claims) = (count_rights(self.past.claims.keys()), self.claims.keys());
        let (lefts, rights): (BTreeSet<_>, BTreeSet<_>) =
            new_claims.filter(|pair| !self.past.claims.contains_key(pair)).copied().unzip();
        let old_room =
            |right| *self.past.capacities.get(&right).unwrap_or(&1).max(old_claims.get(&right).unwrap_or(&0));
        let is_forced = |(left, right): Edge| {
            lefts.contains(&left) || rights.contains(&right) || self.graph.capacity(right) < old_room(right)
        };
        for switch in Switch::between(old, &self.pairs).into_iter().filter(|it| !it.pairs().any(is_forced)) {
            let owed = switch_cost_hundredths as i64 * switch.undone.len() as i64;
            assert!(100 * switch.gain(&self.graph) >= owed, "{:?}: {switch:?}", (self.setup, self.batch));
        }
    }

    /// The reference has weights of 32 bits, so it cannot tell where the switch cost takes them beyond those.
    fn check_none_is_better(&self, switch_cost_hundredths: u64) {
        let divisor = if switch_cost_hundredths.is_multiple_of(100) { 100 } else { 1 };
        let value = |(left, right): Edge| {
            let bonus = if self.past.pairs.contains(&(left, right)) { switch_cost_hundredths } else { 0 };
            (100 * u64::from(self.graph.weight(left, right).unwrap()) + bonus) / divisor
        };
        let edges = self.graph.edges().map(|edge| Some((edge.0, edge.1, value(edge).try_into().ok()?)));
        if let Some(edges) = edges.collect::<Option<Vec<_>>>() {
            let best = Problem::new(edges, self.graph.capacities()).keeping(self.claims.keys().copied()).optimum();
            assert_eq!(
                self.pairs.iter().copied().map(value).sum::<u64>(),
                best.weight,
                "{:?}",
                (self.setup, self.batch)
            );
        }
    }
}
