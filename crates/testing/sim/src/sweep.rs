//! Many seeds, on many threads.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use crate::{Broken, Report};

/// A seed whose run broke a promise, or in which a node panicked.
#[derive(Debug, thiserror::Error)]
#[error("seed {seed}: {why}\n  replay it with: cargo run -p roundhouse-sim -- --seed {seed} --verbose")]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// What went wrong.
    pub why: String,
}

/// Does `run` for each seed, on up to `thread_count` threads. Failures are printed as they come, and all outcomes
/// are returned in the order of the seeds.
pub fn sweep(
    seeds: impl Iterator<Item = u64> + Send,
    thread_count: usize,
    run: impl Fn(u64) -> Result<Report, Broken> + Sync,
) -> Vec<Result<Report, Failure>> {
    let (seeds, outcomes) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let next = || seeds.lock().expect("no one panics with it").next();
    let work = || {
        while let Some(seed) = next() {
            let outcome = match catch_unwind(AssertUnwindSafe(|| run(seed))) {
                Ok(outcome) => outcome.map_err(|broken| broken.to_string()),
                Err(panic) => Err(panic.downcast().map_or("it panicked".to_owned(), |message| *message)),
            };
            let outcome = outcome.map_err(|why| Failure { seed, why }).inspect_err(|failure| println!("{failure}"));
            outcomes.lock().expect("no one panics with it").push((seed, outcome));
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(work))));
    let mut outcomes = outcomes.into_inner().expect("no one panics with it");
    outcomes.sort_by_key(|&(seed, _)| seed);
    outcomes.into_iter().map(|(_, outcome)| outcome).collect()
}
