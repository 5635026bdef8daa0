//! The sources that were lately created, moved or deleted without updates. No feed has those requests, and an archive needs them.

use std::collections::VecDeque;

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{Request, SourceMoves};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

const KEEPS_TURNS: FormatVersion = FormatVersion(18);
/// Beyond this the oldest go, mere moves first. An archive that has missed another can tell so by the sources' names.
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
    /// Whether the batch has neither created nor deleted it.
    is_mere_move: bool,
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
        if earlier.is_some() || request.only_moves_source() {
            let is_mere_move = step.version != 0 && step.position.is_some() && earlier.is_none_or(|it| it.is_mere_move);
            let (name, position) = (step.name.clone(), step.position.clone());
            self.turns.0.push_back(Turn { batch, measure, name, position, is_mere_move });
            while self.turns.0.iter().map(Turn::len_bytes).sum::<usize>() > TURNS_BYTES_MAX {
                self.turns.0.remove(self.turns.0.iter().position(|it| it.is_mere_move).unwrap_or(0));
            }
        }
    }

    /// Those of the graph whose newest layout is `measure`, in the batches `after` one and `through` another.
    pub(crate) fn turns_of(&self, measure: LayoutId, after: Batch, through: Batch) -> Vec<(Batch, SourceMoves)> {
        let is_wanted = |it: &&Turn| after < it.batch && it.batch <= through && self.is_turn_of(it, measure);
        let as_moves = |Turn { batch, name, position, is_mere_move, .. }: Turn| {
            let created = position.iter().filter(|_| !is_mere_move).map(|_| name.clone()).collect();
            (batch, SourceMoves { positions: [(name, position)].into(), created, is_partial: false })
        };
        self.turns.0.iter().filter(is_wanted).cloned().map(as_moves).collect()
    }
}
