//! The threads that a run uses, and how it is interrupted.

use anyhow::Result;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// Enough for 3M updates a second and 10,000 readers. The cluster under test needs the other cores.
const THREADS: usize = 4;

/// For the followers of changes, who all parse each result at the same moment.
const FOLLOWER_THREADS: usize = 2;

/// Threads for clients that compute in bursts. On the run's own threads they would delay the other clients' requests,
/// and that time would be put down to the cluster.
pub struct FollowerThreads(Option<Runtime>);

impl FollowerThreads {
    pub fn start() -> Result<Self> {
        Ok(Self(Some(Builder::new_multi_thread().worker_threads(FOLLOWER_THREADS).enable_all().build()?)))
    }

    /// Starts `client`, which ends at the latest when these threads are dropped.
    pub fn run<F>(&self, client: F) -> impl Future<Output = Result<()>> + use<F>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let task = self.0.as_ref().expect("it runs until it is dropped").spawn(client);
        async { task.await? }
    }
}

impl Drop for FollowerThreads {
    /// A runtime may not be waited for from inside another.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Runs `work` until it ends, or gives `None` on Ctrl-C, SIGTERM or a hang-up. Either way it is dropped, and cleans up.
pub fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?;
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
