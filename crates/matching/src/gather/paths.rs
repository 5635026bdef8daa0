//! Picking the pairs and edges that augmenting paths may run through.

use super::courier::Courier;
use super::shortlist::Shortlist;
use super::{Harvest, Seating};
use crate::layout::{Position, Side};
use crate::records::Role;
use crate::store::{BUNCH, Flag, Link, Slot, State, Store, Tag, Vertices, refill};

/// A hub is worth having as a guest, but not worth reading to its end.
const LINKS_PER_HOLE_MAX: usize = 1024;
/// An edge is slack if the fractional matching gives it less than this share of what it would on average.
const SLACK_PERCENT: u32 = 70;
/// An edge of a party has its rank above this bit of its key, and its luck below.
const RANK_SHIFT: u32 = 20;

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

/// Sends the party: its pairs, then the edges along its walks, and then each hole's ways out of them by turns.
pub fn send_party(store: &Store, courier: &mut Courier) {
    let seating = courier.seating;
    let room = courier.room(seating.table(0)) * seating.seats_min() as usize / seating.seats_max as usize;
    let mut list = Shortlist::new(room);
    for Vertices { table, queues, .. } in &store.sides {
        table.warm_states(queues.party.count());
        table.warm_prices(queues.party.count());
    }
    for side in Side::BOTH {
        let near = &store.sides[side];
        // Paths lead away from the root, and so on from one end of a pair only.
        let leads_on = |state: State| !state.is_matched() || is_hole(state, side);
        let mut holes = near.queues.party.iter().filter(|&slot| leads_on(near.table.state(slot)));
        let mut bunch = Vec::with_capacity(BUNCH);
        while refill(&mut bunch, &mut holes) {
            near.adjacency.warm(&bunch);
            bunch.drain(..).for_each(|hole| consider_hole(store, &seating, side, hole, &mut list));
        }
    }
    for (key, slots) in list.finish().take(room) {
        let role = [Role::Pair, Role::Branch].get((key >> RANK_SHIFT) as usize).copied();
        courier.offer(store, slots, role.unwrap_or(Role::Spare));
    }
}

/// Ranks the edges of one hole that stay within its solver.
fn consider_hole(store: &Store, seating: &Seating, side: Side, hole: Slot, list: &mut Shortlist) {
    let (near, far) = (&store.sides[side], &store.sides[side.other()]);
    let seat_of = |vertices: &Vertices, slot| match vertices.table.state(slot) {
        state if state.is_matched() => seating.guest_seat(state),
        _ => Some(seating.hashed_seat(vertices.table.id(slot), seating.seats_min())),
    };
    let (own, seat) = (near.table.state(hole), seat_of(near, hole));
    let tag = own.tag().unwrap_or_else(|| Tag::new(side, seating.coin.toss(near.table.id(hole))));
    let mut exits = [0, 1];
    let may_be_useful = |link: &Link| far.queues.party.has(link.neighbour()) | far.queues.free.has(link.neighbour());
    for link in near.adjacency.links(hole).take(LINKS_PER_HOLE_MAX).filter(may_be_useful) {
        let other = far.table.state(link.neighbour());
        let is_useful = if other.is_matched() { other.tag().is_some() } else { own.is_matched() };
        let is_sent = own.is_matched() && side == Side::Right && is_hole(other, Side::Left);
        if !is_useful || is_sent {
            continue;
        }
        // A relay can send a free chooser to any seat. That is worth doing if it is the far end of another side's walk.
        let can_follow = match side == seating.chooser {
            true => !own.is_matched() && is_hole(other, side.other()),
            false => !other.is_matched(),
        };
        if !can_follow && seat_of(far, link.neighbour()) != seat {
            continue;
        }
        let slots = side.arrange(hole, link.neighbour());
        let rank = if link.is(Flag::Paired) {
            0
        } else if other.tag() == Some(tag) {
            1
        } else if is_slack(store, slots) {
            continue;
        } else {
            // Another walk of the same side is the least likely to lead to a free vertex.
            let exits = &mut exits[usize::from(other.tag().is_some_and(|tag| tag.side() == side))];
            *exits += 1;
            1 + *exits
        };
        list.consider((rank << RANK_SHIFT) | (luck(seating, slots) >> (32 - RANK_SHIFT)), slots);
    }
}

/// Whether the fractional matching makes little use of an edge, for the number of edges that either end has.
///
/// A pair on it would strand some other vertex. Leaving all such edges out costs no vertex more than a part of its share.
fn is_slack(store: &Store, slots: [Slot; 2]) -> bool {
    let [left, right] = Side::BOTH.map(|side| store.sides[side].table.prices(slots[side]).own.weight());
    let is_light = |side: Side| {
        let degree = store.sides[side].adjacency.degree(slots[side], LINKS_PER_HOLE_MAX) * store.layout.line_len(side);
        left * right * (degree as f32) < SLACK_PERCENT as f32 / 100.0
    };
    left * right > 0.0 && Side::BOTH.into_iter().all(is_light)
}

fn is_hole(state: State, side: Side) -> bool {
    state.tag().is_some_and(|tag| tag.side() == side)
}

#[inline]
fn luck(seating: &Seating, [left, right]: [Slot; 2]) -> u32 {
    seating.coin.toss((u64::from(left) << 32) | u64::from(right)) as u32
}
