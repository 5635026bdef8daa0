//! The closes of manual batches that clients are waiting for.
//!
//! The leader may hold one for seconds, and only the gateway sees its client go. A call cannot be withdrawn, so the leader asks back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use roundhouse_environment::Host;
use roundhouse_protocol::IsCloseAwaited;

pub(crate) struct AwaitedCloses {
    numbers: Arc<Mutex<BTreeSet<u64>>>,
    /// It begins at random, so that no close of an earlier start passes for one of these.
    next: AtomicU64,
}

/// One of them, for as long as this lives.
pub(crate) struct AwaitedClose<'a> {
    all: &'a AwaitedCloses,
    pub number: u64,
}

impl AwaitedCloses {
    pub fn serve(host: &Host) -> Self {
        let numbers = Arc::new(Mutex::new(BTreeSet::new()));
        let known = numbers.clone();
        host.serve(move |_, IsCloseAwaited(number)| std::future::ready(known.lock().contains(&number)));
        Self { numbers, next: host.incarnation().into() }
    }

    pub fn begin(&self) -> AwaitedClose<'_> {
        let number = self.next.fetch_add(1, Ordering::Relaxed);
        self.numbers.lock().insert(number);
        AwaitedClose { all: self, number }
    }
}

impl Drop for AwaitedClose<'_> {
    fn drop(&mut self) {
        self.all.numbers.lock().remove(&self.number);
    }
}
