//! Telling the log where this node is, when that has changed since its last start.
//!
//! The leader spreads copies and votes over the machines and zones that the log has.

use std::sync::Arc;

use roundhouse_protocol::{Admin, LogClient, NodeEntry, Placement};
use tokio::sync::watch;

use crate::memory::insist;

/// Has the log take note of the address, machine and zone in `own`.
pub(crate) async fn report(log: LogClient, own: NodeEntry, mut placements: watch::Receiver<Option<Arc<Placement>>>) {
    let has_moved = |placement: &Option<Arc<Placement>>| {
        let noted = placement.as_ref()?.nodes.iter().find(|node| node.id == own.id)?;
        Some((&noted.address, &noted.machine, &noted.zone) != (&own.address, &own.machine, &own.zone))
    };
    // Only at the start, or a process that was left behind on the old machine would take the place back.
    let first = placements.wait_for(|placement| has_moved(placement).is_some()).await.map(|it| has_moved(&it));
    if first.is_ok_and(|has_moved| has_moved == Some(true)) {
        insist(&log, &Admin::Relocate(own)).await;
    }
}
