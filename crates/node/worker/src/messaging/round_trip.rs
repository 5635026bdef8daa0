//! How long it takes to ask for a message and get an answer. No I/O, and no clock of its own.
//!
//! On a slow network a cell that did not know this would ask for nearly every message, and ask again before the answer
//! could have come. Those very requests are what is timed here, so they soon stop.

use std::collections::VecDeque;
use std::time::Duration;

const SAMPLES_MAX: usize = 9;
/// Beyond this the answers are slow for some other reason than distance, and patience would only put off a recovery.
const ESTIMATE_MAX: Duration = Duration::from_secs(1);

/// The times of the latest answers, oldest first.
#[derive(Default)]
pub(super) struct RoundTrip(VecDeque<Duration>);

impl RoundTrip {
    pub(super) fn note(&mut self, took: Duration) {
        self.0.drain(..self.0.len().saturating_sub(SAMPLES_MAX - 1));
        self.0.push_back(took.min(ESTIMATE_MAX));
    }

    /// Their median, which a paused node's late answers do not move.
    pub(super) fn estimate(&self) -> Duration {
        let mut samples = [Duration::ZERO; SAMPLES_MAX];
        samples.iter_mut().zip(&self.0).for_each(|(sample, &took)| *sample = took);
        *samples.select_nth_unstable(SAMPLES_MAX / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimated_round_trip_follows_the_network_and_not_one_slow_node() {
        let (mut round_trip, [fast, slow]) = (RoundTrip::default(), [1, 300].map(Duration::from_millis));
        let mut estimate_after = |count, took| {
            (0..count).for_each(|_| round_trip.note(took));
            round_trip.estimate()
        };
        assert_eq!(estimate_after(20, fast), fast);
        assert_eq!(estimate_after(4, 10 * slow), fast);
        assert_eq!(estimate_after(5, slow), slow);
        assert_eq!(estimate_after(5, fast), fast);
    }
}
