//! What the log replicates.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parking_lot::RwLock;
use postcard::de_flavors;
use postcard::ser_flavors::Flavor;
use roundhouse_model::{FormatVersion, Lineage, Position, payload};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::Answer;

/// How much of a state is encoded before it is written.
const BUFFER_BYTES: usize = 64 << 10;

/// A value that every log node computes from the same commands in the same order.
///
/// Its readers may still need entries that it has already applied, so it says itself where the log may be cut. The log
/// saves the state at every *cut point*, and when one of those becomes the *cut*, that saved state replaces the entries
/// through it. A node that restarts, or that is sent the saved state, applies everything after the cut again.
///
/// It is decoded from a stream, so its fields must ask for owned strings and bytes, as `String` and `Bytes` do.
pub trait StateMachine: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// What an entry holds.
    type Command: Serialize + DeserializeOwned + Send + Sync + 'static;
    /// What the proposer of a command is told.
    type Answer: Send + Sync + 'static;

    /// Applies the entry at `index`. Indexes start above 0 and rise, with gaps where the log has entries of its own.
    fn apply(&mut self, index: u64, command: &Self::Command) -> Self::Answer;

    /// The newest index that may later become a cut, or 0. It changes only to the index that is being applied.
    fn cut_point(&self) -> u64;

    /// The cut point through which entries are no longer needed, or 0. It never falls.
    fn cut(&self) -> u64;

    /// A number that tells this group's history from any other's. The first command sets it, and it never changes.
    ///
    /// Later entries are marked with it, so that another history's files are known. A state that has no such number gets
    /// no such protection.
    fn history(&self) -> Option<u64> {
        Some(0)
    }

    /// An index that the proposer of `command` had applied, or 0 if it does not say. A node that cannot recover shows that much.
    fn committed_before(_command: &Self::Command) -> u64 {
        0
    }

    /// Notes a position that the log has reached. It is told the first of each term, after any command there.
    fn enter(&mut self, _position: Position) {}

    /// The timelines of all positions that it has been told. A state that keeps none is not protected against forks.
    fn timelines(&self) -> Option<Arc<Lineage>> {
        None
    }

    /// Whether followers may hear a moment late that `command` is committed.
    fn can_wait(_command: &Self::Command) -> bool {
        false
    }

    /// The version in which it is saved, and in which the next command is written. Any earlier one may have to be read.
    fn format(&self) -> FormatVersion {
        FormatVersion::FIRST
    }
}

/// A [`StateMachine`] with its types hidden, so that the rest of this crate need not be generic.
pub(crate) trait AnyStateMachine: Send + Sync {
    fn apply(&self, index: u64, command: &Bytes) -> postcard::Result<Applied>;
    fn history(&self) -> Option<u64>;
    fn committed_before(&self, command: &[u8]) -> u64;
    fn enter(&self, position: Position);
    fn timelines(&self) -> Option<Arc<Lineage>>;
    fn format(&self) -> FormatVersion;
    fn save(&self) -> Bytes;
    /// The same bytes, but never all in memory.
    fn save_to(&self, out: &mut dyn Write) -> io::Result<()>;
    /// Becomes the small state `first`, so that there are never two large ones, and then the `saved` one if that is sound.
    fn load(&self, first: &[u8], saved: Pieces) -> io::Result<()>;
}

/// The bytes of a saved state. An error may follow the last, and then none of them can be trusted.
pub(crate) type Pieces<'a> = &'a mut dyn Iterator<Item = io::Result<Bytes>>;

/// What came of one command.
pub(crate) struct Applied {
    pub answer: Answer,
    pub is_cut_point: bool,
    pub cut: u64,
    pub can_wait: bool,
}

impl<M: StateMachine> AnyStateMachine for RwLock<M> {
    fn apply(&self, index: u64, command: &Bytes) -> postcard::Result<Applied> {
        let command = payload::sharing_all(command, || FormatVersion::decode(command))?;
        let mut state = self.write();
        let answer = Answer { value: Some(Box::new(state.apply(index, &command))) };
        // This node has gone back to its old program just as the others went on.
        if state.format() > FormatVersion::NEWEST {
            return Err(postcard::Error::DeserializeBadEncoding);
        }
        Ok(Applied {
            answer,
            is_cut_point: state.cut_point() == index,
            cut: state.cut(),
            can_wait: M::can_wait(&command),
        })
    }

    fn history(&self) -> Option<u64> {
        self.read().history()
    }

    fn committed_before(&self, command: &[u8]) -> u64 {
        FormatVersion::decode(command).map_or(0, |command| M::committed_before(&command))
    }

    fn enter(&self, position: Position) {
        self.write().enter(position);
    }

    fn timelines(&self) -> Option<Arc<Lineage>> {
        self.read().timelines()
    }

    fn format(&self) -> FormatVersion {
        self.read().format()
    }

    fn save(&self) -> Bytes {
        let state = self.read();
        state.format().encode(&*state).into()
    }

    fn save_to(&self, out: &mut dyn Write) -> io::Result<()> {
        let state = self.read();
        let spill = Spill { out, buffer: state.format().tag(), outcome: Ok(()) };
        state.format().applying_to(|| postcard::serialize_with_flavor(&*state, spill)).expect("it is plain data")
    }

    fn load(&self, first: &[u8], saved: Pieces) -> io::Result<()> {
        let undecodable = |error| io::Error::other(format!("the saved state does not decode: {error}"));
        let mut state = self.write();
        *state = FormatVersion::decode(first).map_err(undecodable)?;
        let mut saved = Unspill::of(saved);
        let (format, mut input) = (saved.untag(), postcard::Deserializer::from_flavor(saved));
        let decoded = format.and_then(|format| format.applying_to(|| M::deserialize(&mut input)));
        input.finalize().map_err(undecodable)??;
        *state = decoded.map_err(undecodable)?;
        Ok(())
    }
}

