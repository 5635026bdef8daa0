//! The exact optimum of a matching with weights and capacities, by the Hungarian method.
//!
//! Left vertices join one at a time. Every right vertex has a price, which is 0 while it has room, and every left vertex
//! is where its weight less the price is highest, or unmatched if that is nowhere positive. A newcomer takes the
//! cheapest chain of displacements, found by Dijkstra's search, and prices then rise so that all are content again.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use rustc_hash::FxHashMap;

use super::Pair;

/// A left vertex, and the weight of its edge to the right vertex in question.
type Holder = (usize, i64);

struct Right {
    capacity: usize,
    price: i64,
    holders: Vec<Holder>,
}

/// A left vertex moves from one right vertex to another. Either may be none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Move {
    loss: i64,
    /// Among equal losses, a move that ends the search comes first.
    displaces: bool,
    to: Option<usize>,
    from: Option<usize>,
    holder: Holder,
}

/// The greatest total weight of pairs that use each left vertex once, and each right vertex up to its capacity.
pub fn heaviest_matching(edges: impl Iterator<Item = (Pair, impl Into<i64>)>, capacity: impl Fn(u64) -> usize) -> u64 {
    let (mut options, mut places, mut rights) = (BTreeMap::<_, Vec<_>>::new(), FxHashMap::default(), Vec::new());
    for ((left, right), weight) in edges.filter(|&((_, right), _)| capacity(right) > 0) {
        let place = *places.entry(right).or_insert_with(|| {
            rights.push(Right { capacity: capacity(right), price: 0, holders: Vec::new() });
            rights.len() - 1
        });
        options.entry(left).or_default().push((place, weight.into()));
    }
    let options = Vec::from_iter(options.into_values());
    (0..options.len()).for_each(|left| join(left, &options, &mut rights));
    rights.iter().flat_map(|right| &right.holders).map(|&(_, weight)| weight as u64).sum()
}

/// The same among the matchings of just `size` pairs, or 0 if there is none.
///
/// All other left vertices get a place at a made-up right vertex. That outweighs any pair, and any pair outweighs all weights.
pub fn heaviest_of_size(edges: &[(Pair, i64)], capacity: impl Fn(u64) -> usize, size: u64) -> u64 {
    let (lefts, rights): (BTreeSet<u64>, BTreeSet<u64>) = edges.iter().map(|edge| edge.0).unzip();
    let made_up = (0..).find(|id| !rights.contains(id)).expect("some id is free");
    let others = (lefts.len() as u64).saturating_sub(size);
    let much = (1 + edges.iter().map(|edge| edge.1).max().unwrap_or(0)) * (1 + lefts.len() as i64);
    let real = edges.iter().map(|&(pair, weight)| (pair, much + weight));
    let all = real.chain(lefts.iter().map(|&left| ((left, made_up), 2 * much)));
    let total = heaviest_matching(all, |right| if right == made_up { others as usize } else { capacity(right) });
    total.saturating_sub((size + 2 * others) * much as u64)
}

fn join(newcomer: usize, options: &[Vec<(usize, i64)>], rights: &mut [Right]) {
    let is_full = |right: usize| rights[right].holders.len() == rights[right].capacity;
    let moves = |left: usize, from, loss| {
        let to = |&(to, weight): &(usize, i64)| (Some(to), weight, weight - rights[to].price);
        let all = Vec::from_iter(options[left].iter().map(to).chain([(None, 0, 0)]));
        all.into_iter().map(move |(to, weight, gain)| {
            Reverse(Move { loss: loss - gain, displaces: to.is_some_and(is_full), to, from, holder: (left, weight) })
        })
    };
    let mut queue = BinaryHeap::from_iter(moves(newcomer, None, 0));
    let mut reached = FxHashMap::default();
    let last = loop {
        let Reverse(next) = queue.pop().expect("the newcomer can always stay unmatched");
        let Some(to) = next.to.filter(|_| next.displaces) else { break next };
        if let Entry::Vacant(entry) = reached.entry(to) {
            entry.insert(next);
            let Right { price, holders, .. } = &rights[to];
            queue.extend(holders.iter().flat_map(|&(left, weight)| moves(left, Some(to), next.loss + weight - price)));
        }
    };
    reached.iter().for_each(|(&right, entry)| rights[right].price += last.loss - entry.loss);
    for step in std::iter::successors(Some(last), |step| Some(reached[&step.from?])) {
        step.from.into_iter().for_each(|from| rights[from].holders.retain(|holder| holder.0 != step.holder.0));
        step.to.into_iter().for_each(|to| rights[to].holders.push(step.holder));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn by_trying_all(edges: &[(Pair, u32)], left: u64, room: [usize; 4]) -> u64 {
        if left == 7 {
            return 0;
        }
        let with = |&((_, right), weight): &(Pair, u32)| {
            let mut room = room;
            room[right as usize] = room[right as usize].checked_sub(1)?;
            Some(u64::from(weight) + by_trying_all(edges, left + 1, room))
        };
        let own = edges.iter().filter(|edge| edge.0.0 == left);
        own.filter_map(with).fold(by_trying_all(edges, left + 1, room), u64::max)
    }

    #[test]
    fn the_best_assignment_agrees_with_trying_every_matching() {
        let mut rng = fastrand::Rng::with_seed(1);
        for weight_max in [1, 5, 1000, u32::MAX].into_iter().cycle().take(2000) {
            let room = [(); 4].map(|()| rng.usize(..4));
            let all = (0..28).map(|at| (at / 4, at % 4));
            let edges =
                Vec::from_iter(all.filter_map(|pair| Some((pair, rng.u32(1..=weight_max))).filter(|_| rng.bool())));
            let exact = heaviest_matching(edges.iter().copied(), |right| room[right as usize]);
            assert_eq!(exact, by_trying_all(&edges, 0, room), "{edges:?} with {room:?}");
        }
    }
}
