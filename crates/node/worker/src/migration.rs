//! A graph's way from the cells of one layout to those of the next: the old ones export, and the new ones import.
//!
//! An export's bytes follow from its name, like a message's. So a new cell may read each part from any node that has it.
//! It does not rest on that, though: two files that differ are cut into parts at other records, and a mix of their parts
//! would lack some. So each part is asked for under the checksum of the file that it was listed from.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{self, StreamExt};
use roundhouse_model::{Batch, CellId, LayoutId};
use roundhouse_protocol::{
    EarlyPart, ExportPart, FetchExport, Holding, LayoutPlacement, Migration, PartStart, Placement,
};
use roundhouse_rounds::import_order;
use roundhouse_store::export;
use tokio::time::{Instant, sleep};

use crate::cell::{RunningCell, State};
use crate::checkpoints;
use crate::checkpoints::window::{CELL_WINDOW_BYTES_MAX, Window};
use crate::shared::Shared;

/// How many old cells are asked for their lists of parts at once.
const LISTS_AT_ONCE: usize = 256;
/// So much is on its way at once, however fast the network is.
const WINDOW_BYTES_MIN: u64 = 4 * export::PART_BYTES_MIN;
/// No more is on its way or waiting, however much room the cell has.
const WINDOW_BYTES_MAX: u64 = 16 << 20;
/// Parts that have come early leave so much to the others, which may have to be applied before them.
const LATER_BYTES_MIN: u64 = 2 << 20;
/// The holder of an export gets about so many calls for its first parts, from all new cells together. That is half of the reads that may wait there.
const EARLY_CALLS_MAX: usize = 512;
const PART_TIMEOUT: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// An import that the log has refused is tried again after this long, and twice as long each further time, up to some minutes.
const REFUSED_PAUSE: Duration = Duration::from_millis(250);
const REFUSED_DOUBLINGS_MAX: u32 = 10;

type TakePart = fn(&ExportPart, &mut State) -> io::Result<()>;

/// Returns once the placement says that the job of `batch` was the last of `measure`.
pub(crate) async fn ordered(shared: &Shared, measure: LayoutId, batch: Batch) -> Migration {
    let mut placements = shared.placement.clone();
    loop {
        let found = placements.borrow_and_update().as_ref().and_then(|placement| {
            placement.migration_from(measure).filter(|migration| placement.measures[&migration.to].graph.since == batch)
        });
        match found {
            Some(migration) => return migration,
            None if placements.changed().await.is_err() => std::future::pending().await,
            None => {}
        }
    }
}

/// Returns once the export of the old layout `from` is to be saved, which may be decided in the middle of a migration.
async fn until_saved(shared: &Shared, from: LayoutId) -> Migration {
    let saved = |placement: &Option<Arc<Placement>>| {
        placement.as_ref()?.migration_from(from).filter(|it| it.saved_as.is_some())
    };
    let found = shared
        .placement
        .clone()
        .wait_for(|placement| saved(placement).is_some())
        .await
        .ok()
        .and_then(|placement| saved(&placement));
    match found {
        Some(migration) => migration,
        None => std::future::pending().await,
    }
}

/// What the export of an old `cell` is called.
fn export_of(migration: Migration, cell: CellId) -> Holding {
    Holding { measure: migration.from, cell, batch: migration.saved_as.unwrap_or_default() }
}

