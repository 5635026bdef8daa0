//! Finding a cluster's processes, whoever started them.
//!
//! A stored process id may be out of date, or by now a stranger's. A node is known by its command line instead.

use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use roundhouse_model::NodeId;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use crate::node::handover;

/// How long nodes are given to stop when asked, and then to die when killed. After SIGTERM they would hand over first.
const STOP_PATIENCE: [(Signal, Duration); 2] =
    [(Signal::INT, Duration::from_secs(5)), (Signal::KILL, Duration::from_secs(60))];

/// A handover takes up to 20 s.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(25);

/// A running node.
pub struct Process {
    /// Which node.
    pub id: NodeId,
    /// Its process id.
    pub pid: u32,
    /// Names this very process, even after its id has gone to another.
    handle: OwnedFd,
}

/// The processes that run a node of the configuration at `config`, paused ones too.
pub fn find(config: &Path) -> Result<Vec<Process>> {
    let pids = fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse::<u32>().ok());
    let mut found = Vec::new();
    for pid in pids.filter(|&pid| node_run_by(pid, config).is_some()) {
        match Pid::from_raw(pid as i32).map_or(Err(Errno::SRCH), |pid| pidfd_open(pid, PidfdFlags::empty())) {
            // Look again, as the id may have changed hands before the handle was taken.
            Ok(handle) => found.extend(node_run_by(pid, config).map(|id| Process { id, pid, handle })),
            Err(Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(found)
}

fn node_run_by(pid: u32, config: &Path) -> Option<NodeId> {
    let line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
    let words: Vec<&str> = line.split('\0').collect();
    let value = |flag| words.windows(2).find(|pair| pair[0] == flag).map(|pair| pair[1]);
    // Its folder may have been moved, and a link left in its place.
    let is_config =
        |named: &Path| named == config || (named.is_absolute() && named.canonicalize().is_ok_and(|it| it == config));
    let is_ours = words.get(1) == Some(&"node") && is_config(Path::new(value("--config")?));
    value("--id").filter(|_| is_ours)?.parse().ok().map(NodeId)
}

/// Stops the processes, and returns once they have let go of their ports and folders.
pub fn stop(mut processes: Vec<Process>) -> Result<()> {
    for (signal, patience) in STOP_PATIENCE {
        for process in &processes {
            // A paused process acts on the signal only once it runs. One that cannot be signalled is named below.
            let _ = pidfd_send_signal(&process.handle, signal).and(pidfd_send_signal(&process.handle, Signal::CONT));
        }
        let deadline = Instant::now() + patience;
        processes.retain(|process| !process.ends_by(deadline));
    }
    let left: Vec<u32> = processes.iter().map(|process| process.pid).collect();
    ensure!(left.is_empty(), "the processes {left:?} would not stop");
    Ok(())
}

/// Waits for the end of the nodes of `config` that are handing over. One that takes longer than it may is stopped.
pub fn await_stopping(config: &Path) -> Result<()> {
    let deadline = Instant::now() + HANDOVER_PATIENCE;
    stop(find(config)?.into_iter().filter(|it| it.is_stopping() && !it.ends_by(deadline)).collect())
}

impl Process {
    /// Whether it has been killed or told to stop, even if it has yet to end.
    pub fn is_doomed(&self) -> bool {
        handover::is_killed(&self.status()) || self.is_stopping() || self.ends_by(Instant::now())
    }

    /// Whether it has been told to stop, and is handing over.
    pub fn is_stopping(&self) -> bool {
        handover::is_stopping(&self.status())
    }

    /// Whether it is known to run another file than this process does.
    pub fn runs_another_program(&self) -> bool {
        let programs = [self.pid, std::process::id()].map(|pid| fs::read_link(format!("/proc/{pid}/exe")));
        matches!(programs, [Ok(its), Ok(own)] if its != own)
    }

    /// Whether it was started in a folder that was at `dir`, and is no longer. A node keeps that open beside its own.
    pub fn has_lost(&self, dir: &Path) -> bool {
        let line = fs::read_to_string(format!("/proc/{}/cmdline", self.pid)).unwrap_or_default();
        let (Ok(entries), Ok(present)) = (fs::read_dir(format!("/proc/{}/fd", self.pid)), fs::metadata(dir)) else {
            return false;
        };
        let is_only_a_place = |number: &std::ffi::OsStr| {
            let facts = fs::read_to_string(Path::new(&format!("/proc/{}/fdinfo", self.pid)).join(number)).ok()?;
            let flags = facts.lines().find_map(|line| line.strip_prefix("flags:"))?;
            Some(i32::from_str_radix(flags.trim(), 8).ok()? & libc::O_PATH != 0)
        };
        let folders = entries.flatten().filter_map(|entry| Some((fs::metadata(entry.path()).ok()?, entry.file_name())));
        let mut above = folders.filter(|(facts, number)| facts.is_dir() && is_only_a_place(number) == Some(true));
        line.contains(&format!("\0--dir\0{}\0", dir.display()))
            && above.next().is_some_and(|(facts, _)| (facts.dev(), facts.ino()) != (present.dev(), present.ino()))
    }

    fn status(&self) -> String {
        fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default()
    }

    /// Waits for its end, and says whether that came in time.
    fn ends_by(&self, deadline: Instant) -> bool {
        let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).unwrap_or_default();
        poll(&mut [PollFd::new(&self.handle, PollFlags::IN)], Some(&timeout)) == Ok(1)
    }
}
