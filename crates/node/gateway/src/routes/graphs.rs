//! The catalogue: creating, listing and dropping graphs.

use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use roundhouse_keys::Grant;
use roundhouse_protocol::{
    CreateError, CreateGraph, DropAndKeep, DropError, DropGraph, GetGraph, GraphEntry, Placing, Refusal, Ticket,
    VoidTicket,
};
use roundhouse_rounds::{Costs, Kinds};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Meant, Params, Restricted, Segment, Shown};
use super::quota::checked;
use super::weight::Weight;
use crate::error::{Error, ErrorBody};
use crate::graphs::Graphs;
use crate::write::Number;

const NAME_BYTES_MAX: usize = 64;
const DEFINITION_BYTES_MAX: usize = 4 << 10;
/// Enough for the `placing` of the largest grid. There is memory for one such at a time.
const LONG_DEFINITION_BYTES_MAX: usize = 32 << 10;
pub(super) const LOG_TIMEOUT: Duration = Duration::from_secs(8);

/// What a matching strives for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Objective {
    MaxWeight,
    MinCost,
}

/// What a graph is to be.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Definition {
    /// `matching`, `betweenness`, or another measure that the cluster's program has.
    measure: String,
    /// Whether edges have weights. A matching has none unless it is asked to, and betweenness always has.
    weighted: Option<bool>,
    /// To how many places weights are rounded, with halves to even. Without it, they must be whole.
    #[schema(maximum = 6)]
    decimals: Option<u8>,
    /// For a matching. With `min_cost`, an edge's `weight` is its cost, and must be given.
    objective: Option<Objective>,
    /// With `min_cost`: what a left vertex without a pair costs. Every edge costs less. By default, the most that fits.
    unmatched_cost: Option<Weight>,
    /// For a matching: the least gain for which an unclaimed pair is worth undoing.
    switch_cost: Option<Weight>,
    /// Whether vertices are numbers, or strings of 1 to 128 bytes.
    #[serde(default)]
    ids: Ids,
    /// For betweenness: whether an edge leads from its `src` to its `dst` only.
    directed: Option<bool>,
    /// For betweenness: whether scores count the amounts that the op `demand` sets, and not all pairs alike.
    demand: Option<bool>,
    /// For betweenness: how long a result may be put off to save work, while no reader waits for it.
    #[schema(value_type = Option<u64>, maximum = 60000, default = 10000)]
    refresh_ms: Option<Number>,
    /// The most memory that its cells may take, over all their copies. Inserts that could pass it get 507.
    #[schema(value_type = Option<u64>, minimum = 1048576)]
    max_bytes: Option<Number>,
    /// For `roundhouse restore`: the grid, the nodes and the memory that the graph had in an equal cluster.
    #[schema(value_type = Option<Object>)]
    placing: Option<Placing>,
}

/// What a graph's vertices are called by.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(super) enum Ids {
    #[default]
    Number,
    Text,
}

/// The batch at which a graph was created, and was empty.
#[derive(Serialize, ToSchema)]
pub(super) struct Creation {
    batch: u64,
}

