//! `roundhouse down`.

use std::path::PathBuf;

use anyhow::{Result, bail};

use super::processes;

const PASSES_MAX: usize = 10;

/// The flags of `roundhouse down`.
#[derive(clap::Args)]
pub struct Down {
    /// The cluster's folder.
    #[arg(long, env = "ROUNDHOUSE_DIR")]
    pub dir: PathBuf,
}

impl Down {
    /// Stops every node of the cluster, even if its folder is gone, and says how many there were.
    pub fn run(&self) -> Result<usize> {
        let dir = self.dir.canonicalize().or_else(|_| std::path::absolute(&self.dir))?;
        let _lock = super::lock(&dir);
        let mut stopped_count = 0;
        // Someone may have restarted a node while the others were stopping.
        for _ in 0..PASSES_MAX {
            let running = processes::find(&super::config_path(&dir))?;
            if running.is_empty() {
                if stopped_count == 0 && !super::config_path(&dir).exists() {
                    remark!("warning: {} holds no cluster that `up` started", dir.display());
                }
                return Ok(stopped_count);
            }
            stopped_count += running.len();
            processes::stop(running)?;
        }
        bail!("something keeps starting the nodes again")
    }
}
