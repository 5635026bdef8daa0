//! P8: work is rebuilt without an operator, and a healthy cluster has all its copies.

use std::collections::BTreeSet;

use proptest::prelude::*;
use roundhouse_cluster_state::leader::{Roll, Survey};
use roundhouse_cluster_state::{Answer, Assignment, Command, Membership, Move, Task};
use roundhouse_model::{Grid, LayoutId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING, Plan};
use roundhouse_protocol::{AdminError, NodeEntry, PlacementNews, Progress, Roles};

use crate::bench::{empty_graph, insert};
use crate::crew::Crew;

fn on_machines(node_count: u32, machine_count: u32) -> Cluster {
    let mut cluster = Cluster::of_size(node_count);
    cluster.nodes.iter_mut().for_each(|node| node.machine = Some((node.id.0 % machine_count).to_string()));
    cluster
}

fn replica_nodes(crew: &Crew) -> &[Vec<NodeId>] {
    &crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes
}

fn has_a_node_for_each_matching_copy(crew: &Crew) -> bool {
    replica_nodes(crew).concat().into_iter().collect::<BTreeSet<_>>().len() == replica_nodes(crew).concat().len()
}

#[test]
fn a_calm_cluster_never_moves_anything_even_when_its_leader_changes() {
    for (node_count, machine_count) in
        (3..=20).chain([1, 32, 48, 64, 128]).map(|n| (n, n)).chain([(12, 3), (128, 16), (400, 40)])
    {
        let mut crew = Crew::new(on_machines(node_count, machine_count), MIB);
        crew.roll = Roll::new(2, Some(NodeId(0)), crew.bench.now_ms);
        assert!(!crew.problems().is_empty(), "a new leader knows nothing yet");
        crew.run_ms(5_000);
        assert_eq!((crew.problems(), &crew.moves), (vec![], &vec![]), "{node_count} nodes");
    }
}

#[test]
fn a_heartbeat_from_before_a_disk_was_lost_does_not_make_the_cluster_healthy() {
    // The node is either still away, or back with nothing. Its old heartbeat quotes this leader or the one before.
    for (is_back, has_new_leader) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut crew = Crew::new(Cluster::of_size(3), MIB);
        let straggler = crew.heartbeat(NodeId(0));
        crew.kill(NodeId(0));
        if has_new_leader {
            crew.roll = Roll::new(2, None, crew.bench.now_ms);
        }
        crew.run_ms(if is_back { 200 } else { 1_800 });
        crew.down.retain(|_| !is_back);
        crew.run_ms(200);
        crew.roll.hear(&crew.bench.cluster_state, straggler, crew.bench.now_ms);
        assert!(crew.problems().iter().any(|problem| problem.contains("checkpoint")), "{is_back} {has_new_leader}");
    }
}

#[test]
fn a_nodes_counts_go_back_only_when_it_restarts() {
    let mut crew = Crew::new(Cluster::of_size(3), MIB);
    for (incarnation, said, shown) in [(0, 9, 9), (0, 5, 9), (1, 2, 2)] {
        let mut dated = crew.heartbeat(NodeId(0));
        (dated.heartbeat.incarnation, dated.heartbeat.vitals.messages) = (incarnation, said);
        let (cluster_state, now_ms) = (&crew.bench.cluster_state, crew.bench.now_ms);
        crew.roll.hear(cluster_state, dated, now_ms);
        assert_eq!(Survey::new(cluster_state, &crew.roll, now_ms).vitals()[&NodeId(0)].messages, shown);
    }
}

#[test]
fn a_new_leader_waits_less_for_its_predecessor_than_for_others() {
    for predecessor in [Some(NodeId(0)), None] {
        let mut crew = Crew::new(Cluster::of_size(3), MIB);
        crew.bench.try_close(false).unwrap();
        crew.kill(NodeId(0));
        crew.roll = Roll::new(2, predecessor, crew.bench.now_ms);
        crew.run_ms(200);
        assert_eq!(replica_nodes(&crew).iter().all(|nodes| nodes != &[NodeId(0)]), predecessor.is_some());
    }
}

#[test]
fn on_three_nodes_a_small_graph_moves_away_from_a_dead_node_and_back() {
    let mut crew = Crew::new(Cluster::of_size(3), MIB);
    crew.bench.try_close(false).unwrap();
    crew.kill(NodeId(0));
    crew.run_ms(800);
    assert!(replica_nodes(&crew).iter().all(|nodes| nodes.iter().any(|&node| node != NodeId(0))));
    crew.run_ms(60_000);
    assert!(crew.problems().iter().any(|problem| problem.contains("checkpoint")));
    crew.down.clear();
    crew.run_ms(10_000);
    assert!(has_a_node_for_each_matching_copy(&crew) && replica_nodes(&crew).concat().len() == 3);
}

