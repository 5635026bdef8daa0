//! Taking a checkpoint from a running cell.
//!
//! A cell that can be frozen stops only for its head. The rest is written in slices, whenever no step has the cell. That is mostly while it
//! waits for its peers or its next batch. See journal/saving-in-slices.md.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use roundhouse_environment::{Crew, Host, contain_panic};
use roundhouse_model::{CellId, FormatVersion};
use roundhouse_protocol::{CheckpointOrder, Holding, Job, Provenance};
use roundhouse_rounds::Keep;
use roundhouse_store::checkpoint::{self, Draft};
use roundhouse_store::{DiskScratch, Results};
use tokio::time::{Instant, sleep};

use crate::cell::{RunningCell, State};
use crate::checkpoints;

/// About a millisecond, which is how long a step may have to wait for a slice.
const SLICE_WORK: usize = 256 << 10;
/// A small cell is cut into about so many, down to the second figure.
const SMALL_SLICE_COUNT: u64 = 4;
const SLICE_WORK_MIN: usize = 256;
/// A slice is due each time that so much passes. A cell that is idle too seldom for that gets several as one.
const SLICE_EVERY: Duration = Duration::from_millis(5);
/// The most of those, and the most that a thread takes in a row.
const SLICES_MAX: usize = 16;
/// For so long a slice that is due waits on its thread for a step to end. Any other looks again after so long.
const PATIENCE: Duration = Duration::from_millis(2);
/// A disk is short if it could not take a cell's memory, and its view so many times.
const SPARE_VIEW_COUNT: u64 = 4;

impl RunningCell<'_> {
    /// What the cell needs to be frozen, unless the disk is short.
    ///
    /// A spill takes space, and so does a merge of runs that a checkpoint still holds. On a short disk one thing is done after another.
    async fn keep(&self) -> Option<Keep> {
        let (disk, mut results) = (self.shared.disk(), self.handle.results.subscribe());
        let view_bytes = results.borrow().as_ref().map_or(0, Results::len_bytes);
        let spare_bytes = self.handle.cell_bytes.load(Ordering::Relaxed) + SPARE_VIEW_COUNT * view_bytes;
        if disk.space().is_none_or(|space| space.usable_bytes() >= spare_bytes) {
            return Some(Keep { purse: self.shared.purse.clone(), scratch: Arc::new(DiskScratch::new(disk)) });
        }
        let _ = results.wait_for(|results| results.as_ref().and_then(Results::chore).is_none()).await;
        None
    }

    /// Begins a checkpoint of the cell as it is now, and has that finished beside the next jobs. A failure is mended by [`checkpoints::keep`].
    pub(crate) async fn write_checkpoint(&self, job: Job) {
        let which = Holding { measure: self.handle.measure, cell: self.id, batch: job.batch };
        let known = match job.checkpoint {
            _ if self.id != CellId(0) => Some(Provenance::default()),
            Some(CheckpointOrder { has_sources: false, fingerprint, .. }) => {
                Some(Provenance { fingerprint, ..Provenance::default() })
            }
            // The job says nothing of a checkpoint that was ordered after it.
            Some(_) | None => None,
        };
        let (files, files_max) = (self.shared.checkpoint_files.clone(), self.shared.checkpoint_files_max);
        // Damage to a lone copy of a chain would spoil all checkpoints that build on it before it is found.
        let is_lone = self.shared.with_placement(which.measure, |it| it.checkpoint_replicas[self.id.index()].len() < 2);
        let whole_for = self.shared.sizes_to_save_whole(which.measure);
        let is_wanted = !self.shared.with_placement(which.measure, |it| it.has_given_up(which.batch));
        let saving = self.handle.saving.clone().lock_owned().await;
        let (keep, handle) = (self.keep().await, self.handle.clone());
        let save = move |State { cell, history, lineage, prover, .. }: &mut State| {
            handle.latent_bytes.store(cell.latent_view_bytes(), Ordering::Relaxed);
            lineage.number = lineage.number.wrapping_add(job.checkpoint.is_some().into());
            let unsaved = checkpoint::unsaved(&mut **cell, history);
            let is_whole = is_lone || whole_for.contains(&unsaved.whole_bytes);
            lineage.previous.take_if(|_| is_whole);
            lineage.period_max = lineage
                .previous
                .and_then(|(batch, _)| files.period_max_after(Holding { batch, ..which }, unsaved, files_max));
            let cell_bytes = checkpoint::freezable_bytes(&mut **cell);
            // The one slice of a nearly empty cell would take less than finding a thread for it.
            let keep = keep.filter(|_| cell_bytes > SLICE_WORK_MIN as u64);
            let begin = |write_lock: checkpoints::WriteLock| {
                let draft = Draft::begin(keep.as_ref(), write_lock.create()?, which, &mut **cell, history, *lineage)?;
                Ok((write_lock, draft.with_prices(prover.kept()), cell_bytes))
            };
            let written = is_wanted.then(|| files.write_lock(which)).flatten().map(begin).transpose();
            lineage.advance(&mut **cell, history);
            lineage.previous.take_if(|_| is_whole);
            written
        };
        let begun = self.compute_on(Crew::Step, "checkpoint", save).await;
        let (shared, state, position) = (self.shared.clone(), self.state.clone(), self.closed_at);
        let format = self.format.max(FormatVersion::OLDEST);
        match begun {
            Ok(None) => {}
            Ok(Some((write_lock, draft, cell_bytes))) => drop(tokio::spawn(async move {
                let written = write_slices(&shared.host, state, draft, cell_bytes, format).await;
                drop(saving);
                match written {
                    Ok(draft) => checkpoints::finish_in_turn(shared, write_lock, draft, known, position).await,
                    Err(error) => shared.degradation.note_disk_error("writing a checkpoint", &error),
                }
            })),
            Err(error) => self.shared.degradation.note_disk_error("writing a checkpoint", &error),
        }
    }
}

