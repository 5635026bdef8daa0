//! Whichever disks go back and return, an id means one entry, the graph is of one side, and the other side's files stay.

use std::collections::BTreeMap;

use axum::http::Method;
use fastrand::Rng;
use roundhouse_consensus::StoredLog;
use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Answer, Ask, Content, Simulation, Snapshot, What, When};
use roundhouse_sim_machine::{DiskCopy, SimDisk};

use super::histories::{SECOND, cutting, stop_all};
use crate::cases::side_by_side;

const LOG_NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// A cluster that has gone back to a snapshot, and has then gone another way.
struct Fork {
    sim: Simulation,
    common: Snapshot,
    /// The disks at the end of the earlier side.
    earlier: Snapshot,
    /// The nodes that have kept those, and are down or cut off.
    away: Vec<NodeId>,
    /// The ids that the later side has paired with themselves.
    later_ids: Vec<u64>,
}

/// What one side does: how often it elects a leader, and how many batches it then saves.
#[derive(Clone, Copy, Debug)]
struct Course {
    elections: u64,
    batches: u64,
}

/// Saves a batch of 50 edges for each of `count` turns, with time for a checkpoint, and adds them to `ids`.
pub fn save_batches(sim: &mut Simulation, first: u64, count: u64, ids: &mut Vec<u64>) {
    sim.change_producer();
    for turn in 0..count {
        let new = first + 50 * turn..first + 50 * turn + 50;
        let batch = sim.save(new.clone().map(|id| Update::insert(id, id)).collect()).batch;
        while sim.machines.plan.cluster().manual_batches
            && !matches!(sim.ask(NodeId(0), Ask::CloseBatch), Answer::Closed(_))
        {}
        sim.summary_through(batch);
        sim.run_for(3 * SECOND);
        ids.extend(new);
    }
}

fn follow(sim: &mut Simulation, Course { elections, batches }: Course, first: u64, ids: &mut Vec<u64>) {
    for _ in 0..elections {
        LOG_NODES.into_iter().for_each(|node| sim.machines.world.cut_power(node));
        LOG_NODES.into_iter().for_each(|node| sim.machines.start(node));
        sim.run_for(13 * SECOND);
    }
    save_batches(sim, first, batches, ids);
}

impl Fork {
    /// The nodes that `stays_away` picks by their disks miss the later side. They have no log, and are too few to have all copies of a file.
    fn of(
        cluster: &Cluster,
        seed: u64,
        [earlier_course, later_course]: [Course; 2],
        is_cut_off: bool,
        mut stays_away: impl FnMut(NodeId, &DiskCopy) -> bool,
    ) -> Self {
        let (mut sim, mut earlier_ids) = (Simulation::start(cluster, seed), Vec::new());
        sim.hold_batch_open();
        sim.await_health();
        save_batches(&mut sim, 0, 1, &mut earlier_ids);
        let (common, mut later_ids) = (sim.machines.snapshot(), earlier_ids.clone());
        follow(&mut sim, earlier_course, 1000, &mut earlier_ids);
        let earlier = sim.machines.snapshot();
        let workers = earlier.disks.iter().filter(|(_, files)| files.0.keys().all(|it| !it.starts_with("log-entries")));
        let away =
            Vec::from_iter(workers.rev().filter(|&(&node, files)| stays_away(node, files)).map(|it| *it.0).take(2));
        let back = Vec::from_iter(earlier.disks.keys().copied().filter(|node| !away.contains(node)));
        match is_cut_off {
            true => sim.machines.world.partition(&away, &back),
            false => stop_all(&mut sim),
        }
        back.iter().for_each(|&node| sim.machines.put_back(node, &common));
        sim.machines.world.lose_frames_in_flight();
        back.iter().for_each(|&node| sim.machines.start(node));
        sim.run_for(30 * SECOND);
        follow(&mut sim, later_course, 2000, &mut later_ids);
        Self { sim, common, earlier, away, later_ids }
    }

    /// Fails if two disks, of either side, have different entries under one id.
    fn assert_ids_mean_one_entry(&mut self) {
        let (now, mut seen) = (self.sim.machines.snapshot(), BTreeMap::new());
        for files in [&self.common, &self.earlier, &now].into_iter().flat_map(|it| it.disks.values()) {
            let disk = SimDisk::new(0);
            disk.restore(files);
            for (id, checksum) in StoredLog::open(disk.mount()).unwrap().checksums().unwrap() {
                assert_eq!(*seen.entry(id).or_insert(checksum), checksum, "two entries have the id {id}");
            }
        }
    }

