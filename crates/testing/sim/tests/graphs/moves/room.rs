//! A graph moves to a layout if it fits there, and only then.

use axum::http::Method;
use std::collections::BTreeMap;

use roundhouse_model::{Grid, NodeId, Update};
use roundhouse_node::kinds;
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_protocol::{Admin, AdminError, GetPlacement, GetStatus, LogClient, Placing, Progress};
use roundhouse_rounds::Layout;
use roundhouse_sim::Change;
use serde_json::json;

use super::{PATIENCE, Story};
use crate::cases::side_by_side;
use crate::graphs::SECOND;

type Edge = ((u64, u64), u32);

fn small(node_count: u32, seed: u64) -> Cluster {
    Cluster { seed: Some(seed), manual_batches: true, quota_bytes_max: Some(4 * MIB), ..Cluster::of_size(node_count) }
}

fn lone_edges() -> impl Iterator<Item = Edge> {
    (0..).map(|id| ((2 * id, 2 * id + 1), 1))
}

impl Story {
    /// Writes `edges` until there are no more, or the cluster is full. Says how many it wrote.
    fn fill(&mut self, mut edges: impl Iterator<Item = Edge>) -> usize {
        let before = self.edges.len();
        loop {
            let request = Vec::from_iter(edges.by_ref().take(1500));
            let is_over = request.is_empty() || !self.write(&request);
            if is_over || self.seq.is_multiple_of(40) {
                self.publish();
            }
            if is_over {
                return self.edges.len() - before;
            }
        }
    }

    pub(super) fn fullness(&mut self) -> f64 {
        self.insist(axum::http::Method::GET, "status", "").1["fullness"].as_f64().expect("the status has it")
    }

    fn present_layout(&self) -> Layout {
        self.layout().1.graph.layout
    }

    /// One hub for each of the three cells, with ends of its own in that cell, so that they fill the cells evenly.
    fn edges_of_three_hubs(&self) -> impl Iterator<Item = Edge> + use<> {
        let graph = self.layout().1.graph;
        let measure = graph.measure(&kinds(self.sim.machines.plan.cluster())).unwrap();
        let cell_of = move |src, dst| {
            let mut charges = [0; 3];
            measure.reserve(&[Update::insert(src, dst)], &mut charges);
            (0..3).max_by_key(|&cell| charges[cell]).unwrap()
        };
        let hubs = [0, 1, 2].map(|cell| (0..).find(|&hub| cell_of(hub, hub) == cell).unwrap());
        let is_matching = self.measure == "matching";
        (1000..).map(move |end| ((end, hubs[if is_matching { end as usize % 3 } else { cell_of(end, end) }]), 1))
    }

    /// What a backup would note of each graph.
    pub(super) fn placings(&mut self) -> BTreeMap<String, Placing> {
        self.sim.run_for(5 * SECOND);
        self.await_that("no graph moves", |story| story.migration().is_none());
        let log_nodes = self.sim.machines.log_nodes();
        let mut asking = self.sim.machines.world.spawn(NodeId(0), |host| async move {
            let log = LogClient::start(host, log_nodes);
            (log.ask(&GetPlacement, PATIENCE).await.unwrap(), log.ask(&GetStatus, PATIENCE).await.unwrap())
        });
        let (placement, status) = self.sim.machines.world.run_until(PATIENCE, |_| asking.poll()).flatten().unwrap();
        status
            .measures
            .into_iter()
            .map(|(id, it)| (it.name, Placing::of(&placement.measures[&id], it.memory_bytes)))
            .collect()
    }

    /// Does as `up --memory` does.
    pub(super) fn lower_memory(&mut self, memory_bytes: u64) -> Result<(), AdminError> {
        let plan = Plan::new(&Cluster { memory_bytes, ..self.sim.machines.plan.cluster().clone() }).unwrap();
        let resize = Admin::Resize(self.sim.machines.nodes().into_iter().filter_map(|id| plan.entry(id)).collect());
        let log_nodes = self.sim.machines.log_nodes();
        let mut asking = self.sim.machines.world.spawn(NodeId(0), |host| async move {
            let log = LogClient::start(host, log_nodes);
            while log.ask(&resize, 10 * SECOND).await.ok().transpose()? != Some(Progress::Done) {
                tokio::time::sleep(SECOND / 4).await;
            }
            Ok(())
        });
        let deadline = self.sim.machines.world.now() + PATIENCE;
        loop {
            assert!(self.sim.machines.world.now() < deadline, "the memory is neither lowered nor refused");
            self.sim.step();
            if let Some(answer) = asking.poll() {
                return answer.unwrap();
            }
        }
    }
}

