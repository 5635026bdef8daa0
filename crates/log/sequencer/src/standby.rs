//! Lending a dead log node's vote to a standby in its zone, and handing it back when that node returns.
//!
//! A log node that restarts needs a leader or all other members. So with one of three dead, the next restart would stop the log.
//!
//! Nodes that were voters once keep old logs, and a majority of such a past group must never pass for the present one. Two rules
//! prevent that. Only one vote is lent at a time, so most members of every group are the configured log nodes. And the cluster is not
//! healthy while a standby is a member, so all of those were current at the last healthy moment, and most have kept their disks since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::{Answer, Command, Membership, Resized};
use roundhouse_consensus::Failure;
use roundhouse_model::NodeId;
use roundhouse_plan::REPLICAS;
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;

const LOOK_PAUSE: Duration = Duration::from_millis(500);

/// Runs on every log node, and does nothing while it does not lead. Without a `patience` it only hands votes back.
pub(crate) async fn lend_votes(log_node: Arc<LogNode>, patience: Option<Duration>) {
    let mut dead_since = BTreeMap::new();
    loop {
        sleep(LOOK_PAUSE).await;
        let _alone = log_node.changing_votes.lock().await;
        if !is_full(&log_node) {
            dead_since.clear();
        } else if log_node.log.members().len() > full_count(&log_node) {
            let _tried_again_anyway = log_node.log.settle_members(|| is_full(&log_node)).await;
        } else if let Some(standby) = voting_standby(&log_node) {
            dead_since.clear();
            if let Some(owner) = lender(&log_node, None) {
                hand_over(&log_node, standby, owner).await;
            }
        } else if let Some(patience) = patience
            && let Some(dead) = long_dead(&log_node, &mut dead_since, patience).await
            && let Some(standby) = standby_for(&log_node, dead)
        {
            hand_over(&log_node, dead, standby).await;
        }
    }
}

/// How many voters the log is meant to have.
pub(crate) fn full_count(log_node: &LogNode) -> usize {
    log_node.plan.log_nodes().len().max(REPLICAS)
}

/// Whether this node leads, and the log has grown to that size.
fn is_full(log_node: &LogNode) -> bool {
    log_node.lead(|cluster_state, _| cluster_state.replicas() >= REPLICAS) == Ok(true)
        && log_node.log.voters().is_ok_and(|voters| voters.len() >= full_count(log_node))
}

/// A voter that has not answered for `patience`.
async fn long_dead(
    log_node: &LogNode,
    dead_since: &mut BTreeMap<NodeId, Instant>,
    patience: Duration,
) -> Option<NodeId> {
    let lagging = log_node.status.borrow().lagging.clone();
    dead_since.retain(|node, _| lagging.contains(node));
    for node in lagging {
        if log_node.log.is_answering(node).await {
            dead_since.remove(&node);
        } else if dead_since.entry(node).or_insert_with(Instant::now).elapsed() >= patience {
            return Some(node);
        }
    }
    None
}

fn standby_for(log_node: &LogNode, dead: NodeId) -> Option<NodeId> {
    log_node.read(|cluster_state| cluster_state.standby_for(dead))
}

/// Lends a vote or hands it back, unless `new` stops answering first.
async fn hand_over(log_node: &LogNode, old: NodeId, new: NodeId) {
    let is_lent = is_log_node(log_node, old);
    if !log_node.log.is_answering(new).await
        || (is_lent && !(reserve_memory(log_node, new).await && note_lender(log_node, old).await))
    {
        return;
    }
    tracing::warn!(%old, %new, is_lent, "a vote in the log is changing hands");
    let is_wanted = || match is_lent {
        true => {
            let is_away = log_node.status.borrow().lagging.contains(&old);
            is_away && is_log_node(log_node, old) && standby_for(log_node, old) == Some(new)
        }
        false => is_log_node(log_node, new),
    };
    let _tried_again_anyway = move_vote(log_node, old, new, is_wanted).await;
}

