//! Ordinary faults must not stop results for long: a second fault during a recovery, a planned stop, a slow disk or node.
//!
//! Each story keeps writing, and limits how long any update waits for its result.

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{NodeId, Update, mix};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_sim::{Answer, Ask, Health, Simulation};
use roundhouse_sim_machine::Trouble;

use crate::cases::side_by_side;

const SECOND: Duration = Duration::from_secs(1);

/// A healthy cluster whose cells would have twenty jobs to replay, with more messages than one request fetches.
fn start(node_count: u32, twins: bool) -> Simulation {
    let mut sim = Simulation::start(&Cluster { twins: Some(twins), ..Cluster::of_size(node_count) }, 1);
    sim.await_health();
    let stable = |sim: &Simulation| sim.machines.layouts.placement().unwrap().measures[&MATCHING].stable;
    let first = stable(&sim);
    while stable(&sim) == first {
        publish(&mut sim);
    }
    let second = stable(&sim);
    let edges = |job: u64| (job * 8000..(job + 1) * 8000).map(|id| (mix(id), mix(!id)));
    for job in 1..=20 {
        let deletes = edges(job - 1).map(|(left, right)| Update::delete(left, right));
        let receipt = sim.save(deletes.chain(edges(job).map(|(left, right)| Update::insert(left, right))).collect());
        sim.summary_through(receipt.batch);
    }
    assert_eq!(stable(&sim), second);
    sim
}

/// Saves a few updates, and says how long it took until they were in a result.
fn publish(sim: &mut Simulation) -> Duration {
    let began = sim.machines.world.now();
    let load = began.as_millis() as u64 % 500;
    let receipt = sim.save((0..5).map(|step| Update::insert(load + step, load * step % 500)).collect());
    sim.summary_through(receipt.batch);
    sim.machines.world.now() - began
}

/// Keeps publishing for `duration`, and returns the longest that an update waited.
pub fn work(sim: &mut Simulation, duration: Duration) -> Duration {
    let end = sim.machines.world.now() + duration;
    std::iter::from_fn(|| (sim.machines.world.now() < end).then(|| publish(sim))).max().unwrap()
}

pub fn status(sim: &mut Simulation) -> Health {
    let Answer::Health(health) = sim.ask(NodeId(0), Ask::Status) else { panic!("there is no status") };
    health
}

fn is_ok(sim: &mut Simulation, node: NodeId, path: &str) -> bool {
    let mut call = sim.machines.send_plain(node, Method::GET, path, String::new()).unwrap();
    sim.step();
    call.poll().unwrap().flatten().unwrap().0 == 200
}

/// The nodes that run each cell of the matching now.
fn replica_nodes(sim: &Simulation) -> Vec<Vec<NodeId>> {
    sim.machines.layouts.placement().unwrap().measures[&MATCHING].replica_nodes.clone()
}

fn restart(sim: &mut Simulation, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.machines.world.kill(node));
    nodes.iter().for_each(|&node| sim.machines.start(node));
}

#[test]
fn a_cell_that_restarts_while_another_replays_delays_results_by_under_two_seconds() {
    side_by_side([(5, false, 100), (9, true, 300)], |(node_count, twins, apart_ms)| {
        let mut sim = start(node_count, twins);
        let [.., first, second] = &replica_nodes(&sim)[..] else { panic!("there is one cell") };
        restart(&mut sim, first);
        sim.run_for(Duration::from_millis(apart_ms));
        restart(&mut sim, second);
        let waited = publish(&mut sim);
        assert!(waited < 2 * SECOND, "an update waited for {waited:?}");
        sim.finish().unwrap();
    });
}