/// Reads what is to be decoded a piece at a time. Postcard's own reader would not say why a disk has failed either.
struct Unspill<'a> {
    pieces: Pieces<'a>,
    unread: Bytes,
    /// The last string or bytes that were asked for.
    taken: Vec<u8>,
    outcome: io::Result<()>,
}

impl<'a> Unspill<'a> {
    fn of(pieces: Pieces<'a>) -> Self {
        Self { pieces, unread: Bytes::new(), taken: Vec::new(), outcome: Ok(()) }
    }

    /// Reads the tag that the first piece begins with, or the first few.
    fn untag(&mut self) -> postcard::Result<FormatVersion> {
        let mut start = Vec::new();
        while start.len() < FormatVersion::TAG_BYTES && self.fill().is_ok() {
            start.extend(std::mem::take(&mut self.unread));
        }
        let (format, rest) = FormatVersion::untag(&start)?;
        self.unread = Bytes::copy_from_slice(rest);
        Ok(format)
    }

    /// Makes sure that something is unread.
    fn fill(&mut self) -> postcard::Result<()> {
        while self.unread.is_empty() {
            self.unread = Bytes::new();
            let piece = self.pieces.next().and_then(|piece| piece.map_err(|error| self.outcome = Err(error)).ok());
            self.unread = piece.ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        }
        Ok(())
    }
}

impl<'de> de_flavors::Flavor<'de> for Unspill<'de> {
    type Remainder = io::Result<()>;
    type Source = ();

    fn pop(&mut self) -> postcard::Result<u8> {
        self.fill().map(|()| self.unread.get_u8())
    }

    fn try_take_n(&mut self, _: usize) -> postcard::Result<&'de [u8]> {
        Err(postcard::Error::WontImplement)
    }

    fn try_take_n_temp<'a>(&'a mut self, len_bytes: usize) -> postcard::Result<&'a [u8]>
    where
        'de: 'a,
    {
        self.taken.clear();
        while let missing_bytes @ 1.. = len_bytes - self.taken.len() {
            self.fill()?;
            self.taken.extend_from_slice(&self.unread.split_to(missing_bytes.min(self.unread.len())));
        }
        Ok(&self.taken)
    }

    fn finalize(self) -> postcard::Result<io::Result<()>> {
        Ok(self.outcome.and_then(|()| self.pieces.filter_map(Result::err).next().map_or(Ok(()), Err)))
    }
}

/// Writes what is encoded through a buffer. Postcard's own writer would not say why a disk has failed.
struct Spill<'a> {
    out: &'a mut dyn Write,
    buffer: Vec<u8>,
    /// Nothing is written after an error.
    outcome: io::Result<()>,
}

impl Spill<'_> {
    fn write_buffer(&mut self) {
        if self.outcome.is_ok() {
            self.outcome = self.out.write_all(&self.buffer);
        }
        self.buffer.clear();
    }
}

impl Flavor for Spill<'_> {
    type Output = io::Result<()>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        for part in bytes.chunks(BUFFER_BYTES) {
            if self.buffer.len() >= BUFFER_BYTES {
                self.write_buffer();
            }
            self.buffer.extend_from_slice(part);
        }
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Self::Output> {
        self.write_buffer();
        Ok(self.outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, serde::Deserialize)]
    struct Large(Vec<u64>, Bytes);

    impl StateMachine for Large {
        type Command = ();
        type Answer = ();

        fn apply(&mut self, _: u64, (): &()) {}

        fn cut_point(&self) -> u64 {
            0
        }

        fn cut(&self) -> u64 {
            0
        }
    }

    #[test]
    fn a_state_is_loaded_from_pieces_of_any_size_and_never_from_doubtful_ones() {
        let large = || RwLock::new(Large((0..20_000).collect(), (0..100_000).map(|at| at as u8).collect()));
        let (saved, first) = (large().save(), RwLock::new(Large(vec![1], Bytes::new())).save());
        let pieces = |len_bytes| saved.chunks(len_bytes).map(|piece| Ok(saved.slice_ref(piece)));
        for len_bytes in [1, 7, 4096, saved.len()] {
            let state = RwLock::new(Large(vec![2], Bytes::new()));
            state.load(&first, &mut pieces(len_bytes)).unwrap();
            assert!(state.save() == saved);
        }
        for sound_count in [0, 3, saved.len().div_ceil(4096)] {
            let (state, failure) = (large(), Err(io::ErrorKind::InvalidData.into()));
            let error = state.load(&first, &mut pieces(4096).take(sound_count).chain([failure])).unwrap_err();
            assert!(error.kind() == io::ErrorKind::InvalidData && state.save() == first);
        }
        assert!(large().load(&first, &mut pieces(4096).take(3)).is_err());
    }

    struct Writes(Vec<Vec<u8>>);

    impl Write for Writes {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.push(bytes.to_vec());
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_large_state_is_saved_in_small_writes_and_a_failed_one_is_an_error() {
        let state = RwLock::new(Large((0..200_000).collect(), vec![7; 1 << 20].into()));
        let mut writes = Writes(Vec::new());
        state.save_to(&mut writes).unwrap();
        assert!(writes.0.concat() == state.save() && writes.0.iter().all(|write| write.len() <= 2 * BUFFER_BYTES));
        let mut full: &mut [u8] = &mut vec![0; 100_000];
        assert_eq!(state.save_to(&mut full).unwrap_err().kind(), io::ErrorKind::WriteZero);
    }
}
