//! A client's updates, from a body to a receipt.
//!
//! `Writer::write` waits for memory, parses the body, and has `pack` turn it into a request for the log. `Writer::submit` sends that
//! to the leader, where the sequencer's `writes` takes it. If no answer comes, it is sent again only if it names a producer or a
//! source, as the log could not otherwise tell it from a new request.

mod csv;
mod format;
mod json;
mod json_bounds;
mod pack;
mod parse;

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use roundhouse_environment::Host;
use roundhouse_model::{FormatVersion, LayoutId};
use roundhouse_protocol::{
    Fate, LogClient, NotServed, Producer, Receipt, Refusal, Request, SourceStep, Submit, SubmitEach, Ticket,
};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::BODY_BYTES_MAX;
use crate::error::Error;
use crate::graphs::Graphs;
use crate::lender::outdated;
use crate::pool::Pool;

pub use format::{Format, parse_updates};
pub(crate) use json::Number;
pub(crate) use pack::{Packer, claim_lines};
pub(crate) use parse::{BAD_NUMBER, BAD_WEIGHT, Fault, STAND_INS, decimal, written_weight};

/// How long a request waits for memory before it is sent away.
const TURN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it waits for the log: enough for an election, or two.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How long it is offered again to a leader that is busy. A refusal would cost its writer a whole second.
const BUSY_PATIENCE: Duration = Duration::from_millis(700);
/// A smaller body is packed in less time than it takes to hand it to another thread.
const INLINE_BYTES_MAX: usize = 32 << 10;
/// How long a claim waits for others to share its call, while they keep coming. It is answered only after its job anyway.
const CLAIMS_PAUSE: Duration = Duration::from_millis(8);

/// What a client may give to make the repeats of its request safe.
pub(crate) struct Marks {
    /// The producer's name and `seq`.
    pub sender: Option<(String, u64)>,
    /// The step that its source takes.
    pub source: Option<SourceStep>,
    pub ticket: Option<Ticket>,
    /// Whether its token is less than the admin's.
    pub is_restricted: bool,
}

/// Packs requests and submits them, within a budget of memory.
pub(crate) struct Writer {
    host: Host,
    log: LogClient,
    graphs: Arc<Graphs>,
    memory: Semaphore,
    memory_bytes: usize,
    claims: Pool<LayoutId, Request, Fate>,
}

impl Writer {
    pub fn new(host: Host, log: LogClient, graphs: Arc<Graphs>, memory_bytes: usize) -> Self {
        let claims = Pool::new(SubmitEach::COUNT_MAX, CLAIMS_PAUSE);
        Self { host, log, graphs, memory: Semaphore::new(memory_bytes), memory_bytes, claims }
    }

