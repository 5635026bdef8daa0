//! No disk, and no node that has left, puts another history in the place of the cluster's.

use std::ops::Range;
use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Change, Content, Simulation, What, When};
use roundhouse_sim_machine::DiskCopy;

use crate::cases::side_by_side;

pub const SECOND: Duration = Duration::from_secs(1);

/// Saves and publishes a request of 50 edges for each of `turns`, with time for checkpoints. Returns the last batch.
pub fn publish(sim: &mut Simulation, turns: Range<u64>) -> u64 {
    let batches = turns.map(|turn| {
        let receipt = sim.save((50 * turn..50 * turn + 50).map(|id| Update::insert(id, id)).collect());
        sim.summary_through(receipt.batch);
        sim.run_for(2 * SECOND);
        receipt.batch
    });
    batches.max().unwrap()
}

pub fn cutting(node_count: u32) -> Cluster {
    Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(node_count) }
}

/// `cluster` with the log on its log nodes alone, so that the other nodes are only witnesses.
pub fn without_standbys(cluster: Cluster) -> Cluster {
    Cluster { log_standbys: Some(false), ..cluster }
}

pub fn stop_all(sim: &mut Simulation) {
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
}

/// A disk of `node` from another start of `cluster`, with the same batches, other edges and a higher term.
fn foreign_disk(cluster: &Cluster, node: NodeId) -> DiskCopy {
    let mut other = Simulation::start(cluster, 2);
    publish(&mut other, 100..104);
    for _ in 0..3 {
        stop_all(&mut other);
        other.machines.start_all();
        other.await_health();
    }
    other.machines.world.disk(node).copy()
}

/// Checks that for a minute gateway 0 shows nothing, and that it then neither saves anything nor says healthy.
pub fn assert_waits(sim: &mut Simulation) {
    let end = sim.machines.world.now() + 60 * SECOND;
    while sim.machines.world.now() < end {
        let answer = sim.ask(NodeId(0), Ask::Read(What::Summary, When::Newest));
        assert!(!matches!(answer, Answer::Result(..)), "{answer:?}");
    }
    sim.change_producer();
    let write = sim.draft(vec![Update::insert(9999, 9999)]);
    assert!(!matches!(sim.ask(NodeId(0), write), Answer::Saved(_)));
    assert!(!matches!(sim.ask(NodeId(0), Ask::Status), Answer::Health(health) if health.healthy));
}

#[test]
fn one_foreign_disk_or_some_of_its_files_cost_the_others_nothing() {
    let node = NodeId(0);
    let others = [cutting(3), Cluster::of_size(3), Cluster { id: 7, ..cutting(3) }, cutting(1)];
    side_by_side(others.iter().enumerate(), |(turn, other)| {
        let foreign = foreign_disk(other, node);
        for (only, is_restarted) in
            [("", true), ("", false), ("log-entries", true), ("log-cut", true), ("log-term", false), ("checkp", true)]
        {
            let mut sim = Simulation::start(&cutting(3), 1);
            publish(&mut sim, 0..4);
            sim.await_health();
            if is_restarted {
                stop_all(&mut sim);
            }
            sim.machines.world.cut_power(node);
            let mut files = if only.is_empty() { DiskCopy::default() } else { sim.machines.world.disk(node).copy() };
            files.0.extend(foreign.0.clone().into_iter().filter(|(name, _)| name.contains(only)));
            sim.machines.world.disk(node).restore(&files);
            sim.machines.start_all();
            publish(&mut sim, 4..5);
            sim.finish().unwrap_or_else(|broken| panic!("{turn} {only:?} {is_restarted}: {broken}"));
        }
    });
}

