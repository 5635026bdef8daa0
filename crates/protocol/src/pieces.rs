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
}

impl Piece {
    /// The size of every piece but the last.
    pub const BYTES_MAX: u64 = 120 << 10;
}

/// Asks a node for the next part of what an old cell leaves to a new one. It waits a little if it is about to have that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchExport {
    /// The old cell's export.
    pub export: Holding,
    /// The new cell.
    pub to: CellId,
    /// 0 at first, and then the last [`ExportPart::next`]. It means the same in every copy of the export.
    pub start: u64,
}
call!(55, FetchExport => Option<ExportPart>);

/// Up to about twice [`Piece::BYTES_MAX`] of an export.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportPart {
    /// Updates, and the past of a view, in the export's own encoding.
    pub slices: Vec<Bytes>,
    /// Where the next part starts, unless this is the last.
    pub next: Option<u64>,
}
