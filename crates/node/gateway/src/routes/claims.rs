//! Booking a pair.
//!
//! A claim is an update in the log, and the cells judge it. So the gateway saves it like any write, waits for the result
//! of its job, and reads the outcome there. It decides nothing and remembers nothing: a repeat gets the first receipt from
//! the log, and so the first answer from the same result.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::future::try_join;
use roundhouse_matching::{Side, Table};
use roundhouse_model::{Batch, NAME_BYTES_MAX, Op, Term, Update, leading_csv_field};
use roundhouse_protocol::{FindFormer, GetGraph, Life, Published, Request, Ticket};
use roundhouse_rounds::{Key, Namer};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};
use utoipa::ToSchema;

use super::extract::{GraphName, Meant, OfMeasure, Ordinary, Params, Segment, Shown};
use super::fingerprints::stamp;
use super::graphs::LOG_TIMEOUT;
use super::partners::first_entry;
use super::updates::{Declared, Receipt, Sender, explain};
use super::{Shared, labelled};
use crate::error::{Error, ErrorBody};
use crate::graphs::Graph;
use crate::id::{Id, WrittenId};
use crate::later::{Later, MayAnswerLater};
use crate::read::{Patience, Wanted};
use crate::write::{Charge, Fault, Number, claim_lines, decimal};
use crate::{Format, Gateway, Limits};

/// The contract's time for an outcome.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(30);
/// The time between two looks for a dropped graph's last checkpoint.
const CHECKPOINT_PAUSE: Duration = Duration::from_millis(250);
const RESERVATION_BYTES_MAX: usize = 4 << 10;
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
    lookups: Semaphore,
}

impl WaitingClaims {
    pub fn within(Limits { claims_max, .. }: Limits) -> Self {
        Self { places: Arc::new(Semaphore::new(claims_max)), lookups: Semaphore::new(claims_max.div_ceil(8)) }
    }
}

/// A pair, and who wants it.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Claim<'a> {
    /// The left vertex, such as a load.
    #[schema(value_type = Id)]
    #[serde(borrow)]
    left: WrittenId<'a>,
    /// The right vertex, such as a carrier.
    #[schema(value_type = Id)]
    #[serde(borrow)]
    right: WrittenId<'a>,
    /// Any number that names the claimant.
    #[schema(value_type = u64)]
    owner: Number,
    /// The claim ends so many milliseconds after the time of its batch: 1 to 604800000. Without this it has no end.
    #[schema(value_type = Option<u64>)]
    ttl_ms: Option<Number>,
    /// Grant it only if that owner still holds that pair.
    renew: Option<bool>,
}

/// What became of a claim.
#[derive(Serialize, ToSchema)]
struct Outcome {
    /// The published batch that this is true of.
    batch: u64,
    /// Whether that owner holds that pair.
    granted: bool,
    /// Why not.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<Reason>,
}

/// Why an owner does not hold a pair.
#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Reason {
    /// The edge does not exist.
    NoEdge,
    /// The left vertex has another claim.
    LeftTaken,
    /// The right vertex has at least as many claims as its capacity.
    RightFull,
    /// Earlier claims of the same batch were in the way. Try again.
    Contended,
    /// A renewal has come too late. Or this is a repeat whose first answer has expired, or whose graph has been dropped.
    NotHeld,
}

/// In the order of their codes in [`Table::Refusals`].
const JUDGED_REASONS: [Reason; 4] = [Reason::NoEdge, Reason::LeftTaken, Reason::RightFull, Reason::Contended];

