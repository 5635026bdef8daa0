//! Choosing the batch that answers a read: the newest for a plain read, or by `min_batch` or `batch`.
//!
//! A gateway follows what the log publishes, so it can always give a stale answer with a true label. To be *sure* that
//! nothing newer has been shown to anyone, it asks the leader again after the request has arrived.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use roundhouse_model::Batch;
use roundhouse_protocol::{Published, Publishing, Status};
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::catalog::{Catalog, Standing};
use super::confirm::{BRIEF_WAIT, Confirmer};
use crate::coalesce::Coalesced;
use crate::error::Error;
use crate::places::Places;

/// Which batch a client asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    /// One at least as new as any that has been shown.
    Newest,
    /// The newest at hand, if it is this one or later by the deadline.
    AtLeast(Batch, Instant),
    /// This one.
    Exactly(Batch),
}

impl Wanted {
    /// Until when the client has said that it will wait. That goes for all that its read needs to hear of.
    pub fn deadline(self) -> Option<Instant> {
        if let Self::AtLeast(_, deadline) = self { Some(deadline) } else { None }
    }
}

/// The way to the leader's status, if batches are manual.
pub(crate) type ManualStatus = Option<Coalesced<Option<Arc<Status>>>>;

/// One measure's results.
pub(crate) struct Results {
    catalog: watch::Sender<Catalog>,
    /// What readers are told once the graph has been dropped.
    ending: Mutex<Option<Error>>,
    /// The results that it had then, for the answers that were under way.
    last_catalog: Mutex<Catalog>,
    /// The numbers that forced recoveries have given up.
    lost_batches: Mutex<Vec<Range<Batch>>>,
    /// The latest batch that readers are waiting for, and until when the leader is to be told so.
    awaited: Mutex<Option<(Batch, Instant)>>,
    confirmer: Arc<Confirmer>,
    long_polls: Places,
    manual: ManualStatus,
    /// Whether the graph puts its jobs off unless a reader waits.
    may_rest: bool,
}

impl Results {
    pub fn new(confirmer: Arc<Confirmer>, long_polls: Places, manual: ManualStatus, may_rest: bool) -> Self {
        Self {
            catalog: watch::Sender::default(),
            ending: Mutex::default(),
            last_catalog: Mutex::default(),
            lost_batches: Mutex::default(),
            awaited: Mutex::default(),
            confirmer,
            long_polls,
            manual,
            may_rest,
        }
    }

    /// Takes the leader's news.
    pub fn learn(&self, news: Publishing, lost_batches: &[Range<Batch>]) {
        lost_batches.clone_into(&mut self.lost_batches.lock());
        self.catalog.send_if_modified(|catalog| catalog.learn(news));
    }

    /// Notes that the graph has been dropped, and has all readers told `why`.
    pub fn end(&self, why: Error) {
        *self.ending.lock() = Some(why);
        let mut last_catalog = self.last_catalog.lock();
        *last_catalog = self.catalog.send_replace(Catalog::default());
    }

    /// Has its readers told something else, now that more is known.
    pub fn amend_ending(&self, why: Error) {
        *self.ending.lock() = Some(why);
    }

    /// `chosen`, unless the graph has been dropped.
    ///
    /// News of a drop may be older than the request, as after a pause. Another graph could have had the name by then.
    async fn unless_ended(&self, chosen: Result<Published, Error>) -> Result<Published, Error> {
        if self.ending().is_some() {
            Box::pin(self.confirmer.confirm()).await?;
        }
        self.ending().map_or(chosen, Err)
    }

    /// What readers are told, if it has been dropped.
    pub fn ending(&self) -> Option<Error> {
        self.ending.lock().clone()
    }

    /// Whether a reader who waits for `batch` or later can stop.
    fn has_reached(&self, catalog: &Catalog, batch: Batch) -> bool {
        catalog.back_to(batch).next().is_some() || self.ending().is_some()
    }

