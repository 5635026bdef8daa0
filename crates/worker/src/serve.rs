//! What a worker answers: letters, requests for letters and checkpoints, and reads.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::{Batch, NodeId};
use roundhouse_protocol::{
    FetchPiece, Holding, Lookup, Piece, Post, Posted, ReadError, Resend, Resent, Scan, ScanPage,
};
use roundhouse_store::Results;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::desk::Desk;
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
    site.host.listen(with(&server, Server::take_letter));
    site.host.listen(with(&server, Server::hear_twin));
    site.host.serve(with(&server, Server::resend));
    site.host.serve(with(&server, Server::piece));
    site.host.serve(with(&server, Server::lookup));
    site.host.serve(with(&server, Server::scan));
}

/// Makes a handler of one of the server's methods.
fn with<M, R>(server: &Arc<Server>, method: fn(Arc<Server>, M) -> R) -> impl Fn(NodeId, M) -> R + use<M, R> {
    let server = server.clone();
    move |_, message| method(server.clone(), message)
}

impl Server {
    fn take_letter(self: Arc<Self>, Post(route, letter): Post) {
        if let Some(desk) = self.site.cell_desk(route.measure, route.to) {
            desk.inbox.put(route.from, None, [letter], Instant::now() + self.site.round_delay);
        }
    }

    fn hear_twin(self: Arc<Self>, posted: Posted) {
        if let Some(desk) = self.site.desk(posted.measure, posted.from) {
            desk.twin.hear(posted);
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

    async fn piece(self: Arc<Self>, FetchPiece { checkpoint, offset }: FetchPiece) -> Option<Piece> {
        let shelf = self.site.shelf.clone();
        self.bulk(move || shelf.piece(checkpoint, offset)).await?.ok()
    }

    async fn lookup(self: Arc<Self>, Lookup { view, key }: Lookup) -> Result<Option<u64>, ReadError> {
        let (desk, results) = self.reach(view).await?;
        if !results.remembers(view.batch) {
            return Err(ReadError::Forgotten);
        }
        results.lookup(view.batch, key).map_err(|error| self.spoil(&desk, &error))
    }

    async fn scan(self: Arc<Self>, Scan { view, since, start, changes_max }: Scan) -> Result<ScanPage, ReadError> {
        let (desk, current) = self.reach(view).await?;
        let scan = |results: &Results| {
            results.scan(since, view.batch, start, changes_max.into()).map_err(|error| self.spoil(&desk, &error))
        };
        let is_whole = since == Batch(0);
        if !current.remembers(view.batch) || !current.remembers(since) {
            let pinned = desk.pins.lock().renew(view.batch, Instant::now());
            return scan(&pinned.filter(|_| is_whole).ok_or(ReadError::Forgotten)?);
        }
        let page = scan(&current)?;
        if is_whole {
            desk.pins.lock().note(view.batch, &current, page.next.is_some(), Instant::now());
        }
        Ok(page)
    }

    async fn bulk<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let _waiting = self.bulk_waiting.try_acquire().ok()?;
        let _turn = self.bulk_turn.acquire().await.ok()?;
        Some(self.site.host.blocking(read).await)
    }

    /// A cell's view, once it has the batch. Reading it is short and nearly always served by the page cache, so that
    /// stays on the event loop.
    async fn reach(&self, view: Holding) -> Result<(Arc<Desk>, Results), ReadError> {
        let desk = self.site.cell_desk(view.measure, view.cell).ok_or(ReadError::Unable)?;
        if desk.readable_through() < Some(view.batch) {
            let _waiting = self.reads_waiting.try_acquire().map_err(|_| ReadError::Unable)?;
            let mut news = desk.results.subscribe();
            let reached = news.wait_for(|results| results.as_ref().is_some_and(|it| it.through() >= view.batch));
            let _ = tokio::time::timeout(READ_WAIT, reached).await;
        }
        let results = desk.results.borrow().clone();
        let results = results.filter(|results| results.through() >= view.batch).ok_or(ReadError::Unable)?;
        Ok((desk, results))
    }

    fn spoil(&self, desk: &Desk, error: &io::Error) -> ReadError {
        self.site.note_disk_error("reading a result", error);
        desk.spoil();
        ReadError::Unable
    }
}
