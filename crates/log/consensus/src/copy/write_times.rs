//! How long the log's writes have lately taken on this node's disk.

use std::time::Duration;

use tokio::time::Instant;

/// A write is remembered for at least this long, and for as long as no other follows.
///
/// It must be short, as a leader with a slow disk stays while a follower remembers that its own was slow.
const PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub(crate) struct WriteTimes {
    writing_since: Option<Instant>,
    period_began_at: Option<Instant>,
    /// The slowest write of the last period, and of this one.
    slowest: [Duration; 2],
}

impl WriteTimes {
    pub(super) fn begin(&mut self) {
        self.writing_since = Some(Instant::now());
    }

    pub(super) fn end(&mut self) {
        if self.period_began_at.is_none_or(|at| at.elapsed() >= PERIOD) {
            (self.period_began_at, self.slowest) = (Some(Instant::now()), [self.slowest[1], Duration::ZERO]);
        }
        self.slowest[1] = self.slowest[1].max(self.current());
        self.writing_since = None;
    }

    /// How long the write that is under way has taken so far.
    pub fn current(self) -> Duration {
        self.writing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The slowest of the recent writes, that one included.
    pub fn slowest(self) -> Duration {
        self.slowest.into_iter().fold(self.current(), Duration::max)
    }
}
