//! Giving standbys their votes, and taking the votes of dead nodes until they return.
//!
//! [`Electorate`] says who should vote. The leader keeps comparing that with the log's members.
//!
//! Nodes that were voters once keep old logs, and a majority of such a past group must never pass for the present one. Two rules
//! prevent that. Only one log node is without its vote at a time, so every group has most of them. And the cluster is not
//! healthy meanwhile, so all of those were current at the last healthy moment, and most have kept their disks since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roundhouse_cluster_state::{Answer, ClusterState, Command, Membership, Resized};
use roundhouse_consensus::Failure;
use roundhouse_model::NodeId;
use roundhouse_plan::{Electorate, REPLICAS};
use roundhouse_protocol::NodeEntry;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;

const LOOK_PAUSE: Duration = Duration::from_millis(500);
/// A new leader looks more often for a while, as a new cluster is not healthy until its standbys vote.
const FIRST_LOOK_PAUSE: Duration = Duration::from_millis(50);
const FIRST_LOOKS_MS: u64 = 3_000;
/// A standby loses its vote after this long at most. Another can usually take it, and no operator need hear of that.
const STANDBY_PATIENCE: Duration = Duration::from_secs(10);
/// How long a standby that answers may take to catch up, and how long it is then passed over.
const CATCH_UP: Duration = Duration::from_secs(45);
const PASSED_OVER: Duration = Duration::from_secs(60);

/// A change that still waits for a newcomer after this long makes way for an operator's.
const TURN: Duration = Duration::from_secs(5);

/// What a leader has seen of the nodes that vote or should.
#[derive(Default)]
pub(crate) struct Attendance {
    /// Since when each has not been ready, and whether it is silent altogether.
    away: BTreeMap<NodeId, (Instant, bool)>,
    /// Since when each standby has been behind, with a vote or on its way to one.
    behind: BTreeMap<NodeId, Instant>,
    /// Where the logs of those that were last asked have ended.
    answers: BTreeMap<NodeId, Option<Option<u64>>>,
    /// When an operator's change has last asked for its turn.
    turn_asked_at: Option<Instant>,
}

impl Attendance {
    /// Whether `node` is to be without a vote. One that has none gets none while it is silent.
    fn is_out(&self, node: NodeId, has_vote: bool, patience: Duration) -> bool {
        self.away.get(&node).is_some_and(|&(since, is_silent)| since.elapsed() >= patience || (is_silent && !has_vote))
            || self.behind.get(&node).is_some_and(|since| since.elapsed() >= CATCH_UP)
    }
}

/// Starts the two loops. They do nothing while this node does not lead.
pub(crate) fn start(log_node: &Arc<LogNode>) {
    tokio::spawn(take_attendance(log_node.clone()));
    tokio::spawn(keep_voters(log_node.clone()));
}

async fn take_attendance(log_node: Arc<LogNode>) {
    loop {
        sleep(LOOK_PAUSE).await;
        if !is_full(&log_node) {
            *log_node.attendance.lock() = Attendance::default();
            continue;
        }
        let (lagging, voters) = (log_node.status.borrow().lagging.clone(), log_node.log.voters().unwrap_or_default());
        let coming = wanted_voters(&log_node).into_iter().flatten().filter(|node| !voters.contains(node));
        let behind = BTreeSet::from_iter(coming.chain(lagging));
        let away = Vec::from_iter(log_node.attendance.lock().away.keys().copied());
        let is_member = |node: &NodeId| log_node.read(|cluster_state| cluster_state.member(*node).is_some());
        let asked = BTreeSet::from_iter(behind.iter().copied().chain(away.into_iter().filter(is_member)));
        let answers = join_all(asked.iter().map(|&node| log_node.log.last_index_of(node))).await;
        let (mut attendance, now) = (log_node.attendance.lock(), Instant::now());
        let answers = BTreeMap::from_iter(asked.into_iter().zip(answers));
        let earlier = std::mem::replace(&mut attendance.answers, answers.clone());
        // A standby with a full disk can open its log, and takes no entry. Its vote would leave the log no slack.
        let is_stuck = |node: NodeId| {
            let is_voting_standby = voters.contains(&node) && !is_log_node(&log_node, node);
            is_voting_standby && behind.contains(&node) && earlier.get(&node) == answers.get(&node)
        };
        let unready = answers.iter().filter(|&(&node, answer)| answer.flatten().is_none() || is_stuck(node));
        let since = |node| attendance.away.get(&node).map_or(now, |&(since, _)| since);
        let away = BTreeMap::from_iter(unready.map(|(&node, answer)| (node, (since(node), answer.is_none()))));
        // One whose disk keeps failing is ready every other moment.
        let is_behind =
            |node: &NodeId| behind.contains(node) && away.get(node).is_none_or(|&(_, is_silent)| !is_silent);
        attendance.behind.retain(|node, since| match since.elapsed() {
            elapsed if elapsed < CATCH_UP => is_behind(node),
            elapsed => elapsed < CATCH_UP + PASSED_OVER,
        });
        for &node in behind.iter().filter(|node| is_behind(node) && !is_log_node(&log_node, **node)) {
            attendance.behind.entry(node).or_insert(now);
        }
        attendance.away = away;
    }
}

