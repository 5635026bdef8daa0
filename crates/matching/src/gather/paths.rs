//! Picking the pairs and edges that augmenting paths may run through.

use super::courier::Courier;
use super::shortlist::Shortlist;
use super::{Harvest, Seating};
use crate::layout::{Position, Side};
use crate::records::Role;
use crate::store::{BUNCH, Flag, Slot, State, Store, Vertices, refill};

/// A hub is worth having as a guest, but not worth reading to its end.
const LINKS_PER_GUEST_MAX: usize = 1024;

/// Sends all the cell's edges.
pub fn send_everything(store: &Store, courier: &mut Courier) {
    let lefts = &store.sides[Side::Left];
    for left in 0..lefts.table.slots() {
        for link in lefts.adjacency.links(left) {
            let slots = [left, link.neighbour()];
            let role =
                if store.states(slots).into_iter().any(State::is_matched) { Role::Spare } else { Role::Residual };
            courier.offer(store, slots, if link.is(Flag::Paired) { Role::Pair } else { role });
        }
    }
}

/// Sends the pairs and branches of the trees that are being harvested.
///
/// A tree alone holds one path at most. So the room that is left goes to a sample of the edges between two trees of one
/// solver, over which the trees that found nothing can reach what another has found.
pub fn send_forest(store: &Store, courier: &mut Courier, harvest: Harvest) {
    let (seating, source) = (courier.seating, store.source);
    let (near, far) = (&store.sides[source], &store.sides[source.other()]);
    // A table with few seats takes less than its relays could hear.
    let unusable =
        courier.room(seating.table(0)) * (seating.seats_max - harvest.seats) as usize / seating.seats_max as usize;
    let usable = |courier: &Courier, table: Position| courier.room(table).saturating_sub(unusable);
    let room = (0..harvest.tables).map(|number| usable(courier, seating.table(number))).sum::<usize>();
    let mut crossings = Shortlist::new(room * 2 / 3);
    for slot in (0..near.table.slots()).filter(|&slot| seating.harvested(near.table.state(slot)).is_some()) {
        let own = near.table.state(slot).colour();
        let solver = own.map(|colour| harvest.solver_of(colour));
        for link in near.adjacency.links(slot) {
            let (colour, slots) = (far.table.state(link.neighbour()).colour(), source.arrange(slot, link.neighbour()));
            if colour.map(|colour| harvest.solver_of(colour)) != solver {
                continue;
            }
            if link.is(Flag::Paired) {
                courier.offer(store, slots, Role::Pair);
            } else if colour != own {
                crossings.consider(luck(&seating, slots), slots);
            } else if link.is(Flag::Branch) {
                courier.offer(store, slots, Role::Branch);
            }
        }
    }
    for (_, slots) in crossings.finish() {
        if seating.harvested(near.table.state(slots[source])).is_some_and(|(table, _)| usable(courier, table) > 0) {
            courier.offer(store, slots, Role::Spare);
        }
    }
}

/// Sends the neighbourhoods of young vertices: their pairs first, and then the edges that stay within one solver.
pub fn send_party(store: &Store, courier: &mut Courier) {
    const ROLES: [Role; 3] = [Role::Pair, Role::Branch, Role::Spare];
    let (seating, mut list) = (courier.seating, Shortlist::new(courier.room(courier.seating.table(0))));
    let seat_of = |vertices: &Vertices, slot| match vertices.table.state(slot) {
        state if state.is_matched() => seating.guest_seat(state),
        _ => Some(seating.hashed_seat(vertices.table.id(slot), seating.seats_min())),
    };
    let has_tag_of = |state: State, side| state.tag().is_some_and(|tag| tag.side() == side);
    for side in Side::BOTH {
        let (near, far) = (&store.sides[side], &store.sides[side.other()]);
        // Paths lead away from the young vertex, and so on from one end of a pair only.
        let leads_on = |state: State| !state.is_matched() || has_tag_of(state, side);
        let mut slots = near.queues.nearby.iter().filter(|&slot| leads_on(near.table.state(slot)));
        let mut bunch = Vec::with_capacity(BUNCH);
        while refill(&mut bunch, &mut slots) {
            near.adjacency.warm(bunch.iter().map(|&slot| [slot, 0]));
            for slot in bunch.drain(..) {
                let (is_guest, seat) = (near.table.state(slot).is_matched(), seat_of(near, slot));
                for link in near.adjacency.links(slot).take(LINKS_PER_GUEST_MAX) {
                    let other = far.table.state(link.neighbour());
                    let is_useful = if other.is_matched() { other.tag().is_some() } else { is_guest };
                    let is_sent = is_guest && side == Side::Right && has_tag_of(other, Side::Left);
                    if is_useful && !is_sent && seat_of(far, link.neighbour()) == seat {
                        let slots = side.arrange(slot, link.neighbour());
                        let role = if link.is(Flag::Paired) { 0 } else { 1 + u32::from(is_guest) };
                        list.consider((role << 30) | (luck(&seating, slots) >> 2), slots);
                    }
                }
            }
        }
    }
    list.finish().for_each(|(key, slots)| _ = courier.offer(store, slots, ROLES[key as usize >> 30]));
}

#[inline]
fn luck(seating: &Seating, [left, right]: [Slot; 2]) -> u32 {
    seating.coin.toss((u64::from(left) << 32) | u64::from(right)) as u32
}
