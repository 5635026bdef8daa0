//! Telling a client that the cluster has lost what it was shown, however long ago that was.

use std::time::Duration;

use axum::http::StatusCode;
use parking_lot::Mutex;
use roundhouse_protocol::{Bookmark, HasLost, LogClient};

use crate::error::Error;

pub(crate) struct Bookmarks {
    log: LogClient,
    /// The newest that this gateway has heard of, and the mark of the last leader that has answered it.
    heard: Mutex<(Bookmark, Option<u32>)>,
}

impl Bookmarks {
    pub fn new(log: LogClient) -> Self {
        Self { log, heard: Mutex::default() }
    }

    pub fn learn(&self, bookmark: Bookmark, leaders_mark: Option<u32>) {
        let mut heard = self.heard.lock();
        *heard = (bookmark.max(heard.0), leaders_mark.or(heard.1));
    }

    /// Stands for all that this gateway has shown or acknowledged.
    pub fn newest(&self) -> Bookmark {
        self.heard.lock().0
    }

    /// Fails with 409 if the history has lost what a client has `seen`, and with 503 if no leader says so in time.
    ///
    /// The leader is asked only about a bookmark of an earlier one.
    pub async fn verify(&self, seen: Bookmark, patience: Duration) -> Result<(), Error> {
        let (newest, leaders_mark) = *self.heard.lock();
        let is_known = Some(seen.mark) == leaders_mark || seen.mark == newest.mark && seen <= newest;
        if is_known || !Box::pin(self.log.ask(&HasLost(seen), patience)).await? {
            return Ok(());
        }
        let why =
            "the cluster has gone back and lost updates that this client has seen, or another cluster answers here";
        Err(Error::new(StatusCode::CONFLICT, "history_changed", why))
    }
}
