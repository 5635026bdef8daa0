//! Copying a cell's checkpoint from another node: to start the cell here, or to keep one of the file's replicas.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, Peekable, StreamExt};
use parking_lot::Mutex;
use roundhouse_environment::{File, is_damage};
use roundhouse_model::{CellId, LayoutId, NodeId};
use roundhouse_protocol::{FetchPiece, Holders, Holding, Piece, Recheck};
use roundhouse_store::chain::Chain;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::WriteLock;
use super::commit::commit_gently;
use super::crowding::Crowding;
use super::strays::is_stray;
use super::window::{CELL_WINDOW_BYTES_MAX, Outflow, Window};
use crate::shared::Shared;

/// The pieces that are asked for at once: the first of each source's, or those of one file on a fast network.
const PIECES_IN_FLIGHT: usize = 8;
const PIECE_TIMEOUT: Duration = Duration::from_secs(2);
const PIECE_ATTEMPTS: usize = 3;
/// A node that only keeps a checkpoint takes a piece this often, which is 120 MB a second, so that jobs get their share of both
/// nodes' cores and links. A large file comes faster, to be there within [`SPREAD_MAX`].
const PIECE_PAUSE: Duration = Duration::from_millis(1);
const SPREAD_MAX: Duration = Duration::from_secs(3);
const OFFER_PAUSE: Duration = Duration::from_millis(100);
/// A source that sends nothing for this long is left, if another has the file, or if the cell can start from the stable one instead.
const STALL: Duration = Duration::from_millis(400);
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(1);

/// A file of this size is *long*: newer checkpoints may well overtake its fetch.
pub(crate) const LONG_FILE_BYTES: u64 = 4 << 20;
/// Only a node with memory to spare has a chain of this size.
const HUGE_FILE_BYTES: u64 = 128 << 20;

/// What bounds the pieces on their way to a node. One that has lost its disk wants those of all its cells at once.
pub(crate) struct FetchTurns {
    /// Each has the first piece from every source.
    fetches: Semaphore,
    /// Of those, the ones that have more to come. Each has a [window](window_bytes_max) of pieces.
    downloads: Semaphore,
    /// In place of both, for the stable chains of [`HUGE_FILE_BYTES`]. Pending checkpoints would otherwise wait behind those.
    huge_downloads: Semaphore,
    /// The cells whose stable checkpoints are being fetched or synced.
    chains: Mutex<BTreeSet<(LayoutId, CellId)>>,
    pub(super) crowding: Crowding,
    /// For the parts that other nodes fetch from this one.
    pub(crate) outflow: Outflow,
}

impl Default for FetchTurns {
    fn default() -> Self {
        let [fetches, downloads, huge_downloads] = [6, 2, 2].map(Semaphore::new);
        Self {
            fetches,
            downloads,
            huge_downloads,
            chains: Mutex::default(),
            crowding: Crowding::default(),
            outflow: Outflow::default(),
        }
    }
}

impl FetchTurns {
    /// Whether a checkpoint of the same cell as `which` is on its way, which was stable when its fetch began.
    pub(super) fn is_fetching_chain(&self, which: Holding) -> bool {
        self.chains.lock().contains(&(which.measure, which.cell))
    }
}

/// A sound copy that is not synced yet.
type Fetched = (WriteLock, Arc<dyn File>);

/// A file that is being fetched.
struct Download {
    write_lock: WriteLock,
    file: Arc<dyn File>,
    /// The part that has yet to come.
    lacking: Range<u64>,
}

/// Fetches a stable checkpoint and syncs it at once, as a cell is waiting for it or it is short of copies.
///
/// That goes on if the caller gives up because a newer checkpoint has become stable, and no other begins for the cell meanwhile.
/// The next fetch then takes only what has been added since, so each is shorter than the last.
///
/// Returns whether it is now on this disk, or on its way there.
pub(super) async fn fetch_stable(shared: &Arc<Shared>, which: Holding) -> bool {
    if shared.fetch_turns.chains.lock().insert((which.measure, which.cell)) {
        let (shared, (arrived, arrival)) = (shared.clone(), oneshot::channel());
        tokio::spawn(async move {
            let fetched = from_any_holder(&shared, which).await;
            fetched.iter().for_each(|(write_lock, file)| write_lock.lend(file));
            let _ = arrived.send(());
            if let Some((write_lock, file)) = fetched
                && let Err(error) = shared.degradation.sync(&shared.host, move || write_lock.commit(&file)).await
            {
                shared.degradation.note_disk_error("syncing a checkpoint", &error);
            }
            shared.fetch_turns.chains.lock().remove(&(which.measure, which.cell));
        });
        let _ = arrival.await;
    }
    shared.checkpoint_files.has(which)
}

