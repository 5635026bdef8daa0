//! One call, made of as many attempts as it takes.
//!
//! A paused gateway and a slow cluster look alike, and a timeout short enough for the first would starve the second.
//! So a slow attempt is not cancelled: another starts beside it, on another gateway, and the first answer wins.
//! Just before that, [probes](crate::probe) find out which gateways are there.
//!
//! The others may still be served at any time. So every write shows a ticket, which the log honours only for as long as a late
//! copy can do no harm. When it says that the ticket is void, no attempt that showed it is in doubt any more.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use reqwest::header::{CONTENT_TYPE, DATE};
use reqwest::{Method, Response, StatusCode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use crate::age::Moment;
use crate::error::with_causes;
use crate::probe::PROBE_TIMEOUT;
use crate::seen::BOOKMARK;
use crate::{Batch, Client, Error, VertexId, upload};

/// To start one more, the oldest is dropped, and its outcome stays unknown.
const ATTEMPTS_IN_FLIGHT_MAX: usize = 3;
/// The copies of a large body share the uplink, and on a slow one each would be dropped before it has arrived. So each drop
/// doubles the time between attempts, up to what the body takes at this rate, at which the largest takes a minute.
const SLOW_UPLINK_BYTES_PER_S: f64 = 17_000.;
/// A body that may take a quarter of the patience cannot share the link at all. After the first drop, one copy goes alone, for as
/// long as its gateway answers probes, and for at most this many times as long as the call has taken so far.
const ALONE_FACTOR: u32 = 4;
/// Those probes wait in the uplink's queue behind that copy, and twice if they must connect.
const QUEUED_PROBE_TIMEOUT: Duration = Duration::from_secs(15);

/// A request that takes this long on a slow uplink is large, however patient its client is.
const LARGE_UPLOAD: Duration = Duration::from_secs(15);
/// Each failure after the first adds this to the time between the starts of two attempts.
const BACKOFF_STEP: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(200);
/// Longer than a gateway works on a change of the catalogue.
const TURN: Duration = Duration::from_secs(10);
/// A cluster remembers a producer for at least this long.
const REMEMBERED: Duration = Duration::from_secs(3600);
const TICKET: &str = "roundhouse-ticket";
/// Each forced recovery has so many tickets. It hands out the upper half if it cannot recognise every request that it has kept.
const TICKETS_PER_RECOVERY: u64 = 1_000_000_000_000;
/// The codes that a gateway refuses with. Some proxies' errors have the same form, and other codes.
const CODES: &[&str] = &[
    "bad_request",
    "unauthorized",
    "forbidden",
    "not_found",
    "no_source",
    "method_not_allowed",
    "conflict",
    "history_changed",
    "gone",
    "void_ticket",
    "too_large",
    "unsupported_type",
    "behind",
    "unavailable",
    "full",
    "too_many_sources",
];
/// The code of a refusal that is not in a gateway's form, and so is that of a proxy in between.
const FOREIGN: &str = "unknown";
/// After so many of a proxy's 404s, a call asks whether its graph exists, unless another attempt may have changed something.
const PAGES_MAX: u32 = 3;

/// Whether a request may be sent again after an attempt whose outcome is unknown.
#[derive(Clone, Copy, PartialEq)]
pub enum Repeat {
    Safe,
    /// It may, and such an attempt has been made already.
    Owed,
    /// It may, and no request that is on its way to the same graph, from any client, is to be applied after it.
    TakingOver,
    /// It may, but the answer can take seconds, so attempts are not made side by side.
    InTurn,
    /// It changes nothing, and may take minutes, so it is sent again only if its gateway fails or falls silent.
    Lengthy,
    Unsafe,
}

pub struct Call {
    pub method: Method,
    /// The path and the query.
    pub target: String,
    /// CSV, or an object of JSON.
    pub body: Option<Bytes>,
    pub repeat: Repeat,
    /// If it is a producer's request: its `seq`, and when it was first sent.
    pub numbered: Option<(u64, Moment)>,
    /// Whether it is to fail if the cluster has lost what this client has seen.
    pub shows_bookmark: bool,
    /// The batch of a receipt. The call fails if a forced recovery has given that up.
    pub after: Option<Batch>,
    /// Further headers, by name.
    pub headers: &'static [(&'static str, &'static str)],
    /// It is set once an attempt has begun while an earlier one may have been applied.
    pub was_repeated: AtomicBool,
    /// It is set once a proxy has answered 404 or 410 in its own words. A gateway is then asked to send those as 400.
    pub has_met_page: AtomicBool,
}

impl Call {
    pub fn get(target: String) -> Self {
        Self {
            method: Method::GET,
            target,
            body: None,
            repeat: Repeat::Safe,
            numbered: None,
            shows_bookmark: false,
            after: None,
            headers: &[],
            was_repeated: AtomicBool::new(false),
            has_met_page: AtomicBool::new(false),
        }
    }

    /// A read of a result.
    pub fn read(target: String) -> Self {
        Self { shows_bookmark: true, ..Self::get(target) }
    }

    pub fn post(target: String, body: Bytes, repeat: Repeat) -> Self {
        Self { method: Method::POST, body: Some(body), repeat, ..Self::get(target) }
    }

    /// The graph without which a gateway answers it with 404.
    fn needed_graph(&self) -> Option<&str> {
        let path = self.target.strip_prefix("/v1/graphs/")?.split('?').next()?;
        match path.split_once('/') {
            Some((_, "undrop" | "purge")) => None,
            Some((graph, _)) => Some(graph),
            None => (self.method != Method::PUT).then_some(path),
        }
    }

    fn slow_upload_time(&self) -> Duration {
        Duration::from_secs_f64(self.body.as_ref().map_or(0, Bytes::len) as f64 / SLOW_UPLINK_BYTES_PER_S)
    }

    /// Whether the log may have applied it, and forgotten that.
    fn is_overdue(&self, gateway_time: Option<Moment>) -> bool {
        self.numbered.is_some_and(|(_, sent_at)| sent_at.age(gateway_time) > REMEMBERED)
    }

    fn was_sent_before(&self, forgetting: Option<Moment>) -> bool {
        self.numbered.is_some_and(|(_, sent_at)| forgetting.is_some_and(|then| sent_at.is_before(then)))
    }

    /// Whether `setback` is what a log that has forgotten it would say.
    ///
    /// Only a first request can pass for a new one, unless it is from before a recovery's `forgetting`.
    fn may_be_forgotten(&self, setback: &Setback, forgetting: Option<Moment>, gateway_time: Option<Moment>) -> bool {
        let Some((seq, _)) = self.numbered else { return false };
        let is_from_before = self.was_sent_before(forgetting);
        (self.is_overdue(gateway_time) || is_from_before)
            && match setback {
                Setback::Void(_) => seq == 1 || is_from_before,
                Setback::Refused(error @ Error::Refused { status: 409, .. }) => {
                    is_from_before || error.latest_seq() != seq.checked_add(1)
                }
                _ => false,
            }
    }
}

/// What the attempts of one call show, and whether one of them may yet be applied.
struct Standing {
    /// `None` if the call takes no ticket.
    ticket: Option<u64>,
    /// The attempts ask for all tickets to be made void, and show none.
    is_renewing: bool,
    in_doubt: bool,
    /// An attempt of an earlier call is in doubt, whose ticket may be any.
    is_owed: bool,
}

impl Standing {
    fn at_first(call: &Call, ticket: u64, is_overdue: bool) -> Self {
        let ticket =
            (call.method != Method::GET && !matches!(call.repeat, Repeat::Lengthy | Repeat::Unsafe)).then_some(ticket);
        // The client's ticket may be from after an overdue request was forgotten, and have it applied again.
        let is_owed = call.repeat == Repeat::Owed || is_overdue;
        Self { ticket, is_renewing: call.repeat == Repeat::TakingOver || is_overdue, in_doubt: is_owed, is_owed }
    }

    fn header(&self) -> Option<String> {
        self.ticket.map(|ticket| if self.is_renewing { "renew".into() } else { ticket.to_string() })
    }

    /// Notes that what the attempts showed is void.
    fn take(&mut self, ticket: u64) {
        let is_owed = self.is_owed && !self.is_renewing;
        *self = Self { ticket: Some(ticket), is_renewing: false, in_doubt: is_owed, is_owed };
    }
}

/// How one attempt went wrong.
enum Setback {
    /// The request never left.
    Unreachable(String),
    /// It may or may not have taken effect.
    Unknown(String),
    /// A proxy's own 404. It has lost its route, or hides a gateway's answer.
    Page(String),
    Behind {
        wait: Duration,
        error: Error,
    },
    /// A write was refused for want of room or of a token, or by a proxy. Unlike other refusals, these say nothing of an
    /// earlier attempt, which may be applied or still on its way.
    TurnedAway(Error),
    /// Its ticket is void, and this one is not.
    Void(u64),
    Refused(Error),
}

impl From<reqwest::Error> for Setback {
    fn from(error: reqwest::Error) -> Self {
        if error.is_connect() { Self::Unreachable(with_causes(&error)) } else { Self::Unknown(with_causes(&error)) }
    }
}

struct Attempt<'a, T> {
    gateway: usize,
    started: Instant,
    outcome: BoxFuture<'a, Result<T, Setback>>,
}

