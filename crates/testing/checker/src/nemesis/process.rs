//! A node's process, seen through `/proc`.

use std::fs;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::tracer::{Syncs, Tracer};

/// A process stuck in `fsync` on a busy disk takes this long to notice a signal.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(60);

/// A process is known by its id and its start time, so that a stranger who inherits the id is never signalled.
#[derive(Clone, Copy)]
pub struct Process {
    pid: i32,
    started_ticks: u64,
}

/// The fields of a `stat` file that matter here.
struct Stat {
    state: char,
    parent: u64,
    threads: u64,
    started_ticks: u64,
}

fn stat(path: String) -> Option<Stat> {
    let text = fs::read_to_string(path).ok()?;
    let fields = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
    let number = |at: usize| fields.get(at)?.parse().ok();
    Some(Stat {
        state: fields.first()?.chars().next()?,
        parent: number(1)?,
        threads: number(17)?,
        started_ticks: number(19)?,
    })
}

impl Process {
    pub fn find(pid: i32) -> Process {
        Process { pid, started_ticks: stat(format!("/proc/{pid}/stat")).map_or(0, |stat| stat.started_ticks) }
    }

    /// Waits for it to have a child, and gives that. If it ends without one, it stands for the child.
    pub fn await_child(self) -> Result<Process> {
        let child = || {
            let processes = fs::read_dir("/proc").ok()?.flatten();
            let mut pids = processes.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
            pids.find(|pid| stat(format!("/proc/{pid}/stat")).is_some_and(|stat| stat.parent == self.pid as u64))
        };
        self.await_state(|| child().is_some() || !self.is_running())?;
        Ok(child().map_or(self, Process::find))
    }

    /// A killed process keeps its sockets and file locks until its last thread is gone.
    pub fn is_running(self) -> bool {
        stat(format!("/proc/{}/stat", self.pid))
            .is_some_and(|stat| stat.started_ticks == self.started_ticks && (stat.state != 'Z' || stat.threads > 1))
    }

    /// `VmHWM`, the most memory that has ever been resident.
    pub fn peak_kib(self) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok().filter(|_| self.is_running())?;
        status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.split_whitespace().next()?.parse().ok()
    }

    pub fn kill(self) {
        self.signal(Signal::KILL);
    }

    pub fn terminate(self) {
        self.signal(Signal::TERM);
    }

    /// Stops it for 380 ms of every 400, as a tight CPU quota does.
    pub fn throttle(self, duration_ms: u64) -> Result<()> {
        for _ in 0..duration_ms / 400 {
            self.pause()?;
            thread::sleep(Duration::from_millis(380));
            self.resume();
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    pub fn await_end(self) -> Result<()> {
        self.await_state(|| !self.is_running())
    }

    /// Returns once every thread has stopped.
    pub fn pause(self) -> Result<()> {
        self.signal(Signal::STOP);
        self.await_state(|| {
            self.threads().all(|it| stat(format!("{}/stat", it.display())).is_none_or(|it| "TZ".contains(it.state)))
        })
    }

    /// Returns once every thread is traced.
    pub fn trace(self, syncs: Syncs) -> Result<Tracer> {
        ensure!(self.is_running(), "process {} has ended", self.pid);
        let tracer = Tracer::of(self.pid, syncs)?;
        let is_traced = |status: String| !status.contains("TracerPid:\t0\n");
        self.await_state(|| self.threads().all(|it| fs::read_to_string(it.join("status")).map_or(true, is_traced)))?;
        Ok(tracer)
    }

    /// The folder of each thread.
    fn threads(self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten().map(|it| it.path())
    }

    pub fn resume(self) {
        self.signal(Signal::CONT);
    }

    fn signal(self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid).filter(|_| self.is_running()) {
            // It fails only if the process has just ended, which the cluster notices in its own time.
            kill_process(pid, signal).ok();
        }
    }

    fn await_state(self, is_reached: impl Fn() -> bool) -> Result<()> {
        let began = Instant::now();
        while !is_reached() {
            ensure!(began.elapsed() < SIGNAL_PATIENCE, "process {} ignores its signal", self.pid);
            thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }
}