impl RunningCell<'_> {
    /// Writes the export of a cell that has just finished its last job, and again if it is later to be saved.
    pub(crate) async fn export(&self, migration: Migration) -> io::Result<()> {
        if migration.saved_as.is_none() {
            self.write_export(migration).await?;
        }
        let saved = until_saved(self.shared, migration.from).await;
        self.handle.export.send_replace(None);
        self.write_export(saved).await
    }

    async fn write_export(&self, migration: Migration) -> io::Result<()> {
        let (shared, which, began) = (self.shared, export_of(migration, self.id), Instant::now());
        let successor = shared.with_placement(migration.to, |part| part.graph.measure(&shared.kinds));
        let Some(successor) = successor else { return Ok(()) };
        let write = |file| {
            self.compute(move |State { cell, history, prover, .. }| {
                export::write(file, which, &**cell, history, prover.exported(&**cell)?, &*successor)
            })
        };
        if migration.saved_as.is_none() {
            self.handle.export.send_replace(Some(write(shared.disk().scratch()?).await?));
        } else if let Some(write_lock) = shared.checkpoint_files.write_lock(which) {
            let file = write(write_lock.create()?).await?;
            checkpoints::commit_gently(shared.clone(), write_lock, file).await;
        }
        tracing::info!(measure = %migration.from, cell = %self.id, took = ?began.elapsed(), "exported");
        self.handle.reach(which.batch.max(self.handle.reached()));
        Ok(())
    }

    /// Has a new cell `take` its share of every old cell's export, however long that takes.
    pub(crate) async fn import(&self, take: TakePart) -> io::Result<()> {
        let Some(migration) = self.shared.with_whole_placement(|placement| placement.migration_to(self.handle.measure))
        else {
            // It has been dropped, or has a stable checkpoint by now. Either way this copy is about to be stopped.
            return std::future::pending().await;
        };
        tokio::select! {
            biased;
            // The export then has another name, and this node may miss the placement that holds its new cells back.
            _ = until_saved(self.shared, migration.from), if migration.saved_as.is_none() => {
                self.handle.ask_for_restart("its graph now moves by way of the disks");
            }
            imported = self.read_exports(migration, take) => return imported,
        }
        std::future::pending().await
    }

    async fn read_exports(&self, migration: Migration, take: TakePart) -> io::Result<()> {
        let (shared, began) = (self.shared, Instant::now());
        let refused_count = self.handle.graph.former_ids.iter().filter(|&&id| id > migration.from).count() as u32;
        if let Some(doublings) = refused_count.checked_sub(1) {
            sleep(REFUSED_PAUSE * (1 << doublings.min(REFUSED_DOUBLINGS_MAX))).await;
        }
        let source_count = shared.with_placement(migration.from, |part| part.checkpoint_replicas.len());
        // The first replica of an old cell is the first to have its export, and a result waits for that of each new one.
        // Saved exports are all there, so new cells begin with different holders, to share out the work.
        let place =
            |part: &LayoutPlacement| part.copies(self.handle.sender).iter().position(|&it| it == shared.host.id());
        let place = shared.with_placement(migration.to, place).filter(|_| migration.saved_as.is_none());
        let turns =
            &Vec::from_iter((0..source_count).map(|_| AtomicUsize::new(place.unwrap_or(shared.host.id().index()))));
        // Parts wait in the room that the cell has yet to fill.
        let room_bytes = |[left_bytes, all_bytes]: [u64; 2]| {
            let bytes = u128::from(migration.cell_bytes / 2) * u128::from(left_bytes) / u128::from(all_bytes.max(1));
            (bytes as u64).clamp(CELL_WINDOW_BYTES_MAX, WINDOW_BYTES_MAX)
        };
        let mut window = Window::new(WINDOW_BYTES_MIN..=room_bytes([1, 1]) - LATER_BYTES_MIN, shared.round_delay);
        let early_bytes = if shared.host.format() >= EarlyPart::FORMAT { window.size() } else { 0 };
        let early_bytes = early_bytes / source_count.max(1) as u64;
        let early_count = (early_bytes.div_ceil(EarlyPart::RUN as u64 * export::PART_BYTES_MIN) as usize)
            .min((EARLY_CALLS_MAX / self.handle.definition.setup().grid.cell_count()).saturating_sub(1));
        let open = |source| {
            let call = FetchExport { export: export_of(migration, source), to: self.id, start: None };
            open_export(shared, call, (early_count, early_bytes), turns)
        };
        let opened = stream::iter(import_order(self.id, source_count)).map(open).buffered(LISTS_AT_ONCE);
        let mut parts = VecDeque::from_iter(opened.collect::<Vec<_>>().await.into_iter().flatten());
        let mut held_bytes: u64 = parts.iter().filter(|it| it.1.is_some()).map(|it| part_bytes(it.0)).sum();
        let mut calls = VecDeque::from_iter(parts.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        let [mut left_bytes, all_bytes] = [parts.iter().map(|it| part_bytes(it.0)).sum(); 2];
        let (opening, early_bytes) = (began.elapsed(), held_bytes);
        while let Some((call, early)) = parts.pop_front() {
            let free_bytes = room_bytes([left_bytes, all_bytes]).saturating_sub(held_bytes);
            window.sizes = WINDOW_BYTES_MIN..=free_bytes.max(LATER_BYTES_MIN);
            left_bytes -= part_bytes(call);
            while let Some(&call) = calls.front().filter(|&&call| window.has_room(part_bytes(call))) {
                calls.pop_front();
                window.push(part_bytes(call), fetch(shared, call, turns));
            }
            window.stir().await;
            held_bytes -= if early.is_some() { part_bytes(call) } else { 0 };
            let part = match early {
                Some(part) => part,
                None => window.next().await.expect("it has been asked for"),
            };
            if call.start.is_some_and(|start| start.checksum != part.checksum) {
                // The holder of the listed file may never come back. No disk is to blame.
                tracing::error!(export = ?call.export, "two copies of an export differ, so the import begins afresh");
                self.handle.ask_for_restart("two copies of an export differ");
                return std::future::pending().await;
            }
            self.compute(move |state| take(&part, state)).await?;
        }
        let took = began.elapsed();
        tracing::info!(measure = %migration.to, cell = %self.id, ?took, ?opening, all_bytes, early_bytes, "imported");
        Ok(())
    }
}

