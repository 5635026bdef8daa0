//! What an edge is worth in a storm, going by the [prices](crate::search) of its ends.
//!
//! The product of the two weights is the edge's part in a fractional maximum matching. Most edges of a dense graph have
//! next to none: taking one strands a vertex that had no other choice. Without prices all edges are worth the same.

use crate::store::{Slot, Vertices};

const UNPRICED: f32 = 1.0 / 32.0;
/// The first solve takes no edge that is worth less than this, or than so many times the mean if that is less.
///
/// A vertex with no better edge in its own cell is better off visiting. A higher bar sends more than the solvers can hear.
const BAR_MAX: f32 = 1.0 / 50.0;
const BAR_PER_MEAN: f32 = 2.0;

/// The worth of the edge from `slot` to `other`. Those at one vertex add up to about one.
#[inline]
pub fn worth(near: &Vertices, slot: Slot, far: &Vertices, other: Slot) -> f32 {
    let product = near.table.prices(slot).own.weight() * far.table.prices(other).own.weight();
    if product > 0.0 { product } else { UNPRICED }
}

/// The least worth of an edge between residents, in a graph that had so many pairs and edges.
pub fn bar(pairs: u64, edges: u64) -> f32 {
    BAR_MAX.min(BAR_PER_MEAN * pairs as f32 / edges.max(1) as f32)
}

/// How many options a vertex has, on a scale where only the order counts.
#[inline]
pub fn plenty(vertices: &Vertices, slot: Slot) -> u8 {
    match vertices.table.prices(slot).own {
        price if price.is_known() => !price.steps,
        _ => vertices.adjacency.degree(slot, u8::MAX.into()) as u8,
    }
}
