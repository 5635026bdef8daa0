//! A node that is started on another machine while its old process still runs. The rig fails if two histories are ever seen.

use std::time::Duration;

use fastrand::Rng;
use roundhouse_model::NodeId;

use super::rig::{Group, SECOND};
use crate::cases::side_by_side;

/// The second machine of the node that runs twice.
const ELSEWHERE: NodeId = NodeId(20);

/// Starts `node` again on a copy of its disk or on an empty one, and has all others find it there.
fn start_elsewhere(group: &mut Group, node: NodeId, is_copied: bool) {
    let disk = if is_copied { group.world.disk(node).copy() } else { Default::default() };
    group.world.set_alias(ELSEWHERE, node);
    group.others(node).into_iter().for_each(|peer| group.world.connect(peer, ELSEWHERE));
    group.reboot_on(ELSEWHERE, &disk);
}

/// Has each process try to save a command, again and again. Returns how many were saved.
fn write_everywhere(group: &mut Group, duration: Duration) -> usize {
    let (end, mut saved_count) = (group.world.now() + duration, 0);
    while group.world.now() < end {
        let mut proposals = Vec::new();
        for node in group.up() {
            let command = group.command(0);
            proposals.push(group.spawn_proposal(node, command));
        }
        group.run_for(SECOND / 10);
        for answer in proposals.iter_mut().filter_map(|proposal| proposal.poll()??.ok()) {
            group.acknowledge(answer);
            saved_count += 1;
        }
    }
    saved_count
}

/// Leaves `peers` with the process on `machine`, and out of reach of all others.
fn keep_apart(group: &mut Group, machine: NodeId, peers: &[NodeId]) {
    let side = [peers, &[machine]].concat();
    let rest = Vec::from_iter(group.up().into_iter().filter(|it| !side.contains(it)));
    peers.iter().for_each(|&peer| group.world.connect(peer, machine));
    group.world.partition(&side, &rest);
}

#[test]
fn a_frozen_process_that_wakes_after_its_node_has_moved_makes_no_second_majority() {
    for (size, is_leader, is_copied) in [(3, true, true), (3, false, false), (5, true, false), (5, false, true)] {
        let mut group = Group::start(1, size);
        group.write(3, 0);
        let leader = group.wait_for_health();
        let moved = if is_leader { leader } else { group.others(leader)[0] };
        let others = group.others(moved);
        group.world.set_paused(moved, true);
        start_elsewhere(&mut group, moved, is_copied);
        group.run_for(5 * SECOND);
        keep_apart(&mut group, moved, &others[..others.len() / 2]);
        group.world.set_paused(moved, false);
        assert!(write_everywhere(&mut group, 10 * SECOND) > 0, "the side of the new process goes on");
    }
}

#[test]
fn the_old_process_is_still_known_after_all_others_have_restarted() {
    let mut group = Group::start(2, 3);
    group.write(3, 0);
    let (moved, others) = (group.wait_for_health(), group.others(group.leader().unwrap()));
    group.world.set_paused(moved, true);
    start_elsewhere(&mut group, moved, true);
    group.run_for(5 * SECOND);
    group.world.connect(others[0], moved);
    group.world.partition(&[others[0]], &[ELSEWHERE]);
    group.world.partition(&[others[1]], &[moved]);
    others.iter().for_each(|&node| group.reboot(node));
    group.world.set_paused(moved, false);
    write_everywhere(&mut group, 5 * SECOND);
    group.world.partition(&others[..1], &others[1..]);
    write_everywhere(&mut group, 10 * SECOND);
}

/// Node 2 moves while its old process and node 3 are cut off. The side that went on loses power, and only node 1 comes back.
fn bring_one_of_four_back_beside_the_old_process(is_emptied: bool) {
    let (mut group, [down, back, moved, other]) = (Group::start(4, 4), [0, 1, 2, 3].map(NodeId));
    group.write(3, 0);
    group.wait_for_health();
    group.world.partition(&[down, back, ELSEWHERE], &[moved, other]);
    start_elsewhere(&mut group, moved, false);
    group.world.connect(other, moved);
    assert!(write_everywhere(&mut group, 20 * SECOND) > 0, "the side of the new process goes on");
    [down, back, ELSEWHERE].into_iter().for_each(|node| group.world.cut_power(node));
    group.world.heal();
    group.world.connect(back, moved);
    if is_emptied {
        group.world.disk(back).wipe();
    }
    group.boot(back);
    write_everywhere(&mut group, 20 * SECOND);
}

#[test]
fn one_of_four_voters_is_enough_to_remember_the_new_process() {
    bring_one_of_four_back_beside_the_old_process(false);
}

/// Expected to fail: see journal/bugs/old-process-and-an-emptied-disk.md.
#[test]
#[should_panic = "there are two histories"]
fn an_emptied_disk_does_not_let_the_old_process_back_among_four_voters() {
    bring_one_of_four_back_beside_the_old_process(true);
}

#[test]
fn whichever_process_is_left_takes_part_again() {
    for (is_old_left, clock_error_ms) in [(true, 0), (false, 0), (true, -3_600_000), (false, -3_600_000)] {
        let mut group = Group::start(3, 3);
        group.write(3, 0);
        let moved = group.wait_for_health();
        group.world.starting_clock_error_ms = clock_error_ms;
        start_elsewhere(&mut group, moved, false);
        write_everywhere(&mut group, 5 * SECOND);
        let (left, ended) = if is_old_left { (moved, ELSEWHERE) } else { (ELSEWHERE, moved) };
        group.world.cut_power(ended);
        group.up().into_iter().for_each(|peer| group.world.connect(peer, left));
        group.run_for(40 * SECOND);
        let leader = group.wait_for_leader();
        group.world.cut_power(group.up().into_iter().find(|it| ![left, leader].contains(it)).unwrap());
        assert!(write_everywhere(&mut group, 5 * SECOND) > 0);
    }
}

#[test]
fn no_position_is_acknowledged_twice_whichever_process_each_node_reaches() {
    side_by_side(0..24, |seed| {
        let (mut group, mut rng) = (Group::start(seed, 3 + seed as u32 % 3), Rng::with_seed(seed));
        group.write(1, 0);
        group.wait_for_health();
        let others = group.others(NodeId(0));
        start_elsewhere(&mut group, NodeId(0), rng.bool());
        for _ in 0..12 {
            write_everywhere(&mut group, Duration::from_millis(rng.u64(100..2500)));
            group.world.heal();
            let (with_old, with_new): (Vec<_>, Vec<_>) = others.iter().partition(|_| rng.bool());
            with_old.iter().for_each(|&peer| group.world.connect(peer, NodeId(0)));
            with_new.iter().for_each(|&peer| group.world.connect(peer, ELSEWHERE));
            match rng.u32(0..4) {
                0 => group.reboot(others[rng.usize(..others.len())]),
                1 => group.reboot([NodeId(0), ELSEWHERE][rng.usize(..2)]),
                _ => keep_apart(&mut group, NodeId(0), &with_old),
            }
        }
    });
}
