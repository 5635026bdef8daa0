//! Picking residual edges: those whose ends are both free.

use super::Seating;
use super::courier::Courier;
use super::shortlist::Shortlist;
use crate::layout::Side;
use crate::records::Role;
use crate::store::{Slot, Store};

/// More residual edges than this at one vertex in one cell give a solver nothing but work.
const PICKS_MAX: usize = 16;
/// They are picked from among this many.
const OPTIONS_MAX: usize = 64;

/// How much less an edge is worth if its ends hash to different seats.
const APART_COST: u32 = 12;

/// Counts the picks at each vertex of one side, so that a freed hub cannot draw the whole sample to itself.
///
/// Far-apart slots may share a counter, which at worst puts an edge off to another pass.
struct Picks(Vec<u8>);

impl Picks {
    fn count(&mut self, slot: Slot) -> &mut u8 {
        let at = slot as usize & (self.0.len() - 1);
        &mut self.0[at]
    }
}

/// Cleans the dirty vertices that have no residual edge, and sends up to `room` residual edges of the others.
pub fn send_residual(store: &mut Store, courier: &mut Courier, room: usize) {
    let (seating, mut list, mut options) = (courier.seating, Shortlist::new(room), Vec::with_capacity(OPTIONS_MAX));
    let dirty = store.sides.iter().map(|side| side.queues.dirty.count() as usize).sum::<usize>();
    let mut picks = Picks(vec![0; (16 * dirty).min(4 * room).next_power_of_two()]);
    for side in [seating.chooser, seating.chooser.other()] {
        picks.0.fill(0);
        let mut lap = store.sides[side].queues.dirty.lap();
        while let Some(slot) = store.sides[side].queues.dirty.next(&mut lap) {
            let is_open = |other| room > 0 && usize::from(*picks.count(other)) < PICKS_MAX;
            if !find_options(store, courier, side, slot, is_open, &mut options) {
                store.sides[side].queues.dirty.clear(slot);
            }
            for (cost, other) in cheapest(store, &seating, side, slot, &mut options) {
                *picks.count(other) = picks.count(other).saturating_add(1);
                list.consider(cost, side.arrange(slot, other));
            }
        }
    }
    drop(picks);
    list.finish().for_each(|(_, slots)| _ = courier.offer(store, slots, Role::Residual));
}

/// Takes the best of a vertex's options, each with a cost by which it competes with those of other vertices.
///
/// Scarce ends go first, as the others will still find a mate in a later pass. So do edges whose ends hash to one seat,
/// as a relay keeps only those of a chooser's edges that agree on the seat.
fn cheapest(
    store: &Store,
    seating: &Seating,
    side: Side,
    slot: Slot,
    options: &mut Vec<(u32, Slot)>,
) -> impl Iterator<Item = (u32, Slot)> {
    let (far, id) = (&store.sides[side.other()], store.sides[side].table.id(slot));
    let seat_of = |id| seating.hashed_seat(id, seating.seats_max);
    for (cost, other) in options.iter_mut() {
        let other_id = far.table.id(*other);
        let apart = if seat_of(other_id) == seat_of(id) { 1 } else { APART_COST };
        let luck = 256 + seating.coin.below(id ^ other_id, 256) as u32;
        *cost = apart * (far.adjacency.degree(*other, OPTIONS_MAX) as u32 + 1) * luck;
    }
    options.sort_unstable();
    // The added ones and twos keep a count in one cell, which is small and noisy, from saying too much.
    let plenty = options.len() as u32 + 2;
    (2..).zip(options.drain(..).take(PICKS_MAX)).map(move |(rank, (cost, other))| (cost * rank * plenty, other))
}

/// Collects residual edges of a dirty vertex that can be sent, and says whether it must stay dirty.
fn find_options(
    store: &Store,
    courier: &Courier,
    side: Side,
    slot: Slot,
    mut is_open: impl FnMut(Slot) -> bool,
    options: &mut Vec<(u32, Slot)>,
) -> bool {
    let (near, far) = (&store.sides[side], &store.sides[side.other()]);
    let table = courier.table_of(near.table.state(slot));
    let mut stays_dirty = false;
    for other in near.adjacency.links(slot).map(|link| link.neighbour()) {
        // The choosers went first, and those that are still dirty answer for their edges.
        if far.table.state(other).is_matched() || (side != courier.seating.chooser && far.queues.dirty.has(other)) {
            continue;
        }
        stays_dirty = true;
        if table.is_some() && is_open(other) && courier.table_of(far.table.state(other)) == table {
            options.push((0, other));
        }
        if table.is_none() || options.len() == OPTIONS_MAX {
            break;
        }
    }
    stays_dirty
}
