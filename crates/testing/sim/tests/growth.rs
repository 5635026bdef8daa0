//! Growing, moving and dropping, above all while a node stays away.

use std::cell::RefCell;
use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Method;
use roundhouse_cluster_state::ClusterState;
use roundhouse_cluster_state::leader::{Roll, Survey};
use roundhouse_model::{Grid, NodeId, Update};
use roundhouse_node::kinds;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING, Pending, Plan};
use roundhouse_protocol::{LogClient, Placement};
use roundhouse_sim::{Answer, Change, Simulation};
use roundhouse_sim_machine::DiskCopy;
use roundhouse_worker::{Parts, Worker};
use serde_json::Value;
use tokio::sync::watch;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

const SECOND: Duration = Duration::from_secs(1);
const QUOTA_BYTES: u64 = 6 << 20;
/// The edges in one request.
const STEP: u64 = 2_000;

/// A healthy cluster whose nodes have room for some 40,000 edges each.
fn start(cluster: Cluster) -> Simulation {
    let mut sim = Simulation::start(&Cluster { quota_bytes_max: Some(QUOTA_BYTES), ..cluster }, 1);
    sim.await_health();
    sim
}

fn ask(sim: &mut Simulation, method: Method, path: &str, body: &str) -> (u16, Value) {
    let mut task = sim.machines.send_plain(NodeId(0), method, &format!("/v1/{path}"), body.into()).unwrap();
    loop {
        sim.step();
        if let Some(reply) = task.poll() {
            let (status, _, body) = reply.flatten().unwrap();
            return (status, serde_json::from_str(&body).unwrap());
        }
    }
}

/// Asks again while the answer is to wait, for up to two minutes.
fn insist(sim: &mut Simulation, method: Method, path: &str, body: &str) -> (u16, Value) {
    let deadline = sim.machines.world.now() + 120 * SECOND;
    loop {
        let answer = ask(sim, method.clone(), path, body);
        if ![429, 503].contains(&answer.0) {
            return answer;
        }
        assert!(sim.machines.world.now() < deadline, "{path} still answers {answer:?}");
        sim.run_for(SECOND / 5);
    }
}

