//! P1: a saved request is applied exactly once.

use roundhouse_cluster_state::{DIAGONAL_UPDATES_MAX, Verdict};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{FindTaker, Producer, Refusal, Request, Taker};

use crate::bench::{Bench, delete, from, insert};

const MINUTE_MS: u64 = 60_000;

#[test]
fn numbers_run_from_one_across_both_graphs() {
    let mut bench = Bench::new(Cluster::of_size(1));
    // The graph, the number, the body, and the status.
    let script = [
        (MATCHING, 0, 1, 409),
        (MATCHING, 2, 1, 409),
        (MATCHING, 1, 1, 200),
        (MATCHING, 1, 2, 409),
        (MATCHING, 3, 3, 409),
        (BETWEENNESS, 2, 2, 200),
        (MATCHING, 1, 1, 409),
        (MATCHING, 3, 3, 200),
    ];
    for (measure, seq, body, status) in script {
        assert_eq!(bench.status(from("p", seq, body, delete(measure))), status, "seq {seq}");
    }
}

#[test]
fn a_repeat_gets_its_receipt_when_the_cluster_is_full_and_behind() {
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(100), ..Cluster::of_size(1) });
    let request = from("p", 1, 7, insert(MATCHING, 100));
    let receipt = bench.save(request.clone()).unwrap();
    bench.run(false, [100, 0]);
    bench.save(Request { diagonal_updates: vec![DIAGONAL_UPDATES_MAX], ..delete(MATCHING) }).unwrap();
    assert_eq!(bench.status(from("p", 2, 8, insert(MATCHING, 1))), 507);
    assert_eq!(bench.status(from("p", 2, 8, delete(MATCHING))), 429);
    assert_eq!(bench.save(request), Ok(receipt));

    bench.run(false, [100, 0]);
    let next = bench.save(from("p", 2, 9, delete(MATCHING))).expect("a refusal does not use up the number");
    assert!(next.batch > receipt.batch && next.position == receipt.position + 2);
}

#[test]
fn a_producer_is_remembered_for_an_hour_after_even_a_repeat() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let request = from("p", 1, 7, delete(MATCHING));
    let receipt = bench.save(request.clone());
    for _ in 0..3 {
        // This repeat is answered without an entry.
        bench.pass_ms(4 * MINUTE_MS);
        assert!(!bench.cluster_state.needs_refresh(&request, bench.now_ms));
        bench.pass_ms(60 * MINUTE_MS);
        assert!(bench.cluster_state.needs_refresh(&request, bench.now_ms));
        assert_eq!(bench.save(request.clone()), receipt);
    }
    bench.pass_ms(120 * MINUTE_MS);
    assert_eq!(bench.save(from("p", 2, 8, delete(MATCHING))), Err(Refusal::Conflict { latest: 0 }));
}

#[test]
fn a_full_table_turns_away_only_new_producers_and_stays_small() {
    let mut bench = Bench::new(Cluster { checkpoint_every_bytes: Some(1 << 20), ..Cluster::of_size(1) });
    let mut count = 0;
    while bench.status(from(&format!("{count:064}"), 1, u128::MAX, delete(MATCHING))) == 200 {
        count += 1;
        if count % 5_000 == 0 {
            let batch = bench.run(false, [0, 0]);
            bench.commit(roundhouse_cluster_state::Command::Stabilize(MATCHING, batch));
        }
    }
    assert_eq!(count, 110_000);
    // That is also about what it takes in memory.
    assert!(postcard::to_stdvec(&bench.cluster_state).unwrap().len() < 5 << 19);
    for number in 0..count {
        let repeat =
            bench.cluster_state.judge(&from(&format!("{number:064}"), 1, u128::MAX, delete(MATCHING)), bench.now_ms);
        assert!(matches!(repeat, Verdict::Repeat(receipt) if receipt.position == number + 1), "{repeat:?}");
    }
    assert_eq!(bench.status(from(&format!("{:064}", 0), 2, 1, delete(MATCHING))), 200);
    assert_eq!(bench.status(delete(MATCHING)), 200);
    bench.pass_ms(120 * MINUTE_MS);
    assert_eq!(bench.status(from("new", 1, 1, delete(MATCHING))), 200);
}

#[test]
fn a_graph_that_uses_up_the_names_leaves_some_for_another() {
    let mut bench = Bench::upgraded(Cluster::of_size(1));
    let mut fill = |graph, prefix: &str| {
        (0..).take_while(|n| bench.status(from(&format!("{prefix}{n}"), 1, 0, delete(graph))) == 200).count()
    };
    assert_eq!(fill(MATCHING, "a"), 110_000);
    assert_eq!(fill(roundhouse_plan::BETWEENNESS, "b"), 1_365);
    assert_eq!(fill(MATCHING, "c"), 0);
}

#[test]
fn a_tenants_request_neither_repeats_nor_follows_that_of_a_namesake() {
    let mut bench = Bench::upgraded(Cluster::of_size(1));
    let [acme, globex] = ["acme", "globex"].map(|tenant| Producer::tenants_name("feed", tenant));
    let mut positions = Vec::new();
    for name in [&*acme, &*globex, "feed"] {
        assert_eq!(bench.save(from(name, 2, 7, delete(MATCHING))), Err(Refusal::Conflict { latest: 0 }), "{name}");
        let receipt = bench.save(from(name, 1, 7, delete(MATCHING))).unwrap();
        assert_eq!(bench.save(from(name, 1, 7, delete(MATCHING))), Ok(receipt));
        positions.push(receipt.position);
    }
    assert_eq!(positions, [1, 2, 3]);
}

#[test]
fn records_from_before_an_upgrade_outlast_the_first_that_names_its_graph() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let claim = |number: u32| from(&format!("p{number}"), 1, 7, Request { job_share: 1, ..delete(MATCHING) });
    let mut receipts = Vec::from_iter((0..5_000).map(|number| bench.save(claim(number))));
    bench.commit(roundhouse_cluster_state::Command::Upgrade(FindTaker::FORMAT));
    receipts.extend((5_000..5_200).map(|number| bench.save(claim(number))));
    assert!((0..5_200).map(|number| bench.save(claim(number))).eq(receipts.iter().cloned()));
    let taker = |number: u32| {
        let call = FindTaker(claim(number).producer.unwrap(), receipts[number as usize].clone().unwrap());
        bench.cluster_state.find_taker(&call)
    };
    assert!(matches!([0, 5_000].map(taker), [Taker::Unrecorded, Taker::Found(_)]));
}
