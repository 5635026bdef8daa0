//! P9: claims are judged before the updates of any later batch, so no job has both.

use roundhouse_cluster_state::leader::{Pace, Turn};
use roundhouse_cluster_state::{Answer, Closing, Command, Mark};
use roundhouse_model::{Batch, LayoutId};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{DropGraph, LogIndex, MEMBER_TAG_BITS, Producer, Request, WereGranted, producer_tag};
use roundhouse_rounds::Definition;

use crate::bench::{Bench, delete, empty_graph, from, report};

pub const OTHER: LayoutId = LayoutId(2);

fn claim() -> Request {
    Request { job_share: 1, ..delete(MATCHING) }
}

pub fn create(bench: &mut Bench, name: &str) {
    let (layout, policy) = bench.cluster_state.first_shape(&bench.plan, true, roundhouse_rounds::Method::Distributed);
    let definition = Definition::new("matching", false);
    let new = empty_graph(name, definition, (layout, policy));
    assert!(matches!(bench.commit(Command::Create(Box::new(new), Vec::new())), Answer::Created(Ok(_))));
}

/// A cluster with a second matching, so that the first need not have a job for every batch.
pub fn two_matchings() -> Bench {
    let mut bench = Bench::new(Cluster::of_size(1));
    create(&mut bench, "other");
    bench
}

/// Closes a batch for one graph.
pub fn close(bench: &mut Bench, measure: LayoutId) -> Batch {
    let closing = Closing { joining: vec![measure], ..Closing::default() };
    let Answer::Closed(closed) = bench.commit(Command::Close(closing)) else { panic!() };
    closed.unwrap()
}

fn last_job(bench: &Bench) -> Option<Batch> {
    let marks = bench.cluster_state.stretch(MATCHING, LogIndex(0)).unwrap().marks;
    marks.iter().rev().find_map(|(_, mark)| if let Mark::Closed(job) = mark { Some(job.batch) } else { None })
}

#[test]
fn a_batch_with_claims_ends_their_job_whatever_ends_the_batch() {
    let mut bench = two_matchings();
    let receipt = bench.save(claim()).unwrap();
    close(&mut bench, OTHER);
    assert_eq!(last_job(&bench), Some(receipt.batch));
    let receipt = bench.save(claim()).unwrap();
    create(&mut bench, "third");
    assert_eq!(last_job(&bench), Some(receipt.batch));
    // Plain updates can skip a batch.
    bench.save(delete(MATCHING)).unwrap();
    close(&mut bench, OTHER);
    assert_eq!(last_job(&bench), Some(receipt.batch));
}

#[test]
fn a_graph_that_is_far_behind_holds_up_no_other_and_still_judges_its_claims_in_their_own_batch() {
    let mut bench = two_matchings();
    let stuck = [(); 3].map(|()| close(&mut bench, MATCHING));
    let receipt = bench.save(claim()).unwrap();
    assert_eq!(bench.status(delete(MATCHING)), 200);
    bench.save(delete(OTHER)).unwrap();
    assert!(matches!(Pace::default().turn(&bench.cluster_state, 1_200), Turn::Close(_)));
    close(&mut bench, OTHER);
    assert_eq!(last_job(&bench), Some(receipt.batch));

    // That was its last place. Later updates wait for another job, and a claim would have none.
    assert_eq!([delete(MATCHING), claim(), delete(OTHER)].map(|request| bench.status(request)), [200, 429, 200]);
    bench.commit(Command::Publish(report(OTHER, receipt.batch, 0)));
    assert!(matches!(Pace::default().turn(&bench.cluster_state, 100), Turn::Close(_)));
    close(&mut bench, MATCHING);
    assert_eq!(last_job(&bench), Some(receipt.batch));
    bench.commit(Command::Publish(report(MATCHING, stuck[0], 0)));
    assert_eq!(bench.cluster_state.job_obstacle(MATCHING), None, "claims keep a backup from ever getting a job");
    let receipt = bench.save(claim()).unwrap();
    create(&mut bench, "third");
    assert_eq!(last_job(&bench), Some(receipt.batch));
}

