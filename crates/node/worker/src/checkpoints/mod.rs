//! The checkpoints on this node: making, fetching, checking and dropping them.
//!
//! A copy writes its own after the job that the log names ([`commit`]). The cell's other checkpoint replicas [`fetch`] that, as the
//! placement tells them to ([`checkpoint_replica`]). [`files`] knows which are synced, and the heartbeat tells the leader.

mod checkpoint_replica;
mod commit;
mod crowding;
mod fetch;
mod files;
mod kept_views;
mod leases;
mod save;
mod strays;
mod weigh;
pub(crate) mod window;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use roundhouse_environment::{File, Host};
use roundhouse_model::FormatVersion;
use roundhouse_protocol::{Holding, Inventory, ListCheckpoints, ShowFormat};
use roundhouse_store::{inventory, quarantine};
use tokio::time::{Instant, sleep};

use crate::shared::Shared;
pub(crate) use checkpoint_replica::keep;
pub(crate) use commit::{commit_gently, finish_in_turn};
pub(crate) use fetch::{FetchTurns, LONG_FILE_BYTES};
pub(crate) use files::{CheckpointFiles, WriteLock};
pub(crate) use kept_views::KeptViews;
pub(crate) use strays::{Strays, report as report_strays};
pub(crate) use weigh::serve_weights;

/// The time between two tries for a checkpoint that could not be had.
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The time between two looks at every checkpoint's name and end.
const LOOK_PAUSE: Duration = Duration::from_secs(5);
/// A file is read back whole this long after it was first seen or last read, so that rot is found while the other copies are sound.
const SCRUB_PAUSE: Duration = Duration::from_secs(28);
/// The pause after each file is this many times as long as its reading, as jobs may need the same core.
const SCRUB_PAUSE_FACTOR: u32 = 8;

/// Tells a leader what is here. It asks after a forced recovery, before there is any placement.
///
/// Checking the files may take far longer than a call, so the first begins that, and the leader asks until it is done.
pub(crate) fn serve_lists(host: &Host) {
    let (asked, check) = (host.clone(), OnceLock::new());
    host.serve(move |_, ListCheckpoints(history)| {
        let (host, disk) = (asked.clone(), asked.disk().clone());
        let damaged = check.get_or_init(|| find_damaged(&host, history)).get().cloned();
        async move {
            let (found, format) = host.blocking(move || inventory::take_with_format(&*disk, history).ok()).await?;
            // The log may be from before an upgrade, and so may the leader's program. That must wait, and not take us for silent.
            let is_checking = damaged.is_none() || format > Some(host.format().max(FormatVersion::OLDEST));
            Some(Inventory { damaged: damaged.unwrap_or_default(), is_checking, ..found })
        }
    });
    let asked = host.clone();
    host.serve(move |_, ShowFormat(history)| {
        let (host, disk) = (asked.clone(), asked.disk().clone());
        async move {
            let format = host.blocking(move || inventory::take_with_format(&*disk, history).ok()?.1).await;
            format.into_iter().for_each(|format| host.learn_format(format));
        }
    });
}

/// Begins to check the checkpoints of `history`, and returns where the damaged ones will be listed.
fn find_damaged(host: &Host, history: u64) -> Arc<OnceLock<Vec<Holding>>> {
    let found = Arc::new(OnceLock::new());
    let (host, disk, place) = (host.clone(), host.disk().clone(), found.clone());
    let check = move || {
        let mut damaged = inventory::list(&*disk, history).unwrap_or_default();
        damaged.retain(|&which| inventory::open_sound(&*disk, history, which).is_err());
        place.get_or_init(|| damaged);
    };
    tokio::spawn(async move { host.blocking(check).await });
    found
}

