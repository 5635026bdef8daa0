//! Reads the committed log from whichever log node answers.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use roundhouse_model::{LaneSet, MeasureId, NodeId};
use roundhouse_protocol::{FeedItem, Follow, LogIndex};
use tokio::time::{Instant, sleep, timeout};

use crate::site::Site;

/// After this much silence the next log node is asked as well. A paused node looks just like a quiet log.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const STAND_IN_FOR: Duration = Duration::from_secs(3);
const REFUSAL_PAUSE: Duration = Duration::from_millis(50);

pub(super) struct Follower<'a> {
    site: &'a Site,
    call: Follow,
    /// A log node that answered when this relay's own did not, and until when it is asked first.
    stand_in: Option<(NodeId, Instant)>,
}

impl<'a> Follower<'a> {
    pub(super) fn new(site: &'a Site, measure: MeasureId, lanes: LaneSet, after: LogIndex) -> Self {
        Self { site, call: Follow { measure, lanes, after }, stand_in: None }
    }

    /// The next stretch of the log. If that has been cut this waits for ever, and the supervisor starts a new relay.
    pub(super) async fn next(&mut self) -> Vec<FeedItem> {
        let (site, call) = (self.site, &self.call);
        let ask = |node: NodeId, pause: Duration| async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (node, site.host.call(node, call, CALL_TIMEOUT).await)
        };
        let (mut asked, mut calls) = (Vec::new(), FuturesUnordered::new());
        let (node, feed) = loop {
            if let Some(node) = self.preferences().find(|node| !asked.contains(node)) {
                asked.push(node);
                calls.push(ask(node, Duration::ZERO));
            }
            match timeout(HEDGE_AFTER, calls.next()).await {
                Ok(Some((node, Ok(Ok(feed))))) if feed.through > call.after => break (node, feed),
                Ok(Some((node, Ok(Ok(_nothing_yet))))) => calls.push(ask(node, Duration::from_millis(1))),
                Ok(Some((node, _refused))) if site.log.log_nodes().contains(&node) => {
                    calls.push(ask(node, REFUSAL_PAUSE))
                }
                _ => {}
            }
        };
        drop(calls);
        if node != asked[0] {
            self.stand_in = Some((node, Instant::now() + STAND_IN_FOR));
        }
        self.call.after = feed.through;
        feed.items
    }

    /// The log nodes, in the order to ask them.
    ///
    /// Relays spread over the followers, and spare the leader, which has every write to take and to send on. Staying with
    /// whoever answered first would gather them all there, because a leader is the first to know that an entry is committed.
    fn preferences(&self) -> impl Iterator<Item = NodeId> {
        let leader = self.site.log.leader();
        let (mut followers, leader): (Vec<_>, Vec<_>) =
            self.site.log.log_nodes().into_iter().partition(|&node| Some(node) != leader);
        let own_place = self.site.host.id().index() % followers.len().max(1);
        followers.rotate_left(own_place);
        let stand_in = self.stand_in.filter(|&(_, until)| Instant::now() < until).map(|(node, _)| node);
        stand_in.into_iter().chain(followers).chain(leader)
    }
}
