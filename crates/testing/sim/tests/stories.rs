//! The failures that a cluster must survive, one story each. Each ends with a check of every promise.

use std::time::Duration;

use roundhouse_model::{NodeId, Op, Update, mix};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_sim::{Answer, Ask, Change, Content, Simulation, What, When};
use roundhouse_sim_machine::Trouble;

const SECOND: Duration = Duration::from_secs(1);
const NEWEST: Ask = Ask::Read(What::Summary, When::Newest);

/// A healthy cluster.
fn start(cluster: Cluster) -> Simulation {
    let mut sim = Simulation::start(&cluster, 1);
    sim.await_health();
    sim
}

/// Each of `count` loads fits three of as many carriers.
fn exchange(count: u64) -> Vec<Update> {
    (0..count).flat_map(|load| [1, 7, 31].map(|stride| Update::insert(load, load * stride % count))).collect()
}

/// The node that first runs the matching's last cell.
fn some_worker(sim: &Simulation) -> NodeId {
    sim.machines.plan.first_placement(1).measures[&MATCHING].replica_nodes.last().unwrap()[0]
}

/// The log's leader, and its two followers.
fn log_nodes(sim: &mut Simulation) -> [NodeId; 3] {
    let leader = sim.await_health().leader.unwrap();
    [0, 1, 2].map(|step| NodeId((leader.0 + step) % 3))
}

fn status(answer: Answer) -> u16 {
    match answer {
        Answer::Error(status, _) => status,
        Answer::Silence => 0,
        _ => 200,
    }
}

#[test]
fn a_hub_carrier_arrives_and_leaves_while_one_of_its_workers_is_down() {
    const HUB: u64 = u64::MAX;
    let mut sim = start(Cluster::of_size(9));
    let loaded = sim.save(exchange(1000));
    let before = sim.summary_through(loaded.batch);
    for part in 0..5 {
        sim.save((0..20_000).map(|load| Update::insert(part * 20_000 + load, HUB)).collect());
    }
    let worker = some_worker(&sim);
    sim.machines.world.cut_power(worker);
    let left = sim.save(vec![Update::on_vertex(Op::DeleteRight, HUB)]);
    assert_eq!(sim.summary_through(left.batch).graph_digest, before.graph_digest);
    sim.finish().unwrap();
}

#[test]
fn deleting_thousands_of_matched_edges_costs_few_rounds() {
    let mut sim = start(Cluster { round_delay_ms: 150, ..Cluster::of_size(9) });
    let loaded = sim.save(exchange(6000));
    sim.summary_through(loaded.batch);
    let Answer::Result(_, Content::Pairs(pairs)) = sim.ask(NodeId(0), Ask::Read(What::Pairs, When::Newest)) else {
        panic!("the pairs cannot be read")
    };
    assert!(pairs.len() > 3000);
    let storm = sim.save(pairs.into_iter().map(|(left, right)| Update::delete(left, right)).collect());
    let repaired = sim.summary_through(storm.batch);
    assert!(repaired.rounds <= 10, "{} rounds of 150 ms risk the deadline of 2 s", repaired.rounds);
    sim.finish().unwrap();
}

#[test]
fn a_worker_that_crashes_mid_round_is_replayed_to_the_same_result() {
    let results = [false, true].map(|has_crash| {
        let mut sim = start(Cluster { round_delay_ms: 150, twins: Some(false), ..Cluster::of_size(9) });
        let receipt = sim.save(exchange(500));
        // The batch has reached the cells, and their first round is on its way.
        sim.run_for(Duration::from_millis(250));
        assert_eq!(status(sim.ask(NodeId(0), Ask::Read(What::Summary, When::Exactly(receipt.batch)))), 404);
        if has_crash {
            let worker = some_worker(&sim);
            sim.machines.world.cut_power(worker);
            sim.machines.start(worker);
        }
        let result = sim.summary_through(receipt.batch);
        sim.finish().unwrap();
        result
    });
    assert_eq!(results[0], results[1]);
}

