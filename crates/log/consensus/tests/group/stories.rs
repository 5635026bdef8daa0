//! Elections, partitions, cuts and replacements.

use std::time::Duration;

use roundhouse_consensus::{Failure, Unreadable};
use roundhouse_model::NodeId;
use roundhouse_sim_machine::{DiskCopy, Weather, World};

use super::rig::{Group, SECOND};
use super::tally::{Command, Tally};

const FAR: Weather = Weather { delay_ms: 70..=75, ..Weather::CALM };

#[test]
fn groups_of_every_size_start_and_restart_by_themselves() {
    for size in [1, 3, 5] {
        let mut group = Group::start(1, size);
        for _ in 0..3 {
            group.write(10, 100);
            group.checkpoint();
            group.first_voters.clone().into_iter().for_each(|node| group.world.cut_power(node));
            group.first_voters.clone().into_iter().for_each(|node| group.boot(node));
            group.assert_nothing_lost();
        }
    }
}

/// How long after the leader is paused another saves a command.
fn failover(seed: u64, size: u32, weather: Weather) -> Duration {
    let mut group = Group::start(seed, size);
    group.world.set_weather(weather);
    let old = group.wait_for_health();
    group.write(3, 100);
    group.world.set_paused(old, true);
    let paused_at = group.world.now();
    group.run_until(10 * SECOND, |group| group.leader().filter(|&new| new != old)).expect("a new leader");
    group.write(1, 100);
    let gap = group.world.now() - paused_at;
    group.world.set_paused(old, false);
    group.assert_nothing_lost();
    gap
}

#[test]
fn a_paused_leader_is_replaced_well_within_two_seconds() {
    for (weather, gap_max) in [(Weather::CALM, Duration::from_millis(900)), (FAR, 2 * SECOND)] {
        for size in [3, 5] {
            let mut gaps: Vec<_> = (0..50).map(|seed| failover(seed, size, weather.clone())).collect();
            gaps.sort();
            println!("{size} voters, {:?} ms each way: median {:?}, worst {:?}", weather.delay_ms, gaps[25], gaps[49]);
            assert!(gaps[49] <= gap_max);
        }
    }
}

#[test]
fn a_killed_leader_is_replaced_at_once_and_a_silent_one_in_half_a_second() {
    type Strike = fn(&mut World, NodeId);
    let faults: [(Strike, u64); 2] = [(World::kill, 100), (|world, node| world.set_paused(node, true), 500)];
    for ((strike, gap_ms_max), size) in faults.into_iter().flat_map(|fault| [3, 4, 6].map(|size| (fault, size))) {
        let gap = |seed| {
            let mut group = Group::start(seed, size);
            let old = group.wait_for_health();
            group.write(3, 100);
            // Some followers get this entry, and others do not.
            let command = group.command(100);
            let _unanswered = group.spawn_proposal(old, command);
            group.run_for(Duration::from_millis(seed % 4));
            strike(&mut group.world, old);
            let struck_at = group.world.now();
            group.run_until(SECOND, |group| group.leader().filter(|&new| new != old)).expect("a new leader");
            group.write(1, 100);
            let gap = group.world.now() - struck_at;
            group.reboot(old);
            group.assert_nothing_lost();
            gap
        };
        let mut gaps = Vec::from_iter((0..30).map(gap));
        gaps.sort();
        println!("{size} voters: median {:?}, worst {:?}", gaps[15], gaps[29]);
        assert!(gaps[29] <= Duration::from_millis(gap_ms_max));
    }
}

#[test]
fn a_leader_that_has_been_late_before_is_given_more_time() {
    let mut group = Group::start(5, 3);
    let leader = group.wait_for_health();
    let term = group.status(leader).term;
    for pause_ms in [200, 460, 460, 460] {
        group.world.set_paused(leader, true);
        group.run_for(Duration::from_millis(pause_ms));
        group.world.set_paused(leader, false);
        group.run_for(5 * SECOND);
    }
    assert_eq!((group.wait_for_health(), group.status(leader).term), (leader, term));
}

