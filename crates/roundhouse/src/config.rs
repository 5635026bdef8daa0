//! Reading the configuration file, which is a [`Cluster`] in JSON.
//!
//! A list of hosts may stand in for the list of nodes. This is a whole cluster of twelve:
//!
//! ```json
//! {"hosts": ["ash", "birch", "cedar"], "nodes_per_host": 4}
//! ```

use std::path::Path;

use anyhow::{Context, Result, ensure};
use roundhouse_machine::Identity;
use roundhouse_model::{NodeId, mix};
use roundhouse_plan::{Cluster, NodeConfig, Plan};
use serde::Deserialize;

/// Where nodes listen for each other, unless told otherwise. It is below the ports that Linux hands out by itself.
pub const PORT: u16 = 7300;
/// A gateway with no `http` address serves clients this far above its own port.
const HTTP_PORT_OFFSET: u16 = 100;

/// The short form. Each host's nodes take the ports from `port` up.
#[derive(Deserialize)]
struct Hosts {
    #[serde(default)]
    hosts: Vec<String>,
    nodes_per_host: Option<u16>,
    port: Option<u16>,
}

/// The cluster that the file at `path` describes.
pub fn read(path: &Path) -> Result<Cluster> {
    let text = std::fs::read_to_string(path).map_err(Into::into);
    text.and_then(|text| parse(&text)).with_context(|| format!("cannot read the configuration {}", path.display()))
}

fn parse(text: &str) -> Result<Cluster> {
    let Hosts { hosts, nodes_per_host, port } = serde_json::from_str(text)?;
    if hosts.is_empty() {
        return Ok(serde_json::from_str(text)?);
    }
    let mut fields: serde_json::Map<_, _> = serde_json::from_str(text)?;
    fields.retain(|name, _| !["hosts", "nodes_per_host", "port"].contains(&name.as_str()));
    let mut cluster: Cluster = serde_json::from_value(fields.into())?;
    let (nodes_per_host, port) = (nodes_per_host.unwrap_or(1), u32::from(port.unwrap_or(PORT)));
    ensure!(nodes_per_host <= HTTP_PORT_OFFSET, "a host runs at most {HTTP_PORT_OFFSET} nodes");
    // The hosts take turns, so that the first nodes, which hold the log, are on different machines.
    let turns = port..port + u32::from(nodes_per_host);
    let addresses = turns.flat_map(|port| hosts.iter().map(move |host| format!("{host}:{port}")));
    cluster.nodes.splice(..0, addresses.zip(0..).map(|(address, id)| NodeConfig::new(NodeId(id), address)));
    Ok(cluster)
}

/// A node's host and port.
pub fn host_and_port(node: &NodeConfig) -> Result<(&str, u16)> {
    let parts = node.address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    parts.with_context(|| format!("the address of node {} is not host:port", node.id))
}

/// Where a node serves clients, if it is a gateway.
pub fn http_address(node: &NodeConfig) -> Result<String> {
    let (host, port) = host_and_port(node)?;
    Ok(node.http.clone().unwrap_or_else(|| format!("{host}:{}", u32::from(port) + u32::from(HTTP_PORT_OFFSET))))
}

/// A hash of the cluster's id and of the settings that results depend on.
///
/// Nodes and disks that differ in it refuse each other: a slip in one host's file would otherwise mix two computations.
pub fn fingerprint(plan: &Plan) -> u64 {
    let measures = roundhouse_node::Measures::new(plan).all();
    let setups = measures.iter().map(|measure| measure.setup());
    let settings = setups.flat_map(|setup| {
        let sides = [setup.grid.rows, setup.grid.columns].map(u64::from);
        [setup.seed, setup.cell_bytes_max, setup.epsilon_thousandths.into(), sides[0], sides[1]]
    });
    // The log's nodes must also begin with equal ledgers, or the same entries would have different effects on them.
    let board = plan.first_board(measures.len());
    let places = board.measures.iter().flat_map(|measure| [&measure.runners, &measure.keepers]).flatten().flatten();
    let nodes = plan.log_nodes().into_iter().chain(places.copied()).map(|node| node.0.into());
    let rooms = board.nodes.iter().map(|node| plan.budget(node.roles).work_bytes);
    settings
        .chain(nodes)
        .chain(rooms)
        .chain([plan.cluster().manual_batches.into()])
        .fold(mix(plan.cluster().id), |hash, setting| mix(hash ^ setting))
}

/// Who `node` says it is to others. It changes with a forced recovery, which so shuts out all that ran before it.
pub fn identity_on_the_network(plan: &Plan, node: NodeId) -> Identity {
    let generation = &plan.cluster().generation;
    let facts = (0..generation.number).map(u64::from).chain(generation.lost.iter().map(|lost| !u64::from(lost.0)));
    Identity { cluster: facts.fold(fingerprint(plan), |hash, fact| mix(hash ^ fact)), node }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_take_turns() {
        let cluster = parse(r#"{"hosts": ["a", "b", "c"], "nodes_per_host": 2, "seed": 9}"#).unwrap();
        let addresses: Vec<_> = cluster.nodes.iter().map(|node| node.address.as_str()).collect();
        assert_eq!(addresses, ["a:7300", "b:7300", "c:7300", "a:7301", "b:7301", "c:7301"]);
        assert_eq!((cluster.seed, http_address(&cluster.nodes[4]).unwrap().as_str()), (9, "b:7401"));
        assert!(parse(r#"{"hosts": ["a"], "sede": 9}"#).is_err());
    }

    #[test]
    fn the_fingerprint_follows_what_results_depend_on() {
        let of = |cluster| fingerprint(&Plan::new(&cluster).unwrap());
        let usual = Cluster::of_size(3);
        assert_eq!(of(usual.clone()), of(Cluster { round_delay_ms: 150, ..usual.clone() }));
        assert_ne!(of(usual.clone()), of(Cluster { seed: 2, ..usual.clone() }));
        assert_ne!(of(usual.clone()), of(Cluster { manual_batches: true, ..usual.clone() }));
        assert_ne!(of(usual.clone()), of(Cluster { id: 2, ..usual }));
    }

    #[test]
    fn a_forced_recovery_changes_who_may_connect_and_not_whose_the_disks_are() {
        let plan = |number, lost| {
            let generation = roundhouse_model::Generation { number, lost: vec![NodeId(lost)] };
            Plan::new(&Cluster { generation, ..Cluster::of_size(3) }).unwrap()
        };
        for other in [plan(2, 0), plan(1, 1)] {
            assert_eq!(fingerprint(&plan(1, 0)), fingerprint(&other));
            assert_ne!(identity_on_the_network(&plan(1, 0), NodeId(2)), identity_on_the_network(&other, NodeId(2)));
        }
    }
}