#[test]
fn a_worker_is_killed_or_paused_in_every_batch() {
    for twins in [false, true] {
        let settings = Cluster { round_delay_ms: 20, twins: Some(twins), ..Cluster::of_size(9) };
        let mut sim = start(Cluster { checkpoint_every_bytes: Some(5000), ..settings });
        for (turn, updates) in (0..).zip(exchange(400).chunks(50)) {
            let (receipt, victim) = (sim.save(updates.to_vec()), NodeId(3 + turn % 6));
            sim.run_for(Duration::from_millis(30));
            if turn % 5 < 3 {
                sim.machines.world.kill(victim)
            } else {
                sim.machines.world.set_paused(victim, true)
            }
            sim.summary_through(receipt.batch);
            sim.machines.mend();
        }
        sim.finish().unwrap();
    }
}

/// With replicas, three nodes have one cell. It must fetch its pages faster than new ones are written.
#[test]
fn a_lone_cell_catches_up_under_a_steady_load_on_a_slow_network() {
    let mut sim = start(Cluster { round_delay_ms: 150, twins: Some(true), ..Cluster::of_size(3) });
    let edges = Vec::from_iter((0..4000).map(|id| Update::insert(mix(id % 500), mix(!(id % 500)))));
    let write_for = |sim: &mut Simulation, seconds| {
        let write = |_| {
            sim.run_for(SECOND / 10);
            sim.save(edges.clone()).batch
        };
        Vec::from_iter((0..10 * seconds).map(write))
    };
    write_for(&mut sim, 4);
    for node in sim.machines.nodes() {
        sim.machines.world.kill(node);
        sim.machines.start(node);
    }
    let last = write_for(&mut sim, 8).pop().unwrap();
    let saved_at = sim.machines.world.now();
    sim.summary_through(last);
    assert!(sim.machines.world.now() < saved_at + SECOND, "it waits for {:?}", sim.machines.world.now() - saved_at);
    sim.finish().unwrap();
}

/// Both replicas are then far behind a checkpoint that no one has. They once kept each other from ever making it.
#[test]
fn all_power_goes_just_before_a_checkpoint_is_written() {
    for slowness_ms in [3, 6, 12, 24] {
        let settings = Cluster { round_delay_ms: 150, twins: Some(true), ..Cluster::of_size(3) };
        let mut sim = start(Cluster { checkpoint_every_bytes: Some(20_000), ..settings });
        for load in 0..20 {
            let receipt = sim.save(vec![Update::insert(load, load)]);
            sim.summary_through(receipt.batch);
        }
        sim.save(exchange(1000));
        sim.run_for(Duration::from_millis(120));
        for node in sim.machines.nodes() {
            sim.machines.world.cut_power(node);
            sim.machines.start(node);
            sim.machines.world.set_slowness(node, slowness_ms);
        }
        sim.run_for(30 * SECOND);
        assert!(sim.await_health().log_bytes < Some(20_000), "the log is never cut");
        sim.finish().unwrap();
    }
}

#[test]
fn an_old_disk_beside_a_stale_one_waits_for_the_node_that_remembers() {
    let mut sim = start(Cluster::of_size(3));
    let [a, b, c] = log_nodes(&mut sim);
    let old_disk = sim.machines.world.disk(b).copy();
    sim.machines.world.partition(&[a, b], &[c]);
    let precious = sim.draft(vec![Update::insert(1, 1)]);
    assert_eq!(status(sim.ask(a, precious)), 200);

    // Both who acknowledged it die, and B returns without it. B and C are a majority, and must not act as one.
    sim.machines.world.cut_power(a);
    sim.machines.world.cut_power(b);
    sim.machines.world.disk(b).restore(&old_disk);
    sim.machines.world.heal();
    sim.machines.start(b);
    sim.run_for(30 * SECOND);
    let next = sim.draft(vec![Update::insert(2, 2)]);
    for gateway in [b, c] {
        assert_eq!([next, NEWEST].map(|ask| status(sim.ask(gateway, ask))), [503, 503]);
    }

    sim.machines.start(a);
    let receipt = sim.resend(next);
    assert_eq!(sim.summary_through(receipt.batch).edges, 2);
    sim.finish().unwrap();
}

