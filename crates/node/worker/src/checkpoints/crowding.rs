//! What goes first on a disk that cannot take all of a pending checkpoint.
//!
//! That can be stable once each of its cells is on two nodes, and only then is the last one dropped. So first copies come before
//! second ones, those before third ones, and all before the temporary files of cells that stand still.
//! See journal/bugs/pending-checkpoint-holds-the-disks.md.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_model::{Batch, CellId, NodeId};
use roundhouse_protocol::{Holding, LayoutPlacement};
use tokio::time::Instant;

use crate::shared::Shared;

/// Cells that have kept a checkpoint off the disk for this long, and have finished no job, are taken to wait for space themselves.
const JOB_PATIENCE: Duration = Duration::from_secs(5);

/// The checkpoints that this disk has had no space for.
#[derive(Default)]
pub(crate) struct Crowding(Mutex<BTreeMap<Holding, Shortfall>>);

#[derive(Default)]
struct Shortfall {
    /// How much was lacking at the last try, unless that has been acted on.
    bytes: Option<u64>,
    /// How far the cells had come that are past it, and since when.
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

    /// Restarts this node's cells of `part` if their files keep the pending checkpoint `which` out, once for each.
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
        let reached = Vec::from_iter(copies.iter().map(|copy| copy.reached()).filter(|&batch| batch >= which.batch));
        let is_in_the_way = would_fit && !reached.is_empty() && cells().all(can_replay);
        shortfall.standstill.take_if(|it| !is_in_the_way || it.0 != reached);
        if is_in_the_way && shortfall.standstill.get_or_insert((reached, Instant::now())).1.elapsed() >= JOB_PATIENCE {
            shortfall.has_restarted = true;
            copies.iter().for_each(|copy| copy.ask_for_restart("its files leave no space for a checkpoint"));
        }
    }
}

/// Whether the space that the pending checkpoint `which` would take here is kept for that of another cell of `part`.
pub(super) fn must_wait(shared: &Shared, part: &LayoutPlacement, which: Holding) -> bool {
    let turn = |cell| turn_of(part, cell, shared.host.id());
    // A file of its own may yet run out of space, as its size is not known before its end.
    let is_lacking = |cell| match turn(cell) {
        Turn::First => !shared.checkpoint_files.is_held(Holding { cell, ..which }),
        _ => !shared.checkpoint_files.has(Holding { cell, ..which }),
    };
    (0..part.replica_nodes.len() as u16).map(CellId).any(|cell| turn(cell) < turn(which.cell) && is_lacking(cell))
        && shared.is_short_of_space(&shared.host.vitals())
}

/// Which copy of a cell's checkpoints a node has.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// It runs the cell.
    First,
    /// It is the next keeper. If all fetched in one order, they would end up with three copies of the first cell and one of the last.
    Second,
    Later,
}

fn turn_of(part: &LayoutPlacement, cell: CellId, node: NodeId) -> Turn {
    let (runners, keepers) = (&part.replica_nodes[cell.index()], &part.checkpoint_replicas[cell.index()]);
    let next = |&first| keepers.iter().filter(|&&it| it > first).min().or(keepers.iter().min());
    match runners.first().and_then(next) {
        _ if runners.contains(&node) => Turn::First,
        Some(&next) if next == node => Turn::Second,
        _ => Turn::Later,
    }
}
