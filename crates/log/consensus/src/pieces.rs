//! A saved state on its way to another node. It goes in pieces, so that no size can keep a node from catching up.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_environment::{Disk, File};
use serde::{Deserialize, Serialize};

use crate::copy::Point;
use crate::copy::files::Body;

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

/// The pieces that have come so far. They wait on the disk, since the node still has its own state in memory.
#[derive(Default)]
pub(crate) struct Assembly {
    begun: Option<(Whole, Arc<dyn File>)>,
    len_bytes: usize,
    crc: crc32fast::Hasher,
}

/// What came of a piece.
pub(crate) enum Added {
    Done(Point, Body),
    WantsMore,
    /// It does not follow the last one. The sender must begin again.
    Stray,
}

impl Assembly {
    /// Where the next piece begins.
    pub fn len_bytes(&self) -> usize {
        self.len_bytes
    }

    /// After an error the sender must begin again.
    pub fn add(&mut self, disk: &dyn Disk, Piece { whole, offset, bytes }: Piece) -> io::Result<Added> {
        if offset == 0 {
            *self = Self { begun: Some((whole.clone(), disk.scratch()?)), ..Self::default() };
        }
        let Some((_, file)) = self.begun.take_if(|(begun, _)| *begun == whole && offset == self.len_bytes) else {
            return Ok(Added::Stray);
        };
        file.append(&bytes)?;
        self.crc.update(&bytes);
        self.len_bytes += bytes.len();
        if self.len_bytes < whole.len_bytes {
            self.begun = Some((whole, file));
            return Ok(Added::WantsMore);
        }
        let Self { len_bytes, crc, .. } = std::mem::take(self);
        Ok(match crc.finalize() == whole.checksum {
            true => Added::Done(whole.point, Body::of(file, len_bytes, whole.checksum)),
            false => Added::Stray,
        })
    }
}
