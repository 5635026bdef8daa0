//! The small files beside the entries. Each is written whole, and ends in a checksum.

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_environment::quarantine::{self, Reason};
use roundhouse_environment::{Disk, File};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::store::{self, read_at};
use crate::types::{damaged, encode};

/// A saved state is read and sent in pieces of this size. It is small, as a piece is
/// held several times over on its way, and heartbeats queue behind it.
pub(crate) const PIECE_BYTES: usize = 512 << 10;

/// The newest term that this node has promised to honour.
pub(super) const TERM: &str = "log-term";
/// The state as of the cut.
pub(super) const CUT: &str = "log-cut";
/// Followed by an index: the state at a cut point.
pub(super) const CUT_POINT: &str = "log-cut-point-";
/// Followed by an index: another node's copy of a damaged entry.
pub(super) const PATCH: &str = "log-patch-";
/// What a file's name ends in until it replaces the one without.
const NEW: &str = ".new";

/// Decodes a file or a record: a small value, and then bytes that are passed on without being copied.
pub(super) fn split<T: DeserializeOwned>(bytes: &Bytes) -> Option<(T, Bytes)> {
    postcard::take_from_bytes(bytes).ok().map(|(head, body)| (head, bytes.slice_ref(body)))
}

/// Writes a file without syncing it.
pub(super) fn draft(disk: &dyn Disk, name: &str, head: &impl Serialize, body: &[u8]) -> io::Result<Arc<dyn File>> {
    draft_by(disk, name, head, |out| out.write_all(body))
}

/// The same with a body that `write_body` makes as it goes.
pub(super) fn draft_by(
    disk: &dyn Disk,
    name: &str,
    head: &impl Serialize,
    write_body: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<Arc<dyn File>> {
    let mut out = Summing { file: disk.create(name)?, crc: crc32fast::Hasher::new() };
    out.write_all(&encode(head))?;
    write_body(&mut out)?;
    out.file.append(&out.crc.finalize().to_le_bytes())?;
    Ok(out.file)
}

/// Appends to a file, and keeps the checksum of that.
struct Summing {
    file: Arc<dyn File>,
    crc: crc32fast::Hasher,
}

impl Write for Summing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.crc.update(bytes);
        self.file.append(bytes).map(|()| bytes.len())
    }

    /// Some of a failed append may be there, so it is never tried again.
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write(bytes).map(drop)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Replaces a file, so that a crash leaves the old one or the new one.
pub(crate) fn replace(disk: &dyn Disk, name: &str, head: &impl Serialize, body: &[u8]) -> io::Result<()> {
    replace_by(disk, name, |new_name| draft(disk, new_name, head, body))
}

/// The same with the body of another file.
pub(super) fn replace_by_copy(disk: &dyn Disk, name: &str, head: &impl Serialize, body: &Body) -> io::Result<()> {
    replace_by(disk, name, |new_name| {
        draft_by(disk, new_name, head, |out| body.pieces().try_for_each(|piece| out.write_all(&piece?)))
    })
}

fn replace_by(disk: &dyn Disk, name: &str, write: impl FnOnce(&str) -> io::Result<Arc<dyn File>>) -> io::Result<()> {
    let new_name = format!("{name}{NEW}");
    write(&new_name)?.sync()?;
    disk.rename(&new_name, name)?;
    disk.sync_names()
}

/// The bytes after a file's head, which have been checked and left on the disk.
#[derive(Clone)]
pub(crate) struct Body {
    file: Arc<dyn File>,
    range: Range<u64>,
    pub checksum: u32,
}

impl Body {
    /// The first `len_bytes` of a file that has no head.
    pub fn of(file: Arc<dyn File>, len_bytes: usize, checksum: u32) -> Self {
        Self { file, range: 0..len_bytes as u64, checksum }
    }

    /// All of it, and then an error if that was not what had been checked.
    pub fn pieces(&self) -> impl Iterator<Item = io::Result<Bytes>> {
        let (mut pieces, mut crc) = (read_pieces(&*self.file, self.range.clone()), Some(crc32fast::Hasher::new()));
        std::iter::from_fn(move || match pieces.next() {
            Some(piece) => Some(piece.inspect(|piece| crc.iter_mut().for_each(|crc| crc.update(piece)))),
            None => (crc.take()?.finalize() != self.checksum).then(|| Err(damaged("a saved state"))),
        })
    }

    pub fn len_bytes(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// Reads a `part` of it, which is not checked again.
    pub fn read(&self, part: Range<usize>) -> io::Result<Bytes> {
        read_range(&*self.file, self.range.start + part.start as u64..self.range.start + part.end as u64)
    }
}

/// Checks a file that may be large, a piece at a time.
pub(super) fn open<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<(T, Body)> {
    let (file, damage) = (disk.open(name)?, || damaged(format_args!("the file {name}")));
    let len_bytes = file.len_bytes()?;
    let end = len_bytes.checked_sub(size_of::<u32>() as u64).ok_or_else(damage)?;
    let first = read_range(&*file, 0..end.min(PIECE_BYTES as u64))?;
    let (head, rest) = split(&first).ok_or_else(damage)?;
    let (mut crc, mut body_crc) = (crc32fast::Hasher::new(), crc32fast::Hasher::new());
    crc.update(&first);
    body_crc.update(&rest);
    for piece in read_pieces(&*file, first.len() as u64..end) {
        let piece = piece?;
        [&mut crc, &mut body_crc].into_iter().for_each(|crc| crc.update(&piece));
    }
    if read_range(&*file, end..len_bytes)? != crc.finalize().to_le_bytes()[..] {
        return Err(damage());
    }
    Ok((head, Body { file, range: (first.len() - rest.len()) as u64..end, checksum: body_crc.finalize() }))
}

fn read_pieces(file: &dyn File, Range { start, end }: Range<u64>) -> impl Iterator<Item = io::Result<Bytes>> {
    (start..end).step_by(PIECE_BYTES).map(move |at| read_range(file, at..end.min(at + PIECE_BYTES as u64)))
}

fn read_range(file: &dyn File, range: Range<u64>) -> io::Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    read_at(file, range.start, &mut bytes).map(|()| bytes.into())
}

