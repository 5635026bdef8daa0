//! With one voter gone for good, the others restart without an operator from four machines up, and with one command on three.

use std::time::Duration;

use roundhouse_model::{NodeId, Update};
use roundhouse_plan::Cluster;
use roundhouse_protocol::{GiveUp, Roles};
use roundhouse_sim::{Answer, Ask, Change, Simulation, What, When};
use roundhouse_sim_machine::{DiskCopy, Trouble};

use crate::cases::side_by_side;
use crate::dead_log_node::{publish, stop_all, with_a_lent_vote};
use crate::members::{get, started, status};

const SECOND: Duration = Duration::from_secs(1);
const GAP_MAX: Duration = Duration::from_secs(5);

fn clusters() -> [Cluster; 4] {
    [Cluster::of_size(4), Cluster::of_size(16), Cluster::of_size(6).in_zones(3), Cluster::of_size(9).in_zones(4)]
}

/// Restarts `nodes`, and says how long it then takes to save an update.
fn gap_after_restart(sim: &mut Simulation, nodes: &[NodeId]) -> Duration {
    let began = sim.machines.world.now();
    nodes.iter().for_each(|&node| sim.machines.world.cut_power(node));
    nodes.iter().for_each(|&node| sim.machines.start(node));
    // A client that happened on the dead gateway would wait for its own timeout.
    let write = sim.draft(vec![Update::insert(0, 0)]);
    while !matches!(sim.ask(NodeId(1), write), Answer::Saved(_)) {
        assert!(sim.machines.world.now() < began + 60 * SECOND, "nothing is saved");
        sim.run_for(SECOND / 20);
    }
    sim.machines.world.now() - began
}

fn all_but(nodes: impl IntoIterator<Item = NodeId>, absent: &[NodeId]) -> Vec<NodeId> {
    nodes.into_iter().filter(|node| !absent.contains(node)).collect()
}

#[test]
fn without_any_one_voter_each_other_and_all_together_restart_within_five_seconds() {
    side_by_side(clusters(), |cluster| {
        for dead in [0, 3].map(NodeId) {
            let mut sim = started(&cluster);
            // It is silent, which takes longer to find out than a refused connection.
            sim.machines.world.set_paused(dead, true);
            let (all, voters) = (all_but(sim.machines.nodes(), &[dead]), all_but(sim.machines.plan.voters(), &[dead]));
            for nodes in [&all[..]].into_iter().chain(voters.chunks(1)) {
                let gap = gap_after_restart(&mut sim, nodes);
                println!("{} nodes without {dead}: {gap:?} after {} restart", cluster.nodes.len(), nodes.len());
                assert!(gap < GAP_MAX, "{gap:?} after {nodes:?} have restarted without {dead}");
            }
            sim.finish().unwrap();
        }
    });
}

#[test]
fn on_six_large_machines_any_two_voters_may_fail_together_and_all_restart_without_one() {
    side_by_side([[0, 3], [0, 2], [3, 4]].map(|pair| pair.map(NodeId)), |lost| {
        let mut sim = started(&Cluster { memory_bytes: 1 << 30, ..Cluster::of_size(6) });
        lost.iter().for_each(|&node| sim.machines.world.cut_power(node));
        assert!(gap_after_restart(&mut sim, &[]) < GAP_MAX);
        sim.machines.start(lost[1]);
        sim.run_for(3 * SECOND);
        let rest = all_but(sim.machines.nodes(), &lost[..1]);
        assert!(gap_after_restart(&mut sim, &rest) < GAP_MAX);
        sim.machines.start(lost[0]);
        sim.await_health();
        sim.finish().unwrap();
    });
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "nothing is saved"]
fn on_six_small_machines_a_log_node_and_the_standby_may_fail_together() {
    let mut sim = started(&Cluster::of_size(6));
    [0, 3].into_iter().for_each(|node| sim.machines.world.cut_power(NodeId(node)));
    assert!(gap_after_restart(&mut sim, &[]) < GAP_MAX);
}

