//! Getting a new checkpoint onto the device, without holding up the log's syncs on a disk that nodes share.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::File;
use roundhouse_model::{FormatVersion, Position};
use roundhouse_protocol::{CheckpointPositions, Era, Holding, Provenance};
use roundhouse_store::checkpoint::Draft;
use tokio::time::{Instant, sleep};

use super::{RETRY_PAUSE, WriteLock, strays};
use crate::shared::Shared;

/// All cells checkpoint together, and may share a machine's cores and disk. So they take turns to begin, at about this
/// much of a machine's cells in a millisecond. Slower is not gentler: outboxes grow until the last has synced.
const SYNC_BYTES_PER_MS: u64 = 100_000;
const SYNC_SPREAD_MS_MAX: u64 = 6_000;
const POSITIONS_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the log nodes are asked for positions. Meanwhile the file cannot be fetched from a copy that has had an answer.
const POSITIONS_PATIENCE: Duration = Duration::from_secs(30);

/// Finishes and syncs a checkpoint that a copy has just begun, when this node's turn comes.
///
/// Unless its provenance is `known`, the log is asked. It is never made without, since a forced recovery may adopt it as soon as it has its name.
pub(crate) async fn finish_in_turn(
    shared: Arc<Shared>,
    write_lock: WriteLock,
    draft: Draft,
    known: Option<Provenance>,
    position: Option<Position>,
) {
    let cell_count = shared.with_placement(write_lock.which.measure, |placement| placement.replica_nodes.len() as u64);
    let sharing_count = cell_count.min(shared.neighbour_count as u64 - 1);
    // An increment does not wait, as the next would only be larger for it.
    let spread_ms = (draft.whole_bytes().unwrap_or(0) * sharing_count / SYNC_BYTES_PER_MS).min(SYNC_SPREAD_MS_MAX);
    // Multiples of the golden ratio fall more evenly than random turns do.
    let turn = shared.host.id().0.wrapping_mul(0x9e37_79b9);
    sleep(Duration::from_millis((spread_ms * u64::from(turn)) >> u32::BITS)).await;
    let provenance = if known.is_some() { known } else { ask_for_positions(&shared, write_lock.which).await };
    // As after a fault of the disk, the checkpoint replica fetches the file, or has a replay make it.
    let Some(mut provenance) = provenance else { return };
    // An upgrade may begin an era, and its first job can arrive before its placement.
    while shared.with_whole_placement(|it| it.format().max(FormatVersion::OLDEST)) < draft.format() {
        sleep(RETRY_PAUSE).await;
    }
    provenance.position = position;
    provenance.recovery = shared.with_whole_placement(|it| Era::recovery_before(&it.eras, write_lock.which.batch));
    match shared.host.blocking(move || draft.finish(&provenance)).await {
        Ok(file) => commit_gently(shared, write_lock, file).await,
        Err(error) => shared.degradation.note_disk_error("finishing a checkpoint", &error),
    }
}

/// Where the sources stood at a checkpoint. This needs no leader, and the log is never cut while no log node can say.
///
/// Nothing if none answers for long, or if they have forgotten it because enough other nodes have the file.
async fn ask_for_positions(shared: &Shared, which: Holding) -> Option<Provenance> {
    let (call, deadline) = (CheckpointPositions(which.measure, which.batch), Instant::now() + POSITIONS_PATIENCE);
    loop {
        let (mut nodes, leader) = (shared.log.log_nodes(), shared.log.leader());
        // It is the likeliest to be up.
        nodes.sort_by_key(|&node| Some(node) != leader);
        for node in nodes {
            if let Ok(Some(provenance)) = shared.host.call(node, &call, POSITIONS_TIMEOUT).await {
                return Some(provenance);
            }
        }
        if Instant::now() >= deadline || !shared.with_placement(which.measure, |part| part.stable.batch < which.batch) {
            return None;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Commits a file that nobody is waiting for. It goes to the device a piece at a time, so that no sync of the log queues
/// behind all of it.
pub(crate) async fn commit_gently(shared: Arc<Shared>, write_lock: WriteLock, file: Arc<dyn File>) {
    let commit = async {
        // It may build on one that the others made stable while this node was still syncing it.
        while shared.checkpoint_files.is_making_earlier(write_lock.which) {
            sleep(RETRY_PAUSE / 10).await;
        }
        loop {
            let file = file.clone();
            let Some(pause) = shared.degradation.sync(&shared.host, move || file.write_back()).await? else { break };
            sleep(pause).await;
        }
        strays::until_in_step(&shared).await;
        shared.degradation.sync(&shared.host, move || write_lock.commit(&file)).await
    };
    if let Err(error) = commit.await {
        shared.degradation.note_disk_error("syncing a checkpoint", &error);
    }
}
