//! Handing the lead to the voter from which commits are fastest.
//!
//! A leader cannot judge itself. One that runs a tenth of the time gets prompt answers whenever it runs, and one whose answers are
//! late may be no worse off than the rest. So a leader with a doubt has all voters time their round trips to each other at
//! once, and hands over only if another does far better in several such surveys in a row. See journal/half-dead-leaders.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roundhouse_model::{Coin, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::copy::LocalCopy;
use crate::messages::{AskRoundTrips, Ping};
use crate::node::Node;
use crate::timing::{CALL_TIMEOUT, ROLL_CALL};
use crate::transfer::{self, FASTER_BY, SLOW_WRITE};
use crate::{Frailty, Status};

/// The pauses between looks are drawn from one to three times this. Even ones could fall in step with a quota's period.
const LOOK_PAUSE_MS: u64 = 100;
/// A timer that is this late raises a doubt.
const LATE: Duration = Duration::from_millis(25);
/// A survey has so many round trips on each link, this far apart. The slowest few are left out.
const TRIP_COUNT: u32 = 30;
const TRIP_PAUSE: Duration = Duration::from_millis(16);
const LEFT_OUT_COUNT: usize = 5;
/// A leader is slow if its majority often takes this long, and this many times as long as another voter's.
const SLOW_TRIP: Duration = Duration::from_millis(100);
const SLOWER_BY: u32 = 4;
/// No move gains less than this.
const FAR: Duration = Duration::from_millis(5);
/// How many surveys in a row must agree. More must if the last leader was slow too, as the work itself may then be the cause.
const SURVEY_COUNT: usize = 2;
const WARY_SURVEY_COUNT: usize = 8;
/// The pause after a survey that changed nothing. It is longer if the only doubt was the distance.
const DOUBT_PAUSE: Duration = Duration::from_secs(1);
const FAR_PAUSE: Duration = Duration::from_secs(10);
/// For this long, a node that was unfit to lead does not get the lead back just for being near.
const DISTRUST: Duration = Duration::from_secs(1_800);
/// For this long, one that was chosen keeps the lead although it seems far. Heavy writes fill the links of whoever leads.
const SETTLED: Duration = Duration::from_secs(900);

/// How long the round trips on one link took.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Trips {
    fastest: Duration,
    slow: Duration,
}

/// One voter's part of a survey.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Timings {
    trips: BTreeMap<NodeId, Trips>,
    /// Whether it could lead, and has a disk that keeps up.
    is_able: bool,
    was_unfit: bool,
    /// Whether its timers were late although it had the CPU. It then has too much work, and so would its successor.
    is_busy: bool,
}

/// Times round trips to the other `voters`.
pub(crate) async fn time_trips(node: Arc<Node>, AskRoundTrips(voters): AskRoundTrips) -> Option<Timings> {
    let (host, began_at, cpu_time) = (&node.host, Instant::now(), node.host.cpu_time());
    let trip = async |peer, turn| {
        sleep(TRIP_PAUSE * turn).await;
        let (sent_at, is_late) = (Instant::now(), began_at.elapsed() > TRIP_PAUSE * turn + LATE);
        let is_answered = host.call(peer, &Ping, ROLL_CALL).await == Ok(true);
        (if is_answered { sent_at.elapsed().min(ROLL_CALL) } else { ROLL_CALL }, is_late)
    };
    let link = async |peer| {
        let mut trips = join_all((0..TRIP_COUNT).map(|turn| trip(peer, turn))).await;
        trips.sort();
        (
            (peer, Trips { fastest: trips[0].0, slow: trips[trips.len() - 1 - LEFT_OUT_COUNT].0 }),
            trips.iter().any(|&(_, is_late)| is_late),
        )
    };
    let own_voters = node.status.borrow().voters.clone();
    let links = join_all(own_voters.into_iter().filter(|it| *it != host.id() && voters.contains(it)).map(link)).await;
    let has_had_cpu = 2 * host.cpu_time().saturating_sub(cpu_time) > began_at.elapsed();
    let disk = crate::serve::as_candidate(&node).and_then(|life| life.copy).map(|copy| copy.write_times().slowest());
    let mut contacts = node.contacts.lock();
    contacts.surveyed_at = Some(Instant::now());
    Some(Timings {
        is_busy: has_had_cpu && links.iter().any(|&(_, is_late)| is_late),
        trips: links.into_iter().map(|(link, _)| link).collect(),
        is_able: disk.is_some_and(|slowest| slowest < SLOW_WRITE / FASTER_BY),
        was_unfit: contacts.gave_way_at.max(contacts.handed_over_at).is_some_and(|at| at.elapsed() < DISTRUST),
    })
}

/// Notes that this node is given the lead. If that follows a survey, it has been found the nearest.
pub(crate) fn note_handover(node: &Node) {
    let mut contacts = node.contacts.lock();
    contacts.chosen_at = contacts.surveyed_at.filter(|at| at.elapsed() < 2 * CALL_TIMEOUT);
}

