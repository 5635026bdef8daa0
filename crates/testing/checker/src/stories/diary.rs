//! What happened around a gap between results, for a reader who no longer has the run's folder.
//!
//! All nodes of a run share one disk and one set of cores. So the checker times those too, to tell their stalls from the cluster's.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, UNIX_EPOCH};

use crate::clients::Session;
use crate::record::Event;

const PROBE_PAUSE: Duration = Duration::from_millis(100);
const SLOW_US: u64 = 200_000;
const MARGIN_US: u64 = 1_500_000;
const LINES_MAX: usize = 150;

/// Some words, and the time that they are about.
pub type Note = (Range<u64>, String);

/// Notes each slow sync and late waking of its own, until `end` is closed.
pub fn watch_machine(folder: &Path, session: &Session, end: Receiver<()>) -> io::Result<Vec<Note>> {
    let (mut file, mut notes, mut last_us) = (File::create(folder.join("probe"))?, Vec::new(), session.now_us());
    let mut time = |what: &str| {
        let span = std::mem::replace(&mut last_us, session.now_us())..last_us;
        let took_us = span.end - span.start;
        notes.extend((took_us > SLOW_US).then(|| (span, format!("MACHINE: {what} took {} ms", took_us / 1000))));
    };
    while end.recv_timeout(PROBE_PAUSE) == Err(RecvTimeoutError::Timeout) {
        time("the checker's own sleep of 100 ms");
        file.write_all(b".").and_then(|()| file.sync_data())?;
        time("the checker's own sync of one byte");
    }
    Ok(notes)
}

/// The `notes`, the faults and the nodes' messages near any of the `gaps`, in order.
pub fn around(
    gaps: &[Range<u64>],
    mut notes: Vec<Note>,
    record: &[Event],
    folder: &Path,
    epoch_us: u64,
) -> Vec<String> {
    notes.extend(record.iter().filter_map(|event| match event {
        Event::Fault(fault) => Some((fault.began_us..fault.done_us, format!("STEP: {:?}", fault.step))),
        _ => None,
    }));
    for file in fs::read_dir(folder.join("cluster/output")).into_iter().flatten().flatten() {
        notes.extend(fs::read_to_string(file.path()).unwrap_or_default().lines().filter_map(|line| {
            let (time, words) = line.split_once(' ')?;
            let unix_us = humantime::parse_rfc3339(time).ok()?.duration_since(UNIX_EPOCH).ok()?.as_micros() as u64;
            let at_us = unix_us.checked_sub(epoch_us)?;
            Some((at_us..at_us, format!("{}: {words:.200}", file.file_name().display())))
        }));
    }
    notes.retain(|(span, _)| gaps.iter().any(|gap| gap.start < span.end + MARGIN_US && span.start < gap.end));
    notes.sort_by_key(|(span, _)| span.start);
    notes.iter().take(LINES_MAX).map(|(span, words)| format!("{:.3} s {words}", span.start as f64 / 1e6)).collect()
}
