//! The vertices of one side that a cell has a record of: the ends of its edges, those whose home it is, and fleets.

use std::io;

use roundhouse_rounds::{Loader, Saver, ensure};

use super::changes::{Edit, Striped, Tracked};
use super::fleets::Fleets;
use super::marks::{Gaps, Marks};
use super::queues::Queues;
use super::{Account, Adjacency, Flag, Ids, Link, Links, Record, Slot, Usage};
use crate::weight::Weight;

/// The marks grow by this many slots at a time.
const MARKS_STEP: usize = 2048;

pub struct Vertices<W> {
    pub ids: Ids,
    pub adjacency: Adjacency<W>,
    pub queues: Queues,
    records: Tracked<Record>,
    fleets: Fleets,
    vacant: Marks,
    account: Account,
    /// How many pairs too many those vertices have whose home this is.
    excess: u64,
    /// How many fleets have a capacity of 1.
    fleets_of_one: u64,
}

impl<W: Weight> Default for Vertices<W> {
    fn default() -> Self {
        let (ids, adjacency, queues, records, fleets, vacant, account) = Default::default();
        Self { ids, adjacency, queues, records, fleets, vacant, account, excess: 0, fleets_of_one: 0 }
    }
}

impl<W: Weight> Vertices<W> {
    /// Every slot that is in use.
    pub fn occupied(&self) -> impl Iterator<Item = Slot> {
        (0..self.ids.slots()).filter(|&slot| !self.is_vacant(slot))
    }

    #[inline]
    pub fn is_vacant(&self, slot: Slot) -> bool {
        self.vacant.has(slot)
    }

    pub fn vacancies(&self) -> u64 {
        self.vacant.count()
    }

    pub fn account(&self) -> &Account {
        &self.account
    }

    pub fn excess(&self) -> u64 {
        self.excess
    }

    #[inline]
    pub fn record(&self, slot: Slot) -> Record {
        self.records[slot]
    }

    /// Changes a record.
    #[inline]
    pub fn edit(&mut self, slot: Slot, change: impl FnOnce(&mut Record)) {
        self.count(slot, -1);
        change(&mut self.records.edit(slot));
        self.count(slot, 1);
    }

