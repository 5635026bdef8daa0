//! Going on from the lost history's checkpoints, after a forced recovery.
//!
//! The workers may have checkpoints that the surviving log has never heard of. They have then dropped the one that it names, as
//! they do when a graph has moved or been dropped. Each graph *adopts* its newest checkpoint that is whole, on whichever layout,
//! unless the log can make that again. If it has none and needs one, it is *stranded*, and takes no updates, as it could never
//! publish them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{Batch, CellId, MeasureId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Checkpoint, GraphEntry, Holding, Inventory, MeasureBoard, Positions, Provenance};

use crate::needs::Depth;
use crate::{Command, Duty, Ledger, Task};

/// How far a checkpoint can be relied on, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Grade {
    /// It has failed its check. That makes it the last resort, as the fault may have been the read's.
    Damaged,
    /// It needs a node that was named as lost. The operator has given up what only such nodes have, so it serves only a graph
    /// that could not go on otherwise.
    GivenUp,
    Sound,
}

/// What the workers' disks hold together.
#[derive(Default)]
pub struct Remains {
    /// Each file, as its best copy is.
    files: BTreeMap<Holding, Grade>,
    layouts: BTreeMap<MeasureId, MeasureBoard>,
    exports: BTreeSet<(MeasureId, Batch)>,
    provenances: BTreeMap<(MeasureId, Batch), Provenance>,
}

impl Remains {
    /// Takes in one worker's.
    pub fn add(&mut self, inventory: Inventory) {
        self.add_as(Grade::Sound, inventory);
    }

    /// Takes in that of a worker which was named as lost.
    pub fn add_given_up(&mut self, inventory: Inventory) {
        self.add_as(Grade::GivenUp, inventory);
    }

    fn add_as(
        &mut self,
        if_intact: Grade,
        Inventory { checkpoints, exports, layouts, provenances, damaged, .. }: Inventory,
    ) {
        self.provenances.extend(provenances.into_iter().map(|(it, provenance)| ((it.measure, it.batch), provenance)));
        for file in checkpoints {
            let grade = if damaged.contains(&file) { Grade::Damaged } else { if_intact };
            self.files.entry(file).and_modify(|best| *best = grade.max(*best)).or_insert(grade);
        }
        self.exports.extend(exports.iter().map(|it| (it.measure, it.batch)));
        for noted in layouts.into_iter().flatten() {
            // An old layout that has been stopped has no runners left to go by.
            if !noted.part.runners.is_empty() {
                self.layouts.insert(noted.measure, noted.part);
            }
        }
    }

    /// The sound checkpoints of all layouts that are noted.
    pub(crate) fn noted_checkpoints(&self) -> impl Iterator<Item = (Batch, MeasureId, &MeasureBoard)> {
        let firsts = self.files.keys().filter(|it| it.cell == CellId(0));
        let noted = firsts.filter_map(|it| Some((it.batch, it.measure, self.layouts.get(&it.measure)?)));
        noted.filter(|&(batch, id, part)| self.is_sound(id, part, batch) && !self.exports.contains(&(id, batch)))
    }

    /// The graph that has the layout `measure`, by the notes.
    pub(crate) fn noted_graph(&self, measure: MeasureId) -> Option<&GraphEntry> {
        self.layouts.get(&measure).map(|part| &*part.graph)
    }

    /// The number after those of all layouts that have left a trace.
    pub(crate) fn first_unused(&self) -> MeasureId {
        let used = self.files.keys().map(|it| it.measure).chain(self.layouts.keys().copied());
        used.max().map_or(MeasureId(0), MeasureId::next)
    }

    /// What a checkpoint says of its requests, if some node can read that in its file.
    pub fn provenance(&self, measure: MeasureId, batch: Batch) -> Option<Provenance> {
        self.provenances.get(&(measure, batch)).cloned()
    }

    /// That of a checkpoint's worst file, or none if one is missing.
    fn grade(&self, measure: MeasureId, part: &MeasureBoard, batch: Batch) -> Option<Grade> {
        let cells = (0..).map(CellId).take(part.graph.layout.setup.grid.cell_count());
        cells.map(|cell| self.files.get(&Holding { measure, cell, batch }).copied()).min().flatten()
    }

