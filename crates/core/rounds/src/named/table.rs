//! The names of one line. All its cells have the same table, byte for byte.
//!
//! It is split into shards by id, so that growing it or freeing names never moves more than a small part at once.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use roundhouse_model::{Batch, Coin, NAME_BYTES_MAX, candidate_id, fnv};

use crate::{Loader, Saver, Side, ensure};

pub(super) const SHARDS: usize = 256;
/// An entry is its id (8 bytes), the batch that admitted it (4), its flags (1), its length (1) and its text.
const HEAD_BYTES: usize = 14;
const BORN: Range<usize> = 8..12;
const FLAGS: usize = 12;
const IS_ALIAS: u8 = 1;
const IS_MARKED: u8 = 2;
const IS_HIDDEN: u8 = 4;
/// A place in an index takes 5 bytes, and at least 7 of 16 are filled. The rest is for the shard that is being moved.
const INDEX_BYTES: u64 = 13;
/// What a table takes beyond [`bytes_for`]: its shards, and the least that an index takes in each.
pub(super) const FIXED_BYTES: u64 = (SHARDS * (size_of::<Shard>() + 64)) as u64;

/// The most that so many names with so much text take. A shard's list grows by an eighth.
pub(super) fn bytes_for(count: u64, text_bytes: u64) -> u64 {
    count * (INDEX_BYTES + (HEAD_BYTES as u64 * 8).div_ceil(7)) + (text_bytes * 8).div_ceil(7)
}

/// One name.
#[derive(Clone, Copy)]
pub(super) struct Entry<'a>(&'a [u8]);

impl<'a> Entry<'a> {
    #[inline]
    fn at(bytes: &'a [u8], start: usize) -> Self {
        Self(&bytes[start..start + HEAD_BYTES + usize::from(bytes[start + HEAD_BYTES - 1])])
    }

    #[inline]
    pub fn id(self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("an entry has a head"))
    }

    #[inline]
    pub fn text(self) -> &'a [u8] {
        &self.0[HEAD_BYTES..]
    }

    /// Whether its id is not its FNV-1a.
    pub fn is_alias(self) -> bool {
        self.0[FLAGS] & IS_ALIAS != 0
    }

    pub fn is_marked(self) -> bool {
        self.0[FLAGS] & IS_MARKED != 0
    }

    /// The last batch up to `newest` that can have admitted it. Only 32 bits of that are kept, so once in 2^32 batches an old
    /// name passes for a new one, and its reader goes to the view. A new one never passes for old, however far batches jump.
    fn born_by(self, newest: Batch) -> Batch {
        let born = u32::from_le_bytes(self.0[BORN].try_into().expect("it is four bytes"));
        Batch(newest.0.checked_sub((newest.0 as u32).wrapping_sub(born).into()).unwrap_or(newest.0))
    }
}

#[derive(Default)]
pub(super) struct Shard {
    /// The entries, oldest first.
    bytes: Vec<u8>,
    /// Where each starts.
    index: HashTable<u32>,
    /// Those from here on have been admitted since the last job.
    settled_bytes: usize,
    alias_count: usize,
}

impl Shard {
    pub fn count(&self) -> usize {
        self.index.len()
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        entries(&self.bytes)
    }

    /// Makes the index again, no larger than it has to be.
    fn reindex(&mut self, coin: Coin) {
        self.index = HashTable::new();
        let (mut index, mut start) = (HashTable::with_capacity(self.entries().count()), 0);
        for entry in self.entries() {
            index.insert_unique(coin.toss(entry.id()), start as u32, |_| unreachable!("it has room for all"));
            start += entry.0.len();
        }
        (self.alias_count, self.index) = (self.entries().filter(|entry| entry.is_alias()).count(), index);
    }
}

fn entries(mut bytes: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        let len = HEAD_BYTES + usize::from(*bytes.get(HEAD_BYTES - 1)?);
        bytes.split_off(..len).map(Entry)
    })
}

pub(super) struct Table {
    coin: Coin,
    pub shards: Vec<Shard>,
    /// No name has the id of a later attempt.
    attempt_max: u32,
    /// No settled name was admitted by a later batch. It is not saved, as a checkpoint names its batch.
    newest: Batch,
}

