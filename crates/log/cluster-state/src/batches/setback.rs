//! What the calendar would show if it had not been set back.
//!
//! A client that resumes a write goes by calendars to tell whether the cluster may have forgotten it. The cluster forgets by its
//! running time. So after a setback, that is counted on from the old date for the client to go by.

use serde::{Deserialize, Serialize};

use crate::ClusterState;
use crate::admission::producers::MINUTE_MS;

/// A cluster remembers a producer ten minutes longer than clients assume, which covers a lesser setback.
const NOTABLE_MS: u64 = MINUTE_MS;
/// By then every request from before the setback looks too old. Stopping lets the calendar catch up.
const COUNTED_MS_MAX: u64 = 75 * MINUTE_MS;

/// The last reading of both clocks before any setback that the calendar has yet to make up for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Setback {
    wall_ms: u64,
    at_ms: u64,
    is_there: bool,
}

impl Setback {
    fn counted_ms(self, at_ms: u64) -> u64 {
        self.wall_ms + at_ms.saturating_sub(self.at_ms).min(COUNTED_MS_MAX)
    }

    pub fn note(&mut self, at_ms: u64, wall_ms: u64) {
        self.is_there = wall_ms + NOTABLE_MS < self.counted_ms(at_ms);
        if !self.is_there {
            (self.wall_ms, self.at_ms) = (wall_ms, at_ms);
        }
    }
}

impl ClusterState {
    /// The time by which a request from before a setback of the calendar is to be aged, if there has lately been one.
    pub fn time_without_setback_ms(&self) -> Option<u64> {
        self.clock.setback.is_there.then(|| self.clock.setback.counted_ms(self.now_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_counts_on_from_the_old_date_until_a_producer_is_forgotten_and_ends_when_the_calendar_has_caught_up() {
        let mut setback = Setback::default();
        let readings = [(0, 1_000), (1, 881), (70, 950), (130, 1_010), (196, 1_076)];
        let minutes = readings.map(|(at, wall)| {
            setback.note(at * MINUTE_MS, wall * MINUTE_MS);
            setback.is_there.then(|| setback.counted_ms(at * MINUTE_MS) / MINUTE_MS)
        });
        assert_eq!(minutes, [None, Some(1_001), Some(1_070), Some(1_075), None]);
    }
}
