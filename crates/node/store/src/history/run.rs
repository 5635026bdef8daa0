//! Versions in order of key and then of age, in checksummed blocks that never change.

use std::io;
use std::sync::Arc;

use roundhouse_environment::{Disk, File};
use roundhouse_model::Batch;
use roundhouse_rounds::Key;

use super::block::{Packer, Unpacker};
use super::index::{Builder, Entry, Walk};
use super::version::Version;
use crate::damaged;

/// A smaller run stays in memory: most jobs change little, and making a file for each would cost more than the job.
const MEMORY_BYTES_MAX: usize = 64 << 10;

pub(super) struct Run {
    body: Body,
    roots: Box<[Entry]>,
    /// What its blocks take.
    len_bytes: u64,
    /// The batch of its newest version.
    pub(super) newest: Batch,
    pub(super) version_count: u64,
    /// How many of its versions have not been condensed to batch 0.
    pub(super) dated_count: u64,
}

enum Body {
    Memory(Box<[u8]>),
    File(Arc<dyn File>),
}

/// Takes the next version of a run.
pub(super) type Push<'a> = &'a mut dyn FnMut(&Version) -> io::Result<()>;

impl Run {
    /// The run of the versions that `fill` pushes.
    pub(super) fn write(disk: &dyn Disk, fill: impl FnOnce(Push) -> io::Result<()>) -> io::Result<Self> {
        let (mut index, mut len_bytes, mut newest) = (Builder::default(), 0, Batch(0));
        let (mut version_count, mut dated_count) = (0, 0);
        let (mut buffer, mut file) = (Vec::new(), None);
        let mut append = |bytes: &[u8]| {
            if buffer.len() + bytes.len() > MEMORY_BYTES_MAX {
                let spill = file.take().map_or_else(|| disk.scratch(), Ok)?;
                file.insert(spill).append(&buffer)?;
                buffer.clear();
            }
            buffer.extend_from_slice(bytes);
            Ok(())
        };
        let mut packer = Packer::new(|block, last_key| {
            len_bytes += block.len() as u64;
            index.add(block, last_key, &mut append)
        });
        fill(&mut |version| {
            newest = newest.max(version.batch);
            version_count += 1;
            dated_count += u64::from(version.batch > Batch(0));
            packer.push(version)
        })?;
        packer.flush()?;
        let body = match file {
            Some(file) => file.append(&buffer).map(|()| Body::File(file))?,
            None => Body::Memory(buffer.into()),
        };
        Ok(Self { body, roots: index.finish(), len_bytes, newest, version_count, dated_count })
    }

    /// The same in a file, however small it is.
    pub(super) fn on_disk(self, disk: &dyn Disk) -> io::Result<Self> {
        let Body::Memory(bytes) = &self.body else { return Ok(self) };
        let file = disk.scratch()?;
        file.append(bytes).map(|()| Self { body: Body::File(file), ..self })
    }

    pub(super) fn len_bytes(&self) -> u64 {
        self.len_bytes
    }

    /// Its blocks, from the first that has `key` or a later one.
    pub(super) fn blocks_from(&self, key: Key) -> Walk<'_> {
        Walk::new(&self.roots, key)
    }

    /// Reads the next of its `blocks`, and says whether there is one.
    pub(super) fn read_block(&self, blocks: &mut Walk, into: &mut Unpacker) -> io::Result<bool> {
        let Some(block) = blocks.next(|page, bytes| self.read(page, bytes))? else { return Ok(false) };
        self.read(&block, into.reload(block.len.into())).map(|()| true)
    }

    fn read(&self, entry: &Entry, bytes: &mut [u8]) -> io::Result<()> {
        match &self.body {
            Body::Memory(all) => bytes.copy_from_slice(&all[entry.start as usize..][..bytes.len()]),
            Body::File(file) => file.read_at(entry.start, bytes)?,
        }
        if crc32fast::hash(bytes) == entry.checksum { Ok(()) } else { Err(damaged("a view's history")) }
    }
}
