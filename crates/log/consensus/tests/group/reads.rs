//! Reads that fail. They say nothing of what a file holds.

use roundhouse_model::NodeId;

use super::rig::{Group, SECOND};

/// A group that has saved some commands, with or without a cut, and has stopped.
fn stopped(size: u32, is_cut: bool) -> Group {
    let mut group = Group::start(1, size);
    for _ in 0..3 {
        group.write(10, 100);
        is_cut.then(|| group.checkpoint());
    }
    group.wait_for_health();
    group.run_for(SECOND);
    group.up().into_iter().for_each(|node| group.world.kill(node));
    group
}

fn boot_all(group: &mut Group) {
    group.first_voters.clone().into_iter().for_each(|node| group.boot(node));
}

#[test]
fn a_few_failed_reads_at_a_start_cost_nothing() {
    for (size, first, count) in
        [1, 3].into_iter().flat_map(|size| (0..14).map(move |it| (size, 11 * it, 2 + it % 3 * 9)))
    {
        let mut group = stopped(size, first % 2 == 1);
        for node in (0..size).map(NodeId) {
            let mut turns = 0..;
            group.world.disk(node).fail_reads(move |_, _| (first..first + count).contains(&turns.next().unwrap()));
        }
        boot_all(&mut group);
        group.assert_nothing_lost();
    }
}

#[test]
fn the_log_comes_back_by_itself_once_its_disks_can_be_read_again() {
    // Long enough, too, for the nodes to take what they cannot read for damaged.
    for (size, seconds, only) in
        [(1, 15, ""), (3, 15, ""), (1, 90, ""), (3, 90, ""), (3, 90, "entries"), (1, 90, "cut")]
    {
        let mut group = stopped(size, true);
        boot_all(&mut group);
        group.wait_for_health();
        (0..size).for_each(|node| group.world.disk(NodeId(node)).fail_reads(move |name, _| name.contains(only)));
        group.run_for(seconds * SECOND);
        (0..size).for_each(|node| group.world.disk(NodeId(node)).set_trouble(None));
        group.assert_nothing_lost();
    }
}

#[test]
fn a_stretch_that_stays_unreadable_is_mended_from_the_others() {
    for bad in [500..1000, 2000..u64::MAX] {
        let (mut group, node) = (stopped(3, false), NodeId(1));
        let segment = group.world.disk(node).copy().0.into_iter().max_by_key(|(_, bytes)| bytes.len()).unwrap().0;
        group.world.disk(node).fail_reads(move |name, it| name == segment && it.start < bad.end && bad.start < it.end);
        boot_all(&mut group);
        group.assert_nothing_lost();
        group.up().into_iter().for_each(|node| group.world.cut_power(node));
        group.world.disk(NodeId(0)).wipe();
        boot_all(&mut group);
        group.assert_nothing_lost();
    }
}
