//! The sources that were lately created, moved or deleted without updates. No feed has those requests, and an archive needs them.

use std::collections::VecDeque;

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{Request, SourceMoves};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

const KEEPS_TURNS: FormatVersion = FormatVersion(18);
/// Beyond this the oldest go, mere moves first. An archive that has missed another can tell so by the sources' names.
const TURNS_BYTES_MAX: usize = 32 << 10;
/// Mere moves always have so much, as the others stay however old they are.
const MOVES_BYTES_MIN: usize = 8 << 10;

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

impl Turns {
    fn push(&mut self, turn: Turn) {
        self.0.push_back(turn);
        self.trim(false, TURNS_BYTES_MAX);
        self.trim(true, MOVES_BYTES_MIN.max(TURNS_BYTES_MAX - self.len_bytes(false)));
    }

    fn len_bytes(&self, are_mere_moves: bool) -> usize {
        self.0.iter().filter(|it| it.is_mere_move == are_mere_moves).map(Turn::len_bytes).sum()
    }

    /// Drops the oldest of one kind until the rest of it fit.
    fn trim(&mut self, are_mere_moves: bool, bytes_max: usize) {
        let mut excess = self.len_bytes(are_mere_moves).saturating_sub(bytes_max);
        self.0.retain(|it| {
            let goes = excess > 0 && it.is_mere_move == are_mere_moves;
            excess = excess.saturating_sub(if goes { it.len_bytes() } else { 0 });
            !goes
        });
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
            self.turns.push(Turn { batch, measure, name, position, is_mere_move });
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_kind_of_turn_crowds_the_other_out() {
        let mut turns = Turns::default();
        for batch in 0..2000 {
            let (name, position) = ("feed".to_owned(), Some("p".repeat(60)));
            turns.push(Turn { batch: Batch(batch), measure: LayoutId(0), name, position, is_mere_move: batch >= 1000 });
        }
        assert!(turns.0.iter().map(|it| it.batch.0).eq((744..1000).chain(1936..2000)));
    }
}
