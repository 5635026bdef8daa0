//! The positions of a graph's sources.
//!
//! A source is like a producer that is never forgotten, and that can ask where it had got to. Each of its requests is a
//! compare-and-set: of two clients that have read the same position, only one can save the updates that follow it.

use std::collections::BTreeMap;

use roundhouse_model::{Batch, MeasureId};
use roundhouse_protocol::{Positions, Receipt, SourceState, SourceStep};
use serde::{Deserialize, Serialize};

use crate::limits::SOURCES_MAX;
use crate::{Ledger, Obstacle, Verdict};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sources {
    latest: BTreeMap<String, Latest>,
    /// Where they stood at the end of the last batch that a backup may ask about.
    noted: Option<(Batch, Positions)>,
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
        let SourceStep { name, version: version_before, position, fingerprint } = step.clone();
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

    fn positions(&self) -> Positions {
        self.latest.iter().map(|(name, latest)| (name.clone(), latest.state.position.clone())).collect()
    }
}

impl Ledger {
    /// Where the source `name` of a graph has got to.
    pub fn source(&self, measure: MeasureId, name: &str) -> Option<&SourceState> {
        self.sources(measure)?.latest.get(name).map(|latest| &latest.state)
    }

    /// The names of a graph's sources.
    pub fn source_names(&self, measure: MeasureId) -> Vec<String> {
        self.sources(measure).into_iter().flat_map(|sources| sources.latest.keys().cloned()).collect()
    }

    /// Where a graph's sources stood at the end of `batch`, if that is closed and they are still known.
    pub fn positions_at(&self, measure: MeasureId, batch: Batch) -> Option<Positions> {
        let sources = self.sources(measure).filter(|_| batch < self.open_batch)?;
        match &sources.noted {
            Some((noted, positions)) if *noted == batch => Some(positions.clone()),
            _ => sources.latest.values().all(|it| it.state.receipt.batch <= batch).then(|| sources.positions()),
        }
    }

    /// What the source's history alone says of a request.
    pub(crate) fn judge_source(&self, measure: MeasureId, step: &SourceStep) -> Verdict {
        let count = || self.measures().map(|measure| self.track(measure).sources.latest.len()).sum::<usize>();
        match self.sources(measure).and_then(|sources| sources.latest.get(&step.name)) {
            Some(latest) if latest.state.version() == step.version => Verdict::Accept,
            Some(latest) if latest.is_repeated_by(step) => Verdict::Repeat(latest.state.receipt),
            Some(latest) => Verdict::Refuse(Obstacle::SourceMoved { version: latest.state.version() }),
            None if step.version != 0 => Verdict::Refuse(Obstacle::SourceMoved { version: 0 }),
            None if count() >= SOURCES_MAX => Verdict::Refuse(Obstacle::Sources),
            None => Verdict::Accept,
        }
    }

    fn sources(&self, measure: MeasureId) -> Option<&Sources> {
        self.heir(measure).map(|heir| &self.track(heir).sources)
    }
}
