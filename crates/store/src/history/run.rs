//! Versions in order of key and then of age, in checksummed blocks that never change.

use std::io;
use std::sync::Arc;

use roundhouse_host::{Disk, File};
use roundhouse_model::Batch;
use roundhouse_rounds::Key;

use super::block::{self, Unpacker};
use super::version::Version;
use crate::damaged;

/// A smaller run stays in memory: most jobs change little, and making a file for each would cost more than the job.
const MEMORY_BYTES_MAX: usize = 64 << 10;

pub(super) struct Run {
    body: Body,
    blocks: Vec<Block>,
    /// The batch of its newest version.
    pub(super) newest: Batch,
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

impl Run {
    pub(super) fn write(disk: &dyn Disk, versions: impl Iterator<Item = io::Result<Version>>) -> io::Result<Self> {
        let (mut blocks, mut end, mut newest) = (Vec::new(), 0, Batch(0));
        let (mut buffer, mut file) = (Vec::new(), None);
        let note_batch = |version: &io::Result<Version>| {
            newest = version.as_ref().map_or(newest, |version| newest.max(version.batch));
        };
        let mut versions = versions.fuse().inspect(note_batch);
        loop {
            let start = buffer.len();
            let Some(last_key) = block::fill(&mut buffer, &mut versions)? else { break };
            end += (buffer.len() - start) as u64;
            blocks.push(Block { last_key, end, checksum: crc32fast::hash(&buffer[start..]) });
            if buffer.len() > MEMORY_BYTES_MAX {
                let spill = file.take().map_or_else(|| disk.scratch(), Ok)?;
                file.insert(spill).append(&buffer)?;
                buffer.clear();
            }
        }
        let body = match file {
            Some(file) => file.append(&buffer).map(|()| Body::File(file))?,
            None => Body::Memory(buffer.into()),
        };
        blocks.shrink_to_fit();
        Ok(Self { body, blocks, newest })
    }

    pub(super) fn len_bytes(&self) -> u64 {
        self.blocks.last().map_or(0, |block| block.end)
    }

    fn read_block(&self, index: usize, into: &mut Unpacker) -> io::Result<()> {
        let (start, block) = (self.blocks[..index].last().map_or(0, |before| before.end), &self.blocks[index]);
        let bytes = into.reload((block.end - start) as usize);
        match &self.body {
            Body::Memory(all) => bytes.copy_from_slice(&all[start as usize..block.end as usize]),
            Body::File(file) => file.read_at(start, bytes)?,
        }
        if crc32fast::hash(bytes) == block.checksum { Ok(()) } else { Err(damaged("a view's history")) }
    }
}

/// A place in a run.
struct Cursor<'a> {
    run: &'a Run,
    next_block: usize,
    unpacker: Unpacker,
}

impl Cursor<'_> {
    #[inline]
    fn next(&mut self) -> io::Result<Option<Version>> {
        loop {
            let version = self.unpacker.next();
            if version.is_some() || self.next_block == self.run.blocks.len() {
                return Ok(version);
            }
            self.run.read_block(self.next_block, &mut self.unpacker)?;
            self.next_block += 1;
        }
    }
}

/// The versions of several runs, by key and then by age. After an error it must be dropped.
pub(super) struct Merge<'a> {
    /// Oldest first.
    cursors: Vec<Cursor<'a>>,
    /// Each unfinished cursor's next version and its place in `cursors`. The one that is due is last.
    ///
    /// A heap would do more work: there are few runs, and the largest is usually due again at once.
    waiting: Vec<(Version, usize)>,
}

impl<'a> Merge<'a> {
    /// Merges `runs`, which are oldest first, from the key `start` on.
    pub(super) fn new(runs: &'a [Arc<Run>], start: Option<Key>) -> io::Result<Self> {
        let mut merge = Self { cursors: Vec::with_capacity(runs.len()), waiting: Vec::with_capacity(runs.len()) };
        for (age, run) in runs.iter().enumerate() {
            let next_block = run.blocks.partition_point(|block| Some(block.last_key) < start);
            let mut cursor = Cursor { run, next_block, unpacker: Unpacker::default() };
            while let Some(version) = cursor.next()? {
                if Some(version.change.key) >= start {
                    merge.line_up(version, age);
                    break;
                }
            }
            merge.cursors.push(cursor);
        }
        Ok(merge)
    }

    #[inline]
    fn line_up(&mut self, version: Version, age: usize) {
        let is_later =
            |(other, other_age): &(Version, usize)| (other.change.key, *other_age) > (version.change.key, age);
        let at = self.waiting.iter().rposition(is_later).map_or(0, |later| later + 1);
        self.waiting.insert(at, (version, age));
    }
}

impl Iterator for Merge<'_> {
    type Item = io::Result<Version>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let (due, age) = self.waiting.pop()?;
        Some(self.cursors[age].next().map(|next| {
            next.into_iter().for_each(|next| self.line_up(next, age));
            due
        }))
    }
}
