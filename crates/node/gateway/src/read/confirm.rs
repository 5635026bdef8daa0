//! Making sure that a gateway has heard all that any other has.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::coalesce::Coalesced;
use crate::error::Error;
use crate::places::Places;

/// Readers wait for the leader until it has been silent this long, which sees them through an election.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// After that they wait only this long, or a gateway that is cut off would fill up with them.
pub(super) const BRIEF_WAIT: Duration = Duration::from_millis(500);
/// A stream is worth a longer wait than one read.
const STREAM_SILENCE_MAX: Duration = Duration::from_secs(10);

/// Asks the leader for news on behalf of all readers of all graphs.
pub(crate) struct Confirmer {
    calls: Coalesced<bool>,
    heard_at: Mutex<Instant>,
}

impl Confirmer {
    /// `refresh` asks once, takes in the news, and says whether there was an answer.
    pub fn start<F: Future<Output = bool> + Send>(refresh: impl Fn() -> F + Send + 'static) -> Self {
        Self { calls: Coalesced::start(refresh), heard_at: Mutex::new(Instant::now()) }
    }

    /// Notes that the leader has answered.
    pub fn note_answer(&self) {
        *self.heard_at.lock() = Instant::now();
    }

    /// Asks once, and says whether there was an answer.
    pub async fn try_once(&self) -> bool {
        self.calls.ask().await
    }

    /// Returns once this gateway has all that any had heard of before now.
    pub async fn confirm(&self) -> Result<(), Error> {
        let patience = SILENCE_MAX.saturating_sub(self.heard_at.lock().elapsed()).max(BRIEF_WAIT);
        timeout(patience, self.insist()).await.map_err(|_| {
            Error::unavailable(
                "this node cannot reach a quorum to learn the newest batch; min_batch allows a stale one",
            )
        })
    }

    /// The same for a reader who may have given a `deadline`. Any further wait for that takes one of the `long_polls`.
    pub async fn confirm_by(&self, deadline: Option<Instant>, long_polls: &Places) -> Result<(), Error> {
        let confirmed = self.confirm().await;
        let Some(deadline) = deadline.filter(|_| confirmed.is_err()) else { return confirmed };
        if Instant::now() < deadline
            && let Some(Ok(())) = long_polls.take().during(timeout_at(deadline, self.insist())).await
        {
            return Ok(());
        }
        Err(Error::unavailable("this node has not heard of that graph or batch, and cannot reach a quorum"))
    }

    /// Fails if the leader has long been out of reach, so that having no news means nothing.
    pub async fn ensure_in_touch(&self) -> Result<(), Error> {
        let is_recent = self.heard_at.lock().elapsed() < STREAM_SILENCE_MAX;
        match is_recent || self.confirm().await.is_ok() {
            true => Ok(()),
            false => {
                Err(Error::unavailable("this node cannot reach a quorum to hear of new batches: resume on another"))
            }
        }
    }

    async fn insist(&self) {
        while !self.try_once().await {}
    }
}
