//! Measures the share of the time in which this node wants to run and cannot: a CPU quota, a noisy neighbour, swapping.
//!
//! Cells go in lockstep, so without a peer replica a slow one is never behind: all the others wait for it. Nor do long steps prove
//! anything, as a cell with a hub has more to do and would be as slow anywhere. So the node counts the time in which
//! it is in an urgent step or its timers are late, and takes off the CPU time that it has had.
//!
//! A disk whose writes hang, and a link that loses packets, make its peers wait too. Those are seen directly.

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
/// The disk hangs if no append has ended for this long. A node that is silent for as long loses its work too.
const HUNG_AFTER: Duration = Duration::from_millis(700);

/// For how long the disk has been seen to end no append, and how many it had ended by then.
#[derive(Default)]
struct Stall(Duration, Option<u64>);

impl Stall {
    /// Takes a sample. Only its intended `pause` counts, so that a pause of the whole process is not blamed on the disk.
    fn is_hang(&mut self, host: &Host, pause: Duration) -> bool {
        let under_way = host.disk().append_under_way();
        let is_same = under_way.is_some() && under_way == self.1;
        *self = Self(if is_same { self.0 + pause } else { Duration::ZERO }, under_way);
        self.0 >= HUNG_AFTER
    }
}

#[derive(Default)]
pub(crate) struct StarvationMeter {
    step_count: AtomicUsize,
    step_begun: Notify,
    level: Mutex<Starvation>,
    /// The append that was under way at the last heartbeat.
    last_append: Mutex<Option<u64>>,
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

    /// Has samples taken if an append may hang, whoever has begun it.
    pub(crate) fn look_at_disk(&self, host: &Host) {
        let under_way = host.disk().append_under_way();
        if std::mem::replace(&mut *self.last_append.lock(), under_way) == under_way && under_way.is_some() {
            self.step_begun.notify_one();
        }
    }

    /// Takes samples while there are steps, and after that for as long as the node is starved.
    pub(crate) async fn run(&self, host: &Host) {
        let mut pauses = (0..).map(|count| Duration::from_millis(SAMPLE_PAUSE_MS + mix(count) % (2 * SAMPLE_PAUSE_MS)));
        let mut stall = Stall::default();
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
                match (stall.is_hang(host, pause), &mut *self.level.lock()) {
                    (true, level) => *level = Starvation::Hung,
                    (false, level @ Starvation::Hung) => *level = Starvation::Some,
                    _ => {}
                }
            }
            let denied = wanted.saturating_sub(host.cpu_time().saturating_sub(cpu_time));
            let (is_lossy, mut level) = (host.net().has_been_lossy(), self.level.lock());
            *level = match denied.div_duration_f64(began.elapsed()) {
                _ if *level == Starvation::Hung => Starvation::Hung,
                0.75.. => Starvation::Severe,
                _ if is_lossy => Starvation::Lossy,
                0.25.. => Starvation::Some,
                _ => Starvation::Little,
            };
        }
    }
}