    /// Waits for memory for a request, which `may_repeat` an earlier one.
    pub async fn reserve(&self, bytes: usize, may_repeat: bool) -> Result<SemaphorePermit<'_>, Error> {
        let turn = timeout(TURN_TIMEOUT, self.memory.acquire_many(bytes.min(self.memory_bytes) as u32)).await;
        turn.ok().and_then(Result::ok).ok_or_else(|| {
            let busy = "this gateway has too many requests in hand";
            // Only the log knows whether this repeats an applied request, and a repeat is never refused.
            if may_repeat { Error::unavailable(busy) } else { Refusal::Behind(busy.into()).into() }
        })
    }

    /// Has the log save `body`.
    pub async fn write(
        &self,
        packer: &Packer,
        format: Format,
        Marks { sender, source, ticket, is_restricted }: Marks,
        body: Body,
    ) -> Result<Receipt, Error> {
        let body_bytes = body.size_hint().exact().map_or(BODY_BYTES_MAX, |bytes| bytes as usize);
        if body_bytes > BODY_BYTES_MAX {
            return Err(Error::too_large());
        }
        let overhead_bytes = packer.overhead_bytes();
        // The body, and its records. The server has all of the body, so this is never held
        // while a client dawdles.
        let charge_bytes = (body_bytes + packer.packing_bytes(body_bytes) + overhead_bytes).min(self.memory_bytes);
        let mut memory = self.reserve(charge_bytes, sender.is_some() || source.is_some()).await?;
        let (body, packer) = (collect(body, body_bytes).await?, packer.clone());
        let pack = move || {
            let producer = sender.map(|(name, seq)| Producer { name, seq, fingerprint: packer.fingerprint(&body) });
            match source.map(|step| SourceStep { fingerprint: packer.fingerprint(&body) as u64, ..step }) {
                Some(step) if body.is_empty() => Ok(packer.pack_step(step)),
                source => match packer.pack(format, &body) {
                    Ok(request) => Ok(Request { producer, source, ..request }),
                    Err(why) => Err((why, producer)),
                },
            }
        };
        let packed = if body_bytes <= INLINE_BYTES_MAX { pack() } else { self.host.blocking(pack).await };
        let request = match packed {
            Ok(request) => request,
            Err((why, None)) => return Err(Error::bad_request(why)),
            // An earlier graph of this name may have taken such lines.
            Err((why, producer)) => {
                drop(memory);
                return self.receipt_of(producer).await?.ok_or_else(|| Error::bad_request(why));
            }
        };
        // What is left is the records, and their copy in a frame.
        drop(memory.split(charge_bytes.saturating_sub(2 * request.records.as_bytes().len() + overhead_bytes)));
        self.submit(Request { ticket, is_restricted, ..request }).await
    }

    /// The receipt, if `body` repeats the latest request of a producer to the graph `name`, which has been dropped since.
    ///
    /// Without it the producer could not tell whether that request had used up its `seq`.
    pub async fn recall(
        &self,
        name: &str,
        (producer, seq): (String, u64),
        body: Body,
    ) -> Result<Option<Receipt>, Error> {
        let memory = self.reserve(BODY_BYTES_MAX, true).await?;
        let fingerprint = pack::fingerprint(name, &collect(body, 0).await?);
        drop(memory);
        self.receipt_of(Some(Producer { name: producer, seq, fingerprint })).await
    }

    /// The same for the [`claim_lines`] of a request that has its memory already.
    pub async fn recall_lines(
        &self,
        name: &str,
        (producer, seq): (String, u64),
        lines: String,
    ) -> Result<Option<Receipt>, Error> {
        let fingerprint = pack::fingerprint(name, &lines.into_bytes());
        self.receipt_of(Some(Producer { name: producer, seq, fingerprint })).await
    }

    async fn receipt_of(&self, producer: Option<Producer>) -> Result<Option<Receipt>, Error> {
        Ok(self.log.ask(&Submit(Request::of_producer(producer)), LOG_TIMEOUT).await?.ok().map(|(receipt, _)| receipt))
    }

    /// Has the leader serve `submit` at most once.
    async fn offer(&self, submit: &Submit, deadline: Instant) -> Fate {
        let Submit(request) = submit;
        if request.job_share > 0 && request.update_count == 1 {
            let log = self.log.clone();
            let call = move |requests: Vec<Request>| {
                let (log, count) = (log.clone(), requests.len());
                async move {
                    log.ask_once(&SubmitEach(requests), LOG_TIMEOUT).await.unwrap_or_else(|why| vec![Err(why); count])
                }
            };
            let pooled = timeout_at(deadline, self.claims.ask(request.measure, request.clone(), call)).await;
            match pooled.ok().and_then(Result::ok).unwrap_or(Err(NotServed::Unsure)) {
                // The node has stopped leading in the middle of the call.
                Err(NotServed::NotLeader(_)) => {}
                fate => return fate,
            }
        }
        self.log.ask_once(submit, deadline - Instant::now()).await
    }

    /// Has the log save a request that is packed already.
    pub async fn submit(&self, request: Request) -> Result<Receipt, Error> {
        // Format 15 cannot tell the log that a request is restricted.
        if request.is_restricted && request.asks_to_restore() && self.host.format() < FormatVersion(16) {
            return Err(Error::unavailable("until all nodes have been upgraded, a restore takes the admin's token"));
        }
        let is_safe_to_repeat = request.producer.is_some() || request.source.is_some();
        // Only a producer's first request can be taken for a new one, once that producer has been forgotten.
        let borrows = request.ticket.is_none() && request.producer.as_ref().is_some_and(|producer| producer.seq == 1);
        let mut submit = Submit(request);
        let (deadline, patient_until) = (Instant::now() + LOG_TIMEOUT, Instant::now() + BUSY_PATIENCE);
        let mut is_retry = false;
        loop {
            if borrows && submit.0.ticket.is_none() {
                submit.0.ticket = self.graphs.lender.before_pause().map(Ticket::Lent);
            }
            let answer = self.offer(&submit, deadline).await;
            if answer == Ok(Err(Refusal::NoGraph))
                && let Some(heir) = self.graphs.heir(submit.0.measure).await
            {
                submit = self.host.blocking(move || Submit(heir.packer.repack(&submit.0))).await;
                continue;
            }
            match answer {
                Ok(Ok((receipt, bookmark))) => {
                    self.graphs.bookmarks.learn(bookmark, None);
                    return Ok(receipt);
                }
                Ok(Err(Refusal::Void { .. })) if borrows => return Err(outdated()),
                Ok(Err(Refusal::Busy)) if Instant::now() < patient_until => {}
                // A refusal promises that nothing was applied, but the earlier copy may still be on its way.
                Ok(Err(refusal)) if is_retry => return Err(Error::unavailable(refusal.to_string())),
                Ok(Err(refusal)) => return Err(refusal.into()),
                // Without a producer or a source the log could not tell a second copy from a new request.
                Err(why) if !is_safe_to_repeat || Instant::now() + RETRY_PAUSE >= deadline => {
                    return Err(why.into());
                }
                Err(_) => is_retry = true,
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// The whole body. One that comes in one piece is not copied.
async fn collect(mut body: Body, expected_bytes: usize) -> Result<Bytes, Error> {
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| Error::unavailable(format!("the body could not be read: {error}")))?;
        let data = frame.into_data().unwrap_or_default();
        if bytes.len() + data.len() > BODY_BYTES_MAX {
            return Err(Error::too_large());
        }
        if bytes.is_empty() && body.size_hint().exact() == Some(0) {
            return Ok(data);
        }
        bytes.reserve_exact(expected_bytes.saturating_sub(bytes.len()));
        bytes.extend_from_slice(&data);
    }
    Ok(bytes.into())
}
