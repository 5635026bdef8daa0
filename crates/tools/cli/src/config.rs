//! A cluster's configuration file, as a way to reach its gateways.

use std::path::Path;

use anyhow::{Context, Result, bail};
use roundhouse_client::{Access, Client, ClusterFile, is_loopback};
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
/// Unless they are `given`, it takes the strongest token that it can read among the cluster's keys, and their issuer.
pub fn client(path: &Path, given: Access) -> Result<Client> {
    client_through(&[], path, given)
}

/// The same, but it calls the gateways at `addresses` if there are any.
pub fn client_through(addresses: &[String], path: &Path, given: Access) -> Result<Client> {
    let folder = std::path::absolute(path)?.with_file_name("");
    if let Some(original) = ClusterFile::original_of(&folder).filter(|_| path.ends_with("config.json")) {
        bail!("this is a copy of {}, and still has that cluster's addresses: start it with `up`", original.display());
    }
    let plan = Plan::new(&read(path)?)?;
    let gateways = plan.cluster().present().filter(|node| plan.roles(node.id).gateway);
    let gateways = match addresses {
        [] => Vec::from_iter(gateways.map(NodeConfig::http_address)),
        named => named.to_vec(),
    };
    let Some(keys) = keys(plan.cluster(), path) else {
        // Its gateways would not look at a token, which may be another cluster's.
        return Ok(Client::with_access(gateways, &Access { token: None, ..given })?);
    };
    // A gateway without TLS is on loopback, behind a proxy. Its folder may still have the issuer that `keys` once made.
    let may_be_plain = keys.leaves_tls_to_a_proxy() && gateways.iter().all(|address| is_loopback(address));
    let is_plain = may_be_plain && (given.token.is_some() || !keys.ca_file().exists());
    let ca_file = given.ca_file.or_else(|| (!is_plain).then(|| keys.ca_file()));
    if let Some(missing) = ca_file.as_ref().filter(|file| !file.exists()) {
        bail!("{} is missing: name the issuer of the gateways' certificate in ROUNDHOUSE_CA_FILE", missing.display());
    }
    let token = given.token.or_else(|| Right::ALL.into_iter().rev().find_map(|right| keys.token(right).ok()));
    let access = Access { token, ca_file };
    Ok(Client::with_access(gateways, &access)?)
}
