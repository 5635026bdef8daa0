//! The vertices of one side that a cell has a record of: the ends of its edges, and those whose home it is.

use std::io;

use roundhouse_model::Coin;

use super::index::Index;
use super::marks::Marks;
use super::paged::Paged;
use super::{Adjacency, BUNCH, Link, Prices, SLOTS_MAX, Slot, State, refill};
use crate::checkpoint::{Loader, Saver, ensure};

/// The marks grow by this many slots at a time.
const MARKS_STEP: usize = 2048;

/// The work that is waiting on one side's vertices.
#[derive(Default)]
pub struct Queues {
    /// Every residual edge has an end in here, on one side or the other.
    pub dirty: Marks,
    /// The home has yet to be asked about these.
    pub unasked: Marks,
    /// The search has yet to grow from these or, on its far side, to announce their colours.
    pub frontier: Marks,
    /// These may have lost the last reason to keep their records.
    pub idle: Marks,
    /// These have become free, or new to this cell, and have not started a walk since.
    pub young: Marks,
    /// These are on a walk, as its root or as an end of a guest.
    pub party: Marks,
    /// The walks go on from these.
    pub holes: Marks,
    /// A walk has taken these, whose pairs this cell owns and has yet to follow.
    pub taken: Marks,
    /// This cell owns the pairs of these, and has yet to tell the mates' lines their prices.
    pub repriced: Marks,
    /// The heads of these have the ghost of a broken pair.
    pub(super) haunted: Marks,
}

impl Queues {
    fn all(&mut self) -> [&mut Marks; 10] {
        let Self { dirty, unasked, frontier, idle, young, party, holes, taken, repriced, haunted } = self;
        [dirty, unasked, frontier, idle, young, party, holes, taken, repriced, haunted]
    }
}

/// Counts over one side's records, from which the vertex covers are added up.
#[derive(Clone, Copy, Default)]
pub struct Census {
    /// Vertices whose home this is.
    pub at_home: u64,
    /// Those of them that the search has reached.
    pub reached_at_home: u64,
    /// Vertices that their homes may not have heard of.
    pub unsure: u64,
}

impl Census {
    #[inline]
    fn count(&mut self, state: State, times: i64) {
        let add = |sum: &mut u64, counted: bool| *sum = sum.wrapping_add_signed(times * i64::from(counted));
        add(&mut self.at_home, state.is_home());
        add(&mut self.reached_at_home, state.is_home() && state.colour().is_some());
        add(&mut self.unsure, !state.is_sure());
    }
}

/// The map between ids, slots and states.
pub struct Table {
    coin: Coin,
    ids: Paged<u64>,
    states: Paged<State>,
    prices: Paged<Prices>,
    index: Index,
    census: Census,
}

impl Table {
    /// How many slots there are, vacant ones included.
    pub fn slots(&self) -> Slot {
        self.ids.len()
    }

    #[inline]
    pub fn find(&self, id: u64) -> Option<Slot> {
        self.index.find(self.hash(id), |slot| self.ids[slot] == id)
    }

    /// The same, and quicker if `guess` is right. A guess must not be vacant.
    #[inline]
    pub(super) fn find_guessed(&self, id: u64, guess: Option<Slot>) -> Option<Slot> {
        guess.filter(|&slot| self.ids[slot] == id).or_else(|| self.find(id))
    }

    /// Like [`Table::find`] for the ids of up to [`BUNCH`] items, with their cache misses overlapped.
    #[inline]
    pub fn find_bunch<T>(&self, items: &[T], id: impl Fn(&T) -> u64) -> [Option<Slot>; BUNCH] {
        let guesses = self.guess_bunch(&self.hash_bunch(items, &id)[..items.len()], |slot| self.prefetch(slot));
        self.confirm_bunch(guesses, items, id)
    }

    /// Hashes the ids of up to [`BUNCH`] items, and starts fetching their places in the index.
    #[inline]
    pub(super) fn hash_bunch<T>(&self, items: &[T], id: impl Fn(&T) -> u64) -> [u32; BUNCH] {
        let mut hashes = [0; BUNCH];
        for (hash, item) in hashes.iter_mut().zip(items) {
            *hash = self.hash(id(item));
            self.index.prefetch(*hash);
        }
        hashes
    }

