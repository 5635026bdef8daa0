//! The matching as a kind of measure.

use std::sync::Arc;

use roundhouse_matching::{Batching, Blocks, Exact, Filter, Matching, Summary, Table};
use roundhouse_plan::Cluster;
use roundhouse_rounds::{ClaimsTable, Definition, Figures, Kind, Layout, Measure, Method, Setup, TICK_CLAIMS_MIN};

/// A lean cell has this many times less working memory, and so takes more exchanges to mend a storm.
const LEAN_DIVISOR: u64 = 4;
/// Working memory stops growing at 20 MiB, so a larger cell has too little of it to gain a tenth.
const LEAN_CELL_BYTES_MAX: u64 = 128 << 20;

/// `{"measure": "matching"}`.
pub struct MatchingKind {
    batching: Batching,
    filters_all: bool,
}

impl MatchingKind {
    /// For the batches that `cluster` has.
    pub fn of(cluster: &Cluster) -> Self {
        let batching = if cluster.manual_batches { Batching::Manual } else { Batching::Stream };
        // Whoever asked for blocks did so for P10.
        Self { batching, filters_all: cluster.filter || cluster.blocks }
    }

    /// The filter that stands before the auction's results from format 18 on, if the graph has one.
    fn filter(&self, &Definition { switch_cost, .. }: &Definition) -> Option<Filter> {
        (self.filters_all || switch_cost.is_some()).then_some(Filter { switch_cost })
    }
}

impl Kind for MatchingKind {
    fn name(&self) -> &'static str {
        "matching"
    }

    fn is_bipartite(&self) -> bool {
        true
    }

    fn is_weighted(&self) -> Option<bool> {
        None
    }

    fn is_urgent(&self) -> bool {
        true
    }

    fn takes(&self, field: &str) -> bool {
        ["objective", "ids"].contains(&field)
    }

    fn gains_by_being_lean(&self, setup: Setup) -> bool {
        setup.cell_bytes_max <= LEAN_CELL_BYTES_MAX
    }

    fn has_exact_method(&self) -> bool {
        true
    }

    fn build(&self, definition: &Definition, layout: &Layout) -> Arc<dyn Measure> {
        let least_bytes = Matching::new(layout.setup).quota_bytes_for_claims(layout.claims_min);
        let (quota_bytes, named_claims_min) = match layout.claims_min {
            TICK_CLAIMS_MIN.. => (layout.working_quota_bytes.max(least_bytes), layout.claims_min),
            _ => (layout.working_quota_bytes, layout.claims_min.min(roundhouse_rounds::IMPORTED_CLAIMS_MAX)),
        };
        let lean_bytes = least_bytes.clamp(quota_bytes / LEAN_DIVISOR, quota_bytes);
        let matching = Matching::new(layout.setup)
            .with_batching(self.batching)
            .with_costs(definition.unmatched_cost, definition.switch_cost.unwrap_or(0))
            .weighted(definition.is_weighted)
            .with_real_charges(layout.has_real_charges)
            .with_hurried_import(layout.has_hurried_import)
            .working_within(if layout.is_lean { lean_bytes } else { quota_bytes });
        let matching = match layout.method {
            Method::Distributed if layout.has_blocks => {
                matching.solved_in_blocks(Blocks { switch_cost: definition.switch_cost })
            }
            Method::Distributed => self.filter(definition).into_iter().fold(matching, Matching::filtered),
            Method::Exact => matching.solved_exactly(Exact { switch_cost: definition.switch_cost, ..Exact::default() }),
        };
        if definition.has_text_ids {
            Arc::new(matching.named_with_room_for(named_claims_min))
        } else {
            Arc::new(matching)
        }
    }

    fn figures(&self, summary: &[u8]) -> Option<Figures> {
        Summary::decode(summary).map(|Summary { edges, graph_digest, .. }| Figures {
            edges,
            graph_digest,
            others: Vec::new(),
        })
    }

    fn claims(&self, summary: &[u8]) -> Option<ClaimsTable> {
        Some(ClaimsTable { table: Table::Claims as u8, count: Summary::decode(summary)?.claimed })
    }

    fn pairs_table(&self) -> Option<u8> {
        Some(Table::PairsByLeft as u8)
    }
}

#[cfg(test)]
mod tests {
    use std::any::Any;

    use roundhouse_model::Grid;
    use roundhouse_rounds::Named;

    use super::*;

    #[test]
    fn a_layout_for_ticks_takes_a_thousand_claims_on_any_grid_however_lean_and_with_any_ids() {
        let grids =
            [(1, 1), (1, 3), (2, 2), (7, 7), (15, 15), (31, 32)].map(|(rows, columns)| Grid::new(rows, columns));
        for (grid, flags) in grids.into_iter().flat_map(|grid| (0..4).map(move |flags| (grid, flags))) {
            let alone = Layout::alone(Setup { seed: 1, grid, cell_bytes_max: 200 << 20, epsilon_thousandths: 100 });
            let layout =
                Layout { working_quota_bytes: 4 << 20, is_lean: flags & 1 > 0, claims_min: TICK_CLAIMS_MIN, ..alone };
            let definition = Definition { has_text_ids: flags & 2 > 0, ..Definition::new("matching", true) };
            let measure = MatchingKind::of(&Cluster::default()).build(&definition, &layout);
            let matching = (Named::unwrapped(&*measure) as &dyn Any).downcast_ref::<Matching>().unwrap();
            assert!(matching.claims_per_job_max() >= 1_024, "{layout:?}, {definition:?}");
        }
    }
}
