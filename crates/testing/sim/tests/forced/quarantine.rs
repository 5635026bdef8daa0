//! What a forced recovery goes on without stays on the disks, and nothing else does.

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Change, Content, Simulation, What, When};
use serde_json::Value;

use super::{edges, log_of, publish, send, start};
use crate::cases::side_by_side;
use crate::disks::histories::{SECOND, cutting, stop_all};
use crate::salvage::Disks;

fn nodes_with_quarantine(sim: &mut Simulation) -> Vec<u32> {
    let has_one = |files: &roundhouse_sim_machine::DiskCopy| files.0.keys().any(|name| name.starts_with("quarantine"));
    Disks::of(&mut sim.machines).0.iter().filter(|(_, files)| has_one(files)).map(|(node, _)| node.0).collect()
}

fn warnings(sim: &mut Simulation) -> String {
    sim.await_health().warnings.concat()
}

/// Saves 50 edges in the graph `offers` for each of `count` turns, with time for checkpoints.
fn fill_offers(sim: &mut Simulation, count: u64) {
    for turn in 0..count {
        let lines = String::from_iter((50 * turn..50 * turn + 50).map(|id| format!("insert,{id},{id}\n")));
        while send(sim, Method::POST, "/v1/graphs/offers/updates", &lines).0 != 200 {}
        sim.run_for(3 * SECOND);
    }
}

