//! The flags that all these commands share.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use roundhouse_client::{Access, Client, ClusterFile, Error, Options};

const SILENCE_MAX: Duration = Duration::from_secs(3);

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
    /// A file with the token of a cluster that has keys. [default: the token in ROUNDHOUSE_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The issuer of the gateways' certificates. With it, a host:port means HTTPS. [default: ROUNDHOUSE_CA_FILE]
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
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
        let read = |path: &PathBuf| fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
        let usual = Access::from_environment();
        let access = Access {
            token: self.token_file.as_ref().map(read).transpose()?.or(usual.token),
            ca_file: self.ca_file.clone().or(usual.ca_file),
        };
        let client = Client::with_access(gateways, &access)?;
        tokio::spawn(explain_silence(client.clone(), self.patience));
        Ok(client.with_options(Options { patience: self.patience, ..Options::default() }))
    }
}

/// Spares a person whose cluster is not running a minute of waiting without a word.
pub async fn explain_silence(client: Client, patience: Duration) {
    let client = client.with_options(Options { patience: SILENCE_MAX, ..Options::default() });
    if let Err(error @ Error::Unavailable(_)) = client.status().await {
        let patience = humantime::format_duration(patience);
        eprintln!("Is the cluster up? If it has keys, give its CA file. This tries for {patience}. So far, {error}");
    }
}
