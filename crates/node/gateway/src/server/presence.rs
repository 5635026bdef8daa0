//! Whether the client of a request is still there.
//!
//! One that has given up on a paused gateway, or on a network that was cut, has moved on, and its request must not act.
//! But closing a socket looks just like closing its sending half, after which a client may well wait for the answer. They differ
//! only in that a closed socket answers data with a reset. So the answer's first byte, which is always the same, is sent ahead.
//!
//! That takes time, and surprises a client that reads only once. So it is spared those that have only just connected.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};

use super::head::Manners;
use super::lazy::Socket;
use super::socket::try_peek;
use crate::lender::{BACKLOG_TIME, STALL, TICK};

/// A reset is awaited for this many pauses. One long pause could be over before the task that speaks TLS has had a turn.
const LOOKS: usize = 10;
const LOOK_PAUSE: Duration = Duration::from_millis(10);
/// The time between two looks at the client of a request that is held.
const WATCH_PAUSE: Duration = Duration::from_millis(100);
const NEWCOMERS_MAX: usize = 256;

/// The connections that were made last, and when.
#[derive(Default)]
pub(super) struct Newcomers(Mutex<VecDeque<(RawFd, Instant)>>);

/// Accepts connections, and knows whether they may have waited for that.
pub(super) struct Door {
    listener: TcpListener,
    looked_at: Instant,
    backlog_until: Instant,
}

impl Door {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, looked_at: Instant::now(), backlog_until: Instant::now() }
    }

    pub async fn accept(&mut self, newcomers: &Newcomers) -> io::Result<TcpStream> {
        loop {
            let (accepted, now) = (timeout(TICK, self.listener.accept()).await, Instant::now());
            if now - std::mem::replace(&mut self.looked_at, now) >= STALL {
                self.backlog_until = now + BACKLOG_TIME;
            }
            let Ok(accepted) = accepted else { continue };
            let ((socket, _), mut newcomers) = (accepted?, newcomers.0.lock());
            if now >= self.backlog_until {
                newcomers.truncate(NEWCOMERS_MAX - 1);
                newcomers.push_front((socket.as_raw_fd(), now));
            }
            return Ok(socket);
        }
    }
}

impl Newcomers {
    fn contains(&self, socket: &Socket) -> bool {
        self.0.lock().iter().any(|&(descriptor, at)| descriptor == socket.as_fd().as_raw_fd() && at.elapsed() < STALL)
    }
}

/// Fails if the client has hung up, and may have moved on. If it takes the answer's first byte to find out, that is noted in `manners`.
pub(super) async fn ensure(socket: &Socket, newcomers: &Newcomers, manners: &mut Manners) -> io::Result<()> {
    if !has_finished_sending(socket)? || newcomers.contains(socket) {
        return Ok(());
    }
    begin_answer(socket, manners)?;
    // Only the last request of a pipeline waits, or a long one would take minutes.
    let is_last = try_peek(socket, |bytes| Some(bytes.is_empty()))?;
    for _ in 0..if is_last { LOOKS } else { 0 } {
        has_finished_sending(socket)?;
        Box::pin(sleep(LOOK_PAUSE)).await;
    }
    has_finished_sending(socket).map(drop)
}

/// Does the `work` of a request, and gives that up if the client hangs up meanwhile.
pub(super) async fn during<T>(
    mut work: impl Future<Output = T> + Unpin,
    socket: &Socket,
    manners: &mut Manners,
) -> io::Result<T> {
    let (began, mut pause) = (Instant::now(), WATCH_PAUSE);
    loop {
        if let Ok(done) = timeout(pause, &mut work).await {
            return Ok(done);
        }
        if has_finished_sending(socket)? && began.elapsed() >= STALL {
            begin_answer(socket, manners)?;
            pause = LOOK_PAUSE;
        }
    }
}

fn begin_answer(socket: &Socket, manners: &mut Manners) -> io::Result<()> {
    manners.is_answer_begun = manners.is_answer_begun
        || match rustix::io::write(socket, b"H") {
            Err(rustix::io::Errno::WOULDBLOCK) => false,
            written => written? == 1,
        };
    Ok(())
}

/// Fails if the connection has been reset.
fn has_finished_sending(socket: &Socket) -> io::Result<bool> {
    let mut sockets = [PollFd::new(socket, PollFlags::RDHUP)];
    rustix::io::retry_on_intr(|| poll(&mut sockets, Some(&Timespec::default())))?;
    match sockets[0].revents() {
        events if events.intersects(PollFlags::ERR | PollFlags::HUP) => Err(ErrorKind::ConnectionReset.into()),
        events => Ok(events.contains(PollFlags::RDHUP)),
    }
}