/// Hands the lead over whenever another voter would commit far faster.
pub(crate) async fn lead_from_the_best(node: &Node, copy: &LocalCopy) -> ! {
    let (coin, mut status) = (Coin::new(node.host.incarnation()), node.status.subscribe());
    let (mut turn, mut surveyed_at) = (0, None::<Instant>);
    loop {
        let _never_closed = status.wait_for(|status| status.is_leading && status.voters.len() > 2).await.is_ok();
        let (pause, asleep_at) =
            (Duration::from_millis(LOOK_PAUSE_MS + coin.below(turn, 2 * LOOK_PAUSE_MS)), Instant::now());
        turn += 1;
        sleep(pause).await;
        let due_after = pause_between_surveys(node, asleep_at.elapsed() > pause + LATE);
        if due_after.is_some_and(|pause| surveyed_at.is_none_or(|at| at.elapsed() >= pause)) {
            if let Some((successor, frailty)) = agreed_successor(node).await {
                tracing::warn!(%successor, ?frailty, "another log node commits faster, so this one hands over the lead");
                transfer::hand_over(node, copy, successor, frailty).await;
            }
            surveyed_at = Some(Instant::now());
        }
    }
}

/// How often to survey, if the leader's own timer or its heartbeats give it a reason to.
fn pause_between_surveys(node: &Node, is_late: bool) -> Option<Duration> {
    let (voters, contacts) = (node.status.borrow().voters.clone(), node.contacts.lock());
    let steady = Vec::from_iter(voters.iter().filter_map(|&voter| contacts.steady_trip(voter)));
    if is_late || steady.len() < voters.len() / 2 {
        return Some(DOUBT_PAUSE);
    }
    (steady.iter().filter(|&&trip| trip < 2 * FAR).count() < voters.len() / 2).then_some(FAR_PAUSE)
}

/// The voter that the last of several surveys names, if each names one. With it comes this node's fault, unless it is only far away.
async fn agreed_successor(node: &Node) -> Option<(NodeId, Option<Frailty>)> {
    let is_wary = transfer::predecessor(node).is_some_and(|(_, frailty)| frailty == Frailty::Slow);
    let mut verdicts = Vec::new();
    for _ in 0..if is_wary { WARY_SURVEY_COUNT } else { SURVEY_COUNT } {
        let status = Some(node.status.borrow().clone()).filter(|status| status.is_leading)?;
        let question = &AskRoundTrips(status.voters.clone());
        let ask = async |&voter: &NodeId| Some((voter, node.host.call(voter, question, 2 * CALL_TIMEOUT).await.ok()??));
        let heard = status.voters.iter().filter(|&&voter| node.contacts.lock().has_heard(voter));
        let survey = join_all(heard.map(ask)).await.into_iter().flatten().collect();
        verdicts.push(judge(node.host.id(), &status, &node.settings.listing.present, &survey)?);
    }
    let is_chosen = node.contacts.lock().chosen_at.is_some_and(|at| at.elapsed() < SETTLED);
    verdicts.pop().filter(|(_, frailty)| frailty.is_some() || !is_chosen)
}

/// The best voter that does far better in `survey` than the `leader`. One of the `log_nodes` comes before a standby.
fn judge(
    leader: NodeId,
    status: &Status,
    log_nodes: &[NodeId],
    survey: &BTreeMap<NodeId, Timings>,
) -> Option<(NodeId, Option<Frailty>)> {
    // A node that stalls shows only in what the other end of a link has measured.
    let to_majority = |from: NodeId, pick: fn(Trips) -> Duration| {
        let link =
            |to| [(from, to), (to, from)].into_iter().filter_map(|(one, other)| survey.get(&one)?.trips.get(&other));
        let others = status.voters.iter().filter(|&&to| to != from);
        let mut trips = Vec::from_iter(others.map(|&to| link(to).copied().map(pick).max().unwrap_or(ROLL_CALL)));
        trips.sort();
        trips.get(status.voters.len() / 2 - 1).copied().unwrap_or(ROLL_CALL)
    };
    let (own_fastest, own_slow) = (to_majority(leader, |it| it.fastest), to_majority(leader, |it| it.slow));
    let is_busy = survey.get(&leader).is_some_and(|own| own.is_busy);
    let able = survey.iter().filter(|&(voter, it)| *voter != leader && it.is_able && !status.lagging.contains(voter));
    let better = able.filter(|_| !is_busy).filter_map(|(&voter, timings)| {
        let slow = to_majority(voter, |it| it.slow);
        let is_nearer = slow * 5 / 4 + FAR < own_fastest && !timings.was_unfit;
        // A leader that is far away is slow every time, and nothing is wrong with it.
        let is_frail = own_slow >= SLOW_TRIP.max(slow * SLOWER_BY) && (own_slow > 2 * own_fastest || !is_nearer);
        (is_nearer || is_frail).then_some((!log_nodes.contains(&voter), slow, voter, is_frail))
    });
    better.min().map(|(_, _, voter, is_frail)| (voter, is_frail.then_some(Frailty::Slow)))
}
