//! What the cluster still does while one log node is dead.

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Change, Content, Simulation, What, When};

const SECOND: Duration = Duration::from_secs(1);
const DEAD: NodeId = NodeId(0);

/// Publishes one more pair, and returns its batch.
pub fn publish(sim: &mut Simulation, id: u64) -> u64 {
    let receipt = sim.save(vec![Update::insert(id, id)]);
    sim.summary_through(receipt.batch).batch
}

pub fn stop_all(sim: &mut Simulation) {
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
}

pub fn start_all_but(sim: &mut Simulation, dead: NodeId) {
    sim.machines.nodes().into_iter().filter(|&node| node != dead).for_each(|node| sim.machines.start(node));
}

fn status_of(sim: &mut Simulation, node: NodeId, path: &str) -> u16 {
    let mut call = sim.machines.send_plain(node, Method::GET, path, String::new()).unwrap();
    sim.step();
    call.poll().unwrap().flatten().unwrap().0
}

#[test]
fn stale_reads_go_on_when_all_nodes_restart_and_a_log_node_stays_away() {
    let without_replicas = [(3, 3, false), (3, 300, false), (6, 300, false)];
    for (size, batch_count, twins) in [(4, 3, true), (9, 300, true), (16, 3, true)].into_iter().chain(without_replicas)
    {
        // A standby would let the log start.
        let cluster = Cluster { twins: Some(twins), log_standbys: Some(false), ..Cluster::of_size(size) };
        let mut sim = Simulation::start(&cluster, 1);
        let batch = (0..batch_count).map(|id| publish(&mut sim, id)).max().unwrap();
        sim.run_for(2 * SECOND);
        stop_all(&mut sim);
        for node in sim.machines.nodes().into_iter().filter(|&node| node != DEAD) {
            sim.machines.start(node);
            sim.run_for(if twins { Duration::ZERO } else { 3 * SECOND / 2 });
        }
        sim.run_for(30 * SECOND);
        for gateway in [1, 2].map(NodeId) {
            let pairs = sim.ask(gateway, Ask::Read(What::Pairs, When::AtLeast(batch)));
            let is_whole = matches!(&pairs, Answer::Result(_, Content::Pairs(it)) if it.len() as u64 == batch_count);
            assert!(is_whole, "{size} nodes: {pairs:?}");
            let plain = sim.ask(gateway, Ask::Read(What::Summary, When::Newest));
            assert!(matches!(plain, Answer::Error(503, _)), "{plain:?}");
            assert_eq!(["/readyz", "/healthz"].map(|path| status_of(&mut sim, gateway, path)), [200, 503]);
        }
        let Answer::Health(health) = sim.ask(NodeId(1), Ask::Status) else { panic!("there is no status") };
        assert!(!health.healthy && health.problems.concat().contains("without a leader or nodes [0]"), "{health:?}");
        sim.machines.start(DEAD);
        publish(&mut sim, batch_count);
        let began = sim.machines.world.now();
        publish(&mut sim, batch_count + 1);
        assert!(sim.machines.world.now() < began + SECOND / 4, "messages still go to the stand-ins");
        sim.finish().unwrap();
    }
}

/// Whether the pairs can be read without a leader, if all power goes so long after a checkpoint has become stable.
fn outlasts_a_cut(sync_ms: u64, after: Duration, seed: u64) -> bool {
    let cluster = Cluster { checkpoint_every_bytes: Some(1), log_standbys: Some(false), ..Cluster::of_size(6) };
    let mut sim = Simulation::start(&cluster, seed);
    let batch = publish(&mut sim, 0);
    sim.run_for(5 * SECOND);
    sim.machines.log_nodes().into_iter().for_each(|node| sim.machines.world.set_slowness(node, sync_ms));
    let stable =
        |sim: &Simulation| sim.machines.layouts.placement().unwrap().measures[&roundhouse_plan::MATCHING].stable.batch;
    let (old, deadline) = (stable(&sim), sim.machines.world.now() + 60 * SECOND);
    sim.save(vec![Update::insert(1, 1)]);
    while stable(&sim) == old {
        assert!(sim.machines.world.now() < deadline, "no checkpoint becomes stable");
        sim.step();
    }
    sim.run_for(after);
    stop_all(&mut sim);
    start_all_but(&mut sim, DEAD);
    sim.run_for(30 * SECOND);
    matches!(sim.ask(NodeId(1), Ask::Read(What::Pairs, When::AtLeast(batch))), Answer::Result(..))
}

