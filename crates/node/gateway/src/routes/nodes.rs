//! The members of the cluster, and where the cells run.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use roundhouse_model::NodeId;
use roundhouse_protocol::{GetHttpAddress, NodeEntry};
use serde::Serialize;
use utoipa::ToSchema;

use super::Shared;
use crate::error::{Error, ErrorBody};
use crate::gateway::Gateway;

const ADDRESS_TIMEOUT: Duration = Duration::from_millis(500);

/// The members, and which of them run which cells.
#[derive(Serialize, ToSchema)]
pub(super) struct Layout {
    /// The cap on each node's resident memory.
    memory_bytes_max: u64,
    nodes: Vec<Member>,
    /// For each graph, its rows of cells, each with the nodes that run a copy of it.
    grids: BTreeMap<String, Vec<Vec<Vec<u32>>>>,
}

#[derive(Serialize, ToSchema)]
struct Member {
    id: u32,
    /// Nodes that name the same machine fail together.
    machine: String,
    /// So may all that name the same zone; `null` if the cluster has no zones.
    zone: Option<String>,
    /// Any of `gateway`, `log` and `worker`.
    roles: Vec<&'static str>,
    /// Where it serves clients; `null` if it does not, or if it is down and this node's configuration lacks it.
    http: Option<String>,
    /// The cap on its memory.
    memory_bytes_max: u64,
    /// Whether it has been heard from lately; `null` while the log's leader is out of reach.
    live: Option<bool>,
    /// The version of its program; `null` unless it is live.
    version: Option<String>,
    /// The newest format which that program knows; `null` unless it is live.
    newest_format: Option<u8>,
    /// Its memory. This and the counts below are `null` unless it is live.
    resident_bytes: Option<u64>,
    /// How many other nodes it has exchanged a message with in the last ten seconds. Reads are never counted.
    peers: Option<u64>,
    /// How many messages it has sent to other nodes or received from them, since it started.
    messages: Option<u64>,
    /// The size of those that it sent.
    sent_bytes: Option<u64>,
    /// The size of those that it received.
    received_bytes: Option<u64>,
}

async fn http_address(gateway: &Gateway, node: NodeId) -> Option<(NodeId, String)> {
    let address = match gateway.plan.cluster().node(node) {
        Some(listed) => listed.http_address(),
        None => gateway.host.call(node, &GetHttpAddress, ADDRESS_TIMEOUT).await.ok()?,
    };
    Some((node, address))
}

/// The nodes and the grids.
#[utoipa::path(
    get, path = "/v1/nodes", tag = "operate",
    responses(
        (status = 200, description = "As this node has last heard.", body = Layout),
        (status = 503, description = "It has not heard yet.", body = ErrorBody),
    ),
)]
pub(super) async fn nodes(State(gateway): Shared) -> Result<Json<Layout>, Error> {
    let heard = gateway.vitals.ask().await;
    let placement = gateway.cells.placement().ok_or_else(|| Error::unavailable("this node is catching up"))?;
    let gateways = placement.nodes.iter().filter(|node| node.roles.gateway);
    let addresses = join_all(gateways.map(|node| http_address(&gateway, node.id))).await;
    let addresses = BTreeMap::from_iter(addresses.into_iter().flatten());
    let member = |NodeEntry { id, machine, zone, roles, memory_bytes, .. }: &NodeEntry| {
        let vitals = heard.as_ref().and_then(|heard| heard.get(id));
        Member {
            id: id.0,
            machine: machine.clone(),
            zone: zone.clone(),
            roles: roles.names(),
            http: addresses.get(id).cloned(),
            memory_bytes_max: *memory_bytes,
            live: heard.is_some().then_some(vitals.is_some()),
            version: vitals.map(|vitals| vitals.version.to_string()),
            newest_format: vitals.map(|vitals| vitals.newest_format.0),
            resident_bytes: vitals.map(|vitals| vitals.resident_bytes),
            peers: vitals.map(|vitals| vitals.peers),
            messages: vitals.map(|vitals| vitals.messages),
            sent_bytes: vitals.map(|vitals| vitals.sent_bytes),
            received_bytes: vitals.map(|vitals| vitals.received_bytes),
        }
    };
    let grids = placement.measures.values().filter(|measure| !measure.graph.is_dropped()).map(|measure| {
        let cells: Vec<Vec<u32>> =
            measure.replica_nodes.iter().map(|nodes| nodes.iter().map(|node| node.0).collect()).collect();
        let columns = measure.graph.layout.setup.grid.columns;
        (measure.graph.name.clone(), cells.chunks(columns.into()).map(<[_]>::to_vec).collect())
    });
    let memory_bytes_max = placement.nodes.iter().map(|node| node.memory_bytes).max().unwrap_or(0);
    Ok(Json(Layout { memory_bytes_max, nodes: placement.nodes.iter().map(member).collect(), grids: grids.collect() }))
}
