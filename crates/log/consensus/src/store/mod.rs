//! Numbered records in append-only files. What they mean, and what to do when one is lost, is decided above.
//!
//! A segment holds consecutive records from the index in its name, and overrides all that earlier segments hold from
//! there on. So a truncation, or a torn tail, is dealt with by starting a new segment, and no byte is ever rewritten.
//! A record costs 4 bytes of memory.

mod frame;
#[cfg(test)]
mod tests;

use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_environment::{Disk, File, FileWriter};
use roundhouse_model::mix;

use self::frame::{HEADER_BYTES, Header};
pub(crate) use self::frame::{Unread, read_at};
use crate::types::damaged;

/// A segment takes no more once it is this long. Space is freed a segment at a time.
const SEGMENT_BYTES: u64 = 16 << 20;
const WRITE_BUFFER_BYTES: usize = 64 << 10;
const PREFIX: &str = "log-entries-";
/// What a segment is called until it is synced.
const DRAFT: &str = "log-entries.new";
/// The offset of a record whose header was not found.
const LOST: u32 = u32::MAX;

/// A record as its two parts, so that a large command is not copied to put a few bytes before it.
pub(crate) type Parts = [Bytes; 2];

/// What a store held when it was opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    /// No record outside this range can be read.
    pub held: Range<u64>,
    /// The records before this one had been synced. If one of them is unreadable it is damaged, and not merely torn.
    pub synced_end: u64,
    pub unread: Unread,
}

/// One writer and any number of readers may use a store at once. Opening one writes nothing.
pub(crate) struct Store {
    disk: Arc<dyn Disk>,
    seed: u64,
    /// Never held across a call to the disk, so that a read need not wait for a sync.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    segments: Vec<Segment>,
    /// Files that are no longer needed.
    garbage: Vec<Name>,
    /// Whether the last segment may grow. One from before the store was opened may end in a torn frame.
    is_open: bool,
    synced_end: u64,
    first_needed: u64,
    unread: Unread,
    /// The last file that could not all be scanned.
    unread_file: Option<Name>,
}

struct Segment {
    name: Name,
    file: Arc<dyn File>,
    offsets: Vec<u32>,
    /// How long the file is, unless something else has changed it.
    len_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Name {
    serial: u64,
    first: u64,
    salt: u32,
}

impl Name {
    /// Only a name that the store would write. An operator's copy would else override the segment, which is then deleted.
    fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(PREFIX)?.split('-');
        let (serial, first) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(Self { serial, first, salt: u32::from_str_radix(fields.next()?, 16).ok()? }).filter(|it| it.text() == name)
    }

    fn damaged(self) -> io::Error {
        damaged(format_args!("the file {}", self.text()))
    }

    fn text(self) -> String {
        format!("{PREFIX}{:08}-{}-{:08x}", self.serial, self.first, self.salt)
    }
}

/// Whether the store would give a file this name.
pub(crate) fn is_own(name: &str) -> bool {
    name == DRAFT || Name::parse(name).is_some()
}

impl Segment {
    fn end(&self) -> u64 {
        self.name.first + self.offsets.len() as u64
    }
}

impl State {
    fn end(&self) -> u64 {
        self.segments.last().map_or(0, Segment::end)
    }

    /// How many of the first segments are not needed. The last one always is, as it says where the log ends.
    fn unneeded_count(&self) -> usize {
        self.segments.windows(2).take_while(|pair| pair[0].end() <= self.first_needed).count()
    }

    fn push(&mut self, segment: Segment) {
        let first = segment.name.first;
        while let Some(overridden) = self.segments.pop_if(|last| last.name.first >= first) {
            self.garbage.push(overridden.name);
        }
        if let Some(last) = self.segments.last_mut() {
            last.offsets.truncate((first - last.name.first) as usize);
        }
        self.segments.push(segment);
    }
}

