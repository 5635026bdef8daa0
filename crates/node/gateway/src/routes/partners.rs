//! What one result says of one vertex.

use std::io::Write;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures::future::try_join;
use futures::{StreamExt, stream};
use roundhouse_matching::{Side, Summary, Table};
use roundhouse_model::Batch;
use roundhouse_protocol::{Holding, Lookup, Published, ScanPage};
use roundhouse_rounds::{Key, Measure};
use serde::Serialize;
use tokio::sync::OwnedSemaphorePermit;
use utoipa::ToSchema;

use super::labelled;
use super::matching::figures;
use super::weight::Weight;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{Holder, Pager, Patience};

/// The contract's most partners in an answer.
const LEFTS_MAX: usize = 10_000;
/// So many fit the memory that any reader has. The rest are streamed.
const FIRST_LEFTS_MAX: u16 = 32;

/// A left vertex and its pair.
#[derive(Serialize, ToSchema)]
pub(super) struct LeftVertex {
    /// The batch of the matching.
    batch: u64,
    /// The vertex that was asked about.
    left: Id,
    /// `null` if it is unmatched.
    right: Option<Id>,
    /// The pair's weight or cost; `null` if it is unmatched.
    weight: Option<Weight>,
    /// Who has claimed the pair; `null` if nobody has.
    owner: Option<u64>,
    /// The batch time at which that claim runs out. It is left out unless the claim has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    until_ms: Option<u64>,
}

/// A right vertex and its partners.
#[derive(Serialize, ToSchema)]
pub(super) struct RightVertex {
    /// The batch of the matching.
    batch: u64,
    /// The first of `lefts`; `null` if there is none.
    left: Option<Id>,
    /// The vertex that was asked about.
    right: Id,
    /// Its partners by ascending id, up to 10,000.
    lefts: Vec<Id>,
}

/// The answer about the vertex `id` in `result`.
pub(super) async fn pair_in(
    gateway: &Gateway,
    graph: &Graph,
    result: &Published,
    (side, id): (Side, &Id),
    patience: Patience,
) -> Result<Response, Error> {
    let (batch, Summary { size, claimed, .. }) = (result.batch, figures(result)?);
    let names = gateway.names.at(graph, batch, patience);
    let number = if size > 0 { names.number(side, id).await? } else { None };
    if side == Side::Right {
        return right_vertex(gateway, graph, batch, (id.clone(), number), patience).await;
    }
    let [pair, claim] = match number {
        Some(id) if claimed == 0 => {
            [first_entry(gateway, graph, batch, Key::first(Table::PairsByLeft as u8, id), patience).await?, None]
        }
        Some(id) => pair_and_claim(gateway, graph, batch, id, patience).await?,
        None => [None; 2],
    };
    let ((right, weight), owner) = (pair.unzip(), claim.map(|(_, owner)| owner));
    let until_ms = match number.zip(claim) {
        Some((left, (right, _))) => Box::pin(deadlines(gateway, graph, batch, &[[left, right]], patience)).await?[0],
        None => None,
    };
    let right = names.ids(Side::Right, right.as_slice()).await?.pop();
    let weight = weight.map(|stored| Weight::of_edge(graph, stored as u32));
    Ok(labelled(batch, Json(LeftVertex { batch: batch.0, left: id.clone(), right, weight, owner, until_ms })))
}

/// The pair of the vertex `left` as (right, weight), and its claim as (right, owner).
pub(super) async fn pair_and_claim(
    gateway: &Gateway,
    graph: &Graph,
    batch: Batch,
    left: u64,
    patience: Patience,
) -> Result<[Option<(u64, u64)>; 2], Error> {
    let first = |table: Table| first_entry(gateway, graph, batch, Key::first(table as u8, left), patience);
    Ok(try_join(first(Table::PairsByLeft), first(Table::Claims)).await?.into())
}

/// When the claim on each of these `pairs` runs out, if it does.
pub(super) async fn deadlines(
    gateway: &Gateway,
    graph: &Graph,
    batch: Batch,
    pairs: &[[u64; 2]],
    patience: Patience,
) -> Result<Vec<Option<u64>>, Error> {
    let starts = pairs.iter().map(|&[id, second]| Some(Key { table: Table::Deadlines as u8, id, second })).collect();
    let entries = first_entries(gateway, graph, batch, starts, patience).await?;
    let of_pair = |(&[_, right], entry): (&[u64; 2], Option<(u64, u64)>)| Some(entry.filter(|it| it.0 == right)?.1);
    Ok(pairs.iter().zip(entries).map(of_pair).collect())
}

/// The first entry of a vertex from `start` on, as (second id, value).
pub(super) async fn first_entry(
    gateway: &Gateway,
    graph: &Graph,
    batch: Batch,
    start: Key,
    patience: Patience,
) -> Result<Option<(u64, u64)>, Error> {
    gateway.cells.first_entry(home_of(graph.readable(), batch, start)?, start, patience).await
}

