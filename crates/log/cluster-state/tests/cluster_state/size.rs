//! The cluster state stays small, whatever a manual batch is filled with.

use std::sync::LazyLock;

use roundhouse_cluster_state::{Answer, Closing, Command, Mark, Obstacle};
use roundhouse_model::{Grid, LayoutId};
use roundhouse_plan::budget::{CLUSTER_STATE_BYTES, MEMORY_BYTES_MIN, MIB};
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::{LogIndex, Request, SourceStep};
use roundhouse_rounds::Definition;

use crate::bench::{Bench, delete, empty_graph, from, report};

fn manual_graphs(count: u32) -> Bench {
    manual_graphs_in(Cluster::of_size(1), count)
}

fn manual_graphs_in(cluster: Cluster, count: u32) -> Bench {
    graphs_in(Cluster { manual_batches: true, ..cluster }, count)
}

pub fn graphs_in(cluster: Cluster, count: u32) -> Bench {
    let mut bench = Bench::new(cluster);
    for number in 2..count {
        let (layout, policy) = bench.plan.shape(true, Grid::new(1, 1));
        let definition = Definition::new("matching", false);
        let new = empty_graph(&format!("g{number}"), definition, (layout, policy));
        assert!(matches!(bench.commit(Command::Create(Box::new(new), Vec::new())), Answer::Created(Ok(_))));
    }
    bench
}

fn len_bytes(bench: &Bench) -> u64 {
    postcard::to_stdvec(&bench.cluster_state).unwrap().len() as u64
}

/// The entries whose requests a relay of `measure` is to read, each with those that it is to skip.
fn saved(bench: &Bench, measure: LayoutId) -> Vec<(u64, u64)> {
    let (mut saved, mut after) = (Vec::new(), LogIndex(0));
    while after.0 < bench.cluster_state.stamp().committed {
        let stretch = bench.cluster_state.stretch(measure, after).unwrap();
        saved.extend(stretch.marks.into_iter().filter_map(|(index, mark)| match mark {
            Mark::Saved { skipped } => Some((index.0, skipped)),
            Mark::Weighed | Mark::Closed(_) => None,
        }));
        after = stretch.through;
    }
    saved
}

#[test]
fn requests_that_all_come_twice_take_a_few_bytes_each_and_are_fed_once() {
    let (mut bench, mut owed) = (manual_graphs(100), Vec::new());
    for seq in 1..=200_000 {
        let request = from("p", seq, 0, delete(LayoutId(seq as u32 % 100)));
        let Answer::Saved(fates) = bench.commit(Command::Save(vec![request; 2])) else { panic!() };
        assert!(fates[0].is_ok() && fates[0] == fates[1]);
        owed.extend((seq % 100 == 7).then(|| (bench.cluster_state.stamp().committed, 0b10)));
    }
    assert!(len_bytes(&bench) < MIB, "{}", len_bytes(&bench));
    assert_eq!(saved(&bench, LayoutId(7)), owed);
}

#[test]
fn trails_stop_growing_and_still_name_every_entry() {
    let (mut bench, mut owed) = (manual_graphs(256), Vec::new());
    let first_bytes = len_bytes(&bench);
    // Each graph has a request in every 128th entry.
    for entry in 0..390_000 {
        let graphs = [2 * entry % 256, 2 * entry % 256 + 1].map(LayoutId);
        let Answer::Saved(fates) = bench.commit(Command::Save(graphs.map(delete).into())) else { panic!() };
        assert!(fates.iter().all(Result::is_ok));
        owed.extend(graphs.contains(&LayoutId(7)).then(|| (bench.cluster_state.stamp().committed, 0)));
    }
    assert!(len_bytes(&bench) - first_bytes < 5 * MIB / 4, "{}", len_bytes(&bench));
    let saved = saved(&bench, LayoutId(7));
    assert!(owed.iter().all(|mark| saved.binary_search(mark).is_ok()));
}

#[test]
fn refusals_take_only_so_much_and_are_never_fed() {
    let mut bench = manual_graphs(2);
    let stale = || from("p", 9, 0, delete(MATCHING));
    let entry = || Command::Save([vec![delete(MATCHING)], vec![stale(); 63]].concat());
    let mut taken = 0;
    while matches!(bench.commit(entry()), Answer::Saved(fates) if fates[0].is_ok()) {
        taken += 1;
    }
    let full_bytes = len_bytes(&bench);
    (0..1_000).for_each(|_| drop(bench.commit(entry())));
    assert!(full_bytes < MIB && len_bytes(&bench) <= full_bytes + 8, "{full_bytes}");
    assert!(saved(&bench, MATCHING).iter().map(|&(_, skipped)| skipped).eq(vec![!1; taken]));

    let batch = bench.run(false, [0, 0]);
    bench.commit(Command::Stabilize(MATCHING, batch));
    assert_eq!(bench.status(delete(MATCHING)), 200);
    assert!(len_bytes(&bench) < 10_000);
}

