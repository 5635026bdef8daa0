//! Taking over the ports and the folder of a node's previous process, which may have been killed just now.
//!
//! A killed process lets go of them last of all: after a sync that it was in, and after its scratch files are freed. On
//! a busy disk that takes any time at all, and whoever starts the node again cannot know to wait.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use tokio::time::{Instant, sleep};

/// How long to wait when no process is seen to be ending.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

/// Repeats `attempt` while it fails in a way that `may_pass`: for a while, and beyond that while a node is ending.
pub(super) async fn insist<T, E>(attempt: impl AsyncFn() -> Result<T, E>, may_pass: fn(&E) -> bool) -> Result<T, E> {
    let mut deadline = Instant::now() + PATIENCE;
    loop {
        // Looked at before the attempt, so that a process which ends between the two leaves one more to be made.
        if Instant::now() >= deadline && is_any_node_ending() {
            tracing::warn!("waiting for a process that is slow to end");
            deadline = Instant::now() + PATIENCE;
        }
        let is_last = Instant::now() >= deadline;
        match attempt().await {
            Err(error) if may_pass(&error) && !is_last => sleep(PAUSE).await,
            outcome => return outcome,
        }
    }
}

/// An ending process has lost its command line, so all that tells it from a stranger is the program's name.
fn is_any_node_ending() -> bool {
    let own = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    let mut statuses = processes.filter_map(|process| fs::read_to_string(process.path().join("status")).ok());
    statuses.any(|status| field(&status, "Name:") == field(&own, "Name:") && is_ending(&status))
}

/// Whether the process with this `/proc/PID/status` is on its way out, and may still have files open.
fn is_ending(status: &str) -> bool {
    let is_first_thread_gone = field(status, "State:").is_some_and(|state| state.starts_with(['Z', 'X']));
    let has_ended = is_first_thread_gone && field(status, "Threads:") == Some("1");
    !has_ended && (is_killed(status) || field(status, "VmSize:").is_none())
}

/// Whether the process with this `/proc/PID/status` has been sent `SIGKILL`.
pub fn is_killed(status: &str) -> bool {
    has_signal(status, "ShdPnd:", Signal::KILL)
}

/// Whether it has been sent `SIGTERM`: see [`show_stopping`](crate::system::show_stopping).
pub fn is_stopping(status: &str) -> bool {
    ["ShdPnd:", "SigIgn:"].into_iter().any(|set| has_signal(status, set, Signal::TERM))
}

fn has_signal(status: &str, set: &str, signal: Signal) -> bool {
    let signals = field(status, set).and_then(|signals| u64::from_str_radix(signals, 16).ok());
    signals.is_some_and(|signals| signals >> (signal.as_raw() - 1) & 1 == 1)
}

fn field<'a>(status: &'a str, name: &str) -> Option<&'a str> {
    status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_ending_from_its_kill_until_its_last_thread_is_gone() {
        let stages = [
            ("State:\tS (sleeping)\nVmSize:\t9 kB\nThreads:\t4\nShdPnd:\t0000000000000000", false),
            ("State:\tD (disk sleep)\nVmSize:\t9 kB\nThreads:\t1\nShdPnd:\t0000000000000100", true),
            ("State:\tZ (zombie)\nThreads:\t2\nShdPnd:\t0000000000000100", true),
            ("State:\tD (disk sleep)\nThreads:\t1\nShdPnd:\t0000000000000000", true),
            ("State:\tZ (zombie)\nThreads:\t1\nShdPnd:\t0000000000000100", false),
        ];
        for (status, expected) in stages {
            assert_eq!(is_ending(status), expected, "{status}");
        }
    }
}