    /// The latest batch that a reader is waiting for.
    pub fn awaited(&self) -> Option<Batch> {
        self.awaited.lock().filter(|&(_, until)| Instant::now() < until).map(|(batch, _)| batch)
    }

    /// The leader hears of it with the gateway's next call, which a short wait may not outlast. Returns whether it is news.
    fn note_awaited(&self, batch: Batch, deadline: Instant) -> bool {
        let (mut awaited, own) = (self.awaited.lock(), (batch, deadline + BRIEF_WAIT));
        let others = awaited.filter(|&(_, until)| Instant::now() < until);
        *awaited = Some(others.map_or(own, |others| (own.0.max(others.0), own.1.max(others.1))));
        others.is_none_or(|(known, _)| known < batch)
    }

    /// Fails if this gateway may long have missed results.
    pub async fn ensure_in_touch(&self) -> Result<(), Error> {
        self.confirmer.ensure_in_touch().await
    }

    /// The newest result that this gateway has heard of.
    pub fn at_hand(&self) -> Option<Published> {
        self.catalog.borrow().newest().cloned()
    }

    /// The result of `batch`, if this gateway has it.
    pub fn readable(&self, batch: Batch) -> Option<Published> {
        if let Standing::Readable(result) = self.catalog.borrow().standing(batch) { Some(result) } else { None }
    }

    /// The result of `batch` that an answer has been made from, even if the graph has been dropped since.
    pub fn shown(&self, batch: Batch) -> Option<Published> {
        self.readable(batch).or_else(|| self.last_catalog.lock().back_to(batch).find(|it| it.batch == batch).cloned())
    }

    /// Up to `count` of the results before `batch`, newest first, and none before `oldest`.
    pub fn before(&self, batch: Batch, oldest: Batch, count: usize) -> Vec<Published> {
        let catalog = self.catalog.borrow();
        catalog.back_to(oldest).filter(|result| result.batch < batch).take(count).cloned().collect()
    }

    /// Waits for the result that follows the published `batch`. `None` if `batch` has expired, or the graph is dropped.
    pub async fn after(&self, batch: Batch) -> Option<Published> {
        let mut news = self.catalog.subscribe();
        let catalog = news.wait_for(|catalog| self.has_reached(catalog, batch.next())).await.ok()?;
        catalog.back_to(batch.next()).last().filter(|_| catalog.standing(batch) != Standing::Expired).cloned()
    }

    /// Waits for the first result that reflects `batch`: that of the job with its updates. `None` if that may have expired.
    pub async fn first_from(&self, batch: Batch) -> Option<Published> {
        let mut news = self.catalog.subscribe();
        let catalog = news.wait_for(|catalog| self.has_reached(catalog, batch)).await.ok()?;
        catalog.back_to(batch).last().filter(|_| catalog.standing(batch) != Standing::Expired).cloned()
    }

    /// The result that answers a client who wants `wanted`.
    pub async fn choose(&self, wanted: Wanted) -> Result<Published, Error> {
        match self.choose_for_waiter(wanted).await {
            Err(_) if wanted == Wanted::Newest && self.needs_close().await => Err(Error::gone(
                "the newest result is from before the upgrade, and no longer readable: close the open batch with POST /v1/batches",
            )),
            chosen => chosen,
        }
    }

    /// Whether all results have been withdrawn, and no other will come until a client closes the open batch.
    async fn needs_close(&self) -> bool {
        let first = self.catalog.borrow().withdrawn_before();
        let Some((first, status)) = first.zip(self.manual.as_ref()) else { return false };
        status.ask().await.is_some_and(|status| status.open_batch <= first)
    }

