//! A copy of a cluster's folder is another cluster, and gets addresses of its own.
//!
//! On its original's, it would take the updates of that one's clients whenever that is stopped.

use std::fs;
use std::path::Path;

use anyhow::Result;
use roundhouse_client::{ClusterFile, is_same_folder};

use super::addresses::Block;
use super::processes;
use crate::config;
use crate::node::{data_dir, owners};

/// Gives the cluster in `dir` other addresses, if another folder that is still there had them first.
pub fn separate(dir: &Path) -> Result<()> {
    let (dir, Ok(_lock)) = (dir.canonicalize()?, super::lock(dir)) else { return Ok(()) };
    let path = super::config_path(&dir);
    let Ok(mut cluster) = config::read(&path) else { return Ok(()) };
    let Ok(block) = Block::of(&cluster) else { return Ok(()) };
    let has_block = |other: &Path| {
        config::read(&super::config_path(other)).and_then(|theirs| Block::of(&theirs)).is_ok_and(|it| it == block)
    };
    // The claims may not outlast the machine's next start.
    let mut others = block.holder().into_iter().chain(ClusterFile::original_of(&dir));
    let Some(original) = others.find(|other| !is_same_folder(other, &dir) && has_block(other)) else { return Ok(()) };
    if !processes::find(&path)?.is_empty() {
        return Ok(());
    }
    let own = Block::claim(&dir)?;
    for node in &mut cluster.nodes {
        for address in [&mut node.address].into_iter().chain(&mut node.http) {
            *address = own.in_place_of(block, address);
        }
    }
    let original_number = cluster.copy.replace(roundhouse_linux::random() >> 11);
    for node in &cluster.nodes {
        owners::share(&data_dir(&dir, node.id), original_number, cluster.copy)?;
    }
    super::write_json(&path, &cluster)?;
    // It names the original's nodes. `up` writes it anew.
    let _may_be_missing = fs::remove_file(dir.join("cluster.json"));
    say!("{} is a copy of {}, so it now has addresses of its own.", dir.display(), original.display());
    Ok(())
}
