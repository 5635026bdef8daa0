//! When the cluster's format rises.

use roundhouse_cluster_state::leader::Survey;
use roundhouse_cluster_state::{Closing, Command, Membership, Remains};
use roundhouse_model::{FormatVersion, NodeId};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_rounds::Kinds;

use crate::bench::{Bench, delete, insert, report};
use crate::crew::Crew;

const OLD: FormatVersion = FormatVersion::FIRST_TAGGED;
const NEXT: FormatVersion = FormatVersion(OLD.0 + 1);

/// Restarts a node with a program that knows formats up to `newest`, and returns the cluster's a while later.
fn restart(crew: &mut Crew, node: u32, newest: FormatVersion) -> FormatVersion {
    crew.down.remove(&NodeId(node));
    crew.programs.insert(NodeId(node), newest);
    *crew.restarts.entry(NodeId(node)).or_default() += 1;
    crew.run_ms(5_000);
    crew.bench.cluster_state.format()
}

#[test]
fn the_format_rises_once_every_member_knows_a_later_one_and_never_falls() {
    let crew = &mut Crew::new(Cluster::of_size(4), 0);
    let steps = [(0, NEXT), (1, NEXT), (2, FormatVersion(NEXT.0 + 1)), (0, OLD), (3, NEXT), (0, NEXT), (0, OLD)];
    assert_eq!(steps.map(|(node, newest)| restart(crew, node, newest)), [OLD, OLD, OLD, OLD, OLD, NEXT, NEXT]);
}

#[test]
fn the_format_waits_for_an_upgraded_member_that_is_down_as_it_may_be_going_back() {
    let crew = &mut Crew::new(Cluster::of_size(4), 0);
    (1..4).for_each(|node| _ = restart(crew, node, NEXT));
    crew.kill(NodeId(3));
    crew.run_ms(5_000);
    assert_eq!([restart(crew, 0, NEXT), restart(crew, 3, NEXT)], [OLD, NEXT]);
}

#[test]
fn the_status_names_a_lost_member_that_holds_the_format_back_and_a_drain_ends_that() {
    let crew = &mut Crew::new(Cluster::of_size(4), 0);
    let is_named = |crew: &Crew| {
        let warnings =
            Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms).warnings(&Kinds::default());
        warnings.iter().any(|it| it.contains("stays on format") && it.contains("nodes [3]"))
    };
    crew.kill(NodeId(3));
    let steps = [0, 1, 2].map(|node| (restart(crew, node, NEXT), is_named(crew)));
    assert_eq!(steps, [(OLD, false), (OLD, false), (OLD, true)]);
    crew.bench.commit(Command::Enrol(Membership::Drain(NodeId(3))));
    crew.run_ms(30_000);
    assert_eq!((crew.bench.cluster_state.format(), is_named(crew)), (NEXT, false));
}

#[test]
fn an_upgrade_changes_the_format_of_no_batch_that_has_closed() {
    let mut bench = Bench::new(Cluster::of_size(3));
    let before = bench.run(false, [0, 0]);
    bench.commit(Command::Upgrade(NEXT));
    let after = bench.run(false, [0, 0]);
    // A leader may propose it twice.
    bench.commit(Command::Upgrade(NEXT));
    let placement = bench.cluster_state.placement();
    assert_eq!(([before, after].map(|batch| placement.format_at(batch)), placement.formats.len()), ([OLD, NEXT], 2));
}

/// A recovery that is forced on the folders of 0.1.0 comes before the upgrade.
#[test]
fn a_forced_recovery_that_changes_only_a_layout_can_be_logged_in_the_first_format() {
    let mut bench = Crew::new(Cluster::of_size(3), 0).bench;
    bench.cluster_state = FormatVersion::decode(&FormatVersion::FIRST.encode(&bench.cluster_state)).unwrap();
    // With no checkpoint left, both graphs are stranded.
    let recovery = bench.merging(&Remains::default(), 0).finish(1);
    bench.commit(FormatVersion::decode(&bench.cluster_state.format().encode(&recovery)).unwrap());
    assert_eq!((bench.cluster_state.format(), bench.cluster_state.generation()), (FormatVersion::FIRST, 1));
    assert_eq!([MATCHING, BETWEENNESS].map(|id| bench.status(delete(id))), [429; 2]);
}

