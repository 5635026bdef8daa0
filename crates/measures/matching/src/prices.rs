//! Prices, kept warm from job to job by half-steps of Sinkhorn's algorithm.
//!
//! Imagine that an edge of weight `w` carries the fraction `2^((w − price of its load − price of its carrier) / (T·w))` of
//! a pair. A half-step sets a vertex's price so that its edges carry just its capacity, or to zero if they cannot. The
//! prices converge to the duals of the matching problem with an entropy term, whose weight is the temperature `T`. Unlike
//! exact duals they change smoothly with the graph, and they tell a vertex with few options from one with many even if all
//! weights are equal. `T` is a share of each edge's own weight, so weights of any magnitude can be mixed.
//!
//! A half-step takes two exchanges. Each cell *quotes* what a vertex's edges there are worth, and the home answers with
//! the new price. A job refreshes the vertices whose edges have changed much, and a slice of all others.

use std::ops::Range;

use roundhouse_model::Coin;

use crate::gauge::plain_cost;
use crate::homes::Pending;
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{PRICES, Prices, QUOTES, Quote};
use crate::money::{Money, PARTS, exp2, log2};
use crate::store::{Flag, Slot, Store, Vertices};
use crate::weight::Weight;

/// The share of an edge's weight by which prices must rise to halve its fraction.
///
/// A lower one makes prices exact and slow to converge. This one blurs the bound by one or two percent.
pub const TEMPERATURE: f32 = 1.0 / 32.0;
/// A small step goes this much further than it should, which speeds up the slow drift of whole regions.
const OVER_RELAXATION: f32 = 0.7;
/// With equal weights some best dual solution is all zeros and ones, so a carrier's price is rounded at this.
///
/// That takes the blur out of the bound. It is above a half, as prices begin at zero and a balanced region stays low.
const ROUNDED_UP_FROM: f32 = 0.75;

/// What the edges of one vertex in this cell are worth, at their other ends' prices.
fn quote<W: Weight>(store: &Store<W>, side: Side, slot: Slot) -> Quote {
    let (near, far) = (&store.sides[side], &store.sides[side.other()]);
    // Fractions are added up as they would be at the price `from`, which is the best offer so far, so that none overflows.
    // But a fleet's price is far below its best offer, and with mixed weights the sum is exact only where it is taken.
    let ceiling = if near.record(slot).is(Flag::Fleet) { near.record(slot).price().amount() } else { f32::MAX };
    let (mut from, mut sum, mut weighted_sum, mut needed, mut pair_cost) = (-1e11_f32, 0.0, 0.0, 0, 0);
    let steepness = 1.0 / TEMPERATURE;
    near.adjacency.links(slot).for_each(|link| {
        let (other, weight) = (far.record(link.neighbour()), link.weight() as f32);
        if side == Side::Left {
            needed = needed.max((u64::from(link.weight()) * PARTS).saturating_sub(other.local_dual().parts()));
        }
        if other.is(Flag::Booked) {
            return;
        }
        if link.is_paired() {
            pair_cost = pair_cost.max(plain_cost(store, side.arrange(slot, link.neighbour()), link.weight()));
        }
        let offer = weight - other.price().amount();
        if offer.min(ceiling) > from {
            let scale =
                if sum > 0.0 { exp2((from - offer.min(ceiling)) * steepness * sum / weighted_sum) } else { 0.0 };
            (from, sum, weighted_sum) = (offer.min(ceiling), sum * scale, weighted_sum * scale);
        }
        let fraction = exp2((offer - from) * (steepness / weight));
        (sum, weighted_sum) = (sum + fraction, weighted_sum + fraction * weight);
    });
    let quote = Quote { id: near.ids.id(slot), needed: Money::at_least(needed), pair_cost, ..Quote::default() };
    if sum == 0.0 {
        return quote;
    }
    let halving = Money::near(TEMPERATURE * weighted_sum / sum, 128);
    Quote { price: from + halving.amount() * log2(sum), halving, ..quote }
}

/// Gives each vertex that has no price yet one by its edges in this cell, so that it can be sampled at once.
pub fn guess<W: Weight>(store: &mut Store<W>) {
    for side in Side::BOTH {
        let mut lap = store.sides[side].queues.stale.lap();
        while let Some(slot) = store.sides[side].queues.stale.next(&mut lap) {
            let record = store.sides[side].record(slot);
            if !record.is_priced() && !record.is(Flag::Booked) {
                let Quote { price, halving, .. } = quote(store, side, slot);
                // With several edges here, it probably has as many in each other cell of its line.
                let cells = if store.sides[side].adjacency.degree(slot) > 1 { store.layout.line_len(side) } else { 1 };
                let share = cells as f32 / store.sides[side].usage(slot).room() as f32;
                let price = Money::near(price + halving.amount() * log2(share), 128);
                store.sides[side].edit(slot, |record| record.price = price);
            }
        }
    }
}

