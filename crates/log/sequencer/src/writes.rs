//! The leader's side of a client's write.
//!
//! The leader first asks its cluster state what would become of the request. If the obstacle is about to pass, as a full open batch
//! is, it holds the request for a moment. So it does while the graph has enough work waiting, as the `Intake` says.
//! A refusal or a repeat is answered without an entry where that is safe. Any other request goes
//! to the `bundler`, and is judged for good when its entry is applied.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use roundhouse_cluster_state::leader::{Intake, Passage, Refused};
use roundhouse_cluster_state::{ClusterState, Command, Obstacle, Verdict, retry_key};
use roundhouse_model::{LayoutId, Records};
use roundhouse_protocol::{Fate, FromLeader, HasLost, Refusal, Request, Submit, SubmitEach, Ticket};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::bundler::{Bundler, Saved};
use crate::calm::Calm;
use crate::log_node::{LogNode, Tenure, ask_again};
use crate::{growth, repacking};

/// How long a request may wait for a job to end. A refusal would cost its writer a whole second.
const HOLD: Duration = Duration::from_millis(700);
/// The same for one that waits in its graph's line, behind others. Its gateway waits for five seconds.
const QUEUE_HOLD: Duration = Duration::from_secs(3);
/// Such a request looks again after this long, as a job that is late makes room without any entry.
const QUEUE_LOOK_PAUSE: Duration = Duration::from_millis(50);
/// Bulk writes leave one part in so many of the memory to claims and small writes.
const SMALL_PARTS: u64 = 8;
/// The most bytes of requests in hand, however much memory there is. With four followers each byte is held several times.
const IN_FLIGHT_BYTES_MAX: u64 = 8 << 20;
/// The most requests in hand that came several to a call, on a small node.
const POOLED_MAX: usize = 512;

struct Writes {
    log_node: Arc<LogNode>,
    /// The bytes of all requests that are held, queued or being committed. Beyond it they are refused.
    memory: Arc<Semaphore>,
    memory_bytes: u64,
    /// More of that, which no bulk write gets.
    small_memory: Arc<Semaphore>,
    next_number: AtomicU64,
    bundler: Bundler,
    calm: Calm,
}

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    // A third of the log's memory, as a request is also in the log's buffers and in a frame for each follower.
    let memory_bytes = (log_node.plan.budget(log_node.host.id()).log_bytes / 3).clamp(1, IN_FLIGHT_BYTES_MAX);
    let small_bytes = memory_bytes / SMALL_PARTS;
    let memory_bytes = memory_bytes - small_bytes;
    let [memory, small_memory] = [memory_bytes, small_bytes].map(|bytes| Arc::new(Semaphore::new(bytes as usize)));
    let bundler = Bundler::start(log_node.clone());
    let writes = Arc::new(Writes {
        log_node: log_node.clone(),
        memory,
        memory_bytes,
        small_memory,
        next_number: AtomicU64::new(0),
        bundler,
        calm: Calm::new(),
    });
    let served = writes.clone();
    log_node.serve(ask_again, move |Submit(request)| served.take(request));
    // The calls that are served at once must not have many times as many requests.
    let places = Arc::new(Semaphore::new(POOLED_MAX * log_node.largeness()));
    log_node.serve(ask_again, move |SubmitEach(requests)| {
        let places = places.clone().try_acquire_many_owned(requests.len() as u32);
        let work = places.map(|places| (places, join_all(requests.into_iter().map(|request| writes.take(request)))));
        async move {
            let Ok((_places, fates)) = work else { return ask_again() };
            Ok(fates.await)
        }
    });
    let server = log_node.clone();
    log_node.serve(ask_again, move |HasLost(seen)| {
        let server = server.clone();
        async move {
            // A deposed leader lacks what its successor has saved.
            server.confirm().await?;
            server.lead(|cluster_state, _| cluster_state.has_lost(seen))
        }
    });
}

