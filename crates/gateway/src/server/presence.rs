//! Whether the client of a request is still there.
//!
//! One that has given up on a paused gateway, or on a network that was cut, has moved on, and its request must not act.
//! But closing a socket looks just like closing its sending half, after which a client may well wait for the answer. They differ
//! only in that a closed socket answers data with a reset. So the answer's first byte, which is always the same, is sent ahead.

use std::io::{self, ErrorKind};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::head::Manners;
use super::socket::try_peek;

/// A reset is awaited for this many pauses. One long pause could be over before the task that speaks TLS has had a turn.
const LOOKS: usize = 10;
const LOOK_PAUSE: Duration = Duration::from_millis(10);

/// Fails if the client has hung up. If it takes the answer's first byte to find out, that is noted in `manners`.
pub(super) async fn ensure(socket: &TcpStream, manners: &mut Manners) -> io::Result<()> {
    if !has_finished_sending(socket)? {
        return Ok(());
    }
    manners.is_answer_begun = match rustix::io::write(socket, b"H") {
        Err(rustix::io::Errno::WOULDBLOCK) => false,
        written => written? == 1,
    };
    // Only the last request of a pipeline waits, or a long one would take minutes.
    let is_last = try_peek(socket, |bytes| Some(bytes.is_empty()))?;
    for _ in 0..if is_last { LOOKS } else { 0 } {
        has_finished_sending(socket)?;
        Box::pin(sleep(LOOK_PAUSE)).await;
    }
    has_finished_sending(socket).map(drop)
}

/// Fails if the connection has been reset.
fn has_finished_sending(socket: &TcpStream) -> io::Result<bool> {
    let mut sockets = [PollFd::new(socket, PollFlags::RDHUP)];
    rustix::io::retry_on_intr(|| poll(&mut sockets, Some(&Timespec::default())))?;
    match sockets[0].revents() {
        events if events.intersects(PollFlags::ERR | PollFlags::HUP) => Err(ErrorKind::ConnectionReset.into()),
        events => Ok(events.contains(PollFlags::RDHUP)),
    }
}