#[test]
fn followers_that_lose_their_connections_to_a_live_leader_stay_loyal() {
    let mut group = Group::start(5, 3);
    let leader = group.wait_for_health();
    let (term, followers) = (group.status(leader).term, group.others(leader));
    followers.iter().for_each(|&node| group.world.enter(node, |host| host.lost(leader)));
    group.run_for(SECOND);
    // Each in turn gives the leader up by mistake, and so has no loyalty left in openraft when the other does.
    for &node in followers.iter().cycle().take(4) {
        group.world.cut(&[leader], &[node]);
        group.run_for(2 * SECOND);
        group.world.heal();
        group.run_for(2 * SECOND);
    }
    assert_eq!((group.wait_for_health(), group.status(leader).term), (leader, term));
}

#[test]
fn followers_stay_loyal_if_both_their_connections_to_a_live_leader_are_reset() {
    let mut group = Group::start(5, 3);
    let leader = group.wait_for_health();
    let (term, followers) = (group.status(leader).term, group.others(leader));
    for _ in 0..20 {
        // The second one takes the ping with it.
        for pause in [Duration::from_micros(1), SECOND + Duration::from_millis(7)] {
            followers.iter().for_each(|&node| group.world.enter(node, |host| host.lost(leader)));
            group.run_for(pause);
        }
    }
    assert_eq!((group.wait_for_health(), group.status(leader).term), (leader, term));
}

#[test]
fn a_slow_lossy_network_starts_no_election() {
    let mut group = Group::start(2, 3);
    group.world.set_weather(Weather { loss: 0.02, ..FAR });
    let leader = group.wait_for_health();
    let term = group.status(leader).term;
    group.run_for(120 * SECOND);
    assert_eq!((group.wait_for_health(), group.status(leader).term), (leader, term));
}

#[test]
fn a_follower_that_is_deaf_or_returns_disturbs_no_one() {
    let mut group = Group::start(3, 3);
    let leader = group.wait_for_health();
    let (term, follower) = (group.status(leader).term, group.others(leader)[0]);
    group.world.cut(&group.others(follower), &[follower]);
    group.run_for(5 * SECOND);
    assert_eq!(group.status(leader).lagging, [follower]);
    assert!(!group.status(follower).is_caught_up);
    group.world.heal();
    group.wait_for_health();
    group.reboot_on(follower, &DiskCopy::default());
    group.assert_nothing_lost();
    assert_eq!((group.leader(), group.status(leader).term), (Some(leader), term));
}

#[test]
fn a_follower_that_never_catches_up_does_not_fill_the_leaders_disk() {
    let mut group = Group::start(3, 3);
    let leader = group.wait_for_health();
    let (follower, mut most_bytes) = (group.others(leader)[0], 0);
    group.world.set_distance(follower, 150);
    for _ in 0..40 {
        let began = group.world.now();
        group.write(30, 200_000);
        group.checkpoint();
        group.run_for(SECOND.saturating_sub(group.world.now() - began));
        most_bytes = most_bytes.max(group.world.disk(leader).used_bytes());
    }
    assert!(most_bytes < 14 * 30 * 200_000, "{most_bytes}");
    group.world.set_distance(follower, 0);
    group.assert_nothing_lost();
}

#[test]
fn a_deaf_leader_confirms_nothing_and_is_replaced() {
    let mut group = Group::start(4, 3);
    let old = group.wait_for_health();
    group.world.cut(&group.others(old), &[old]);
    let (log, cut_at) = (group.log(old), group.world.now());
    assert_eq!(group.world.run(old, |_| async move { log.confirm().await }), Err(Failure::Unsure));
    group.run_until(10 * SECOND, |group| group.leader().filter(|&new| new != old)).expect("a new leader");
    assert!(group.world.now() - cut_at < 2 * SECOND);
    let command = group.command(0);
    assert!(matches!(group.propose(old, command), Err(Failure::NotLeader(_))));
}

