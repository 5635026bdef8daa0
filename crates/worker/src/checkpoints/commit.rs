//! Getting a new checkpoint onto the device, without holding up the log's syncs on a disk that nodes share.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_host::File;
use roundhouse_store::checkpoint::Draft;
use tokio::time::sleep;

use super::Claim;
use super::keeper::{has_positions, note_positions};
use crate::shared::Shared;

/// All cells checkpoint together, and may share a machine's cores and disk. So they take turns to begin, at about this
/// much of the grid in a millisecond. Slower is not gentler: outboxes grow until the last has synced.
const SYNC_BYTES_PER_MS: u64 = 100_000;
const SYNC_SPREAD_MS_MAX: u64 = 6_000;

/// Finishes and syncs a checkpoint that a copy has just begun, when this node's turn comes.
pub(crate) async fn finish_in_turn(shared: Arc<Shared>, claim: Claim, draft: Draft) {
    let cell_count = shared.with_board(claim.which.measure, |board| board.runners.len() as u64);
    let spread_ms = (draft.expected_bytes() * cell_count / SYNC_BYTES_PER_MS).min(SYNC_SPREAD_MS_MAX);
    // Multiples of the golden ratio fall more evenly than random turns do.
    let turn = shared.host.id().0.wrapping_mul(0x9e37_79b9);
    sleep(Duration::from_millis((spread_ms * u64::from(turn)) >> u32::BITS)).await;
    let finished = shared.host.blocking(move || draft.finish()).await;
    // A recovery may adopt the file as soon as it has its name. But a fault in the note must not keep the log from being cut.
    if has_positions(&shared, claim.which) {
        let _or_the_keepers_will = note_positions(&shared, claim.which).await;
    }
    match finished {
        Ok(file) => commit_gently(shared, claim, file).await,
        Err(error) => shared.ailments.note_disk_error("finishing a checkpoint", &error),
    }
}

/// Commits a file that nobody is waiting for. It goes to the device a piece at a time, so that no sync of the log queues
/// behind all of it.
pub(crate) async fn commit_gently(shared: Arc<Shared>, claim: Claim, file: Arc<dyn File>) {
    let commit = async {
        loop {
            let file = file.clone();
            let Some(pause) = shared.ailments.sync(&shared.host, move || file.write_back()).await? else { break };
            sleep(pause).await;
        }
        shared.ailments.sync(&shared.host, move || claim.commit(&*file)).await
    };
    if let Err(error) = commit.await {
        shared.ailments.note_disk_error("syncing a checkpoint", &error);
    }
}