#[test]
fn a_stand_in_is_started_once_and_only_its_cell_moves_back() {
    for (victim, phase_ms) in (0..3).flat_map(|victim| (0..500).step_by(100).map(move |phase_ms| (victim, phase_ms))) {
        let mut crew = Crew::new(Cluster::of_size(3), MIB);
        crew.run_ms(phase_ms);
        crew.bench.try_close(false).unwrap();
        crew.kill(NodeId(victim));
        crew.run_ms(5_000);
        crew.down.clear();
        crew.run_ms(15_000);
        let is_start = |step: &&Move| matches!(step, Move::Give(_, assignment) if (assignment.measure.0, assignment.task) == (0, Task::Run));
        assert_eq!(crew.moves.iter().filter(is_start).count(), 2, "{:?}", crew.moves);
    }
}

#[test]
fn a_node_that_returns_gets_its_own_cells_back_and_no_others_move() {
    for (node_count, victim) in (4..8).flat_map(|node_count| (0..node_count).map(move |victim| (node_count, victim))) {
        let mut crew = Crew::new(Cluster::of_size(node_count), MIB);
        let before = replica_nodes(&crew).to_vec();
        crew.bench.try_close(false).unwrap();
        crew.kill(NodeId(victim));
        crew.run_ms(5_000);
        crew.down.clear();
        crew.run_ms(20_000);
        let is_needless = |step: &Move| match step {
            Move::Give(_, assignment) if (assignment.measure.0, assignment.task) == (0, Task::Run) => {
                before[usize::from(assignment.number)] != [NodeId(victim)]
            }
            _ => false,
        };
        assert!(!crew.moves.iter().any(is_needless), "node {victim} of {node_count}: {:?}", crew.moves);
    }
}

#[test]
fn a_small_cluster_that_loses_a_third_of_its_nodes_soon_restarts_their_work() {
    let mut crew = Crew::new(Cluster::of_size(9), MIB);
    crew.bench.try_close(false).unwrap();
    let victims = [replica_nodes(&crew)[0][0], replica_nodes(&crew)[0][1], replica_nodes(&crew)[1][0]];
    victims.into_iter().for_each(|node| crew.kill(node));
    crew.run_ms(3_500);
    assert!(replica_nodes(&crew)[0].iter().any(|node| !victims.contains(node)));
}

#[test]
fn a_cell_that_fits_nowhere_waits_for_its_node() {
    let mut crew = Crew::new(Cluster::of_size(3), 20 * MIB);
    let before = replica_nodes(&crew).to_vec();
    crew.kill(NodeId(1));
    crew.run_ms(30_000);
    assert_eq!(replica_nodes(&crew), before);
}

#[test]
fn a_peer_replica_is_waited_for_and_then_rebuilt() {
    let mut crew = Crew::new(Cluster::of_size(128), 30 * MIB);
    let victim = replica_nodes(&crew)[5][0];
    crew.kill(victim);
    crew.run_ms(1_300);
    assert!(!crew.problems().is_empty());
    crew.run_ms(13_000);
    assert!(crew.moves.iter().all(
        |step| matches!(step, Move::Give(_, assignment) | Move::Take(_, assignment) if assignment.task == Task::Keep)
    ));
    crew.run_ms(6_000);
    assert_eq!(crew.problems(), [""; 0]);
    assert!(!replica_nodes(&crew).concat().contains(&victim) && replica_nodes(&crew)[5].len() == 2);
}

#[test]
fn when_many_nodes_fall_silent_together_the_leader_waits() {
    let mut crew = Crew::new(Cluster::of_size(64), MIB);
    crew.down.extend((20..64).map(NodeId));
    crew.run_ms(12_000);
    assert_eq!(crew.moves, []);
}

#[test]
fn a_worker_is_added_and_another_drained_without_a_moment_short_of_copies() {
    let mut crew = Crew::new(Cluster::of_size(3), 20 * MIB);
    let drain = Command::Enrol(Membership::Drain(NodeId(2)));
    assert_eq!(crew.bench.commit(drain.clone()), Answer::Enrolled(Err(AdminError::TooFewWorkers(3))));
    let roles = Roles { worker: true, ..Roles::default() };
    let new = NodeEntry {
        id: NodeId(9),
        address: "new:1".into(),
        machine: "new".into(),
        zone: None,
        roles,
        memory_bytes: 64 << 20,
    };
    crew.bench.commit(Command::Enrol(Membership::Join(new.clone(), crew.bench.plan.budget_for(&new))));
    crew.bench.commit(drain);
    for _ in 0..100 {
        crew.run_ms(100);
        assert!(crew.holders().values().all(|nodes| nodes.len() >= 3));
    }
    assert_eq!((crew.bench.cluster_state.draining(NodeId(2)), crew.problems()), (Some(Progress::Done), vec![]));
    assert!(has_a_node_for_each_matching_copy(&crew));
}

