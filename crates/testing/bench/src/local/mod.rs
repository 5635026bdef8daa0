//! A cluster on this machine: starting it, measuring its processes, and making them fail.

mod faults;
mod priority;
mod usage;

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

pub use faults::inject_faults;
pub use usage::{Processes, Usage};

/// A cluster that was started for one run. Dropping it stops the cluster and removes its folder.
pub struct Started {
    folder: tempfile::TempDir,
    up: Child,
}

impl Started {
    /// Runs this program's `up` with `flags`, in a new folder inside `parent`.
    pub async fn up(flags: &[String], parent: Option<&Path>, keep: bool) -> Result<Self> {
        let parent = parent.map_or_else(std::env::temp_dir, PathBuf::from);
        std::fs::create_dir_all(&parent).with_context(|| format!("cannot use {}", parent.display()))?;
        let folder = tempfile::Builder::new().prefix("roundhouse-").disable_cleanup(keep).tempdir_in(parent)?;
        if keep {
            remark!("the cluster's folder is {}", folder.path().display());
        }
        let up = own_command("up", folder.path())?.args(flags).spawn()?;
        // From here on, an interruption stops the nodes that have been started so far.
        let mut started = Self { folder, up };
        loop {
            if let Some(status) = started.up.try_wait()? {
                ensure!(status.success(), "the cluster did not start");
                return Ok(started);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn dir(&self) -> &Path {
        self.folder.path()
    }

    fn down(&mut self) -> Result<()> {
        self.up.kill()?;
        self.up.wait()?;
        ensure!(own_command("down", self.dir())?.status()?.success(), "`down` failed");
        Ok(())
    }
}

impl Drop for Started {
    fn drop(&mut self) {
        if let Err(error) = self.down() {
            remark!("the cluster in {} may still be running: {error:#}", self.dir().display());
            self.folder.disable_cleanup(true);
        }
    }
}

fn own_command(verb: &str, dir: &Path) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    // Its own group, so that a second Ctrl-C does not stop it half way through cleaning up.
    command.arg(verb).arg("--dir").arg(dir).stdin(Stdio::null()).stdout(Stdio::null()).process_group(0);
    Ok(command)
}
