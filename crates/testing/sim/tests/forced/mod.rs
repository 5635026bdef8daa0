//! A forced recovery may lose updates. It must never lead to a wrong result, nor to one batch with two.

mod adopted;
mod older_members;
mod quarantine;
mod survivors;
mod undropped;

use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{NodeId, Update};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::{FeedItem, Follow, LogIndex};
use roundhouse_sim::{Answer, Ask, Change, Content, Simulation, Summary, What, When};
use roundhouse_sim_machine::DiskCopy;

use crate::salvage::assert_salvage_keeps_as_much;

/// The fourth voter, from four nodes up.
const STANDBY: NodeId = NodeId(3);

/// Edges that share no vertex, so that a right matching is all of them.
fn edges(ids: std::ops::Range<u64>) -> Vec<Update> {
    ids.map(|id| Update::insert(id, id)).collect()
}

/// A healthy cluster that has saved the edges 0 to 9, and its log's leader and followers.
fn start(settings: Cluster) -> (Simulation, [NodeId; 3]) {
    let mut sim = Simulation::start(&settings, 1);
    publish(&mut sim, edges(0..10));
    sim.run_for(Duration::from_secs(2));
    let leader = sim.await_health().leader.unwrap();
    (sim, [0, 1, 2].map(|step| NodeId((leader.0 + step) % 3)))
}

fn publish(sim: &mut Simulation, updates: Vec<Update>) -> Summary {
    let receipt = sim.save(updates);
    sim.summary_through(receipt.batch)
}

fn isolate(sim: &mut Simulation, node: NodeId) {
    let others: Vec<_> = sim.machines.nodes().into_iter().filter(|&other| other != node).collect();
    sim.machines.world.partition(&[node], &others);
}

/// Saves the edges 100 to 104, and checks that every gateway then shows those and the first ten, and that none has a
/// second result for a batch that was `lost`.
fn carry_on(sim: &mut Simulation, lost: &[Summary]) {
    sim.change_producer();
    let newest = publish(sim, edges(100..105));
    assert_eq!((newest.edges, newest.size), (15, 15));
    assert!(lost.iter().all(|lost| lost.batch < newest.batch), "batch {} was used before", newest.batch);
    for gateway in sim.machines.gateways() {
        if !sim.machines.world.is_up(gateway) {
            continue;
        }
        let pairs = sim.ask(gateway, Ask::Read(What::Pairs, When::AtLeast(newest.batch)));
        let expected: Vec<_> = (0..10).chain(100..105).map(|id| (id, id)).collect();
        assert!(matches!(&pairs, Answer::Result(_, Content::Pairs(pairs)) if *pairs == expected), "{pairs:?}");
        for lost in lost {
            match sim.ask(gateway, Ask::Read(What::Summary, When::Exactly(lost.batch))) {
                Answer::Result(_, Content::Summary(now)) => assert_eq!(now.graph_digest, lost.graph_digest),
                other => assert!(matches!(other, Answer::Error(404, _)), "{other:?}"),
            }
        }
    }
}

#[test]
fn what_the_survivors_never_heard_of_is_gone_from_every_result() {
    let (mut sim, [a, b, c]) = start(Cluster::of_size(9));
    let old_disk = sim.machines.world.disk(b).copy();
    isolate(&mut sim, c);
    let lost = [10..20, 20..30, 30..40].map(|ids| publish(&mut sim, edges(ids)));
    [a, b].into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.machines.world.disk(b).restore(&old_disk);
    sim.machines.world.heal();
    sim.machines.force_recovery(&[a, STANDBY]);
    carry_on(&mut sim, &lost);
}

/// The deposed leader's last entry closes a batch. It was never committed, and the others gave that batch more updates.
#[test]
fn a_survivors_uncommitted_close_does_not_give_a_batch_a_second_result() {
    let (mut sim, [deposed, b, c]) = start(Cluster { manual_batches: true, ..Cluster::of_size(9) });
    let old_disk = sim.machines.world.disk(b).copy();
    isolate(&mut sim, deposed);
    sim.ask_all_at_once(deposed, &[Ask::CloseBatch; 30]);
    let lost = [publish(&mut sim, edges(10..20))];
    [b, c].into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.machines.world.disk(b).restore(&old_disk);
    sim.machines.world.heal();
    sim.machines.force_recovery(&[c, STANDBY]);
    carry_on(&mut sim, &lost);
}