/// A stable checkpoint's replicas may all have changed, so the leader is asked who else has it.
async fn from_any_holder(shared: &Shared, which: Holding) -> Option<Fetched> {
    let checkpoint_replicas = checkpoint_replicas(shared, which);
    if let Some(fetched) = from_any(shared, which, &checkpoint_replicas).await {
        return Some(fetched);
    }
    let mut holders = shared.log.ask(&Holders(which), HOLDERS_TIMEOUT).await.unwrap_or_default();
    holders.retain(|node| !checkpoint_replicas.contains(node));
    from_any(shared, which, &holders).await
}

/// Fetches a pending checkpoint, if it has been made. Every checkpoint replica waits for each new one, so none may ask the leader.
///
/// Returns whether it is now on this disk, or on its way there.
pub(super) async fn fetch_pending(shared: &Arc<Shared>, which: Holding) -> bool {
    if let Some((write_lock, file)) = from_any(shared, which, &checkpoint_replicas(shared, which)).await {
        tokio::spawn(commit_gently(shared.clone(), write_lock, file));
    }
    shared.checkpoint_files.has(which)
}

/// The cell's replica nodes are among them.
fn checkpoint_replicas(shared: &Shared, which: Holding) -> Vec<NodeId> {
    shared.with_placement(which.measure, |placement| placement.checkpoint_replicas[which.cell.index()].clone())
}

/// A sound copy from the first of `sources` to answer that has one.
///
/// They are all asked at once. A cell is most often waiting just because some of them are dead, and nobody knows which.
async fn from_any(shared: &Shared, which: Holding, sources: &[NodeId]) -> Option<Fetched> {
    let mut turn = shared.fetch_turns.fetches.acquire().await.ok();
    let call = FetchPiece { checkpoint: which, offset: 0, known: shared.checkpoint_files.held_before(which) };
    let others = sources.iter().copied().filter(|&node| node != shared.host.id());
    let unanswered = &watch::Sender::new(0);
    let offers = stream::iter(others.collect::<Vec<_>>())
        .map(|source| async move { Some((source, offer(shared, source, call, unanswered).await?)) })
        .buffer_unordered(PIECES_IN_FLIGHT);
    let mut offers = offers.filter_map(std::future::ready).boxed().peekable();
    let mut begun: Option<Download> = None;
    while let Some((source, first)) = offers.next().await {
        let turns = if first.file_bytes >= HUGE_FILE_BYTES && shared.fetch_turns.is_fetching_chain(which) {
            turn.take();
            &shared.fetch_turns.huge_downloads
        } else {
            &shared.fetch_turns.downloads
        };
        let _turn = if first.file_bytes > Piece::BYTES_MAX { turns.acquire().await.ok() } else { None };
        let note = |error: &io::Error| shared.degradation.note_disk_error("copying a checkpoint", error);
        // Chains of one length are the same but for a rare chance, which their checksums then show.
        let (mut file, first) = match begun.take().filter(|it| it.lacking.end == first.file_bytes) {
            Some(begun) => (begun, None),
            None if !has_space_for(shared, which, first.file_bytes) => return None,
            None => {
                // Only now. A write lock held while a dead source times out would keep a replay that passes by from writing the file
                // itself. If nobody else has it, that replay is then started again, and may meet the same write lock each time.
                let write_lock = shared.checkpoint_files.write_lock(which)?;
                let file = write_lock.create().inspect_err(note).ok()?;
                (Download { write_lock, file, lacking: 0..first.file_bytes }, Some(first))
            }
        };
        if !download(shared, &mut file, source, call, first, &mut offers).await.inspect_err(note).ok()? {
            begun = Some(file).filter(|it| it.lacking.start >= LONG_FILE_BYTES / 2);
        } else if is_sound(shared, which, file.file.clone(), source).await {
            return Some((file.write_lock, file.file));
        }
    }
    None
}

/// The first piece from `source`. If it has none yet, it is asked again for as long as some others are `unanswered`: they may be paused.
async fn offer(shared: &Shared, source: NodeId, call: FetchPiece, unanswered: &watch::Sender<usize>) -> Option<Piece> {
    unanswered.send_modify(|count| *count += 1);
    let (began, mut first) = (Instant::now(), piece(shared, source, call, 1).await);
    unanswered.send_modify(|count| *count -= 1);
    let (is_prompt, mut unanswered) = (began.elapsed() < PIECE_TIMEOUT / 2, unanswered.subscribe());
    while first.is_none() && is_prompt && timeout(OFFER_PAUSE, unanswered.wait_for(|&count| count == 0)).await.is_err()
    {
        first = piece(shared, source, call, 1).await;
    }
    first
}

