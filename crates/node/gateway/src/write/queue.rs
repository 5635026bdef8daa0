//! The order in which requests get the memory to be packed and sent.
//!
//! Small ones, such as claims, have a part of their own, so they never wait behind a large one. The large ones of each graph
//! stand in a line, and the lines take turns. So a flood to one graph costs another a single request's wait.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::LayoutId;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// The small requests have one part in so many, and none of them takes more than one in so many of that.
const SMALL_PARTS: usize = 16;
const SMALL_COUNT_MIN: usize = 8;

pub(super) struct Queue {
    large: Semaphore,
    large_bytes: usize,
    small: Semaphore,
    small_bytes_max: usize,
    /// Held by the first of each line. Requests for no graph have a line too.
    lines: parking_lot::Mutex<BTreeMap<Option<LayoutId>, Arc<Mutex<()>>>>,
}

impl Queue {
    pub fn new(memory_bytes: usize) -> Self {
        let small_bytes = memory_bytes / SMALL_PARTS;
        let large_bytes = memory_bytes - small_bytes;
        let [large, small] = [large_bytes, small_bytes].map(Semaphore::new);
        Self { large, large_bytes, small, small_bytes_max: small_bytes / SMALL_COUNT_MIN, lines: Default::default() }
    }

    /// Waits for `bytes`, or for all that large requests have. It is safe to cancel.
    pub async fn take(&self, graph: Option<LayoutId>, bytes: usize) -> SemaphorePermit<'_> {
        let count = bytes.min(self.large_bytes) as u32;
        let taken = if let Ok(at_once) = self.large.try_acquire_many(count) {
            Ok(at_once)
        } else if bytes <= self.small_bytes_max {
            self.small.acquire_many(count).await
        } else {
            let line = self.line(graph);
            let _first = line.lock().await;
            self.large.acquire_many(count).await
        };
        taken.expect("neither is ever closed")
    }

    fn line(&self, graph: Option<LayoutId>) -> Arc<Mutex<()>> {
        let mut lines = self.lines.lock();
        lines.retain(|_, line| Arc::strong_count(line) > 1);
        lines.entry(graph).or_default().clone()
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
