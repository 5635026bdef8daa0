//! A recovery and a salvage give each name the graph that had it last, whichever drops and undrops the surviving log lacks.

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use serde_json::Value;

use super::{log_of, recover_from, send, start};
use crate::cases::side_by_side;

fn insist(sim: &mut Simulation, method: Method, path: &str, body: &str) -> Value {
    for _ in 0..100 {
        match send(sim, method.clone(), &format!("/v1/{path}"), body) {
            (200 | 201, answer) => return serde_json::from_str(&answer).unwrap(),
            (429 | 503, _) => sim.run_for(Duration::from_millis(500)),
            refusal => panic!("{path} gets {refusal:?}"),
        }
    }
    panic!("{path} gets no answer")
}

/// Sends `updates`, and returns how many edges the graph then has.
fn edges_after(sim: &mut Simulation, name: &str, updates: &str) -> u64 {
    let batch = insist(sim, Method::POST, &format!("graphs/{name}/updates"), updates)["batch"].clone();
    insist(sim, Method::POST, "batches", "");
    insist(sim, Method::GET, &format!("graphs/{name}/matching?min_batch={batch}"), "")["edges"].as_u64().unwrap()
}

fn take_step(sim: &mut Simulation, step: &str) {
    match Vec::from_iter(step.split(' '))[..] {
        ["create", name] => _ = insist(sim, Method::PUT, &format!("graphs/{name}"), r#"{"measure": "matching"}"#),
        ["drop", name] => _ = insist(sim, Method::DELETE, &format!("graphs/{name}"), ""),
        ["undrop", name, new] => _ = insist(sim, Method::POST, &format!("graphs/{name}/undrop?as={new}"), ""),
        ["fill", name, count] => {
            let lines = (0..count.parse().unwrap()).map(|id: u64| format!("insert,{id},{id}\n"));
            edges_after(sim, name, &String::from_iter(lines));
            take_step(sim, "rest");
        }
        ["spared", target] => {
            assert_eq!(send(sim, Method::DELETE, &format!("/v1/graphs/{target}"), "").0, 404, "{target}");
        }
        ["lacks", name] => assert_eq!(send(sim, Method::GET, &format!("/v1/graphs/{name}"), "").0, 404),
        ["wipe", node] => {
            let node = NodeId(node.parse().unwrap());
            sim.machines.world.cut_power(node);
            sim.machines.world.disk(node).wipe();
            sim.machines.start(node);
            sim.run_for(Duration::from_secs(20));
            sim.await_health();
        }
        ["rest"] => sim.run_for(Duration::from_secs(5)),
        ["has", name, count] => assert_eq!(edges_after(sim, name, "delete,0,1").to_string(), count, "{name}"),
        _ => panic!("there is no step {step}"),
    }
}

/// Goes through `story`, in which `recover` is from the log as it was at `copy`.
fn tell(story: &str) {
    side_by_side([false, true], |manual_batches| {
        let cluster = Cluster { checkpoint_every_bytes: Some(200), manual_batches, ..Cluster::of_size(3) };
        let ((mut sim, [.., kept]), mut log) = (start(cluster), None);
        for step in story.split(", ") {
            match step {
                "copy" => log = Some(log_of(&mut sim, kept)),
                "recover" => recover_from(&mut sim, kept, log.take().unwrap()),
                _ => take_step(&mut sim, step),
            }
        }
        sim.await_health();
    });
}

#[test]
fn an_undropped_graph_displaces_a_namesake_with_a_higher_id() {
    tell(
        "create a, fill a 100, drop a, create a, fill a 50, copy, drop a?purge=true, undrop a a, fill a 200, recover, has a 200",
    );
}

#[test]
fn a_graph_takes_the_name_that_the_lost_history_gave_it() {
    tell(
        "create a, fill a 100, copy, drop a, rest, undrop a b, fill b 200, create a, fill a 50, recover, has b 200, has a 50",
    );
}

#[test]
fn a_graph_that_has_been_idle_since_its_undrop_stays_undropped() {
    for lost in ["copy, drop a, rest", "drop a, copy, rest", "drop a, rest, copy"] {
        tell(&format!("create a, fill a 100, {lost}, undrop a b, rest, recover, has b 100"));
    }
}

#[test]
fn a_late_drop_spares_a_graph_that_the_lost_history_gave_a_new_id() {
    let drop = "compat?graph_id=0";
    tell(&format!(
        "fill compat 9, copy, drop {drop}, undrop compat compat, fill compat 20, recover, has compat 20, spared {drop}"
    ));
    tell(
        "fill compat 9, copy, drop routes, drop compat, undrop compat routes, fill routes 20, recover, has routes 20, \
          spared routes?graph_id=0",
    );
}

#[test]
fn graphs_that_were_quickly_swapped_keep_their_new_names() {
    let swap = "drop a, undrop a old, drop b, undrop b a, fill a 200";
    for lost in [format!("copy, {swap}"), format!("{swap}, copy, fill a 200")] {
        tell(&format!("create a, create b, fill a 50, fill b 100, {lost}, recover, has a 200, has old 50"));
    }
}

#[test]
fn a_graph_whose_name_has_passed_to_another_is_kept_among_the_dropped() {
    for pause in ["", "rest, rest, "] {
        tell(&format!(
            "create a, fill a 100, copy, fill a 150, drop a, create a, fill a 50, recover, has a 50, {pause}undrop a b, has b 150"
        ));
    }
}

#[test]
fn a_graph_that_the_lost_history_has_created_and_dropped_is_kept_among_the_dropped() {
    for again in ["", "rest, copy, recover, "] {
        tell(&format!(
            "copy, create a, fill a 100, drop a, rest, recover, rest, {again}rest, lacks a, undrop a a, has a 100"
        ));
    }
}

#[test]
fn a_graph_that_the_lost_history_has_dropped_again_keeps_its_last_edges_and_takes_no_name() {
    tell(
        "create a, fill a 50, drop a, create b, fill b 70, copy, drop b, undrop a b, fill b 200, drop b, rest, recover, \
         has b 70, lacks a, undrop b c, has c 200",
    );
}

#[test]
fn a_dropped_graph_is_kept_by_the_notes_of_nodes_that_never_saw_it_run() {
    let renewal = "wipe 0, wipe 1, wipe 2";
    tell(&format!("copy, create a, fill a 100, drop a, rest, {renewal}, recover, rest, rest, undrop a a, has a 100"));
}

#[test]
fn a_recovery_waits_for_the_only_worker_that_has_a_dropped_graphs_files() {
    let (mut sim, [.., kept]) = start(Cluster::of_size(16));
    // The first graphs go to nodes that the log waits for in any case.
    ["create b", "create c", "create a", "fill a 100", "drop a", "rest"]
        .into_iter()
        .for_each(|step| take_step(&mut sim, step));
    let placement = sim.machines.layouts.placement().unwrap();
    let (measure, part) = placement.measures.iter().find(|(_, part)| part.graph.is_dropped()).unwrap();
    let (prefix, mut holders) = (format!("{measure}-"), part.checkpoint_replicas[0].clone());
    holders.sort();
    let silent = holders.pop().unwrap();
    assert!(silent.0 > 4, "{silent}");
    sim.machines.force_recovery(&[kept]);
    sim.machines.world.cut_power(silent);
    for node in holders {
        sim.machines.world.cut_power(node);
        let mut files = sim.machines.world.disk(node).copy();
        assert!(files.0.keys().any(|name| name.starts_with(&prefix)));
        files.0.retain(|name, _| !name.starts_with(&prefix));
        sim.machines.world.disk(node).restore(&files);
        sim.machines.start(node);
    }
    sim.run_for(Duration::from_secs(60));
    sim.machines.start_all();
    ["undrop a a", "has a 100"].into_iter().for_each(|step| take_step(&mut sim, step));
}
