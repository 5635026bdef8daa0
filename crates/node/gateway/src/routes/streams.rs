//! The whole matching or all its claims, and the change between two batches, as streams.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::Response;
use futures::{StreamExt, stream};
use roundhouse_matching::Table;
use roundhouse_model::Batch;
use serde::Deserialize;
use utoipa::IntoParams;

use super::diff::{Diff, Subject};
use super::extract::{GraphName, Params, ReadErrors, Sought, Which};
use super::matching::figures;
use super::naming::NamedRow;
use super::offers::{Offers, Selection};
use super::{Shared, labelled};
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{Patience, Wanted};
use crate::{Gateway, arrow};

/// How pairs are written.
#[derive(Clone, Copy)]
pub(super) enum Style {
    /// As CSV, after the marks of [`Diff::fetch_lines`].
    Lines([&'static str; 2]),
    Arrow,
}

/// The style in which a client wants a whole matching.
impl<S: Sync> FromRequestParts<S> for Style {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        let accepted = parts.headers.get(ACCEPT).and_then(|types| types.to_str().ok()).unwrap_or_default();
        Ok(if accepted.contains(arrow::MEDIA_TYPE) { Self::Arrow } else { Self::Lines(["", ""]) })
    }
}

/// The whole matching.
///
/// A stream that cannot be finished is cut off, so that the client sees an error.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching/pairs", tag = "matching", params(GraphName, Selection, Which),
    responses(
        (
            status = 200, description = "Lines `left,right`, or `left,right,weight`, or, if `Accept` names Arrow, the first two as columns. In any order.",
            content((String = "text/csv"), ("application/vnd.apache.arrow.stream")),
        ),
        ReadErrors,
    ),
)]
pub(super) async fn pairs(
    State(gateway): Shared,
    sought: Sought,
    Params(Selection { weights, claimed }): Params<Selection>,
    wanted: Wanted,
    style: Style,
) -> Result<Response, Error> {
    if claimed == Some(true) {
        return Err(Error::bad_request("claimed takes only false: the claimed pairs are at matching/claims"));
    }
    let graph = sought.graph(wanted).await?;
    let result = graph.results.choose(wanted).await?;
    let (batch, hides_claims) = (result.batch, claimed.is_some() && figures(&result)?.claimed > 0);
    let diff = Diff::between(&gateway, &graph, Subject::Pairs, None, &result)?;
    let diff = diff.selecting(Offers {
        gateway,
        graph: graph.clone(),
        batch,
        has_weights: weights,
        hides_claims,
        are_timed: None,
    });
    let style = if weights { Style::Lines(["", ""]) } else { style };
    style.respond(batch, diff).await.map_err(|error| graph.results.explain(batch, error))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct WhichClaims {
    /// List only this owner's claims.
    owner: Option<u64>,
    /// With `true`, list only claims that will run out, such as offers. With `false`, only those that will not.
    timed: Option<bool>,
}

/// All claims, or one owner's.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching/claims", tag = "matching", params(GraphName, WhichClaims, Which),
    responses(
        (status = 200, description = "Lines `left,right,owner`, in any order.", content_type = "text/csv", body = String),
        ReadErrors,
    ),
)]
pub(super) async fn claims(
    State(gateway): Shared,
    sought: Sought,
    Params(WhichClaims { owner, timed }): Params<WhichClaims>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    let results = &graph.results;
    let result = results.choose(wanted).await?;
    let has_deadlines =
        || gateway.cells.placement().is_some_and(|it| it.format_at(result.batch) >= Table::DEADLINES_FORMAT);
    if timed.is_some() && figures(&result)?.claimed > 0 && !has_deadlines() {
        return Err(Error::unavailable(
            "this result does not show which claims run out: write to the graph once all nodes have been upgraded",
        ));
    }
    let diff = Diff::between(&gateway, &graph, Subject::Claims, None, &result)?.owned_by(owner);
    let (graph, batch) = (graph.clone(), result.batch);
    let diff =
        diff.selecting(Offers { gateway, graph, batch, has_weights: false, hides_claims: false, are_timed: timed });
    Style::Lines(["", ""]).respond(result.batch, diff).await.map_err(|error| results.explain(result.batch, error))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Origin {
    /// The published batch whose matching the client has.
    from: u64,
}

/// The net change of the matching since a published batch.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching/changes", tag = "matching", params(GraphName, Origin, Which),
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
    sought: Sought,
    Params(Origin { from }): Params<Origin>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    since(&gateway, &graph, Subject::Pairs, from, wanted).await
}

/// The claims that have ended or begun since a published batch.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching/claims/changes", tag = "matching", params(GraphName, Origin, Which),
    responses(
        (
            status = 200, description = "Lines `-,left,right,owner` and `+,left,right,owner`, in any order.",
            content_type = "text/csv", body = String,
        ),
        ReadErrors,
    ),
)]
pub(super) async fn claim_changes(
    State(gateway): Shared,
    sought: Sought,
    Params(Origin { from }): Params<Origin>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    since(&gateway, &graph, Subject::Claims, from, wanted).await
}

async fn since(
    gateway: &Arc<Gateway>,
    graph: &Arc<Graph>,
    subject: Subject,
    from: u64,
    wanted: Wanted,
) -> Result<Response, Error> {
    let results = &graph.results;
    // In this order, only `batch=` can give a result that is older than `from`.
    let from = results.origin(Batch(from), wanted).await?;
    let to = results.choose(wanted).await?;
    let (older, newer, marks) =
        if from.batch <= to.batch { (&from, &to, ["-,", "+,"]) } else { (&to, &from, ["+,", "-,"]) };
    let answer =
        Style::Lines(marks).respond(to.batch, Diff::between(gateway, graph, subject, Some(older), newer)?).await;
    answer.map_err(|error| results.explain(older.batch, error))
}

impl Style {
    /// Fetches the first pairs before it answers, so that what is out of reach is a plain error if possible.
    async fn respond(self, label: Batch, mut diff: Diff) -> Result<Response, Error> {
        let (media_type, mut first) = match self {
            Self::Lines(_) => ("text/csv", Vec::new()),
            Self::Arrow => (arrow::MEDIA_TYPE, arrow::pairs_schema(diff.has_names())),
        };
        first.extend(self.fetch(&mut diff, Patience::USUAL).await?);
        let rest = stream::try_unfold(diff, move |mut diff| async move {
            if diff.is_finished() {
                return Ok(None);
            }
            Ok::<_, Error>(Some((self.fetch(&mut diff, Patience::LONG).await?, diff)))
        });
        let body = Body::from_stream(stream::iter([Ok(first)]).chain(rest));
        Ok(labelled(label, ([(CONTENT_TYPE, media_type)], body)))
    }

    async fn fetch(self, diff: &mut Diff, patience: Patience) -> Result<Vec<u8>, Error> {
        if let Self::Lines(marks) = self {
            return diff.fetch_lines(patience, marks).await;
        }
        let mut bytes = if diff.has_names() {
            let write =
                |rows: &[NamedRow]| arrow::named_pairs_batch(rows.iter().map(|row| row.ends.each_ref().map(Id::text)));
            Box::pin(diff.fetch_named(patience, write)).await?
        } else {
            let mut columns = (Vec::new(), Vec::new());
            diff.fetch(patience, |_, pair| columns.extend([(pair[0], pair[1])])).await?;
            arrow::pairs_batch(&columns.0, &columns.1)
        };
        if diff.is_finished() {
            bytes.extend(arrow::END_OF_STREAM);
        }
        Ok(bytes)
    }
}
