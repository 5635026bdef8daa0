//! More updates at once than a batch takes.

use std::collections::BTreeSet;
use std::num::NonZero;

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

#[test]
fn a_load_that_outruns_the_count_for_a_split_waits_for_it_and_gets_no_429() {
    let (cores, spread_from_bytes) = (NonZero::new(16), Some(1 << 10));
    let mut sim =
        Simulation::start(&Cluster { memory_bytes: 4 << 30, cores, spread_from_bytes, ..Cluster::of_size(3) }, 1);
    sim.await_health();
    let body =
        |left| String::from_iter((0..20_000).map(|at| format!("insert,{},{}\n", 100 * left + at / 200, at % 200)));
    let (mut unsent, mut waiting) = (0..100_u32, Vec::new());
    let is_split = |sim: &Simulation| {
        sim.machines.layouts.placement().unwrap().measures.values().any(|part| part.replica_nodes.len() > 3)
    };
    while !unsent.is_empty() || !waiting.is_empty() {
        // With most seeds, a hundred requests are saved before the leader first looks at the graph.
        if unsent.len() < 9 && unsent.end < 400 && !is_split(&sim) {
            unsent.end += 20;
        }
        for number in unsent.by_ref().take(9 - waiting.len()) {
            let path = "/v1/graphs/compat/updates";
            waiting.push(sim.machines.send_plain(NodeId(number % 3), Method::POST, path, body(number)).unwrap());
        }
        sim.step();
        waiting.retain_mut(|task| {
            let Some(reply) = task.poll() else { return true };
            let (status, _, answer) = reply.flatten().unwrap();
            assert_eq!(status, 200, "{answer}");
            false
        });
    }
    assert!(is_split(&sim));
}
