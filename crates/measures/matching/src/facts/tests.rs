//! The facts do not depend on their method.

use roundhouse_model::{Coin, Grid, Op, Update};
use roundhouse_rounds::{Change, Stripes};

use super::{Facts, Method};
use crate::layout::Layout;
use crate::solver::{Solver, Terms};
use crate::store::Stored;

/// Vertices come and go in waves, so that slots are used again and gaps are closed.
fn updates(batch: u64) -> Vec<Update> {
    let update = |coin: Coin| {
        let [left, right] = [0, 1].map(|at| batch / 40 * 150 + coin.below(at, 1 + coin.below(at + 2, 200)));
        let ttl_ms = 1 + coin.below(4, 300) as u32;
        match coin.below(5, 24) {
            0 => Update::on_vertex(Op::ExpireRight, right).lasting(ttl_ms),
            1 => Update::on_vertex(Op::ClearLeft, left),
            2 => Update::on_edge(Op::Block, left, right).lasting(ttl_ms),
            3 => Update::capacity(right, ttl_ms % 4),
            4..8 => Update::claim(left, right, 7).lasting(ttl_ms),
            8 => Update::release(left, right, 7),
            _ => Update::weighted(left, right, ttl_ms),
        }
    };
    let gone = (0..batch / 40 * 150).map(|left| Update::on_vertex(Op::DeleteLeft, left));
    [Update::time(10 * batch)]
        .into_iter()
        .chain(gone)
        .chain((0..200).map(|at| update(Coin::new(batch).with(at))))
        .collect()
}

/// Returns what readers are shown.
fn apply(facts: &mut Facts<u32>, batch: u64, method: &mut impl Method) -> Vec<Change> {
    let mut view = Vec::new();
    facts.apply(&updates(batch), method, &mut |_| {});
    facts.end_batch(method, &mut view);
    view
}

fn saved(facts: &Facts<u32>) -> Vec<u8> {
    let mut bytes = Vec::new();
    facts.save_head(&mut bytes).and_then(|()| facts.save_increment(Stripes::ALL, &mut bytes)).unwrap();
    bytes
}

#[test]
fn facts_that_are_replayed_alone_from_an_old_base_are_the_same_bytes_as_under_a_method() {
    let new = || Facts::<u32>::new(Layout::new(1, Grid::new(1, 1)), [0; 2], None);
    let (mut served, mut solver, mut alone) = (new(), Solver::default(), new());
    let (mut claims_max, mut compactions) = (0, 0);
    for batch in 0..200 {
        assert_eq!(apply(&mut served, batch, &mut solver), apply(&mut alone, batch, &mut ()));
        solver.solve(&served, Terms::new(900, 2000, 100), &mut |_, _| {});
        served.tidy(true).inspect(|gaps| solver.compact(&served, gaps));
        compactions += u32::from(alone.tidy(true).is_some());
        claims_max = claims_max.max(alone.sums().claims.count);
        assert!(saved(&served) == saved(&alone), "batch {batch}");
        if batch % 70 == 0 {
            alone = new();
            alone.load(&mut &saved(&served)[..]).unwrap();
        }
    }
    assert!(claims_max > 5 && compactions > 1, "{claims_max}, {compactions}");
}