/// Whether the disk can take a file. One that ran full on a long one would fail the cells and the log beside it too.
fn has_space_for(shared: &Shared, which: Holding, file_bytes: u64) -> bool {
    let needed_bytes = file_bytes.saturating_add(file_bytes / 4);
    let space = (file_bytes >= LONG_FILE_BYTES).then(|| shared.host.disk().space()).flatten();
    let lacking_bytes = space.map_or(0, |it| needed_bytes.saturating_sub(it.usable_bytes()));
    if lacking_bytes > 0 {
        tracing::warn!(file_bytes, "the disk has no space for a checkpoint");
        shared.fetch_turns.crowding.note(which, lacking_bytes);
    }
    lacking_bytes == 0
}

/// Adds to a file what it lacks, which may begin with `first`, and says whether all has come. Only this node's own disk gives an error.
async fn download(
    shared: &Shared,
    Download { write_lock, file, lacking }: &mut Download,
    source: NodeId,
    call: FetchPiece,
    mut first: Option<Piece>,
    other_offers: &mut Peekable<BoxStream<'_, (NodeId, Piece)>>,
) -> io::Result<bool> {
    let which = write_lock.which;
    let (mut due, pause) = (
        Instant::now(),
        PIECE_PAUSE.min(SPREAD_MAX / (lacking.end / Piece::BYTES_MAX + 1).min(u32::MAX.into()) as u32),
    );
    let mut offsets = lacking.clone().step_by(Piece::BYTES_MAX as usize).skip(first.iter().len());
    let least_bytes = PIECES_IN_FLIGHT as u64 * Piece::BYTES_MAX;
    let mut window = Window::new(least_bytes..=least_bytes, shared.round_delay);
    loop {
        window.sizes = least_bytes..=window_bytes_max(shared, which, lacking.end);
        while window.has_room(Piece::BYTES_MAX)
            && let Some(offset) = offsets.next()
        {
            window.push(Piece::BYTES_MAX, piece(shared, source, FetchPiece { offset, ..call }, PIECE_ATTEMPTS));
        }
        let other_offer = async {
            sleep(STALL + 4 * shared.round_delay).await;
            let is_pending = || shared.with_placement(which.measure, |part| part.pending == Some(which.batch));
            let is_head_start =
                shared.cell_handle(which.measure, which.cell).is_some_and(|it| it.start == which.batch) && is_pending();
            is_head_start || Pin::new(&mut *other_offers).peek().await.is_some()
        };
        let next = tokio::select! {
            biased;
            next = async { if first.is_some() { Some(first.take()) } else { window.next().await } } => next,
            true = other_offer => return Ok(false),
        };
        let Some(piece) = next else { return Ok(true) };
        if shared.cell_handle(which.measure, which.cell).is_none() {
            due += pause;
            sleep_until(due).await;
        }
        let (Some(piece), file) = (piece, file.clone()) else { return Ok(false) };
        shared.host.blocking(move || file.append(&piece.bytes)).await?;
        lacking.start += Piece::BYTES_MAX;
    }
}

/// How much of a file may be on its way over a slow network. A download may use the share of a second one while there is none.
fn window_bytes_max(shared: &Shared, which: Holding, file_bytes: u64) -> u64 {
    let is_alone = shared.fetch_turns.downloads.available_permits() > 0;
    let buffer_bytes = PIECES_IN_FLIGHT as u64 * Piece::BYTES_MAX * if is_alone { 2 } else { 1 };
    let is_awaited = shared.cell_handle(which.measure, which.cell).is_some_and(|it| it.readable_through().is_none());
    // A chain may be a few times its cell.
    buffer_bytes + if is_awaited { (file_bytes / 4).min(CELL_WINDOW_BYTES_MAX) } else { 0 }
}

/// Whether a `file` that has come from `source` is that checkpoint, and of this history.
async fn is_sound(shared: &Shared, which: Holding, file: Arc<dyn File>, source: NodeId) -> bool {
    let placement = shared.placement.borrow().clone();
    let verify = move || {
        Chain::begin(&file, which)?.verify()?;
        is_stray(placement.as_deref(), &*file, which)
    };
    let verified = shared.host.blocking(verify).await;
    if let Some(error) = verified.as_ref().err().filter(|error| !is_damage(error)) {
        shared.degradation.note_disk_error("reading a checkpoint that was just copied", error);
    } else if let Err(error) = &verified {
        tracing::warn!(%error, %source, "fetched a damaged checkpoint");
        // Until its own scrub, the source would count as a replica, and send the same bytes again and again.
        let (host, call) = (shared.host.clone(), Recheck(which));
        tokio::spawn(async move { host.call(source, &call, PIECE_TIMEOUT).await });
    }
    verified.is_ok_and(|is_stray| !is_stray)
}

