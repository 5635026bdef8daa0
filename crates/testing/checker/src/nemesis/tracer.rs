//! A disk whose syncs are slow, never end or fail, made by having `strace` step in.

use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// What becomes of a sync.
#[derive(Clone, Copy)]
pub enum Syncs {
    Crawl,
    Hang,
    Fail,
}

/// Meddles with every sync of a process until it is dropped.
pub struct Tracer(Child);

impl Tracer {
    pub fn of(pid: i32, syncs: Syncs) -> Result<Self> {
        let fault = match syncs {
            Syncs::Crawl => "delay_enter=5s",
            Syncs::Hang => "delay_enter=3600s",
            Syncs::Fail => "error=EIO",
        };
        let mut strace = Command::new("strace");
        strace.args(["-fqq", "-o/dev/null", "-etrace=fdatasync,fsync", &format!("-einject=fdatasync,fsync:{fault}")]);
        let mut tracer = Tracer(
            strace
                .arg(format!("-p{pid}"))
                .stdin(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .context("running strace")?,
        );
        thread::sleep(Duration::from_millis(500));
        ensure!(tracer.0.try_wait()?.is_none(), "strace may not trace process {pid}");
        Ok(tracer)
    }
}

impl Drop for Tracer {
    fn drop(&mut self) {
        // These fail only if it has ended, which frees the syncs too.
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