/// On three nodes the survivors hold the checkpoints that their logs name, however far the lost node has cut its own.
#[test]
fn the_lost_node_may_return_with_the_lost_history_on_its_disk() {
    let (mut sim, [a, b, c]) = start(Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(3) });
    let old_disks = [b, c].map(|node| (node, sim.machines.world.disk(node).copy()));
    let mut lost = Vec::new();
    for first in (1000..1400).step_by(50) {
        lost.push(publish(&mut sim, edges(first..first + 50)));
        sim.run_for(Duration::from_secs(2));
    }
    [a, b, c].into_iter().for_each(|node| sim.machines.world.cut_power(node));
    old_disks.iter().for_each(|(node, disk)| sim.machines.world.disk(*node).restore(disk));
    sim.machines.force_recovery(&[a]);
    carry_on(&mut sim, &lost);

    sim.machines.start(a);
    sim.await_health();
    sim.machines.world.cut_power(b);
    carry_on(&mut sim, &lost);
}

#[test]
fn a_second_recovery_may_be_forced_at_any_moment_of_the_first() {
    for pause_ms in (0..1500).step_by(100) {
        let (mut sim, [a, ..]) = start(Cluster::of_size(3));
        let kept = sim.summary_through(0);
        sim.machines.force_recovery(&[a]);
        sim.run_for(Duration::from_millis(pause_ms));
        sim.machines.force_recovery(&[a]);
        carry_on(&mut sim, &[kept]);
    }
}

/// It had returned after the first recovery, so the second does not name it.
#[test]
fn after_a_second_recovery_a_disk_with_the_first_lost_history_gives_that_up() {
    for is_before_the_start in [false, true] {
        let (mut sim, [a, b, c]) = start(Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(3) });
        sim.machines.world.cut_power(c);
        let mut lost = Vec::new();
        for first in (1000..2000).step_by(50) {
            lost.push(publish(&mut sim, edges(first..first + 50)));
            sim.run_for(Duration::from_secs(2));
        }
        let old_disk = sim.machines.world.disk(a).copy();
        sim.machines.force_recovery(&[a, b]);
        sim.machines.start_all();
        sim.await_health();
        sim.machines.force_recovery(&[b]);
        sim.machines.start_all();
        if !is_before_the_start {
            sim.await_health();
        }
        sim.machines.world.cut_power(a);
        sim.machines.world.disk(a).restore(&old_disk);
        sim.machines.start(a);
        sim.run_for(Duration::from_secs(5));
        carry_on(&mut sim, &lost);

        // It counts as a replica now, so its log alone must do.
        sim.await_health();
        sim.machines.force_recovery(&[b, c]);
        sim.machines.start_all();
        carry_on(&mut sim, &lost);
    }
}

