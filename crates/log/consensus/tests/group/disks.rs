//! Old, empty, damaged, full and failing disks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use roundhouse_consensus::{Failure, Unreadable};
use roundhouse_environment::FRAME_BYTES_MAX;
use roundhouse_model::{Generation, NodeId};
use roundhouse_sim_machine::{DiskCopy, Trouble};

use super::rig::{A, Group, SECOND};
use super::tally::Command;

/// A and B save commands that C lacks, and die. B returns with an older disk. Returns A, B and C.
fn old_disk_beside_a_stale_one(group: &mut Group) -> [NodeId; 3] {
    let a = group.wait_for_health();
    let (b, c) = (group.others(a)[0], group.others(a)[1]);
    let old_disk = group.world.disk(b).copy();
    group.world.partition(&[a, b], &[c]);
    group.write(5, 100);
    group.world.cut_power(a);
    group.reboot_on(b, &old_disk);
    group.world.heal();
    group.run_for(20 * SECOND);
    [a, b, c]
}

#[test]
fn an_old_disk_beside_a_stale_one_waits_for_the_third() {
    let mut group = Group::start(1, 3);
    let [a, b, _] = old_disk_beside_a_stale_one(&mut group);
    assert_eq!(group.leader(), None);
    assert!(!group.status(b).is_recovered);
    group.boot(a);
    group.assert_nothing_lost();
}

#[test]
fn an_operator_can_end_the_wait() {
    let mut group = Group::start(1, 3);
    let [a, b, c] = old_disk_beside_a_stale_one(&mut group);
    group.generation = Generation { number: 1, lost: vec![a], above: None };
    [b, c].into_iter().for_each(|node| group.world.kill(node));
    [b, c].into_iter().for_each(|node| group.boot(node));
    group.wait_for_leader();
}

#[test]
fn one_log_node_of_five_recovers_while_another_is_gone() {
    let mut group = Group::start(2, 5);
    let leader = group.wait_for_health();
    let (gone, wiped) = (group.others(leader)[0], group.others(leader)[1]);
    group.write(5, 100);
    group.world.cut_power(gone);
    group.reboot_on(wiped, &DiskCopy::default());
    group.run_until(5 * SECOND, |group| group.status(wiped).is_caught_up.then_some(())).expect("it catches up");
}

/// Stops a node, and changes its largest file.
fn tamper(group: &mut Group, node: NodeId, change: impl FnOnce(&mut Vec<u8>)) {
    group.world.kill(node);
    let mut disk = group.world.disk(node).copy();
    change(disk.0.values_mut().max_by_key(|bytes| bytes.len()).unwrap());
    group.world.disk(node).restore(&disk);
}

#[test]
fn a_lone_node_drops_a_torn_tail() {
    let mut group = Group::start(3, 1);
    group.write(10, 1000);
    // As if a crash had kept the end of an unsynced write, but not all of its start.
    tamper(&mut group, A, |bytes| bytes.extend(bytes[bytes.len() - 700..bytes.len() - 24].to_vec()));
    group.boot(A);
    group.assert_nothing_lost();
    assert_eq!(group.status(A).disk_error, None);
}

#[test]
fn a_lone_node_refuses_damage_and_leaves_its_entries_alone() {
    for bytes_from_end in [100, 5000] {
        let mut group = Group::start(4, 1);
        group.write(10, 1000);
        let flip = |bytes: &mut Vec<u8>| *bytes.iter_mut().nth_back(bytes_from_end).unwrap() ^= 1;
        tamper(&mut group, A, flip);
        group.boot(A);
        group.run_for(5 * SECOND);
        assert_eq!(group.leader(), None);
        assert!(group.status(A).disk_error.unwrap().contains("damaged"));
        tamper(&mut group, A, flip);
        group.boot(A);
        group.assert_nothing_lost();
    }
}

#[test]
fn three_copies_damaged_in_three_places_mend_each_other() {
    let mut group = Group::start(5, 3);
    group.write(30, 1000);
    group.wait_for_health();
    for node in group.up() {
        tamper(&mut group, node, |bytes| bytes[2000 + 9000 * node.index()..][..3000].fill(0));
    }
    group.first_voters.clone().into_iter().for_each(|node| group.boot(node));
    group.assert_nothing_lost();
}

#[test]
fn damage_found_by_a_later_read_is_repaired() {
    let mut group = Group::start(6, 3);
    let leader = group.wait_for_health();
    group.write(30, 200_000);
    let read_all = |group: &mut Group| {
        let log = group.log(leader);
        let last = *log.applied().borrow();
        group.world.run(leader, |_| async move {
            futures::future::try_join_all((1..=last).map(|index| log.command(index))).await.map(drop)
        })
    };
    while read_all(&mut group) != Err(Unreadable::Unable) {
        group.world.disk(leader).corrupt(|name| name.starts_with("log-entries"));
    }
    group.run_for(SECOND);
    group.assert_nothing_lost();
    assert_eq!(read_all(&mut group), Ok(()));
}

/// A group whose cut is larger than a frame.
fn swollen(seed: u64) -> Group {
    let mut group = Group::start(seed, 3);
    let leader = group.wait_for_health();
    group.propose(leader, Command::Swell(FRAME_BYTES_MAX + 1)).unwrap();
    // More than one file of entries, so that the first is gone after the cut.
    group.write(20, 1 << 20);
    for _ in 0..3 {
        group.checkpoint();
        group.write(2, 100);
    }
    group.run_for(SECOND);
    group
}

#[test]
fn an_emptied_follower_catches_up_with_a_state_larger_than_a_frame() {
    let mut group = swollen(10);
    let leader = group.wait_for_health();
    group.reboot_on(group.others(leader)[0], &DiskCopy::default());
    group.assert_nothing_lost();
}

