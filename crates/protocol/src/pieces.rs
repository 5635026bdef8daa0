//! Between workers: copies of checkpoints, a piece at a time.

use bytes::Bytes;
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