/// Reads a file back.
pub(crate) fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<(T, Bytes)> {
    let file = disk.open(name)?;
    let mut bytes = read_range(&*file, 0..file.len_bytes()?)?;
    let crc = bytes.split_off(bytes.len().saturating_sub(size_of::<u32>()));
    let is_intact = crc == crc32fast::hash(&bytes).to_le_bytes()[..];
    split(&bytes).filter(|_| is_intact).ok_or_else(|| damaged(format_args!("the file {name}")))
}

/// The index in `name`, if that is just `prefix` and an index as the log writes it.
fn index_in(name: &str, prefix: &str) -> Option<u64> {
    name.strip_prefix(prefix)?.parse().ok().filter(|index| format!("{prefix}{index}") == name)
}

/// Whether the log would give a file this name. Any other is an operator's, and may be the last copy of something.
fn is_own(name: &str) -> bool {
    let whole = name.strip_suffix(NEW).unwrap_or(name);
    store::is_own(name)
        || [TERM, CUT].contains(&whole)
        || index_in(whole, CUT_POINT).or(index_in(whole, PATCH)).is_some()
}

/// Whether the disk has entries or a cut.
pub(crate) fn has_log(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| store::is_own(name) || name == CUT))
}

/// Removes the files named `prefix` and then an index before `end`.
pub(super) fn remove_before(disk: &dyn Disk, prefix: &str, end: u64) -> io::Result<()> {
    let is_old = |name: &&String| index_in(name, prefix).is_some_and(|index| index < end);
    disk.list()?.iter().filter(is_old).try_for_each(|name| disk.remove(name))
}

/// The log's files from the term, through the entries, to the cut. Whatever a crash leaves of that order still says whose it is.
fn own_names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().rev().filter(|name| is_own(name)).collect())
}

/// Removes a log that has never had a command.
pub(super) fn discard(disk: &dyn Disk) -> io::Result<()> {
    own_names(disk)?.iter().try_for_each(|name| disk.remove(name).and_then(|()| disk.sync_names()))
}

/// Moves the log into the quarantine. It may be the last copy of something.
///
/// After a forced recovery a copy of the term stays, and shows that the disk was not emptied by accident.
pub(super) fn set_aside(disk: &dyn Disk, reason: Reason) -> io::Result<()> {
    let mut moved = own_names(disk)?;
    let staying = Vec::from_iter(moved.extract_if(.., |name| name == TERM && matches!(reason, Reason::Recovery(_))));
    // A term that cannot be read must not keep the rest here.
    let readable = staying.into_iter().filter(|name| read::<()>(disk, name).is_ok());
    let copied = readable.map(|name| disk.open(&name).map(|file| (name, file))).collect::<io::Result<Vec<_>>>()?;
    quarantine::put(disk, reason, &moved, &copied)
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    #[test]
    fn an_operators_copies_are_neither_read_nor_removed_nor_renamed() {
        for reason in [Reason::Recovery(1), Reason::Foreign] {
            let disk = SimDisk::new(0).mount();
            let open = || store::Store::open(disk.clone(), 0, 0).unwrap();
            let entries = open();
            entries.append(0, &[["the first ", "entry"].map(Bytes::from)]).unwrap();
            draft(&*disk, CUT, &(), b"").unwrap();
            let own = disk.list().unwrap();
            let mut copies = Vec::from_iter(own.iter().map(|name| format!("{name}-old")));
            copies.push(format!("{PATCH}007"));
            copies.iter().for_each(|name| drop(disk.create(name).unwrap()));
            assert_eq!(open().read(0).unwrap(), "the first entry");
            assert!(own.iter().all(|name| disk.open(name).is_ok()));
            remove_before(&*disk, PATCH, 8).and_then(|()| set_aside(&*disk, reason)).unwrap();
            assert!(own.iter().all(|name| disk.open(name).is_err()));
            assert!(copies.iter().all(|name| disk.open(name).is_ok()));
        }
    }

    #[test]
    fn no_flipped_bit_and_no_shortened_file_is_read() {
        let disk = SimDisk::new(0).mount();
        let file = draft(&*disk, CUT, &(7_u64, "head"), b"body").unwrap();
        assert_eq!(read(&*disk, CUT).unwrap(), ((7_u64, "head".to_owned()), Bytes::from("body")));
        let (head, body) = open::<(u64, String)>(&*disk, CUT).unwrap();
        replace_by_copy(&*disk, "copy", &head, &body).unwrap();
        assert_eq!(read(&*disk, "copy").unwrap(), (head, Bytes::from("body")));
        let mut sound = vec![0; file.len_bytes().unwrap() as usize];
        file.read_at(0, &mut sound).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for damaged in [&flipped[..], &sound[..bit / 8]] {
                disk.create(CUT).unwrap().append(damaged).unwrap();
                assert!(read::<(u64, String)>(&*disk, CUT).is_err(), "bit {bit}");
                assert!(open::<(u64, String)>(&*disk, CUT).is_err(), "bit {bit}");
            }
        }
    }
}