    /// The likely slot for each hash, from the index alone. Where it gives none, there is none.
    #[inline]
    fn guess_bunch(&self, hashes: &[u32], prefetch: impl Fn(Slot)) -> [Option<Slot>; BUNCH] {
        let mut guesses = [None; BUNCH];
        for (guess, &hash) in guesses.iter_mut().zip(hashes) {
            *guess = self.index.find(hash, |_| true).inspect(|&slot| prefetch(slot));
        }
        guesses
    }

    #[inline]
    fn confirm_bunch<T>(
        &self,
        mut slots: [Option<Slot>; BUNCH],
        items: &[T],
        id: impl Fn(&T) -> u64,
    ) -> [Option<Slot>; BUNCH] {
        for (slot, item) in slots.iter_mut().zip(items).filter(|(guess, _)| guess.is_some()) {
            *slot = self.find_guessed(id(item), *slot);
        }
        slots
    }

    /// Starts fetching the id and the state of `slot`.
    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.ids.prefetch(slot);
        self.states.prefetch(slot);
    }

    /// Starts fetching the place of `slot` in the index.
    #[inline]
    pub fn prefetch_entry(&self, slot: Slot) {
        self.index.prefetch(self.hash(self.ids[slot]));
    }

    #[inline]
    fn hash(&self, id: u64) -> u32 {
        self.coin.toss(id) as u32
    }

    /// The slot and state of `id`, if the cell has it and is sure of it.
    #[inline]
    pub fn find_sure(&self, id: u64) -> Option<(Slot, State)> {
        self.find(id).map(|slot| (slot, self.states[slot])).filter(|(_, state)| state.is_sure())
    }

    #[inline]
    pub fn id(&self, slot: Slot) -> u64 {
        self.ids[slot]
    }

    #[inline]
    pub fn state(&self, slot: Slot) -> State {
        self.states[slot]
    }

    #[inline]
    pub fn set_state(&mut self, slot: Slot, state: State) {
        self.census.count(self.states[slot], -1);
        self.census.count(state, 1);
        self.states[slot] = state;
    }

    #[inline]
    pub fn prices(&self, slot: Slot) -> Prices {
        self.prices[slot]
    }

    #[inline]
    pub fn prices_mut(&mut self, slot: Slot) -> &mut Prices {
        &mut self.prices[slot]
    }

    pub fn census(&self) -> Census {
        self.census
    }
}

pub struct Vertices {
    pub table: Table,
    pub adjacency: Adjacency,
    pub queues: Queues,
    vacant: Marks,
}

impl Vertices {
    pub fn new(coin: Coin) -> Self {
        let (ids, states, prices) = Default::default();
        let table = Table { coin, ids, states, prices, index: Index::default(), census: Census::default() };
        Self { table, adjacency: Adjacency::default(), queues: Queues::default(), vacant: Marks::default() }
    }

