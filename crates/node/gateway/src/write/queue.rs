//! The order in which requests get the memory to be packed and sent.
//!
//! Small ones, such as lists of claims, have a part of their own, so they never wait behind a large one. In both parts the graphs take turns.

use roundhouse_model::LayoutId;
use tokio::sync::SemaphorePermit;

use crate::lines::Lines;

/// The small requests have one part in so many.
const SMALL_PARTS: usize = 16;
/// That part holds at least so many writes.
const SMALL_WRITES_MIN: usize = 3;

pub(super) struct Queue {
    large: Lines,
    large_bytes: usize,
    small: Lines,
    small_bytes: usize,
}

impl Queue {
    pub fn new(memory_bytes: usize) -> Self {
        let small_bytes = memory_bytes / SMALL_PARTS;
        let large_bytes = memory_bytes - small_bytes;
        Self { large: Lines::new(large_bytes), large_bytes, small: Lines::new(small_bytes), small_bytes }
    }

    /// Waits for `bytes`, or for all that large requests have. It is safe to cancel.
    ///
    /// Claims come without a `graph`. Unlike them, a write may keep its memory for seconds, so it gets less of the small part.
    pub async fn take(&self, graph: Option<LayoutId>, bytes: usize) -> SemaphorePermit<'_> {
        let large = self.large.take(graph, bytes.min(self.large_bytes));
        if bytes > self.small_bytes / if graph.is_some() { SMALL_WRITES_MIN } else { 1 } {
            return large.await;
        }
        tokio::select! {
            biased;
            memory = large => memory,
            memory = self.small.take(graph, bytes) => memory,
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
        assert!(queue.take(Some(LayoutId(0)), 16 << 10).now_or_never().is_some());
        assert!(queue.take(None, 60 << 10).now_or_never().is_some());
        drop(all);
        large.await;
        assert_eq!(order.into_inner(), [0, 1, 0, 0, 0, 0, 0]);
    }
}
