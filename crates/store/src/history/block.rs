//! A few kilobytes of versions: what is checksummed, read and saved at a time.

use std::io;

use roundhouse_rounds::Key;

use super::version::{self, Version};

/// A block ends with the version that takes it to this size.
const FULL_BYTES: usize = 4096 - version::BYTES_MAX;
pub(super) const BYTES_MAX: usize = FULL_BYTES + version::BYTES_MAX;

/// Appends as many of `versions` to `out` as make a block. Returns the last one's key, or `None` if there were none.
pub(super) fn fill(
    out: &mut Vec<u8>,
    versions: &mut impl Iterator<Item = io::Result<Version>>,
) -> io::Result<Option<Key>> {
    let (full, mut last_key) = (out.len() + FULL_BYTES, None);
    while out.len() < full
        && let Some(version) = versions.next().transpose()?
    {
        version.pack(out);
        last_key = Some(version.change.key);
    }
    Ok(last_key)
}

/// The versions of one block after another.
#[derive(Default)]
pub(super) struct Unpacker {
    /// A block, and then enough to let its last version be read like any other.
    padded: Vec<u8>,
    at: usize,
}

impl Unpacker {
    /// Starts on a block of `len` bytes, which the caller must put in the place that is returned.
    pub(super) fn reload(&mut self, len: usize) -> &mut [u8] {
        self.padded.resize(len + version::BYTES_MAX - 1, 0);
        self.at = 0;
        &mut self.padded[..len]
    }

    /// The block's next version.
    #[inline]
    pub(super) fn next(&mut self) -> Option<Version> {
        let (version, len) = Version::unpack(self.padded.get(self.at..)?.first_chunk()?);
        self.at += len;
        Some(version)
    }
}
