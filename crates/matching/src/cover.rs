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
/// A vertex with a lower weight than this has options of its own, and is not just one of many around a hub.
const WEIGHT_MAX: f32 = 0.5;

/// A cell's shares of two covers that have the matched vertices of one side. Both are 0 until they have been counted.
#[derive(Clone, Copy, Default)]
pub struct OneSided {
    /// The rest is what each cell takes for its own edges, so a free vertex may count several times.
    pub paired: u64,
    /// This one takes the cheap free vertices whole, at their homes, as all the cells of a line know the same price. It
    /// is the smaller unless the prices are stale.
    pub cheap: u64,
}

/// Counts this cell's shares for `side`, in up to `scratch_bytes`.
pub fn one_sided(store: &Store, side: Side, scratch_bytes: usize) -> OneSided {
    let table = &store.sides[side].table;
    let is_cheap = |slot| table.prices(slot).own.is_known() && table.prices(slot).own.weight() < WEIGHT_MAX;
    let unmatched = || (0..table.slots()).filter(|&slot| !table.state(slot).is_matched());
    let [cheap, dear] = [true, false]
        .map(|cheap| of_edges(store, side, unmatched().filter(|&slot| is_cheap(slot) == cheap), scratch_bytes));
    let cheap_at_home = unmatched().filter(|&slot| table.state(slot).is_home() && is_cheap(slot)).count() as u64;
    let common = store.pairs.count + store.broken_count() + dear;
    OneSided { paired: common + cheap, cheap: common + cheap_at_home }
}

/// The size of a cover of the edges that this cell has at `slots`.
fn of_edges(store: &Store, side: Side, slots: impl Iterator<Item = Slot>, scratch_bytes: usize) -> u64 {
    let (near, far) = (&store.sides[side], &store.sides[side.other()]);
    let (mut size, mut taken) = (0, FxHashSet::<Slot>::default());
    for slot in slots {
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
