//! Measures the share of the time in which this node wants to run and cannot: a CPU quota, a noisy neighbour, swapping.
//!
//! Cells go in lockstep, so without a peer replica a slow one is never behind: all the others wait for it. Nor do long steps prove
//! anything, as a cell with a hub has more to do and would be as slow anywhere. So the node counts the time in which
//! it is in an urgent step or its timers are late, and takes off the CPU time that it has had.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::{HUSH_MAX, Host};
use roundhouse_model::mix;
use roundhouse_protocol::Starvation;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// The share is worked out anew after this long.
const WINDOW: Duration = Duration::from_millis(1_500);
/// Samples are between one and three times this far apart. Even pauses could fall in step with a quota's period.
const SAMPLE_PAUSE_MS: u64 = 30;

#[derive(Default)]
pub(crate) struct StarvationMeter {
    step_count: AtomicUsize,
    step_begun: Notify,
    level: Mutex<Starvation>,
}

/// An urgent step that is under way until this is dropped.
pub(crate) struct Stepping<'a>(&'a StarvationMeter);

impl Drop for Stepping<'_> {
    fn drop(&mut self) {
        self.0.step_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl StarvationMeter {
    pub(crate) fn level(&self) -> Starvation {
        *self.level.lock()
    }

    pub(crate) fn begin_step(&self) -> Stepping<'_> {
        self.step_count.fetch_add(1, Ordering::Relaxed);
        self.step_begun.notify_one();
        Stepping(self)
    }

    /// Takes samples while there are steps, and after that for as long as the node is starved.
    pub(crate) async fn run(&self, host: &Host) {
        let mut pauses = (0..).map(|count| Duration::from_millis(SAMPLE_PAUSE_MS + mix(count) % (2 * SAMPLE_PAUSE_MS)));
        loop {
            if self.level() == Starvation::Little {
                self.step_begun.notified().await;
            }
            let (began, cpu_time, mut wanted) = (Instant::now(), host.cpu_time(), Duration::ZERO);
            for pause in pauses.by_ref().take_while(|_| began.elapsed() < WINDOW) {
                let asleep = Instant::now();
                sleep(pause).await;
                // A node that dozes between messages lets its timers be late on purpose.
                if asleep.elapsed() > pause + HUSH_MAX * 5 / 4 || self.step_count.load(Ordering::Relaxed) > 0 {
                    wanted += asleep.elapsed();
                }
            }
            let denied = wanted.saturating_sub(host.cpu_time().saturating_sub(cpu_time));
            *self.level.lock() = match denied.div_duration_f64(began.elapsed()) {
                0.75.. => Starvation::Severe,
                0.25.. => Starvation::Some,
                _ => Starvation::Little,
            };
        }
    }
}
