//! What a dropped graph takes while it is kept, and when it goes.

use roundhouse_cluster_state::{Answer, Command};
use roundhouse_model::{CellId, FormatVersion, LayoutId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{DropGraph, Request};

use crate::bench::{delete, empty_graph, report};
use crate::crew::Crew;

/// Writes to a graph and drops it. Its last job comes to `cell_bytes`, or else never ends.
pub fn write_and_drop(crew: &mut Crew, measure: LayoutId, cell_bytes: Option<u64>) {
    let bench = &mut crew.bench;
    bench.save(delete(measure)).unwrap();
    let call = DropGraph { name: bench.cluster_state.name(measure).into(), ..DropGraph::default() };
    assert_eq!(bench.commit(Command::DropAndKeep(call)), Answer::Dropped(Ok(())));
    if let Some(cell_bytes) = cell_bytes {
        bench.commit(Command::Publish(report(measure, bench.cluster_state.newest_job(measure), cell_bytes)));
    }
    crew.run_ms(3_000);
}

fn create(crew: &mut Crew) -> LayoutId {
    let (cluster_state, bench) = (&crew.bench.cluster_state, &crew.bench);
    let ((layout, policy), measure) = (
        cluster_state.first_shape(&bench.plan, true, roundhouse_rounds::Method::Distributed),
        cluster_state.placement().next_measure,
    );
    let definition = cluster_state.placement().measures[&MATCHING].graph.definition.clone();
    let new = empty_graph("scratch", definition, (layout, policy));
    let placement =
        roundhouse_cluster_state::leader::Survey::new(cluster_state, &crew.roll, bench.now_ms).place(&new).unwrap();
    crew.bench.commit(Command::Create(Box::new(new), placement));
    measure
}

#[test]
fn a_dropped_graph_gives_its_room_back_at_once_and_is_purged_after_a_day() {
    let mut crew = Crew::new(Cluster::of_size(3), 4 * MIB);
    write_and_drop(&mut crew, MATCHING, Some(4 * MIB));
    assert_eq!(crew.bench.cluster_state.fullness(), 0.);
    for (ms, is_kept) in [(24 * 3_600_000 - 10_000, true), (10_000, false)] {
        crew.bench.now_ms += ms;
        crew.run_ms(2_000);
        assert_eq!(crew.bench.cluster_state.has(MATCHING), is_kept);
    }
}

#[test]
fn the_oldest_dropped_graphs_go_early_once_they_are_too_large_or_too_many() {
    for (cell_bytes, count, kept) in [(16 * MIB, 30, 6..=24), (0, 260, 254..=254)] {
        let (mut crew, mut dropped) = (Crew::new(Cluster::of_size(3), 0), Vec::new());
        crew.bench.commit(Command::Upgrade(FormatVersion::NEWEST));
        for _ in 0..count {
            let measure = create(&mut crew);
            write_and_drop(&mut crew, measure, Some(cell_bytes));
            dropped.insert(0, measure);
        }
        let left = crew.bench.cluster_state.find_dropped("scratch", None);
        assert!(kept.contains(&left.len()) && dropped.starts_with(&left), "{left:?}");
    }
}

#[test]
fn a_filling_log_costs_only_a_dropped_graph_that_could_make_no_last_checkpoint() {
    for cell_bytes in [Some(MIB), None] {
        let mut crew = Crew::new(Cluster { log_bytes_max: Some(MIB), ..Cluster::of_size(3) }, 0);
        write_and_drop(&mut crew, BETWEENNESS, cell_bytes);
        crew.run_ms(100_000);
        assert!(crew.bench.cluster_state.has(BETWEENNESS) && crew.bench.cluster_state.winding_down().next().is_none());
        assert_eq!(crew.problems(), [""; 0]);
        for _ in 0..30 {
            crew.bench.save(Request { reserve_bytes: vec![(CellId(0), 0); 1 << 12], ..delete(MATCHING) }).unwrap();
            let batch = crew.bench.try_close(false).unwrap();
            crew.bench.commit(Command::Publish(report(MATCHING, batch, 0)));
            crew.run_ms(2_000);
        }
        assert_eq!(crew.bench.cluster_state.has(BETWEENNESS), cell_bytes.is_some());
    }
}
