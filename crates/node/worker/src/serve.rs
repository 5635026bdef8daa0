//! What a worker answers to other nodes.
//!
//! It takes the messages that are posted to its cells, and sends old ones again from their outboxes (`resend`), which is how a peer
//! replays after a crash. It also serves checkpoints and exports, counts of its cells' memory, and the gateways' reads.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roundhouse_environment::LoopTurns;
use roundhouse_model::{Batch, NodeId};
use roundhouse_protocol::{
    CellEdges, CountFor, ExportPart, FetchExport, FetchPiece, FindNames, FindPrices, Holding, Lease, Lookup,
    MeasureExport, Piece, Post, Posted, PricePage, ReadEdges, ReadError, ReadNames, ReadPrices, Recheck, Resend,
    Resent, Scan, ScanPage, Sender, Weigh,
};
use roundhouse_rounds::{EdgeSource, Forecast, Measure, Named};
use roundhouse_store::{Results, export};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::cell::State;
use crate::checkpoints::{self, KeptViews};
use crate::edges::{Failure, HubTurn, Source};
use crate::handle::CopyHandle;
use crate::names::Names;
use crate::prices;
use crate::shared::Shared;

/// A batch is published when the first cell finishes it, so a read may find another cell a moment short of it.
const READ_WAIT: Duration = Duration::from_millis(500);
/// At the cap, a read that would wait is refused.
const READS_WAITING_MAX: usize = 1024;
/// The same for reads of edges, which all wait for a turn.
const EDGE_READS_WAITING_MAX: usize = 256;
/// At the cap, a request for messages or for a piece gets nothing, and is made again.
const BULK_WAITING_MAX: usize = 256;
/// A request for messages that has waited so long for its turn gets nothing. Its asker waits three times as long, so none that is
/// read for is answered too late, however many there are.
const RESEND_WAIT: Duration = Duration::from_secs(1);
const RESENT_BYTES_MAX: u32 = 1 << 20;
/// How often a scan goes on with a page that is nearly empty. Each time saves its reader a round trip.
const TOP_UPS_MAX: usize = 63;

struct Server {
    shared: Arc<Shared>,
    reads_waiting: Semaphore,
    edge_reads_waiting: Semaphore,
    bulk_waiting: Semaphore,
    /// Large answers are made one at a time, however many peers replay at once.
    bulk_turn: Semaphore,
    /// For the pages of whole results.
    scan_turns: LoopTurns,
    hub_turn: HubTurn,
    /// Sorting prices takes half a megabyte, so a node works on one list at a time.
    prices_turn: Semaphore,
    kept_views: KeptViews,
}

pub(crate) fn register(shared: &Arc<Shared>) {
    let server = Arc::new(Server {
        shared: shared.clone(),
        reads_waiting: Semaphore::new(READS_WAITING_MAX),
        edge_reads_waiting: Semaphore::new(EDGE_READS_WAITING_MAX),
        bulk_waiting: Semaphore::new(BULK_WAITING_MAX),
        bulk_turn: Semaphore::new(1),
        scan_turns: LoopTurns::default(),
        hub_turn: HubTurn::default(),
        prices_turn: Semaphore::new(1),
        kept_views: KeptViews::default(),
    });
    shared.host.listen(with(&server, Server::take_message));
    let listener = server.clone();
    shared.host.listen(move |peer_replica, posted| listener.hear_peer_replica(peer_replica, posted));
    let sender = server.clone();
    // These only read files, which are reached through locks. So a large node's loop for bulk serves them itself.
    shared.host.serve_on_any_thread(move |asker, call| sender.clone().resend(asker, call));
    shared.host.serve_on_any_thread(with(&server, Server::piece));
    shared.host.serve(with(&server, Server::recheck));
    shared.host.serve(with(&server, Server::lease));
    shared.host.serve(with(&server, Server::export_part));
    shared.host.serve(with(&server, Server::weigh));
    shared.host.serve(with(&server, Server::count_for));
    shared.host.serve(with(&server, Server::measure_export));
    // A view never changes, and is reached through locks. So a busy gateway's lanes read it themselves.
    shared.host.serve_on_any_thread(with(&server, Server::lookup));
    shared.host.serve(with(&server, Server::scan));
    shared.host.serve(with(&server, Server::edges));
    shared.host.serve(with(&server, Server::find_prices));
    shared.host.serve(with(&server, Server::prices));
    shared.host.serve(with(&server, Server::texts));
    shared.host.serve(with(&server, Server::ids));
}