#[test]
fn a_leader_vouches_while_its_disk_holds_up_what_it_applies_but_not_once_it_is_cut_off() {
    let mut group = Group::start(6, 3);
    let leader = group.wait_for_health();
    group.world.set_slowness(leader, 2_000);
    // Saving the state at a cut point holds up the entries after it, which the followers' disks commit meanwhile.
    let command = group.command(0);
    let _proposals = [Command::Checkpoint, command].map(|command| group.spawn_proposal(leader, command));
    group.run_for(Duration::from_millis(30));
    let [vouching, confirming] = [(); 2].map(|()| group.log(leader));
    let mut confirmed = group.world.spawn(leader, |_| async move { confirming.confirm().await });
    assert_eq!(group.world.run(leader, |_| async move { vouching.vouch().await }), Ok(()));
    group.run_for(Duration::from_millis(30));
    assert_eq!(confirmed.poll(), None);

    group.world.cut(&group.others(leader), &[leader]);
    let log = group.log(leader);
    assert_eq!(group.world.run(leader, |_| async move { log.vouch().await }), Err(Failure::Unsure));
}

/// A follower that is cut off shows stale reads what it has applied, and no later read that is vouched for may be older.
#[test]
fn no_follower_applies_what_the_leader_could_vouch_without() {
    let mut group = Group::start(6, 3);
    group.write(1, 0);
    let leader = group.wait_for_health();
    group.world.set_slowness(leader, 2_000);
    let command = group.command(0);
    let _proposals = [Command::Checkpoint, command].map(|command| group.spawn_proposal(leader, command));
    group.run_for(Duration::from_millis(200));
    let shown = group.others(leader).into_iter().map(|node| group.log(node).read(|it| it.count)).max();
    let log = group.log(leader);
    let vouched = group.world.run(leader, |_| async move { log.vouch().await.map(|()| log.read(|it| it.count)) });
    assert!(vouched.ok() >= shown, "{vouched:?} after {shown:?}");
}

#[test]
fn a_wiped_follower_gets_every_entry_after_the_cut_and_the_disk_is_freed() {
    let mut group = Group::start(5, 3);
    let leader = group.wait_for_health();
    group.write(20, 2_300_000);
    group.checkpoint();
    group.write(5, 1000);
    let cut = group.checkpoint().cut;
    let follower = group.others(leader)[0];
    group.reboot_on(follower, &DiskCopy::default());
    group.wait_for_health();

    let log = group.log(follower);
    let (before, after) =
        group.world.run(follower, |_| async move { (log.command(cut).await, log.command(cut + 1).await) });
    assert_eq!(before, Err(Unreadable::Cut));
    assert!(matches!(after, Ok(Some(_))));
    assert_eq!(group.log(follower).read(Tally::clone), group.log(leader).read(Tally::clone));
    for _ in 0..3 {
        group.checkpoint();
        group.run_for(SECOND);
    }
    assert!(group.up().into_iter().all(|node| group.world.disk(node).used_bytes() < 10_000));
}

#[test]
fn every_first_voter_can_be_replaced_dead_or_leading() {
    let mut group = Group::start(6, 3);
    let leader = group.wait_for_health();
    let (dead, last) = (group.others(leader)[0], group.others(leader)[1]);
    group.world.cut_power(dead);
    for (old, new) in [(dead, NodeId(3)), (leader, NodeId(4)), (last, NodeId(5))] {
        group.write(5, 100);
        group.checkpoint();
        group.boot(new);
        let leader = group.wait_for_leader();
        let log = group.log(leader);
        assert_eq!(group.world.run(leader, |_| async move { log.replace_voter(old, new, || true).await }), Ok(true));
        group.world.cut_power(old);
        group.assert_nothing_lost();
    }
    // The wiped node knows only the first voters, and all of those are gone.
    group.up().into_iter().for_each(|node| group.world.cut_power(node));
    group.world.disk(NodeId(4)).wipe();
    (3..6).for_each(|node| group.boot(NodeId(node)));
    group.assert_nothing_lost();
    assert_eq!(group.status(NodeId(4)).voters, [3, 4, 5].map(NodeId));
}

