//! The status gives no false comfort, and says what has stopped the cluster.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_protocol::Roles;
use roundhouse_sim::{Answer, Ask};
use roundhouse_sim_machine::Trouble;

use crate::members::{started, status};

const A_WHILE: Duration = Duration::from_secs(15);

#[test]
fn a_cut_between_two_followers_is_a_single_point_of_failure_just_if_writes_stop_without_the_leader() {
    for size in [3, 5] {
        let mut cluster = Cluster::of_size(size);
        cluster.nodes.iter_mut().for_each(|node| node.roles = Some(Roles { log: true, gateway: true, worker: true }));
        let mut sim = started(&cluster);
        let leader = status(&mut sim).leader;
        let [one, other] = [1, 2].map(|step| NodeId((leader.0 + step) % size));
        sim.machines.world.partition(&[one], &[other]);
        sim.run_for(A_WHILE);
        let survives = status(&mut sim).single_point_of_failure.is_none();
        sim.machines.world.kill(leader);
        sim.run_for(A_WHILE);
        let write = sim.draft(vec![Update::insert(1, 1)]);
        assert_eq!([survives, !matches!(sim.ask(one, write), Answer::Error(..))], [size == 5; 2]);
    }
}

#[test]
fn the_last_gateway_is_a_single_point_of_failure() {
    let mut cluster = Cluster::of_size(6);
    for node in &mut cluster.nodes {
        node.roles = Some(Roles { log: node.id.0 >= 3, gateway: node.id.0 < 3, worker: node.id.0 >= 3 });
    }
    let mut sim = started(&cluster);
    for lost in 0..2 {
        sim.machines.world.kill(NodeId(lost));
        sim.run_for(A_WHILE);
        assert_eq!(status(&mut sim).single_point_of_failure.is_some(), lost == 1);
    }
}

#[test]
fn full_disks_are_named_when_they_leave_the_log_without_a_leader() {
    for size in [1, 3] {
        let mut sim = started(&Cluster::of_size(size));
        (0..size).for_each(|node| sim.machines.world.disk(NodeId(node)).set_trouble(Some(Trouble::Full)));
        let write = sim.draft(vec![Update::insert(1, 1)]);
        sim.ask(NodeId(0), write);
        for _ in 0..5 {
            sim.run_for(A_WHILE);
            let answer = sim.ask(NodeId(0), Ask::Status);
            assert!(
                matches!(&answer, Answer::Health(it) if it.problems.concat().contains("disk has failed")),
                "{answer:?}"
            );
        }
    }
}