/// Create a graph.
#[utoipa::path(
    put, path = "/v1/graphs/{graph}", tag = "graphs",
    params(("graph" = String, Path, pattern = "^[a-z0-9_-]{1,64}$")), request_body = Definition,
    responses(
        (status = 201, description = "It is created, and as safe as a saved update.", body = Creation),
        (status = 200, description = "It exists with that definition.", body = Creation),
        (status = 400, description = "The name or the definition is wrong.", body = ErrorBody),
        (status = 409, description = "It exists with another definition.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
        (status = 507, description = "There is no room for it.", body = ErrorBody),
    ),
)]
pub(super) async fn create_graph(
    State(gateway): Shared,
    Segment(name): Segment,
    Shown(ticket): Shown,
    Restricted(is_restricted): Restricted,
    body: Body,
) -> Result<(StatusCode, Json<Creation>), Error> {
    if !is_graph_name(&name) {
        return Err(Error::bad_request("a graph's name is 1 to 64 of a-z0-9_-"));
    }
    let example = r#"a definition is like {"measure": "matching", "weighted": true}"#;
    let unread = |cause| Error::bad_request(example).or_unreadable(cause);
    let is_long = (DEFINITION_BYTES_MAX + 1..=LONG_DEFINITION_BYTES_MAX).contains(&(body.size_hint().lower() as usize));
    let busy = |_| Error::unavailable("another long definition is being read: send it again");
    let _turn = is_long.then(|| gateway.graphs.long_definition.try_acquire()).transpose().map_err(busy)?;
    let bytes_max = if is_long { LONG_DEFINITION_BYTES_MAX } else { DEFINITION_BYTES_MAX };
    let body = to_bytes(body, bytes_max).await.map_err(unread)?;
    let Definition {
        measure,
        weighted,
        decimals,
        ids,
        objective,
        unmatched_cost,
        switch_cost,
        directed,
        demand,
        refresh_ms,
        max_bytes,
        placing,
    } = serde_json::from_slice(&body).map_err(|error| Error::bad_request(format!("{example}: {error}")))?;
    let [unmatched, switch] = [unmatched_cost, switch_cost].map(|cost| cost.map(|Weight(cost)| cost));
    let costs = Costs { is_minimised: objective.map(|it| it == Objective::MinCost), unmatched, switch };
    let definition = gateway
        .graphs
        .kinds
        .define(&measure, weighted.or(costs.is_minimised.filter(|&is_minimised| is_minimised)))
        .and_then(|it| it.with_decimals(decimals))
        .and_then(|it| gateway.graphs.kinds.with_costs(it, costs))
        .and_then(|it| gateway.graphs.kinds.refine(it, directed, refresh_ms.map(|Number(ms)| ms)))
        .and_then(|it| gateway.graphs.kinds.with_ids(it, ids == Ids::Text))
        .and_then(|it| gateway.graphs.kinds.with_demand(it, demand))
        .map_err(Error::bad_request)?;
    let max_bytes = max_bytes.map(|Number(bytes)| checked(bytes)).transpose()?;
    if ticket == Some(Ticket::Renewal) {
        return Err(Error::bad_request("only a write can renew a ticket"));
    }
    // A placing sets memory aside, and may take the spare room of all graphs.
    let placing = placing.filter(|_| !is_restricted);
    let (log, call) = (&gateway.log, &CreateGraph { name: name.clone(), definition, max_bytes, ticket: None, placing });
    let ask = |ticket| async move {
        Ok(match log.ask_once(&CreateGraph { ticket: Some(ticket), ..call.clone() }, LOG_TIMEOUT).await? {
            Err(CreateError::Void(ticket)) => Err(VoidTicket(ticket)),
            created => Ok(created),
        })
    };
    let created = gateway.graphs.change(ticket, ask).await?;
    let created = created.map_err(|error| {
        let (status, code) = match error {
            CreateError::Taken(_) | CreateError::OtherQuota => (StatusCode::CONFLICT, "conflict"),
            CreateError::Void(ticket) => return Refusal::Void { ticket }.into(),
            CreateError::Measure => (StatusCode::BAD_REQUEST, "bad_request"),
            CreateError::Room | CreateError::TooMany(_) => (StatusCode::INSUFFICIENT_STORAGE, "full"),
        };
        Error::new(status, code, format!("the graph {name} cannot be created: {error}"))
    })?;
    Ok((if created.is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(Creation { batch: created.batch.0 })))
}

pub(super) fn is_graph_name(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"_-".contains(&byte);
    (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed)
}

/// The graph that was dropped.
#[derive(Serialize, ToSchema)]
pub(super) struct Dropped {
    name: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct DropOptions {
    /// Drop it only if it has no source, and its state still has this `saved_updates`.
    saved_updates: Option<u64>,
    /// Keep nothing of it, so that it cannot be brought back.
    #[serde(default)]
    purge: bool,
}

/// Drop a graph.
///
/// It is kept on the disks for a day, and `undrop` brings it back.
#[utoipa::path(
    delete, path = "/v1/graphs/{graph}", tag = "graphs", params(("graph" = String, Path), Meant, DropOptions),
    responses(
        (status = 200, description = "It is dropped. Its room comes back within two minutes.", body = Dropped),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 409, description = "It has been written to since `saved_updates`, or has a source.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
    ),
)]
pub(super) async fn drop_graph(
    State(gateway): Shared,
    Segment(name): Segment,
    Params(meant): Params<Meant>,
    Params(DropOptions { saved_updates, purge }): Params<DropOptions>,
    Shown(ticket): Shown,
) -> Result<Json<Dropped>, Error> {
    if !is_graph_name(&name) {
        return Err(Error::no_graph(&name));
    }
    let (log, name, has_only_id) = (&gateway.log, &name, meant.graph_id.is_some() && ticket.is_none());
    let ask = |ticket| async move {
        let call =
            DropGraph { name: name.clone(), id: meant.graph_id, saved_updates, ticket: Some(ticket), has_only_id };
        let answer = match purge {
            true => log.ask_once(&call, LOG_TIMEOUT).await?,
            false => log.ask_once(&DropAndKeep(call), LOG_TIMEOUT).await?,
        };
        match answer {
            Ok(()) => Ok(Ok(Json(Dropped { name: name.clone() }))),
            Err(DropError::Void(ticket)) => Ok(Err(VoidTicket(ticket))),
            Err(DropError::Missing) => Err(meant.absence(name)),
            Err(DropError::Changed) => {
                let message = format!("the graph {name} is not dropped: it has been written to, or has a source");
                Err(Error::new(StatusCode::CONFLICT, "conflict", message))
            }
        }
    };
    gateway.graphs.change(ticket, ask).await
}

/// The catalogue.
#[derive(Serialize, ToSchema)]
pub(super) struct Catalogue {
    /// In order of name.
    graphs: Vec<Listed>,
}

/// One graph of the catalogue.
#[derive(Serialize, ToSchema)]
pub(super) struct Listed {
    name: String,
    #[serde(flatten)]
    definition: Described,
    /// Its quota, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    max_bytes: Option<u64>,
}

