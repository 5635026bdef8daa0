//! Bundles the requests that arrive together into one entry, so that they share a sync.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::{Answer, ClusterState, Command, REQUESTS_PER_ENTRY_MAX};
use roundhouse_protocol::{FromLeader, NotServed, Receipt, Refusal, Request};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::log_node::LogNode;

/// While this many entries of requests are being committed, the next gathers requests until it is full.
const ENTRIES_IN_FLIGHT_MAX: usize = 4;
/// No request is added to an entry that it would take past this size.
const ENTRY_BYTES: u64 = 512 << 10;
/// How long requests are gathered for one entry while the log is running out of entries.
const SPARING_PAUSE: Duration = Duration::from_millis(100);

/// How long claims wait for others to share their entry. They are answered only after their job anyway, and with an entry
/// each, a few thousand a second would call for a checkpoint every few seconds.
const CLAIMS_PAUSE: Duration = Duration::from_millis(10);

/// What became of a request.
pub(crate) type Saved = FromLeader<Result<Receipt, Refusal>>;

/// The way into the log for requests. Its callers bound the bytes that they have in it.
pub(crate) struct Bundler(mpsc::UnboundedSender<Queued>);

struct Queued {
    request: Request,
    reply: oneshot::Sender<Saved>,
}

impl Bundler {
    pub fn start(log_node: Arc<LogNode>) -> Self {
        let (queue, queued) = mpsc::unbounded_channel();
        tokio::spawn(bundle(log_node, queued));
        Self(queue)
    }

    /// Commits `request`, which the cluster state judges once more when it applies the entry.
    pub async fn save(&self, request: Request) -> Saved {
        let (reply, saved) = oneshot::channel();
        self.0.send(Queued { request, reply }).map_err(|_| NotServed::Unsure)?;
        saved.await.unwrap_or(Err(NotServed::Unsure))
    }
}

/// Turns the queue into entries.
async fn bundle(log_node: Arc<LogNode>, mut queue: mpsc::UnboundedReceiver<Queued>) {
    let places = Arc::new(Semaphore::new(ENTRIES_IN_FLIGHT_MAX));
    let mut left_over = None;
    loop {
        let first = if left_over.is_some() { left_over.take() } else { queue.recv().await };
        let Some(first) = first else { return };
        if first.request.weight_bytes() < ENTRY_BYTES / 2
            && queue.len() < REQUESTS_PER_ENTRY_MAX
            && log_node.read(ClusterState::is_short_of_entries)
        {
            sleep(SPARING_PAUSE).await;
        }
        let mut entry = vec![first];
        let is_claim = |queued: &Queued| queued.request.job_share > 0;
        if let Ok(Some(next)) = timeout(CLAIMS_PAUSE, fill(&mut entry, &mut queue, is_claim)).await {
            left_over = Some(next);
            tokio::spawn(commit(log_node.clone(), entry, None));
            continue;
        }
        // A full entry gains nothing by waiting, and its requests have their memory already.
        let place = tokio::select! {
            biased;
            next = fill(&mut entry, &mut queue, |_| true) => {
                left_over = next;
                None
            }
            place = places.clone().acquire_owned() => place.ok(),
        };
        tokio::spawn(commit(log_node.clone(), entry, place));
    }
}

/// Adds requests to `entry` until it is full or its last cannot wait, and returns the one that did not fit, if any.
///
/// It is safe to cancel.
async fn fill(
    entry: &mut Vec<Queued>,
    queue: &mut mpsc::UnboundedReceiver<Queued>,
    can_wait: fn(&Queued) -> bool,
) -> Option<Queued> {
    let mut entry_bytes: u64 = entry.iter().map(|queued| queued.request.weight_bytes()).sum();
    while entry.len() < REQUESTS_PER_ENTRY_MAX && entry.last().is_some_and(can_wait) {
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
