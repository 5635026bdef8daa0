//! Picking residual edges: those whose ends are both free.

use roundhouse_model::Coin;

use super::courier::Courier;
use super::shortlist::Shortlist;
use crate::layout::Side;
use crate::records::Role;
use crate::store::{Slot, Store};

/// A vertex picks this many of its residual edges over all the cells of its line, and at least so many in each.
///
/// With more, the sample would need more solvers, and a vertex can use only the edges that lead to its own.
const PICKS_PER_LINE: usize = 12;
const PICKS_MIN: usize = 2;
/// They are picked from among this many.
const OPTIONS_MAX: usize = 64;
/// Being picked more often than this in one cell gives a solver nothing but work.
const PICKED_MAX: u8 = 16;

/// A cost is in steps of a price, each of which is cut into this many parts.
const COST_PER_STEP: u32 = 64;
/// Luck adds up to so many steps, so that vertices with the same neighbours do not all pick the same few.
const LUCK_STEPS: u32 = 4;
/// Each pick costs this many steps more than the vertex's last.
const RANK_STEPS: u32 = 3;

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
        let (near, far) = (&store.sides[side], &store.sides[side.other()]);
        far.table.warm_states(near.queues.dirty.count() * store.edges.count / u64::from(near.table.slots() + 1));
        let mut lap = store.sides[side].queues.dirty.lap();
        while let Some(slot) = store.sides[side].queues.dirty.next(&mut lap) {
            let is_open = |other| room > 0 && *picks.count(other) < PICKED_MAX;
            if !find_options(store, courier, side, slot, is_open, &mut options) {
                store.sides[side].queues.dirty.clear(slot);
            }
            for (cost, other) in cheapest(store, seating.coin, side, slot, &mut options) {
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
/// Edges between scarce ends go first. The fractional matching uses those, and the others tend to strand somebody.
fn cheapest(
    store: &Store,
    coin: Coin,
    side: Side,
    slot: Slot,
    options: &mut Vec<(u32, Slot)>,
) -> impl Iterator<Item = (u32, Slot)> {
    let (near, far) = (&store.sides[side], &store.sides[side.other()]);
    for (cost, other) in options.iter_mut() {
        let steps = u32::from(near.plenty(slot)) + u32::from(far.plenty(*other));
        let luck = coin.below(near.table.id(slot) ^ far.table.id(*other), (LUCK_STEPS * COST_PER_STEP).into());
        *cost = steps * COST_PER_STEP + luck as u32;
    }
    options.sort_unstable();
    let picks = options.drain(..).take(PICKS_PER_LINE.div_ceil(store.layout.line_len(side)).max(PICKS_MIN));
    (0..).zip(picks).map(|(rank, (cost, other))| (cost + rank * RANK_STEPS * COST_PER_STEP, other))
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
