//! Prices, kept warm from job to job by half-steps of Sinkhorn's algorithm.
//!
//! Imagine that an edge of weight `w` carries the fraction `2^((w − price of its load − price of its carrier) / (T·w))` of
//! a pair. A half-step sets a vertex's price so that its edges carry just its capacity, or to zero if they cannot. The
//! prices converge to the duals of the matching problem with an entropy term, whose weight is the temperature `T`. Unlike
//! exact duals they change smoothly with the graph, and they tell a vertex with few options from one with many even if all
//! weights are equal. `T` is a share of each edge's own weight, so weights of any magnitude can be mixed. A high one makes
//! prices quick and blurred, and a low one exact and slow, so `pace` lowers it as they settle.
//!
//! A half-step takes two exchanges. Each cell *quotes* what a vertex's edges there are worth, and the home answers with
//! the new price. A job refreshes the vertices whose edges have changed much, and a slice of all others.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use crate::homes::{Pending, is_needed};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{PRICES, Prices, QUOTES, Quote};
use crate::money::{Money, exp2, log2};
use crate::quote::{NO_OFFER, Quoter};
use crate::store::{AHEAD, Flag, Record, Slot, Store, Vertices, level_of};
use crate::weight::Weight;
use crate::word::Word;

/// A step goes this much further than it should, which speeds up the slow drift of whole regions.
const OVER_RELAXATION: f32 = 0.8;
/// But no more than so many halvings further, as a long step is far from linear.
const OVERSHOOT_MAX: f32 = 3.0;

/// The prices that one job refreshes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Slice {
    /// The vertices' hashes begin here, and there are so many of the [`HASHES`].
    pub start: u16,
    pub len: u32,
}

/// How many hashes there are to choose a slice by.
pub const HASHES: u32 = 1 << 16;

/// Gives each vertex that has no price yet one by its edges in this cell, so that it can be sampled at once.
pub fn guess<W: Weight>(store: &mut Store<W>) {
    let mut quoter = Quoter::new();
    for side in Side::BOTH {
        let mut lap = store.sides[side].queues.stale.lap();
        while let Some(mut bunch) = store.sides[side].queues.stale.next_bunch(&mut lap) {
            let vertices = &store.sides[side];
            bunch.iter().for_each(|&slot| vertices.prefetch_record(slot));
            bunch.retain(|&mut slot| !vertices.record(slot).is_priced() && !vertices.record(slot).is(Flag::Booked));
            bunch.iter().for_each(|&slot| vertices.prefetch(slot));
            bunch.iter().for_each(|&slot| store.sides[side.other()].prefetch_records(vertices.adjacency.links(slot)));
            for slot in bunch {
                let record = store.sides[side].record(slot);
                let Quote { price, halving, .. } = quoter.quote(store, side, slot);
                // With several edges here, it probably has as many in each other cell of its line.
                let cells = if store.sides[side].adjacency.degree(slot) > 1 { store.layout.line_len(side) } else { 1 };
                let share = cells as f32 / store.sides[side].usage(slot).room() as f32;
                let price = Money::near(price + halving.amount() * log2(share), 128);
                store.sides[side].set_price(slot, price, record.pair_cost);
            }
        }
    }
}

/// About how many quotes this cell would send each home if the slice were everything, on the side that has more.
pub fn quotes_of_sweep<W: Weight>(store: &Store<W>) -> u64 {
    let of_side = |side: Side| u64::from(store.sides[side].ids.slots()).div_ceil(store.layout.line_len(side) as u64);
    of_side(Side::Left).max(of_side(Side::Right))
}

