//! Recoveries whose only good log is on a node that the other logs have never heard of, or that has no vote in its own.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::{Cluster, NodeConfig, Pending, Plan};
use roundhouse_sim::{Answer, Change, Simulation};
use roundhouse_sim_machine::DiskCopy;

use super::{carry_on, edges, log_of, publish, recover_from, send, start};

const MINUTE: Duration = Duration::from_secs(60);

fn replace(sim: &mut Simulation, node: u32) {
    sim.make(Change::ReplaceLogNode(NodeId(node)));
    sim.machines.mark_left();
    sim.await_health();
}

fn grown_from_one() -> Simulation {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    publish(&mut sim, edges(0..10));
    (1..3).for_each(|_| sim.make(Change::AddWorker));
    sim.await_health();
    sim
}

/// Forces a recovery without `lost`, and starts `late` a minute after the others.
fn recover(mut sim: Simulation, lost: &[u32], late: u32) {
    sim.machines.force_recovery(&Vec::from_iter(lost.iter().copied().map(NodeId)));
    sim.machines.start_all();
    sim.machines.world.kill(NodeId(late));
    sim.run_for(MINUTE);
    sim.machines.start_all();
    carry_on(&mut sim, &[]);
    sim.await_health();
}

#[test]
fn a_survivor_that_came_by_a_replacement_is_waited_for() {
    for (replaced, lost, survivor) in
        [(&[2][..], [0, 1], 3), (&[0], [1, 2], 3), (&[2, 3], [0, 1], 4), (&[1, 2], [0, 3], 4)]
    {
        let (mut sim, _) = start(Cluster::of_size(3));
        replaced.iter().for_each(|&node| replace(&mut sim, node));
        recover(sim, &lost, survivor);
    }
}

#[test]
fn a_survivor_that_came_by_a_replacement_is_waited_for_by_one_whose_log_is_older() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    sim.await_health();
    let old_disk = sim.machines.world.disk(NodeId(0)).copy();
    replace(&mut sim, 2);
    publish(&mut sim, edges(0..10));
    sim.run_for(Duration::from_secs(2));
    sim.machines.world.cut_power(NodeId(0));
    sim.machines.world.disk(NodeId(0)).restore(&old_disk);
    recover(sim, &[1], 3);
}

#[test]
fn a_survivor_that_joined_a_cluster_of_one_is_waited_for() {
    recover(grown_from_one(), &[0, 2], 1);
    recover(grown_from_one(), &[0, 1], 2);
}

#[test]
fn a_majority_of_the_configured_log_nodes_is_enough_whatever_the_log_has_missed() {
    let (mut sim, _) = start(Cluster::of_size(3));
    let old_disk = sim.machines.world.disk(NodeId(1)).copy();
    replace(&mut sim, 2);
    sim.machines.destroy(NodeId(0));
    sim.machines.world.cut_power(NodeId(1));
    sim.machines.world.disk(NodeId(1)).restore(&old_disk);
    sim.machines.force_recovery(&[0, 3].map(NodeId));
    sim.machines.start_all();
    carry_on(&mut sim, &[]);
}

/// An empty log says that the first node is alone. Only that node's own report adds those that may have joined it.
#[test]
fn two_emptied_nodes_of_such_a_cluster_start_no_second_log() {
    assert_refuses_writes_if_emptied(&mut grown_from_one(), [0, 2]);
}

/// The configuration still names it. With two of the first nodes replaced, an empty log could also change its voters.
#[test]
fn two_emptied_nodes_wait_for_one_that_was_once_named_as_lost() {
    for (replaced, emptied, returned) in [(&[][..], [0, 1], 2), (&[1, 2], [0, 3], 4)] {
        let (mut sim, _) = start(Cluster::of_size(3));
        replaced.iter().for_each(|&node| replace(&mut sim, node));
        sim.machines.force_recovery(&[NodeId(returned)]);
        sim.machines.start_all();
        sim.await_health();
        sim.change_producer();
        assert_refuses_writes_if_emptied(&mut sim, emptied);
        recover(sim, &emptied, returned);
    }
}

