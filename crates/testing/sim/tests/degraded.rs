//! Nodes that are alive and yet cannot do their work: they reach only some of their peers, or are very slow.
//!
//! The fault lasts to the end of each story, and the cluster must publish and be healthy in spite of it.

use std::time::Duration;

use crate::cases::side_by_side;
use axum::http::Method;
use roundhouse_model::{Grid, NodeId, Update};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_sim::{Answer, Ask, Simulation};
use roundhouse_sim_machine::Trouble;

const SECOND: Duration = Duration::from_secs(1);
const LOG_BYTES_PER_CHECKPOINT: u64 = 4_000;

/// A healthy cluster with a stable checkpoint.
fn start(node_count: u32, twins: bool) -> Simulation {
    let cluster = Cluster { checkpoint_every_bytes: Some(LOG_BYTES_PER_CHECKPOINT), ..Cluster::of_size(node_count) };
    let mut sim = Simulation::start(&Cluster { twins: Some(twins), ..cluster }, 1);
    sim.await_health();
    work(&mut sim, 5 * SECOND);
    sim
}

/// Has some updates published four times a second. Returns the longest that any waited.
fn work(sim: &mut Simulation, duration: Duration) -> Duration {
    let (end, mut longest) = (sim.machines.world.now() + duration, Duration::ZERO);
    while sim.machines.world.now() < end {
        let began = sim.machines.world.now();
        let load = began.as_millis() as u64 % 500;
        let receipt = sim.save((0..10).map(|step| Update::insert(load + step, load * step % 500)).collect());
        sim.summary_through(receipt.batch);
        longest = longest.max(sim.machines.world.now() - began);
        sim.run_for(SECOND / 4);
    }
    longest
}

/// For a while the cluster is healthy, keeps its deadline and cuts its log. Then every promise is checked.
fn assert_is_well(mut sim: Simulation) {
    for _ in 0..10 {
        let longest = work(&mut sim, SECOND);
        assert!(longest < 2 * SECOND, "an update waited for {longest:?}");
        let Answer::Health(health) = sim.ask(NodeId(0), Ask::Status) else { panic!("there is no status") };
        assert!(health.healthy && health.log_bytes < Some(10 * LOG_BYTES_PER_CHECKPOINT), "{health:?}");
    }
    sim.finish().unwrap();
}

/// The nodes that first run each cell of the matching.
fn replica_nodes(sim: &Simulation) -> Vec<Vec<NodeId>> {
    sim.machines.plan.first_placement(1).measures[&MATCHING].clone().replica_nodes
}

fn workers(sim: &Simulation) -> Vec<NodeId> {
    sim.machines.nodes().into_iter().filter(|&node| sim.machines.plan.roles(node).is_only_worker()).collect()
}

#[test]
fn a_copy_that_reaches_neither_replica_of_a_peer_keeps_up() {
    side_by_side([false, true], |is_one_way| {
        let mut sim = start(9, true);
        let cells = replica_nodes(&sim);
        sim.machines.world.cut(&cells[0], &cells[1][..1]);
        if !is_one_way {
            sim.machines.world.cut(&cells[1][..1], &cells[0]);
        }
        work(&mut sim, 10 * SECOND);
        assert_is_well(sim);
    });
}

#[test]
fn without_replicas_one_cut_link_does_not_stop_the_results() {
    side_by_side([3, 5], |node_count| {
        let mut sim = start(node_count, false);
        let leader = sim.await_health().leader.unwrap();
        let others: Vec<_> = replica_nodes(&sim).concat().into_iter().filter(|&node| node != leader).collect();
        sim.machines.world.partition(&others[..1], &others[1..2]);
        assert!(work(&mut sim, 10 * SECOND) < 10 * SECOND);
        assert_is_well(sim);
    });
}

#[test]
fn a_worker_that_reaches_only_the_log_does_not_stop_the_results() {
    side_by_side([false, true], |twins| {
        let mut sim = start(16, twins);
        let (victim, workers) = (replica_nodes(&sim)[1][0], workers(&sim));
        sim.machines.world.partition(&[victim], &workers);
        work(&mut sim, 60 * SECOND);
        assert_is_well(sim);
    });
}

