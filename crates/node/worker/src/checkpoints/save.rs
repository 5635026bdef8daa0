//! Taking a checkpoint from a running cell.
//!
//! A cell that can be frozen stops only for its head. The rest is written in slices, whenever no step has the cell. That is mostly while it
//! waits for its peers or its next batch. See journal/saving-in-slices.md.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::{Crew, Host, contain_panic};
use roundhouse_model::CellId;
use roundhouse_protocol::{CheckpointOrder, Holding, Job, Provenance};
use roundhouse_rounds::Keep;
use roundhouse_store::DiskScratch;
use roundhouse_store::checkpoint::{self, Draft};
use tokio::time::Instant;

use crate::cell::{RunningCell, State};
use crate::checkpoints;

/// About a millisecond, which is how long a step may have to wait for a slice.
const SLICE_WORK: usize = 256 << 10;
/// A small cell is cut into about so many, down to the second figure.
const SMALL_SLICE_COUNT: u64 = 4;
const SLICE_WORK_MIN: usize = 256;
/// A slice is one more for each such time since the last, up to so many. Otherwise a cell that is never idle would hardly be saved.
const WAIT_PER_SLICE: Duration = Duration::from_millis(4);
const SLICES_AT_ONCE_MAX: u128 = 16;
/// After waiting so long for a step, a slice lets other work have its thread.
const THREAD_PATIENCE: Duration = Duration::from_millis(2);

impl RunningCell<'_> {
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
        let saving = self.handle.saving.clone().lock_owned().await;
        let keep = Keep { purse: self.shared.purse.clone(), scratch: Arc::new(DiskScratch::new(self.shared.disk())) };
        let save = move |State { cell, history, lineage, prover, .. }: &mut State| {
            lineage.number = lineage.number.wrapping_add(job.checkpoint.is_some().into());
            let unsaved = checkpoint::unsaved(&mut **cell, history);
            let is_whole = is_lone || whole_for.contains(&unsaved.whole_bytes);
            lineage.previous.take_if(|_| is_whole);
            lineage.period_max = lineage
                .previous
                .and_then(|(batch, _)| files.period_max_after(Holding { batch, ..which }, unsaved, files_max));
            let begin = |write_lock: checkpoints::WriteLock| {
                let draft =
                    Draft::begin_with(Some(&keep), write_lock.create()?, which, &mut **cell, history, *lineage)?;
                Ok((write_lock, draft.with_prices(prover.kept()), checkpoint::freezable_bytes(&mut **cell)))
            };
            let written = files.write_lock(which).map(begin).transpose();
            lineage.advance(&mut **cell, history);
            lineage.previous.take_if(|_| is_whole);
            written
        };
        let begun = self.compute_on(Crew::Step, "checkpoint", save).await;
        let (shared, state, position) = (self.shared.clone(), self.state.clone(), self.closed_at);
        match begun {
            Ok(None) => {}
            Ok(Some((write_lock, draft, cell_bytes))) => drop(tokio::spawn(async move {
                let written = write_slices(&shared.host, state, draft, cell_bytes).await;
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

/// Completes the cell in a `draft`, also if its copy is stopped meanwhile.
async fn write_slices(host: &Host, state: Arc<Mutex<State>>, mut draft: Draft, cell_bytes: u64) -> io::Result<Draft> {
    let least_work = ((cell_bytes / SMALL_SLICE_COUNT) as usize).clamp(SLICE_WORK_MIN, SLICE_WORK);
    let mut since = Instant::now();
    while draft.lacks_slices() {
        let count = (1 + since.elapsed().as_micros() / WAIT_PER_SLICE.as_micros()).min(SLICES_AT_ONCE_MAX);
        let state = state.clone();
        let slice = move || {
            let Some(mut state) = state.try_lock_for(THREAD_PATIENCE) else { return Ok((draft, false)) };
            let work = least_work * count as usize;
            // A step that has panicked may have left the cell in any state.
            contain_panic(|| draft.save_slice(&mut *state.cell, work)).map_err(io::Error::other)??;
            io::Result::Ok((draft, true))
        };
        let has_written;
        (draft, has_written) = host.blocking(slice).await?;
        if has_written {
            since = Instant::now();
        }
    }
    Ok(draft)
}
