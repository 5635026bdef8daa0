//! The routes for operators and load balancers.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use roundhouse_environment::Version;
use roundhouse_protocol::{MeasureStatus, Status};
use serde::Serialize;
use utoipa::ToSchema;

use super::Shared;
use crate::error::{Error, ErrorBody};
use crate::guard::TokenFaults;

/// Whether this node has caught up.
#[utoipa::path(
    get, path = "/healthz", tag = "operate",
    responses(
        (status = 200, description = "It has.", body = String),
        (status = 503, description = "Not yet.", body = ErrorBody),
    ),
)]
pub(super) async fn healthz(State(gateway): Shared) -> Result<&'static str, Error> {
    if gateway.has_caught_up() { Ok("ok\n") } else { Err(Error::unavailable("this node is catching up")) }
}

/// Whether this node has caught up since it started. Unlike `/healthz` it stays so without a quorum, as stale reads still work.
#[utoipa::path(
    get, path = "/readyz", tag = "operate",
    responses(
        (status = 200, description = "It has.", body = String),
        (status = 503, description = "Not yet.", body = ErrorBody),
    ),
)]
pub(super) async fn readyz(State(gateway): Shared) -> Result<&'static str, Error> {
    if gateway.serves_stale_reads() { Ok("ok\n") } else { healthz(State(gateway)).await }
}

/// How the cluster is doing. Only `version`, `format`, `healthy`, `problems` and `needs_operator` are known while the log's leader is out of reach.
#[derive(Default, Serialize, ToSchema)]
pub(super) struct ClusterStatus {
    /// The version of the program on the node that answers. `/v1/nodes` has that of each node.
    version: String,
    /// The format that the cluster stores and sends. It rises once the programs of all members know a later one.
    format: u8,
    /// All saved data has its full number of replicas, and results are being published.
    healthy: bool,
    /// Why not, if not.
    problems: Vec<String>,
    /// The log has stopped rather than lose saved updates. `problems` says which disks to put back, or how to give them up.
    needs_operator: bool,
    /// What an operator should see to, although the cluster may be healthy. Each says what would help.
    warnings: Vec<String>,
    /// The node that leads the log.
    leader: Option<u32>,
    /// The batch that takes updates now.
    open_batch: Option<u64>,
    /// For each graph, the newest batch that its measure has published.
    published: BTreeMap<String, u64>,
    /// For each graph, how many updates it has ever been given.
    saved_updates: BTreeMap<String, u64>,
    /// For each graph, how long the oldest saved update that is in no result yet has waited; 0 if there is none.
    waiting_ms: BTreeMap<String, u64>,
    /// For each graph, the longest time from saving to publishing in the latest result that had updates.
    freshness_ms: BTreeMap<String, u64>,
    /// For each graph, the memory that its cells have, over all their copies.
    memory_bytes: BTreeMap<String, u64>,
    /// The nodes that have not been heard from lately.
    silent: Vec<u32>,
    /// The share of its room that the fullest node has given out.
    fullness: Option<f64>,
    /// The size of the log since it was last cut.
    log_bytes: Option<u64>,
    /// How far batch time is ahead of the clocks of most log nodes, if those agree. It is negative while a jump of theirs is held.
    clock_offset_ms: Option<i64>,
    /// How far the freshest archive of `backup --follow` is behind, if there is any.
    archive_lag_ms: Option<u64>,
    /// Writes and results would go on if any one more node were lost.
    survives_node_loss: bool,
    /// If not: what would stop, and what would help.
    single_point_of_failure: Option<String>,
}

/// How the cluster is doing.
#[utoipa::path(
    get, path = "/v1/status", tag = "operate",
    responses((status = 200, description = "As of less than 2 s ago.", body = ClusterStatus)),
)]
pub(super) async fn status(State(gateway): Shared, faults: Option<Extension<TokenFaults>>) -> Json<ClusterStatus> {
    let (version, format) = (Version::current().to_string(), gateway.host.format().0);
    let Some(Status {
        mut problems,
        mut warnings,
        leader,
        open_batch,
        measures,
        silent,
        fullness,
        log_bytes,
        clock_offset_ms,
        archive_lag_ms,
        single_point_of_failure,
        ..
    }) = gateway.status.ask().await.map(Arc::unwrap_or_clone)
    else {
        let obstacles = gateway.log_obstacles.ask().await;
        let needs_operator = obstacles.iter().any(|obstacle| obstacle.needs_operator);
        let mut problems = vec!["this node cannot reach a leader of the log".to_owned()];
        problems.extend(obstacles.into_iter().map(|obstacle| obstacle.words));
        return Json(ClusterStatus { version, format, problems, needs_operator, ..ClusterStatus::default() });
    };
    if !gateway.has_caught_up() {
        problems.push("this node is catching up".to_owned());
    }
    warnings.extend(gateway.graphs.at_hand().iter().filter_map(|graph| gateway.graphs.warning(graph)));
    let faults = faults.into_iter().flat_map(|Extension(TokenFaults(faults))| faults);
    warnings.extend(faults.map(|fault| format!("node {} refuses some tokens, as it {fault}", gateway.host.id())));
    let by_graph = |figure: fn(&MeasureStatus) -> u64| {
        measures.values().map(|measure| (measure.name.clone(), figure(measure))).collect()
    };
    Json(ClusterStatus {
        version,
        format,
        healthy: problems.is_empty(),
        needs_operator: false,
        problems,
        warnings,
        leader: Some(leader.0),
        open_batch: Some(open_batch.0),
        published: by_graph(|measure| measure.published.0),
        saved_updates: by_graph(|measure| measure.saved_updates),
        waiting_ms: by_graph(|measure| measure.waiting_ms),
        freshness_ms: by_graph(|measure| measure.freshness_ms),
        memory_bytes: by_graph(|measure| measure.memory_bytes),
        silent: silent.into_iter().map(|node| node.0).collect(),
        fullness: Some(fullness),
        log_bytes: Some(log_bytes),
        clock_offset_ms,
        archive_lag_ms,
        survives_node_loss: single_point_of_failure.is_none(),
        single_point_of_failure,
    })
}
