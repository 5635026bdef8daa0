//! Machines that fail together: a whole zone, or a tenth of them all.
//!
//! The simulated cells compute in next to no time, so these gaps are what it takes to notice a fault and act on it.
//! `cargo test -p roundhouse-sim --test main zones:: -- --include-ignored --nocapture` prints them.

use std::time::Duration;

use crate::cases::side_by_side;
use axum::http::Method;
use roundhouse_model::{Grid, NodeId, Update, mix};
use roundhouse_plan::{Cluster, MATCHING, Plan};
use roundhouse_sim::{Answer, Ask, Change, Simulation, What, When};

const SECOND: Duration = Duration::from_secs(1);

/// A healthy cluster with a stable checkpoint.
fn start(cluster: Cluster, seed: u64) -> Simulation {
    let mut sim = Simulation::start(&Cluster { checkpoint_every_bytes: Some(10_000), ..cluster }, seed);
    sim.await_health();
    work(&mut sim, &[], 3 * SECOND);
    sim.await_health();
    sim
}

/// Writes one request after another through a gateway that is not `away`. Returns the longest wait for a result.
fn work(sim: &mut Simulation, away: &[NodeId], duration: Duration) -> Duration {
    let gateway = sim.machines.gateways().into_iter().find(|node| !away.contains(node)).unwrap();
    let (end, mut longest) = (sim.machines.world.now() + duration, Duration::ZERO);
    while sim.machines.world.now() < end {
        let began = sim.machines.world.now();
        let id = |step| mix(began.as_millis() as u64 + step) % 500;
        let write = sim.draft((0..100).map(|step| Update::insert(id(step), id(step + 1_000))).collect());
        let insist = |sim: &mut Simulation, ask| loop {
            assert!(sim.machines.world.now() < began + 60 * SECOND, "{ask:?} is never answered");
            match sim.ask(gateway, ask) {
                Answer::Saved(receipt) => break receipt.batch,
                Answer::Result(batch, _) => break batch,
                _ => sim.run_for(SECOND / 50),
            }
        };
        let batch = insist(sim, write);
        insist(sim, Ask::Read(What::Summary, When::AtLeast(batch)));
        longest = longest.max(sim.machines.world.now() - began);
        sim.run_for(SECOND / 10);
    }
    longest
}

/// Cuts `away` off from the rest for `duration`, and returns the longest wait for a result meanwhile and just after.
fn cut_off(sim: &mut Simulation, away: &[NodeId], duration: Duration) -> Duration {
    let rest: Vec<_> = sim.machines.nodes().into_iter().filter(|node| !away.contains(node)).collect();
    sim.machines.world.partition(away, &rest);
    let longest = work(sim, away, duration);
    sim.machines.world.heal();
    longest.max(work(sim, away, 3 * SECOND))
}

/// The hosts are listed zone by zone, which is the harder case for heartbeats.
fn in_three_zones(node_count: u32) -> Cluster {
    let mut cluster = Cluster::of_size(node_count);
    cluster.nodes.iter_mut().for_each(|node| node.zone = Some((node.id.0 * 3 / node_count).to_string()));
    cluster
}

fn leaders_zone(sim: &mut Simulation) -> Vec<NodeId> {
    let leader = sim.await_health().leader.unwrap();
    sim.machines.zone_of(leader)
}

#[test]
fn the_leaders_zone_is_cut_off_and_no_update_waits_two_seconds() {
    side_by_side([3, 6, 9, 64], |node_count| {
        let mut sim = start(in_three_zones(node_count), 1);
        let away = leaders_zone(&mut sim);
        let longest = cut_off(&mut sim, &away, 40 * SECOND);
        println!("{node_count} nodes: {longest:?}");
        assert!(longest < 2 * SECOND, "{longest:?} on {node_count} nodes");
        sim.finish().unwrap();
    });
}

#[test]
fn relays_do_not_keep_trying_a_silent_log_node() {
    side_by_side([0, 1], |place| {
        let mut sim = Simulation::start(&Cluster { twins: Some(false), ..Cluster::of_size(16) }, 1);
        let leader = sim.await_health().leader.unwrap();
        let away = sim.machines.log_nodes().into_iter().filter(|&node| node != leader).nth(place).unwrap();
        let gateway = sim.machines.gateways().into_iter().find(|&node| node != away).unwrap();
        let wait = |sim: &mut Simulation, id| {
            let (began, write) = (sim.machines.world.now(), sim.draft(vec![Update::insert(id, id)]));
            let Answer::Saved(receipt) = sim.ask(gateway, write) else { panic!("it is not saved") };
            let answer = sim.ask(gateway, Ask::Read(What::Summary, When::AtLeast(receipt.batch)));
            assert!(matches!(answer, Answer::Result(..)));
            sim.machines.world.now() - began
        };
        let longest = |sim: &mut Simulation, count| (0..count).map(|id| wait(sim, id)).max().unwrap();
        let calm = longest(&mut sim, 30);
        sim.machines.world.set_paused(away, true);
        let [_until_noticed, later] = [30, 150].map(|count| longest(&mut sim, count));
        assert!(later < calm + SECOND / 20, "{later:?}, and {calm:?} before");
    });
}

