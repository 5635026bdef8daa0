//! Prices, which say how hard a vertex is to please. They steer the [walks](super::walks).
//!
//! Give each vertex a weight, and each edge the product of its ends' weights. Setting a vertex's weight to one over the
//! sum of its neighbours' makes its edges add up to one, and doing so to each side in turn (Sinkhorn and Knopp, 1967)
//! tends to a fractional maximum matching. A [`Price`](crate::store::Price) is the logarithm of such a weight.
//! It begins as the degree, and comes to reflect who competes for whom across the whole graph.
//!
//! Prices belong to the graph and not to the matching, so neither bookings nor storms make them stale. A newcomer is
//! priced once from its neighbours, and a slow *sweep* goes round the rest. Each cell sends its share of the sum to the
//! vertex's home, which broadcasts the price. The pair's owner passes it on to the mate's line.
//!
//! Whatever does not fit in a message is dropped, so a price may be wrong. But it is the same all along its line.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use super::{SETTLED_STEP, Standing};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::{MatePriced, Priced, Share, SharesLost};
use crate::store::{Slot, Store, Vertices, refill};
use crate::word::Word;

/// With fewer edges to a vertex a walk has no choice to make, and prices would cost more than the edges do.
const EDGES_PER_VERTEX_MIN: u64 = 2;
/// Prices begin at this many, so that a graph on the border does not pay for them again and again.
const EDGES_PER_VERTEX_FIRST: u64 = 3;
/// A sweep moves a price this many times as far as the sum says, which about halves the sweeps that it takes.
const OVERSHOOT: f32 = 1.5;
/// It goes further still while more than so many sides are owed. That leaves prices noisy, which the last sweeps calm.
const HASTY_OVERSHOOT: f32 = 1.7;
const HASTY_SIDES: u64 = 8;
/// The vertices of one side, by hash, as a range that a sweep goes through.
const HASHES: u64 = 1 << 16;
/// Inserting as many edges as the graph has pays for sweeping this many sides.
const SIDES_PER_TURNOVER: u64 = 12;
/// And breaking all the pairs pays for this many, as pairs tend to be on the edges that count most in a sum.
const SIDES_PER_STORM: u64 = 6;
/// While little is missing the prices must be good, and sweeps are this many times as slow.
const TOLERATED_SLOWNESS: u64 = 2;
/// The most sides that may be owed. After as many, prices have settled as far as matters.
const SIDES_OWED_MAX: u64 = 24;
/// A slice's shares take this many eighths of a line at most. If any is lost, its home must ignore them all.
const SWEEP_EIGHTHS: u64 = 7;
/// Finding a slice's vertices takes a look at them all, so a slice is at least this share of what would fit.
const SLICES_PER_FULL_MAX: u64 = 16;

/// What all cells know alike about prices.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pricing {
    /// Whether the graph is dense enough to have them.
    pub is_on: bool,
    /// How many hashes have been swept before this job. The sides take turns.
    swept: u64,
    /// How many this job sweeps in its first step, which is only for catching up, and how many in its third.
    slices: [u64; 2],
    /// How many are owed after that.
    owed: u64,
}

