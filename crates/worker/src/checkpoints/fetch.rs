//! Copying a checkpoint from another node.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use roundhouse_host::File;
use roundhouse_model::NodeId;
use roundhouse_protocol::{FetchPiece, Holders, Holding, Piece};
use roundhouse_store::checkpoint::Verifier;

use super::Claim;
use super::commit::commit_gently;
use super::pace::Pace;
use crate::shared::Shared;

/// The most pieces that are asked for at once: of one file, or the first of each source's.
const PIECES_IN_FLIGHT: usize = 8;
const PIECE_TIMEOUT: Duration = Duration::from_secs(2);
const PIECE_ATTEMPTS: usize = 3;
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(1);

/// A sound copy that is not synced yet.
type Fetched = (Claim, Arc<dyn File>);

/// Fetches a stable checkpoint and syncs it at once, as a cell is waiting for it or it is short of copies.
///
/// Its keepers may all have changed, so the leader is asked who else has it. Returns whether it is now on this disk, or
/// on its way there.
pub(super) async fn fetch_stable(shared: &Shared, which: Holding, span: Duration) -> bool {
    let keepers = keepers(shared, which);
    let mut fetched = from_any(shared, which, &keepers, span).await;
    if fetched.is_none() {
        let mut holders = shared.log.ask(&Holders(which), HOLDERS_TIMEOUT).await.unwrap_or_default();
        holders.retain(|node| !keepers.contains(node));
        fetched = from_any(shared, which, &holders, span).await;
    }
    if let Some((claim, file)) = fetched
        && let Err(error) = shared.host.blocking(move || claim.commit(&*file)).await
    {
        shared.ailments.note_disk_error("syncing a checkpoint", &error);
    }
    shared.checkpoint_files.has(which)
}

/// Fetches a pending checkpoint, if it has been made. Every keeper waits for each new one, so none may ask the leader.
///
/// Returns whether it is now on this disk, or on its way there.
pub(super) async fn fetch_pending(shared: &Arc<Shared>, which: Holding, span: Duration) -> bool {
    if let Some((claim, file)) = from_any(shared, which, &keepers(shared, which), span).await {
        tokio::spawn(commit_gently(shared.clone(), claim, file));
    }
    shared.checkpoint_files.has(which)
}

/// The cell's runners are among them.
fn keepers(shared: &Shared, which: Holding) -> Vec<NodeId> {
    shared.with_board(which.measure, |board| board.keepers[which.cell.index()].clone())
}

/// A sound copy from the first of `sources` to answer that has one.
///
/// They are all asked at once. A cell is most often waiting just because some of them are dead, and nobody knows which.
async fn from_any(shared: &Shared, which: Holding, sources: &[NodeId], span: Duration) -> Option<Fetched> {
    let others = sources.iter().copied().filter(|&node| node != shared.host.id());
    let mut offers = stream::iter(others.collect::<Vec<_>>())
        .map(|source| async move { (source, piece(shared, source, which, 0, 1).await) })
        .buffer_unordered(PIECES_IN_FLIGHT);
    while let Some((source, first)) = offers.next().await {
        let Some(first) = first else { continue };
        // Only now. A claim held while a dead source times out would keep a replay that passes by from writing the file
        // itself. If nobody else has it, that replay is then started again, and may meet the same claim each time.
        let claim = shared.checkpoint_files.claim(which)?;
        let downloaded = download(shared, &claim, source, first, span).await;
        let noted = downloaded.inspect_err(|error| shared.ailments.note_disk_error("copying a checkpoint", error));
        if let Some(file) = noted.ok()? {
            return Some((claim, file));
        }
    }
    None
}

/// The whole file that begins with `first`, if it comes and is sound. Only this node's own disk gives an error.
async fn download(
    shared: &Shared,
    claim: &Claim,
    source: NodeId,
    first: Piece,
    span: Duration,
) -> io::Result<Option<Arc<dyn File>>> {
    let (which, file) = (claim.which, claim.create()?);
    let (mut pace, mut verifier) = (Pace::new(first.file_bytes, span), Verifier::new(which));
    let offsets = (Piece::BYTES_MAX..first.file_bytes).step_by(Piece::BYTES_MAX as usize);
    let rest = stream::iter(offsets).map(|offset| piece(shared, source, which, offset, PIECE_ATTEMPTS));
    let mut pieces = pin!(stream::iter([Some(first)]).chain(rest.buffered(PIECES_IN_FLIGHT)));
    while let Some(piece) = pieces.next().await {
        let (Some(piece), file) = (piece, file.clone()) else { return Ok(None) };
        let gives_way = piece.is_busy || shared.rounds.are_running();
        verifier.update(&piece.bytes);
        let write = move || {
            file.append(&piece.bytes)?;
            // As it comes, or all keepers would end in one burst of writes.
            if gives_way { file.write_back() } else { Ok(None) }
        };
        let disk_pause = shared.host.blocking(write).await?;
        if gives_way {
            pace.pause(disk_pause.unwrap_or_default()).await;
        }
    }
    let verified =
        verifier.finish().inspect_err(|error| tracing::warn!(%error, %source, "fetched a damaged checkpoint"));
    Ok(verified.is_ok().then_some(file))
}

async fn piece(shared: &Shared, source: NodeId, checkpoint: Holding, offset: u64, attempts: usize) -> Option<Piece> {
    for _ in 0..attempts {
        if let Ok(piece) = shared.call(source, &FetchPiece { checkpoint, offset }, PIECE_TIMEOUT).await {
            shared.hold().await;
            return piece;
        }
    }
    None
}