    /// Fails unless `node` has the newest checkpoints that only the earlier side had made, wherever they are now.
    fn assert_keeps_its_checkpoints(&mut self, node: NodeId) {
        let end = |bytes: &[u8]| bytes.last_chunk::<24>().copied();
        let now = self.sim.machines.world.disk(node).copy().0;
        for (name, bytes) in &self.earlier.disks[&node].0 {
            let is_common = self.common.disks.values().any(|files| files.0.get(name) == Some(bytes));
            if name.ends_with(".checkpoint") && !name.contains("earlier") && !is_common {
                assert!(now.values().any(|other| end(other) == end(bytes)), "node {node} has deleted {name}");
            }
        }
    }

    fn is_stopped(&mut self) -> bool {
        let mut reply = self.sim.machines.send_plain(NodeId(0), Method::GET, "/v1/status", String::new()).unwrap();
        self.sim.run_for(10 * SECOND);
        reply.poll().flatten().flatten().is_some_and(|(.., body)| body.contains("old copies"))
    }
}

/// Fails unless the pairs are those of `ids` after one more batch, also when all cells have loaded their checkpoints again.
pub fn assert_goes_on_from(sim: &mut Simulation, mut ids: Vec<u64>) {
    sim.await_health();
    save_batches(sim, 9000, 1, &mut ids);
    let expected = Vec::from_iter(ids.into_iter().map(|id| (id, id)));
    for _ in 0..2 {
        sim.await_health();
        let pairs = sim.ask(NodeId(0), Ask::Read(What::Pairs, When::Newest));
        assert!(
            matches!(&pairs, Answer::Result(_, Content::Pairs(it)) if *it == expected),
            "sides are mixed: {pairs:?}"
        );
        stop_all(sim);
        sim.machines.start_all();
    }
}

fn any_fork(rng: &mut Rng) -> Fork {
    let cluster = Cluster { manual_batches: rng.bool(), ..cutting([3, 4, 5, 13][rng.usize(..4)]) };
    let courses = [(); 2].map(|()| Course { elections: rng.u64(..3), batches: rng.u64(1..4) });
    let (seed, mut coins) = (rng.u64(..), rng.fork());
    eprintln!("{} nodes, manual: {}, {courses:?}", cluster.nodes.len(), cluster.manual_batches);
    Fork::of(&cluster, seed, courses, false, |node, _| node.0 + 1 == cluster.nodes.len() as u32 || coins.u8(..4) == 0)
}

/// More are tried with `ROUNDHOUSE_FORKS=count`.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("ROUNDHOUSE_FORKS").map_or(12, |count| count.parse().unwrap())
}

#[test]
fn the_two_sides_of_a_fork_never_use_one_id_for_different_entries() {
    side_by_side(seeds(), |seed| any_fork(&mut Rng::with_seed(seed)).assert_ids_mean_one_entry());
}

#[test]
fn one_log_of_the_other_side_never_overrules_most_voters_and_nothing_of_that_side_is_deleted() {
    side_by_side(seeds(), |seed| {
        let rng = &mut Rng::with_seed(1000 + seed);
        let (mut fork, node) = (any_fork(rng), LOG_NODES[rng.usize(..3)]);
        let (is_all_stopped, is_damaged) = (rng.bool(), rng.u8(..3) == 0);
        if is_all_stopped {
            stop_all(&mut fork.sim);
        }
        fork.sim.machines.put_back(node, &fork.earlier);
        if is_damaged {
            fork.sim.machines.world.disk(node).corrupt(|name| name.starts_with("log-"));
        }
        fork.sim.machines.start_all();
        fork.sim.run_for(30 * SECOND);
        assert!(fork.is_stopped(), "it goes on as if nothing were lost");
        fork.sim.machines.force_recovery(&[]);
        assert_goes_on_from(&mut fork.sim, fork.later_ids.clone());
        for away in fork.away.clone().into_iter().chain([node]) {
            fork.assert_keeps_its_checkpoints(away);
        }
        let files = fork.sim.machines.world.disk(node).copy().0;
        assert!(is_damaged || files.keys().any(|it| it.starts_with("quarantine/foreign/log-")), "its log is deleted");
    });
}

#[test]
fn a_recovery_that_is_forced_before_any_stop_takes_no_checkpoint_of_the_other_side() {
    side_by_side(seeds(), |seed| {
        let mut fork = any_fork(&mut Rng::with_seed(2000 + seed));
        fork.sim.machines.force_recovery(&[]);
        assert_goes_on_from(&mut fork.sim, fork.later_ids.clone());
        fork.away.clone().into_iter().for_each(|node| fork.assert_keeps_its_checkpoints(node));
    });
}

fn has_third_batch(files: &DiskCopy) -> bool {
    files.0.keys().any(|it| it.starts_with("0-") && it.contains("-3."))
}

