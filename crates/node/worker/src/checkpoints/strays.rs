//! Checkpoints of another history than the cluster's.
//!
//! Each file says which entry it comes from, and each placement which entries it follows from. A file that the placement lacks is
//! a *stray*. It is never held, so no cell loads it and no node fetches it. It is removed or replaced only once it has a copy in
//! the quarantine, as all have that are from before the last forced recovery. Any later one shows that the cluster runs on old
//! copies. The node then leaves its disk as it is, and has the leader stop the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::quarantine::Reason;
use roundhouse_environment::{Crew, File, is_damage};
use roundhouse_model::{LayoutId, Lineage, Order, Position, Timeline};
use roundhouse_protocol::{Birth, Holding, Placement, Served, ShowPosition, Shown};
use roundhouse_store::{inventory, layouts, quarantine};
use tokio::time::sleep;

use super::RETRY_PAUSE;
use crate::shared::Shared;

const ASK_TIMEOUT: Duration = Duration::from_secs(3);

/// A file, and whether it is held. One that is may have taken the place of a stray.
type Key = (Holding, bool);

#[derive(Default)]
pub(crate) struct Strays {
    births: Mutex<BTreeMap<Key, Option<Birth>>>,
    /// What the leader has said of positions. The files of a second log have been copied by then.
    shown: Mutex<BTreeMap<Position, Shown>>,
    /// The timelines that the disk has a note of, and the last move by way of the disks that had begun by then.
    noted: Mutex<(Arc<Lineage>, Option<LayoutId>)>,
}

/// Reads where the files come from that are new on the disk.
pub(super) async fn survey(shared: &Shared, history: u64) {
    let (files, births) = (&shared.checkpoint_files, &shared.strays.births);
    let held = files.held().into_iter().map(|which| (which, true));
    let keys = BTreeSet::from_iter(held.chain(files.unproved().into_iter().map(|which| (which, false))));
    births.lock().retain(|key, _| keys.contains(key));
    let new = Vec::from_iter(keys.into_iter().filter(|key| !births.lock().contains_key(key)));
    if !new.is_empty() {
        let disk = shared.host.disk().clone();
        let read = move |key: Key| match inventory::origin_on(&*disk, history, key.0) {
            Err(error) if !is_damage(&error) => None,
            read => Some((key, read.unwrap_or_default())),
        };
        let found = shared.host.blocking(move || Vec::from_iter(new.into_iter().filter_map(read))).await;
        births.lock().extend(found);
    }
}

/// The strays that have no copy in the quarantine, and how each stands to `placement`.
fn unsettled(shared: &Shared, placement: &Placement) -> Vec<(Key, Position, Order)> {
    let (births, shown) = (shared.strays.births.lock(), shared.strays.shown.lock());
    let recent =
        births.iter().filter_map(|(&key, birth)| Some((key, birth.filter(|it| it.recovery >= shared.recovery)?)));
    let placed = recent.map(|(key, Birth { position, .. })| (key, position, placement.order(key.0, position)));
    placed.filter(|(_, at, order)| order.is_lacking() && shown.get(at) != Some(&Shown::OfSecondLog)).collect()
}

/// Whether the cluster has gone another way than some file here, or an earlier placement. Nothing must then be loaded, written over or removed.
pub(super) fn is_astray(shared: &Shared) -> bool {
    shared.with_whole_placement(|it| {
        it.descent.clash.is_some() || unsettled(shared, it).iter().any(|&(.., order)| order == Order::Forked)
    })
}

/// Waits while that is so.
pub(super) async fn until_in_step(shared: &Shared) {
    while is_astray(shared) {
        sleep(RETRY_PAUSE).await;
    }
}

/// Keeps those of `files` that `placement` may call needless: it follows from them, or they have a copy in the quarantine.
pub(super) fn keep_removable(shared: &Shared, placement: &Placement, files: &mut Vec<Holding>) {
    let (unsettled, births) = (unsettled(shared, placement), shared.strays.births.lock());
    files.retain(|&which| {
        let key = (which, shared.checkpoint_files.is_held(which));
        births.contains_key(&key) && unsettled.iter().all(|it| it.0 != key)
    });
}

/// Whether `file` is a stray, which must not be held.
pub(super) fn is_stray(placement: Option<&Placement>, file: &dyn File, which: Holding) -> io::Result<bool> {
    let found = inventory::read_birth(file, which)?.zip(placement);
    Ok(found.is_some_and(|(birth, placement)| placement.order(which, birth.position).is_lacking()))
}

/// Notes on the disk which way the log has gone. A forced recovery so knows this node's side, however far its files are from the fork.
pub(super) async fn note_served(shared: &Shared, placement: &Placement) {
    let (ancestry, disk, history) = (placement.descent.ancestry.clone(), shared.host.disk().clone(), placement.history);
    let (timelines, noted_move) = shared.strays.noted.lock().clone();
    let last_move = placement.migrations.iter().filter_map(|it| it.saved_as.and(Some(it.to))).max().max(noted_move);
    if placement.format() < Timeline::FORMAT
        || (ancestry.timelines == timelines && last_move == noted_move)
        || shared.strays.births.lock().is_empty()
        || unsettled(shared, placement).iter().any(|&((_, is_held), ..)| !is_held)
    {
        return;
    }
    let (timelines, served) = (ancestry.timelines.clone(), Served { recovery: shared.recovery, ancestry });
    if shared.host.blocking_on(Crew::Syncs, move || layouts::write_served(&*disk, history, served)).await.is_ok() {
        *shared.strays.noted.lock() = (timelines, last_move);
    }
}

/// Shows the leader each stray that has no copy in the quarantine, and both sides of a clash.
pub(crate) async fn report(shared: &Shared) {
    let mut placements = shared.placement.clone();
    // A witness's bookmark says more.
    let _ = shared.is_in_step.clone().wait_for(|&is_in_step| is_in_step).await.is_ok();
    loop {
        let Some(placement) = placements.borrow_and_update().clone() else { return };
        let strays = unsettled(shared, &placement);
        // A copy that runs here may make a file before the placement that orders it has come.
        let is_due = |&&((_, is_held), position, order): &&(Key, _, _)| {
            order == Order::Forked || !(is_held || shared.strays.shown.lock().contains_key(&position))
        };
        let clash =
            placement.descent.clash.into_iter().flatten().find(|it| !shared.strays.shown.lock().contains_key(it));
        match clash.or(strays.iter().find(is_due).map(|it| it.1)) {
            Some(position) => {
                let files = strays.iter().filter(|it| it.1 == position).map(|&((which, _), ..)| which).collect();
                show(shared, placement.history, position, files).await;
                sleep(RETRY_PAUSE).await;
            }
            None if placements.changed().await.is_err() => return,
            None => {}
        }
    }
}

async fn show(shared: &Shared, history: u64, position: Position, files: Vec<Holding>) {
    let Ok(shown) = shared.log.ask(&ShowPosition(shared.host.id(), position), ASK_TIMEOUT).await else { return };
    if shown == Shown::OfSecondLog {
        let disk = shared.host.disk().clone();
        let keep = move || quarantine::keep_copies(&*disk, history, Reason::Foreign, &files);
        if let Err(error) = shared.host.blocking(keep).await {
            return shared.degradation.note_disk_error("putting checkpoints into the quarantine", &error);
        }
    }
    shared.strays.shown.lock().insert(position, shown);
}
