//! The last resort of a small grid, when more is free than its hosts can hold: the cells take turns, and match in place.
//!
//! In each turn every vertex is at the disposal of one cell of its line at most. That cell pairs it greedily over its own
//! edges, and tells the lines. No edge travels, so a turn takes one exchange and is limited only by its news. After as
//! many turns as the grid is long, every edge has had its chance. The matching is then maximal, which proves the bound.

use crate::layout::{Position, Side};
use crate::news::Herald;
use crate::store::{Slot, Status, Store};

/// Vertices choose in these classes of their degree in the cell, as those with few edges are the first to be stranded.
const DEGREES_MAX: [usize; 4] = [1, 2, 8, usize::MAX];

/// Pairs what this cell may in turn number `turn`, as far as `herald` has room.
pub fn take_turn(store: &mut Store, turn: u32, herald: &mut Herald) {
    for degree_max in DEGREES_MAX {
        for side in Side::BOTH {
            let mut lap = store.sides[side].queues.dirty.lap();
            while herald.has_room()
                && let Some(slot) = store.sides[side].queues.dirty.next(&mut lap)
            {
                if store.sides[side].adjacency.degree(slot, usize::MAX) <= degree_max
                    && let Some(mate) = best_mate(store, turn, side, slot)
                {
                    herald.tell(store, side.arrange(slot, mate), true);
                }
            }
        }
    }
}

/// The scarcest neighbour that a vertex can be paired with in this turn.
fn best_mate(store: &Store, turn: u32, side: Side, slot: Slot) -> Option<Slot> {
    if !is_at_disposal(store, turn, side, slot) {
        return None;
    }
    let neighbours = store.sides[side].adjacency.links(slot).map(|link| link.neighbour());
    let options = neighbours.filter(|&other| is_at_disposal(store, turn, side.other(), other));
    options.min_by_key(|&other| store.sides[side.other()].plenty(other))
}

/// Whether the vertex is free, and no other cell may pair it in this turn.
///
/// The cells of one diagonal share no vertex, so the diagonals take turns. A grid of one line would then keep only one
/// cell busy, so there each vertex goes round by itself, beginning at its home.
#[inline]
fn is_at_disposal(store: &Store, turn: u32, side: Side, slot: Slot) -> bool {
    let (layout, table, [column, row]) = (&store.layout, &store.sides[side].table, store.here);
    let has_come = |first: Position, position: Position| {
        (usize::from(first) + turn as usize) % layout.long_line_len() == usize::from(position)
    };
    table.state(slot).status() == Status::Free
        && match [side, side.other()].map(|side| layout.line_len(side)) {
            [1, _] => true,
            [_, 1] => has_come(layout.home_position(side, table.id(slot)), store.here[side]),
            _ => has_come(row, column),
        }
}
