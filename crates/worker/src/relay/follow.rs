//! Reads the committed log from whichever log node answers.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roundhouse_model::{LaneSet, MeasureId};
use roundhouse_protocol::{FeedItem, Follow, LogIndex};
use tokio::time::{sleep, timeout};

use crate::site::Site;

/// After this much silence the next log node is asked as well. A paused node looks just like a quiet log.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const REFUSAL_PAUSE: Duration = Duration::from_millis(50);

pub(super) struct Follower<'a> {
    site: &'a Site,
    call: Follow,
    /// Picks the log node that is asked first. Relays start from different ones, to share the load.
    favourite: usize,
}

impl<'a> Follower<'a> {
    pub(super) fn new(site: &'a Site, measure: MeasureId, lanes: LaneSet, after: LogIndex) -> Self {
        Self { site, call: Follow { measure, lanes, after }, favourite: site.host.id().index() }
    }

    /// The next stretch of the log. If that has been cut this waits for ever, and the supervisor starts a new relay.
    pub(super) async fn next(&mut self) -> Vec<FeedItem> {
        let (site, call) = (self.site, &self.call);
        let ask = |turn: usize, pause: Duration| async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let nodes = site.log.log_nodes();
            (turn, site.host.call(nodes[turn % nodes.len()], call, CALL_TIMEOUT).await)
        };
        let mut unasked = self.favourite..self.favourite + site.log.log_nodes().len();
        let mut asked: FuturesUnordered<_> = unasked.next().map(|turn| ask(turn, Duration::ZERO)).into_iter().collect();
        let (turn, feed) = loop {
            let patience = if unasked.is_empty() { CALL_TIMEOUT } else { HEDGE_AFTER };
            match timeout(patience, asked.next()).await {
                Ok(Some((turn, Ok(Ok(feed))))) if feed.through > call.after => break (turn, feed),
                Ok(Some((turn, Ok(Ok(_nothing_yet))))) => asked.push(ask(turn, Duration::from_millis(1))),
                Ok(Some((turn, _refused))) => asked.push(ask(turn, REFUSAL_PAUSE)),
                Ok(None) | Err(_) => {}
            }
            asked.extend(unasked.next().map(|turn| ask(turn, Duration::ZERO)));
        };
        drop(asked);
        (self.favourite, self.call.after) = (turn % site.log.log_nodes().len(), feed.through);
        feed.items
    }
}
