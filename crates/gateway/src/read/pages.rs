//! One table of a view, from some cells, a few pages at a time.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{StreamExt, stream};
use roundhouse_model::{Batch, CellId, MeasureId};
use roundhouse_protocol::{Holding, Scan};
use roundhouse_rounds::{Change, Key};
use tokio::time::timeout;

use super::{Cells, Patience};
use crate::error::Error;

/// The most pages that one stream fetches at once.
const WAVE_PAGES_MAX: usize = 16;
/// Streams that wait for a lost cell hold their permits, and must not make the queue behind them wait for ever.
const TURN_TIMEOUT: Duration = Duration::from_secs(10);

/// The pages that a stream has yet to fetch. Between two waves it holds nothing else, so a slow client costs little.
pub(crate) struct Pages {
    measure: MeasureId,
    table: u8,
    since: Batch,
    batch: Batch,
    /// Each cell that has more, with the id at which it goes on.
    cursors: VecDeque<(CellId, u64)>,
}

impl Pages {
    /// The net changes of `table` in `cells` from the published batch `since` to the published `batch`.
    pub fn new(measure: MeasureId, cells: impl Iterator<Item = CellId>, table: u8, since: Batch, batch: Batch) -> Self {
        let cursors = cells.filter(|_| since < batch).map(|cell| (cell, 0)).collect();
        Self { measure, table, since, batch, cursors }
    }

    pub fn is_finished(&self) -> bool {
        self.cursors.is_empty()
    }

    /// Fetches the next pages, from different cells at once, and hands each to `sink`.
    pub async fn fetch_wave(
        &mut self,
        cells: &Cells,
        patience: Patience,
        mut sink: impl FnMut(&[Change]),
    ) -> Result<(), Error> {
        let permits = &cells.pages[self.measure.index()];
        let Ok(Ok(mut memory)) = timeout(TURN_TIMEOUT, permits.acquire()).await else {
            return Err(Error::unavailable("this gateway has too many streams in hand"));
        };
        let more = (self.cursors.len().clamp(1, WAVE_PAGES_MAX) - 1).min(permits.available_permits());
        if let Ok(more) = permits.try_acquire_many(more as u32) {
            memory.merge(more);
        }
        let width = memory.num_permits().min(self.cursors.len());
        let scans: Vec<Scan> = (self.cursors.drain(..width))
            .map(|(cell, id)| Scan {
                view: Holding { measure: self.measure, cell, batch: self.batch },
                since: self.since,
                start: Key { table: self.table, id },
            })
            .collect();
        let fetch = |scan: Scan| async move { (scan.view.cell, cells.ask(scan.view, &scan, patience).await) };
        let mut wave = stream::iter(scans).map(fetch).buffer_unordered(WAVE_PAGES_MAX);
        while let Some((cell, page)) = wave.next().await {
            let page = page?;
            sink(&page.changes);
            self.cursors.extend(page.next.map(|next| (cell, next.id)));
        }
        Ok(())
    }
}
