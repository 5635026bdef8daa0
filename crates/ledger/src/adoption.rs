//! Going on from the lost history's checkpoints, after a forced recovery.
//!
//! The workers drop a checkpoint once the next is stable, or its graph has moved or been dropped. A log that has survived may
//! never have heard of that. Its graph then *adopts* the newest checkpoint that is whole, on whichever layout. If there is none
//! the graph is *stranded*, and takes no updates, as it could never publish them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{Batch, CellId, MeasureId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Checkpoint, GraphEntry, Holding, Inventory, MeasureBoard};

use crate::needs::Depth;
use crate::{Command, Duty, Ledger, Task};

/// What the workers' disks hold together.
#[derive(Default)]
pub struct Remains {
    files: BTreeSet<Holding>,
    layouts: BTreeMap<MeasureId, MeasureBoard>,
    exports: BTreeSet<(MeasureId, Batch)>,
}

impl Remains {
    /// Takes in one worker's.
    pub fn add(&mut self, Inventory { checkpoints, exports, layouts }: Inventory) {
        self.files.extend(checkpoints);
        self.exports.extend(exports.iter().map(|it| (it.measure, it.batch)));
        for noted in layouts {
            // An old layout that has been stopped has no runners left to go by.
            if !noted.part.runners.is_empty() {
                self.layouts.insert(noted.measure, noted.part);
            }
        }
    }

    fn is_whole(&self, measure: MeasureId, part: &MeasureBoard, batch: Batch) -> bool {
        let mut cells = (0..).map(CellId).take(part.graph.layout.setup.grid.cell_count());
        cells.all(|cell| self.files.contains(&Holding { measure, cell, batch }))
    }
}

impl Ledger {
    /// The entries that each graph needs whose stable checkpoint is not whole among the `remains`.
    pub fn adoptions(&self, remains: &Remains) -> Vec<Command> {
        let board = self.board();
        let mut plans = Vec::from_iter(self.graphs().filter_map(|measure| {
            let oldest = board.handover_to(measure).map_or(measure, |handover| handover.from);
            let part = &board.measures[&oldest];
            let is_sound = !part.has_checkpoint() || remains.is_whole(oldest, part, part.stable.batch);
            (!is_sound).then(|| (self.best_checkpoint(measure, remains), measure))
        }));
        // Layouts enter the catalogue in the order of their numbers.
        plans.sort();
        let command = |(best, measure)| match best {
            None => Command::Strand(measure),
            Some((layout, batch)) if layout == measure => Command::Adopt(measure, batch),
            Some((layout, batch)) => {
                Command::AdoptMoved(measure, layout, Box::new(remains.layouts[&layout].clone()), batch)
            }
        };
        plans.into_iter().map(command).collect()
    }

    /// The newest whole checkpoint that the graph under `measure` could go on from, and its layout.
    fn best_checkpoint(&self, measure: MeasureId, remains: &Remains) -> Option<(MeasureId, Batch)> {
        let (board, stable) = (self.board(), self.stable(measure));
        let (own, newest_job) = (&board.measures[&measure], self.newest_job(measure));
        // A move at this log's end may never have been committed, and its number given to another.
        let is_own = remains.layouts.get(&measure).is_none_or(|noted| noted.graph.layout == own.graph.layout);
        let is_heir = |graph: &GraphEntry| graph.name == own.graph.name && graph.former_ids.contains(&measure);
        let later = remains.layouts.range(board.next_measure..).filter(|(_, part)| is_heir(&part.graph));
        let layouts = later.map(|(&layout, part)| (layout, part)).chain(is_own.then_some((measure, own)));
        let checkpoints = layouts.flat_map(|(layout, part)| {
            let firsts = remains.files.iter().filter(move |it| (it.measure, it.cell) == (layout, CellId(0)));
            firsts.map(move |it| (layout, it.batch)).filter(move |&(_, batch)| remains.is_whole(layout, part, batch))
        });
        let is_usable = |&(layout, batch): &(MeasureId, Batch)| {
            // A later layout begins where the jobs of this one end.
            (if layout == measure { batch > stable } else { batch >= stable.max(newest_job) })
                && !remains.exports.contains(&(layout, batch))
                && !self.lost_batches.iter().any(|lost| lost.contains(&batch))
        };
        checkpoints.filter(is_usable).max()
    }

    /// Makes the checkpoint at `batch` the stable one, in place of the jobs and updates that are in it.
    ///
    /// If the graph is moving, the move ends here.
    pub(crate) fn adopt(&mut self, measure: MeasureId, batch: Batch) {
        if !self.is_graph(measure) || batch <= self.stable(measure) {
            return;
        }
        if let Some(handover) = self.board().handover_to(measure) {
            self.remove_track(handover.from);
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
        track.is_stranded = false;
        let closed_at = track.trail.drop_through(through);
        let part = self.seats.edit_catalogue().get_mut(&measure).expect("the graph is in the catalogue");
        (part.stable, part.pending) = (Checkpoint { batch, closed_at }, part.pending.filter(|&it| it > through));
        // No import is left, and that one's batch may be given a new number, which would put it after the checkpoint.
        Arc::make_mut(&mut part.graph).since = part.graph.created;
    }

    /// The same for a checkpoint of the layout `to`, to which the lost history has moved the graph. It has the nodes of `noted`.
    pub(crate) fn adopt_moved(&mut self, from: MeasureId, to: MeasureId, noted: &MeasureBoard, batch: Batch) {
        if !self.is_graph(from) || to < self.board().next_measure {
            return;
        }
        let (index, now_ms, old) = (self.end.index, self.now_ms, self.board().measures[&from].graph.clone());
        let track = self.track_mut(from);
        let policy = Policy { grid: noted.graph.layout.setup.grid, copies: noted.runners[0].len(), ..track.policy };
        // The first job says what the new cells really need.
        let need = track.needs.need(Depth::Settled);
        let (track, closed_at) = track.successor(policy, need, true, (from, index), now_ms);
        let former_ids = [&old.former_ids[..], &[from]].concat();
        let graph = Arc::new(GraphEntry { layout: noted.graph.layout, former_ids, ..GraphEntry::clone(&old) });
        let duties = self.duties_as_noted(to, noted);
        let older = self.board().handover_to(from).map(|handover| handover.from);
        older.into_iter().chain([from]).for_each(|layout| self.remove_track(layout));
        self.tracks.insert(to, track);
        let part = MeasureBoard::unplaced(graph, Checkpoint { batch: old.created, closed_at });
        self.seats.add_graph(to, part, duties.into_iter());
        self.adopt(to, batch);
    }

    /// The duties that `noted` gives out. Those whose nodes have all left go round the workers, and the leader moves them on.
    fn duties_as_noted(&self, measure: MeasureId, noted: &MeasureBoard) -> Vec<(NodeId, Duty)> {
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
