//! The memory for pages that have been asked for, and the turns at it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{Batch, NodeId};
use roundhouse_protocol::{Lookup, PackedChanges, Scan, ScanPage};
use tokio::sync::SemaphorePermit;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use super::{Cells, Patience};
use crate::error::Error;
use crate::lines::Lines;

/// What a call takes beside its page.
const CALL_BYTES: usize = 2 << 10;
/// Calls that wait for a lost cell hold their turns, and must not make the queue behind them wait for ever.
const TURN_TIMEOUT: Duration = Duration::from_secs(10);
/// A page is too large to ask two copies for as soon as a lookup would be.
const HEDGE_AFTER_MIN: Duration = Duration::from_millis(20);

/// Fetches one measure's pages. Each measure has its own, so that a lost cell of one does not hold up another's.
pub(crate) struct Pager {
    cells: Arc<Cells>,
    memory: Lines,
    memory_bytes: usize,
    /// About how long the copy that answered has lately taken.
    usual_time: Mutex<Duration>,
}

/// The right to fetch one page.
pub(super) struct Turn<'a> {
    pager: &'a Pager,
    pub scan: Scan,
    _memory: SemaphorePermit<'a>,
}

impl Pager {
    pub fn new(cells: Arc<Cells>, memory_bytes: usize) -> Self {
        Self { cells, memory: Lines::new(memory_bytes), memory_bytes, usual_time: Mutex::default() }
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// How many changes from `since` each of `cell_count` cells can be asked for at the same time.
    pub fn changes_for_each(&self, cell_count: usize, since: Batch) -> usize {
        (self.memory_bytes / cell_count.max(1)).saturating_sub(CALL_BYTES) / PackedChanges::allowance_bytes(since)
    }

    /// One page, which the caller must be rid of before it waits for anything.
    pub async fn fetch(&self, scan: Scan, patience: Patience) -> Result<ScanPage, Error> {
        let turn = timeout(TURN_TIMEOUT, self.turn(scan)).await;
        Ok(turn.map_err(crowded)?.fetch(None, patience).await?.0)
    }

    /// The same for a lookup that may have more than a few entries.
    pub async fn look_up(&self, lookup: &Lookup, patience: Patience) -> Result<Vec<ScanPage>, Error> {
        let entries_max = usize::from(lookup.entries_max) * lookup.starts.len();
        // The entries, and the text that is made of them.
        let bytes = (CALL_BYTES + 2 * entries_max * PackedChanges::allowance_bytes(Batch(1))).min(self.memory_bytes);
        let _memory =
            timeout(TURN_TIMEOUT, self.memory.take(Some(lookup.view.measure), bytes)).await.map_err(crowded)?;
        self.cells.look_up(lookup, patience).await
    }

    /// Waits until there is memory for the largest answer to `scan`.
    pub(super) async fn turn(&self, scan: Scan) -> Turn<'_> {
        let bytes = (CALL_BYTES + usize::from(scan.changes_max) * PackedChanges::allowance_bytes(scan.since))
            .min(self.memory_bytes);
        Turn { pager: self, _memory: self.memory.take(Some(scan.view.measure), bytes).await, scan }
    }
}

impl Turn<'_> {
    /// The page and the node that gave it. That of the stream's `last` page from this cell may be the only one to have it.
    pub async fn fetch(&self, last: Option<NodeId>, patience: Patience) -> Result<(ScanPage, NodeId), Error> {
        let Pager { cells, usual_time, .. } = self.pager;
        let hedge_after = HEDGE_AFTER_MIN + 2 * *usual_time.lock();
        let (page, time, node) = cells.ask(self.scan.view, last, &self.scan, hedge_after, patience).await?;
        let mut usual_time = usual_time.lock();
        *usual_time = (7 * *usual_time + time) / 8;
        Ok((page, node))
    }
}

fn crowded(_: Elapsed) -> Error {
    Error::unavailable("this gateway has too many pages in hand")
}
