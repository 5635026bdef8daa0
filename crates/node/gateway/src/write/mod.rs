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
mod queue;

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use http_body_util::BodyExt;
use roundhouse_environment::Host;
use roundhouse_model::LayoutId;
use roundhouse_protocol::{
    Fate, LogClient, NotServed, Producer, Receipt, Refusal, Request, SourceStep, Submit, SubmitEach, Ticket,
};
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::queue::Queue;
use crate::BODY_BYTES_MAX;
use crate::error::Error;
use crate::graphs::Graphs;
use crate::lender::outdated;
use crate::pool::Pool;

pub use format::{Format, parse_updates};
pub(crate) use json::Number;
pub(crate) use json_bounds::shortened;
pub(crate) use pack::{Packer, claim_lines};
pub(crate) use parse::{BAD_NUMBER, BAD_WEIGHT, Fault, STAND_INS, decimal, written_weight};

/// How long a request waits for memory before it is sent away.
const TURN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it waits for the log: enough for an election, or two.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How long it is offered again to a leader that is busy. A refusal would cost its writer a whole second.
const BUSY_PATIENCE: Duration = Duration::from_millis(700);
/// A disk with less free than this may have no space for an entry of the log.
const FULL_DISK_FREE_BYTES: u64 = 4 << 20;
/// A smaller body is packed in less time than it takes to hand it to another thread.
const INLINE_BYTES_MAX: usize = 32 << 10;
/// How long a claim waits for others to share its call, while they keep coming. It is answered only after its job anyway.
const CLAIMS_PAUSE: Duration = Duration::from_millis(8);
const CLAIMS_PER_CALL_MAX: usize = 16;
/// While so many calls with small writes are under way, the next gathers them for this long. A call and its entry of the log cost
/// the nodes as much as dozens of writes do. See journal/gateway-threads.md.
const BUSY_FROM_CALLS: usize = 3;
const BUSY_PAUSE: Duration = Duration::from_millis(1);
/// A write whose records take no more than this shares its call with those to its graph that have come at the same moment.
const POOLED_BYTES_MAX: usize = 256;

/// What a client may give to make the repeats of its request safe.
pub(crate) struct Marks {
    /// The producer's name and `seq`.
    pub sender: Option<(String, u64)>,
    /// The step that its source takes.
    pub source: Option<SourceStep>,
    pub ticket: Option<Ticket>,
    /// Whether it gets none of the room that is kept for restores.
    pub is_restricted: bool,
}

/// The memory of one request, from [`Writer::read`]. None can be submitted without it.
pub(crate) struct Charge<'a>(Option<SemaphorePermit<'a>>);

impl Charge<'_> {
    /// For a request of up to [`Self::TURN_BYTES`], which its turn at the server has paid for.
    pub const WITHIN_TURN: Self = Self(None);
    const TURN_BYTES: usize = 4 << 10;

    fn shrink_to(&mut self, bytes: usize) {
        self.0.iter_mut().for_each(|held| drop(held.split(held.num_permits().saturating_sub(bytes))));
    }
}

/// Packs requests and submits them, within a budget of memory.
pub(crate) struct Writer {
    host: Host,
    log: LogClient,
    graphs: Arc<Graphs>,
    queue: Queue,
    claims: Pool<LayoutId, Request, Fate>,
    small_writes: Pool<LayoutId, Request, Fate>,
}

impl Writer {
    pub fn new(host: Host, log: LogClient, graphs: Arc<Graphs>, memory_bytes: usize) -> Self {
        let claims = Pool::new(CLAIMS_PER_CALL_MAX, CLAIMS_PAUSE);
        let small_writes = Pool::new(SubmitEach::COUNT_MAX, BUSY_PAUSE).pausing_from(BUSY_FROM_CALLS);
        Self { host, log, graphs, queue: Queue::new(memory_bytes), claims, small_writes }
    }

