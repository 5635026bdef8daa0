//! A vertex cover for a job that one pass has not proved good.
//!
//! Both ends of every pair make a cover only as small as 2+ε times the matching once next to no residual edge is left.
//! This one takes the pairs' ends on one side only. Each cell then covers its own edges of that side's other vertices, so
//! the free vertices around a hub cost one vertex a cell, however many they are.

use rustc_hash::FxHashSet;

use crate::layout::Side;
use crate::store::{Slot, Store};

/// A vertex with more edges than this in one cell is taken itself, without a look at its neighbours.
const DEGREE_MAX: usize = 32;
/// What remembering one vertex takes, when the set has just doubled.
const REMEMBERED_BYTES: usize = 18;

/// This cell's share of the cover that has the matched vertices of `side`. It uses up to `scratch_bytes`.
pub fn one_sided(store: &Store, side: Side, scratch_bytes: usize) -> u64 {
    let (near, far) = (&store.sides[side], &store.sides[side.other()]);
    let (mut size, mut taken) = (store.pairs.count + store.broken_count(), FxHashSet::<Slot>::default());
    for slot in (0..near.table.slots()).filter(|&slot| !near.table.state(slot).is_matched()) {
        let degree = near.adjacency.degree(slot, DEGREE_MAX);
        let neighbours = || near.adjacency.links(slot).map(|link| link.neighbour());
        if degree == DEGREE_MAX || neighbours().any(|other| far.adjacency.degree(other, DEGREE_MAX) <= degree) {
            size += 1;
            continue;
        }
        // One that there is no room to remember is counted again, which only makes the cover larger.
        for other in neighbours() {
            let has_room = taken.len() < scratch_bytes / REMEMBERED_BYTES;
            size += u64::from(if has_room { taken.insert(other) } else { !taken.contains(&other) });
        }
    }
    size
}
