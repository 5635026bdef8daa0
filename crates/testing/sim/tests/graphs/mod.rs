//! Many graphs in one cluster: what an idle one costs, what a stuck one does to the others, and what a drop gives back.

mod dropped;
mod late;
mod moves;
mod old_follower;
mod requests;
mod steady;
mod troubled;

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_protocol::{CloseForAll, GetPlacement, LogClient};
use roundhouse_sim::Simulation;
use serde_json::{Value, json};

const SECOND: Duration = Duration::from_secs(1);

pub fn ask(sim: &mut Simulation, gateway: u32, method: Method, path: &str, body: &str) -> (u16, Value) {
    let mut task = sim.machines.send_plain(NodeId(gateway), method, &format!("/v1/{path}"), body.into()).unwrap();
    loop {
        sim.step();
        if let Some(reply) = task.poll() {
            let (status, _, body) = reply.flatten().unwrap();
            return (status, serde_json::from_str(&body).unwrap());
        }
    }
}

fn create(sim: &mut Simulation, name: &str, measure: &str) -> u16 {
    ask(sim, 0, Method::PUT, &format!("graphs/{name}"), &json!({ "measure": measure }).to_string()).0
}

/// How long one insert takes from its sending until it can be read.
fn freshness(sim: &mut Simulation, name: &str, measure: &str) -> Duration {
    let began = sim.machines.world.now();
    let (_, receipt) = ask(sim, 0, Method::POST, &format!("graphs/{name}/updates"), "insert,1,2");
    let path = format!("graphs/{name}/{measure}?min_batch={}&wait_ms=30000", receipt["batch"]);
    assert_eq!(ask(sim, 0, Method::GET, &path, "").1["edges"], 1);
    sim.machines.world.now() - began
}

fn frames_in_a_quiet_minute(sim: &mut Simulation) -> u64 {
    sim.run_for(20 * SECOND);
    let before = sim.machines.world.sent_count();
    sim.run_for(60 * SECOND);
    sim.machines.world.sent_count() - before
}

#[test]
fn an_idle_graph_sends_nothing_and_wakes_at_once() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    sim.await_health();
    let without = frames_in_a_quiet_minute(&mut sim);
    for number in 0..30 {
        assert_eq!(create(&mut sim, &format!("g{number}"), "degree"), 201);
    }
    let awake = freshness(&mut sim, "g0", "degree");
    let with = frames_in_a_quiet_minute(&mut sim);
    let woken = [0, 1, 2].map(|number| {
        sim.run_for(SECOND);
        freshness(&mut sim, &format!("g{number}"), "degree")
    });
    println!("frames in a minute: {without} without the graphs, {with} with. Freshness: {awake:?}, and then {woken:?}");
    assert!(with < without + without / 20);
    assert!(woken.iter().all(|&time| time < SECOND / 10));
}

#[test]
fn a_graph_whose_cells_are_slow_holds_up_no_other() {
    let mut sim = Simulation::start(&Cluster { round_delay_ms: 150, ..Cluster::of_size(3) }, 1);
    sim.await_health();
    assert_eq!(create(&mut sim, "other", "matching"), 201);
    sim.run_for(SECOND);
    let alone = freshness(&mut sim, "other", "matching");
    sim.run_for(5 * SECOND);
    // Two jobs of compat are now under way, and a third could not be closed until one of them had ended.
    for load in 0..2 {
        ask(&mut sim, 0, Method::POST, "graphs/compat/updates", &format!("insert,{load},{load}"));
        sim.run_for(SECOND / 8);
    }
    let beside = freshness(&mut sim, "other", "matching");
    assert!(beside <= alone + SECOND / 10, "{beside:?} against {alone:?}");
}

#[test]
fn a_drop_gives_back_the_room_and_a_purge_the_files() {
    let cluster = Cluster { checkpoint_every_bytes: Some(1), quota_bytes_max: Some(6 << 20), ..Cluster::of_size(3) };
    let mut sim = Simulation::start(&cluster, 1);
    sim.await_health();
    let checkpoint_count = |sim: &Simulation| {
        let names = sim.machines.world.enter(NodeId(1), |host| host.disk().list().unwrap());
        names.iter().filter(|name| name.ends_with(".checkpoint")).count()
    };
    assert_eq!(create(&mut sim, "written", "betweenness"), 201);
    freshness(&mut sim, "written", "betweenness");
    sim.run_for(5 * SECOND);
    assert!(checkpoint_count(&sim) > 0);
    let count = (0..).take_while(|number| create(&mut sim, &format!("g{number}"), "betweenness") == 201).count();
    assert!(count > 1 && create(&mut sim, "more", "betweenness") == 507);
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/written", "").0, 200);
    assert_eq!(create(&mut sim, "more", "betweenness"), 201);
    assert_eq!(ask(&mut sim, 0, Method::POST, "graphs/written/purge", "").0, 200);
    sim.run_for(5 * SECOND);
    assert_eq!(checkpoint_count(&sim), 0);
}