#[test]
fn a_worker_that_is_heard_and_hears_nothing_is_replaced() {
    side_by_side([false, true], |twins| {
        let mut sim = start(36, twins);
        let (victim, all) = (replica_nodes(&sim)[1][0], sim.machines.nodes());
        sim.machines.world.cut(&all, &[victim]);
        work(&mut sim, 30 * SECOND);
        assert_is_well(sim);
    });
}

#[test]
fn a_worker_that_reaches_all_but_the_log_does_not_stop_the_results() {
    side_by_side([false, true], |twins| {
        let mut sim = start(16, twins);
        let (victim, log_nodes) = (replica_nodes(&sim)[0][0], sim.machines.log_nodes());
        sim.machines.world.partition(&[victim], &log_nodes);
        work(&mut sim, 60 * SECOND);
        assert_is_well(sim);
    });
}

/// With two of the log's nodes cut off, the lead may have to change twice.
#[test]
fn a_leader_that_reaches_its_followers_and_no_worker_or_no_gateway_gives_way() {
    side_by_side([(16, false, 1), (16, false, 2), (48, true, 1)], |(node_count, is_from_gateways, cut_count)| {
        let mut sim = start(node_count, true);
        let leader = sim.await_health().leader.unwrap();
        let cut_off: Vec<_> = (0..cut_count).map(|step| NodeId((leader.0 + step) % 3)).collect();
        let others = if is_from_gateways { sim.machines.gateways() } else { workers(&sim) };
        sim.machines.world.partition(&cut_off, &others);
        assert!(work(&mut sim, 30 * SECOND) < 20 * SECOND);
        assert!(!cut_off.contains(&sim.await_health().leader.unwrap()));
        sim.finish().unwrap();
    });
}

#[test]
fn a_leader_stays_if_the_workers_are_lost_to_all() {
    let mut sim = start(16, true);
    let leader = sim.await_health().leader;
    workers(&sim).into_iter().for_each(|node| sim.machines.world.cut_power(node));
    for _ in 0..300 {
        sim.run_for(SECOND / 10);
        assert!(matches!(sim.ask(NodeId(0), Ask::Status), Answer::Health(health) if health.leader == leader));
    }
    sim.finish().unwrap();
}

#[test]
fn the_cell_of_a_very_slow_node_is_moved() {
    side_by_side([300, 5_000], |slowness_ms| {
        let mut sim = start(9, true);
        let victim = replica_nodes(&sim)[1][0];
        sim.machines.world.set_slowness(victim, slowness_ms);
        work(&mut sim, 70 * SECOND);
        assert_is_well(sim);
    });
}

#[test]
fn results_wait_under_two_seconds_for_a_worker_whose_writes_all_hang() {
    let mut sim = start(9, false);
    let victim = replica_nodes(&sim).concat().into_iter().rfind(|node| workers(&sim).contains(node)).unwrap();
    sim.machines.world.disk(victim).set_trouble(Some(Trouble::WritesHang));
    let longest = work(&mut sim, 20 * SECOND);
    assert!(longest < 2 * SECOND, "{longest:?}");
    let warnings = crate::stalls::status(&mut sim).warnings.concat();
    assert!(warnings.contains(&format!("nodes [{victim}] are too slow")), "{warnings}");
    sim.machines.world.disk(victim).set_trouble(None);
    sim.finish().unwrap();
}

#[test]
fn results_wait_under_four_seconds_for_a_leader_whose_disk_hangs_at_any_point_between_two_checkpoints() {
    side_by_side(0..12, |case| {
        let (node_count, twins) = [(3, false), (5, false), (9, true)][case % 3];
        let mut sim = start(node_count, twins);
        work(&mut sim, SECOND / 2 * (case as u32 / 3));
        let victim = crate::stalls::status(&mut sim).leader.unwrap();
        sim.machines.world.disk(victim).set_trouble(Some([Trouble::WritesHang, Trouble::SyncsHang][case % 2]));
        let longest = work(&mut sim, 20 * SECOND);
        assert!(longest < 4 * SECOND, "case {case}: {longest:?}");
        sim.machines.world.disk(victim).set_trouble(None);
        sim.finish().unwrap();
    });
}

