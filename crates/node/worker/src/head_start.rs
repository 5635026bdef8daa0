//! Starting a cell from the pending checkpoint, which its peer replica has made and which is not stable yet.
//!
//! That checkpoint is about to overtake a copy that starts from the stable one, which would then load and replay in vain. But a copy
//! with a *head start* lacks the messages between the two, and others may turn out to need those. So it starts again from the stable
//! checkpoint if it is asked for them and stands still, before the pending one has become stable. See journal/overlapping-faults.md.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId};
use roundhouse_protocol::{Holding, Placement, Sender};
use tokio::time::sleep;

use crate::cell::REPORTING_CELL;
use crate::checkpoints;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// An older release would take the later messages of such a copy for the next ones.
const FORMAT: FormatVersion = FormatVersion(18);
/// A smaller node's cells load in a moment, and need no head start.
const NODE_BYTES_MIN: u64 = 1_000_000_000;
/// It may stand still for so many looks at which it is needed. That outlasts an election.
const LOOKS_MAX: u32 = 3;
const LOOK_PAUSE: Duration = Duration::from_millis(500);

/// The checkpoint from which a new copy of `sender` could have a head start.
pub(crate) fn offer(shared: &Shared, placement: &Placement, measure: LayoutId, sender: Sender) -> Option<Batch> {
    let part = &placement.measures[&measure];
    let is_plain = part.stable.batch >= part.graph.since
        && part.rebuild.is_none()
        && placement.due_conversion(measure).is_none()
        && placement.migration_from(measure).is_none();
    let has_peer_replica = matches!(sender, Sender::Cell(_)) && part.copies(sender).len() > 1;
    let is_large = || placement.nodes.iter().any(|it| it.id == shared.host.id() && it.memory_bytes >= NODE_BYTES_MIN);
    part.pending.filter(|_| is_large() && is_plain && has_peer_replica && placement.format() >= FORMAT)
}

/// Runs the `cell` of a copy that has a head start, unless that must be given up.
pub(crate) async fn guard<T>(
    shared: &Arc<Shared>,
    handle: &CopyHandle,
    id: CellId,
    cell: impl Future<Output = T>,
) -> T {
    let which = Holding { measure: handle.measure, cell: id, batch: handle.start };
    // Until it is published, the log may need this copy's reports of the jobs before it.
    if !checkpoints::try_to_obtain(shared, which).await
        || (id == REPORTING_CELL && shared.published(handle.measure).await < handle.start)
    {
        handle.ask_for_restart("the pending checkpoint is not ready yet");
        return std::future::pending().await;
    }
    let watch = async {
        let (mut last, mut needed_count) = (None, 0);
        while shared.with_placement(handle.measure, |part| part.stable.batch < handle.start) {
            let reached = handle.readable_through();
            let is_needed = match reached {
                Some(_) => handle.has_fallen_short.swap(false, Ordering::Relaxed),
                None => !shared.checkpoint_files.has(which),
            };
            needed_count =
                if std::mem::replace(&mut last, reached) == reached { needed_count + u32::from(is_needed) } else { 0 };
            if needed_count >= LOOKS_MAX {
                handle.ask_for_restart("it stands still, and its checkpoint is not stable");
            }
            sleep(LOOK_PAUSE).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        ended = cell => ended,
        never = watch => never,
    }
}