impl<I: VertexId> Client<I> {
    pub(crate) async fn json<T: DeserializeOwned>(&self, call: Call) -> Result<T, Error> {
        let body = self.call(&call, Response::bytes).await?;
        serde_json::from_slice(&body).map_err(|error| Error::BadAnswer(error.to_string()))
    }

    /// Makes attempts until one gets a 200 and `finish` has read what it needs of it.
    pub(crate) async fn call<T, F>(&self, call: &Call, finish: fn(Response) -> F) -> Result<T, Error>
    where
        F: Future<Output = reqwest::Result<T>> + Send,
    {
        let (began, deadline) = (Instant::now(), Instant::now() + self.options.patience);
        let (mut attempts, mut next_start) = (VecDeque::<Attempt<T>>::new(), Instant::now());
        let (forgetting, gateway_time) = (|| *self.shared.forgetting.lock(), || *self.shared.gateway_time.lock());
        let (ticket, mut was_overdue) = (self.shared.ticket.load(Relaxed), call.is_overdue(gateway_time()));
        let mut standing = Standing::at_first(call, ticket, was_overdue || call.was_sent_before(forgetting()));
        let (mut hedge_after, mut failures, mut last_word) = (self.options.hedge_after, 0, "silence".to_owned());
        let (mut crowded_count, mut sent_count, mut page_count) = (0, 0, 0);
        let (mut probe_at, mut goes_alone) = (Some(began + hedge_after / 2), false);
        loop {
            let now = Instant::now();
            if now >= deadline {
                return Err(Error::Unavailable(last_word));
            }
            if probe_at.take_if(|at| now >= *at).is_some() && !attempts.is_empty() {
                self.probe_gateways(true);
            }
            if now >= next_start {
                let mut rotation = self.shared.rotation.lock();
                attempts.iter().for_each(|slow| rotation.failed(slow.gateway, now));
                if attempts.len() == ATTEMPTS_IN_FLIGHT_MAX {
                    standing.in_doubt = true;
                    hedge_after = call.slow_upload_time().clamp(hedge_after, 2 * hedge_after);
                    goes_alone = self.is_large(call);
                }
                let gateway = rotation.pick(now, self.options.sticky);
                drop(rotation);
                self.probe_gateways(false);
                call.was_repeated.fetch_or(standing.in_doubt || !attempts.is_empty(), Relaxed);
                standing.in_doubt |= goes_alone && !attempts.is_empty();
                attempts.truncate(if goes_alone { 0 } else { ATTEMPTS_IN_FLIGHT_MAX - 1 });
                let lengthy_watch = (call.repeat == Repeat::Lengthy).then_some(PROBE_TIMEOUT);
                let watch = if goes_alone { Some(QUEUED_PROBE_TIMEOUT) } else { lengthy_watch };
                let outcome = self.attempt(gateway, call, standing.header(), watch, finish).boxed();
                sent_count += 1;
                attempts.push_front(Attempt { gateway, started: now, outcome });
                next_start = match call.repeat {
                    _ if goes_alone => now + (now - began) * ALONE_FACTOR,
                    Repeat::Safe | Repeat::Owed | Repeat::TakingOver => now + hedge_after * attempts.len() as u32,
                    Repeat::InTurn => now + TURN,
                    Repeat::Lengthy | Repeat::Unsafe => deadline,
                };
            }
            let wake_at = next_start.min(probe_at.unwrap_or(deadline)).min(deadline);
            let Ok((gateway, started, outcome)) = timeout_at(wake_at, first_done(&mut attempts)).await else {
                continue;
            };
            self.note(gateway, outcome.as_ref().err());
            next_start = started + BACKOFF_MAX.min(BACKOFF_STEP * failures);
            failures += 1;
            sent_count -= u32::from(matches!(outcome, Err(Setback::Unreachable(_))));
            standing.in_doubt |= matches!(outcome, Err(Setback::Unknown(_) | Setback::Page(_)));
            // A new client learns the gateways' time only with its first ticket, which it then must not show.
            if !was_overdue && matches!(outcome, Err(Setback::Void(_))) && call.is_overdue(gateway_time()) {
                (standing, was_overdue) = (Standing::at_first(call, 0, true), true);
                attempts.clear();
                continue;
            }
            last_word = match outcome {
                Ok(answer) => return Ok(answer),
                Err(why)
                    if (standing.in_doubt || !attempts.is_empty())
                        && call.may_be_forgotten(&why, forgetting(), gateway_time()) =>
                {
                    return Err(Error::Forgotten);
                }
                Err(Setback::Void(ticket)) => {
                    standing.take(ticket);
                    (attempts, next_start) = (VecDeque::new(), started);
                    "a new ticket".into()
                }
                Err(Setback::TurnedAway(error)) if standing.in_doubt => {
                    // Once the earlier attempts are void, the next refusal is final. Only a write can ask for that.
                    standing.is_renewing = call.method == Method::POST;
                    attempts.clear();
                    error.to_string()
                }
                // If the attempts that are under way are turned away too, nothing is in doubt. So give them time.
                Err(Setback::TurnedAway(error)) if !attempts.is_empty() => {
                    standing.is_renewing = call.method == Method::POST;
                    next_start = Instant::now() + hedge_after * ATTEMPTS_IN_FLIGHT_MAX as u32;
                    error.to_string()
                }
                Err(Setback::TurnedAway(error) | Setback::Refused(error)) => return Err(error),
                Err(Setback::Unknown(why) | Setback::Page(why)) if call.repeat == Repeat::Unsafe => {
                    return Err(Error::Unavailable(why));
                }
                Err(Setback::Page(why)) => {
                    page_count += 1;
                    let is_clear = call.method == Method::GET || page_count == sent_count && !standing.is_owed;
                    if page_count % PAGES_MAX == 0 && is_clear {
                        let asking = self.ensure_listed(gateway, call);
                        timeout_at(deadline.min(Instant::now() + TURN), asking).await.unwrap_or(Ok(()))?;
                    }
                    why
                }
                Err(Setback::Unreachable(why))
                    if !standing.in_doubt && attempts.is_empty() && self.is_hopeless_after(began.elapsed()) =>
                {
                    return Err(Error::Unreachable(why));
                }
                Err(Setback::Unknown(why) | Setback::Unreachable(why)) => why,
                Err(Setback::Behind { mut wait, error }) => {
                    if call.method == Method::GET {
                        crowded_count += 1;
                        wait = self.avoid_crowded(gateway, crowded_count, wait.min(self.options.patience));
                    }
                    next_start = Instant::now() + wait.min(self.options.patience);
                    error.to_string()
                }
            };
        }
    }

