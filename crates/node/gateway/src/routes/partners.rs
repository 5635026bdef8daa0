//! What one result says of one vertex.

use std::io::Write;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures::{StreamExt, stream};
use roundhouse_matching::{Side, Table};
use roundhouse_model::Batch;
use roundhouse_protocol::{Holding, Lookup, Published, ScanPage};
use roundhouse_rounds::Key;
use serde::Serialize;
use utoipa::ToSchema;

use super::labelled;
use super::matching::figures;
use super::weight::Weight;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::{Pager, Patience};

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
    left: u64,
    /// `null` if it is unmatched.
    right: Option<u64>,
    /// The pair's weight or cost; `null` if it is unmatched.
    weight: Option<Weight>,
    /// Who has claimed the pair; `null` if nobody has.
    owner: Option<u64>,
}

/// A right vertex and its partners.
#[derive(Serialize, ToSchema)]
pub(super) struct RightVertex {
    /// The batch of the matching.
    batch: u64,
    /// The first of `lefts`; `null` if there is none.
    left: Option<u64>,
    /// The vertex that was asked about.
    right: u64,
    /// Its partners by ascending id, up to 10,000.
    lefts: Vec<u64>,
}

/// The answer about the vertex `id` in `result`.
pub(super) async fn pair_in(
    gateway: &Gateway,
    graph: &Graph,
    result: &Published,
    (side, id): (Side, u64),
    patience: Patience,
) -> Result<Response, Error> {
    let (batch, has_pairs) = (result.batch, figures(result)?.size > 0);
    if side == Side::Right {
        return right_vertex(gateway, graph, batch, id, has_pairs, patience).await;
    }
    let starts = [Table::PairsByLeft, Table::Claims].map(|table| Key::first(table as u8, id));
    let [pair, claim] =
        if has_pairs { first_entries(gateway, graph, batch, side, starts, patience).await? } else { [None; 2] };
    let ((right, weight), owner) = (pair.unzip(), claim.map(|(_, owner)| owner));
    let weight = weight.map(|stored| Weight::of_edge(graph, stored as u32));
    Ok(labelled(batch, Json(LeftVertex { batch: batch.0, left: id, right, weight, owner })))
}

/// For each of `starts`, which name one vertex, its first entry from there on as (second id, value).
pub(super) async fn first_entries<const N: usize>(
    gateway: &Gateway,
    graph: &Graph,
    batch: Batch,
    side: Side,
    starts: [Key; N],
    patience: Patience,
) -> Result<[Option<(u64, u64)>; N], Error> {
    let layout = graph.readable();
    let view = Holding { measure: layout.id, cell: layout.matching()?.home(side, starts[0].id), batch };
    let mut lookup = Lookup { view, starts: starts.to_vec(), entries_max: 1 };
    loop {
        let pages = gateway.cells.look_up(&lookup, patience).await?;
        let entries =
            std::array::from_fn(|place| pages[place].changes.iter().find_map(|it| Some((it.key.second, it.new?))));
        // A page may end among the entries of other batches, before it has found any of this one.
        let mut is_complete = true;
        for ((start, page), entry) in lookup.starts.iter_mut().zip(&pages).zip(&entries) {
            if let (None, Some(next)) = (entry, page.next) {
                (*start, is_complete) = (next, false);
            }
        }
        if is_complete {
            return Ok(entries);
        }
    }
}

async fn right_vertex(
    gateway: &Gateway,
    graph: &Graph,
    batch: Batch,
    right: u64,
    has_pairs: bool,
    patience: Patience,
) -> Result<Response, Error> {
    let layout = graph.readable();
    let view = Holding { measure: layout.id, cell: layout.matching()?.home(Side::Right, right), batch };
    let (mut lefts, mut next) = (Vec::new(), has_pairs.then_some(Key::first(Table::PairsByRight as u8, right)));
    while let Some(start) = next.filter(|_| lefts.is_empty()) {
        let lookup = Lookup { view, starts: vec![start], entries_max: FIRST_LEFTS_MAX };
        let page = gateway.cells.look_up(&lookup, patience).await?.remove(0);
        lefts.extend(page.changes.iter().map(|entry| entry.key.second));
        next = page.next;
    }
    let answer = RightVertex { batch: batch.0, left: lefts.first().copied(), right, lefts };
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
