//! The simulated faults do what they say, so that a test which survives them has shown something.

use std::collections::BTreeSet;
use std::time::Duration;

use roundhouse_environment::{Call, Host};
use roundhouse_model::NodeId;
use roundhouse_sim_machine::{SimDisk, Trouble, Weather, World};
use serde::{Deserialize, Serialize};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Ping;

impl Call for Ping {
    const KIND: u8 = 0;
    type Reply = ();
}

fn echo(host: Host) {
    host.serve(|_, Ping| async {});
}

fn pair(seed: u64) -> World {
    let mut world = World::new(seed);
    world.start(A, echo);
    world.start(B, echo);
    world
}

fn ping(world: &mut World) -> bool {
    world.run(A, |host| async move { host.call(B, &Ping, SECOND).await.is_ok() })
}

#[test]
fn a_cut_or_a_pause_costs_a_timeout_and_a_kill_does_not() {
    let mut world = pair(1);
    assert!(ping(&mut world));
    world.cut(&[B], &[A]);
    assert!(!ping(&mut world));
    world.heal();
    world.set_paused(B, true);
    assert!(!ping(&mut world));
    world.set_paused(B, false);
    assert!(ping(&mut world));
    assert!(world.now() >= 2 * SECOND);
    world.kill(B);
    assert!(!ping(&mut world));
    assert!(world.now() < 3 * SECOND);
}

#[test]
fn a_clock_jumps_over_a_pause() {
    let mut world = pair(2);
    let before = world.enter(A, |_| tokio::time::Instant::now());
    world.set_paused(A, true);
    world.run_for(SECOND);
    world.set_paused(A, false);
    world.run_for(SECOND);
    assert_eq!(world.enter(A, |_| before.elapsed()), world.now());
}

#[test]
fn one_seed_gives_one_trace() {
    let trace = |seed| {
        let mut world = pair(seed);
        world.set_weather(Weather { delay_ms: 0..=50, loss: 0.1, stragglers: 0.1 });
        let answered = (0..50).filter(|_| ping(&mut world)).count();
        assert!((1..50).contains(&answered));
        world.trace()
    };
    assert_eq!(trace(3), trace(3));
    assert_ne!(trace(3), trace(4));
}

#[test]
#[should_panic = "a bug"]
fn a_panic_in_a_node_fails_the_test() {
    let mut world = World::new(5);
    world.start(A, |_| tokio::spawn(async { panic!("a bug") }));
    world.run_for(SECOND);
}

#[test]
fn a_loss_of_power_keeps_what_was_synced_and_any_part_of_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..2000 {
        let disk = SimDisk::new(seed);
        let folder = disk.mount();
        let file = folder.create("old").unwrap();
        file.append(b"a").and(file.sync()).and(folder.sync_names()).unwrap();
        file.append(b"bc").and(folder.rename("old", "new")).unwrap();
        disk.lose_power();
        assert!(file.append(b"d").is_err());
        let [(name, bytes)] = Vec::from_iter(disk.copy().0).try_into().expect("a rename is atomic");
        assert_eq!(bytes[0], b'a');
        outcomes.insert(format!("{name} {}", bytes.escape_ascii()));
    }
    assert!(["old a", "new a", "new ab", "old abc", "new a\\x00c"].iter().all(|&outcome| outcomes.contains(outcome)));
}

#[test]
fn a_retry_does_not_mend_a_failed_sync() {
    let disk = SimDisk::new(6);
    let folder = disk.mount();
    let file = folder.create("file").unwrap();
    file.append(b"a").and(folder.sync_names()).unwrap();
    disk.set_trouble(Some(Trouble::SyncsFail));
    assert!(file.sync().is_err());
    disk.set_trouble(None);
    file.sync().unwrap();
    disk.lose_power();
    assert_eq!(disk.copy().0["file"], [0]);
}

#[test]
fn power_can_go_between_two_writes() {
    let mut world = pair(7);
    world.disk(A).lose_power_after(1);
    world.enter(A, |host| assert!(host.disk().create("file").unwrap().append(b"a").is_err()));
    world.step();
    assert!(!world.is_up(A));
}