/// Stops all nodes, and starts only those that are `emptied`.
fn assert_refuses_writes_if_emptied(sim: &mut Simulation, emptied: [u32; 2]) {
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    for node in emptied.map(NodeId) {
        sim.machines.world.disk(node).wipe();
        sim.machines.start(node);
    }
    sim.run_for(MINUTE);
    let write = sim.draft(edges(10..20));
    let answer = sim.ask(NodeId(0), write);
    assert!(matches!(answer, Answer::Error(503, _)), "{answer:?}");
}

/// Has node 3 begin to replace node 2, and returns the log that it has after `write_count` writes, unless it is done by then.
fn replace_until(mut sim: Simulation, write_count: usize) -> Option<(Simulation, DiskCopy)> {
    sim.begin(Change::ReplaceLogNode(NodeId(2)));
    let mut logs = vec![DiskCopy::default()];
    while logs.len() <= write_count && sim.is_operating() {
        sim.step();
        let log = log_of(&mut sim, NodeId(3));
        // Until then it lacks the edges.
        let has_entries = log.0.values().any(|bytes| bytes.len() > 1_000);
        logs.extend(Some(log).filter(|log| has_entries && log.0 != logs[logs.len() - 1].0));
    }
    logs.pop().filter(|_| sim.is_operating()).map(|log| (sim, log))
}

fn recover_from_each_step(prepare: fn(&mut Simulation)) {
    let mut step_count = 0;
    for (mut sim, log) in (1..=5).map_while(|count| replace_until(start(Cluster::of_size(3)).0, count)) {
        prepare(&mut sim);
        recover_from(&mut sim, NodeId(3), log);
        await_change(&mut sim);
        carry_on(&mut sim, &[]);
        sim.await_health();
        step_count += 1;
    }
    assert_eq!(step_count, 5, "they go from before the new node has a vote until after the old has none");
}

fn await_change(sim: &mut Simulation) {
    while sim.is_operating() {
        assert!(sim.machines.world.now() < 5 * MINUTE, "the replacement never ends");
        sim.step();
    }
}

#[test]
fn a_recovery_in_the_middle_of_a_replacement_can_go_on_from_the_new_node() {
    recover_from_each_step(|sim| mark_replacing(sim, 2));
}

/// Says in the configuration that the newest node is to replace `old`, as the command does.
fn mark_replacing(sim: &mut Simulation, old: u32) {
    let mut cluster = sim.machines.plan.cluster().clone();
    cluster.nodes.last_mut().unwrap().pending = Some(Pending::Replace(NodeId(old)));
    sim.machines.plan = Arc::new(Plan::new(&cluster).unwrap());
}

#[test]
fn a_recovery_can_go_on_from_a_copy_of_the_log_taken_in_the_middle_of_a_replacement() {
    recover_from_each_step(|sim| {
        await_change(sim);
        sim.machines.mark_left();
    });
}

/// Node 0 could be elected, but it lacks the edges.
#[test]
fn a_voter_with_an_older_log_gives_way_to_a_node_that_has_no_vote_yet() {
    let mut sim = Simulation::start(&Cluster::of_size(3), 1);
    sim.await_health();
    let old_disk = sim.machines.world.disk(NodeId(0)).copy();
    publish(&mut sim, edges(0..10));
    let (mut sim, log) = replace_until(sim, 1).unwrap();
    mark_replacing(&mut sim, 2);
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    sim.machines.world.disk(NodeId(0)).restore(&old_disk);
    sim.machines.world.disk(NodeId(3)).restore(&log);
    sim.machines.force_recovery(&[1, 2].map(NodeId));
    sim.machines.start_all();
    await_change(&mut sim);
    carry_on(&mut sim, &[]);
    sim.await_health();
}