/// The calls for all parts of the export that `list` asks about, each with its answer if that has come early.
///
/// Up to so many runs of parts, of so many bytes in all, are asked for together with the list. All then wait at the holder while it writes.
async fn open_export(
    shared: &Arc<Shared>,
    list: FetchExport,
    (early_count, bytes_max): (usize, u64),
    turns: &[AtomicUsize],
) -> Vec<(FetchExport, Option<ExportPart>)> {
    let early = |number| PartStart { early: Some(EarlyPart { number, bytes_max }), ..PartStart::default() };
    let starts = [None].into_iter().chain((0..early_count as u32).map(early).map(Some));
    let mut answers =
        join_all(starts.map(|start| fetch(shared, FetchExport { start, ..list }, turns))).await.into_iter();
    let (starts, mut parts) = (answers.next().expect("the list comes first").starts, Vec::new());
    let call = |start| FetchExport { start: Some(start), ..list };
    for run in starts.chunks(EarlyPart::RUN) {
        match answers.next().filter(|it| it.checksum == run[0].checksum && !it.slices.is_empty()) {
            Some(answer) => {
                parts.push((call(PartStart { bytes: export::bytes_of(run) as u32, ..run[0] }), Some(answer)))
            }
            None => parts.extend(run.iter().map(|&start| (call(start), None))),
        }
    }
    parts
}

/// The size of the part that `call` asks for, or the most that it can be if the list is of an older format.
fn part_bytes(call: FetchExport) -> u64 {
    call.start.map(|start| start.bytes.into()).filter(|&bytes| bytes > 0).unwrap_or(2 * export::PART_BYTES_MIN)
}

/// One part, from the holder whose turn it is or else from the next. `turns` has one for each old cell.
async fn fetch(shared: &Arc<Shared>, call: FetchExport, turns: &[AtomicUsize]) -> ExportPart {
    // The old cell's replica nodes have it until they are stopped, and then its checkpoint replicas do.
    let holders = |part: &LayoutPlacement| {
        let cell = call.export.cell.index();
        part.replica_nodes.get(cell).unwrap_or(&part.checkpoint_replicas[cell]).clone()
    };
    let next_turn = &turns[call.export.cell.index()];
    loop {
        let (holders, turn) = (shared.with_placement(call.export.measure, holders), next_turn.load(Ordering::Relaxed));
        if let Some(&node) = holders.get(turn % holders.len().max(1))
            && let Ok(Some(part)) = shared.call(node, &call, PART_TIMEOUT).await
        {
            shared.hold().await;
            return part;
        }
        next_turn.fetch_max(turn + 1, Ordering::Relaxed);
        sleep(RETRY_PAUSE).await;
    }
}