#[test]
fn without_a_zone_any_voter_restarts_within_five_seconds_and_all_do_after_a_minute() {
    let mut sim = started(&Cluster::of_size(9).in_zones(3));
    let zone = sim.machines.zone_of(NodeId(0));
    zone.iter().for_each(|&node| sim.machines.world.cut_power(node));
    for voter in all_but(sim.machines.plan.voters(), &zone) {
        assert!(gap_after_restart(&mut sim, &[voter]) < GAP_MAX);
    }
    sim.run_for(60 * SECOND);
    let rest = all_but(sim.machines.nodes(), &zone);
    assert!(gap_after_restart(&mut sim, &rest) < GAP_MAX);
    sim.finish().unwrap();
}

/// Saves a second edge while the `late` nodes are down, and stops all. The `aged` nodes then get disks from before that, or empty ones.
fn with_an_edge_on_few_disks(cluster: &Cluster, late: &[u32], aged: &[u32], is_emptied: bool) -> Simulation {
    let mut sim = started(cluster);
    let copies = Vec::from_iter(aged.iter().map(|&node| sim.machines.world.disk(NodeId(node)).copy()));
    late.iter().for_each(|&node| sim.machines.world.cut_power(NodeId(node)));
    sim.save(vec![Update::insert(1, 1)]);
    stop_all(&mut sim);
    for (&node, copy) in aged.iter().zip(copies) {
        sim.machines.world.disk(NodeId(node)).restore(&if is_emptied { DiskCopy::default() } else { copy });
    }
    sim
}

fn start(sim: &mut Simulation, absent: &[u32]) {
    let absent = Vec::from_iter(absent.iter().copied().map(NodeId));
    all_but(sim.machines.nodes(), &absent).into_iter().for_each(|node| sim.machines.start(node));
}

#[test]
fn an_edge_survives_on_the_one_voter_that_is_neither_absent_nor_late_nor_old() {
    let cases: [(_, &[u32], &[u32]); 2] =
        [(Cluster::of_size(5), &[2], &[1]), (Cluster::of_size(9).in_zones(3), &[2, 5], &[1, 4])];
    side_by_side(cases, |(cluster, late, aged)| {
        for is_emptied in [false, true] {
            let mut sim = with_an_edge_on_few_disks(&cluster, late, aged, is_emptied);
            start(&mut sim, &[0]);
            sim.save(vec![Update::insert(2, 2)]);
            start(&mut sim, &[]);
            let batch = publish(&mut sim, 3);
            assert_eq!(sim.summary_through(batch).edges, 4);
            sim.finish().unwrap();
        }
    });
}

