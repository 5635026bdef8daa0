//! When to campaign.
//!
//! openraft's own timer has one fixed timeout. One that replaces a dead leader in 0.7 s would elect no one on disks
//! that take half a second to sync, because each campaign is overtaken by the next. This one doubles with every term
//! that passes without a leader. Every campaign starts with a trial, so a node that cannot win disturbs no one.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use roundhouse_model::Coin;
use tokio::time::{Instant, sleep, timeout_at};

use crate::copy::LocalCopy;
use crate::messages::Ping;
use crate::node::Node;
use crate::raft::apply::Raft;
use crate::timing::{ABSTENTION, CALL_TIMEOUT, CAMPAIGN_PAUSE, DEFERENCE, LOYALTY, PATIENCE, RELUCTANCE};

const DOUBLINGS_MAX: u64 = 3;
/// For a moment after a leader has been [given up](crate::loyalty), the pauses before campaigns are this many times shorter.
const HASTE: u32 = 4;
/// No election takes this long while a majority is in touch.
const OUTAGE: Duration = Duration::from_secs(2);

/// Campaigns whenever no leader has been heard for too long, until openraft stops.
pub(crate) async fn campaign_when_due(node: &Node, copy: &LocalCopy, raft: &Raft) {
    let coin = Coin::new(node.host.incarnation());
    let mut term = copy.vote().leader_id;
    let (mut term_began_at, mut last_led_term) = (None, term.term);
    let is_alone = copy.outline(|outline| outline.members().voter_ids().eq([node.host.id().0]));
    let is_standby = node.settings.listing.standbys.contains(&node.host.id());
    let deference = if is_standby { DEFERENCE } else { Duration::ZERO };
    for round in 0.. {
        let pause = draw(coin, 2 * round, CAMPAIGN_PAUSE) + deference;
        if round > 0 || !is_alone {
            let is_hasty = node.contacts.lock().loyalty.ended_at.is_some_and(|at| at.elapsed() < LOYALTY);
            sleep(if is_hasty { pause / HASTE } else { pause }).await;
        }
        loop {
            let vote = copy.vote();
            if vote.leader_id != term || raft.is_leader() {
                (term, term_began_at) = (vote.leader_id, Some(Instant::now()));
            }
            if vote.committed {
                last_led_term = term.term;
            }
            let doublings = (term.term - last_led_term).saturating_sub(1).min(DOUBLINGS_MAX);
            let patience = draw(coin, 2 * round + 1, PATIENCE) * (1 << doublings) + deference;
            let (heard_at, voted_at, gave_way_at, given_up_at) = {
                let contacts = node.contacts.lock();
                (contacts.leader_heard_at(), contacts.voted_at, contacts.gave_way_at, contacts.loyalty.ended_at)
            };
            // A term with a leader is timed from its last word, as its start may have been noticed late.
            let is_following = vote.committed && term.node_id != node.host.id().0;
            let waiting_since = heard_at.max(voted_at).max(term_began_at.filter(|_| !is_following));
            // One that gave way lets the others go first, or two that are cut off could elect each other for ever.
            let is_reluctant = gave_way_at.is_some_and(|at| at.elapsed() < RELUCTANCE);
            let patience = if is_reluctant { patience + ABSTENTION } else { patience };
            let hastened = given_up_at.filter(|_| is_following && !is_reluctant).map(|at| at + pause / HASTE);
            match hastened.or(waiting_since.map(|since| since + patience)) {
                Some(due) if due > Instant::now() => drop(timeout_at(due, node.loyalty_ended.notified()).await),
                _ => break,
            }
        }
        if is_standby && !has_deferred(node).await {
            continue;
        }
        if raft.trigger().elect(true).await.is_err() {
            return;
        }
    }
}

/// Whether a standby has let the log nodes go first. After an outage all timers are due, so that counts from when they answer again.
async fn has_deferred(node: &Node) -> bool {
    let is_outage = || node.contacts.lock().leader_heard_at().is_some_and(|at| at.elapsed() >= OUTAGE);
    if !is_outage() {
        return true;
    }
    let others = Vec::from_iter(node.status.borrow().voters.iter().copied().filter(|&it| it != node.host.id()));
    let answers = join_all(others.iter().map(|&voter| node.host.call(voter, &Ping, CALL_TIMEOUT))).await;
    sleep(2 * DEFERENCE).await;
    is_outage() && (others.is_empty() || answers.contains(&Ok(true)))
}

fn draw(coin: Coin, item: u64, range: Range<Duration>) -> Duration {
    range.start + Duration::from_millis(coin.below(item, (range.end - range.start).as_millis() as u64))
}
