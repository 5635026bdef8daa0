//! Plans for clusters of many sizes.

use std::collections::BTreeSet;

use roundhouse_model::{Grid, NodeId};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING, NodeConfig, Plan, PlanError};

#[test]
fn grids_and_roles_follow_the_size() {
    // Nodes; then voters, gateways, the matching's grid and copies, and the grid of betweenness.
    let cases = [
        (1, 1, 1, (1, 1), 1, (1, 1)),
        (3, 3, 3, (1, 3), 1, (1, 3)),
        (8, 3, 3, (2, 2), 2, (2, 4)),
        (16, 3, 3, (2, 3), 2, (3, 4)),
        (64, 3, 4, (5, 5), 2, (4, 5)),
        (128, 3, 6, (7, 7), 2, (4, 5)),
        (400, 5, 10, (13, 13), 2, (6, 7)),
        (1000, 5, 17, (21, 21), 2, (8, 8)),
    ];
    for (nodes, voters, gateways, matching, copies, betweenness) in cases {
        let plan = Plan::new(&Cluster::of_size(nodes)).unwrap();
        let sides = |grid: Grid| (grid.rows, grid.columns);
        let gateway_count = (0..nodes).filter(|&id| plan.roles(NodeId(id)).gateway).count();
        assert_eq!((plan.log_nodes().len(), gateway_count), (voters, gateways), "{nodes} nodes");
        assert_eq!((sides(plan.policy(MATCHING).grid), plan.policy(MATCHING).copies), (matching, copies));
        assert_eq!(sides(plan.policy(BETWEENNESS).grid), betweenness);
    }
}

#[test]
fn copies_are_on_different_machines_and_no_node_has_two_matching_cells() {
    for nodes in (3..140).chain([400]) {
        let mut cluster = Cluster::of_size(nodes);
        let per_machine = (nodes / 12).max(1);
        cluster.nodes.iter_mut().for_each(|node| node.machine = Some((node.id.0 / per_machine).to_string()));
        let placement = Plan::new(&cluster).unwrap().first_placement(2);
        for measure in placement.measures.values() {
            for (replica_nodes, checkpoint_replicas) in measure.replica_nodes.iter().zip(&measure.checkpoint_replicas) {
                assert!(replica_nodes.iter().all(|replica_node| checkpoint_replicas.contains(replica_node)));
                assert_eq!(
                    checkpoint_replicas.iter().map(|node| node.0 / per_machine).collect::<BTreeSet<_>>().len(),
                    if nodes < 200 { 3 } else { 4 }
                );
            }
        }
        let replica_nodes = placement.measures[&MATCHING].replica_nodes.concat();
        assert_eq!(replica_nodes.iter().collect::<BTreeSet<_>>().len(), replica_nodes.len(), "{nodes} nodes");
    }
}

#[test]
fn three_nodes_have_room_for_half_a_million_edges() {
    let plan = Plan::new(&Cluster::of_size(3)).unwrap();
    assert!(plan.budget(NodeId(0)).quota_bytes(2, 2) * 3 >= 500_000 * 150);
}

#[test]
fn a_node_that_joins_changes_nothing() {
    let mut cluster = Cluster::of_size(7);
    let before = Plan::new(&cluster).unwrap();
    cluster.nodes.push(NodeConfig { joined: true, ..NodeConfig::new(NodeId(7), "late:7300".into()) });
    let after = Plan::new(&cluster).unwrap();
    assert_eq!((before.setup(MATCHING), before.first_placement(2)), (after.setup(MATCHING), after.first_placement(2)));
    assert!(after.roles(NodeId(7)).worker);
}

