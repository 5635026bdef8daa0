//! Reads the committed log from whichever log node answers.

use std::mem::replace;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use roundhouse_environment::Host;
use roundhouse_model::{LaneSet, LayoutId, NodeId};
use roundhouse_protocol::{Feed, Follow, LogClient, LogIndex, WhoLeads};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::line::Line;
use crate::shared::Shared;

/// After this much silence the next log node is asked as well. A paused node looks just like a quiet log.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// The same for a new relay. A job may be waiting for it, because the very node that it would ask first has failed.
const FIRST_HEDGE_AFTER: Duration = Duration::from_millis(40);
/// How often a relay that reads from a stand-in asks whether its own log node is back, and how long it waits for the answer.
const RETURN_PAUSE: Duration = Duration::from_secs(3);
const RETURN_TIMEOUT: Duration = Duration::from_secs(1);

/// A log node that answered when a relay's own did not. It is asked first until that one does.
///
/// To try that one with a call for the log would hold results up for [`HEDGE_AFTER`] each time.
struct StandIn {
    node: NodeId,
    awaiting_return: JoinHandle<()>,
}

impl StandIn {
    fn new(node: NodeId, host: Host, log: LogClient) -> Self {
        let awaiting_return = tokio::spawn(async move {
            loop {
                sleep(RETURN_PAUSE).await;
                let Some(own) = usual_order(host.id(), &log).next() else { return };
                if host.call(own, &WhoLeads, RETURN_TIMEOUT).await.is_ok_and(|leader| leader.is_some()) {
                    return;
                }
            }
        });
        Self { node, awaiting_return }
    }
}

impl Drop for StandIn {
    fn drop(&mut self) {
        self.awaiting_return.abort();
    }
}

pub(super) struct Follower<'a> {
    shared: &'a Shared,
    call: Follow,
    /// The line that brought the last feed.
    line: Option<Line<'a>>,
    stand_in: Option<StandIn>,
}

impl<'a> Follower<'a> {
    pub(super) fn new(shared: &'a Shared, measure: LayoutId, lanes: LaneSet, after: LogIndex) -> Self {
        Self { shared, call: Follow { measure, lanes, after, pipe: None }, line: None, stand_in: None }
    }

    /// The next stretch of the log. If that has been cut this waits for ever, and the supervisor starts a new relay.
    /// It is safe to cancel.
    pub(super) async fn next(&mut self) -> Feed {
        let first_choice = self.preferences().next();
        let mut patience = if self.line.is_some() { HEDGE_AFTER } else { FIRST_HEDGE_AFTER };
        let mut lines = Vec::from_iter(self.line.take().filter(|line| Some(line.node) == first_choice));
        let mut wants_another = lines.is_empty();
        let (line, feed) = loop {
            let unasked = self.preferences().find(|&node| lines.iter().all(|line| line.node != node));
            lines.extend(unasked.filter(|_| wants_another).map(|node| self.open_line(node)));
            wants_another = true;
            if lines.iter().all(|line| line.has_failed) {
                self.shared.degradation.doubt_log();
            }
            if lines.is_empty() {
                sleep(HEDGE_AFTER).await;
                continue;
            }
            let first_answer =
                select_all(lines.iter_mut().map(|line| line.next().boxed())).map(|(feed, at, _)| (feed, at));
            if let Ok((Some(feed), at)) = timeout(replace(&mut patience, HEDGE_AFTER), first_answer).await {
                break (lines.swap_remove(at), feed);
            }
            let log_nodes = self.shared.log.log_nodes();
            lines.retain(|line| log_nodes.contains(&line.node));
        };
        if Some(line.node) != first_choice {
            self.stand_in = Some(StandIn::new(line.node, self.shared.host.clone(), self.shared.log.clone()));
        }
        (self.call.after, self.line) = (feed.through, Some(line));
        feed
    }

    fn open_line(&self, node: NodeId) -> Line<'a> {
        Line::new(&self.shared.host, node, Follow { pipe: Some(self.shared.host.fresh_number()), ..self.call.clone() })
    }

    /// The log nodes, in the order to ask them.
    fn preferences(&self) -> impl Iterator<Item = NodeId> {
        let stand_in = self.stand_in.as_ref().filter(|it| !it.awaiting_return.is_finished()).map(|it| it.node);
        let listed = stand_in.filter(|node| self.shared.log.log_nodes().contains(node));
        listed.into_iter().chain(usual_order(self.shared.host.id(), &self.shared.log))
    }
}

/// The log nodes, in the order in which a relay on the node `here` asks them while all are up.
///
/// A relay's own node needs no network.
/// Other relays spread over the followers, and spare the leader, which has every write to take and to send on. Staying with
/// whoever answered first would gather them all there, because a leader is the first to know that an entry is committed.
fn usual_order(here: NodeId, log: &LogClient) -> impl Iterator<Item = NodeId> + use<> {
    let (nodes, leader) = (log.log_nodes(), log.leader());
    let own = nodes.contains(&here).then_some(here);
    let (mut followers, leader): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|&node| Some(node) != leader);
    let own_place = here.index() % followers.len().max(1);
    followers.rotate_left(own_place);
    own.into_iter().chain(followers).chain(leader)
}