    /// Fails as a gateway would if the cluster's list, which no proxy hides, lacks the graph that `call` needs.
    async fn ensure_listed(&self, gateway: usize, call: &Call) -> Result<(), Error> {
        let Some(graph) = call.needed_graph() else { return Ok(()) };
        let body = self.attempt(gateway, &Call::get("/v1/graphs".into()), None, None, Response::bytes).await;
        let list: serde_json::Value = serde_json::from_slice(&body.unwrap_or_default()).unwrap_or_default();
        if list["graphs"].as_array().is_some_and(|graphs| graphs.iter().all(|each| each["name"] != graph)) {
            let message = format!("there is no graph {graph}");
            return Err(Error::Refused { status: 404, code: "not_found".into(), message });
        }
        Ok(())
    }

    /// Moves on from a `gateway` that is out of streams, and says how long to wait after a read's `count`th such refusal.
    ///
    /// That is not at all until every gateway has been asked. Then it is random and grows, so that a crowd does not come back in step.
    fn avoid_crowded(&self, gateway: usize, count: usize, retry_after: Duration) -> Duration {
        self.shared.rotation.lock().failed(gateway, Instant::now());
        let gateway_count = self.shared.base_urls.len();
        let spread = if count > gateway_count { 3.0 } else { 1.0 };
        if count.is_multiple_of(gateway_count) {
            retry_after.mul_f64(1.0 + spread * fastrand::f64())
        } else {
            Duration::ZERO
        }
    }