#[test]
fn a_leader_whose_own_replacement_is_interrupted_does_not_keep_the_lead_without_a_vote() {
    // How long the replacement takes if it is given `limit`, after which the group must take writes again.
    let interrupt_after = |limit: Duration| {
        let mut group = Group::start(8, 3);
        let (old, new) = (group.wait_for_health(), NodeId(3));
        group.boot(new);
        let log = group.log(old);
        let took = group.world.run(old, move |_| async move {
            let began = tokio::time::Instant::now();
            let _ = tokio::time::timeout(limit, log.replace_voter(old, new, || true)).await;
            began.elapsed()
        });
        group.run_for(3 * SECOND);
        group.write(1, 100);
        took
    };
    let whole = interrupt_after(10 * SECOND);
    (1..40).for_each(|early_ms| _ = interrupt_after(whole.saturating_sub(Duration::from_millis(early_ms))));
}

#[test]
fn a_replacement_never_changes_the_size_of_the_group() {
    let mut group = Group::start(7, 3);
    let leader = group.wait_for_health();
    for (old, new) in [(NodeId(0), NodeId(1)), (NodeId(7), NodeId(8))] {
        let log = group.log(leader);
        assert_eq!(group.world.run(leader, |_| async move { log.replace_voter(old, new, || true).await }), Ok(false));
    }
    group.run_for(SECOND);
    assert_eq!(group.status(leader).voters, group.first_voters);
}

/// `NotLeader` lets a write without a producer be sent again. But among five, an entry that its leader has had to discard may live
/// on in one follower, and be committed yet.
#[test]
fn a_deposed_leader_never_says_of_a_discarded_entry_that_nothing_was_done() {
    for seed in 0..20 {
        let mut group = Group::start(seed, 5);
        // A group's very first command waits for all voters.
        group.write(1, 0);
        let old = group.wait_for_health();
        let others = group.others(old);
        group.world.partition(&[old, others[0]], &others[1..]);
        let command = group.command(0);
        let mut proposal = group.spawn_proposal(old, command);
        group.run_for(SECOND / 20);
        // Paused, it learns of its successor and of the loss of its entry all at once.
        group.world.set_paused(old, true);
        group.run_until(10 * SECOND, |group| group.leader().filter(|&new| new != old)).expect("a new leader");
        group.world.heal();
        group.write(1, 0);
        group.world.set_paused(old, false);
        let answer = group.run_until(30 * SECOND, |_| proposal.poll()).flatten();
        assert!(matches!(answer, Some(Err(Failure::Unsure))), "seed {seed}: {answer:?}");
    }
}

/// It may still count an acknowledgement from the restarted node's earlier life.
#[test]
fn a_leader_that_a_sweep_has_done_without_never_leads_in_its_term_again() {
    let mut group = Group::start(9, 6);
    group.write(1, 0);
    let old = group.wait_for_health();
    let (term, others) = (group.status(old).term, group.others(old));
    let (restarted, rest) = (others[0], &others[1..]);
    group.world.set_paused(old, true);
    // None of the rest reaches another, so they elect nobody.
    group.world.cut(rest, rest);
    group.reboot_on(restarted, &DiskCopy::default());
    let has_floor = |group: &mut Group| (group.status(restarted).term == term).then_some(());
    group.run_until(5 * SECOND, has_floor).expect("it does without the leader");
    group.world.cut_power(restarted);
    group.world.set_paused(old, false);
    group.run_for(5 * SECOND);
    assert!(group.status(old).is_leading && group.status(old).term > term, "{:?}", group.status(old));
    group.world.heal();
    group.boot(restarted);
    group.assert_nothing_lost();
}
