//! How fast another node's clock runs, as this node's measures it.

use std::collections::VecDeque;

use tokio::time::Instant;

/// About a quarter of a minute's worth, over which the delays of a network hardly count.
const READINGS_KEPT: usize = 32;
/// A clock that seems slower than this has been set back.
const RATE_MIN: f64 = 1.0 / 16.0;
/// What two readings may have lost together by being whole milliseconds.
const ROUNDING_MS: f64 = 2.0;

/// The latest readings of one clock, each with the moment at which it arrived.
#[derive(Default)]
pub(crate) struct Drift {
    readings: VecDeque<(u64, Instant)>,
    rate: Option<f64>,
}

impl Drift {
    /// Notes a reading that has just arrived.
    pub fn note(&mut self, wall_ms: u64, asked_at: Instant) {
        // No delay can make this less than the truth.
        let rate_since =
            |&(then_ms, arrived): &(u64, Instant)| match asked_at.saturating_duration_since(arrived).as_millis() {
                0 => 1.0,
                passed_ms => (wall_ms as f64 - then_ms as f64 + ROUNDING_MS) / passed_ms as f64,
            };
        if self.readings.back().is_some_and(|last| rate_since(last) < RATE_MIN) {
            self.readings.clear();
        }
        self.rate = self.readings.front().map(rate_since).or(self.rate);
        self.readings.drain(..usize::from(self.readings.len() == READINGS_KEPT));
        self.readings.push_back((wall_ms, Instant::now()));
    }

    /// The last reading.
    pub fn latest(&self) -> Option<(u64, Instant)> {
        self.readings.back().copied()
    }

    /// Its pace as a share of this node's, or 1 unless it is surely slower.
    pub fn rate(&self) -> f64 {
        self.rate.map_or(1.0, |rate| rate.clamp(RATE_MIN, 1.0))
    }
}