#[test]
fn a_foreign_disk_that_comes_as_soon_as_a_new_cluster_is_healthy_costs_the_others_nothing() {
    side_by_side([0, 1, 2].map(NodeId), |node| {
        let foreign = foreign_disk(&cutting(3), node);
        for (seed, is_restarted) in [(3, false), (4, true), (5, false), (6, true)] {
            let mut sim = Simulation::start(&cutting(3), seed);
            sim.await_health();
            if is_restarted {
                stop_all(&mut sim);
            }
            sim.machines.world.cut_power(node);
            sim.machines.world.disk(node).restore(&foreign);
            sim.machines.start_all();
            publish(&mut sim, 0..1);
            sim.finish().unwrap();
        }
    });
}

#[test]
fn a_foreign_log_is_set_aside_and_not_removed() {
    let (node, mut sim) = (NodeId(1), Simulation::start(&cutting(3), 1));
    let foreign = foreign_disk(&cutting(3), node);
    publish(&mut sim, 0..2);
    sim.machines.world.cut_power(node);
    sim.machines.world.disk(node).restore(&foreign);
    sim.machines.start(node);
    sim.run_for(3 * SECOND);
    sim.await_health();
    assert_eq!(sim.machines.world.disk(node).copy().0["quarantine/foreign/log-cut"], foreign.0["log-cut"]);
}

#[test]
fn with_most_of_its_disks_emptied_the_log_waits_for_a_forced_recovery() {
    for (node_count, emptied_count) in [(3, 2), (4, 3), (9, 3)] {
        let mut sim = Simulation::start(&Cluster::of_size(node_count), 1);
        publish(&mut sim, 0..2);
        sim.machines.world.cut_power(NodeId(2));
        let last = publish(&mut sim, 2..4);
        stop_all(&mut sim);
        (0..emptied_count).for_each(|node| sim.machines.world.disk(NodeId(node)).wipe());
        sim.machines.start_all();
        assert_waits(&mut sim);

        sim.machines.force_recovery(&[0, 1].map(NodeId));
        sim.machines.start_all();
        sim.change_producer();
        assert!(publish(&mut sim, 4..5) > last);
        sim.await_health();
    }
}

#[test]
fn each_log_disk_in_turn_may_be_emptied_as_soon_as_the_status_says_healthy() {
    for seed in 0..4 {
        let mut sim = Simulation::start(&Cluster::of_size(3), seed);
        publish(&mut sim, 0..1);
        for node in (0..6).map(|turn| NodeId(turn % 3)) {
            sim.await_health();
            sim.machines.world.kill(node);
            sim.machines.world.disk(node).wipe();
            sim.machines.start(node);
        }
        sim.finish().unwrap();
    }
}

#[test]
fn replaced_nodes_that_boot_again_found_no_second_log_with_a_wiped_one() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    let (first_plan, retired) = (sim.machines.plan.clone(), [1, 2].map(NodeId));
    publish(&mut sim, 0..2);
    for node in retired {
        sim.begin(Change::ReplaceLogNode(node));
        sim.run_for(30 * SECOND);
        sim.await_health();
    }
    sim.machines.mark_left();
    for node in retired {
        sim.machines.world.disk(node).wipe();
    }
    [3, 4].into_iter().for_each(|node| sim.machines.world.set_paused(NodeId(node), true));
    sim.machines.world.cut_power(NodeId(0));
    sim.machines.world.disk(NodeId(0)).wipe();
    sim.machines.start(NodeId(0));
    retired.into_iter().for_each(|node| sim.machines.start_retired(node, first_plan.clone()));
    assert_waits(&mut sim);
    sim.finish().unwrap();
}

/// The `retired` founders are replaced, and no configuration says so. All nodes stop, and all founders boot again empty.
fn beside_a_second_log_of_the_founders(node_count: u32, retired: Range<u32>) -> Simulation {
    let mut sim = Simulation::start(&Cluster::of_size(node_count), 1);
    let first_plan = sim.machines.plan.clone();
    publish(&mut sim, 0..2);
    for node in retired.map(NodeId) {
        sim.begin(Change::ReplaceLogNode(node));
        sim.run_for(30 * SECOND);
        sim.await_health();
    }
    stop_all(&mut sim);
    for node in first_plan.log_nodes() {
        sim.machines.world.disk(node).wipe();
        sim.machines.start_retired(node, first_plan.clone());
    }
    sim.run_for(10 * SECOND);
    sim
}