async fn keep_voters(log_node: Arc<LogNode>) {
    let mut status = log_node.status.clone();
    while status.wait_for(|status| status.is_leading).await.is_ok() {
        let is_new = log_node.lead(|_, tenure| tenure.age_ms() >= FIRST_LOOKS_MS) != Ok(true);
        sleep(if is_new { FIRST_LOOK_PAUSE } else { LOOK_PAUSE }).await;
        let _alone = log_node.changing_votes.lock().await;
        let Ok(voters) = log_node.log.voters().map(BTreeSet::from_iter) else { continue };
        // What is left halfway is settled first, by this leader or the next.
        if is_full(&log_node) && !log_node.log.is_settled() {
            let _tried_again_anyway = log_node.log.settle_members(|| is_full(&log_node)).await;
        } else if let Some(wanted) = wanted_voters(&log_node).filter(|wanted| *wanted != voters)
            && prepare(&log_node, &voters, &wanted).await
        {
            tracing::info!(from = ?voters, to = ?wanted, "the log's voters are changing");
            let turn_ends_at = Instant::now() + TURN;
            let has_turn = || log_node.attendance.lock().turn_asked_at.is_none_or(|at| at < turn_ends_at);
            let is_wanted = || has_turn() && wanted_voters(&log_node).as_ref() == Some(&wanted);
            let _tried_again_anyway = log_node.log.set_voters(&wanted, is_wanted).await;
        }
    }
}

/// Waits for [`LogNode::changing_votes`]. A newcomer that never catches up does not keep that for long.
pub(crate) async fn take_turn(log_node: &LogNode) -> MutexGuard<'_, ()> {
    log_node.attendance.lock().turn_asked_at = Some(Instant::now());
    log_node.changing_votes.lock().await
}

/// How many log nodes the cluster is meant to have.
pub(crate) fn full_count(log_node: &LogNode) -> usize {
    log_node.plan.log_nodes().len().max(REPLICAS)
}

/// Whether this node leads, and the log has grown to that size.
fn is_full(log_node: &LogNode) -> bool {
    log_node.lead(|cluster_state, _| cluster_state.replicas() >= REPLICAS) == Ok(true)
        && log_node.log.voters().is_ok_and(|voters| voters.len() >= full_count(log_node))
}

