//! Tickets for the requests that show none.
//!
//! A plain request does not say when it was sent, and its client's hanging up may never be heard. But a gateway can tell that it
//! has itself stood still, and that what it reads next may have waited all that time. It lends such requests the ticket that it had
//! before, so the log refuses just those that would undo something done meanwhile. They get 503, and a client that is still there repeats them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::error::Error;

const TICK: Duration = Duration::from_millis(250);
/// A client may have moved on after this long. It is less than the leader waits for a silent gateway before it answers a
/// creation or a drop, so no graph is replaced within a shorter pause.
const STALL: Duration = Duration::from_millis(750);
/// How long it takes at most to read the requests that have piled up.
const BACKLOG_TIME: Duration = Duration::from_secs(1);

/// Keeps the tickets that the leader tells of, and notices pauses.
pub(crate) struct Lender(Mutex<Tickets>);

struct Tickets {
    newest: Option<u64>,
    looked_at: Instant,
    /// The newest before the last pause, and until when requests may be from that pause.
    before_pause: Option<(u64, Instant)>,
}

/// A ticket for one request.
pub(crate) struct Loan {
    pub ticket: Option<u64>,
    /// Until when the request is surely so fresh that it may have a newer one.
    fresh_until: Instant,
}

impl Lender {
    pub fn start() -> Arc<Self> {
        let lender =
            Arc::new(Self(Mutex::new(Tickets { newest: None, looked_at: Instant::now(), before_pause: None })));
        let ticking = lender.clone();
        tokio::spawn(async move {
            loop {
                sleep(TICK).await;
                ticking.0.lock().before_pause();
            }
        });
        lender
    }

    /// Takes the leader's news.
    pub fn learn(&self, ticket: u64) {
        let mut tickets = self.0.lock();
        tickets.before_pause();
        tickets.newest = Some(ticket);
    }

    /// The ticket from before a pause, if a request that is in hand now may have waited that out.
    pub fn before_pause(&self) -> Option<u64> {
        self.0.lock().before_pause()
    }

    /// A ticket for a request that has just been read.
    pub fn lend(&self) -> Loan {
        let (mut tickets, now) = (self.0.lock(), Instant::now());
        match tickets.before_pause() {
            None => Loan { ticket: tickets.newest, fresh_until: now + STALL },
            ticket => Loan { ticket, fresh_until: now },
        }
    }
}

impl Tickets {
    /// Every use begins with this, since after a pause any task may be the first to run.
    fn before_pause(&mut self) -> Option<u64> {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.looked_at, now) >= STALL {
            self.before_pause = self.newest.map(|ticket| (ticket, now + BACKLOG_TIME));
        }
        self.before_pause.filter(|&(_, until)| now < until).map(|(ticket, _)| ticket)
    }
}

impl Loan {
    /// Exchanges a void ticket for `ticket`, unless the client may have moved on.
    pub fn exchange(&mut self, ticket: u64) -> Result<(), Error> {
        self.ticket = Some(ticket);
        if Instant::now() < self.fresh_until { Ok(()) } else { Err(outdated()) }
    }
}

/// The answer to a request whose lent ticket is void.
pub(crate) fn outdated() -> Error {
    Error::unavailable(
        "this gateway was out of touch with the quorum, and the request may be out of date: send it again",
    )
}
