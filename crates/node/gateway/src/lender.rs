//! Tickets for the requests that show none.
//!
//! A plain request does not say when it was sent, and its client's hanging up may never be heard. But a gateway can tell that it
//! has itself stood still, and that what it reads next may have waited all that time. It lends such requests the ticket that it had
//! before, so the log refuses just those that would undo something done meanwhile. They get 503, and a client that is still there repeats them.
//!
//! What counts is when a request began to arrive, and not when its turn came.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_protocol::{Refusal, Ticket, VoidTicket};
use tokio::time::{Instant, sleep};

use crate::error::Error;

/// How often a gateway looks whether it has stood still.
pub(crate) const TICK: Duration = Duration::from_millis(250);
/// A client may have moved on after this long. It is less than the leader waits for a silent gateway before it answers a
/// creation or a drop, so no graph is replaced within a shorter pause.
pub(crate) const STALL: Duration = Duration::from_millis(750);
/// How long it takes at most to notice the requests that have piled up.
pub(crate) const BACKLOG_TIME: Duration = Duration::from_secs(1);
/// A request that has waited out more tickets than this is lent one that is void.
const TICKETS_KEPT: usize = 64;

tokio::task_local! {
    /// When the server first saw the request that is being routed. Without a server, a request is routed at once.
    pub(crate) static ARRIVAL: Instant;
}

fn arrival() -> Instant {
    ARRIVAL.try_get().unwrap_or_else(|_| Instant::now())
}

/// Keeps the tickets that the leader tells of, and notices pauses.
pub(crate) struct Lender(Mutex<Tickets>);

struct Tickets {
    /// Each with when it was first heard of, the newest first.
    heard: VecDeque<(u64, Instant)>,
    looked_at: Instant,
    /// The newest before the last pause, and until when requests may be from that pause.
    before_pause: Option<(u64, Instant)>,
}

/// A ticket for one request.
struct Loan {
    ticket: u64,
    /// Until when the request is surely so fresh that it may have a newer one.
    fresh_until: Instant,
}

impl Lender {
    pub fn start() -> Arc<Self> {
        let lender = Arc::new(Self(Mutex::new(Tickets {
            heard: VecDeque::new(),
            looked_at: Instant::now(),
            before_pause: None,
        })));
        let ticking = lender.clone();
        tokio::spawn(async move {
            loop {
                sleep(TICK).await;
                ticking.0.lock().look();
            }
        });
        lender
    }

    /// Takes the leader's news.
    pub fn learn(&self, ticket: u64) {
        let mut tickets = self.0.lock();
        let now = tickets.look();
        if tickets.heard.front().is_none_or(|&(newest, _)| newest != ticket) {
            tickets.heard.truncate(TICKETS_KEPT - 1);
            tickets.heard.push_front((ticket, now));
        }
    }

    /// The ticket from before a pause, if the request that is being routed may have waited that out.
    pub fn before_pause(&self) -> Option<u64> {
        let mut tickets = self.0.lock();
        // A lane's look would hide that the node's own loop stands still.
        let is_in_lane = roundhouse_environment::is_away_from_home();
        let has_waited = is_in_lane && arrival().min(tickets.looked_at).elapsed() >= STALL;
        if !is_in_lane {
            tickets.look();
        }
        let noted = tickets.before_pause.filter(|&(_, until)| arrival() < until).map(|(ticket, _)| ticket);
        noted.into_iter().chain(has_waited.then(|| tickets.at(arrival()))).min()
    }

    /// Has `ask` put a change of the catalogue to the log, with the ticket that its client has `shown`, or else with a lent one.
    pub async fn with_ticket<T, F>(&self, shown: Option<Ticket>, ask: impl Fn(u64) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<Result<T, VoidTicket>, Error>>,
    {
        let shown = shown.map(|ticket| if let Ticket::Held(ticket) = ticket { ticket } else { 0 });
        let mut loan = self.lend();
        loop {
            match ask(shown.unwrap_or(loan.ticket)).await? {
                Ok(answer) => return Ok(answer),
                Err(VoidTicket(ticket)) if shown.is_some() => return Err(Refusal::Void { ticket }.into()),
                Err(VoidTicket(ticket)) => loan.exchange(ticket)?,
            }
        }
    }

    /// Fails unless `shown` is the newest ticket that has been heard of.
    pub fn check_newest(&self, shown: Ticket) -> Result<(), Error> {
        let ticket = self.0.lock().at(Instant::now());
        if shown == Ticket::Held(ticket) { Ok(()) } else { Err(Refusal::Void { ticket }.into()) }
    }

    /// A ticket for the request that is being routed.
    fn lend(&self) -> Loan {
        let arrival = arrival();
        let at_arrival = self.0.lock().at(arrival);
        match self.before_pause() {
            None => Loan { ticket: at_arrival, fresh_until: arrival + STALL },
            Some(ticket) => Loan { ticket: ticket.min(at_arrival), fresh_until: arrival },
        }
    }
}

impl Tickets {
    /// The newest that had been heard of by `then`.
    fn at(&self, then: Instant) -> u64 {
        self.heard.iter().find(|&&(_, at)| at <= then).map_or(0, |&(ticket, _)| ticket)
    }

    /// Notices a pause, and returns the time. Every use begins with this, since after a pause any task may be the first to run.
    fn look(&mut self) -> Instant {
        let now = Instant::now();
        let last = std::mem::replace(&mut self.looked_at, now);
        if now - last >= STALL {
            // What piled up in the pause before may not all have been noticed yet.
            let earlier = self.before_pause.filter(|&(_, until)| last < until);
            self.before_pause = earlier.or(self.heard.front().copied()).map(|(ticket, _)| (ticket, now + BACKLOG_TIME));
        }
        now
    }
}

impl Loan {
    /// Exchanges a void ticket for `ticket`, unless the client may have moved on.
    fn exchange(&mut self, ticket: u64) -> Result<(), Error> {
        self.ticket = ticket;
        if Instant::now() < self.fresh_until { Ok(()) } else { Err(outdated()) }
    }
}

/// The answer to a request whose lent ticket is void.
pub(crate) fn outdated() -> Error {
    Error::unavailable(
        "this gateway was out of touch with the quorum, and the request may be out of date: send it again",
    )
}