/// A follower applies the last closes of the old generation before the entry that renumbers them.
#[test]
fn no_relay_is_fed_the_old_number_of_an_unpublished_batch() {
    let cluster = Cluster { manual_batches: true, round_delay_ms: 20_000, ..Cluster::of_size(3) };
    let mut sim = Simulation::start(&cluster, 1);
    sim.hold_batch_open();
    sim.save(edges(0..10));
    assert_eq!(sim.ask(NodeId(0), Ask::CloseBatch), Answer::Closed(1));
    sim.machines.force_recovery(&[]);
    let relays = sim.machines.nodes().into_iter().map(|node| {
        sim.machines.world.spawn(node, move |host| async move {
            let call = Follow { measure: MATCHING, lanes: Default::default(), after: LogIndex(0), pipe: None };
            loop {
                let feed = host.call(node, &call, Duration::from_secs(2)).await.ok().and_then(Result::ok);
                if let Some(FeedItem::Close(job, _)) = feed.and_then(|mut feed| feed.items.pop()) {
                    return job.batch.generation();
                }
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        })
    });
    let relays = Vec::from_iter(relays);
    sim.run_for(Duration::from_secs(5));
    relays.into_iter().for_each(|mut relay| assert_eq!(relay.poll(), Some(Some(1))));
}

#[test]
fn a_lost_batch_is_never_said_to_have_expired() {
    let (mut sim, [a, b, c]) = start(Cluster::of_size(3));
    let kept = sim.summary_through(1).batch;
    sim.machines.world.cut_power(c);
    let lost = [10..20, 20..30].map(|ids| publish(&mut sim, edges(ids)));
    sim.machines.force_recovery(&[a, b]);
    sim.machines.start_all();
    sim.run_for(Duration::from_secs(80));
    assert!(matches!(sim.ask(c, Ask::Read(What::Summary, When::Exactly(kept))), Answer::Error(410, _)));
    carry_on(&mut sim, &lost);
}

#[test]
fn no_plain_read_goes_back_although_nobody_writes() {
    for manual_batches in [false, true] {
        let (mut sim, [a, b, c]) = start(Cluster { manual_batches, ..Cluster::of_size(3) });
        sim.machines.world.cut_power(c);
        let seen = [10..20, 20..30].map(|ids| publish(&mut sim, edges(ids)).batch)[1];
        sim.hold_batch_open();
        sim.machines.force_recovery(&[a, b]);
        sim.machines.start_all();
        let end = sim.machines.world.now() + Duration::from_secs(10);
        while sim.machines.world.now() < end {
            for what in [What::Summary, What::Left(1), What::Pairs] {
                let answer = sim.ask(c, Ask::Read(what, When::Newest));
                assert!(!matches!(answer, Answer::Result(batch, _) if batch < seen), "{answer:?}");
            }
        }
        assert!(matches!(sim.ask(c, Ask::Read(What::Summary, When::AtLeast(seen))), Answer::Result(..)));
    }
}

/// The checkpoints that the surviving log names are gone, so the graph goes on from those that have replaced them.
#[test]
fn a_log_that_is_older_than_the_checkpoints_goes_on_from_those() {
    for manual_batches in [false, true] {
        let cluster = Cluster { checkpoint_every_bytes: Some(200), manual_batches, ..Cluster::of_size(16) };
        let (mut sim, [a, b, c]) = start(cluster);
        for first in (1000..1600).step_by(50) {
            if first == 1150 {
                // It has this request in its open batch, or in a job.
                sim.save(vec![Update::insert(1, 2)]);
                sim.machines.world.cut_power(c);
                sim.save(vec![Update::delete(1, 2)]);
            }
            publish(&mut sim, edges(first..first + 50));
            sim.run_for(Duration::from_secs(2));
        }
        [a, b].into_iter().for_each(|node| sim.machines.world.cut_power(node));
        [a, b].into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
        sim.machines.force_recovery(&[a, b]);
        sim.machines.start_all();
        sim.change_producer();
        let newest = publish(&mut sim, edges(100..105));
        assert!(newest.edges > 400 && newest.edges % 50 == 15 && newest.size == newest.edges, "{newest:?}");
        sim.await_health();
        let pairs = sim.ask(c, Ask::Read(What::Pairs, When::Newest));
        assert!(matches!(pairs, Answer::Result(_, Content::Pairs(pairs)) if pairs.len() as u64 == newest.size));
    }
}

fn log_of(sim: &mut Simulation, node: NodeId) -> DiskCopy {
    sim.machines.log_of(node)
}

/// Forces a recovery from `log` on `node`. All other files stay as they are.
fn recover_from(sim: &mut Simulation, node: NodeId, log: DiskCopy) {
    sim.machines.recover_from(node, log);
    assert_salvage_keeps_as_much(&mut sim.machines);
    sim.machines.start_all();
    sim.change_producer();
}

fn send(sim: &mut Simulation, method: Method, url: &str, body: &str) -> (u16, String) {
    let mut task = sim.machines.send_plain(NodeId(0), method, url, body.into()).unwrap();
    loop {
        sim.step();
        if let Some(reply) = task.poll() {
            return reply.flatten().map(|(status, _, body)| (status, body)).unwrap();
        }
    }
}

#[test]
fn a_graph_goes_on_from_its_newest_checkpoint_if_its_drop_or_its_return_is_lost() {
    for (manual_batches, returns) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = Cluster { checkpoint_every_bytes: Some(200), manual_batches, ..Cluster::of_size(3) };
        let (mut sim, [.., kept]) = start(cluster);
        let mut count = publish(&mut sim, edges(1000..1100)).edges;
        sim.run_for(Duration::from_secs(5));
        let mut old_log = log_of(&mut sim, kept);
        assert_eq!(send(&mut sim, Method::DELETE, "/v1/graphs/compat", "").0, 200);
        sim.run_for(Duration::from_secs(5));
        if returns {
            old_log = log_of(&mut sim, kept);
            assert_eq!(send(&mut sim, Method::POST, "/v1/graphs/compat/undrop", "").0, 200);
            count = publish(&mut sim, edges(2000..2100)).edges;
            sim.run_for(Duration::from_secs(5));
        }
        recover_from(&mut sim, kept, old_log);
        assert_eq!(publish(&mut sim, edges(3000..3005)).edges, count + 5, "{manual_batches} {returns}");
    }
}

