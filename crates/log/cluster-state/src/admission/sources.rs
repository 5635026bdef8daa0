//! The positions of a graph's sources.
//!
//! A source is like a producer that is never forgotten, and that can ask where it had got to. Each of its requests is a
//! compare-and-set: of two clients that have read the same position, only one can save the updates that follow it.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{Positions, Provenance, Receipt, SourceState, SourceStep};
use serde::{Deserialize, Serialize};

use crate::limits::{DELETED_SOURCES_BYTES_MAX, SOURCES_MAX};
use crate::{ClusterState, Obstacle, Verdict};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sources {
    latest: BTreeMap<String, Latest>,
    /// Where they stood at the end of the last batch that a backup may ask about.
    noted: Option<(Batch, Positions)>,
    /// Those whose latest request [is unawaited](SourceStep::is_unawaited).
    #[serde(with = "roundhouse_model::Since::<18>")]
    unawaited: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Latest {
    state: SourceState,
    /// These two are the latest request's, to recognise its repeat.
    version_before: u64,
    fingerprint: u64,
}

impl Latest {
    fn is_repeated_by(&self, step: &SourceStep) -> bool {
        (self.version_before, self.fingerprint) == (step.version, step.fingerprint)
            && step.position.as_ref() == Some(&self.state.position)
    }
}

impl Sources {
    /// Notes an applied request.
    pub fn take(&mut self, step: &SourceStep, receipt: Receipt) {
        let SourceStep { name, version: version_before, position, fingerprint, is_unawaited } = step.clone();
        match is_unawaited && position.is_some() {
            true => self.unawaited.insert(name.clone()),
            false => self.unawaited.remove(&name),
        };
        match position.map(|position| SourceState { position, receipt }) {
            Some(state) => self.latest.insert(name, Latest { state, version_before, fingerprint }),
            None => self.latest.remove(&name),
        };
    }

    /// Remembers the positions at the close of `batch`, since they move on before a backup can ask for them.
    pub fn note(&mut self, batch: Batch) {
        self.noted = Some((batch, self.positions()));
    }

    /// Has `change` see the receipt of each source's latest request, whose position is the source's version.
    pub fn renumber(&mut self, change: impl FnMut(&mut Receipt)) {
        self.latest.values_mut().map(|latest| &mut latest.state.receipt).for_each(change);
    }

    /// Changes the batch for which positions are remembered, which may be unpublished.
    pub fn renumber_batches(&mut self, renumber: impl Fn(&mut Batch)) {
        self.noted.iter_mut().for_each(|(batch, _)| renumber(batch));
    }

    /// Takes the `positions` of a checkpoint that a forced recovery adopts. The new generation then gives each a new
    /// version.
    ///
    /// A source keeps the log's position if its latest request is in a batch that is `replayed_after` the checkpoint.
    /// The graph then has its earlier requests too: each needed the receipt of the one before, so those were committed.
    pub fn adopt(&mut self, positions: &Positions, replayed_after: Option<Batch>, open_batch: Batch) {
        self.latest.retain(|name, Latest { state, .. }| {
            positions.get(name) == Some(&state.position) || replayed_after.is_some_and(|it| state.receipt.batch > it)
        });
        self.unawaited.retain(|name| self.latest.contains_key(name));
        for (name, position) in positions {
            let state = SourceState { position: position.clone(), receipt: Receipt { batch: open_batch, position: 0 } };
            // No request expects this version, so none is taken for a repeat.
            self.latest.entry(name.clone()).or_insert(Latest { state, version_before: u64::MAX, fingerprint: 0 });
        }
    }

    /// Whether the latest request of any has a receipt for a later batch, which a reader may wait for.
    pub fn has_moved_after(&self, batch: Batch) -> bool {
        self.latest.iter().any(|(name, latest)| latest.state.receipt.batch > batch && !self.unawaited.contains(name))
    }

    pub fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    /// Whether much of the positions that a checkpoint has `saved` is of sources that have been deleted since. No cap counts those.
    pub fn has_deleted_much_of(&self, saved: &Positions) -> bool {
        let deleted = saved.iter().filter(|&(name, _)| !self.latest.contains_key(name));
        deleted.map(|(name, position)| name.len() + position.len()).sum::<usize>() > DELETED_SOURCES_BYTES_MAX
    }

    pub fn positions(&self) -> Positions {
        self.latest.iter().map(|(name, latest)| (name.clone(), latest.state.position.clone())).collect()
    }
}

impl ClusterState {
    /// Where the source `name` of a graph has got to.
    pub fn source(&self, measure: LayoutId, name: &str) -> Option<&SourceState> {
        self.sources(measure)?.latest.get(name).map(|latest| &latest.state)
    }

    /// The names of a graph's sources.
    pub fn source_names(&self, measure: LayoutId) -> Vec<String> {
        self.sources(measure).into_iter().flat_map(|sources| sources.latest.keys().cloned()).collect()
    }

    /// Where a graph's sources stood at the end of `batch`, if that is closed and they are still known.
    pub fn positions_at(&self, measure: LayoutId, batch: Batch) -> Option<Positions> {
        let sources = self.sources(measure).filter(|_| batch < self.open_batch)?;
        let checkpointed = &self.layout_state(self.heir(measure)?).last_checkpoint.positions;
        match sources.noted.iter().chain(checkpointed).find(|(noted, _)| *noted == batch) {
            Some((_, positions)) => Some(positions.clone()),
            None => sources.latest.values().all(|it| it.state.receipt.batch <= batch).then(|| sources.positions()),
        }
    }

    /// The positions that belong in the checkpoint of the layout `measure` at `batch`. They are known while that is pending.
    pub fn checkpoint_positions(&self, measure: LayoutId, batch: Batch) -> Option<Provenance> {
        let checkpoint = &self.states.layouts.get(&measure)?.last_checkpoint;
        let (_, positions) = checkpoint.positions.as_ref().filter(|(ordered, _)| *ordered == batch)?;
        Some(Provenance {
            positions: positions.clone(),
            fingerprint: checkpoint.fingerprint,
            writers: checkpoint.writers.clone(),
            ..Provenance::default()
        })
    }

    /// The positions that go with the graph as the job of `batch` has left it, if they are still known.
    pub(crate) fn positions_after_job(&self, measure: LayoutId, batch: Batch) -> Option<Positions> {
        let graph = self.graph(measure);
        // A source that has moved without updates may as well have done so before the job.
        let is_unchanged = self.newest_job(measure) == batch && !graph.has_updates;
        if is_unchanged || graph.sources.is_empty() {
            return Some(graph.sources.positions());
        }
        self.positions_at(measure, batch)
    }

    /// What the source's history alone says of a request.
    pub(crate) fn judge_source(&self, measure: LayoutId, step: &SourceStep) -> Verdict {
        let count = || self.states.graphs.values().map(|graph| graph.sources.latest.len()).sum::<usize>();
        match self.sources(measure).and_then(|sources| sources.latest.get(&step.name)) {
            Some(latest) if latest.state.version() == step.version => Verdict::Accept,
            Some(latest) if latest.is_repeated_by(step) => Verdict::Repeat(latest.state.receipt),
            Some(latest) => Verdict::Refuse(Obstacle::SourceMoved { version: latest.state.version() }),
            None if step.version != 0 => Verdict::Refuse(Obstacle::SourceMoved { version: 0 }),
            None if count() >= SOURCES_MAX => Verdict::Refuse(Obstacle::Sources),
            None => Verdict::Accept,
        }
    }

    fn sources(&self, measure: LayoutId) -> Option<&Sources> {
        self.heir(measure).map(|heir| &self.graph(heir).sources)
    }
}
