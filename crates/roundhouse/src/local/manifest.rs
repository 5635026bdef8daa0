//! `cluster.json`: how other programs find, kill and restart the nodes.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use roundhouse_model::NodeId;
use roundhouse_plan::{NodeConfig, Plan};
use serde::{Deserialize, Serialize};

use crate::{config, node};

/// A cluster on this machine, as `up` left it.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The nodes, in the order of the configuration.
    pub nodes: Vec<Member>,
}

/// One node of a [`Manifest`].
#[derive(Serialize, Deserialize)]
pub struct Member {
    /// Its number.
    pub id: NodeId,
    /// Its process.
    pub pid: u32,
    /// The address that it listens on and connects from.
    pub host: String,
    /// The `host:port` where it serves clients, if it does.
    pub http: Option<String>,
    /// Its data.
    pub data_dir: PathBuf,
    /// Any of `gateway`, `log` and `worker`.
    pub roles: Vec<String>,
    /// Runs it again, in the foreground.
    pub command: Vec<String>,
}

impl Member {
    /// A node that has no process yet.
    pub(super) fn new(dir: &Path, plan: &Plan, node: &NodeConfig) -> Result<Self> {
        let roles = plan.roles(node.id);
        let mut command = vec![std::env::current_exe()?.display().to_string()];
        command.extend(node::arguments(&super::config_path(dir), dir, node.id));
        command.extend(["--output".into(), super::output_path(dir, node.id).display().to_string()]);
        Ok(Self {
            id: node.id,
            pid: 0,
            host: config::host_and_port(node)?.0.into(),
            http: roles.gateway.then(|| config::http_address(node)).transpose()?,
            data_dir: node::data_dir(dir, node.id),
            roles: roles.names().into_iter().map(String::from).collect(),
            command,
        })
    }
}

impl Manifest {
    /// The `host:port` of every node that serves clients.
    pub fn gateways(&self) -> impl Iterator<Item = &str> {
        self.nodes.iter().filter_map(|node| node.http.as_deref())
    }
}

impl fmt::Display for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let urls: Vec<String> = self.gateways().map(|address| format!("http://{address}")).collect();
        write!(f, "{} nodes are up, and serve clients at {}", self.nodes.len(), urls.join(" "))
    }
}
