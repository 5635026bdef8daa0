//! The vertices of one side that a cell has a record of: the ends of its edges, and those whose home it is.

use std::hint::black_box;
use std::io;

use roundhouse_model::Coin;

use super::index::Index;
use super::marks::Marks;
use super::paged::{PAGE_LEN, Paged};
use super::{Adjacency, BUNCH, SLOTS_MAX, Slot, State, refill};
use crate::checkpoint::{Loader, Saver, ensure};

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
    /// These have become free, or new to this cell, since the last invitations went out.
    pub young: Marks,
    /// These have sent or accepted an invitation.
    pub nearby: Marks,
}

impl Queues {
    fn all(&mut self) -> [&mut Marks; 6] {
        [&mut self.dirty, &mut self.unasked, &mut self.frontier, &mut self.idle, &mut self.young, &mut self.nearby]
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
        self.index.find(self.coin.toss(id) as u32, |slot| self.ids[slot] == id)
    }

    /// Like [`Table::find`] for the ids of up to [`BUNCH`] items, with their cache misses overlapped.
    #[inline]
    pub fn find_bunch<T>(&self, items: &[T], id: impl Fn(&T) -> u64) -> [Option<Slot>; BUNCH] {
        let mut found = [None; BUNCH];
        if self.slots() == 0 {
            return found;
        }
        let guesses = items.iter().map(|item| self.index.guess(self.coin.toss(id(item)) as u32));
        black_box(guesses.fold(0, |sum, slot| sum ^ self.ids[slot]));
        found.iter_mut().zip(items).for_each(|(found, item)| *found = self.find(id(item)));
        black_box(found.iter().flatten().fold(0, |sum, &slot| sum ^ self.states[slot].bits));
        found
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
        let (ids, states) = Default::default();
        let table = Table { coin, ids, states, index: Index::default(), census: Census::default() };
        Self { table, adjacency: Adjacency::default(), queues: Queues::default(), vacant: Marks::default() }
    }

    /// Visits, in order, the items whose vertices this cell has and is sure of. `visit` must keep all records.
    ///
    /// Broadcasts go through here. A cell that is not sure of a vertex will get its state from the home.
    #[inline]
    pub fn for_each_sure<T>(
        &mut self,
        mut items: impl Iterator<Item = T>,
        id: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&mut Self, Slot, T),
    ) {
        let mut bunch = Vec::new();
        while refill(&mut bunch, &mut items) {
            for (slot, item) in self.table.find_bunch(&bunch, &id).into_iter().zip(bunch.drain(..)) {
                if let Some(slot) = slot.filter(|&slot| self.table.state(slot).is_sure()) {
                    visit(self, slot, item);
                }
            }
        }
    }

    /// Makes a record for an id that has none.
    pub fn add(&mut self, id: u64, state: State) -> Slot {
        let slot = self.vacant.next(&mut self.vacant.lap()).unwrap_or_else(|| self.add_slot());
        self.vacant.clear(slot);
        let table = &mut self.table;
        (table.ids[slot], table.states[slot]) = (id, state);
        table.index.insert(table.coin.toss(id) as u32, slot);
        table.census.count(state, 1);
        slot
    }

    /// Drops the record of a vertex with no edges here.
    pub fn remove(&mut self, slot: Slot) {
        let table = &mut self.table;
        table.index.remove(slot, |slot| table.coin.toss(table.ids[slot]) as u32);
        table.census.count(table.states[slot], -1);
        (table.ids[slot], table.states[slot]) = Default::default();
        self.queues.all().into_iter().for_each(|queue| queue.clear(slot));
        self.vacant.set(slot);
    }

    pub fn vacancies(&self) -> u64 {
        self.vacant.count()
    }

    /// Renumbers both sides so that no slot is vacant, and gives the memory back. Returns the new number of each slot.
    pub fn compact(sides: &mut [Vertices; 2]) -> [impl Fn(Slot) -> Slot + use<>; 2] {
        let vacant = sides.each_mut().map(|side| std::mem::take(&mut side.vacant));
        for (side, vacant) in sides.iter_mut().zip(&vacant) {
            side.table.ids.retain(|slot, _| !vacant.has(slot));
            side.table.states.retain(|slot, _| !vacant.has(slot));
        }
        let lower = vacant.map(Marks::gapless);
        for (at, side) in sides.iter_mut().enumerate() {
            side.adjacency.renumber(&lower[at], &lower[1 - at]);
            side.queues.all().into_iter().for_each(|queue| queue.renumber(&lower[at]));
            side.resize();
            side.rebuild_index();
        }
        lower
    }

    fn add_slot(&mut self) -> Slot {
        let slot = self.table.slots();
        assert!(slot < SLOTS_MAX, "room is reserved so that slots cannot run out");
        self.table.ids.push(0);
        self.table.states.push(State::default());
        if (slot as usize).is_multiple_of(PAGE_LEN) {
            self.resize();
        }
        self.vacant.set(slot);
        if self.table.index.is_crowded_by(slot as usize + 1) {
            self.rebuild_index();
        }
        slot
    }

    fn resize(&mut self) {
        let slots = (self.table.slots() as usize).next_multiple_of(PAGE_LEN);
        self.adjacency.resize(slots);
        self.queues.all().into_iter().chain([&mut self.vacant]).for_each(|marks| marks.resize(slots));
    }

    fn rebuild_index(&mut self) {
        let table = &mut self.table;
        // The old one goes first: there is no room for both.
        table.index = Index::default();
        table.index = Index::with_room(table.slots() as usize);
        for slot in (0..table.slots()).filter(|&slot| !self.vacant.has(slot)) {
            table.index.insert(table.coin.toss(table.ids[slot]) as u32, slot);
        }
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.table.ids.save(saver)?;
        self.table.states.save(saver)?;
        let Queues { dirty, unasked, frontier, idle, young, nearby } = &self.queues;
        [dirty, unasked, frontier, idle, young, nearby, &self.vacant]
            .into_iter()
            .try_for_each(|marks| marks.save(saver))?;
        self.adjacency.save(saver)
    }

    /// Reads what [`Vertices::save`] wrote into these, which must be new.
    pub fn load(&mut self, loader: &mut Loader) -> io::Result<()> {
        (self.table.ids, self.table.states) = (Paged::load(loader)?, Paged::load(loader)?);
        let slots = self.table.slots();
        ensure(slots == self.table.states.len() && slots <= SLOTS_MAX, "its vertices do not add up")?;
        self.resize();
        self.queues.all().into_iter().chain([&mut self.vacant]).try_for_each(|marks| marks.load(loader))?;
        self.adjacency.load(loader)?;
        self.rebuild_index();
        for slot in (0..slots).filter(|&slot| !self.vacant.has(slot)) {
            self.table.census.count(self.table.states[slot], 1);
        }
        Ok(())
    }
}