/// Gives the vote of `old` to `new`, unless that stops answering first. The caller holds [`LogNode::changing_votes`].
pub(crate) async fn move_vote(
    log_node: &LogNode,
    old: NodeId,
    new: NodeId,
    is_wanted: impl Fn() -> bool,
) -> Result<bool, Failure> {
    let falls_silent = async {
        while log_node.log.is_answering(new).await {
            sleep(LOOK_PAUSE).await;
        }
        // The rest of the change does not need it.
        if log_node.log.voters().is_ok_and(|voters| voters.contains(&new)) {
            std::future::pending().await
        }
    };
    // What is left halfway is settled at the next look, by this leader or the next.
    tokio::select! {
        biased;
        is_replaced = log_node.log.replace_voter(old, new, is_wanted) => is_replaced,
        () = falls_silent => Err(Failure::Unsure),
    }
}

/// Tells later leaders whose vote it is, and says whether it may be lent.
async fn note_lender(log_node: &LogNode, owner: NodeId) -> bool {
    log_node.propose(Command::Enrol(Membership::Lend(owner))).await.is_ok()
}

/// Takes the log's share of memory from the cells of `standby`, and says whether they could spare it.
async fn reserve_memory(log_node: &LogNode, standby: NodeId) -> bool {
    let Some(resized) = with_room_for_log(log_node, standby) else { return false };
    log_node.propose(Command::Resize(vec![resized])).await == Ok(Answer::Noted)
}

fn with_room_for_log(log_node: &LogNode, standby: NodeId) -> Option<Resized> {
    log_node.read(|cluster_state| {
        let entry = cluster_state.placement().nodes.iter().find(|node| node.id == standby)?;
        Some((standby, entry.memory_bytes, log_node.plan.budget_with_log(entry)))
            .filter(|&it| cluster_state.can_resize(&[it]))
    })
}

/// What an operator should know of the `voters`, of which some are `silent`.
pub(crate) fn warnings(log_node: &LogNode, voters: &[NodeId], silent: &BTreeSet<NodeId>) -> Vec<String> {
    let lack_of_room = |&silent| {
        let standby = standby_for(log_node, silent).filter(|&it| with_room_for_log(log_node, it).is_none())?;
        Some(format!(
            "node {standby} is too full to stand in for log node {silent}: add nodes or memory, or delete edges"
        ))
    };
    let mut warnings = Vec::from_iter(silent.iter().filter_map(lack_of_room));
    log_node.read(|cluster_state| {
        let lender = cluster_state.lender(voters, None);
        let voteless =
            cluster_state.log_nodes().map(|it| it.id).filter(|&it| !voters.contains(&it) && Some(it) != lender);
        warnings.extend(voteless.map(|node| {
            format!(
                "log node {node} has no vote, as an `add` or `replace` has not ended: repeat that, or call it off with \
                 `drain --id` of its new node"
            )
        }));
        let machines = Vec::from_iter(voters.iter().filter_map(|&it| Some(&cluster_state.member(it)?.machine)));
        let has_most = |one: &&&String| 2 * machines.iter().filter(|it| it == one).count() > voters.len().max(2);
        let is_one_of_many = |one: &&&String| cluster_state.placement().nodes.iter().any(|it| it.machine != ***one);
        warnings.extend(machines.iter().find(has_most).filter(is_one_of_many).map(|machine| {
            format!(
                "most log nodes are on the machine {machine}, whose loss can lose saved updates: `replace` one of them"
            )
        }));
    });
    warnings
}

pub(crate) fn is_log_node(log_node: &LogNode, node: NodeId) -> bool {
    log_node.read(|cluster_state| cluster_state.is_log_node(node))
}

/// See [`ClusterState::lender`].
pub(crate) fn lender(log_node: &LogNode, ruled_out: Option<NodeId>) -> Option<NodeId> {
    let voters = log_node.log.voters().ok()?;
    log_node.read(|cluster_state| cluster_state.lender(&voters, ruled_out))
}

/// The standby that has a vote, if any has.
pub(crate) fn voting_standby(log_node: &LogNode) -> Option<NodeId> {
    log_node.log.voters().ok()?.into_iter().find(|&voter| !is_log_node(log_node, voter))
}

/// The standby that the log counts among its members, with a vote or without.
pub(crate) fn enlisted_standby(log_node: &LogNode) -> Option<NodeId> {
    // The status says who lags only among the voters that it has, and those may be a moment old.
    let members = [log_node.log.members(), log_node.status.borrow().voters.clone()].concat();
    members.into_iter().find(|&member| !is_log_node(log_node, member))
}
