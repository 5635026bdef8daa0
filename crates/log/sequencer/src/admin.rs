//! What operators ask: who leads, how the cluster is doing, and changes of members.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::leader::Survey;
use roundhouse_cluster_state::{Answer, ClusterState, Command, Membership};
use roundhouse_model::NodeId;
use roundhouse_plan::REPLICAS;
use roundhouse_protocol::{
    Admin, AdminError, FromLeader, GetLogObstacle, GetStatus, GetVitals, GiveUp, Leadership, LogObstacle, NodeEntry,
    Progress, Status, WhoLeads,
};
use tokio::time::timeout;

use crate::log_node::{LogNode, ask_again, not_served};
use crate::standby::{self, is_log_node};
use crate::{growth, reach, rollback, silence};

/// How long a replacement waits for another change of votes, before its caller is told to ask again.
const TURN_PATIENCE: Duration = Duration::from_secs(3);

type Changed<T> = FromLeader<Result<T, AdminError>>;

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let (log_status, own) = (log_node.status.clone(), log_node.host.id());
    log_node.host.serve(move |_, WhoLeads| {
        let status = log_status.borrow();
        // A leader that has lost its majority stays in its term, and serves nothing.
        let leader = status.leader.filter(|&node| node != own || status.is_leading);
        std::future::ready(leader.map(|node| Leadership { term: status.term, node }))
    });
    let (server, silence) = (log_node.clone(), silence::follow(log_node.clone()));
    log_node.host.serve(move |_, GetLogObstacle| {
        let (obstacle, disk_error) = (server.log.obstacle(), server.status.borrow().disk_error.clone());
        let lasting = server.rollback_problem().or_else(|| server.objection());
        let obstacle = obstacle.map(|it| LogObstacle { needs_operator: it.needs_operator(), words: it.to_string() });
        let obstacles = obstacle.map_or_else(|| silence.borrow().clone(), |own| vec![own]);
        let needs_operator = lasting.is_some() || obstacles.iter().any(|it| it.needs_operator);
        let reasons = Vec::from_iter(obstacles.into_iter().map(|it| it.words).chain(disk_error).chain(lasting));
        let words = format!("log node {}: {}", server.host.id(), reasons.join("; "));
        std::future::ready((!reasons.is_empty()).then_some(LogObstacle { needs_operator, words }))
    });
    let log = log_node.log.clone();
    log_node.host.serve(move |_, GiveUp(lost)| {
        log.give_up(lost);
        std::future::ready(())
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
    if let Some(status) = log_node.unfounded_status().filter(|_| log_node.objection().is_none()) {
        return Ok(status);
    }
    let log = log_node.status.borrow().clone();
    let lagging = BTreeSet::from_iter(log.lagging.into_iter().chain(fallen));
    let sound = Vec::from_iter(log.voters.iter().copied().filter(|it| !lagging.contains(it)));
    let (voter_count, sound_count) = (log.voters.len(), sound.len());
    let fragile_log = (2 * sound_count <= voter_count + 2).then(|| match voter_count {
        ..3 => "the log has under three nodes, so the loss of one stops all writes: add nodes".to_owned(),
        _ => format!(
            "only {sound_count} of the log's {voter_count} nodes take part, so one more loss stops all writes: start the \
             missing node, or run `roundhouse replace` if it is gone for good"
        ),
    });
    let of_votes = standby::warnings(&log_node, &log.voters);
    let of_lead =
        log_node.log.frail_predecessor().map(|(node, why)| format!("node {node} has handed over the lead, as {why}"));
    let lagging = lagging.iter().map(|node| format!("log node {node} is silent or catching up"));
    let log_problems = lagging.chain(log.disk_error.map(|error| format!("the disk of the log's leader: {error}")));
    let log_problems = log_problems.chain(standby::problems(&log_node, &log.voters)).chain(log_node.long_waits());
    let (clock_offset_ms, of_clocks) = crate::clock_report::report(&log_node);
    log_node.lead(|cluster_state, tenure| {
        let (archive_lag_ms, of_archive) = log_node.archives.report(cluster_state, tenure);
        let survey = Survey::new(cluster_state, &tenure.roll, tenure.now_ms());
        let mut measures = survey.measures();
        log_node.correct_waits(cluster_state, &mut measures);
        let no_spare_room = cluster_state.spare_room_warning().filter(|_| log_node.plan.cluster().keeps_spare_room());
        let of_workers = survey.problems();
        let of_workers = growth::too_small(tenure).filter(|_| !of_workers.is_empty()).into_iter().chain(of_workers);
        Status {
            problems: tenure.contradiction.clone().into_iter().chain(log_problems).chain(of_workers).collect(),
            warnings: survey
                .warnings(&log_node.kinds)
                .into_iter()
                .chain(no_spare_room)
                .chain(of_votes)
                .chain(of_lead)
                .chain(of_archive)
                .chain(of_clocks)
                .chain(rollback::warning(tenure))
                .chain(crate::quarantine::warning(tenure))
                .collect(),
            leader: log_node.host.id(),
            open_batch: cluster_state.open_batch(),
            measures,
            silent: survey.silent(),
            fullness: cluster_state.shown_fullness(),
            log_bytes: cluster_state.log_bytes(),
            clock_offset_ms,
            archive_lag_ms,
            single_point_of_failure: fragile_log
                .or_else(|| reach::fragile_link(&sound, voter_count, &tenure.cut_links))
                .or_else(|| survey.single_point_of_failure()),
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
        Admin::Relocate(new) => Ok(enrol(&log_node, Membership::Relocate(new)).await?.map(|()| Progress::Done)),
        Admin::Drain(node) => drain(&log_node, node).await,
        Admin::ReplaceLogNode { new, .. } if !new.roles.log => Ok(Err(AdminError::Roles)),
        Admin::ReplaceLogNode { old, new } => replace(&log_node, old, new).await,
    }
}

async fn join(log_node: &LogNode, mut new: NodeEntry) -> Changed<()> {
    // Its memory may have been edited since an earlier attempt. The node itself tells of that when it starts.
    new.memory_bytes = log_node.read(|cluster_state| cluster_state.member(new.id).unwrap_or(&new).memory_bytes);
    let is_settled = |it: &ClusterState| {
        it.member(new.id) == Some(&new) && !matches!(it.draining(new.id), Some(Progress::Moving(_)))
    };
    if log_node.lead(|cluster_state, _| is_settled(cluster_state))? {
        return Ok(Ok(()));
    }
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
    let is_wanted = || log_node.log.voters().is_ok_and(|voters| voters.len() < REPLICAS) && is_log_node(log_node, id);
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
    // A standby loses its vote by being drained. A repeat then does the rest.
    if is_same == Some(true) && !is_log_node(log_node, id) && log_node.log.members().contains(&id) {
        return drain(log_node, id).await;
    }
    if log_node.log.voters().map_err(not_served)?.contains(&id) || standby::lender(log_node, None) == Some(id) {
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

/// Whether `new` has been withdrawn since it joined.
fn is_called_off(log_node: &LogNode, new: NodeId) -> FromLeader<bool> {
    log_node.lead(|cluster_state, _| !cluster_state.is_log_node(new))
}

async fn drain(log_node: &LogNode, node: NodeId) -> Changed<Progress> {
    if let Err(error) = begin_drain(log_node, node).await? {
        return Ok(Err(error));
    }
    if is_drain_stuck(log_node, node)? { call_off_drain(log_node, node).await } else { progress(log_node, node) }
}

/// The same for a node that has been replaced. That is never called off, as the room is to come from its successor.
async fn drain_replaced(log_node: &LogNode, node: NodeId) -> Changed<Progress> {
    if let Err(error) = begin_drain(log_node, node).await? {
        return Ok(Err(error));
    }
    progress(log_node, node)
}

async fn begin_drain(log_node: &LogNode, node: NodeId) -> Changed<()> {
    if log_node.lead(|cluster_state, _| cluster_state.draining(node))?.is_some() {
        return Ok(Ok(()));
    }
    let (staying_count, needed) = log_node.read(|cluster_state| {
        let is_other = |it: &&NodeEntry| it.id != node && cluster_state.draining(it.id).is_none();
        // Both nodes of a replacement are listed, and only one will stay.
        let leaving_count = cluster_state.log_nodes().count().saturating_sub(standby::full_count(log_node));
        let leaving_count = leaving_count.min(cluster_state.log_nodes().filter(is_other).count());
        (cluster_state.placement().nodes.iter().filter(is_other).count() - leaving_count, cluster_state.replicas())
    });
    if staying_count < needed {
        return Ok(Err(AdminError::TooFewWorkers(needed as u32)));
    }
    enrol(log_node, Membership::Drain(node)).await
}

/// Whether the rest of the work of `node` finds no room. A graph may yet fit the other workers on a smaller grid.
fn is_drain_stuck(log_node: &LogNode, node: NodeId) -> FromLeader<bool> {
    let is_stuck = || {
        log_node.lead(|cluster_state, tenure| {
            let survey = Survey::new(cluster_state, &tenure.roll, tenure.now_ms());
            survey.is_drain_stuck(node) && survey.is_settled()
        })
    };
    Ok(is_stuck()? && !growth::sheds_replicas(log_node, None)? && !growth::may_make_way(log_node)? && is_stuck()?)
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
    let holds_log = |id| is_log_node(log_node, id);
    let new_id = new.id;
    let Ok(_alone) = timeout(TURN_PATIENCE, standby::take_turn(log_node)).await else { return ask_again() };
    // Meanwhile this node may have started over, and its cluster state gone back.
    log_node.confirm().await?;
    if !holds_log(old) {
        // Another node may have taken the place while `new` was listed for it.
        let is_made = holds_log(new_id) && has_seat(log_node, new_id, old)?;
        return if is_made { drain_replaced(log_node, old).await } else { Ok(Err(AdminError::NotLogNode(old))) };
    }
    if old == new_id {
        return Ok(Err(AdminError::Taken(new_id)));
    }
    // The placement also lists a node whose own joining was given up, and that never voted.
    if !has_seat(log_node, old, new_id)? && !log_node.log.voters().map_err(not_served)?.contains(&new_id) {
        return Ok(Err(AdminError::NotLogNode(old)));
    }
    let (address, machine) = (new.address.clone(), new.machine.clone());
    if let Err(error) = join(log_node, new).await? {
        return Ok(Err(error));
    }
    log_node.host.net().learn(new_id, &address);
    // Another change that was left halfway would stay so, with a member that nobody removes.
    let is_halfway = || !log_node.log.is_settled() && !log_node.log.members().contains(&new_id);
    if is_halfway() {
        log_node.log.settle_members(is_halfway).await.map_err(not_served)?;
    }
    let (log, voters) = (&log_node.log, log_node.log.voters().map_err(not_served)?);
    // A standby makes way for a log node on its machine.
    let is_beside =
        |&voter: &NodeId| log_node.read(|it| it.member(voter).is_some_and(|it| !it.roles.log && it.machine == machine));
    let beside = voters.iter().copied().find(is_beside);
    let is_lender = standby::lender(log_node, Some(new_id)) == Some(old);
    let is_replaced = if voters.contains(&new_id) && is_lender {
        Ok(false)
    } else if voters.contains(&new_id) || (beside.is_none() && !is_lender) {
        standby::while_answering(log_node, new_id, log.replace_voter(old, new_id, || holds_log(new_id))).await
    } else {
        let staying = voters.iter().copied().filter(|&voter| voter != old && Some(voter) != beside);
        let wanted = BTreeSet::from_iter(staying.chain([new_id]));
        let is_needed = wanted.len() < standby::full_count(log_node)
            || (standby::lender(log_node, Some(new_id)).is_some() && !is_lender);
        if let Some(standby) = beside.filter(|_| is_needed) {
            return Ok(Err(AdminError::Votes(standby)));
        }
        standby::while_answering(log_node, new_id, log.set_voters(&wanted, || holds_log(new_id))).await.map(|()| true)
    };
    if is_called_off(log_node, new_id)? {
        return Ok(Err(AdminError::CalledOff(new_id)));
    }
    if !is_replaced.map_err(not_served)? {
        return Ok(Err(AdminError::Taken(new_id)));
    }
    match enrol(log_node, Membership::LeaveLog(old)).await? {
        Ok(()) => drain_replaced(log_node, old).await,
        Err(error) => Ok(Err(error)),
    }
}

/// Whether `owner` votes, or will again when it returns. `partner` is the other node of a replacement.
fn has_seat(log_node: &LogNode, owner: NodeId, partner: NodeId) -> FromLeader<bool> {
    let has_vote = log_node.log.voters().map_err(not_served)?.contains(&owner);
    Ok(has_vote || standby::lender(log_node, Some(partner)) == Some(owner))
}

/// How far `node` has come in leaving. Whoever hears that it is done may destroy the node, so nothing else says that.
fn progress(log_node: &LogNode, node: NodeId) -> Changed<Progress> {
    if log_node.log.members().contains(&node) && !is_log_node(log_node, node) {
        return Ok(Ok(Progress::Moving(1)));
    }
    // Another call may have made it a full worker again just now.
    log_node.lead(|cluster_state, _| Ok(cluster_state.draining(node).unwrap_or(Progress::Moving(1))))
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
