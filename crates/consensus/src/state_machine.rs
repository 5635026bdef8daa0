//! What the log replicates.

use bytes::Bytes;
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::{Answer, encode};

/// A value that every log node computes from the same commands in the same order.
///
/// Its readers may still need entries that it has already applied, so it says itself where the log may be cut. The log
/// saves the state at every *cut point*, and when one of those becomes the *cut*, that saved state replaces the entries
/// through it. A node that restarts, or that is sent the saved state, applies everything after the cut again.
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
}

/// A [`StateMachine`] with its types hidden, so that the rest of this crate need not be generic.
pub(crate) trait AnyStateMachine: Send + Sync {
    fn apply(&self, index: u64, command: &[u8]) -> postcard::Result<Applied>;
    fn history(&self) -> Option<u64>;
    fn save(&self) -> Bytes;
    fn load(&self, saved: &[u8]) -> postcard::Result<()>;
}

/// What came of one command.
pub(crate) struct Applied {
    pub answer: Answer,
    pub is_cut_point: bool,
    pub cut: u64,
}

impl<M: StateMachine> AnyStateMachine for RwLock<M> {
    fn apply(&self, index: u64, command: &[u8]) -> postcard::Result<Applied> {
        let command = postcard::from_bytes(command)?;
        let mut state = self.write();
        let answer = Answer { value: Some(Box::new(state.apply(index, &command))) };
        Ok(Applied { answer, is_cut_point: state.cut_point() == index, cut: state.cut() })
    }

    fn history(&self) -> Option<u64> {
        self.read().history()
    }

    fn save(&self) -> Bytes {
        encode(&*self.read())
    }

    fn load(&self, saved: &[u8]) -> postcard::Result<()> {
        postcard::from_bytes(saved).map(|state| *self.write() = state)
    }
}