/// Claim a pair.
///
/// It answers once the outcome is published. A granted pair is in every result until it is released, its edge is deleted, or its
/// `ttl_ms` runs out. Claiming what one holds sets a new duration, or none.
/// The header `Roundhouse-Receipt` has the claim's place among all writes, as `batch,position`.
#[utoipa::path(
    post, path = "/v1/graphs/{graph}/matching/claims", tag = "matching", params(GraphName, Meant, Sender), request_body = Claim,
    responses(
        (status = 200, description = "It was judged, and has used up `seq`.", body = Outcome),
        (status = 400, description = "The body or a parameter is wrong. Not judged.", body = ErrorBody),
        (status = 404, description = "There is no such graph with a matching.", body = ErrorBody),
        (status = 409, description = "`seq` is old, skips ahead, or repeats with another body.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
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
    Params(sender): Params<Sender>,
    Shown(ticket): Shown,
    format: Declared,
    may_answer_later: Option<Extension<MayAnswerLater>>,
    body: Body,
) -> Result<Response, Error> {
    let (sender, deadline) = (sender.checked()?, Instant::now() + OUTCOME_TIMEOUT);
    format.must_be(Format::Json, "application/json")?;
    // Its names are short, however long the body is.
    let made_bytes = |body_bytes: usize| MADE_BYTES_PER_BYTE * body_bytes.min(2 * NAME_BYTES_MAX);
    let (body, memory) = gateway.writer.read(None, body, RESERVATION_BYTES_MAX, made_bytes, sender.is_some()).await?;
    let parse = |has_text_ids| parse_claim(&body, has_text_ids);
    let saved = async {
        let (graph, (updates, ends)) = parsed_for(&gateway, graph, &name, meant, parse).await?;
        let receipt = save(&gateway, &graph, sender.clone(), ticket, true, &updates, &memory).await?;
        Ok((graph, updates, ends, receipt))
    };
    let (graph, updates, ends, receipt) = match saved.await {
        Ok(saved) => saved,
        Err(refusal) => {
            let receipt = recall(&gateway, &name, sender, |it| Ok(parse(it)?.0), refusal).await?;
            let former = Box::pin(outcome_before_drop(&gateway, &name, receipt, parse, deadline)).await?;
            let gone = Outcome { batch: receipt.batch.0, granted: false, reason: Some(Reason::NotHeld) };
            return Ok(respond(receipt, former.unwrap_or(gone)));
        }
    };
    if graph.entry.may_be_named_after(receipt.batch)
        && let Some(outcome) = Box::pin(outcome_before_drop(&gateway, &name, receipt, parse, deadline)).await?
    {
        return Ok(respond(receipt, outcome));
    }
    drop((body, memory));
    let claim = updates.into_iter().next_back().expect("the claim follows its names");

    let is_published = graph.results.at_hand().is_some_and(|newest| newest.batch >= receipt.batch);
    let crowded = |_| Error::unavailable("the claim is saved, but too many are waiting: repeat it to hear how it went");
    let place =
        (!is_published).then(|| gateway.claims.places.clone().try_acquire_owned()).transpose().map_err(crowded)?;
    let answer = async move {
        let outcome = async {
            let mut judging = graph.results.first_from(receipt.batch).await;
            if graph.results.is_lost(receipt.batch) {
                // A checkpoint has it, or it is judged in a batch with a new number, which may be yet to come.
                Box::pin(all_judged(&gateway, &graph)).await?;
                judging = None;
            }
            let _lookup = gateway.claims.lookups.acquire().await;
            // Boxed, so that it takes no memory while the claim waits.
            Box::pin(outcome(&gateway, &graph, claim, &ends, judging)).await
        };
        let late = |_| Err(Error::unavailable("the claim is saved, and its outcome is not published yet: repeat it"));
        let outcome = timeout_at(deadline, outcome).await.unwrap_or_else(late);
        // A 404 would say that `seq` is unused.
        let dropped = || Error::unavailable("the claim is saved, but its graph has been dropped: repeat it");
        let outcome = outcome.map_err(|error| if error.status() == StatusCode::NOT_FOUND { dropped() } else { error });
        drop(place);
        let mut answer = outcome.map(|outcome| respond(receipt, outcome));
        answer.iter_mut().for_each(|response| stamp(&gateway, &graph, None, response));
        answer.into_response()
    };
    // A claim without a place keeps its turn, which is what caps those.
    Ok(if may_answer_later.is_some() && !is_published { Later(Box::pin(answer)).into_response() } else { answer.await })
}

/// Waits until every claim that has been saved for `graph` is in its newest result.
async fn all_judged(gateway: &Gateway, graph: &Graph) -> Result<(), Error> {
    let name = &graph.entry.name;
    let state = gateway.log.ask(&GetGraph(name.clone()), LOG_TIMEOUT).await?.ok_or_else(|| Error::no_graph(name))?;
    graph.results.first_from(state.claims_through).await;
    Ok(())
}

fn respond(receipt: roundhouse_protocol::Receipt, outcome: Outcome) -> Response {
    let place_in_log = [("roundhouse-receipt", format!("{},{}", receipt.batch, receipt.position))];
    labelled(Batch(outcome.batch), (place_in_log, Json(outcome)))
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

/// The updates that make a claim, and its two ends.
fn parse_claim(body: &[u8], has_text_ids: bool) -> Result<(Vec<Update>, [Id; 2]), Error> {
    // Serde would take a list of three numbers too.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(Error::bad_request("a claim is an object with left, right and owner"));
    }
    let claim: Claim = serde_json::from_slice(body).map_err(|error| Error::bad_request(error.to_string()))?;
    let ask = if claim.renew == Some(true) { Update::renew } else { Update::claim };
    let update = ask(0, 0, claim.owner.0);
    let ttl_ms = claim.ttl_ms.map(|ttl_ms| Term::checked_ms(ttl_ms.0)).transpose().map_err(Error::bad_request)?;
    let update = ttl_ms.map_or(update, |ttl_ms| update.lasting(ttl_ms));
    let (ends, mut updates) = ([claim.left, claim.right], Vec::new());
    let ids = push_claim(&mut updates, update, &ends, has_text_ids);
    Ok((updates, ids.map_err(Error::bad_request)?))
}

/// Adds `claim` with those `ends`, after their names if they are texts.
fn push_claim(
    updates: &mut Vec<Update>,
    claim: Update,
    ends: &[WrittenId; 2],
    has_text_ids: bool,
) -> Result<[Id; 2], Fault> {
    if !has_text_ids {
        let (src, dst) = (ends[0].number()?, ends[1].number()?);
        updates.push(Update { src, dst, ..claim });
        return Ok([src, dst].map(Id::Number));
    }
    let texts = [ends[0].text()?, ends[1].text()?];
    Namer::new(true, 0).push(claim, texts, &mut |update| updates.push(update))?;
    Ok(texts.map(|text| Id::Text(String::from_utf8_lossy(text).into())))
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
    if claims.iter().filter(|update| update.op != Op::Name).count() > claims_per_job_max as usize {
        let message = format!("this graph's cells have the memory to judge only {claims_per_job_max} claims at once");
        return Err(Error::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message));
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

/// The outcome of the claim that got `receipt`, if its graph has been dropped since and is not gone for good.
///
/// An undrop brings the claim back with the graph. So the owner must not be told that it lacks a pair which it holds there.
async fn outcome_before_drop(
    gateway: &Gateway,
    name: &str,
    receipt: roundhouse_protocol::Receipt,
    parse: impl Fn(bool) -> Result<(Vec<Update>, [Id; 2]), Error>,
    deadline: Instant,
) -> Result<Option<Outcome>, Error> {
    if !gateway.has_reached(Life::FORMAT).await? {
        return Ok(None);
    }
    let unknown = || Error::unavailable("the claim is saved, and its dropped graph has yet to judge it: repeat it");
    let former = loop {
        match gateway.log.ask(&FindFormer(name.into(), receipt), LOG_TIMEOUT).await? {
            None => return Ok(None),
            Some(former) if !former.entry.is_dropped() || former.checkpoint >= Some(receipt.batch) => break former,
            Some(_) if Instant::now() + CHECKPOINT_PAUSE < deadline => sleep(CHECKPOINT_PAUSE).await,
            Some(_) => return Err(unknown()),
        }
    };
    let read = async {
        let graph = gateway.graphs.former(&former).await?;
        let (updates, ends) = parse(graph.has_text_ids())?;
        let claim = updates[updates.len() - 1];
        let _lookup = gateway.claims.lookups.acquire().await;
        match former.checkpoint.filter(|_| former.entry.is_dropped()) {
            Some(batch) => outcome_at(gateway, &graph, claim, &ends, batch, false).await,
            None => outcome(gateway, &graph, claim, &ends, None).await,
        }
    };
    // A refusal would say that `seq` is unused.
    let outcome = read.await.map_err(|_| unknown())?;
    // A later batch may be beyond those of the graph that has the name now, whose readers would seem to go backward.
    Ok(Some(if former.entry.name == name { outcome } else { Outcome { batch: receipt.batch.0, ..outcome } }))
}

/// What the result that judged `claim` says of it, or else, if that has expired, what the newest says.
async fn outcome(
    gateway: &Gateway,
    graph: &Graph,
    claim: Update,
    ends: &[Id; 2],
    judging: Option<Published>,
) -> Result<Outcome, Error> {
    let is_first_answer = judging.is_some();
    let result = match judging {
        Some(result) => result,
        None => graph.results.choose_for_waiter(Wanted::Newest).await?,
    };
    outcome_at(gateway, graph, claim, ends, result.batch, is_first_answer).await
}

async fn outcome_at(
    gateway: &Gateway,
    graph: &Graph,
    claim: Update,
    [left, right]: &[Id; 2],
    batch: Batch,
    is_first_answer: bool,
) -> Result<Outcome, Error> {
    let (names, owner) = (gateway.names.at(graph, batch, Patience::LONG), claim.owner);
    let (Some(left), Some(right)) = try_join(names.number(Side::Left, left), names.number(Side::Right, right)).await?
    else {
        let reason = Some(if is_first_answer && claim.op != Op::Renew { Reason::NoEdge } else { Reason::NotHeld });
        return Ok(Outcome { batch: batch.0, granted: false, reason });
    };
    let first = |start| first_entry(gateway, graph, batch, start, Patience::LONG);
    let reason = match first(Key::first(Table::Claims as u8, left)).await? {
        Some(held) if held == (right, owner) => None,
        _ if !is_first_answer || claim.op == Op::Renew => Some(Reason::NotHeld),
        Some(_) => Some(Reason::LeftTaken),
        None => match first(Key { table: Table::Refusals as u8, id: left, second: right }).await? {
            Some((refused, code)) if refused == right && code < 4 => Some(JUDGED_REASONS[code as usize]),
            _ => Some(Reason::NotHeld),
        },
    };
    Ok(Outcome { batch: batch.0, granted: reason.is_none(), reason })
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
    Params(sender): Params<Sender>,
    Shown(ticket): Shown,
    format: Declared,
    Ordinary(is_restricted): Ordinary,
    body: Body,
) -> Result<Json<Receipt>, Error> {
    let sender = sender.checked()?;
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
