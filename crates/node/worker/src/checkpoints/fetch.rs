//! Copying a cell's checkpoint from another node: to start the cell here, or to keep one of the file's replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use roundhouse_environment::File;
use roundhouse_model::NodeId;
use roundhouse_protocol::{FetchPiece, Holders, Holding, Piece, Recheck};
use roundhouse_store::chain::Chain;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use super::WriteLock;
use super::commit::commit_gently;
use super::strays::is_stray;
use crate::shared::Shared;

/// The most pieces that are asked for at once: of one file, or the first of each source's.
const PIECES_IN_FLIGHT: usize = 8;
const PIECE_TIMEOUT: Duration = Duration::from_secs(2);
const PIECE_ATTEMPTS: usize = 3;
/// A node that only keeps a checkpoint takes a piece this often, which is 120 MB a second, so that jobs get their share of both
/// nodes' cores and links. A large file comes faster, to be there within [`SPREAD_MAX`].
const PIECE_PAUSE: Duration = Duration::from_millis(1);
const SPREAD_MAX: Duration = Duration::from_secs(3);
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(1);

/// What bounds the pieces on their way to a node. One that has lost its disk wants those of all its cells at once.
pub(crate) struct FetchTurns {
    /// Each has the first piece from every source.
    fetches: Semaphore,
    /// Of those, the ones that have more to come. Each has [`PIECES_IN_FLIGHT`].
    downloads: Semaphore,
}

impl Default for FetchTurns {
    fn default() -> Self {
        Self { fetches: Semaphore::new(6), downloads: Semaphore::new(2) }
    }
}

/// A sound copy that is not synced yet.
type Fetched = (WriteLock, Arc<dyn File>);

/// Fetches a stable checkpoint and syncs it at once, as a cell is waiting for it or it is short of copies.
///
/// Its checkpoint replicas may all have changed, so the leader is asked who else has it. Returns whether it is now on this disk, or
/// on its way there.
pub(super) async fn fetch_stable(shared: &Arc<Shared>, which: Holding) -> bool {
    let checkpoint_replicas = checkpoint_replicas(shared, which);
    let mut fetched = from_any(shared, which, &checkpoint_replicas).await;
    if fetched.is_none() {
        let mut holders = shared.log.ask(&Holders(which), HOLDERS_TIMEOUT).await.unwrap_or_default();
        holders.retain(|node| !checkpoint_replicas.contains(node));
        fetched = from_any(shared, which, &holders).await;
    }
    if let Some((write_lock, file)) = fetched {
        write_lock.lend(&file);
        let shared = shared.clone();
        tokio::spawn(async move {
            if let Err(error) = shared.degradation.sync(&shared.host, move || write_lock.commit(&file)).await {
                shared.degradation.note_disk_error("syncing a checkpoint", &error);
            }
        });
    }
    shared.checkpoint_files.has(which)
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
    let _turn = shared.fetch_turns.fetches.acquire().await;
    let call = FetchPiece { checkpoint: which, offset: 0, known: shared.checkpoint_files.held_before(which) };
    let others = sources.iter().copied().filter(|&node| node != shared.host.id());
    let mut offers = stream::iter(others.collect::<Vec<_>>())
        .map(|source| async move { (source, piece(shared, source, call, 1).await) })
        .buffer_unordered(PIECES_IN_FLIGHT);
    while let Some((source, first)) = offers.next().await {
        let Some(first) = first else { continue };
        let is_large = first.file_bytes > Piece::BYTES_MAX;
        let _turn = if is_large { shared.fetch_turns.downloads.acquire().await.ok() } else { None };
        // Only now. A write lock held while a dead source times out would keep a replay that passes by from writing the file
        // itself. If nobody else has it, that replay is then started again, and may meet the same write lock each time.
        let write_lock = shared.checkpoint_files.write_lock(which)?;
        let downloaded = download(shared, &write_lock, source, call, first).await;
        let noted = downloaded.inspect_err(|error| shared.degradation.note_disk_error("copying a checkpoint", error));
        if let Some(file) = noted.ok()? {
            return Some((write_lock, file));
        }
    }
    None
}

/// The whole file that begins with `first`, if it comes and is sound. Only this node's own disk gives an error.
async fn download(
    shared: &Shared,
    write_lock: &WriteLock,
    source: NodeId,
    call: FetchPiece,
    first: Piece,
) -> io::Result<Option<Arc<dyn File>>> {
    let (which, file) = (write_lock.which, write_lock.create()?);
    let (mut due, pause) = (
        Instant::now(),
        PIECE_PAUSE.min(SPREAD_MAX / (first.file_bytes / Piece::BYTES_MAX + 1).min(u32::MAX.into()) as u32),
    );
    let offsets = (Piece::BYTES_MAX..first.file_bytes).step_by(Piece::BYTES_MAX as usize);
    let rest = stream::iter(offsets).map(|offset| piece(shared, source, FetchPiece { offset, ..call }, PIECE_ATTEMPTS));
    let mut pieces = stream::iter([Some(first)]).chain(rest.buffered(PIECES_IN_FLIGHT));
    while let Some(piece) = pieces.next().await {
        if shared.cell_handle(which.measure, which.cell).is_none() {
            due += pause;
            sleep_until(due).await;
        }
        let (Some(piece), file) = (piece, file.clone()) else { return Ok(None) };
        shared.host.blocking(move || file.append(&piece.bytes)).await?;
    }
    let placement = shared.placement.borrow().clone();
    let verify = move || {
        Chain::begin(&file, which)?.verify()?;
        Ok::<_, io::Error>((!is_stray(placement.as_deref(), &*file, which)?).then_some(file))
    };
    let verified = shared.host.blocking(verify).await;
    if let Err(error) = &verified {
        tracing::warn!(%error, %source, "fetched a damaged checkpoint");
        // Until its own scrub, the source would count as a replica, and send the same bytes again and again.
        let (host, call) = (shared.host.clone(), Recheck(which));
        tokio::spawn(async move { host.call(source, &call, PIECE_TIMEOUT).await });
    }
    Ok(verified.ok().flatten())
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

    use roundhouse_model::{Batch, CellId, LayoutId};
    use roundhouse_protocol::LogClient;
    use roundhouse_sim_machine::World;
    use tokio::sync::watch;

    use super::*;
    use crate::Parts;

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
            let (log, kinds) = (LogClient::start(host.clone(), vec![source]), Default::default());
            let (placement, is_at_rest) = (watch::channel(None).1, watch::channel(false).1);
            let shared = &Shared::new(Parts {
                host,
                log,
                placement,
                is_at_rest,
                kinds,
                round_delay: Duration::ZERO,
                mail_bytes: 0,
                neighbour_count: 1,
                is_crowded: false,
                checkpoint_files_max: usize::MAX,
                recovery: 0,
                is_in_step: watch::channel(true).1,
            });
            shared.checkpoint_files.find_existing(1).unwrap();
            let which = |number| Holding { measure: LayoutId(number), cell: CellId(0), batch: Batch(1) };
            let fetch = |number| async move { from_any(shared, which(number), &[source]).await.is_some() };
            futures::future::join_all((0..50).map(fetch)).await
        });
        let [_, most, all] = counts.each_ref().map(|count| count.load(Ordering::Relaxed));
        assert!(most <= 20 && all == 50 * 20, "{most} of {all} at once");
    }
}