#[test]
fn a_worker_that_was_only_cut_off_stops_the_cluster_and_removes_nothing_for_it() {
    side_by_side([0, 1], |elections| {
        let courses = [Course { elections, batches: 2 }, Course { elections: 0, batches: 8 }];
        let (cluster, mut is_found) = (Cluster { manual_batches: true, ..cutting(16) }, false);
        let mut fork = Fork::of(&cluster, 1, courses, true, |_, files| {
            let is_witness = files.0.contains_key("witnessed");
            !is_witness && has_third_batch(files) && !std::mem::replace(&mut is_found, true)
        });
        fork.sim.machines.world.heal();
        fork.sim.run_for(15 * SECOND);
        fork.assert_keeps_its_checkpoints(fork.away[0]);
        assert!(fork.is_stopped(), "it goes on as if nothing were lost");
        fork.sim.machines.force_recovery(&[]);
        assert_goes_on_from(&mut fork.sim, fork.later_ids.clone());
        fork.assert_keeps_its_checkpoints(fork.away[0]);
    });
}

/// Both sides have come to checkpoints of the same names. The last node that has the earlier one has been away, and has no bookmark.
fn beside_a_namesake(node_count: u32) -> Fork {
    let (cluster, course) =
        (Cluster { manual_batches: true, ..cutting(node_count) }, Course { elections: 0, batches: 2 });
    let mut is_found = false;
    let mut fork = Fork::of(&cluster, 1, [course; 2], false, |_, files| {
        has_third_batch(files) && !std::mem::replace(&mut is_found, true)
    });
    let disk = fork.sim.machines.world.disk(fork.away[0]);
    let mut files = disk.copy();
    files.0.retain(|name, _| !["bookmark", "witnessed"].contains(&&name[..]));
    disk.restore(&files);
    fork
}

#[test]
fn a_checkpoint_of_the_other_side_stops_the_cluster_although_its_node_has_no_bookmark() {
    side_by_side([6, 16], |node_count| {
        let mut fork = beside_a_namesake(node_count);
        fork.sim.machines.start_all();
        fork.sim.run_for(15 * SECOND);
        assert!(fork.is_stopped(), "it goes on as if nothing were lost");
        fork.sim.machines.force_recovery(&[]);
        assert_goes_on_from(&mut fork.sim, fork.later_ids.clone());
        fork.assert_keeps_its_checkpoints(fork.away[0]);
    });
}

#[test]
fn a_graph_whose_own_checkpoint_is_lost_never_goes_on_from_the_other_sides_of_the_same_name() {
    let Fork { mut sim, away, .. } = beside_a_namesake(6);
    stop_all(&mut sim);
    for node in sim.machines.nodes().into_iter().filter(|node| !away.contains(node)) {
        let mut files = sim.machines.world.disk(node).copy();
        files.0.retain(|name, _| !name.starts_with("0-"));
        sim.machines.world.disk(node).restore(&files);
    }
    sim.machines.force_recovery(&[]);
    sim.run_for(60 * SECOND);
    let pairs = sim.ask(NodeId(0), Ask::Read(What::Pairs, When::Newest));
    assert!(!matches!(pairs, Answer::Result(..)), "it shows the other side's: {pairs:?}");
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "disagree at"]
fn a_worker_that_runs_on_while_all_others_go_back_mixes_nothing_into_their_results() {
    for runner in (11..16).map(NodeId) {
        let cluster = Cluster { manual_batches: true, spread_from_bytes: Some(1), ..Cluster::of_size(16) };
        let (mut sim, mut ids) = (Simulation::start(&cluster, 1), Vec::new());
        sim.hold_batch_open();
        sim.await_health();
        save_batches(&mut sim, 0, 2, &mut ids);
        let common = sim.machines.snapshot();
        save_batches(&mut sim, 1000, 1, &mut Vec::new());
        common.disks.keys().filter(|&&node| node != runner).for_each(|&node| sim.machines.put_back(node, &common));
        sim.machines.world.lose_frames_in_flight();
        sim.machines.start_all();
        sim.run_for(5 * SECOND);
        sim.change_producer();
        let write = sim.draft((2000..2050).map(|id| Update::insert(id, id)).collect());
        let Answer::Saved(receipt) = sim.ask(NodeId(0), write) else { continue };
        sim.ask(NodeId(0), Ask::CloseBatch);
        sim.run_for(5 * SECOND);
        let expected = Vec::from_iter(ids.into_iter().chain(2000..2050).map(|id| (id, id)));
        for gateway in sim.machines.gateways() {
            let pairs = sim.ask(gateway, Ask::Read(What::Pairs, When::AtLeast(receipt.batch)));
            assert!(!matches!(&pairs, Answer::Result(_, Content::Pairs(it)) if *it != expected), "sides are mixed");
        }
    }
}
