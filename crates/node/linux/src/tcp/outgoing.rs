//! Frames that the kernel has yet to take, within caps for each connection and for all together.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use tokio::io::AsyncWrite;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::frame::{HEAD_BYTES, Head, SMALL_BYTES_MAX};
use super::handshake::Writer;

/// What a queued frame costs beside its bytes.
const OVERHEAD_BYTES: usize = 192;
const FRAMES_PER_WRITE: usize = 32;
/// A queue that has not moved for this long is given up when another needs its memory.
const STALL: Duration = Duration::from_millis(250);

/// The memory of all queues: one pool for small frames, and one for large.
#[derive(Clone)]
pub(super) struct Pools([Pool; 2]);

#[derive(Clone)]
struct Pool {
    room: Arc<Semaphore>,
    /// The most that one queue holds. No frame is charged more, so the largest passes when its queue is empty.
    share_bytes: usize,
}

impl Pools {
    pub(super) fn new(quota_bytes: usize) -> Self {
        let pool = |bytes| Pool { room: Arc::new(Semaphore::new(bytes)), share_bytes: bytes / 4 * 3 };
        Self([pool(quota_bytes / 6), pool(quota_bytes / 6 * 5)])
    }

    /// Whether the large frames of these `queues` take half of their pool.
    pub(super) fn are_half_taken_by<'a>(&self, queues: impl Iterator<Item = &'a Queue>) -> bool {
        queues.map(|queue| queue.held_bytes[1]).sum::<usize>() >= self.0[1].share_bytes / 3 * 2
    }
}

/// Which cap kept a frame out.
#[derive(PartialEq, Eq)]
pub(super) enum Full {
    Queue,
    Pool,
}

pub(super) struct Queue {
    frames: VecDeque<Queued>,
    /// How much of the first frame has been written, its head included.
    written_bytes: usize,
    /// What it holds of each pool.
    held_bytes: [usize; 2],
    moved_at: Instant,
}

struct Queued {
    head: Head,
    body: Bytes,
    charge: OwnedSemaphorePermit,
}

fn pool_of(body: &[u8]) -> usize {
    usize::from(body.len() > SMALL_BYTES_MAX)
}

impl Queue {
    pub(super) fn new() -> Self {
        Self { frames: VecDeque::new(), written_bytes: 0, held_bytes: [0; 2], moved_at: Instant::now() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub(super) fn is_stalled(&self) -> bool {
        !self.is_empty() && self.moved_at.elapsed() >= STALL
    }

    pub(super) fn push(&mut self, body: &Bytes, pools: &Pools) -> Result<(), Full> {
        let (pool, held_bytes) = (&pools.0[pool_of(body)], &mut self.held_bytes[pool_of(body)]);
        let charge_bytes = (body.len() + OVERHEAD_BYTES).min(pool.share_bytes);
        if *held_bytes + charge_bytes > pool.share_bytes {
            return Err(Full::Queue);
        }
        let charge = pool.room.clone().try_acquire_many_owned(charge_bytes as u32).map_err(|_| Full::Pool)?;
        *held_bytes += charge_bytes;
        if self.is_empty() {
            self.moved_at = Instant::now();
        }
        self.frames.push_back(Queued { head: Head::of(body), body: body.clone(), charge });
        Ok(())
    }

    /// Writes until the queue is empty or the kernel is full.
    pub(super) fn poll_write(&mut self, writer: &mut Writer, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.is_empty() {
            let mut slices = [IoSlice::new(&[]); 2 * FRAMES_PER_WRITE];
            let parts = self.frames.iter().flat_map(|frame| [&frame.head.0[..], frame.body.chunk()]);
            let count = slices.iter_mut().zip(parts).map(|(slice, part)| *slice = IoSlice::new(part)).count();
            let mut unwritten = &mut slices[..count];
            IoSlice::advance_slices(&mut unwritten, self.written_bytes);
            match ready!(Pin::new(&mut *writer).poll_write_vectored(context, unwritten))? {
                0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                written_bytes => self.advance(written_bytes),
            }
        }
        self.frames.shrink_to(4);
        Pin::new(writer).poll_flush(context)
    }

    fn advance(&mut self, written_bytes: usize) {
        self.written_bytes += written_bytes;
        while let Some(first) = self.frames.front()
            && let Some(beyond_bytes) = self.written_bytes.checked_sub(HEAD_BYTES + first.body.len())
        {
            self.held_bytes[pool_of(&first.body)] -= first.charge.num_permits();
            self.written_bytes = beyond_bytes;
            self.frames.pop_front();
        }
        if !self.is_empty() {
            self.moved_at = Instant::now();
        }
    }
}
