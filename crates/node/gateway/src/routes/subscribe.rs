//! The matching as server-sent events: a snapshot, and then each batch's changes.
//!
//! A subscriber is a place in the readable results, and the next batch's changes are fetched only once it has taken
//! the last. So a slow one costs no memory, and when its place expires it is dropped. Those who keep up share [their fetches](super::editions).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::Response;
use futures::{FutureExt, StreamExt, stream};
use roundhouse_matching::Side;
use roundhouse_model::Batch;
use roundhouse_protocol::Published;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use super::diff::{Diff, Subject};
use super::editions::{Admission, Pieces};
use super::extract::{GraphName, Params, ReadErrors, Sought, Which};
use super::follow::Interest;
use super::matching::{MatchingSummary, figures};
use super::{Shared, labelled};
use crate::Gateway;
use crate::error::{Error, ErrorBody};
use crate::graphs::Graph;
use crate::id::Id;
use crate::later::OfOneVertex;
use crate::read::{Patience, Results, Wanted};
use crate::write::decimal;

/// A comment after this much quiet keeps proxies from hanging up, and finds subscribers that have gone.
pub(super) const QUIET_MAX: Duration = Duration::from_secs(10);
pub(super) const NO_NEWS: &[u8] = b": no news\n\n";
/// How a line begins that only the older result has, and one that only the newer has.
pub(super) const MARKS: [&str; 2] = ["data: -,", "data: +,"];
/// No further batch is added to a text of this size.
const TEXT_BYTES: usize = 32 << 10;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Resume {
    /// The published batch whose matching the client has, so that it needs no snapshot. `Last-Event-ID` overrides it.
    from: Option<u64>,
    /// Whether to be told of claims too.
    #[serde(default)]
    claims: bool,
}

/// With one of these, only that vertex's pairs and claims are sent, and batches that do not change them may be left out.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Followed {
    /// Follow only this left vertex.
    left: Option<String>,
    /// Follow only this right vertex.
    right: Option<String>,
}

/// Follow the matching.
///
/// The events are `snapshot` (start from no pairs), `changes` (lines `-,left,right` and `+,left,right`), `batch` and
/// `dropped`. A `batch` has that result's summary, and its number as the event's id. It says that the `changes` since
/// the last one are complete: apply them then, removals first. A `dropped` has an error, and is the last event.
///
/// With `claims=true` there are also `claims` events, of lines `-,left,right,owner` for claims that have ended and
/// `+,left,right,owner` for those that have begun. They are applied as `changes` are.
///
/// With the header `Roundhouse-Events: bookmark`, a `bookmark` event goes before each `batch`.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching/subscribe", tag = "matching", params(GraphName, Resume, Followed, Which),
    responses((status = 200, description = "Events.", content_type = "text/event-stream", body = String), ReadErrors),
)]
pub(super) async fn subscribe(
    State(gateway): Shared,
    sought: Sought,
    Params(Resume { from, claims }): Params<Resume>,
    Params(Followed { left, right }): Params<Followed>,
    wanted: Wanted,
    headers: HeaderMap,
) -> Result<Response, Error> {
    let last_id = headers.get("last-event-id").map(|id| decimal(id.as_bytes()));
    let from = last_id.map(|id| id.ok_or_else(|| Error::bad_request("Last-Event-ID is a batch"))).transpose()?.or(from);
    let wants_bookmarks = headers.get("roundhouse-events").is_some_and(|kind| kind == "bookmark");
    drop(headers);
    if left.is_some() && right.is_some() {
        return Err(Error::bad_request("give left or right, not both"));
    }
    let graph = sought.graph(wanted).await?;
    let wanted = from.map_or(wanted, |from| Wanted::Exactly(Batch(from)));
    let result = graph.results.choose_for_waiter(wanted).await?;
    // The client's number may be another graph's if this one is empty there: a new cluster counts from 0 until its restore
    // begins, and under manual batches a graph may be created at the last batch of an earlier one of its name.
    let may_be_another = figures(&result)?.edges == 0 && (graph.entry.id > 0 || result.batch > Batch(0));
    let (label, step) = (result.batch, if from.is_some() && !may_be_another { Step::Conclude } else { Step::Snapshot });
    let head = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-store")];
    if let Some((side, id)) = left.map(|id| (Side::Left, id)).or(right.map(|id| (Side::Right, id))) {
        let vertex = (side, Id::parse(&graph, &id)?);
        let events = Interest { gateway, graph, vertex, wants_claims: claims, wants_bookmarks }
            .follow(label, matches!(step, Step::Snapshot));
        return Ok(labelled(label, (head, Extension(OfOneVertex), events)));
    }
    let admission = gateway.editions.admit();
    let is_in_crowd = admission.is_in_crowd;
    let subscriber = Subscriber { gateway, graph, wants_claims: claims, wants_bookmarks, admission, result, step };
    let events = stream::unfold(Some(subscriber), |subscriber| async move {
        let mut subscriber = subscriber?;
        Some(match subscriber.next().await {
            Ok(text) => (Ok::<_, Infallible>(text), Some(subscriber)),
            Err(error) => (Ok(event("dropped", &ErrorBody { error })), None),
        })
    });
    Ok(labelled(label, (head, is_in_crowd.then_some(Extension(OfOneVertex)), Body::from_stream(events))))
}

struct Subscriber {
    gateway: Arc<Gateway>,
    graph: Arc<Graph>,
    wants_claims: bool,
    wants_bookmarks: bool,
    admission: Admission,
    /// The result that it has, or is being sent.
    result: Published,
    step: Step,
}

enum Step {
    Snapshot,
    Send(Pieces),
    Conclude,
    Rest,
    Wait,
}