impl Pricing {
    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, standing: &Standing) -> bool {
        let &Standing { layout, grid, line_bytes, is_small, is_loading, .. } = standing;
        let (vertices, was_on) = ([grid.cover_by_lefts, grid.cover_by_rights], self.is_on);
        let edges_per_vertex = if was_on { EDGES_PER_VERTEX_MIN } else { EDGES_PER_VERTEX_FIRST };
        // Until most of a graph is there, one side is far in surplus. Its prices pile up at the top, and are slow to part.
        self.is_on =
            (was_on || !is_loading) && !is_small && grid.edges >= edges_per_vertex * (vertices[0] + vertices[1]);
        let earned = match (was_on, self.is_on) {
            (true, true) => earned(standing),
            (false, true) => HASHES * SIDES_OWED_MAX,
            (_, false) => {
                *self = Self::default();
                return false;
            }
        };
        self.swept += self.slices.iter().sum::<u64>();
        self.owed = (self.owed + earned).min(HASHES * SIDES_OWED_MAX);
        // A side is cut into equal slices.
        let full = |side: Side| {
            let fitting = layout.line_len(side.other()) as u64 * line_bytes * SWEEP_EIGHTHS / 8 / Share::BYTES as u64;
            HASHES.div_ceil(vertices[side].div_ceil(fitting).max(1))
        };
        let is_due = !is_loading && self.owed * SLICES_PER_FULL_MAX >= full(side_at(self.swept));
        let (mut from, are_due) = (self.swept, [is_due && self.owed > HASHES, is_due]);
        self.slices = are_due.map(|is_due| {
            let slice = if is_due { self.owed.min(full(side_at(from))).min(HASHES - from % HASHES) } else { 0 };
            (from, self.owed) = (from + slice, self.owed - slice);
            slice
        });
        is_due
    }

    /// Leaves the next job's slices to a later one.
    pub fn put_off(&mut self) {
        self.owed += std::mem::take(&mut self.slices).iter().sum::<u64>();
    }

    pub fn is_sweeping(&self) -> bool {
        self.slices != [0; 2]
    }

    /// Whether the prices are still far from where they will settle.
    pub fn is_learning(&self) -> bool {
        self.slices[0] > 0
    }

    /// How many times as far as its sum says a price moves in this job.
    pub fn overshoot(&self) -> f32 {
        if self.owed > HASTY_SIDES * HASHES { HASTY_OVERSHOOT } else { OVERSHOOT }
    }

    /// Sends this cell's shares for the slice of this `step` and for the newcomers. A home gets them all at once.
    pub fn send_shares(&self, store: &Store, step: u32, outbox: &mut Outbox) {
        let (from, slice) = match step {
            0 if self.is_learning() => (self.swept, self.slices[0]),
            SETTLED_STEP if self.is_on => (self.swept + self.slices[0], self.slices[1]),
            _ => return,
        };
        for side in Side::BOTH {
            let (vertices, coin) = (&store.sides[side], store.layout.coin(side));
            let slice = if side == side_at(from) { slice } else { 0 };
            store.sides[side.other()].table.warm_prices(store.edges.count * slice / HASHES);
            let is_swept =
                |slot: Slot| (coin.toss(vertices.table.id(slot)) % HASHES).wrapping_sub(from % HASHES) < slice;
            // Before that step, the other cells of a newcomer's line have yet to hear of it.
            let is_ready =
                |slot: Slot| step == SETTLED_STEP || !vertices.queues.young.has(slot) || is_priced(vertices, slot);
            let newcomers = vertices.queues.young.iter().filter(|&slot| !is_priced(vertices, slot) && !is_swept(slot));
            let swept = (0..if slice > 0 { vertices.table.slots() } else { 0 }).filter(|&slot| is_swept(slot));
            let (mut slots, mut bunch) = (newcomers.chain(swept).filter(|&slot| is_ready(slot)), Vec::new());
            while refill(&mut bunch, &mut slots) {
                vertices.adjacency.warm(&bunch);
                bunch.drain(..).for_each(|slot| send_share(store, side, slot, outbox));
            }
            for home in 0..store.layout.line_len(side) as Position {
                if outbox.room::<Share>(side, home) == 0 {
                    outbox.send(side, home, SharesLost::default());
                }
            }
        }
    }
}

/// How many hashes the updates of a job pay for sweeping.
fn earned(standing: &Standing) -> u64 {
    let grid = standing.grid;
    let by_inserts = (HASHES * SIDES_PER_TURNOVER * grid.inserted).div_ceil(grid.edges);
    let by_breaks = HASHES * SIDES_PER_STORM * grid.broken / (grid.pairs + 1);
    by_inserts.max(by_breaks).div_ceil(if standing.is_tolerated() { TOLERATED_SLOWNESS } else { 1 })
}

/// The side that a sweep is in after so many hashes.
fn side_at(swept: u64) -> Side {
    Side::BOTH[(swept / HASHES % 2) as usize]
}

