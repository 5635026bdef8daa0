//! Keeping the checkpoints that the board asks of this node: making, fetching, checking and dropping them.

mod fetch;
mod files;

use std::sync::Arc;
use std::time::Duration;

use roundhouse_host::File;
use roundhouse_model::{Batch, CellId, MeasureId};
use roundhouse_protocol::{Board, Holding};
use roundhouse_store::checkpoint::Draft;
use tokio::time::{sleep, timeout};

use crate::handle::CopyHandle;
use crate::shared::Shared;
use fetch::{Search, fetch};
pub(crate) use files::{CheckpointFiles, Claim};

const KEEP_PAUSE: Duration = Duration::from_millis(250);
/// A node that holds all that it should looks again at the next board, or after this long, in case a file has gone bad.
const REST_PAUSE: Duration = Duration::from_secs(3);
const FAR_BEHIND_BATCHES: u64 = 8;
/// How often every checkpoint is read back, so that rot is found while the other copies are sound.
const SCRUB_PAUSE: Duration = Duration::from_secs(60);
/// All cells checkpoint together, and may share a machine's cores and disk. So they take turns to begin, at about this
/// much of the grid in a millisecond. Slower is not gentler: outboxes grow until the last has synced.
const SYNC_BYTES_PER_MS: u64 = 100_000;
const SYNC_SPREAD_MS_MAX: u64 = 6_000;

/// Checks what an earlier life of this node left on the disk.
pub(crate) async fn take_stock(shared: &Shared) {
    let checkpoint_files = shared.checkpoint_files.clone();
    if let Err(error) = shared.host.blocking(move || checkpoint_files.take_stock()).await {
        shared.ailments.note_disk_error("looking for checkpoints", &error);
    }
}

/// A checkpoint, from this disk or else from another, however long that takes.
pub(crate) async fn obtain(shared: &Arc<Shared>, which: Holding) -> Arc<dyn File> {
    loop {
        if let Ok(file) = shared.checkpoint_files.open(which) {
            return file;
        }
        recheck(shared, which).await;
        if shared.checkpoint_files.has(which) {
            sleep(KEEP_PAUSE / 10).await;
        } else if !fetch(shared, which, Search::Wide).await {
            sleep(KEEP_PAUSE).await;
        }
    }
}

/// Drops a checkpoint if it is damaged, so that it is fetched again.
pub(crate) async fn recheck(shared: &Shared, which: Holding) {
    let checkpoint_files = shared.checkpoint_files.clone();
    shared.host.blocking(move || checkpoint_files.recheck(which)).await;
}

/// Finishes and syncs a new checkpoint, when this node's turn comes.
pub(crate) async fn finish_in_turn(shared: Arc<Shared>, claim: Claim, draft: Draft) {
    let cell_count = shared.measures[claim.which.measure.index()].setup().grid.cell_count() as u64;
    let spread_ms = (draft.expected_bytes() * cell_count / SYNC_BYTES_PER_MS).min(SYNC_SPREAD_MS_MAX);
    // Multiples of the golden ratio fall more evenly than random turns do.
    let turn = shared.host.id().0.wrapping_mul(0x9e37_79b9);
    sleep(Duration::from_millis((spread_ms * u64::from(turn)) >> u32::BITS)).await;
    match shared.host.blocking(move || draft.finish()).await {
        Ok(file) => commit_gently(shared, claim, file).await,
        Err(error) => shared.ailments.note_disk_error("finishing a checkpoint", &error),
    }
}

/// Puts a file on the checkpoint_files. It goes to the device a piece at a time, so that no sync of the log queues behind all of it.
async fn commit_gently(shared: Arc<Shared>, claim: Claim, file: Arc<dyn File>) {
    let commit = async {
        loop {
            let file = file.clone();
            let Some(pause) = shared.host.blocking(move || file.write_back()).await? else { break };
            sleep(pause).await;
        }
        shared.host.blocking(move || claim.commit(&*file)).await
    };
    if let Err(error) = commit.await {
        shared.ailments.note_disk_error("syncing a checkpoint", &error);
    }
}

