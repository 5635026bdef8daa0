//! A store in a checkpoint: a small head, and its arrays in increments.

use std::io::{self, Read, Write};

use roundhouse_rounds::{Bookmark, Coverage, Format, Keep, Loader, Saver, Stripes, Unsaved, ensure};

use super::changes::{Packer, Striped, Unpacker};
use super::{SLOTS_MAX, Store};
use crate::weight::Weight;

const INCREMENT_FORMAT: Format = *b"stripes1";

/// Arrays that are saved together.
pub trait Stored {
    /// All that is saved in increments. Anything that grows with the graph belongs here, and not in the head.
    fn striped(&self) -> impl Iterator<Item = &dyn Striped>;

    fn striped_mut(&mut self) -> impl Iterator<Item = &mut dyn Striped>;

    fn save_lens(&self, saver: &mut Saver) -> io::Result<()> {
        self.striped().try_for_each(|part| saver.record(part.len()))?;
        saver.seal()
    }

    /// Reads what [`Stored::save_lens`] wrote, and makes so many slots in these arrays, which must be new.
    fn load_lens(&mut self, loader: &mut Loader) -> io::Result<()> {
        let lens = self.striped().map(|_| loader.record()).collect::<io::Result<Vec<u32>>>()?;
        loader.check_seal()?;
        ensure(lens.iter().all(|&len| len <= SLOTS_MAX), "it has too many slots")?;
        self.striped_mut().zip(lens).for_each(|(part, len)| part.begin_loading(len));
        Ok(())
    }

    fn unsaved(&self) -> Unsaved {
        self.striped().map(Striped::unsaved).sum()
    }

    fn forget_changes(&mut self) {
        self.striped_mut().for_each(Striped::forget_changes);
    }

    fn save_increment(&self, stripes: Stripes, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = begin_increment(stripes, out)?;
        let mut packer = Packer::new(&mut saver);
        self.striped().try_for_each(|part| part.save(stripes, &mut packer))?;
        packer.finish()?;
        saver.finish()
    }

    /// See [`Incremental::freeze`](roundhouse_rounds::Incremental::freeze).
    fn freeze(&mut self, stripes: Stripes, keep: &Keep) -> Option<Bookmark> {
        let loan = keep.purse.lend(self.striped().map(|part| part.frozen_bytes()).sum())?;
        self.striped_mut().for_each(|part| part.freeze(stripes, keep));
        Some(Bookmark::new(stripes, loan))
    }

    /// See [`Incremental::save_slice`](roundhouse_rounds::Incremental::save_slice).
    fn save_slice(&mut self, bookmark: &mut Bookmark, work: usize, out: &mut dyn Write) -> io::Result<bool> {
        let saved = save_slice(self.striped_mut(), bookmark, work, out).and_then(|it| out.flush().map(|()| it));
        saved.inspect_err(|_| self.striped_mut().for_each(|part| part.thaw()))
    }

    /// Reads increments, from the newest back, into a store that has its head.
    fn load_increments(&mut self, saved: &mut dyn Read) -> io::Result<()> {
        let (mut coverage, mut is_whole) = (Coverage::default(), false);
        while !is_whole {
            let mut loader = Loader::new(saved, INCREMENT_FORMAT)?;
            is_whole = coverage.add(loader.record()?);
            let mut unpacker = Unpacker::new(&mut loader);
            self.striped_mut().try_for_each(|part| part.load(&mut unpacker))?;
            loader.finish()?;
        }
        ensure(self.striped().all(|part| part.loaded_count() == part.len().into()), "its increments leave gaps")?;
        self.forget_changes();
        Ok(())
    }
}

fn begin_increment(stripes: Stripes, out: &mut dyn Write) -> io::Result<Saver<'_>> {
    let mut saver = Saver::new(out, INCREMENT_FORMAT)?;
    saver.record(stripes).map(|()| saver)
}

fn save_slice<'a>(
    parts: impl Iterator<Item = &'a mut dyn Striped>,
    bookmark: &mut Bookmark,
    work: usize,
    out: &mut dyn Write,
) -> io::Result<bool> {
    let mut saver = match bookmark.checksum {
        Some(checksum) => Saver::resume(out, checksum),
        None => begin_increment(bookmark.stripes, out)?,
    };
    let mut packer = Packer::resume(&mut saver, std::mem::take(&mut bookmark.unwritten));
    for part in parts.skip(bookmark.done_count) {
        if !part.save_slice(&mut packer, work)? {
            bookmark.unwritten = packer.block;
            bookmark.checksum = Some(saver.checksum());
            return Ok(false);
        }
        bookmark.done_count += 1;
    }
    packer.finish()?;
    saver.finish().map(|()| true)
}

impl<W: Weight, M> Stored for Store<W, M> {
    fn striped(&self) -> impl Iterator<Item = &dyn Striped> {
        self.sides.iter().flat_map(|side| side.striped()).chain([&self.mates, self.expiry.deadlines.striped()])
    }

    fn striped_mut(&mut self) -> impl Iterator<Item = &mut dyn Striped> {
        self.sides
            .iter_mut()
            .flat_map(|side| side.striped_mut())
            .chain([&mut self.mates, self.expiry.deadlines.striped_mut()])
    }

    /// An adjacency counts whole weights, as it does not know how few bits they take.
    fn unsaved(&self) -> Unsaved {
        let (sum, loads) = (self.striped().map(Striped::unsaved).sum::<Unsaved>(), &self.sides[0].adjacency);
        let usual_weight = self.sums.edges.weight / self.sums.edges.count.max(1);
        let spared_bits = (8 * W::BYTES as u64).saturating_sub((usual_weight | 1).ilog2() as u64 + 2);
        // The shortest lists are not worth packing.
        let packed_count = loads.link_count().saturating_sub(loads.lone_count() + 2 * loads.list_count());
        Unsaved { whole_bytes: sum.whole_bytes - packed_count * spared_bits / 8, ..sum }
    }
}

impl<W: Weight, M> Store<W, M> {
    /// Writes the head of the store between two jobs.
    pub fn save_head(&self, saver: &mut Saver) -> io::Result<()> {
        self.save_lens(saver)?;
        saver.record(self.sums)?;
        self.sides.iter().try_for_each(|side| side.save_head(saver))
    }

    /// Reads what [`Store::save_head`] wrote into this store, which must be new.
    pub fn load_head(&mut self, loader: &mut Loader) -> io::Result<()> {
        self.load_lens(loader)?;
        ensure(self.mates.len() == self.sides[0].ids.slots(), "its sizes differ")?;
        self.sums = loader.record()?;
        self.sides.iter_mut().try_for_each(|side| side.load_head(loader))
    }

    /// Makes what is not saved, once all increments have been read.
    pub fn finish_loading(&mut self) -> io::Result<()> {
        self.expiry.deadlines.finish_loading()?;
        let [loads, carriers] = &mut self.sides;
        carriers.adjacency.fill_blanks(&loads.adjacency)?;
        self.sides.iter_mut().try_for_each(|side| side.finish_loading(self.sums.edges.count))
    }
}
