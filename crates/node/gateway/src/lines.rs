//! Has the graphs take turns at something that is handed out in order.
//!
//! Each graph's requests stand in a line, and only the first of each line waits for the thing itself. So a flood to one graph
//! costs another a single request's wait. A graph has a line for each [size](size_class), so the same goes for its smaller requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::LayoutId;
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};

/// Sizes have a class for each doubling between these. The bodies of one bulk load must share a class, as they must stay in order.
const CLASSED_BYTES: [usize; 2] = [256, 64 << 10];

pub(crate) fn size_class(bytes: usize) -> u8 {
    bytes.clamp(CLASSED_BYTES[0], CLASSED_BYTES[1]).ilog2() as u8
}

/// A graph, unless the requests are of none, and a class of size.
type Line = (Option<LayoutId>, u8);

/// Bytes of memory, with their lines.
pub(crate) struct Lines {
    memory: Semaphore,
    /// Each is held by its first.
    lines: parking_lot::Mutex<BTreeMap<Line, Arc<Mutex<()>>>>,
}

impl Lines {
    pub fn new(memory_bytes: usize) -> Self {
        Self { memory: Semaphore::new(memory_bytes), lines: Default::default() }
    }

    /// `bytes`, if they are free and nobody is waiting.
    pub fn try_take(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        self.memory.try_acquire_many(bytes as u32).ok()
    }

    /// Waits for `bytes`, which must not be more than there are. It is safe to cancel.
    pub async fn take(&self, graph: Option<LayoutId>, bytes: usize) -> SemaphorePermit<'_> {
        if let Some(at_once) = self.try_take(bytes) {
            return at_once;
        }
        let line = self.line((graph, size_class(bytes)));
        let _first = line.lock().await;
        self.memory.acquire_many(bytes as u32).await.expect("it is never closed")
    }

    fn line(&self, line: Line) -> Arc<Mutex<()>> {
        let mut lines = self.lines.lock();
        lines.retain(|_, line| Arc::strong_count(line) > 1);
        lines.entry(line).or_default().clone()
    }
}
