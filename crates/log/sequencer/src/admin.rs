//! What operators ask: who leads, how the cluster is doing, and changes of members.

use std::collections::BTreeSet;
use std::sync::Arc;

use roundhouse_cluster_state::leader::Survey;
use roundhouse_cluster_state::{Answer, ClusterState, Command, Membership};
use roundhouse_model::NodeId;
use roundhouse_plan::REPLICAS;
use roundhouse_protocol::{
    Admin, AdminError, FromLeader, GetLogObstacle, GetStatus, GetVitals, Leadership, LogObstacle, NodeEntry, Progress,
    Status, WhoLeads,
};

use crate::log_node::{LogNode, ask_again, not_served};
use crate::{growth, standby};

type Changed<T> = FromLeader<Result<T, AdminError>>;

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let log_status = log_node.status.clone();
    log_node.host.serve(move |_, WhoLeads| {
        let status = log_status.borrow();
        std::future::ready(status.leader.map(|node| Leadership { term: status.term, node }))
    });
    let server = log_node.clone();
    log_node.host.serve(move |_, GetLogObstacle| {
        let words = |obstacle| format!("log node {}: {obstacle}", server.host.id());
        let obstacle = server.log.obstacle();
        std::future::ready(obstacle.map(|it| LogObstacle { needs_operator: it.needs_operator(), words: words(it) }))
    });
    let server = log_node.clone();
    log_node.serve(ask_again, move |GetStatus| status(server.clone()));
    let server = log_node.clone();
    log_node.serve(ask_again, move |GetVitals| {
        std::future::ready(
            server.lead(|cluster_state, tenure| Survey::new(cluster_state, &tenure.roll, tenure.now_ms()).vitals()),
        )
    });
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |call| change(server.clone(), call));
}

async fn status(log_node: Arc<LogNode>) -> FromLeader<Status> {
    // An operator who hears "healthy" just after emptying one disk may empty the next, and that would stop the log.
    let fallen = async { Ok(log_node.log.fallen_voters().await) };
    let ((), fallen) = Box::pin(futures::future::try_join(log_node.confirm(), fallen)).await?;
    if let Some(status) = log_node.unfounded_status() {
        return Ok(status);
    }
    let log = log_node.status.borrow().clone();
    let lagging = BTreeSet::from_iter(log.lagging.into_iter().chain(fallen));
    let (voter_count, sound_count) = (log.voters.len(), log.voters.iter().filter(|it| !lagging.contains(it)).count());
    let fragile_log = (2 * sound_count <= voter_count + 2).then(|| match voter_count {
        ..3 => "the log has under three nodes, so the loss of one stops all writes: add nodes".to_owned(),
        _ => format!(
            "only {sound_count} of the log's {voter_count} nodes take part, so one more loss stops all writes: start the \
             missing node, or run `roundhouse replace` if it is gone for good"
        ),
    });
    let lacks_of_room = Vec::from_iter(lagging.iter().filter_map(|&node| standby::lack_of_room(&log_node, node)));
    let lagging = lagging.iter().map(|node| format!("log node {node} is silent or catching up"));
    let log_problems = lagging.chain(log.disk_error.map(|error| format!("the disk of the log's leader: {error}")));
    let lent = standby::enlisted_standby(&log_node)
        .map(|node| format!("node {node} holds the log in place of a silent log node: start that one, or replace it"));
    let log_problems = log_problems.chain(lent).chain(log_node.long_waits());
    log_node.lead(|cluster_state, tenure| {
        let survey = Survey::new(cluster_state, &tenure.roll, tenure.now_ms());
        let mut measures = survey.measures();
        log_node.correct_waits(cluster_state, &mut measures);
        let no_spare_room = cluster_state.spare_room_warning().filter(|_| log_node.plan.cluster().keeps_spare_room());
        Status {
            problems: tenure.contradiction.clone().into_iter().chain(log_problems).chain(survey.problems()).collect(),
            warnings: survey.warnings(&log_node.kinds).into_iter().chain(no_spare_room).chain(lacks_of_room).collect(),
            leader: log_node.host.id(),
            open_batch: cluster_state.open_batch(),
            measures,
            silent: survey.silent(),
            fullness: cluster_state.fullness(),
            log_bytes: cluster_state.log_bytes(),
            single_point_of_failure: fragile_log.or_else(|| survey.single_point_of_failure()),
        }
    })
}