async fn piece(shared: &Shared, source: NodeId, call: FetchPiece, attempts: usize) -> Option<Piece> {
    for _ in 0..attempts {
        if let Ok(piece) = shared.call(source, &call, PIECE_TIMEOUT).await {
            shared.hold().await;
            return piece;
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use roundhouse_model::Batch;
    use roundhouse_protocol::LogClient;
    use roundhouse_sim_machine::World;

    use super::*;
    use crate::Parts;

    fn worker(host: roundhouse_environment::Host) -> Shared {
        let (log, kinds) = (LogClient::start(host.clone(), vec![NodeId(0)]), Default::default());
        let (placement, is_at_rest) = (watch::channel(None).1, watch::channel(false).1);
        let shared = Shared::new(Parts {
            host,
            log,
            placement,
            is_at_rest,
            kinds,
            round_delay: Duration::ZERO,
            mail_bytes: 0,
            frozen_bytes: 0,
            neighbour_count: 1,
            is_crowded: false,
            checkpoint_files_max: usize::MAX,
            recovery: 0,
            is_in_step: watch::channel(true).1,
        });
        shared.checkpoint_files.find_existing(1).unwrap();
        shared
    }

    #[test]
    fn a_node_that_wants_many_checkpoints_at_once_has_few_pieces_on_their_way() {
        let (mut world, source, wiped) = (World::new(1), NodeId(0), NodeId(1));
        let counts = Arc::new([0, 0, 0].map(AtomicUsize::new));
        let served = counts.clone();
        let serve = move |_, _: FetchPiece| {
            let counts = served.clone();
            async move {
                let [now, most, all] = &*counts;
                most.fetch_max(now.fetch_add(1, Ordering::Relaxed) + 1, Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(50)).await;
                now.fetch_sub(1, Ordering::Relaxed);
                all.fetch_add(1, Ordering::Relaxed);
                Some(Piece { bytes: "piece".into(), file_bytes: 20 * Piece::BYTES_MAX })
            }
        };
        world.start(source, |host| host.serve(serve));
        world.start(wiped, drop);
        world.run(wiped, |host| async move {
            let shared = &worker(host);
            let which = |number| Holding { measure: LayoutId(number), cell: CellId(0), batch: Batch(1) };
            let fetch = |number| async move { from_any(shared, which(number), &[source]).await.is_some() };
            futures::future::join_all((0..50).map(fetch)).await
        });
        let [_, most, all] = counts.each_ref().map(|count| count.load(Ordering::Relaxed));
        assert!(most <= 20 && all == 50 * 20, "{most} of {all} at once");
    }

    /// Node 0 pauses after so many pieces, and node 1 is late: to make the file, or to answer.
    #[test]
    fn a_fetch_waits_for_no_paused_source() {
        for answered_count in [0, 5] {
            let mut world = World::new(1);
            let piece = || Piece { bytes: "piece".into(), file_bytes: 20 * Piece::BYTES_MAX };
            let pausing = move |_, call: FetchPiece| async move {
                if call.offset >= answered_count * Piece::BYTES_MAX {
                    std::future::pending().await
                }
                Some(piece())
            };
            world.start(NodeId(0), |host| host.serve(pausing));
            let ended_at = Arc::new(Mutex::new(None));
            let noted = ended_at.clone();
            world.start(NodeId(1), |host| {
                let began = Instant::now();
                host.serve(move |_, call: FetchPiece| {
                    *noted.lock() = Some(began.elapsed()).filter(|_| call.offset > 0);
                    let is_made = answered_count > 0 || began.elapsed() > Duration::from_millis(50);
                    async move {
                        sleep(Duration::from_millis(10)).await;
                        is_made.then(piece)
                    }
                })
            });
            world.start(NodeId(2), drop);
            world.run(NodeId(2), |host| async move {
                let which = Holding { measure: LayoutId(0), cell: CellId(0), batch: Batch(1) };
                from_any(&worker(host), which, &[NodeId(0), NodeId(1)]).await.is_some()
            });
            assert!(ended_at.lock().is_some_and(|at| at < Duration::from_millis(700)), "{ended_at:?}");
        }
    }
}
