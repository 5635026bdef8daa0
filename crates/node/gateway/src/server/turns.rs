//! The right to have a request worked on, and the memory for its head.

use std::io;
use std::sync::Arc;

use axum::extract::Request;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::head::Framing;

/// The turns of one kind of request.
pub(super) struct Turns {
    count: Arc<Semaphore>,
    /// Three quarters of those, for requests with large bodies. They may wait for long, and must leave turns to claims.
    large_count: Arc<Semaphore>,
    heads: Arc<Semaphore>,
    heads_bytes: usize,
    count_max: usize,
}

/// What a request keeps until its route has answered.
pub(super) type Place = (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>);

pub(super) struct Turn {
    place: Place,
    head: OwnedSemaphorePermit,
}

impl Turns {
    pub fn new(count_max: usize, heads_bytes: usize) -> Self {
        let [count, large_count, heads] =
            [count_max, count_max - count_max / 4, heads_bytes].map(|permits| Arc::new(Semaphore::new(permits)));
        Self { count, large_count, heads, heads_bytes, count_max }
    }

    pub fn taken_count(&self) -> usize {
        self.count_max - self.count.available_permits()
    }

    pub async fn take(&self, framing: Framing) -> io::Result<Turn> {
        let large = match framing.is_write && !framing.is_small() {
            true => Some(self.large_count.clone().acquire_owned().await.map_err(io::Error::other)?),
            false => None,
        };
        let place = (self.count.clone().acquire_owned().await.map_err(io::Error::other)?, large);
        let held_bytes = framing.held_bytes().min(self.heads_bytes) as u32;
        Ok(Turn { place, head: self.heads.clone().acquire_many_owned(held_bytes).await.map_err(io::Error::other)? })
    }
}

impl Turn {
    /// Returns what must be kept until the route has answered.
    ///
    /// The head's memory comes back just when the head is dropped. If a long poll kept it, a few would hold up all reads.
    pub fn begin(self, request: &mut Request) -> Place {
        request.extensions_mut().insert(Arc::new(self.head));
        self.place
    }
}
