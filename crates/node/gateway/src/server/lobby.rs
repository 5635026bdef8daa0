//! Where connections wait until a request is ready, at a few dozen bytes each.
//!
//! A task and a registration with the runtime would cost a kilobyte. So these sockets are watched by a poller of their
//! own, which the runtime sees as one descriptor.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use roundhouse_keys::Tokens;
use tokio::io::unix::AsyncFd;

use super::head::{self, Framing, Malformed};
use super::socket::try_peek;
use crate::guard::trust_after;
use crate::places::{Seniority, Trust};

const EVENTS_MAX: usize = 64;

/// A connection that has sent a head and, if its body is small, that too. All of it is still in the kernel.
pub(super) struct Arrival {
    pub socket: std::net::TcpStream,
    pub trust: Trust,
    pub framing: Result<Framing, Malformed>,
}

pub(super) struct Lobby {
    poller: AsyncFd<Poll>,
    events: Events,
    sockets: Seniority<(TcpStream, Trust)>,
    tokens: Option<Arc<Tokens>>,
}

impl Lobby {
    pub fn new(tokens: Option<Arc<Tokens>>) -> io::Result<Self> {
        #[expect(deprecated, reason = "its successor is `unsafe` for fear of a changing descriptor; this one stays")]
        let poller = AsyncFd::with_interest(Poll::new()?, tokio::io::Interest::READABLE)?;
        Ok(Self { poller, events: Events::with_capacity(EVENTS_MAX), sockets: Seniority::new(), tokens })
    }

    /// Takes in a non-blocking socket, and closes those that have waited longest if there are more than `count_max`.
    pub fn admit(&mut self, socket: std::net::TcpStream, trust: Trust, count_max: usize) {
        let ticket = self.sockets.insert(trust, (TcpStream::from_std(socket), trust));
        if let Some((socket, _)) = self.sockets.get_mut(ticket)
            && self.poller.get_ref().registry().register(socket, Token(ticket), Interest::READABLE).is_err()
        {
            self.sockets.remove(ticket);
        }
        while self.sockets.displace(count_max).is_some() {}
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
            let Some((socket, trust)) = self.sockets.get_mut(ticket) else { continue };
            let peeked = try_peek(socket, |bytes| {
                Some((head::frame_small(bytes)?, trust_after(*trust, self.tokens.as_deref(), bytes)))
            });
            if peeked.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) && !event.is_read_closed() {
                continue;
            }
            if let (Some((mut socket, _)), Ok((framing, trust))) = (self.sockets.remove(ticket), peeked)
                && self.poller.get_ref().registry().deregister(&mut socket).is_ok()
            {
                arrivals.push(Arrival { socket: socket.into(), trust, framing });
            }
        }
        Ok(arrivals)
    }
}
