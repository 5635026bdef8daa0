//! The stream that a cell is saved as: the name of its format, plain records as they lie in memory, and a checksum.
//!
//! A loader allocates only for bytes that it has read, and no more than was saved, where serde would double a list. So
//! a cell comes back in the room that it had. Nothing that was read may be believed until [`Loader::finish`] has passed.
//!
//! ```
//! use roundhouse_rounds::{Loader, Saver};
//!
//! let mut bytes = Vec::new();
//! let mut saver = Saver::new(&mut bytes, *b"sample/1")?;
//! saver.list(&[3u64, 5, 8])?;
//! saver.finish()?;
//!
//! let mut stream = &bytes[..];
//! let mut loader = Loader::new(&mut stream, *b"sample/1")?;
//! assert_eq!(loader.list::<u64>()?, [3, 5, 8]);
//! loader.finish()?;
//! # std::io::Result::Ok(())
//! ```

use std::io::{self, Read, Write};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use crc32fast::Hasher;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[cfg(target_endian = "big")]
compile_error!("checkpoints and messages hold records as they lie in little-endian memory");

/// A list is read in pieces of this size, so that a false length cannot claim more memory than there are bytes.
const PIECE_BYTES: usize = 1 << 16;

/// Names a measure's way of saving its cells. It changes whenever the bytes or their meaning do.
pub type Format = [u8; 8];

/// Writes one cell.
pub struct Saver<'a> {
    out: &'a mut dyn Write,
    checksum: Hasher,
}

impl<'a> Saver<'a> {
    /// Begins a stream of `format`.
    pub fn new(out: &'a mut dyn Write, format: Format) -> io::Result<Self> {
        let mut saver = Self { out, checksum: Hasher::new() };
        saver.record(format).map(|()| saver)
    }

    /// Goes on with a stream that has this [`Saver::checksum`] so far.
    pub fn resume(out: &'a mut dyn Write, checksum: u32) -> Self {
        Self { out, checksum: Hasher::new_with_initial(checksum) }
    }

    /// That of all that it has written.
    pub fn checksum(&self) -> u32 {
        self.checksum.clone().finalize()
    }

    /// Writes one record.
    pub fn record<T: Pod>(&mut self, record: T) -> io::Result<()> {
        self.records(&[record])
    }

    /// Writes records whose number the loader will know.
    pub fn records<T: Pod>(&mut self, records: &[T]) -> io::Result<()> {
        self.checksum.update(cast_slice(records));
        self.out.write_all(cast_slice(records))
    }

    /// Writes records and their number.
    pub fn list<T: Pod>(&mut self, records: &[T]) -> io::Result<()> {
        self.record(u32::try_from(records.len()).map_err(io::Error::other)?)?;
        self.records(records)
    }

    /// Writes a value of a few hundred bytes that is not plain.
    pub fn small(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.list(&postcard::to_stdvec(value).map_err(io::Error::other)?)
    }

    /// Lets the loader check what it has read so far, such as sizes that it must allocate for.
    pub fn seal(&mut self) -> io::Result<()> {
        self.record(self.checksum())
    }

    /// Ends the stream.
    pub fn finish(mut self) -> io::Result<()> {
        self.seal()
    }
}

/// Reads what a [`Saver`] wrote, in the same order.
pub struct Loader<'a> {
    saved: &'a mut dyn Read,
    checksum: Hasher,
}

impl<'a> Loader<'a> {
    /// Opens a stream, which must be of `format`.
    pub fn new(saved: &'a mut dyn Read, format: Format) -> io::Result<Self> {
        let mut loader = Self { saved, checksum: Hasher::new() };
        ensure(loader.record::<Format>()? == format, "it is of another format").map(|()| loader)
    }

    /// Reads what [`Saver::record`] wrote.
    pub fn record<T: Pod>(&mut self) -> io::Result<T> {
        let mut record = [T::zeroed()];
        self.fill(&mut record).map(|()| record[0])
    }

    /// Reads what [`Saver::records`] wrote.
    pub fn fill<T: Pod>(&mut self, records: &mut [T]) -> io::Result<()> {
        self.saved.read_exact(cast_slice_mut(records))?;
        self.checksum.update(cast_slice(records));
        Ok(())
    }

    /// Reads what [`Saver::list`] wrote.
    pub fn list<T: Pod>(&mut self) -> io::Result<Vec<T>> {
        let (length, mut list) = (self.record::<u32>()? as usize, Vec::new());
        while list.len() < length {
            let (start, piece) = (list.len(), (length - list.len()).min(PIECE_BYTES.div_ceil(size_of::<T>())));
            list.reserve_exact(piece);
            list.resize(start + piece, T::zeroed());
            self.fill(&mut list[start..])?;
        }
        Ok(list)
    }

    /// Reads what [`Saver::small`] wrote.
    pub fn small<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        postcard::from_bytes(&self.list()?).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    /// Checks that nothing was damaged.
    pub fn finish(mut self) -> io::Result<()> {
        self.check_seal()
    }

    /// The same for all up to a [`Saver::seal`].
    pub fn check_seal(&mut self) -> io::Result<()> {
        let expected = self.checksum.clone().finalize();
        ensure(self.record::<u32>()? == expected, "its checksum is wrong")
    }
}

/// Refuses a saved cell for its `fault`, unless it `is_sound`.
#[inline]
pub fn ensure(is_sound: bool, fault: &str) -> io::Result<()> {
    let refusal = || io::Error::new(io::ErrorKind::InvalidData, format!("a cell cannot be loaded: {fault}"));
    is_sound.then_some(()).ok_or_else(refusal)
}