/// Who should vote now. It is `None` if this node does not lead, or no change would help.
fn wanted_voters(log_node: &LogNode) -> Option<BTreeSet<NodeId>> {
    let (voters, lender) = (log_node.log.voters().ok().filter(|_| is_full(log_node))?, lender(log_node, None));
    let patience = log_node.plan.cluster().log_standby_patience_ms().map(Duration::from_millis);
    let attendance = log_node.attendance.lock();
    let is_out = |node, patience| attendance.is_out(node, voters.contains(&node), patience);
    log_node.read(|cluster_state| {
        // Both nodes of a replacement are log nodes, and only one has a claim to a vote.
        let is_replacing = cluster_state.log_nodes().count() != full_count(log_node);
        let is_owner = |node: &&NodeEntry| !is_replacing || voters.contains(&node.id) || lender == Some(node.id);
        let owners = Vec::from_iter(cluster_state.log_nodes().filter(is_owner));
        let standbys = cluster_state.standbys(|node| {
            // A gateway that has been drained may be about to be stopped.
            let was_worker = node.roles.worker || log_node.plan.roles(node.id).worker;
            patience.is_some_and(|patience| !is_out(node.id, patience.min(STANDBY_PATIENCE)))
                && !(was_worker && cluster_state.draining(node.id).is_some())
                && can_hold_log(log_node, cluster_state, node)
        });
        let electorate = Electorate { owners, standbys };
        let mut ids = electorate.owners.iter().map(|owner| owner.id);
        let is_dead = |&node: &NodeId| is_out(node, patience.unwrap_or(Duration::MAX));
        let has_majority = |wanted: &BTreeSet<NodeId>| {
            let is_silent = |node: &&NodeId| attendance.away.get(node).is_some_and(|&(_, is_silent)| is_silent);
            2 * wanted.iter().filter(is_silent).count() < wanted.len()
        };
        let is_new = |wanted: &BTreeSet<NodeId>| !wanted.iter().eq(&voters) && has_majority(wanted);
        let wanted = match (lender, ids.find(|node| is_dead(node) && lender.is_none_or(|lender| lender == *node))) {
            _ if electorate.owners.len() != full_count(log_node) => None,
            (Some(_), Some(dead)) => electorate.without(dead),
            (None, Some(dead)) => electorate.without(dead).or(Some(electorate.whole())),
            // One that answers again may never catch up, so no other change waits for it.
            (Some(lender), None) => electorate.without(lender).filter(is_new).or(Some(electorate.whole())),
            (None, None) => Some(electorate.whole()),
        };
        wanted.filter(has_majority)
    })
}

/// Makes room on the standbys that are to get a vote, and notes which log node is to lose one. It says whether it could.
async fn prepare(log_node: &LogNode, voters: &BTreeSet<NodeId>, wanted: &BTreeSet<NodeId>) -> bool {
    let answers = join_all(wanted.difference(voters).map(|&node| log_node.log.is_ready(node))).await;
    if answers.contains(&None) {
        return false;
    }
    let resized = log_node.read(|cluster_state| {
        let short = wanted.difference(voters).filter(|&&node| !cluster_state.has_room_for_log(node));
        Vec::from_iter(short.filter_map(|&node| Some(with_room_for_log(log_node, cluster_state.member(node)?))))
    });
    if !resized.is_empty() && log_node.propose(Command::Resize(resized)).await != Ok(Answer::Noted) {
        return false;
    }
    match voters.difference(wanted).find(|&&node| is_log_node(log_node, node)) {
        Some(&owner) => note_lender(log_node, owner).await,
        None => true,
    }
}

