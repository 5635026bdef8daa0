//! A graph whose job goes wrong stops no other.

mod long_jobs;
mod lost;
mod planted;

use std::collections::BTreeSet;

use roundhouse_betweenness::Effort;
use roundhouse_node::{BetweennessKind, MatchingKind};
use roundhouse_rounds::Kinds;
use roundhouse_sim::Change;

use self::planted::{ENDLESS, ENDLESS_SCRATCH, HOMESICK, POISON, PlantedKind, ROOTED, UNLUCKY};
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
    restart_with(&mut sim, Some(kinds.with(PlantedKind(MatchingKind::of(&Default::default())))));
    sim.await_health();
    sim
}

fn write(sim: &mut Simulation, name: &str, updates: &str) -> (u16, Value) {
    ask(sim, 0, Method::POST, &format!("graphs/{name}/updates"), updates)
}

#[test]
fn the_job_of_a_dropped_graph_is_told_to_end() {
    drop_during_an_endless_job("graphs/slow?purge=true", SECOND);
    drop_during_an_endless_job("graphs/slow", 91 * SECOND);
}

fn drop_during_an_endless_job(path: &str, ends_within: std::time::Duration) {
    let mut sim = planted(&Cluster::of_size(3));
    let is_wanted = || ENDLESS_SCRATCH.with_borrow(|scratch| scratch.as_ref().unwrap().ensure_wanted().is_ok());
    assert_eq!(create(&mut sim, "slow", "betweenness"), 201);
    assert_eq!(write(&mut sim, "slow", &format!("insert,{ENDLESS},1")).0, 200);
    sim.run_for(3 * SECOND);
    assert!(is_wanted());
    assert_eq!(ask(&mut sim, 0, Method::DELETE, path, "").0, 200);
    sim.run_for(ends_within);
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
fn a_mended_graph_publishes_the_manual_batches_that_closed_without_it() {
    for failing in FIRST_GRAPHS {
        let mut sim = planted(&Cluster { manual_batches: true, ..Cluster::of_size(3) });
        sim.hold_batch_open();
        insert(&mut sim, failing.0, POISON);
        assert_status_names(&mut sim, failing.0);
        let batch = insert(&mut sim, failing.0, 2);
        restart_with(&mut sim, None);
        assert_eq!(edges_through(&mut sim, failing, &batch), 2);
    }
}

/// A cluster with a small log whose `compat` has halted, and a large request.
fn halted_beside_a_small_log() -> (Simulation, String) {
    let limits = Cluster { log_bytes_max: Some(1 << 20), checkpoint_every_bytes: Some(1 << 18), ..Cluster::of_size(3) };
    let mut sim = planted(&limits);
    insert(&mut sim, "compat", POISON);
    assert_status_names(&mut sim, "compat");
    (sim, (0..20_000).map(|load| format!("delete,{},{load}\n", u64::MAX - load)).collect())
}

#[test]
fn a_halted_graph_does_not_fill_the_log_for_the_others_and_keeps_its_updates() {
    let (mut sim, deletes) = halted_beside_a_small_log();
    for turn in 0..40 {
        sim.run_for(12 * SECOND);
        insert(&mut sim, "compat", turn);
        let (status, body) = write(&mut sim, "routes", &deletes);
        assert_eq!(status, 200, "turn {turn}: {body}");
    }
    restart_with(&mut sim, None);
    sim.await_health();
    let batch = insert(&mut sim, "compat", 40);
    assert_eq!(edges_through(&mut sim, FIRST_GRAPHS[1], &batch), 42);
}

#[test]
fn a_graph_whose_job_panics_is_named_when_its_share_of_the_log_is_full_and_can_be_dropped() {
    let (mut sim, deletes) = halted_beside_a_small_log();
    let refusal = (0..200).find_map(|_| {
        sim.run_for(SECOND);
        Some(write(&mut sim, "compat", &deletes)).filter(|(status, _)| *status != 200)
    });
    let (status, body) = refusal.expect("the log fills up");
    assert!(status == 429 && body.to_string().contains("graph compat keeps failing"), "{body}");
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/compat", "").0, 200);
    sim.run_for(10 * SECOND);
    assert_eq!(write(&mut sim, "routes", &deletes).0, 200);
    sim.await_health();
}

#[test]
fn a_graph_whose_job_keeps_failing_can_be_backed_up() {
    for (manual_batches, name) in [(false, "compat"), (false, "routes"), (true, "compat"), (true, "routes")] {
        let mut sim = planted(&Cluster { manual_batches, checkpoint_every_bytes: Some(1), ..Cluster::of_size(3) });
        let mut batches = Vec::new();
        for src in [1, 2, POISON].into_iter().chain(3..10) {
            if (name, src) == ("compat", POISON) {
                // A gateway takes no claim for a planted kind.
                let kinds = sim.machines.kinds.take();
                restart_with(&mut sim, None);
                sim.await_health();
                assert_eq!(ask(&mut sim, 0, Method::POST, "graphs/compat/matching/claims/import", "1,1000,7").0, 200);
                restart_with(&mut sim, kinds);
                sim.await_health();
            }
            batches.push(insert(&mut sim, name, src));
            sim.run_for(5 * SECOND);
        }
        assert_status_names(&mut sim, name);
        let (batch, graphs) = crate::salvage::back_up(&mut sim, |sim| {
            if batches.len() < 40 {
                batches.push(write(sim, name, &format!("insert,{},1000", batches.len())).1["batch"].clone());
            }
        });
        let edges = batches.iter().filter(|it| it.as_u64().unwrap() <= batch).count();
        assert!((10..batches.len()).contains(&edges), "{edges} of {}", batches.len());
        assert_eq!(graphs[name].edges, edges as u64);
        assert_eq!(graphs["compat"].claims, Vec::from_iter((name == "compat").then_some([1, 1000, 7])));
    }
}

#[test]
fn a_salvage_has_the_updates_that_a_failing_job_has_never_published() {
    for (name, _) in FIRST_GRAPHS {
        let mut sim = planted(&Cluster::of_size(3));
        [1, POISON, 2].into_iter().for_each(|src| drop(insert(&mut sim, name, src)));
        assert_status_names(&mut sim, name);
        let salvaged = crate::salvage::Disks::of(&mut sim.machines).salvage();
        assert!(salvaged.graphs[name].edges == 3 && salvaged.losses.is_empty(), "{salvaged:?}");
    }
}

#[test]
fn a_job_that_panics_once_is_replayed() {
    let mut sim = planted(&Cluster::of_size(3));
    let batch = insert(&mut sim, "routes", UNLUCKY);
    assert_eq!(edges_through(&mut sim, FIRST_GRAPHS[0], &batch), 1);
    sim.await_health();
}

/// Three nodes, whose graphs move as soon as they have a few hundred edges and there are more workers.
fn restless(manual_batches: bool) -> Simulation {
    let mut sim = planted(&Cluster { manual_batches, spread_from_bytes: Some(4096), ..Cluster::of_size(3) });
    sim.hold_batch_open();
    sim
}

/// Gives a graph 2,001 edges, one of them from `src`.
fn enlarge(sim: &mut Simulation, graph: (&str, &str), src: u64) {
    let lines: String = (2000..4000).map(|id| format!("insert,{id},{}\n", id + 1)).collect();
    assert_eq!(write(sim, graph.0, &lines).0, 200);
    let batch = insert(sim, graph.0, src);
    assert_eq!(edges_through(sim, graph, &batch), 2001);
}

fn add_workers(sim: &mut Simulation) {
    add_so_many_workers(sim, 3);
}

fn add_so_many_workers(sim: &mut Simulation, count: u32) {
    for _ in 0..count {
        sim.begin(Change::AddWorker);
        let deadline = sim.machines.world.now() + 60 * SECOND;
        while sim.is_operating() && sim.machines.world.now() < deadline {
            sim.step();
        }
    }
    sim.run_for(20 * SECOND);
}

fn cell_count(sim: &Simulation, name: &str) -> usize {
    let placement = sim.machines.layouts.placement().unwrap();
    placement.measures.values().rfind(|part| part.graph.name == name).unwrap().replica_nodes.len()
}

#[test]
fn a_mended_program_goes_on_from_a_move_whose_import_panics() {
    for (manual_batches, failing) in [false, true].into_iter().flat_map(|manual| FIRST_GRAPHS.map(|it| (manual, it))) {
        let mut sim = restless(manual_batches);
        enlarge(&mut sim, failing, HOMESICK);
        add_workers(&mut sim);
        assert_status_names(&mut sim, failing.0);
        restart_with(&mut sim, None);
        sim.run_for(20 * SECOND);
        let batch = insert(&mut sim, failing.0, 1);
        assert_eq!(edges_through(&mut sim, failing, &batch), 2002, "{failing:?}, manual: {manual_batches}");
        sim.await_health();
    }
}

#[test]
fn a_graph_whose_job_panics_begins_no_move_and_so_holds_up_no_other() {
    for first in 0..2 {
        let (mut sim, failing, other) = (restless(false), FIRST_GRAPHS[first], FIRST_GRAPHS[1 - first]);
        enlarge(&mut sim, failing, 1);
        insert(&mut sim, failing.0, POISON);
        assert_status_names(&mut sim, failing.0);
        add_workers(&mut sim);
        enlarge(&mut sim, other, 1);
        sim.run_for(30 * SECOND);
        assert!(cell_count(&sim, other.0) > 3, "{other:?} has not spread");
    }
}

#[test]
fn a_graph_whose_import_panics_can_be_dropped() {
    let (mut sim, [failing, other]) = (restless(false), FIRST_GRAPHS);
    enlarge(&mut sim, failing, HOMESICK);
    add_workers(&mut sim);
    assert_status_names(&mut sim, failing.0);
    enlarge(&mut sim, other, 1);
    assert_eq!(ask(&mut sim, 0, Method::DELETE, "graphs/routes", "").0, 200);
    sim.run_for(30 * SECOND);
    assert!(cell_count(&sim, other.0) > 3);
    sim.await_health();
}

/// The move of one graph keeps failing for an edge from `src`. The other spreads and publishes, and a mended program ends it.
fn others_go_on_beside_a_move_that_keeps_failing(src: u64) {
    for first in 0..2 {
        let (mut sim, failing, other) = (restless(false), FIRST_GRAPHS[first], FIRST_GRAPHS[1 - first]);
        enlarge(&mut sim, failing, src);
        add_workers(&mut sim);
        assert_status_names(&mut sim, failing.0);
        enlarge(&mut sim, other, 1);
        sim.run_for(30 * SECOND);
        assert!(cell_count(&sim, other.0) > 3, "{other:?} waits for the failing move");
        // These are more batches than the failing graph could have in flight.
        for count in 1..=10 {
            insert(&mut sim, failing.0, 100 + count);
            let batch = insert(&mut sim, other.0, 100 + count);
            assert_eq!(edges_through(&mut sim, other, &batch), 2001 + count);
        }
        restart_with(&mut sim, None);
        sim.run_for(20 * SECOND);
        let batch = insert(&mut sim, failing.0, 1);
        assert_eq!(edges_through(&mut sim, failing, &batch), 2012);
        sim.await_health();
    }
}

#[test]
fn other_graphs_spread_while_the_import_of_one_keeps_failing() {
    others_go_on_beside_a_move_that_keeps_failing(HOMESICK);
}

#[test]
fn other_graphs_spread_while_the_export_of_one_keeps_failing() {
    others_go_on_beside_a_move_that_keeps_failing(ROOTED);
}

/// Backs up `failing`, which has halted in a move with so many edges, and holds that against a mended program's result.
fn back_up_in_a_move(sim: &mut Simulation, failing: (&str, &str), edge_count: u64) {
    assert_status_names(sim, failing.0);
    assert_eq!(sim.machines.layouts.placement().unwrap().migrations.len(), 1);
    assert_eq!(crate::salvage::back_up(sim, |_| {}).1[failing.0].edges, edge_count);
    assert_eq!(write(sim, failing.0, "delete,2000,2001\ndelete,2002,2003\ndelete,2004,2005").0, 200);
    let batch = insert(sim, failing.0, 5);
    let copy = crate::salvage::back_up(sim, |_| {}).1.remove(failing.0).unwrap();
    restart_with(sim, None);
    sim.run_for(20 * SECOND);
    assert_eq!(edges_through(sim, failing, &batch), edge_count - 2);
    let result = ask(sim, 0, Method::GET, &format!("graphs/{}/{}", failing.0, failing.1), "").1;
    assert_eq!((json!(copy.edges), json!(copy.digest)), (result["edges"].clone(), result["graph_digest"].clone()));
}

#[test]
fn a_graph_whose_move_keeps_failing_can_be_backed_up() {
    for (manual_batches, src) in [(false, HOMESICK), (false, ROOTED), (true, HOMESICK), (true, ROOTED)] {
        for failing in FIRST_GRAPHS {
            let mut sim = restless(manual_batches);
            enlarge(&mut sim, failing, src);
            add_workers(&mut sim);
            back_up_in_a_move(&mut sim, failing, 2001);
        }
    }
}

#[test]
fn a_failing_move_can_be_backed_up_from_the_old_cells_checkpoint() {
    for failing in FIRST_GRAPHS {
        let eager = Cluster { checkpoint_every_bytes: Some(1), spread_from_bytes: Some(4096), ..Cluster::of_size(3) };
        let mut sim = planted(&eager);
        sim.hold_batch_open();
        enlarge(&mut sim, failing, HOMESICK);
        sim.run_for(10 * SECOND);
        add_workers(&mut sim);
        let placement = sim.machines.layouts.placement().unwrap();
        assert!(placement.measures[&placement.migrations[0].from].has_checkpoint());
        back_up_in_a_move(&mut sim, failing, 2001);
    }
}

#[test]
fn a_failing_move_can_be_backed_up_from_its_export() {
    let (mut sim, count) = halted_in_a_move_by_the_disks(false);
    let placement = sim.machines.layouts.placement().unwrap();
    assert!(!placement.runs_old_cells(placement.migrations[0]));
    assert_eq!(write(&mut sim, "compat", "delete,2000,2001").0, 200);
    let copy = crate::salvage::back_up(&mut sim, |_| {}).1.remove("compat").unwrap();
    assert_eq!(copy.edges, count - 1);
    assert_eq!(copy.digest, crate::salvage::Disks::of(&mut sim.machines).salvage().graphs["compat"].digest);
}

/// Drains every node that runs a cell of any layout of `name`, but for the one whose gateway is asked.
fn drain_the_nodes_of(sim: &mut Simulation, name: &str) {
    let placement = sim.machines.layouts.placement().unwrap();
    let parts = placement.measures.values().filter(|part| part.graph.name == name);
    let nodes = BTreeSet::from_iter(parts.flat_map(|part| part.replica_nodes.iter().flatten().copied()));
    for node in nodes.into_iter().filter(|&node| node != NodeId(0)) {
        let is_log = sim.machines.plan.roles(node).log;
        sim.make(if is_log { Change::ReplaceLogNode(node) } else { Change::Drain(node) });
        assert!(!sim.machines.nodes().contains(&node), "the drain of {node} was called off");
    }
}

/// The same once a graph has halted for an edge from `src`. It is still read, and a mended program goes on with it.
fn drain_beside(src: u64) {
    for failing in FIRST_GRAPHS {
        let mut sim = restless(false);
        enlarge(&mut sim, failing, if src == POISON { 1 } else { src });
        add_workers(&mut sim);
        insert(&mut sim, failing.0, if src == POISON { src } else { 2 });
        assert_status_names(&mut sim, failing.0);
        drain_the_nodes_of(&mut sim, failing.0);
        assert_status_names(&mut sim, failing.0);
        assert_eq!(edges_through(&mut sim, failing, &json!(1)), 2001);
        restart_with(&mut sim, None);
        sim.run_for(20 * SECOND);
        let batch = insert(&mut sim, failing.0, 3);
        assert_eq!(edges_through(&mut sim, failing, &batch), 2003);
        sim.await_health();
    }
}

#[test]
fn the_nodes_of_a_graph_whose_job_keeps_failing_can_be_drained() {
    drain_beside(POISON);
}

#[test]
fn the_nodes_of_a_graph_whose_import_keeps_failing_can_be_drained() {
    drain_beside(HOMESICK);
}

#[test]
fn the_nodes_of_a_graph_whose_export_keeps_failing_can_be_drained() {
    drain_beside(ROOTED);
}

/// Saves a thousand more edges than the `count` in `compat`, unless it is full.
fn press(sim: &mut Simulation, count: &mut u64) -> bool {
    let lines: String = (10_000 + *count..11_000 + *count).map(|id| format!("insert,{id},{id}\n")).collect();
    let status = (0..30).find_map(|_| {
        let status = write(sim, "compat", &lines).0;
        sim.run_for(if status == 429 { SECOND } else { SECOND / 10 });
        (status != 429).then_some(status)
    });
    *count += if status == Some(200) { 1000 } else { 0 };
    status == Some(200)
}

#[test]
fn a_stand_in_that_can_never_catch_up_keeps_no_room_from_a_drain() {
    for keeps_spare_room in [false, true] {
        drain_beside_a_stuck_stand_in(keeps_spare_room);
    }
}

/// A full cluster whose `compat` has no room for both layouts and fails in its import, and that graph's number of edges.
fn halted_in_a_move_by_the_disks(keeps_spare_room: bool) -> (Simulation, u64) {
    let full = Cluster {
        spare_room: Some(keeps_spare_room),
        spread_from_bytes: Some(4096),
        quota_bytes_max: Some(4 << 20),
        ..Cluster::of_size(3)
    };
    let (mut sim, compat, mut count) = (planted(&full), FIRST_GRAPHS[1], 2001);
    sim.hold_batch_open();
    enlarge(&mut sim, compat, HOMESICK);
    while press(&mut sim, &mut count) {}
    // With spare room the graph is smaller, and six nodes would have room for both layouts.
    add_so_many_workers(&mut sim, if keeps_spare_room { 2 } else { 3 });
    press(&mut sim, &mut count);
    if keeps_spare_room {
        add_so_many_workers(&mut sim, 1);
    }
    assert_status_names(&mut sim, "compat");
    assert!(
        sim.machines.layouts.placement().unwrap().migrations[0].saved_as.is_some(),
        "there is room for both layouts"
    );
    (sim, count)
}

fn drain_beside_a_stuck_stand_in(keeps_spare_room: bool) {
    let ((mut sim, count), compat) = (halted_in_a_move_by_the_disks(keeps_spare_room), FIRST_GRAPHS[1]);
    // The only free node stands in for one that then comes back, and both are taken for nodes that keep restarting.
    sim.make(Change::AddWorker);
    for node in [4, 4, 6, 6].map(NodeId) {
        sim.machines.world.kill(node);
        sim.run_for(10 * SECOND);
        sim.machines.start(node);
        sim.run_for(10 * SECOND);
    }
    sim.make(Change::Drain(NodeId(3)));
    assert!(!sim.machines.nodes().contains(&NodeId(3)), "the drain was called off");

    restart_with(&mut sim, None);
    sim.run_for(60 * SECOND);
    let (_, receipt) = write(&mut sim, "compat", "delete,7,8");
    assert_eq!(edges_through(&mut sim, compat, &receipt["batch"]), count);
    sim.await_health();
}