/// On six nodes a cell is rescued before its relay, and has by then asked the dead one many times.
#[test]
fn a_cell_that_has_long_waited_for_its_relay_asks_the_new_one_at_once() {
    side_by_side(2..8, |seed| {
        let mut sim = start(in_three_zones(6), seed);
        let away = leaders_zone(&mut sim);
        let longest = cut_off(&mut sim, &away, 3 * SECOND);
        assert!(longest < 2 * SECOND, "{longest:?} with seed {seed}");
    });
}

#[test]
fn each_zone_in_turn_loses_its_disks_before_and_after_workers_are_added() {
    side_by_side(1..=3, |replicas| {
        let mut sim = start(Cluster { replicas: Some(replicas), ..Cluster::of_size(9).in_zones(3) }, 1);
        for zone in (0..6).map(|turn| NodeId(turn % 3)) {
            let away = sim.machines.zone_of(zone);
            away.iter().for_each(|&node| sim.machines.world.cut_power(node));
            away.iter().for_each(|&node| sim.machines.world.disk(node).wipe());
            work(&mut sim, &away, 5 * SECOND);
            sim.machines.start_all();
            sim.await_health();
            sim.begin(Change::AddWorker);
            work(&mut sim, &[], 5 * SECOND);
            assert_eq!(sim.await_health().warnings, [""; 0]);
        }
        sim.finish().unwrap();
    });
}

#[test]
fn nodes_that_are_moved_onto_fewer_machines_spread_their_checkpoints_and_votes_again() {
    let mut sim = start(Cluster::of_size(9), 1);
    let placement = sim.machines.plan.first_placement(1);
    let mut holders = placement.measures[&MATCHING].checkpoint_replicas.iter().cloned();
    let together = holders.find(|nodes| nodes.iter().filter(|node| node.0 < 3).count() == 1).unwrap();
    let home = together.iter().min().unwrap().0;
    let (mut cluster, mut others) = (sim.machines.plan.cluster().clone(), (0..3).filter(|&it| it != home).cycle());
    for node in &mut cluster.nodes {
        let machine = match node.id {
            NodeId(id @ 0..3) => id,
            id if together.contains(&id) => home,
            _ => others.next().unwrap(),
        };
        node.address = format!("machine{machine}:{}", 7300 + node.id.0);
        sim.machines.world.kill(node.id);
    }
    sim.machines.plan = Plan::new(&cluster).unwrap().into();
    sim.machines.start_all();
    sim.await_health();
    work(&mut sim, &[], 20 * SECOND);
    assert_eq!(sim.await_health().warnings, [""; 0]);
    together.iter().for_each(|&node| sim.machines.world.cut_power(node));
    together.iter().for_each(|&node| sim.machines.world.disk(node).wipe());
    work(&mut sim, &together, 5 * SECOND);
    sim.finish().unwrap();
}

#[test]
fn a_graph_that_has_spread_onto_new_workers_still_survives_a_zone() {
    let cluster = Cluster { replicas: Some(2), spread_from_bytes: Some(0), ..Cluster::of_size(6).in_zones(3) };
    let mut sim = start(cluster, 1);
    for _ in 0..12 {
        sim.begin(Change::AddWorker);
        work(&mut sim, &[], SECOND);
    }
    work(&mut sim, &[], 30 * SECOND);
    assert_eq!(sim.await_health().warnings, [""; 0]);
    let mut files = (0..18).flat_map(|node| sim.machines.world.disk(NodeId(node)).copy().0.into_keys());
    assert!(!files.any(|name| name.starts_with(&format!("{MATCHING}-"))), "the matching still has its first grid");
    let away = leaders_zone(&mut sim);
    away.iter().for_each(|&node| sim.machines.world.cut_power(node));
    away.iter().for_each(|&node| sim.machines.world.disk(node).wipe());
    assert!(work(&mut sim, &away, 5 * SECOND) < 2 * SECOND);
    sim.finish().unwrap();
}

#[test]
fn a_large_graph_keeps_its_grid_while_one_of_its_workers_is_away() {
    // Thirty workers, which is just one for each replica.
    let mut sim = start(Cluster { spread_from_bytes: Some(0), ..Cluster::of_size(33) }, 1);
    cut_off(&mut sim, &[NodeId(32)], 70 * SECOND);
    assert_eq!(sim.machines.layouts.of_compat().count(), 0);
    sim.finish().unwrap();
}

