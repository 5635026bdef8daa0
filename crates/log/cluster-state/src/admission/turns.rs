//! The sources that were lately created or deleted without updates. No feed has those requests, and an archive needs them.

use std::collections::VecDeque;

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{Request, SourceMoves};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

const KEEPS_TURNS: FormatVersion = FormatVersion(18);
/// Beyond this the oldest go. An archive that has missed one can tell so by the sources' names.
const TURNS_BYTES_MAX: usize = 32 << 10;

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Turns(VecDeque<Turn>);

/// Where such a source stood at the end of that batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Turn {
    batch: Batch,
    measure: LayoutId,
    name: String,
    position: Option<String>,
}

impl Turn {
    fn len_bytes(&self) -> usize {
        64 + self.name.len() + self.position.as_ref().map_or(0, String::len)
    }
}

impl ClusterState {
    fn is_turn_of(&self, turn: &Turn, measure: LayoutId) -> bool {
        turn.measure == measure || self.placement().measures[&measure].graph.former_ids.contains(&turn.measure)
    }

    /// Notes what an applied `request` does to its source.
    pub(super) fn note_turn(&mut self, request: &Request) {
        let Some(step) = request.source.as_ref().filter(|_| self.format() >= KEEPS_TURNS) else { return };
        let (batch, measure) = (self.open_batch, request.measure);
        let is_same = |it: &Turn| it.batch == batch && it.name == step.name && self.is_turn_of(it, measure);
        let earlier = self.turns.0.iter().rposition(is_same).and_then(|place| self.turns.0.remove(place));
        if earlier.is_some() || request.only_moves_source() && (step.version == 0 || step.position.is_none()) {
            self.turns.0.push_back(Turn { batch, measure, name: step.name.clone(), position: step.position.clone() });
            while self.turns.0.iter().map(Turn::len_bytes).sum::<usize>() > TURNS_BYTES_MAX {
                self.turns.0.pop_front();
            }
        }
    }

    /// Those of the graph whose newest layout is `measure`, in the batches `after` one and `through` another.
    pub(crate) fn turns_of(&self, measure: LayoutId, after: Batch, through: Batch) -> Vec<(Batch, SourceMoves)> {
        let is_wanted = |it: &&Turn| after < it.batch && it.batch <= through && self.is_turn_of(it, measure);
        let as_moves = |Turn { batch, name, position, .. }: Turn| {
            let created = position.iter().map(|_| name.clone()).collect();
            (batch, SourceMoves { positions: [(name, position)].into(), created, is_partial: false })
        };
        self.turns.0.iter().filter(is_wanted).cloned().map(as_moves).collect()
    }
}
