//! The threads that a run uses, and how it is interrupted.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Enough for 3M updates a second and 10,000 readers. The cluster under test needs the other cores.
const THREADS: usize = 4;

/// Runs `work` until it ends, or gives `None` on Ctrl-C, SIGTERM or a hang-up. Either way it is dropped, and cleans up.
pub fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
    let outcome = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let (mut terminate, mut hangup) = (signal(SignalKind::terminate())?, signal(SignalKind::hangup())?);
        tokio::select! {
            outcome = work => outcome.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            _ = hangup.recv() => Ok(None),
        }
    });
    // A thread may be in the middle of minutes of checking, which nobody wants any more.
    runtime.shutdown_background();
    outcome
}
