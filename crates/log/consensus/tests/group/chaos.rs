//! Random faults under load. `SEEDS=0..5000` runs more seeds, or just one that failed.

use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::time::Duration;

use fastrand::Rng;
use roundhouse_consensus::Failure;
use roundhouse_model::NodeId;
use roundhouse_sim_machine::{DiskCopy, Task, Trouble, Weather};

use super::rig::{Group, SECOND};
use super::tally::{Command, Tally};
use crate::cases::side_by_side;

const TASKS_MAX: usize = 12;

struct Chaos {
    group: Group,
    /// The nodes that are meant to be up.
    nodes: Vec<NodeId>,
    rng: Rng,
    /// Proposals and confirmed reads, each with how many commands had been acknowledged when it began.
    tasks: Vec<(u64, Task<Result<Tally, Failure>>)>,
    old_disks: Vec<(NodeId, DiskCopy)>,
    /// The nodes that have lost data since the group was last healthy.
    losers: BTreeSet<NodeId>,
}

impl Chaos {
    fn start(seed: u64) -> Self {
        Self::among(seed, [3, 5, 3, 1, 3, 5][seed as usize % 6])
    }

    fn among(seed: u64, size: u32) -> Self {
        let group = Group::start(seed, size);
        let (tasks, old_disks, losers) = Default::default();
        Self { nodes: group.first_voters.clone(), group, rng: Rng::with_seed(seed), tasks, old_disks, losers }
    }

    fn load_and_fault(&mut self) {
        let pause_ms = if self.rng.bool() { self.rng.u64(..50) } else { self.rng.u64(..1500) };
        self.load(Duration::from_millis(pause_ms));
        self.fault();
    }

    fn load(&mut self, duration: Duration) {
        let Self { group, rng, tasks, .. } = self;
        group.run_until(duration, |group| {
            tasks.retain_mut(|(known, task)| match task.poll() {
                Some(Some(Ok(state))) => {
                    assert!(state.count >= *known, "an answer left out an acknowledged command");
                    group.acknowledge(state);
                    false
                }
                outcome => outcome.is_none(),
            });
            let node = rng.choice(group.up()).filter(|_| tasks.len() < TASKS_MAX)?;
            let (log, command) = (group.log(node), group.command(rng.usize(..2000)));
            let task = match rng.u32(0..100) {
                0 => group.spawn_proposal(node, Command::Checkpoint),
                1..20 => group.spawn_proposal(node, command),
                20..30 => {
                    group.world.spawn(node, |_| async move { log.confirm().await.map(|()| log.read(Tally::clone)) })
                }
                _ => return None,
            };
            tasks.push((group.acknowledged, task));
            None::<()>
        });
    }

    fn fault(&mut self) {
        let all = self.nodes.clone();
        let node = self.group.leader().filter(|_| self.rng.bool()).unwrap_or(all[self.rng.usize(..all.len())]);
        let (some, rest): (Vec<_>, Vec<_>) = all.iter().partition(|_| self.rng.bool());
        let world = &mut self.group.world;
        match self.rng.u32(0..16) {
            0 => world.kill(node),
            1 => world.cut_power(node),
            2 => all.iter().for_each(|&node| world.cut_power(node)),
            3 => world.disk(node).lose_power_after(self.rng.u64(..20)),
            4 => world.set_paused(node, true),
            5 => world.partition(&some, &rest),
            6 => world.cut(&some, &rest),
            7 => world.disk(node).set_trouble(self.rng.choice([Trouble::Full, Trouble::SyncsFail])),
            8 => self.old_disks.push((node, world.disk(node).copy())),
            9 => world.set_weather(Weather { delay_ms: 0..=self.rng.u64(1..80), loss: 0.02, stragglers: 0.02 }),
            10..13 => self.lose_data(node),
            _ => self.end_faults(),
        }
    }

    fn lose_data(&mut self, node: NodeId) {
        if !self.losers.contains(&node) && 2 * (self.losers.len() + 1) >= self.group.first_voters.len() {
            return;
        }
        self.losers.insert(node);
        let old_disk = self.old_disks.iter().rfind(|(owner, _)| *owner == node).filter(|_| self.rng.bool());
        match self.rng.u32(0..3) {
            0 => drop(self.group.world.disk(node).corrupt(|_| true)),
            _ => self.group.reboot_on(node, &old_disk.map(|(_, disk)| disk.clone()).unwrap_or_default()),
        }
    }

    fn end_faults(&mut self) {
        self.group.world.heal();
        for node in self.nodes.clone() {
            self.group.world.set_paused(node, false);
            self.group.world.disk(node).set_trouble(None);
            self.group.world.disk(node).keep_power();
            if !self.group.world.is_up(node) {
                self.group.boot(node);
            }
        }
    }

    fn heal(&mut self) {
        self.group.world.set_weather(Weather::CALM);
        // A restart finds the damage that no read has come across.
        std::mem::take(&mut self.losers).into_iter().for_each(|node| self.group.world.kill(node));
        for _ in 0..2 {
            self.end_faults();
            self.load(3 * SECOND);
        }
        self.group.assert_nothing_lost();
    }
}