#[test]
fn a_drain_is_stuck_only_if_the_other_workers_have_no_room() {
    for (cell_bytes, fits) in [(MIB, true), (19 * MIB, false)] {
        let mut crew = Crew::new(Cluster::of_size(4), cell_bytes);
        crew.bench.commit(Command::Enrol(Membership::Drain(NodeId(3))));
        let is_stuck = |_: &u32| {
            crew.run_ms(100);
            Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms).is_drain_stuck(NodeId(3))
        };
        assert_eq!((0..100).find(is_stuck).is_none(), fits);
        assert_eq!(crew.bench.cluster_state.draining(NodeId(3)) == Some(Progress::Done), fits);
    }
}

#[test]
fn a_copy_that_a_drain_has_begun_makes_way_for_a_lost_nodes_cell() {
    let mut crew = Crew::new(Cluster::of_size(4), 25 * MIB);
    let [lost, drained, spare] = [1, 3, 4].map(NodeId);
    crew.kill(lost);
    crew.run_ms(1_400);
    let new = Plan::new(&Cluster::of_size(5)).unwrap().entry(spare).unwrap();
    crew.bench.commit(Command::Enrol(Membership::Join(new.clone(), crew.bench.plan.budget_for(&new))));
    crew.bench.commit(Command::Enrol(Membership::Drain(drained)));
    let number = replica_nodes(&crew).iter().position(|nodes| nodes == &[drained]).unwrap() as u16;
    crew.bench
        .commit(Command::Place(vec![Move::Give(spare, Assignment { measure: MATCHING, task: Task::Run, number })]));
    crew.run_ms(10_000);
    assert!(!replica_nodes(&crew).concat().contains(&lost), "{:?}", replica_nodes(&crew));
}

/// Has a fifth node join four.
fn join_fifth(crew: &mut Crew) -> NodeId {
    let plan = Plan::new(&Cluster::of_size(5)).unwrap();
    let new = plan.entry(NodeId(4)).unwrap();
    crew.bench.commit(Command::Enrol(Membership::Join(new.clone(), crew.bench.plan.budget_for(&new))));
    new.id
}

#[test]
fn one_of_two_copies_makes_way_for_a_lost_nodes_cell_though_neither_has_caught_up() {
    let (mut crew, [lost, returned]) = (Crew::new(Cluster::of_size(4), 25 * MIB), [1, 3].map(NodeId));
    crew.kill(lost);
    crew.run_ms(1_400);
    let stand_in = join_fifth(&mut crew);
    let number = replica_nodes(&crew).iter().position(|nodes| nodes == &[returned]).unwrap() as u16;
    crew.bench
        .commit(Command::Place(vec![Move::Give(stand_in, Assignment { measure: MATCHING, task: Task::Run, number })]));
    crew.behind.extend([returned, stand_in]);
    crew.run_ms(10_000);
    assert!(replica_nodes(&crew).iter().all(|nodes| nodes != &[lost]), "{:?}", replica_nodes(&crew));
}