#[test]
fn a_worker_whose_writes_all_hang_does_not_keep_the_log_from_being_cut() {
    side_by_side([false, true], |twins| {
        let mut sim = start(9, twins);
        let victim = replica_nodes(&sim).concat().into_iter().rfind(|node| workers(&sim).contains(node)).unwrap();
        sim.machines.world.disk(victim).set_trouble(Some(Trouble::WritesHang));
        work(&mut sim, 90 * SECOND);
        let log_bytes = crate::stalls::status(&mut sim).log_bytes;
        assert!(log_bytes < Some(10 * LOG_BYTES_PER_CHECKPOINT), "{twins}: {log_bytes:?}");
    });
}

#[test]
fn a_worker_that_loses_packets_loses_its_cell() {
    let mut sim = start(9, false);
    let victim = replica_nodes(&sim).concat().into_iter().rfind(|node| workers(&sim).contains(node)).unwrap();
    sim.machines.world.set_loss(victim, 0.15);
    work(&mut sim, 10 * SECOND);
    let longest = work(&mut sim, 20 * SECOND);
    assert!(longest < SECOND / 8, "{longest:?}");
    sim.machines.world.set_loss(victim, 0.0);
    sim.finish().unwrap();
}

/// See journal/bugs/one-lossy-link-is-not-found.md.
#[test]
#[should_panic = "the link still holds results up"]
fn results_go_round_one_link_that_loses_packets() {
    let mut sim = start(9, false);
    let runners = Vec::from_iter(replica_nodes(&sim).concat().into_iter().filter(|it| workers(&sim).contains(it)));
    let sound = work(&mut sim, 10 * SECOND);
    assert!(sound < SECOND / 8, "{sound:?}");
    let longest = runners[1..].iter().map(|&other| {
        sim.machines.world.set_link_loss(runners[0], other, 0.15);
        work(&mut sim, 10 * SECOND);
        let longest = work(&mut sim, 20 * SECOND);
        sim.machines.world.set_link_loss(runners[0], other, 0.0);
        longest
    });
    let longest = Vec::from_iter(longest);
    sim.finish().unwrap();
    assert!(longest.iter().all(|&it| it < SECOND / 8), "the link still holds results up: {longest:?}");
}

/// See journal/bugs/one-lossy-link-is-not-found.md.
#[test]
#[should_panic = "it keeps its clients"]
fn a_gateway_that_loses_packets_answers_at_once_or_sends_its_clients_away() {
    let mut sim = start(9, false);
    let leader = crate::stalls::status(&mut sim).leader;
    let victim = sim.machines.gateways().into_iter().rfind(|&it| Some(it) != leader).unwrap();
    let status_within = |sim: &mut Simulation, path: &str| {
        let mut task = sim.machines.send_plain(victim, Method::GET, path, String::new()).unwrap();
        sim.run_for(SECOND / 8);
        task.poll().flatten().flatten().map(|reply| reply.0)
    };
    let slow_count =
        |sim: &mut Simulation| (0..40).filter(|_| status_within(sim, "/v1/graphs/compat/matching").is_none()).count();
    assert_eq!(slow_count(&mut sim), 0);
    sim.machines.world.set_loss(victim, 0.15);
    sim.run_for(20 * SECOND);
    let slow_count = slow_count(&mut sim);
    let is_shunned = (0..10).all(|_| status_within(&mut sim, "/healthz") == Some(503));
    assert!(slow_count == 0 || is_shunned, "it keeps its clients, and {slow_count} of 40 reads are slow");
}

#[test]
fn a_matching_goes_on_without_a_worker_whose_computing_hangs() {
    let mut sim = start(9, false);
    let victim = replica_nodes(&sim).concat().into_iter().rfind(|node| workers(&sim).contains(node)).unwrap();
    sim.machines.world.set_slowness(victim, 10_000_000);
    let longest = work(&mut sim, 20 * SECOND);
    assert!(longest < 10 * SECOND, "{longest:?}");
}

