//! What goes first on a disk that cannot take all of a pending checkpoint.
//!
//! That can be stable once each of its cells is on two nodes, and only then is the last one dropped. So second copies come before
//! third ones, and all before the temporary files of a job that has stopped. See journal/bugs/pending-checkpoint-holds-the-disks.md.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{Batch, CellId, NodeId};
use roundhouse_protocol::{Holding, LayoutPlacement};
use tokio::time::Instant;

use crate::shared::Shared;

/// A job that has kept a checkpoint off the disk for this long is taken to wait for a cell that has no space either.
const JOB_PATIENCE: Duration = Duration::from_secs(5);

/// The checkpoints that this disk has had no space for.
#[derive(Default)]
pub(crate) struct Crowding(Mutex<BTreeMap<Holding, Shortfall>>);

#[derive(Default)]
struct Shortfall {
    /// How much was lacking at the last try, unless that has been acted on.
    bytes: Option<u64>,
    /// How far the cells had come that are within a later job, and since when.
    standstill: Option<(Vec<Batch>, Instant)>,
    has_restarted: bool,
}

impl Crowding {
    /// Notes that `which` was not fetched, for want of so many `bytes`.
    pub(super) fn note(&self, which: Holding, bytes: u64) {
        self.0.lock().entry(which).or_default().bytes = Some(bytes);
    }

    pub(super) fn forget_all_but(&self, wanted: &[Holding]) {
        self.0.lock().retain(|which, _| wanted.contains(which));
    }

    /// Restarts this node's cells of `part` if their job keeps the pending checkpoint `which` out, once for each.
    ///
    /// That drops their temporary files, and the fetch is quicker than the replay that makes them again.
    pub(super) fn make_way(&self, shared: &Shared, part: &LayoutPlacement, which: Holding) {
        let mut shortfalls = self.0.lock();
        let Some(shortfall) = shortfalls.get_mut(&which).filter(|it| !it.has_restarted) else { return };
        let would_fit = shortfall.bytes.take().is_some_and(|bytes| bytes <= shared.tenant.temporary_bytes());
        let cells = || (0..part.replica_nodes.len() as u16).map(CellId);
        let copies = Vec::from_iter(cells().filter_map(|cell| shared.cell_handle(which.measure, cell)));
        // A replay needs the stable checkpoint.
        let can_replay = |cell| {
            shared.cell_handle(which.measure, cell).is_none()
                || !part.has_checkpoint()
                || shared.checkpoint_files.has(Holding { cell, batch: part.stable.batch, ..which })
        };
        let within_jobs = copies.iter().filter(|copy| copy.reached() >= which.batch && copy.turn.try_lock().is_err());
        let reached = Vec::from_iter(within_jobs.map(|copy| copy.reached()));
        let is_in_the_way = would_fit && !reached.is_empty() && cells().all(can_replay);
        shortfall.standstill.take_if(|it| !is_in_the_way || it.0 != reached);
        if is_in_the_way && shortfall.standstill.get_or_insert((reached, Instant::now())).1.elapsed() >= JOB_PATIENCE {
            shortfall.has_restarted = true;
            copies.iter().for_each(|copy| copy.ask_for_restart("its job leaves no space for a checkpoint"));
        }
    }
}

/// Whether the space that the pending checkpoint `which` would take here is kept for that of another cell of `part`.
pub(super) fn must_wait(shared: &Shared, part: &LayoutPlacement, which: Holding) -> bool {
    let is_first = |cell| comes_first(part, cell, shared.host.id());
    let is_lacking = |cell| !shared.checkpoint_files.has(Holding { cell, ..which });
    !is_first(which.cell)
        && (0..part.replica_nodes.len() as u16).map(CellId).any(|cell| is_first(cell) && is_lacking(cell))
        && shared.is_short_of_space(&shared.host.vitals())
}

/// Whether `node` has one of the first two copies of the checkpoints of `cell`: it runs the cell, or is the next keeper.
///
/// If all nodes fetched in one order, they would end up with three copies of the first cell and one of the last.
fn comes_first(part: &LayoutPlacement, cell: CellId, node: NodeId) -> bool {
    let (runners, keepers) = (&part.replica_nodes[cell.index()], &part.checkpoint_replicas[cell.index()]);
    let next = |&first| keepers.iter().filter(|&&it| it > first).min().or(keepers.iter().min());
    runners.contains(&node) || runners.first().and_then(next) == Some(&node)
}