/// Starts `node` alone, and checks that it keeps its files, and that it neither saves nor shows anything.
fn assert_stays_apart(sim: &mut Simulation, node: NodeId) {
    let DiskCopy(before) = sim.machines.world.disk(node).copy();
    sim.machines.start(node);
    sim.run_for(10 * SECOND);
    let DiskCopy(files) = sim.machines.world.disk(node).copy();
    assert!(!files.keys().any(|name| name.contains("quarantine")), "the log has been put aside");
    assert!(before.iter().all(|(name, file)| !name.ends_with(".checkpoint") || files.get(name) == Some(file)));
    if sim.machines.gateways().contains(&node) {
        let write = sim.draft(vec![Update::insert(9999, 9999)]);
        for ask in [write, Ask::Read(What::Summary, When::Newest)] {
            let answer = sim.ask(node, ask);
            assert!(!matches!(answer, Answer::Saved(_) | Answer::Result(..)), "{answer:?}");
        }
    }
}

#[test]
fn nodes_with_a_stale_configuration_keep_their_log_if_all_founders_boot_again_empty() {
    side_by_side([3, 4, 5], |node_count| {
        let mut sim = beside_a_second_log_of_the_founders(node_count, 0..3);
        assert_stays_apart(&mut sim, NodeId(3));
        sim.machines.start_all();
        sim.change_producer();
        publish(&mut sim, 2..3);
        sim.finish().unwrap();
    });
}

#[test]
fn no_node_follows_the_second_log_of_two_replaced_founders_and_a_wiped_one() {
    let mut sim = beside_a_second_log_of_the_founders(3, 1..3);
    assert_stays_apart(&mut sim, NodeId(3));
}

/// Log nodes 0 and 1 come back from old copies, and node 2 has been down since those were made. Returns the last batch
/// that was published, and the disks that the two had then.
fn put_back_most(sim: &mut Simulation, is_all_stopped: bool) -> (u64, [(NodeId, DiskCopy); 2]) {
    let copy = |sim: &mut Simulation| [0, 1].map(|node| (NodeId(node), sim.machines.world.disk(NodeId(node)).copy()));
    publish(sim, 0..2);
    sim.machines.world.cut_power(NodeId(2));
    let old_disks = copy(sim);
    let last = publish(sim, 2..6);
    let stopped = if is_all_stopped { sim.machines.nodes() } else { vec![NodeId(0), NodeId(1)] };
    stopped.into_iter().for_each(|node| sim.machines.world.cut_power(node));
    let newest_disks = copy(sim);
    old_disks.iter().for_each(|(node, disk)| sim.machines.world.disk(*node).restore(disk));
    (last, newest_disks)
}

#[test]
fn with_most_of_its_disks_put_back_from_old_copies_the_log_waits_for_a_forced_recovery() {
    for (node_count, is_all_stopped) in [(4, true), (4, false), (9, true)] {
        let mut sim = Simulation::start(&without_standbys(Cluster::of_size(node_count)), 1);
        let (last, _) = put_back_most(&mut sim, is_all_stopped);
        sim.machines.start_all();
        assert_waits(&mut sim);

        sim.machines.force_recovery(&[]);
        sim.change_producer();
        assert!(publish(&mut sim, 6..7) > last);
        sim.await_health();
    }
}

#[test]
fn a_standby_brings_everything_back_to_log_nodes_on_old_copies() {
    side_by_side([(4, true), (4, false), (9, true)], |(node_count, is_all_stopped)| {
        let mut sim = Simulation::start(&Cluster::of_size(node_count), 1);
        let (last, _) = put_back_most(&mut sim, is_all_stopped);
        sim.machines.start_all();
        assert_not_behind(&mut sim, last);
        let newest = publish(&mut sim, 6..7);
        assert_eq!(sim.summary_through(newest).edges, 7 * 50);
        sim.finish().unwrap();
    });
}