    /// Keeps what an attempt has taught for the next calls.
    fn note(&self, gateway: usize, setback: Option<&Setback>) {
        match setback {
            Some(Setback::Unreachable(_) | Setback::Unknown(_) | Setback::Page(_)) => {
                self.shared.rotation.lock().failed(gateway, Instant::now())
            }
            _ => self.shared.rotation.lock().answered(gateway),
        }
        if !matches!(setback, Some(Setback::Unreachable(_))) {
            self.shared.has_made_contact.store(true, Relaxed);
        }
        if let Some(&Setback::Void(ticket)) = setback {
            let mut forgetting = self.shared.forgetting.lock();
            let old = self.shared.ticket.swap(ticket, Relaxed);
            let has_recovered = old > 0 && old / TICKETS_PER_RECOVERY < ticket / TICKETS_PER_RECOVERY;
            if has_recovered && ticket % TICKETS_PER_RECOVERY >= TICKETS_PER_RECOVERY / 2 {
                *forgetting = Some(Moment::now());
            }
        }
    }

    fn is_large(&self, call: &Call) -> bool {
        call.slow_upload_time() > LARGE_UPLOAD.min(self.options.patience / 4)
    }

    fn is_hopeless_after(&self, waited: Duration) -> bool {
        waited >= self.options.first_contact_patience && !self.shared.has_made_contact.load(Relaxed)
    }