/// Several of these may be under way at once, and a small node has no memory for a whole state each.
#[test]
fn a_running_node_moves_checks_and_sends_its_cut_without_reading_it_whole() {
    let mut group = swollen(12);
    let (leader, largest_bytes) = (group.wait_for_health(), Arc::new(AtomicU64::new(0)));
    let seen_bytes = largest_bytes.clone();
    group.world.disk(leader).fail_reads(move |name, range| {
        seen_bytes.fetch_max(if name.starts_with("log-cut") { range.end - range.start } else { 0 }, Ordering::Relaxed);
        false
    });
    for _ in 0..3 {
        group.checkpoint();
        group.write(2, 100);
    }
    group.reboot_on(group.others(leader)[0], &DiskCopy::default());
    // Long enough for a check of the cut. The group's own wait would compare the large states at every step.
    group.world.run_for(40 * SECOND);
    group.assert_nothing_lost();
    let largest_bytes = largest_bytes.load(Ordering::Relaxed);
    assert!((1..1 << 20).contains(&largest_bytes), "{largest_bytes}");
}

/// Its cells and its old state are in memory meanwhile.
#[test]
fn a_node_that_starts_over_loads_its_cut_without_reading_it_whole() {
    let mut group = swollen(13);
    let (leader, largest_bytes) = (group.wait_for_health(), Arc::new(AtomicU64::new(0)));
    let (node, seen_bytes) = (group.others(leader)[0], largest_bytes.clone());
    group.world.kill(node);
    group.world.disk(node).fail_reads(move |name, range| {
        seen_bytes.fetch_max(if name == "log-cut" { range.end - range.start } else { 0 }, Ordering::Relaxed);
        false
    });
    group.boot(node);
    group.assert_nothing_lost();
    let largest_bytes = largest_bytes.load(Ordering::Relaxed);
    assert!((1..1 << 20).contains(&largest_bytes), "{largest_bytes}");
}

#[test]
fn a_lost_cut_that_is_larger_than_a_frame_is_fetched_without_a_leader() {
    let mut group = swollen(11);
    let nodes = group.up();
    nodes.iter().for_each(|&node| group.world.kill(node));
    for &node in &nodes[..2] {
        group.world.disk(node).corrupt(|name| name == "log-cut").unwrap();
    }
    nodes.into_iter().for_each(|node| group.boot(node));
    group.assert_nothing_lost();
}

#[test]
fn a_lost_cut_is_fetched_again() {
    let mut group = Group::start(7, 3);
    for _ in 0..4 {
        group.write(5, 100);
        group.checkpoint();
    }
    let leader = group.wait_for_health();
    group.run_for(SECOND);
    group.world.kill(leader);
    group.world.disk(leader).corrupt(|name| name == "log-cut").unwrap();
    group.boot(leader);
    group.assert_nothing_lost();
}

#[test]
fn the_rest_carry_on_beside_a_disk_that_is_full_or_cannot_sync() {
    for trouble in [Trouble::Full, Trouble::SyncsFail] {
        let mut group = Group::start(8, 3);
        let troubled = group.wait_for_health();
        group.world.disk(troubled).set_trouble(Some(trouble));
        let command = group.command(100);
        let _either_way = group.propose(troubled, command);
        group.run_for(2 * SECOND);
        assert!(group.status(troubled).disk_error.is_some());
        group.write(5, 100);
        assert_eq!(group.status(group.leader().unwrap()).lagging, [troubled]);
        group.world.disk(troubled).set_trouble(None);
        group.assert_nothing_lost();
        assert_eq!(group.status(troubled).disk_error, None);
    }
}

#[test]
fn a_failed_sync_is_never_acknowledged_nor_believed_later() {
    let mut group = Group::start(9, 1);
    group.write(3, 100);
    group.world.disk(A).set_trouble(Some(Trouble::SyncsFail));
    let command = group.command(100);
    assert_eq!(group.propose(A, command), Err(Failure::Unsure));
    group.world.disk(A).set_trouble(None);
    group.write(3, 100);
    group.world.cut_power(A);
    group.boot(A);
    group.assert_nothing_lost();
}

#[test]
fn an_old_copy_written_over_each_running_node_in_turn_is_noticed() {
    let mut group = Group::start(10, 3);
    let cut_twice = |group: &mut Group| {
        for _ in 0..3 {
            group.write(5, 100);
            group.checkpoint();
            group.run_for(SECOND);
        }
    };
    cut_twice(&mut group);
    let old_disks = Vec::from_iter(group.up().into_iter().map(|node| (node, group.world.disk(node).copy())));
    cut_twice(&mut group);
    for (node, old_disk) in old_disks {
        group.world.disk(node).overwrite(&old_disk);
        group.run_for(40 * SECOND);
        group.wait_for_health();
    }
    group.up().into_iter().for_each(|node| group.reboot(node));
    group.assert_nothing_lost();
}

/// The log is so long that reading it back would take minutes.
#[test]
fn an_emptied_segment_is_noticed_although_it_is_written_to_again() {
    let mut group = Group::start(11, 3);
    let leader = group.wait_for_health();
    let follower = group.others(leader)[0];
    group.write(18, 2_000_000);
    group.run_for(SECOND);
    let names = group.world.disk(follower).copy().0.into_keys();
    let newest = names.filter(|name| name.starts_with("log-entries-")).max().unwrap();
    group.world.disk(follower).truncate(|name| name == newest);
    group.write(1, 100);
    group.run_until(15 * SECOND, |group| group.status(follower).disk_error).expect("the loss is noticed");
    group.assert_nothing_lost();
}
