//! What a client is told whose request comes after a drop, a later batch or an upgrade, or beside another's.

use axum::http::Method;
use roundhouse_model::{FormatVersion, NodeId};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Reply, Simulation};
use roundhouse_sim_machine::Task;
use serde_json::{Value, json};

use super::{SECOND, ask, create};

/// The format of 0.4.0.
pub(super) const OLD: FormatVersion = FormatVersion(17);
const CLAIMS: &str = "graphs/city/matching/claims";

/// A cluster in `format` with the matching `city`, whose one edge (1, 41) is published.
fn start(manual_batches: bool, format: FormatVersion) -> Simulation {
    let mut sim = Simulation::start(&Cluster { manual_batches, ..Cluster::of_size(3) }, 1);
    sim.hold_batch_open();
    restart(&mut sim, format);
    assert_eq!(create(&mut sim, "city", "matching"), 201);
    post(&mut sim, "graphs/city/updates", "insert,1,41");
    close(&mut sim);
    sim
}

/// Restarts all nodes with a program whose newest format is this.
pub(super) fn restart(sim: &mut Simulation, format: FormatVersion) {
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.kill(node));
    sim.machines.world.newest_format = format;
    sim.machines.start_all();
    sim.await_health();
    sim.run_for(10 * SECOND);
    assert_eq!(get(sim, "status")["format"], format.0);
}

fn succeed(sim: &mut Simulation, method: Method, path: &str, body: &str) -> Value {
    let (status, answer) = ask(sim, 0, method, path, body);
    assert_eq!(status, 200, "{path}: {answer}");
    answer
}

pub(super) fn get(sim: &mut Simulation, path: &str) -> Value {
    succeed(sim, Method::GET, path, "")
}

pub(super) fn post(sim: &mut Simulation, path: &str, body: &str) -> Value {
    succeed(sim, Method::POST, path, body)
}

/// Gives a request a second, and does not wait for its answer.
fn send(sim: &mut Simulation, path: &str, body: &str) -> Task<Reply> {
    let task = sim.machines.send_plain(NodeId(0), Method::POST, &format!("/v1/{path}"), body.into()).unwrap();
    sim.run_for(SECOND);
    task
}

fn status_of(task: &mut Task<Reply>) -> Option<u16> {
    Some(task.poll()?.flatten().unwrap().0)
}

fn close(sim: &mut Simulation) {
    post(sim, "batches", "");
    sim.run_for(SECOND);
}

fn replace_city(sim: &mut Simulation) {
    succeed(sim, Method::DELETE, "graphs/city", "");
    sim.run_for(5 * SECOND);
    assert_eq!(create(sim, "city", "matching"), 201);
}

