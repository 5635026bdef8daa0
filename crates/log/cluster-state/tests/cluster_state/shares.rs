//! A graph that cannot come to a checkpoint holds up no other.

use roundhouse_cluster_state::leader::{Pace, Turn};
use roundhouse_cluster_state::{Closing, Command};
use roundhouse_model::{LayoutId, Records};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::Request;

use crate::bench::{Bench, delete};

/// How many requests of 10 KiB `graph` takes.
fn fill(bench: &mut Bench, graph: LayoutId) -> usize {
    let request = Request { records: Records::from(bytes::Bytes::from(vec![0; (10 << 10) - 259])), ..delete(graph) };
    (0..200).take_while(|_| bench.status(request.clone()) == 200).count()
}

#[test]
fn each_graph_may_fill_two_thirds_of_what_the_others_leave_of_the_log() {
    let cluster = Cluster { log_bytes_max: Some(900 << 10), ..Cluster::of_size(3) };
    let mut bench = Bench::upgraded(cluster.clone());
    assert_eq!([MATCHING, BETWEENNESS].map(|graph| fill(&mut bench, graph)), [60, 20]);
    // An older log replays with its old verdicts.
    let mut bench = Bench::new(cluster);
    assert_eq!([MATCHING, BETWEENNESS].map(|graph| fill(&mut bench, graph)), [90, 0]);
}

/// How many ninetieths of the log two matchings can fill whose jobs have not ended for `stuck_ms`.
fn share_of_two_stuck_graphs(stuck_ms: u64) -> usize {
    let mut bench = Bench::upgraded(Cluster { log_bytes_max: Some(900 << 10), ..Cluster::of_size(3) });
    let graphs = [MATCHING, bench.cluster_state.placement().next_measure];
    crate::claims::create(&mut bench, "second");
    graphs.into_iter().for_each(|graph| assert_eq!(bench.status(delete(graph)), 200));
    bench.commit(Command::Close(Closing { joining: graphs.into(), ..Closing::default() }));
    bench.pass_ms(stuck_ms);
    graphs.into_iter().map(|graph| fill(&mut bench, graph)).sum()
}

#[test]
fn all_graphs_that_are_stuck_together_leave_a_third_of_the_log() {
    assert_eq!(share_of_two_stuck_graphs(31_000), 60);
}

/// Expected to fail: see journal/bugs/carrying-starts-over.md.
#[test]
#[should_panic = "they take"]
fn graphs_that_fill_their_shares_before_they_count_as_stuck_leave_a_third_of_the_log() {
    let share = share_of_two_stuck_graphs(1_000);
    assert!(share <= 60, "they take {share} ninetieths");
}

#[test]
fn batches_close_for_betweenness_although_the_only_matching_is_stuck() {
    let mut bench = Bench::upgraded(Cluster::of_size(3));
    (0..4).for_each(|_| drop(bench.commit(Command::Close(Closing::default()))));
    bench.pass_ms(31_000);
    bench.save(delete(BETWEENNESS)).unwrap();
    let turn = Pace::default().turn(&bench.cluster_state, bench.now_ms);
    assert!(matches!(&turn, Turn::Close(closing) if closing.joining == [BETWEENNESS]), "{turn:?}");
    assert!(bench.try_close(false).is_ok());
}
