//! The third replica of a large graph, and the pace of batches while a replica trails.

use std::collections::BTreeSet;

use roundhouse_cluster_state::leader::{Pace, Turn};
use roundhouse_cluster_state::{Answer, Closing, Command, Limits, Move, Task};
use roundhouse_model::{FormatVersion, LayoutId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::Finished;

use crate::bench::{delete, report};
use crate::crew::Crew;

const JOB_MS: u32 = 100;

fn start(node_count: u32, replicas: Option<usize>, format: FormatVersion) -> Crew {
    let mut crew = Crew::new(Cluster { memory_bytes: 8 << 30, replicas, ..Cluster::of_size(node_count) }, MIB);
    crew.bench.commit(Command::Limit(Limits::default()));
    crew.bench.plan =
        roundhouse_plan::Plan::new(&Cluster { checkpoint_every_bytes: None, ..crew.bench.plan.cluster().clone() })
            .unwrap();
    crew.bench.commit(Command::Upgrade(format));
    crew.reviews_replicas = true;
    crew
}

/// Runs jobs of `job_ms` one after another for `seconds`, which leave cells of `cell_bytes`.
fn work(crew: &mut Crew, seconds: u32, job_ms: u32, cell_bytes: u64) {
    (0..seconds * 1_000 / job_ms).for_each(|_| job(crew, job_ms, cell_bytes, Vec::new()));
}

/// One such job, which ends in a checkpoint if the matching is among the `early` graphs.
fn job(crew: &mut Crew, job_ms: u32, cell_bytes: u64, early: Vec<LayoutId>) {
    crew.bench.save(delete(MATCHING)).unwrap();
    let closing = Closing { joining: vec![MATCHING], early, ..Closing::default() };
    let Answer::Closed(Ok(batch)) = crew.bench.commit(Command::Close(closing)) else { panic!("no batch closes") };
    crew.run_ms(job_ms.into());
    crew.bench.commit(Command::Publish(Finished { busy_ms: job_ms, ..report(MATCHING, batch, cell_bytes) }));
}

fn replica_nodes(crew: &Crew) -> &[Vec<NodeId>] {
    &crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes
}

/// The fewest and the most replicas of any cell.
fn counts(crew: &Crew) -> [usize; 2] {
    let counts = replica_nodes(crew).iter().map(Vec::len);
    [counts.clone().min().unwrap(), counts.max().unwrap()]
}

fn with_third(node_count: u32) -> Crew {
    let mut crew = start(node_count, None, FormatVersion::NEWEST);
    work(&mut crew, 10, JOB_MS, 100 * MIB);
    assert_eq!((counts(&crew), crew.problems()), ([3, 3], vec![]));
    crew
}

#[test]
fn only_a_large_graph_with_ample_room_gets_a_third_replica_and_not_while_it_is_loaded() {
    let mut crew = start(5, None, FormatVersion::NEWEST);
    work(&mut crew, 10, JOB_MS, MIB);
    for second in 1..20 {
        work(&mut crew, 1, JOB_MS, second * 20 * MIB);
        assert_eq!(counts(&crew), [2, 2]);
    }
    work(&mut crew, 5, JOB_MS, 380 * MIB);
    assert_eq!(counts(&crew), [3, 3]);
    work(&mut crew, 10, JOB_MS, 1_700 * MIB);
    assert_eq!(counts(&crew), [2, 2]);
}

#[test]
fn an_older_format_and_a_configured_count_keep_two_replicas() {
    for mut crew in [start(5, None, FormatVersion(17)), start(5, Some(2), FormatVersion::NEWEST)] {
        work(&mut crew, 10, JOB_MS, 100 * MIB);
        assert_eq!(counts(&crew), [2, 2]);
    }
}

#[test]
fn a_third_replica_outlasts_short_faults_and_makes_way_for_lasting_strain() {
    for node_count in 3..=5 {
        let mut crew = with_third(node_count);
        for node in (0..12).map(|turn| NodeId(turn % node_count)) {
            crew.kill(node);
            work(&mut crew, 3, JOB_MS, 100 * MIB);
            (crew.down, crew.trailing) = ([].into(), [(node, 40)].into());
            work(&mut crew, 2, JOB_MS, 100 * MIB);
            assert_eq!(counts(&crew), [3, 3]);
        }
        crew.trailing.clear();
        work(&mut crew, 40, 600, 100 * MIB);
        work(&mut crew, 20, JOB_MS, 100 * MIB);
        assert_eq!(counts(&crew), [2, 2]);
    }
}

#[test]
fn the_cells_of_a_lost_node_are_not_rebuilt_if_they_had_three_replicas() {
    let mut crew = with_third(5);
    let lost = replica_nodes(&crew)[0][0];
    crew.kill(lost);
    crew.moves.clear();
    work(&mut crew, 17, JOB_MS, 100 * MIB);
    let is_new_cell = |step: &Move| matches!(step, Move::Give(_, it) if (it.measure, it.task) == (MATCHING, Task::Run));
    assert!(
        !crew.moves.iter().take_while(|it| !matches!(it, Move::NoteBalance(_))).any(is_new_cell),
        "{:?}",
        crew.moves
    );
    work(&mut crew, 10, JOB_MS, 100 * MIB);
    assert_eq!(counts(&crew), [2, 2]);
    assert!(!replica_nodes(&crew).concat().contains(&lost));
}

/// How many checkpoints become stable in the 4.5 s after a node with cells has died, while one is ordered whenever the pace wants it.
fn stable_count_without_a_node(mut crew: Crew) -> usize {
    work(&mut crew, 5, JOB_MS, 30 * MIB);
    crew.kill(replica_nodes(&crew)[0][0]);
    let mut stable = BTreeSet::new();
    for _ in 0..45 {
        crew.bench.save(delete(MATCHING)).unwrap();
        let pace = Pace { roll: Some(&crew.roll), ..Pace::default() };
        let Turn::Close(Closing { mut early, .. }) = pace.turn(&crew.bench.cluster_state, crew.bench.now_ms + 1_000)
        else {
            panic!("no batch is due")
        };
        early.retain(|&id| id == MATCHING);
        job(&mut crew, JOB_MS, 30 * MIB, early);
        stable.insert(crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch);
    }
    stable.len() - 1
}

#[test]
fn checkpoints_of_a_large_graph_become_stable_while_one_of_a_few_nodes_is_away() {
    for node_count in 3..=5 {
        assert!(stable_count_without_a_node(start(node_count, None, FormatVersion(17))) >= 2, "{node_count} nodes");
        assert!(stable_count_without_a_node(start(node_count, None, FormatVersion::NEWEST)) >= 2, "{node_count} nodes");
    }
}

#[test]
fn a_fourth_checkpoint_replica_goes_when_a_disk_is_nearly_low() {
    let mut crew = with_third(5);
    let counts = |crew: &Crew| {
        let part = &crew.bench.cluster_state.placement().measures[&MATCHING];
        BTreeSet::from_iter(part.checkpoint_replicas.iter().map(Vec::len))
    };
    assert_eq!(counts(&crew), [4].into());
    crew.free_bytes.insert(NodeId(4), 6 << 30);
    work(&mut crew, 5, JOB_MS, 100 * MIB);
    assert_eq!(counts(&crew), [3].into());
}

/// How long after a close the next may come.
fn pause_ms(crew: &mut Crew) -> u64 {
    crew.bench.save(delete(MATCHING)).unwrap();
    let closed_ms = crew.bench.now_ms - u64::from(JOB_MS);
    let pace = Pace { roll: Some(&crew.roll), has_own_cores: true, ..Pace::default() };
    let Turn::WaitUntil(at_ms) = pace.turn(&crew.bench.cluster_state, closed_ms) else { panic!("no pause") };
    at_ms - closed_ms
}

#[test]
fn cells_rest_the_longer_the_further_a_large_replica_trails() {
    let pause_ms = |cell_bytes, lacking_count| {
        let mut crew = start(5, Some(2), FormatVersion::NEWEST);
        crew.trailing.insert(replica_nodes(&crew)[0][1], lacking_count);
        work(&mut crew, 5, JOB_MS, cell_bytes);
        pause_ms(&mut crew)
    };
    assert_eq!([0, 2, 4, 8, 30].map(|count| pause_ms(100 * MIB, count)), [100, 100, 120, 160, 200]);
    assert_eq!(pause_ms(10 * MIB, 9), 100);
}

#[test]
fn a_node_that_keeps_pace_a_little_behind_keeps_its_large_cells() {
    let mut crew = start(5, Some(2), FormatVersion::NEWEST);
    let before = replica_nodes(&crew).to_vec();
    crew.trailing.insert(before[0][1], 20);
    work(&mut crew, 60, JOB_MS, 100 * MIB);
    assert_eq!(replica_nodes(&crew), before);
}
