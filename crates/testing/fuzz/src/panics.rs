//! Noticing panics, those of tasks too, which their runtime would hide.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, set_hook, take_hook};
use std::sync::Once;

pub(crate) struct Panic {
    pub file: String,
    pub message: String,
}

thread_local! {
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
    static FIRST: RefCell<Option<Panic>> = const { RefCell::new(None) };
}

/// What `work` returns, and the first panic on this thread meanwhile. One on a thread that nobody watches is fatal.
pub(crate) fn watch<T>(work: impl FnOnce() -> T) -> (Option<T>, Option<Panic>) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = take_hook();
        set_hook(Box::new(move |panic| {
            if !IS_WATCHED.get() {
                usual(panic);
                std::process::abort();
            }
            let file = panic.location().map_or("", |location| location.file()).to_owned();
            FIRST.with_borrow_mut(|first| _ = first.get_or_insert(Panic { file, message: panic.to_string() }));
        }));
    });
    IS_WATCHED.set(true);
    let outcome = catch_unwind(AssertUnwindSafe(work)).ok();
    IS_WATCHED.set(false);
    (outcome, FIRST.take())
}
