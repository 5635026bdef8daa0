//! Copying a checkpoint from another node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use roundhouse_host::File;
use roundhouse_model::NodeId;
use roundhouse_protocol::{FetchPiece, Holders, Holding, Piece};
use roundhouse_store::checkpoint;

use super::Claim;
use crate::site::Site;

const PIECES_IN_FLIGHT: usize = 8;
const PIECE_TIMEOUT: Duration = Duration::from_secs(2);
const PIECE_ATTEMPTS: usize = 3;
const HOLDERS_TIMEOUT: Duration = Duration::from_secs(1);

/// Whom to ask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Search {
    /// The cell's runners and keepers.
    Near,
    /// Those, and then whoever the leader has heard holds it. The keepers may have changed since it was made.
    Wide,
}

/// Tries each source once. Returns whether the checkpoint is now on the shelf.
pub(super) async fn fetch(site: &Site, claim: Claim, search: Search) -> bool {
    let which = claim.which;
    let near = site.with_board(which.measure, |board| {
        [&board.runners[which.cell.index()][..], &board.keepers[which.cell.index()][..]].concat()
    });
    let mut tried = vec![site.host.id()];
    let mut found = from_any(site, &claim, near, &mut tried).await;
    if matches!(found, Ok(None)) && search == Search::Wide {
        let holders = site.log.ask(&Holders(which), HOLDERS_TIMEOUT).await.unwrap_or_default();
        found = from_any(site, &claim, holders, &mut tried).await;
    }
    let committed = match found {
        Ok(None) => return false,
        Ok(Some(file)) => site.host.blocking(move || claim.commit(&*file)).await,
        Err(error) => Err(error),
    };
    committed.inspect_err(|error| site.note_disk_error("copying a checkpoint", error)).is_ok()
}

/// A sound copy from the first of `sources` that has one. Only this node's own disk gives an error.
async fn from_any(
    site: &Site,
    claim: &Claim,
    sources: Vec<NodeId>,
    tried: &mut Vec<NodeId>,
) -> io::Result<Option<Arc<dyn File>>> {
    for source in sources {
        if !tried.contains(&source) {
            tried.push(source);
            if let Some(file) = download(site, claim, source).await? {
                return Ok(Some(file));
            }
        }
    }
    Ok(None)
}

async fn download(site: &Site, claim: &Claim, source: NodeId) -> io::Result<Option<Arc<dyn File>>> {
    let which = claim.which;
    let Some(first) = piece(site, source, which, 0, 1).await else { return Ok(None) };
    let file = claim.create()?;
    let offsets = (Piece::BYTES_MAX..first.file_bytes).step_by(Piece::BYTES_MAX as usize);
    let rest = stream::iter(offsets).map(|offset| piece(site, source, which, offset, PIECE_ATTEMPTS));
    let mut pieces = stream::iter([Some(first)]).chain(rest.buffered(PIECES_IN_FLIGHT));
    while let Some(piece) = pieces.next().await {
        let (Some(piece), file) = (piece, file.clone()) else { return Ok(None) };
        site.host.blocking(move || file.append(&piece.bytes)).await?;
    }
    let verified = site.host.blocking(move || checkpoint::verify(&file, which).map(|()| file)).await;
    Ok(verified.inspect_err(|error| tracing::warn!(%error, %source, "fetched a damaged checkpoint")).ok())
}

async fn piece(site: &Site, source: NodeId, checkpoint: Holding, offset: u64, attempts: usize) -> Option<Piece> {
    for _ in 0..attempts {
        if let Ok(piece) = site.call(source, &FetchPiece { checkpoint, offset }, PIECE_TIMEOUT).await {
            site.hold().await;
            return piece;
        }
    }
    None
}