/// Sends each home up to `most` quotes: for the vertices of `slice`, and then for the stale ones.
pub fn send_quotes<W: Weight>(
    store: &mut Store<W>,
    side: Side,
    slice: Slice,
    most: usize,
    pending: &mut Pending,
    outbox: &mut Outbox,
) {
    let (layout, vertices) = (store.layout, &mut store.sides[side]);
    // Every id is hashed, so this is the cheapest hash that is fair to all: the top bits of a product with a random odd number.
    let factor = layout.coin(side).with(0).toss(0) | 1;
    let is_in_slice =
        |id: u64| u32::from(((id.wrapping_mul(factor) >> 48) as u16).wrapping_sub(slice.start)) < slice.len;
    let sliced =
        if slice.len == 0 { Vec::new() } else { vertices.ids.slots_where(is_in_slice, most * layout.line_len(side)) };
    let (mut counts, mut slots, mut homes) = (vec![0; layout.line_len(side)], Vec::new(), Vec::new());
    let mut choose = |vertices: &mut Vertices<W>, slot| {
        let home = layout.home_position(side, vertices.ids.id(slot));
        if counts[usize::from(home)] < most && !vertices.is_vacant(slot) && !vertices.queues.unasked.has(slot) {
            vertices.queues.stale.clear(slot);
            // A claimed load has no price. A copy that is to be dropped may be gone before the answer comes. And in a sparse
            // graph, homes with no edge of their own are so many that they would crowd out the quotes of those with one.
            if (side == Side::Right || !vertices.record(slot).is(Flag::Booked)) && is_needed(vertices, slot) {
                counts[usize::from(home)] += 1;
                slots.push(slot);
                homes.push(home);
            }
        }
    };
    for (at, &slot) in sliced.iter().enumerate() {
        sliced.get(at + AHEAD).inspect(|&&slot| vertices.prefetch_with_id(slot));
        choose(vertices, slot);
    }
    drop(sliced);
    let mut lap = vertices.queues.stale.lap();
    while let Some(bunch) = vertices.queues.stale.next_bunch(&mut lap) {
        bunch.iter().for_each(|&slot| vertices.prefetch_with_id(slot));
        bunch.into_iter().for_each(|slot| choose(vertices, slot));
    }
    outbox.reserve((0..).zip(&counts).map(|(home, count)| (side, home, count * Quote::BYTES)));
    let mut quoter = Quoter::new();
    for (at, (&slot, home)) in slots.iter().zip(homes).enumerate() {
        store.prefetch_ahead(side, &slots[at..]);
        slots.get(at + AHEAD).inspect(|&&slot| store.sides[side].ids.prefetch(slot));
        let quote = quoter.quote(store, side, slot);
        // The home will cover that much before it adds up its share of the bound.
        let record = store.sides[side].record(slot);
        if side == Side::Left {
            let dual = if record.is(Flag::Home) { record.dual } else { quote.needed };
            store.sides[side].set_duals(slot, dual, quote.needed);
        }
        pending.push(home, slot);
        outbox.send(side, home, QUOTES, quote);
    }
}

/// Sets the prices of the vertices that this home has had quotes for, and answers.
pub fn hear_quotes<W: Weight>(store: &mut Store<W>, side: Side, coin: Coin, inbox: &Inbox, outbox: &mut Outbox) {
    let mut quotes = Vec::with_capacity(inbox.read(side, QUOTES).count());
    store.for_each(
        side,
        inbox.with_senders(side, QUOTES),
        |(_, quote)| quote.id,
        |_, slot, (sender, quote)| {
            quotes.push(Quoted {
                slot: slot.expect("a home knows the vertex of every copy"),
                sender,
                price: quote.price,
                halving: quote.halving,
                needed: quote.needed,
                pair_cost: quote.pair_cost,
            });
        },
    );
    let mut order =
        Vec::from_iter((0..).zip(&quotes).map(|(at, quoted): (u64, _)| (u64::from(quoted.slot) << 32) | at));
    order.sort_unstable();
    let (mut gathered, mut ahead) = (Vec::new(), order.iter().skip(AHEAD));
    for of_vertex in order.chunk_by(|a, b| a >> 32 == b >> 32) {
        ahead.by_ref().take(of_vertex.len()).for_each(|key| store.sides[side].prefetch((key >> 32) as Slot));
        let slot = (of_vertex[0] >> 32) as Slot;
        gathered.clear();
        gathered.extend(of_vertex.iter().map(|&key| quotes[key as u32 as usize]));
        reprice(store, side, slot, &gathered, coin.toss(slot.into()) as u8);
    }
    drop(order);
    outbox.reserve(quotes.iter().map(|quoted| (side, quoted.sender, Prices::BYTES)));
    for Quoted { slot, sender, .. } in quotes {
        let Record { price, dual, pair_cost, .. } = store.sides[side].record(slot);
        outbox.send(side, sender, PRICES, Prices { price, dual, pair_cost });
    }
}

