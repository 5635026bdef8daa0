//! Forced recoveries from a log whose last entries were never committed.

use std::sync::Arc;

use roundhouse_cluster_state::{Answer, Closing, Command, Mark, Task};
use roundhouse_model::{Batch, Grid, LayoutId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, MATCHING};
use roundhouse_protocol::{GraphEntry, LayoutPlacement, Receipt};

use crate::adoption::{LOST_BATCH, checkpointed, recover, remains_of};
use crate::bench::{Bench, delete, empty_graph, report};
use crate::migration::{NEW, migration_plan};

/// A request in an entry of its own.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Saved {
    index: u64,
    measure: LayoutId,
    receipt: Receipt,
}

fn save(bench: &mut Bench, measure: LayoutId) -> Saved {
    let receipt = bench.save(delete(measure)).unwrap();
    Saved { index: bench.cluster_state.stamp().committed, measure, receipt }
}

/// Which of `all` a new relay of `measure` is fed, and the batches of its jobs.
fn feed(bench: &Bench, measure: LayoutId, all: &[Saved]) -> (Vec<Saved>, Vec<Batch>) {
    let stretch = bench
        .cluster_state
        .stretch(measure, bench.cluster_state.placement().measures[&measure].stable.closed_at)
        .unwrap();
    let (mut fed, mut jobs) = (Vec::new(), Vec::new());
    for &(index, mark) in &stretch.marks {
        let own = stretch.former_at(index).unwrap_or(measure);
        fed.extend(all.iter().filter(|it| (it.index, it.measure) == (index.0, own)));
        jobs.extend(if let Mark::Closed(job) = mark { Some(job.batch) } else { None });
    }
    (fed, jobs)
}

pub fn create(bench: &mut Bench, name: &str) -> LayoutId {
    let ((layout, policy), definition) =
        (bench.plan.shape(true, Grid::new(1, 1)), bench.plan.first_graph(MATCHING).definition);
    let new = empty_graph(name, definition, (layout, policy));
    let placement = [Task::Run, Task::Relay].map(|task| (NodeId(0), task, 0)).into();
    assert!(matches!(bench.commit(Command::Create(Box::new(new), placement)), Answer::Created(Ok(_))));
    bench.cluster_state.find(name).unwrap()
}

/// A log whose last result is of the batch before the lost checkpoint's.
fn before_the_lost_batch() -> Bench {
    let mut bench = checkpointed(false);
    (0..2).for_each(|_| _ = bench.run(false, [MIB, 0]));
    assert_eq!(bench.cluster_state.open_batch(), LOST_BATCH);
    bench
}

/// The matching as the lost history has moved it.
fn moved(bench: &Bench) -> LayoutPlacement {
    let mut part = bench.cluster_state.placement().measures[&MATCHING].clone();
    let graph = Arc::make_mut(&mut part.graph);
    (graph.former_ids, graph.layout.setup.seed) = (vec![MATCHING], 77);
    part
}

#[test]
fn a_graph_goes_on_from_a_checkpoint_on_any_layout_with_all_that_the_log_has_after_it() {
    for (layout, is_moving) in [(MATCHING, true), (NEW, true), (NEW.next(), true), (NEW, false)] {
        let mut bench = before_the_lost_batch();
        let part = if layout == MATCHING {
            bench.cluster_state.placement().measures[&MATCHING].clone()
        } else {
            moved(&bench)
        };
        let mut all = Vec::new();
        for step in 0..4 {
            (is_moving && step == 2).then(|| migration_plan(&mut bench, MIB));
            let measure = bench.cluster_state.find("compat").unwrap();
            all.push(save(&mut bench, measure));
            (step < 3).then(|| bench.try_close(false).unwrap());
        }
        assert_eq!(recover(&mut bench, layout, part), (layout, LOST_BATCH));
        let (fed, jobs) = feed(&bench, layout, &all);
        assert_eq!((&fed[..], &jobs[..]), (&all[1..], &[6, 7].map(|it| Batch(it).in_generation(1))[..]));
        for batch in jobs.into_iter().chain([bench.try_close(false).unwrap()]) {
            bench.commit(Command::Publish(report(layout, batch, MIB)));
        }
        assert_eq!(bench.cluster_state.graph_state("compat").unwrap().unpublished_updates, 0);
    }
}

