//! Bugs that can be switched on, to show that the checkers notice them. They need the feature `planted-bugs`.

use std::cell::Cell;

use openraft::storage::IOFlushed;

use crate::recovery::rule::{Floor, Report};
use crate::types::Types;

/// A known way to lose saved data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A node acknowledges entries without waiting for its disk.
    AcknowledgeBeforeSync,
    /// A node believes its disk, however empty, and votes at once.
    VoteFromEmptyDisk,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
}

/// Switches one bug on, or none, for all nodes whose tasks run on this thread.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

pub(crate) fn acknowledge_early(flushed: IOFlushed<Types>) -> IOFlushed<Types> {
    if PLANTED.get() != Some(Bug::AcknowledgeBeforeSync) {
        return flushed;
    }
    flushed.io_completed(Ok(()));
    IOFlushed::noop()
}

pub(crate) fn trust_the_disk(own: &Report) -> Option<Floor> {
    (PLANTED.get() == Some(Bug::VoteFromEmptyDisk)).then_some(own.holds)
}