/// Expected to fail: see journal/increments.md.
#[test]
#[should_panic = "for the replay"]
fn results_go_on_within_two_seconds_when_both_replicas_of_a_busy_cell_are_lost() {
    let mut sim = Simulation::start(&Cluster { memory_bytes: 1 << 30, ..Cluster::of_size(7) }, 1);
    sim.await_health();
    // Each step of a cell then takes some time, as a large one's does.
    sim.run_for(5 * SECOND);
    sim.machines
        .nodes()
        .into_iter()
        .skip(3)
        .chain(replica_nodes(&sim).concat())
        .for_each(|node| sim.machines.world.set_slowness(node, 100));
    let stable = |sim: &Simulation| sim.machines.layouts.placement().unwrap().measures[&MATCHING].stable;
    // The worst moment is just before a checkpoint.
    let periods = [(); 3].map(|()| {
        let (began, last) = (sim.machines.world.now(), stable(&sim));
        while stable(&sim) == last {
            publish(&mut sim);
        }
        sim.machines.world.now() - began
    });
    assert!(work(&mut sim, periods[2] * 9 / 10) < 2 * SECOND, "the cell is too slow without a fault");
    let replicas = replica_nodes(&sim).remove(0);
    assert_eq!(replicas.len(), 2);
    restart(&mut sim, &replicas);
    replicas.into_iter().for_each(|node| sim.machines.world.set_slowness(node, 100));
    let waited = work(&mut sim, 10 * SECOND);
    assert!(waited < 2 * SECOND, "an update waits {waited:?} for the replay, with checkpoints after {periods:?}");
}

#[test]
fn a_replay_serves_another_although_it_has_heard_its_dead_peer_replica_far_ahead() {
    let mut sim = start(16, true);
    let [.., first, second] = &replica_nodes(&sim)[..] else { panic!("there is one cell") };
    restart(&mut sim, &first[..1]);
    (0..2).for_each(|_| _ = publish(&mut sim));
    sim.machines.world.kill(first[1]);
    restart(&mut sim, second);
    let waited = publish(&mut sim);
    assert!(waited < SECOND, "an update waited for {waited:?}");
    sim.finish().unwrap();
}

#[test]
fn a_leader_with_slow_syncs_hands_over_within_three_seconds() {
    side_by_side([3, 9], |node_count| {
        let mut sim = Simulation::start(&Cluster::of_size(node_count), 1);
        let slow = sim.await_health().leader.unwrap();
        sim.machines.world.disk(slow).set_trouble(Some(Trouble::SyncsTake(5 * SECOND)));
        let longest = work(&mut sim, 5 * SECOND / 2);
        let successor = status(&mut sim).leader.unwrap();
        assert_ne!(successor, slow);
        let longest = longest.max(work(&mut sim, 30 * SECOND));
        assert!(longest < SECOND, "an update waited for {longest:?}");
        assert_eq!(status(&mut sim).leader, Some(successor));
        sim.finish().unwrap();
    });
}

#[test]
fn a_leader_with_slow_syncs_hands_over_although_a_follower_had_them_a_few_seconds_ago() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    let leader = sim.await_health().leader.unwrap();
    sim.machines.world.disk(NodeId((leader.0 + 1) % 3)).set_trouble(Some(Trouble::SyncsTake(5 * SECOND)));
    work(&mut sim, 12 * SECOND);
    sim.machines.mend();
    work(&mut sim, 8 * SECOND);
    sim.machines.world.disk(leader).set_trouble(Some(Trouble::SyncsTake(5 * SECOND)));
    work(&mut sim, 5 * SECOND / 2);
    assert_ne!(status(&mut sim).leader, Some(leader));
    sim.finish().unwrap();
}

#[test]
fn the_lead_stays_where_it_is_if_most_disks_are_slow() {
    side_by_side([2, 3], |slow_count| {
        let mut sim = Simulation::start(&Cluster::of_size(3), 1);
        let leader = sim.await_health().leader.unwrap();
        for node in (0..slow_count).map(|step| NodeId((leader.0 + step) % 3)) {
            sim.machines.world.disk(node).set_trouble(Some(Trouble::SyncsTake(2 * SECOND)));
        }
        for _ in 0..10 {
            publish(&mut sim);
            assert!(status(&mut sim).leader.is_none_or(|now| now == leader));
        }
        sim.machines.mend();
        assert_eq!(sim.await_health().leader, Some(leader));
        sim.finish().unwrap();
    });
}

