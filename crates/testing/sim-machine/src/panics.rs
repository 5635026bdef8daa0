//! Passes on the panics of a node's tasks, which tokio would keep to itself.

use std::cell::Cell;
use std::panic;
use std::sync::Once;

thread_local! {
    static FIRST: Cell<Option<String>> = const { Cell::new(None) };
}

/// Runs `work`, and panics afterwards if anything inside it did, even if that was caught.
pub(crate) fn insist_on_none(work: impl FnOnce()) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            FIRST.set(FIRST.take().or_else(|| Some(panic.to_string())));
            print(panic);
        }));
    });
    FIRST.take();
    work();
    if let Some(message) = FIRST.take() {
        panic::resume_unwind(Box::new(format!("a task {message}")));
    }
}
