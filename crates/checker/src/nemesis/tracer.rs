//! A disk whose syncs never end, made by having `strace` hold them.

use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// Holds every sync of a process until it is dropped.
pub struct HungSyncs(Child);

impl HungSyncs {
    pub fn of(pid: i32) -> Result<Self> {
        let mut strace = Command::new("strace");
        strace.args(["-fqq", "-o/dev/null", "-etrace=fdatasync,fsync", "-einject=fdatasync,fsync:delay_enter=3600s"]);
        let mut hung = HungSyncs(
            strace
                .arg(format!("-p{pid}"))
                .stdin(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .context("running strace")?,
        );
        thread::sleep(Duration::from_millis(500));
        ensure!(hung.0.try_wait()?.is_none(), "strace may not trace process {pid}");
        Ok(hung)
    }
}

impl Drop for HungSyncs {
    fn drop(&mut self) {
        // These fail only if it has ended, which frees the syncs too.
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