/// Sends each home up to `most` quotes: for the vertices whose hashes are in `slice`, and then for the stale ones.
pub fn send_quotes<W: Weight>(
    store: &mut Store<W>,
    side: Side,
    slice: Range<u32>,
    most: usize,
    pending: &mut Pending,
    outbox: &mut Outbox,
) {
    let (layout, vertices) = (store.layout, &mut store.sides[side]);
    let (mut counts, mut slots) = (vec![0; layout.line_len(side)], Vec::new());
    let mut choose = |vertices: &mut Vertices<W>, slot| {
        let count = &mut counts[usize::from(layout.home_position(side, vertices.ids.id(slot)))];
        if *count < most && !vertices.is_vacant(slot) && !vertices.queues.unasked.has(slot) {
            vertices.queues.stale.clear(slot);
            // A claimed load has no price.
            if side == Side::Right || !vertices.record(slot).is(Flag::Booked) {
                *count += 1;
                slots.push(slot);
            }
        }
    };
    for slot in 0..if slice.is_empty() { 0 } else { vertices.ids.slots() } {
        let place = (layout.coin(side).toss(vertices.ids.id(slot)) >> 8) as u16;
        if u32::from(place.wrapping_sub(slice.start as u16)) < slice.end - slice.start {
            choose(vertices, slot);
        }
    }
    let mut lap = vertices.queues.stale.lap();
    while let Some(slot) = vertices.queues.stale.next(&mut lap) {
        choose(vertices, slot);
    }
    for (at, &slot) in slots.iter().enumerate() {
        store.prefetch_ahead(side, &slots[at..]);
        let quote = quote(store, side, slot);
        if side == Side::Left {
            // The home will cover that much before it adds up its share of the bound.
            store.sides[side].edit(slot, |record| {
                record.local_dual = quote.needed;
                record.dual = if record.is(Flag::Home) { record.dual } else { quote.needed };
            });
        }
        let home = layout.home_position(side, quote.id);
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
    for of_vertex in order.chunk_by(|a, b| a >> 32 == b >> 32) {
        let slot = (of_vertex[0] >> 32) as Slot;
        let quotes = of_vertex.iter().map(|&key| quotes[key as u32 as usize]);
        reprice(store, side, slot, quotes, coin.toss(slot.into()) as u8);
    }
    for Quoted { slot, sender, .. } in quotes {
        let record = store.sides[side].record(slot);
        outbox.send(
            side,
            sender,
            PRICES,
            Prices { price: record.price, dual: record.dual, pair_cost: record.pair_cost },
        );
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

fn reprice<W: Weight>(
    store: &mut Store<W>,
    side: Side,
    slot: Slot,
    quotes: impl Iterator<Item = Quoted> + Clone,
    luck: u8,
) {
    let (here, vertices) = (store.here[side], &mut store.sides[side]);
    let (record, room) = (vertices.record(slot), vertices.usage(slot).room());
    let is_own_missing = !vertices.adjacency.is_bare(slot) && !quotes.clone().any(|it| it.sender == here);
    let others = quotes.clone().filter(|it| it.sender != here).count();
    let missing = usize::from(record.copies()) - others + usize::from(is_own_missing);

    let offers = || quotes.clone().filter(|it| it.halving > Money::ZERO).map(|it| (it.price, it.halving.amount()));
    let (best, best_halving) =
        offers().fold((f32::MIN, 0.0), |best, offer| if offer.0 > best.0 { offer } else { best });
    let old = record.price().amount();
    let mut aim = 0.0;
    if best_halving > 0.0 {
        let from = if room > 1 { best.min(old) } else { best };
        let fractions = || offers().map(|(price, halving)| (exp2((price - from) / halving), halving));
        let mut sum: f32 = fractions().map(|(fraction, _)| fraction).sum();
        let halving = fractions().map(|(fraction, halving)| fraction * halving).sum::<f32>() / sum;
        if missing > 0 {
            // The cells that did not quote are taken to carry their even share at the old price.
            let share = missing as f32 / (missing + quotes.clone().count()) as f32;
            sum += share
                * if record.is_priced() { room as f32 * exp2((old - from) / halving) } else { sum / (1.0 - share) };
        }
        // A carrier with no room adds nothing to the bound, so it takes all the weight of its edges upon itself.
        aim = from + halving * if room == 0 { 1.0 / TEMPERATURE } else { log2(sum / room as f32) };
        if missing == 0 && (aim - old).abs() < 2.0 * halving {
            aim += (aim - old) * OVER_RELAXATION;
        }
    } else if missing > 0 {
        aim = old;
    }
    let price = Money::near(aim, luck);
    let pair_cost = quotes.clone().map(|it| it.pair_cost).max().filter(|&cost| cost > 0 || missing == 0);
    let dual = if side == Side::Left {
        quotes.map(|it| it.needed).max().unwrap_or_default()
    } else if W::IS_STORED {
        price
    } else {
        Money::at_least(PARTS * u64::from(aim > ROUNDED_UP_FROM))
    };
    vertices.edit(slot, |record| {
        (record.price, record.pair_cost) = (price.max(Money::LEAST), pair_cost.unwrap_or(record.pair_cost));
        // A cell that has not quoted still relies on the old value.
        record.dual = if missing == 0 { dual } else { dual.max(record.dual) };
    });
}

/// Takes the homes' answers.
pub fn hear_prices<W: Weight>(store: &mut Store<W>, side: Side, pending: &mut Pending, inbox: &Inbox) {
    for (home, Prices { price, dual, pair_cost }) in inbox.with_senders(side, PRICES) {
        let slot = pending.pop(home);
        let relied_on = store.sides[side].record(slot).local_dual();
        store.sides[side].edit(slot, |record| {
            (record.price, record.dual, record.pair_cost) = (price, dual, pair_cost);
            record.local_dual = if side == Side::Left { dual.max(relied_on) } else { dual };
        });
        if side == Side::Right && dual < relied_on {
            store.cover_edges_of(side, slot);
        }
    }
}
