//! A graph's way from the cells of one layout to those of the next: the old ones export, and the new ones import.
//!
//! An export's bytes follow from its name, like a message's. So a new cell may read each part from any node that has it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use roundhouse_model::{Batch, CellId, MeasureId};
use roundhouse_protocol::{ExportPart, FetchExport, Handover, Holding, MeasureBoard};
use roundhouse_store::export;
use tokio::time::{Instant, sleep};

use crate::cell::RunningCell;
use crate::checkpoints;
use crate::shared::Shared;

/// How many old cells are asked for their first parts at once. Each answer takes up to a quarter of a MiB.
const SOURCES_AT_ONCE: usize = 3;
const PART_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Returns once the board says that the job of `batch` was the last of `measure`.
pub(crate) async fn ordered(shared: &Shared, measure: MeasureId, batch: Batch) -> Handover {
    let mut boards = shared.board.clone();
    loop {
        let found = boards.borrow_and_update().as_ref().and_then(|board| {
            board.handover_from(measure).filter(|handover| board.measures[&handover.to].graph.since == batch)
        });
        match found {
            Some(handover) => return handover,
            None if boards.changed().await.is_err() => std::future::pending().await,
            None => {}
        }
    }
}

/// What the export of an old `cell` is called.
fn export_of(handover: Handover, cell: CellId) -> Holding {
    Holding { measure: handover.from, cell, batch: handover.saved_as.unwrap_or_default() }
}

impl RunningCell<'_> {
    /// Writes the export of a cell that has just finished its last job.
    pub(crate) async fn export(&self, handover: Handover) -> io::Result<()> {
        let (shared, which, began) = (self.shared, export_of(handover, self.id), Instant::now());
        let successor = shared.with_board(handover.to, |part| part.graph.measure(&shared.kinds));
        let Some(successor) = successor else { return Ok(()) };
        let write =
            |file| self.compute(move |state| export::write(file, which, &*state.cell, &state.history, &*successor));
        if handover.saved_as.is_none() {
            self.handle.export.send_replace(Some(write(shared.host.disk().scratch()?).await?));
        } else if let Some(claim) = shared.checkpoint_files.claim(which) {
            let file = write(claim.create()?).await?;
            checkpoints::commit_gently(shared.clone(), claim, file).await;
        }
        tracing::info!(measure = %handover.from, cell = %self.id, took = ?began.elapsed(), "exported");
        self.handle.reach(which.batch.max(self.handle.reached()));
        Ok(())
    }

    /// Fills a new cell with its share of every old cell's export, however long that takes.
    pub(crate) async fn import(&self) -> io::Result<()> {
        let (shared, began) = (self.shared, Instant::now());
        let Some(handover) = shared.with_whole_board(|board| board.handover_to(self.handle.measure)) else {
            // It has been dropped, or has a stable checkpoint by now. Either way this copy is about to be stopped.
            return std::future::pending().await;
        };
        let source_count = shared.with_board(handover.from, |part| part.keepers.len());
        let first_parts =
            stream::iter(roundhouse_rounds::import_order(self.id, source_count)).map(|source| async move {
                let call = FetchExport { export: export_of(handover, source), to: self.id, start: 0 };
                let mut turn = shared.host.id().index();
                (call, fetch(shared, call, &mut turn).await, turn)
            });
        let mut first_parts = first_parts.buffered(SOURCES_AT_ONCE);
        while let Some((call, part, mut turn)) = first_parts.next().await {
            let mut next = Some(part);
            while let Some(part) = next {
                let following = part.next.map(|start| fetch(shared, FetchExport { start, ..call }, &mut turn));
                let importing = self.compute(move |state| export::import(&part, &mut *state.cell, &mut state.history));
                let (fetched, imported) = futures::join!(futures::future::OptionFuture::from(following), importing);
                next = imported.map(|()| fetched)?;
            }
        }
        tracing::info!(measure = %handover.to, cell = %self.id, took = ?began.elapsed(), "imported");
        Ok(())
    }
}

/// One part, from the node whose `turn` it is or else from the next.
async fn fetch(shared: &Arc<Shared>, call: FetchExport, turn: &mut usize) -> ExportPart {
    // The old cell's runners have it until they are stopped, and then its keepers do.
    let holders = |part: &MeasureBoard| {
        let cell = call.export.cell.index();
        part.runners.get(cell).unwrap_or(&part.keepers[cell]).clone()
    };
    loop {
        let holders = shared.with_board(call.export.measure, holders);
        if let Some(&node) = holders.get(*turn % holders.len().max(1))
            && let Ok(Some(part)) = shared.call(node, &call, PART_TIMEOUT).await
        {
            shared.hold().await;
            return part;
        }
        *turn += 1;
        sleep(RETRY_PAUSE).await;
    }
}
