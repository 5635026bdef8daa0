//! Starting and stopping single nodes of a cluster on this machine, as its members change.

use std::path::Path;

use anyhow::{Result, ensure};
use roundhouse_client::ClusterFile;
use roundhouse_model::NodeId;
use roundhouse_plan::{Cluster, NodeConfig, Plan};

use super::addresses::{Block, NODES_MAX};
use super::{manifest, processes, up};

/// The address in the cluster's block that belongs to the node `id`.
pub fn address(cluster: &Cluster, id: NodeId) -> Result<String> {
    ensure!(id.0 < NODES_MAX, "a cluster on one machine has addresses for {NODES_MAX} nodes");
    Ok(Block::of(cluster)?.address(id.0).to_string())
}

/// Starts `node` unless it runs this program, and lists it in `cluster.json`.
pub fn start(dir: &Path, plan: &Plan, node: &NodeConfig) -> Result<()> {
    edit_manifest(dir, node.id, |manifest, running| {
        // An older release's command may have started it, with a program that cannot join.
        let (others, running): (Vec<_>, Vec<_>) =
            running.into_iter().partition(processes::Process::runs_another_program);
        processes::stop(others)?;
        let mut member = manifest::entry(dir, plan, node)?;
        member.pid =
            running.first().map_or_else(|| up::start(dir, &member).map(|child| child.id()), |it| Ok(it.pid))?;
        manifest.nodes.push(member);
        Ok(())
    })
}

/// Stops the node `id`, and removes it from `cluster.json`. Its data stays.
pub fn stop(dir: &Path, id: NodeId) -> Result<()> {
    edit_manifest(dir, id, |_, running| processes::stop(running))
}

/// Hands `edit` the manifest without the node `id`, and that node's processes.
fn edit_manifest(
    dir: &Path,
    id: NodeId,
    edit: impl FnOnce(&mut ClusterFile, Vec<processes::Process>) -> Result<()>,
) -> Result<()> {
    let (_lock, path) = (super::lock(dir)?, dir.join("cluster.json"));
    let mut manifest = ClusterFile::read(&path)?;
    manifest.nodes.retain(|member| member.id != id);
    let mut running = processes::find(&super::config_path(dir))?;
    running.retain(|process| process.id == id);
    edit(&mut manifest, running)?;
    Ok(super::write_json(&path, &manifest)?)
}