impl Store {
    /// The store on `disk`, whose records before `first_needed` no longer matter. `seed` differs at every start.
    pub fn open(disk: Arc<dyn Disk>, seed: u64, first_needed: u64) -> io::Result<Self> {
        let mut names: Vec<_> = disk.list()?.iter().filter_map(|name| Name::parse(name)).collect();
        names.sort();
        let mut state = State { first_needed, ..State::default() };
        for name in names {
            let (file, mut offsets) = (disk.open(&name.text())?, Vec::new());
            state.synced_end = name.first;
            let unread = frame::scan(&*file, name.salt, |offset, header| {
                if header.record_bytes == 0 {
                    state.synced_end = state.synced_end.max(header.index);
                } else if let Some(place) = header.index.checked_sub(name.first) {
                    offsets.resize(place as usize, LOST);
                    offsets.push(offset as u32);
                }
            })?;
            state.unread_file = Some(name).filter(|_| unread != Unread::Nothing).or(state.unread_file);
            // This segment's name says where the one before it ends.
            state.unread = state.unread.min(Unread::Part).max(unread);
            state.push(Segment { name, len_bytes: file.len_bytes()?, file, offsets });
        }
        Ok(Self { disk, seed, state: Mutex::new(state) })
    }

    /// What is held.
    pub fn extent(&self) -> Extent {
        let state = self.state.lock();
        let first = state.segments.first().map_or(0, |segment| segment.name.first);
        Extent { held: first..state.end(), synced_end: state.synced_end, unread: state.unread }
    }

    /// The name of the file with the record `failed_index`, whose read has failed, or else of one whose scan has.
    pub fn unread_file(&self, failed_index: Option<u64>) -> Option<String> {
        let state = self.state.lock();
        let holder = failed_index.and_then(|index| state.segments.iter().rfind(|it| it.name.first <= index));
        holder.map(|segment| segment.name).or(state.unread_file).map(Name::text)
    }

    /// One record, with its checksum verified.
    pub fn read(&self, index: u64) -> io::Result<Bytes> {
        let lost = || damaged(format_args!("log entry {index}"));
        let (file, salt, offset) = {
            let state = self.state.lock();
            let segment = state.segments.iter().rfind(|segment| segment.name.first <= index).ok_or_else(lost)?;
            let offset = segment.offsets.get((index - segment.name.first) as usize).filter(|&&offset| offset != LOST);
            (segment.file.clone(), segment.name.salt, u64::from(*offset.ok_or_else(lost)?))
        };
        let mut header = [0; HEADER_BYTES];
        read_at(&*file, offset, &mut header)?;
        let header = Header::decode(&header, salt).ok_or_else(lost)?;
        let mut record = vec![0; header.record_bytes as usize];
        read_at(&*file, offset + HEADER_BYTES as u64, &mut record)?;
        if Header::of_record(index, &[&record]) == header { Ok(record.into()) } else { Err(lost()) }
    }

    /// Fails if a segment has lost its first or its last record, as it has if it was shortened or written over.
    pub fn check_ends(&self) -> io::Result<()> {
        let ends = |segment: &Segment| {
            let places = segment.offsets.iter().copied().enumerate();
            let mut found = places.filter(|&(_, offset)| offset != LOST);
            (segment.name, segment.file.clone(), segment.len_bytes, [found.next(), found.next_back()])
        };
        let segments: Vec<_> = self.state.lock().segments.iter().map(ends).collect();
        for (name, file, len_bytes, ends) in segments {
            let mut is_sound = file.len_bytes()? >= len_bytes;
            for (place, offset) in ends.into_iter().flatten() {
                let mut header = [0; HEADER_BYTES];
                is_sound = is_sound
                    && read_at(&*file, offset.into(), &mut header)
                        .map(|()| Header::decode(&header, name.salt))?
                        .is_some_and(|header| header.index == name.first + place as u64);
            }
            is_sound.then_some(()).ok_or_else(|| name.damaged())?;
        }
        Ok(())
    }

    /// Fails if a segment has been put here that would override these at the next start.
    pub fn check_names(&self) -> io::Result<()> {
        let (names, state) = (self.disk.list()?, self.state.lock());
        let overrides = |name: &Name| {
            let (earlier, later) = state.segments.split_at(state.segments.partition_point(|it| it.name < *name));
            !earlier.is_empty() && later.first().is_none_or(|next| next.name.first > name.first)
        };
        names.iter().filter_map(|name| Name::parse(name)).find(overrides).map_or(Ok(()), |name| Err(name.damaged()))
    }

