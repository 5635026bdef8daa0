//! A graph that moves to another grid goes on as if it had stayed.

#[allow(dead_code, reason = "the other tests use the rest")]
mod common;

use common::{Checked, ROOMY, setup};
use roundhouse_model::Update;
use roundhouse_workload::Workload;

/// Little working memory leaves the matching short of the optimum, so that a new grid would find something to change.
#[test]
fn a_move_changes_no_pair_and_keeps_the_prices() {
    for family in ["wide", "weighted-dense", "fleets"] {
        let mut workload = Workload::named(family, 40_000, 7).unwrap();
        let mut old = Checked::with_weights(setup(1, (1, 3), 1 << 20), workload.is_weighted());
        old.run(&workload.load(usize::MAX));
        let moved = |old: &Checked, shape| {
            let mut new = Checked::with_weights(setup(2, shape, ROOMY), workload.is_weighted());
            new.run(&old.grid.contents());
            assert!(new.pairs == old.pairs, "{family}, {shape:?}");
            assert_eq!((new.summary, new.unfinished), (old.summary, old.unfinished), "{family}, {shape:?}");
            new
        };
        assert!(moved(&old, (3, 3)).unfinished, "{family}: the search must go on where it had not ended");

        old.rest();
        for shape in [(1, 1), (1, 3), (4, 4)] {
            let mut new = moved(&old, shape);
            (0..3).for_each(|_| drop(new.run(&[])));
            assert_eq!(new.summary, old.summary, "{family}, {shape:?}");
            new.run(&[Update::insert(u64::MAX, u64::MAX)]);
            let [before, after] = [&old, &new].map(|grid| grid.summary.upper_bound as f64);
            assert!(after < 1.02 * before, "{family}, {shape:?}: the bound went from {before} to {after}");
        }
    }
}
