//! A graph whose job goes wrong stops no other.

mod planted;

use roundhouse_betweenness::Effort;
use roundhouse_node::{BetweennessKind, MatchingKind};
use roundhouse_rounds::Kinds;

use self::planted::{ENDLESS, ENDLESS_SCRATCH, POISON, PlantedKind, UNLUCKY};
use super::*;

/// Starts all nodes again, as a program with these kinds or else the usual ones.
fn restart_with(sim: &mut Simulation, kinds: Option<Kinds>) {
    sim.machines.kinds = kinds;
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.kill(node));
    sim.machines.start_all();
}

fn planted(cluster: &Cluster) -> Simulation {
    let mut sim = Simulation::start(cluster, 1);
    let kinds = roundhouse_node::kinds(cluster).with(PlantedKind(BetweennessKind(Effort::USUAL)));
    restart_with(&mut sim, Some(kinds.with(PlantedKind(MatchingKind))));
    sim.await_health();
    sim
}

fn write(sim: &mut Simulation, name: &str, updates: &str) -> (u16, Value) {
    ask(sim, 0, Method::POST, &format!("graphs/{name}/updates"), updates)
}

#[test]
fn the_job_of_a_dropped_graph_is_told_to_end() {
    let mut sim = planted(&Cluster::of_size(3));
    let is_wanted = || ENDLESS_SCRATCH.with_borrow(|scratch| scratch.as_ref().unwrap().ensure_wanted().is_ok());
    assert_eq!(create(&mut sim, "slow", "betweenness"), 201);
    assert_eq!(write(&mut sim, "slow", &format!("insert,{ENDLESS},1")).0, 200);
    sim.run_for(3 * SECOND);
    assert!(is_wanted());
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/slow", "").0, 200);
    sim.run_for(SECOND);
    assert!(!is_wanted());
}

/// The graphs that a cluster starts with, each with its measure.
const FIRST_GRAPHS: [(&str, &str); 2] = [("routes", "betweenness"), ("compat", "matching")];

/// Saves one edge from `src`, and closes its batch.
fn insert(sim: &mut Simulation, name: &str, src: u64) -> Value {
    let (status, receipt) = write(sim, name, &format!("insert,{src},1000"));
    assert_eq!(status, 200, "{receipt}");
    if sim.machines.plan.cluster().manual_batches {
        assert_eq!(ask(sim, 0, Method::POST, "batches", "").0, 200);
    }
    receipt["batch"].clone()
}

fn edges_through(sim: &mut Simulation, (name, measure): (&str, &str), batch: &Value) -> Value {
    ask(sim, 0, Method::GET, &format!("graphs/{name}/{measure}?min_batch={batch}&wait_ms=30000"), "").1["edges"].clone()
}

fn assert_status_names(sim: &mut Simulation, name: &str) {
    sim.run_for(10 * SECOND);
    assert_eq!(sim.machines.nodes().into_iter().filter(|&node| !sim.machines.world.is_up(node)).count(), 0);
    let status = ask(sim, 0, Method::GET, "status", "").1;
    let says_why = |problem: &Value| {
        problem
            .as_str()
            .is_some_and(|it| it.contains(&format!("graph {name} keeps failing")) && it.contains("a planted bug"))
    };
    assert!(status["healthy"] == false && status["problems"].as_array().unwrap().iter().any(says_why), "{status}");
}

#[test]
fn a_job_that_panics_stops_only_its_graph_and_a_mended_program_goes_on_from_it() {
    for (nodes, manual_batches, first) in [(3, false, 0), (3, false, 1), (3, true, 0), (3, true, 1), (9, false, 1)] {
        let mut sim = planted(&Cluster { manual_batches, ..Cluster::of_size(nodes) });
        let (failing, other) = (FIRST_GRAPHS[first], FIRST_GRAPHS[1 - first]);
        let sound = insert(&mut sim, failing.0, 1);
        assert_eq!(edges_through(&mut sim, failing, &sound), 1);
        insert(&mut sim, failing.0, POISON);
        assert_status_names(&mut sim, failing.0);
        let kinds = sim.machines.kinds.clone();
        restart_with(&mut sim, kinds);
        assert_status_names(&mut sim, failing.0);

        // These are more batches than the failing graph could have in flight.
        for count in 1..=40 {
            let batch = insert(&mut sim, other.0, 100 + count);
            assert_eq!(edges_through(&mut sim, other, &batch), count, "{nodes} nodes, {failing:?} failing");
        }
        assert_eq!(ask(&mut sim, 0, Method::POST, "batches", "").0, 200);
        assert_eq!(edges_through(&mut sim, failing, &sound), 1);
        insert(&mut sim, failing.0, 2);

        restart_with(&mut sim, None);
        sim.run_for(10 * SECOND);
        let batch = insert(&mut sim, failing.0, 3);
        assert_eq!(edges_through(&mut sim, failing, &batch), 4);
        sim.await_health();
    }
}

#[test]
fn a_graph_whose_job_panics_is_named_when_the_log_is_full_and_can_be_dropped() {
    let limits = Cluster { log_bytes_max: Some(1 << 20), checkpoint_every_bytes: Some(1 << 18), ..Cluster::of_size(3) };
    let mut sim = planted(&limits);
    insert(&mut sim, "routes", POISON);
    assert_status_names(&mut sim, "routes");
    let deletes: String = (0..20_000).map(|load| format!("delete,{},{load}\n", u64::MAX - load)).collect();
    let refusal = (0..200).find_map(|_| {
        sim.run_for(SECOND);
        Some(write(&mut sim, "compat", &deletes)).filter(|(status, _)| *status != 200)
    });
    let (status, body) = refusal.expect("the log fills up");
    assert!(status == 429 && body.to_string().contains("graph routes keeps failing"), "{body}");
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/routes", "").0, 200);
    sim.run_for(10 * SECOND);
    assert_eq!(write(&mut sim, "compat", &deletes).0, 200);
    sim.await_health();
}

#[test]
fn a_job_that_panics_once_is_replayed() {
    let mut sim = planted(&Cluster::of_size(3));
    let batch = insert(&mut sim, "routes", UNLUCKY);
    assert_eq!(edges_through(&mut sim, FIRST_GRAPHS[0], &batch), 1);
    sim.await_health();
}
