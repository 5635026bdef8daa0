//! Carrying on after a forced recovery, without using a batch's number twice.

use std::ops::Range;
use std::sync::Arc;

use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{Era, GraphEntry, Receipt};

use crate::{ClusterState, Remains};

/// The numbers of layouts would not last for all generations at this rate, so the later ones get fewer.
const LAYOUTS_PER_EARLY_GENERATION: u32 = 10_000_000;
const EARLY_GENERATIONS: u16 = 100;
const LAYOUTS_PER_LATE_GENERATION: u32 = 50_000;

fn first_layout(generation: u16) -> LayoutId {
    let early = generation.min(EARLY_GENERATIONS);
    let late = generation - early;
    LayoutId(u32::from(early) * LAYOUTS_PER_EARLY_GENERATION + u32::from(late) * LAYOUTS_PER_LATE_GENERATION)
}

impl ClusterState {
    /// The number of the last forced recovery, as the configuration has it.
    pub fn recovery_number(&self) -> u16 {
        Batch(self.tickets.newest).generation()
    }

    /// The generation of its batches' numbers. Every forced recovery raises it, and so does a restore.
    pub fn generation(&self) -> u16 {
        self.open_batch.generation()
    }

    /// Whether a forced recovery has given up the number `batch`.
    pub(crate) fn is_lost(&self, batch: Batch) -> bool {
        self.lost_batches.iter().any(|lost| lost.contains(&batch))
    }

    /// `receipt` with the number that forced recoveries have given its batch, unless the graph has gone on from a checkpoint after that.
    ///
    /// A result of an earlier batch would pass the old number. It is worked out for each answer, so the state is that of any release.
    pub(crate) fn renumbered(&self, measure: LayoutId, receipt: Receipt) -> Receipt {
        if self.has(measure) && receipt.batch <= self.graph(measure).dropped_through {
            return receipt;
        }
        let renumber = |batch: Batch, lost: &Range<Batch>| match lost.contains(&batch) {
            true => batch.in_generation(lost.end.generation()),
            false => batch,
        };
        Receipt { batch: self.lost_batches.iter().fold(receipt.batch, renumber), ..receipt }
    }

    /// Notes that the batches' numbers go on from `first`.
    pub(crate) fn begin_era(&mut self, first: Batch) {
        if self.has_format_16() && first.generation() > 0 {
            let era = Era { recovery: self.recovery_number(), first };
            self.placement_state.edit_whole().eras.push(era);
        }
    }

    /// Gives other numbers to the layouts whose own the lost history has given to other graphs.
    pub(super) fn vacate_contested(&mut self, remains: &Remains) {
        for measure in self.graphs() {
            if remains.layouts.get(&measure).is_some_and(|noted| !self.is_noted_as(measure, &noted.graph)) {
                self.vacate(measure, remains.first_unused().max(self.placement().next_measure));
            }
        }
    }

    /// Gives a layout the unused number `to`, unless it has a checkpoint, whose files are named by its own.
    pub(super) fn vacate(&mut self, measure: LayoutId, to: LayoutId) {
        let part = &self.placement().measures[&measure];
        if !part.has_checkpoint() {
            self.renumber_layout(measure, to, part.graph.clone());
        }
    }

    /// Whether `measure` has had no job since the last forced recovery or restore, or since an upgrade withdrew its results.
    pub(crate) fn is_outdated(&self, measure: LayoutId) -> bool {
        self.newest_job(measure).generation() < self.generation() || self.lacks_readable_job(measure)
    }

    /// Whether any cell has reported on `measure`. A graph's first result is the cluster state's own, and proves nothing.
    pub(crate) fn has_reported(&self, measure: LayoutId) -> bool {
        self.newest(measure) > self.placement().measures[&measure].graph.created
    }

    /// Whether the entry that gave a layout the number `measure` has surely been committed, as the close of `proved` has.
    fn is_number_proved(&self, measure: LayoutId, proved: Batch) -> bool {
        let (part, oldest) = (&self.placement().measures[&measure], self.layout_state(measure).in_flight.front());
        let has_proved_job = self.has_reported(measure) || oldest.is_some_and(|it| it.job.batch <= proved);
        !part.graph.needs_note()
            || part.has_checkpoint()
            || (part.graph.former_ids.is_empty() && part.graph.created < proved)
            // A layout that is importing has taken those over from another.
            || (has_proved_job && !self.is_importing(measure))
    }