#[test]
fn stale_reads_go_on_when_all_power_is_cut_just_after_a_checkpoint() {
    (0..12).for_each(|at| assert!(outlasts_a_cut(1, Duration::from_millis(at * 40), at), "cut {at}"));
}

/// Only some seeds would show a failure.
#[test]
fn so_do_they_if_the_logs_syncs_are_slow() {
    let fails = crate::cases::side_by_side(0..300, |seed| {
        (!outlasts_a_cut(300, Duration::from_millis(360), seed)).then_some(seed)
    });
    let seeds = Vec::from_iter(fails.into_iter().flatten());
    assert!(seeds.is_empty(), "the cells have no files with seeds {seeds:?}");
}

#[test]
fn stale_reads_go_on_when_the_workers_start_after_the_log_has_long_waited() {
    let cluster = Cluster { twins: Some(false), log_standbys: Some(false), ..Cluster::of_size(6) };
    let mut sim = Simulation::start(&cluster, 1);
    let batch = (0..30).map(|id| publish(&mut sim, id)).max().unwrap();
    sim.run_for(2 * SECOND);
    stop_all(&mut sim);
    [1, 2].into_iter().for_each(|node| sim.machines.start(NodeId(node)));
    sim.run_for(15 * SECOND);
    start_all_but(&mut sim, DEAD);
    sim.run_for(20 * SECOND);
    for gateway in [1, 2].map(NodeId) {
        let pairs = sim.ask(gateway, Ask::Read(What::Pairs, When::AtLeast(batch)));
        assert!(matches!(&pairs, Answer::Result(_, Content::Pairs(it)) if it.len() == 30), "{pairs:?}");
    }
    sim.finish().unwrap();
}

#[test]
fn no_stale_read_comes_from_a_log_of_an_earlier_start_of_the_cluster() {
    let [mut earlier, mut sim] = [1, 2].map(|seed| Simulation::start(&Cluster::of_size(3), seed));
    (100..120).for_each(|id| _ = publish(&mut earlier, id));
    publish(&mut sim, 0);
    sim.await_health();
    stop_all(&mut sim);
    sim.machines.world.disk(NodeId(1)).restore(&earlier.machines.world.disk(NodeId(1)).copy());
    start_all_but(&mut sim, DEAD);
    sim.run_for(20 * SECOND);
    let answer = sim.ask(NodeId(1), Ask::Read(What::Summary, When::AtLeast(0)));
    assert!(matches!(answer, Answer::Error(503, _)), "{answer:?}");
    sim.finish().unwrap();
}

fn problems(sim: &mut Simulation) -> String {
    let Answer::Health(health) = sim.ask(NodeId(1), Ask::Status) else { panic!("there is no status") };
    health.problems.concat()
}

/// A cluster whose first log node has been dead for 55 s, and the standby in its zone, which has its vote.
pub fn with_a_lent_vote(cluster: &Cluster) -> (Simulation, NodeId) {
    let mut sim = Simulation::start(cluster, 1);
    publish(&mut sim, 0);
    sim.await_health();
    sim.machines.world.cut_power(DEAD);
    sim.run_for(55 * SECOND);
    let zone = |node| &cluster.node(node).unwrap().zone;
    let standby = *sim.machines.plan.log_standbys().iter().find(|&&node| zone(node) == zone(DEAD)).unwrap();
    let problems = problems(&mut sim);
    assert!(problems.contains(&format!("node {standby} holds the log in place of")), "{problems}");
    (sim, standby)
}

#[test]
fn with_a_standby_the_log_survives_a_second_restart_and_a_whole_one_while_a_log_node_is_dead() {
    for cluster in [Cluster::of_size(4), Cluster::of_size(9).in_zones(3), Cluster::of_size(16)] {
        let (mut sim, _) = with_a_lent_vote(&cluster);
        sim.machines.world.kill(NodeId(1));
        sim.machines.start(NodeId(1));
        publish(&mut sim, 1);
        stop_all(&mut sim);
        start_all_but(&mut sim, DEAD);
        publish(&mut sim, 2);
        sim.finish().unwrap();
    }
}