async fn change(log_node: Arc<LogNode>, call: Admin) -> Changed<Progress> {
    log_node.confirm().await?;
    match call {
        Admin::Add(new) if new.roles.log => add_voter(&log_node, new).await,
        Admin::Add(new) => Ok(join(&log_node, new).await?.map(|()| Progress::Done)),
        Admin::Withdraw(node) => withdraw(&log_node, node).await,
        Admin::Resize(nodes) => growth::resize(&log_node, &nodes).await,
        Admin::Drain(node) => drain(&log_node, node).await,
        Admin::ReplaceLogNode { new, .. } if !new.roles.log => Ok(Err(AdminError::Roles)),
        Admin::ReplaceLogNode { old, new } => replace(&log_node, old, new).await,
    }
}

async fn join(log_node: &LogNode, new: NodeEntry) -> Changed<()> {
    let budget = log_node.plan.budget_for(&new);
    enrol(log_node, Membership::Join(new, budget)).await
}

/// Gives the log of a cluster that began with one node another copy, and then its checkpoints too.
async fn add_voter(log_node: &LogNode, new: NodeEntry) -> Changed<Progress> {
    let (id, address, voters) = (new.id, new.address.clone(), log_node.log.voters().map_err(not_served)?);
    if voters.len() >= REPLICAS && !voters.contains(&id) {
        return Ok(Err(AdminError::Roles));
    }
    if let Err(error) = join(log_node, new).await? {
        return Ok(Err(error));
    }
    log_node.host.net().learn(id, &address);
    // Others may get votes while this one is waited for.
    let is_wanted = || {
        log_node.log.voters().is_ok_and(|voters| voters.len() < REPLICAS)
            && log_node.read(|cluster_state| holds_log(cluster_state, id))
    };
    let added = log_node.log.add_voter(id, is_wanted).await;
    if is_called_off(log_node, id)? {
        return Ok(Err(AdminError::CalledOff(id)));
    }
    let voter_count = added.map_err(not_served)?;
    if let Err(error) = enrol(log_node, Membership::Replicate(voter_count.min(REPLICAS))).await? {
        return Ok(Err(error));
    }
    // Whoever is told that it is done may count on the copies.
    log_node.lead(|cluster_state, tenure| {
        match Survey::new(cluster_state, &tenure.roll, tenure.now_ms()).checkpoints_to_copy(id) {
            0 => Ok(Progress::Done),
            count => Ok(Progress::Moving(count as u32)),
        }
    })
}

async fn withdraw(log_node: &LogNode, NodeEntry { id, address, .. }: NodeEntry) -> Changed<Progress> {
    // A node that was refused for having a member's id must not take that member with it.
    let is_same = log_node.read(|cluster_state| {
        cluster_state.placement().nodes.iter().find(|it| it.id == id).map(|it| it.address == address)
    });
    if log_node.log.voters().map_err(not_served)?.contains(&id) {
        return Ok(Err(AdminError::Votes(id)));
    }
    if is_same == Some(false) {
        return Ok(Ok(Progress::Done));
    }
    let left = log_node.log.dismiss_learner(id, enrol(log_node, Membership::LeaveLog(id))).await.map_err(not_served)?;
    match left.unwrap_or(Ok(Err(AdminError::Votes(id))))? {
        Ok(()) if is_same.is_none() => progress(log_node, id),
        Ok(()) => drain(log_node, id).await,
        Err(error) => Ok(Err(error)),
    }
}

/// Whether the placement lists `id` as a log node, as it does from before that has a vote.
fn holds_log(cluster_state: &ClusterState, id: NodeId) -> bool {
    cluster_state.placement().nodes.iter().any(|node| node.id == id && node.roles.log)
}

/// Whether `new` has been withdrawn since it joined.
fn is_called_off(log_node: &LogNode, new: NodeId) -> FromLeader<bool> {
    log_node.lead(|cluster_state, _| !holds_log(cluster_state, new))
}

async fn drain(log_node: &LogNode, node: NodeId) -> Changed<Progress> {
    if log_node.lead(|cluster_state, _| cluster_state.draining(node))?.is_none()
        && let Err(error) = enrol(log_node, Membership::Drain(node)).await?
    {
        return Ok(Err(error));
    }
    let is_stuck = || {
        log_node.lead(|cluster_state, tenure| {
            let survey = Survey::new(cluster_state, &tenure.roll, tenure.now_ms());
            survey.is_drain_stuck(node) && survey.is_settled()
        })
    };
    // A graph may fit the other workers on a smaller grid.
    if is_stuck()? && !growth::may_make_way(log_node)? && is_stuck()? {
        call_off_drain(log_node, node).await
    } else {
        progress(log_node, node)
    }
}

