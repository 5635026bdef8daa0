//! How fast a checkpoint is copied.
//!
//! All cells checkpoint after the same job, and a round waits for the slowest of them. So copies that go at full speed take the
//! cores and links of every machine at once, and results slow down until they end. While either end of a copy is running
//! rounds, it is therefore spread over some seconds. When results wait for a copy, as in a takeover, the rounds have
//! stopped, and so it goes at full speed without being told.

use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_protocol::Piece;
use tokio::time::{Instant, sleep_until};

/// The time over which a keeper spreads all that it lacks. It must end well before the next checkpoint is due.
pub(super) const KEEPER_SPAN: Duration = Duration::from_secs(16);
/// The same for the checkpoint that a new replica starts from, which then has these seconds to catch up on as well.
pub(super) const REPLICA_SPAN: Duration = Duration::from_secs(4);
/// A slower copy would gain nothing: this takes a few percent of a core.
const BYTES_PER_SECOND_MIN: u32 = 8 << 20;
/// Rounds count as running for this long after one ends. That is less than the leader waits before a takeover.
const RUNNING_FOR: Duration = Duration::from_millis(600);

/// When an urgent measure's cell on this node last ended a round.
#[derive(Default)]
pub(crate) struct Rounds(Mutex<Option<Instant>>);

impl Rounds {
    pub(crate) fn note_one(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub(crate) fn are_running(&self) -> bool {
        self.0.lock().is_some_and(|at| at.elapsed() < RUNNING_FOR)
    }
}

/// The timetable of one copy's pieces.
pub(super) struct Pace {
    piece_time: Duration,
    due: Instant,
}

impl Pace {
    /// One that spreads `file_bytes` over `span`, or less.
    pub(super) fn new(file_bytes: u64, span: Duration) -> Self {
        let slowest = Duration::from_secs(Piece::BYTES_MAX) / BYTES_PER_SECOND_MIN;
        let piece_count = file_bytes.div_ceil(Piece::BYTES_MAX).clamp(1, u32::MAX.into()) as u32;
        Self { piece_time: slowest.min(span / piece_count), due: Instant::now() }
    }

    /// Waits until the next piece is due, and for `least`. Only a few pieces' delay is made up for, or that would be a burst.
    pub(super) async fn pause(&mut self, least: Duration) {
        let now = Instant::now();
        let forgiven = now.saturating_duration_since(self.due).saturating_sub(8 * self.piece_time);
        self.due += forgiven + self.piece_time;
        sleep_until(self.due.max(now + least)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_copy_takes_its_span_and_a_small_one_less() {
        for (file_bytes, expected_seconds) in [(1 << 30, 16), (16 << 20, 2)] {
            let (began, mut pace) = (Instant::now(), Pace::new(file_bytes, KEEPER_SPAN));
            for _ in (0..file_bytes).step_by(Piece::BYTES_MAX as usize) {
                pace.pause(Duration::ZERO).await;
            }
            assert_eq!(began.elapsed().as_secs_f32().round() as u32, expected_seconds);
        }
    }
}
