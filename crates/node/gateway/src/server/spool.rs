//! Bytes that wait for a client: in memory while a shared allowance lasts, and otherwise in a scratch file.
//!
//! What comes back from a file is checked. One changed byte of an upload would be saved as another edge.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::Body;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body::{Frame, SizeHint};
use roundhouse_environment::{Disk, File};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::Error;
use crate::stash::Stash;

const PIECE_BYTES: usize = 64 << 10;
/// Enough for the usual thousand ranks, so that those need no disk.
const IN_MEMORY_BYTES_MAX: usize = 384 << 10;

/// Makes spools.
pub(super) struct Spooler {
    disk: Arc<dyn Disk>,
    allowance: Arc<Semaphore>,
    /// For answers, within the same allowance.
    pub stash: Stash,
}

/// Bytes that are written once, and then read once.
pub(super) struct Spool {
    store: Store,
    written_bytes: usize,
    read_bytes: usize,
}

enum Store {
    Memory { bytes: Vec<u8>, _allowance: OwnedSemaphorePermit },
    File(Checked),
}

/// A file, and a checksum for each [`PIECE_BYTES`] of it.
struct Checked {
    file: Arc<dyn File>,
    checksums: Vec<u32>,
}

impl Checked {
    /// Adds `more` to the `len_bytes` that it has.
    fn append(&mut self, mut len_bytes: usize, mut more: &[u8]) -> io::Result<()> {
        self.file.append(more)?;
        while !more.is_empty() {
            let begun = if len_bytes.is_multiple_of(PIECE_BYTES) { None } else { self.checksums.pop() };
            let mut checksum = crc32fast::Hasher::new_with_initial(begun.unwrap_or(0));
            let (part, rest) = more.split_at(more.len().min(PIECE_BYTES - len_bytes % PIECE_BYTES));
            checksum.update(part);
            self.checksums.push(checksum.finalize());
            (len_bytes, more) = (len_bytes + part.len(), rest);
        }
        Ok(())
    }

    /// Up to `count` of its `len_bytes` from `start` on, as far as they lie in one piece.
    fn read(&self, len_bytes: usize, start: usize, count: usize) -> io::Result<Vec<u8>> {
        let piece_start = start - start % PIECE_BYTES;
        let mut piece = vec![0; PIECE_BYTES.min(len_bytes - piece_start)];
        self.file.read_at(piece_start as u64, &mut piece)?;
        if self.checksums.get(start / PIECE_BYTES).is_some_and(|&checksum| checksum != crc32fast::hash(&piece)) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a temporary file is damaged"));
        }
        piece.drain(..start - piece_start);
        piece.truncate(count);
        Ok(piece)
    }
}

impl Spooler {
    pub fn new(disk: Arc<dyn Disk>, allowance_bytes: usize) -> Self {
        let allowance = Arc::new(Semaphore::new(allowance_bytes));
        Self { stash: Stash::new(disk.clone(), allowance.clone()), disk, allowance }
    }

    /// An empty spool for up to `bytes_max`.
    pub fn spool(&self, bytes_max: usize) -> io::Result<Spool> {
        let store = match self.allowance.clone().try_acquire_many_owned(bytes_max as u32) {
            Ok(_allowance) => Store::Memory { bytes: Vec::with_capacity(bytes_max), _allowance },
            Err(_) => Store::File(Checked { file: self.disk.scratch()?, checksums: Vec::new() }),
        };
        Ok(Spool { store, written_bytes: 0, read_bytes: 0 })
    }
}

impl Spool {
    pub fn append(&mut self, more: &[u8]) -> io::Result<()> {
        match &mut self.store {
            Store::Memory { bytes, .. } => bytes.extend_from_slice(more),
            Store::File(file) => file.append(self.written_bytes, more)?,
        }
        self.written_bytes += more.len();
        Ok(())
    }

    pub fn unread_bytes(&self) -> usize {
        self.written_bytes - self.read_bytes
    }

    /// The next bytes, without using them up. They may end early at a multiple of 64 KiB.
    pub fn peek(&self, count_max: usize) -> io::Result<Vec<u8>> {
        let count = count_max.min(PIECE_BYTES).min(self.unread_bytes());
        match &self.store {
            Store::Memory { bytes, .. } => Ok(bytes[self.read_bytes..][..count].to_vec()),
            Store::File(file) => file.read(self.written_bytes, self.read_bytes, count),
        }
    }

    pub fn advance(&mut self, count: usize) {
        self.read_bytes += count;
    }

    /// The same, and uses them up.
    pub fn take(&mut self, count_max: usize) -> io::Result<Vec<u8>> {
        self.peek(count_max).inspect(|piece| self.advance(piece.len()))
    }
}

/// An answer that a route makes piece by piece. A long one goes to a file, so it needs no share of the memory.
pub(crate) struct LongAnswer {
    disk: Arc<dyn Disk>,
    start: Option<Spool>,
    rest: Vec<u8>,
}

impl LongAnswer {
    pub fn new(disk: &Arc<dyn Disk>, start: Vec<u8>) -> Self {
        Self { disk: disk.clone(), start: None, rest: start }
    }