    /// The same for a stream or a repeated claim. Their clients would take 410 for a last word, and must come back after that close.
    pub async fn choose_for_waiter(&self, wanted: Wanted) -> Result<Published, Error> {
        let chosen = match wanted {
            Wanted::Newest => {
                self.confirmer.confirm().await?;
                let newest = self.at_hand().ok_or_else(|| match self.catalog.borrow().withdrawn_before().is_some() {
                    true => Error::unavailable(
                        "no batch has been published since the upgrade, or since the graph was brought back",
                    ),
                    false => Error::unavailable("the graph is starting"),
                });
                // A batch that was lost may have been shown, and be later than all that are left.
                newest.and_then(|newest| match self.lost_batches.lock().iter().all(|lost| lost.end <= newest.batch) {
                    true => Ok(newest),
                    false => Err(Error::unavailable("no batch has been published since the forced recovery")),
                })
            }
            Wanted::AtLeast(batch, deadline) => self.at_least(batch, deadline).await,
            Wanted::Exactly(batch) => self.exactly(batch, None).await,
        };
        self.unless_ended(chosen).await
    }

    /// The result of `batch`, for a client who asks what has changed between that and `wanted`.
    pub async fn origin(&self, batch: Batch, wanted: Wanted) -> Result<Published, Error> {
        let chosen = self.exactly(batch, wanted.deadline()).await;
        self.unless_ended(chosen).await
    }

    /// What to tell a client when reading `batch` ended in `error`: 410 if it has expired meanwhile, 404 if the graph is dropped.
    pub fn explain(&self, batch: Batch, error: Error) -> Error {
        self.ending().unwrap_or_else(|| if self.has_expired(batch) { expired(batch) } else { error })
    }

    /// Whether `batch` is past its time of being readable.
    pub fn has_expired(&self, batch: Batch) -> bool {
        self.catalog.borrow().standing(batch) == Standing::Expired
    }

    /// Whether a forced recovery has given up the number `batch`.
    pub fn is_lost(&self, batch: Batch) -> bool {
        self.lost_batches.lock().iter().any(|lost| lost.contains(&batch))
    }

    /// Waits for `event` until the `deadline`, or until newer waiting readers need the place.
    pub async fn long_poll(&self, deadline: Instant, event: impl Future) {
        self.long_polls.take().during(timeout_at(deadline, event)).await;
    }

    async fn at_least(&self, batch: Batch, deadline: Instant) -> Result<Published, Error> {
        let wait = deadline.saturating_duration_since(Instant::now());
        let suitable = || self.at_hand().filter(|result| result.batch >= batch);
        // The gateway's usual call may be waiting at the leader for a quarter of a second.
        if suitable().is_none() && self.note_awaited(batch, deadline) && self.may_rest {
            let _goes_on_without_this_reader = self.confirmer.try_once().now_or_never();
        }
        if suitable().is_none() && !wait.is_zero() {
            let mut news = self.catalog.subscribe();
            let arrival = news.wait_for(|catalog| self.has_reached(catalog, batch));
            self.long_poll(deadline, arrival).await;
        }
        if suitable().is_none() && wait < BRIEF_WAIT {
            // The client may have just seen that batch on a gateway that heard of it a moment sooner.
            let _ = timeout(BRIEF_WAIT - wait, self.confirmer.try_once()).await;
        }
        suitable().ok_or_else(|| Error::unavailable(format!("this node has no result of batch {batch} or later yet")))
    }

    async fn exactly(&self, batch: Batch, deadline: Option<Instant>) -> Result<Published, Error> {
        let standing = || self.catalog.borrow().standing(batch);
        if standing() == Standing::Unheard {
            self.confirmer.confirm_by(deadline, &self.long_polls).await?;
        }
        match standing() {
            Standing::Readable(result) => Ok(result),
            _ if self.is_lost(batch) => Err(Error::not_found(format!("batch {batch} was lost in a forced recovery"))),
            Standing::Skipped => Err(Error::not_found(format!("this measure skipped batch {batch}"))),
            Standing::Unheard => Err(Error::not_found(format!("batch {batch} has not been published"))),
            Standing::Expired => Err(expired(batch)),
        }
    }
}

fn expired(batch: Batch) -> Error {
    Error::gone(format!("batch {batch} is no longer readable"))
}
