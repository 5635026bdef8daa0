//! Where each relay's feed has got to, so that its next calls can be here before it has the last answer.
//!
//! A cursor that is lost or wrong costs only time. Each answer says where it starts, and a relay that finds a gap opens
//! another pipe.

use std::collections::VecDeque;
use std::sync::Arc;

use roundhouse_protocol::LogIndex;
use tokio::sync::Mutex;

/// The most pipes that are remembered. At the cap the one that was used longest ago is forgotten.
const PIPES_MAX: usize = 256;

/// The end of a pipe's last answer.
#[derive(Default)]
pub(crate) struct Cursor {
    pub through: LogIndex,
    /// Whether that answer left entries for the next.
    pub is_behind: bool,
}

/// The pipes by their numbers, the one that was used last at the back. Holding a cursor's lock is a call's turn.
#[derive(Default)]
pub(crate) struct Pipes(parking_lot::Mutex<VecDeque<(u64, Arc<Mutex<Cursor>>)>>);

impl Pipes {
    /// The cursor of `pipe`. A call outside any pipe has one of its own.
    pub fn cursor(&self, pipe: Option<u64>) -> Arc<Mutex<Cursor>> {
        let Some(pipe) = pipe else { return Arc::default() };
        let mut pipes = self.0.lock();
        let known = pipes.iter().rposition(|&(number, _)| number == pipe).and_then(|place| pipes.remove(place));
        let cursor = known.map(|(_, cursor)| cursor).unwrap_or_default();
        if pipes.len() == PIPES_MAX {
            pipes.pop_front();
        }
        pipes.push_back((pipe, cursor.clone()));
        cursor
    }
}
