//! A graph that cannot come to a checkpoint holds up no other.

use roundhouse_cluster_state::leader::{Pace, Turn};
use roundhouse_cluster_state::{Closing, Command};
use roundhouse_model::Records;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::Request;

use crate::bench::{Bench, delete};

#[test]
fn each_graph_may_fill_two_thirds_of_what_the_others_leave_of_the_log() {
    let cluster = Cluster { log_bytes_max: Some(900 << 10), ..Cluster::of_size(3) };
    let fill = |bench: &mut Bench, graph| {
        let request =
            Request { records: Records::from(bytes::Bytes::from(vec![0; (10 << 10) - 259])), ..delete(graph) };
        (0..200).take_while(|_| bench.status(request.clone()) == 200).count()
    };
    let mut bench = Bench::upgraded(cluster.clone());
    assert_eq!([MATCHING, BETWEENNESS].map(|graph| fill(&mut bench, graph)), [60, 20]);
    // An older log replays with its old verdicts.
    let mut bench = Bench::new(cluster);
    assert_eq!([MATCHING, BETWEENNESS].map(|graph| fill(&mut bench, graph)), [90, 0]);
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
