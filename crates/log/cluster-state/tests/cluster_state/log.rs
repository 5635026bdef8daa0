//! The log is cut, and never where a relay or a replay still needs it.

use std::collections::BTreeMap;

use proptest::prelude::*;
use roundhouse_cluster_state::leader::{Pace, Turn};
use roundhouse_cluster_state::{Answer, Closing, Command, DIAGONAL_UPDATES_MAX, Mark};
use roundhouse_model::{Batch, CellId, LayoutId};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{FeedError, LogIndex, Refusal, Request, SourceStep};

use crate::bench::{Bench, delete, from, report};

#[derive(Clone, Debug)]
enum Event {
    /// Requests of one entry: the measure, and a step from the producer's latest number.
    Save(Vec<(u8, u64)>),
    Close,
    Publish(u8),
    Stabilize(u8),
    Restart,
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        6 => prop::collection::vec((0..2_u8, prop_oneof![4 => Just(1), 1 => 0..3_u64]), 1..6).prop_map(Event::Save),
        2 => Just(Event::Close),
        4 => (0..2_u8).prop_map(Event::Publish),
        2 => (0..2_u8).prop_map(Event::Stabilize),
        1 => Just(Event::Restart),
    ]
}

/// Everything that a new relay of `measure` would be fed.
fn marks(bench: &Bench, measure: LayoutId) -> Vec<(LogIndex, Mark)> {
    let (mut marks, mut after) = (Vec::new(), bench.cluster_state.placement().measures[&measure].stable.closed_at);
    while after.0 < bench.cluster_state.stamp().committed {
        let stretch = bench.cluster_state.stretch(measure, after).unwrap();
        marks.extend(stretch.marks);
        after = stretch.through;
    }
    marks
}

fn publish_next(bench: &mut Bench, measure: LayoutId) -> bool {
    let newest = bench.cluster_state.newest(measure);
    let next = marks(bench, measure).into_iter().find_map(|(_, mark)| match mark {
        Mark::Closed(job) if job.batch > newest => Some(job.batch),
        _ => None,
    });
    next.map(|batch| bench.commit(Command::Publish(report(measure, batch, 0)))).is_some()
}

fn stabilize(bench: &mut Bench, measure: LayoutId) -> bool {
    let pending = bench.cluster_state.placement().measures[&measure].pending;
    pending.map(|batch| bench.commit(Command::Stabilize(measure, batch))).is_some()
}

/// Does what a healthy cluster would, until it rests.
fn settle(bench: &mut Bench) {
    for _ in 0..100 {
        for measure in [MATCHING, BETWEENNESS] {
            while publish_next(bench, measure) || stabilize(bench, measure) {}
        }
        match Pace::default().turn(&bench.cluster_state, bench.now_ms) {
            Turn::Close(closing) => drop(bench.commit(Command::Close(closing))),
            Turn::WaitUntil(at_ms) => bench.now_ms = at_ms,
            Turn::Rest => return,
        }
    }
    panic!("the cluster never rests");
}

proptest! {
    #[test]
    fn a_relay_is_fed_each_applied_request_once_and_in_its_batch(
        events in prop::collection::vec(event(), 1..400),
        log_bytes_max in prop_oneof![100..20_000_u64, Just(1 << 30)],
    ) {
        let mut bench = Bench::new(Cluster { log_bytes_max: Some(log_bytes_max), ..Cluster::of_size(3) });
        let (mut applied, mut named, mut position) = (Vec::new(), BTreeMap::new(), 0);
        for event in events {
            let (cut, cut_point) = (bench.cluster_state.cut(), bench.cluster_state.cut_point());
            match event {
                Event::Save(requests) => {
                    let numbered = requests.iter().scan(position, |seq, &(measure, step)| {
                        *seq += step;
                        Some(from("p", *seq, 0, delete(LayoutId(measure.into()))))
                    });
                    let Answer::Saved(fates) = bench.commit(Command::Save(numbered.collect())) else { panic!() };
                    named.insert(bench.cluster_state.stamp().committed, requests.iter().map(|request| LayoutId(request.0.into())).collect());
                    for (slot, receipt) in fates.into_iter().enumerate().filter_map(|(slot, fate)| Some((slot, fate.ok()?))) {
                        if receipt.position > std::mem::replace(&mut position, receipt.position) {
                            applied.push((LayoutId(requests[slot].0.into()), bench.cluster_state.stamp().committed, slot, receipt.batch));
                        }
                    }
                }
                Event::Close => drop(bench.try_close(false)),
                Event::Publish(measure) => drop(publish_next(&mut bench, LayoutId(measure.into()))),
                Event::Stabilize(measure) => drop(stabilize(&mut bench, LayoutId(measure.into()))),
                Event::Restart => bench.cluster_state = postcard::from_bytes(&postcard::to_stdvec(&bench.cluster_state).unwrap()).unwrap(),
            }
            prop_assert!(bench.cluster_state.cut() >= cut);
            prop_assert!([cut_point, bench.cluster_state.stamp().committed].contains(&bench.cluster_state.cut_point()));
            for measure in [MATCHING, BETWEENNESS] {
                check_feed(&bench, measure, &applied, &named);
            }
        }
        settle(&mut bench);
        prop_assert_eq!(bench.cluster_state.newest(BETWEENNESS).next(), bench.cluster_state.open_batch());
        prop_assert_eq!(bench.status(delete(MATCHING)), 200, "a cluster at rest takes writes");
    }
}

