//! Runs the independent cases of a slow test on idle cores.
//!
//! A run of tests takes at least as long as the slowest of them. Other crates' tests take this file by
//! its path, as they must not depend on the simulation.

use std::panic::resume_unwind;
use std::sync::{Condvar, LazyLock, Mutex};
use std::thread;

/// All tests of a program share the count, so that the memory of their cases is in proportion to the machine.
static SPARE_CORES: LazyLock<Mutex<isize>> = LazyLock::new(|| {
    let count = thread::available_parallelism().map_or(1, |count| count.get() as isize);
    // Nextest runs a process on each core, and they cannot share a count.
    Mutex::new(if std::env::var_os("NEXTEST").is_some() { count.min(8) } else { count } - 1)
});
static CHANGED: Condvar = Condvar::new();

/// A change to the count, which is undone when this is dropped.
struct Loan(isize);

impl Loan {
    fn take() -> Self {
        *CHANGED.wait_while(SPARE_CORES.lock().unwrap(), |spare| *spare <= 0).unwrap() -= 1;
        Self(-1)
    }

    fn give() -> Self {
        add_spare(1);
        Self(1)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        add_spare(-self.0);
    }
}

fn add_spare(count: isize) {
    *SPARE_CORES.lock().unwrap() += count;
    CHANGED.notify_all();
}

/// Does `run` for each case, and returns the results in order. It panics as the first case that fails did, just as a loop would.
///
/// Each case has a new thread, so it does not see what the caller has put in thread-locals, such as a planted bug.
pub fn side_by_side<T: Send, R: Send>(cases: impl IntoIterator<Item = T>, run: impl Fn(T) -> R + Sync) -> Vec<R> {
    // The caller only waits. As it lends its core, cases that have cases of their own cannot all wait for each other.
    let (_own_core, run) = (Loan::give(), &run);
    thread::scope(|scope| {
        let start = |case| {
            let core = Loan::take();
            scope.spawn(move || {
                let _core = core;
                run(case)
            })
        };
        let threads = Vec::from_iter(cases.into_iter().map(start));
        let outcomes = threads.into_iter().enumerate().map(|(number, thread)| {
            thread.join().inspect_err(|_| eprintln!("case {number} has failed, counting from 0"))
        });
        outcomes.map(|outcome| outcome.unwrap_or_else(|panic| resume_unwind(panic))).collect()
    })
}