#[test]
fn small_cells_move_together_to_make_room_for_a_lost_nodes_large_one() {
    let grid = Some(roundhouse_model::Grid::new(2, 2));
    let cluster =
        Cluster { quota_bytes_max: Some(10 * MIB), matching_grid: grid, betweenness_grid: grid, ..Cluster::of_size(4) };
    let (mut crew, lost) = (Crew::new(cluster, MIB), NodeId(1));
    crew.bench.save(crate::bench::delete(BETWEENNESS)).unwrap();
    crew.bench.run(false, [6 * MIB, 3 * MIB]);
    let added = join_fifth(&mut crew);
    crew.run_ms(400);
    // That leaves 4 MiB free on each of three nodes.
    for node in [0, 2].map(NodeId) {
        let mut small = crew.bench.cluster_state.placement().measures[&BETWEENNESS].replica_nodes.iter();
        let number = small.position(|nodes| nodes == &[node]).unwrap() as u16;
        let assignment = Assignment { measure: BETWEENNESS, task: Task::Run, number };
        crew.bench.commit(Command::Place(vec![Move::Give(added, assignment), Move::Take(node, assignment)]));
    }
    crew.kill(lost);
    // No cell is moved for the sake of balance before it has caught up.
    crew.behind.insert(added);
    crew.run_ms(20_000);
    assert!(replica_nodes(&crew).iter().all(|nodes| nodes != &[lost]), "{:?}", replica_nodes(&crew));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn after_any_faults_the_cluster_heals_and_then_rests(
        (node_count, machine_count) in prop_oneof![(3..24_u32).prop_map(|n| (n, n)), (12..40_u32, 3..6_u32)],
        cell_mib in 0..20_u64,
        faults in prop::collection::vec((any::<u32>(), any::<bool>(), 0..20_000_u64), 1..12),
    ) {
        let mut crew = Crew::new(on_machines(node_count, machine_count), cell_mib * MIB);
        for (victim, is_healing, pause_ms) in faults {
            if is_healing {
                crew.down.clear();
            }
            crew.kill(NodeId(victim % node_count));
            crew.run_ms(1_300 + pause_ms);
            if crew.problems().is_empty() {
                prop_assert!(crew.holders().values().all(|nodes| nodes.len() >= 3));
            }
        }
        crew.down.clear();
        crew.run_ms(40_000);
        crew.moves.clear();
        crew.run_ms(5_000);
        prop_assert_eq!((&crew.moves, crew.problems()), (&vec![], vec![]));
        prop_assert!(has_a_node_for_each_matching_copy(&crew));
        let machines = |nodes: &Vec<NodeId>| nodes.iter().map(|node| node.0 % machine_count).collect::<BTreeSet<_>>().len();
        let copies = crew.bench.plan.policy(roundhouse_plan::MATCHING).copies;
        prop_assert!(replica_nodes(&crew).iter().all(|nodes| nodes.len() == copies && machines(nodes) == copies));
        prop_assert!(crew.holders().values().all(|nodes| machines(nodes) == 3 && nodes.len() <= 4));
    }
}

/// A case that the test above draws only under some seeds.
#[test]
fn health_makes_no_allowance_for_rest() {
    let mut crew = Crew::new(on_machines(22, 22), 0);
    for (victim, pause_ms) in [(0, 1_500), (9, 1_300)] {
        crew.kill(NodeId(victim));
        crew.run_ms(pause_ms);
        assert!(!crew.problems().is_empty() || crew.holders().values().all(|nodes| nodes.len() >= 3));
    }
}

/// Every tenth node, or a run of them as in one rack.
#[test]
fn a_tenth_of_600_machines_leave_and_return_and_the_cluster_comes_to_rest() {
    for is_away in [|id: u32| id % 10 == 7, |id: u32| (200..260).contains(&id)] {
        let mut crew = Crew::new(on_machines(600, 600), 20 * MIB);
        (18..600).filter(|&id| is_away(id)).for_each(|id| crew.kill(NodeId(id)));
        assert!(replica_nodes(&crew).iter().all(|twins| !twins.iter().all(|node| is_away(node.0))));
        crew.run_ms(30_000);
        crew.down.clear();
        crew.run_ms(10_000);
        assert_eq!(crew.problems(), [""; 0]);
        crew.run_ms(20_000);
        crew.moves.clear();
        crew.run_ms(2_000);
        assert_eq!((crew.problems(), &crew.moves), (vec![], &vec![]));
        assert!(has_a_node_for_each_matching_copy(&crew));
    }
}

#[test]
fn news_brings_any_earlier_placement_up_to_date_and_no_other() {
    let mut crew = Crew::new(Cluster::of_size(16), MIB);
    let mut placements = vec![crew.bench.cluster_state.placement().clone()];
    for step in 0..80 {
        match step {
            0 | 20 => crew.kill(NodeId(5 + step / 20)),
            45 => crew.down.clear(),
            60 => drop(crew.bench.commit(Command::Enrol(Membership::Drain(NodeId(9))))),
            _ => crew.run_ms(500),
        }
        placements.push(crew.bench.cluster_state.placement().clone());
    }
    placements.dedup();
    assert!(placements.len() > 5 && placements[0].nodes != placements[placements.len() - 1].nodes);
    for (asker, teller) in placements.iter().flat_map(|asker| placements.iter().map(move |teller| (asker, teller))) {
        let news = PlacementNews::of(teller, asker.version);
        assert_eq!(news.is_some(), asker.version < teller.version);
        assert_eq!(matches!(news, Some(PlacementNews::Whole(_))), news.is_some() && asker.nodes != teller.nodes);
        // Other news may have reached the asker in the meantime.
        for known in &placements {
            let updated = news.clone().and_then(|news| news.update(Some(known)));
            assert!(updated.as_ref().is_none_or(|updated| updated == teller && known.version < teller.version));
            assert!(updated.is_some() || !(asker.version..teller.version).contains(&known.version));
        }
    }
}