fn is_priced(vertices: &Vertices, slot: Slot) -> bool {
    vertices.table.prices(slot).own.is_known()
}

fn send_share(store: &Store, side: Side, slot: Slot, outbox: &mut Outbox) {
    let (near, far) = (&store.sides[side], &store.sides[side.other()]);
    if near.table.state(slot).is_sure() && !near.adjacency.is_bare(slot) {
        let sum: f32 = near.adjacency.links(slot).map(|link| far.table.prices(link.neighbour()).own.weight()).sum();
        let vertex = near.table.id(slot);
        outbox.offer(side, store.layout.home_position(side, vertex), Share::new(vertex, sum));
    }
}

/// Does a home's work: adds up the shares, and broadcasts the prices that have changed.
pub fn settle(store: &Store, inbox: &Inbox, overshoot: f32, coin: Coin, outbox: &mut Outbox) {
    for side in Side::BOTH {
        let mut shares: Vec<Share> = inbox.collect(side);
        // The sum's bits are part of the key, so that floats are added in one order whatever the library's sort.
        shares.sort_unstable_by_key(|share| (share.vertex, share.sum_bits));
        let (table, is_whole) = (&store.sides[side].table, inbox.count::<SharesLost>(side) == 0);
        for shares in shares.chunk_by(|a, b| a.vertex == b.vertex) {
            let (vertex, sum) = (shares[0].vertex, shares.iter().map(Share::sum).sum());
            let Some(old) = table.find(vertex).map(|slot| table.prices(slot).own) else { continue };
            let price = old.moved_towards(sum, overshoot, coin.toss(vertex) as u8);
            // A part of the sum would raise the prices of a whole line. It is better than nothing only for a newcomer.
            if price != old && (is_whole || !old.is_known()) && outbox.can_broadcast::<Priced>(side) {
                outbox.broadcast(side, Priced { vertex, price });
            }
        }
    }
}

/// Tells the lines of the pairs that this cell owns what the mates' prices are, where that may be news to them.
pub fn tell_mates(store: &mut Store, outbox: &mut Outbox) {
    for side in Side::BOTH {
        let (mut lap, mut bunch) = (store.sides[side].queues.repriced.lap(), Vec::new());
        loop {
            let (room, vertices) = (outbox.broadcast_room::<MatePriced>(side.other()), &mut store.sides[side]);
            let repriced = &mut vertices.queues.repriced;
            if !refill(&mut bunch, &mut std::iter::from_fn(|| repriced.next(&mut lap)).take(room)) {
                break;
            }
            bunch.iter().for_each(|&slot| repriced.clear(slot));
            bunch.retain(|&slot| vertices.table.prices(slot).own.is_known());
            vertices.adjacency.warm(&bunch);
            for (slot, mate) in bunch.drain(..).filter_map(|slot| Some((slot, store.mate(side, slot)?))) {
                let (vertex, price) =
                    (store.sides[side.other()].table.id(mate), store.sides[side].table.prices(slot).own);
                outbox.broadcast(side.other(), MatePriced { vertex, price });
            }
        }
    }
}

/// Takes in the prices that were broadcast.
pub fn hear(store: &mut Store, inbox: &Inbox) {
    for side in Side::BOTH {
        let here = store.here[side];
        store.sides[side].table.warm_prices((inbox.count::<Priced>(side) + inbox.count::<MatePriced>(side)) as u64);
        store.sides[side].for_each_sure(
            inbox.records::<Priced>(side),
            |priced| priced.vertex,
            |vertices, slot, Priced { price, .. }| {
                vertices.set_price(side, slot, price);
                if vertices.table.state(slot).owner() == Some(here) {
                    vertices.queues.repriced.set(slot);
                }
            },
        );
        store.sides[side].for_each_sure(
            inbox.records::<MatePriced>(side),
            |priced| priced.vertex,
            |vertices, slot, MatePriced { price, .. }| vertices.table.set_mate_price(slot, price),
        );
    }
}