#[test]
fn with_all_voters_but_one_that_was_down_put_back_from_old_copies_the_log_waits_for_a_forced_recovery() {
    side_by_side([(5, true), (5, false), (9, true)], |(node_count, is_all_stopped)| {
        let mut sim = Simulation::start(&Cluster::of_size(node_count), 1);
        publish(&mut sim, 0..2);
        sim.machines.world.cut_power(NodeId(2));
        let (old, voters) = (sim.machines.snapshot(), sim.machines.voters());
        let last = publish(&mut sim, 2..6);
        is_all_stopped.then(|| stop_all(&mut sim));
        voters.into_iter().for_each(|node| sim.machines.put_back(node, &old));
        sim.machines.start_all();
        assert_waits(&mut sim);

        sim.machines.force_recovery(&[]);
        sim.change_producer();
        assert!(publish(&mut sim, 6..7) > last);
        sim.await_health();
    });
}

/// The log has written nothing while it waited, so that the old copies do not outrank it.
#[test]
fn one_newer_disk_brings_everything_back_to_a_log_that_waits_on_old_copies() {
    let mut sim = Simulation::start(&Cluster::of_size(9), 1);
    let (_, [(node, newest_disk), _]) = put_back_most(&mut sim, true);
    (0..3).for_each(|node| sim.machines.start(NodeId(node)));
    sim.run_for(8 * SECOND);
    sim.machines.start_all();
    sim.run_for(30 * SECOND);
    sim.machines.world.cut_power(node);
    sim.machines.world.disk(node).restore(&newest_disk);
    sim.machines.start(node);
    publish(&mut sim, 6..7);
    sim.finish().unwrap();
}

#[test]
fn the_log_starts_again_although_no_other_node_does() {
    let mut sim = Simulation::start(&Cluster::of_size(9), 1);
    publish(&mut sim, 0..2);
    stop_all(&mut sim);
    (0..3).for_each(|node| sim.machines.start(NodeId(node)));
    sim.save(vec![Update::insert(1, 2)]);
    sim.finish().unwrap();
}

/// Expected to fail: see docs/known-issues.md. Node 2 has stopped as the copies were made, so all disks are of that moment.
#[test]
#[should_panic = "the cluster has gone back"]
fn with_every_disk_as_old_as_the_copies_the_log_waits_for_a_forced_recovery() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    let (last, _) = put_back_most(&mut sim, true);
    sim.machines.start_all();
    assert_not_behind(&mut sim, last);
}

#[test]
fn a_log_on_old_disks_waits_for_a_forced_recovery_if_all_that_know_better_start_late() {
    let mut sim = Simulation::start(&Cluster::of_size(4), 1);
    let (last, _) = put_back_most(&mut sim, true);
    (0..3).for_each(|node| sim.machines.start(NodeId(node)));
    sim.run_for(15 * SECOND);
    sim.machines.start_all();
    assert_not_behind(&mut sim, last);
}

/// Expected to fail: see docs/known-issues.md. Two voters are old copies, one had been down, and the fourth is away.
#[test]
#[should_panic = "the cluster has gone back"]
fn a_log_on_old_disks_shows_nothing_while_all_that_know_better_are_down() {
    let mut sim = Simulation::start(&Cluster::of_size(4), 1);
    let (last, _) = put_back_most(&mut sim, true);
    (0..3).for_each(|node| sim.machines.start(NodeId(node)));
    assert_not_behind(&mut sim, last);
}