    /// Adds what `write` appends, which should be short.
    pub fn add(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Result<(), Error> {
        write(&mut self.rest);
        if self.rest.len() > IN_MEMORY_BYTES_MAX { self.spill() } else { Ok(()) }
    }

    /// All of it, with its length.
    pub fn into_body(mut self) -> Result<Body, Error> {
        if self.start.is_some() {
            self.spill()?;
        }
        Ok(self.start.map_or_else(|| self.rest.into(), Body::new))
    }

    /// All of it, and then the `pieces`. Those that the disk cannot hold are made only as the client takes them.
    pub async fn ending_with(
        mut self,
        pieces: impl Stream<Item = Result<Vec<u8>, Error>> + Send + 'static,
    ) -> Result<Body, Error> {
        let (mut pieces, mut is_kept) = (Box::pin(pieces.fuse()), true);
        while is_kept && let Some(piece) = pieces.try_next().await? {
            is_kept = self.add(|text| text.extend(piece)).is_ok();
        }
        if is_kept && (self.start.is_none() || self.spill().is_ok()) {
            return Ok(self.start.map_or_else(|| self.rest.into(), Body::new));
        }
        let start = self.start.map_or_else(Body::empty, Body::new).into_data_stream();
        let rest = stream::iter([Ok(self.rest)]).chain(pieces).map_ok(Bytes::from).map_err(axum::Error::new);
        Ok(Body::from_stream(start.chain(rest)))
    }

    fn spill(&mut self) -> Result<(), Error> {
        let spool = self.start.take().map_or_else(|| Spooler::new(self.disk.clone(), 0).spool(1), Ok);
        let spilt = spool.and_then(|spool| self.start.insert(spool).append(&self.rest)).map(|()| self.rest.clear());
        spilt.map_err(|error| Error::unavailable(format!("this node's disk cannot hold the answer: {error}")))
    }
}

impl http_body::Body for Spool {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let piece = match &mut *self {
            spool if spool.unread_bytes() == 0 => None,
            // All at once, so that a body that is in memory is not copied.
            Self { store: Store::Memory { bytes, .. }, read_bytes, written_bytes } => {
                Some(Ok(Bytes::from(std::mem::take(bytes)).slice(std::mem::replace(read_bytes, *written_bytes)..)))
            }
            spool => Some(spool.take(PIECE_BYTES).map(Bytes::from)),
        };
        Poll::Ready(piece.map(|piece| piece.map(Frame::data)))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.unread_bytes() as u64)
    }
}

#[cfg(test)]
mod tests {
    use axum::body::{Body, to_bytes};
    use axum::http::StatusCode;
    use futures::executor::block_on;
    use roundhouse_sim_machine::SimDisk;

    use super::*;
    use crate::error::Error;

    #[test]
    fn a_long_answer_of_pieces_is_whole_wherever_the_disk_fills_and_little_of_it_waits_in_memory() {
        let sent = Vec::from_iter((0..3 * IN_MEMORY_BYTES_MAX).map(|at| (at % 251) as u8));
        for size_bytes in [0, 3 * IN_MEMORY_BYTES_MAX / 2, sent.len() - 1, 2 * sent.len()] {
            let disk = SimDisk::new(0);
            disk.set_size(size_bytes as u64);
            let (pieces, made) = (Vec::from_iter(sent.chunks(1000).map(<[u8]>::to_vec)), Arc::new(Semaphore::new(0)));
            let counted = made.clone();
            let pieces = stream::iter(pieces).inspect(move |piece| counted.add_permits(piece.len())).map(Ok);
            let body = block_on(LongAnswer::new(&disk.mount(), Vec::new()).ending_with(pieces)).ok().unwrap();
            assert!(made.available_permits() <= size_bytes + IN_MEMORY_BYTES_MAX + 1000);
            assert!(block_on(to_bytes(body, sent.len())).unwrap() == sent);
        }
    }

    #[test]
    fn a_body_comes_back_from_its_file_as_it_was_or_not_at_all() {
        let sent = Vec::from_iter((0..3 * PIECE_BYTES + 100).map(|at| (at % 251) as u8));
        for damaged_at in [None, Some(PIECE_BYTES), Some(2 * PIECE_BYTES - 1), Some(sent.len() - 1)] {
            let mut spool = Spooler::new(SimDisk::new(0).mount(), 0).spool(sent.len()).unwrap();
            sent.chunks(50_000).for_each(|chunk| spool.append(chunk).unwrap());
            let Store::File(Checked { file, .. }) = &spool.store else { panic!("there is no allowance") };
            damaged_at.inspect(|&at| file.write_at(at as u64, &[sent[at] ^ 1]).unwrap());
            assert_eq!(spool.take(70).unwrap(), sent[..70]);
            let body = block_on(to_bytes(Body::new(spool), sent.len()));
            let status =
                body.map(|body| body == sent[70..]).map_err(|it| Error::too_large().or_unreadable(it).status());
            assert_eq!(status, damaged_at.map_or(Ok(true), |_| Err(StatusCode::SERVICE_UNAVAILABLE)));
        }
    }
}