impl Writes {
    fn take(self: &Arc<Self>, mut request: Request) -> impl Future<Output = Fate> + use<> {
        if request.ticket == Some(Ticket::Renewal) {
            request.records = Records::default();
        }
        // Taken before the call's task runs, or a burst of bodies would all be in memory by then.
        let weight_bytes = request.weight_bytes().min(self.memory_bytes);
        let take = |memory: &Arc<Semaphore>| memory.clone().try_acquire_many_owned(weight_bytes as u32).ok();
        let memory = take(&self.memory).or_else(|| Intake::is_small(&request).then(|| take(&self.small_memory))?);
        if memory.is_none() {
            request.records = Records::default();
        }
        self.clone().submit(request, memory)
    }

    async fn submit(self: Arc<Self>, mut request: Request, memory: Option<OwnedSemaphorePermit>) -> Fate {
        let (ticket, key, mut refused) = (request.ticket, retry_key(&request), Refused::from(&request));
        if ticket == Some(Ticket::Renewal) {
            self.calm.await_turn().await;
        }
        let fate = self.save(&mut request, memory).await?;
        request.records = Records::default();
        match (ticket, &fate) {
            (Some(Ticket::Held(ticket @ 1..)), Err(Refusal::Void { .. })) => self.calm.note_void(key, ticket),
            // Its gateway sends it again.
            (_, Err(Refusal::Busy)) => {}
            (Some(Ticket::Held(1..)), _) => self.calm.note_honoured(key),
            _ => {}
        }
        refused.is_by_quota = matches!(fate, Err(Refusal::Quota { .. }));
        match fate {
            Err(Refusal::Full | Refusal::Quota { .. })
                if Box::pin(growth::makes_room(&self.log_node, refused)).await == Ok(true) =>
            {
                Ok(Err(Obstacle::Moving.into()))
            }
            Err(Refusal::Full) if Box::pin(repacking::makes_room(&self.log_node, &request)).await == Ok(true) => {
                Ok(Err(Obstacle::Moving.into()))
            }
            Err(Refusal::Full) => {
                // If that fails, the next refusal does it.
                if let Some(note) = self.log_node.read(ClusterState::note_of_refusal) {
                    let _ = Box::pin(self.log_node.propose(note)).await;
                }
                Ok(Err(Refusal::Full))
            }
            fate => Ok(fate.map(|receipt| (receipt, self.log_node.read(ClusterState::bookmark)))),
        }
    }

    async fn save(&self, request: &mut Request, memory: Option<OwnedSemaphorePermit>) -> Saved {
        let (number, came_at) = (self.next_number.fetch_add(1, Ordering::Relaxed), Instant::now());
        let mut place =
            Place { log_node: &self.log_node, measure: request.measure, number, came_at, is_in_line: false };
        let mut look = Look::Answer;
        while memory.is_some() {
            look = self.wait_out_obstacles(request, &mut place).await?;
            if !matches!(look, Look::Commit | Look::Held { needs_entry: true }) {
                break;
            }
            let fate = self.bundler.save(request.clone()).await?;
            // Requests that were let in together may be too many for the open batch. The rest are held for the next.
            if fate != Err(Obstacle::OpenBatch.into()) || came_at.elapsed() >= HOLD {
                return Ok(fate);
            }
        }
        let weight_bytes = request.weight_bytes();
        request.records = Records::default();
        drop((memory, place));
        // Even a request that has found no memory starts its producer's hour again.
        if self.log_node.lead(|cluster_state, tenure| cluster_state.needs_refresh(request, tenure.now_ms()))? {
            let _judged_below = self.bundler.save(Request::of_producer(request.producer.clone())).await?;
        }
        let fate = Box::pin(answer_without_the_log(&self.log_node, (request, weight_bytes))).await?;
        Ok(if look == Look::Queued && fate == Err(Refusal::Busy) { Err(Obstacle::Queue.into()) } else { fate })
    }