#[test]
fn a_log_node_that_returns_with_an_old_or_empty_disk_has_its_vote_back_once_the_cluster_is_healthy() {
    for is_emptied in [false, true] {
        let (mut sim, standby) = with_a_lent_vote(&Cluster::of_size(5));
        publish(&mut sim, 1);
        is_emptied.then(|| sim.machines.world.disk(DEAD).wipe());
        sim.machines.start(DEAD);
        sim.await_health();
        stop_all(&mut sim);
        start_all_but(&mut sim, standby);
        publish(&mut sim, 2);
        sim.finish().unwrap();
    }
}

#[test]
fn no_standby_of_another_zone_takes_the_vote_of_a_zone_that_is_down() {
    let mut sim = Simulation::start(&Cluster::of_size(9).in_zones(3), 1);
    sim.await_health();
    sim.machines.zone_of(DEAD).into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.run_for(60 * SECOND);
    let problems = problems(&mut sim);
    assert!(problems.contains("log node 0 is silent") && !problems.contains("in place of"), "{problems}");
}

#[test]
fn an_operator_can_replace_a_log_node_whose_vote_a_standby_has() {
    let (mut sim, _) = with_a_lent_vote(&Cluster::of_size(5));
    sim.make(Change::ReplaceLogNode(DEAD));
    sim.await_health();
    publish(&mut sim, 1);
    sim.finish().unwrap();
}

#[test]
fn a_forced_recovery_waits_for_a_standby_that_may_have_the_only_long_log() {
    let (mut sim, standby) = with_a_lent_vote(&Cluster::of_size(5));
    publish(&mut sim, 1);
    sim.run_for(SECOND);
    sim.machines.force_recovery(&[1, 2].map(NodeId));
    sim.machines.world.kill(standby);
    start_all_but(&mut sim, standby);
    sim.run_for(30 * SECOND);
    sim.machines.start(standby);
    sim.change_producer();
    let batch = publish(&mut sim, 2);
    assert_eq!(sim.summary_through(batch).edges, 3);
    sim.await_health();
}

#[test]
fn a_replacement_can_be_repeated_while_a_standby_has_the_vote_of_the_new_node() {
    let mut sim = Simulation::start(&Cluster::of_size(5), 1);
    sim.await_health();
    sim.begin(Change::ReplaceLogNode(DEAD));
    let call = sim.interrupt();
    sim.resume(call.clone());
    sim.run_for(20 * SECOND);
    sim.machines.world.cut_power(NodeId(5));
    sim.run_for(55 * SECOND);
    assert!(problems(&mut sim).contains("holds the log in place of"));
    // The operator panics at a refusal.
    sim.resume(call);
    sim.run_for(5 * SECOND);
    sim.finish().unwrap();
}

#[test]
fn no_vote_is_lent_if_standbys_are_turned_off() {
    let mut sim = Simulation::start(&Cluster { log_standbys: Some(false), ..Cluster::of_size(5) }, 1);
    sim.await_health();
    sim.machines.world.cut_power(DEAD);
    sim.run_for(60 * SECOND);
    let problems = problems(&mut sim);
    assert!(problems.contains("log node 0 is silent") && !problems.contains("in place of"), "{problems}");
}

#[test]
fn the_vote_goes_back_although_the_standby_has_died_with_it() {
    let (mut sim, standby) = with_a_lent_vote(&Cluster::of_size(6));
    sim.machines.destroy(standby);
    publish(&mut sim, 1);
    sim.machines.start(DEAD);
    sim.run_for(20 * SECOND);
    stop_all(&mut sim);
    start_all_but(&mut sim, standby);
    let batch = publish(&mut sim, 2);
    assert_eq!(sim.summary_through(batch).edges, 3);
}

#[test]
fn stale_reads_go_on_when_two_nodes_crash_and_one_returns() {
    for (size, returning) in [(3, 1), (3, 2), (5, 2)] {
        let mut sim = Simulation::start(&Cluster { log_standbys: Some(false), ..Cluster::of_size(size) }, 1);
        let batch = (0..30).map(|id| publish(&mut sim, id)).max().unwrap();
        sim.run_for(2 * SECOND);
        [DEAD, NodeId(returning)].into_iter().for_each(|node| sim.machines.world.cut_power(node));
        sim.machines.start(NodeId(returning));
        sim.run_for(30 * SECOND);
        for gateway in [1, 2].map(NodeId) {
            let pairs = sim.ask(gateway, Ask::Read(What::Pairs, When::AtLeast(batch)));
            assert!(matches!(&pairs, Answer::Result(_, Content::Pairs(it)) if it.len() == 30), "{size}: {pairs:?}");
        }
        sim.finish().unwrap();
    }
}
