//! The configuration's short form, in which a list of hosts stands in for the list of nodes.

use roundhouse_model::NodeId;
use serde::Deserialize;
use serde::de::Error as _;
use serde_json::{Error, Map};

use crate::{Cluster, NodeConfig};

#[derive(Deserialize)]
struct Hosts {
    #[serde(default)]
    hosts: Vec<String>,
    nodes_per_host: Option<u16>,
    /// Each host's nodes take the ports from here up.
    port: Option<u16>,
}

impl Cluster {
    /// Reads a configuration, in its long or its short form.
    ///
    /// ```
    /// let cluster = roundhouse_plan::Cluster::from_json(r#"{"hosts": ["a", "b", "c"], "nodes_per_host": 2}"#)?;
    /// let addresses = Vec::from_iter(cluster.nodes.iter().map(|node| &node.address));
    /// assert_eq!(addresses, ["a:7300", "b:7300", "c:7300", "a:7301", "b:7301", "c:7301"]);
    /// assert_eq!(cluster.nodes[4].http_address(), "b:7401");
    /// assert!(roundhouse_plan::Cluster::from_json(r#"{"hosts": ["a"], "sede": 9}"#).is_err());
    /// # Ok::<(), serde_json::Error>(())
    /// ```
    pub fn from_json(text: &str) -> Result<Self, Error> {
        let Hosts { hosts, nodes_per_host, port } = serde_json::from_str(text)?;
        if hosts.is_empty() {
            return serde_json::from_str(text);
        }
        let mut fields: Map<_, _> = serde_json::from_str(text)?;
        fields.retain(|name, _| !["hosts", "nodes_per_host", "port"].contains(&name.as_str()));
        let mut cluster: Self = serde_json::from_value(fields.into())?;
        let (nodes_per_host, port) = (nodes_per_host.unwrap_or(1), u32::from(port.unwrap_or(NodeConfig::PORT)));
        if nodes_per_host > NodeConfig::HTTP_PORT_OFFSET {
            return Err(Error::custom(format_args!("a host runs at most {} nodes", NodeConfig::HTTP_PORT_OFFSET)));
        }
        // The hosts take turns, so that the first nodes, which hold the log, are on different machines.
        let turns = port..port + u32::from(nodes_per_host);
        let addresses = turns.flat_map(|port| hosts.iter().map(move |host| format!("{host}:{port}")));
        cluster.nodes.splice(..0, addresses.zip(0..).map(|(address, id)| NodeConfig::new(NodeId(id), address)));
        Ok(cluster)
    }
}