#[test]
fn the_minority_refuses_writes_and_serves_stale_results_under_their_true_labels() {
    let mut sim = start(Cluster::of_size(3));
    let first = sim.save(exchange(10));
    let seen = sim.summary_through(first.batch).batch;
    sim.run_for(SECOND);
    let [deposed, b, c] = log_nodes(&mut sim);
    sim.machines.world.partition(&[deposed], &[b, c]);

    let write = sim.draft(vec![Update::insert(100, 100)]);
    assert_eq!([write, NEWEST].map(|ask| status(sim.ask(deposed, ask))), [503, 503]);
    let second = sim.resend(write);
    sim.summary_through(second.batch);
    let stale = sim.ask(deposed, Ask::Read(What::Summary, When::AtLeast(seen)));
    assert!(matches!(stale, Answer::Result(label, _) if label < second.batch), "{stale:?}");
    sim.finish().unwrap();
}

/// It has not seen the producer's last two requests, so by its own cluster state the repeat skips ahead.
#[test]
fn a_leader_that_was_deposed_in_its_sleep_does_not_refuse_a_repeat() {
    let mut sim = start(Cluster::of_size(3));
    let [deposed, b, c] = log_nodes(&mut sim);
    sim.machines.world.set_paused(deposed, true);
    sim.machines.world.partition(&[deposed], &[b, c]);
    sim.save(vec![Update::insert(1, 1)]);
    let latest = sim.draft(vec![Update::insert(2, 2)]);
    sim.resend(latest);
    sim.machines.world.set_paused(deposed, false);
    assert_eq!(status(sim.ask(deposed, latest)), 503);
    sim.finish().unwrap();
}

#[test]
fn the_work_of_a_machine_that_never_returns_is_rebuilt_and_the_next_may_go() {
    let mut sim = start(Cluster { twins: Some(false), checkpoint_every_bytes: Some(2000), ..Cluster::of_size(9) });
    for (node, updates) in (5..9).map(NodeId).zip(exchange(400).chunks(300)) {
        sim.save(updates.to_vec());
        sim.run_for(3 * SECOND);
        sim.machines.destroy(node);
        sim.run_for(2 * SECOND);
        sim.await_health();
    }
    sim.finish().unwrap();
}

#[test]
fn every_log_node_is_lost_and_replaced_in_turn() {
    let mut sim = start(Cluster { checkpoint_every_bytes: Some(2000), ..Cluster::of_size(3) });
    for (old, updates) in (0..3).map(NodeId).zip(exchange(300).chunks(300)) {
        sim.save(updates.to_vec());
        sim.machines.destroy(old);
        sim.begin(Change::ReplaceLogNode(old));
        sim.run_for(2 * SECOND);
        sim.await_health();
        sim.run_for(2 * SECOND);
    }
    // No founder is left for a node to ask the way, and one of the new disks is empty.
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.machines.world.disk(NodeId(4)).wipe();
    sim.finish().unwrap();
}

#[test]
fn a_worker_that_was_away_while_log_nodes_were_replaced_finds_the_new_ones() {
    let (mut sim, away) = (start(Cluster::of_size(4)), NodeId(3));
    sim.save(exchange(100));
    sim.machines.world.partition(&[away], &Vec::from_iter((0..7).map(NodeId).filter(|&node| node != away)));
    (0..3).for_each(|old| sim.make(Change::ReplaceLogNode(NodeId(old))));
    sim.machines.world.heal();
    sim.run_for(20 * SECOND);
    let placement = sim.machines.layouts.placement().unwrap();
    assert!(
        placement.measures.values().any(|part| part.replica_nodes.concat().contains(&away)),
        "it gets no work again"
    );
    sim.finish().unwrap();
}

#[test]
fn a_full_disk_or_a_failed_sync_gives_an_error_and_no_receipt() {
    for trouble in [Trouble::Full, Trouble::SyncsFail] {
        let mut sim = start(Cluster::of_size(1));
        sim.save(exchange(10));
        sim.machines.world.disk(NodeId(0)).set_trouble(Some(trouble));
        let write = sim.draft(vec![Update::insert(100, 100)]);
        assert_eq!(status(sim.ask(NodeId(0), write)), 503);
        sim.machines.mend();
        sim.resend(write);
        sim.machines.world.cut_power(NodeId(0));
        sim.finish().unwrap();
    }
}

