//! Searching for a placement that has room for a refused request, and setting the leader to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::leader::{Refused, Shift, Survey};
use roundhouse_cluster_state::{ClusterState, NewGraph, Obstacle};
use roundhouse_model::LayoutId;
use roundhouse_protocol::{FromLeader, Request};
use roundhouse_rounds::Method;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::growth::{self, aside};
use crate::log_node::LogNode;

/// A search in vain answers for requests that are no smaller for this long.
const VAIN_FOR: Duration = Duration::from_secs(1);
/// A request that needs no shifts waits this long for the moves that are under way, unless a cell is among them. There may be none.
const SETTLING_MAX: Duration = Duration::from_secs(10);

/// What searches have lately found for each graph. They take turns by the lock.
#[derive(Clone, Default)]
pub(crate) struct Searches(Arc<Mutex<Findings>>);

#[derive(Default)]
struct Findings {
    /// When the last search in vain ended, and how many bytes it was for.
    vain: BTreeMap<LayoutId, (Instant, u64)>,
    /// When the first and the last of some searches in a row found that no shifts are needed.
    settling: BTreeMap<LayoutId, [Instant; 2]>,
}

/// Whether cells or relays are about to move, after which `request` may fit.
pub(crate) async fn makes_room(log_node: &LogNode, request: &Request) -> FromLeader<bool> {
    let (bytes, request) = (request.reserve_bytes.iter().map(|it| it.1).max().unwrap_or(0), request.clone());
    repack(log_node, request.measure, bytes, move |survey| survey.shifts_for(&request)).await
}

/// The same for the dropped graph `measure`.
pub(crate) async fn makes_room_for_undrop(log_node: &LogNode, measure: LayoutId) -> FromLeader<bool> {
    Ok(growth::sheds_replicas(log_node, None)?
        || repack(log_node, measure, u64::MAX, move |survey| survey.shifts_for_undrop(measure)).await?
        || exact_graphs_yield(log_node).await?)
}

/// Whether exact graphs are about to give up their method, for the sake of a graph that has no cells yet.
async fn exact_graphs_yield(log_node: &LogNode) -> FromLeader<bool> {
    let (has_exact, next) = log_node.read(|it| {
        let is_exact = |id| it.placement().measures[&id].graph.layout.method == Method::Exact;
        (it.graphs().any(is_exact), it.placement().next_measure)
    });
    Ok(has_exact && Box::pin(growth::makes_room(log_node, Refused::of_creation(next))).await?)
}

/// The same for a new graph. For one that a restore wants on certain nodes, unused graphs give up their cells first.
/// For any other, only exact graphs give up their method.
pub(crate) async fn makes_room_for_placing(log_node: &LogNode, new: &NewGraph) -> FromLeader<bool> {
    let (measure, new) = (log_node.read(|cluster_state| cluster_state.placement().next_measure), new.clone());
    if new.placing.is_none() {
        return exact_graphs_yield(log_node).await;
    }
    Ok(growth::makes_room(log_node, Refused::of_placing(measure)).await?
        || repack(log_node, measure, u64::MAX, move |survey| survey.shifts_for_placing(&new)).await?)
}

/// The same for the spare room, if that has been lost. It takes its turns under a number that no graph has.
pub(crate) async fn wins_spare_room_back(log_node: &LogNode) -> FromLeader<bool> {
    if log_node.read(ClusterState::lacks_spare_room_until_a_checkpoint) {
        ask_for_checkpoints(log_node)?;
    }
    let (is_lost, measure) = log_node.lead(|it, _| (it.has_lost_spare_room(), it.placement().next_measure))?;
    Ok(is_lost && repack(log_node, measure, u64::MAX, |survey| survey.shifts_for_spare_room()).await?)
}

async fn repack(
    log_node: &LogNode,
    measure: LayoutId,
    bytes: u64,
    search: impl FnOnce(&Survey) -> Option<Vec<Shift>> + Send + 'static,
) -> FromLeader<bool> {
    let searches = log_node.lead(|_, tenure| tenure.growth.searches.clone())?;
    let Findings { vain, settling } = &mut *searches.0.lock().await;
    settling.retain(|_, [_, last]| last.elapsed() < SETTLING_MAX);
    vain.retain(|_, (at, _)| at.elapsed() < VAIN_FOR);
    let (is_repacking, has_turn) = log_node.lead(|cluster_state, tenure| {
        (tenure.roll.is_repacking(tenure.now_ms()), tenure.roll.may_repack_for(cluster_state, measure, tenure.now_ms()))
    })?;
    if is_repacking || !has_turn || vain.get(&measure).is_some_and(|&(_, least)| least <= bytes) {
        return Ok(is_repacking);
    }
    let Some(shifts) = aside(log_node, search).await? else {
        vain.insert(measure, (Instant::now(), bytes));
        return Ok(false);
    };
    if shifts.is_empty() {
        let [first, last] = settling.entry(measure).or_insert([Instant::now(); 2]);
        *last = Instant::now();
        return Ok(first.elapsed() < SETTLING_MAX || log_node.read(ClusterState::is_cell_in_transit));
    }
    settling.remove(&measure);
    tracing::info!(%measure, ?shifts, "making room by moving work");
    ask_for_checkpoints(log_node)?;
    log_node.lead(|cluster_state, tenure| {
        let now_ms = tenure.now_ms();
        tenure.roll.repack(cluster_state, measure, shifts, now_ms);
        true
    })
}

/// A cell takes the room for its replay along, until a checkpoint frees that.
fn ask_for_checkpoints(log_node: &LogNode) -> FromLeader<()> {
    log_node.remedies.send_replace(log_node.read(|cluster_state| cluster_state.remedies(Obstacle::Past)));
    log_node.lead(|_, tenure| tenure.wanted_room_ms = Some(tenure.now_ms()))
}
