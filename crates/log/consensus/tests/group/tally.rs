//! A state machine whose every answer depends on every command before it.

use bytes::Bytes;
use roundhouse_consensus::StateMachine;
use roundhouse_model::mix;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    pub digest: u64,
    pub last_index: u64,
    pub cut_point: u64,
    pub cut: u64,
    pub history: Option<u64>,
    pub ballast: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Add(u64, Bytes),
    /// Makes the last cut point the cut, and this entry a cut point.
    Checkpoint,
    /// Makes the state this many bytes larger than it is at first.
    Swell(usize),
}

impl StateMachine for Tally {
    type Command = Command;
    type Answer = Self;

    fn apply(&mut self, index: u64, command: &Command) -> Self {
        match command {
            Command::Add(value, padding) => {
                self.digest = mix(self.digest ^ value ^ u64::from(crc32fast::hash(padding)))
            }
            Command::Checkpoint => (self.cut, self.cut_point) = (self.cut_point, index),
            Command::Swell(bytes) => self.ballast = Bytes::from_iter((0..*bytes).map(|at| mix(at as u64) as u8)),
        }
        (self.count, self.digest, self.last_index) = (self.count + 1, mix(self.digest ^ index), index);
        self.history.get_or_insert(self.digest);
        self.clone()
    }

    fn cut_point(&self) -> u64 {
        self.cut_point
    }

    fn cut(&self) -> u64 {
        self.cut
    }

    fn history(&self) -> Option<u64> {
        self.history
    }
}