/// Checks what an earlier life of this node left on the disk, once a placement has said whose checkpoints count.
pub(crate) async fn find_existing(shared: &Shared) {
    let first_placement =
        shared.placement.clone().wait_for(Option::is_some).await.ok().and_then(|placement| placement.clone());
    let Some(placement) = first_placement else { return std::future::pending().await };
    loop {
        let (checkpoint_files, disk, placement) =
            (shared.checkpoint_files.clone(), shared.host.disk().clone(), placement.clone());
        let recovery = shared.recovery;
        let find = move || {
            quarantine::sort_after_recovery(&*disk, &placement, recovery)?;
            checkpoint_files.find_existing(placement.history)
        };
        let Err(error) = shared.host.blocking(find).await else { break };
        shared.degradation.note_disk_error("looking for checkpoints", &error);
        sleep(4 * RETRY_PAUSE).await;
    }
    strays::survey(shared, placement.history).await;
    prove(shared).await;
}

/// Checks the files that do not count, and holds those that are sound and of this history.
async fn prove(shared: &Shared) {
    for which in shared.checkpoint_files.unproved() {
        // Locked first, or the file could be discarded between its check and its being held.
        let (Some(write_lock), checkpoint_files) =
            (shared.checkpoint_files.write_lock(which), shared.checkpoint_files.clone())
        else {
            continue;
        };
        let (placement, disk) = (shared.placement.borrow().clone(), shared.host.disk().clone());
        let check = move || {
            let file = inventory::open_part(&*disk, placement.as_ref().map_or(0, |it| it.history), which)?;
            let is_stray = strays::is_stray(placement.as_deref(), &*file, which)?;
            (!is_stray).then(|| checkpoint_files.verify(which)).transpose()
        };
        match shared.host.blocking(check).await {
            Ok(None) => {}
            Ok(Some(file)) => {
                if let Err(error) = shared.degradation.sync(&shared.host, move || write_lock.adopt(&*file)).await {
                    shared.degradation.note_disk_error("syncing a checkpoint", &error);
                }
            }
            Err(error) => tracing::error!(%error, ?which, "a checkpoint cannot be trusted, and will be fetched again"),
        }
    }
}

/// A stable checkpoint, from this disk or else from another, however long that takes.
pub(crate) async fn obtain(shared: &Arc<Shared>, which: Holding) -> Arc<dyn File> {
    loop {
        strays::until_in_step(shared).await;
        if let Some(file) = shared.checkpoint_files.borrow(which) {
            return file;
        }
        recheck(shared, which).await;
        if shared.checkpoint_files.has(which) || shared.fetch_turns.is_fetching_chain(which) {
            sleep(RETRY_PAUSE / 10).await;
        } else if !fetch::fetch_stable(shared, which).await {
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// Asks the others once for a checkpoint, and says whether it is now on this disk or on its way there.
pub(crate) async fn try_to_obtain(shared: &Arc<Shared>, which: Holding) -> bool {
    strays::until_in_step(shared).await;
    while shared.fetch_turns.is_fetching_chain(which) && !shared.checkpoint_files.has(which) {
        sleep(RETRY_PAUSE / 10).await;
    }
    shared.checkpoint_files.has(which) || fetch::fetch_stable(shared, which).await
}

/// Drops a checkpoint if it is damaged, so that it is fetched again.
pub(crate) async fn recheck(shared: &Shared, which: Holding) {
    let checkpoint_files = shared.checkpoint_files.clone();
    shared.host.blocking(move || checkpoint_files.recheck(which)).await;
}

/// Looks for lost checkpoints, and reads back the files that outlast half a minute.
pub(crate) async fn scrub(shared: &Shared) {
    let mut trusted_since = BTreeMap::new();
    loop {
        sleep(LOOK_PAUSE).await;
        let checkpoint_files = shared.checkpoint_files.clone();
        if let Err(error) = shared.host.blocking(move || checkpoint_files.check_ends()).await {
            shared.degradation.note_disk_error("putting back lost files", &error);
        }
        prove(shared).await;
        let in_use = shared.checkpoint_files.files_in_use();
        trusted_since.retain(|file, _| in_use.contains(file));
        for file in in_use {
            let (checkpoint_files, began) = (shared.checkpoint_files.clone(), Instant::now());
            if *trusted_since.entry(file).or_insert(began) + SCRUB_PAUSE <= began {
                trusted_since.insert(file, began);
                shared.host.blocking(move || checkpoint_files.scrub(file)).await;
                sleep((SCRUB_PAUSE_FACTOR * began.elapsed()).min(RETRY_PAUSE)).await;
            }
        }
    }
}
