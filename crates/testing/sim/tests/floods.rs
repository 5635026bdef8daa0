//! More updates at once than a batch takes.

use std::collections::BTreeSet;

use axum::http::Method;
use roundhouse_cluster_state::DIAGONAL_UPDATES_MAX;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use serde_json::Value;

#[test]
fn requests_that_overfill_a_batch_together_wait_for_the_next_and_get_no_429() {
    let mut sim = Simulation::start(&Cluster { memory_bytes: 4 << 30, ..Cluster::of_size(3) }, 1);
    sim.await_health();
    // Every diagonal is handed each of these, and four such requests fill a batch.
    let body = "delete_left,1\n".repeat(DIAGONAL_UPDATES_MAX as usize / 4);
    let send = |_| sim.machines.send_plain(NodeId(0), Method::POST, "/v1/graphs/compat/updates", body.clone());
    let (mut waiting, mut batches) = (Vec::from_iter((0..10).map(send).map(Option::unwrap)), BTreeSet::new());
    while let Some(task) = waiting.last_mut() {
        sim.step();
        if let Some(reply) = task.poll() {
            let (status, _, receipt) = reply.flatten().unwrap();
            assert_eq!(status, 200, "{receipt}");
            batches.insert(serde_json::from_str::<Value>(&receipt).unwrap()["batch"].as_u64().unwrap());
            waiting.pop();
        }
    }
    assert!(batches.len() >= 3, "{batches:?}");
}