#[test]
fn a_short_file_is_enough_and_a_bad_one_is_an_error() {
    let plan = |text: &str| Plan::new(&serde_json::from_str(text).unwrap());
    assert!(plan(r#"{"nodes": [{"id": 0, "address": "a:1"}]}"#).is_ok());
    assert_eq!(plan("{}").unwrap_err(), PlanError::Size(0));
    let idle = plan(r#"{"nodes": [{"id": 0, "address": "a:1", "roles": {"log": true, "gateway": true}}]}"#);
    assert_eq!(idle.unwrap_err(), PlanError::Role { role: "worker", needed: 1 });
}

#[test]
fn cells_share_nodes_only_in_small_clusters() {
    let is_shared = |nodes| Plan::new(&Cluster::of_size(nodes)).unwrap().shared_quota_bytes().is_some();
    assert_eq!([3, 8, 64, 128, 600].map(is_shared), [true, true, true, false, false]);
    assert_eq!(Plan::new(&Cluster::of_size(600)).unwrap().policy(BETWEENNESS).grid, Grid::new(8, 8));
}

/// The zones are dealt out in turn, as `up` does, or listed one after another, as a person would.
#[test]
fn every_part_is_spread_over_the_zones_and_no_node_has_two_matching_cells() {
    for (nodes, zones) in (5..70).chain([128, 200, 600]).flat_map(|nodes| [3, 4, 5].map(|zones| (nodes, zones))) {
        for (is_dealt, replicas) in [(true, 2), (false, 2), (true, 3)] {
            let zone = |node: &NodeId| if is_dealt { node.0 % zones } else { node.0 * zones / nodes };
            let mut cluster = Cluster { replicas: Some(replicas), ..Cluster::of_size(nodes) };
            cluster.nodes.iter_mut().for_each(|node| node.zone = Some(zone(&node.id).to_string()));
            let (plan, case) = (Plan::new(&cluster).unwrap(), (nodes, zones, is_dealt, replicas));
            let spread = |nodes: &Vec<NodeId>| nodes.iter().map(zone).collect::<BTreeSet<_>>().len();
            let voters = plan.log_nodes();
            assert!((0..zones).all(|it| 2 * voters.iter().filter(|node| zone(node) == it).count() < voters.len()));
            assert_eq!(
                spread(&(0..nodes).map(NodeId).filter(|&node| plan.roles(node).gateway).collect()),
                zones as usize
            );
            let placement = plan.first_placement(2);
            for part in placement.measures.values() {
                assert!(
                    part.replica_nodes.iter().chain(&part.relays).all(|nodes| spread(nodes) == nodes.len()),
                    "{case:?}"
                );
                assert!(part.checkpoint_replicas.iter().all(|nodes| spread(nodes) >= 3), "{case:?}");
            }
            let replica_nodes = placement.measures[&MATCHING].replica_nodes.concat();
            assert_eq!(replica_nodes.iter().collect::<BTreeSet<_>>().len(), replica_nodes.len(), "{case:?}");
        }
    }
}

#[test]
fn hosts_have_zones_all_or_none() {
    let plan = |hosts: &str| {
        Plan::new(&Cluster::from_json(&format!(r#"{{"hosts": [{hosts}], "nodes_per_host": 2}}"#)).unwrap())
    };
    let zoned = plan(r#"{"host": "a", "zone": "east"}, {"host": "b", "zone": 7}"#).unwrap();
    assert_eq!((zoned.cluster().zones(), zoned.entry(NodeId(3)).unwrap().zone), (vec!["east", "7"], Some("7".into())));
    assert_eq!(plan(r#"{"host": "a", "zone": "east"}, "b""#).unwrap_err(), PlanError::Zone(NodeId(1)));
    assert!(Cluster::from_json(r#"{"hosts": [{"host": "a", "zome": "east"}]}"#).is_err());
}

#[test]
fn a_standby_takes_no_room_from_the_cells_until_it_holds_the_log() {
    let plan = Plan::new(&Cluster::of_size(16)).unwrap();
    let [standby, other] = [plan.log_standbys()[0], NodeId(15)].map(|node| plan.entry(node).unwrap());
    assert_eq!(plan.budget_for(&standby), plan.budget_for(&other));
    assert!(plan.budget_with_log(&standby).work_bytes < plan.budget_for(&other).work_bytes);
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "nothing is set aside for TLS"]
fn a_worker_with_keys_has_more_memory_for_its_connections() {
    let network_bytes =
        |keys| Plan::new(&Cluster { keys, ..Cluster::of_size(120) }).unwrap().budget(NodeId(119)).network_bytes;
    assert!(network_bytes(Some("keys".into())) > network_bytes(None), "nothing is set aside for TLS");
}
