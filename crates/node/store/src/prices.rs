//! A copy of one cell's prices at one moment, in a temporary file.
//!
//! Most copies are never read, so making one is a plain pass. It is sorted only for its first reader.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;

use roundhouse_environment::{Disk, File, FileReader, FileWriter};
use roundhouse_model::Batch;
use roundhouse_protocol::ScanPage;
use roundhouse_rounds::{Cell, Change, Key, Tariff, View};

use crate::{History, Results, damaged};

const ENTRY_BYTES: usize = 16;
const BUFFER_BYTES: usize = 32 << 10;
/// The one batch of a sorted copy.
const SORTED: Batch = Batch(1);

/// Right vertices with their amounts, in the cell's order. Clones are cheap.
#[derive(Clone, Default)]
pub struct PriceList {
    /// An empty list has none.
    file: Option<Arc<dyn File>>,
    count: u64,
    checksum: u32,
}

/// The same by vertex.
#[derive(Clone)]
pub struct SortedPrices(Results);

struct Writer<'a> {
    disk: &'a dyn Disk,
    out: Option<BufWriter<FileWriter>>,
    count: u64,
    sum: crc32fast::Hasher,
}

impl<'a> Writer<'a> {
    fn new(disk: &'a dyn Disk) -> Self {
        Self { disk, out: None, count: 0, sum: crc32fast::Hasher::new() }
    }

    fn push(&mut self, entry: &[u8; ENTRY_BYTES]) -> io::Result<()> {
        let out = match &mut self.out {
            Some(out) => out,
            out => out.insert(BufWriter::with_capacity(BUFFER_BYTES, FileWriter(self.disk.scratch()?))),
        };
        self.count += 1;
        self.sum.update(entry);
        out.write_all(entry)
    }

    fn finish(self) -> io::Result<PriceList> {
        let file = self.out.map(BufWriter::into_inner).transpose()?.map(|out| out.0);
        Ok(PriceList { file, count: self.count, checksum: self.sum.finalize() })
    }
}

fn packed((right, amount): (u64, u64)) -> [u8; ENTRY_BYTES] {
    (u128::from(right) << 64 | u128::from(amount)).to_le_bytes()
}

impl PriceList {
    /// The prices that `cell` has now.
    pub fn of(cell: &dyn Cell, disk: &dyn Disk) -> io::Result<Self> {
        let (mut writer, mut written) = (Writer::new(disk), Ok(()));
        cell.prices(&mut |right, amount| {
            if written.is_ok() {
                written = writer.push(&packed((right, amount)));
            }
        });
        written.and_then(|()| writer.finish())
    }

    /// Adds `entries` to a list that has no clones. A vertex may come more than once.
    pub(crate) fn extend(&mut self, disk: &dyn Disk, entries: &[(u64, u64)]) -> io::Result<()> {
        let out = self.file.take().map(|file| BufWriter::with_capacity(BUFFER_BYTES, FileWriter(file)));
        let mut writer =
            Writer { disk, out, count: self.count, sum: crc32fast::Hasher::new_with_initial(self.checksum) };
        entries.iter().try_for_each(|&entry| writer.push(&packed(entry)))?;
        writer.finish().map(|list| *self = list)
    }

    /// Visits each vertex with its amount. Nothing that `visit` has seen may be used after an error.
    pub(crate) fn visit(&self, mut visit: impl FnMut((u64, u64)) -> io::Result<()>) -> io::Result<()> {
        self.read(|entry| {
            let entry = u128::from_le_bytes(*entry);
            visit(((entry >> 64) as u64, entry as u64))
        })
    }

    /// Sorts it on `disk`, in a fixed amount of memory.
    pub fn sorted(&self, disk: Arc<dyn Disk>) -> io::Result<SortedPrices> {
        let (mut history, mut second) = (History::new(disk), 0);
        history.begin(SORTED);
        self.visit(|(id, amount)| {
            history.record(Change { key: Key { table: 0, id, second }, old: None, new: Some(amount) });
            second += 1;
            Ok(())
        })?;
        history.commit().map(|()| SortedPrices(history.results()))
    }

    /// Writes it into a checkpoint.
    pub(crate) fn save(&self, tariff: Tariff, out: &mut dyn Write) -> io::Result<()> {
        let head = postcard::to_stdvec(&(tariff, self.count)).map_err(io::Error::other)?;
        out.write_all(&[head.len() as u8])?;
        out.write_all(&head)?;
        self.read(|entry| out.write_all(entry))
    }

    /// What [`PriceList::save`] wrote, unless `saved` is at its end.
    pub(crate) fn load(disk: &dyn Disk, saved: &mut dyn Read) -> io::Result<Option<(Tariff, Self)>> {
        let (mut len, mut entry, mut writer) = ([0], [0; ENTRY_BYTES], Writer::new(disk));
        if saved.read(&mut len)? == 0 {
            return Ok(None);
        }
        let mut head = vec![0; len[0].into()];
        saved.read_exact(&mut head)?;
        let (tariff, count): (_, u64) = postcard::from_bytes(&head).map_err(|_| damaged("a saved list of prices"))?;
        (0..count).try_for_each(|_| saved.read_exact(&mut entry).and_then(|()| writer.push(&entry)))?;
        Ok(Some((tariff, writer.finish()?)))
    }

    /// Nothing that `visit` has seen may be used after an error.
    fn read(&self, mut visit: impl FnMut(&[u8; ENTRY_BYTES]) -> io::Result<()>) -> io::Result<()> {
        let Some(file) = self.file.clone() else { return Ok(()) };
        let unread = 0..self.count * ENTRY_BYTES as u64;
        let mut entries = BufReader::with_capacity(BUFFER_BYTES, FileReader { file, unread });
        let (mut entry, mut sum) = ([0; ENTRY_BYTES], crc32fast::Hasher::new());
        for _ in 0..self.count {
            entries.read_exact(&mut entry)?;
            sum.update(&entry);
            visit(&entry)?;
        }
        if sum.finalize() == self.checksum { Ok(()) } else { Err(damaged("a list of prices")) }
    }
}

impl SortedPrices {
    /// Up to `count_max` of them, from the vertex `start` on.
    pub fn page(&self, start: u64, count_max: usize) -> io::Result<ScanPage> {
        self.0.scan(Batch(0), SORTED, Key::first(0, start), count_max)
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    #[test]
    fn a_list_of_prices_is_saved_and_sorted_whole_and_never_read_when_damaged() {
        let (disk, tariff, mut saved) = (SimDisk::new(0).mount(), Tariff::of_parts(100, 7), Vec::new());
        let mut writer = Writer::new(&*disk);
        (0..10_000_u128).for_each(|at| writer.push(&((at * 7 % 10_000) << 64 | at).to_le_bytes()).unwrap());
        writer.finish().unwrap().save(tariff, &mut saved).unwrap();
        let (loaded_tariff, list) = PriceList::load(&*disk, &mut &saved[..]).unwrap().unwrap();
        let page = list.sorted(disk.clone()).unwrap().page(7, 2).unwrap();
        let entries = Vec::from_iter(page.changes.iter().map(|it| (it.key.id, it.new)));
        assert_eq!((loaded_tariff, entries), (tariff, vec![(7, Some(1)), (8, Some(7144))]));

        list.file.as_ref().unwrap().write_at(100_000, b"x").unwrap();
        assert!(list.sorted(disk.clone()).is_err() && list.save(tariff, &mut saved).is_err());
        assert!(PriceList::load(&*disk, &mut io::empty()).unwrap().is_none());
    }
}