#[test]
fn a_node_that_knows_better_stops_a_cluster_that_has_long_run_on_old_disks() {
    side_by_side([false, true], |keeps_earlier| {
        let mut sim = Simulation::start(&cutting(4), 1);
        let (_, newest_disks) = put_back_most(&mut sim, true);
        let log_nodes = [0, 1, 2].map(NodeId);
        // More requests, batches and terms than the lost history had.
        for turn in 0..4 {
            log_nodes.into_iter().for_each(|node| sim.machines.world.cut_power(node));
            log_nodes.into_iter().for_each(|node| sim.machines.start(node));
            sim.run_for(30 * SECOND);
            sim.change_producer();
            publish(&mut sim, 10 + 2 * turn..12 + 2 * turn);
        }
        sim.machines.start_all();
        sim.run_for(10 * SECOND);
        assert_waits(&mut sim);
        stop_all(&mut sim);
        log_nodes.into_iter().for_each(|node| sim.machines.start(node));
        assert_waits(&mut sim);
        let status = sim.ask(NodeId(0), Ask::Status);
        assert!(format!("{status:?}").contains("without writes that node 3 has seen saved"), "{status:?}");

        if keeps_earlier {
            stop_all(&mut sim);
            sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
            newest_disks.iter().for_each(|(node, disk)| sim.machines.world.disk(*node).restore(disk));
        }
        sim.machines.force_recovery(&[]);
        sim.change_producer();
        let last = publish(&mut sim, 20..21);
        assert_eq!(sim.summary_through(last).edges, if keeps_earlier { 7 * 50 } else { 11 * 50 });
        sim.await_health();
    });
}

/// The log nodes run on old copies. The others are down, and one has a whole checkpoint of what has been lost.
fn on_old_copies_without_the_workers(earlier_count: u64, has_standbys: bool) -> Simulation {
    let cluster = Cluster { log_standbys: (!has_standbys).then_some(false), ..cutting(5) };
    let (mut sim, log_nodes) = (Simulation::start(&cluster, 1), [0, 1, 2].map(NodeId));
    publish(&mut sim, 0..2);
    let old_disks = log_nodes.map(|node| (node, sim.machines.world.disk(node).copy()));
    publish(&mut sim, 2..2 + earlier_count);
    stop_all(&mut sim);
    // Whichever cells it keeps, the late node is to have a whole checkpoint.
    let mut files = sim.machines.world.disk(NodeId(3)).copy();
    for (node, disk) in old_disks {
        files.0.extend(sim.machines.world.disk(node).copy().0.into_iter().filter(|it| it.0.ends_with(".checkpoint")));
        sim.machines.world.disk(node).restore(&disk);
        sim.machines.start(node);
    }
    sim.machines.world.disk(NodeId(3)).restore(&files);
    sim.run_for(30 * SECOND);
    sim.change_producer();
    sim
}

#[test]
fn a_salvage_of_a_cluster_that_has_run_on_old_copies_says_so_and_has_one_history() {
    side_by_side(0..8, |case| {
        let (count, is_stopped) = ([1, 15][case % 2], case / 2 % 2 == 1);
        let mut sim = on_old_copies_without_the_workers(10, case < 4);
        // These are too small to call for a checkpoint.
        for id in 0..count {
            let receipt = sim.save(vec![Update::insert(9000 + id, 1)]);
            sim.summary_through(receipt.batch);
        }
        if is_stopped {
            sim.machines.start_all();
            sim.run_for(10 * SECOND);
        }
        let salvaged = crate::salvage::Disks::of(&mut sim.machines).salvage();
        assert!(salvaged.losses.iter().any(|loss| loss.contains("has seen")), "{salvaged:?}");
        let is_earlier = salvaged.losses.iter().any(|loss| loss.starts_with("compat ends with its checkpoint"));
        assert!(
            salvaged.graphs["compat"].edges == 100 + count || (is_earlier && (count, is_stopped) == (1, false)),
            "{salvaged:?}"
        );
    });
}

#[test]
fn a_recovery_after_that_stop_keeps_the_later_writes_although_the_earlier_checkpoints_go_further() {
    keep_the_later_side(10);
}

#[test]
fn a_recovery_after_that_stop_keeps_the_later_writes_although_both_sides_go_about_as_far() {
    (1..=3).for_each(keep_the_later_side);
}

/// The earlier side has so many writes of its own, and the later has one.
fn keep_the_later_side(earlier_count: u64) {
    side_by_side([false, true], |it| recover_the_later_side(on_old_copies_without_the_workers(earlier_count, it)));
}

