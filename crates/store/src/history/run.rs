//! Versions in order of key and then of age, in checksummed blocks that never change.

use std::io;
use std::sync::Arc;

use roundhouse_host::{Disk, File};
use roundhouse_model::Batch;
use roundhouse_rounds::Key;

use super::block::{Packer, Unpacker};
use super::version::Version;
use crate::damaged;

/// A smaller run stays in memory: most jobs change little, and making a file for each would cost more than the job.
const MEMORY_BYTES_MAX: usize = 64 << 10;

pub(super) struct Run {
    body: Body,
    blocks: Vec<Block>,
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

struct Block {
    last_key: Key,
    end: u64,
    checksum: u32,
}

/// Takes the next version of a run.
pub(super) type Push<'a> = &'a mut dyn FnMut(&Version) -> io::Result<()>;

impl Run {
    /// The run of the versions that `fill` pushes.
    pub(super) fn write(disk: &dyn Disk, fill: impl FnOnce(Push) -> io::Result<()>) -> io::Result<Self> {
        let (mut blocks, mut end, mut newest) = (Vec::new(), 0, Batch(0));
        let (mut version_count, mut dated_count) = (0, 0);
        let (mut buffer, mut file) = (Vec::new(), None);
        let mut packer = Packer::new(|bytes, last_key| {
            end += bytes.len() as u64;
            blocks.push(Block { last_key, end, checksum: crc32fast::hash(bytes) });
            if buffer.len() + bytes.len() > MEMORY_BYTES_MAX {
                let spill = file.take().map_or_else(|| disk.scratch(), Ok)?;
                file.insert(spill).append(&buffer)?;
                buffer.clear();
            }
            buffer.extend_from_slice(bytes);
            Ok(())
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
        blocks.shrink_to_fit();
        Ok(Self { body, blocks, newest, version_count, dated_count })
    }

    pub(super) fn len_bytes(&self) -> u64 {
        self.blocks.last().map_or(0, |block| block.end)
    }

    /// The number of the first block that has `key` or a later one.
    pub(super) fn block_for(&self, key: Key) -> usize {
        self.blocks.partition_point(|block| block.last_key < key)
    }

    /// Reads a block, and says whether there is one of that number.
    pub(super) fn read_block(&self, number: usize, into: &mut Unpacker) -> io::Result<bool> {
        let Some(block) = self.blocks.get(number) else { return Ok(false) };
        let start = self.blocks[..number].last().map_or(0, |before| before.end);
        let bytes = into.reload((block.end - start) as usize);
        match &self.body {
            Body::Memory(all) => bytes.copy_from_slice(&all[start as usize..block.end as usize]),
            Body::File(file) => file.read_at(start, bytes)?,
        }
        if crc32fast::hash(bytes) == block.checksum { Ok(true) } else { Err(damaged("a view's history")) }
    }
}