    /// Starts fetching the id, the state and the degree of `slot`.
    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.table.prefetch(slot);
        self.adjacency.prefetch_head(slot);
    }

    /// The likely slots for the hashes of [`Table::hash_bunch`]. It starts fetching their records.
    #[inline]
    pub(super) fn guess_bunch(&self, hashes: &[u32]) -> [Option<Slot>; BUNCH] {
        self.table.guess_bunch(hashes, |slot| self.prefetch(slot))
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
        let mut bunch = Vec::with_capacity(BUNCH);
        let mut visit_bunch = |bunch: &mut Vec<T>| {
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

    /// Makes a record for an id that has none.
    pub fn add(&mut self, id: u64, state: State) -> Slot {
        let slot = self.vacant.next(&mut self.vacant.lap()).unwrap_or_else(|| self.add_slot());
        self.vacant.clear(slot);
        let table = &mut self.table;
        (table.ids[slot], table.states[slot]) = (id, state);
        table.index.insert(table.hash(id), slot);
        table.census.count(state, 1);
        slot
    }

    /// Drops the record of a vertex with no edges here.
    pub fn remove(&mut self, slot: Slot) {
        let table = &mut self.table;
        table.index.remove(table.hash(table.ids[slot]), slot);
        table.census.count(table.states[slot], -1);
        (table.ids[slot], table.states[slot], table.prices[slot]) = Default::default();
        self.queues.all().into_iter().for_each(|queue| queue.clear(slot));
        self.vacant.set(slot);
    }

    pub fn vacancies(&self) -> u64 {
        self.vacant.count()
    }

    /// Renumbers both sides so that no slot is vacant, and gives the memory back. Returns the new number of each slot.
    pub fn compact(sides: &mut [Vertices; 2]) -> [impl Fn(Slot) -> Slot + use<>; 2] {
        let vacant = sides.each_mut().map(|side| std::mem::take(&mut side.vacant));
        let gaps = vacant.map(Marks::into_gaps);
        for (at, side) in sides.iter_mut().enumerate() {
            let (own, other) = (&gaps[at], &gaps[1 - at]);
            side.table.ids.retain(|slot, _| !own.has(slot));
            side.table.states.retain(|slot, _| !own.has(slot));
            side.table.prices.retain(|slot, _| !own.has(slot));
            side.adjacency.renumber(|slot| own.has(slot), |slot| own.lower(slot), |slot| other.lower(slot));
            side.queues.all().into_iter().for_each(|queue| queue.renumber(|slot| own.lower(slot)));
            side.resize();
            side.rebuild_index();
        }
        gaps.map(|gaps| move |slot| gaps.lower(slot))
    }

    fn add_slot(&mut self) -> Slot {
        let slot = self.table.slots();
        assert!(slot < SLOTS_MAX, "room is reserved so that slots cannot run out");
        self.table.ids.push(0);
        self.table.states.push(State::default());
        self.table.prices.push(Prices::default());
        self.adjacency.add_slot();
        if (slot as usize).is_multiple_of(MARKS_STEP) {
            self.resize();
        }
        self.vacant.set(slot);
        if self.table.index.is_crowded_by(slot as usize + 1) {
            self.rebuild_index();
        }
        slot
    }

    fn resize(&mut self) {
        let slots = (self.table.slots() as usize).next_multiple_of(MARKS_STEP);
        self.queues.all().into_iter().chain([&mut self.vacant]).for_each(|marks| marks.resize(slots));
    }

    fn rebuild_index(&mut self) {
        let table = &mut self.table;
        // The old one goes first: there is no room for both.
        table.index = Index::default();
        table.index = Index::with_room(table.slots() as usize);
        let (mut slots, mut bunch) = ((0..table.slots()).filter(|&slot| !self.vacant.has(slot)), Vec::new());
        while refill(&mut bunch, &mut slots) {
            let hashes = table.hash_bunch(&bunch, |&slot| table.ids[slot]);
            bunch.drain(..).zip(hashes).for_each(|(slot, hash)| table.index.insert(hash, slot));
        }
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.table.ids.save(saver)?;
        self.table.states.save(saver)?;
        self.table.prices.save(saver)?;
        let Queues { dirty, unasked, frontier, idle, young, party, holes, taken, repriced, haunted } = &self.queues;
        [dirty, unasked, frontier, idle, young, party, holes, taken, repriced, haunted, &self.vacant]
            .into_iter()
            .try_for_each(|marks| marks.save(saver))?;
        self.adjacency.save(saver)
    }

    /// Reads what [`Vertices::save`] wrote into these, which must be new.
    pub fn load(&mut self, loader: &mut Loader) -> io::Result<()> {
        (self.table.ids, self.table.states) = (Paged::load(loader)?, Paged::load(loader)?);
        self.table.prices = Paged::load(loader)?;
        let slots = self.table.slots();
        ensure(
            [self.table.states.len(), self.table.prices.len()] == [slots; 2] && slots <= SLOTS_MAX,
            "its vertices do not add up",
        )?;
        self.resize();
        self.queues.all().into_iter().chain([&mut self.vacant]).try_for_each(|marks| marks.load(loader))?;
        self.adjacency = Adjacency::load(loader)?;
        ensure(slots == self.adjacency.slots(), "its heads do not add up")?;
        self.rebuild_index();
        for slot in (0..slots).filter(|&slot| !self.vacant.has(slot)) {
            self.table.census.count(self.table.states[slot], 1);
        }
        Ok(())
    }
}
