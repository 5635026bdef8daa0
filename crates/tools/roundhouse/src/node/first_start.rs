//! Keeping a machine from starting as other nodes than it has been, with empty folders beside its real ones.
//!
//! A node's id follows from its host's place in the configuration, or from what a name resolves to. A slip in either gives every
//! machine other ids, and the new, empty nodes would found a cluster. So a node that has never run in a `--dir` looks at whose
//! folders are there. One that has run there, and has lost its folder since, starts as ever.

use std::fs;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use roundhouse_linux::{Identity, ReadOnlyFolder};
use roundhouse_model::NodeId;
use roundhouse_plan::{Cluster, NodeConfig};

use super::data_dir;

/// Beside each folder is a note of the host that its node last ran as.
fn note_path(dir: &Path, id: NodeId) -> PathBuf {
    data_dir(dir, id).with_extension("host")
}

fn noted_host(dir: &Path, id: NodeId) -> Option<String> {
    fs::read_to_string(note_path(dir, id)).ok()
}

/// A host is this machine if a socket can be bound to it.
pub(super) fn is_this_machine(host: &str) -> bool {
    UdpSocket::bind(format!("{host}:0")).is_ok()
}

/// Notes that `node` runs in `dir`. A full disk must not keep it from starting, and without a note less is noticed.
pub(super) fn note(dir: &Path, node: &NodeConfig) {
    if noted_host(dir, node.id).as_deref() != Some(node.host())
        && let Err(error) = fs::write(note_path(dir, node.id), node.host())
    {
        tracing::warn!(%error, "this node's host cannot be noted beside its folder");
    }
}

/// Fails if `node` is new in `dir`, and that has the folder of a node which this machine was before, and is no longer.
pub(super) fn check(dir: &Path, cluster: &Cluster, node: &NodeConfig, identity: Identity) -> Result<()> {
    if node.joined || noted_host(dir, node.id).is_some() || ReadOnlyFolder::is_at(&data_dir(dir, node.id)) {
        return Ok(());
    }
    let names = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.file_name());
    for id in names.filter_map(|name| name.to_str()?.strip_prefix("node-")?.parse().ok().map(NodeId)) {
        let other = cluster.node(id);
        let has_gone = |other: &NodeConfig| {
            !other.left
                && other.host() != node.host()
                && (noted_host(dir, id).as_deref() == Some(node.host())
                    || !(other.shares_computer_with(node) || is_this_machine(other.host())))
        };
        // A folder that is locked has its node, as when machines share the folder above.
        let owner = || ReadOnlyFolder::open(&data_dir(dir, id)).ok()?.identity;
        let fate = match other {
            Some(other) if has_gone(other) && owner().is_some() => format!("puts on {}", other.host()),
            None if owner().is_some_and(|owner| owner.cluster != identity.cluster) => "does not have".into(),
            _ => continue,
        };
        bail!(
            "node {} has no folder here, but {} is that of node {id}, which the configuration {fate}. The order of `hosts` gives \
             the nodes their ids, and must not change: put it back. If node {id} has really moved, take its old folder away",
            node.id,
            data_dir(dir, id).display()
        );
    }
    Ok(())
}
