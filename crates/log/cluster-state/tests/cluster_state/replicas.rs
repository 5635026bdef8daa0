//! What is done for a replica of a large graph that is away, or trails.

use std::collections::BTreeSet;

use roundhouse_cluster_state::leader::{Pace, Turn};
use roundhouse_cluster_state::{Answer, Closing, Command, Limits};
use roundhouse_model::{FormatVersion, LayoutId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::Finished;

use crate::bench::{delete, report};
use crate::crew::Crew;

const JOB_MS: u32 = 100;
const CELL_BYTES: u64 = 70 * MIB;

fn start(node_count: u32) -> Crew {
    let mut crew = Crew::new(Cluster { memory_bytes: 8 << 30, replicas: Some(2), ..Cluster::of_size(node_count) }, MIB);
    crew.bench.commit(Command::Limit(Limits::default()));
    crew.bench.plan =
        roundhouse_plan::Plan::new(&Cluster { checkpoint_every_bytes: None, ..crew.bench.plan.cluster().clone() })
            .unwrap();
    crew.bench.commit(Command::Upgrade(FormatVersion::NEWEST));
    crew.is_streaming = true;
    crew
}

/// Runs jobs of [`JOB_MS`] one after another for `seconds`, which leave cells of `cell_bytes`.
fn work(crew: &mut Crew, seconds: u32, cell_bytes: u64) {
    (0..seconds * 1_000 / JOB_MS).for_each(|_| job(crew, cell_bytes, Vec::new()));
}

/// One such job, which ends in a checkpoint if the matching is among the `early` graphs.
fn job(crew: &mut Crew, cell_bytes: u64, early: Vec<LayoutId>) {
    crew.bench.save(delete(MATCHING)).unwrap();
    let closing = Closing { joining: vec![MATCHING], early, ..Closing::default() };
    let Answer::Closed(Ok(batch)) = crew.bench.commit(Command::Close(closing)) else { panic!("no batch closes") };
    crew.run_ms(JOB_MS.into());
    crew.bench.commit(Command::Publish(Finished { busy_ms: JOB_MS, ..report(MATCHING, batch, cell_bytes) }));
}

fn replica_nodes(crew: &Crew) -> &[Vec<NodeId>] {
    &crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes
}

/// How many checkpoints become stable in the 4.5 s after a node with cells has died, while one is ordered whenever the pace wants it.
fn stable_count_without_a_node(mut crew: Crew) -> usize {
    work(&mut crew, 5, CELL_BYTES);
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
        job(&mut crew, CELL_BYTES, early);
        stable.insert(crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch);
    }
    stable.len() - 1
}

#[test]
fn checkpoints_of_a_large_graph_become_stable_while_one_of_a_few_nodes_is_away() {
    for node_count in 3..=5 {
        assert!(stable_count_without_a_node(start(node_count)) >= 2, "{node_count} nodes");
    }
}

#[test]
fn a_fourth_checkpoint_replica_goes_when_a_disk_is_nearly_low() {
    let mut crew = start(5);
    work(&mut crew, 5, CELL_BYTES);
    let counts = |crew: &Crew| {
        let part = &crew.bench.cluster_state.placement().measures[&MATCHING];
        BTreeSet::from_iter(part.checkpoint_replicas.iter().map(Vec::len))
    };
    assert_eq!(counts(&crew), [4].into());
    crew.free_bytes.insert(NodeId(4), 6 << 30);
    work(&mut crew, 5, CELL_BYTES);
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
        let mut crew = start(5);
        crew.trailing.insert(replica_nodes(&crew)[0][1], lacking_count);
        work(&mut crew, 5, cell_bytes);
        pause_ms(&mut crew)
    };
    assert_eq!([0, 2, 4, 8, 30].map(|count| pause_ms(CELL_BYTES, count)), [100, 100, 120, 160, 200]);
    assert_eq!(pause_ms(10 * MIB, 9), 100);
}

#[test]
fn a_node_that_keeps_pace_a_little_behind_keeps_its_large_cells() {
    let mut crew = start(5);
    let before = replica_nodes(&crew).to_vec();
    crew.trailing.insert(before[0][1], 20);
    work(&mut crew, 60, CELL_BYTES);
    assert_eq!(replica_nodes(&crew), before);
}
