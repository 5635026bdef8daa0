//! Graphs built to defeat a matcher. Each has about `edges` edges, and lists the misleading ones first.
//!
//! In all but [`stars`] and [`scattered`], left `i` has an edge to right `i`, so the maximum matches every left vertex.

use crate::dice::Dice;
use crate::{Edge, WeightedEdge};

/// Nested classes: left `i` can only take rights from `i` up, so every other choice strands somebody.
pub fn nested(edges: usize, seed: u64) -> Vec<Edge> {
    const DECOYS: usize = 15;
    let (count, mut dice) = (edges.div_ceil(DECOYS + 1), Dice::new(seed, "nested"));
    finish((0..count * DECOYS).map(|i| i / DECOYS).map(|left| (left, left + dice.below(count - left))), count)
}

/// A core whose edges form a maximal matching of half the maximum, in which each core vertex takes an outsider.
///
/// Every outsider also has edges to a few popular vertices, which can serve almost none of them. That makes outsiders
/// look better off than the core, so matching the lowest degrees first falls into the trap too.
pub fn half(edges: usize, seed: u64) -> Vec<Edge> {
    const CORE_DEGREE: usize = 3;
    const POPULAR: usize = 6;
    let (core, mut dice) = (edges.div_ceil(CORE_DEGREE + 2 * POPULAR + 2), Dice::new(seed, "half"));
    // The core is lefts `0..core` and rights `core..2 * core`. The popular vertices come after the outsiders.
    let mut decoys: Vec<_> = (0..core).map(|left| (left, core + left)).collect();
    decoys.extend((core..core * CORE_DEGREE).map(|i| (i % core, core + dice.below(core))));
    for popular in 2 * core..2 * core + POPULAR {
        decoys.extend((0..core).flat_map(|i| [(core + i, popular), (popular, i)]));
    }
    finish(decoys.into_iter(), 2 * core + POPULAR)
}

/// Separate paths of 3 to 33 edges, whose even edges come first. Each must then be flipped from end to end.
pub fn paths(edges: usize, seed: u64) -> Vec<Edge> {
    let (mut decoys, mut count, mut dice) = (Vec::new(), 0, Dice::new(seed, "paths"));
    while decoys.len() + count < edges {
        let last = count + 1 + dice.below(16);
        decoys.extend((count..last).map(|left| (left, left + 1)));
        count = last + 1;
    }
    finish(decoys.into_iter(), count)
}

/// Six layers, each with many edges into the next. Taking those strands a whole layer, 11 edges from any help.
pub fn layers(edges: usize, seed: u64) -> Vec<Edge> {
    const LAYERS: usize = 6;
    const DECOYS: usize = 8;
    let (width, mut dice) = (edges.div_ceil((LAYERS - 1) * DECOYS + LAYERS), Dice::new(seed, "layers"));
    let lefts = (0..(LAYERS - 1) * width * DECOYS).map(|i| i / DECOYS);
    finish(lefts.map(|left| (left, (left / width + 1) * width + dice.below(width))), LAYERS * width)
}

/// Stars of five edges, with their centres on the left and on the right by turns. Neither side is a good cover.
pub fn stars(edges: usize, _seed: u64) -> Vec<Edge> {
    (0..edges as u64).map(|i| if i / 5 % 2 == 0 { (i - i % 5, i) } else { (i, i - i % 5) }).collect()
}

/// Random edges, three to a vertex: too few for degrees or prices to say much, and enough to choose wrongly.
pub fn scattered(edges: usize, seed: u64) -> Vec<Edge> {
    let (count, mut dice) = (edges.div_ceil(3), Dice::new(seed, "scattered"));
    (0..edges).map(|_| (dice.below(count) as u64, dice.below(count) as u64)).collect()
}

/// [`half`] with weights: the core's own edges are 1 to 3% heavier than those to its outsiders, which are worth twice as
/// much together. Cores of 2 to 2,000 vertices have prices of their own, and light edges join everybody at random.
pub fn tempting(edges: usize, seed: u64) -> Vec<WeightedEdge> {
    const CORE_DEGREE: usize = 6;
    const LIGHT_DEGREE: usize = 2;
    let (core, mut dice) = (edges.div_ceil(CORE_DEGREE + 2 * LIGHT_DEGREE + 2), Dice::new(seed, "tempting"));
    let (mut all, mut start) = (Vec::new(), 0);
    while start < core {
        let size = ((2.0 * 1_000f64.powf(dice.unit())) as usize).min(core - start);
        let price = 10_000.0 * (1.0 + 9.0 * dice.unit());
        let mut add =
            |left: usize, right: usize, share: f64| all.push((left as u64, right as u64, (price * share) as u32));
        for left in start..start + size {
            add(left, core + left, 1.025 + 0.005 * dice.unit());
            (1..CORE_DEGREE).for_each(|_| add(left, core + start + dice.below(size), 1.01 + 0.01 * dice.unit()));
            for outsider in [left, core + left] {
                add(outsider, outsider, 1.0 - 0.005 * dice.unit());
                (0..LIGHT_DEGREE).for_each(|_| add(outsider, dice.below(2 * core), 0.002 * (1.0 + dice.unit())));
            }
        }
        start += size;
    }
    // Of an edge that came up twice, the heavier stays.
    all.sort_unstable_by_key(|&(left, right, weight)| (left, right, !weight));
    all.dedup_by_key(|edge| (edge.0, edge.1));
    all.sort_by_key(|edge| !edge.2);
    all
}

/// The decoys, and then the perfect matching of `count` pairs.
fn finish(decoys: impl Iterator<Item = (usize, usize)>, count: usize) -> Vec<Edge> {
    decoys.chain((0..count).map(|i| (i, i))).map(|(left, right)| (left as u64, right as u64)).collect()
}