#[test]
fn a_gateway_that_missed_a_drop_and_a_creation_neither_shows_the_old_graph_nor_denies_the_new() {
    let mut sim = Simulation::start(&Cluster::of_size(5), 1);
    let leader = sim.await_health().leader.unwrap();
    let cut_off = if leader == NodeId(2) { 1 } else { 2 };
    assert_eq!(create(&mut sim, "berlin", "matching"), 201);
    freshness(&mut sim, "berlin", "matching");
    sim.machines.world.partition(&[NodeId(cut_off)], &sim.machines.nodes());
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/berlin", "").0, 200);
    assert_eq!(create(&mut sim, "berlin", "degree"), 201);
    for path in ["graphs/berlin/matching", "graphs/berlin/degree?min_batch=0", "graphs/berlin/edges?vertex=1"] {
        assert_eq!(ask(&mut sim, cut_off, Method::GET, path, "").0, 503, "{path}");
    }
    assert_eq!(ask(&mut sim, cut_off, Method::POST, "graphs/berlin/updates", "delete_vertex,1").0, 503);
    sim.machines.world.heal();
    sim.run_for(2 * SECOND);
    assert_eq!(ask(&mut sim, cut_off, Method::GET, "graphs/berlin/degree?min_batch=0", "").1["edges"], 0);
}

#[test]
fn the_checkpoints_of_many_graphs_become_stable_together() {
    let mut sim = Simulation::start(&Cluster { checkpoint_every_bytes: Some(1), ..Cluster::of_size(3) }, 1);
    sim.await_health();
    (0..80).for_each(|number| assert_eq!(create(&mut sim, &format!("g{number}"), "degree"), 201));
    for number in 0..80 {
        let url = format!("/v1/graphs/g{number}/updates");
        drop(sim.machines.send_plain(NodeId(0), Method::POST, &url, "insert,1,2".into()));
    }
    sim.run_for(4 * SECOND);
    let status = ask(&mut sim, 0, Method::GET, "status", "").1;
    assert!(status["saved_updates"]["g79"] == 1 && status["log_bytes"].as_u64() < Some(80 * 256), "{status}");
}

#[test]
fn a_backup_gets_checkpoints_at_its_batch_although_some_graph_always_has_one_pending() {
    order_checkpoints_of_busy_graphs(100, &[false, true]);
}

#[test]
fn a_backup_gets_checkpoints_at_its_batch_although_others_stay_pending_for_long() {
    order_checkpoints_of_busy_graphs(2500, &[false]);
}

/// Expected to fail: see docs/known-issues.md. Batches are closed twelve times as fast as they are published.
#[test]
#[should_panic = "the patience has run out"]
fn a_backup_gets_checkpoints_at_its_batch_although_manual_batches_pile_up() {
    order_checkpoints_of_busy_graphs(2500, &[true]);
}

fn order_checkpoints_of_busy_graphs(round_delay_ms: u64, modes: &[bool]) {
    for &manual_batches in modes {
        let busy = Cluster { checkpoint_every_bytes: Some(1), round_delay_ms, ..Cluster::of_size(3) };
        let mut sim = Simulation::start(&Cluster { manual_batches, ..busy }, 1);
        sim.hold_batch_open();
        sim.await_health();
        let names = ["compat", "routes", "a", "b", "c", "d"];
        for (name, measure) in names[2..].iter().zip(["matching", "betweenness", "degree", "matching"]) {
            assert_eq!(create(&mut sim, name, measure), 201);
        }
        let log_nodes = sim.machines.log_nodes();
        let mut backups = sim.machines.world.spawn(NodeId(0), |host| async move {
            let (log, mut missed) = (LogClient::start(host, log_nodes), Vec::new());
            let graphs = Vec::from_iter(log.ask(&GetPlacement, SECOND).await.unwrap().measures.keys().copied());
            let call = CloseForAll { graphs, with_checkpoints: true };
            for _ in 0..5 {
                tokio::time::sleep(5 * SECOND).await;
                let batch = log.ask(&call, 60 * SECOND).await.expect("the patience has run out").unwrap();
                let placement = log.ask(&GetPlacement, SECOND).await.unwrap();
                let lacking = placement.measures.values().filter(|part| part.pending != Some(batch));
                missed.extend(lacking.map(|part| (part.graph.name.clone(), batch)));
            }
            missed
        });
        let missed = (0..).zip(names.iter().cycle()).find_map(|(turn, name)| {
            ask(&mut sim, 0, Method::POST, &format!("graphs/{name}/updates"), "insert,1,2");
            if manual_batches && turn % 5 == 0 {
                ask(&mut sim, 0, Method::POST, "batches", "");
            }
            sim.run_for(SECOND / 8);
            backups.poll()
        });
        assert_eq!(missed.flatten(), Some(Vec::new()), "some graph still needs its log; manual: {manual_batches}");
    }
}
