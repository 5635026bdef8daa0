//! The vertices of one side that a cell has a record of: the ends of its edges, and those whose home it is.

use std::io;

use roundhouse_model::Coin;
use roundhouse_rounds::{Loader, Saver, ensure};
use smallvec::SmallVec;

use super::marks::Marks;
use super::queues::Queues;
use super::{Adjacency, BUNCH, Link, Price, SLOTS_MAX, Slot, State, Table};
use crate::layout::Side;

/// The marks grow by this many slots at a time.
const MARKS_STEP: usize = 2048;
/// Degrees are told apart up to here.
const DEGREE_MAX: usize = 256;

pub struct Vertices {
    pub table: Table,
    pub adjacency: Adjacency,
    pub queues: Queues,
    vacant: Marks,
}

impl Vertices {
    pub fn new(coin: Coin) -> Self {
        let (adjacency, queues, vacant) = Default::default();
        Self { table: Table::new(coin), adjacency, queues, vacant }
    }

    /// Starts fetching the id, the state and the degree of `slot`.
    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.table.prefetch(slot);
        self.adjacency.prefetch_head(slot);
    }

    /// The same without the state, which a deletion does not need.
    #[inline]
    pub(super) fn prefetch_for_links(&self, slot: Slot) {
        self.table.prefetch_id(slot);
        self.adjacency.prefetch_head(slot);
    }

    /// The likely slots for the hashes of [`Table::hash_bunch`]. It starts fetching their ids and degrees.
    #[inline]
    pub(super) fn guess_bunch(&self, hashes: &[u32]) -> [Option<Slot>; BUNCH] {
        self.table.guess_bunch(hashes, |slot| self.prefetch_for_links(slot))
    }

    /// Removes a link. If it was the last, the record may no longer be needed.
    #[inline]
    pub(super) fn unlink(&mut self, slot: Slot, neighbour: Slot) -> Option<Link> {
        let link = self.adjacency.remove(slot, neighbour)?;
        if self.adjacency.is_bare(slot) {
            self.queues.idle.set(slot);
        }
        Some(link)
    }

    /// Visits, in order, the items whose vertices this cell has and is sure of. `visit` must keep all records.
    ///
    /// Broadcasts go through here. A cell that is not sure of a vertex will get its state from the home.
    #[inline]
    pub fn for_each_sure<T>(
        &mut self,
        items: impl Iterator<Item = T>,
        id: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&mut Self, Slot, T),
    ) {
        self.for_each(items, id, |vertices, slot, item| {
            if let Some(slot) = slot.filter(|&slot| vertices.table.state(slot).is_sure()) {
                visit(vertices, slot, item);
            }
        });
    }

    /// Visits items in order, each with the slot of its vertex. `visit` must keep all records.
    ///
    /// The slots are looked up a bunch ahead, so a record that `visit` has only just added may be missed.
    #[inline]
    pub fn for_each<T>(
        &mut self,
        items: impl Iterator<Item = T>,
        id: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&mut Self, Option<Slot>, T),
    ) {
        let mut bunch = SmallVec::new();
        let mut visit_bunch = |bunch: &mut SmallVec<[T; BUNCH]>| {
            let slots = self.table.find_bunch(bunch, &id);
            bunch.drain(..).zip(&slots).for_each(|(item, &slot)| visit(self, slot, item));
        };
        // The items come through nested adapters, which run far faster in `for_each` than by `next`.
        items.for_each(|item| {
            bunch.push(item);
            if bunch.len() == BUNCH {
                visit_bunch(&mut bunch);
            }
        });
        visit_bunch(&mut bunch);
    }

    /// How many options a vertex has, by its price or else by its degree in this cell. See [`Price::plenty`].
    #[inline]
    pub fn plenty(&self, slot: Slot) -> u8 {
        let price = self.table.prices(slot).own;
        if price.is_known() { price } else { Price::of_degree(self.adjacency.degree(slot, DEGREE_MAX)) }.plenty()
    }

    /// Sets the price of a vertex of this `side`. All the cells of its line must, at the same step.
    #[inline]
    pub fn set_price(&mut self, side: Side, slot: Slot, price: Price) {
        if price.is_out_of_cover(side) && !self.table.prices(slot).own.is_out_of_cover(side) {
            self.queues.exposed.set(slot);
        }
        self.table.set_price(slot, price);
    }

    /// Makes a record for an id that has none.
    pub fn add(&mut self, id: u64, state: State) -> Slot {
        let slot = self.vacant.next(&mut self.vacant.lap()).unwrap_or_else(|| self.add_slot());
        self.vacant.clear(slot);
        self.table.occupy(slot, id, state);
        slot
    }

    /// Drops the record of a vertex with no edges here.
    pub fn remove(&mut self, slot: Slot) {
        self.table.vacate(slot);
        self.queues.forget(slot);
        self.vacant.set(slot);
    }

    pub fn vacancies(&self) -> u64 {
        self.vacant.count()
    }

    /// Renumbers both sides so that no slot is vacant, and gives the memory back.
    pub fn compact(sides: &mut [Vertices; 2]) {
        let vacant = sides.each_mut().map(|side| std::mem::take(&mut side.vacant));
        let gaps = vacant.map(Marks::into_gaps);
        for (at, side) in sides.iter_mut().enumerate() {
            let (own, other) = (&gaps[at], &gaps[1 - at]);
            side.table.close(own);
            side.adjacency.renumber(|slot| own.has(slot), |slot| own.lower(slot), |slot| other.lower(slot));
            side.queues.all().into_iter().for_each(|queue| queue.renumber(|slot| own.lower(slot)));
            side.fit_marks();
        }
    }

    fn add_slot(&mut self) -> Slot {
        let slot = self.adjacency.slots();
        self.adjacency.add_slot();
        if (slot as usize).is_multiple_of(MARKS_STEP) {
            self.fit_marks();
        }
        self.vacant.set(slot);
        self.table.add_slot(&self.vacant);
        slot
    }

    /// Gives all marks room for the slots that the adjacency has.
    fn fit_marks(&mut self) {
        let slots = (self.adjacency.slots() as usize).next_multiple_of(MARKS_STEP);
        self.queues.all().into_iter().chain([&mut self.vacant]).for_each(|marks| marks.resize(slots));
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.adjacency.save(saver)?;
        self.queues.save(saver)?;
        self.vacant.save(saver)?;
        self.table.save(saver)
    }

    /// Reads what [`Vertices::save`] wrote into these, which must be new.
    pub fn load(&mut self, loader: &mut Loader) -> io::Result<()> {
        self.adjacency = Adjacency::load(loader)?;
        ensure(self.adjacency.slots() <= SLOTS_MAX, "it has too many vertices")?;
        self.fit_marks();
        self.queues.all().into_iter().chain([&mut self.vacant]).try_for_each(|marks| marks.load(loader))?;
        self.table.load(loader, self.adjacency.slots(), &self.vacant)
    }
}