    pub(crate) fn is_whole(&self, measure: MeasureId, part: &MeasureBoard, batch: Batch) -> bool {
        self.grade(measure, part, batch).is_some()
    }

    fn is_sound(&self, measure: MeasureId, part: &MeasureBoard, batch: Batch) -> bool {
        self.grade(measure, part, batch) == Some(Grade::Sound)
    }
}

/// Whether two entries are of one graph. Numbers do not tell: the last entries of a log may never have been committed, and the
/// lost history has then given their numbers to others.
pub(crate) fn is_same_graph(one: &GraphEntry, other: &GraphEntry) -> bool {
    let marks = |graph: &GraphEntry| (graph.id, graph.created.in_generation(0));
    (&one.name, &one.definition, marks(one)) == (&other.name, &other.definition, marks(other))
}

/// On how many nodes each cell of a layout ran. It may have been `noted` while a cell was waiting for room.
pub(crate) fn noted_copies(noted: &MeasureBoard) -> usize {
    if noted.runners[0].is_empty() { noted.relays[0].len() } else { noted.runners[0].len() }
}

impl Ledger {
    /// The entries that each graph needs whose stable checkpoint is not whole among the `remains`, or is damaged while another
    /// is not, or which has a sound one there with more than this log has.
    ///
    /// Those come first that free the numbers which the lost history has given to other graphs.
    pub fn adoptions(&self, remains: &Remains) -> Vec<Command> {
        self.adoptions_after_cut(remains, self.cut())
    }

    /// The same for a log that is cut at the entry `cut`. If it has lost its end, that may be later than this ledger allows.
    pub fn adoptions_after_cut(&self, remains: &Remains, cut: u64) -> Vec<Command> {
        let (vacancies, mut ledger) = (self.vacancies(remains), Cow::Borrowed(self));
        vacancies.iter().for_each(|&(measure, to)| ledger.to_mut().vacate(measure, to));
        let vacate = |(measure, to)| Command::Vacate(measure, to);
        vacancies.into_iter().map(vacate).chain(ledger.adoptions_as_numbered(remains, cut)).collect()
    }

    fn adoptions_as_numbered(&self, remains: &Remains, cut: u64) -> Vec<Command> {
        let mut plans = Vec::from_iter(self.graphs().filter_map(|measure| {
            let (oldest, best) = (self.oldest_layout(measure), self.best_checkpoint(measure, remains, cut));
            let part = &self.board().measures[&oldest];
            let own =
                if part.has_checkpoint() { remains.grade(oldest, part, part.stable.batch) } else { Some(Grade::Sound) };
            let is_cut = |id| self.track(id).trail.first_needed().is_some_and(|first| first <= cut);
            // Its own is of no use without the entries after it.
            let own = own.filter(|_| !is_cut(measure) && !is_cut(oldest));
            let is_better = |(batch, layout, part)| {
                let has_more =
                    !self.makes_again(measure, batch, layout, remains) && remains.is_sound(layout, part, batch);
                has_more || (own == Some(Grade::Damaged) && remains.grade(layout, part, batch) > own)
            };
            (own.is_none() || best.is_some_and(is_better)).then_some((best, measure))
        }));
        // Layouts enter the catalogue in the order of their numbers.
        plans.sort_by_key(|&(best, _)| best.map(|(_, layout, _)| layout));
        let command = |(best, measure): (Option<(_, _, &MeasureBoard)>, _)| match best {
            None => self.late_stabilize(measure, remains, cut).unwrap_or(Command::Strand(measure)),
            Some((batch, layout, part))
                if self.is_present_layout(measure, layout, part) && self.may_adopt(measure, batch) =>
            {
                Command::Adopt(measure, batch, remains.provenance(layout, batch))
            }
            Some((batch, layout, part)) => {
                Command::AdoptMoved(measure, layout, Box::new(part.clone()), batch, remains.provenance(layout, batch))
            }
        };
        plans.into_iter().map(command).collect()
    }

