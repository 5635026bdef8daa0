//! Two ways to write a greedy matching as a dataflow.

use differential_dataflow::VecCollection;
use differential_dataflow::operators::Iterate;
use differential_dataflow::operators::iterate::Variable;
use roundhouse_model::mix;

use crate::store::Link;

/// A changing set of edges. Its times are batches.
pub type Edges<'scope> = VecCollection<'scope, u32, Link, i32>;

/// The matching as a function of the graph alone, which is how differential is meant to be used.
///
/// In each round, every free left vertex proposes to its first free neighbour, and every neighbour accepts one. Each
/// vertex has an order of its own: that of its neighbours' numbers, exclusive-or a hash of its own.
pub fn fixed_point(edges: Edges<'_>) -> Edges<'_> {
    let salt = |vertex: u32| mix(vertex.into()) as u32;
    let by_right = edges.clone().map(|(left, right)| (right, left)).arrange_by_key();
    edges.clone().filter(|_| false).iterate(|scope, pairs| {
        let taken = pairs.clone().map(|(_, right)| right).arrange_by_self();
        let lost = by_right.enter(scope).join_core(taken, |&right, &left, _| Some((left, right)));
        let options =
            edges.enter(scope).concat(lost.negate()).map(move |(left, right)| (left, Some(right ^ salt(left))));
        // `None` sorts first, and so silences a matched vertex without a second join over all the edges.
        let proposals = options
            .concat(pairs.clone().map(|(left, _)| (left, None)))
            .reduce(move |&left, options, out| out.extend(options[0].0.map(|key| (key ^ salt(left), 1))));
        let accepted = proposals
            .map(move |(left, right)| (right, left ^ salt(right)))
            .reduce(move |&right, suitors, out| out.push((suitors[0].0 ^ salt(right), 1)));
        pairs.concat(accepted.map(|(right, left)| (left, right))).consolidate()
    })
}

/// Each batch's matching is fed back into the next. Pairs stay while their edges do, and only the edges between free
/// vertices go through the [`fixed_point`].
pub fn feedback(edges: Edges<'_>) -> Edges<'_> {
    let (next, previous) = Variable::new(edges.scope(), 1);
    let previous: Edges<'_> = previous;
    let by_left = edges.clone().arrange_by_key();
    let kept = (by_left.clone())
        .join_core(previous.arrange_by_key(), |&left, &right, &mate| (right == mate).then_some((left, right)));

    let matched_lefts = kept.clone().map(|(left, _)| left).arrange_by_self();
    let of_matched_lefts = by_left.join_core(matched_lefts, |&left, &right, _| Some((left, right)));
    let of_free_lefts = edges.concat(of_matched_lefts.negate()).map(|(left, right)| (right, left));
    let residual = of_free_lefts.antijoin(kept.clone().map(|(_, right)| right)).map(|(right, left)| (left, right));

    let pairs = kept.concat(fixed_point(residual.consolidate())).consolidate();
    next.set(pairs.clone());
    pairs
}