/// Its data is gone, and an empty graph in its place would be a wrong answer.
#[test]
fn a_graph_that_the_lost_history_has_purged_saves_nothing_and_says_why() {
    for manual_batches in [false, true] {
        let cluster = Cluster { checkpoint_every_bytes: Some(200), manual_batches, ..Cluster::of_size(3) };
        let (mut sim, [.., kept]) = start(cluster);
        publish(&mut sim, edges(1000..1100));
        sim.run_for(Duration::from_secs(5));
        let old_log = log_of(&mut sim, kept);
        send(&mut sim, Method::DELETE, "/v1/graphs/compat?purge=true", "");
        sim.run_for(Duration::from_secs(20));
        recover_from(&mut sim, kept, old_log);
        let (write, end) = (sim.draft(edges(100..105)), sim.machines.world.now() + Duration::from_secs(20));
        while sim.machines.world.now() < end {
            assert!(!matches!(sim.ask(kept, write), Answer::Saved(_)), "it is acknowledged, and never published");
        }
        let (refusal, status) = (sim.ask(kept, write), send(&mut sim, Method::GET, "/v1/status", "").1);
        assert!(matches!(&refusal, Answer::Error(429, why) if why.contains("no checkpoint")), "{refusal:?}");
        assert!(status.contains("no checkpoint of graph compat"), "{status}");

        // Other graphs do not wait for it, and it can be made again.
        sim.change_producer();
        let route = sim.draft_routes(vec![Update::insert(1, 2)]);
        let batch = sim.resend(route).batch;
        sim.run_for(Duration::from_secs(10));
        assert!(matches!(sim.ask(kept, Ask::Top(When::AtLeast(batch))), Answer::Top(_)));
        send(&mut sim, Method::DELETE, "/v1/graphs/compat", "");
        assert_eq!(send(&mut sim, Method::PUT, "/v1/graphs/compat", r#"{"measure": "matching"}"#).0, 201);
        sim.change_producer();
        assert_eq!(publish(&mut sim, edges(100..105)).edges, 5);
        sim.await_health();
    }
}

#[test]
fn a_graph_whose_checkpoint_replicas_are_late_for_the_recovery_goes_on_once_they_are_back() {
    let (mut sim, _) = start(Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(9) });
    publish(&mut sim, edges(1000..1100));
    sim.run_for(Duration::from_secs(5));
    sim.machines.force_recovery(&Vec::from_iter((3..9).map(NodeId)));
    (3..9).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    sim.run_for(Duration::from_secs(80));
    sim.change_producer();
    let write = sim.draft(edges(100..105));
    assert!(matches!(sim.ask(NodeId(0), write), Answer::Error(429, _)));
    sim.machines.start_all();
    let receipt = sim.resend(write);
    assert_eq!(sim.summary_through(receipt.batch).edges, 115);
    sim.await_health();
}

/// A cluster whose workers have returned with a checkpoint that a recovery has missed, and the edges in that.
fn stranded_beside_its_checkpoint(manual_batches: bool) -> (Simulation, u64) {
    let (mut sim, [.., kept]) =
        start(Cluster { checkpoint_every_bytes: Some(200), manual_batches, ..Cluster::of_size(9) });
    publish(&mut sim, edges(1000..1100));
    sim.run_for(Duration::from_secs(5));
    let old_log = log_of(&mut sim, kept);
    let lost = publish(&mut sim, edges(2000..2100));
    sim.run_for(Duration::from_secs(5));
    sim.machines.recover_from(kept, old_log);
    sim.machines.force_recovery(&Vec::from_iter((0..9).map(NodeId).filter(|&node| node != kept)));
    sim.machines.start_all();
    (3..9).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    sim.run_for(Duration::from_secs(80));
    sim.machines.start_all();
    sim.run_for(Duration::from_secs(20));
    (sim, lost.edges)
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "it stays stranded"]
fn a_stranded_graph_goes_on_as_soon_as_a_newer_checkpoint_returns() {
    let (mut sim, _) = stranded_beside_its_checkpoint(false);
    let status = send(&mut sim, Method::GET, "/v1/status", "").1;
    assert!(!status.contains("force the recovery again"), "it stays stranded: {status}");
}

#[test]
fn a_second_recovery_takes_a_stranded_graph_on_from_a_checkpoint_that_the_first_has_missed() {
    for manual_batches in [false, true] {
        let (mut sim, lost_edges) = stranded_beside_its_checkpoint(manual_batches);
        let status = send(&mut sim, Method::GET, "/v1/status", "").1;
        assert!(status.contains("force the recovery again"), "{status}");
        sim.machines.force_recovery(&[]);
        sim.change_producer();
        let newest = publish(&mut sim, edges(100..105));
        assert_eq!((newest.edges, newest.size), (lost_edges + 5, lost_edges + 5));
        sim.await_health();
    }
}

/// The log is the newest, and nobody has named them as lost. They return, or the operator does as the status says.
#[test]
fn a_recovery_that_waits_for_checkpoint_replicas_goes_on_when_they_return_or_are_given_up() {
    for is_forced_again in [false, true] {
        let (mut sim, _) = start(Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(9) });
        let checkpoint_replicas = Vec::from_iter((3..9).map(NodeId));
        publish(&mut sim, edges(1000..1100));
        sim.run_for(Duration::from_secs(5));
        sim.machines.force_recovery(&[]);
        checkpoint_replicas.iter().for_each(|&node| sim.machines.world.cut_power(node));
        sim.run_for(Duration::from_secs(80));
        sim.change_producer();
        let write = sim.draft(edges(100..105));
        let answer = sim.ask(NodeId(0), write);
        assert!(matches!(answer, Answer::Error(503, _)), "{answer:?}");
        if is_forced_again {
            sim.machines.force_recovery(&checkpoint_replicas);
            checkpoint_replicas.iter().for_each(|&node| sim.machines.world.cut_power(node));
            sim.run_for(Duration::from_secs(20));
            assert_eq!(send(&mut sim, Method::PUT, "/v1/graphs/other", r#"{"measure": "matching"}"#).0, 201);
        }
        sim.machines.start_all();
        let receipt = sim.resend(write);
        assert_eq!(sim.summary_through(receipt.batch).edges, 115);
        sim.await_health();
    }
}

/// They have the graph's only checkpoints, which can be adopted only before the generation begins.
#[test]
fn a_recovery_from_an_old_log_waits_for_the_workers_however_late_they_are() {
    wait_for_late_workers(false, "waiting for checkpoints on nodes {3, 4, 5, 6, 7, 8}");
}

/// It may have a longer log, so the log cannot even begin without it.
#[test]
fn a_recovery_from_an_old_log_names_the_standby_first_among_late_workers() {
    wait_for_late_workers(true, "cannot recover without a leader or nodes [3]");
}

/// The others may be on old copies too, and so have lost the checkpoints that they were given.
#[test]
fn a_recovery_waits_for_a_single_worker_that_nobody_has_named_as_lost() {
    let cluster = Cluster { checkpoint_every_bytes: Some(200), log_standbys: Some(false), ..Cluster::of_size(5) };
    let (mut sim, _) = start(cluster);
    sim.machines.force_recovery(&[]);
    sim.machines.world.cut_power(NodeId(4));
    sim.run_for(Duration::from_secs(60));
    let status = send(&mut sim, Method::GET, "/v1/status", "").1;
    assert!(status.contains("waiting for checkpoints on nodes {4}"), "{status}");
    sim.machines.start_all();
    sim.change_producer();
    assert_eq!(publish(&mut sim, edges(100..105)).edges, 15);
}

fn wait_for_late_workers(has_standbys: bool, words: &str) {
    let cluster =
        Cluster { checkpoint_every_bytes: Some(200), log_standbys: Some(has_standbys), ..Cluster::of_size(9) };
    let (mut sim, [.., kept]) = start(cluster);
    publish(&mut sim, edges(1000..1100));
    sim.run_for(Duration::from_secs(5));
    let old_log = log_of(&mut sim, kept);
    for first in (2000..2200).step_by(50) {
        publish(&mut sim, edges(first..first + 50));
        sim.run_for(Duration::from_secs(5));
    }
    recover_from(&mut sim, kept, old_log);
    (3..9).for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    sim.run_for(Duration::from_secs(300));
    let status = send(&mut sim, Method::GET, "/v1/status", "").1;
    sim.machines.start_all();
    let newest = publish(&mut sim, edges(100..105));
    assert!(newest.edges > 200 && newest.edges % 50 == 15, "{newest:?}");
    assert!(status.contains(words), "{status}");
    sim.await_health();
}

/// The surviving log ends before the workers were added, or in the middle of the move.
#[test]
fn a_graph_that_the_lost_history_has_moved_goes_on_from_its_new_cells() {
    for (manual_batches, is_in_the_move) in [(false, false), (false, true), (true, false), (true, true)] {
        let (checkpoint_every_bytes, spread_from_bytes) = (Some(200), Some(1));
        let cluster = Cluster { checkpoint_every_bytes, spread_from_bytes, manual_batches, ..Cluster::of_size(3) };
        let (mut sim, [.., kept]) = start(cluster);
        let first = publish(&mut sim, edges(1000..1100));
        // The other graph stays where it is, and loses its checkpoint too.
        let save_route = |sim: &mut Simulation, depot| {
            let route = sim.draft_routes((0..50).map(|_| Update::delete(depot, depot + 1)).collect());
            sim.resend(route).batch
        };
        save_route(&mut sim, 0);
        sim.run_for(Duration::from_secs(15));
        let (mut old_log, move_count) = (log_of(&mut sim, kept), sim.machines.layouts.migrations.len());
        (0..9).for_each(|_| sim.make(Change::AddWorker));
        while sim.machines.layouts.migrations.len() == move_count {
            sim.step();
        }
        if is_in_the_move {
            sim.run_for(Duration::from_millis(20));
            old_log = log_of(&mut sim, kept);
        }
        for first in (2000..2200).step_by(50) {
            sim.run_for(Duration::from_secs(3));
            save_route(&mut sim, first);
            publish(&mut sim, edges(first..first + 50));
        }
        sim.run_for(Duration::from_secs(10));
        recover_from(&mut sim, kept, old_log);
        let route_batch = save_route(&mut sim, 0);
        let newest = publish(&mut sim, edges(100..105));
        assert!(newest.edges > 200 && newest.edges % 50 == 15 && newest.size == newest.edges, "{newest:?}");
        sim.await_health();
        let pairs = sim.ask(kept, Ask::Read(What::Pairs, When::Newest));
        assert!(matches!(pairs, Answer::Result(_, Content::Pairs(pairs)) if pairs.len() as u64 == newest.size));
        sim.run_for(Duration::from_secs(5));
        assert!(matches!(sim.ask(kept, Ask::Top(When::AtLeast(route_batch))), Answer::Top(_)));
        let old_pairs = sim.ask(kept, Ask::Read(What::Pairs, When::Exactly(first.batch)));
        assert!(!matches!(old_pairs, Answer::Result(_, Content::Pairs(pairs)) if pairs.len() as u64 != first.size));
    }
}
