//! What an edge is worth in a storm: the product of its ends' weights, or its part in a fractional maximum matching.
//!
//! Most edges of a dense graph have next to none, as taking one strands a vertex that had no other choice. The
//! [prices](crate::search) know that, and outlast a storm. But they are for the whole graph, and now only the edges
//! between free vertices count. So the chosen vertices are weighed afresh, by one of Sinkhorn's steps on those edges
//! alone. In a graph without prices, that shares each chosen vertex out evenly among its choosers.
//!
//! A free vertex has no mate, so its fresh weight is kept in the place of its mate's price.

use super::{Notes, Venue};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::store::{Price, Slot, Status, Store, Vertices};

/// How many vertices are looked at to see whether most have prices.
const POLLED: Slot = 256;

/// The weights of a cell's free vertices.
pub struct Worth<'a> {
    choosers: &'a Vertices,
    chosen: &'a Vertices,
    is_priced: bool,
}

impl<'a> Worth<'a> {
    pub fn new(store: &'a Store, chooser: Side) -> Self {
        let (choosers, chosen) = (&store.sides[chooser], &store.sides[chooser.other()]);
        let polled = (0..choosers.table.slots()).step_by((choosers.table.slots() / POLLED + 1) as usize);
        let vote = |slot| if choosers.table.prices(slot).own.is_known() { 1 } else { -1 };
        let is_priced = polled.filter(|&slot| !choosers.adjacency.is_bare(slot)).map(vote).sum::<i32>() > 0;
        Self { choosers, chosen, is_priced }
    }

    /// A chooser's free neighbours in this cell, each with the worth of the edge to it.
    #[inline]
    pub fn chances(&self, slot: Slot) -> impl Iterator<Item = (f32, Slot)> {
        let weight = self.weight(slot);
        free_neighbours(self.choosers, slot, self.chosen).map(move |other| {
            let product = weight * self.chosen.table.prices(other).mate.weight();
            (if product > 0.0 { product } else { 1.0 / self.chosen.adjacency.degree(other, usize::MAX) as f32 }, other)
        })
    }

    /// Broadcasts this cell's parts of the sums over the chosen vertices' neighbours. The largest shares go first.
    pub fn weigh(store: &Store, venue: &Venue, spare_bytes: usize, outbox: &mut Outbox) -> Notes {
        let worth = Worth::new(store, venue.chooser);
        let appraise = |slot| {
            let sum: f32 = free_neighbours(worth.chosen, slot, worth.choosers).map(|other| worth.weight(other)).sum();
            let price = worth.chosen.table.prices(slot).own;
            (sum > 0.0).then(|| (if price.is_known() { sum * price.weight() } else { 1.0 / sum }, inverse(sum).steps))
        };
        Notes::send(store, venue, venue.chooser.other(), appraise, spare_bytes, outbox)
    }

    /// Gives the free vertices of the `chosen` side their weights: from the sums if `weighed` has them, or their
    /// prices.
    pub fn learn(store: &mut Store, chosen: Side, weighed: &Notes, inbox: &Inbox) {
        let (table, mut sums) = (&mut store.sides[chosen].table, vec![0.0; weighed.iter().len()]);
        for slot in 0..table.slots() {
            if table.state(slot).status() == Status::Free {
                table.set_mate_price(slot, table.prices(slot).own);
            }
        }
        weighed.meet(chosen, inbox, |number, _, _, note| sums[number] += Price { steps: note.score }.weight().recip());
        weighed.iter().zip(sums).for_each(|((slot, _), sum)| table.set_mate_price(slot, inverse(sum)));
    }

    /// A newcomer among priced choosers counts for nothing, as any guess could be wrong a thousandfold.
    #[inline]
    fn weight(&self, chooser: Slot) -> f32 {
        if self.is_priced { self.choosers.table.prices(chooser).own.weight() } else { 1.0 }
    }
}

#[inline]
fn free_neighbours(near: &Vertices, slot: Slot, far: &Vertices) -> impl Iterator<Item = Slot> {
    let neighbours = near.adjacency.links(slot).map(|link| link.neighbour());
    neighbours.filter(|&other| far.table.state(other).status() == Status::Free)
}

/// The price that is nearest to one over `sum`.
fn inverse(sum: f32) -> Price {
    Price::default().moved_towards(sum, 1.0, u8::MAX / 2)
}