impl Table {
    fn new(coin: Coin) -> Self {
        Self { coin, shards: (0..SHARDS).map(|_| Shard::default()).collect(), attempt_max: 0, newest: Batch(u64::MAX) }
    }

    /// The shard of `id`, and its hash there. An index reads the lowest bits and the highest.
    #[inline]
    fn place(&self, id: u64) -> (usize, u64) {
        let hash = self.coin.toss(id);
        ((hash >> 40) as usize % SHARDS, hash)
    }

    #[inline]
    fn start_of(&self, id: u64) -> Option<(usize, usize)> {
        let (number, hash) = self.place(id);
        let Shard { bytes, index, .. } = &self.shards[number];
        index.find(hash, |&start| Entry::at(bytes, start as usize).id() == id).map(|&start| (number, start as usize))
    }

    #[inline]
    pub fn get(&self, id: u64) -> Option<Entry<'_>> {
        self.start_of(id).map(|(number, start)| Entry::at(&self.shards[number].bytes, start))
    }

    /// Brings these names into the processor's cache. A loop that decides nothing by what it reads waits for many at once.
    pub fn fetch(&self, mut ids: impl Iterator<Item = u64>) {
        const AT_ONCE: usize = 64;
        const UUID_END: usize = HEAD_BYTES + 35;
        let mut count = AT_ONCE;
        while count == AT_ONCE {
            let mut likely: [(&[u8], &u32); AT_ONCE] = [(&[], &0); _];
            count = 0;
            for (number, hash) in ids.by_ref().take(AT_ONCE).map(|id| self.place(id)) {
                let Shard { bytes, index, .. } = &self.shards[number];
                likely[count] = (bytes, index.find(hash, |_| true).unwrap_or(&0));
                count += 1;
            }
            for (bytes, start) in likely.map(|(bytes, &start)| (bytes, start as usize)) {
                std::hint::black_box([start, start + UUID_END].map(|at| bytes.get(at).copied()));
            }
        }
    }

    /// The id of `text`, which is most likely `guess`.
    #[inline]
    pub fn find(&self, text: &[u8], guess: u64) -> Option<u64> {
        let has_it = |&id: &u64| self.get(id).is_some_and(|entry| entry.text() == text);
        Some(guess).filter(has_it).or_else(|| (0..=self.attempt_max).map(|it| candidate_id(text, it)).find(has_it))
    }

    /// The first of the ids that `text` could have which no name has.
    pub fn vacancy_for(&self, text: &[u8]) -> u64 {
        (0..).map(|attempt| candidate_id(text, attempt)).find(|&id| self.get(id).is_none()).expect("there is no end")
    }

    /// Gives a new name a vacant id.
    pub fn insert(&mut self, id: u64, text: &[u8]) {
        // Far beyond what names can be made to collide for. Only a damaged import could get there.
        const ATTEMPTS_MAX: u32 = 1 << 12;
        let attempt = (0..ATTEMPTS_MAX).find(|&attempt| candidate_id(text, attempt) == id).unwrap_or(1);
        self.attempt_max = self.attempt_max.max(attempt);
        let ((number, hash), coin) = (self.place(id), self.coin);
        let Shard { bytes, index, alias_count, .. } = &mut self.shards[number];
        let (start, len) = (bytes.len(), HEAD_BYTES + text.len());
        if bytes.capacity() < start + len {
            bytes.reserve_exact(len + start / 8);
        }
        bytes.extend(id.to_le_bytes());
        bytes.extend([0, 0, 0, 0, IS_ALIAS * u8::from(attempt > 0), text.len() as u8]);
        bytes.extend_from_slice(text);
        index.insert_unique(hash, start as u32, |&start| coin.toss(Entry::at(bytes, start as usize).id()));
        *alias_count += usize::from(attempt > 0);
    }

    /// What stands for the vertex `id` in digests.
    pub fn digest_id(&self, id: u64) -> u64 {
        self.get(id).filter(|entry| entry.is_alias()).map_or(id, |entry| fnv(entry.text()))
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry<'_>> {
        self.shards.iter().flat_map(Shard::entries)
    }

    pub fn aliases(&self) -> impl Iterator<Item = u64> {
        let shards = self.shards.iter().filter(|shard| shard.alias_count > 0);
        shards.flat_map(Shard::entries).filter(|entry| entry.is_alias()).map(Entry::id)
    }

    pub fn has_aliases(&self) -> bool {
        self.shards.iter().any(|shard| shard.alias_count > 0)
    }

    /// How many names there are, and how long their texts are together.
    pub fn size(&self) -> (u64, u64) {
        let (count, bytes) =
            self.shards.iter().fold((0, 0), |(a, b), shard| (a + shard.count(), b + shard.bytes.len()));
        (count as u64, (bytes - count * HEAD_BYTES) as u64)
    }

    /// Marks a name, until its shard is next [swept](Self::sweep).
    pub fn mark(&mut self, id: u64) {
        if let Some((number, start)) = self.start_of(id) {
            self.shards[number].bytes[start + FLAGS] |= IS_MARKED;
        }
    }

    /// Hides a new name from updates that have its id, at most until it is [settled](Self::settle).
    pub fn hide(&mut self, id: u64, is_hidden: bool) {
        if let Some((number, start)) = self.start_of(id) {
            let flags = &mut self.shards[number].bytes[start + FLAGS];
            *flags = (*flags & !IS_HIDDEN) | (IS_HIDDEN * u8::from(is_hidden));
        }
    }

    pub fn is_hidden(&self, id: u64) -> bool {
        self.get(id).is_some_and(|entry| entry.0[FLAGS] & IS_HIDDEN != 0)
    }

    /// Keeps those names of a shard for which `is_used` says so, in order. Shows `forget` the others, if a job has seen them.
    pub fn sweep(&mut self, number: usize, mut is_used: impl FnMut() -> bool, mut forget: impl FnMut(Entry)) {
        let shard = &mut self.shards[number];
        let (mut start, mut kept_bytes, mut settled_bytes) = (0, 0, 0);
        while start < shard.bytes.len() {
            shard.bytes[start + FLAGS] &= !IS_MARKED;
            let (entry, is_settled) = (Entry::at(&shard.bytes, start), start < shard.settled_bytes);
            let len = entry.0.len();
            if is_used() {
                if kept_bytes < start {
                    shard.bytes.copy_within(start..start + len, kept_bytes);
                }
                (kept_bytes, settled_bytes) = (kept_bytes + len, settled_bytes + len * usize::from(is_settled));
            } else if is_settled {
                forget(entry);
            }
            start += len;
        }
        if kept_bytes < start {
            shard.bytes.truncate(kept_bytes);
            shard.bytes.shrink_to(kept_bytes + kept_bytes / 8);
            shard.settled_bytes = settled_bytes;
            shard.reindex(self.coin);
        }
    }

    /// Dates the names that have come since the last job, and shows them to `visit`.
    pub fn settle(&mut self, batch: Batch, mut visit: impl FnMut(Entry)) {
        self.newest = batch;
        for Shard { bytes, settled_bytes, .. } in &mut self.shards {
            while *settled_bytes < bytes.len() {
                bytes[*settled_bytes + FLAGS] &= !IS_HIDDEN;
                bytes[*settled_bytes..][BORN].copy_from_slice(&(batch.0 as u32).to_le_bytes());
                let entry = Entry::at(bytes, *settled_bytes);
                *settled_bytes += entry.0.len();
                visit(entry);
            }
        }
    }

    /// Orders the names that have come since the last job by id. Each cell imports them in an order of its own.
    pub fn sort_new(&mut self) {
        for shard in &mut self.shards {
            let mut new = Vec::from_iter(entries(&shard.bytes[shard.settled_bytes..]));
            new.sort_unstable_by_key(|entry| entry.id());
            let sorted = Vec::from_iter(new.into_iter().map(|entry| entry.0)).concat();
            shard.bytes[shard.settled_bytes..].copy_from_slice(&sorted);
            shard.reindex(self.coin);
        }
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.record(self.attempt_max)?;
        self.shards.iter().try_for_each(|shard| saver.list(&shard.bytes))
    }

    pub fn load(&mut self, loader: &mut Loader) -> io::Result<()> {
        self.attempt_max = loader.record()?;
        for shard in &mut self.shards {
            shard.bytes = loader.list()?;
            let sound = shard.entries().filter(|entry| (1..=NAME_BYTES_MAX).contains(&entry.text().len()));
            shard.settled_bytes = sound.map(|entry| entry.0.len()).sum();
            ensure(shard.settled_bytes == shard.bytes.len(), "its names are damaged")?;
            shard.reindex(self.coin);
        }
        Ok(())
    }
}

