//! Known bugs that a test can switch on, to prove that the checkers notice them.

use std::cell::Cell;

/// A mistake that the judging of claims could make.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// The claims on a carrier are counted for each row by itself, so two cells can both grant its last place.
    DoubleGrant,
    /// A cell that is loaded from a checkpoint overlooks the claims of the first job that it replays.
    ClaimLostOnReplay,
}

thread_local! {
    static PLANTED: Cell<Option<Bug>> = const { Cell::new(None) };
}

/// Sets the bug of the cells that this thread runs.
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

pub(crate) fn is_planted(bug: Bug) -> bool {
    PLANTED.get() == Some(bug)
}
