//! Copying a checkpoint from another node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roundhouse_host::File;
use roundhouse_model::NodeId;
use roundhouse_protocol::{FetchPiece, Holders, Holding, Piece};
use roundhouse_store::checkpoint;

use super::{Claim, commit_gently};
use crate::shared::Shared;

const PIECES_IN_FLIGHT: usize = 8;
const PIECE_TIMEOUT: Duration = Duration::from_secs(2);
const PIECE_ATTEMPTS: usize = 3;
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(1);

/// A sound copy that is not synced yet.
type Fetched = (Claim, Arc<dyn File>);

/// Whom to ask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Search {
    /// The cell's runners, which have a new checkpoint first, and then its keepers.
    Near,
    /// Its keepers, its runners, and then whoever the leader has heard holds it, as the keepers may have changed. The
    /// runners come second because a stand-in is there for one that does not answer.
    Wide,
}

/// Tries each source once. Returns whether the checkpoint is now on this disk, or on its way there.
pub(super) async fn fetch(shared: &Arc<Shared>, which: Holding, search: Search) -> bool {
    let near = shared.with_board(which.measure, |board| {
        let runners = &board.runners[which.cell.index()];
        let mut near = [&runners[..], &board.keepers[which.cell.index()][..]].concat();
        if search == Search::Wide {
            near.sort_by_key(|node| runners.contains(node));
        }
        near
    });
    let mut tried = vec![shared.host.id()];
    let mut found = from_any(shared, which, near, &mut tried).await;
    if matches!(found, Ok(None)) && search == Search::Wide {
        let holders = shared.log.ask(&Holders(which), HOLDERS_TIMEOUT).await.unwrap_or_default();
        found = from_any(shared, which, holders, &mut tried).await;
    }
    let committed = match found {
        Ok(None) => return shared.checkpoint_files.has(which),
        Ok(Some((claim, file))) if search == Search::Near => {
            tokio::spawn(commit_gently(shared.clone(), claim, file));
            return true;
        }
        // A cell is waiting for it, or it is short of copies.
        Ok(Some((claim, file))) => shared.host.blocking(move || claim.commit(&*file)).await,
        Err(error) => Err(error),
    };
    committed.inspect_err(|error| shared.ailments.note_disk_error("copying a checkpoint", error)).is_ok()
}

/// A sound copy from the first of `sources` that has one. Only this node's own disk gives an error.
async fn from_any(
    shared: &Shared,
    which: Holding,
    sources: Vec<NodeId>,
    tried: &mut Vec<NodeId>,
) -> io::Result<Option<Fetched>> {
    for source in sources {
        if !tried.contains(&source) {
            tried.push(source);
            if let Some(fetched) = download(shared, which, source).await? {
                return Ok(Some(fetched));
            }
        }
    }
    Ok(None)
}

async fn download(shared: &Shared, which: Holding, source: NodeId) -> io::Result<Option<Fetched>> {
    let Some(first) = piece(shared, source, which, 0, 1).await else { return Ok(None) };
    // Only now. A claim held while a dead source times out would keep a replay that passes by from writing the file
    // itself. If nobody else has it, that replay is then started again, and may meet the same claim each time.
    let Some(claim) = shared.checkpoint_files.claim(which) else { return Ok(None) };
    let file = claim.create()?;
    let offsets = (Piece::BYTES_MAX..first.file_bytes).step_by(Piece::BYTES_MAX as usize);
    let rest = stream::iter(offsets).map(|offset| piece(shared, source, which, offset, PIECE_ATTEMPTS));
    let mut pieces = stream::iter([Some(first)]).chain(rest.buffered(PIECES_IN_FLIGHT));
    while let Some(piece) = pieces.next().await {
        let (Some(piece), file) = (piece, file.clone()) else { return Ok(None) };
        shared.host.blocking(move || file.append(&piece.bytes)).await?;
    }
    let verified = shared.host.blocking(move || checkpoint::verify(&file, which).map(|()| file)).await;
    Ok(verified
        .inspect_err(|error| tracing::warn!(%error, %source, "fetched a damaged checkpoint"))
        .ok()
        .map(|file| (claim, file)))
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
