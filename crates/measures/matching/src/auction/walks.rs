//! Visits to many vertices' edges, with their cache misses side by side.
//!
//! A cell has gone cold since its last step. A vertex's head, its links and its neighbours' records are three misses in a row, so each
//! of the three is fetched for a bunch of vertices before any is waited for.

use smallvec::SmallVec;

use super::market::Market;
use crate::layout::Side;
use crate::store::{Flag, Marks, Slot};
use crate::weight::Weight;

const BUNCH: usize = 16;

/// How much of a vertex's surroundings a visit needs.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Reach {
    Record,
    Links,
    Neighbours,
    /// A carrier's neighbours with their margins.
    Suitors,
}

/// How far ahead the marked vertices have been fetched, in a lap of a queue.
#[derive(Default)]
pub struct Fetched(std::ops::Range<Slot>);

impl<W: Weight> Market<W> {
    /// The heads of `slots` should be on their way already.
    #[inline]
    fn fetch(&self, side: Side, slots: impl Iterator<Item = (Slot, Reach)> + Clone) {
        let (near, far) = (&self.sides[side], &self.sides[side.other()]);
        let with_links = slots.clone().filter(|&(_, reach)| reach >= Reach::Links);
        with_links.for_each(|(slot, _)| near.adjacency.prefetch_links(slot, 0));
        for (slot, reach) in slots {
            match reach {
                Reach::Record | Reach::Links => {}
                Reach::Neighbours => far.prefetch_records(near.adjacency.links(slot)),
                Reach::Suitors => near.adjacency.links(slot).fetch_first(|load| self.fetch_suitor(load)),
            }
        }
    }

    #[inline]
    pub fn fetch_suitor(&self, load: Slot) {
        self.sides[Side::Left].prefetch_record(load);
        self.mates.prefetch(load);
    }

    /// Fetches the next few vertices of a `queue` from `slot` on, unless that has been `fetched`.
    #[inline]
    pub fn fetch_from(&self, side: Side, queue: &Marks, slot: Slot, reach: Reach, fetched: &mut Fetched) {
        if !fetched.0.contains(&slot) {
            let marked = std::iter::successors(Some(slot), |slot| queue.first_from(slot + 1));
            let slots = SmallVec::<[Slot; BUNCH]>::from_iter(marked.take(BUNCH));
            slots.iter().for_each(|&slot| self.sides[side].prefetch(slot));
            self.fetch(side, slots.iter().map(|&slot| (slot, reach)));
            fetched.0 = slot..slots[slots.len() - 1] + 1;
        }
    }

    /// Visits in order those `items` whose vertices this cell has, each with as much at hand as its `reach` says.
    #[inline]
    pub fn walk<T: Copy>(
        &mut self,
        side: Side,
        items: impl Iterator<Item = T>,
        id: impl Fn(&T) -> u64,
        reach: impl Fn(&Self, Slot, &T) -> Reach,
        mut visit: impl FnMut(&mut Self, Slot, T),
    ) {
        let mut bunch = SmallVec::<[(Slot, Reach, T); BUNCH]>::new();
        let mut flush = |market: &mut Self, bunch: &mut SmallVec<[(Slot, Reach, T); BUNCH]>| {
            market.fetch(side, bunch.iter().map(|&(slot, reach, _)| (slot, reach)));
            bunch.drain(..).for_each(|(slot, _, item)| visit(market, slot, item));
        };
        self.for_each(side, items, id, |market, slot, item| {
            bunch.push((slot, reach(market, slot, &item), item));
            if bunch.len() == BUNCH {
                flush(market, &mut bunch);
            }
        });
        flush(self, &mut bunch);
    }

    /// The same for the vertices of which it has a sure copy.
    #[inline]
    pub fn walk_sure<T: Copy>(
        &mut self,
        side: Side,
        items: impl Iterator<Item = T>,
        id: impl Fn(&T) -> u64,
        reach: impl Fn(&Self, Slot, &T) -> Reach,
        mut visit: impl FnMut(&mut Self, Slot, T),
    ) {
        self.walk(side, items, id, reach, |market, slot, item| {
            if market.sides[side].record(slot).is(Flag::Sure) {
                visit(market, slot, item);
            }
        });
    }

    /// What it takes to give a vertex this `price`, and to find its pair.
    #[inline]
    pub fn reach_of_pricing(&self, side: Side, slot: Slot, price: u64) -> Reach {
        match self.sides[side].record(slot) {
            record if price < record.ask() || record.raise() > 0 => Reach::Neighbours,
            record if record.is(Flag::Holds) => Reach::Links,
            _ => Reach::Record,
        }
    }
}