fn recover_the_later_side(mut sim: Simulation) {
    publish(&mut sim, 20..21);
    sim.machines.start_all();
    sim.run_for(10 * SECOND);
    assert_waits(&mut sim);
    sim.machines.force_recovery(&[]);
    sim.change_producer();
    let last = publish(&mut sim, 30..31);
    assert_eq!(sim.summary_through(last).edges, 4 * 50, "the sides are mixed");
    let pairs = sim.ask(NodeId(0), Ask::Read(What::Pairs, When::Newest));
    let expected = Vec::from_iter((0..100).chain(1000..1050).chain(1500..1550).map(|id| (id, id)));
    assert!(matches!(pairs, Answer::Result(_, Content::Pairs(pairs)) if pairs == expected), "the sides are mixed");
}

fn drop_graph(sim: &mut Simulation, name: &str) {
    let mut reply =
        sim.machines.send_plain(NodeId(0), Method::DELETE, &format!("/v1/graphs/{name}"), "".into()).unwrap();
    sim.run_for(5 * SECOND);
    assert_eq!(reply.poll().flatten().flatten().unwrap().0, 200);
}

/// The log nodes run on old copies that lack nothing but a drop. Node 3 has seen that, and is down.
fn without_a_drop() -> Simulation {
    let (mut sim, log_nodes) = (Simulation::start(&Cluster::of_size(4), 1), [0, 1, 2].map(NodeId));
    publish(&mut sim, 0..2);
    let old_disks = log_nodes.map(|node| (node, sim.machines.world.disk(node).copy()));
    drop_graph(&mut sim, "compat");
    stop_all(&mut sim);
    for (node, disk) in old_disks {
        sim.machines.world.disk(node).restore(&disk);
        sim.machines.start(node);
    }
    sim.run_for(30 * SECOND);
    sim
}

#[test]
fn a_salvage_warns_of_a_run_on_old_copies_that_has_lost_only_a_drop() {
    side_by_side([false, true], |drops_another| {
        let mut sim = without_a_drop();
        // The log then ends in a later term than the witness has seen.
        for _ in 0..3 {
            stop_all(&mut sim);
            (0..3).for_each(|node| sim.machines.start(NodeId(node)));
            sim.run_for(15 * SECOND);
        }
        if drops_another {
            drop_graph(&mut sim, "routes");
        }
        let salvaged = crate::salvage::Disks::of(&mut sim.machines).salvage();
        assert!(salvaged.losses.iter().any(|loss| loss.contains("has seen")), "{salvaged:?}");
    });
}

#[test]
fn a_node_that_knows_only_of_a_lost_drop_stops_the_cluster() {
    let mut sim = without_a_drop();
    // Both sides then have as many drops.
    drop_graph(&mut sim, "routes");
    sim.machines.start_all();
    sim.run_for(10 * SECOND);
    assert_waits(&mut sim);
}

#[test]
fn a_node_that_knows_only_of_a_lost_close_stops_the_cluster() {
    let mut sim = Simulation::start(&without_standbys(Cluster { manual_batches: true, ..Cluster::of_size(4) }), 1);
    sim.hold_batch_open();
    sim.save(vec![Update::insert(1, 1)]);
    assert_loss_is_noticed(sim, |sim| assert!(matches!(sim.ask(NodeId(0), Ask::CloseBatch), Answer::Closed(_))));
}

#[test]
fn so_does_one_that_knows_only_of_a_lost_purge() {
    let mut sim = Simulation::start(&without_standbys(Cluster { manual_batches: true, ..Cluster::of_size(4) }), 1);
    let receipt = sim.save(vec![Update::insert(1, 1)]);
    sim.summary_through(receipt.batch);
    drop_graph(&mut sim, "compat");
    assert_loss_is_noticed(sim, |sim| {
        let mut reply = sim.machines.send_plain(NodeId(0), Method::POST, "/v1/graphs/compat/purge", "".into()).unwrap();
        sim.run_for(5 * SECOND);
        assert_eq!(reply.poll().flatten().flatten().unwrap().0, 200);
    });
}

