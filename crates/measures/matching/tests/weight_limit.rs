//! No graph is allowed more edges than would keep its matching's weight within 64 bits.

use std::collections::BTreeSet;
use std::sync::Arc;

use roundhouse_matching::Exact;
use roundhouse_model::{Batch, Op, Update, mix};
use roundhouse_rounds::{Lockstep, Measure};

use super::common::{ROOMY, TINY, matching, setup};

/// So many pairs of the greatest weight come to the greatest number.
const PAIRS_MAX: u64 = (1 << 32) + 1;

#[test]
fn the_edges_that_a_graph_may_still_get_and_its_loads_come_to_the_most_pairs_that_fit() {
    let on = |shape, bytes| matching(setup(1, shape, bytes)).weighted(true);
    assert_eq!(on((2, 2), ROOMY).weighted(false).empty().edges_left, None);
    for measure in [on((1, 1), ROOMY).solved_exactly(Exact::default()), on((2, 3), ROOMY), on((3, 2), TINY)] {
        assert_eq!(measure.empty().edges_left, Some(PAIRS_MAX));
        let (mut grid, mut edges) = (Lockstep::new(Arc::new(measure)), BTreeSet::new());
        for batch in 1..=12 {
            let drawn = (0..1_500).map(|at| mix(batch << 32 | at)).map(|it| (100 + it % (100 * batch), it >> 56));
            let mut updates = vec![Update::on_vertex(Op::DeleteLeft, 100 + batch)];
            edges.retain(|edge: &(u64, u64)| edge.0 != 100 + batch);
            // Fifty loads are claimed in one batch, and released in the next.
            for (left, right) in drawn.chain((0..50).map(|id| (id, 1_000 + id))) {
                edges.insert((left, right));
                updates.push(Update::weighted(left, right, u32::MAX - right as u32));
            }
            updates.extend((0..50).map(|id| [Update::release, Update::claim][batch as usize % 2](id, 1_000 + id, 7)));
            let counted = PAIRS_MAX - grid.run(Batch(batch), &updates).outcome.edges_left.unwrap();
            let load_count = BTreeSet::from_iter(edges.iter().map(|edge| edge.0)).len() as u64;
            assert!((load_count..2 * load_count + 100).contains(&counted), "{counted} for {load_count} loads");
        }
    }
}