    /// The last batch whose close has surely been committed.
    pub(crate) fn last_proved(&self) -> Batch {
        // The last job of a dropped graph may be of a manual batch that is still open.
        self.measures()
            .filter(|&id| self.has_reported(id) && !self.is_dropped(id))
            .map(|id| self.newest(id))
            .max()
            .unwrap_or_default()
    }

    /// Gives new numbers to the open batch, and to every closed one that the lost history may have closed otherwise.
    ///
    /// The log that survived may end in a deposed leader's entries, which were never committed. A close among them
    /// names a batch that the others have filled differently, and published. Only a result proves a close: it is
    /// reported by cells, and they are fed nothing uncommitted.
    pub(crate) fn begin(&mut self, recovery_number: u16) {
        if recovery_number <= self.recovery_number() {
            return;
        }
        // A checkpoint that was adopted may be from after a restore which this log lacks.
        let after_checkpoints = self.measures().map(|measure| self.stable(measure).generation().saturating_add(1));
        let next = self.generation().saturating_add(recovery_number - self.recovery_number());
        let generation = after_checkpoints.fold(next, u16::max);
        let proved = self.last_proved();
        let renumber = |batch: &mut Batch| {
            if *batch > proved {
                *batch = batch.in_generation(generation);
            }
        };
        self.lost_batches.push(proved.next()..Batch(0).in_generation(generation));
        self.note_skipped_jobs(proved);
        renumber(&mut self.open_batch);
        self.clock.batches_mut().for_each(renumber);
        self.tickets.begin(recovery_number, self.has_forgotten_writers());
        self.begin_era(Batch(0).in_generation(generation));
        self.rollback_witness = None;
        // A position is also the version of a source, which a client may have kept from the lost history.
        self.position = Batch(0).in_generation(recovery_number).0;
        for measure in self.measures() {
            let (is_adopted, created) = (self.has_adopted(measure), self.placement().measures[&measure].graph.created);
            // What a dropped graph has published keeps its number, which its files have.
            let published = self.is_dropped(measure).then(|| self.newest(measure));
            // A checkpoint proves that its graph was created, and must stay after that.
            let renumber = |batch: &mut Batch| {
                if !(is_adopted && *batch == created) && Some(*batch) > published {
                    renumber(batch);
                }
            };
            self.layout_state_mut(measure).renumber(renumber);
            if let Some(graph) = self.states.graphs.get_mut(&measure) {
                graph.renumber(renumber);
                // The lost history may have given the position of an uncommitted request to another of the same source.
                graph.sources.renumber(|receipt| {
                    if receipt.batch > proved {
                        self.position += 1;
                        *receipt = Receipt { batch: receipt.batch.in_generation(generation), position: self.position };
                    }
                });
            }
            let part = self.placement_state.edit_catalogue().get_mut(&measure).expect("the graph is in the catalogue");
            let GraphEntry { created, since, .. } = Arc::make_mut(&mut part.graph);
            part.pending.iter_mut().chain([created, since]).for_each(renumber);
            // An export that is stable has its files already, and so has a checkpoint that was adopted.
            (!part.replica_nodes.is_empty() && !is_adopted).then(|| renumber(&mut part.stable.batch));
        }
        let placement = self.placement().clone();
        let unsaved =
            self.placement_state.edit_migrations().iter_mut().filter(|migration| placement.runs_old_cells(**migration));
        unsaved.flat_map(|migration| &mut migration.saved_as).for_each(renumber);
        // A layout's first checkpoint is of an old batch, so it is by its number that it must differ from a lost one's.
        self.placement_state.skip_to(first_layout(recovery_number));
        // That goes for a move at this log's end too, as the lost history may have given its number to another.
        let unproved = placement.migrations.iter().filter(|migration| placement.runs_old_cells(**migration));
        unproved.for_each(|migration| self.reimport(migration.to));
        // Any other number that nothing proves may be another graph's in the lost log, which a later recovery can keep.
        for measure in self.graphs().filter(|&id| id < first_layout(recovery_number)) {
            if !self.is_number_proved(measure, proved) {
                self.vacate(measure, self.placement().next_measure);
            }
        }
        // All nodes have started anew and run no cell yet, so none has room to give back.
        self.placement_state.members.values_mut().for_each(|member| member.dropped.clear());
        // Plain reads wait for a result of this generation. The leader sees to that, unless batches are manual. Then only a
        // client may say where its updates' batch ends, but an empty one is nobody's.
        self.is_job_owed |= self.is_manual && self.graphs().all(|measure| !self.graph(measure).has_updates);
    }
}
