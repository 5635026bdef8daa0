//! What a worker answers: letters, requests for letters and checkpoints, and reads.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::Batch;
use roundhouse_protocol::{FetchPiece, Holding, Lookup, Post, Posted, ReadError, Resend, Resent, Scan};
use roundhouse_store::Results;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::site::Site;

/// A batch is published when the first cell finishes it, so a read may find another cell a moment short of it.
const READ_WAIT: Duration = Duration::from_millis(500);
/// At the cap, a read that would wait is refused.
const READS_WAITING_MAX: usize = 1024;
/// At the cap, a request for letters or for a piece gets nothing, and is made again.
const BULK_WAITING_MAX: usize = 256;
const RESENT_BYTES_MAX: u32 = 1 << 20;

struct Server {
    site: Arc<Site>,
    reads_waiting: Semaphore,
    bulk_waiting: Semaphore,
    /// Large answers are made one at a time, however many peers replay at once.
    bulk_turn: Semaphore,
}

pub(crate) fn register(site: &Arc<Site>) {
    let server = Arc::new(Server {
        site: site.clone(),
        reads_waiting: Semaphore::new(READS_WAITING_MAX),
        bulk_waiting: Semaphore::new(BULK_WAITING_MAX),
        bulk_turn: Semaphore::new(1),
    });
    let [a, b, c, d, e] = [(); 5].map(|()| server.clone());
    site.host.listen(move |_, post: Post| server.take(post));
    site.host.listen(move |_, posted: Posted| {
        if let Some(desk) = e.site.desk(posted.measure, posted.from) {
            desk.twin.hear(posted);
        }
    });
    site.host.serve(move |_, call: Resend| a.clone().resend(call));
    site.host.serve(move |_, call: FetchPiece| {
        let shelf = b.site.shelf.clone();
        let piece = b.clone().bulk(move || shelf.piece(call.checkpoint, call.offset).ok());
        async { piece.await.flatten() }
    });
    site.host.serve(move |_, Lookup { view, key }| {
        c.clone().read(view, Batch(0), move |results| results.lookup(view.batch, key))
    });
    site.host.serve(move |_, Scan { view, since, start }| {
        d.clone().read(view, since, move |results| results.scan(since, view.batch, start))
    });
}

impl Server {
    fn take(&self, Post(route, letter): Post) {
        if let Some(desk) = self.site.cell_desk(route.measure, route.to) {
            desk.inbox.put(route.from, None, [letter], Instant::now() + self.site.round_delay);
        }
    }

    async fn resend(self: Arc<Self>, Resend { route, start, bytes_max }: Resend) -> Resent {
        let Some(desk) = self.site.desk(route.measure, route.from) else { return Resent::default() };
        let Ok(receiver) = desk.receivers.binary_search(&route.to) else { return Resent::default() };
        let newest = desk.outbox.newest();
        if newest < Some(start) {
            return Resent { letters: Vec::new(), newest };
        }
        let site = self.site.clone();
        let read = move || {
            let resent = desk.outbox.read(receiver, start, bytes_max.min(RESENT_BYTES_MAX) as usize);
            resent.unwrap_or_else(|error| {
                site.note_disk_error("reading sent letters", &error);
                desk.spoil();
                Resent::default()
            })
        };
        self.bulk(read).await.unwrap_or_default()
    }

    async fn bulk<T: Send + 'static>(self: Arc<Self>, read: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let _waiting = self.bulk_waiting.try_acquire().ok()?;
        let _turn = self.bulk_turn.acquire().await.ok()?;
        Some(self.site.host.blocking(read).await)
    }

    /// Reads are short and nearly always served by the page cache, so they stay on the event loop.
    async fn read<T>(
        self: Arc<Self>,
        view: Holding,
        since: Batch,
        read: impl FnOnce(&Results) -> io::Result<T>,
    ) -> Result<T, ReadError> {
        let desk = self.site.cell_desk(view.measure, view.cell).ok_or(ReadError::Unable)?;
        if desk.readable_through() < Some(view.batch) {
            let _waiting = self.reads_waiting.try_acquire().map_err(|_| ReadError::Unable)?;
            let mut news = desk.results.subscribe();
            let reached = news.wait_for(|results| results.as_ref().is_some_and(|it| it.through() >= view.batch));
            let _ = tokio::time::timeout(READ_WAIT, reached).await;
        }
        let results = desk.results.borrow().clone();
        let results = results.filter(|results| results.through() >= view.batch).ok_or(ReadError::Unable)?;
        if !results.remembers(view.batch) || !results.remembers(since) {
            return Err(ReadError::Forgotten);
        }
        read(&results).map_err(|error| {
            self.site.note_disk_error("reading a result", &error);
            desk.spoil();
            ReadError::Unable
        })
    }
}