/// Replaces node 2 by 3, and lists node 4 to replace `old`, as a command does that is then interrupted. Returns a log from before.
fn replace_and_list_the_next(old: u32) -> (Simulation, DiskCopy) {
    let (mut sim, _) = start(Cluster::of_size(3));
    let old_log = log_of(&mut sim, NodeId(0));
    replace(&mut sim, 2);
    let mut cluster = sim.machines.plan.cluster().clone();
    cluster.nodes.push(NodeConfig { id: NodeId(4), address: "node4:7300".into(), ..cluster.nodes[3].clone() });
    sim.machines.plan = Arc::new(Plan::new(&cluster).unwrap());
    mark_replacing(&mut sim, old);
    (sim, old_log)
}

#[test]
fn a_replacement_that_the_log_has_missed_does_not_take_the_new_node_of_the_next() {
    let (mut sim, old_log) = replace_and_list_the_next(1);
    recover_from(&mut sim, NodeId(0), old_log);
    sim.run_for(MINUTE);
    // The other two are a majority only if node 3 has its vote again.
    [1, 4].into_iter().for_each(|node| sim.machines.destroy(NodeId(node)));
    carry_on(&mut sim, &[]);
}

#[test]
fn a_missed_replacement_does_not_wait_for_a_node_that_was_to_replace_its_own_and_never_starts() {
    let (mut sim, old_log) = replace_and_list_the_next(3);
    sim.machines.destroy(NodeId(4));
    sim.machines.world.cut_power(NodeId(0));
    let mut files = sim.machines.world.disk(NodeId(0)).copy();
    files.0.retain(|name, _| !name.starts_with("log-"));
    files.0.extend(old_log.0);
    sim.machines.world.disk(NodeId(0)).restore(&files);
    sim.machines.force_recovery(&[1, 3, 4].map(NodeId));
    sim.machines.start_all();
    sim.run_for(MINUTE);
    sim.machines.destroy(NodeId(1));
    carry_on(&mut sim, &[]);
}

/// The log is from before node 3 replaced node 1. Node 4 is to replace node 2, so neither of those is the one to take.
#[test]
fn a_lost_replacement_is_made_again_beside_an_unfinished_one() {
    let (mut sim, _) = start(Cluster::of_size(3));
    let old_log = log_of(&mut sim, NodeId(0));
    replace(&mut sim, 1);
    sim.begin(Change::ReplaceLogNode(NodeId(2)));
    mark_replacing(&mut sim, 2);
    recover_from(&mut sim, NodeId(0), old_log);
    await_change(&mut sim);
    carry_on(&mut sim, &[]);
    sim.await_health();
}

/// The log is from before node 2 was added. The leader's configuration still has node 3 as joining, and not node 0 as left.
#[test]
fn a_lost_addition_is_made_again_beside_an_unfinished_change() {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    publish(&mut sim, edges(0..10));
    sim.make(Change::AddWorker);
    sim.run_for(Duration::from_secs(2));
    let old_log = log_of(&mut sim, NodeId(1));
    sim.make(Change::AddWorker);
    sim.begin(Change::ReplaceLogNode(NodeId(0)));
    mark_replacing(&mut sim, 0);
    recover_from(&mut sim, NodeId(1), old_log);
    await_change(&mut sim);
    carry_on(&mut sim, &[]);
    sim.await_health();
}

/// The log is from before node 1 was added, and the leader's configuration has node 2 as joining.
#[test]
fn a_lost_addition_is_made_again_if_another_is_finished_first() {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    publish(&mut sim, edges(0..10));
    sim.run_for(Duration::from_secs(2));
    let old_log = log_of(&mut sim, NodeId(0));
    sim.make(Change::AddWorker);
    sim.begin(Change::AddWorker);
    let mut cluster = sim.machines.plan.cluster().clone();
    cluster.nodes[2].pending = Some(Pending::Add);
    sim.machines.plan = Arc::new(Plan::new(&cluster).unwrap());
    recover_from(&mut sim, NodeId(0), old_log);
    await_change(&mut sim);
    carry_on(&mut sim, &[]);
    sim.await_health();
}

/// A byte of the entry that founds the cluster.
const HOLE_AT: usize = 600;