/// Makes a handler of one of the server's methods.
fn with<M, R>(server: &Arc<Server>, method: fn(Arc<Server>, M) -> R) -> impl Fn(NodeId, M) -> R + use<M, R> {
    let server = server.clone();
    move |_, message| method(server.clone(), message)
}

impl Server {
    fn take_message(self: Arc<Self>, Post(route, message): Post) {
        if let Some(handle) = self.shared.cell_handle(route.measure, route.to) {
            handle.inbox.put(route.from, None, [message], Instant::now() + self.shared.round_delay);
        }
    }

    fn hear_peer_replica(&self, peer_replica: NodeId, posted: Posted) {
        if let Some(handle) = self.shared.handle(posted.measure, posted.from) {
            handle.peer_replica.hear(peer_replica, posted);
        }
    }

    async fn resend(self: Arc<Self>, asker: NodeId, Resend { route, start, bytes_max, offset }: Resend) -> Resent {
        let Some(handle) = self.shared.handle(route.measure, route.from) else { return Resent::default() };
        let Ok(receiver) = handle.receivers.binary_search(&route.to) else { return Resent::default() };
        if start.after < handle.start {
            handle.has_fallen_short.store(true, std::sync::atomic::Ordering::Relaxed);
            return Resent::new(Vec::new(), handle.outbox.newest());
        }
        // Before the outbox is read, so that each message is either in the answer or posted.
        handle.subscribe(route.to, asker, start);
        let newest = handle.outbox.newest();
        if newest < Some(start) {
            return Resent::new(Vec::new(), newest);
        }
        handle.subscribers.note_miss(asker);
        let shared = self.shared.clone();
        let read = move || {
            let resent = handle.outbox.read(receiver, start, bytes_max.min(RESENT_BYTES_MAX) as usize);
            resent.map(|resent| resent.part(offset)).unwrap_or_else(|error| {
                shared.degradation.note_disk_error("reading sent messages", &error);
                handle.ask_for_restart("its sent messages cannot be read");
                Resent::default()
            })
        };
        self.bulk_within(RESEND_WAIT, read).await.unwrap_or_default()
    }

    async fn piece(self: Arc<Self>, call: FetchPiece) -> Option<Piece> {
        let (checkpoint_files, leases) = (self.shared.checkpoint_files.clone(), &self.shared.checkpoint_files.leases);
        let is_well_begun = call.offset >= checkpoints::LONG_FILE_BYTES / 2;
        leases.note_fetch(call.checkpoint, is_well_begun, Instant::now());
        let piece = self.bulk(move || checkpoint_files.piece(&call)).await?.ok()?;
        if is_well_begun && piece.file_bytes < call.offset + checkpoints::LONG_FILE_BYTES / 2 {
            leases.note_fetch(call.checkpoint, false, Instant::now());
        }
        Some(piece)
    }

    async fn recheck(self: Arc<Self>, Recheck(which): Recheck) {
        let checkpoint_files = self.shared.checkpoint_files.clone();
        self.bulk(move || checkpoint_files.recheck(which)).await;
    }

    async fn lease(self: Arc<Self>, lease: Lease) {
        self.shared.checkpoint_files.leases.grant(lease, Instant::now());
    }