/// Completes the cell in a `draft`, also if its copy is stopped meanwhile. It is written in the `format` of the job that it follows.
async fn write_slices(
    host: &Host,
    state: Arc<Mutex<State>>,
    mut draft: Draft,
    cell_bytes: u64,
    format: FormatVersion,
) -> io::Result<Draft> {
    let part_bytes = (cell_bytes / SMALL_SLICE_COUNT) as usize;
    let (work, row_len) =
        (part_bytes.clamp(SLICE_WORK_MIN, SLICE_WORK), (part_bytes / SLICE_WORK).clamp(1, SLICES_MAX));
    let (began, mut done_count) = (Instant::now(), 0);
    while draft.lacks_slices() {
        let due_count = ((began.elapsed().as_micros() / SLICE_EVERY.as_micros()) as usize).saturating_sub(done_count);
        let state = state.clone();
        let take_row = move || {
            let (mut taken_count, mut count) = (0, due_count.clamp(1, SLICES_MAX));
            let mut free = if due_count > 0 { state.try_lock_for(PATIENCE) } else { state.try_lock() };
            while let Some(mut locked) = free {
                // A step that has panicked may have left the cell in any state.
                contain_panic(|| draft.save_slice(&mut *locked.cell, count * work)).map_err(io::Error::other)??;
                taken_count += std::mem::replace(&mut count, 1);
                MutexGuard::unlock_fair(locked);
                free = (taken_count < row_len && draft.lacks_slices()).then(|| state.try_lock()).flatten();
            }
            io::Result::Ok((draft, taken_count))
        };
        let taken_count;
        (draft, taken_count) = host.blocking(move || format.applying_to(take_row)).await?;
        done_count += taken_count;
        if taken_count + due_count == 0 {
            sleep(PATIENCE).await;
        }
    }
    tracing::debug!(target: "stopwatch", slices = done_count, took = ?began.elapsed(), "saved");
    Ok(draft)
}
