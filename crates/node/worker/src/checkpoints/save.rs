//! Taking a checkpoint from a running cell.

use roundhouse_environment::Crew;
use roundhouse_model::CellId;
use roundhouse_protocol::{CheckpointOrder, Holding, Job, Provenance};
use roundhouse_store::checkpoint;

use crate::cell::{RunningCell, State};
use crate::checkpoints;

impl RunningCell<'_> {
    /// Writes the cell to the page cache now, and the rest later. A failure is mended by [`checkpoints::keep`].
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
        let save = move |State { cell, history, lineage, prover, .. }: &mut State| {
            lineage.number = lineage.number.wrapping_add(job.checkpoint.is_some().into());
            let unsaved = checkpoint::unsaved(&mut **cell, history);
            let is_whole = is_lone || whole_for.contains(&unsaved.whole_bytes);
            lineage.previous.take_if(|_| is_whole);
            lineage.period_max = lineage
                .previous
                .and_then(|(batch, _)| files.period_max_after(Holding { batch, ..which }, unsaved, files_max));
            let begin = |write_lock: checkpoints::WriteLock| {
                let draft = checkpoint::Draft::begin(write_lock.create()?, which, &mut **cell, history, *lineage)?;
                Ok((write_lock, draft.with_prices(prover.kept())))
            };
            let written = files.write_lock(which).map(begin).transpose();
            lineage.advance(&mut **cell, history);
            lineage.previous.take_if(|_| is_whole);
            written
        };
        match self.compute_on(Crew::Step, "checkpoint", save).await {
            Ok(None) => {}
            Ok(Some((write_lock, draft))) => drop(tokio::spawn(checkpoints::finish_in_turn(
                self.shared.clone(),
                write_lock,
                draft,
                known,
                self.closed_at,
            ))),
            Err(error) => self.shared.degradation.note_disk_error("writing a checkpoint", &error),
        }
    }
}
