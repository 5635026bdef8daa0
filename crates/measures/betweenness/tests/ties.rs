//! Equal scores go by text id, also where a ranking has no room for all of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use roundhouse_betweenness::{RANKS_MAX, Rank, RankedEdge};
use roundhouse_model::{Batch, Update, fnv};
use roundhouse_rounds::{Lockstep, Measure, Namer};

use crate::support::{measure, side_by_side};

#[test]
fn a_full_mesh_lists_the_edges_whose_names_come_first() {
    side_by_side([(1, false), (3, false), (3, true)], |(columns, is_directed)| {
        let names = Vec::from_iter((0..200).map(|at| format!("depot-{at:03}")));
        let edges = names.iter().flat_map(|src| names.iter().map(move |dst| [src.as_bytes(), dst.as_bytes()]));
        let edges = Vec::from_iter(edges.filter(|[src, dst]| src < dst || (is_directed && src > dst)));
        let (mut namer, mut updates) = (Namer::new(false, 1 << 20), Vec::new());
        for &ends in &edges {
            namer.push(Update::insert(0, 1), ends, &mut |update| updates.push(update)).unwrap();
        }
        let (plain, setup) = (measure(1, columns, 1), measure(1, columns, 1).setup());
        let mut cells = Lockstep::new(Arc::new(if is_directed { plain.directed() } else { plain }.named(setup)));
        setup.grid.cells().skip(1).for_each(|cell| drop(cells.reload(cell)));
        cells.run(Batch(1), &updates);

        let values = Vec::from_iter(cells.table(RankedEdge::TABLE).map(|(_, value)| value));
        let ordered = |[a, b]: [u64; 2]| if is_directed { [a, b] } else { [a.min(b), a.max(b)] };
        let first = BTreeSet::from_iter(edges[..RANKS_MAX].iter().map(|ends| ordered(ends.map(fnv))));
        assert!(first == RankedEdge::from_view(&values).map(|edge| edge.ends).collect());
    });
}