    /// The entry that makes stable what the layout that a graph is leaving has pending, if that is whole. A lost history that
    /// never made the move has dropped the checkpoint before it.
    fn late_stabilize(&self, measure: MeasureId, remains: &Remains, cut: u64) -> Option<Command> {
        let from = self.board().handover_to(measure).filter(|handover| handover.saved_as.is_none())?.from;
        let batch = self.reported_checkpoint(from).filter(|&batch| !self.replays_through(cut, measure, batch))?;
        remains.is_whole(from, &self.board().measures[&from], batch).then_some(Command::Stabilize(from, batch))
    }

    /// Whether only a note can say whose checkpoints those of `measure` are.
    pub fn needs_note(&self, measure: MeasureId) -> bool {
        self.board().measures.get(&measure).is_none_or(|part| !part.has_checkpoint() && part.graph.needs_note())
    }

    /// The layout that the graph under `measure` is leaving, or else that one.
    fn oldest_layout(&self, measure: MeasureId) -> MeasureId {
        self.board().handover_to(measure).map_or(measure, |handover| handover.from)
    }

    /// Whether `batch` is published, or is that of a job in flight on either layout of the graph under `measure`.
    fn has_job(&self, measure: MeasureId, batch: Batch) -> bool {
        [measure, self.oldest_layout(measure)].into_iter().any(|id| self.track(id).has_job(batch))
    }

    /// Whether that job also has the requests of the checkpoint that `layout` has at `batch`.
    fn makes_again(&self, measure: MeasureId, batch: Batch, layout: MeasureId, remains: &Remains) -> bool {
        let saved = remains.provenances.get(&(layout, batch));
        [measure, self.oldest_layout(measure)].into_iter().any(|id| self.track(id).has_job_of(batch, saved))
    }

    /// Whether no other graph than that under `measure` has the number `layout`.
    pub(crate) fn is_free_for(&self, measure: MeasureId, layout: MeasureId) -> bool {
        !self.has(layout) || [measure, self.oldest_layout(measure)].contains(&layout)
    }

    pub(crate) fn is_present_layout(&self, measure: MeasureId, layout: MeasureId, part: &MeasureBoard) -> bool {
        layout == measure && part.graph.layout == self.board().measures[&measure].graph.layout
    }