#[test]
fn a_node_is_not_ready_while_its_cells_replay() {
    let mut sim = start(3, false);
    let node = NodeId((status(&mut sim).leader.unwrap().0 + 1) % 3);
    restart(&mut sim, &[node]);
    // Twenty jobs of several steps each then take over two seconds.
    sim.machines.world.set_slowness(node, 100);
    while !is_ok(&mut sim, node, "/readyz") {
        assert!(sim.machines.world.now() < 120 * SECOND, "it is never ready");
    }
    let waited = publish(&mut sim);
    assert!(waited < 2 * SECOND, "an update waited for {waited:?}");
}

#[test]
fn a_node_stays_ready_for_stale_reads_without_a_quorum() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    work(&mut sim, 2 * SECOND);
    assert!(is_ok(&mut sim, NodeId(0), "/readyz"));
    [1, 2].into_iter().for_each(|node| sim.machines.world.kill(NodeId(node)));
    sim.run_for(5 * SECOND);
    let paths = ["/healthz", "/readyz", "/v1/graphs/compat/matching?min_batch=1"];
    assert_eq!(paths.map(|path| is_ok(&mut sim, NodeId(0), path)), [false, true, true]);
}

#[test]
fn a_rolling_restart_delays_no_result_by_half_a_second() {
    side_by_side([(3, false), (5, false), (9, true)], |(node_count, twins)| {
        let mut sim = Simulation::start(&Cluster { twins: Some(twins), ..Cluster::of_size(node_count) }, 1);
        work(&mut sim, 3 * SECOND);
        for node in sim.machines.nodes() {
            let (began, mut longest) = (sim.machines.world.now(), Duration::ZERO);
            sim.machines.terminate(node);
            while sim.machines.world.is_up(node) {
                longest = longest.max(publish(&mut sim));
            }
            assert!(sim.machines.world.now() < began + 3 * SECOND, "node {node} is slow to stop");
            longest = longest.max(work(&mut sim, 2 * SECOND));
            sim.machines.start(node);
            longest = longest.max(work(&mut sim, 2 * SECOND));
            assert!(longest < SECOND / 2, "an update waited for {longest:?} while node {node} restarted");
        }
        sim.finish().unwrap();
    });
}

#[test]
fn a_rolling_restart_delays_no_read_of_a_small_graphs_ranking_by_half_a_second() {
    side_by_side([(3, 64), (5, 1024)], |(node_count, memory_mib)| {
        let mut sim = Simulation::start(&Cluster { memory_bytes: memory_mib << 20, ..Cluster::of_size(node_count) }, 1);
        let routes = sim.draft_routes((0..50).map(|depot| Update::insert(depot, depot + 1)).collect());
        sim.resend(routes);
        work(&mut sim, 3 * SECOND);
        for node in sim.machines.nodes() {
            let (gateway, end) = (NodeId(u32::from(node.0 == 0)), sim.machines.world.now() + 4 * SECOND);
            sim.machines.terminate(node);
            while sim.machines.world.now() < end {
                let path = "/v1/graphs/routes/betweenness?k=3";
                let mut read = sim.machines.send_plain(gateway, Method::GET, path, String::new()).unwrap();
                let answer = sim.machines.world.run_until(SECOND / 2, |_| read.poll()).flatten().flatten();
                assert_eq!(answer.map(|it| it.0), Some(200), "while node {node} of {node_count} stops");
                sim.run_for(SECOND / 20);
            }
            assert!(!sim.machines.world.is_up(node), "node {node} is slow to stop");
            sim.machines.start(node);
            work(&mut sim, 4 * SECOND);
        }
        sim.finish().unwrap();
    });
}

/// Each checkpoint brings its copy near the other, although it cannot keep up.
#[test]
fn a_node_that_comes_back_slow_gets_its_cell_only_once_results_need_not_wait_for_it() {
    side_by_side([0, 1, 2].map(NodeId), |node| {
        let mut sim = Simulation::start(&Cluster::of_size(3), 1);
        work(&mut sim, 6 * SECOND);
        let homes = replica_nodes(&sim);
        sim.machines.terminate(node);
        while sim.machines.world.is_up(node) {
            publish(&mut sim);
        }
        sim.machines.start(node);
        sim.machines.world.set_slowness(node, 40);
        let longest = work(&mut sim, 15 * SECOND);
        assert!(longest < SECOND, "an update waited for {longest:?} after node {node} came back");
        sim.machines.mend();
        work(&mut sim, 5 * SECOND);
        assert_eq!(replica_nodes(&sim), homes);
        sim.finish().unwrap();
    });
}