/// Reads back the checkpoints that outlast a pause. On a busy cluster none does, and each is soon written afresh anyway.
pub(crate) async fn scrub(shared: &Shared) {
    loop {
        let held = shared.checkpoint_files.held();
        sleep(SCRUB_PAUSE).await;
        for which in held {
            recheck(shared, which).await;
        }
    }
}

/// Fetches what this node should hold and does not, and drops what a newer stable checkpoint has replaced.
pub(crate) async fn keep(shared: &Arc<Shared>) {
    let mut boards = shared.board.clone();
    loop {
        sleep(KEEP_PAUSE).await;
        let Some(board) = boards.borrow_and_update().clone() else { continue };
        // Stable only moves forward, so this is safe on any board, however old.
        let is_replaced = |which: &Holding| stable(&board, which.measure).is_some_and(|stable| which.batch < stable);
        for which in shared.checkpoint_files.held().into_iter().filter(is_replaced) {
            let checkpoint_files = shared.checkpoint_files.clone();
            shared.host.blocking(move || checkpoint_files.discard(which)).await;
        }
        let duties = duties(shared, &board);
        for &which in &duties {
            let is_stable = stable(&board, which.measure) == Some(which.batch);
            let runner = shared.cell_handle(which.measure, which.cell).filter(|_| !is_stable);
            if shared.checkpoint_files.has(which)
                || runner.as_ref().is_some_and(|handle| will_make(shared, handle, which))
            {
                continue;
            }
            // Every keeper waits for each new checkpoint, so they must not ask the leader. Its runners will make it.
            let search = if is_stable { Search::Wide } else { Search::Near };
            // This copy lost the file, or had gone past before it was ordered. If no other has it, a replay must make it.
            if !fetch(shared, which, search).await
                && let Some(handle) = runner.filter(|handle| handle.reached() >= which.batch)
            {
                handle.ask_for_restart();
            }
        }
        if duties.iter().all(|&which| shared.checkpoint_files.is_held(which)) {
            let _ = timeout(REST_PAUSE, boards.changed()).await;
            // Either of those ends the cluster's rest: a file that is dropped shows in the pulse.
            shared.stirring().await;
        }
    }
}

/// Whether a copy is left to make a checkpoint itself.
///
/// One that is far behind its twin takes the twin's instead, and starts again from it once it is stable. On a busy
/// cluster a replay gains on the others only slowly, and would hold up the checkpoint all that time.
fn will_make(shared: &Shared, handle: &CopyHandle, which: Holding) -> bool {
    let has_twin = shared.with_board(which.measure, |board| board.copies(handle.sender).len() > 1);
    handle.reached() < which.batch && !(has_twin && handle.reached().0 + FAR_BEHIND_BATCHES <= which.batch.0)
}

fn stable(board: &Board, measure: MeasureId) -> Option<Batch> {
    board.measures.get(measure.index()).map(|part| part.stable.batch)
}

/// The stable and pending checkpoints of the cells that this node keeps or runs.
fn duties(shared: &Shared, board: &Board) -> Vec<Holding> {
    let mut duties = Vec::new();
    for (measure, part) in (0..).map(MeasureId).zip(&board.measures) {
        let cells = (0..).map(CellId).zip(part.keepers.iter().zip(&part.runners));
        let own =
            cells.filter(|(_, (keepers, runners))| keepers.iter().chain(*runners).any(|&n| n == shared.host.id()));
        for (cell, _) in own {
            let batches = [Some(part.stable.batch).filter(|&batch| batch > Batch(0)), part.pending];
            duties.extend(batches.into_iter().flatten().map(|batch| Holding { measure, cell, batch }));
        }
    }
    duties
}
