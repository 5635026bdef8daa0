//! Panics that must not end the process.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, and returns the message of its panic if it has one. What it was working on must not be used after that.
///
/// This is for work that every replay would do again, so that ending the node would mend nothing.
pub fn contain_panic<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.map_err(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        message.unwrap_or("a panic without a message").to_owned()
    })
}

/// Whether this thread is inside [`contain_panic`]. If not, a panic hook should end the process.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}