impl Subscriber {
    /// What begins to fetch the events that lead from `older` to its result, with their conclusion. Some of them may be empty.
    fn fetch(&self, older: Option<Published>, is_frugal: bool) -> impl FnOnce() -> Pieces + use<> {
        let (gateway, graph, newer) = (self.gateway.clone(), self.graph.clone(), self.result.clone());
        let subjects = [(Subject::Pairs, "event: changes\n"), (Subject::Claims, "event: claims\n")];
        let subjects = subjects.into_iter().take(1 + usize::from(self.wants_claims));
        let conclude = self.conclusion();
        let events = move |(subject, head): (Subject, &'static str)| {
            let diff = Diff::between(&gateway, &graph, subject, older.as_ref(), &newer);
            diff.iter().filter(|_| is_frugal).for_each(Diff::be_frugal);
            stream::try_unfold(diff.map(Some), move |diff| async move {
                let Some(mut diff) = diff? else { return Ok(None) };
                let lines = diff.fetch_lines(Patience::LONG, MARKS).await?;
                let text = if lines.is_empty() { lines } else { [head.as_bytes(), &lines, b"\n"].concat() };
                Ok(Some((text, Ok(Some(diff).filter(|diff| !diff.is_finished())))))
            })
        };
        move || stream::iter(subjects).flat_map(events).chain(stream::once(async { conclude() })).boxed()
    }

    fn fetch_alone(&self, older: Option<Published>) -> Step {
        if !self.admission.is_in_crowd {
            return Step::Send(self.fetch(older, false)());
        }
        let (editions, is_snapshot) = (&self.gateway.editions, older.is_none());
        let fetch = editions.piecewise(self.graph.id, self.fetch(older, true));
        Step::Send(editions.in_turn(is_snapshot, fetch).boxed())
    }

    /// What makes the events that end those of its result.
    fn conclusion(&self) -> impl FnOnce() -> Result<Vec<u8>, Error> + use<> {
        let (gateway, graph, result) = (self.gateway.clone(), self.graph.clone(), self.result.clone());
        let wants_bookmarks = self.wants_bookmarks;
        move || Ok([bookmark_event(&gateway, wants_bookmarks), conclusion(&graph, &result)?].concat())
    }

    /// The next text to send, which may be empty.
    async fn next(&mut self) -> Result<Vec<u8>, Error> {
        match &mut self.step {
            Step::Snapshot => {
                self.step = self.fetch_alone(None);
                return Ok(event("snapshot", &MatchingSummary::of(&self.graph, &self.result)?));
            }
            Step::Send(pieces) => match pieces.next().await {
                Some(piece) => return piece,
                None => self.step = Step::Wait,
            },
            Step::Conclude => {
                self.step = Step::Wait;
                return self.conclusion()();
            }
            Step::Rest => {
                self.step = Step::Wait;
                Box::pin(sleep(self.gateway.editions.rest())).await;
            }
            Step::Wait => {
                let results = &self.graph.results;
                let Ok(next) = timeout(QUIET_MAX, results.after(self.result.batch)).await else {
                    return Box::pin(results.ensure_in_touch()).await.map(|()| NO_NEWS.into());
                };
                let next = next.ok_or_else(|| too_slow(results))?;
                return Box::pin(self.catch_up(next)).await;
            }
        }
        Ok(Vec::new())
    }

    /// The events from `next` on, as far as those are at hand and shared.
    async fn catch_up(&mut self, mut next: Published) -> Result<Vec<u8>, Error> {
        let (mut text, wants) = (Vec::new(), [self.wants_claims, self.wants_bookmarks]);
        loop {
            let which = (self.graph.id, self.graph.entry.life, [self.result.batch, next.batch], wants);
            let older = Some(std::mem::replace(&mut self.result, next));
            match self.gateway.editions.get(which, self.fetch(older.clone(), false)).await {
                Ok(Some(changes)) => text.extend_from_slice(&changes),
                shared => {
                    self.step = match shared {
                        Ok(_) => self.fetch_alone(older),
                        Err(error) => Step::Send(stream::iter([Err(error)]).boxed()),
                    };
                    return Ok(text);
                }
            }
            // Thousands must not each hold a text while they wait for another.
            let later = self.graph.results.after(self.result.batch).now_or_never().flatten();
            let is_ready =
                |it: &Published| self.gateway.editions.has((which.0, which.1, [self.result.batch, it.batch], which.3));
            match later.filter(is_ready) {
                Some(later) if text.len() < TEXT_BYTES => next = later,
                Some(_) => return Ok(text),
                None if self.admission.is_in_crowd => break self.step = Step::Rest,
                None => break,
            }
        }
        Ok(text)
    }
}

/// What a subscriber is told whose batch is no longer readable.
pub(super) fn too_slow(results: &Results) -> Error {
    results.ending().unwrap_or_else(|| Error::gone("too slow: your batch has expired, so subscribe afresh"))
}

/// The `batch` event of `result`.
pub(super) fn conclusion(graph: &Graph, result: &Published) -> Result<Vec<u8>, Error> {
    Ok(event(&format!("batch\nid: {}", result.batch), &MatchingSummary::of(graph, result)?))
}

/// The event that goes before a `batch`. It is sent only on request, as readers may reject any line that they do not expect,
/// and the clients leave a gateway at any comment.
pub(super) fn bookmark_event(gateway: &Gateway, is_wanted: bool) -> Vec<u8> {
    let text = is_wanted.then(|| format!("event: bookmark\ndata: {}\n\n", gateway.graphs.bookmarks.newest()));
    text.unwrap_or_default().into()
}

pub(super) fn event(head: &str, data: &impl Serialize) -> Vec<u8> {
    format!("event: {head}\ndata: {}\n\n", serde_json::to_string(data).expect("events are plain data")).into()
}