#[test]
fn a_checkpoint_is_stable_on_two_workers_only_if_there_is_no_third_and_never_on_one() {
    for (node_count, down, copy_count) in [(3, 2..3, Some(2)), (3, 1..3, None), (4, 3..4, Some(3))] {
        let mut crew = Crew::new(Cluster::of_size(node_count), MIB);
        down.for_each(|node| crew.kill(NodeId(node)));
        crew.bench.save(crate::bench::delete(roundhouse_plan::MATCHING)).unwrap();
        let batch = crew.bench.run(false, [MIB, 0]);
        let stabilizes = (0..300).any(|_| {
            crew.run_ms(100);
            crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch == batch
        });
        let copies = crew.holders().into_iter().filter(|(held, _)| held.batch == batch).map(|(_, nodes)| nodes.len());
        assert_eq!(copies.min().filter(|_| stabilizes), copy_count);
    }
}

#[test]
fn no_cell_is_moved_to_a_smaller_node_for_the_sake_of_balance() {
    let mut crew = Crew::new(Cluster { memory_bytes: 256 << 20, ..Cluster::of_size(3) }, 1 << 20);
    let (id, roles) = (NodeId(9), Roles { worker: true, ..Roles::default() });
    let new =
        NodeEntry { id, address: "new:1".into(), machine: "new".into(), zone: None, roles, memory_bytes: 64 << 20 };
    crew.bench.commit(Command::Enrol(Membership::Join(new.clone(), crew.bench.plan.budget_for(&new))));
    crew.run_ms(10_000);
    assert!(
        crew.bench.cluster_state.placement().measures.values().all(|part| !part.replica_nodes.concat().contains(&id))
    );
}

#[test]
fn a_cell_without_a_peer_replica_leaves_a_node_that_keeps_restarting_within_its_job() {
    for node_count in [3, 5, 16] {
        let mut crew = Crew::new(Cluster::of_size(node_count), MIB);
        let replica_nodes =
            |crew: &Crew| crew.bench.cluster_state.placement().measures[&LayoutId(1)].replica_nodes.concat();
        let victim = replica_nodes(&crew)[0];
        crew.bench.try_close(false).unwrap();
        for restart in 1..=20 {
            crew.run_ms(100);
            crew.restarts.insert(victim, restart);
            crew.run_ms(4_000);
            assert_eq!(replica_nodes(&crew).contains(&victim), restart == 1, "{node_count} nodes, restart {restart}");
        }
    }
}

#[test]
fn a_cell_that_has_moved_for_the_sake_of_balance_soon_excuses_no_refusal() {
    for (is_one_down, status) in [(false, 507), (true, 429)] {
        let mut crew = Crew::new(Cluster { quota_bytes_max: Some(MIB), ..Cluster::of_size(4) }, 1);
        let added = join_fifth(&mut crew);
        let (layout, policy) = crew.bench.plan.shape(true, Grid::new(1, 1));
        let new = empty_graph("g", crew.bench.plan.first_graph(MATCHING).definition, (layout, policy));
        let assignments = [(added, Task::Run), (added, Task::Relay), (NodeId(0), Task::Keep), (NodeId(1), Task::Keep)];
        crew.bench.commit(Command::Create(Box::new(new), assignments.map(|(node, task)| (node, task, 0)).into()));
        crew.down.extend(is_one_down.then_some(NodeId(3)));
        crew.run_ms(20_000);
        let cells = crew.bench.cluster_state.placement().measures.values().flat_map(|part| part.replica_nodes.concat());
        assert!(cells.filter(|&node| node == added).count() > 1, "{:?}", crew.moves);
        assert_eq!(crew.bench.status(insert(LayoutId(2), 2 * MIB)), status);
    }
}

#[test]
fn a_large_cell_is_rescued_onto_a_node_that_has_its_checkpoint() {
    for (node_count, cell) in [5, 7].into_iter().flat_map(|node_count| (0..4).map(move |cell| (node_count, cell))) {
        let mut crew = Crew::new(Cluster { memory_bytes: 1024 * MIB, ..Cluster::of_size(node_count) }, 200 * MIB);
        let part = crew.bench.cluster_state.placement().measures[&MATCHING].clone();
        crew.bench.try_close(false).unwrap();
        crew.kill(part.replica_nodes[cell][0]);
        crew.run_ms(900);
        let stand_in = replica_nodes(&crew)[cell][1];
        assert!(part.checkpoint_replicas[cell].contains(&stand_in), "cell {cell} on {node_count} nodes");
    }
}
