//! A block in a checkpoint. It changes all the time, so it is saved whole.

use std::io::{self, Read, Write};

use roundhouse_rounds::{Format, Loader, Saver, Stripes, ensure};

use super::{Block, Members};
use crate::blocks::roster::Roster;
use crate::solver::Solver;
use crate::store::{Stored, Striped};

const FORMAT: Format = *b"block/01";

impl Stored for Members {
    fn striped(&self) -> impl Iterator<Item = &dyn Striped> {
        self.sides.iter().flat_map(Roster::striped).chain(self.links.iter().map(|it| it as &dyn Striped))
    }

    fn striped_mut(&mut self) -> impl Iterator<Item = &mut dyn Striped> {
        self.sides
            .iter_mut()
            .flat_map(Roster::striped_mut)
            .chain(self.links.iter_mut().map(|it| it as &mut dyn Striped))
    }
}

impl Block {
    pub fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        self.members.save_lens(&mut saver)?;
        self.members.sides.iter().try_for_each(|side| side.save_marks(&mut saver))?;
        self.solver.save(&mut saver)?;
        self.solver.save_floors(&mut saver)?;
        saver.record(u8::from(self.is_behind))?;
        saver.finish()?;
        self.members.save_increment(Stripes::ALL, out)
    }

    /// Reads one into this block, which must be new.
    pub fn load(&mut self, saved: &mut dyn Read) -> io::Result<()> {
        let mut loader = Loader::new(saved, FORMAT)?;
        self.members.load_lens(&mut loader)?;
        self.members.sides.iter_mut().try_for_each(|side| side.load_marks(&mut loader))?;
        let (solver, floors) = (Solver::read(&mut loader)?, [loader.list()?, loader.list()?]);
        self.is_behind = loader.record::<u8>()? != 0;
        loader.finish()?;
        self.members.load_increments(saved)?;
        self.members.sides.iter_mut().for_each(Roster::finish_loading);
        let slots = self.members.sides.each_ref().map(Roster::slots);
        ensure(self.members.links.each_ref().map(|links| links.slots()) == slots, "its sizes differ")?;
        self.solver = solver.restore(&self.members, slots)?;
        self.solver.restore_floors(floors)
    }
}
