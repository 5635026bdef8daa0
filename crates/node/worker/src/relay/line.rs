//! A relay's calls to one log node.
//!
//! With one call at a time, a relay far from the log would get one feed for each round trip, and a close that came just
//! after a feed would wait a whole one. So it keeps as many calls waiting at the log as its round trip takes feeds.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use roundhouse_environment::Host;
use roundhouse_model::{NodeId, mix};
use roundhouse_protocol::{Feed, Follow};
use tokio::time::{Instant, sleep};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const REFUSAL_PAUSE: Duration = Duration::from_millis(50);
/// The part of a round trip that one call covers.
const ROUND_TRIP_PER_CALL: Duration = Duration::from_millis(30);
/// The most calls that wait at once. Their answers are in the network's buffers until the relay gets to them.
const CALLS_MAX: usize = 8;

pub(super) struct Line<'a> {
    host: &'a Host,
    pub(super) node: NodeId,
    /// It is about the last entry that this line has handed over.
    call: Follow,
    /// Each ends in a feed and the time that it took, unless it fails.
    calls: FuturesUnordered<BoxFuture<'a, Option<(Feed, Duration)>>>,
    /// It falls at once and rises slowly, as a node that is busy for a moment is no reason for more calls.
    round_trip: Duration,
    /// Whether its last call brought no feed, not even an empty one.
    pub(super) has_failed: bool,
}

impl<'a> Line<'a> {
    /// A line to `node`. `call` must name a pipe that has not been used.
    pub(super) fn new(host: &'a Host, node: NodeId, call: Follow) -> Self {
        Self { host, node, call, calls: FuturesUnordered::new(), round_trip: Duration::ZERO, has_failed: false }
    }

    /// The next feed, or `None` if an answer came that brings the relay no further. It is safe to cancel.
    pub(super) async fn next(&mut self) -> Option<Feed> {
        let wanted_count = 1 + self.round_trip.div_duration_f32(ROUND_TRIP_PER_CALL) as usize;
        while self.calls.len() < wanted_count.min(CALLS_MAX) {
            self.ask(Duration::ZERO);
        }
        let answer = self.calls.next().await.flatten();
        self.has_failed = answer.is_none();
        match answer {
            Some((feed, took)) if feed.after == self.call.after => {
                let round_trip = took.saturating_sub(Duration::from_millis(feed.held_ms.into()));
                self.round_trip = round_trip.min(self.round_trip + ROUND_TRIP_PER_CALL);
                self.call.after = feed.through;
                (feed.through > feed.after).then_some(feed)
            }
            // An answer was lost or overtaken, so the pipe is further on than this line.
            Some(_) => self.start_over(Duration::ZERO),
            None => self.start_over(REFUSAL_PAUSE),
        }
    }

    fn start_over(&mut self, pause: Duration) -> Option<Feed> {
        self.calls.clear();
        (self.call.pipe, self.round_trip) = (self.call.pipe.map(mix), Duration::ZERO);
        self.ask(pause);
        None
    }

    fn ask(&mut self, pause: Duration) {
        let (host, node, call) = (self.host, self.node, self.call.clone());
        let asking = async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let began = Instant::now();
            let feed = host.call(node, &call, CALL_TIMEOUT).await.ok()?.ok()?;
            Some((feed, began.elapsed()))
        };
        self.calls.push(asking.boxed());
    }
}