    /// A record, for a change that no sum depends on.
    #[inline]
    pub fn uncounted(&mut self, slot: Slot) -> Edit<'_, Record> {
        self.records.edit(slot)
    }

    #[inline]
    pub fn usage(&self, slot: Slot) -> Usage {
        let record = self.records[slot];
        if record.is(Flag::Fleet) {
            return self.fleets.usage(slot);
        }
        let [pairs, claims] = [Flag::Full, Flag::Booked].map(|flag| u32::from(record.is(flag)));
        Usage { capacity: 1, pairs, claims, more_vacated: 0 }
    }

    /// Sets the usage of a vertex, which must be a fleet if that takes more than its record holds.
    #[inline]
    pub fn set_usage(&mut self, slot: Slot, usage: Usage) {
        self.count(slot, -1);
        let mut record = self.records.edit(slot);
        record.set(Flag::Full, usage.spare() <= 0);
        record.set(Flag::Booked, usage.room() == 0);
        if record.is(Flag::Fleet) {
            self.fleets.set(slot, usage);
        }
        drop(record);
        self.count(slot, 1);
    }

    /// Has a carrier's usage kept apart, so that it can be set to anything.
    pub fn make_fleet(&mut self, slot: Slot) {
        let usage = self.usage(slot);
        self.count(slot, -1);
        self.records[slot].set(Flag::Fleet, true);
        self.fleets.set(slot, usage);
        self.count(slot, 1);
    }

    /// Makes ordinary carriers of the fleets whose usage fits a record again.
    pub fn dissolve_fleets(&mut self) {
        let mut from = 0;
        while self.fleets_of_one > 0
            && let Some(place) = (from..self.fleets.count()).find(|&place| self.fleets.at(place).1.is_ordinary())
        {
            let (slot, usage) = self.fleets.at(place);
            self.edit(slot, |record| record.set(Flag::Fleet, false));
            self.fleets.remove_at(place);
            self.set_usage(slot, usage);
            self.queues.idle.set(slot);
            from = place;
        }
    }

    pub fn fleets(&self) -> &Fleets {
        &self.fleets
    }

    #[inline]
    fn count(&mut self, slot: Slot, times: i64) {
        let (record, usage) = (self.records[slot], self.usage(slot));
        if record.is(Flag::Fleet) {
            let excess = if record.is(Flag::Home) { (-usage.spare()).max(0) } else { 0 };
            self.excess = self.excess.wrapping_add_signed(times * excess);
            self.fleets_of_one = self.fleets_of_one.wrapping_add_signed(times * i64::from(usage.capacity == 1));
        }
        self.account.count::<W>(record, usage, times);
    }

    /// Starts fetching the record and the degree of `slot`.
    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.records.prefetch_to_edit(slot);
        self.adjacency.prefetch_head(slot);
    }

    #[inline]
    pub fn prefetch_record(&self, slot: Slot) {
        self.records.prefetch(slot);
    }

    /// Starts fetching the records of a vertex's first neighbours, which are these vertices.
    #[inline]
    pub fn prefetch_records(&self, links: Links<W>) {
        links.fetch_first(|slot| self.records.prefetch(slot));
    }

    /// Removes a link. If it was the last, the record may no longer be needed.
    #[inline]
    pub fn unlink(&mut self, slot: Slot, neighbour: Slot) -> Option<Link<W>> {
        let link = self.adjacency.remove(slot, neighbour)?;
        if self.adjacency.is_bare(slot) {
            self.queues.idle.set(slot);
        }
        Some(link)
    }

    /// Makes a record for an id that has none.
    pub fn add(&mut self, id: u64, is_home: bool) -> Slot {
        let slot = self.vacant.pop().inspect(|&slot| self.ids.occupy(slot, id)).unwrap_or_else(|| self.add_slot(id));
        let record = &mut self.records[slot];
        record.set(Flag::Home, is_home);
        record.set(Flag::Sure, is_home);
        slot
    }

    /// Drops the record of a vertex that has no edges here, and is no fleet.
    pub(super) fn remove(&mut self, slot: Slot) {
        self.edit(slot, |record| *record = Record::default());
        self.ids.vacate(slot);
        self.queues.all_mut().for_each(|queue| queue.clear(slot));
        self.vacant.set(slot);
    }

    pub fn occupied_count(&self) -> Slot {
        self.ids.slots() - self.vacancies() as Slot
    }

    /// How many records and links would have to move for the last vertices to fill all gaps.
    pub(super) fn moves_to_fill_gaps(&self) -> u64 {
        let last = (self.occupied_count()..self.ids.slots()).filter(|&slot| !self.is_vacant(slot));
        last.map(|slot| 1 + self.adjacency.degree(slot) as u64).sum()
    }

    /// Moves a vertex, but not its links, to the first vacant slot that is `least` or higher. Returns that.
    pub(super) fn move_down(&mut self, from: Slot, least: Slot) -> Slot {
        let (to, id) = (self.vacant.first_from(least).expect("there is a gap for each"), self.ids.id(from));
        self.ids.vacate(from);
        self.ids.occupy(to, id);
        self.vacant.clear(to);
        self.records[to] = std::mem::take(&mut self.records[from]);
        if self.records[to].is(Flag::Fleet) {
            self.fleets.follow(from, to);
        }
        for queue in self.queues.all_mut().filter(|queue| queue.has(from)) {
            queue.clear(from);
            queue.set(to);
        }
        to
    }

    /// Drops the slots from `len` on, once all their vertices have moved down.
    pub(super) fn truncate(&mut self, len: Slot) {
        self.vacant.clear_all();
        self.ids.truncate(len);
        self.records.truncate(len);
        self.adjacency.truncate(len);
        self.fit_marks();
    }

    /// Takes the vacant slots, to close them.
    pub(super) fn take_gaps(&mut self) -> Gaps {
        std::mem::take(&mut self.vacant).into_gaps()
    }

    /// Closes this side's `own` gaps, and follows the `other` side's.
    pub(super) fn compact(&mut self, own: &Gaps, other: &Gaps) {
        self.ids.compact(|slot| own.has(slot));
        self.records.retain(|slot, _| !own.has(slot));
        self.adjacency.renumber(|slot| own.has(slot), |slot| own.lower(slot), |slot| other.lower(slot));
        self.queues.all_mut().for_each(|queue| queue.renumber(|slot| own.lower(slot)));
        self.fleets.renumber(|slot| own.lower(slot));
        self.fit_marks();
    }

    fn add_slot(&mut self, id: u64) -> Slot {
        let slot = self.ids.push(id);
        self.records.push(Record::default());
        self.adjacency.add_slot();
        if (slot as usize).is_multiple_of(MARKS_STEP) {
            self.fit_marks();
        }
        slot
    }

    /// Makes the marks of a filter. A checkpoint that has those is loaded only after this.
    pub fn keep_standing(&mut self) {
        if self.queues.standing.is_empty() {
            self.queues.standing.resize_with(2, Marks::default);
            self.fit_marks();
        }
    }

    /// Makes those that it needs only within a job.
    pub fn keep_rushed(&mut self) {
        if self.queues.rushed.is_empty() {
            self.queues.rushed.resize_with(2, Marks::default);
            self.fit_marks();
        }
    }

    fn fit_marks(&mut self) {
        let slots = (self.ids.slots() as usize).next_multiple_of(MARKS_STEP);
        self.queues.all_mut().chain([&mut self.vacant]).for_each(|marks| marks.resize(slots));
    }

    pub(super) fn striped(&self) -> [&dyn Striped; 5] {
        let [places, usages] = self.fleets.striped();
        [&self.ids.ids, &self.records, &self.adjacency, places, usages]
    }

    pub(super) fn striped_mut(&mut self) -> [&mut dyn Striped; 5] {
        let [places, usages] = self.fleets.striped_mut();
        [&mut self.ids.ids, &mut self.records, &mut self.adjacency, places, usages]
    }

    pub(super) fn save_head(&self, saver: &mut Saver) -> io::Result<()> {
        self.queues.all().chain([&self.vacant]).try_for_each(|marks| marks.save(saver))?;
        saver.small(&(&self.account, self.fleets_of_one))
    }

    /// Reads what [`Vertices::save_head`] wrote into these, which must have their slots and nothing else.
    pub(super) fn load_head(&mut self, loader: &mut Loader) -> io::Result<()> {
        ensure([self.records.len(), self.adjacency.slots()] == [self.ids.slots(); 2], "its sizes differ")?;
        self.fit_marks();
        self.queues.all_mut().chain([&mut self.vacant]).try_for_each(|marks| marks.load(loader))?;
        (self.account, self.fleets_of_one) = loader.small()?;
        Ok(())
    }

    /// Makes what is not saved, once all increments of a cell with `edge_count` edges have been read.
    pub(super) fn finish_loading(&mut self, edge_count: u64) -> io::Result<()> {
        ensure(self.adjacency.link_count() == edge_count, "its increments do not have its edges")?;
        self.ids.restore_index(|slot| self.vacant.has(slot));
        ensure(self.fleets.finish_loading(self.ids.slots()), "a fleet has no record")?;
        let at_home = self.fleets.iter().filter(|&(slot, _)| self.records[slot].is(Flag::Home));
        self.excess = at_home.map(|(_, usage)| (-usage.spare()).max(0) as u64).sum();
        Ok(())
    }
}