/// Waits for `change`, which gives `new` a vote, unless that stops answering first. The caller holds [`LogNode::changing_votes`].
pub(crate) async fn while_answering<T>(
    log_node: &LogNode,
    new: NodeId,
    change: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    let mut change = std::pin::pin!(change);
    let falls_silent = async {
        while log_node.log.is_ready(new).await == Some(true) {
            sleep(LOOK_PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        outcome = &mut change => return outcome,
        () = falls_silent => {}
    }
    // The rest of the change does not need it. What is left halfway is settled at the next look.
    let has_vote = log_node.log.voters().is_ok_and(|voters| voters.contains(&new));
    if has_vote { change.await } else { Err(Failure::Unsure) }
}

/// Tells later leaders whose vote is missing, and says whether it may be taken.
async fn note_lender(log_node: &LogNode, owner: NodeId) -> bool {
    log_node.propose(Command::Enrol(Membership::Lend(owner))).await.is_ok()
}

fn with_room_for_log(log_node: &LogNode, node: &NodeEntry) -> Resized {
    (node.id, node.memory_bytes, log_node.plan.budget_with_log(node))
}

/// Whether the cells of `node` have left the log's share of its memory free.
fn can_hold_log(log_node: &LogNode, cluster_state: &ClusterState, node: &NodeEntry) -> bool {
    cluster_state.has_room_for_log(node.id) || cluster_state.can_resize(&[with_room_for_log(log_node, node)])
}

/// Why the `voters` do not make the cluster healthy, even if all of them keep up.
pub(crate) fn problems(log_node: &LogNode, voters: &[NodeId]) -> Vec<String> {
    let standbys = Vec::from_iter(voters.iter().copied().filter(|&voter| !is_log_node(log_node, voter)));
    let zone = |node| log_node.read(|cluster_state| cluster_state.member(node).map(|it| it.zone.clone()));
    let of_lender = lender_among(log_node, voters, None).map(|lender| {
        match standbys.iter().find(|&&standby| zone(standby) == zone(lender)) {
            Some(standby) => format!(
                "node {standby} holds the log in place of the silent log node {lender}: start that one, or replace it"
            ),
            None => format!("log node {lender} is silent, and has lost its vote: start it, or replace it"),
        }
    });
    // The status says who lags only among the voters that it has, and those may be a moment old.
    let is_old = !log_node.log.voters().is_ok_and(|newest| newest == voters);
    let is_short = wanted_voters(log_node).is_some_and(|wanted| wanted.len() > voters.len());
    let of_change = (is_old || is_short).then(|| "the log's voters are changing".to_owned());
    of_lender.or(of_change).into_iter().collect()
}

/// What an operator should know of the `voters`.
pub(crate) fn warnings(log_node: &LogNode, voters: &[NodeId]) -> Vec<String> {
    let (mut warnings, lender) = (Vec::new(), lender_among(log_node, voters, None));
    let has_standbys = log_node.plan.cluster().log_standby_patience_ms().is_some();
    log_node.read(|cluster_state| {
        let roomy = cluster_state.standbys(|node| can_hold_log(log_node, cluster_state, node));
        let mut full = cluster_state.standbys(|_| has_standbys);
        full.retain(|node| roomy.iter().all(|it| it.zone != node.zone));
        warnings.extend(full.iter().map(|NodeEntry { id, .. }| {
            format!("node {id} is too full to stand in for a log node: add nodes or memory, or delete edges")
        }));
        let voteless =
            cluster_state.log_nodes().map(|it| it.id).filter(|&it| !voters.contains(&it) && Some(it) != lender);
        warnings.extend(voteless.map(|node| {
            format!(
                "log node {node} has no vote, as an `add` or `replace` has not ended: repeat that, or call it off with \
                 `drain --id` of its new node"
            )
        }));
        // The survey warns of an odd number. It takes an even one for a replacement.
        let zones = Vec::from_iter(cluster_state.log_nodes().filter_map(|it| it.zone.as_ref()));
        let count_in = |zone: &String| zones.iter().filter(|it| **it == zone).count();
        let is_even = zones.len() == full_count(log_node) && zones.len() % 2 == 0;
        let crowded = BTreeSet::from_iter(zones.iter().filter(|it| is_even && 2 * count_in(it) >= zones.len()));
        warnings.extend(crowded.into_iter().map(|zone| {
            let (here, all) = (count_in(zone), zones.len());
            format!("zone {zone} has {here} of the log's {all} nodes, so its loss stops all writes")
        }));
        let machines = Vec::from_iter(voters.iter().filter_map(|&it| Some(&cluster_state.member(it)?.machine)));
        let has_most = |one: &&&String| 2 * machines.iter().filter(|it| it == one).count() > voters.len().max(2);
        let has_half = |one: &&&String| 2 * machines.iter().filter(|it| it == one).count() >= voters.len().max(3);
        let is_one_of_many = |one: &&&String| cluster_state.placement().nodes.iter().any(|it| it.machine != ***one);
        warnings.extend(machines.iter().find(has_half).filter(is_one_of_many).map(|machine| {
            let harm = if has_most(&machine) { "can lose saved updates" } else { "stops all writes" };
            format!("most log nodes are on the machine {machine}, whose loss {harm}: `replace` one of them")
        }));
    });
    warnings
}

pub(crate) fn is_log_node(log_node: &LogNode, node: NodeId) -> bool {
    log_node.read(|cluster_state| cluster_state.is_log_node(node))
}

/// See [`ClusterState::lender`].
pub(crate) fn lender(log_node: &LogNode, ruled_out: Option<NodeId>) -> Option<NodeId> {
    lender_among(log_node, &log_node.log.voters().ok()?, ruled_out)
}

fn lender_among(log_node: &LogNode, voters: &[NodeId], ruled_out: Option<NodeId>) -> Option<NodeId> {
    let is_short = voters.iter().filter(|&&voter| is_log_node(log_node, voter)).count() < full_count(log_node);
    log_node.read(|cluster_state| cluster_state.lender(voters, ruled_out)).filter(|_| is_short)
}
