//! Keeps many pieces of bulk work from lengthening a turn of the event loop.
//!
//! A claim takes over a dozen steps, and each waits for all the tasks that are ready. Twenty downloads would make each of
//! those waits twenty pages long.

use tokio::sync::Mutex;
use tokio::task::yield_now;

/// Lets tasks go on one at a time, in order, with a look at the network between them.
#[derive(Default)]
pub struct LoopTurns(Mutex<()>);

impl LoopTurns {
    /// Returns when it is the caller's turn. That lasts until it next waits for anything.
    pub async fn take(&self) {
        let _first = self.0.lock().await;
        yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test]
    async fn other_work_waits_for_one_piece_at_each_step_however_many_are_ready() {
        let shared = Arc::new((LoopTurns::default(), AtomicUsize::new(0)));
        for shared in vec![shared.clone(); 20] {
            tokio::spawn(async move {
                loop {
                    shared.0.take().await;
                    shared.1.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        for _ in 0..10 {
            yield_now().await;
        }
        assert!((1..=10).contains(&shared.1.load(Ordering::Relaxed)));
    }
}