/// The same for many, in their order. Where there is no key, there is no entry.
pub(super) async fn first_entries(
    gateway: &Gateway,
    graph: &Graph,
    batch: Batch,
    starts: Vec<Option<Key>>,
    patience: Patience,
) -> Result<Vec<Option<(u64, u64)>>, Error> {
    let (layout, mut asked) = (graph.readable(), Vec::with_capacity(starts.len()));
    for &start in starts.iter().flatten() {
        asked.push((home_of(layout, batch, start)?, start));
    }
    let mut entries = gateway.cells.first_entries(&asked, patience).await?.into_iter();
    Ok(starts.iter().map(|start| start.and_then(|_| entries.next()?)).collect())
}

fn home_of(layout: &Graph, batch: Batch, key: Key) -> Result<Holding, Error> {
    Ok(Holding { measure: layout.id, cell: layout.matching()?.home_of(key), batch })
}

/// `number` is that of the vertex, if it may have a pair.
async fn right_vertex(
    gateway: &Gateway,
    graph: &Graph,
    batch: Batch,
    (right, number): (Id, Option<u64>),
    patience: Patience,
) -> Result<Response, Error> {
    let layout = graph.readable();
    let view = Holding { measure: layout.id, cell: layout.matching()?.home(Side::Right, number.unwrap_or(0)), batch };
    let (mut lefts, mut next) = (Vec::new(), number.map(|id| Key::first(Table::PairsByRight as u8, id)));
    while let Some(start) = next.filter(|_| lefts.is_empty()) {
        let lookup = Lookup { view, starts: vec![start], entries_max: FIRST_LEFTS_MAX };
        let page = gateway.cells.look_up(&lookup, patience).await?.remove(0);
        lefts.extend(page.changes.iter().map(|entry| entry.key.second));
        next = page.next;
    }
    let mut lefts = gateway.names.at(graph, batch, patience).ids(Side::Left, &lefts).await?;
    let _turn = match next.take_if(|_| graph.has_text_ids()) {
        Some(start) => Some(Box::pin(add_by_name(gateway, graph, view, start, &mut lefts)).await?),
        None => None,
    };
    lefts.sort_unstable();
    let answer = RightVertex { batch: batch.0, left: lefts.first().cloned(), right, lefts };
    let Some(start) = next else { return Ok(labelled(batch, Json(answer))) };
    let mut head = serde_json::to_vec(&answer).expect("it is plain data");
    head.truncate(head.len() - END.len());
    let rest = MoreLefts { pager: graph.pager.clone(), view, start, count_max: LEFTS_MAX - answer.lefts.len() };
    let rest = stream::try_unfold(Some(rest), async |rest| match rest {
        Some(rest) => rest.fetch().await.map(Some),
        None => Ok(None),
    });
    let body = Body::from_stream(stream::iter([Ok(head)]).chain(rest));
    Ok(labelled(batch, ([(CONTENT_TYPE, "application/json")], body)))
}

/// Adds the partners from `start` on, and keeps the first by name. The view has them by number, so it must go through all.
async fn add_by_name(
    gateway: &Gateway,
    graph: &Graph,
    view: Holding,
    start: Key,
    lefts: &mut Vec<Id>,
) -> Result<OwnedSemaphorePermit, Error> {
    let (turn, mut next) = (gateway.names.turn(Holder::List, LEFTS_MAX).await?, Some(start));
    while let Some(start) = next {
        let lookup = Lookup { view, starts: vec![start], entries_max: ScanPage::CHANGES_MAX as u16 };
        let page = graph.pager.look_up(&lookup, Patience::USUAL).await?.remove(0);
        let numbers = Vec::from_iter(page.changes.iter().map(|entry| entry.key.second));
        lefts.extend(gateway.names.at(graph, view.batch, Patience::USUAL).ids(Side::Left, &numbers).await?);
        if lefts.len() > LEFTS_MAX {
            lefts.select_nth_unstable(LEFTS_MAX);
            lefts.truncate(LEFTS_MAX);
        }
        next = page.next;
    }
    Ok(turn)
}

/// What follows the last of a [`RightVertex`]'s `lefts`.
const END: &[u8] = b"]}";

/// The partners of a right vertex that are still to be sent.
struct MoreLefts {
    pager: Arc<Pager>,
    view: Holding,
    start: Key,
    count_max: usize,
}

impl MoreLefts {
    /// The next piece of the answer, and what is left after it.
    async fn fetch(self) -> Result<(Vec<u8>, Option<Self>), Error> {
        let entries_max = self.count_max.min(ScanPage::CHANGES_MAX) as u16;
        let lookup = Lookup { view: self.view, starts: vec![self.start], entries_max };
        let page = self.pager.look_up(&lookup, Patience::LONG).await?.remove(0);
        let (mut text, mut count_max) = (Vec::new(), self.count_max);
        for entry in page.changes.iter().take(count_max) {
            write!(text, ",{}", entry.key.second).expect("writing to memory cannot fail");
            count_max -= 1;
        }
        let rest = page.next.filter(|_| count_max > 0).map(|start| Self { start, count_max, ..self });
        if rest.is_none() {
            text.extend(END);
        }
        Ok((text, rest))
    }
}