    /// The newest whole checkpoint of the best grade that the graph under `measure` could go on from, and its layout.
    fn best_checkpoint<'a>(
        &'a self,
        measure: MeasureId,
        remains: &'a Remains,
        cut: u64,
    ) -> Option<(Batch, MeasureId, &'a MeasureBoard)> {
        let (parts, own) = (&self.board().measures, [measure, self.oldest_layout(measure)]);
        let unnoted = parts.iter().filter(move |&(id, _)| own.contains(id) && !remains.layouts.contains_key(id));
        let layouts = remains.layouts.iter().chain(unnoted.filter(|&(&id, _)| !self.needs_note(id)));
        let layouts =
            layouts.filter(|(_, part)| is_same_graph(&part.graph, &parts[&measure].graph) && !part.runners.is_empty());
        let checkpoints = layouts.flat_map(|(&layout, part)| {
            let firsts = remains.files.keys().filter(move |it| (it.measure, it.cell) == (layout, CellId(0)));
            firsts.map(move |it| (it.batch, layout, part))
        });
        let is_usable = |&(batch, layout, part): &(Batch, MeasureId, &MeasureBoard)| {
            let may_adopt = match self.is_present_layout(measure, layout, part) {
                true => self.may_adopt(measure, batch),
                false => self.may_adopt_moved(measure, layout, batch),
            };
            // One that this log has never made takes the place of all its updates.
            let is_replayed_on = !may_adopt || self.makes_again(measure, batch, layout, remains);
            (may_adopt || self.may_replay_on(measure, layout, part, batch))
                && !(is_replayed_on && self.replays_through(cut, measure, batch))
                && remains.is_whole(layout, part, batch)
                && !remains.exports.contains(&(layout, batch))
        };
        checkpoints
            .filter(is_usable)
            .max_by_key(|&(batch, layout, part)| (remains.grade(layout, part, batch), batch, layout))
    }

    /// Whether the graph under `measure` has updates after `batch` that are in the entry `cut` or an earlier one.
    fn replays_through(&self, cut: u64, measure: MeasureId, batch: Batch) -> bool {
        let left = Some(self.oldest_layout(measure)).filter(|&left| batch < self.newest_job(left));
        let mut firsts =
            left.into_iter().chain([measure]).filter_map(|id| self.track(id).trail.first_needed_after(batch));
        firsts.any(|first| first <= cut)
    }

    /// The test for a lost batch also turns an entry away that comes late, after the generation has begun.
    fn may_adopt(&self, measure: MeasureId, batch: Batch) -> bool {
        self.is_graph(measure) && !self.is_lost(batch) && self.may_go_on(measure, batch)
    }

    /// The lost history may have made this log's last move at an earlier batch, and the jobs after that are not this layout's.
    pub(crate) fn may_go_on(&self, measure: MeasureId, batch: Batch) -> bool {
        batch > self.stable(measure)
            && (!self.has_job(measure, batch) || self.track(measure).trail.reaches_back_to(batch))
    }

    fn may_adopt_moved(&self, from: MeasureId, to: MeasureId, batch: Batch) -> bool {
        if !self.is_graph(from) || self.is_lost(batch) {
            return false;
        }
        let reached = self.stable(from).max(self.newest_job(from));
        match to >= self.board().next_measure {
            // A later layout begins where the jobs of this one end.
            true => batch >= reached,
            // The lost history has never made this log's last move.
            false => batch > reached && self.is_free_for(from, to),
        }
    }

    pub(crate) fn is_lost(&self, batch: Batch) -> bool {
        self.lost_batches.iter().any(|lost| lost.contains(&batch))
    }

    /// Makes the checkpoint at `batch` the stable one, in place of the jobs and updates that are in it.
    ///
    /// If the graph is moving, the move ends here.
    pub(crate) fn adopt(&mut self, measure: MeasureId, batch: Batch, provenance: Option<&Provenance>) {
        if !self.may_adopt(measure, batch) {
            return;
        }
        self.keep_numbering();
        if let Some(handover) = self.board().handover_to(measure) {
            self.remove_track(handover.from);
        }
        let is_known = self.track(measure).has_job_of(batch, provenance);
        self.adopt_positions(measure, batch, is_known, provenance.map(|saved| &saved.positions));
        let (open_batch, index, now_ms) = (self.open_batch, self.end.index, self.now_ms);
        let track = self.track_mut(measure);
        // Otherwise it was made after all that this log has, or has rightly.
        let through = if is_known { batch } else { open_batch };
        if !is_known {
            // How many updates it has is lost. With none at all, a move would take it for empty.
            track.saved_updates = track.saved_updates.max(1);
            track.close(through, false, index, now_ms);
            track.dropped_through = through;
            track.is_past_dropped |= batch.generation() > open_batch.generation();
        }
        track.skip_jobs_through(through);
        track.needs.is_guess |= batch > track.results.newest();
        (track.is_stranded, track.is_halted) = (false, false);
        // An earlier recovery may have gone on from a shorter log than this. Its cells never had this one's last results.
        if batch.generation() > open_batch.generation() {
            track.results.withhold_before(batch, index);
        }
        let closed_at = track.trail.drop_through(through);
        let part = self.seats.edit_catalogue().get_mut(&measure).expect("the graph is in the catalogue");
        (part.stable, part.pending) = (Checkpoint { batch, closed_at }, part.pending.filter(|&it| it > through));
        // No import is left, and that one's batch may be given a new number, which would put it after the checkpoint.
        Arc::make_mut(&mut part.graph).since = part.graph.created;
    }

    /// The same for a checkpoint of the layout `to`, to which the lost history has moved the graph. It has the nodes of `noted`.
    pub(crate) fn adopt_moved(
        &mut self,
        from: MeasureId,
        to: MeasureId,
        noted: &MeasureBoard,
        batch: Batch,
        provenance: Option<&Provenance>,
    ) {
        let is_after_all_jobs = self.may_adopt_moved(from, to, batch);
        if !is_after_all_jobs && !self.may_replay_on(from, to, noted, batch) {
            return;
        }
        self.keep_numbering();
        let (index, now_ms, old) = (self.end.index, self.now_ms, self.board().measures[&from].graph.clone());
        let track = self.track(from);
        let policy = Policy { grid: noted.graph.layout.setup.grid, copies: noted_copies(noted), ..track.policy };
        // The first job says what the new cells really need.
        let need = track.needs.need(Depth::Settled);
        let has_import = track.newest_job() > old.created;
        let track = match is_after_all_jobs {
            true => self.track_mut(from).successor(policy, need, has_import, (from, index), now_ms).0,
            false => self.whole_track(from, policy),
        };
        let former_ids = old.former_ids.iter().copied().chain([from]).filter(|&former| former < to).collect();
        let graph = Arc::new(GraphEntry { layout: noted.graph.layout, former_ids, ..GraphEntry::clone(&old) });
        let duties = self.duties_as_noted(to, noted);
        let older = self.board().handover_to(from).map(|handover| handover.from);
        older.into_iter().chain([from]).for_each(|layout| self.remove_track(layout));
        self.tracks.insert(to, track);
        let part = MeasureBoard::unplaced(graph, Checkpoint { batch: old.created, ..Checkpoint::default() });
        let next_measure = self.board().next_measure;
        self.seats.add_graph(to, part, duties.into_iter());
        self.seats.skip_to(next_measure);
        self.adopt(to, batch, provenance);
        self.track_mut(to).needs.is_guess = true;
    }

    /// Takes the positions that are `saved` in the checkpoint at `batch`, unless this log leads up to just that.
    ///
    /// A position that is behind its graph repeats records, but one that is ahead loses them.
    fn adopt_positions(&mut self, measure: MeasureId, batch: Batch, has_job: bool, saved: Option<&Positions>) {
        let (open_batch, none) = (self.open_batch, Positions::new());
        let saved = saved.unwrap_or(&none);
        // A close without a result may never have been committed, nor the requests before it.
        let ordered = self.checkpoint_positions(measure, batch).map(|it| it.positions);
        let logged = ordered.or_else(|| self.positions_at(measure, batch));
        let is_alike = has_job && logged.as_ref() == Some(saved);
        if batch > self.newest(measure) && !is_alike {
            self.track_mut(measure).sources.adopt(saved, has_job.then_some(batch), open_batch);
        }
    }

    /// The duties that `noted` gives out. Those whose nodes have all left go round the workers, and the leader moves them on.
    pub(crate) fn duties_as_noted(&self, measure: MeasureId, noted: &MeasureBoard) -> Vec<(NodeId, Duty)> {
        let is_worker = |node: &NodeId| self.seats.is_worker(*node);
        let (mut stand_ins, mut duties) = (self.seats.members.keys().copied().filter(is_worker).cycle(), Vec::new());
        for (task, places) in [(Task::Run, &noted.runners), (Task::Keep, &noted.keepers), (Task::Relay, &noted.relays)]
        {
            for (number, nodes) in (0..).zip(places) {
                let mut holders = Vec::from_iter(nodes.iter().copied().filter(is_worker));
                holders.extend(holders.is_empty().then(|| stand_ins.next()).flatten());
                duties.extend(holders.into_iter().map(|node| (node, Duty { measure, task, number })));
            }
        }
        duties
    }

    /// Whether the stable checkpoint of `measure` is the lost history's, and after all its results.
    pub(crate) fn has_adopted(&self, measure: MeasureId) -> bool {
        self.is_graph(measure)
            && self.board().measures[&measure].has_checkpoint()
            && self.stable(measure) > self.newest(measure)
    }
}
