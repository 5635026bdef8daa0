//! Reading frames, within a cap on the memory of those that have only partly arrived.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use roundhouse_model::payload;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::frame::{Head, SMALL_BYTES_MAX};
use super::handshake::Reader;

/// A sender that stops in the middle of a frame for this long is hung up on, if others are waiting for its memory.
const STALL: Duration = Duration::from_millis(500);

/// The memory for large frames, which all connections share. At the cap a connection waits, and so holds its sender up.
pub(super) struct Intake {
    room: Semaphore,
    /// No frame is charged more than this, so that the largest can pass, and smaller ones beside it.
    charge_bytes_max: usize,
    waiting_count: AtomicUsize,
}

impl Intake {
    pub(super) fn new(quota_bytes: usize) -> Self {
        Self { room: Semaphore::new(quota_bytes), charge_bytes_max: quota_bytes / 4 * 3, waiting_count: 0.into() }
    }

    /// Delivers frames until the connection fails.
    pub(super) async fn receive(&self, mut reader: Reader, deliver: impl Fn(&[u8])) -> io::Result<()> {
        let mut unfinished = Vec::new();
        loop {
            poll_fn(|context| poll_frames(&mut reader, context, &mut unfinished, &deliver)).await?;
            if let Some((&head, begun)) = unfinished.split_first_chunk()
                && Head(head).body_bytes()? > SMALL_BYTES_MAX
            {
                let body = Bytes::from(Box::pin(self.finish_large(&mut reader, Head(head), begun)).await?);
                payload::sharing(&body, || deliver(&body));
                unfinished = Vec::new();
            }
        }
    }

    /// Reads the rest of a frame straight into a buffer of its own.
    async fn finish_large(&self, reader: &mut Reader, head: Head, begun: &[u8]) -> io::Result<Vec<u8>> {
        let body_bytes = head.body_bytes()?;
        let _room = self.take_room(body_bytes).await;
        let mut body = Vec::with_capacity(body_bytes);
        body.extend_from_slice(begun);
        while let missing_bytes @ 1.. = body_bytes - body.len() {
            match tokio::time::timeout(STALL, reader.read_buf(&mut (&mut body).limit(missing_bytes))).await {
                Ok(Ok(0)) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(read) => drop(read?),
                Err(stalled) if self.waiting_count.load(Ordering::Relaxed) > 0 => return Err(stalled.into()),
                Err(_but_in_no_ones_way) => {}
            }
        }
        head.check(&body).map(|()| body)
    }

    async fn take_room(&self, body_bytes: usize) -> SemaphorePermit<'_> {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::Relaxed);
            }
        }
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        let _waiting = Waiting(&self.waiting_count);
        self.room.acquire_many(body_bytes.min(self.charge_bytes_max) as u32).await.expect("the room is never closed")
    }
}

/// Reads once, onto the stack. Delivers the whole frames, and leaves the beginning of the next in `unfinished`.
fn poll_frames(
    reader: &mut Reader,
    context: &mut Context<'_>,
    unfinished: &mut Vec<u8>,
    deliver: impl Fn(&[u8]),
) -> Poll<io::Result<()>> {
    let mut space = [MaybeUninit::uninit(); 2 * SMALL_BYTES_MAX];
    let mut buffer = ReadBuf::uninit(&mut space);
    buffer.put_slice(unfinished);
    ready!(Pin::new(reader).poll_read(context, &mut buffer))?;
    let mut rest = buffer.filled();
    if rest.len() == unfinished.len() {
        return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
    }
    while let Some((&head, after_head)) = rest.split_first_chunk()
        && let Some((body, after_body)) = after_head.split_at_checked(Head(head).body_bytes()?)
    {
        Head(head).check(body)?;
        deliver(body);
        rest = after_body;
    }
    *unfinished = rest.to_vec();
    Poll::Ready(Ok(()))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use proptest::prelude::*;
    use tokio::io::AsyncWriteExt;

    use super::*;

    /// The frames that come out when `wire` arrives in pieces of at most `piece_bytes`.
    fn received(wire: Vec<u8>, piece_bytes: usize) -> Vec<Vec<u8>> {
        let frames = RefCell::new(Vec::new());
        tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
            let (mut writer, reader) = tokio::io::duplex(piece_bytes);
            tokio::spawn(async move { writer.write_all(&wire).await });
            Intake::new(20_000)
                .receive(Box::new(reader), |frame| frames.borrow_mut().push(frame.to_vec()))
                .await
                .unwrap_err();
        });
        frames.into_inner()
    }

    proptest! {
        #[test]
        fn frames_arrive_whole_up_to_the_first_damaged_one(
            lengths in prop::collection::vec(prop_oneof![0..20_usize, 8180..8200_usize, 0..40_000_usize], 1..8),
            piece_bytes in prop_oneof![3..20_usize, 1..60_000_usize],
            damage: (prop::sample::Index, prop::sample::Index),
        ) {
            let frames: Vec<Vec<u8>> = lengths.iter().map(|&length| (0..length).map(|at| at as u8).collect()).collect();
            let mut wires: Vec<_> = frames.iter().map(|frame| [&Head::of(frame).0[..], frame].concat()).collect();
            prop_assert_eq!(&received(wires.concat(), piece_bytes), &frames);

            let damaged = damage.0.index(frames.len());
            *damage.1.get_mut(&mut wires[damaged]) ^= 0x10;
            prop_assert_eq!(&received(wires.concat(), piece_bytes), &frames[..damaged]);
        }
    }
}
