//! Where a node keeps the files that it has given up, although nothing has made them needless.
//!
//! The quarantine has *lots*. Each is a folder with what one event has put aside, under the names that it had. A node never reads or
//! removes any of it. A salvage sees a lot as a [`Disk`] of its own.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use crate::{Disk, File, FileReader, FileWriter, ReadOnly};

/// What the name of each file in the quarantine begins with. Then come its lot, a `/` and its own name.
pub const PREFIX: &str = "quarantine/";
/// What a copy is called until all of it is synced.
const DRAFT: &str = "quarantine.new";
const PIECE_BYTES: usize = 96 << 10;

/// Why files are put aside, which names their lot.
#[derive(Clone, Copy, Debug)]
pub enum Reason {
    /// The forced recovery with this number has gone on without them.
    Recovery(u16),
    /// They are of a history that the cluster does not follow.
    Foreign,
}

/// Moves the files `moved` into a lot, in that order, and adds `copied`, each of which ends in its checksum.
///
/// After a crash or an error it can be done again, and goes on in the same lot. It replaces no file.
pub fn put(disk: &dyn Disk, reason: Reason, moved: &[String], copied: &[(String, Arc<dyn File>)]) -> io::Result<()> {
    let present = BTreeSet::from_iter(disk.list()?);
    let lot = first_fitting(reason, |lot| {
        for (name, file) in copied.iter().filter(|(name, _)| present.contains(&format!("{lot}{name}"))) {
            if end_of(&*disk.open(&format!("{lot}{name}"))?)? != end_of(&**file)? {
                return Ok(false);
            }
        }
        Ok(moved.iter().all(|name| !present.contains(&format!("{lot}{name}"))))
    })?;
    for (name, file) in copied.iter().filter(|(name, _)| !present.contains(&format!("{lot}{name}"))) {
        copy(disk, file, &format!("{lot}{name}")).inspect_err(|_| drop(disk.remove(DRAFT)))?;
    }
    moved.iter().try_for_each(|name| disk.rename(name, &format!("{lot}{name}")).and_then(|()| disk.sync_names()))
}

/// What the names begin with in the first lot for `reason` that `fits`.
fn first_fitting(reason: Reason, fits: impl Fn(&str) -> io::Result<bool>) -> io::Result<String> {
    let label = match reason {
        Reason::Recovery(number) => format!("recovery-{number}"),
        Reason::Foreign => "foreign".into(),
    };
    let (mut lot, mut count) = (format!("{PREFIX}{label}/"), 1);
    while !fits(&lot)? {
        count += 1;
        lot = format!("{PREFIX}{label}.{count}/");
    }
    Ok(lot)
}

/// A file's length and its checksum.
fn end_of(file: &dyn File) -> io::Result<(u64, Vec<u8>)> {
    let len_bytes = file.len_bytes()?;
    let mut checksum = vec![0; len_bytes.min(size_of::<u32>() as u64) as usize];
    file.read_at(len_bytes - checksum.len() as u64, &mut checksum).map(|()| (len_bytes, checksum))
}

fn copy(disk: &dyn Disk, file: &Arc<dyn File>, to: &str) -> io::Result<()> {
    let (draft, reader) = (disk.create(DRAFT)?, FileReader { file: file.clone(), unread: 0..file.len_bytes()? });
    io::copy(&mut io::BufReader::with_capacity(PIECE_BYTES, reader), &mut FileWriter(draft.clone()))?;
    draft.sync()?;
    disk.rename(DRAFT, to)?;
    disk.sync_names()
}

/// The names of the lots on `disk`.
pub fn lots(disk: &dyn Disk) -> io::Result<BTreeSet<String>> {
    let lot = |name: &String| Some(name.strip_prefix(PREFIX)?.split_once('/')?.0.to_owned());
    Ok(disk.list()?.iter().filter_map(lot).collect())
}

/// One lot, as a disk that can only be read.
pub struct Lot {
    disk: Arc<dyn Disk>,
    prefix: String,
}

impl Lot {
    /// The one called `name` on `disk`.
    pub fn new(disk: Arc<dyn Disk>, name: &str) -> Self {
        Self { disk, prefix: format!("{PREFIX}{name}/") }
    }
}

impl ReadOnly for Lot {
    fn open_to_read(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.disk.open(&format!("{}{name}", self.prefix))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.disk.list()?.iter().filter_map(|name| Some(name.strip_prefix(&self.prefix)?.to_owned())).collect())
    }
}
