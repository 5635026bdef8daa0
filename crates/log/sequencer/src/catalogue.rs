//! Creating graphs, and keeping the gateways up to date with them and their results.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::leader::Survey;
use roundhouse_cluster_state::{Answer, ClusterState, Command, NewGraph};
use roundhouse_model::NodeId;
use roundhouse_protocol::{
    CreateError, CreateGraph, Created, FromLeader, GetGraph, NotServed, PlacementNews, SetQuota, SetQuotaWithTicket,
    VoidTicket, Watch, Watched,
};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::log_node::{LogNode, Tenure, ask_again};
use crate::sources::read_confirmed;
use crate::{growth, repacking};

const WATCH_WAIT_MAX: Duration = Duration::from_secs(30);
/// How long a new graph waits for room, which a job or a drop may be about to give back.
const ROOM_WAIT: Duration = Duration::from_secs(2);
/// The same while a dropped graph makes its last checkpoint, and for one that must have certain nodes. A restore has just
/// dropped the graphs that were on those.
pub(crate) const LONG_ROOM_WAIT: Duration = Duration::from_secs(6);
pub(crate) const ROOM_PAUSE: Duration = Duration::from_millis(100);
/// A gateway that has not called for this long is cut off, and a change of the catalogue does not wait for it.
const GATEWAY_SILENCE: Duration = Duration::from_secs(1);
const GATEWAY_PAUSE: Duration = Duration::from_millis(2);

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    tokio::spawn(wake_relays(log_node.clone()));
    let (server, turn) = (log_node.clone(), Arc::new(Mutex::new(())));
    log_node.serve_rare(ask_again, move |call| create(server.clone(), turn.clone(), call));
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |SetQuotaWithTicket(SetQuota(name, max_bytes), ticket)| {
        set_quota(server.clone(), Command::SetQuotaWithTicket(name, max_bytes, ticket))
    });
    let server = log_node.clone();
    log_node
        .serve_rare(ask_again, move |GetGraph(name)| read_confirmed(server.clone(), move |it| it.graph_state(&name)));
    let server = log_node.clone();
    log_node.serve(ask_again, move |call| watch(server.clone(), call));
}

async fn create(
    log_node: Arc<LogNode>,
    turn: Arc<Mutex<()>>,
    CreateGraph { name, definition, max_bytes, ticket, placing }: CreateGraph,
) -> FromLeader<Result<Created, CreateError>> {
    let Some(kind) = log_node.kinds.get(&definition.measure) else { return Ok(Err(CreateError::Measure)) };
    let shape = log_node.lead(|cluster_state, _| match &placing {
        Some(placing) => cluster_state.shape_like(&log_node.plan, &**kind, placing),
        None => {
            let method = cluster_state.first_method(&log_node.plan, &**kind);
            Some(cluster_state.first_shape(&log_node.plan, kind.is_urgent(), method))
        }
    })?;
    let Some((layout, policy)) = shape else { return Ok(Err(CreateError::Room)) };
    let placing = log_node.read(|state| placing.map(|it| state.for_first_replicas(&log_node.plan, policy, it)));
    let empty = kind.build(&definition, &layout).empty();
    let new = NewGraph { name, definition, layout, policy, empty, ticket, placing };
    let is_room_due =
        new.placing.is_some() || log_node.read(|cluster_state| cluster_state.winding_down().next().is_some());
    let deadline = Instant::now() + if is_room_due { LONG_ROOM_WAIT } else { ROOM_WAIT };
    log_node.confirm().await?;
    loop {
        match try_create(&log_node, &turn, &new, max_bytes).await? {
            Err(CreateError::Room) if Instant::now() < deadline => {
                if !growth::sheds_replicas(&log_node, None)? {
                    Box::pin(repacking::makes_room_for_placing(&log_node, &new)).await?;
                }
                sleep(ROOM_PAUSE).await;
            }
            Err(CreateError::Room) if log_node.lead(may_get_room)? || growth::sheds_replicas(&log_node, None)? => {
                return Err(NotServed::Unsure);
            }
            Err(CreateError::Room) if Box::pin(repacking::makes_room_for_placing(&log_node, &new)).await? => {
                return Err(NotServed::Unsure);
            }
            Err(error) => return Ok(Err(error)),
            Ok(created) => {
                await_gateways(&log_node).await;
                return Ok(Ok(created));
            }
        }
    }
}

async fn set_quota(log_node: Arc<LogNode>, command: Command) -> FromLeader<Result<bool, VoidTicket>> {
    let answer = log_node.propose(command).await?;
    if let Answer::Void(void) = answer {
        return Ok(Err(void));
    }
    await_gateways(&log_node).await;
    Ok(Ok(answer == Answer::Noted))
}

/// Whether room may be about to come: a dropped graph's cells are stopping, or some workers have yet to be heard.
pub(crate) fn may_get_room(cluster_state: &ClusterState, tenure: &mut Tenure) -> bool {
    cluster_state.winding_down().next().is_some()
        || Survey::new(cluster_state, &tenure.roll, tenure.now_ms()).is_awaiting_workers()
}