/// See journal/bugs/hung-computing-keeps-betweenness.md.
#[test]
#[should_panic = "its cell stays where it hangs"]
fn betweenness_goes_on_without_a_worker_whose_computing_hangs() {
    let mut sim = Simulation::start(&Cluster { betweenness_grid: Some(Grid::new(1, 1)), ..Cluster::of_size(16) }, 1);
    sim.await_health();
    let placement = sim.machines.layouts.placement().unwrap();
    let victim = placement.measures[&BETWEENNESS].replica_nodes[0][0];
    assert!(workers(&sim).contains(&victim));
    sim.machines.world.set_slowness(victim, 10_000_000);
    let (status, receipt) = crate::graphs::ask(&mut sim, 0, Method::POST, "graphs/routes/updates", "insert,1,2,3");
    assert_eq!(status, 200);
    sim.run_for(90 * SECOND);
    let path = format!("graphs/routes/betweenness?min_batch={}", receipt["batch"]);
    assert_eq!(crate::graphs::ask(&mut sim, 0, Method::GET, &path, "").0, 200, "its cell stays where it hangs");
}

#[test]
fn a_checkpoint_replica_whose_disk_hangs_does_not_keep_the_log_from_being_cut() {
    let mut sim = start(16, true);
    let placement = sim.machines.plan.first_placement(1).measures[&MATCHING].clone();
    let victim = placement
        .checkpoint_replicas
        .concat()
        .into_iter()
        .find(|node| !placement.replica_nodes.concat().contains(node))
        .unwrap();
    sim.machines.world.set_slowness(victim, 100_000);
    work(&mut sim, 70 * SECOND);
    assert!(sim.await_health().log_bytes < Some(10 * LOG_BYTES_PER_CHECKPOINT));
}

#[test]
fn a_resting_cluster_whose_links_are_cut_publishes_a_lone_update_and_heals() {
    side_by_side([false, true], |twins| {
        let mut sim = start(36, twins);
        sim.run_for(15 * SECOND);
        let cells = replica_nodes(&sim);
        sim.machines.world.partition(&cells[0], &cells[1][..1]);
        sim.run_for(5 * SECOND);
        work(&mut sim, Duration::from_millis(1));
        sim.run_for(15 * SECOND);
        assert!(matches!(sim.ask(NodeId(0), Ask::Status), Answer::Health(health) if health.healthy));
        sim.finish().unwrap();
    });
}

#[test]
fn a_resting_cluster_that_loses_many_links_one_way_publishes_again() {
    side_by_side([false, true], |twins| {
        let mut sim = start(24, twins);
        sim.run_for(15 * SECOND);
        let (mut rng, nodes) = (fastrand::Rng::with_seed(14), sim.machines.nodes());
        for worker in workers(&sim) {
            let [unreached, unheard] =
                [(); 2].map(|()| nodes.iter().copied().filter(|_| rng.u8(..20) == 0).collect::<Vec<_>>());
            sim.machines.world.cut(&[worker], &unreached);
            sim.machines.world.cut(&unheard, &[worker]);
        }
        sim.run_for(5 * SECOND);
        work(&mut sim, 10 * SECOND);
        sim.await_health();
        sim.finish().unwrap();
    });
}

/// Some cells then have no checkpoint within reach, and their stand-ins must not keep the returning copies out.
#[test]
fn all_plain_workers_die_just_after_a_restart_and_return_with_their_disks() {
    side_by_side([(0, 5), (300, 20), (900, 40), (2_000, 40)], |(alive_ms, away_s)| {
        let mut sim = start(9, true);
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.kill(node));
        sim.machines.start_all();
        sim.run_for(Duration::from_millis(alive_ms));
        workers(&sim).into_iter().for_each(|node| sim.machines.world.kill(node));
        sim.save(vec![Update::insert(1_000, 1_000)]);
        sim.run_for(away_s * SECOND);
        sim.machines.start_all();
        assert!(work(&mut sim, 10 * SECOND) < 5 * SECOND);
        assert_is_well(sim);
    });
}

/// A full disk has space again once its node has lost its work.
#[test]
fn a_node_whose_disk_has_failed_is_not_soon_relied_on_again() {
    let mut sim = start(5, false);
    let disk = sim.machines.world.disk(NodeId(4));
    for spell in 0..3 {
        disk.set_trouble(Some(Trouble::Full));
        let longest = work(&mut sim, 8 * SECOND);
        assert_eq!(longest < SECOND, spell > 0, "an update waited for {longest:?} in spell {spell}");
        disk.set_trouble(None);
        work(&mut sim, 15 * SECOND);
    }
    sim.finish().unwrap();
}