#[test]
fn workers_that_return_with_a_graph_which_the_recovery_has_missed_keep_it_for_a_salvage() {
    let (mut sim, [.., kept]) = start(cutting(16));
    let (old_log, workers) = (log_of(&mut sim, kept), Vec::from_iter((3..16).map(NodeId)));
    assert_eq!(send(&mut sim, Method::PUT, "/v1/graphs/offers", r#"{"measure": "matching"}"#).0, 201);
    fill_offers(&mut sim, 6);
    let saved: Value = serde_json::from_str(&send(&mut sim, Method::GET, "/v1/graphs/offers/matching", "").1).unwrap();
    sim.machines.recover_from(kept, old_log);
    sim.machines.force_recovery(&Vec::from_iter((0..16).map(NodeId).filter(|&node| node != kept)));
    (0..3).map(NodeId).filter(|&node| node != kept).for_each(|node| sim.machines.world.disk(node).wipe());
    (0..3).for_each(|node| sim.machines.start(NodeId(node)));
    sim.run_for(60 * SECOND);
    assert_eq!(send(&mut sim, Method::GET, "/v1/graphs/offers", "").0, 404);

    sim.machines.start_all();
    sim.run_for(30 * SECOND);
    let holders = nodes_with_quarantine(&mut sim);
    assert!(!holders.is_empty(), "the only copies are gone");
    assert!(warnings(&mut sim).contains(&format!("nodes {holders:?} have files in their folder `quarantine`")));
    let offers = &Disks::of(&mut sim.machines).salvage_quarantines().graphs["offers"];
    assert_eq!((offers.edges, &offers.digest[..]), (300, saved["graph_digest"].as_str().unwrap()));

    for &node in &workers {
        sim.machines.world.cut_power(node);
        let mut files = sim.machines.world.disk(node).copy();
        files.0.retain(|name, _| !name.starts_with("quarantine/"));
        sim.machines.world.disk(node).restore(&files);
        sim.machines.start(node);
    }
    sim.run_for(30 * SECOND);
    assert!(nodes_with_quarantine(&mut sim).is_empty() && !warnings(&mut sim).contains("quarantine"));
}

#[test]
fn a_log_that_a_recovery_gives_up_can_be_salvaged() {
    side_by_side(
        [Cluster::of_size(3), Cluster { checkpoint_every_bytes: Some(2000), ..Cluster::of_size(3) }],
        |cluster| {
            let (mut sim, [a, b, c]) = start(cluster);
            publish(&mut sim, edges(1000..2000));
            sim.run_for(5 * SECOND);
            sim.machines.world.cut_power(c);
            let lost = publish(&mut sim, edges(10..20));
            sim.machines.force_recovery(&[a, b]);
            sim.machines.start_all();
            sim.change_producer();
            assert_eq!(publish(&mut sim, edges(100..105)).edges, 1015);
            let salvaged = Disks::of(&mut sim.machines).salvage_quarantines();
            assert_eq!((salvaged.graphs["compat"].edges, salvaged.losses), (lost.edges, Vec::new()));
        },
    );
}

/// It was named only by an earlier recovery, and its log has never been cut.
#[test]
fn a_late_log_with_entries_that_a_recovery_has_gone_on_without_is_not_overwritten() {
    let (mut sim, [a, b, c]) = start(Cluster::of_size(3));
    sim.machines.world.cut_power(c);
    let lost = publish(&mut sim, edges(10..20));
    stop_all(&mut sim);
    let last_copy = sim.machines.world.disk(a).copy();
    [a, b].into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
    sim.machines.force_recovery(&[]);
    sim.await_health();
    sim.machines.world.cut_power(a);
    sim.machines.world.disk(a).restore(&last_copy);
    sim.machines.start(a);
    sim.run_for(5 * SECOND);
    sim.await_health();
    assert_eq!(nodes_with_quarantine(&mut sim), [a.0]);
    assert_eq!(Disks::of(&mut sim.machines).salvage_quarantines().graphs["compat"].edges, lost.edges);
}

#[test]
fn drops_moves_restarts_and_a_recovery_that_loses_nothing_leave_no_quarantine() {
    side_by_side([false, true], |is_forced| {
        let (mut sim, [.., away]) = start(Cluster { spread_from_bytes: Some(1), ..cutting(3) });
        publish(&mut sim, edges(1000..1100));
        sim.run_for(5 * SECOND);
        if is_forced {
            sim.machines.force_recovery(&[]);
            sim.await_health();
        }
        send(&mut sim, Method::PUT, "/v1/graphs/offers", r#"{"measure": "matching"}"#);
        fill_offers(&mut sim, 2);
        let (old_disk, move_count) = (sim.machines.world.disk(away).copy(), sim.machines.layouts.migrations.len());
        assert_eq!(send(&mut sim, Method::DELETE, "/v1/graphs/offers?purge=true", "").0, 200);
        (0..9).for_each(|_| sim.make(Change::AddWorker));
        sim.change_producer();
        for first in (2000..2300).step_by(50) {
            publish(&mut sim, edges(first..first + 50));
            sim.run_for(5 * SECOND);
        }
        assert!(sim.machines.layouts.migrations.len() > move_count);
        // It has missed all of that.
        stop_all(&mut sim);
        sim.machines.world.disk(away).restore(&old_disk);
        sim.machines.start_all();
        sim.run_for(30 * SECOND);
        assert_eq!(nodes_with_quarantine(&mut sim), [0; 0]);
        let files = sim.machines.world.disk(away).copy().0;
        assert!(
            old_disk.0.keys().all(|name| !name.starts_with("0-") || !files.contains_key(name)),
            "{:?}",
            files.keys()
        );
    });
}

/// Three manual batches, each with a checkpoint, of `count` edges from `first` on.
fn three_batches(sim: &mut Simulation, first: u64, count: u64) {
    for turn in 0..3 {
        sim.save(edges(first + turn * count..first + (turn + 1) * count));
        let Answer::Closed(batch) = sim.ask(NodeId(0), Ask::CloseBatch) else { panic!("it is not closed") };
        sim.summary_through(batch);
        sim.run_for(5 * SECOND);
    }
}

/// The log nodes have gone back while node 3 was away, and have come to checkpoints of the same names. Its return has stopped them.
fn stopped_beside_namesakes(later_rounds: u64) -> Simulation {
    let (mut sim, away) = (Simulation::start(&Cluster { manual_batches: true, ..cutting(4) }, 1), NodeId(3));
    sim.hold_batch_open();
    sim.await_health();
    sim.run_for(3 * SECOND);
    let old_disks = [0, 1, 2].map(|node| (NodeId(node), sim.machines.world.disk(NodeId(node)).copy()));
    three_batches(&mut sim, 1000, 60);
    stop_all(&mut sim);
    for (node, disk) in old_disks {
        sim.machines.world.disk(node).restore(&disk);
        sim.machines.start(node);
    }
    sim.run_for(40 * SECOND);
    sim.change_producer();
    (0..later_rounds).for_each(|round| three_batches(&mut sim, 2000 + 150 * round, 50));
    sim.machines.start(away);
    sim.run_for(15 * SECOND);
    assert!(send(&mut sim, Method::GET, "/v1/status", "").1.contains("old copies"));
    sim
}

#[test]
fn a_recovery_after_a_rollback_uses_no_checkpoint_of_the_other_side_that_has_the_same_name() {
    let mut sim = stopped_beside_namesakes(1);
    let mut disks = Disks::of(&mut sim.machines);
    let names = |node| Vec::from_iter(disks.0[&NodeId(node)].0.keys().filter(|it| it.ends_with(".checkpoint")));
    assert!(names(3).iter().any(|name| names(0).contains(name)), "{:?} {:?}", names(3), names(0));
    // A salvage looks at the folders in the order in which they are given.
    let first = disks.0.remove(&NodeId(0)).unwrap();
    disks.0.insert(NodeId(4), first);
    [1, 2]
        .into_iter()
        .for_each(|node| disks.0.get_mut(&NodeId(node)).unwrap().0.retain(|it, _| !it.ends_with(".checkpoint")));
    assert_eq!(disks.salvage().graphs["compat"].edges, 150);

    sim.machines.force_recovery(&[]);
    sim.run_for(60 * SECOND);
    let expected = Vec::from_iter((2000..2150).map(|id| (id, id)));
    for node in [0, 1, 2].map(NodeId) {
        sim.await_health();
        sim.machines.world.cut_power(node);
        sim.run_for(30 * SECOND);
        let pairs = sim.ask(NodeId((node.0 + 1) % 3), Ask::Read(What::Pairs, When::Newest));
        assert!(matches!(&pairs, Answer::Result(_, Content::Pairs(pairs)) if *pairs == expected), "{pairs:?}");
        sim.machines.start(node);
    }
    assert_eq!(nodes_with_quarantine(&mut sim), [3]);
}

#[test]
fn a_witness_removes_nothing_for_a_cluster_that_has_lost_what_it_has_seen() {
    let mut sim = stopped_beside_namesakes(2);
    let files = sim.machines.world.disk(NodeId(3)).copy().0;
    assert!(files.keys().any(|name| name.starts_with("0-") && name.contains("-3.")), "{:?}", files.keys());
}

#[test]
fn a_recovery_after_a_rollback_uses_no_namesake_from_a_worker_that_is_no_witness() {
    let mut sim = Simulation::start(&Cluster { manual_batches: true, ..cutting(16) }, 1);
    sim.hold_batch_open();
    sim.await_health();
    sim.run_for(3 * SECOND);
    let nodes = Vec::from_iter((0..16).map(NodeId));
    let old_disks = Vec::from_iter(nodes.iter().map(|&node| (node, sim.machines.world.disk(node).copy())));
    three_batches(&mut sim, 1000, 60);
    stop_all(&mut sim);
    let mut has_last =
        |node| sim.machines.world.disk(node).copy().0.keys().any(|it| it.starts_with("0-") && it.contains("-3."));
    let away = nodes.into_iter().rfind(|&node| has_last(node)).unwrap();
    assert!(away.0 > 10);
    for (node, disk) in old_disks.into_iter().filter(|&(node, _)| node != away) {
        sim.machines.world.disk(node).restore(&disk);
        sim.machines.start(node);
    }
    sim.run_for(40 * SECOND);
    sim.change_producer();
    three_batches(&mut sim, 2000, 50);
    sim.machines.start(away);
    sim.run_for(15 * SECOND);
    assert!(send(&mut sim, Method::GET, "/v1/status", "").1.contains("old copies"));

    sim.machines.force_recovery(&[]);
    sim.await_health();
    let (pairs, expected) = (Ask::Read(What::Pairs, When::Newest), Vec::from_iter((2000..2150).map(|id| (id, id))));
    let pairs = sim.ask(NodeId(0), pairs);
    assert!(matches!(&pairs, Answer::Result(_, Content::Pairs(pairs)) if *pairs == expected), "{pairs:?}");
    assert_eq!(nodes_with_quarantine(&mut sim), [away.0]);
}