/// Graphs take their `turn`, so that each is placed knowing of the last.
async fn try_create(
    log_node: &LogNode,
    turn: &Mutex<()>,
    new: &NewGraph,
    max_bytes: Option<u64>,
) -> FromLeader<Result<Created, CreateError>> {
    let _turn = turn.lock().await;
    if let Some(answer) = log_node.lead(|cluster_state, _| cluster_state.forestall_within(new, max_bytes))? {
        return Ok(answer);
    }
    let assignments =
        log_node.lead(|cluster_state, tenure| Survey::new(cluster_state, &tenure.roll, tenure.now_ms()).place(new))?;
    let Some(assignments) = assignments else { return Ok(Err(CreateError::Room)) };
    let workers = Vec::from_iter(assignments.iter().map(|&(node, ..)| node));
    let command = Command::CreateWithin(Box::new(new.clone()), assignments, max_bytes);
    let Answer::Created(created) = log_node.propose(command).await? else {
        unreachable!("a graph is created or refused");
    };
    announce(log_node, workers);
    Ok(created)
}

/// Tells the gateways and a graph's `workers` of it. The first updates may follow at once, and the next heartbeats would fetch the
/// placement up to 0.7 s later.
pub(crate) fn announce(log_node: &LogNode, mut workers: Vec<NodeId>) {
    let placement = log_node.read(|cluster_state| {
        workers.extend(gateways(cluster_state));
        cluster_state.placement().clone()
    });
    workers.sort_unstable();
    workers.dedup();
    log_node.host.tell(workers, &PlacementNews::Whole(placement));
}

/// Waits until every gateway that is in touch has the catalogue as it is now.
///
/// A gateway answers a read with `min_batch` by itself. Without this wait, a client that had dropped a graph could still
/// be shown it, and under its name even after a new one had been created.
pub(crate) async fn await_gateways(log_node: &LogNode) {
    let (version, deadline) =
        (log_node.read(|cluster_state| cluster_state.placement().members_version), Instant::now() + GATEWAY_SILENCE);
    let is_told = |cluster_state: &ClusterState, tenure: &mut Tenure| {
        gateways(cluster_state).all(|node| match tenure.watchers.get(&node) {
            Some(&(known, at)) => known >= version || at.elapsed() >= GATEWAY_SILENCE,
            None => Duration::from_millis(tenure.age_ms()) >= GATEWAY_SILENCE,
        })
    };
    while log_node.lead(is_told) != Ok(true) && Instant::now() < deadline {
        sleep(GATEWAY_PAUSE).await;
    }
}

fn gateways(cluster_state: &ClusterState) -> impl Iterator<Item = NodeId> {
    cluster_state.placement().nodes.iter().filter(|node| node.roles.gateway).map(|node| node.id)
}

/// Tells the relays of an idle graph that it has an update. Their next heartbeats would fetch the placement up to 0.7 s later.
async fn wake_relays(log_node: Arc<LogNode>) {
    let (mut news, mut known) = (log_node.news(), log_node.read(|cluster_state| cluster_state.placement().clone()));
    loop {
        news.wait(Instant::now() + WATCH_WAIT_MAX).await;
        let placement = log_node.read(|cluster_state| cluster_state.placement().clone());
        if placement.version != known.version && log_node.status.borrow().is_leading {
            let was_idle = |measure| known.measures.get(measure).is_some_and(|part| part.idle_after.is_some());
            let woken =
                placement.measures.iter().filter(|&(measure, part)| part.idle_after.is_none() && was_idle(measure));
            let relays = BTreeSet::from_iter(woken.flat_map(|(_, part)| part.relays.concat()));
            if let Some(amendment) =
                PlacementNews::of(&placement, placement.members_version).filter(|_| !relays.is_empty())
            {
                log_node.host.tell(relays, &amendment);
            }
        }
        known = placement;
    }
}

async fn watch(log_node: Arc<LogNode>, call: Watch) -> FromLeader<Watched> {
    log_node.lead(|cluster_state, tenure| {
        tenure.watchers.insert(call.gateway, (call.version, Instant::now()));
        tenure.rough_edges.insert(call.gateway, call.rough_edges.clone());
        tenure.rough_edges.retain(|node, ids| !ids.is_empty() && tenure.watchers[node].1.elapsed() < WATCH_WAIT_MAX);
        if tenure.roll.hear_readers(cluster_state, &call.awaited) {
            log_node.close_asked.notify_one();
        }
    })?;
    let deadline = Instant::now() + Duration::from_millis(call.wait_ms.into()).min(WATCH_WAIT_MAX);
    log_node.lead_until(deadline, |cluster_state, _| cluster_state.has_news(&call)).await?;
    // A gateway proves that it has the newest only by a call that does not wait. What any leader has applied may be shown.
    // But one that has been deposed may lack what its successor has told the gateway.
    if log_node.lead(|cluster_state, _| cluster_state.lacks_what_was_heard(&call))? {
        log_node.confirm().await?;
    } else if call.wait_ms == 0 || call.after.is_none() {
        log_node.vouch().await?;
    }
    let is_alone = log_node.is_alone();
    // Not a plain read: a node whose disk has just failed steps down, and its cluster state goes back to the cut.
    log_node.lead(|cluster_state, tenure| Watched {
        leaders_mark: Some(log_node.mark(tenure)),
        is_alone,
        rough_edges: tenure
            .rough_edges
            .iter()
            .filter(|it| *it.0 != call.gateway)
            .flat_map(|it| it.1)
            .copied()
            .collect(),
        ..cluster_state.news(&call)
    })
}