/// Only node 0 has the later edges. They lie behind a hole, which node 1 can fill.
fn recovery_with_a_hole() -> Simulation {
    let mut sim = stopped_with_a_hole(3, NodeId(1));
    sim.machines.force_recovery(&[NodeId(2)]);
    sim.machines.start_all();
    sim
}

/// The node that is `behind` lacks the later edges, and has the entry that is damaged on node 0.
fn stopped_with_a_hole(size: u32, behind: NodeId) -> Simulation {
    let (mut sim, _) = start(Cluster::of_size(size));
    sim.machines.world.cut_power(behind);
    publish(&mut sim, edges(10..20));
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    let mut files = sim.machines.world.disk(NodeId(0)).copy();
    let logs = files.0.iter_mut().filter(|(name, _)| name.starts_with("log-")).map(|(_, bytes)| bytes);
    logs.max_by_key(|bytes| bytes.len()).unwrap()[HOLE_AT] ^= 1;
    sim.machines.world.disk(NodeId(0)).restore(&files);
    sim
}

#[test]
fn a_damaged_log_is_mended_by_a_standby_that_starts_late() {
    let (standby, lost) = (NodeId(3), [1, 2].map(NodeId));
    let mut sim = stopped_with_a_hole(4, standby);
    lost.into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
    sim.machines.force_recovery(&lost);
    sim.machines.start_all();
    sim.machines.world.kill(standby);
    sim.run_for(MINUTE);
    sim.machines.world.set_slowness(NodeId(0), 300);
    sim.machines.start_all();
    sim.change_producer();
    assert_eq!(publish(&mut sim, edges(100..105)).edges, 25);
}

fn mend_with_steps_of(slowness_ms: u64) {
    let mut sim = recovery_with_a_hole();
    sim.machines.world.set_slowness(NodeId(0), slowness_ms);
    if slowness_ms > 1_000 {
        sim.run_for(MINUTE);
        sim.machines.world.set_slowness(NodeId(0), 0);
    }
    sim.change_producer();
    assert_eq!(publish(&mut sim, edges(100..105)).edges, 25);
}

#[test]
fn a_damaged_log_has_time_to_be_mended() {
    mend_with_steps_of(300);
}

#[test]
fn a_damaged_log_is_mended_however_long_each_step_takes() {
    [5_000, 10_000].into_iter().for_each(mend_with_steps_of);
}

/// Node 1 can never read what lies at `bad_at`. As node 0 starts, it can read nothing for a moment.
fn mend_while_reads_fail(bad_at: u64) {
    for failing_ms in [20, 50, 100, 200, 500, 2_000, 8_000] {
        let mut sim = recovery_with_a_hole();
        let is_bad = move |name: &str, at: Range<u64>| name.starts_with("log-entries-") && at.contains(&bad_at);
        sim.machines.world.kill(NodeId(0));
        sim.machines.world.disk(NodeId(1)).fail_reads(is_bad);
        sim.run_for(MINUTE);
        sim.machines.world.disk(NodeId(1)).fail_reads(|name, _| name.starts_with("log-entries-"));
        sim.machines.start_all();
        sim.run_for(Duration::from_millis(failing_ms));
        sim.machines.world.disk(NodeId(1)).fail_reads(is_bad);
        sim.run_for(MINUTE);
        sim.change_producer();
        assert_eq!(publish(&mut sim, edges(100..105)).edges, 25, "after {failing_ms} ms");
    }
}

#[test]
fn a_damaged_log_is_mended_if_the_reads_of_the_node_that_can_do_it_fail_for_a_moment() {
    mend_while_reads_fail(u64::MAX);
}