    async fn export_part(self: Arc<Self>, FetchExport { export, to, start }: FetchExport) -> Option<ExportPart> {
        let handle = self.shared.cell_handle(export.measure, export.cell);
        let file = match &handle {
            Some(handle) => {
                let (_waiting, mut news) = (self.reads_waiting.try_acquire().ok()?, handle.export.subscribe());
                tokio::time::timeout(READ_WAIT, news.wait_for(Option::is_some)).await.ok()?.ok()?.clone()?
            }
            None => self.shared.checkpoint_files.open(export).ok()?,
        };
        let _turn = self.shared.fetch_turns.outflow.turn(&self.shared.host).await?;
        let part = self.bulk(move || roundhouse_store::export::read_part(&*file, export, to, start)).await?;
        match (&part, handle) {
            (Ok(_), _) => {}
            (Err(error), Some(handle)) => drop(self.ask_for_restart(&handle, error)),
            (Err(_), None) => checkpoints::recheck(&self.shared, export).await,
        }
        part.ok()
    }

    async fn weigh(self: Arc<Self>, Weigh { measure, cell, at }: Weigh) -> Option<Bytes> {
        let _waiting = self.bulk_waiting.try_acquire().ok()?;
        let mut news = self.shared.cell_handle(measure, cell)?.weight.subscribe();
        let reached = news.wait_for(|weight| weight.as_ref().is_some_and(|&(index, _)| index == at));
        tokio::time::timeout(READ_WAIT, reached).await.ok()?.ok()?.clone().map(|(_, weight)| weight)
    }

    async fn count_for(self: Arc<Self>, call: CountFor) -> Option<(Forecast, Batch)> {
        let count = |state: &State, successor: &dyn Measure| {
            (Forecast::of(&*state.cell, successor), state.history.results().through())
        };
        self.between_jobs(call, count).await
    }

    async fn measure_export(self: Arc<Self>, MeasureExport(call): MeasureExport) -> Option<u64> {
        let measure = move |state: &State, successor: &dyn Measure| {
            export::measure(call.after, &*state.cell, &state.history, successor)
        };
        self.between_jobs(call, measure).await?.ok()
    }

