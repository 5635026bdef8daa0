//! What the log replicates.

use serde::Serialize;
use serde::de::DeserializeOwned;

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
}