/// Up to `count` edges of three hubs are apart on three cells. Under many hashes of the next layout, too many would meet.
fn hubs_stay_apart(measure: &'static str, count: usize, added_count: usize) {
    side_by_side(1..=8, |seed| {
        let mut story = Story::new(&small(3, seed), seed, measure);
        let (first, hubs) = (story.layout().0, story.edges_of_three_hubs());
        story.fill(hubs.take(count));
        story.add_workers(added_count);
        if measure == "matching" {
            story.press_until_it_moves();
        }
        story.await_move_from(first);
        story.publish();
        assert!(story.fullness() <= 1.0, "{measure} with seed {seed}: {}", story.fullness());
    });
}

#[test]
fn hubs_of_degrees_never_meet_in_a_cell_that_cannot_hold_them() {
    hubs_stay_apart("degree", 60_000, 3);
}

#[test]
fn hubs_of_a_matching_never_meet_in_a_cell_that_cannot_hold_them() {
    hubs_stay_apart("matching", usize::MAX, 1);
}

#[test]
fn a_restore_gets_another_hash_if_its_hubs_meet_in_an_equal_cluster() {
    let mut source = Story::new(&small(3, 1), 1, "matching");
    let hubs = source.edges_of_three_hubs();
    let count = source.fill(hubs) / 5 * 4;
    // Most other seeds put two of those hubs together.
    for seed in 2..=4 {
        let mut target = Story::new(&small(3, seed), seed, "matching").restoring();
        let edges = source.edges.iter().map(|(&ends, &weight)| (ends, weight));
        assert_eq!(target.fill(edges.take(count)), count, "the hubs do not fit an equal cluster with the seed {seed}");
    }
}

#[test]
fn a_restore_gets_another_hash_even_if_its_hubs_are_so_small_that_it_gains_little() {
    let mut source = Story::new(&small(3, 1), 1, "matching");
    let edges = Vec::from_iter(source.edges_of_three_hubs().take(6000));
    source.fill(edges.iter().copied());
    let placing = source.placings()["g"].clone();
    // Another graph leaves it 2% more than it had.
    let other = Placing { memory_bytes: 3 * 4 * MIB - placing.memory_bytes / 100 * 102, ..placing };
    for seed in 2..=4 {
        let mut target = Story::new(&small(3, seed), seed, "matching").restoring();
        let body = json!({ "measure": "matching", "placing": other }).to_string();
        assert_eq!(target.insist(axum::http::Method::PUT, "graphs/other", &body).0, 201);
        let (mut unsent, mut count_max) = (&edges[..], 1000);
        while !unsent.is_empty() {
            assert!(count_max > 0, "{} edges do not fit with the seed {seed}", unsent.len());
            let (piece, rest) = unsent.split_at(count_max.min(unsent.len()));
            (unsent, count_max) = if target.write(piece) { (rest, count_max) } else { (unsent, count_max / 2) };
            target.publish();
        }
    }
}

/// Inserts the lone edges `ids` into `graph`, in ever smaller requests as a restore does. Says whether all fitted.
pub(super) fn insert_all(story: &mut Story, graph: usize, mut ids: std::ops::Range<u64>, mut count_max: usize) -> bool {
    while !ids.is_empty() && count_max > 0 {
        let body = String::from_iter(ids.clone().take(count_max).map(|id| format!("insert,{id},{id}\n")));
        let path = format!("graphs/g{graph}/updates?producer={}&seq={}", story.producer, story.seq);
        match story.insist(axum::http::Method::POST, &path, &body).0 {
            200 => (ids.start, story.seq) = (ids.end.min(ids.start + count_max as u64), story.seq + 1),
            _ if story.producer.starts_with("restore.") => count_max /= 2,
            _ => return false,
        }
    }
    ids.is_empty()
}

#[test]
fn the_graphs_of_a_full_cluster_fit_an_equal_one() {
    restore_full_clusters(true, false);
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "the graphs do not fit an equal cluster"]
fn the_graphs_of_a_full_cluster_fit_an_equal_one_if_they_cannot_be_put_where_they_were() {
    restore_full_clusters(false, false);
}

