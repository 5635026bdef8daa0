//! The order in which requests get the memory to be packed and sent.
//!
//! Small ones, such as claims, have a part of their own, so they never wait behind a large one. For the rest the graphs take turns.

use roundhouse_model::LayoutId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::lines::Lines;

/// The small requests have one part in so many, and none of them takes more than one in so many of that.
const SMALL_PARTS: usize = 16;
const SMALL_COUNT_MIN: usize = 8;

pub(super) struct Queue {
    large: Lines,
    large_bytes: usize,
    small: Semaphore,
    small_bytes_max: usize,
}

impl Queue {
    pub fn new(memory_bytes: usize) -> Self {
        let small_bytes = memory_bytes / SMALL_PARTS;
        let large_bytes = memory_bytes - small_bytes;
        let (large, small) = (Lines::new(large_bytes), Semaphore::new(small_bytes));
        Self { large, large_bytes, small, small_bytes_max: small_bytes / SMALL_COUNT_MIN }
    }

    /// Waits for `bytes`, or for all that large requests have. It is safe to cancel.
    pub async fn take(&self, graph: Option<LayoutId>, bytes: usize) -> SemaphorePermit<'_> {
        if bytes > self.small_bytes_max {
            return self.large.take(graph, bytes.min(self.large_bytes)).await;
        }
        match self.large.try_take(bytes) {
            Some(at_once) => at_once,
            None => self.small.acquire_many(bytes as u32).await.expect("it is never closed"),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_small_request_waits_for_no_large_one_and_a_large_one_for_few_of_another_graph() {
        let (queue, order) = (Queue::new(1 << 20), parking_lot::Mutex::new(Vec::new()));
        let all = queue.take(None, 1 << 20).await;
        let mut large = Box::pin(join_all([0, 0, 0, 0, 0, 0, 1].map(async |graph| {
            let _memory = queue.take(Some(LayoutId(graph)), 1 << 20).await;
            order.lock().push(graph);
            tokio::task::yield_now().await;
        })));
        assert!(large.as_mut().now_or_never().is_none());
        assert!(queue.take(Some(LayoutId(0)), 8 << 10).now_or_never().is_some());
        drop(all);
        large.await;
        assert_eq!(order.into_inner(), [0, 1, 0, 0, 0, 0, 0]);
    }
}