#[test]
fn a_graph_that_has_all_the_results_it_may_keep_takes_no_claim_that_would_miss_its_batch() {
    let mut bench = two_matchings();
    while bench.cluster_state.job_obstacle(MATCHING).is_none() {
        let batch = close(&mut bench, MATCHING);
        bench.commit(Command::Publish(report(MATCHING, batch, 0)));
    }
    assert_eq!([claim(), delete(MATCHING)].map(|request| bench.status(request)), [429, 200]);
}

#[test]
fn a_close_waits_a_while_for_a_busy_graph_that_has_claims() {
    let mut bench = two_matchings();
    close(&mut bench, MATCHING);
    bench.save(delete(OTHER)).unwrap();
    let closes_at =
        |bench: &Bench, now_ms| matches!(Pace::default().turn(&bench.cluster_state, now_ms), Turn::Close(_));
    assert!(closes_at(&bench, 100));
    bench.save(claim()).unwrap();
    assert!(!closes_at(&bench, 1_000) && closes_at(&bench, 1_200));
}

#[test]
fn a_dropped_graphs_claims_are_judged_in_their_own_batch() {
    let mut bench = two_matchings();
    bench.commit(Command::Upgrade(roundhouse_model::FormatVersion::NEWEST));
    bench.save(delete(MATCHING)).unwrap();
    // The drop's own job has to wait for this checkpoint.
    bench.commit(Command::Close(Closing { joining: vec![MATCHING], early: vec![MATCHING], ..Closing::default() }));
    let receipt = bench.save(claim()).unwrap();
    bench.commit(Command::DropAndKeep(DropGraph { name: "compat".into(), ..DropGraph::default() }));
    assert!(last_job(&bench) < Some(receipt.batch));
    close(&mut bench, OTHER);
    assert_eq!(last_job(&bench), Some(receipt.batch));
}

#[test]
fn a_refused_group_is_remembered_whatever_another_tenant_claims_under_the_same_name() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let tag = |member: u64| producer_tag("desk") << MEMBER_TAG_BITS | member;
    let mut refuse = |tenant, seq, members: std::ops::Range<u64>| {
        let name = Producer::tenants_name("desk", tenant);
        let batch = bench.save(from(&name, seq, members.start.into(), claim())).unwrap().batch;
        let mut report = report(MATCHING, close(&mut bench, MATCHING), 0);
        report.outcome.refused_groups = members.map(tag).collect();
        bench.commit(Command::Publish(report));
        batch
    };
    let batch = refuse("acme", 1, 0..1);
    // They come to more than are kept, so each of these requests must still replace the last.
    (1..20).for_each(|seq| _ = refuse("zenith", seq, 500 * seq..500 * (seq + 1)));
    assert_eq!(bench.cluster_state.were_granted(&WereGranted(batch, vec![tag(0), tag(1)])), [false, true]);
}

#[test]
fn a_forced_recovery_leaves_only_those_groups_in_doubt_whose_jobs_it_has_lost_or_skipped() {
    let mut bench = Bench::upgraded(Cluster::of_size(3));
    let [published, skipped, lost] = [(); 3].map(|()| {
        bench.save(claim()).unwrap();
        bench.save(delete(BETWEENNESS)).unwrap();
        bench.try_close(false).unwrap()
    });
    let mut judged = report(MATCHING, published, 0);
    judged.outcome.refused_groups = vec![1];
    for report in [judged, report(BETWEENNESS, published, 0), report(BETWEENNESS, skipped, 0)] {
        bench.commit(Command::Publish(report));
    }
    bench.adopt(lost, None, 1);
    let answers = [published, skipped, lost].map(|it| bench.cluster_state.were_granted(&WereGranted(it, vec![1, 2])));
    assert_eq!(answers, [[false, true], [false, false], [false, false]]);
}
