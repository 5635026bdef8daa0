//! The contract's three ways to choose a batch.
//!
//! A gateway follows what the log publishes, so it can always give a stale answer with a true label. To be *sure* that
//! nothing newer has been shown to anyone, it asks the leader again after the request has arrived.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{Batch, MeasureId};
use roundhouse_protocol::{LogClient, Newest, Published};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::catalog::{Catalog, Standing};
use crate::coalesce::Coalesced;
use crate::error::Error;
use crate::places::Places;

/// Short enough that the log's client does not start to doubt the leader.
const FOLLOW_WAIT: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Readers wait for the leader until it has been silent this long, which sees them through an election.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// After that they wait only this long, or a gateway that is cut off would fill up with them.
const BRIEF_WAIT: Duration = Duration::from_millis(500);

/// Which batch a client asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    /// One at least as new as any that has been shown.
    Newest,
    /// The newest at hand, if it is this one or later within the wait.
    AtLeast(Batch, Duration),
    /// This one.
    Exactly(Batch),
}

/// One measure's results.
pub(crate) struct Results {
    follower: Arc<Follower>,
    confirmation: Coalesced<bool>,
    long_polls: Places,
}

struct Follower {
    log: LogClient,
    measure: MeasureId,
    catalog: watch::Sender<Catalog>,
    heard_at: Mutex<Instant>,
}

impl Results {
    /// Starts following `measure`.
    pub fn follow(log: LogClient, measure: MeasureId, long_polls: Places) -> Self {
        let catalog = watch::Sender::new(Catalog::default());
        let follower = Arc::new(Follower { log, measure, catalog, heard_at: Mutex::new(Instant::now()) });
        let (following, confirming) = (follower.clone(), follower.clone());
        tokio::spawn(async move {
            loop {
                if !following.refresh(FOLLOW_WAIT).await {
                    sleep(RETRY_PAUSE).await;
                }
            }
        });
        let confirmation = Coalesced::start(move || {
            let follower = confirming.clone();
            async move { follower.refresh(Duration::ZERO).await }
        });
        Self { follower, confirmation, long_polls }
    }

    /// The newest result that this gateway has heard of.
    pub fn at_hand(&self) -> Option<Published> {
        self.follower.catalog.borrow().newest().cloned()
    }

    /// Up to `count` of the results before `batch`, newest first, and none before `oldest`.
    pub fn before(&self, batch: Batch, oldest: Batch, count: usize) -> Vec<Published> {
        let catalog = self.follower.catalog.borrow();
        catalog.back_to(oldest).filter(|result| result.batch < batch).take(count).cloned().collect()
    }

    /// Waits for the result that follows the published `batch`. `None` if `batch` has expired.
    pub async fn after(&self, batch: Batch) -> Option<Published> {
        let mut news = self.follower.catalog.subscribe();
        let catalog = news.wait_for(|catalog| catalog.back_to(batch.next()).next().is_some()).await.ok()?;
        catalog.back_to(batch.next()).last().filter(|_| catalog.standing(batch) != Standing::Expired).cloned()
    }

    /// Waits for the first result that reflects `batch`: that of the job with its updates. `None` if that may have expired.
    pub async fn first_from(&self, batch: Batch) -> Option<Published> {
        let mut news = self.follower.catalog.subscribe();
        let catalog = news.wait_for(|catalog| catalog.back_to(batch).next().is_some()).await.ok()?;
        catalog.back_to(batch).last().filter(|_| catalog.standing(batch) != Standing::Expired).cloned()
    }

    /// The result that answers a client who wants `wanted`.
    pub async fn choose(&self, wanted: Wanted) -> Result<Published, Error> {
        match wanted {
            Wanted::Newest => {
                self.confirm().await?;
                self.at_hand().ok_or_else(|| Error::unavailable("the cluster is starting"))
            }
            Wanted::AtLeast(batch, wait) => self.at_least(batch, wait).await,
            Wanted::Exactly(batch) => self.exactly(batch).await,
        }
    }

    /// What to tell a client when reading `batch` ended in `error`: 410 if it has expired meanwhile.
    pub fn explain(&self, batch: Batch, error: Error) -> Error {
        if self.follower.catalog.borrow().standing(batch) == Standing::Expired { expired(batch) } else { error }
    }

    async fn at_least(&self, batch: Batch, wait: Duration) -> Result<Published, Error> {
        let suitable = || self.at_hand().filter(|result| result.batch >= batch);
        if suitable().is_none() && !wait.is_zero() {
            let mut news = self.follower.catalog.subscribe();
            let arrival = news.wait_for(|catalog| catalog.back_to(batch).next().is_some());
            self.long_polls.take().during(timeout(wait, arrival)).await;
        }
        if suitable().is_none() && wait < BRIEF_WAIT {
            // The client may have just seen that batch on a gateway that heard of it a moment sooner.
            let _ = timeout(BRIEF_WAIT - wait, self.confirmation.ask()).await;
        }
        suitable().ok_or_else(|| Error::unavailable(format!("this node has no result of batch {batch} or later yet")))
    }

    async fn exactly(&self, batch: Batch) -> Result<Published, Error> {
        let standing = || self.follower.catalog.borrow().standing(batch);
        if standing() == Standing::Unheard {
            self.confirm().await?;
        }
        match standing() {
            Standing::Readable(result) => Ok(result),
            Standing::Skipped => Err(Error::not_found(format!("this measure skipped batch {batch}"))),
            Standing::Unheard => Err(Error::not_found(format!("batch {batch} has not been published"))),
            Standing::Expired => Err(expired(batch)),
        }
    }

    /// Makes sure that the catalog has all that any gateway had heard of before now.
    async fn confirm(&self) -> Result<(), Error> {
        let patience = SILENCE_MAX.saturating_sub(self.follower.heard_at.lock().elapsed()).max(BRIEF_WAIT);
        let confirmed = timeout(patience, async { while !self.confirmation.ask().await {} }).await;
        confirmed.map_err(|_| {
            Error::unavailable(
                "this node cannot reach a quorum to learn the newest batch; min_batch allows a stale one",
            )
        })
    }
}

fn expired(batch: Batch) -> Error {
    Error::gone(format!("batch {batch} is no longer readable"))
}

impl Follower {
    /// Asks the leader for news, and says whether it answered.
    async fn refresh(&self, wait: Duration) -> bool {
        let after = self.catalog.borrow().newest().map(|result| result.batch);
        let call = Newest { measure: self.measure, after, wait_ms: wait.as_millis() as u32 };
        let Ok(news) = self.log.ask(&call, wait + CALL_TIMEOUT).await else { return false };
        *self.heard_at.lock() = Instant::now();
        self.catalog.send_if_modified(|catalog| catalog.learn(news));
        true
    }
}
