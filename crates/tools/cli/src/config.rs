//! A cluster's configuration file, as a way to reach its gateways.

use std::path::Path;

use anyhow::{Context, Result, bail};
use roundhouse_client::{Access, Client, ClusterFile};
use roundhouse_keys::{Keys, Right};
use roundhouse_plan::{Cluster, NodeConfig, Plan};

/// The cluster that the file at `path` describes.
pub fn read(path: &Path) -> Result<Cluster> {
    let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
    let cluster = text.and_then(|text| Ok(Cluster::from_json(&text)?));
    cluster.with_context(|| format!("cannot read the configuration {}", path.display()))
}

/// The keys of a `cluster` that was read from `path`, if it has any.
pub fn keys(cluster: &Cluster, path: &Path) -> Option<Keys> {
    cluster.keys.as_ref().map(|folder| Keys::at(&path.with_file_name("").join(folder)))
}

/// A client of the cluster that the file at `path` describes.
///
/// Unless a token is `given`, it takes the strongest that it can read among the cluster's keys, and their issuer.
pub fn client(path: &Path, given: Access) -> Result<Client> {
    let folder = std::path::absolute(path)?.with_file_name("");
    if let Some(original) = ClusterFile::original_of(&folder).filter(|_| path.ends_with("config.json")) {
        bail!("this is a copy of {}, and still has that cluster's addresses: start it with `up`", original.display());
    }
    let plan = Plan::new(&read(path)?)?;
    let access = match keys(plan.cluster(), path).filter(|_| given.token.is_none()) {
        Some(keys) => Access {
            token: Right::ALL.into_iter().rev().find_map(|right| keys.token(right).ok()),
            ca_file: given.ca_file.or_else(|| Some(keys.ca_file()).filter(|file| file.exists())),
        },
        None => given,
    };
    let gateways = plan.cluster().present().filter(|node| plan.roles(node.id).gateway);
    Ok(Client::with_access(gateways.map(NodeConfig::http_address), &access)?)
}
