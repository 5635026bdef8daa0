//! Clients' writes: held while they are about to fit, refused early where that is safe, and packed into entries.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_ledger::{Answer, Closing, Command, Ledger, Obstacle, REQUESTS_PER_ENTRY_MAX, Verdict};
use roundhouse_model::{Batch, Records};
use roundhouse_protocol::{CloseBatch, FromLeader, NotServed, Receipt, Refusal, Request, Submit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::log_node::{LogNode, Tenure, ask_again};

/// How long a request may wait for a job to end. A refusal would cost its writer a whole second.
const HOLD: Duration = Duration::from_millis(700);
/// How long a client's close may wait for the jobs before it, or for their checkpoint.
const CLOSE_HOLD: Duration = Duration::from_secs(8);
/// While this many entries of requests are being committed, the next gathers requests until it is full.
const ENTRIES_IN_FLIGHT_MAX: usize = 4;
/// The most bytes of requests in hand, however much memory there is. With four followers each byte is held several times.
const IN_FLIGHT_BYTES_MAX: u64 = 8 << 20;
/// No request is added to an entry that it would take past this size.
const ENTRY_BYTES: u64 = 512 << 10;
/// How long requests are gathered for one entry while the log is running out of entries.
const SPARING_PAUSE: Duration = Duration::from_millis(100);

type Saved = FromLeader<Result<Receipt, Refusal>>;

struct Writes {
    log_node: Arc<LogNode>,
    /// The bytes of all requests that are held, queued or being committed. Beyond it they are refused.
    memory: Arc<Semaphore>,
    memory_bytes: u64,
    queue: mpsc::UnboundedSender<Queued>,
}

struct Queued {
    request: Request,
    reply: oneshot::Sender<Saved>,
}

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    // A third of the log's memory, as a request is also in the log's buffers and in a frame for each follower.
    let memory_bytes =
        (log_node.plan.budget(log_node.plan.roles(log_node.host.id())).log_bytes / 3).clamp(1, IN_FLIGHT_BYTES_MAX);
    let (queue, queued) = mpsc::unbounded_channel();
    let memory = Arc::new(Semaphore::new(memory_bytes as usize));
    let writes = Arc::new(Writes { log_node: log_node.clone(), memory, memory_bytes, queue });
    tokio::spawn(pack(log_node.clone(), queued));
    log_node.serve(ask_again, move |Submit(mut request)| {
        // Taken before the call's task runs, or a burst of bodies would all be in memory by then.
        let weight_bytes = request.weight_bytes().min(writes.memory_bytes);
        let memory = writes.memory.clone().try_acquire_many_owned(weight_bytes as u32).ok();
        if memory.is_none() {
            request.records = Records::default();
        }
        writes.clone().submit(request, memory)
    });
    let closer = log_node.clone();
    log_node.serve(ask_again, move |CloseBatch| close(closer.clone()));
}

impl Writes {
    async fn submit(self: Arc<Self>, mut request: Request, memory: Option<OwnedSemaphorePermit>) -> Saved {
        let log_node = &self.log_node;
        let mut verdict = log_node.lead(|ledger, tenure| judge(ledger, tenure, &request))?;
        if memory.is_some() {
            if is_passing(log_node, &request, verdict) {
                let has_passed = |ledger: &Ledger, tenure: &mut Tenure| {
                    !is_passing(log_node, &request, judge(ledger, tenure, &request))
                };
                log_node.lead_until(Instant::now() + HOLD, has_passed).await?;
                verdict = log_node.lead(|ledger, tenure| judge(ledger, tenure, &request))?;
            }
            if verdict == Verdict::Accept
                || log_node.lead(|ledger, tenure| ledger.needs_refresh(&request, tenure.now_ms()))?
            {
                let (reply, saved) = oneshot::channel();
                self.queue.send(Queued { request, reply }).map_err(|_| NotServed::Unsure)?;
                return saved.await.unwrap_or(Err(NotServed::Unsure));
            }
        }
        request.records = Records::default();
        drop(memory);
        // A deposed leader does not know what its successor applied, and might refuse a repeat that is owed a receipt.
        log_node.confirm().await?;
        Ok(match log_node.lead(|ledger, tenure| judge(ledger, tenure, &request))? {
            Verdict::Repeat(receipt) => Ok(receipt),
            Verdict::Refuse(obstacle) => {
                keep_place(log_node, &request, obstacle).await;
                Err(obstacle.into())
            }
            Verdict::Accept => Err(Refusal::Busy),
        })
    }
}

