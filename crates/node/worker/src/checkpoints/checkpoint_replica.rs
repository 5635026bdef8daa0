//! The loop that makes this node hold the checkpoints that the placement asks of it, and no older ones.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use roundhouse_environment::Crew;
use roundhouse_model::{Batch, CellId, LayoutId, NodeId};
use roundhouse_protocol::{Era, GraphEntry, Holding, NotedLayout, Placement, replayed_batches_max};
use roundhouse_store::layouts;
use tokio::time::{Instant, sleep, timeout};

use super::fetch::{fetch_pending, fetch_stable};
use super::{RETRY_PAUSE, crowding, strays};
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// A node that holds all that it should looks again at the next placement, or after this long, in case a file has gone bad.
const REST_PAUSE: Duration = Duration::from_secs(3);
/// A stable checkpoint that takes longer to fetch goes on by itself, or no other cell's could become stable meanwhile.
const FETCH_PATIENCE: Duration = Duration::from_secs(1);
const FAR_BEHIND_BATCHES: u64 = 8;

/// Fetches what this node should hold and does not, and drops what a newer stable checkpoint or a drop has made needless.
pub(crate) async fn keep(shared: &Arc<Shared>) {
    let (mut placements, files) = (shared.placement.clone(), &shared.checkpoint_files);
    let (mut noted, mut noted_era) = (Vec::new(), None);
    loop {
        sleep(RETRY_PAUSE).await;
        let Some(placement) = placements.borrow_and_update().clone() else { continue };
        strays::survey(shared, placement.history).await;
        if strays::is_astray(shared) {
            continue;
        }
        let is_in_step = *shared.is_in_step.borrow();
        if is_in_step {
            note_layouts(shared, &placement, &mut noted).await;
            note_eras(shared, &placement, &mut noted_era).await;
            strays::note_served(shared, &placement).await;
        }
        let wanted = wanted(&placement, shared.host.id());
        // This comes first, so that a file whose fetch ends just now is not among those without being among the bases.
        let needless = files.held().into_iter().chain(files.unproved());
        // With an older one, only the changes since have to be fetched.
        let lacking = wanted.iter().filter(|&&which| !files.is_held(which));
        let bases = Vec::from_iter(lacking.filter_map(|&it| Some(Holding { batch: files.held_before(it)?, ..it })));
        let needless =
            needless.filter(|&which| is_in_step && is_needless(&placement, which) && !bases.contains(&which));
        let mut needless = Vec::from_iter(needless);
        strays::keep_removable(shared, &placement, &mut needless);
        let (leased, free): (Vec<_>, Vec<_>) =
            needless.into_iter().partition(|&which| files.leases.cover(which, Instant::now()));
        for which in free {
            let files = files.clone();
            shared.host.blocking(move || files.discard(which)).await;
        }
        shared.fetch_turns.crowding.forget_all_but(&wanted);
        for &which in wanted.iter().filter(|&&which| !files.has(which)) {
            if shared.fetch_turns.is_fetching_chain(which) {
                continue;
            }
            let part = &placement.measures[&which.measure];
            if which.batch == part.stable.batch {
                let _ = timeout(FETCH_PATIENCE, fetch_stable(shared, which)).await;
            } else if !files.is_making_earlier(which) && !crowding::must_wait(shared, part, which) {
                seek_pending(shared, which).await;
                shared.fetch_turns.crowding.make_way(shared, part, which);
            }
        }
        // Nothing tells of a lease's end, and the disk may need that file's space.
        if leased.is_empty() && bases.is_empty() && wanted.iter().all(|&which| files.is_held(which)) {
            let _ = timeout(REST_PAUSE, placements.changed()).await;
            // Either of those ends the cluster's rest: a file that is dropped shows in the heartbeat.
            if is_in_step {
                shared.stirring().await;
            }
        }
    }
}

