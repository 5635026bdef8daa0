//! How records lie in a segment file, and how to find them again when parts of it are torn or damaged.
//!
//! A frame is a [`Header`] and then a record. A frame with no record is a *seal*: it is written after a sync, and says
//! that all records before its index were synced. A crash may keep any part of what was not synced, so a good record
//! after a bad one proves nothing. A seal after a bad one proves damage.

use std::io;

use bytes::{Buf, BufMut};
use roundhouse_environment::File;

pub(super) const HEADER_BYTES: usize = 24;
/// How much is read at once while looking for the next header.
const SEARCH_BYTES: u64 = 64 << 10;
const READ_ATTEMPTS: usize = 5;

/// What precedes each record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub index: u64,
    pub record_bytes: u32,
    pub record_crc: u32,
}

impl Header {
    pub fn of_record(index: u64, parts: &[impl AsRef<[u8]>]) -> Self {
        let mut crc = crc32fast::Hasher::new();
        parts.iter().for_each(|part| crc.update(part.as_ref()));
        let record_bytes = parts.iter().map(|part| part.as_ref().len() as u32).sum();
        Self { index, record_bytes, record_crc: crc.finalize() }
    }

    pub fn seal(synced_end: u64) -> Self {
        Self { index: synced_end, record_bytes: 0, record_crc: 0 }
    }

    /// `salt` is random for each file, so that neither a client's bytes nor another file's can pass for a header.
    pub fn encode(self, salt: u32) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let (fields, mut crc) = bytes.split_at_mut(HEADER_BYTES - 4);
        let mut rest = &mut *fields;
        rest.put_u32_le(salt);
        rest.put_u64_le(self.index);
        rest.put_u32_le(self.record_bytes);
        rest.put_u32_le(self.record_crc);
        crc.put_u32_le(crc32fast::hash(fields));
        bytes
    }

    pub fn decode(bytes: &[u8], salt: u32) -> Option<Self> {
        let mut rest = bytes.strip_prefix(&salt.to_le_bytes())?;
        let index = rest.try_get_u64_le().ok()?;
        let header = Self { index, record_bytes: rest.try_get_u32_le().ok()?, record_crc: rest.try_get_u32_le().ok()? };
        bytes.starts_with(&header.encode(salt)).then_some(header)
    }
}

/// Fills `buffer` from `offset`. Only a stretch that fails again and again counts as unreadable.
pub(crate) fn read_at(file: &dyn File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    (1..READ_ATTEMPTS).fold(file.read_at(offset, buffer), |read, _| read.or_else(|_| file.read_at(offset, buffer)))
}

/// What could not be read. A failed read says nothing of what the file holds, so it must never pass for a torn tail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Unread {
    #[default]
    Nothing,
    /// Something before the last seal.
    Part,
    /// Something after it, so that nobody knows how much had been synced.
    End,
}

/// Calls `found` with the offset of every good header in `file`, and says what it had to skip.
pub(super) fn scan(file: &dyn File, salt: u32, mut found: impl FnMut(u64, Header)) -> io::Result<Unread> {
    let (mut offset, end, mut unread) = (0, file.len_bytes()?, Unread::Nothing);
    let (mut window, mut window_bytes) = (Vec::new(), HEADER_BYTES as u64);
    while offset + HEADER_BYTES as u64 <= end {
        window.resize(window_bytes.min(end - offset) as usize, 0);
        let starts = window.len() - HEADER_BYTES + 1;
        let is_read = read_at(file, offset, &mut window).is_ok();
        if !is_read {
            unread = Unread::End;
        }
        let header_at = |start| Some((start, Header::decode(&window[start..], salt)?));
        (offset, window_bytes) = match is_read.then(|| (0..starts).find_map(header_at)).flatten() {
            Some((start, header)) => {
                if header.record_bytes == 0 {
                    unread = unread.min(Unread::Part);
                }
                found(offset + start as u64, header);
                (offset + (start + HEADER_BYTES) as u64 + u64::from(header.record_bytes), HEADER_BYTES as u64)
            }
            None => (offset + starts as u64, SEARCH_BYTES),
        };
    }
    Ok(unread)
}
