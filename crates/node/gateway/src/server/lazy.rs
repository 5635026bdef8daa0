//! A socket that the runtime watches only once somebody has to wait for it.
//!
//! Most requests are read whole and answered at once. Registering each and taking that back would cost as much as its writing.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::OnceLock;
use std::task::{Context, Poll, ready};

use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, Ready};

/// A connection that never blocks. Its methods are those of Tokio's.
pub(super) struct Socket {
    /// It comes first, so that it is dropped while the descriptor is still open.
    watched: OnceLock<AsyncFd<RawFd>>,
    stream: TcpStream,
}

impl From<TcpStream> for Socket {
    fn from(stream: TcpStream) -> Self {
        Self { watched: OnceLock::new(), stream }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Socket {
    pub fn into_std(self) -> TcpStream {
        self.stream
    }

    fn watch(&self) -> io::Result<&AsyncFd<RawFd>> {
        if let Some(watched) = self.watched.get() {
            return Ok(watched);
        }
        #[expect(deprecated, reason = "its successor is `unsafe` for fear of a changing descriptor; this one stays")]
        let watched = AsyncFd::with_interest(self.stream.as_raw_fd(), Interest::READABLE | Interest::WRITABLE)?;
        Ok(self.watched.get_or_init(|| watched))
    }

    pub async fn ready(&self, interest: Interest) -> io::Result<Ready> {
        Ok(self.watch()?.ready(interest).await?.ready())
    }

    pub fn poll_read_ready(&self, context: &mut Context) -> Poll<io::Result<()>> {
        self.watch()?.poll_read_ready(context).map_ok(drop)
    }

    pub fn poll_write_ready(&self, context: &mut Context) -> Poll<io::Result<()>> {
        self.watch()?.poll_write_ready(context).map_ok(drop)
    }

    pub fn try_io<T>(&self, interest: Interest, attempt: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        match self.watched.get() {
            Some(watched) => watched.try_io(interest, |_| attempt()),
            None => attempt(),
        }
    }

    /// Whether the client has closed its end, with nothing left to read. If it has sent nothing, the task is woken when it does.
    pub fn has_closed(&self, context: &mut Context) -> bool {
        matches!(self.poll_peek(context), Poll::Ready(Ok(0) | Err(_)))
    }

    fn poll_peek(&self, context: &mut Context) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.poll_read_ready(context))?;
            match self.try_io(Interest::READABLE, || self.stream.peek(&mut [0])) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                peeked => return Poll::Ready(peeked),
            }
        }
    }
}