#[test]
fn the_log_waits_and_names_the_command_if_the_absent_may_have_the_only_copy() {
    let cases: [(_, &[u32], &[u32], &[u32]); 2] =
        [(Cluster::of_size(3), &[2], &[1], &[0]), (Cluster::of_size(9).in_zones(3), &[2, 5], &[1, 4], &[0, 3])];
    side_by_side(cases, |(cluster, late, aged, absent)| {
        let mut sim = with_an_edge_on_few_disks(&cluster, late, aged, false);
        start(&mut sim, absent);
        sim.run_for(5 * SECOND);
        assert!(get(&mut sim, 2, "/v1/status").1.contains(r#""needs_operator":false"#));
        sim.run_for(10 * SECOND);
        let (_, body) = get(&mut sim, 2, "/v1/status");
        assert!(body.contains(r#""needs_operator":true"#) && body.contains("`roundhouse replace --id 0`"), "{body}");
        sim.finish().unwrap();
    });
}

#[test]
fn three_voters_go_on_without_one_that_an_operator_gives_up() {
    let (mut sim, lost) = (started(&Cluster::of_size(3)), NodeId(0));
    let give_up = |sim: &mut Simulation| {
        let call =
            |host: roundhouse_environment::Host| async move { host.call(NodeId(1), &GiveUp(lost), SECOND).await };
        sim.machines.world.run(NodeId(2), call).unwrap();
    };
    sim.machines.world.cut_power(lost);
    publish(&mut sim, 1);
    sim.machines.world.kill(NodeId(1));
    sim.machines.start(NodeId(1));
    // This early, the silent node may just be restarting.
    sim.run_for(3 * SECOND);
    give_up(&mut sim);
    sim.run_for(10 * SECOND);
    assert!(get(&mut sim, 2, "/v1/status").1.contains(r#""needs_operator":true"#));
    give_up(&mut sim);
    sim.make(Change::ReplaceLogNode(lost));
    sim.await_health();
    let batch = publish(&mut sim, 2);
    assert_eq!(sim.summary_through(batch).edges, 3);
    sim.finish().unwrap();
}

#[test]
fn another_node_takes_the_vote_of_a_standby_that_is_lost_or_drained() {
    side_by_side([false, true], |is_drained| {
        let mut sim = started(&Cluster::of_size(6));
        match is_drained {
            true => sim.make(Change::Drain(NodeId(3))),
            false => sim.machines.world.cut_power(NodeId(3)),
        }
        sim.run_for(15 * SECOND);
        assert!(!status(&mut sim).problems.concat().contains("log"));
        sim.machines.world.cut_power(NodeId(0));
        assert!(gap_after_restart(&mut sim, &[1, 2, 4, 5].map(NodeId)) < GAP_MAX);
        sim.finish().unwrap();
    });
}

#[test]
fn while_a_log_node_and_the_standby_are_lost_the_status_names_them_and_either_ends_the_wait_with_an_empty_disk() {
    side_by_side([0, 3].map(NodeId), |returning| {
        let mut sim = started(&Cluster::of_size(6));
        [0, 3].into_iter().for_each(|node| sim.machines.world.set_paused(NodeId(node), true));
        sim.run_for(5 * SECOND);
        let (_, body) = get(&mut sim, 1, "/v1/status");
        assert!(body.contains("as nodes [0, 3] are silent"), "{body}");
        sim.machines.world.set_paused(returning, false);
        sim.machines.world.cut_power(returning);
        sim.machines.world.disk(returning).wipe();
        assert!(gap_after_restart(&mut sim, &[returning]) < GAP_MAX);
        sim.finish().unwrap();
    });
}

#[test]
fn a_log_node_that_dies_as_the_standbys_disk_fills_ends_the_wait_by_its_return() {
    let mut sim = started(&Cluster::of_size(4));
    sim.machines.world.disk(NodeId(3)).set_trouble(Some(Trouble::Full));
    sim.machines.world.cut_power(NodeId(0));
    sim.run_for(60 * SECOND);
    assert!(gap_after_restart(&mut sim, &[NodeId(0)]) < GAP_MAX);
    sim.run_for(15 * SECOND);
    let problems = status(&mut sim).problems.concat();
    assert!(!problems.contains("in place of") && !problems.contains("lost its vote"), "{problems}");
    sim.finish().unwrap();
}

/// The fourth zone's only node is a gateway for that reason.
#[test]
fn a_standby_that_serves_clients_can_be_drained() {
    let mut sim = started(&Cluster::of_size(4).in_zones(4));
    sim.make(Change::Drain(NodeId(3)));
    publish(&mut sim, 1);
    sim.finish().unwrap();
}

#[test]
fn a_standby_keeps_everything_for_a_forced_recovery_when_all_log_nodes_are_emptied() {
    let mut sim = started(&Cluster::of_size(9));
    stop_all(&mut sim);
    sim.machines.log_nodes().into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
    start(&mut sim, &[3]);
    sim.run_for(2 * SECOND);
    start(&mut sim, &[]);
    sim.run_for(10 * SECOND);
    let (_, body) = get(&mut sim, 2, "/v1/status");
    assert!(body.contains("most of the log's disks are empty"), "{body}");
    sim.machines.force_recovery(&[]);
    sim.change_producer();
    let batch = publish(&mut sim, 1);
    assert_eq!(sim.summary_through(batch).edges, 2);
    sim.await_health();
}

/// Node 3 is the standby that the configuration foresees. Only the lost logs say that node 4 has taken its vote.
#[test]
fn a_forced_recovery_finds_the_standby_that_only_the_lost_logs_name() {
    side_by_side([(false, 0), (false, 60), (true, 0), (true, 60)], |(has_stale_log, late_seconds)| {
        let (mut sim, [foreseen, chosen]) = (started(&Cluster::of_size(8)), [3, 4].map(NodeId));
        sim.machines.world.cut_power(foreseen);
        sim.run_for(20 * SECOND);
        publish(&mut sim, 1);
        sim.run_for(SECOND);
        assert!(!sim.machines.log_of(chosen).0.is_empty());
        stop_all(&mut sim);
        (0..if has_stale_log { 3 } else { 4 }).for_each(|node| sim.machines.world.disk(NodeId(node)).wipe());
        sim.machines.force_recovery(&[0, 1].map(NodeId));
        sim.machines.world.cut_power(chosen);
        start(&mut sim, &[chosen.0]);
        sim.run_for(late_seconds * SECOND);
        start(&mut sim, &[]);
        sim.change_producer();
        let batch = publish(&mut sim, 2);
        assert_eq!(sim.summary_through(batch).edges, 3);
        sim.await_health();
    });
}

#[test]
fn a_forced_recovery_that_half_the_voters_survive_goes_on_without_a_dead_gateway() {
    let mut cluster = Cluster::of_size(8);
    for (id, node) in cluster.nodes.iter_mut().enumerate() {
        let worker = (3..7).contains(&id);
        node.roles = Some(Roles { log: id < 3, worker, gateway: !worker });
    }
    let (mut sim, lost) = (started(&cluster), [0, 1].map(NodeId));
    // The standby gets its vote.
    sim.run_for(20 * SECOND);
    publish(&mut sim, 1);
    sim.run_for(SECOND);
    stop_all(&mut sim);
    lost.into_iter().for_each(|node| sim.machines.world.disk(node).wipe());
    sim.machines.force_recovery(&lost);
    sim.machines.world.cut_power(NodeId(7));
    start(&mut sim, &[7]);
    sim.change_producer();
    let batch = publish(&mut sim, 2);
    assert_eq!(sim.summary_through(batch).edges, 3);
}

/// Log node 0 has lost its vote, and is back with a disk that takes nothing.
fn beside_a_full_lender() -> Simulation {
    let (mut sim, _) = with_a_lent_vote(&Cluster::of_size(6));
    sim.machines.world.disk(NodeId(0)).set_trouble(Some(Trouble::Full));
    sim.machines.start(NodeId(0));
    sim.run_for(5 * SECOND);
    sim
}

#[test]
fn a_dead_standby_is_replaced_while_a_log_node_cannot_catch_up() {
    let mut sim = beside_a_full_lender();
    sim.machines.world.cut_power(NodeId(3));
    sim.run_for(15 * SECOND);
    sim.machines.world.cut_power(NodeId(2));
    assert!(gap_after_restart(&mut sim, &[]) < GAP_MAX);
    sim.finish().unwrap();
}

#[test]
fn a_log_node_that_cannot_catch_up_is_soon_replaced() {
    let mut sim = beside_a_full_lender();
    let began = sim.machines.world.now();
    sim.make(Change::ReplaceLogNode(NodeId(0)));
    assert!(sim.machines.world.now() < began + 30 * SECOND, "{:?}", sim.machines.world.now() - began);
    sim.finish().unwrap();
}

#[test]
fn a_drain_chooses_no_voters_of_whom_half_are_dead() {
    side_by_side([0, 3], |seconds| {
        let mut sim = started(&Cluster { memory_bytes: 1 << 30, ..Cluster::of_size(6) });
        let leader = sim.await_health().leader.unwrap();
        let dead = all_but([0, 1, 2].map(NodeId), &[leader]);
        dead[..2].iter().for_each(|&node| sim.machines.world.cut_power(node));
        sim.run_for(seconds * SECOND);
        sim.begin(Change::Drain(NodeId(3)));
        for id in 1..=10 {
            let write = sim.draft(vec![Update::insert(id, id)]);
            let answer = sim.ask(leader, write);
            assert!(matches!(answer, Answer::Saved(_)), "{answer:?}");
            sim.run_for(2 * SECOND);
        }
        sim.finish().unwrap();
    });
}

#[test]
fn stale_reads_go_on_although_the_standbys_have_the_longest_logs() {
    let mut sim = started(&Cluster::of_size(5).in_zones(3));
    sim.run_for(2 * SECOND);
    let leader = sim.await_health().leader.unwrap();
    let behind = all_but([0, 1, 2].map(NodeId), &[leader]);
    behind.iter().for_each(|&node| sim.machines.world.cut_power(node));
    let write = sim.draft(vec![Update::insert(1, 1)]);
    assert!(matches!(sim.ask(leader, write), Answer::Saved(_)));
    stop_all(&mut sim);
    start(&mut sim, &[leader.0]);
    sim.run_for(20 * SECOND);
    let answer = sim.ask(behind[0], Ask::Read(What::Summary, When::AtLeast(0)));
    assert!(matches!(answer, Answer::Result(..)), "{answer:?}");
    sim.finish().unwrap();
}

#[test]
fn the_status_names_no_replace_that_has_no_majority_to_make_it() {
    let mut sim = started(&Cluster::of_size(5));
    stop_all(&mut sim);
    start(&mut sim, &[2, 3]);
    sim.run_for(15 * SECOND);
    let (_, body) = get(&mut sim, 1, "/v1/status");
    assert!(body.contains("nodes [2, 3]") && !body.contains("roundhouse replace"), "{body}");
}

#[test]
fn the_status_says_what_a_standby_waits_for() {
    let mut sim = Simulation::start(&Cluster::of_size(4), 1);
    stop_all(&mut sim);
    sim.machines.world.disk(NodeId(3)).set_birth(SECOND);
    start(&mut sim, &[]);
    publish(&mut sim, 0);
    sim.await_health();
    sim.run_for(2 * SECOND);
    stop_all(&mut sim);
    sim.machines.world.disk(NodeId(3)).set_birth(2 * SECOND);
    start(&mut sim, &[2]);
    sim.run_for(15 * SECOND);
    let (_, body) = get(&mut sim, 1, "/v1/status");
    assert!(body.contains("node 3: its folder is a copy"), "{body}");
}

#[test]
fn the_status_warns_of_a_zone_with_two_of_four_log_nodes() {
    let mut cluster = Cluster::of_size(6).in_zones(3);
    for node in &mut cluster.nodes {
        node.roles = Some(roundhouse_protocol::Roles { log: node.id.0 < 4, gateway: node.id.0 < 3, worker: true });
    }
    let warnings = started(&cluster).await_health().warnings.concat();
    assert!(warnings.contains("has 2 of the log's 4 nodes"), "{warnings}");
}

#[test]
fn four_voters_that_were_six_restart_without_one() {
    let mut sim = started(&Cluster { memory_bytes: 1 << 30, ..Cluster::of_size(6) });
    sim.machines.world.cut_power(NodeId(3));
    sim.run_for(20 * SECOND);
    sim.machines.world.cut_power(NodeId(2));
    assert!(gap_after_restart(&mut sim, &[0, 1, 4, 5].map(NodeId)) < GAP_MAX);
}
