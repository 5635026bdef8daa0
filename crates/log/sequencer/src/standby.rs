//! Lending a dead log node's vote to a standby in its zone, and handing it back when that node returns.
//!
//! A log node that restarts needs a leader or all other members. So with one of three dead, the next restart would stop the log.
//!
//! Nodes that were voters once keep old logs, and a majority of such a past group must never pass for the present one. Two rules
//! prevent that. Only one vote is lent at a time, so most members of every group are the configured log nodes. And the cluster is not
//! healthy while a standby is a member, so all of those were current at the last healthy moment, and most have kept their disks since.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::{Answer, Command, Resized};
use roundhouse_model::NodeId;
use roundhouse_plan::REPLICAS;
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;

const LOOK_PAUSE: Duration = Duration::from_millis(500);

/// Runs on every log node, and does nothing while it does not lead.
pub(crate) async fn lend_votes(log_node: Arc<LogNode>, patience: Duration) {
    let mut dead_since = BTreeMap::new();
    loop {
        sleep(LOOK_PAUSE).await;
        let Some(configured) = configured_voters(&log_node) else {
            dead_since.clear();
            continue;
        };
        if log_node.log.members().len() > configured.len() {
            let _tried_again_anyway = log_node.log.settle_members(|| configured_voters(&log_node).is_some()).await;
        } else if let Some(standby) = voting_standby(&log_node) {
            dead_since.clear();
            let voters = log_node.log.voters().unwrap_or_default();
            if let Some(&owner) = configured.iter().find(|node| !voters.contains(node)) {
                hand_over(&log_node, standby, owner).await;
            }
        } else if let Some(dead) = long_dead(&log_node, &mut dead_since, patience).await
            && let Some(standby) = standby_for(&log_node, dead)
        {
            hand_over(&log_node, dead, standby).await;
        }
    }
}

/// The log nodes of the placement, if this node leads, the log has its full size, and no operator is replacing one of them.
fn configured_voters(log_node: &LogNode) -> Option<Vec<NodeId>> {
    let full_count = log_node.plan.log_nodes().len().max(REPLICAS);
    let (listed, is_grown) = log_node
        .lead(|cluster_state, _| {
            let listed = cluster_state.placement().nodes.iter().filter(|node| node.roles.log).map(|node| node.id);
            (Vec::from_iter(listed), cluster_state.replicas() >= REPLICAS)
        })
        .ok()?;
    (is_grown && listed.len() == full_count).then_some(listed)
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

/// The standby in the zone of `dead`. One in another zone would give that two of three votes, and its loss would lose data.
fn standby_for(log_node: &LogNode, dead: NodeId) -> Option<NodeId> {
    log_node.read(|cluster_state| {
        let nodes = &cluster_state.placement().nodes;
        let zone = &nodes.iter().find(|node| node.id == dead)?.zone;
        let standby = nodes.iter().find(|it| it.zone == *zone && log_node.plan.log_standbys().contains(&it.id))?;
        (standby.roles.gateway || cluster_state.draining(standby.id).is_none()).then_some(standby.id)
    })
}

/// Gives the vote of `old` to `new`, unless that stops answering first.
async fn hand_over(log_node: &LogNode, old: NodeId, new: NodeId) {
    let is_lent = log_node.plan.log_standbys().contains(&new);
    if !log_node.log.is_answering(new).await || (is_lent && !reserve_memory(log_node, new).await) {
        return;
    }
    tracing::warn!(%old, %new, is_lent, "a vote in the log is changing hands");
    let is_wanted = || {
        let is_owned = configured_voters(log_node).is_some_and(|it| it.contains(if is_lent { &old } else { &new }));
        is_owned && (!is_lent || standby_for(log_node, old) == Some(new))
    };
    let falls_silent = async {
        while log_node.log.is_answering(new).await {
            sleep(LOOK_PAUSE).await;
        }
    };
    // What is left halfway is settled at the next look, by this leader or the next.
    tokio::select! {
        biased;
        _ = log_node.log.replace_voter(old, new, is_wanted) => {}
        () = falls_silent => {}
    }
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

/// What to tell an operator if the standby of a log node that is `silent` could not take its vote.
pub(crate) fn lack_of_room(log_node: &LogNode, silent: NodeId) -> Option<String> {
    let standby = standby_for(log_node, silent).filter(|&it| with_room_for_log(log_node, it).is_none())?;
    Some(format!("node {standby} is too full to stand in for log node {silent}: add nodes or memory, or delete edges"))
}

/// The standby that has a vote, if any has.
pub(crate) fn voting_standby(log_node: &LogNode) -> Option<NodeId> {
    log_node.log.voters().ok()?.into_iter().find(|voter| log_node.plan.log_standbys().contains(voter))
}

/// The standby that the log counts among its members, with a vote or without.
pub(crate) fn enlisted_standby(log_node: &LogNode) -> Option<NodeId> {
    // The status says who lags only among the voters that it has, and those may be a moment old.
    let members = [log_node.log.members(), log_node.status.borrow().voters.clone()].concat();
    members.into_iter().find(|member| log_node.plan.log_standbys().contains(member))
}
