//! A vertex cover that the [prices](super::prices) give, and that stays tight under a stream.
//!
//! Left vertices that can never all be matched get ever dearer, and so their neighbours ever cheaper. Those neighbours
//! and all the other left vertices are then König's cover. So we take the left vertices that are not *in surplus*, and
//! the right ones that are *scarce*. A whole line knows the same price of a vertex, so its home can count it.
//!
//! Prices are never exact, and the proof does not need them to be. An edge from a left vertex in surplus to a right one
//! that is not scarce is *bare*. Each cell has a mark on an end of every bare edge of its own, and counts the marks too.
//! An insert or a new price sets a mark, and only a look at all of the vertex's edges clears one.

use crate::layout::Side;
use crate::store::{Slot, Store};

/// How many marked vertices a job looks at. Marks that are rightly there stay, so this bounds the work on them.
const CHECKS_MAX: usize = 512;

/// This cell's share of the cover, at a moment when no ask is on its way.
pub fn cover(store: &Store) -> u64 {
    let [lefts, rights] = store.sides.each_ref().map(|side| side.table.census());
    let marks: u64 = store.sides.iter().map(|side| side.queues.exposed.count()).sum();
    lefts.at_home - lefts.surplus_at_home + lefts.unsure + rights.scarce_at_home + marks
}

/// Clears marks whose vertices have no bare edge.
pub fn check(store: &mut Store) {
    for side in Side::BOTH {
        let mut lap = store.sides[side].queues.exposed.lap();
        for _ in 0..CHECKS_MAX {
            let Some(slot) = store.sides[side].queues.exposed.next(&mut lap) else { break };
            if !has_bare_edge(store, side, slot) {
                store.sides[side].queues.exposed.clear(slot);
            }
        }
    }
}

fn has_bare_edge(store: &Store, side: Side, slot: Slot) -> bool {
    let is_out = |side: Side, slot| store.sides[side].table.prices(slot).own.is_out_of_cover(side);
    is_out(side, slot) && store.sides[side].adjacency.links(slot).any(|link| is_out(side.other(), link.neighbour()))
}
