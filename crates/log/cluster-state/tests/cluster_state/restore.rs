//! The numbers of a restored cluster's batches.

use roundhouse_cluster_state::{Answer, Command, Remains};
use roundhouse_model::Batch;
use roundhouse_plan::{Cluster, MATCHING};
use roundhouse_protocol::Inventory;

use crate::bench::{Bench, delete};

fn skip(bench: &mut Bench, old: Batch, random: u64) -> Batch {
    let Answer::Closed(Ok(open)) = bench.commit(Command::SkipPast(old, random)) else { panic!() };
    open
}

#[test]
fn two_restores_of_one_backup_share_numbers_only_under_manual_batches() {
    for manual_batches in [false, true] {
        let cluster = || Cluster { manual_batches, ..Cluster::of_size(3) };
        let [one, other] = [1, 2].map(|random| skip(&mut Bench::new(cluster()), Batch(40), random));
        assert_eq!(one.0.abs_diff(other.0) < 1_000_000_000, manual_batches);
        assert!(one.in_generation(0) > Batch(10_000_000_000), "a recovery of the old cluster may come to {one}");
    }
}

#[test]
fn a_repeated_skip_does_nothing() {
    let mut bench = Bench::new(Cluster::of_size(3));
    assert_eq!(skip(&mut bench, Batch(40), 1), skip(&mut bench, Batch(40), 2));
}

#[test]
fn a_skip_gives_an_open_manual_batch_the_job_that_its_receipts_name() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(3) });
    let receipt = bench.save(delete(MATCHING)).unwrap();
    skip(&mut bench, Batch(40), 1);
    assert_eq!(bench.cluster_state.newest_job(MATCHING), receipt.batch);
}

#[test]
fn a_skip_leaves_a_manual_batch_with_updates_to_its_client() {
    let mut bench = Bench::upgraded(Cluster { manual_batches: true, ..Cluster::of_size(3) });
    let receipt = bench.save(delete(MATCHING)).unwrap();
    let Answer::Closed(Err(refusal)) = bench.commit(Command::SkipPast(Batch(40), 1)) else { panic!("it has skipped") };
    assert!(refusal.to_string().contains("close it first"));
    assert_eq!(bench.try_close(false), Ok(receipt.batch));
    assert!(skip(&mut bench, Batch(40), 1) > Batch(40));
    assert_eq!(bench.cluster_state.newest_job(MATCHING), receipt.batch);
}

#[test]
fn the_first_forced_recovery_of_a_restored_cluster_goes_on_above_all_its_batches() {
    let (mut bench, old) = (Bench::new(Cluster::of_size(3)), Batch(40).in_generation(3));
    assert!(skip(&mut bench, old, 1) > old);
    let shown = bench.run(false, [0, 0]);
    bench.commit(Command::Begin(1));
    assert_eq!((bench.cluster_state.recovery_number(), bench.cluster_state.generation()), (1, shown.generation() + 1));
}

#[test]
fn a_forced_recovery_whose_log_lacks_the_restore_goes_on_above_the_adopted_checkpoint() {
    let restored = skip(&mut Bench::new(Cluster::of_size(3)), Batch(40), 1);
    let mut bench = Bench::new(Cluster::of_size(3));
    bench.adopt(restored, Some(Default::default()), 1);
    assert_eq!(bench.cluster_state.generation(), restored.generation() + 1);
}

#[test]
fn recoveries_from_one_log_share_no_number_although_only_the_first_has_seen_a_lost_restore() {
    let mut last = Bench::upgraded(Cluster::of_size(3));
    skip(&mut last, Batch(40).in_generation(2), 1);
    for number in 1..4 {
        let (mut bench, mut remains) = (Bench::upgraded(Cluster::of_size(3)), Remains::default());
        remains.add(Inventory { eras: last.cluster_state.placement().eras.clone(), ..Inventory::default() });
        bench.recover(&remains, number);
        assert_eq!(bench.cluster_state.generation(), last.cluster_state.generation() + 1);
        last = bench;
    }
}