/// `applied` has the measure, the entry, the slot and the batch of every applied request.
fn check_feed(
    bench: &Bench,
    measure: LayoutId,
    applied: &[(LayoutId, u64, usize, Batch)],
    named: &BTreeMap<u64, Vec<LayoutId>>,
) {
    let stable = bench.cluster_state.placement().measures[&measure].stable;
    assert!(stable.batch <= bench.cluster_state.newest(measure));
    let mut owed = applied.iter().filter(|&&(of, .., batch)| of == measure && batch > stable.batch).peekable();
    // Entries with nothing for the measure are marked only to bridge a short gap in a run.
    let (mut fed_batch, mut gap) = (Batch(0), 0);
    for (LogIndex(index), mark) in marks(bench, measure) {
        match mark {
            Mark::Closed(job) => {
                assert!(fed_batch <= job.batch && owed.peek().is_none_or(|next| next.3 > job.batch));
                assert_eq!(gap, 0);
            }
            Mark::Weighed => unreachable!("these batches are not manual"),
            Mark::Saved { skipped } => {
                assert!(index > bench.cluster_state.cut() && gap <= 8);
                gap += 1;
                let slots = named.get(&index).into_iter().flatten().enumerate();
                for (slot, _) in slots.filter(|&(slot, &of)| of == measure && skipped >> slot & 1 == 0) {
                    let &(_, owed_index, owed_slot, batch) = owed.next().unwrap();
                    assert_eq!((index, slot), (owed_index, owed_slot));
                    (fed_batch, gap) = (batch, 0);
                }
            }
        }
    }
    assert_eq!((owed.next(), gap), (None, 0));
}

#[test]
fn a_run_bridges_only_a_short_gap() {
    for (gap, mark_count) in [(8, 10), (9, 2)] {
        let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(1) });
        for measure in [vec![MATCHING], vec![BETWEENNESS; gap], vec![MATCHING]].concat() {
            bench.save(delete(measure)).unwrap();
        }
        assert_eq!(marks(&bench, MATCHING).len(), mark_count);
    }
}

#[test]
fn a_quiet_measure_does_not_pin_the_log() {
    let mut bench = Bench::new(Cluster { checkpoint_every_bytes: Some(10_000), ..Cluster::of_size(3) });
    bench.save(delete(BETWEENNESS)).unwrap();
    for _ in 0..500 {
        bench.save(delete(MATCHING)).unwrap();
        settle(&mut bench);
        assert!(bench.cluster_state.log_bytes() < 30_000);
    }
    assert_eq!(bench.cluster_state.stretch(MATCHING, LogIndex(0)), Err(FeedError::Cut));
}

/// Only living sources have a cap. So each graph could otherwise keep half a megabyte, in the cluster state and in a recovery's inventory.
#[test]
fn a_quiet_graph_does_not_keep_the_long_positions_of_deleted_sources() {
    for (position_bytes, kept_count) in [(4_096, 0), (8, 128)] {
        let mut bench = Bench::new(Cluster::of_size(3));
        let step_all = |bench: &mut Bench, position: Option<String>| {
            for name in (0..128).map(|number| format!("s{number}")) {
                let version = bench.cluster_state.source(MATCHING, &name).map_or(0, |it| it.version());
                let source =
                    Some(SourceStep { name, version, position: position.clone(), fingerprint: 0, is_unawaited: false });
                bench.save(Request { source, update_count: 0, ..delete(MATCHING) }).unwrap();
            }
        };
        step_all(&mut bench, Some("p".repeat(position_bytes)));
        bench.commit(Command::Close(Closing { saving: vec![MATCHING], is_for_backup: true, ..Closing::default() }));
        settle(&mut bench);
        step_all(&mut bench, None);
        settle(&mut bench);
        let stable = bench.cluster_state.placement().measures[&MATCHING].stable.batch;
        assert_eq!(bench.cluster_state.checkpoint_positions(MATCHING, stable).unwrap().positions.len(), kept_count);
    }
}

#[test]
fn a_graph_that_goes_quiet_is_told_once_to_forget_its_busy_minute() {
    for (update_count, checkpoint_count) in [(1_000, 0), (1_000_000, 1)] {
        let mut bench = Bench::new(Cluster::of_size(3));
        bench.save(Request { update_count, ..delete(MATCHING) }).unwrap();
        settle(&mut bench);
        let (last, mut close_count) = (bench.cluster_state.newest(MATCHING), 0);
        for _ in 0..100 {
            bench.pass_ms(10_000);
            if let Turn::Close(closing) = Pace::default().turn(&bench.cluster_state, bench.now_ms) {
                bench.commit(Command::Close(closing));
                let newest = marks(&bench, MATCHING).pop();
                assert!(
                    matches!(newest, Some((_, Mark::Closed(job))) if job.checkpoint.map(|it| it.horizon) == Some(last))
                );
                close_count += 1;
                settle(&mut bench);
            }
        }
        assert_eq!(close_count, checkpoint_count);
    }
}