#[test]
fn graphs_whose_checkpoints_are_held_up_share_one_cap_on_jobs() {
    let (mut bench, mut job_count) = (manual_graphs(64), 0);
    while let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(Closing::default())) {
        for measure in bench.cluster_state.measures() {
            bench.commit(Command::Publish(report(measure, batch, 0)));
            job_count += 1;
        }
        bench.pass_ms(1_000);
        assert!(job_count < 40_000);
    }
    assert!(job_count > 32_000, "{job_count}");
}

/// A node of the usual size has 3 MiB of leeway.
#[test]
fn a_cluster_state_at_every_cap_takes_under_8_mib() {
    assert!(bytes_at_every_cap(Cluster::of_size(1)) < 8 * MIB);
}

static BYTES_WITHOUT_LEEWAY: LazyLock<u64> =
    LazyLock::new(|| bytes_at_every_cap(Cluster { memory_bytes: MEMORY_BYTES_MIN, ..Cluster::of_size(1) }));

#[test]
fn a_cluster_state_at_every_cap_fits_the_logs_share() {
    assert!(*BYTES_WITHOUT_LEEWAY < CLUSTER_STATE_BYTES, "it takes more than the log's share");
}

/// Such a node of the usual size has no leeway, and gives the cluster state's own share out as room. That leaves the log's 5 MiB.
///
/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "more than the log's share"]
fn a_cluster_state_at_every_cap_fits_the_logs_share_beside_a_whole_replica() {
    assert!(*BYTES_WITHOUT_LEEWAY < 5 * MIB, "it takes more than the log's share");
}

#[test]
fn the_tightest_node_that_holds_the_log_or_serves_clients_decides_the_leeway() {
    let scarcity = |cluster: Cluster| Bench::new(cluster).cluster_state.results_scarcity();
    let with_small = |node: usize, mut cluster: Cluster| {
        cluster.nodes[node].memory_bytes = Some(MEMORY_BYTES_MIN);
        cluster
    };
    let with_replicas = |nodes| Cluster { twins: Some(true), ..Cluster::of_size(nodes) };
    let roomy = [Cluster::of_size(3), Cluster::of_size(8), with_replicas(16), with_small(3, Cluster::of_size(4))];
    assert_eq!(roomy.map(scarcity), [1; 4]);
    assert_eq!([with_replicas(3), with_small(2, Cluster::of_size(4))].map(scarcity), [8; 2]);
}

fn bytes_at_every_cap(cluster: Cluster) -> u64 {
    let mut bench = manual_graphs_in(cluster, 256);
    let mut is_taken = |requests: Vec<Request>| {
        let Answer::Saved(fates) = bench.commit(Command::Save(requests)) else { panic!() };
        fates[0].is_ok()
    };
    let step = |at: u32| SourceStep {
        name: at.to_string(),
        version: 0,
        position: Some("p".repeat(4096)),
        fingerprint: 0,
        is_unawaited: false,
    };
    assert_eq!((0..).find(|&at| !is_taken(vec![Request { source: Some(step(at)), ..delete(MATCHING) }])), Some(128));
    let request = |at: u32| delete(LayoutId(at % 256));
    let newcomers = |entry: u32| (64 * entry..64 * entry + 64).map(|at| from(&at.to_string(), 1, 0, request(at)));
    assert_eq!((0..).find(|&entry| !is_taken(newcomers(entry).collect())), Some(110_000_u32.div_ceil(64)));
    let stale = || from("p", 9, 0, delete(MATCHING));
    let entry_count = (0..).find(|&entry| !is_taken(vec![request(2 * entry), request(2 * entry + 1), stale()]));
    assert!(entry_count > Some(390_000));
    while let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(Closing::default())) {
        for measure in bench.cluster_state.measures() {
            let mut report = report(measure, batch, 0);
            report.outcome.summary = vec![0; 64].into();
            bench.commit(Command::Publish(report));
        }
    }
    assert_eq!(bench.cluster_state.closing_obstacle(), Some(Obstacle::Results));

    let saved = postcard::to_stdvec(&bench.cluster_state).unwrap();
    let counted = allocation_counter::measure(|| bench.cluster_state = postcard::from_bytes(&saved).unwrap());
    println!("{} bytes saved, and {} in memory", saved.len(), counted.bytes_max);
    counted.bytes_max
}