/// Returns a hash of all that was sent.
fn run(seed: u64) -> u64 {
    let mut chaos = Chaos::start(seed);
    for _ in 0..2 {
        (0..25).for_each(|_| chaos.load_and_fault());
        chaos.heal();
    }
    chaos.group.world.trace()
}

/// Keeps asking for a voter to be replaced while nodes fail, and then restarts the new group without the old voter.
fn run_replacement(seed: u64) {
    let mut chaos = Chaos::start(seed);
    let (old, new) = (chaos.group.wait_for_health(), NodeId(9));
    chaos.group.boot(new);
    chaos.nodes.push(new);
    let spawn = |group: &Group, leader| {
        let log = group.log(leader);
        group.world.spawn(leader, |_| async move { log.replace_voter(old, new, || true).await })
    };
    let mut attempts = Vec::new();
    for round in 0..15 {
        attempts.extend(chaos.group.leader().filter(|_| round >= seed % 8).map(|leader| spawn(&chaos.group, leader)));
        chaos.load_and_fault();
    }
    chaos.heal();
    let leader = chaos.group.wait_for_leader();
    let mut last = spawn(&chaos.group, leader);
    assert_eq!(chaos.group.run_until(10 * SECOND, |_| last.poll()), Some(Some(Ok(true))));
    chaos.nodes.iter().for_each(|&node| chaos.group.world.cut_power(node));
    chaos.nodes.retain(|&node| node != old);
    chaos.heal();
}

/// Has four voters or six, and one of them away until each spell of faults ends.
fn run_even(seed: u64) {
    let mut chaos = Chaos::among(seed, [4, 6][seed as usize % 2]);
    chaos.group.write(1, 0);
    for _ in 0..2 {
        chaos.group.wait_for_health();
        (0..5).for_each(|_| chaos.load_and_fault());
        let absent = chaos.nodes.swap_remove(chaos.rng.usize(..chaos.nodes.len()));
        chaos.group.world.set_paused(absent, true);
        for _ in 0..4 {
            (0..5).for_each(|_| chaos.load_and_fault());
            chaos.load(2 * SECOND);
        }
        chaos.nodes.push(absent);
        chaos.heal();
    }
}

/// Keeps asking for other voters while nodes fail: three become four or six, and then one or two of those leave.
fn run_growth(seed: u64) {
    let (mut chaos, size) = (Chaos::among(seed, 3), [4, 6][seed as usize % 2]);
    chaos.group.write(1, 0);
    chaos.nodes.extend((3..size).map(NodeId));
    for wanted in [0..size, size / 3..size].map(|ids| BTreeSet::from_iter(ids.map(NodeId))) {
        chaos.heal();
        let spawn = |group: &Group, leader| {
            let (log, wanted) = (group.log(leader), wanted.clone());
            group.world.spawn(leader, |_| async move { log.set_voters(&wanted, || true).await })
        };
        let mut attempts = Vec::new();
        for round in 0..12 {
            attempts.extend(chaos.group.leader().filter(|_| round >= seed % 8).map(|it| spawn(&chaos.group, it)));
            chaos.load_and_fault();
        }
        chaos.heal();
        let leader = chaos.group.wait_for_leader();
        let mut last = spawn(&chaos.group, leader);
        assert_eq!(chaos.group.run_until(10 * SECOND, |_| last.poll()), Some(Some(Ok(()))));
    }
    chaos.nodes.iter().for_each(|&node| chaos.group.world.cut_power(node));
    chaos.nodes.retain(|node| node.0 >= size / 3);
    chaos.heal();
}

fn assert_all_pass(default_seeds: &str, run: fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or(default_seeds.to_owned());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let outcomes = side_by_side(seeds, |seed| catch_unwind(|| run(seed)).is_err().then_some(seed));
    let failed: Vec<u64> = outcomes.into_iter().flatten().collect();
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

#[test]
fn faults_never_cost_an_acknowledged_command() {
    assert_all_pass("0..120", |seed| _ = run(seed));
}

#[test]
fn faults_cost_no_acknowledged_command_while_a_voter_is_replaced() {
    assert_all_pass("0..60", run_replacement);
}

#[test]
fn faults_cost_no_acknowledged_command_while_one_of_an_even_number_is_away() {
    assert_all_pass("0..60", run_even);
}

#[test]
fn faults_cost_no_acknowledged_command_while_the_voters_grow_and_shrink() {
    assert_all_pass("0..40", run_growth);
}

#[test]
fn a_seed_decides_everything() {
    assert_eq!((0..4).map(run).collect::<Vec<_>>(), (0..4).map(run).collect::<Vec<_>>());
}

#[cfg(feature = "planted-bugs")]
#[test]
fn planted_bugs_are_caught() {
    use roundhouse_consensus::planted::{Bug, plant};

    for bug in [Bug::AcknowledgeBeforeSync, Bug::VoteFromEmptyDisk] {
        plant(Some(bug));
        let seed = (0..500)
            .find(|&seed| catch_unwind(|| run(seed)).is_err())
            .unwrap_or_else(|| panic!("{bug:?} went unnoticed"));
        println!("{bug:?} is caught by seed {seed}");
    }
}