#[test]
fn a_rebuild_withdraws_the_results_and_gives_up_the_names_of_all_jobs_that_were_closed() {
    let mut bench = Bench::new(Cluster::of_size(3));
    bench.save(insert(MATCHING, 1 << 20)).unwrap();
    let published = bench.run(false, [4 << 20, 0]);
    bench.save(delete(MATCHING)).unwrap();
    bench.commit(Command::Close(Closing { early: vec![MATCHING], ..Closing::default() }));
    let closed = bench.cluster_state.placement().measures[&MATCHING].pending.unwrap();

    // A leader may propose it twice.
    for _ in 0..2 {
        bench.commit(Command::Rebuild(FormatVersion::OLDEST));
    }
    let part = |bench: &Bench| bench.cluster_state.placement().measures[&MATCHING].clone();
    let rebuild = part(&bench).rebuild.unwrap();
    assert_eq!((rebuild.through, rebuild.closed, part(&bench).pending), (published, closed, None));
    let shown = |bench: &Bench| bench.cluster_state.publishing(MATCHING, None).results.len();
    assert_eq!(shown(&bench), 0);

    bench.commit(Command::Publish(report(MATCHING, closed, 0)));
    bench.commit(Command::Checkpoint(MATCHING));
    assert_eq!((shown(&bench), part(&bench).pending), (1, None));
    let next = bench.run(false, [0, 0]);
    assert_eq!(part(&bench).pending, Some(next));
    bench.commit(Command::Stabilize(MATCHING, next));
    assert_eq!(part(&bench).rebuild, None);
}

#[test]
fn a_recovery_that_adopts_a_checkpoint_of_the_old_release_withdraws_the_results_since_the_upgrade() {
    let mut bench = Bench::new(Cluster::of_size(3));
    bench.save(insert(MATCHING, 1 << 20)).unwrap();
    bench.commit(Command::Close(Closing { early: vec![MATCHING], ..Closing::default() }));
    let old = bench.cluster_state.placement().measures[&MATCHING].pending.unwrap();
    bench.commit(Command::Rebuild(FormatVersion::OLDEST));
    bench.commit(Command::Publish(report(MATCHING, old, 0)));
    bench.save(delete(MATCHING)).unwrap();
    let newest = bench.run(false, [0, 0]);
    let shown = |bench: &Bench| {
        Vec::from_iter(bench.cluster_state.publishing(MATCHING, None).results.iter().map(|it| it.batch))
    };
    assert_eq!(shown(&bench), [old, newest]);

    bench.adopt(old, None, 1);
    assert_eq!(shown(&bench), []);
    let next = bench.run(false, [0, 0]);
    assert_eq!(shown(&bench), [next]);
}

#[test]
fn a_rebuild_after_a_recovery_withdraws_a_job_that_keeps_its_number_although_a_later_one_does_not() {
    let mut bench = Bench::new(Cluster::of_size(3));
    bench.commit(Command::Upgrade(FormatVersion(16)));
    let mut close = || {
        bench.save(delete(MATCHING)).unwrap();
        bench.try_close(false).unwrap()
    };
    let (proved, _unproved) = (close(), close());
    bench.commit(Command::Publish(report(BETWEENNESS, proved, 0)));
    bench.recover(&Remains::default(), 1);
    bench.commit(Command::Rebuild(FormatVersion::OLDEST));
    bench.commit(Command::Publish(report(MATCHING, proved, 0)));
    assert_eq!(bench.cluster_state.newest(MATCHING), proved);
    assert_eq!(bench.cluster_state.publishing(MATCHING, None).results, []);
}
