//! Booking pairs.
//!
//! A claim is an update in the log, and the cells judge it. So the gateway saves it like any write, waits for the result
//! of its job, and reads the outcome there. It decides nothing and remembers nothing: a repeat gets the first receipt from
//! the log, and so the first answer from the same result.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use roundhouse_model::{Batch, NAME_BYTES_MAX, Update, leading_csv_field, mix};
use roundhouse_protocol::{GetGraph, Request, Ticket};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use super::Shared;
use super::asks::{Asks, ClaimBody, push_claim, too_many};
use super::extract::{GraphName, Meant, OfMeasure, Ordinary, Params, Segment, Shown};
use super::fingerprints::stamp;
use super::graphs::LOG_TIMEOUT;
use super::outcomes::{Outcome, Outcomes, Reading};
use super::takers::{Whereabouts, bring_namesake_to, label_for, whereabouts};
use super::updates::{Declared, Receipt, Sender, Sent, explain};
use crate::error::{Error, ErrorBody};
use crate::graphs::Graph;
use crate::id::WrittenId;
use crate::later::{Later, MayAnswerLater};
use crate::read::Wanted;
use crate::write::{Charge, Fault, claim_lines, decimal};
use crate::{BODY_BYTES_MAX, Format, Gateway, Limits};

/// The contract's time for an outcome.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(30);
/// A body up to this is charged as one claim. A longer one may become many times its size.
const SHORT_BODY_BYTES: usize = 512;
const MADE_BYTES_PER_LISTED_BYTE: usize = 12;
/// What a place among the waiting claims stands for.
const PLACE_BYTES: usize = 1536;
/// The most claims in one request of [`import`], and the most that its body can then take.
const IMPORTED_MAX: usize = roundhouse_rounds::IMPORTED_CLAIMS_MAX as usize;
const IMPORT_BYTES_MAX: usize = IMPORTED_MAX * 128;
/// With text ids, a body becomes unpacked updates with their names, the records, and a frame of those.
const MADE_BYTES_PER_BYTE: usize = 6;
const MADE_BYTES_PER_LINE: usize = 256;

/// The memory for claims that are saved and not yet answered.
pub(crate) struct WaitingClaims {
    places: Arc<Semaphore>,
    /// A result wakes all of its claims at once, and one that asks a cell takes more memory than one that waits.
    pub(super) lookups: Lookups,
    /// The same for readers of open edges and unclaimed pairs, who must not hold up the claims.
    pub(super) place_lookups: Lookups,
    /// The turns of downloads of unclaimed pairs at having a page in hand, while that waits for its lookups.
    pub(super) pages: Arc<Semaphore>,
    place_count: usize,
    /// How many requests have had no producer.
    unnamed_count: AtomicU64,
}

/// The turns to look vertices up.
pub(super) struct Lookups(Semaphore, usize);

impl Lookups {
    /// So many that share their calls take as much memory as one alone.
    const KEYS_PER_TURN: usize = 32;

    pub async fn turn_for(&self, key_count: usize) -> Option<SemaphorePermit<'_>> {
        self.0.acquire_many(key_count.div_ceil(Self::KEYS_PER_TURN).min(self.1) as u32).await.ok()
    }
}

impl WaitingClaims {
    pub fn within(Limits { claims_max, .. }: Limits) -> Self {
        let (places, turn_count) = (Arc::new(Semaphore::new(claims_max)), claims_max.div_ceil(8));
        let [lookups, place_lookups] = [turn_count; 2].map(|count| Lookups(Semaphore::new(count), count));
        let pages = Arc::new(Semaphore::new(claims_max.div_ceil(128).max(2)));
        Self { places, lookups, place_lookups, pages, place_count: claims_max, unnamed_count: AtomicU64::new(0) }
    }
}