    /// Writes `records` from `first` on, in place of all that was there or later, and syncs them and all before them.
    pub fn append(&self, first: u64, records: &[Parts]) -> io::Result<()> {
        let open = {
            let state = self.state.lock();
            let last = state.segments.last().filter(|last| state.is_open && last.end() == first);
            last.map(|last| (last.file.clone(), last.name, last.len_bytes))
        };
        match open {
            Some((file, name, len_bytes)) if file.len_bytes()? != len_bytes => return Err(name.damaged()),
            Some((file, name, len_bytes)) if len_bytes < SEGMENT_BYTES => {
                let (offsets, len_bytes) = write(&file, len_bytes, name.salt, first, records.iter().cloned().map(Ok))?;
                let mut state = self.state.lock();
                let last = state.segments.last_mut().expect("there is one writer");
                last.offsets.extend(offsets);
                last.len_bytes = len_bytes;
            }
            _ => self.roll(first, records)?,
        }
        self.state.lock().synced_end = first + records.len() as u64;
        Ok(())
    }

    /// Gives up the records before `first_needed`. [`Store::sweep`] frees their space.
    pub fn purge(&self, first_needed: u64) {
        let mut state = self.state.lock();
        state.first_needed = first_needed;
        // A log that grows slowly would otherwise keep its head until the segment is full.
        state.is_open &= state.segments.last().is_some_and(|last| last.name.first >= first_needed);
    }

    /// Whether [`Store::sweep`] has anything to remove.
    pub fn has_garbage(&self) -> bool {
        let state = self.state.lock();
        !state.garbage.is_empty() || state.unneeded_count() > 0
    }

    /// Removes the segments that are not needed. It may run beside the writer, and should: a disk that discards what
    /// is freed takes a tenth of a second for each.
    pub fn sweep(&self) -> io::Result<()> {
        let garbage = {
            let state = &mut *self.state.lock();
            let count = state.unneeded_count();
            state.garbage.extend(state.segments.drain(..count).map(|segment| segment.name));
            std::mem::take(&mut state.garbage)
        };
        garbage.iter().try_for_each(|name| self.disk.remove(&name.text()))
    }

    /// Starts a new segment with `records`. It appears whole or not at all.
    fn roll(&self, first: u64, records: &[Parts]) -> io::Result<()> {
        let (serial, unsealed) = {
            let state = self.state.lock();
            let serial = state.segments.last().map_or(0, |last| last.name.serial + 1);
            (serial, state.synced_end.max(state.first_needed).min(first)..first)
        };
        let name = Name { serial, first: unsealed.start, salt: mix(self.seed ^ serial) as u32 };
        let file = self.disk.create(DRAFT)?;
        // Records with no seal are written again. If their sync had failed, syncing them again would falsely succeed.
        let carried = unsealed.map(|index| Ok([self.read(index)?, Bytes::new()]));
        let (offsets, len_bytes) =
            write(&file, 0, name.salt, name.first, carried.chain(records.iter().cloned().map(Ok)))?;
        self.disk.rename(DRAFT, &name.text())?;
        self.disk.sync_names()?;
        let mut state = self.state.lock();
        state.push(Segment { name, file, offsets, len_bytes });
        state.is_open = true;
        Ok(())
    }
}

/// Appends, syncs and seals `records` after `len_bytes`. Returns their offsets, and the new length.
fn write(
    file: &Arc<dyn File>,
    len_bytes: u64,
    salt: u32,
    first: u64,
    records: impl Iterator<Item = io::Result<Parts>>,
) -> io::Result<(Vec<u32>, u64)> {
    let (mut offsets, mut offset) = (Vec::new(), len_bytes as u32);
    let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, FileWriter(file.clone()));
    for (index, parts) in (first..).zip(records) {
        let parts = parts?;
        let header = Header::of_record(index, &parts);
        writer.write_all(&header.encode(salt))?;
        parts.iter().try_for_each(|part| writer.write_all(part))?;
        offsets.push(offset);
        offset += HEADER_BYTES as u32 + header.record_bytes;
    }
    writer.flush()?;
    file.sync()?;
    file.append(&Header::seal(first + offsets.len() as u64).encode(salt))?;
    Ok((offsets, u64::from(offset) + HEADER_BYTES as u64))
}