#[test]
fn a_full_cluster_with_spare_room_fits_an_equal_one_wherever_its_graphs_are_put() {
    restore_full_clusters(false, true);
}

/// Does as `restore` does: if `is_laid_out` it creates all graphs first, and otherwise each in its turn.
fn restore_full_clusters(is_laid_out: bool, keeps_spare_room: bool) {
    let start = |seed| {
        let cluster = Cluster {
            manual_batches: false,
            spare_room: Some(keeps_spare_room),
            quota_bytes_max: Some(8 * MIB),
            ..small(3, 1)
        };
        Story::new(&cluster, seed, "matching")
    };
    let create = |story: &mut Story, graph, placing: Option<&Placing>| {
        let body = json!({ "measure": "matching", "placing": placing }).to_string();
        story.insist(axum::http::Method::PUT, &format!("graphs/g{graph}"), &body).0 == 201
    };
    // Some packings are found again by luck, so several are tried.
    side_by_side(8..=16, |graph_count| {
        let (mut source, mut counts) = (start(1), vec![0; graph_count]);
        assert!((0..graph_count).all(|graph| create(&mut source, graph, None)));
        let mut growing = Vec::from_iter(0..graph_count);
        while !growing.is_empty() {
            growing.retain(|&graph| {
                let (from, step) = (counts[graph], 300 * (graph + 1));
                let fits = insert_all(&mut source, graph, from..from + step as u64, step);
                counts[graph] += if fits { step as u64 } else { 0 };
                fits
            });
        }
        let mut target = start(2).restoring();
        let placings = source.placings();
        // Both clusters have the graph `g` already, but the source may have moved it.
        if is_laid_out {
            let body = json!({ "measure": "matching", "placing": placings["g"] }).to_string();
            assert_eq!(target.insist(axum::http::Method::DELETE, "graphs/g", "").0, 200);
            assert_eq!(target.insist(axum::http::Method::PUT, "graphs/g", &body).0, 201);
        }
        let mut first = (0..graph_count).filter(|_| is_laid_out);
        assert!(first.all(|graph| create(&mut target, graph, Some(&placings[&format!("g{graph}")]))));
        for (graph, &count) in counts.iter().enumerate() {
            let is_there = is_laid_out || create(&mut target, graph, None);
            let fits = is_there && insert_all(&mut target, graph, 0..count, 4000);
            assert!(fits, "the graphs do not fit an equal cluster: {counts:?}");
            let path = format!("graphs/g{graph}/updates?producer={}&seq={}", target.producer, target.seq);
            assert_eq!(target.insist(axum::http::Method::POST, &path, "delete,0,1").0, 200);
            target.seq += 1;
        }
    });
}

#[test]
fn the_room_that_was_kept_for_a_restore_comes_back_if_that_is_given_up() {
    let mut story = Story::new(&small(3, 1), 1, "matching");
    let placing = Placing { memory_bytes: 6 * MIB, ..story.placings()["g"].clone() };
    let (before, body) = (story.fullness(), json!({ "measure": "matching", "placing": placing }).to_string());
    assert_eq!(story.insist(axum::http::Method::PUT, "graphs/kept", &body).0, 201);
    assert!(story.fullness() >= before + 0.49);
    assert!(story.write(&[((1, 2), 1)]) && story.fullness() < before + 0.49);
}

#[test]
fn the_placing_of_a_graph_on_thousands_of_nodes_is_not_too_long_to_be_read() {
    let mut story = Story::new(&small(3, 1), 1, "matching");
    let replica_nodes = Vec::from_iter((0..1024).map(|cell| vec![NodeId(2048 + cell), NodeId(4095 - cell)]));
    let placing = Placing { grid: Grid::new(32, 32), replica_nodes, ..story.placings()["g"].clone() };
    let body = json!({ "measure": "matching", "placing": placing }).to_string();
    // This cluster has no such grid.
    assert_eq!(story.insist(axum::http::Method::PUT, "graphs/wide", &body).0, 507);
}

