//! The checkpoints on this node: making, fetching, checking and dropping them.
//!
//! A copy writes its own after the job that the log names ([`commit`]). The cell's other keepers [`fetch`] that, as the
//! board tells them to ([`keeper`]). [`files`] knows which are synced, and the pulse tells the leader.

mod commit;
mod fetch;
mod files;
mod keeper;

use std::sync::Arc;
use std::time::Duration;

use roundhouse_host::File;
use roundhouse_protocol::Holding;
use tokio::time::sleep;

use crate::shared::Shared;
pub(crate) use commit::finish_in_turn;
pub(crate) use files::{CheckpointFiles, Claim};
pub(crate) use keeper::keep;

/// The time between two tries for a checkpoint that could not be had.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// How often every checkpoint is read back, so that rot is found while the other copies are sound.
const SCRUB_PAUSE: Duration = Duration::from_secs(60);

/// Checks what an earlier life of this node left on the disk.
pub(crate) async fn take_stock(shared: &Shared) {
    let checkpoint_files = shared.checkpoint_files.clone();
    if let Err(error) = shared.host.blocking(move || checkpoint_files.take_stock()).await {
        shared.ailments.note_disk_error("looking for checkpoints", &error);
    }
}

/// A stable checkpoint, from this disk or else from another, however long that takes.
pub(crate) async fn obtain(shared: &Arc<Shared>, which: Holding) -> Arc<dyn File> {
    loop {
        if let Ok(file) = shared.checkpoint_files.open(which) {
            return file;
        }
        recheck(shared, which).await;
        if shared.checkpoint_files.has(which) {
            sleep(RETRY_PAUSE / 10).await;
        } else if !fetch::fetch_stable(shared, which).await {
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Drops a checkpoint if it is damaged, so that it is fetched again.
pub(crate) async fn recheck(shared: &Shared, which: Holding) {
    let checkpoint_files = shared.checkpoint_files.clone();
    shared.host.blocking(move || checkpoint_files.recheck(which)).await;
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
