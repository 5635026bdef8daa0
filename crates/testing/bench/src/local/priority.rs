//! Lowering the nodes' priority, so that a cluster that fills the machine does not starve its own load.
//!
//! Linux shares the CPU first between sessions ("autogroups"), and each node is a session. Beside 128 busy nodes the
//! whole benchmark got 0.7 of a core, however many threads it had and whatever their own priority was.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::Result;
use procfs::process::Process;
use rustix::process::{Pid, setpriority_process};

/// How often Linux lets an ordinary user change a session's priority.
const RETRY_EVERY: Duration = Duration::from_millis(100);

/// Makes every thread of the process this nice, and its session too if that is its own.
pub async fn lower(pid: i32, niceness: u8) -> Result<()> {
    if niceness == 0 {
        return Ok(());
    }
    let process = Process::new(pid)?;
    for thread in process.tasks()?.flatten() {
        let _ended_or_nicer_already = setpriority_process(Pid::from_raw(thread.tid), niceness.into());
    }
    while process.stat()?.session == pid {
        match std::fs::write(format!("/proc/{pid}/autogroup"), niceness.to_string()) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => tokio::time::sleep(RETRY_EVERY).await,
            // A kernel without autogroups has no such file, and needs none.
            _ => break,
        }
    }
    Ok(())
}
