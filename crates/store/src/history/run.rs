//! Versions in order of key and then of age, in checksummed blocks that never change.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use roundhouse_host::{Disk, File};
use roundhouse_model::Batch;
use roundhouse_rounds::Key;

use super::version::{self, Version};
use crate::damaged;

const BLOCK_VERSIONS: usize = 120;
const BLOCK_BYTES: usize = BLOCK_VERSIONS * version::BYTES;
/// A smaller run stays in memory: most jobs change little, and making a file for each would cost more than the job.
const MEMORY_BYTES_MAX: usize = 96 << 10;

pub(super) struct Run {
    body: Body,
    blocks: Vec<Block>,
    len: usize,
    /// The batch of its newest version.
    pub(super) newest: Batch,
}

enum Body {
    Memory(Bytes),
    File(Arc<dyn File>),
}

struct Block {
    last_key: Key,
    checksum: u32,
}

impl Run {
    pub(super) fn write(disk: &dyn Disk, versions: impl Iterator<Item = io::Result<Version>>) -> io::Result<Self> {
        let (mut blocks, mut len, mut newest) = (Vec::new(), 0, Batch(0));
        let (mut buffer, mut file) = (Vec::new(), None);
        let mut versions = versions.fuse();
        loop {
            let (start, mut last_key) = (buffer.len(), None);
            for version in versions.by_ref().take(BLOCK_VERSIONS) {
                let version = version?;
                buffer.extend_from_slice(&version.to_bytes());
                (len, newest, last_key) = (len + 1, newest.max(version.batch), Some(version.change.key));
            }
            let Some(last_key) = last_key else { break };
            blocks.push(Block { last_key, checksum: crc32fast::hash(&buffer[start..]) });
            if buffer.len() > MEMORY_BYTES_MAX {
                let spill = file.take().map_or_else(|| disk.scratch(), Ok)?;
                file.insert(spill).append(&buffer)?;
                buffer.clear();
            }
        }
        let body = match file {
            Some(file) => file.append(&buffer).map(|()| Body::File(file))?,
            None => Body::Memory(buffer.into_boxed_slice().into()),
        };
        Ok(Self { body, blocks, len, newest })
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// The versions from the key `start` on.
    fn versions(&self, start: Option<Key>) -> impl Iterator<Item = io::Result<Version>> {
        let first = self.blocks.partition_point(|block| Some(block.last_key) < start);
        let unpack = |block: Bytes| {
            (0..block.len() / version::BYTES).map(move |index| Version::from_bytes(&block.as_chunks().0[index]))
        };
        (first..self.blocks.len())
            .map(move |index| self.block(index).map(unpack))
            .flatten_ok()
            .skip_while(move |version| version.as_ref().is_ok_and(|version| Some(version.change.key) < start))
    }

    fn block(&self, index: usize) -> io::Result<Bytes> {
        let range = index * BLOCK_BYTES..((index + 1) * BLOCK_BYTES).min(self.len * version::BYTES);
        match &self.body {
            Body::Memory(bytes) => Ok(bytes.slice(range)),
            Body::File(file) => {
                let mut bytes = vec![0; range.len()];
                file.read_at(range.start as u64, &mut bytes)?;
                let is_sound = crc32fast::hash(&bytes) == self.blocks[index].checksum;
                if is_sound { Ok(bytes.into()) } else { Err(damaged("a view's history")) }
            }
        }
    }
}

/// The versions of `runs`, which are oldest first, from the key `start` on, by key and then by age. Errors come first.
pub(super) fn merge(runs: &[Arc<Run>], start: Option<Key>) -> impl Iterator<Item = io::Result<Version>> {
    type Aged = (usize, io::Result<Version>);
    let rank = |(age, version): &Aged| (version.as_ref().ok().map(|version| version.change.key), *age);
    runs.iter()
        .enumerate()
        .map(|(age, run)| run.versions(start).map(move |version| (age, version)))
        .kmerge_by(move |a: &Aged, b: &Aged| rank(a) < rank(b))
        .map(|(_, version)| version)
}