#[test]
fn a_repeated_claim_names_no_manual_batch_that_is_still_open() {
    let (path, claim) = (&format!("{CLAIMS}?producer=p&seq=1"), r#"{"left":1,"right":41,"owner":7}"#);
    let sim = &mut start(true, FormatVersion::NEWEST);
    let _lost = send(sim, path, claim);
    close(sim);
    close(sim);
    replace_city(sim);
    let repeat = post(sim, path, claim);
    assert_eq!(repeat["granted"], true);
    assert!(repeat["batch"].as_u64() <= get(sim, "graphs/city/matching")["batch"].as_u64(), "{repeat}");
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "it names the open batch"]
fn a_repeated_claim_whose_own_manual_batch_is_open_names_no_batch_beyond_its_namesakes() {
    let (path, claim) = (&format!("{CLAIMS}?producer=p&seq=1"), r#"{"left":1,"right":41,"owner":7}"#);
    let sim = &mut start(true, FormatVersion::NEWEST);
    let _lost = send(sim, path, claim);
    replace_city(sim);
    let named = post(sim, path, claim)["batch"].as_u64();
    assert!(named <= get(sim, "graphs/city/matching")["batch"].as_u64(), "it names the open batch");
}

#[test]
fn a_late_repeat_of_a_confirmation_is_not_granted_by_the_next_offer() {
    for is_dropped in [false, true] {
        let sim = &mut start(false, FormatVersion::NEWEST);
        let confirm = |sim: &mut Simulation, producer: &str| {
            let path = format!("{CLAIMS}?producer={producer}&seq=1");
            post(sim, &path, r#"{"left":1,"right":41,"owner":7,"renew":true}"#)
        };
        let age = |sim: &mut Simulation| {
            post(sim, "graphs/city/updates", "delete,9,9");
            sim.run_for(150 * SECOND);
            post(sim, "graphs/city/updates", "delete,9,9");
            sim.run_for(SECOND);
        };
        assert_eq!(confirm(sim, "late")["granted"], false);
        post(sim, CLAIMS, r#"{"left":1,"right":41,"owner":7,"ttl_ms":900000}"#);
        match is_dropped {
            true => replace_city(sim),
            false => age(sim),
        }
        let repeat = confirm(sim, "late");
        assert_eq!(json!([repeat["granted"], repeat["reason"], repeat["held"]]), json!([false, "not_held", true]));
        if !is_dropped {
            let first = confirm(sim, "prompt");
            age(sim);
            let repeat = confirm(sim, "prompt");
            assert!(repeat["granted"] == true && repeat["batch"] != first["batch"], "{repeat}");
        }
    }
}

#[test]
fn closes_for_different_graphs_are_made_together_but_not_for_a_client_that_has_gone() {
    let sim = &mut start(true, FormatVersion::NEWEST);
    for graph in ["city", "compat"] {
        post(sim, &format!("graphs/{graph}/updates"), "insert,2,42");
    }
    let mut first = send(sim, "batches?only_for=city", "");
    let mut second = send(sim, "batches?only_for=compat", "");
    assert_eq!([&mut first, &mut second].map(status_of), [Some(200); 2]);
    assert_eq!(get(sim, "graphs/city/matching")["edges"], 2);

    for graph in ["city", "compat"] {
        post(sim, &format!("graphs/{graph}/updates"), "insert,3,43");
    }
    let leader = sim.await_health().leader.unwrap();
    let (gone, path) = (NodeId((leader.0 + 1) % 3), "/v1/batches?only_for=city");
    let _lost = sim.machines.send_plain(gone, Method::POST, path, "".into());
    sim.run_for(SECOND);
    sim.machines.world.kill(gone);
    assert_eq!(ask(sim, leader.0, Method::POST, "batches?only_for=compat", "").0, 429);
}

#[test]
fn a_close_for_one_graph_is_refused_until_the_upgrade() {
    let sim = &mut start(true, OLD);
    post(sim, "graphs/city/updates", "insert,2,42");
    assert_eq!(ask(sim, 0, Method::POST, "batches?only_for=compat", "").0, 400);
    sim.run_for(SECOND);
    assert_eq!(get(sim, "graphs/city/matching")["edges"], 1);
}

#[test]
fn an_idle_graph_shows_its_offers_after_the_upgrade_and_then_rests() {
    let sim = &mut start(false, OLD);
    post(sim, CLAIMS, r#"{"left":1,"right":41,"owner":7,"ttl_ms":900000}"#);
    sim.run_for(10 * SECOND);
    restart(sim, FormatVersion::NEWEST);
    let load = get(sim, "graphs/city/matching/left/1");
    assert!(load["until_ms"].is_u64(), "{load}");
    sim.run_for(10 * SECOND);
    assert_eq!(get(sim, "graphs/city/matching/left/1"), load);
}

#[test]
fn an_explanation_shows_no_worth_of_a_later_batch() {
    let sim = &mut start(false, FormatVersion::NEWEST);
    let definition = r#"{"measure": "matching", "weighted": true, "objective": "min_cost", "switch_cost": 0}"#;
    assert_eq!(ask(sim, 0, Method::PUT, "graphs/fleet", definition).0, 201);
    post(sim, "graphs/fleet/updates", "insert,1,1,5\ninsert,1,2,100");
    sim.run_for(5 * SECOND);
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.set_distance(node, 20));
    let mut shown_count = 0;
    for turn in 0..150 {
        post(sim, "graphs/fleet/updates", &format!("insert,1,2,{}", 101 + turn));
        sim.run_for(SECOND * (turn % 50) / 100);
        let load = get(sim, "graphs/fleet/matching/left/1?explain=true&min_batch=0");
        if let Some(worth) = load["options"][0]["worth"]["cost"].as_f64() {
            assert_eq!(Some(5.0 + worth), load["options"][1]["weight"].as_f64(), "{load}");
            shown_count += 1;
        }
    }
    assert!(shown_count > 0);
}
