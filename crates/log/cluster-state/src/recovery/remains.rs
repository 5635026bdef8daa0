//! The checkpoints that are left on the workers' disks, whatever a log says of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{Batch, CellId, LayoutId};
use roundhouse_protocol::{Era, GraphEntry, Holding, Inventory, LayoutPlacement, NotedLayout, Provenance};

use crate::ClusterState;

/// How far a checkpoint can be relied on, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Grade {
    /// It has failed its check. That makes it the last resort, as the fault may have been the read's.
    Damaged,
    /// It needs a node that was named as lost. The operator has given up what only such nodes have, so it serves only a graph
    /// that could not go on otherwise.
    GivenUp,
    Sound,
}

/// What the workers' disks hold together.
#[derive(Clone, Default)]
pub struct Remains {
    /// Each file, as its best copy is.
    files: BTreeMap<Holding, Grade>,
    pub(crate) layouts: BTreeMap<LayoutId, LayoutPlacement>,
    /// The layouts whose graphs were last noted as dropped. Their notes have the names from before that.
    dropped: BTreeSet<LayoutId>,
    exports: BTreeSet<(LayoutId, Batch)>,
    pub(crate) provenances: BTreeMap<(LayoutId, Batch), Provenance>,
    /// Those of the latest history that any worker has noted.
    eras: Vec<Era>,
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
        Inventory { checkpoints, exports, layouts, provenances, damaged, eras, .. }: Inventory,
    ) {
        if eras.last() > self.eras.last() {
            self.eras = eras;
        }
        self.provenances.extend(provenances.into_iter().map(|(it, provenance)| ((it.measure, it.batch), provenance)));
        for file in checkpoints {
            let grade = if damaged.contains(&file) { Grade::Damaged } else { if_intact };
            self.files.entry(file).and_modify(|best| *best = grade.max(*best)).or_insert(grade);
        }
        self.exports.extend(exports.iter().map(|it| (it.measure, it.batch)));
        for mut noted in layouts.into_iter().flatten() {
            // A node that was given a dropped graph's files later has never seen who ran its cells.
            if noted.part.replica_nodes.is_empty() && noted.part.graph.is_dropped() {
                let LayoutPlacement { graph, stable, checkpoint_replicas, .. } = noted.part;
                noted.part = LayoutPlacement { checkpoint_replicas, ..LayoutPlacement::unplaced(graph, stable) };
            }
            // An old layout that has been stopped has no replica nodes left to go by.
            if !noted.part.replica_nodes.is_empty() {
                self.note(noted);
            }
        }
    }

    /// Takes in a note. Workers may have noted a graph at different times, and all its layouts get the latest name.
    fn note(&mut self, NotedLayout { measure, mut part }: NotedLayout) {
        let age = |part: &LayoutPlacement, is_dropped: bool| (part.graph.life, part.stable.batch, is_dropped);
        let rename = |part: &mut LayoutPlacement, like: &GraphEntry| {
            let name = like.former_name().into();
            part.graph = Arc::new(GraphEntry { name, life: like.life, ..GraphEntry::clone(&part.graph) });
        };
        let mark = |dropped: &mut BTreeSet<_>, id, is_dropped| {
            _ = if is_dropped { dropped.insert(id) } else { dropped.remove(&id) }
        };
        let (as_noted, mut is_dropped) = (part.graph.clone(), part.graph.is_dropped());
        rename(&mut part, &as_noted);
        for (&id, other) in &mut self.layouts {
            let is_other_dropped = self.dropped.contains(&id);
            let differs = (&other.graph.name, other.graph.life, is_other_dropped)
                != (&part.graph.name, part.graph.life, is_dropped);
            match age(other, is_other_dropped) > age(&part, is_dropped) {
                _ if !differs || !is_same_graph(&other.graph, &part.graph) => {}
                true if id == measure => return,
                true => {
                    rename(&mut part, &other.graph);
                    is_dropped = is_other_dropped;
                }
                false => {
                    rename(other, &part.graph);
                    mark(&mut self.dropped, id, is_dropped);
                }
            }
        }
        mark(&mut self.dropped, measure, is_dropped);
        self.layouts.insert(measure, part);
    }

    /// Whether this life of `graph` has ended in a drop that stands. One is undone only if the `log` has that life still going on.
    pub(super) fn stays_dropped(&self, graph: &GraphEntry, log: Option<&ClusterState>) -> bool {
        let is_it = |part: &LayoutPlacement| {
            is_same_graph(&part.graph, graph) && part.graph.life == graph.life && part.graph.name == graph.name
        };
        self.dropped.iter().any(|id| is_it(&self.layouts[id]))
            && !log.is_some_and(|log| log.graphs().any(|id| is_it(&log.placement().measures[&id])))
    }

    /// The same, with the eras of `log` as far as that goes. The workers may have noted those of a history that it has displaced.
    pub(crate) fn beside(&self, log: &ClusterState) -> Self {
        let is_later = |era: &&Era| era.first.generation() > log.generation() && era.recovery >= log.recovery_number();
        let eras = log.placement().eras.iter().chain(self.eras.iter().filter(is_later)).copied().collect();
        let mut remains = Self { eras, ..self.clone() };
        if log.rollback_witness().is_some() {
            remains.give_up_all_but_stable(log);
        }
        remains
    }

    /// A log that has stopped at a rollback has missed nothing of its own history. What seems to be later is the other one's.
    fn give_up_all_but_stable(&mut self, log: &ClusterState) {
        let parts = &log.placement().measures;
        self.files.retain(|file, _| parts.get(&file.measure).is_some_and(|part| part.stable.batch == file.batch));
    }

    /// Whether a checkpoint was made before a forced recovery that has gone on with lower numbers, and so without it.
    fn is_bygone(&self, id: LayoutId, batch: Batch) -> bool {
        self.provenances.get(&(id, batch)).is_some_and(|it| it.recovery < Era::recovery_before(&self.eras, batch))
    }

    /// The sound checkpoints of all layouts that are noted.
    pub(crate) fn noted_checkpoints(&self) -> impl Iterator<Item = (Batch, LayoutId, &LayoutPlacement)> {
        self.layouts.iter().flat_map(|(&id, part)| {
            let sound = self.checkpoints_of(id, part).filter(|&(_, grade)| grade == Grade::Sound);
            sound.map(move |(batch, _)| (batch, id, part))
        })
    }

    /// The whole checkpoints of one layout.
    pub(crate) fn checkpoints_of(&self, id: LayoutId, part: &LayoutPlacement) -> impl Iterator<Item = (Batch, Grade)> {
        let firsts = self.files.keys().filter(move |it| (it.measure, it.cell) == (id, CellId(0))).map(|it| it.batch);
        let batches = firsts.filter(move |&batch| !self.exports.contains(&(id, batch)) && !self.is_bygone(id, batch));
        batches.filter_map(move |batch| Some((batch, self.grade(id, part, batch)?)))
    }

    /// The batch of each file, whole or not, and the first of each era.
    pub(crate) fn batches(&self) -> impl Iterator<Item = Batch> {
        self.files.keys().map(|it| it.batch).chain(self.eras.iter().map(|era| era.first))
    }

    /// The least generation that a log after the recovery `number` must count from, for any further one to pass all noted eras.
    pub(crate) fn generation_to_count_from(&self, number: u16) -> u16 {
        let without_later = |era: &Era| era.first.generation().saturating_sub(era.recovery.saturating_sub(number));
        self.eras.iter().map(without_later).max().unwrap_or(0)
    }

    /// The number after those of all layouts that have left a trace.
    pub(crate) fn first_unused(&self) -> LayoutId {
        let used = self.files.keys().map(|it| it.measure).chain(self.layouts.keys().copied());
        used.max().map_or(LayoutId(0), LayoutId::next)
    }

    /// What a checkpoint says of its requests, if some node can read that in its file.
    pub fn provenance(&self, measure: LayoutId, batch: Batch) -> Option<Provenance> {
        self.provenances.get(&(measure, batch)).cloned()
    }

    /// That of a checkpoint's worst file, or none if one is missing.
    pub(crate) fn grade(&self, measure: LayoutId, part: &LayoutPlacement, batch: Batch) -> Option<Grade> {
        let cells = (0..).map(CellId).take(part.graph.layout.setup.grid.cell_count());
        cells.map(|cell| self.files.get(&Holding { measure, cell, batch }).copied()).min().flatten()
    }

    pub(crate) fn is_whole(&self, measure: LayoutId, part: &LayoutPlacement, batch: Batch) -> bool {
        self.grade(measure, part, batch).is_some()
    }
}

/// Whether two entries are of one graph. Ids alone do not tell: the last entries of a log may never have been committed, and the
/// lost history has then given their ids to others. Names do not tell either, as an undrop changes them.
pub(crate) fn is_same_graph(one: &GraphEntry, other: &GraphEntry) -> bool {
    let marks = |graph: &GraphEntry| (graph.id, graph.created.in_generation(0));
    (&one.definition, marks(one)) == (&other.definition, marks(other))
}