fn create(sim: &mut Simulation, name: &str) {
    assert!([200, 201].contains(&insist(sim, Method::PUT, &format!("graphs/{name}"), r#"{"measure": "matching"}"#).0));
}

/// Inserts the lone edges `ids`, or until the cluster is full, and returns how many it took.
fn fill(sim: &mut Simulation, name: &str, ids: std::ops::Range<u64>) -> u64 {
    let is_saved = |&first: &u64| {
        let body = String::from_iter((first..first + STEP).map(|id| format!("insert,{id},{id}\n")));
        insist(sim, Method::POST, &format!("graphs/{name}/updates"), &body).0 == 200
    };
    ids.step_by(STEP as usize).take_while(is_saved).count() as u64 * STEP
}

/// The number of edges in a result that is yet to be made.
fn published_edges(sim: &mut Simulation, name: &str) -> u64 {
    let (_, receipt) = insist(sim, Method::POST, &format!("graphs/{name}/updates"), "delete,0,1");
    let path = format!("graphs/{name}/matching?min_batch={}", receipt["batch"]);
    insist(sim, Method::GET, &path, "").1["edges"].as_u64().unwrap()
}

fn lone_edges(ids: std::ops::Range<u64>) -> Vec<Update> {
    ids.map(|id| Update::insert(id, id)).collect()
}

/// The lone node was healthy, and nothing tells an operator to wait for that again.
#[test]
fn the_first_nodes_disk_may_be_lost_as_soon_as_the_third_has_been_added() {
    let mut sim = Simulation::start(&Cluster { checkpoint_every_bytes: Some(500), ..Cluster::of_size(1) }, 1);
    sim.save(lone_edges(0..100));
    sim.run_for(5 * SECOND);
    (0..2).for_each(|_| sim.make(Change::AddWorker));
    sim.machines.world.cut_power(NodeId(0));
    sim.machines.world.disk(NodeId(0)).wipe();
    sim.machines.start_all();
    let saved = sim.save(lone_edges(100..200));
    assert_eq!(sim.summary_through(saved.batch).edges, 200);
    sim.finish().unwrap();
}

#[test]
fn the_first_node_saves_alone_until_the_second_votes_and_never_after() {
    for (delay, is_voting) in [(Duration::ZERO, false), (5 * SECOND, true)] {
        let mut sim = Simulation::start(&Cluster::of_size(1), 1);
        sim.save(lone_edges(0..10));
        sim.begin(Change::AddWorker);
        sim.run_for(delay);
        sim.machines.world.partition(&[NodeId(0)], &[NodeId(1)]);
        let write = sim.draft(lone_edges(10..20));
        assert_eq!(matches!(sim.ask(NodeId(0), write), Answer::Saved(_)), !is_voting);
        assert_eq!(sim.record().exchanges.iter().rfind(|it| it.ask == write).unwrap().was_cut_off, is_voting);
        sim.machines.mend();
        sim.resend(write);
        while sim.is_operating() {
            sim.step();
        }
        sim.machines.world.cut_power(NodeId(0));
        sim.machines.world.disk(NodeId(0)).wipe();
        sim.finish().unwrap();
    }
}

#[test]
fn a_cluster_that_grew_from_one_node_survives_the_loss_of_any_disk() {
    for (added_count, victim, is_old_copy) in
        [(2, 0, false), (2, 0, true), (2, 1, false), (2, 2, false), (1, 0, false), (1, 0, true), (1, 1, false)]
    {
        let cluster = Cluster { checkpoint_every_bytes: Some(500), ..Cluster::of_size(1) };
        let (mut sim, victim) = (Simulation::start(&cluster, 1), NodeId(victim));
        sim.save(lone_edges(0..100));
        sim.run_for(5 * SECOND);
        let from_when_alone = sim.machines.world.disk(NodeId(0)).copy();
        (0..added_count).for_each(|_| sim.make(Change::AddWorker));
        sim.save(lone_edges(100..200));
        sim.await_health();

        sim.machines.world.cut_power(victim);
        sim.machines.world.disk(victim).wipe();
        if is_old_copy {
            sim.machines.world.disk(victim).restore(&from_when_alone);
        }
        // No other node can tell it in time that it is not alone.
        sim.machines.world.partition(&[victim], &sim.machines.nodes());
        sim.machines.start(victim);
        sim.run_for(5 * SECOND);
        sim.machines.world.heal();
        let saved = sim.save(lone_edges(200..300));
        assert_eq!(sim.summary_through(saved.batch).edges, 300);
        sim.finish().unwrap();
    }
}

#[test]
fn a_growing_graph_is_not_moved_onto_a_lost_node() {
    for (cluster, lost) in [(Cluster::of_size(4), &[3][..]), (Cluster::of_size(6).in_zones(3), &[2, 5])] {
        let mut sim = start(cluster);
        lost.iter().for_each(|&node| sim.machines.destroy(NodeId(node)));
        sim.run_for(65 * SECOND);
        create(&mut sim, "g");
        let count = fill(&mut sim, "g", 0..1_000_000);
        assert!(!sim.machines.layouts.migrations.is_empty());
        assert_eq!(published_edges(&mut sim, "g"), count);
    }
}

#[test]
fn no_graph_is_created_on_a_lost_node() {
    let mut sim = start(Cluster::of_size(4));
    sim.machines.destroy(NodeId(3));
    sim.run_for(5 * SECOND);
    for number in 0.. {
        let path = format!("graphs/g{number}");
        if insist(&mut sim, Method::PUT, &path, r#"{"measure": "betweenness"}"#).0 == 507 {
            break;
        }
        let (_, receipt) = insist(&mut sim, Method::POST, &format!("{path}/updates"), "delete,0,1");
        assert_eq!(
            insist(&mut sim, Method::GET, &format!("{path}/betweenness?min_batch={}", receipt["batch"]), "").0,
            200
        );
    }
}

#[test]
fn a_drop_gives_its_room_back_while_a_node_is_down() {
    for (node_count, lost) in [(3, NodeId(2)), (5, NodeId(4))] {
        let mut sim = start(Cluster::of_size(node_count));
        create(&mut sim, "big");
        let full_count = fill(&mut sim, "big", 0..1_000_000);
        sim.machines.destroy(lost);
        assert_eq!(insist(&mut sim, Method::DELETE, "graphs/big", "").0, 200);
        // Until the lost node's cells have found other places, an insert may take the room that they need.
        sim.run_for(10 * SECOND);
        let count = fill(&mut sim, "compat", 0..1_000_000);
        assert!(count > full_count / 3, "{count} edges of {full_count}");
        assert_eq!(published_edges(&mut sim, "compat"), count);
    }
}

#[test]
fn a_node_that_has_missed_a_drop_applies_no_update_that_was_given_the_room() {
    let cluster = Cluster { matching_grid: Some(Grid::new(1, 1)), ..Cluster::of_size(4) };
    let (mut sim, deaf) = (start(cluster.clone()), NodeId(3));
    // It has a cell of each graph, and reaches the log, but sends no heartbeat and hears of no other placement.
    let mut placement = sim.machines.plan.first_placement(2);
    let compat = placement.measures.get_mut(&MATCHING).unwrap();
    (compat.replica_nodes, compat.relays) = (vec![vec![deaf]], vec![vec![deaf]]);
    let (placements, heard) = watch::channel(Some(Arc::new(placement.clone())));
    let (_rests, is_at_rest) = watch::channel(false);
    sim.machines.destroy(deaf);
    let worker = sim.machines.world.start(deaf, |host| {
        let (log, kinds) = (LogClient::start(host.clone(), vec![NodeId(0), NodeId(1), NodeId(2)]), kinds(&cluster));
        Worker::start(Parts {
            host,
            log,
            placement: heard,
            is_at_rest,
            kinds,
            round_delay: Duration::ZERO,
            mail_bytes: 0,
            frozen_bytes: 0,
            neighbour_count: 1,
            is_crowded: false,
            checkpoint_files_max: usize::MAX,
            recovery: 0,
            is_in_step: watch::channel(true).1,
        })
    });
    let has_applied = |sim: &mut Simulation, batch| {
        sim.run_for(2 * SECOND);
        worker.heartbeat().running.iter().any(|cell| cell.measure == MATCHING && cell.batch.0 >= batch)
    };
    let early = sim.save(lone_edges(0..10));
    assert!(has_applied(&mut sim, early.batch));

    assert_eq!(insist(&mut sim, Method::DELETE, "graphs/routes", "").0, 200);
    sim.run_for(10 * SECOND);
    let late = sim.save(lone_edges(10..20));
    assert!(!has_applied(&mut sim, late.batch));
    placement.measures.remove(&BETWEENNESS);
    placements.send_replace(Some(Arc::new(Placement { version: u64::MAX, ..placement })));
    assert!(has_applied(&mut sim, late.batch));
}

#[test]
fn a_move_goes_on_when_a_worker_is_lost_in_the_middle() {
    assert!(lose_a_worker_in_a_move(false, 170_000, NodeId(1)));
    assert!(!lose_a_worker_in_a_move(true, 170_000, NodeId(1)));
    assert!(lose_a_worker_in_a_move(true, 400_000, NodeId(3)));
}

/// Says whether the move had to go on by way of the disks.
fn lose_a_worker_in_a_move(keeps_spare_room: bool, edges_max: u64, lost: NodeId) -> bool {
    let mut sim = Simulation::start(
        &Cluster { spare_room: Some(keeps_spare_room), memory_bytes: 32 << 20, ..Cluster::of_size(3) },
        1,
    );
    create(&mut sim, "g");
    let count = fill(&mut sim, "g", 0..edges_max);
    sim.run_for(5 * SECOND);
    let earlier_count = sim.machines.layouts.migrations.len();
    let migration = |sim: &Simulation| sim.machines.layouts.migrations.values().nth(earlier_count).copied();
    (0..3).for_each(|_| sim.make(Change::AddWorker));
    while migration(&sim).is_none() {
        assert!(sim.machines.world.now() < 120 * SECOND, "the graph does not move");
        sim.step();
    }
    assert_eq!(migration(&sim).unwrap().saved_as, None, "six nodes have room for both layouts");
    sim.machines.destroy(lost);
    assert_eq!(published_edges(&mut sim, "g"), count);
    migration(&sim).unwrap().saved_as.is_some()
}

#[test]
fn a_graph_grows_while_another_is_created_and_dropped_ten_times_a_second() {
    let mut sim = start(Cluster::of_size(3));
    create(&mut sim, "g");
    let mut count = 0;
    while count < 80_000 {
        assert!(sim.machines.world.now() < 120 * SECOND, "it has taken only {count} edges");
        for _ in 0..3 {
            ask(&mut sim, Method::PUT, "graphs/scratch", r#"{"measure": "degree"}"#);
            sim.run_for(SECOND / 20);
            ask(&mut sim, Method::DELETE, "graphs/scratch", "");
            sim.run_for(SECOND / 20);
        }
        let body = String::from_iter((count..count + STEP).map(|id| format!("insert,{id},{id}\n")));
        let (status, answer) = ask(&mut sim, Method::POST, "graphs/g/updates", &body);
        assert!([200, 429].contains(&status), "{answer} at {count} edges");
        count += if status == 200 { STEP } else { 0 };
    }
}

#[test]
fn a_drop_gives_back_all_the_room_of_a_full_cluster() {
    for spare_room in [false, true] {
        let mut sim = start(Cluster { spare_room: Some(spare_room), ..Cluster::of_size(3) });
        let counts = [0, 1, 2].map(|turn| {
            let empty = ask(&mut sim, Method::GET, "status", "").1["fullness"].clone();
            create(&mut sim, "g");
            let count = fill(&mut sim, "g", 0..1_000_000);
            assert_eq!(insist(&mut sim, Method::DELETE, "graphs/g", "").0, 200);
            sim.run_for(5 * SECOND);
            let left = ask(&mut sim, Method::GET, "status", "").1["fullness"].clone();
            // To leave spare room, the two empty graphs give up cells the first time.
            let has_gained = spare_room && turn == 0 && left.as_f64() < empty.as_f64();
            assert!(left == empty || has_gained, "{left} is left of {empty}");
            count
        });
        assert!(counts[0] > 80_000 && counts.iter().all(|count| count + STEP >= counts[0]), "{counts:?}");
        assert!(counts[2] + STEP >= counts[1], "{counts:?}");
    }
}

#[test]
fn a_log_node_can_be_replaced_as_soon_as_it_has_replaced_another() {
    for seed in 0..4 {
        let mut sim = Simulation::start(&Cluster::of_size(16), seed);
        let leader = sim.await_health().leader.unwrap();
        for old in [(leader.0 + 1) % 3].into_iter().chain(16..28) {
            sim.make(Change::ReplaceLogNode(NodeId(old)));
        }
        sim.finish().unwrap();
    }
}

/// Begins a `change` whose new node never starts, restarts all others, and writes.
fn restart_without_the_new_node(node_count: u32, change: Change) {
    let mut sim = Simulation::start(&Cluster::of_size(node_count), 1);
    sim.save(lone_edges(0..10));
    sim.begin(change);
    sim.machines.destroy(NodeId(node_count));
    sim.run_for(5 * SECOND);
    (0..node_count).for_each(|id| sim.machines.world.cut_power(NodeId(id)));
    (0..node_count).for_each(|id| sim.machines.start(NodeId(id)));
    let saved = sim.save(lone_edges(10..20));
    assert_eq!(sim.summary_through(saved.batch).edges, 20);
}

#[test]
fn a_log_node_that_never_started_does_not_hold_up_a_full_restart() {
    restart_without_the_new_node(3, Change::ReplaceLogNode(NodeId(1)));
}

#[test]
fn a_node_that_was_to_join_a_lone_one_and_never_started_does_not_hold_up_a_restart() {
    restart_without_the_new_node(1, Change::AddWorker);
}

/// A cluster of one, in which `add --config` is waiting for the second node to start.
fn waiting_for_a_second_node() -> (Simulation, DiskCopy) {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    sim.save(lone_edges(0..10));
    let disk_before = sim.machines.world.disk(NodeId(0)).copy();
    sim.begin(Change::AddWorker);
    sim.machines.world.kill(NodeId(1));
    mark_second_node(&mut sim, Some(Pending::Add));
    sim.run_for(SECOND);
    (sim, disk_before)
}

fn mark_second_node(sim: &mut Simulation, pending: Option<Pending>) {
    let mut cluster = sim.machines.plan.cluster().clone();
    (cluster.nodes[1].unstarted, cluster.nodes[1].pending) = (false, pending);
    sim.machines.plan = Arc::new(Plan::new(&cluster).unwrap());
}

#[test]
fn a_first_node_starts_no_second_log_if_only_its_disk_or_only_its_file_is_from_the_middle_of_an_addition() {
    for is_file_old in [false, true] {
        let ((mut sim, disk_before), first) = (waiting_for_a_second_node(), NodeId(0));
        let old_disk = if is_file_old { disk_before } else { sim.machines.world.disk(first).copy() };
        sim.machines.start_all();
        sim.run_for(20 * SECOND);
        assert!(!sim.is_operating());
        mark_second_node(&mut sim, is_file_old.then_some(Pending::Add));
        (0..2).for_each(|id| sim.machines.world.cut_power(NodeId(id)));
        sim.machines.world.disk(first).restore(&old_disk);
        sim.machines.start(first);
        sim.run_for(30 * SECOND);
        assert_eq!(ask(&mut sim, Method::POST, "graphs/compat/updates", "insert,99,99").0, 503);
    }
}

#[test]
fn a_node_that_never_started_does_not_hold_up_a_lone_one_whose_file_is_copied_around() {
    let (mut sim, _) = waiting_for_a_second_node();
    sim.machines.destroy(NodeId(1));
    sim.machines.world.cut_power(NodeId(0));
    sim.machines.start(NodeId(0));
    sim.save(lone_edges(10..20));
}

/// Its file may have been put back too, or marked by hand.
#[test]
fn a_first_node_that_has_lost_its_disk_waits_for_the_others_even_if_its_file_calls_them_unstarted() {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    sim.save(lone_edges(0..10));
    (0..2).for_each(|_| sim.make(Change::AddWorker));
    sim.save(lone_edges(10..20));
    (0..3).for_each(|id| sim.machines.world.cut_power(NodeId(id)));
    sim.machines.world.disk(NodeId(0)).wipe();
    let mut stale = sim.machines.plan.cluster().clone();
    stale.nodes[1..].iter_mut().for_each(|node| node.unstarted = true);
    sim.machines.plan = Arc::new(Plan::new(&stale).unwrap());
    sim.machines.start(NodeId(0));
    sim.run_for(30 * SECOND);
    assert_eq!(ask(&mut sim, Method::GET, "status", "").1["leader"], Value::Null);
    sim.machines.start_all();
    let saved = sim.save(lone_edges(20..30));
    assert_eq!(sim.summary_through(saved.batch).edges, 30);
}

/// Grows a cluster of one to three, cuts the first node off, and restarts it on its disk from when it was alone. Its file lists
/// `listed_count` nodes.
fn put_the_first_node_back(cluster: &Cluster, listed_count: usize) -> Simulation {
    let (mut sim, first) = (Simulation::start(cluster, 1), NodeId(0));
    sim.save(lone_edges(0..10));
    sim.run_for(2 * SECOND);
    let (old_disk, mut files) = (sim.machines.world.disk(first).copy(), Vec::new());
    for _ in 0..2 {
        files.push(sim.machines.plan.clone());
        sim.make(Change::AddWorker);
    }
    let saved = sim.save(lone_edges(10..20));
    sim.summary_through(saved.batch);

    sim.machines.world.cut_power(first);
    sim.machines.world.disk(first).restore(&old_disk);
    sim.machines.world.partition(&[first], &[1, 2].map(NodeId));
    let newest = std::mem::replace(&mut sim.machines.plan, files[listed_count - 1].clone());
    sim.machines.start(first);
    sim.machines.plan = newest;
    sim.run_for(30 * SECOND);
    sim
}

fn put_the_first_node_back_behind_a_partition(listed_count: usize) {
    let mut sim = put_the_first_node_back(&Cluster::of_size(1), listed_count);
    let (status, _) = ask(&mut sim, Method::POST, "graphs/compat/updates", "insert,99,99");
    assert_ne!(status, 200, "a second log takes writes");
    sim.machines.world.heal();
    sim.await_health();
    let saved = sim.save(lone_edges(20..30));
    assert!(sim.summary_through(saved.batch).edges >= 30);
}

#[test]
fn a_first_node_that_is_cut_off_on_its_old_disk_starts_no_second_log() {
    put_the_first_node_back_behind_a_partition(2);
}

#[test]
fn a_second_log_that_is_restarted_before_it_hears_the_cluster_overrules_nothing() {
    let cases = [0, 6].into_iter().flat_map(|count| ["first", "all", "others", "forced"].map(|it| (count, it)));
    crate::cases::side_by_side(cases, |(restart_count, restarted)| {
        let (cluster, first) = (crate::disks::histories::cutting(1), NodeId(0));
        let mut sim = put_the_first_node_back(&cluster, 1);
        let newest = std::mem::replace(&mut sim.machines.plan, Simulation::start(&cluster, 1).machines.plan);
        for turn in 0..9 {
            assert_eq!(ask(&mut sim, Method::POST, "graphs/compat/updates", &format!("insert,99,{turn}")).0, 200);
            if turn < restart_count {
                sim.machines.world.cut_power(first);
                sim.machines.start(first);
            }
            sim.run_for(3 * SECOND);
        }
        sim.machines.plan = newest;
        match restarted {
            "first" => sim.machines.world.cut_power(first),
            "others" => [1, 2].into_iter().for_each(|node| sim.machines.world.cut_power(NodeId(node))),
            "all" => crate::disks::histories::stop_all(&mut sim),
            _ => sim.machines.force_recovery(&[]),
        }
        sim.machines.world.heal();
        sim.machines.start_all();
        sim.run_for(20 * SECOND);
        sim.await_health();
        let saved = sim.save(lone_edges(20..30));
        assert_eq!(sim.summary_through(saved.batch).edges, 30, "{restarted}");
        assert!(sim.machines.world.disk(first).copy().0.keys().any(|name| name.starts_with("quarantine/foreign/log")));
    });
}

#[test]
fn a_second_log_is_set_aside_at_a_restart_of_two_nodes() {
    let (mut sim, first) = (Simulation::start(&Cluster::of_size(1), 1), NodeId(0));
    sim.save(lone_edges(0..10));
    let (old_disk, old_file) = (sim.machines.world.disk(first).copy(), sim.machines.plan.clone());
    sim.make(Change::AddWorker);
    sim.save(lone_edges(10..20));
    crate::disks::histories::stop_all(&mut sim);
    sim.machines.world.disk(first).restore(&old_disk);
    let newest = std::mem::replace(&mut sim.machines.plan, old_file);
    for _ in 0..4 {
        sim.machines.start(first);
        sim.run_for(3 * SECOND);
        sim.machines.world.cut_power(first);
    }
    sim.machines.plan = newest;
    sim.machines.start_all();
    sim.run_for(30 * SECOND);
    let files = sim.machines.world.disk(first).copy().0;
    assert!(files.keys().any(|name| name.starts_with("quarantine/foreign/log")), "the second log goes on");
    let saved = sim.save(lone_edges(20..30));
    assert_eq!(sim.summary_through(saved.batch).edges, 30);
}

#[test]
fn a_second_log_ends_when_the_cluster_is_heard_and_the_status_tells_of_its_writes() {
    let cases = [(0, 0, true), (0, 4, false), (9, 0, true), (9, 0, false), (9, 4, true), (9, 4, false)];
    crate::cases::side_by_side(cases, |(write_count, restart_count, keeps_file)| {
        let (cluster, first) = (crate::disks::histories::cutting(1), NodeId(0));
        let mut sim = put_the_first_node_back(&cluster, 1);
        let newest = std::mem::replace(&mut sim.machines.plan, Simulation::start(&cluster, 1).machines.plan);
        for _ in 0..restart_count {
            sim.machines.world.cut_power(first);
            sim.machines.start(first);
            sim.run_for(3 * SECOND);
        }
        for id in 100..100 + write_count {
            assert_eq!(ask(&mut sim, Method::POST, "graphs/compat/updates", &format!("insert,{id},{id}")).0, 200);
            sim.run_for(2 * SECOND);
        }
        if !keeps_file {
            sim.machines.plan = newest.clone();
        }
        sim.machines.world.heal();
        for edge_count in [30, 40] {
            sim.run_for(20 * SECOND);
            sim.await_health();
            let saved = sim.save(lone_edges(edge_count - 10..edge_count));
            assert_eq!(sim.summary_through(saved.batch).edges, edge_count);
            let status = ask(&mut sim, Method::GET, "status", "").1;
            assert_eq!(status["warnings"].to_string().contains("as a cluster of one"), write_count > 0, "{status}");
            crate::disks::histories::stop_all(&mut sim);
            sim.machines.plan = newest.clone();
            sim.machines.start_all();
        }
    });
}

#[test]
fn a_gateway_that_has_heard_a_second_log_forgets_its_graphs_and_results() {
    // The second log ends up shorter than the cluster's, or longer.
    crate::cases::side_by_side([(1, 40), (40, 0)], |(second_count, cluster_count)| {
        let cluster = crate::disks::histories::without_standbys(Cluster::of_size(1));
        let (mut sim, [first, last]) = (Simulation::start(&cluster, 1), [0, 3].map(NodeId));
        sim.save(lone_edges(0..10));
        let (old_disk, old_file) = (sim.machines.world.disk(first).copy(), sim.machines.plan.clone());
        (0..3).for_each(|_| sim.make(Change::AddWorker));
        sim.save(lone_edges(10..20));
        [first, last].into_iter().for_each(|node| sim.machines.world.cut_power(node));
        sim.machines.world.disk(first).restore(&old_disk);
        sim.machines.world.partition(&[first, last], &[1, 2].map(NodeId));
        let mut newest = std::mem::replace(&mut sim.machines.plan, old_file).cluster().clone();
        sim.machines.start(first);
        // A log node would end the second log before its gateway had heard that.
        newest.nodes[last.index()].roles.iter_mut().for_each(|roles| roles.gateway = true);
        sim.machines.plan = Arc::new(Plan::new(&newest).unwrap());
        sim.run_for(30 * SECOND);
        let ask = crate::graphs::ask;
        assert_eq!(ask(&mut sim, 0, Method::PUT, "graphs/stray", r#"{"measure": "matching"}"#).0, 201);
        for (gateway, count) in [(0, second_count), (1, cluster_count)] {
            for id in 100..100 + count {
                let insert = format!("insert,{id},{id}");
                assert_eq!(ask(&mut sim, gateway, Method::POST, "graphs/compat/updates", &insert).0, 200);
                sim.run_for(SECOND / 2);
            }
        }
        sim.machines.start(last);
        sim.run_for(5 * SECOND);
        let stray = "graphs/stray/matching?min_batch=0";
        assert_eq!(ask(&mut sim, last.0, Method::GET, stray, "").0, 200, "it has not heard the second log");
        sim.machines.world.heal();
        sim.run_for(20 * SECOND);
        assert_eq!(ask(&mut sim, last.0, Method::GET, "graphs/compat/matching", "").1["edges"], 20 + cluster_count);
        assert_eq!(ask(&mut sim, last.0, Method::GET, stray, "").0, 404);
    });
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "a second log takes writes"]
fn a_first_node_with_its_file_from_before_the_cluster_grew_starts_no_second_log() {
    put_the_first_node_back_behind_a_partition(1);
}

#[test]
fn an_updates_wait_goes_on_while_the_log_has_no_leader() {
    let mut sim = Simulation::start(&Cluster::of_size(16), 1);
    sim.await_health();
    let (log_nodes, workers) = (sim.machines.log_nodes(), Vec::from_iter((3..16).map(NodeId)));
    workers.iter().for_each(|&node| sim.machines.world.cut_power(node));
    sim.run_for(SECOND);
    sim.save(lone_edges(0..1));
    log_nodes.iter().for_each(|&node| sim.machines.world.partition(&[node], &log_nodes));
    sim.run_for(20 * SECOND);
    sim.machines.world.heal();
    sim.run_for(5 * SECOND);
    let status = ask(&mut sim, Method::GET, "status", "").1;
    assert!(status["waiting_ms"]["compat"].as_u64().is_some_and(|ms| (23_000..27_000).contains(&ms)), "{status}");
}

#[test]
fn a_new_leader_still_warns_that_inserts_were_refused() {
    let mut sim = Simulation::start(&Cluster { quota_bytes_max: Some(1 << 20), ..Cluster::of_size(3) }, 1);
    sim.await_health();
    // The one request is too large for a cluster that is far from full.
    let body = String::from_iter((0..20_000).map(|id| format!("insert,{id},{}\n", id + 20_000)));
    assert_eq!(insist(&mut sim, Method::POST, "graphs/routes/updates", &body).0, 507);
    let health = |sim: &mut Simulation| {
        sim.run_for(5 * SECOND);
        sim.await_health()
    };
    let before = health(&mut sim);
    assert!(!before.warnings.is_empty());
    sim.machines.world.cut_power(before.leader.unwrap());
    sim.machines.start(before.leader.unwrap());
    assert!(!health(&mut sim).warnings.is_empty(), "the refusal is forgotten");
}

#[test]
fn the_warning_advises_more_memory_only_while_it_would_hold_more_vertices() {
    let advises_memory = |mib: u64| {
        let plan = Plan::new(&Cluster { memory_bytes: mib << 20, ..Cluster::of_size(1) }).unwrap();
        let kinds = kinds(plan.cluster());
        let mut outcomes = plan.first_measures(&kinds).map(|measure| measure.empty());
        outcomes[MATCHING.index()].cell_bytes = plan.budget(NodeId(0)).quota_bytes(2, 2) / 100 * 95;
        let warning =
            Survey::new(&ClusterState::new(&plan, &outcomes), &Roll::new(1, None, 0), 0).warnings(&kinds).concat();
        assert!(warning.contains("% full"), "{warning}");
        warning.contains("more memory")
    };
    assert_eq!([64, 450, 700, 4096].map(advises_memory), [true, true, false, false]);
}

thread_local! {
    /// What the supervisors of this thread's simulation have said.
    static SAID: RefCell<Vec<u8>> = RefCell::default();
}

struct Said;

impl io::Write for Said {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        SAID.with_borrow_mut(|said| said.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Under manual batches, the room of deletes is freed by a checkpoint that all cells replay for.
#[test]
fn copies_that_replay_with_no_fault_say_why() {
    let supervisors = Targets::new().with_target("roundhouse_worker::supervisor", Level::INFO);
    tracing_subscriber::registry().with(supervisors).with(tracing_subscriber::fmt::layer().with_writer(|| Said)).init();
    let mut sim = start(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    let close = |sim: &mut Simulation| {
        assert_eq!(insist(sim, Method::POST, "batches", "").0, 200);
        sim.run_for(2 * SECOND);
    };
    create(&mut sim, "g");
    let count = fill(&mut sim, "g", 0..1_000_000);
    close(&mut sim);
    let deletes = String::from_iter((0..count).map(|id| format!("delete_left,{id}\n")));
    for part in Vec::from_iter(deletes.lines()).chunks(STEP as usize) {
        assert_eq!(insist(&mut sim, Method::POST, "graphs/g/updates", &part.join("\n")).0, 200);
    }
    close(&mut sim);
    assert_eq!(fill(&mut sim, "compat", 0..5 * STEP), 5 * STEP);

    let said = String::from_utf8(SAID.take()).unwrap();
    let stops = Vec::from_iter(said.lines().filter(|line| line.contains("stopping")));
    assert!(!stops.is_empty() && stops.iter().all(|line| line.contains("ordered late")), "{said}");
}

/// How many cells of `compat` each of three nodes with four cores comes to run, if every piece of work takes up to `slowness_ms`.
fn cells_on_each(replicas: Option<usize>, memory_bytes: u64, slowness_ms: u64) -> [usize; 3] {
    let (cores, spread_from_bytes) = (NonZero::new(4), Some(1 << 10));
    let cluster = Cluster { memory_bytes, cores, spread_from_bytes, replicas, ..Cluster::of_size(3) };
    let mut sim = Simulation::start(&cluster, 1);
    sim.await_health();
    (0..3).for_each(|node| sim.machines.world.set_slowness(NodeId(node), slowness_ms));
    for step in 0..40 {
        sim.save(lone_edges(100 * step..100 * (step + 1)));
        sim.run_for(SECOND / 4);
    }
    assert_eq!(published_edges(&mut sim, "compat"), 4_000);
    let placement = sim.machines.layouts.placement().unwrap();
    let part = placement.measures.values().find(|part| part.graph.name == "compat").unwrap();
    [0, 1, 2]
        .map(|node| part.replica_nodes.iter().filter(|replica_nodes| replica_nodes.contains(&NodeId(node))).count())
}

#[test]
fn a_graph_is_split_among_cores_only_if_its_jobs_take_long_and_its_nodes_are_large() {
    for (replicas, copies) in [(Some(1), 1), (None, 2)] {
        assert_eq!(cells_on_each(replicas, 1 << 30, 20), [3 * copies; 3]);
        assert_eq!(cells_on_each(replicas, 1 << 30, 0), [copies; 3]);
        assert_eq!(cells_on_each(replicas, 64 << 20, 20), [1; 3]);
    }
}
