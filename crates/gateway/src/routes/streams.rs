//! The whole matching, and the change between two of them, as streams of lines.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures::{StreamExt, stream};
use roundhouse_matching::{Side, digest_term};
use roundhouse_model::Batch;
use roundhouse_plan::MATCHING;
use roundhouse_protocol::Published;
use roundhouse_rounds::Measure;
use serde::Deserialize;
use utoipa::IntoParams;

use super::extract::{Params, ReadErrors, Which};
use super::matching::figures;
use super::{Shared, labelled};
use crate::Gateway;
use crate::error::Error;
use crate::read::{Pages, Patience, Wanted};

/// The whole matching.
///
/// A stream that cannot be finished is cut off, so that the client sees an error.
#[utoipa::path(
    get, path = "/v1/graphs/compat/matching/pairs", tag = "matching", params(Which),
    responses(
        (status = 200, description = "Lines `left,right`, in any order.", content_type = "text/csv", body = String),
        ReadErrors,
    ),
)]
pub(super) async fn pairs(State(gateway): Shared, wanted: Wanted) -> Result<Response, Error> {
    let result = gateway.results[MATCHING.index()].choose(wanted).await?;
    Lines::between(gateway, None, &result, ["", ""])?.respond(result.batch).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Origin {
    /// The published batch whose matching the client has.
    from: u64,
}

/// The net change of the matching since a published batch.
#[utoipa::path(
    get, path = "/v1/graphs/compat/matching/changes", tag = "matching", params(Origin, Which),
    responses(
        (
            status = 200, description = "Lines `-,left,right` and `+,left,right`, in any order.",
            content_type = "text/csv", body = String,
        ),
        ReadErrors,
    ),
)]
pub(super) async fn changes(
    State(gateway): Shared,
    Params(Origin { from }): Params<Origin>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let results = &gateway.results[MATCHING.index()];
    // In this order, only `batch=` can give a result that is older than `from`.
    let from = results.choose(Wanted::Exactly(Batch(from))).await?;
    let to = results.choose(wanted).await?;
    let lines = match from.batch <= to.batch {
        true => Lines::between(gateway, Some(&from), &to, ["-,", "+,"]),
        false => Lines::between(gateway, Some(&to), &from, ["+,", "-,"]),
    };
    lines?.respond(to.batch).await
}

/// The lines of a stream that are still to come.
struct Lines {
    gateway: Arc<Gateway>,
    pages: Pages,
    /// What starts the line of a pair that only the older matching has, and of one that only the newer has.
    marks: [&'static str; 2],
    /// What those lines must add to the matching's digest. Checking it means that no fault of a cell's disk, and no
    /// bug, can end a wrong stream as if it were whole.
    digest_owed: u64,
}

impl Lines {
    /// The lines that lead from `older`, or from no pairs at all, to `newer`.
    fn between(
        gateway: Arc<Gateway>,
        older: Option<&Published>,
        newer: &Published,
        marks: [&'static str; 2],
    ) -> Result<Self, Error> {
        let before = older.map(figures).transpose()?.unwrap_or_default();
        let digest_owed = figures(newer)?.matching_digest.wrapping_sub(before.matching_digest);
        let since = older.map_or(Batch(0), |older| older.batch);
        let pages = Pages::new(MATCHING, gateway.matching.setup().grid, Side::Left.table(), since, newer.batch);
        Ok(Self { gateway, pages, marks, digest_owed })
    }

    /// Fetches the first lines before it answers, so that what is out of reach is a plain error if possible.
    async fn respond(mut self, label: Batch) -> Result<Response, Error> {
        let first = self.next(Patience::USUAL).await?.unwrap_or_default();
        let rest = stream::try_unfold(self, |mut lines| async move {
            Ok::<_, Error>(lines.next(Patience::LONG).await?.map(|text| (text, lines)))
        });
        let body = Body::from_stream(stream::iter([Ok(first)]).chain(rest));
        Ok(labelled(label, ([(CONTENT_TYPE, "text/csv")], body)))
    }

    async fn next(&mut self, patience: Patience) -> Result<Option<Vec<u8>>, Error> {
        if self.pages.is_finished() {
            return Ok(None);
        }
        let mut text = Vec::new();
        let wave = self.pages.fetch_wave(&self.gateway.cells, patience, |page| {
            for change in page.iter().filter(|change| change.old != change.new) {
                let left = change.key.id;
                if let Some(right) = change.old {
                    push_line(&mut text, self.marks[0], left, right);
                    self.digest_owed = self.digest_owed.wrapping_add(digest_term(left, right));
                }
                if let Some(right) = change.new {
                    push_line(&mut text, self.marks[1], left, right);
                    self.digest_owed = self.digest_owed.wrapping_sub(digest_term(left, right));
                }
            }
        });
        wave.await?;
        if self.pages.is_finished() && self.digest_owed != 0 {
            tracing::error!("the cells' pairs do not add up to the published digest");
            return Err(Error::unavailable("the pairs within reach do not add up to the published digest"));
        }
        Ok(Some(text))
    }
}

fn push_line(text: &mut Vec<u8>, mark: &str, left: u64, right: u64) {
    let mut digits = itoa::Buffer::new();
    text.extend_from_slice(mark.as_bytes());
    text.extend_from_slice(digits.format(left).as_bytes());
    text.push(b',');
    text.extend_from_slice(digits.format(right).as_bytes());
    text.push(b'\n');
}