/// The names that a cell has now. Readers share them with it, and need not wait for its job.
#[derive(Clone)]
pub struct NameTables(Arc<RwLock<[Table; 2]>>);

impl NameTables {
    pub(super) fn new(seed: u64) -> Self {
        let coin = Coin::new(seed).with(u64::from_be_bytes(*b"textids\0"));
        Self(Arc::new(RwLock::new([(); 2].map(|()| Table::new(coin)))))
    }

    /// Says which batch's checkpoint they were loaded from. Without that, readers get none of them until the next job.
    pub fn loaded_from(&self, batch: Batch) {
        self.write().iter_mut().for_each(|table| table.newest = batch);
    }

    /// The cell's work waits until this is dropped.
    pub fn read(&self) -> LiveNames<'_> {
        LiveNames(self.0.read())
    }

    /// The same, without keeping them in memory once the cell has stopped.
    pub fn downgrade(&self) -> WeakNameTables {
        WeakNameTables(Arc::downgrade(&self.0))
    }

    pub(super) fn write(&self) -> RwLockWriteGuard<'_, [Table; 2]> {
        self.0.write()
    }
}

/// See [`NameTables::downgrade`].
#[derive(Clone, Default)]
pub struct WeakNameTables(Weak<RwLock<[Table; 2]>>);