#[derive(Clone, Copy)]
struct Quoted {
    slot: Slot,
    sender: Position,
    price: f32,
    halving: Money,
    needed: Money,
    pair_cost: u8,
}

#[inline]
fn reprice<W: Weight>(store: &mut Store<W>, side: Side, slot: Slot, quotes: &[Quoted], luck: u8) {
    let (here, vertices) = (store.here[side], &mut store.sides[side]);
    let (record, room) = (vertices.record(slot), vertices.usage(slot).room());
    let own = quotes.iter().filter(|it| it.sender == here).count();
    let missing =
        usize::from(record.copies()) + own - quotes.len() + usize::from(own == 0 && !vertices.adjacency.is_bare(slot));

    let offers = || quotes.iter().filter(|it| it.halving > Money::ZERO);
    let best = offers().fold(NO_OFFER, |best, it| if it.price > best { it.price } else { best });
    let old = record.price().amount();
    let mut aim = if missing > 0 { old } else { 0.0 };
    if best > NO_OFFER {
        let from = if room > 1 { best.min(old) } else { best };
        let (mut sum, weighted_sum) = offers().fold((0.0, 0.0), |(sum, weighted_sum), it| {
            let fraction = exp2((it.price - from) / it.halving.amount());
            (sum + fraction, weighted_sum + fraction * it.halving.amount())
        });
        let halving = weighted_sum / sum;
        if missing > 0 {
            // The cells that did not quote are taken to carry their even share at the old price.
            let share = missing as f32 / (missing + quotes.len()) as f32;
            sum += share
                * if record.is_priced() { room as f32 * exp2((old - from) / halving) } else { sum / (1.0 - share) };
        }
        // A carrier with no room adds nothing to the bound, so it takes the weight of its edges upon itself.
        aim = from + halving * if room == 0 { 1.0 / store.temperature } else { log2(sum / room as f32) };
        if missing == 0 && record.is_priced() {
            let limit = OVERSHOOT_MAX * halving;
            aim += ((aim - old) * OVER_RELAXATION).max(-limit).min(limit);
        }
    }
    let price = Money::near(aim, luck);
    let pair_cost = quotes.iter().map(|it| it.pair_cost).max().filter(|&cost| cost > 0 || missing == 0);
    let dual = match side {
        Side::Left => quotes.iter().map(|it| it.needed).max().unwrap_or_default(),
        Side::Right if W::IS_STORED => price,
        Side::Right => level_of(aim, room),
    };
    vertices.set_price(slot, price.max(Money::LEAST), pair_cost.unwrap_or(record.pair_cost));
    // A cell that has not quoted still relies on the old value.
    let dual = if missing == 0 { dual } else { dual.max(record.dual) };
    vertices.set_duals(slot, dual, if vertices.adjacency.is_bare(slot) { dual } else { record.local_dual });
}

/// Takes the homes' answers.
pub fn hear_prices<W: Weight>(store: &mut Store<W>, side: Side, pending: &mut Pending, inbox: &Inbox) {
    let mut fallen = Vec::new();
    inbox.with_senders(side, PRICES).for_each(|(home, Prices { price, dual, pair_cost })| {
        let (slot, vertices) = (pending.pop(home), &mut store.sides[side]);
        pending.ahead(home, AHEAD).inspect(|&slot| vertices.prefetch_record(slot));
        let relied_on = vertices.record(slot).local_dual();
        vertices.set_price(slot, price, pair_cost);
        vertices.set_duals(slot, dual, if side == Side::Left { dual.max(relied_on) } else { dual });
        if side == Side::Right && dual < relied_on {
            fallen.push(slot);
        }
    });
    for (at, &slot) in fallen.iter().enumerate() {
        store.prefetch_ahead(side, &fallen[at..]);
        store.cover_edges_of(side, slot);
    }
}
