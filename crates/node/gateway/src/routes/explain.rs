//! Why a vertex has the partner that it has, or none: its best edges, and who holds their other ends.

use axum::body::{Body, Bytes};
use axum::response::Response;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use roundhouse_matching::{Side, Table};
use roundhouse_model::Batch;
use roundhouse_protocol::Terms;
use roundhouse_rounds::{Key, Neighbour};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::partners::{first_entry, pair_and_claim, pair_in};
use super::places::{Places, Unpaired};
use super::steadiness::Worth;
use super::weight::Weight;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{EdgesOf, Patience, Wanted};

const OPTIONS_MAX: u16 = 8;
const HOLDERS_MAX: usize = 4;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Explain {
    /// Adds the fields of an `Explanation` to the answer. It does not go with `batch`.
    #[serde(default)]
    pub explain: bool,
}

/// What `explain=true` adds. Prices and capacities are the newest that the cells have; all else is as of the batch.
#[derive(Serialize, ToSchema)]
pub(super) struct Explanation {
    /// Whether the vertex has any edge.
    known: bool,
    /// How many.
    degree: u64,
    /// Its own price, in units of weight.
    price: Option<f64>,
    /// What it is worth, in a graph with costs. An exact result leaves that out if it is not soon found for sure.
    #[serde(skip_serializing_if = "Option::is_none")]
    worth: Option<Worth>,
    /// How many pairs it may be in.
    capacity: Option<u32>,
    /// Its heaviest edges, up to 8.
    options: Vec<Alternative>,
    /// Why it has no pair, if it is a left vertex without one. This is exactly as of the batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Unpaired>,
}

/// One edge of the vertex, and the state of its other end.
#[derive(Serialize, ToSchema)]
struct Alternative {
    left: Id,
    right: Id,
    weight: Weight,
    /// The other end's price, in units of weight. The matching may lose more than that without it.
    price: Option<f64>,
    /// What it is worth, in a graph with costs. An exact result leaves that out if it is not soon found for sure.
    #[serde(skip_serializing_if = "Option::is_none")]
    worth: Option<Worth>,
    /// How many pairs the other end may be in.
    capacity: Option<u32>,
    /// The pairs that the other end is in, up to 4.
    held_by: Vec<Holder>,
    /// Whether it is in more than those.
    held_by_more: bool,
}

/// A pair of the matching.
#[derive(Serialize, ToSchema)]
struct Holder {
    left: Id,
    right: Id,
    claimed: bool,
    /// Who has claimed it.
    owner: Option<u64>,
}

/// The usual answer about a vertex, with its [`Explanation`].
pub(super) async fn explained(
    gateway: &Gateway,
    graph: &Graph,
    (side, vertex): (Side, &Id),
    wanted: Wanted,
) -> Result<Response, Error> {
    let of = EdgesOf { side: side.into(), vertex, limit: OPTIONS_MAX, wants_terms: true };
    let mut found = gateway.edges.read(graph, wanted, of).await?;
    let ids = found.take_ids();
    let (batch, terms, result) = (found.result.batch, &found.terms, &found.result);
    let option = |(&Neighbour { id, weight }, far): (&Neighbour, Id)| async move {
        let terms @ Terms { price, capacity, .. } =
            terms.iter().find(|it| it.0 == id).map(|it| it.1).unwrap_or_default();
        let (left, right, (held_by, held_by_more)) = match side {
            Side::Left => (vertex.clone(), far, pairs_of_right(gateway, graph, batch, id).await?),
            Side::Right => {
                (far, vertex.clone(), (Vec::from_iter(pair_of_left(gateway, graph, batch, id).await?), false))
            }
        };
        let worth = Worth::of(graph, result, terms);
        let (weight, price) = (Weight::of_edge(graph, weight), Weight::price(graph, price));
        Ok::<_, Error>(Alternative { left, right, weight, price, worth, capacity, held_by, held_by_more })
    };
    let options = try_join_all(found.neighbours.iter().zip(ids).map(option)).await?;
    let (Terms { price, capacity, .. }, degree) = (found.own_terms, found.degree);
    let (price, worth) = (Weight::price(graph, price), Worth::of(graph, result, found.own_terms));
    let result = found.result.clone();
    drop(found);
    let reason = match side {
        Side::Left => Box::pin(Places::of(gateway, graph, &result)?.why_unpaired(vertex, degree)).await?,
        Side::Right => None,
    };
    let explanation = Explanation { known: degree > 0, degree, price, worth, capacity, options, reason };
    Ok(with_fields(pair_in(gateway, graph, &result, (side, vertex), Patience::USUAL).await?, &explanation))
}

async fn pair_of_left(gateway: &Gateway, graph: &Graph, batch: Batch, left: u64) -> Result<Option<Holder>, Error> {
    let [pair, claim] = pair_and_claim(gateway, graph, batch, left, Patience::USUAL).await?;
    let (Some((right, _)), names) = (pair, gateway.names.at(graph, batch, Patience::USUAL)) else { return Ok(None) };
    let (left, right) = (names.id(Side::Left, left).await?, names.id(Side::Right, right).await?);
    Ok(Some(Holder { left, right, claimed: claim.is_some(), owner: claim.map(|(_, owner)| owner) }))
}

/// Its first pairs, and whether it has more.
async fn pairs_of_right(
    gateway: &Gateway,
    graph: &Graph,
    batch: Batch,
    right: u64,
) -> Result<(Vec<Holder>, bool), Error> {
    let (mut holders, mut next_left) = (Vec::new(), Some(0));
    while let Some(second) = next_left {
        let start = Key { table: Table::PairsByRight as u8, id: right, second };
        let Some((left, _)) = first_entry(gateway, graph, batch, start, Patience::USUAL).await? else {
            break;
        };
        if holders.len() == HOLDERS_MAX {
            return Ok((holders, true));
        }
        holders.extend(pair_of_left(gateway, graph, batch, left).await?);
        next_left = left.checked_add(1);
    }
    Ok((holders, false))
}

/// Puts `fields` at the start of the JSON object in `response`, which may be a stream.
fn with_fields(response: Response, fields: &impl Serialize) -> Response {
    let mut head = serde_json::to_vec(fields).expect("it is plain data");
    *head.last_mut().expect("an object ends in a brace") = b',';
    response.map(|body| {
        let rest = body.into_data_stream().enumerate();
        let rest = rest.map(|(number, piece)| piece.map(|piece| piece.slice(usize::from(number == 0)..)));
        Body::from_stream(stream::iter([Ok(Bytes::from(head))]).chain(rest))
    })
}