/// Claim a pair, or many.
///
/// It answers once the outcome is published. A granted pair is in every result until it is released, its edge is deleted, or its
/// `ttl_ms` runs out. Claiming what one holds sets a new duration, or none, except with `if_unclaimed`.
/// A list uses one `seq`, and is judged in one batch, as single claims in that order would be.
/// The header `Roundhouse-Receipt` has the claim's place among all writes, as `batch,position`.
#[utoipa::path(
    post, path = "/v1/graphs/{graph}/matching/claims", tag = "matching", params(GraphName, Meant, Sender), request_body = ClaimBody,
    responses(
        (status = 200, description = "It was judged, and has used up `seq`.", body = Outcome),
        (status = 400, description = "The body or a parameter is wrong. Not judged.", body = ErrorBody),
        (status = 404, description = "There is no such graph with a matching.", body = ErrorBody),
        (status = 409, description = "`seq` is old, skips ahead, or repeats with another body.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 413, description = "They are more than a batch of this graph takes. None is judged.", body = ErrorBody),
        (status = 429, description = "The cluster is behind. Not judged: retry after `Retry-After`.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: repeat it until it gets 200.", body = ErrorBody),
        (status = 507, description = "There is no room for its duration. Not judged.", body = ErrorBody),
    ),
)]
#[expect(clippy::too_many_arguments, reason = "each is a part of the request")]
pub(super) async fn claim(
    State(gateway): Shared,
    graph: Result<OfMeasure, Error>,
    Segment(name): Segment,
    Params(meant): Params<Meant>,
    Sent(sender): Sent,
    Shown(ticket): Shown,
    format: Declared,
    may_answer_later: Option<Extension<MayAnswerLater>>,
    body: Body,
) -> Result<Response, Error> {
    let deadline = Instant::now() + OUTCOME_TIMEOUT;
    format.must_be(Format::Json, "application/json")?;
    let made_bytes = |body_bytes: usize| match body_bytes {
        ..=SHORT_BODY_BYTES => MADE_BYTES_PER_BYTE * body_bytes.min(2 * NAME_BYTES_MAX),
        _ => MADE_BYTES_PER_LISTED_BYTE * body_bytes,
    };
    let (body, memory) = gateway.writer.read(None, body, BODY_BYTES_MAX, made_bytes, sender.is_some()).await?;
    let tagged_as = sender.as_ref().map_or_else(|| ("", unique_number(&gateway)), |(name, seq)| (&**name, *seq));
    let parse = |has_text_ids| Asks::parse(&body, has_text_ids, tagged_as);
    let saved = async {
        let (graph, (mut updates, asks)) = parsed_for(&gateway, graph, &name, meant, parse).await?;
        if updates.iter().any(Update::has_condition) && gateway.host.format() < Update::CONDITIONS_FORMAT {
            Box::pin(fit_old_format(&gateway, &mut updates)).await?;
        }
        let receipt = save(&gateway, &graph, sender.clone(), ticket, true, &updates, &memory).await?;
        Ok((graph, asks, receipt))
    };
    let (named, receipt) = match saved.await {
        Ok((graph, asks, receipt)) => (Some((graph, asks)), receipt),
        Err(refusal) => (None, recall(&gateway, &name, sender.clone(), |it| Ok(parse(it)?.0), refusal).await?),
    };
    let ((graph, asks), checkpoint) = match (named, sender.clone()) {
        (Some(named), None) => (named, None),
        (Some(named), _) if !named.0.entry.may_be_named_after(receipt.batch) => (named, None),
        (_, sender) => {
            let sender = sender.expect("only a producer's request is recalled");
            let found = Box::pin(whereabouts(&gateway, &name, sender, receipt, deadline)).await.map_err(unknown)?;
            let (graph, checkpoint) = match found {
                Whereabouts::Running(graph) => (graph, None),
                Whereabouts::Kept(graph, batch) => (graph, Some(batch)),
                Whereabouts::Gone => {
                    let (_, asks) = parse(false).or_else(|_| parse(true))?;
                    return Ok(Outcomes::gone(receipt.batch, &asks).respond(receipt));
                }
            };
            let (_, asks) = parse(graph.has_text_ids()).map_err(unknown)?;
            ((graph, asks), checkpoint)
        }
    };
    drop((body, memory));

    let is_published =
        checkpoint.is_some() || graph.results.at_hand().is_some_and(|newest| newest.batch >= receipt.batch);
    let crowded = |_| Error::unavailable("the claim is saved, but too many are waiting: repeat it to hear how it went");
    let place_count = (usize::from(!is_published) + asks.memory_bytes() / PLACE_BYTES).min(gateway.claims.place_count);
    let place = gateway.claims.places.clone().try_acquire_many_owned(place_count as u32).map_err(crowded)?;
    let answer = async move {
        let outcome = async {
            let (batch, is_first_answer) = match checkpoint {
                Some(batch) => (batch, false),
                None => batch_to_read(&gateway, &graph, receipt.batch).await?,
            };
            let reading = Reading { gateway: &gateway, graph: &graph, batch, saved_in: receipt.batch, is_first_answer };
            // Boxed, so that it takes no memory while the claim waits.
            let mut outcome = Box::pin(reading.outcomes(&asks)).await?;
            if checkpoint.is_some() {
                outcome.batch = Box::pin(label_for(&gateway, batch, receipt.batch)).await?;
            }
            if checkpoint.is_some() || (graph.entry.name != name && batch > receipt.batch) {
                Box::pin(bring_namesake_to(&gateway, &name, outcome.batch)).await?;
            }
            Ok(outcome)
        };
        let late = |_| Err(Error::unavailable("the claim is saved, and its outcome is not published yet: repeat it"));
        let outcome = timeout_at(deadline, outcome).await.unwrap_or_else(late).map_err(unknown);
        drop(place);
        let mut answer = outcome.map(|outcome| outcome.respond(receipt));
        answer.iter_mut().for_each(|response| stamp(&gateway, &graph, None, response));
        answer.into_response()
    };
    // A claim without a place keeps its turn, which is what caps those.
    Ok(if may_answer_later.is_some() && !is_published { Later(Box::pin(answer)).into_response() } else { answer.await })
}