#[test]
fn a_damaged_log_is_mended_by_a_node_that_has_a_bad_sector_in_another_entry() {
    const HEADER_BYTES: usize = 24;
    let log = recovery_with_a_hole().machines.log_of(NodeId(1));
    let file = log.0.values().max_by_key(|bytes| bytes.len()).unwrap();
    let next = |&at: &usize| {
        let record_bytes = u32::from_le_bytes(file.get(at + 12..at + 16)?.try_into().unwrap());
        Some(at + HEADER_BYTES + record_bytes as usize)
    };
    // Seals and records take turns after the record with the hole.
    let frames = Vec::from_iter(std::iter::successors(Some(0), next).filter(|&at| at > HOLE_AT));
    let (seals, header, body) = ([frames[0], frames[10]], frames[11], frames[5] + HEADER_BYTES);
    seals.into_iter().chain([header, body]).for_each(|at| mend_while_reads_fail(at as u64 + 10));
}

/// The state at a cut still needs the entries before it. Only a later entry says that a checkpoint has taken their place.
#[test]
fn a_log_that_ends_at_its_cut_goes_on_from_the_checkpoint() {
    for size in [1, 3] {
        let mut sim = Simulation::start(&Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(size) }, 1);
        publish(&mut sim, edges(0..10));
        sim.run_for(Duration::from_secs(2));
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
        let mut log = log_of(&mut sim, NodeId(0));
        log.0.retain(|name, _| !name.starts_with("log-entries-"));
        recover_from(&mut sim, NodeId(0), log);
        carry_on(&mut sim, &[]);
    }
}

#[test]
fn a_log_that_ends_at_its_cut_goes_on_from_a_checkpoint_that_only_lost_nodes_have() {
    let mut sim = Simulation::start(&Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(3) }, 1);
    publish(&mut sim, edges(0..10));
    sim.run_for(Duration::from_secs(2));
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    let mut log = log_of(&mut sim, NodeId(0));
    log.0.retain(|name, _| !name.starts_with("log-entries-"));
    sim.machines.world.disk(NodeId(0)).wipe();
    recover_from(&mut sim, NodeId(0), log);
    carry_on(&mut sim, &[]);
}

/// Forces a recovery of a lone node whose log `harm` has left without its beginning, saves some edges, and restarts the node.
fn start_anew_and_restart(harm: impl FnOnce(&mut DiskCopy)) {
    let mut sim = Simulation::start(&Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(1) }, 1);
    publish(&mut sim, edges(0..10));
    sim.run_for(Duration::from_secs(2));
    sim.machines.world.cut_power(NodeId(0));
    let mut log = log_of(&mut sim, NodeId(0));
    harm(&mut log);
    recover_from(&mut sim, NodeId(0), log);
    let before = publish(&mut sim, edges(100..105)).edges;
    sim.run_for(Duration::from_secs(2));
    sim.machines.world.cut_power(NodeId(0));
    sim.machines.start_all();
    assert_eq!(publish(&mut sim, edges(200..205)).edges, before + 5);
}

#[test]
fn a_cluster_that_starts_anew_without_a_log_survives_a_restart() {
    start_anew_and_restart(|log| log.0.clear());
}

#[test]
fn a_cluster_that_starts_anew_on_a_damaged_log_survives_a_restart() {
    start_anew_and_restart(|log| {
        log.0.get_mut("log-cut").unwrap()[900] ^= 1;
        log.0.iter_mut().filter(|(name, _)| name.starts_with("log-entries-")).for_each(|(_, bytes)| bytes[100] ^= 1);
    });
}

#[test]
fn three_nodes_whose_cuts_are_all_damaged_start_anew_and_survive_a_restart() {
    for lost in [&[][..], &[NodeId(0)]] {
        let (mut sim, _) = start(Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(3) });
        for node in sim.machines.nodes() {
            sim.machines.world.cut_power(node);
            let mut files = sim.machines.world.disk(node).copy();
            files.0.get_mut("log-cut").unwrap()[900] ^= 1;
            let entries = files.0.iter_mut().filter(|(name, _)| name.starts_with("log-entries-"));
            entries.for_each(|(_, bytes)| bytes[100] ^= 1);
            sim.machines.world.disk(node).restore(&files);
        }
        sim.machines.force_recovery(lost);
        sim.machines.start_all();
        sim.change_producer();
        let before = publish(&mut sim, edges(100..105)).edges;
        sim.await_health();
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
        sim.machines.start_all();
        assert_eq!(publish(&mut sim, edges(200..205)).edges, before + 5);
    }
}