    async fn attempt<T, F>(
        &self,
        gateway: usize,
        call: &Call,
        ticket: Option<String>,
        watch: Option<Duration>,
        finish: fn(Response) -> F,
    ) -> Result<T, Setback>
    where
        F: Future<Output = reqwest::Result<T>>,
    {
        let url = format!("{}{}", self.shared.base_urls[gateway], call.target);
        let mut request = self.shared.http.request(call.method.clone(), url);
        let life = Arc::new(());
        if let Some(body) = &call.body {
            let sent = if self.is_large(call) { upload::lasting_as(&life, body.clone()) } else { body.clone().into() };
            request = request.header(CONTENT_TYPE, media_type(body)).body(sent);
        }
        if let Some(Batch(batch)) = call.after {
            request = request.header("roundhouse-after", batch);
        }
        for &(name, value) in call.headers {
            request = request.header(name, value);
        }
        if call.has_met_page.load(Relaxed) {
            request = request.header("roundhouse-avoid-404", "true");
        }
        if let Some(ticket) = ticket {
            request = request.header(TICKET, ticket);
        }
        if call.shows_bookmark
            && let Some(bookmark) = self.shared.seen.lock().bookmark.clone()
        {
            request = request.header(BOOKMARK, bookmark);
        }
        let is_watched = watch.is_some() && self.shared.base_urls.len() > 1;
        let response = tokio::select! {
            response = request.send() => response?,
            () = self.silence_of(gateway, watch.unwrap_or_default()), if is_watched => return Err(Setback::Unknown("silence".into())),
        };
        let status = response.status();
        let number = |name| response.headers().get(name).and_then(|value| value.to_str().ok()?.parse().ok());
        let date = response.headers().get(DATE).filter(|_| call.method != Method::GET);
        let date = date.and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
        // With a ticket comes what the cluster's clocks would show, if they have been set back.
        let unset_ms = number("roundhouse-time").filter(|_| status == StatusCode::PRECONDITION_FAILED);
        if let Some(time) = date.max(unset_ms.and_then(|ms| UNIX_EPOCH.checked_add(Duration::from_millis(ms)))) {
            *self.shared.gateway_time.lock() = Some(Moment::now_by(time));
        }
        if status.is_success() {
            return Ok(finish(response).await?);
        }
        let (new_ticket, wait_s) = (number(TICKET), number("retry-after"));
        let (error, is_signed) = refusal(status, &response.bytes().await?);
        if let (StatusCode::PRECONDITION_FAILED, Some(ticket)) = (status, new_ticket) {
            return Err(Setback::Void(ticket));
        }
        if let Error::Refused { code, message, .. } = &error
            && code == "history_changed"
        {
            return Err(Setback::Refused(self.shared.seen.lock().contradict(message)));
        }
        call.has_met_page.fetch_or(!is_signed && matches!(status, StatusCode::NOT_FOUND | StatusCode::GONE), Relaxed);
        let is_write = call.method != Method::GET && call.repeat != Repeat::Lengthy;
        Err(match status {
            StatusCode::TOO_MANY_REQUESTS => {
                Setback::Behind { wait: Duration::from_secs(wait_s.unwrap_or(1)).max(BACKOFF_STEP), error }
            }
            StatusCode::INSUFFICIENT_STORAGE => Setback::TurnedAway(error),
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN if is_write => Setback::TurnedAway(error),
            _ if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT => {
                Setback::Unknown(error.to_string())
            }
            // A proxy has lost its route. Callers would take that to mean that a graph or a batch is gone.
            StatusCode::GONE if !is_signed => Setback::Unknown(error.to_string()),
            StatusCode::NOT_FOUND if !is_signed => Setback::Page(error.to_string()),
            _ if !is_signed && is_write => Setback::TurnedAway(error),
            _ => Setback::Refused(error),
        })
    }
}

