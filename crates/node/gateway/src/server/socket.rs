//! A client's socket, used with no buffer of its own: bytes pass through the stack, between two awaits.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use bytes::Buf;
use futures::future::poll_immediate;
use rustix::io::Errno;
use rustix::net::{RecvFlags, Shutdown, recv, shutdown};
use tokio::io::{Interest, Ready};
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use super::head::{HEAD_BYTES_MAX, SMALL_BODY_BYTES_MAX};
use super::lazy::Socket;
use super::streams::{Kind, Slot, Streams};
use crate::places::{Place, Places, Trust};

/// The longest small request.
pub(super) const PEEK_BYTES: usize = HEAD_BYTES_MAX + SMALL_BODY_BYTES_MAX;
const READ_BYTES: usize = 64 << 10;
/// A client that neither sends nor takes anything for this long, in the middle of a message, is dropped.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(120);
const HEAR_OUT_TIMEOUT: Duration = Duration::from_secs(10);

/// What `parse` makes of the bytes that have arrived, which stay in the kernel. It would block if `parse` needs more.
pub(super) fn try_peek<T>(socket: impl AsFd, parse: impl FnOnce(&[u8]) -> Option<T>) -> io::Result<T> {
    let mut buffer = [MaybeUninit::uninit(); PEEK_BYTES];
    let ((bytes, _), _) = recv(socket, &mut buffer, RecvFlags::PEEK)?;
    parse(bytes).ok_or_else(|| match bytes.len() {
        0 => ErrorKind::UnexpectedEof.into(),
        PEEK_BYTES => ErrorKind::InvalidData.into(),
        _ => ErrorKind::WouldBlock.into(),
    })
}

/// Waits until [`try_peek`] has an outcome.
pub(super) async fn peek<T>(socket: &Socket, parse: impl Fn(&[u8]) -> Option<T>) -> io::Result<T> {
    loop {
        // A closed socket stays ready for ever, though the rest of the message will never come.
        let is_closed = socket.ready(Interest::READABLE).await?.is_read_closed();
        match socket.try_io(Interest::READABLE, || try_peek(socket, &parse)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock && !is_closed => {}
            parsed => return parsed,
        }
    }
}

/// A client in the middle of a message. Every wait ends in [`ErrorKind::TimedOut`] if it loses its place.
pub(super) struct Client<'a> {
    pub socket: &'a Socket,
    pub trust: Trust,
    places: &'a Places,
    /// Taken at the first wait, so that a client who never holds anything up displaces nobody.
    place: Option<Place>,
    /// A stream has this instead.
    slot: Option<Slot<'a>>,
    has_closed: bool,
}

impl<'a> Client<'a> {
    pub fn new(socket: &'a Socket, trust: Trust, places: &'a Places) -> Self {
        Self { socket, trust, places, place: None, slot: None, has_closed: false }
    }

    /// Takes one of the `streams` if `response` needs that. Returns it, or the refusal to send in its place.
    pub fn admit(&mut self, streams: &'a Streams, response: Response) -> Response {
        match Kind::of(&response).map(|kind| streams.admit(kind)).transpose() {
            Ok(slot) => self.slot = slot,
            Err(refusal) => return refusal.into_response(),
        }
        response
    }

    /// Notes that the client has made progress.
    pub fn renew(&mut self) {
        self.place.iter_mut().for_each(|place| place.renew(self.trust));
        self.slot.iter().for_each(Slot::note_progress);
    }

    /// Waits until the client has made room in its socket.
    pub fn writable(&mut self) -> impl Future<Output = io::Result<Ready>> {
        self.slot.iter().for_each(Slot::note_blocked);
        self.wait(self.socket.ready(Interest::WRITABLE))
    }

    /// Waits for something that the message needs.
    pub async fn wait<T>(&mut self, event: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let mut event = pin!(event);
        if let Some(outcome) = poll_immediate(&mut event).await {
            return outcome;
        }
        let (socket, is_stream) = (self.socket, self.slot.is_some());
        tokio::select! {
            biased;
            () = poll_fn(|context| self.poll_displaced(context)) => Err(ErrorKind::TimedOut.into()),
            outcome = timeout(STALL_TIMEOUT, event) => outcome?,
            _ = socket.ready(Interest::ERROR), if is_stream => Err(ErrorKind::ConnectionReset.into()),
        }
    }

    fn poll_displaced(&mut self, context: &mut Context) -> Poll<()> {
        let Some(slot) = &self.slot else {
            return pin!(self.place.get_or_insert_with(|| self.places.take_as(self.trust)).lost()).poll(context);
        };
        // On a quiet graph, a subscriber that has gone would otherwise keep others out until a write fails, 20 s later.
        // One that has closed only its sending half gets its standing back with the next bytes that it is sent.
        if !self.has_closed && self.socket.has_closed(context) {
            self.has_closed = true;
            slot.note_closed();
        }
        pin!(slot.lost()).poll(context)
    }

    /// Hands the next `count` bytes to `sink` as they arrive.
    pub async fn read<E: From<io::Error>>(
        &mut self,
        mut count: usize,
        mut sink: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while count > 0 {
            let read = || try_read(self.socket, count, |bytes| sink(bytes).map(|()| bytes.len()));
            match self.socket.try_io(Interest::READABLE, read) {
                Ok(sunk) => {
                    count -= sunk?;
                    self.renew();
                    consume_budget().await;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    _ = self.wait(self.socket.ready(Interest::READABLE)).await?
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Writes as much of `bytes` as the kernel takes now.
    pub fn try_write(&mut self, bytes: &mut impl Buf) -> io::Result<()> {
        while bytes.has_remaining() {
            let mut slices = [IoSlice::new(&[]); 4];
            let filled = bytes.chunks_vectored(&mut slices);
            // Not through the runtime, which holds a socket that it has not polled yet to be full.
            match rustix::io::writev(self.socket, &slices[..filled]) {
                Ok(count) => bytes.advance(count),
                Err(Errno::WOULDBLOCK) => break,
                Err(error) => return Err(error.into()),
            }
            self.renew();
        }
        Ok(())
    }

    /// Whether any of its bytes are waiting to be read.
    pub fn has_sent_more(&self) -> bool {
        try_peek(self.socket, |bytes| Some(!bytes.is_empty())).unwrap_or(false)
    }

    /// Discards what the client still sends. Closing on unread bytes would reset the connection, and a client that
    /// reads only after it has sent everything would never see why it was refused.
    pub async fn hear_out(&mut self) -> io::Result<()> {
        shutdown(self.socket, Shutdown::Write)?;
        timeout(HEAR_OUT_TIMEOUT, self.read(usize::MAX, |_| io::Result::Ok(()))).await?
    }
}

/// Hands `sink` some of the bytes that have arrived: at least one, and at most `count_max`.
pub(super) fn try_read<T>(socket: impl AsFd, count_max: usize, sink: impl FnOnce(&[u8]) -> T) -> io::Result<T> {
    let mut buffer = [MaybeUninit::uninit(); READ_BYTES];
    match recv(socket, &mut buffer[..count_max.min(READ_BYTES)], RecvFlags::empty())? {
        (([], _), _) => Err(ErrorKind::UnexpectedEof.into()),
        ((bytes, _), _) => Ok(sink(bytes)),
    }
}
