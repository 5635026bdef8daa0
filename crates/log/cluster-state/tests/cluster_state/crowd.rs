//! Hundreds of graphs: their caps, their shared entries and their checkpoints.

use std::collections::BTreeSet;

use roundhouse_cluster_state::leader::{Pace, Survey, Turn};
use roundhouse_cluster_state::{Answer, Closing, Command};
use roundhouse_model::{FormatVersion, LayoutId, NodeId};
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_protocol::{CreateError, NodeEntry};
use roundhouse_rounds::{Definition, Method};

use crate::bench::{delete, empty_graph, report};
use crate::crew::Crew;
use crate::dropped::write_and_drop;

/// Five nodes, with up to `count` created matchings.
fn crowd(memory_mib: u64, format: FormatVersion, count: usize) -> (Crew, Vec<LayoutId>) {
    let mut crew = Crew::new(Cluster { memory_bytes: memory_mib * MIB, ..Cluster::of_size(5) }, 0);
    crew.bench.commit(Command::Upgrade(format));
    for number in 0..count {
        let shape = crew.bench.cluster_state.first_shape(&crew.bench.plan, true, Method::Distributed);
        let new = empty_graph(&format!("g{number}"), Definition::new("matching", false), shape);
        let places = Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms).place(&new).unwrap();
        match crew.bench.commit(Command::Create(Box::new(new), places)) {
            Answer::Created(Err(CreateError::TooMany(_))) => break,
            answer => assert!(matches!(answer, Answer::Created(Ok(_))), "{answer:?}"),
        }
    }
    let created = crew.bench.cluster_state.graphs().skip(2).collect();
    (crew, created)
}

#[test]
fn the_cap_on_graphs_grows_with_memory_from_format_17() {
    let cap = |memory_mib, format| 2 + crowd(memory_mib, FormatVersion(format), 2_000).1.len();
    assert_eq!([cap(1_024, 17), cap(4_096, 16), cap(4_096, 17), cap(65_536, 17)], [256, 256, 512, 1_024]);
}

#[test]
fn a_cap_that_falls_purges_no_dropped_graph() {
    let (mut crew, graphs) = crowd(4_096, FormatVersion::NEWEST, 270);
    graphs[..2].iter().for_each(|&id| write_and_drop(&mut crew, id, Some(0)));
    let node = NodeEntry { memory_bytes: 2_048 * MIB, ..crew.bench.plan.entry(NodeId(0)).unwrap() };
    let resized = vec![(node.id, node.memory_bytes, crew.bench.plan.budget_for(&node))];
    assert_eq!(crew.bench.commit(Command::Resize(resized)), Answer::Noted);
    write_and_drop(&mut crew, graphs[2], Some(0));
    assert!(graphs[..3].iter().all(|&id| crew.bench.cluster_state.has(id)));
}

#[test]
fn a_shared_entry_publishes_and_stabilizes_as_one_for_each_graph_would() {
    let outcome = |is_shared| {
        let (Crew { mut bench, .. }, graphs) = crowd(1_024, FormatVersion::NEWEST, 5);
        graphs.iter().for_each(|&id| _ = bench.save(delete(id)).unwrap());
        let closing = Closing { joining: graphs.clone(), early: graphs.clone(), ..Closing::default() };
        let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
        let named = [graphs[0], LayoutId(99), graphs[2], graphs[2], graphs[3]];
        let (reports, checkpoints) = (named.map(|id| report(id, batch, 9)), [0, 1, 3].map(|at| (graphs[at], batch)));
        let commands = match is_shared {
            true => vec![Command::PublishEach(reports.into()), Command::StabilizeEach(checkpoints.into())],
            false => {
                [&reports.map(Command::Publish)[..], &checkpoints.map(|it| Command::Stabilize(it.0, it.1))].concat()
            }
        };
        commands.into_iter().for_each(|command| drop(bench.commit(command)));
        let state = &bench.cluster_state;
        let reached = |id| [state.newest(id), state.placement().measures[&id].stable.batch].map(|it| it == batch);
        Vec::from_iter(graphs.into_iter().map(reached))
    };
    let expected = [[true, true], [false, false], [true, false], [true, true], [false, false]];
    assert_eq!([outcome(false), outcome(true)], [expected; 2]);
}

#[test]
fn hundreds_of_busy_graphs_on_large_nodes_keep_their_pace_and_take_turns_at_checkpoints() {
    let (Crew { mut bench, .. }, graphs) = crowd(32_768, FormatVersion::NEWEST, 300);
    let (began_ms, mut saved, mut job_count) = (bench.now_ms, BTreeSet::new(), 0);
    while job_count < 120 * graphs.len() {
        graphs
            .chunks(64)
            .for_each(|some| drop(bench.commit(Command::Save(some.iter().map(|&id| delete(id)).collect()))));
        let closing = loop {
            match Pace::default().turn(&bench.cluster_state, bench.now_ms) {
                Turn::Close(closing) => break closing,
                Turn::WaitUntil(at_ms) => bench.now_ms = at_ms,
                Turn::Rest => panic!("nothing closes"),
            }
        };
        let joining = closing.joining.clone();
        job_count += joining.iter().filter(|id| graphs.contains(id)).count();
        let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
        bench.commit(Command::PublishEach(joining.iter().map(|&id| report(id, batch, 0)).collect()));
        let parts = bench.cluster_state.placement().measures.iter();
        let pending = Vec::from_iter(parts.filter_map(|(&id, part)| Some((id, part.pending?))));
        assert!(pending.len() <= 4, "{} checkpoints at once", pending.len());
        saved.extend(pending.iter().map(|it| it.0));
        bench.commit(Command::StabilizeEach(pending));
    }
    assert!(bench.now_ms - began_ms <= 120 * 150, "{} ms for 120 jobs each", bench.now_ms - began_ms);
    assert!(graphs.iter().all(|id| saved.contains(id)), "only {} have had a checkpoint", saved.len());
}
