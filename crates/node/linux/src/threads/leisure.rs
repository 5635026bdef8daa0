//! Whether an event loop has time to spare.
//!
//! Handing brief work to another thread costs a quiet node more than the work does. But a busy loop is its node's bottleneck,
//! and must leave all that it can to the other cores.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A verdict stands for this long.
const WINDOW: Duration = Duration::from_millis(100);

pub(super) struct Leisure(Mutex<Meter>);

struct Meter {
    began: Instant,
    slept: Duration,
    dozed_off: Instant,
    has_any: bool,
}

impl Leisure {
    pub(super) fn new(now: Instant) -> Self {
        Self(Mutex::new(Meter { began: now, slept: Duration::ZERO, dozed_off: now, has_any: true }))
    }

    pub(super) fn fall_asleep(&self, now: Instant) {
        self.0.lock().dozed_off = now;
    }

    pub(super) fn wake(&self, now: Instant) {
        let meter = &mut *self.0.lock();
        meter.slept += now - meter.dozed_off;
    }

    /// Whether the loop slept for two thirds of the last window.
    pub(super) fn has_any(&self, now: Instant) -> bool {
        let meter = &mut *self.0.lock();
        if now - meter.began >= WINDOW {
            meter.has_any = 3 * meter.slept >= 2 * (now - meter.began);
            (meter.began, meter.slept) = (now, Duration::ZERO);
        }
        meter.has_any
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_has_time_to_spare_only_after_a_window_that_it_mostly_slept_through() {
        let mut now = Instant::now();
        let leisure = Leisure::new(now);
        let verdicts = [90, 50, 0, 70].map(|slept_ms| {
            leisure.fall_asleep(now);
            leisure.wake(now + Duration::from_millis(slept_ms));
            now += WINDOW;
            leisure.has_any(now)
        });
        assert_eq!(verdicts, [true, false, false, true]);
    }
}
