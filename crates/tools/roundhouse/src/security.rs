//! Who may connect to a node, and `roundhouse keys`.
//!
//! | the configuration has | nodes | clients | a port may be |
//! |---|---|---|---|
//! | neither | trusted | trusted | on loopback only |
//! | `"keys": "FOLDER"` | TLS, with the nodes' key | a token, over TLS | anywhere |
//! | `"insecure": true` | trusted | trusted | anywhere |

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use roundhouse_keys::{Keys, Right};
use roundhouse_linux::Port;
use roundhouse_plan::Cluster;

use crate::config;

/// What the configuration says.
pub struct Security {
    /// The keys, if the cluster has any.
    pub keys: Option<Keys>,
    is_waived: bool,
}

impl Security {
    /// That of `cluster`, which was read from `config_path`.
    pub fn of(cluster: &Cluster, config_path: &Path) -> Self {
        Self { keys: config::keys(cluster, config_path), is_waived: cluster.insecure }
    }

    /// Whether the nodes are bound to be on this machine.
    pub fn is_local(&self) -> bool {
        self.keys.is_none() && !self.is_waived
    }

    /// Makes `port` fit to take other nodes.
    pub fn for_nodes(&self, port: Port) -> Result<Port> {
        match &self.keys {
            Some(keys) => Ok(port.secured(Some(keys.node_tls()?))),
            None => self.allow_plain(&port).map(|()| port),
        }
    }

    /// Fails unless `port` may do without TLS.
    pub fn allow_plain(&self, port: &Port) -> Result<()> {
        let remedy = match self.keys {
            Some(_) => "make gateway.pem with `roundhouse keys`",
            None => r#"put "keys": "FOLDER" in the configuration and run `roundhouse keys`, or put "insecure": true"#,
        };
        ensure!(
            port.is_loopback() || self.is_waived,
            "{} is not on loopback, and has no TLS: {remedy}",
            port.address()
        );
        Ok(())
    }
}

/// The names that the configuration gives: the nodes' hosts, and its `gateway_names`.
pub fn host_names(cluster: &Cluster) -> BTreeSet<String> {
    let addresses = cluster.present().flat_map(|node| [node.address.clone(), node.http_address()]);
    let hosts = addresses.filter_map(|address| Some(address.rsplit_once(':')?.0.trim_matches(['[', ']']).to_owned()));
    hosts.chain(cluster.gateway_names.iter().cloned()).collect()
}

/// Where the key of the gateways' issuer is kept: beside the configuration, and not among the keys that every machine gets.
pub fn issuer_path(config_path: &Path) -> PathBuf {
    config_path.with_extension("issuer")
}

/// The flags of `roundhouse keys`.
#[derive(clap::Args)]
pub struct MakeKeys {
    /// The cluster's configuration, whose `keys` names the folder.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Another name or address by which clients reach a gateway, such as a load balancer's. May be repeated.
    #[arg(long)]
    host: Vec<String>,
    /// Makes and prints a further token with this right (read, write or admin), which is only for --graphs.
    #[arg(long, value_name = "RIGHT", requires = "graphs", conflicts_with = "host", value_parser = right_named)]
    token: Option<Right>,
    /// Names, or beginnings of names, such as 'berlin,acme-*'. A gateway honours the token once it has the changed file.
    #[arg(long, value_name = "A,B,..", requires = "token")]
    graphs: Option<String>,
    /// Tokens of one tenant share their producers, and no other can use those. By default each list of graphs is a tenant.
    #[arg(long, value_name = "NAME", requires = "token")]
    tenant: Option<String>,
}

fn right_named(name: &str) -> Result<Right> {
    Right::ALL.into_iter().find(|right| right.name() == name).context("it is read, write or admin")
}

impl MakeKeys {
    /// Keeps every file that is there, so that deleting one and running it again renews that one.
    pub fn run(self) -> Result<()> {
        let cluster = config::read(&self.config)?;
        let keys = Security::of(&cluster, &self.config).keys;
        let keys = keys.context(r#"name a folder in the configuration first, as in "keys": "keys""#)?;
        if let Some((right, graphs)) = self.token.zip(self.graphs) {
            say!("{}", keys.add_token(right, &graphs, self.tenant.as_deref())?);
            return Ok(());
        }
        let mut hosts = host_names(&cluster);
        hosts.extend(self.host.iter().cloned());
        let (hosts, kept) = (Vec::from_iter(hosts), issuer_path(&self.config));
        let made = keys.make_missing_and_keep(&hosts, Some(&kept))?;
        made.iter().for_each(|name| say!("made {name}"));
        if made.iter().any(|name| name == "gateway.pem") {
            remark!("ca.pem is new too: give it to every client, since no earlier one recognises these gateways");
            remark!("keep {} secret, and only here: with it, hosts can be added later", kept.display());
            return Ok(());
        }
        if let Err(error) = keys.client_tls() {
            remark!("{error}. It cannot be made again: take a client's copy, or delete gateway.pem to renew both");
        }
        match keys.add_hosts(&hosts, &kept) {
            Ok(true) => say!("added hosts to gateway.pem"),
            Ok(false) => {}
            Err(error) => {
                let missing = Vec::from_iter(hosts.into_iter().filter(|host| !keys.names_host(host)));
                let words = format!(
                    "gateway.pem does not name {}, and cannot be added to ({error}). To renew it, delete it, run this again, \
                     give clients the new ca.pem, and restart the gateways",
                    missing.join(", ")
                );
                ensure!(!self.host.iter().any(|host| missing.contains(host)), words);
                // The operator's own certificate may name just a load balancer.
                if !missing.is_empty() {
                    remark!("warning: {words}");
                }
            }
        }
        Ok(())
    }
}
