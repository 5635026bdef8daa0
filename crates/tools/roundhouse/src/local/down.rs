//! `roundhouse down`.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use roundhouse_client::ClusterFile;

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
    /// Stops every node of the cluster, even if its folder is gone or has been moved, and says how many there were.
    pub fn run(&self) -> Result<usize> {
        let dir = without_links(&std::path::absolute(&self.dir)?);
        let (_lock, former) = (super::lock(&dir), moved_from(&dir));
        let mut stopped_count = 0;
        // Someone may have restarted a node while the others were stopping.
        for _ in 0..PASSES_MAX {
            let mut running = Vec::new();
            for folder in former.iter().chain([&dir]) {
                running.extend(processes::find(&super::config_path(folder))?);
            }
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

/// `path` as `up` has spelt it for the nodes, as far as its folders are still there.
pub(super) fn without_links(path: &Path) -> PathBuf {
    let resolved = |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    path.ancestors().find_map(resolved).unwrap_or_else(|| path.into())
}

/// Where the folder was when its nodes were started, if no cluster is there any more.
fn moved_from(dir: &Path) -> Option<PathBuf> {
    let former = ClusterFile::read(dir).ok()?.nodes.first()?.data_dir.parent()?.to_owned();
    (former != dir && !super::config_path(&former).exists()).then_some(former)
}