    /// Waits for the memory for `body`, and for the `made_bytes` that one of its length becomes. Only then is it read.
    ///
    /// The server has all of the body, so this is never held while a client dawdles.
    pub async fn read(
        &self,
        graph: Option<LayoutId>,
        body: Body,
        bytes_max: usize,
        made_bytes: impl FnOnce(usize) -> usize,
        may_repeat: bool,
    ) -> Result<(Bytes, Charge<'_>), Error> {
        let body_bytes = body.size_hint().exact().map_or(bytes_max, |bytes| bytes as usize);
        if body_bytes > bytes_max {
            return Err(Error::larger_than(bytes_max));
        }
        let mut charge = Charge::WITHIN_TURN;
        let charge_bytes = body_bytes + made_bytes(body_bytes);
        if charge_bytes > Charge::TURN_BYTES {
            let Ok(memory) = timeout(TURN_TIMEOUT, Box::pin(self.queue.take(graph, charge_bytes))).await else {
                let busy = "this gateway has too many requests in hand";
                // Only the log knows whether this repeats an applied request, and a repeat is never refused.
                return Err(if may_repeat { Error::unavailable(busy) } else { Refusal::Behind(busy.into()).into() });
            };
            charge = Charge(Some(memory));
        }
        Ok((collect(body, body_bytes, bytes_max).await?, charge))
    }

    /// Has the log save `body`.
    pub async fn write(
        &self,
        packer: &Packer,
        format: Format,
        Marks { sender, source, ticket, is_restricted }: Marks,
        body: Body,
    ) -> Result<Receipt, Error> {
        let (overhead_bytes, may_repeat) = (packer.overhead_bytes(), sender.is_some() || source.is_some());
        let made_bytes = |body_bytes| packer.packing_bytes(body_bytes) + overhead_bytes;
        let (body, mut memory) = self.read(Some(packer.id), body, BODY_BYTES_MAX, made_bytes, may_repeat).await?;
        let (body_bytes, packer) = (body.len(), packer.clone());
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
        memory.shrink_to(2 * request.records.as_bytes().len() + overhead_bytes);
        self.submit(Request { ticket, is_restricted, ..request }, &memory).await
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
        let fingerprint = pack::fingerprint(name, &self.read(None, body, BODY_BYTES_MAX, |_| 0, true).await?.0);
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

    /// Where `request` may share a call. That is answered with its last request, so those that wait for another stay out.
    fn pool_for(&self, request: &Request) -> Option<&Pool<LayoutId, Request, Fate>> {
        if request.job_share > 0 {
            return (request.update_count == 1).then_some(&self.claims);
        }
        let may_wait = matches!(request.ticket, Some(Ticket::Renewal | Ticket::Held(1..))) || request.source.is_some();
        (request.records.as_bytes().len() <= POOLED_BYTES_MAX && !may_wait).then_some(&self.small_writes)
    }

    /// Has the leader serve `submit` at most once.
    async fn offer(&self, submit: &Submit, deadline: Instant) -> Fate {
        let Submit(request) = submit;
        if let Some(pool) = self.pool_for(request) {
            let log = self.log.clone();
            let call = move |requests: Vec<Request>| {
                let (log, count) = (log.clone(), requests.len());
                async move {
                    log.ask_once(&SubmitEach(requests), LOG_TIMEOUT).await.unwrap_or_else(|why| vec![Err(why); count])
                }
            };
            let pooled = timeout_at(deadline, pool.ask(request.measure, request.clone(), call)).await;
            match pooled.ok().and_then(Result::ok).unwrap_or(Err(NotServed::Unsure)) {
                // The node has stopped leading in the middle of the call.
                Err(NotServed::NotLeader(_)) => {}
                fate => return fate,
            }
        }
        self.log.ask_once(submit, deadline - Instant::now()).await
    }

    /// Has the log save a request that is packed already.
    pub async fn submit(&self, request: Request, _memory: &Charge<'_>) -> Result<Receipt, Error> {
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
                    let error = Error::from(why);
                    // Equal disks fill up together, and a log node with a full one takes no part.
                    let is_full = self.host.disk().space().is_some_and(|it| it.free_bytes < FULL_DISK_FREE_BYTES);
                    let words = format!("{error}, and this node's disk is full: free some space, and see the status");
                    return Err(if is_full { error.reworded(words) } else { error });
                }
                Err(_) => is_retry = true,
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// The whole body. One that comes in one piece is not copied.
async fn collect(mut body: Body, expected_bytes: usize, bytes_max: usize) -> Result<Bytes, Error> {
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| Error::unavailable(format!("the body could not be read: {error}")))?;
        let data = frame.into_data().unwrap_or_default();
        if bytes.len() + data.len() > bytes_max {
            return Err(Error::larger_than(bytes_max));
        }
        if bytes.is_empty() && body.size_hint().exact() == Some(0) {
            return Ok(data);
        }
        bytes.reserve_exact(expected_bytes.saturating_sub(bytes.len()));
        bytes.extend_from_slice(&data);
    }
    Ok(bytes.into())
}
