//! Starting a cell from the pending checkpoint, which its peer replica has made and which is not stable yet.
//!
//! That checkpoint is about to overtake a copy that starts from the stable one, which would then load and replay in vain. But a copy
//! with a *head start* lacks the messages between the two, and others may turn out to need those. So it starts again from the stable
//! checkpoint if it stands still before the pending one has become stable. See journal/overlapping-faults.md.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::{Batch, CellId, FormatVersion, LayoutId};
use roundhouse_protocol::{Holding, Placement, Sender};
use tokio::time::sleep;

use crate::checkpoints;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// An older release would take the later messages of such a copy for the next ones.
const FORMAT: FormatVersion = FormatVersion(18);
/// How long it may stand still. No pause of the log or of one node stops it for as long.
const PATIENCE: Duration = Duration::from_secs(3);

/// The checkpoint from which a new copy of `sender` could have a head start. Small nodes' cells load in a moment, and need none.
pub(crate) fn offer(shared: &Shared, placement: &Placement, measure: LayoutId, sender: Sender) -> Option<Batch> {
    let part = &placement.measures[&measure];
    let is_plain = part.stable.batch >= part.graph.since
        && part.rebuild.is_none()
        && placement.due_conversion(measure).is_none()
        && placement.migration_from(measure).is_none();
    let has_peer_replica = matches!(sender, Sender::Cell(_)) && part.copies(sender).len() > 1;
    part.pending.filter(|_| shared.is_large && is_plain && has_peer_replica && placement.format() >= FORMAT)
}

/// Runs the `cell` of a copy that has a head start, unless that must be given up.
pub(crate) async fn guard<T>(
    shared: &Arc<Shared>,
    handle: &CopyHandle,
    id: CellId,
    cell: impl Future<Output = T>,
) -> T {
    let which = Holding { measure: handle.measure, cell: id, batch: handle.start };
    if !checkpoints::try_to_obtain(shared, which).await {
        handle.ask_for_restart("no node has the pending checkpoint yet");
        return std::future::pending().await;
    }
    let watch = async {
        let mut last = None;
        while shared.with_placement(handle.measure, |part| part.stable.batch < handle.start) {
            let reached = handle.readable_through();
            let is_loading = reached.is_none() && shared.checkpoint_files.has(which);
            if last.replace(reached) == Some(reached) && !is_loading {
                handle.ask_for_restart("it stands still, and its checkpoint is not stable");
            }
            sleep(PATIENCE).await;
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        ended = cell => ended,
        never = watch => never,
    }
}
