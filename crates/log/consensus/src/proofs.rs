//! Proofs that this node still leads, each an exchange with a majority. Callers that wait together share one.

use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::Mutex;

/// Gives each caller the outcome of a proof that began after its call.
pub(crate) struct Proofs<T> {
    begun_count: AtomicU64,
    /// The number and the outcome of the last one that has ended. Whoever holds this may run the next.
    last: Mutex<Option<(u64, T)>>,
}

impl<T: Copy> Proofs<T> {
    pub fn new() -> Self {
        Self { begun_count: AtomicU64::new(0), last: Mutex::new(None) }
    }

    /// Runs `proof`, unless another caller's begins first. Its future is large, so only the caller who runs it has one.
    pub async fn join<F: Future<Output = T>>(&self, proof: impl FnOnce() -> F) -> T {
        let needed = self.begun_count.load(Ordering::Relaxed) + 1;
        let mut last = self.last.lock().await;
        if let Some((_, outcome)) = last.filter(|&(number, _)| number >= needed) {
            return outcome;
        }
        let number = self.begun_count.fetch_add(1, Ordering::Relaxed) + 1;
        last.insert((number, Box::pin(proof()).await)).1
    }
}
