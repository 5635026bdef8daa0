//! The contract's sum, by which anyone can check a bound.

use std::collections::BTreeMap;

use roundhouse_rounds::Tariff;

use super::{Checked, count_rights};

impl Checked {
    /// A result after which no job need come must have prices, and any that a result has must prove its bound.
    pub(super) fn check_prices(&self, must_have_them: bool) {
        let at = (self.setup, self.batch);
        let Some(prices) = self.grid.prices() else {
            return assert!(!must_have_them, "{at:?} has no prices");
        };
        let (unit, claims) = (10_u128.pow(Tariff::PLACES.into()), count_rights(self.claims.keys()));
        let places = |right| self.graph.capacity(right).saturating_sub(claims.get(&right).copied().unwrap_or(0));
        let (claimed, mut profits) = (BTreeMap::from_iter(self.claims.keys().copied()), BTreeMap::<u64, u128>::new());
        for (left, right, weight) in self.graph.weighted_edges() {
            let (weight, price) = (u128::from(weight) * unit, prices.get(&right).copied().unwrap_or(0));
            let profit = match claimed.get(&left) {
                Some(&own) if own == right => weight,
                None if places(right) > 0 => weight.saturating_sub(price),
                _ => 0,
            };
            profits.entry(left).and_modify(|best| *best = profit.max(*best)).or_insert(profit);
        }
        let rents = prices.iter().map(|(&right, price)| price * u128::from(places(right)));
        let sum = rents.chain(profits.into_values()).sum::<u128>() / unit;
        assert!(sum <= self.summary.upper_bound.into(), "{at:?}: the prices prove {sum}, and not {:?}", self.summary);
    }
}