    /// The last look at `request`, once there is nothing to wait for or it has waited long enough.
    async fn wait_out_obstacles(&self, request: &Request, place: &mut Place<'_>) -> FromLeader<Look> {
        let (mut news, mut held_until, mut has_contended) = (self.log_node.news(), place.came_at + HOLD, false);
        loop {
            let (look, verdict) = self.log_node.lead(|cluster_state, tenure| {
                let verdict = judge(&self.log_node, cluster_state, tenure, (request, request.weight_bytes()));
                (self.look(cluster_state, tenure, (request, verdict), place), verdict)
            })?;
            if let (Look::Held { .. }, Verdict::Refuse(obstacle)) = (look, verdict)
                && !std::mem::replace(&mut has_contended, true)
            {
                Box::pin(keep_place(&self.log_node, request, obstacle, true)).await;
            }
            let (now, last) = (Instant::now(), place.came_at + QUEUE_HOLD);
            let until = match look {
                Look::Commit | Look::Answer => return Ok(look),
                Look::Held { .. } => held_until,
                Look::Queued => {
                    held_until = last.min(now + HOLD);
                    last.min(now + QUEUE_LOOK_PAUSE)
                }
            };
            if until <= now {
                return Ok(look);
            }
            news.wait(until).await;
        }
    }

    fn look(
        &self,
        cluster_state: &ClusterState,
        tenure: &mut Tenure,
        (request, verdict): (&Request, Verdict),
        place: &mut Place,
    ) -> Look {
        let now_ms = tenure.now_ms();
        if verdict == Verdict::Accept {
            place.is_in_line = !Intake::is_small(request);
            return match tenure.intake.ask(cluster_state, (place.number, request), self.memory_bytes / 2, now_ms) {
                Passage::Now => Look::Commit,
                Passage::Later => Look::Queued,
                Passage::Crowded => Look::Answer,
            };
        }
        if std::mem::take(&mut place.is_in_line) {
            tenure.intake.leave(place.measure, place.number);
        }
        let needs_entry = is_renewal(request, verdict) || cluster_state.needs_refresh(request, now_ms);
        // A graph is split while it is small, and so is soon counted.
        let awaits_split =
            verdict == Verdict::Refuse(Obstacle::Moving) && tenure.growth.splitting == Some(request.measure);
        match is_early(request, verdict) {
            // The request before it may be in that line.
            true if tenure.intake.has_line(request.measure) => Look::Queued,
            is_early if is_early || awaits_split || is_passing(cluster_state, request, verdict) => {
                Look::Held { needs_entry }
            }
            _ if needs_entry => Look::Commit,
            _ => Look::Answer,
        }
    }
}

/// A request's place in the order in which the leader took them. It leaves its graph's line when this is dropped.
struct Place<'a> {
    log_node: &'a LogNode,
    measure: LayoutId,
    number: u64,
    came_at: Instant,
    is_in_line: bool,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        if self.is_in_line {
            let _or_the_line_is_gone = self.log_node.lead(|_, tenure| tenure.intake.leave(self.measure, self.number));
        }
    }
}

/// What the leader makes of a request at one moment.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Look {
    /// It is worth an entry.
    Commit,
    /// It can be answered without one.
    Answer,
    /// Its obstacle is about to pass. If that takes too long, it may still need an entry.
    Held { needs_entry: bool },
    /// It waits until the cells have done more.
    Queued,
}

/// Whether `request` is to void the earlier tickets, which takes an entry.
fn is_renewal(request: &Request, verdict: Verdict) -> bool {
    request.ticket == Some(Ticket::Renewal) && matches!(verdict, Verdict::Refuse(Obstacle::Void { .. }))
}

/// Whether `request` has been sent while the one before it is on its way, as only a client with a ticket may do.
fn is_early(request: &Request, verdict: Verdict) -> bool {
    let Verdict::Refuse(Obstacle::Conflict { latest }) = verdict else { return false };
    matches!(request.ticket, Some(Ticket::Held(1..)))
        && request.producer.as_ref().is_some_and(|it| it.seq == latest + 2)
}

