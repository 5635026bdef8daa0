//! Ending a step whose cell has been stopped, from wherever it is.

use std::cell::RefCell;
use std::sync::Arc;

use crate::Scratch;

thread_local! {
    /// It knows whether the step that this thread runs is still wanted.
    static WATCHED: RefCell<Option<Arc<dyn Scratch>>> = const { RefCell::new(None) };
}

/// What a step that is no longer wanted unwinds with.
struct Unwanted;

/// Runs a cell's `step`, or returns `None` if that [ends early](end_if_unwanted). The cell must then be thrown away.
pub fn while_wanted<T>(scratch: Arc<dyn Scratch>, step: impl FnOnce() -> T) -> Option<T> {
    let outer = WATCHED.replace(Some(scratch));
    let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(step));
    WATCHED.set(outer);
    match outcome {
        Ok(outcome) => Some(outcome),
        Err(cause) if cause.is::<Unwanted>() => None,
        Err(panic) => std::panic::resume_unwind(panic),
    }
}

/// Does not return if the cell has been stopped. Every loop of a step that can take seconds calls this, or else
/// [`Scratch::ensure_wanted`]. It takes a few nanoseconds, and changes no result.
#[inline]
pub fn end_if_unwanted() {
    if WATCHED.with_borrow(|it| it.as_ref().is_some_and(|scratch| scratch.ensure_wanted().is_err())) {
        // This is no panic, so it passes the hook that reports those.
        std::panic::resume_unwind(Box::new(Unwanted));
    }
}