/// Notes on the disk the layouts that this node keeps, unless they are those `noted` already.
///
/// A log that has lost a move knows nothing of the new layout, and the old one's checkpoints are gone. One that ends in a
/// move or a drop which was never committed has forgotten the old one. Only the checkpoint replicas of a layout's first cell note it: no
/// checkpoint is whole without one of them.
async fn note_layouts(shared: &Shared, placement: &Placement, noted: &mut Vec<(LayoutId, Arc<GraphEntry>)>) {
    let kept = placement.measures.iter().filter(|(_, part)| part.checkpoint_replicas[0].contains(&shared.host.id()));
    // A drop and an undrop may both come between two looks, and change nothing but the entry.
    let due = Vec::from_iter(kept.map(|(&measure, part)| (measure, part.graph.clone())));
    // A stale placement may be older than the notes on the disk, which a forced recovery would then need.
    if due == *noted || placement.version == shared.stale_placement_version.load(Ordering::Relaxed) {
        return;
    }
    let note = |&(measure, _): &(LayoutId, _)| NotedLayout { measure, part: placement.measures[&measure].clone() };
    let (notes, disk, history) = (Vec::from_iter(due.iter().map(note)), shared.host.disk().clone(), placement.history);
    let format = placement.format();
    // If it fails, it is tried again at the next look.
    if shared.host.blocking_on(Crew::Syncs, move || layouts::write(&*disk, format, history, &notes)).await.is_ok() {
        *noted = due;
    }
}

/// Notes the eras on the disk, unless the last is `noted` already. A forced recovery whose log lacks a restore then skips its numbers.
async fn note_eras(shared: &Shared, placement: &Arc<Placement>, noted: &mut Option<Era>) {
    let (last, placement, disk) = (placement.eras.last().copied(), placement.clone(), shared.host.disk().clone());
    let write = move || layouts::write_eras(&*disk, placement.format(), placement.history, &placement.eras);
    if last > *noted && shared.host.blocking_on(Crew::Syncs, write).await.is_ok() {
        *noted = last;
    }
}

/// Fetches a pending checkpoint, unless a copy on this node is to make it.
async fn seek_pending(shared: &Arc<Shared>, which: Holding) {
    let copy = shared.cell_handle(which.measure, which.cell);
    if copy.as_ref().is_some_and(|copy| will_make(shared, copy, which)) || fetch_pending(shared, which).await {
        return;
    }
    // This copy lost the file, or had gone past before it was ordered. If no other has it, a replay must make it.
    // That needs the stable checkpoint. While no node has it whole, the copy's memory is all that is left.
    let can_replay = shared.with_placement(which.measure, |part| {
        !part.has_checkpoint() || shared.checkpoint_files.has(Holding { batch: part.stable.batch, ..which })
    });
    if let Some(copy) = copy.filter(|copy| can_replay && copy.reached() >= which.batch) {
        copy.ask_for_restart("only a replay can make a checkpoint that was ordered late, to free room, or was lost");
    }
}

/// Whether a copy is left to make a checkpoint itself.
///
/// One that is far behind its peer replica takes that one's file instead, and starts again from it once it is stable. On a busy
/// cluster a replay gains on the others only slowly, and would hold up the checkpoint all that time.
fn will_make(shared: &Shared, copy: &CopyHandle, which: Holding) -> bool {
    let has_peer_replica = shared.with_placement(which.measure, |placement| placement.copies(copy.sender).len() > 1);
    let far_batches = FAR_BEHIND_BATCHES + replayed_batches_max(copy.cell_bytes.load(Ordering::Relaxed));
    copy.reached() < which.batch && !(has_peer_replica && copy.reached().0 + far_batches <= which.batch.0)
}

/// This is safe on any placement, however old: stable only moves forward, and a dropped graph's number is never used again.
/// Nor is the batch of a checkpoint that was given up.
///
/// That holds only within one history, so a file must also be [removable](strays::keep_removable).
fn is_needless(placement: &Placement, which: Holding) -> bool {
    let Some(stable) = stable(placement, which.measure) else { return which.measure < placement.next_measure };
    // A forced recovery cannot go on from an export, so that replaces nothing.
    (which.batch < stable && placement.migration_from(which.measure).is_none_or(|it| it.saved_as != Some(stable)))
        || placement.measures[&which.measure].has_given_up(which.batch)
}

fn stable(placement: &Placement, measure: LayoutId) -> Option<Batch> {
    placement.measures.get(&measure).map(|part| part.stable.batch)
}

/// The stable and pending checkpoints of the cells that `node` keeps, which include those that it runs.
fn wanted(placement: &Placement, node: NodeId) -> Vec<Holding> {
    let mut wanted = Vec::new();
    for (&measure, part) in &placement.measures {
        let batches = [
            part.has_checkpoint().then_some(part.stable.batch),
            part.pending.filter(|_| !part.replica_nodes.is_empty()),
        ];
        for (cell, _) in (0..)
            .map(CellId)
            .zip(&part.checkpoint_replicas)
            .filter(|(_, checkpoint_replicas)| checkpoint_replicas.contains(&node))
        {
            wanted.extend(batches.into_iter().flatten().map(|batch| Holding { measure, cell, batch }));
        }
    }
    wanted
}
