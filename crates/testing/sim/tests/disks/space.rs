//! Disks that run out of space.

use axum::http::Method;
use roundhouse_environment::Space;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use roundhouse_sim_machine::Trouble;

use super::histories::SECOND;
use crate::graphs::ask;

const UPDATES: &str = "graphs/compat/updates";

fn set_free(sim: &mut Simulation, nodes: &[u32], free_mib: u64) {
    let space = Space { free_bytes: free_mib << 20, total_bytes: 100 << 30 };
    nodes.iter().for_each(|&node| sim.machines.world.disk(NodeId(node)).set_space(space));
    sim.run_for(2 * SECOND);
}

fn warnings(sim: &mut Simulation) -> String {
    ask(sim, 0, Method::GET, "status", "").1["warnings"].to_string()
}

#[test]
fn inserts_stop_before_most_disks_are_full_while_deletes_and_claims_go_on() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    sim.await_health();
    set_free(&mut sim, &[0, 1, 2], 10_000);
    assert_eq!(warnings(&mut sim), "[]");
    set_free(&mut sim, &[1], 500);
    set_free(&mut sim, &[2], 1_500);
    assert!(warnings(&mut sim).contains("the disks of nodes [1, 2] are nearly full: free"));
    let first = format!("{UPDATES}?producer=p&seq=1");
    let saved = ask(&mut sim, 0, Method::POST, &first, "insert,1,1\ninsert,2,2");
    assert_eq!(saved.0, 200);

    set_free(&mut sim, &[2], 500);
    let (status, body) = ask(&mut sim, 0, Method::POST, UPDATES, "insert,3,3");
    assert!(status == 507 && body.to_string().contains("disks are nearly full"), "{body}");
    assert!(warnings(&mut sim).contains("so inserts are refused"));
    assert_eq!(ask(&mut sim, 0, Method::POST, &first, "insert,1,1\ninsert,2,2"), saved);
    assert_eq!(ask(&mut sim, 0, Method::POST, UPDATES, "delete,2,2").0, 200);
    let offer = r#"{"left": 1, "right": 1, "owner": 1, "ttl_ms": 60000}"#;
    assert_eq!(ask(&mut sim, 0, Method::POST, "graphs/compat/matching/claims", offer).0, 200);

    set_free(&mut sim, &[2], 10_000);
    assert_eq!(ask(&mut sim, 0, Method::POST, UPDATES, "insert,3,3").0, 200);
}

#[test]
fn a_write_that_fails_because_all_disks_are_full_says_so() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    sim.await_health();
    (0..3).for_each(|node| sim.machines.world.disk(NodeId(node)).set_trouble(Some(Trouble::Full)));
    set_free(&mut sim, &[0, 1, 2], 0);
    let (status, body) = ask(&mut sim, 0, Method::POST, UPDATES, "delete,1,1");
    assert!(status == 503 && body.to_string().contains("disk is full"), "{body}");
}