/// Stands for the `seq` of a request without a producer, so that no other has its tags.
fn unique_number(gateway: &Gateway) -> u64 {
    let origin = mix(mix(gateway.host.id().0.into()) ^ gateway.host.incarnation());
    origin.wrapping_add(gateway.claims.unnamed_count.fetch_add(1, Ordering::Relaxed))
}

/// Takes the tags off lone renewals while some cells may not know them, which then judge those by the result alone.
async fn fit_old_format(gateway: &Gateway, claims: &mut Vec<Update>) -> Result<(), Error> {
    gateway.graphs.confirm().await?;
    if gateway.host.format() >= Update::CONDITIONS_FORMAT {
        return Ok(());
    }
    if claims.iter().any(Update::is_if_unclaimed) {
        return Err(Error::bad_request("if_unclaimed works once all of the cluster's nodes have been upgraded"));
    }
    let mut is_lone = false;
    claims.retain_mut(|update| {
        if update.op.is_claim() && std::mem::take(&mut is_lone) {
            *update = update.untagged();
        }
        is_lone |= update.is_lone_tag();
        !update.is_lone_tag()
    });
    Ok(())
}

/// What a client is told of an `error` after its claim was saved. Any refusal would say that `seq` is unused.
fn unknown(error: Error) -> Error {
    match error.status() {
        StatusCode::SERVICE_UNAVAILABLE => error,
        StatusCode::NOT_FOUND => Error::unavailable("the claim is saved, but its graph has been dropped: repeat it"),
        _ => Error::unavailable(format!("the claim is saved, but its outcome is unknown, so repeat it: {error}")),
    }
}