#[test]
fn entries_are_spared_before_a_long_job_of_betweenness_lets_them_run_out() {
    let mut bench = Bench::new(Cluster::of_size(3));
    bench.save(delete(BETWEENNESS)).unwrap();
    bench.try_close(false).unwrap();
    let mut count = 0;
    while !bench.cluster_state.is_short_of_entries() {
        assert_eq!(bench.status(delete(MATCHING)), 200);
        count += 1;
    }
    assert!((100_000..=200_000).contains(&count), "{count}");
}

#[test]
fn a_manual_batch_takes_its_updates_even_one_at_a_time() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    assert!((0..200_000).all(|_| bench.status(delete(MATCHING)) == 200));
    assert!(postcard::to_stdvec(&bench.cluster_state).unwrap().len() < 1_000);
}

#[test]
fn a_manual_batch_takes_its_updates_even_one_at_a_time_from_graphs_in_turn() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    assert!([MATCHING, BETWEENNESS].into_iter().cycle().take(200_000).all(|graph| bench.status(delete(graph)) == 200));
}

#[test]
fn a_manual_batch_takes_its_updates_even_past_the_logs_cap() {
    let mut bench = Bench::new(Cluster { manual_batches: true, log_bytes_max: Some(1_000), ..Cluster::of_size(1) });
    let thousand = || Request { diagonal_updates: vec![1_000], ..delete(MATCHING) };
    let taken = std::iter::repeat_with(|| bench.status(thousand())).take_while(|&status| status == 200).count();
    assert_eq!(taken as u32, DIAGONAL_UPDATES_MAX / 1_000);
    bench.try_close(false).unwrap();
    assert_eq!(bench.status(thousand()), 429);
    settle(&mut bench);
    assert_eq!(bench.status(thousand()), 200);
}

#[test]
fn a_long_job_of_betweenness_leaves_the_matching_four_times_the_log() {
    let mut bench = Bench::new(Cluster::of_size(3));
    assert_eq!(bench.status(delete(BETWEENNESS)), 200);
    let batch = bench.try_close(false).unwrap();
    bench.commit(Command::Publish(report(MATCHING, batch, 0)));
    // It weighs 16 MiB.
    let heavy = Request { reserve_bytes: vec![(CellId(0), 0); 1 << 20], ..delete(MATCHING) };
    let taken = |bench: &mut Bench| (0..300).take_while(|_| bench.status(heavy.clone()) == 200).count();
    assert_eq!(taken(&mut bench), 64);
    bench.pass_ms(31_000);
    assert!((190..=192).contains(&taken(&mut bench)));
}

/// Writes 16 MiB a second to the matching for five minutes, while one job of betweenness runs. Returns the first refusal.
fn refusal_beside_a_long_job(is_carrying: bool) -> Option<Refusal> {
    let mut bench = Bench::new(Cluster::of_size(3));
    bench.save(delete(BETWEENNESS)).unwrap();
    let mut batch = bench.try_close(false).unwrap();
    let heavy = Request { reserve_bytes: vec![(CellId(0), 0); 1 << 20], ..delete(MATCHING) };
    (0..300).find_map(|_| {
        bench.commit(Command::Publish(report(MATCHING, batch, 0)));
        bench.commit(Command::Stabilize(MATCHING, batch));
        bench.pass_ms(1_000);
        while let Some(plan) = bench.cluster_state.carry_plan().filter(|_| is_carrying) {
            assert_eq!(bench.commit(plan.finish()), Answer::Noted);
        }
        let refusal = bench.save(heavy.clone()).err();
        let Answer::Closed(Ok(closed)) = bench.commit(Command::Close(Closing::default())) else { panic!() };
        batch = closed;
        refusal
    })
}

#[test]
fn the_matching_is_written_however_long_a_job_of_betweenness_takes() {
    assert_eq!(refusal_beside_a_long_job(true), None, "one graph's job has stopped another's writes");
}

#[test]
fn a_refusal_names_the_graph_whose_long_job_has_let_the_log_fill() {
    let why = "the log is waiting for a checkpoint, and graph routes has jobs that take long";
    assert_eq!(refusal_beside_a_long_job(false), Some(Refusal::Behind(why.into())));
}

#[test]
fn a_job_takes_only_so_many_claims_and_goes_on_taking_updates() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    let claim = || Request { job_share: Request::WHOLE_JOB.div_ceil(4), ..delete(MATCHING) };
    assert_eq!([(); 5].map(|()| bench.status(claim())), [200, 200, 200, 200, 429]);
    assert_eq!(bench.status(delete(MATCHING)), 200);
    bench.try_close(false).unwrap();
    assert_eq!(bench.status(claim()), 200);
}