impl Listed {
    fn new(GraphEntry { name, definition, .. }: &GraphEntry, graphs: &Graphs) -> Self {
        Self {
            name: name.clone(),
            definition: Described::new(definition, &graphs.kinds),
            max_bytes: graphs.max_bytes(name),
        }
    }
}

/// What a graph is.
#[derive(Serialize, ToSchema)]
pub(super) struct Described {
    measure: String,
    weighted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    decimals: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    objective: Option<Objective>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unmatched_cost: Option<Weight>,
    #[serde(skip_serializing_if = "Option::is_none")]
    switch_cost: Option<Weight>,
    #[serde(skip_serializing_if = "Option::is_none")]
    ids: Option<Ids>,
    #[serde(skip_serializing_if = "Option::is_none")]
    directed: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refresh_ms: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    demand: Option<bool>,
}

impl Described {
    pub fn new(definition: &roundhouse_rounds::Definition, kinds: &Kinds) -> Self {
        let takes = |field| kinds.takes(&definition.measure, field);
        let amount = |units| Weight(definition.rules(true).decimal(units));
        Self {
            measure: definition.measure.clone(),
            weighted: definition.is_weighted,
            decimals: definition.decimals,
            objective: definition.unmatched_cost.map(|_| Objective::MinCost),
            unmatched_cost: definition.unmatched_cost.map(amount),
            switch_cost: definition.switch_cost.map(amount),
            ids: definition.has_text_ids.then_some(Ids::Text),
            directed: takes("directed").then_some(definition.is_directed),
            demand: definition.has_demand.then_some(true),
            refresh_ms: takes("refresh_ms").then_some(definition.refresh_ms),
        }
    }
}

/// List the graphs, or those that the token is for.
#[utoipa::path(
    get, path = "/v1/graphs", tag = "graphs",
    responses(
        (status = 200, description = "It reflects every creation and drop that was answered before.", body = Catalogue),
        (status = 503, description = "No quorum is within reach.", body = ErrorBody),
    ),
)]
pub(super) async fn list_graphs(
    State(gateway): Shared,
    grant: Option<Extension<Grant>>,
) -> Result<Json<Catalogue>, Error> {
    gateway.graphs.confirm().await?;
    let mut graphs =
        Vec::from_iter(gateway.graphs.at_hand().iter().map(|graph| Listed::new(&graph.entry, &gateway.graphs)));
    graphs.retain(|graph| grant.as_ref().is_none_or(|grant| grant.covers(&graph.name)));
    graphs.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(Json(Catalogue { graphs }))
}

/// One graph's definition.
///
/// The header `Roundhouse-Graph-Id` has the `id` of its state.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}", tag = "graphs", params(("graph" = String, Path)),
    responses(
        (status = 200, description = "It may be stale on a node that is cut off.", body = Listed),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 503, description = "No quorum is within reach.", body = ErrorBody),
    ),
)]
pub(super) async fn get_graph(State(gateway): Shared, Segment(name): Segment) -> Result<impl IntoResponse, Error> {
    let graph = gateway.graphs.get(&name).await?;
    Ok((
        [("roundhouse-graph-id", graph.entry.public_id().to_string())],
        Json(Listed::new(&graph.entry, &gateway.graphs)),
    ))
}

/// What the log holds of a graph, whether or not a result shows it yet.
#[derive(Serialize, ToSchema)]
pub(super) struct Held {
    /// Tells it from every other graph that ever has its name. An undrop may give it a new one.
    id: u64,
    #[serde(flatten)]
    definition: Described,
    /// Its quota, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    max_bytes: Option<u64>,
    /// How many updates and claims it has been given since its creation.
    saved_updates: u64,
    /// How many of them its newest result lacks.
    unpublished_updates: u64,
    /// How many sources it has.
    sources: u32,
    /// No claim has been saved in a later batch. So none is judged after a release that is in one.
    claims_through: u64,
    /// Whether anything in it is yet to run out. It is left out if not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_deadlines: bool,
    /// The mark of the restore that has sent its last updates, unless another client has.
    #[serde(skip_serializing_if = "Option::is_none")]
    restore_mark: Option<u32>,
}

/// One graph's state in the log.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/state", tag = "graphs", params(("graph" = String, Path)),
    responses(
        (status = 200, description = "It reflects every request that was acknowledged before.", body = Held),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 503, description = "No quorum is within reach.", body = ErrorBody),
    ),
)]
pub(super) async fn graph_state(State(gateway): Shared, Segment(name): Segment) -> Result<Json<Held>, Error> {
    if !is_graph_name(&name) {
        return Err(Error::no_graph(&name));
    }
    let state = gateway.log.ask(&GetGraph(name.clone()), LOG_TIMEOUT).await?.ok_or_else(|| Error::no_graph(&name))?;
    Ok(Json(Held {
        id: state.id,
        definition: Described::new(&state.definition, &gateway.graphs.kinds),
        max_bytes: state.max_bytes,
        saved_updates: state.saved_updates,
        unpublished_updates: state.unpublished_updates,
        sources: state.sources,
        claims_through: state.claims_through.0,
        has_deadlines: state.has_deadlines,
        restore_mark: state.restore_mark,
    }))
}
