//! The flags that all these commands share.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use roundhouse_client::{Client, ClusterFile, Options};

/// Which cluster to talk to.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Connect {
    /// The folder of a cluster that `up` started.
    #[arg(long, env = "ROUNDHOUSE_DIR")]
    dir: Option<PathBuf>,
    /// The gateways of any cluster, each a host:port or a URL.
    #[arg(long, env = "ROUNDHOUSE_GATEWAYS", value_delimiter = ',', value_name = "A,B,..")]
    gateways: Vec<String>,
    /// How long to go on trying without an answer.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    patience: Duration,
}

impl Connect {
    pub fn client(&self) -> Result<Client> {
        let gateways = match (&self.dir, &self.gateways[..]) {
            (Some(dir), []) => ClusterFile::read(dir)?.gateways().map(String::from).collect(),
            (None, [_, ..]) => self.gateways.clone(),
            // If one of two came from the environment, choosing either could write to the wrong cluster.
            _ => bail!("give exactly one of --dir (ROUNDHOUSE_DIR) and --gateways (ROUNDHOUSE_GATEWAYS)"),
        };
        Ok(Client::new(gateways)?.with_options(Options { patience: self.patience, ..Options::default() }))
    }
}
