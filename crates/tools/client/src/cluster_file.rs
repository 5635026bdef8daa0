//! The `cluster.json` that `roundhouse up` writes.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::Error;

/// A cluster's description of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    /// Its nodes.
    pub nodes: Vec<NodeEntry>,
}

/// One node in a [`ClusterFile`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its number.
    pub id: NodeId,
    /// The process that was started for it.
    pub pid: u32,
    /// The address that it listens on and connects from.
    pub host: String,
    /// Where it serves clients, if it does.
    pub http: Option<String>,
    /// The number of its zone, if the cluster has zones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<usize>,
    /// Where its files are.
    pub data_dir: PathBuf,
    /// Any of `gateway`, `log` and `worker`.
    pub roles: Vec<String>,
    /// Whether it has the role `log` only as a standby, whose vote the cluster may give to another node.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub standby: bool,
    /// A program and its arguments, which run the node again in the foreground.
    pub command: Vec<String>,
}

impl ClusterFile {
    /// Reads the file at `path`, or the `cluster.json` in that folder.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let path = if path.is_dir() { path.join("cluster.json") } else { path.to_owned() };
        if let Some(original) = Self::original_of(&path.with_file_name(".")) {
            let words = format!("{} names the nodes in {}", path.display(), original.display());
            return Err(Error::BadInput(format!("{words}, as its folder is a copy: start that with `roundhouse up`")));
        }
        let unreadable = |error: &dyn std::fmt::Display| {
            Error::BadInput(format!("{} is no cluster that `roundhouse up` started: {error}", path.display()))
        };
        serde_json::from_slice(&std::fs::read(&path).map_err(|e| unreadable(&e))?).map_err(|e| unreadable(&e))
    }

    /// The other cluster whose nodes the `cluster.json` in `dir` names, if `dir` is a copy that has not been started yet,
    /// or if a copy was started on its addresses while it was away.
    pub fn original_of(dir: &Path) -> Option<PathBuf> {
        let first_node = |dir: &Path| {
            let file: Self = serde_json::from_slice(&std::fs::read(dir.join("cluster.json")).ok()?).ok()?;
            file.nodes.into_iter().next()
        };
        let node = first_node(dir)?;
        let claim = Path::new(ADDRESS_CLAIMS).join(format!("{}.1", node.host.rsplit_once('.').unwrap_or_default().0));
        let holder = claim.read_link().ok().filter(|holder| first_node(holder).is_some_and(|it| it.host == node.host));
        let is_other = |other: &PathBuf| {
            [dir, other].iter().all(|folder| folder.join("config.json").exists()) && !is_same_folder(dir, other)
        };
        node.data_dir.parent().map(Path::to_owned).into_iter().chain(holder).find(is_other)
    }

    /// The addresses that serve clients.
    pub fn gateways(&self) -> impl Iterator<Item = &str> {
        self.nodes.iter().filter_map(|node| node.http.as_deref())
    }
}

impl NodeEntry {
    /// Whether it has the role of this name.
    pub fn has_role(&self, role: &str) -> bool {
        self.roles.iter().any(|own| own == role)
    }
}

/// Where `up` links the first address of each cluster to its folder. It is not in the temporary folder that the environment
/// names, which differs from one caller to the next.
pub const ADDRESS_CLAIMS: &str = "/tmp/roundhouse-addresses";

/// Whether two paths lead to one folder, be it by links or by mounts.
pub fn is_same_folder(one: &Path, other: &Path) -> bool {
    let [one, other] = [one, other].map(|path| path.metadata().ok().map(|facts| (facts.dev(), facts.ino())));
    one.is_some() && one == other
}
