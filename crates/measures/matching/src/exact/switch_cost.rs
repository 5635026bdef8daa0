//! The switch cost of a graph whose definition has none.

use crate::Matching;
use crate::solver::UNIT;
use crate::store::Sum;

/// A pair is undone for this many percent of the pairs' mean weight, or of their mean cost. See journal/exact-solver.md.
const PERCENT: u64 = 3;

/// The switch cost for a job that follows a result with these `pairs` and the `last` switch cost, in [`UNIT`]s.
///
/// It stays until it is a quarter off, as each change visits all loads, and each fall undoes some pairs.
pub fn choose(measure: &Matching, pairs: Sum, last: i64) -> i64 {
    let total = measure.unmatched_cost.map_or(pairs.weight, |cost| pairs.count * u64::from(cost) - pairs.weight);
    let wanted = (total * (PERCENT * UNIT as u64 / 100) / pairs.count.max(1)) as i64;
    if (wanted - last).abs() * 4 > wanted { wanted } else { last }
}