#[test]
fn so_does_one_that_knows_only_of_a_lost_change_of_members() {
    let mut sim = Simulation::start(&without_standbys(Cluster::of_size(4)), 1);
    publish(&mut sim, 0..2);
    sim.run_for(30 * SECOND);
    assert_loss_is_noticed(sim, |sim| sim.make(Change::AddWorker));
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "it goes on as if nothing were lost"]
fn so_does_one_that_knows_only_of_a_lost_batch_that_closed_by_itself() {
    let mut sim = Simulation::start(&without_standbys(Cluster::of_size(4)), 1);
    sim.save(vec![Update::insert(12, 40)]);
    let offer = sim.draft(vec![Update::claim(12, 40, 7).lasting(10_000)]);
    assert!(matches!(sim.ask(NodeId(0), offer), Answer::Judged(_, outcome) if outcome.granted));
    sim.run_for(5 * SECOND);
    assert_loss_is_noticed(sim, |sim| {
        sim.run_for(10 * SECOND);
        assert_eq!(sim.summary_through(0).claimed, 0);
    });
}

/// Has the log run on its disks from before the `change`, until the fourth node returns.
fn assert_loss_is_noticed(mut sim: Simulation, change: impl FnOnce(&mut Simulation)) {
    let old = sim.machines.snapshot();
    change(&mut sim);
    sim.run_for(5 * SECOND);
    stop_all(&mut sim);
    for node in [0, 1, 2].map(NodeId) {
        sim.machines.put_back(node, &old);
        sim.machines.start(node);
    }
    sim.run_for(30 * SECOND);
    sim.machines.start_all();
    sim.run_for(10 * SECOND);
    let (_, status) = crate::members::get(&mut sim, 0, "/v1/status");
    assert!(status.contains("old copies"), "it goes on as if nothing were lost: {status}");
}

#[test]
fn a_log_in_copied_folders_waits_minutes_for_the_nodes_that_may_know_better() {
    let clusters = [Cluster::of_size(4), without_standbys(Cluster::of_size(4))];
    side_by_side(clusters.iter().flat_map(|it| [(it, true), (it, false)]), |(cluster, is_old)| {
        let mut sim = Simulation::start(cluster, 1);
        (0..4).for_each(|node| sim.machines.world.disk(NodeId(node)).set_birth(SECOND));
        let (_, newest_disks) = put_back_most(&mut sim, true);
        for (node, newest) in newest_disks {
            let disk = sim.machines.world.disk(node);
            disk.restore(&if is_old { disk.copy() } else { newest });
            disk.set_birth(2 * SECOND);
        }
        (0..3).for_each(|node| sim.machines.start(NodeId(node)));
        (0..3).for_each(|_| assert_waits(&mut sim));
        if is_old {
            sim.machines.start_all();
            if cluster.log_standbys == Some(false) {
                return (0..3).for_each(|_| assert_waits(&mut sim));
            }
            let newest = publish(&mut sim, 6..7);
            return assert_eq!(sim.summary_through(newest).edges, 7 * 50, "the standby has all writes");
        }
        sim.run_for(120 * SECOND);
        publish(&mut sim, 6..7);
        // Only the first start waits.
        stop_all(&mut sim);
        (0..3).for_each(|node| sim.machines.start(NodeId(node)));
        sim.run_for(10 * SECOND);
        assert!(matches!(sim.ask(NodeId(0), Ask::Read(What::Summary, When::Newest)), Answer::Result(..)));
    });
}

fn assert_not_behind(sim: &mut Simulation, last: u64) {
    sim.run_for(10 * SECOND);
    let answer = sim.ask(NodeId(0), Ask::Read(What::Summary, When::Newest));
    assert!(!matches!(answer, Answer::Result(batch, _) if batch < last), "the cluster has gone back: {answer:?}");
}