/// The receipt of a repeat, or a refusal. The request has given up its records, and comes with the size that it had.
async fn answer_without_the_log(log_node: &LogNode, sized @ (request, _): (&Request, u64)) -> Saved {
    // A deposed leader does not know what its successor applied, and might refuse a repeat that is owed a receipt.
    log_node.confirm().await?;
    Ok(match log_node.lead(|cluster_state, tenure| judge(log_node, cluster_state, tenure, sized))? {
        Verdict::Repeat(receipt) => Ok(receipt),
        verdict if is_renewal(request, verdict) => Err(Refusal::Busy),
        Verdict::Refuse(obstacle) => {
            Box::pin(keep_place(log_node, request, obstacle, false)).await;
            Err(log_node.read(|cluster_state| cluster_state.refusal(obstacle)))
        }
        Verdict::Accept => Err(Refusal::Busy),
    })
}

/// The cluster state's verdict. If the request wants room that can be got back, this also sets about that.
fn judge(
    log_node: &LogNode,
    cluster_state: &ClusterState,
    tenure: &mut Tenure,
    sized @ (request, _): (&Request, u64),
) -> Verdict {
    let now_ms = tenure.now_ms();
    let verdict = match cluster_state.judge(request, now_ms) {
        Verdict::Accept if let Some(obstacle) = tenure.roll.disks.obstacle(cluster_state, sized, now_ms) => {
            Verdict::Refuse(obstacle)
        }
        // Claims are few, and a truck is waiting for each.
        Verdict::Accept if tenure.growth.held == Some(request.measure) && request.job_share == 0 => {
            Verdict::Refuse(Obstacle::Moving)
        }
        verdict => tenure.freeing_waits.review(cluster_state, request, verdict, now_ms),
    };
    if let Verdict::Refuse(obstacle) = verdict
        && !is_early(request, verdict)
    {
        if tenure.held_write_ms.replace(now_ms).is_none_or(|at_ms| at_ms + HOLD.as_millis() as u64 <= now_ms) {
            log_node.close_asked.notify_one();
        }
        if may_need_checkpoint(obstacle) {
            tenure.log_wait_ms = Some(now_ms);
        }
        if obstacle == Obstacle::Past {
            tenure.wanted_room_ms = Some(tenure.now_ms());
            tenure.roll.log_holds.clear();
        }
        let remedies = cluster_state.remedies_for(request, obstacle);
        let would_fail = obstacle == Obstacle::Disks && !tenure.roll.disks.can_save();
        if !would_fail && !remedies.is_empty() {
            log_node.remedies.send_replace(remedies);
        }
    }
    verdict
}

/// Whether an archive that holds checkpoints back may be what keeps the obstacle there.
fn may_need_checkpoint(obstacle: Obstacle) -> bool {
    use Obstacle::{DiskFull, Disks, Log, LogShare, Moving, OwnLog, Past};
    matches!(obstacle, Past | Log | OwnLog | LogShare | Moving | Disks | DiskFull)
}

/// Has others leave room for a request, if it has waited longest. If that fails, its next try does it.
///
/// One that can be held gets that only while it `is_held`. Its writer sleeps a second after a refusal, and the room would lie idle.
async fn keep_place(log_node: &LogNode, request: &Request, obstacle: Obstacle, is_held: bool) {
    let contender = log_node.lead(|cluster_state, tenure| {
        let now_ms = tenure.now_ms();
        let contender = tenure.waiters.refused(cluster_state, request, obstacle, now_ms);
        contender.filter(|_| is_held || !is_passing(cluster_state, request, Verdict::Refuse(obstacle)))
    });
    if let Ok(Some(contender)) = contender {
        let _ = log_node.propose(Command::Precede(contender)).await;
    }
}

/// Whether the obstacle is likely to be gone within [`HOLD`]. A slow measure's requests would only crowd out others.
fn is_passing(cluster_state: &ClusterState, request: &Request, verdict: Verdict) -> bool {
    matches!(
        verdict,
        Verdict::Refuse(
            Obstacle::OpenBatch
                | Obstacle::Jobs
                | Obstacle::Reservations
                | Obstacle::Freeing
                | Obstacle::Unweighed
                | Obstacle::Disks
        )
    ) && cluster_state.is_urgent(request.measure)
}