    /// Has `look` at a cell while it is outside a job, with the measure of another layout.
    async fn between_jobs<T: Send + 'static>(
        &self,
        CountFor { after, layout, wait_ms }: CountFor,
        look: impl FnOnce(&State, &dyn Measure) -> T + Send + 'static,
    ) -> Option<T> {
        let _waiting = self.bulk_waiting.try_acquire().ok()?;
        let (handle, _) = self.reach(after).await.ok()?;
        let successor = self.shared.kinds.build(&handle.graph.definition, &layout)?;
        let _turn = tokio::time::timeout(Duration::from_millis(wait_ms.into()), handle.turn.lock()).await.ok()?;
        let state = handle.edges.state.lock().upgrade()?;
        let look = move || {
            // A copy that was stopped within a job has given up its turn too.
            let state = state.lock();
            (!state.is_within_job).then(|| look(&state, &*successor))
        };
        self.shared.host.blocking(look).await
    }

    async fn lookup(self: Arc<Self>, Lookup { view, starts, entries_max }: Lookup) -> Result<Vec<ScanPage>, ReadError> {
        if !(1..=Lookup::STARTS_MAX).contains(&starts.len()) {
            return Err(ReadError::Unable);
        }
        let (handle, results) = match self.kept(view).await? {
            Some(results) => (None, results),
            None => self.reach(view).await.map(|(handle, results)| (Some(handle), results))?,
        };
        if !results.remembers(view.batch) {
            return Err(ReadError::Forgotten);
        }
        let entries_max = usize::from(entries_max).min(ScanPage::CHANGES_MAX / starts.len());
        let pages = starts.into_iter().map(|start| results.entries_of(view.batch, start, entries_max));
        let failure = |error| handle.map_or(ReadError::Unable, |handle| self.ask_for_restart(&handle, &error));
        pages.collect::<io::Result<_>>().map_err(failure)
    }

    async fn scan(self: Arc<Self>, Scan { view, since, start, changes_max }: Scan) -> Result<ScanPage, ReadError> {
        let is_whole = since == Batch(0);
        if is_whole {
            self.scan_turns.take().await;
        }
        // If a left pin cannot be read, a copy that runs here now may have the batch too.
        let scan_left = |pinned: &Results| pinned.scan(since, view.batch, start, changes_max.into()).ok();
        if is_whole && let Some(page) = self.shared.left_pins.read(view, Instant::now(), scan_left) {
            return Ok(page);
        }
        let (handle, current) = self.reach(view).await?;
        let scan = |results: &Results| {
            results
                .scan(since, view.batch, start, changes_max.into())
                .map_err(|error| self.ask_for_restart(&handle, &error))
        };
        if !current.remembers(view.batch) || !current.remembers(since) {
            let pinned = handle.pins.lock().renew(view.batch, Instant::now());
            return scan(&pinned.filter(|_| is_whole).ok_or(ReadError::Forgotten)?);
        }
        let mut page = scan(&current)?;
        for _ in 0..TOP_UPS_MAX {
            let went_on = current.top_up(&mut page, since, view.batch, changes_max.into());
            if !went_on.map_err(|error| self.ask_for_restart(&handle, &error))? {
                break;
            }
            tokio::task::yield_now().await;
        }
        if is_whole {
            handle.pins.lock().note(view.batch, &current, page.next.is_some(), Instant::now());
            crate::pins::expire_in_time(&handle.pins);
        }
        Ok(page)
    }

    async fn edges(self: Arc<Self>, call: ReadEdges) -> Result<CellEdges, ReadError> {
        let (handle, results) = self.reach(call.view).await?;
        let _waiting = self.edge_reads_waiting.try_acquire().map_err(|_| ReadError::Unable)?;
        let source = match handle.definition.edge_source().ok_or(ReadError::Unable)? {
            EdgeSource::Cell => Source::Cell(handle.edges.state.lock().clone()),
            view if results.remembers(call.view.batch) => Source::View(results, view.table(call.side)),
            _ => return Err(ReadError::Forgotten),
        };
        let names = Named::of(&*handle.definition);
        let names = names.map(|named| (named.side(call.side.other()), handle.edges.names.lock().upgrade()));
        let edges = handle.edges.read(&self.shared.host, &self.hub_turn, source, names, call).await;
        edges.map_err(|failure| self.declined(&handle, failure))
    }

    async fn find_prices(self: Arc<Self>, FindPrices(view): FindPrices) -> Result<Vec<Batch>, ReadError> {
        let (handle, _) = self.reach(view).await?;
        let own = handle.clone();
        let copying = self.on_prices(move || prices::copy_standing(&own).map_err(Failure::Disk));
        copying.await.map_err(|failure| self.declined(&handle, failure))?;
        Ok(handle.prices.offer(view.batch, Instant::now()))
    }

    async fn prices(self: Arc<Self>, call: ReadPrices) -> Result<PricePage, ReadError> {
        let (view, disk) = (call.view, self.shared.disk());
        if let Some(list) = self.shared.left_prices.read(view, Instant::now(), |list| Some(list.clone())) {
            return self.on_prices(move || list.page(&call, disk)).await.or(Err(ReadError::Unable));
        }
        let (handle, _) = self.reach(view).await?;
        let list = handle.prices.renew(view.batch, Instant::now()).ok_or(ReadError::Forgotten)?;
        self.on_prices(move || list.page(&call, disk)).await.map_err(|failure| self.declined(&handle, failure))
    }

    async fn on_prices<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let unable = || Failure::Declined(ReadError::Unable);
        let _waiting = self.edge_reads_waiting.try_acquire().map_err(|_| unable())?;
        let _turn = self.prices_turn.acquire().await.map_err(|_| unable())?;
        self.shared.host.blocking(work).await
    }

    async fn texts(self: Arc<Self>, call: ReadNames) -> Result<Vec<Option<Box<str>>>, ReadError> {
        if call.ids.len() > ReadNames::IDS_MAX {
            return Err(ReadError::Unable);
        }
        let read_left = |pinned: &Results| Names { live: None, view: Some(pinned.clone()) }.texts(call.clone()).ok();
        if call.pins
            && let Some(texts) = self.shared.left_pins.read(call.view, Instant::now(), read_left)
        {
            return Ok(texts);
        }
        self.read_names(call.view, call.pins, |names| names.texts(call)).await
    }

    async fn ids(self: Arc<Self>, call: FindNames) -> Result<Vec<Option<u64>>, ReadError> {
        if call.texts.len() > ReadNames::IDS_MAX {
            return Err(ReadError::Unable);
        }
        if let view @ Some(_) = self.kept(call.view).await? {
            return self.shared.host.blocking(|| Names { live: None, view }.ids(call)).await.or(Err(ReadError::Unable));
        }
        self.read_names(call.view, false, |names| names.ids(call)).await
    }

    /// `view`, if it is one of a dropped graph that only a checkpoint has.
    async fn kept(&self, view: Holding) -> Result<Option<Results>, ReadError> {
        if !KeptViews::is_kept(&self.shared, view) {
            return Ok(None);
        }
        let _waiting = self.bulk_waiting.try_acquire().map_err(|_| ReadError::Unable)?;
        Box::pin(self.kept_views.get(&self.shared, view)).await.map(Some).ok_or(ReadError::Unable)
    }

    async fn read_names<T: Send + 'static>(
        &self,
        view: Holding,
        pins: bool,
        read: impl FnOnce(Names) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, ReadError> {
        let (handle, current) = self.reach(view).await?;
        let _waiting = self.edge_reads_waiting.try_acquire().map_err(|_| ReadError::Unable)?;
        let is_remembered = current.remembers(view.batch);
        if pins && is_remembered {
            handle.pins.lock().note(view.batch, &current, true, Instant::now());
            crate::pins::expire_in_time(&handle.pins);
        }
        let view = if is_remembered { Some(current) } else { handle.pins.lock().renew(view.batch, Instant::now()) };
        let names = Names { live: handle.edges.names.lock().upgrade(), view };
        self.shared.host.blocking(|| read(names)).await.map_err(|failure| self.declined(&handle, failure))
    }

    fn declined(&self, handle: &CopyHandle, failure: Failure) -> ReadError {
        match failure {
            Failure::Declined(error) => error,
            Failure::Disk(error) => self.ask_for_restart(handle, &error),
        }
    }

    async fn bulk<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        self.bulk_within(Duration::MAX, read).await
    }

    /// The same, unless its turn has not come after a `wait`.
    async fn bulk_within<T: Send + 'static>(
        &self,
        wait: Duration,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let _waiting = self.bulk_waiting.try_acquire().ok()?;
        let _turn = tokio::time::timeout(wait, self.bulk_turn.acquire()).await.ok()?.ok()?;
        Some(self.shared.host.blocking(read).await)
    }

    /// A cell's view, once it has the batch. Reading it is short and nearly always served by the page cache, so that
    /// stays on the event loop.
    async fn reach(&self, view: Holding) -> Result<(Arc<CopyHandle>, Results), ReadError> {
        let retired = || self.shared.retired.lock().get(&(view.measure, Sender::Cell(view.cell))).cloned();
        let handle = self.shared.cell_handle(view.measure, view.cell).or_else(retired).ok_or(ReadError::Unable)?;
        if handle.readable_through() < Some(view.batch) {
            let _waiting = self.reads_waiting.try_acquire().map_err(|_| ReadError::Unable)?;
            let mut news = handle.results.subscribe();
            let reached = news.wait_for(|results| results.as_ref().is_some_and(|it| it.through() >= view.batch));
            let _ = tokio::time::timeout(READ_WAIT, reached).await;
        }
        let results = handle.results.borrow().clone();
        let results = results.filter(|results| results.through() >= view.batch).ok_or(ReadError::Unable)?;
        Ok((handle, results))
    }

    fn ask_for_restart(&self, handle: &CopyHandle, error: &io::Error) -> ReadError {
        self.shared.degradation.note_disk_error("reading a result", error);
        handle.ask_for_restart("its results cannot be read");
        ReadError::Unable
    }
}
