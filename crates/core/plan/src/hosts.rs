//! The configuration's short form, in which a list of hosts stands in for the list of nodes.

use roundhouse_model::NodeId;
use serde::Deserialize;
use serde::de::Error as _;
use serde_json::{Error, Map};

use crate::{Cluster, NodeConfig};

#[derive(Deserialize)]
struct Hosts {
    #[serde(default)]
    hosts: Vec<Host>,
    nodes_per_host: Option<u16>,
    /// Each host's nodes take the ports from here up.
    port: Option<u16>,
}

#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = r#"a host is a name, or {"host": NAME, "zone": ZONE}"#)]
enum Host {
    Plain(String),
    Zoned {
        host: String,
        #[serde(deserialize_with = "crate::zones::name_or_number")]
        zone: Option<String>,
    },
}

impl Host {
    fn node(&self, id: NodeId, port: u32) -> NodeConfig {
        match self {
            Self::Plain(host) => NodeConfig::new(id, format!("{host}:{port}")),
            Self::Zoned { host, zone } => {
                NodeConfig { zone: zone.clone(), ..NodeConfig::new(id, format!("{host}:{port}")) }
            }
        }
    }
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
        let places = turns.flat_map(|port| hosts.iter().map(move |host| (host, port)));
        cluster.nodes.splice(..0, places.zip(0..).map(|((host, port), id)| host.node(NodeId(id), port)));
        Ok(cluster)
    }
}
