//! A request costs no more beside many graphs, and gets the verdict that a look at all of them would give.

use std::time::Instant;

use roundhouse_cluster_state::{Answer, Closing, ClusterState, Command, Entry, Timestamp};
use roundhouse_model::{Coin, FormatVersion, LayoutId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::Refusal;
use roundhouse_rounds::Definition;

use crate::bench::{Bench, delete, empty_graph, insert, report};
use crate::crew::Crew;

/// A cluster that keeps spare room, with so many more matchings.
fn with_graphs(cluster: Cluster, count: usize) -> Bench {
    let mut crew = Crew::new(cluster, 0);
    crew.bench.commit(Command::Upgrade(FormatVersion::NEWEST));
    for number in 0..count {
        let shape =
            crew.bench.cluster_state.first_shape(&crew.bench.plan, true, roundhouse_rounds::Method::Distributed);
        let new = empty_graph(&format!("g{number}"), Definition::new("matching", false), shape);
        let survey =
            roundhouse_cluster_state::leader::Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms);
        let places = survey.place(&new).unwrap();
        assert!(matches!(crew.bench.commit(Command::Create(Box::new(new), places)), Answer::Created(Ok(_))));
    }
    crew.bench.commit(Command::KeepSpareRoom(true));
    crew.bench
}

/// Commits `command`, and has a twin apply it by looking at all graphs.
fn commit_to_both(bench: &mut Bench, twin: &mut ClusterState, command: Command) -> Answer {
    let stamp = Timestamp { at_ms: bench.now_ms, ..twin.stamp() };
    let slow_answer = twin.apply_slowly(stamp.committed + 1, &Entry { stamp, command: command.clone() });
    let answer = bench.commit(command);
    assert_eq!(answer, slow_answer);
    assert!(FormatVersion::NEWEST.encode(&bench.cluster_state) == FormatVersion::NEWEST.encode(twin));
    answer
}

#[test]
fn inserts_get_the_same_verdicts_until_the_cluster_is_full_and_leave_the_same_state() {
    for seed in 0..24 {
        let (coin, memory_bytes) = (Coin::new(seed), [64 * MIB, 1024 * MIB][seed as usize % 2]);
        let cluster = Cluster { memory_bytes, ..Cluster::of_size([3, 4, 7, 12][seed as usize / 2 % 4]) };
        let mut bench = with_graphs(cluster, [2, 9, 30][seed as usize % 3]);
        let (mut twin, graphs) = (bench.cluster_state.clone(), Vec::from_iter(bench.cluster_state.graphs()));
        let (mut needs, mut taken_count, mut full_count) = (vec![0; graphs.len()], 0, 0);
        for step in 0..1_500 {
            let below = |what, bound| coin.with(what).below(step, bound);
            let graph = graphs[below(0, graphs.len() as u64) as usize];
            bench.now_ms += if below(1, 100) == 0 { 9_000 } else { below(2, 100) };
            let bytes = 1 + below(3, memory_bytes >> (4 + below(4, 5)));
            let answer =
                commit_to_both(&mut bench, &mut twin, Command::Save(vec![insert(graph, bytes), delete(graph)]));
            let Answer::Saved(fates) = answer else { panic!() };
            taken_count += usize::from(fates[0].is_ok());
            full_count += usize::from(fates[0] == Err(Refusal::Full));
            needs[graph.index()] += if fates[0].is_ok() { bytes } else { 0 };
            if below(5, 40) == 0 {
                let closing = Closing { joining: graphs.clone(), ..Closing::default() };
                let Answer::Closed(Ok(batch)) = commit_to_both(&mut bench, &mut twin, Command::Close(closing)) else {
                    panic!()
                };
                for &graph in &graphs {
                    commit_to_both(&mut bench, &mut twin, Command::Publish(report(graph, batch, needs[graph.index()])));
                }
            }
        }
        assert!(taken_count > 20 && full_count > 20, "seed {seed}: {taken_count} taken, {full_count} refused");
    }
}

#[test]
fn an_insert_takes_about_as_long_beside_250_graphs_as_alone() {
    let least_time = |graph_count| {
        let mut bench = with_graphs(Cluster { memory_bytes: 8192 * MIB, ..Cluster::of_size(5) }, graph_count);
        bench.pass_ms(20_000);
        let mut time = |graph: LayoutId| {
            let began = Instant::now();
            (0..200).for_each(|_| assert_eq!(bench.status(insert(graph, 100)), 200));
            began.elapsed()
        };
        (0..50).map(|_| time(MATCHING)).min().unwrap()
    };
    let [alone, beside] = [0, 250].map(least_time);
    assert!(beside < 3 * alone, "{beside:?} against {alone:?}");
}
