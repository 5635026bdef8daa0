//! Says where a cell's time goes, in one message for each job.
//!
//! It is off unless `RUST_LOG` has `stopwatch=debug`, as a large cluster then writes thousands of lines a second. Turn it on to find out
//! why results are late: `peers/timeline.py` lines the nodes' messages up. See journal/where-the-time-goes.md.

use std::fmt::Write;
use std::sync::Arc;

use parking_lot::Mutex;
use roundhouse_environment::{Host, ThreadTimes};
use roundhouse_model::{Batch, CellId, LayoutId};
use tokio::time::Instant;
use tracing::Level;

/// Cuts a cell's time into named laps, with no gap between them. Clones share the laps.
#[derive(Clone)]
pub(crate) struct Stopwatch(Option<Arc<Mutex<Laps>>>);

struct Laps {
    host: Host,
    since: Instant,
    /// Those of the thread that works for the cell, at the last lap.
    thread: Option<ThreadTimes>,
    /// `name:µs` for a wait. Work adds `:µs on a core:µs waiting for one`.
    text: String,
}

impl Stopwatch {
    pub(crate) fn start(host: &Host) -> Self {
        let laps = || Laps { host: host.clone(), since: Instant::now(), thread: None, text: String::new() };
        Self(tracing::enabled!(target: "stopwatch", Level::DEBUG).then(|| Arc::new(Mutex::new(laps()))))
    }

    /// Ends a lap that was spent on `name`.
    pub(crate) fn lap(&self, name: &str) {
        let Some(laps) = &self.0 else { return };
        let (Laps { host, since, thread, text }, now) = (&mut *laps.lock(), Instant::now());
        _ = write!(text, " {name}:{}", (now - std::mem::replace(since, now)).as_micros());
        if let Some(thread) = thread {
            let before = std::mem::replace(thread, host.thread_times());
            let spent = [thread.running.saturating_sub(before.running), thread.ready.saturating_sub(before.ready)];
            _ = write!(text, ":{}:{}", spent[0].as_micros(), spent[1].as_micros());
        }
    }

    /// Does `work` on the calling thread, for which the cell has waited until now. What it leaves of its time is the lap `name`.
    pub(crate) fn time<T>(&self, name: &str, work: impl FnOnce() -> T) -> T {
        let Some(laps) = &self.0 else { return work() };
        self.lap("thread");
        let times = laps.lock().host.thread_times();
        laps.lock().thread = Some(times);
        let outcome = work();
        self.lap(name);
        laps.lock().thread = None;
        outcome
    }

    /// Writes the laps since the last job. The last of them ends at the message's time.
    pub(crate) fn end_job(&self, layout: LayoutId, cell: CellId, batch: Batch) {
        let Some(laps) = &self.0 else { return };
        self.lap("report");
        let laps = std::mem::take(&mut laps.lock().text);
        tracing::debug!(target: "stopwatch", %layout, %cell, %batch, laps = laps.trim_start(), "worked");
    }
}