#[test]
fn a_full_cluster_refuses_inserts_takes_deletes_and_then_has_room_again() {
    let mut sim = start(Cluster { quota_bytes_max: Some(3 << 20), ..Cluster::of_size(3) });
    let carrier = |id: u64| (0..2000).map(move |load| Update::insert(id * 2000 + load, id)).collect::<Vec<_>>();
    let is_refused = |&id: &u64| {
        let write = sim.draft(carrier(id));
        std::iter::repeat_with(|| status(sim.ask(NodeId(0), write))).find(|&status| status != 429) == Some(507)
    };
    let refused = (0..1000).find(is_refused).expect("the cluster never fills");
    assert!(refused > 0);
    let warns = |sim: &mut Simulation| sim.await_health().warnings.iter().any(|warning| warning.contains("% full"));
    assert!(warns(&mut sim));
    sim.save((0..refused).map(|id| Update::on_vertex(Op::DeleteRight, id)).collect());
    let receipt = sim.save(carrier(refused));
    assert_eq!(sim.summary_through(receipt.batch).edges, 2000);
    sim.run_for(5 * SECOND);
    assert!(!warns(&mut sim));
    sim.finish().unwrap();
}

/// That is beyond the promises, but the operator should not be left to guess why nothing is published.
#[test]
fn workers_that_outlive_every_disk_of_the_log_are_named() {
    let mut sim = start(Cluster { checkpoint_every_bytes: Some(2000), ..Cluster::of_size(9) });
    for updates in exchange(1000).chunks(300) {
        sim.save(updates.to_vec());
        sim.run_for(2 * SECOND);
    }
    for node in sim.machines.plan.voters() {
        sim.machines.world.cut_power(node);
        sim.machines.world.disk(node).wipe();
    }
    sim.machines.start_all();
    sim.run_for(30 * SECOND);
    let Answer::Health(health) = sim.ask(NodeId(0), Ask::Status) else { panic!("there is no status") };
    assert!(health.problems.iter().any(|problem| problem.contains("follow an earlier log")), "{health:?}");
}

/// The simulated cells compute in next to no time, so this is the part of the 2 s that is not left for their replay.
#[test]
fn three_nodes_publish_again_within_a_second_of_their_leaders_failure() {
    let mut gaps_ms = Vec::new();
    for seed in 0..60 {
        let mut sim = Simulation::start(&Cluster::of_size(3), seed);
        let [leader, survivor, _] = log_nodes(&mut sim);
        sim.run_for(Duration::from_millis(17 * seed));
        let receipt = sim.save(exchange(10));
        let failed_at = sim.machines.world.now();
        if seed % 2 == 0 {
            sim.machines.world.kill(leader)
        } else {
            sim.machines.world.set_paused(leader, true)
        }
        let shown = Ask::Read(What::Summary, When::AtLeast(receipt.batch));
        while status(sim.ask(survivor, shown)) != 200 {}
        gaps_ms.push((sim.machines.world.now() - failed_at).as_millis());
    }
    gaps_ms.sort();
    assert!(gaps_ms.iter().all(|&gap_ms| gap_ms < 1_000), "{gaps_ms:?}");
}

/// Betweenness once took ten rounds for each of them, and so fell further and further behind.
#[test]
fn a_small_route_graph_keeps_up_with_manual_batches_under_a_delay() {
    let mut sim = start(Cluster { manual_batches: true, round_delay_ms: 150, ..Cluster::of_size(9) });
    let mut newest = 0;
    for depot in 0..60 {
        let write = sim.draft_routes(vec![Update::insert(depot, depot + 1)]);
        sim.resend(write);
        let Answer::Closed(batch) = sim.ask(NodeId(0), Ask::CloseBatch) else { panic!("the batch stays open") };
        newest = batch;
        sim.run_for(SECOND / 2);
    }
    sim.run_for(2 * SECOND);
    assert_eq!(status(sim.ask(NodeId(0), Ask::Top(When::AtLeast(newest)))), 200);
    sim.finish().unwrap();
}