#[test]
fn a_placing_that_promises_all_room_keeps_out_no_insert_and_no_new_graph() {
    for is_insert in [true, false] {
        let mut story = Story::new(&small(3, 1), 1, "matching");
        let (placing, mut count) = (story.placings().remove("g").unwrap(), 0);
        // This promises all the room that there is.
        for memory_bytes in [6 * MIB, 3 * MIB / 2, 0] {
            let body = json!({ "measure": "matching", "placing": Placing { memory_bytes, ..placing.clone() } });
            while story.insist(axum::http::Method::PUT, &format!("graphs/kept{count}"), &body.to_string()).0 == 201 {
                count += 1;
            }
        }
        let is_taken = match is_insert {
            true => story.write(&Vec::from_iter(lone_edges().take(10_000))),
            false => story.insist(axum::http::Method::PUT, "graphs/new", r#"{"measure": "matching"}"#).0 == 201,
        };
        assert!(is_taken, "an empty cluster is full");
        assert!(story.fullness() <= 1.0);
        story.publish();
    }
}

#[test]
fn a_restored_graph_waits_for_its_own_node_while_that_lets_go_of_a_dropped_one() {
    let mut story = Story::new(&small(3, 1), 1, "matching");
    let (replica_nodes, relays) = (vec![vec![NodeId(1)]], vec![vec![NodeId(1)]]);
    let placing =
        Placing { grid: Grid::new(1, 1), memory_bytes: 2 * MIB, replica_nodes, relays, ..story.placings()["g"] };
    let body = json!({ "measure": "matching", "placing": placing }).to_string();
    for _ in 0..3 {
        assert_eq!(story.insist(axum::http::Method::PUT, "graphs/kept", &body).0, 201);
        story.await_that("it is on the board", |story| story.layout().1.graph.name == "kept");
        assert_eq!(story.layout().1.replica_nodes, placing.replica_nodes);
        assert_eq!(story.insist(axum::http::Method::DELETE, "graphs/kept", "").0, 200);
    }
}

#[test]
fn a_graph_that_fits_no_other_layout_stays_and_is_said_to_be_full() {
    // A hub of degrees is all in one cell.
    let mut story = Story::new(&Cluster { manual_batches: false, ..small(3, 1) }, 1, "degree");
    let hub = || (1..).map(|end| ((0, end), 1));
    let count = story.fill(hub());
    story.add_workers(3);
    story.sim.run_for(10 * SECOND);
    assert!(story.fill(hub().skip(count)) < count / 10 && story.fullness() <= 1.0);
}

#[test]
fn edges_that_an_open_batch_has_deleted_count_for_the_new_cells_too() {
    let mut story = Story::new(&small(4, 1), 1, "degree");
    story.fill(lone_edges());
    let (first, all) = (story.layout().0, Vec::from_iter(story.edges.keys().map(|&ends| (ends, 0))));
    all.chunks(4000).for_each(|request| assert!(story.write(request)));
    story.change(Change::Drain(NodeId(3)));
    assert_eq!(story.layout().0, first, "the new cells would have to import all edges first");
    story.publish();
    story.sim.run_for(5 * SECOND);
    story.sim.make(Change::Drain(NodeId(3)));
    assert!(!story.sim.machines.nodes().contains(&NodeId(3)));
}

#[test]
fn edges_that_only_an_adopted_checkpoint_has_count_for_the_new_cells() {
    let mut story = Story::new(&Cluster { checkpoint_every_bytes: Some(200), ..small(4, 1) }, 1, "degree");
    story.sim.run_for(SECOND);
    let mut old_log = story.sim.machines.world.disk(NodeId(0)).copy();
    old_log.0.retain(|name, _| name.starts_with("log-"));
    story.fill(lone_edges());
    story.sim.run_for(5 * SECOND);
    story.publish();
    story.sim.run_for(5 * SECOND);
    story.lose_all_logs_but(NodeId(0), old_log);
    story.publish();
    let first = story.layout().0;
    story.change(Change::Drain(NodeId(3)));
    assert_eq!(story.layout().0, first, "it has moved to cells that cannot hold it");
}

#[test]
fn four_nodes_can_be_drained_to_three_with_nine_tenths_of_what_three_take() {
    let count = Story::new(&small(3, 1), 1, "matching").fill(lone_edges());
    let mut story = Story::new(&small(4, 1), 1, "matching");
    assert_eq!(story.fill(lone_edges().take(count / 10 * 9)), count / 10 * 9);
    story.sim.make(Change::Drain(NodeId(3)));
    assert_eq!(story.present_layout().setup.grid, Grid::new(1, 3));
    story.publish();
}

#[test]
fn a_drain_ends_although_more_updates_are_always_on_their_way_than_the_new_cells_could_hold() {
    for keeps_spare_room in [false, true] {
        drain_under_churn(keeps_spare_room);
    }
}

fn drain_under_churn(keeps_spare_room: bool) {
    let cluster = Cluster {
        manual_batches: false,
        spare_room: Some(keeps_spare_room),
        round_delay_ms: 150,
        spread_from_bytes: Some(4096),
        ..small(4, 1)
    };
    let (mut story, edges) = (Story::new(&cluster, 1, "matching"), Vec::from_iter(lone_edges().take(70_000)));
    story.fill(edges.iter().copied());
    let cell_counts = if keeps_spare_room { 2..=4 } else { 4..=4 };
    story.await_that("it has spread", |story| cell_counts.contains(&story.present_layout().setup.grid.cell_count()));
    story.await_that("it has moved", |story| story.migration().is_none());
    story.sim.begin(Change::Drain(NodeId(3)));
    let deadline = story.sim.machines.world.now() + PATIENCE / 2;
    // Edges that are not there, so that the graph neither grows nor shrinks.
    let churn = Vec::from_iter((0..500).map(|id| ((id, id), 0)).chain(edges[..50].iter().copied()));
    while story.sim.is_operating() {
        assert!(story.sim.machines.world.now() < deadline, "the drain never ends");
        assert!(story.write(&churn));
    }
    assert!(!story.sim.machines.nodes().contains(&NodeId(3)));
    story.publish();
}

#[test]
fn a_drain_is_not_refused_for_the_updates_that_come_while_the_cells_count() {
    let cluster = Cluster { manual_batches: false, round_delay_ms: 150, spread_from_bytes: Some(4096), ..small(4, 1) };
    // Whether it shows depends on the rate of updates, so several are tried.
    side_by_side([100, 140, 180], |delete_count| {
        let mut story = Story::new(&cluster, 1, "matching");
        story.fill(lone_edges().take(70_000));
        story.sim.run_for(20 * SECOND);
        let churn = Vec::from_iter((0..delete_count).map(|id| ((id, id), 0)).chain(lone_edges().take(50)));
        let press = |story: &mut Story| {
            assert!(story.write(&churn));
            story.sim.run_for(SECOND / 50);
        };
        (0..150).for_each(|_| press(&mut story));
        story.sim.begin(Change::Drain(NodeId(3)));
        let deadline = story.sim.machines.world.now() + PATIENCE;
        while story.sim.is_operating() {
            assert!(story.sim.machines.world.now() < deadline, "the drain never ends");
            press(&mut story);
        }
        assert!(!story.sim.machines.nodes().contains(&NodeId(3)), "the drain is refused although the graph fits");
    });
}

#[test]
fn a_drain_begins_soon_although_every_job_takes_several_seconds() {
    // With more deletes, updates have to be held back too.
    side_by_side([5, 100], |delete_count| {
        let cluster =
            Cluster { manual_batches: false, round_delay_ms: 1000, spread_from_bytes: Some(4096), ..small(4, 1) };
        let mut story = Story::new(&cluster, 1, "matching");
        story.fill(lone_edges().take(3000));
        story.await_that("it has spread", |story| story.present_layout().setup.grid.cell_count() == 4);
        story.await_that("it has moved", |story| story.migration().is_none());
        story.fill(lone_edges().skip(3000).take(67_000));
        let churn = Vec::from_iter((0..delete_count).map(|id| ((id, id), 0)).chain(lone_edges().take(10)));
        let press = |story: &mut Story| {
            assert!(story.write(&churn));
            story.sim.run_for(SECOND / 10);
        };
        // This is early in a job.
        (0..177).for_each(|_| press(&mut story));
        story.sim.begin(Change::Drain(NodeId(3)));
        // A job has five rounds and a relay. The count may have to wait for one, for those in flight, and for one more.
        let deadline = story.sim.machines.world.now() + 6 * 6 * SECOND;
        while story.present_layout().setup.grid.cell_count() == 4 {
            assert!(story.sim.machines.world.now() < deadline, "no move has begun, beside {delete_count} deletes");
            press(&mut story);
        }
        story.publish();
    });
}

#[test]
fn a_full_cluster_of_three_gains_room_from_a_fourth_node() {
    let count = Story::new(&small(4, 1), 1, "matching").fill(lone_edges());
    let mut story = Story::new(&small(3, 1), 1, "matching");
    let before = story.fill(lone_edges());
    story.add_workers(1);
    story.sim.run_for(3 * SECOND);
    let after = before + story.fill(lone_edges().skip(before));
    assert!(
        after > before && after > count / 100 * 97,
        "{before} edges and then {after}, where four nodes take {count}"
    );
}

#[test]
fn memory_can_be_lowered_from_gigabytes_although_records_cost_far_more_there() {
    let cluster = Cluster { quota_bytes_max: None, memory_bytes: 4096 * MIB, ..small(3, 1) };
    let mut story = Story::new(&cluster, 1, "matching");
    assert_eq!(story.fill(lone_edges().take(200_000)), 200_000);
    assert_eq!(story.lower_memory(64 * MIB), Ok(()));
    story.publish();
}

#[test]
fn a_lowering_of_memory_that_is_refused_moves_no_graph() {
    let mut story = Story::new(&Cluster { quota_bytes_max: None, ..small(6, 1) }, 1, "matching");
    story.fill(lone_edges().take(300_000));
    let first = story.layout().0;
    // The closer it comes to fitting, the more there is to try.
    let is_taken = |&memory_mib: &u64| {
        let is_taken = story.lower_memory(memory_mib * MIB).is_ok();
        assert!(is_taken || story.layout().0 == first, "it has moved for {memory_mib} MiB");
        is_taken
    };
    assert!((24..64).find(is_taken) > Some(24));
    story.publish();
}

#[test]
fn the_status_names_the_nodes_that_have_restarted_with_too_little_memory() {
    let cluster = Cluster { quota_bytes_max: None, ..small(3, 1) };
    let mut story = Story::new(&cluster, 1, "matching");
    story.fill(lone_edges().take(300_000));
    let mut first_problem_with = |memory_bytes| {
        let machines = &mut story.sim.machines;
        machines.nodes().into_iter().for_each(|node| machines.world.kill(node));
        machines.plan = Plan::new(&Cluster { memory_bytes, ..cluster.clone() }).unwrap().into();
        machines.start_all();
        story.sim.run_for(20 * SECOND);
        crate::stalls::status(&mut story.sim).problems.into_iter().next()
    };
    let problem = first_problem_with(24 * MIB).unwrap();
    assert!(problem.starts_with("nodes [0, 1, 2] have less memory than their cells need"), "{problem}");
    assert_eq!(first_problem_with(cluster.memory_bytes), None);
    story.publish();
}

#[test]
fn equal_clusters_move_to_equal_layouts_whatever_the_timing_and_others_do_not() {
    let moved = |[seed, timing]: [u64; 2]| {
        let mut story = Story::new(&Cluster { spread_from_bytes: Some(4096), ..small(3, seed) }, timing, "matching");
        let first = story.layout().0;
        story.fill(lone_edges().take(3000));
        story.sim.run_for(SECOND * timing as u32);
        story.add_workers(3);
        story.await_move_from(first);
        story.present_layout()
    };
    let [one, same, other] = [[1, 1], [1, 2], [2, 1]].map(moved);
    assert!(one == same && one.setup.seed != other.setup.seed && one.setup.seed != 1, "{one:?} and {same:?}");
}

/// One cell routes all demand, and would have less room for that among several.
#[test]
fn a_graph_with_demand_spreads_only_once_it_has_outgrown_the_comfort_of_one_cell() {
    let mut story = Story::new(&Cluster::of_size(3), 1, "betweenness");
    story.insist(Method::DELETE, "graphs/g", "");
    assert_eq!(story.insist(Method::PUT, "graphs/g", r#"{"measure": "betweenness", "demand": true}"#).0, 201);
    let grow = |story: &mut Story, ids: std::ops::Range<u64>| {
        for part in Vec::from_iter(ids.map(|id| ((id, id + 1), 1))).chunks(20_000) {
            assert!(story.write(part));
            story.publish();
        }
        story.sim.run_for(20 * SECOND);
        story.layout().1.graph.layout
    };
    let layout = grow(&mut story, 0..100_000);
    assert!(layout.setup.grid.cell_count() == 1 && layout.has_room_for_demand, "{layout:?}");
    let layout = grow(&mut story, 100_000..260_000);
    assert!(layout.setup.grid.cell_count() > 1 && !layout.has_room_for_demand, "{layout:?}");
}