/// The lost history may have published that batch, and other cells would find other pairs.
#[test]
fn no_job_keeps_its_number_and_changes_its_layout() {
    let mut bench = before_the_lost_batch();
    let part = bench.cluster_state.placement().measures[&MATCHING].clone();
    bench.try_close(false).unwrap();
    migration_plan(&mut bench, MIB);
    let later = bench.try_close(false).unwrap();
    [LOST_BATCH, later].into_iter().for_each(|it| drop(bench.commit(Command::Publish(report(BETWEENNESS, it, 0)))));
    assert_ne!(recover(&mut bench, MATCHING, part).0, MATCHING);
}

#[test]
fn a_graph_that_was_never_created_gives_way_to_one_that_has_moved_to_its_number() {
    let mut bench = before_the_lost_batch();
    let (part, _) = (moved(&bench), bench.try_close(false));
    assert_eq!(create(&mut bench, "late"), NEW);
    let all = [MATCHING, NEW, MATCHING].map(|measure| save(&mut bench, measure));
    let commands = [
        Command::Vacate(NEW, NEW.next()),
        Command::AdoptMoved(MATCHING, NEW, Box::new(part.clone()), LOST_BATCH, None),
        bench.merging(&remains_of(NEW, part.clone()), 0).finish(1),
    ];
    assert_eq!(recover(&mut bench, NEW, part), (NEW, LOST_BATCH));
    let late = bench.cluster_state.find("late").unwrap();
    assert_eq!((feed(&bench, NEW, &all).0, feed(&bench, late, &all).0), (vec![all[0], all[2]], vec![all[1]]));
    assert_eq!(bench.cluster_state.heir(NEW), Some(NEW));

    let placement = bench.cluster_state.placement().clone();
    commands.into_iter().for_each(|late| drop(bench.commit(late)));
    assert_eq!(*bench.cluster_state.placement(), placement, "an entry that comes late has changed the generation");
}

#[test]
fn a_graph_that_was_never_created_gives_way_to_one_created_in_its_place_whatever_the_batches() {
    for names in [&["late"][..], &["late", "lost"]] {
        let mut bench = checkpointed(false);
        let numbers = Vec::from_iter(names.iter().map(|name| create(&mut bench, name)));
        while bench.cluster_state.open_batch() <= LOST_BATCH {
            bench.commit(Command::Close(Closing::default()));
        }
        let mut part = bench.cluster_state.placement().measures[&numbers[0]].clone();
        part.graph = Arc::new(GraphEntry { name: "lost".into(), ..GraphEntry::clone(&part.graph) });
        bench.recover(&remains_of(NEW, part), 1);
        assert_eq!(
            (bench.cluster_state.find("lost"), bench.cluster_state.placement().measures[&NEW].stable.batch),
            (Some(NEW), LOST_BATCH)
        );
        assert_eq!(bench.status(delete(bench.cluster_state.find("late").unwrap())), 200);
    }
}

#[test]
fn a_lost_graph_comes_back_although_a_leader_has_failed_halfway_through_its_draft() {
    let mut bench = checkpointed(false);
    assert_eq!(create(&mut bench, "late"), NEW);
    while bench.cluster_state.open_batch() <= LOST_BATCH {
        bench.commit(Command::Close(Closing::default()));
    }
    let mut part = bench.cluster_state.placement().measures[&NEW].clone();
    Arc::make_mut(&mut part.graph).name = "lost".into();
    let remains = remains_of(NEW, part);
    assert_eq!(bench.merging(&remains, 0).cluster_state().find("lost"), Some(NEW));
    bench.recover(&remains, 1);
    assert_eq!(bench.cluster_state.find("lost"), Some(NEW), "it does not come back");
}
