//! Telling a client that the cluster has lost what it was shown, however long ago that was.

use std::ops::Range;
use std::time::Duration;

use axum::http::StatusCode;
use parking_lot::Mutex;
use roundhouse_model::Batch;
use roundhouse_protocol::{Bookmark, HasLost, LogClient};
use tokio::time::Instant;

use crate::error::Error;

const WRITE_PATIENCE: Duration = Duration::from_secs(5);
/// A read may be a stale one, so it waits only until the leader has been silent this long.
const SILENCE_MAX: Duration = Duration::from_millis(1_500);

pub(crate) struct Bookmarks {
    /// The numbers that forced recoveries have given up.
    lost_batches: Mutex<Vec<Range<Batch>>>,
    log: LogClient,
    heard: Mutex<Heard>,
}

#[derive(Clone, Copy, Default)]
struct Heard {
    newest: Bookmark,
    /// The mark of the last leader that has sent news, and when it did.
    leader: Option<(u32, Instant)>,
}

impl Bookmarks {
    pub fn new(log: LogClient) -> Self {
        Self { lost_batches: Mutex::default(), log, heard: Mutex::default() }
    }

    pub fn learn(&self, bookmark: Bookmark, leaders_mark: Option<u32>) {
        let mut heard = self.heard.lock();
        heard.newest = heard.newest.max(bookmark);
        heard.leader = leaders_mark.map(|mark| (mark, Instant::now())).or(heard.leader);
    }

    /// Forgets a history that this gateway has given up, so that it vouches for none of its bookmarks.
    pub fn forget(&self) {
        *self.heard.lock() = Heard::default();
    }

    /// Stands for all that this gateway has shown or acknowledged.
    pub fn newest(&self) -> Bookmark {
        self.heard.lock().newest
    }

    pub fn learn_lost(&self, lost_batches: &[Range<Batch>]) {
        lost_batches.clone_into(&mut self.lost_batches.lock());
    }

    /// Fails if a forced recovery has given up the `batch` of a receipt. The surviving log may still have had some of its requests.
    pub fn ensure_kept(&self, batch: Batch) -> Result<(), Error> {
        if self.lost_batches.lock().iter().any(|lost| lost.contains(&batch)) {
            let why = format!("a forced recovery may have lost the writes of batch {batch}");
            return Err(Error::new(StatusCode::CONFLICT, "conflict", why));
        }
        Ok(())
    }

    /// Fails if the history has lost what a client has `seen`. If no leader can say, a write fails too, and a read gets `false`.
    ///
    /// The leader is asked only about a bookmark of an earlier one.
    pub async fn verify(&self, seen: Bookmark, is_read: bool) -> Result<bool, Error> {
        let Heard { newest, leader } = *self.heard.lock();
        if leader.is_some_and(|(mark, _)| mark == seen.mark) || seen.mark == newest.mark && seen <= newest {
            return Ok(true);
        }
        let silence = leader.map_or(SILENCE_MAX, |(_, heard_at)| heard_at.elapsed());
        if is_read && silence >= SILENCE_MAX {
            return Ok(false);
        }
        let patience = if is_read { SILENCE_MAX - silence } else { WRITE_PATIENCE };
        let why =
            "the cluster has gone back and lost changes that this client has seen, or another cluster answers here";
        match Box::pin(self.log.ask(&HasLost(seen), patience)).await {
            Ok(false) => Ok(true),
            Ok(true) => Err(Error::new(StatusCode::CONFLICT, "history_changed", why)),
            Err(_) if is_read => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}
