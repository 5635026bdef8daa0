//! Between workers: copies of checkpoints and exports, a piece at a time.

use bytes::Bytes;
use roundhouse_model::CellId;
use serde::{Deserialize, Serialize};

use crate::Holding;

/// Asks a node for a piece of a checkpoint that it holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchPiece {
    /// Which checkpoint.
    pub checkpoint: Holding,
    /// Where the piece starts.
    pub offset: u64,
}
call!(44, FetchPiece => Option<Piece>);

/// Up to [`Piece::BYTES_MAX`] of a checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    /// The piece.
    pub bytes: Bytes,
    /// The size of the whole.
    pub file_bytes: u64,
    /// Whether the sender is in the middle of a stream of jobs, which a fast copy would slow down.
    pub is_busy: bool,
}

impl Piece {
    /// The size of every piece but the last.
    pub const BYTES_MAX: u64 = 120 << 10;
}

/// Asks a node for a part of what an old cell leaves to a new one. It waits a little if it is about to have that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchExport {
    /// The old cell's export.
    pub export: Holding,
    /// The new cell.
    pub to: CellId,
    /// One of the [`ExportPart::starts`], or `None` to ask for those.
    pub start: Option<u64>,
}
call!(55, FetchExport => Option<ExportPart>);

/// Up to about twice [`Piece::BYTES_MAX`] of an export, or the list of such parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportPart {
    /// Updates, and the past of a view, in the export's own encoding.
    pub slices: Vec<Bytes>,
    /// Where each of the new cell's parts starts, in order. That is the same in every copy of the export.
    pub starts: Vec<u64>,
}
