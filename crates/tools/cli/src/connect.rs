//! The flags that all these commands share.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail};
use roundhouse_client::{Access, Client, ClusterFile, Error, Options};

/// Long enough to try every gateway several times.
const FIRST_CONTACT_PATIENCE: Duration = Duration::from_secs(2);
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// Which cluster to talk to.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Connect {
    /// The folder of a cluster that `up` started. [default: ROUNDHOUSE_DIR]
    #[arg(long, conflicts_with = "gateways")]
    dir: Option<PathBuf>,
    /// The gateways of any cluster, each a host:port or a URL. [default: ROUNDHOUSE_GATEWAYS]
    #[arg(long, value_name = "A,B,..")]
    gateways: Vec<String>,
    /// The configuration of any cluster. Unless a token is given, the strongest in its folder of keys is used.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dir", "gateways"])]
    config: Option<PathBuf>,
    /// A file with the token of a cluster that has keys. [default: the token in ROUNDHOUSE_TOKEN]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The issuer of the gateways' certificates. With it, a host:port means HTTPS. [default: ROUNDHOUSE_CA_FILE]
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// How long to go on trying without an answer. [default: 60s, or 2s if no gateway takes a connection at all]
    #[arg(long, value_parser = humantime::parse_duration)]
    patience: Option<Duration>,
}

impl Connect {
    /// A client of that cluster.
    pub fn client(&self) -> Result<Client> {
        let read = |path: &PathBuf| {
            let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
            anyhow::Ok(roundhouse_keys::first_token(&text).unwrap_or_default().to_owned())
        };
        let usual = Access::from_environment();
        let access = Access {
            token: self.token_file.as_ref().map(read).transpose()?.or(usual.token),
            ca_file: self.ca_file.clone().or(usual.ca_file),
        };
        let client = match &self.config {
            Some(path) => crate::config::client(path, access)?,
            None => Client::with_access(self.gateways()?, &access)?,
        };
        let options = match self.patience {
            Some(patience) => Options { patience, ..Options::default() },
            None => Options { first_contact_patience: FIRST_CONTACT_PATIENCE, ..Options::default() },
        };
        tokio::spawn(explain_silence(client.clone(), options.patience));
        Ok(client.with_options(options))
    }

    fn gateways(&self) -> Result<Vec<String>> {
        Ok(match self.place() {
            (Some(dir), None) => ClusterFile::read(&dir)?.gateways().map(String::from).collect(),
            (None, Some(gateways)) => gateways.split(',').map(String::from).collect(),
            (None, None) => bail!("give --dir (ROUNDHOUSE_DIR), --gateways (ROUNDHOUSE_GATEWAYS) or --config"),
            // Choosing either could write to the wrong cluster.
            _ => bail!("both ROUNDHOUSE_DIR and ROUNDHOUSE_GATEWAYS are set: choose with --dir or --gateways"),
        })
    }

    /// The folder and the gateways that the flags name or, if they name neither, the environment.
    fn place(&self) -> (Option<PathBuf>, Option<String>) {
        let variable = |name| env::var_os(name).filter(|value| !value.is_empty());
        match (&self.dir, &self.gateways[..]) {
            (None, []) => (
                variable("ROUNDHOUSE_DIR").map(PathBuf::from),
                variable("ROUNDHOUSE_GATEWAYS").map(|gateways| gateways.to_string_lossy().into()),
            ),
            (dir, gateways) => (dir.clone(), (!gateways.is_empty()).then(|| gateways.join(","))),
        }
    }
}

/// Spares a person whose cluster does not answer a minute of waiting without a word.
pub async fn explain_silence(client: Client, patience: Duration) {
    let client = client.with_options(Options { patience: SILENCE_MAX, ..Options::default() });
    if let Err(error @ Error::Unavailable(_)) = client.status().await {
        let patience = humantime::format_duration(patience);
        remark!("Is the cluster up? If it has keys, give its CA file. This tries for {patience}. So far, {error}");
    }
}
