//! Connects to a cluster as a guest: a node that has the nodes' key, but is no member.
//!
//! Changes of members and backups do not go through the gateways, so no client's token is enough for them.

use std::env;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use roundhouse_client::ClusterFile;
use roundhouse_environment::Host;
use roundhouse_linux::{Folder, Port};
use roundhouse_model::NodeId;
use roundhouse_plan::Plan;
use roundhouse_protocol::{LogClient, NotServed};

use crate::security::Security;
use crate::{config, local};

/// No member has an id this high. There are many, since a command shuts out an earlier one that has drawn the same.
const GUEST_IDS: u32 = 1 << 30;
const NETWORK_BYTES: usize = 8 << 20;

/// Which cluster to speak to.
#[derive(clap::Args)]
pub struct Target {
    /// The folder of a cluster that `up` started. [default: ROUNDHOUSE_DIR]
    #[arg(long, conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// The configuration of any other cluster. If the command changes it, copy it to every machine afterwards.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// How long to wait without any progress.
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    pub patience: Duration,
}

impl Target {
    /// Where its configuration is. If that is in a copy of a folder, it no longer leads to the original.
    pub fn config_path(&self) -> Result<PathBuf> {
        // Choosing either could act on the wrong cluster.
        let has_gateways = env::var_os("ROUNDHOUSE_GATEWAYS").is_some_and(|gateways| !gateways.is_empty());
        ensure!(
            !(has_gateways && self.dir.is_none() && self.dir().is_some()),
            "both ROUNDHOUSE_DIR and ROUNDHOUSE_GATEWAYS are set: choose with --dir or --config"
        );
        let path = self.config.clone().or_else(|| Some(local::config_path(&self.dir()?)));
        let path = path.context("give --dir (ROUNDHOUSE_DIR) or --config")?;
        let folder = std::path::absolute(&path)?.with_file_name("");
        if path.ends_with("config.json") && ClusterFile::original_of(&folder).is_some() {
            local::copies::separate(&folder)?;
        }
        Ok(path)
    }

    /// Its folder, if `up` started it. A flag overrides the environment.
    pub fn dir(&self) -> Option<PathBuf> {
        let usual = || env::var_os("ROUNDHOUSE_DIR").filter(|dir| !dir.is_empty() && self.config.is_none());
        self.dir.clone().or_else(|| usual().map(PathBuf::from))
    }
}

/// Does `work` with a host that has a temporary folder for its disk. `plan` was read from `config_path`.
pub fn as_guest<T>(plan: &Plan, config_path: &Path, work: impl AsyncFnOnce(Host, LogClient) -> Result<T>) -> Result<T> {
    let (folder, security) = (tempfile::tempdir()?, Security::of(plan.cluster(), config_path));
    let identity = config::identity_on_the_network(plan, guest_id());
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let port = Port::bind(if security.is_local() { "127.0.0.1:0" } else { "0.0.0.0:0" }).await?;
        let port = security.for_nodes(port)?;
        let host = roundhouse_linux::start(identity, Folder::open(folder.path(), identity)?, port, NETWORK_BYTES, None);
        plan.cluster().present().for_each(|node| host.net().learn(node.id, &node.address));
        work(host.clone(), LogClient::start(host, plan.log_contacts())).await.map_err(explain)
    })
}

fn guest_id() -> NodeId {
    NodeId(u32::MAX - roundhouse_linux::random() as u32 % GUEST_IDS)
}

fn explain(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(NotServed::NotLeader(_)) if error.chain().count() == 1 => anyhow!(
            "no leader of the log has answered. The cluster may be down, run another version than this command, or have a \
             newer configuration than this one"
        ),
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn none_of_a_months_hourly_commands_draws_the_followers_id() {
        let follower = super::guest_id();
        assert!((0..31 * 24).all(|_| super::guest_id() != follower));
    }
}