fn judge(ledger: &Ledger, tenure: &mut Tenure, request: &Request) -> Verdict {
    let verdict = ledger.judge(request, tenure.now_ms());
    if matches!(verdict, Verdict::Refuse(Obstacle::Past | Obstacle::FullUntilCheckpoint)) {
        tenure.wanted_room_ms = Some(tenure.now_ms());
    }
    verdict
}

/// Has others leave room for a refused request, if it has waited longest. If that fails, its next try does it.
async fn keep_place(log_node: &LogNode, request: &Request, obstacle: Obstacle) {
    let claimant = log_node.lead(|ledger, tenure| {
        let now_ms = tenure.now_ms();
        tenure.waiters.refused(ledger, request, obstacle, now_ms)
    });
    if let Ok(Some(claimant)) = claimant {
        let _ = log_node.propose(Command::Precede(claimant)).await;
    }
}

/// Whether the obstacle is likely to be gone within [`HOLD`]. A slow measure's requests would only crowd out others.
fn is_passing(log_node: &LogNode, request: &Request, verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Refuse(Obstacle::OpenBatch | Obstacle::Reservations | Obstacle::Freeing))
        && log_node.plan.policy(request.measure).every_batch
}

/// Turns the queue into entries.
async fn pack(log_node: Arc<LogNode>, mut queue: mpsc::UnboundedReceiver<Queued>) {
    let places = Arc::new(Semaphore::new(ENTRIES_IN_FLIGHT_MAX));
    let mut left_over = None;
    loop {
        let first = if left_over.is_some() { left_over.take() } else { queue.recv().await };
        let Some(first) = first else { return };
        if first.request.weight_bytes() < ENTRY_BYTES / 2
            && queue.len() < REQUESTS_PER_ENTRY_MAX
            && log_node.read(Ledger::is_short_of_entries)
        {
            sleep(SPARING_PAUSE).await;
        }
        let mut entry = vec![first];
        // A full entry gains nothing by waiting, and its requests have their memory already.
        let place = tokio::select! {
            biased;
            next = fill(&mut entry, &mut queue) => {
                left_over = next;
                None
            }
            place = places.clone().acquire_owned() => place.ok(),
        };
        tokio::spawn(commit(log_node.clone(), entry, place));
    }
}

/// Adds requests to `entry` until it is full, and returns the one that did not fit, if any. It is safe to cancel.
async fn fill(entry: &mut Vec<Queued>, queue: &mut mpsc::UnboundedReceiver<Queued>) -> Option<Queued> {
    let mut entry_bytes: u64 = entry.iter().map(|queued| queued.request.weight_bytes()).sum();
    while entry.len() < REQUESTS_PER_ENTRY_MAX {
        let next = queue.recv().await?;
        entry_bytes += next.request.weight_bytes();
        if entry_bytes > ENTRY_BYTES {
            return Some(next);
        }
        entry.push(next);
    }
    None
}

async fn commit(log_node: Arc<LogNode>, entry: Vec<Queued>, _place: Option<OwnedSemaphorePermit>) {
    let (requests, replies): (Vec<_>, Vec<_>) = entry.into_iter().map(|queued| (queued.request, queued.reply)).unzip();
    let fates = match log_node.propose(Command::Save(requests)).await {
        Ok(Answer::Saved(fates)) => fates.into_iter().map(Ok).collect(),
        Ok(answer) => unreachable!("requests were answered with {answer:?}"),
        Err(why) => vec![Err(why); replies.len()],
    };
    for (reply, fate) in replies.into_iter().zip(fates) {
        // It fails only while the node shuts down.
        let _ = reply.send(fate);
    }
}

async fn close(log_node: Arc<LogNode>) -> FromLeader<Result<Batch, Refusal>> {
    let is_ready =
        |ledger: &Ledger, _: &mut Tenure| ledger.closing_obstacle().is_none() && !ledger.is_too_soon_to_close();
    log_node.lead_until(Instant::now() + CLOSE_HOLD, is_ready).await?;
    let closing = log_node.lead(|ledger, tenure| match ledger.closing_obstacle() {
        Some(obstacle) => Err(obstacle),
        None => Ok(Closing { joining: Vec::new(), frees_room: tenure.wanted_room_ms.take().is_some() }),
    })?;
    match closing {
        Err(obstacle) => Ok(Err(obstacle.into())),
        Ok(closing) => match log_node.propose(Command::Close(closing)).await? {
            Answer::Closed(closed) => Ok(closed),
            answer => unreachable!("a close was answered with {answer:?}"),
        },
    }
}