impl WeakNameTables {
    /// The names, if their cell still runs.
    pub fn upgrade(&self) -> Option<NameTables> {
        self.0.upgrade().map(NameTables)
    }
}

/// A look at a cell's names. One that it lacks may have been in an older result all the same: that is in its home's view.
pub struct LiveNames<'a>(pub(super) RwLockReadGuard<'a, [Table; 2]>);

impl LiveNames<'_> {
    /// The name of `id`, if that has been the same since the result of `batch`.
    #[inline]
    pub fn text(&self, side: Side, id: u64, batch: Batch) -> Option<&[u8]> {
        let table = &self.0[side as usize];
        let (number, start) = table.start_of(id)?;
        let (shard, entry) = (&table.shards[number], Entry::at(&table.shards[number].bytes, start));
        (start < shard.settled_bytes && entry.born_by(table.newest) <= batch).then(|| entry.text())
    }

    /// The name that `id` has in the job that is running.
    pub fn latest_text(&self, side: Side, id: u64) -> Option<&[u8]> {
        self.0[side as usize].get(id).map(|entry| entry.text())
    }

    /// Makes the next few hundred calls of [`Self::text`] faster.
    pub fn fetch(&self, side: Side, ids: &[u64]) {
        self.0[side as usize].fetch(ids.iter().copied());
    }

    /// The id of `text`, if that has been the same since the result of `batch`.
    pub fn id(&self, side: Side, text: &[u8], batch: Batch) -> Option<u64> {
        self.0[side as usize].find(text, fnv(text)).filter(|&id| self.text(side, id, batch).is_some())
    }

    /// All ids of one side, with their names.
    pub fn all(&self, side: Side) -> impl Iterator<Item = (u64, &[u8])> {
        self.0[side as usize].entries().map(|entry| (entry.id(), entry.text()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_known_from_its_batch_on_however_far_the_numbers_jump() {
        for eighths in 0..8 {
            let (tables, before, after) = (NameTables::new(1), Batch(7), Batch(1_000_000_000_000 + (eighths << 29)));
            for (text, batch) in [(b"old", before), (b"new", after)] {
                let table = &mut tables.write()[0];
                table.insert(fnv(text), text);
                table.settle(batch, |_| {});
            }
            let is_known = |text: &[u8], batch| tables.read().text(Side::Left, fnv(text), batch) == Some(text);
            assert!(is_known(b"old", after) && is_known(b"new", after), "{after:?}");
            assert!(!is_known(b"new", before) && !is_known(b"new", Batch(after.0 - 1)), "{after:?}");
        }
    }
}
