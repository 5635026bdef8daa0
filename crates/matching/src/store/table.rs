//! The records of one side's vertices, and the way to them from an id.
//!
//! A lookup is two cache misses in a row: the index, and then the id that confirms it. So lookups are made in *bunches*,
//! where each of the two is fetched for all before any is waited for.

use std::io;

use roundhouse_model::Coin;
use roundhouse_rounds::{Loader, Saver, ensure};

use super::index::Index;
use super::marks::{Gaps, Marks};
use super::paged::Paged;
use super::{BUNCH, Price, Prices, SLOTS_MAX, Slot, State, refill};

/// Counts over one side's records, from which the vertex covers are added up.
#[derive(Clone, Copy, Default)]
pub struct Census {
    /// Vertices whose home this is.
    pub at_home: u64,
    /// Those of them that the search has reached.
    pub reached_at_home: u64,
    /// Vertices that their homes may not have heard of.
    pub unsure: u64,
    /// Vertices whose prices show a surplus.
    pub surplus: u64,
    /// Those of them whose home this is, and the scarce ones likewise.
    pub surplus_at_home: u64,
    pub scarce_at_home: u64,
}

impl Census {
    /// A record is a home's for all its life, so this need not follow changes of state.
    #[inline]
    fn count_price(&mut self, state: State, price: Price, times: i64) {
        let add = |sum: &mut u64, counted: bool| *sum = sum.wrapping_add_signed(times * i64::from(counted));
        add(&mut self.surplus, price.is_surplus());
        add(&mut self.surplus_at_home, state.is_home() && price.is_surplus());
        add(&mut self.scarce_at_home, state.is_home() && price.is_scarce());
    }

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
    pub(super) fn new(coin: Coin) -> Self {
        let (ids, states, prices, index, census) = Default::default();
        Self { coin, ids, states, prices, index, census }
    }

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
        let mut slots = self.guess_bunch(&self.hash_bunch(items, &id)[..items.len()], |slot| self.prefetch(slot));
        for (slot, item) in slots.iter_mut().zip(items).filter(|(guess, _)| guess.is_some()) {
            *slot = self.find_guessed(id(item), *slot);
        }
        slots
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
    pub(super) fn guess_bunch(&self, hashes: &[u32], prefetch: impl Fn(Slot)) -> [Option<Slot>; BUNCH] {
        let mut guesses = [None; BUNCH];
        for (guess, &hash) in guesses.iter_mut().zip(hashes) {
            *guess = self.index.find(hash, |_| true).inspect(|&slot| prefetch(slot));
        }
        guesses
    }

    /// Starts fetching the id and the state of `slot`.
    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.prefetch_id(slot);
        self.prefetch_state(slot);
    }

    #[inline]
    pub fn prefetch_id(&self, slot: Slot) {
        self.ids.prefetch(slot);
    }

    #[inline]
    pub fn prefetch_state(&self, slot: Slot) {
        self.states.prefetch(slot);
    }

    #[inline]
    pub fn prefetch_prices(&self, slot: Slot) {
        self.prices.prefetch(slot);
    }

    /// Fetches all states, if that is quicker than waiting for those of so many `looks` one at a time.
    pub fn warm_states(&self, looks: u64) {
        self.states.warm(looks);
    }

    /// The same for the prices.
    pub fn warm_prices(&self, looks: u64) {
        self.prices.warm(looks);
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
    pub(super) fn set_price(&mut self, slot: Slot, price: Price) {
        self.census.count_price(self.states[slot], self.prices[slot].own, -1);
        self.census.count_price(self.states[slot], price, 1);
        self.prices[slot].own = price;
    }

    #[inline]
    pub fn set_mate_price(&mut self, slot: Slot, price: Price) {
        self.prices[slot].mate = price;
    }

    pub fn census(&self) -> Census {
        self.census
    }

    /// Adds a slot, which the caller has counted among the `vacant` ones.
    pub(super) fn add_slot(&mut self, vacant: &Marks) {
        assert!(self.slots() < SLOTS_MAX, "room is reserved so that slots cannot run out");
        self.ids.push(0);
        self.states.push(State::default());
        self.prices.push(Prices::default());
        if self.index.is_crowded_by(self.slots() as usize) {
            self.rebuild_index(|slot| vacant.has(slot));
        }
    }

    /// Puts an id that has no record in a vacant slot.
    #[inline]
    pub(super) fn occupy(&mut self, slot: Slot, id: u64, state: State) {
        (self.ids[slot], self.states[slot]) = (id, state);
        self.index.insert(self.hash(id), slot);
        self.census.count(state, 1);
    }

    #[inline]
    pub(super) fn vacate(&mut self, slot: Slot) {
        self.index.remove(self.hash(self.ids[slot]), slot);
        self.census.count_price(self.states[slot], self.prices[slot].own, -1);
        self.census.count(self.states[slot], -1);
        (self.ids[slot], self.states[slot], self.prices[slot]) = Default::default();
    }

    /// Drops the vacant slots, which are `gaps`.
    pub(super) fn close(&mut self, gaps: &Gaps) {
        self.ids.retain(|slot, _| !gaps.has(slot));
        self.states.retain(|slot, _| !gaps.has(slot));
        self.prices.retain(|slot, _| !gaps.has(slot));
        self.rebuild_index(|_| false);
    }

    fn rebuild_index(&mut self, is_vacant: impl Fn(Slot) -> bool) {
        // The old one goes first: there is no room for both.
        self.index = Index::default();
        self.index = Index::with_room(self.slots() as usize);
        let (mut slots, mut bunch) = ((0..self.slots()).filter(|&slot| !is_vacant(slot)), Vec::new());
        while refill(&mut bunch, &mut slots) {
            let hashes = self.hash_bunch(&bunch, |&slot| self.ids[slot]);
            bunch.drain(..).zip(hashes).for_each(|(slot, hash)| self.index.insert(hash, slot));
        }
    }

    pub(super) fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.ids.save(saver)?;
        self.states.save(saver)?;
        self.prices.save(saver)
    }

    /// Reads what [`Table::save`] wrote of so many `slots` into this table, which must be new.
    pub(super) fn load(&mut self, loader: &mut Loader, slots: Slot, vacant: &Marks) -> io::Result<()> {
        (self.ids, self.states, self.prices) = (Paged::load(loader)?, Paged::load(loader)?, Paged::load(loader)?);
        ensure([self.ids.len(), self.states.len(), self.prices.len()] == [slots; 3], "its vertices do not add up")?;
        self.rebuild_index(|slot| vacant.has(slot));
        for slot in (0..slots).filter(|&slot| !vacant.has(slot)) {
            self.census.count(self.states[slot], 1);
            self.census.count_price(self.states[slot], self.prices[slot].own, 1);
        }
        Ok(())
    }
}
