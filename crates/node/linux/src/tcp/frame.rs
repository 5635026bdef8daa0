//! A frame on the wire: its length and its checksum, four bytes each, and then its bytes.

use std::io::{self, ErrorKind};

use roundhouse_environment::FRAME_BYTES_MAX;

pub(super) const HEAD_BYTES: usize = 8;
/// A frame up to this size is *small*. Small frames keep a cluster alive, so they never wait for large ones' memory.
pub(super) const SMALL_BYTES_MAX: usize = 8 << 10;

#[derive(Clone, Copy)]
pub(super) struct Head(pub(super) [u8; HEAD_BYTES]);

impl Head {
    pub(super) fn of(body: &[u8]) -> Self {
        Self((u64::from(crc32fast::hash(body)) << 32 | body.len() as u64).to_le_bytes())
    }

    /// The length of the body, unless it is more than any sender would send.
    pub(super) fn body_bytes(self) -> io::Result<usize> {
        let length = u64::from_le_bytes(self.0) as u32 as usize;
        if length <= FRAME_BYTES_MAX { Ok(length) } else { Err(invalid("a frame is too large")) }
    }

    pub(super) fn check(self, body: &[u8]) -> io::Result<()> {
        if Self::of(body).0 == self.0 { Ok(()) } else { Err(invalid("a frame fails its checksum")) }
    }
}

pub(super) fn invalid(why: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.into())
}
