//! The facts in a checkpoint: a small head, and their arrays in increments. No byte of either depends on a method.

use std::io::{self, Read, Write};

use roundhouse_rounds::{Format, Loader, Saver, ensure};

use super::Facts;
use crate::claims::Claims;
use crate::store::{Stored, Striped};
use crate::weight::Weight;

const FORMAT: Format = *b"facts/01";

impl<W: Weight> Stored for Facts<W> {
    fn striped(&self) -> impl Iterator<Item = &dyn Striped> {
        let sides = self.sides.iter().flat_map(|side| [&side.ids.ids as &dyn Striped, &side.adjacency]);
        sides.chain([&self.bookings as &dyn Striped, &self.rooms, self.expiry.deadlines.striped()])
    }

    fn striped_mut(&mut self) -> impl Iterator<Item = &mut dyn Striped> {
        let sides = self.sides.iter_mut().flat_map(|side| [&mut side.ids.ids as &mut dyn Striped, &mut side.adjacency]);
        sides.chain([&mut self.bookings as &mut dyn Striped, &mut self.rooms, self.expiry.deadlines.striped_mut()])
    }
}

impl<W: Weight> Facts<W> {
    /// Writes the head, between two jobs.
    pub fn save_head(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        self.save_lens(&mut saver)?;
        self.save_rest(&mut saver)?;
        saver.finish()
    }

    /// Writes what the head has beside the arrays' lengths.
    pub fn save_rest(&self, saver: &mut Saver) -> io::Result<()> {
        let [loads, carriers] = &self.sides;
        saver.record(self.sums)?;
        [&loads.vacant, &carriers.vacant, &self.doomed].into_iter().try_for_each(|marks| marks.save(saver))?;
        self.claims.save(saver)
    }

    /// Reads a head and its increments into these facts, which must be new.
    pub fn load(&mut self, saved: &mut dyn Read) -> io::Result<()> {
        let mut loader = Loader::new(saved, FORMAT)?;
        self.load_lens(&mut loader)?;
        self.load_rest(&mut loader)?;
        loader.finish()?;
        self.load_increments(saved)?;
        self.finish_loading()
    }

    /// Reads what [`Facts::save_rest`] wrote, once the arrays have their lengths.
    pub fn load_rest(&mut self, loader: &mut Loader) -> io::Result<()> {
        let lens = [[self.bookings.len(), self.rooms.len()], self.sides.each_ref().map(|it| it.adjacency.slots())];
        ensure(lens == [self.slot_counts(); 2], "its sizes differ")?;
        self.sums = loader.record()?;
        self.fit_marks();
        let [loads, carriers] = &mut self.sides;
        [&mut loads.vacant, &mut carriers.vacant, &mut self.doomed].into_iter().try_for_each(|it| it.load(loader))?;
        self.claims = Claims::load(loader)?;
        Ok(())
    }

    /// Checks the arrays that have been read, and makes their ids findable.
    pub fn finish_loading(&mut self) -> io::Result<()> {
        for side in &mut self.sides {
            ensure(side.adjacency.link_count() == self.sums.edges.count, "its increments do not have its edges")?;
            side.ids.restore_index(|slot| side.vacant.has(slot));
        }
        self.expiry.deadlines.finish_loading()
    }
}