/// Waits for the result that judges the claims of the batch `saved_in`. Returns its batch and true, or once it has expired, the newest.
async fn batch_to_read(gateway: &Gateway, graph: &Graph, saved_in: Batch) -> Result<(Batch, bool), Error> {
    let judging = graph.results.first_from(saved_in).await;
    if graph.results.is_lost(saved_in) {
        // A checkpoint has them, or they are judged in a batch with a new number, which may be yet to come.
        Box::pin(all_judged(gateway, graph)).await?;
    } else if let Some(result) = judging {
        return Ok((result.batch, true));
    }
    Ok((Box::pin(graph.results.choose_for_waiter(Wanted::Newest)).await?.batch, false))
}

/// Waits until every claim that has been saved for `graph` is in its newest result.
async fn all_judged(gateway: &Gateway, graph: &Graph) -> Result<(), Error> {
    let name = &graph.entry.name;
    let state = gateway.log.ask(&GetGraph(name.clone()), LOG_TIMEOUT).await?.ok_or_else(|| Error::no_graph(name))?;
    graph.results.first_from(state.claims_through).await;
    Ok(())
}

/// The graph, and what `parse` makes of a request for one with its kind of ids.
async fn parsed_for<T>(
    gateway: &Gateway,
    graph: Result<OfMeasure, Error>,
    name: &str,
    meant: Meant,
    parse: impl Fn(bool) -> Result<T, Error>,
) -> Result<(Arc<Graph>, T), Error> {
    let graph = match graph {
        Ok(OfMeasure(graph)) if meant.is(&graph) => graph,
        Ok(_) => Box::pin(meant.find(gateway, name)).await?.ok_or_else(|| meant.absence(name))?,
        Err(absence) => return parse(false).or_else(|error| parse(true).or(Err(error))).and(Err(absence)),
    };
    match parse(graph.has_text_ids()) {
        // This gateway may have missed that the name has passed to another graph.
        Err(_) if parse(!graph.has_text_ids()).is_ok() => {
            let graph = gateway.graphs.get_suiting(name, None, |_| false).await?;
            let graph = Some(graph).filter(|graph| meant.is(graph)).ok_or_else(|| meant.absence(name))?;
            parse(graph.has_text_ids()).map(|parsed| (graph, parsed))
        }
        parsed => Ok((graph, parsed?)),
    }
}

async fn save(
    gateway: &Gateway,
    graph: &Graph,
    sender: Option<(String, u64)>,
    ticket: Option<Ticket>,
    is_restricted: bool,
    claims: &[Update],
    memory: &Charge<'_>,
) -> Result<roundhouse_protocol::Receipt, Error> {
    let layout = graph.newest();
    let claims_per_job_max = layout.matching()?.claims_per_job_max();
    if claims.iter().filter(|update| update.op.is_claim()).count() > claims_per_job_max as usize {
        let message = format!("this graph's cells have the memory to judge only {claims_per_job_max} claims at once");
        return Err(too_many(message));
    }
    let request = layout.packer.pack_claims(claims, claims_per_job_max, sender);
    match gateway.writer.submit(Request { ticket, is_restricted, ..request }, memory).await {
        Ok(receipt) => Ok(receipt),
        Err(refusal) => Err(explain(gateway, graph, refusal).await),
    }
}

/// The receipt, if this repeats a request to a graph that has been dropped or has moved since. Otherwise the `refusal`.
///
/// It is not known which kind of ids that graph had, and a request's fingerprint depends on it.
async fn recall(
    gateway: &Gateway,
    name: &str,
    sender: Option<(String, u64)>,
    parse: impl Fn(bool) -> Result<Vec<Update>, Error>,
    refusal: Error,
) -> Result<roundhouse_protocol::Receipt, Error> {
    // The log gives any other refusal only to a `seq` that is new.
    let may_repeat = matches!(refusal.status().as_u16(), 400 | 404 | 409 | 413);
    let Some(sender) = sender.filter(|_| may_repeat) else { return Err(refusal) };
    for has_text_ids in [false, true] {
        let Ok(lines) = parse(has_text_ids).map(|claims| claim_lines(&claims)) else { continue };
        if let Some(receipt) = gateway.writer.recall_lines(name, sender.clone(), lines).await? {
            return Ok(receipt);
        }
    }
    Err(refusal)
}