#[test]
fn a_node_that_is_stopping_keeps_its_relays_while_its_cell_is_replayed() {
    let mut sim = start(3, false);
    let relays = |sim: &Simulation| sim.machines.layouts.placement().unwrap().measures[&MATCHING].relays[0].clone();
    let node = relays(&sim)[0];
    let others = sim.machines.nodes().into_iter().filter(|&other| other != node);
    others.for_each(|other| sim.machines.world.set_slowness(other, 100));
    sim.machines.terminate(node);
    sim.run_for(4 * SECOND);
    assert!(sim.machines.world.is_up(node), "the replay is over");
    assert!(relays(&sim).len() == 2 && relays(&sim).contains(&node), "{:?}", relays(&sim));
    sim.machines.mend();
    sim.run_for(3 * SECOND);
    assert!(!relays(&sim).contains(&node));
    sim.finish().unwrap();
}

#[test]
fn nodes_that_are_all_told_to_stop_do_not_wait_for_each_other() {
    side_by_side([1, 3, 9], |node_count| {
        let mut sim = Simulation::start(&Cluster::of_size(node_count), 1);
        work(&mut sim, 3 * SECOND);
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.terminate(node));
        sim.run_for(2 * SECOND);
        assert!(!sim.machines.nodes().into_iter().any(|node| sim.machines.world.is_up(node)));
        sim.finish().unwrap();
    });
}

#[test]
fn a_slow_worker_without_a_peer_replica_loses_its_cell_within_fifteen_seconds_and_is_named() {
    side_by_side([false, true], |is_throttled| {
        let mut sim = Simulation::start(&Cluster::of_size(5), 1);
        work(&mut sim, 3 * SECOND);
        let slow = replica_nodes(&sim).concat().into_iter().max().unwrap();
        match is_throttled {
            true => sim.machines.world.set_throttle(slow, 20),
            false => sim.machines.world.set_slowness(slow, 300),
        }
        let deadline = sim.machines.world.now() + 15 * SECOND;
        while replica_nodes(&sim).concat().contains(&slow) {
            publish(&mut sim);
            assert!(sim.machines.world.now() < deadline, "it keeps its cell");
        }
        let warnings = status(&mut sim).warnings;
        assert!(warnings.iter().any(|it| it.contains(&format!("nodes [{slow}] are too slow"))), "{warnings:?}");
        assert!(work(&mut sim, 5 * SECOND) < SECOND / 2);
        sim.finish().unwrap();
    });
}

#[test]
fn no_worker_loses_its_cell_if_all_are_slow() {
    let mut sim = Simulation::start(&Cluster::of_size(5), 1);
    work(&mut sim, 3 * SECOND);
    let before = replica_nodes(&sim);
    sim.machines
        .nodes()
        .into_iter()
        .for_each(|node| sim.machines.world.set_slowness(node, 150 + 50 * u64::from(node.0)));
    work(&mut sim, 40 * SECOND);
    assert_eq!((replica_nodes(&sim), status(&mut sim).warnings), (before, Vec::new()));
}

/// In these, the leader has one replica of a cell, and fails together with the other.
#[test]
fn an_election_and_the_replay_of_a_small_cell_together_take_under_two_seconds() {
    for seed in [116, 335] {
        roundhouse_sim::run_with_gap_limit_and(seed, false).unwrap();
    }
}

/// In these, placements travel by way of aggregators, and cells have one replica. The first is a planned stop.
#[test]
fn the_peers_of_a_cell_that_has_moved_wait_for_no_heartbeat_to_learn_where() {
    for seed in [742, 955] {
        roundhouse_sim::run_with_gap_limit_and(seed, false).unwrap();
    }
}
