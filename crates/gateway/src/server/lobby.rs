//! Where connections wait until a request is ready, at a few dozen bytes each.
//!
//! A task and a registration with the runtime would cost a kilobyte. So these sockets are watched by a poller of their
//! own, which the runtime sees as one descriptor.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use tokio::io::unix::AsyncFd;

use super::head::{self, Framing, Malformed};
use super::socket::try_peek;

const EVENTS_MAX: usize = 64;

/// A connection that has sent a head and, if its body is small, that too. All of it is still in the kernel.
pub(super) struct Arrival {
    pub socket: std::net::TcpStream,
    pub framing: Result<Framing, Malformed>,
}

pub(super) struct Lobby {
    poller: AsyncFd<Poll>,
    events: Events,
    /// By ticket, and so the one that has waited longest first.
    sockets: BTreeMap<usize, TcpStream>,
    next_ticket: usize,
}

impl Lobby {
    pub fn new() -> io::Result<Self> {
        #[expect(deprecated, reason = "its successor is `unsafe` for fear of a changing descriptor; this one stays")]
        let poller = AsyncFd::with_interest(Poll::new()?, tokio::io::Interest::READABLE)?;
        Ok(Self { poller, events: Events::with_capacity(EVENTS_MAX), sockets: BTreeMap::new(), next_ticket: 0 })
    }

    /// Takes in a non-blocking socket, and closes those that have waited longest if there are more than `count_max`.
    pub fn admit(&mut self, socket: std::net::TcpStream, count_max: usize) {
        let mut socket = TcpStream::from_std(socket);
        self.next_ticket += 1;
        if self.poller.get_ref().registry().register(&mut socket, Token(self.next_ticket), Interest::READABLE).is_ok() {
            self.sockets.insert(self.next_ticket, socket);
        }
        while self.sockets.len() > count_max {
            self.sockets.pop_first();
        }
    }

    /// Waits for news from some sockets, and lets out those whose request is ready. It is safe to cancel.
    pub async fn arrivals(&mut self) -> io::Result<Vec<Arrival>> {
        let mut ready = self.poller.readable_mut().await?;
        match ready.get_inner_mut().poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(Vec::new()),
            polled => polled?,
        }
        if self.events.iter().count() < EVENTS_MAX {
            ready.clear_ready();
        }
        let mut arrivals = Vec::new();
        for event in &self.events {
            let Token(ticket) = event.token();
            let Some(socket) = self.sockets.get(&ticket) else { continue };
            let peeked = try_peek(socket, head::frame_small);
            if peeked.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) && !event.is_read_closed() {
                continue;
            }
            if let (Some(mut socket), Ok(framing)) = (self.sockets.remove(&ticket), peeked)
                && self.poller.get_ref().registry().deregister(&mut socket).is_ok()
            {
                arrivals.push(Arrival { socket: socket.into(), framing });
            }
        }
        Ok(arrivals)
    }
}