/// Any tenth of the nodes that has all of one cell's replicas, and not all copies of any checkpoint.
fn a_tenth(sim: &Simulation, seed: u64) -> Vec<NodeId> {
    let (placement, mut rng) = (sim.machines.plan.first_placement(2), fastrand::Rng::with_seed(seed));
    loop {
        let (nodes, mut away) =
            (sim.machines.nodes(), rng.choice(&placement.measures[&MATCHING].replica_nodes).unwrap().clone());
        away.extend(rng.choose_multiple(nodes.iter().copied(), nodes.len() / 10 - away.len()));
        let is_lost = |checkpoint_replicas: &Vec<NodeId>| checkpoint_replicas.iter().all(|node| away.contains(node));
        if !placement.measures.values().flat_map(|part| &part.checkpoint_replicas).any(is_lost) {
            return away;
        }
    }
}

fn assert_others_take_over(node_count: u32, replicas: usize, seed: u64) {
    let mut sim = start(Cluster { replicas: Some(replicas), ..Cluster::of_size(node_count) }, seed);
    let away = a_tenth(&sim, seed);
    let longest = cut_off(&mut sim, &away, 10 * SECOND);
    println!("a tenth of {node_count} nodes, {replicas} replicas, seed {seed}: {longest:?}");
    assert!(longest < 5 * SECOND, "{longest:?}");
    sim.finish().unwrap();
}

#[test]
fn a_tenth_is_cut_off_with_all_replicas_of_a_cell_and_others_take_over() {
    side_by_side([(100, 2, 1), (64, 3, 2)], |(nodes, replicas, seed)| assert_others_take_over(nodes, replicas, seed));
}

/// That is enough for the leader to suspect itself, and to leave all else where it is.
#[test]
fn a_fifth_is_cut_off_with_all_replicas_of_a_cell_and_others_take_over() {
    let mut sim = start(Cluster::of_size(64), 1);
    let part = &sim.machines.plan.first_placement(1).measures[&MATCHING];
    let is_spare = |node: &NodeId| !part.checkpoint_replicas[0].contains(node);
    let others = part.replica_nodes[1..].iter().map(|replica_nodes| replica_nodes[0]).filter(is_spare).take(11);
    let away: Vec<_> = others.chain(part.replica_nodes[0].clone()).collect();
    assert!(cut_off(&mut sim, &away, 10 * SECOND) < 5 * SECOND);
    sim.finish().unwrap();
}

#[test]
#[ignore = "slow"]
fn others_take_over_from_those_that_are_cut_off_on_600_nodes() {
    (1..=3).for_each(|seed| assert_others_take_over(600, 2, seed));
    let mut sim = start(in_three_zones(600), 1);
    let away = leaders_zone(&mut sim);
    let longest = cut_off(&mut sim, &away, 10 * SECOND);
    println!("a zone of 600 nodes: {longest:?}");
    assert!(longest < 2 * SECOND);
}

/// Were every replica to post to every replica, three would send nine times as many messages as one.
#[test]
fn a_worker_sends_little_more_for_a_third_replica() {
    let [two, three] = [2, 3].map(|replicas| {
        let grid = Some(Grid::new(3, 4));
        let mut sim = start(Cluster { replicas: Some(replicas), matching_grid: grid, ..Cluster::of_size(40) }, 1);
        let worker = sim.machines.plan.first_placement(1).measures[&MATCHING].replica_nodes[5][0];
        let count = |sim: &Simulation| sim.machines.world.enter(worker, |host| host.vitals().messages);
        let before = count(&sim);
        work(&mut sim, &[], 5 * SECOND);
        count(&sim) - before
    });
    assert!(2 * three < 3 * two, "{two} messages with two replicas, and {three} with three");
}

/// A load balancer goes by `/healthz`, and must not lose the other gateways just when one node has died.
#[test]
fn a_node_that_has_caught_up_stays_ready_while_it_takes_over_a_lost_nodes_work() {
    let mut sim = start(Cluster::of_size(3), 1);
    let leader = sim.await_health().leader.unwrap();
    let lost = sim.machines.nodes().into_iter().find(|&node| node != leader).unwrap();
    sim.machines.world.kill(lost);
    let (end, mut calls) = (sim.machines.world.now() + 5 * SECOND, Vec::new());
    while sim.machines.world.now() < end {
        let ask = |node| sim.machines.send_plain(node, Method::GET, "/healthz", String::new());
        calls.extend(sim.machines.gateways().into_iter().filter_map(ask));
        sim.step();
    }
    work(&mut sim, &[lost], SECOND);
    assert_eq!(calls.iter_mut().map(|call| call.poll().unwrap().flatten().unwrap().0).find(|&it| it != 200), None);
}
