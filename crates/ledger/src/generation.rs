//! Carrying on after a forced recovery, without using a batch's number twice.

use std::collections::BTreeSet;
use std::sync::Arc;

use roundhouse_model::{Batch, CellId, MeasureId};
use roundhouse_protocol::{Checkpoint, GraphEntry, Holding, Receipt};

use crate::{Closing, Ledger};

const LAYOUTS_PER_GENERATION: u32 = 10_000_000;

impl Ledger {
    /// The number of the generation that this ledger has reached.
    pub fn generation(&self) -> u16 {
        self.open_batch.generation()
    }

    /// The graphs whose stable checkpoint is not whole among the `found`, each with the newest later one that is, if any.
    ///
    /// The workers drop a checkpoint once the next is stable, which a log that has survived may never have heard.
    pub fn stranded(&self, found: &BTreeSet<Holding>) -> Vec<(MeasureId, Option<Batch>)> {
        let stranded = self.measures().filter(|&measure| self.may_adopt(measure)).filter_map(|measure| {
            let cells = || (0..).map(CellId).take(self.track(measure).policy.grid.cell_count());
            let is_whole = |&batch: &Batch| cells().all(|cell| found.contains(&Holding { measure, cell, batch }));
            let is_later = |batch: &Batch| {
                *batch > self.stable(measure) && !self.lost_batches.iter().any(|lost| lost.contains(batch))
            };
            let batches = found.iter().filter(|it| (it.measure, it.cell) == (measure, CellId(0))).map(|it| it.batch);
            (!is_whole(&self.stable(measure))).then(|| (measure, batches.filter(is_later).filter(is_whole).max()))
        });
        stranded.collect()
    }

    /// Makes the checkpoint at `batch` the stable one, in place of the jobs and updates that are in it.
    pub(crate) fn adopt(&mut self, measure: MeasureId, batch: Batch) {
        if !self.has(measure) || !self.may_adopt(measure) || batch <= self.stable(measure) {
            return;
        }
        let (open_batch, index, now_ms) = (self.open_batch, self.end.index, self.now_ms);
        let track = self.track_mut(measure);
        let is_known = batch <= track.results.newest() || track.in_flight.iter().any(|it| it.job.batch == batch);
        // Otherwise it was made after all that this log has, or has rightly.
        let through = if is_known { batch } else { open_batch };
        if !is_known {
            track.close(through, false, index, now_ms);
        }
        track.skip_jobs_through(through);
        let closed_at = track.trail.drop_through(through);
        let part = self.seats.edit(measure);
        (part.stable, part.pending) = (Checkpoint { batch, closed_at }, part.pending.filter(|&it| it > through));
    }

    fn may_adopt(&self, measure: MeasureId) -> bool {
        let board = self.board();
        board.measures[&measure].has_checkpoint()
            && board.handover_from(measure).or(board.handover_to(measure)).is_none()
    }

    /// Gives new numbers to the open batch, and to every closed one that the lost history may have closed otherwise.
    ///
    /// The log that survived may end in a deposed leader's entries, which were never committed. A close among them
    /// names a batch that the others have filled differently, and published. Only a result proves a close: it is
    /// reported by cells, and they are fed nothing uncommitted.
    pub(crate) fn begin(&mut self, generation: u16) {
        if generation <= self.generation() {
            return;
        }
        // A graph's first result is the ledger's own, and proves nothing.
        let reported =
            self.board().measures.iter().filter(|&(&measure, part)| self.newest(measure) > part.graph.created);
        let proved = reported.map(|(&measure, _)| self.newest(measure)).max().unwrap_or_default();
        let renumber = |batch: &mut Batch| {
            if *batch > proved {
                *batch = batch.in_generation(generation);
            }
        };
        self.lost_batches.push(proved.next()..Batch(0).in_generation(generation));
        renumber(&mut self.open_batch);
        self.tickets.begin(generation);
        // A position is also the version of a source, which a client may have kept from the lost history.
        self.position = Batch(0).in_generation(generation).0;
        for measure in self.measures() {
            let is_adopted = self.may_adopt(measure) && self.stable(measure) > self.newest(measure);
            let (track, position) = (self.tracks.get_mut(&measure).expect("it is a measure"), &mut self.position);
            track.renumber(renumber);
            // The lost history may have given the position of an uncommitted request to another of the same source.
            track.sources.renumber(|receipt| {
                if receipt.batch > proved {
                    *position += 1;
                    *receipt = Receipt { batch: receipt.batch.in_generation(generation), position: *position };
                }
            });
            let part = self.seats.edit_catalogue().get_mut(&measure).expect("the graph is in the catalogue");
            let GraphEntry { created, since, .. } = Arc::make_mut(&mut part.graph);
            part.pending.iter_mut().chain([created, since]).for_each(renumber);
            // An export that is stable has its files already, and so has a checkpoint that was adopted.
            (!part.runners.is_empty() && !is_adopted).then(|| renumber(&mut part.stable.batch));
        }
        let board = self.board().clone();
        let unsaved = self.seats.edit_handovers().iter_mut().filter(|handover| board.runs_old_cells(**handover));
        unsaved.flat_map(|handover| &mut handover.saved_as).for_each(renumber);
        // A layout's first checkpoint is of an old batch, so it is by its number that it must differ from a lost one's.
        self.seats.skip_to(MeasureId(u32::from(generation).saturating_mul(LAYOUTS_PER_GENERATION)));
        // Plain reads wait for a result of this generation. The leader sees to that, unless batches are manual. Then only a
        // client may say where its updates' batch ends, but an empty one is nobody's.
        if self.is_manual && self.tracks.values().all(|track| !track.has_updates) {
            let _or_jobs_are_waiting = self.close(&Closing::default());
        }
    }
}
