//! Bytes that wait for a client: in memory while a shared allowance lasts, and otherwise in a scratch file.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use roundhouse_host::{Disk, File};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const PIECE_BYTES: usize = 64 << 10;

/// Makes spools.
pub(super) struct Spooler {
    disk: Arc<dyn Disk>,
    allowance: Arc<Semaphore>,
}

/// Bytes that are written once, and then read once.
pub(super) struct Spool {
    store: Store,
    written_bytes: usize,
    read_bytes: usize,
}

enum Store {
    Memory { bytes: Vec<u8>, _allowance: OwnedSemaphorePermit },
    File(Arc<dyn File>),
}

impl Spooler {
    pub fn new(disk: Arc<dyn Disk>, allowance_bytes: usize) -> Self {
        Self { disk, allowance: Arc::new(Semaphore::new(allowance_bytes)) }
    }

    /// An empty spool for up to `bytes_max`.
    pub fn spool(&self, bytes_max: usize) -> io::Result<Spool> {
        let store = match self.allowance.clone().try_acquire_many_owned(bytes_max as u32) {
            Ok(_allowance) => Store::Memory { bytes: Vec::with_capacity(bytes_max), _allowance },
            Err(_) => Store::File(self.disk.scratch()?),
        };
        Ok(Spool { store, written_bytes: 0, read_bytes: 0 })
    }
}

impl Spool {
    pub fn append(&mut self, more: &[u8]) -> io::Result<()> {
        match &mut self.store {
            Store::Memory { bytes, .. } => bytes.extend_from_slice(more),
            Store::File(file) => file.append(more)?,
        }
        self.written_bytes += more.len();
        Ok(())
    }

    pub fn unread_bytes(&self) -> usize {
        self.written_bytes - self.read_bytes
    }

    /// The next bytes, up to 64 KiB of them, without using them up.
    pub fn peek(&self, count_max: usize) -> io::Result<Vec<u8>> {
        let count = count_max.min(PIECE_BYTES).min(self.unread_bytes());
        match &self.store {
            Store::Memory { bytes, .. } => Ok(bytes[self.read_bytes..][..count].to_vec()),
            Store::File(file) => {
                let mut piece = vec![0; count];
                file.read_at(self.read_bytes as u64, &mut piece).map(|()| piece)
            }
        }
    }

    pub fn advance(&mut self, count: usize) {
        self.read_bytes += count;
    }

    /// The next bytes, up to 64 KiB of them.
    pub fn take(&mut self, count_max: usize) -> io::Result<Vec<u8>> {
        self.peek(count_max).inspect(|piece| self.advance(piece.len()))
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
