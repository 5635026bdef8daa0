//! `cluster.json`: how other programs find, kill and restart the nodes.

use std::path::Path;

use anyhow::Result;
use roundhouse_client::NodeEntry;
use roundhouse_plan::{NodeConfig, Plan};

use crate::node;

/// The entry of a node that has no process yet.
pub(super) fn entry(dir: &Path, plan: &Plan, node: &NodeConfig) -> Result<NodeEntry> {
    let roles = plan.roles(node.id);
    let mut command = vec![std::env::current_exe()?.display().to_string()];
    command.extend(node::arguments(&super::config_path(dir), dir, node.id));
    command.extend(["--output".into(), super::output_path(dir, node.id).display().to_string()]);
    Ok(NodeEntry {
        id: node.id,
        pid: 0,
        host: node.host().into(),
        http: roles.gateway.then(|| node.http_address()),
        zone: plan.cluster().zones().iter().position(|&zone| Some(zone) == node.zone.as_deref()),
        data_dir: node::data_dir(dir, node.id),
        roles: roles.names().into_iter().map(String::from).collect(),
        command,
    })
}
