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
/// In a walk, each of those stages is so many vertices ahead of the next.
const LEAD: usize = 4;
/// To search more links for a pair would take longer than to wait for it.
const DEGREE_MAX: usize = 256;

/// How much of a vertex's surroundings a visit needs.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Record,
    Links,
    /// Its links, and the record and head at the other end of its pair.
    Partner,
    Neighbours,
    /// A carrier's neighbours with their margins.
    Suitors,
    /// A load's pair and its mate, with their ids.
    Pairs,
    /// All that it takes to forget a vertex.
    Entry,
}

/// How far ahead the marked vertices have been fetched, in a lap of a queue.
#[derive(Default)]
pub struct Fetched(std::ops::Range<Slot>);

impl<W: Weight> Market<W> {
    /// The first stage after a vertex's record, head and id, which should be on their way.
    #[inline(always)]
    fn fetch_near(&self, side: Side, slot: Slot, reach: Reach) {
        let near = &self.sides[side];
        match reach {
            Reach::Record => {}
            Reach::Entry => near.ids.prefetch_entry(slot),
            _ => near.adjacency.prefetch_links(slot, 0),
        }
        if side == Side::Left {
            self.mates.prefetch_to_edit(slot);
        }
    }

    /// The second.
    #[inline(always)]
    fn fetch_far(&self, side: Side, slot: Slot, reach: Reach) {
        let (near, far) = (&self.sides[side], &self.sides[side.other()]);
        match reach {
            Reach::Record | Reach::Links | Reach::Entry => {}
            Reach::Partner | Reach::Pairs if near.adjacency.degree(slot) > DEGREE_MAX => {}
            Reach::Partner => self.partner(side, slot).into_iter().for_each(|link| far.prefetch(link.neighbour())),
            Reach::Neighbours => far.prefetch_records(near.adjacency.links(slot)),
            Reach::Suitors => near.adjacency.links(slot).fetch_first(|load| self.fetch_suitor(load)),
            Reach::Pairs => {
                let partner = self.partner(side, slot).map(|link| link.neighbour());
                partner.into_iter().chain(self.mate(slot)).for_each(|carrier| far.ids.prefetch(carrier));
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
            for &slot in &slots {
                self.sides[side].prefetch(slot);
                self.sides[side].ids.prefetch(slot);
            }
            slots.iter().for_each(|&slot| self.fetch_near(side, slot, reach));
            slots.iter().for_each(|&slot| self.fetch_far(side, slot, reach));
            fetched.0 = slot..slots[slots.len() - 1] + 1;
        }
    }

    /// Fetches both ends' links of a few edges, each given by its load's slot and its carrier's id.
    pub fn fetch_edges(&self, edges: impl Iterator<Item = (Slot, u64)> + Clone) {
        let [loads, carriers] = &self.sides;
        edges.clone().for_each(|(load, _)| loads.prefetch(load));
        for (load, carrier) in edges.filter_map(|(load, id)| Some((load, carriers.ids.find(id)?))) {
            loads.adjacency.prefetch_links(load, carrier);
            carriers.adjacency.prefetch_links(carrier, load);
            self.mates.prefetch(load);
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
        self.for_each_stretch(side, items, id, |market, items, finds| {
            let mut reaches = [Reach::Record; 2 * LEAD];
            for turn in 0..finds.len() + 2 * LEAD {
                if let Some(&(at, slot)) = finds.get(turn) {
                    reaches[turn % (2 * LEAD)] = reach(market, slot, &items[at as usize]);
                    market.fetch_near(side, slot, reaches[turn % (2 * LEAD)]);
                }
                if let Some(&(_, slot)) = finds.get(turn.wrapping_sub(LEAD)) {
                    market.fetch_far(side, slot, reaches[(turn - LEAD) % (2 * LEAD)]);
                }
                if let Some(&(at, slot)) = finds.get(turn.wrapping_sub(2 * LEAD)) {
                    visit(market, slot, items[at as usize]);
                }
            }
        });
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
            record if record.is(Flag::Holds) && !record.is(Flag::Fleet) => Reach::Partner,
            _ => Reach::Record,
        }
    }
}
