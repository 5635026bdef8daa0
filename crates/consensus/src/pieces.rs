//! A saved state on its way to another node. It goes in pieces, so that no size can keep a node from catching up.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::copy::{Point, Saved};

/// Small, as a piece is held several times over on its way, and heartbeats queue behind it.
pub(crate) const PIECE_BYTES: usize = 512 << 10;

/// A part of a saved state.
#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    pub whole: Whole,
    pub offset: usize,
    pub bytes: Bytes,
}

/// Tells one saved state from another.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Whole {
    pub point: Point,
    pub len_bytes: usize,
    pub checksum: u32,
}

/// The pieces that have come so far.
#[derive(Default)]
pub(crate) struct Assembly {
    whole: Option<Whole>,
    bytes: Vec<u8>,
}

/// What came of a piece.
pub(crate) enum Added {
    Done(Saved),
    WantsMore,
    /// It does not follow the last one. The sender must begin again.
    Stray,
}

impl Assembly {
    /// Where the next piece begins.
    pub fn len_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn add(&mut self, Piece { whole, offset, bytes }: Piece) -> Added {
        if offset == 0 {
            *self = Self { whole: Some(whole.clone()), bytes: Vec::new() };
        }
        if self.whole.as_ref() != Some(&whole) || offset != self.bytes.len() {
            return Added::Stray;
        }
        if self.bytes.try_reserve_exact(whole.len_bytes.saturating_sub(offset)).is_err() {
            return Added::Stray;
        }
        self.bytes.extend_from_slice(&bytes);
        if self.bytes.len() < whole.len_bytes {
            return Added::WantsMore;
        }
        let state = Bytes::from(std::mem::take(self).bytes);
        let is_sound = crc32fast::hash(&state) == whole.checksum;
        if is_sound { Added::Done(Saved { point: whole.point, state }) } else { Added::Stray }
    }
}
