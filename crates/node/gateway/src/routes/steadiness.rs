//! What a matching's summary says of how near the best it is, and of how steady.

use roundhouse_matching::{Exactness, Summary};
use roundhouse_model::Decimal;
use roundhouse_protocol::{Published, Terms};
use serde::Serialize;
use utoipa::ToSchema;

use super::weight::Weight;
use crate::graphs::Graph;

/// How near the best a matching is, and how steady.
#[derive(Serialize, ToSchema)]
pub(super) struct Steadiness {
    /// Each connected change since the previous result has gained at least this for every pair that it undid. It may be a fraction.
    switch_cost: Weight,
    /// Whether it is proved that no matching which keeps the claims is better, when each pair of the previous result counts
    /// `switch_cost` more.
    exact: bool,
    /// In a graph with costs, it is proved that no matching which keeps the claims and has `size` pairs costs less than this.
    #[serde(skip_serializing_if = "Option::is_none")]
    cost_bound: Option<Weight>,
}

impl Steadiness {
    pub fn of(graph: &Graph, result: &Published, Summary { size, weight, upper_bound, edges, .. }: Summary) -> Self {
        let gap = upper_bound.saturating_sub(weight);
        // The auction may undo a pair for any gain, if there is an edge. Only a bound that it has reached proves it exact.
        let own = graph.entry.definition.switch_cost.filter(|_| edges == 0).map_or(0, |cost| 100 * u64::from(cost));
        let Exactness { switch_cost_hundredths, is_exact, .. } =
            Exactness::decode(&result.summary).unwrap_or(Exactness { switch_cost_hundredths: own, is_exact: gap == 0 });
        let cost = graph.rules().total_cost(size, weight);
        Self {
            switch_cost: Weight::of_fraction(graph, Decimal::of(switch_cost_hundredths, 2)),
            exact: is_exact,
            cost_bound: cost.map(|cost| Weight::of(graph, cost.saturating_sub(gap))),
        }
    }
}

/// What a vertex, or one place of it, is worth in a graph with costs. In a result that is not `exact` it may be an estimate.
#[derive(Serialize, ToSchema)]
pub(super) struct Worth {
    /// How many pairs the matching would lose without the vertex: 0 or 1.
    pairs: u32,
    /// By how much the pairs' total cost would then rise. It may fall if a pair is lost.
    cost: f64,
}

impl Worth {
    /// That of a vertex with these `terms`, if `graph` has costs.
    ///
    /// Where its loss is not known, a price stands in unless the `result` is exact. It counts as a pair if it is near the `unmatched_cost`.
    pub fn of(graph: &Graph, result: &Published, terms: Terms) -> Option<Self> {
        let unmatched_cost = f64::from(graph.rules().unmatched_cost?);
        let (pairs, weight) = match terms.loss {
            Some(loss) => (loss.pairs, loss.weight as f64),
            None if Steadiness::of(graph, result, Summary::decode(&result.summary)?).exact => return None,
            None => (u32::from(terms.price? > unmatched_cost * 15.0 / 16.0), terms.price?),
        };
        let hundredths = ((weight - f64::from(pairs) * unmatched_cost) * 100.0).round() as i64;
        Some(Self { pairs, cost: Weight::of_fraction(graph, Decimal::of(hundredths, 2)).0.to_f64() })
    }
}
