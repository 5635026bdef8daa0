//! A scratch file that is appended to in large pieces, and whose end is read from memory meanwhile.
//!
//! A round's messages are a few kilobytes, and a file system charges more for a write than for that many bytes.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use roundhouse_environment::File;

/// The most that waits in memory. Writes are whole multiples of it, for which Linux takes a few large pages and not many small ones.
const TAIL_BYTES_MAX: usize = 64 << 10;

/// It has one writer and any number of readers. After an error in writing it must be dropped.
pub(crate) struct Buffered {
    file: Arc<dyn File>,
    tail: Mutex<Tail>,
}

#[derive(Default)]
struct Tail {
    /// How much the file has.
    start: u64,
    bytes: Vec<u8>,
}

impl Buffered {
    /// Takes over an empty `file`.
    pub(crate) fn new(file: Arc<dyn File>) -> Self {
        Self { file, tail: Mutex::default() }
    }

    pub(crate) fn append(&self, mut bytes: &[u8]) -> io::Result<()> {
        let mut tail = self.tail.lock();
        while !bytes.is_empty() {
            let part;
            if tail.bytes.is_empty() && bytes.len() >= TAIL_BYTES_MAX {
                (part, bytes) = bytes.split_at(bytes.len() - bytes.len() % TAIL_BYTES_MAX);
                self.file.append(part)?;
                tail.start += part.len() as u64;
            } else {
                let free_bytes = TAIL_BYTES_MAX - tail.bytes.len();
                (part, bytes) = bytes.split_at(bytes.len().min(free_bytes));
                tail.bytes.reserve_exact(free_bytes);
                tail.bytes.extend_from_slice(part);
                if part.len() == free_bytes {
                    tail.write_to(&*self.file)?;
                }
            }
        }
        Ok(())
    }

    /// Writes all that waits, and gives its memory back.
    pub(crate) fn finish(&self) -> io::Result<()> {
        let mut tail = self.tail.lock();
        tail.write_to(&*self.file)?;
        tail.bytes = Vec::new();
        Ok(())
    }

    /// Fills `buffer` from `offset`, or fails.
    pub(crate) fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let tail = self.tail.lock();
        let (from_file, from_tail) = buffer.split_at_mut(buffer.len().min(tail.start.saturating_sub(offset) as usize));
        let waiting = tail.bytes.get(offset.saturating_sub(tail.start) as usize..).unwrap_or_default();
        from_tail.copy_from_slice(waiting.get(..from_tail.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        drop(tail);
        if from_file.is_empty() { Ok(()) } else { self.file.read_at(offset, from_file) }
    }
}

impl Tail {
    fn write_to(&mut self, file: &dyn File) -> io::Result<()> {
        if !self.bytes.is_empty() {
            file.append(&self.bytes)?;
            self.start += self.bytes.len() as u64;
            self.bytes.clear();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    proptest! {
        #[test]
        fn any_stretch_comes_back_from_the_file_the_tail_or_both(
            lengths in prop::collection::vec(prop_oneof![1..30_000_usize, 65_530..65_540_usize], 1..8),
            ends: [prop::sample::Index; 2],
        ) {
            let (buffered, mut all) = (Buffered::new(SimDisk::new(0).mount().scratch().unwrap()), Vec::new());
            for length in lengths {
                let start = all.len();
                all.extend((start..start + length).map(|at| (at % 251) as u8));
                buffered.append(&all[start..]).unwrap();
                let mut ends = ends.map(|end| end.index(all.len() + 1));
                ends.sort_unstable();
                let mut read = vec![0; ends[1] - ends[0]];
                buffered.read_at(ends[0] as u64, &mut read).unwrap();
                prop_assert!(read == all[ends[0]..ends[1]]);
                prop_assert!(buffered.read_at(all.len() as u64 - 1, &mut [0; 2]).is_err());
            }
        }
    }
}