fn media_type(body: &[u8]) -> &'static str {
    if body.starts_with(b"{") { "application/json" } else { "text/csv" }
}

/// Waits for an attempt to end, and takes it off the list. With no attempts, it waits for ever.
async fn first_done<T>(attempts: &mut VecDeque<Attempt<'_, T>>) -> (usize, Instant, Result<T, Setback>) {
    std::future::poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(outcome) = attempts[index].outcome.poll_unpin(context) {
                let Attempt { gateway, started, .. } = attempts.remove(index).expect("it was just polled");
                return Poll::Ready((gateway, started, outcome));
            }
        }
        Poll::Pending
    })
    .await
}

/// The error in an answer's body, and whether it says that it is a gateway's.
fn refusal(status: StatusCode, body: &[u8]) -> (Error, bool) {
    #[derive(Deserialize)]
    struct Envelope {
        error: Details,
    }
    #[derive(Deserialize)]
    struct Details {
        code: String,
        message: String,
        from: Option<String>,
    }
    let plain = || Details { code: FOREIGN.into(), message: String::from_utf8_lossy(body).into_owned(), from: None };
    let details = serde_json::from_slice(body).ok().map(|body: Envelope| body.error);
    let Details { code, message, from } = details.filter(|it| CODES.contains(&it.code.as_str())).unwrap_or_else(plain);
    let is_signed = from.is_some_and(|from| from == "roundhouse");
    let status = match (status.as_u16(), code.as_str()) {
        (400, "not_found" | "no_source") if is_signed => 404,
        (400, "gone") if is_signed => 410,
        (status, _) => status,
    };
    (Error::Refused { status, code, message }, is_signed)
}