/// The configuration keeps its generation for good, but the operator's word was for that one recovery.
#[test]
fn a_log_whose_beginning_is_unreadable_for_a_while_long_after_a_recovery_is_kept() {
    for size in [1, 3] {
        let mut sim = Simulation::start(&Cluster::of_size(size), 1);
        publish(&mut sim, edges(0..10));
        sim.machines.force_recovery(&[]);
        carry_on(&mut sim, &[]);
        sim.await_health();
        for node in sim.machines.nodes() {
            sim.machines.world.cut_power(node);
            sim.machines.world.disk(node).fail_reads(|name, _| name.starts_with("log-entries-00000000-"));
        }
        sim.machines.start_all();
        sim.run_for(MINUTE);
        sim.machines.mend();
        carry_on(&mut sim, &[]);
    }
}

/// Such a log does not even say whose it is, so no witness can be asked about it.
#[test]
fn a_log_that_cannot_be_read_at_all_is_kept() {
    for (size, is_forced_again) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut sim = Simulation::start(&Cluster::of_size(size), 1);
        publish(&mut sim, edges(0..10));
        sim.machines.force_recovery(&[]);
        carry_on(&mut sim, &[]);
        sim.await_health();
        for node in sim.machines.nodes() {
            sim.machines.world.cut_power(node);
            sim.machines.world.disk(node).fail_reads(|name, _| name.starts_with("log-"));
        }
        if is_forced_again {
            sim.machines.force_recovery(&[]);
        }
        sim.machines.start_all();
        sim.run_for(MINUTE);
        sim.machines.mend();
        carry_on(&mut sim, &[]);
    }
}

/// The configuration still names those nodes as lost, and what can be read of their logs is from before the recovery.
#[test]
fn the_unreadable_log_of_a_node_that_was_once_named_as_lost_is_kept() {
    let lost = [0, 1].map(NodeId);
    for (unreadable, seconds) in [("log-", 2), ("log-", 60), ("log-entries-", 2), ("log-entries-", 60)] {
        let (mut sim, _) = start(Cluster { checkpoint_every_bytes: Some(64), ..Cluster::of_size(3) });
        sim.run_for(MINUTE);
        sim.machines.force_recovery(&lost);
        sim.machines.start_all();
        sim.await_health();
        sim.change_producer();
        sim.machines.world.cut_power(NodeId(2));
        sim.save(edges(10..20));
        for node in lost {
            sim.machines.world.cut_power(node);
            sim.machines.world.disk(node).fail_reads(move |name, _| name.starts_with(unreadable));
        }
        sim.machines.start_all();
        sim.run_for(Duration::from_secs(seconds));
        sim.machines.mend();
        assert_eq!(publish(&mut sim, edges(100..105)).edges, 25, "{unreadable} for {seconds} s");
    }
}

/// Its cut is from before the recovery, and names voters that have since been replaced.
#[test]
fn an_unreadable_log_whose_cut_names_the_nodes_that_were_lost_is_kept() {
    let (mut sim, _) = start(Cluster { checkpoint_every_bytes: Some(64), ..Cluster::of_size(3) });
    sim.run_for(MINUTE);
    let old_cut = log_of(&mut sim, NodeId(2)).0["log-cut"].clone();
    sim.machines.force_recovery(&[0, 1].map(NodeId));
    sim.machines.start_all();
    sim.await_health();
    sim.change_producer();
    [0, 1].into_iter().for_each(|node| replace(&mut sim, node));
    for node in sim.machines.nodes() {
        sim.machines.world.cut_power(node);
        sim.machines.world.disk(node).fail_reads(|name, _| name.starts_with("log-entries-"));
        // Whether the cut moves meanwhile is luck.
        let mut files = sim.machines.world.disk(node).copy();
        files.0.insert("log-cut".into(), old_cut.clone());
        sim.machines.world.disk(node).restore(&files);
    }
    let before = log_of(&mut sim, NodeId(2));
    sim.machines.start_all();
    sim.run_for(MINUTE);
    assert!(log_of(&mut sim, NodeId(2)).0 == before.0, "the log is written over");
}

