//! A leader that is starved, lossy or far away hands over, and one that is no worse off than the others stays.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_sim::{Health, Simulation};
use roundhouse_sim_machine::{Trouble, Weather, World};

use crate::cases::side_by_side;
use crate::stalls::{status, work};

const SECOND: Duration = Duration::from_secs(1);

fn clusters() -> [Cluster; 3] {
    [Cluster::of_size(3), Cluster::of_size(5), Cluster::of_size(9).in_zones(3)]
}

/// A healthy cluster that has had some work, and its leader.
fn started(cluster: &Cluster, seed: u64) -> (Simulation, NodeId) {
    let mut sim = Simulation::start(cluster, seed);
    sim.await_health();
    work(&mut sim, 2 * SECOND);
    let leader = sim.await_health().leader.unwrap();
    (sim, leader)
}

/// Keeps working until another node than `old` leads. It returns how long that took, and the status then.
fn until_succeeded(sim: &mut Simulation, old: NodeId) -> (Duration, Health) {
    let began = sim.machines.world.now();
    loop {
        sim.save(vec![Update::insert(1, 1)]);
        let (took, health) = (sim.machines.world.now() - began, status(sim));
        if health.leader.is_some_and(|new| new != old) {
            return (took, health);
        }
        assert!(took < 60 * SECOND, "node {old} still leads");
    }
}

/// The longest time from `fault` at the leader until a successor leads and names it with `words`.
fn hand_over(fault: fn(&mut World, NodeId), words: &str) -> Duration {
    let times = side_by_side(clusters(), |cluster| {
        let took = |seed| {
            let (mut sim, old) = started(&cluster, seed);
            fault(&mut sim.machines.world, old);
            let (took, health) = until_succeeded(&mut sim, old);
            let warning = format!("node {old} has handed over the lead, as {words}");
            assert!(health.warnings.concat().contains(&warning), "seed {seed}: {health:?}");
            // No lost frame is sent again here, so a client of a lossy gateway would wait for minutes.
            sim.machines.world.set_loss(old, 0.0);
            work(&mut sim, 10 * SECOND);
            assert_eq!(status(&mut sim).leader, health.leader);
            sim.finish().unwrap();
            took
        };
        [1, 2, 3].map(took)
    });
    println!("{times:?}");
    times.into_iter().flatten().max().unwrap()
}

#[test]
fn a_leader_that_runs_a_tenth_of_the_time_hands_over_and_is_named() {
    assert!(hand_over(|world, node| world.set_throttle(node, 10), "it answers far more slowly") < 3 * SECOND);
}

#[test]
fn a_leader_that_loses_frames_hands_over_and_is_named() {
    assert!(hand_over(|world, node| world.set_loss(node, 0.15), "it answers far more slowly") < 20 * SECOND);
}

#[test]
fn a_leader_whose_disk_hangs_hands_over_within_two_seconds_and_is_named() {
    assert!(hand_over(|world, node| world.disk(node).set_trouble(Some(Trouble::SyncsHang)), "its disk") < 2 * SECOND);
}

/// A sync takes 0.7 s, and the pause adds too little for an election.
#[test]
fn a_pause_of_the_leaders_whole_computer_is_not_taken_for_a_slow_disk() {
    let (mut sim, leader) = started(&Cluster::of_size(3), 1);
    sim.machines.world.disk(leader).set_trouble(Some(Trouble::SyncsHang));
    sim.save(vec![Update::insert(1, 1)]);
    for (is_paused, time_ms) in [(false, 600), (true, 430), (false, 100)] {
        sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.set_paused(node, is_paused));
        sim.run_for(Duration::from_millis(time_ms));
    }
    sim.machines.world.disk(leader).set_trouble(None);
    work(&mut sim, 2 * SECOND);
    let warnings = status(&mut sim).warnings.concat();
    assert!(!warnings.contains("its disk"), "{warnings}");
}

#[test]
fn the_lead_stays_if_all_nodes_are_starved_or_all_links_are_lossy() {
    side_by_side([false, true], |is_lossy| {
        for cluster in clusters() {
            let (mut sim, leader) = started(&cluster, 1);
            match is_lossy {
                true => sim.machines.world.set_weather(Weather { loss: 0.05, ..Weather::CALM }),
                false => sim.machines.nodes().into_iter().for_each(|node| sim.machines.world.set_throttle(node, 5)),
            }
            sim.run_for(55 * SECOND);
            sim.machines.mend();
            let health = sim.await_health();
            assert!(health.leader == Some(leader) && !health.warnings.concat().contains("the lead"), "{health:?}");
        }
    });
}

#[test]
fn the_lead_leaves_a_far_zone_once_and_without_a_warning() {
    side_by_side([3, 9], |size| {
        let (mut sim, old) = started(&Cluster::of_size(size).in_zones(3), 1);
        let far = sim.machines.zone_of(old);
        for node in sim.machines.nodes() {
            sim.machines.world.set_distance(node, if far.contains(&node) { 40 } else { 15 });
        }
        let (took, health) = until_succeeded(&mut sim, old);
        assert!(took < 15 * SECOND && !far.contains(&health.leader.unwrap()), "{took:?}: {health:?}");
        work(&mut sim, 40 * SECOND);
        let later = status(&mut sim);
        assert!(later.leader == health.leader && !later.warnings.concat().contains("the lead"), "{later:?}");
        sim.finish().unwrap();
    });
}

#[test]
fn the_lead_moves_only_once_if_whoever_has_it_seems_far() {
    let (mut sim, old) = started(&Cluster::of_size(3), 1);
    sim.machines.world.set_distance(old, 10);
    let successor = until_succeeded(&mut sim, old).1.leader.unwrap();
    sim.machines.world.set_distance(old, 0);
    sim.machines.world.set_distance(successor, 10);
    work(&mut sim, 40 * SECOND);
    assert_eq!(status(&mut sim).leader, Some(successor));
}