/// Make many claims, and do not wait for their outcomes.
///
/// They are judged like any others, in their order. This is for bringing bookings over from a backup or another system.
/// Read the claims from the receipt's batch on, to see which were granted.
#[utoipa::path(
    post, path = "/v1/graphs/{graph}/matching/claims/import", tag = "matching", params(GraphName, Meant, Sender),
    request_body(description = "Up to 256 lines `left,right,owner`, and 32 KiB", content_type = "text/csv", content = String),
    responses(
        (status = 200, description = "They are on the disks of a majority.", body = Receipt),
        (status = 400, description = "A line or a parameter is wrong. None is judged.", body = ErrorBody),
        (status = 404, description = "There is no such graph with a matching.", body = ErrorBody),
        (status = 413, description = "They are more than a batch takes. None is judged.", body = ErrorBody),
        (status = 409, description = "`seq` is old, skips ahead, or repeats with another body.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 429, description = "The cluster is behind. None is judged: retry after `Retry-After`.", body = ErrorBody),
        (status = 503, description = "Whether they are saved is unknown: retry with the same `seq`.", body = ErrorBody),
    ),
)]
#[expect(clippy::too_many_arguments, reason = "each is a part of the request")]
pub(super) async fn import(
    State(gateway): Shared,
    graph: Result<OfMeasure, Error>,
    Segment(name): Segment,
    Params(meant): Params<Meant>,
    Sent(sender): Sent,
    Shown(ticket): Shown,
    format: Declared,
    Ordinary(is_restricted): Ordinary,
    body: Body,
) -> Result<Json<Receipt>, Error> {
    format.must_be(Format::Csv, "text/csv")?;
    let made_bytes =
        |body_bytes: usize| MADE_BYTES_PER_BYTE * body_bytes + MADE_BYTES_PER_LINE * body_bytes.min(IMPORTED_MAX);
    let (body, memory) = gateway.writer.read(None, body, IMPORT_BYTES_MAX, made_bytes, sender.is_some()).await?;
    let parse = |has_text_ids| parse_lines(&body, has_text_ids);
    let saved = async {
        let (graph, claims) = parsed_for(&gateway, graph, &name, meant, parse).await?;
        save(&gateway, &graph, sender.clone(), ticket, is_restricted, &claims, &memory).await
    };
    let receipt = match saved.await {
        Ok(receipt) => receipt,
        Err(refusal) => recall(&gateway, &name, sender, parse, refusal).await?,
    };
    Ok(Json(receipt.into()))
}

fn parse_lines(body: &[u8], has_text_ids: bool) -> Result<Vec<Update>, Error> {
    fn field(line: &[u8]) -> Result<(WrittenId<'static>, &[u8]), Fault> {
        let (text, rest) = leading_csv_field(line)?;
        let text = String::from_utf8(text.into()).or(Err("it is not UTF-8"))?;
        Ok((WrittenId::String(text.into()), rest.strip_prefix(b",").ok_or(NOT_A_CLAIM)?))
    }
    const NOT_A_CLAIM: Fault = "a claim is left,right,owner";
    let lines = body.split(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end).zip(1..);
    let (lines, mut updates) = (lines.filter(|(line, _)| !line.is_empty()), Vec::new());
    if !(1..=IMPORTED_MAX).contains(&lines.clone().count()) {
        return Err(Error::bad_request(format!("a request has 1 to {IMPORTED_MAX} claims")));
    }
    for (line, number) in lines {
        let pushed = field(line).and_then(|(left, rest)| {
            let (right, owner) = field(rest)?;
            push_claim(
                &mut updates,
                Update::claim(0, 0, decimal(owner).ok_or(NOT_A_CLAIM)?),
                &[left, right],
                has_text_ids,
            )
        });
        pushed.map_err(|fault| Error::bad_request(format!("line {number}: {fault}")))?;
    }
    Ok(updates)
}