#[test]
fn a_log_whose_first_file_is_unreadable_for_a_while_during_a_recovery_is_kept() {
    let mut sim = Simulation::start(&Cluster::of_size(1), 1);
    publish(&mut sim, edges(0..10));
    sim.machines.world.cut_power(NodeId(0));
    sim.machines.start_all();
    sim.await_health();
    sim.machines.world.cut_power(NodeId(0));
    sim.machines.world.disk(NodeId(0)).fail_reads(|name, _| name.starts_with("log-entries-00000000-"));
    sim.machines.force_recovery(&[]);
    sim.run_for(MINUTE);
    sim.machines.mend();
    carry_on(&mut sim, &[]);
}

/// Forces a recovery in which only node 0 has the edges 10 to 29, and cannot read the entry with the first of them.
fn recovery_with_an_unreadable_middle(size: u32) -> (Simulation, u64) {
    let mut sim = Simulation::start(&Cluster::of_size(size), 1);
    publish(&mut sim, edges(0..10));
    sim.await_health();
    let sizes = log_of(&mut sim, NodeId(0)).0.into_values().map(|bytes| bytes.len() as u64);
    let middle = sizes.max().unwrap() + 20;
    (size > 1).then(|| sim.machines.world.cut_power(NodeId(1)));
    [10..20, 20..30].into_iter().for_each(|ids| drop(publish(&mut sim, edges(ids))));
    sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.cut_power(node));
    let before = log_of(&mut sim, NodeId(0));
    let is_bad = move |name: &str, at: Range<u64>| name.starts_with("log-entries-") && at.contains(&middle);
    sim.machines.world.disk(NodeId(0)).fail_reads(is_bad);
    sim.machines.force_recovery(&Vec::from_iter((2..size).map(NodeId)));
    sim.machines.start_all();
    sim.run_for(2 * MINUTE);
    assert!(log_of(&mut sim, NodeId(0)).0 == before.0, "the log is written over");
    let status = send(&mut sim, Method::GET, "/v1/status", "").1;
    assert!(status.contains("log node 0: the forced recovery is waiting, as the file `log-entries-0"), "{status}");
    assert!(status.contains(r#""needs_operator":true"#), "{status}");
    sim.change_producer();
    (sim, middle)
}

#[test]
fn a_forced_recovery_names_an_unreadable_part_of_the_log_and_loses_nothing_once_it_can_be_read() {
    for size in [1, 3] {
        let (mut sim, _) = recovery_with_an_unreadable_middle(size);
        sim.machines.mend();
        assert_eq!(publish(&mut sim, edges(100..105)).edges, 35);
    }
}

#[test]
fn an_operator_gives_an_unreadable_part_up_by_putting_a_copy_with_zeros_in_its_place() {
    let (mut sim, middle) = recovery_with_an_unreadable_middle(1);
    sim.machines.world.cut_power(NodeId(0));
    let mut files = sim.machines.world.disk(NodeId(0)).copy();
    let entries = files.0.iter_mut().filter(|(name, _)| name.starts_with("log-entries-")).map(|(_, bytes)| bytes);
    let entries = entries.max_by_key(|bytes| bytes.len()).unwrap();
    entries[middle as usize..][..16].fill(0);
    entries.resize(entries.len().next_multiple_of(512), 0);
    sim.machines.world.disk(NodeId(0)).restore(&files);
    sim.machines.mend();
    carry_on(&mut sim, &[]);
}

#[test]
fn an_operator_gives_an_unreadable_log_up_by_naming_its_node_as_lost() {
    let (mut sim, _) = recovery_with_an_unreadable_middle(3);
    sim.machines.force_recovery(&[0, 2].map(NodeId));
    sim.machines.start_all();
    carry_on(&mut sim, &[]);
}
