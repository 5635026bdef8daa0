//! A store in raft-engine.

use std::io;
use std::path::Path;

use bytes::Bytes;
use protobuf::well_known_types::BytesValue;
use raft_engine::{Command, Config, LogBatch, MessageExt, ReadableSize};

use super::{Extent, Parts, Store};
use crate::types::damaged;

/// raft-engine can hold many logs. Ours is this one.
const GROUP: u64 = 1;
const FILE_SIZE: ReadableSize = ReadableSize::mb(16);

pub(crate) struct Engine(raft_engine::Engine);

/// raft-engine stores protobuf messages. Ours hold an index and then the record.
struct Indexed;

impl MessageExt for Indexed {
    type Entry = BytesValue;

    fn index(entry: &BytesValue) -> u64 {
        entry.value.first_chunk().copied().map_or(0, u64::from_le_bytes)
    }
}

impl Engine {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let config = Config {
            dir: folder.to_string_lossy().into_owned(),
            target_file_size: FILE_SIZE,
            purge_threshold: FILE_SIZE,
            batch_compression_threshold: ReadableSize(0),
            enable_log_recycle: false,
            recovery_threads: 1,
            ..Config::default()
        };
        // Opening would otherwise start a thread for each core, and keep them.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().map_err(io::Error::other)?;
        pool.install(|| raft_engine::Engine::open(config)).map(Self).map_err(io::Error::other)
    }

    fn write(&self, mut batch: LogBatch) -> io::Result<()> {
        self.0.write(&mut batch, true).map(drop).map_err(io::Error::other)
    }
}

impl Store for Engine {
    fn extent(&self) -> Extent {
        let end = self.0.last_index(GROUP).map_or(0, |last| last + 1);
        Extent { held: self.0.first_index(GROUP).unwrap_or(0)..end, synced_end: end }
    }

    fn read(&self, index: u64) -> io::Result<Bytes> {
        let entry = self.0.get_entry::<Indexed>(GROUP, index).map_err(io::Error::other)?;
        let entry = entry.ok_or_else(|| damaged(format_args!("log entry {index}")))?;
        Ok(Bytes::from(entry.value).slice(size_of::<u64>()..))
    }

    fn append(&self, first: u64, records: &[Parts]) -> io::Result<()> {
        let (mut batch, held) = (LogBatch::default(), self.extent().held);
        if !(held.start..=held.end).contains(&first) {
            batch.add_command(GROUP, Command::Clean);
        }
        for (index, [head, body]) in (first..).zip(records) {
            let entry = BytesValue { value: [&index.to_le_bytes()[..], head, body].concat(), ..BytesValue::default() };
            batch.add_entries::<Indexed>(GROUP, &[entry]).map_err(io::Error::other)?;
        }
        // Its own `sync` does nothing, so there must be something to write.
        batch.put(GROUP, b"synced".to_vec(), Vec::new()).map_err(io::Error::other)?;
        self.write(batch)
    }

    fn purge(&self, first_needed: u64) -> io::Result<()> {
        let mut batch = LogBatch::default();
        batch.add_command(GROUP, Command::Compact { index: first_needed });
        self.write(batch)?;
        self.0.purge_expired_files().map(drop).map_err(io::Error::other)
    }
}