/// Makes `node` a full worker again, and tells the operator why. Waiting for room could take for ever.
async fn call_off_drain(log_node: &LogNode, node: NodeId) -> Changed<Progress> {
    let nodes = log_node.read(|cluster_state| cluster_state.placement().nodes.clone());
    let worker_count = nodes.iter().filter(|entry| entry.roles.worker).count() as u32;
    let Some(entry) = nodes.into_iter().find(|entry| entry.id == node) else { return progress(log_node, node) };
    Ok(join(log_node, entry).await?.and(Err(AdminError::TooFewWorkers(worker_count))))
}

/// Each step is skipped if it has been made, so a repeat picks up where a deposed leader left off.
async fn replace(log_node: &LogNode, old: NodeId, new: NodeEntry) -> Changed<Progress> {
    let holds_log = |id| log_node.read(|cluster_state| holds_log(cluster_state, id));
    let new_id = new.id;
    if !holds_log(old) {
        // Another node may have taken the place while `new` was listed for it.
        let holder = vote_holder(log_node, new_id, old)?;
        let is_made = holds_log(new_id) && log_node.log.voters().map_err(not_served)?.contains(&holder);
        return if is_made { progress(log_node, old) } else { Ok(Err(AdminError::NotLogNode(old))) };
    }
    if old == new_id {
        return Ok(Err(AdminError::Taken(new_id)));
    }
    let holder = vote_holder(log_node, old, new_id)?;
    // The placement also lists a node whose own joining was given up, and that never voted.
    if !log_node.log.voters().map_err(not_served)?.iter().any(|&voter| voter == holder || voter == new_id) {
        return Ok(Err(AdminError::NotLogNode(old)));
    }
    let address = new.address.clone();
    if let Err(error) = join(log_node, new).await? {
        return Ok(Err(error));
    }
    log_node.host.net().learn(new_id, &address);
    // A vote that was changing hands when `new` joined would stay halfway, with a member that nobody removes.
    let is_halfway = || standby::enlisted_standby(log_node).is_some() && !log_node.log.members().contains(&new_id);
    if is_halfway() {
        log_node.log.settle_members(is_halfway).await.map_err(not_served)?;
    }
    let is_replaced = log_node.log.replace_voter(holder, new_id, || holds_log(new_id)).await;
    if is_replaced == Ok(false) && vote_holder(log_node, old, new_id)? != holder {
        return ask_again();
    }
    if is_called_off(log_node, new_id)? {
        return Ok(Err(AdminError::CalledOff(new_id)));
    }
    if !is_replaced.map_err(not_served)? {
        return Ok(Err(AdminError::Taken(new_id)));
    }
    match enrol(log_node, Membership::LeaveLog(old)).await? {
        Ok(()) => progress(log_node, old),
        Err(error) => Ok(Err(error)),
    }
}

/// The node that has the vote of `owner`: a standby, if that surely stands in for no other. `partner` is the other node of a replacement.
fn vote_holder(log_node: &LogNode, owner: NodeId, partner: NodeId) -> FromLeader<NodeId> {
    let (voters, placement) =
        (log_node.log.voters().map_err(not_served)?, log_node.read(|cluster_state| cluster_state.placement().clone()));
    let voteless = placement.nodes.iter().filter(|it| it.roles.log && it.id != partner && !voters.contains(&it.id));
    Ok(standby::voting_standby(log_node).filter(|_| voteless.map(|it| it.id).eq([owner])).unwrap_or(owner))
}

fn progress(log_node: &LogNode, node: NodeId) -> Changed<Progress> {
    // Whoever hears that a drain is done stops the node.
    if standby::enlisted_standby(log_node) == Some(node) {
        return Ok(Ok(Progress::Moving(1)));
    }
    log_node.lead(|cluster_state, _| Ok(cluster_state.draining(node).unwrap_or(Progress::Done)))
}

async fn enrol(log_node: &LogNode, change: Membership) -> Changed<()> {
    if let Err(error) = log_node.lead(|cluster_state, _| cluster_state.check(&change))? {
        return Ok(Err(error));
    }
    match log_node.propose(Command::Enrol(change)).await? {
        Answer::Enrolled(enrolled) => Ok(enrolled),
        answer => unreachable!("a change of members was answered with {answer:?}"),
    }
}
