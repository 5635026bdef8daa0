//! A few kilobytes of versions: what is checksummed, read and saved at a time.

use std::io;

use roundhouse_rounds::Key;

use super::version::{self, Version};

pub(super) const BYTES_MAX: usize = 4096;

/// Packs versions into blocks, and hands each to `emit` with its last key.
pub(super) struct Packer<F> {
    bytes: [u8; BYTES_MAX],
    len: usize,
    last_key: Key,
    emit: F,
}

impl<F: FnMut(&[u8], Key) -> io::Result<()>> Packer<F> {
    pub(super) fn new(emit: F) -> Self {
        Self { bytes: [0; BYTES_MAX], len: 0, last_key: Key::default(), emit }
    }

    #[inline]
    pub(super) fn push(&mut self, version: &Version) -> io::Result<()> {
        // Any block may be the first that is read.
        let before = (self.len > 0).then_some(self.last_key);
        self.len += version.pack(before, self.bytes[self.len..].first_chunk_mut().expect("a full block is emitted"));
        self.last_key = version.change.key;
        if self.len + version::BYTES_MAX > BYTES_MAX { self.flush() } else { Ok(()) }
    }

    /// Emits the block that has been begun, if any.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.len) {
            0 => Ok(()),
            len => (self.emit)(&self.bytes[..len], self.last_key),
        }
    }
}

/// The versions of one block after another.
#[derive(Default)]
pub(super) struct Unpacker {
    /// What [`Unpacker::advance`] came to.
    pub(super) version: Version,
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

    /// Passes the block's versions that come before `start`. Only [`Unpacker::advance`] may follow.
    pub(super) fn skip_to(&mut self, start: Key) {
        let (mut key, mut at) = (self.version.change.key, self.at);
        while let Some(bytes) = self.padded.get(at..).and_then(<[u8]>::first_chunk)
            && let (next, len) = Version::glance(key, bytes)
            && next < start
        {
            (key, at) = (next, at + len);
        }
        (self.version.change.key, self.at) = (key, at);
    }

    /// Moves to the block's next version, and says whether there is one.
    #[inline]
    pub(super) fn advance(&mut self) -> bool {
        let Some(bytes) = self.padded.get(self.at..).and_then(<[u8]>::first_chunk) else { return false };
        self.at += self.version.unpack(bytes);
        true
    }
}
