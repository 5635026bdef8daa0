//! What is queued for the [writer](super::writer).

use super::record::Record;
use crate::types::Term;

/// Told once a change is on the disk. It is dropped if the change fails.
pub(crate) type Done = Box<dyn FnOnce() + Send>;

/// One change. Changes reach the disk in the order in which they were queued.
pub(super) enum Change {
    /// Consecutive entries, in place of any at their indexes or later.
    Append(Vec<Record>),
    /// A newer term.
    Promise(Term),
    /// The entries before this index are no longer needed.
    Purge(u64),
    /// Nothing, for one who waits for the changes before it.
    Wait,
}
