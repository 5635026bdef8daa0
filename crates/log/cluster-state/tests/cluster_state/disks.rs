//! Large chains of checkpoints go where there is space, evenly and a few at a time, and a full disk holds up no checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use roundhouse_cluster_state::leader::{Hindrance, Pace, Survey, Turn};
use roundhouse_cluster_state::{Answer, Closing, Command, Membership, Move, Task};
use roundhouse_model::{Batch, CellId, FormatVersion, Grid, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, MATCHING, Plan};
use roundhouse_protocol::{FileSizes, Finished, Request};

use crate::bench::{Bench, delete, report};
use crate::crew::Crew;
use crate::migration::onto_one_cell;

const GIB: u64 = 1024 * MIB;
const CELL_BYTES: u64 = 1400 * MIB;

/// Twelve large nodes in three zones, with 36 cells. A node's zone is its number modulo three.
fn crew() -> Crew {
    let (memory_bytes, matching_grid) = (32 * GIB, Some(Grid::new(6, 6)));
    let mut crew = Crew::new(Cluster { memory_bytes, matching_grid, ..Cluster::of_size(12).in_zones(3) }, CELL_BYTES);
    crew.free_bytes = (0..12).map(|node| (NodeId(node), 20 * GIB)).collect();
    crew.run_ms(60_000);
    crew.moves.clear();
    crew
}

fn chain_counts(crew: &Crew) -> BTreeMap<u32, usize> {
    let mut counts = BTreeMap::new();
    let nodes = crew.bench.cluster_state.placement().measures[&MATCHING].checkpoint_replicas.concat();
    nodes.into_iter().for_each(|node| *counts.entry(node.0).or_default() += 1);
    counts
}

/// Whether a new checkpoint is stable after so long.
fn stabilizes(crew: &mut Crew, ms: u64) -> bool {
    crew.bench.save(delete(MATCHING)).unwrap();
    let batch = crew.bench.run(false, [CELL_BYTES, 0]);
    crew.run_ms(ms);
    crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch == batch
}

#[test]
fn a_lost_nodes_chains_go_to_other_zones_if_its_own_has_no_space() {
    let mut crew = crew();
    crew.free_bytes.extend([3, 6, 9].map(|node| (NodeId(node), 4 * GIB)));
    let before = chain_counts(&crew);
    crew.kill(NodeId(0));
    assert!(stabilizes(&mut crew, 60_000));
    let after = chain_counts(&crew);
    assert!([3, 6, 9].iter().all(|node| after[node] <= before[node]), "{before:?} became {after:?}");
    assert!(!after.contains_key(&0) && after.values().sum::<usize>() == 3 * 36, "{after:?}");
}

#[test]
fn without_space_for_third_copies_none_is_given_and_checkpoints_are_stable_on_two_until_there_is() {
    let mut crew = crew();
    crew.free_bytes.values_mut().for_each(|bytes| *bytes = 4 * GIB);
    let before = chain_counts(&crew);
    [0, 3, 6, 9].into_iter().for_each(|node| crew.kill(NodeId(node)));
    assert!(stabilizes(&mut crew, 60_000));
    assert_eq!(chain_counts(&crew), before);
    assert!(!crew.problems().is_empty());

    crew.free_bytes.values_mut().for_each(|bytes| *bytes = 20 * GIB);
    assert!(stabilizes(&mut crew, 120_000));
    let after = chain_counts(&crew);
    assert!(after.len() == 8 && after.values().all(|count| (13..=14).contains(count)), "{after:?}");
}

#[test]
fn a_low_disk_sheds_the_chains_of_the_cells_that_it_does_not_run_and_gets_its_share_back_later() {
    let mut crew = crew();
    assert!(chain_counts(&crew).values().all(|&count| count == 9), "{:?}", chain_counts(&crew));
    crew.free_bytes.insert(NodeId(4), GIB);
    crew.run_ms(60_000);
    assert_eq!(chain_counts(&crew)[&4], 6, "{:?}", crew.moves);
    crew.free_bytes.insert(NodeId(4), 20 * GIB);
    crew.run_ms(60_000);
    assert!(chain_counts(&crew).values().all(|&count| count == 9), "{:?}", chain_counts(&crew));
    crew.moves.clear();
    crew.run_ms(20_000);
    assert_eq!(crew.moves, []);
}

#[test]
fn a_node_that_is_slow_to_keep_checkpoints_loses_its_chains_a_few_at_a_time() {
    let mut crew = crew();
    crew.slow_keepers.insert(NodeId(4));
    assert!(!stabilizes(&mut crew, 30_000));
    let given = |crew: &Crew| {
        let chains = crew
            .moves
            .iter()
            .filter(|step| matches!(step, Move::Give(_, it) if (it.measure, it.task) == (MATCHING, Task::Keep)));
        chains.count()
    };
    let counts = BTreeSet::from_iter((0..400).map(|_| {
        crew.run_ms(100);
        given(&crew)
    }));
    assert_eq!(Vec::from_iter(counts), [0, 3, 6, 9]);
    assert!(crew.bench.cluster_state.placement().measures[&MATCHING].pending.is_none());
}

#[test]
fn a_node_that_never_gets_one_of_its_large_checkpoints_does_not_hold_them_all_up_for_ever() {
    let mut crew = crew();
    let node = crew.bench.cluster_state.placement().measures[&MATCHING].checkpoint_replicas[7][0];
    (crew.slow_keepers, crew.slow_cell) = ([node].into(), Some(CellId(7)));
    assert!(stabilizes(&mut crew, 90_000));
}

#[test]
fn added_nodes_take_several_cells_at_once_and_none_moves_twice() {
    let mut crew = crew();
    let larger = Plan::new(&Cluster { memory_bytes: 32 * GIB, ..Cluster::of_size(15).in_zones(3) }).unwrap();
    for new in (12..15).map(|node| larger.entry(NodeId(node)).unwrap()) {
        crew.bench.commit(Command::Enrol(Membership::Join(new.clone(), crew.bench.plan.budget_for(&new))));
    }
    let given = |crew: &Crew| {
        crew.moves
            .iter()
            .filter(|step| matches!(step, Move::Give(_, it) if (it.measure, it.task) == (MATCHING, Task::Run)))
            .count()
    };
    while given(&crew) == 0 {
        crew.run_ms(100);
    }
    assert!(given(&crew) >= 5, "{:?}", crew.moves);
    crew.run_ms(60_000);
    let nodes = crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes.concat();
    let counts = Vec::from_iter((0..15).map(|node| nodes.iter().filter(|it| it.0 == node).count()));
    assert!(counts.iter().all(|count| (4..=5).contains(count)), "{counts:?}");
    assert_eq!(given(&crew), counts[12..].iter().sum::<usize>());
}

#[test]
fn a_bulk_load_of_large_cells_has_a_checkpoint_long_before_its_log_is_as_large_as_they_are() {
    for (cell_per_change, due_mib) in [(2, 4..=5), (0, 16..=17)] {
        let (mut bench, cell_bytes) = (Bench::new(Cluster { memory_bytes: GIB, ..Cluster::of_size(1) }), 64 * MIB);
        let is_ordered = |_: &u64| {
            bench.pass_ms(1_000);
            bench.save(Request { records: Bytes::from(vec![0; MIB as usize]).into(), ..delete(MATCHING) }).unwrap();
            let Turn::Close(closing) = Pace::default().turn(&bench.cluster_state, bench.now_ms) else { panic!() };
            let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
            bench.commit(Command::Publish(Finished { cell_per_change, ..report(MATCHING, batch, cell_bytes) }));
            bench.cluster_state.placement().measures[&MATCHING].pending.is_some()
        };
        let logged_mib = (1..100).find(is_ordered).unwrap();
        assert!(due_mib.contains(&logged_mib), "{logged_mib}");
    }
}

#[test]
fn a_lost_zone_and_two_low_disks_stop_no_inserts() {
    let mut crew = crew();
    let lacks_space = |crew: &mut Crew| {
        crew.run_ms(3_000);
        Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms).lacks_disk_space()
    };
    crew.down.extend([0, 3, 6, 9].map(NodeId));
    crew.free_bytes.extend([4, 7].map(|node| (NodeId(node), GIB)));
    assert!(!lacks_space(&mut crew));
    crew.free_bytes.extend([10, 11].map(|node| (NodeId(node), GIB)));
    assert!(lacks_space(&mut crew));
}

#[test]
fn a_lost_cell_does_not_go_to_a_keeper_that_lacks_its_checkpoint_and_the_space_for_it() {
    for low in [1, 2].map(NodeId) {
        let (memory_bytes, matching_grid) = (32 * GIB, Some(Grid::new(1, 1)));
        let cluster = Cluster { memory_bytes, matching_grid, replicas: Some(1), ..Cluster::of_size(3) };
        let mut crew = Crew::new(cluster, 40 * MIB);
        crew.free_bytes = (0..3).map(|node| (NodeId(node), 20 * GIB)).collect();
        crew.free_bytes.insert(low, 40 * MIB);
        crew.empty_handed.insert(low);
        crew.run_ms(5_000);
        let nodes = |crew: &Crew| crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes.concat();
        assert_eq!(nodes(&crew), [NodeId(0)]);
        crew.kill(NodeId(0));
        crew.run_ms(10_000);
        assert_eq!(nodes(&crew), [NodeId(3 - low.0)]);
    }
}

#[test]
fn nodes_that_share_a_disk_share_its_room() {
    let lacks_space = |is_shared: bool| {
        let mut cluster = Cluster { memory_bytes: 32 * GIB, ..Cluster::of_size(12) };
        cluster.nodes.iter_mut().for_each(|node| node.address = format!("127.0.0.1:{}", 7000 + node.id.0));
        let mut crew = Crew::new(cluster, 40 * MIB);
        crew.free_bytes = (0..12).map(|node| (NodeId(node), 20 * GIB)).collect();
        (crew.files, crew.device) =
            (Some(FileSizes { saved_bytes: 2 * GIB, temporary_bytes: 0, latent_bytes: 0 }), is_shared.then_some(7));
        crew.run_ms(1_000);
        Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms).lacks_disk_space()
    };
    assert_eq!([false, true].map(lacks_space), [false, true]);
}

/// Three nodes that each run one cell of 40 MiB.
fn small_crew() -> Crew {
    let (memory_bytes, matching_grid) = (32 * GIB, Some(Grid::new(1, 3)));
    let mut crew =
        Crew::new(Cluster { memory_bytes, matching_grid, replicas: Some(1), ..Cluster::of_size(3) }, 40 * MIB);
    crew.free_bytes = (0..3).map(|node| (NodeId(node), 20 * GIB)).collect();
    crew.run_ms(5_000);
    crew.moves.clear();
    crew
}

#[test]
fn a_cell_that_fails_for_space_gets_no_copy_on_another_short_disk() {
    let (mut crew, failing) = (small_crew(), NodeId(1));
    let given = |crew: &Crew| {
        let cell = |step: &Move| match *step {
            Move::Give(node, it) if (it.measure, it.task) == (MATCHING, Task::Run) => Some(node),
            _ => None,
        };
        Vec::from_iter(crew.moves.iter().filter_map(cell))
    };
    crew.free_bytes.values_mut().for_each(|bytes| *bytes = 36 * MIB);
    crew.run_ms(1_000);
    crew.degraded.insert(failing);
    crew.run_ms(20_000);
    assert_eq!(given(&crew), []);

    crew.free_bytes.insert(NodeId(2), 100 * MIB);
    crew.run_ms(20_000);
    assert_eq!(given(&crew).first(), Some(&NodeId(2)));
}

/// The nodes of each cell.
fn runners(crew: &Crew) -> Vec<Vec<NodeId>> {
    crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes.clone()
}

#[test]
fn a_node_whose_cells_fail_for_space_loses_a_spare_one_although_no_other_copy_catches_up() {
    let (mut crew, away) = (small_crew(), NodeId(1));
    crew.down.insert(away);
    crew.run_ms(30_000);
    let count_on = |crew: &Crew, node| runners(crew).concat().into_iter().filter(|&it| it == node).count();
    let crowded = [0, 2].map(NodeId).into_iter().find(|&node| count_on(&crew, node) == 2).unwrap();
    crew.behind.extend([0, 1, 2].map(NodeId));
    crew.down.clear();
    crew.free_bytes.values_mut().for_each(|bytes| *bytes = 80 * MIB);
    crew.run_ms(5_000);
    crew.degraded.insert(crowded);
    crew.run_ms(20_000);
    assert_eq!([0, 1, 2].map(|node| count_on(&crew, NodeId(node))), [1; 3], "cells are piled up: {:?}", runners(&crew));
}

#[test]
fn a_pending_checkpoint_waits_for_its_third_copies_only_while_they_have_space() {
    let (mut crew, third) = (small_crew(), NodeId(1));
    crew.slow_keepers.insert(third);
    crew.bench.save(delete(MATCHING)).unwrap();
    let batch = crew.bench.run(false, [40 * MIB, 0]);
    let is_stable = |crew: &Crew| crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch == batch;
    crew.run_ms(2_000);
    assert!(!is_stable(&crew));
    crew.free_bytes.insert(third, 48 * MIB);
    crew.run_ms(1_000);
    assert!(is_stable(&crew));
}

/// Three nodes that keep 400 MiB of checkpoints of one cell, which runs on node 0.
fn crew_of_one_cell(free_mib: [u64; 3]) -> Crew {
    let (memory_bytes, matching_grid) = (32 * GIB, Some(Grid::new(1, 1)));
    let mut crew = Crew::new(Cluster { memory_bytes, matching_grid, replicas: Some(1), ..Cluster::of_size(3) }, GIB);
    crew.files = Some(FileSizes { saved_bytes: 400 * MIB, temporary_bytes: 0, latent_bytes: 0 });
    crew.free_bytes = (0..).map(NodeId).zip(free_mib.map(|mib| mib * MIB)).collect();
    crew.run_ms(1_000);
    assert_eq!(crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes, [[NodeId(0)]]);
    crew
}

/// What the disks say to a move that writes about 1,000 MiB on each.
fn hindrance(crew: &Crew) -> Option<Hindrance> {
    let survey = Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms);
    survey.disks_hinder_move(&onto_one_cell(&crew.bench, MATCHING, GIB), &[400 * MIB])
}

#[test]
fn a_move_waits_for_a_pending_checkpoint_unless_both_fit() {
    for (free_mib, meanwhile) in [(2_975, Some(Hindrance::NotYet)), (4_000, None)] {
        let mut crew = crew_of_one_cell([free_mib; 3]);
        assert_eq!(hindrance(&crew), None);
        crew.bench.save(delete(MATCHING)).unwrap();
        assert_eq!(hindrance(&crew), meanwhile, "the move's own entry would order a checkpoint");
        crew.bench.run(false, [GIB, 0]);
        assert_eq!(hindrance(&crew), meanwhile);
        crew.run_ms(3_000);
        assert_eq!(hindrance(&crew), None);
    }
}

#[test]
fn a_move_can_do_without_the_disk_of_a_keeper_but_not_of_the_node_that_exports() {
    assert_eq!(hindrance(&crew_of_one_cell([9_000, 9_000, 2_400])), None);
    assert_eq!(hindrance(&crew_of_one_cell([2_400, 9_000, 9_000])), Some(Hindrance::NoNodes));
}

#[test]
fn no_checkpoint_is_ordered_while_what_the_cells_remember_of_deletes_would_not_fit() {
    for (free_mib, is_put_off) in [(250, true), (500, false)] {
        let mut crew = crew_of_one_cell([free_mib; 3]);
        crew.files = Some(FileSizes { saved_bytes: 400 * MIB, temporary_bytes: 300 * MIB, latent_bytes: 0 });
        crew.run_ms(1_000);
        crew.bench.save(delete(MATCHING)).unwrap();
        crew.bench.run(false, [MIB, 0]);
        crew.roll.review_disks(&crew.bench.cluster_state, crew.bench.now_ms);
        assert_eq!(crew.roll.disks.heed(Closing::default()).saving.contains(&MATCHING), is_put_off);
    }
}

#[test]
fn a_move_that_merely_fits_would_stop_inserts_and_one_that_can_be_spared_does_not() {
    for (free_mib, can_spare) in [(4_000, false), (7_000, true)] {
        let mut crew = crew_of_one_cell([free_mib; 3]);
        let (plan, now_ms) = (onto_one_cell(&crew.bench, MATCHING, GIB), crew.bench.now_ms);
        assert_eq!(hindrance(&crew), None);
        let survey = Survey::new(&crew.bench.cluster_state, &crew.roll, now_ms);
        assert_eq!(survey.can_spare_disks_for(&plan, &[400 * MIB]), can_spare);
        assert_eq!(crew.bench.commit(Command::MigrationPlan(Box::new(plan.clone()))), Answer::Noted);
        crew.roll.note_move(&crew.bench.cluster_state, &plan, &[400 * MIB], now_ms);
        assert_eq!(Survey::new(&crew.bench.cluster_state, &crew.roll, now_ms).lacks_disk_space(), !can_spare);
    }
}

#[test]
fn temporary_files_that_grow_without_updates_bring_a_checkpoint_while_inserts_still_have_room() {
    let mut crew = crew_of_one_cell([9_000; 3]);
    crew.bench.save(delete(MATCHING)).unwrap();
    crew.bench.run(false, [GIB, 0]);
    crew.run_ms(3_000);
    let is_wanted_with = |crew: &mut Crew, temporary_mib: u64| {
        crew.files = Some(FileSizes { saved_bytes: 400 * MIB, temporary_bytes: temporary_mib * MIB, latent_bytes: 0 });
        crew.free_bytes.values_mut().for_each(|bytes| *bytes = (9_000 - temporary_mib) * MIB);
        for _ in 0..10 {
            crew.run_ms(100);
            crew.roll.review_disks(&crew.bench.cluster_state, crew.bench.now_ms);
        }
        assert!(!Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms).lacks_disk_space());
        crew.roll.disks.wants_checkpoint(MATCHING)
    };
    assert_eq!([0, 1_000, 2_000].map(|mib| is_wanted_with(&mut crew, mib)), [false, false, true]);

    // If that frees nothing, the next one comes at half of what is left.
    let closing = crew.roll.disks.heed(Closing { joining: vec![MATCHING], ..Closing::default() });
    let Answer::Closed(Ok(batch)) = crew.bench.commit(Command::Close(closing)) else { panic!() };
    crew.bench.commit(Command::Publish(report(MATCHING, batch, GIB)));
    assert_eq!([2_000, 2_100, 2_500].map(|mib| is_wanted_with(&mut crew, mib)), [false, false, true]);
}

#[test]
fn a_checkpoint_waits_for_the_archive_although_a_write_lacks_disk_space() {
    let mut crew = crew_of_one_cell([9_000; 3]);
    crew.roll.archived = Some(Batch(0));
    crew.roll.disks.press(crew.bench.now_ms);
    assert!(!stabilizes(&mut crew, 1_000));
    crew.roll.archived = None;
    crew.run_ms(1_000);
    assert_eq!(crew.bench.cluster_state.placement().measures[&MATCHING].pending, None);
}

/// A crew whose pending checkpoint no node gets, with so much free on each disk.
fn crew_without_its_checkpoint(free_mib: u64, format: u8) -> (Crew, Batch) {
    let mut crew = small_crew();
    crew.bench.commit(Command::Upgrade(FormatVersion(format)));
    crew.slow_keepers.extend([0, 1, 2].map(NodeId));
    crew.free_bytes.values_mut().for_each(|bytes| *bytes = free_mib * MIB);
    crew.bench.save(delete(MATCHING)).unwrap();
    let batch = crew.bench.run(false, [40 * MIB, 0]);
    (crew, batch)
}

/// Runs for so long while the leader watches the disks. Returns the pending checkpoint, and the last that was given up.
fn watch(crew: &mut Crew, ms: u64) -> (Option<Batch>, Batch) {
    for _ in 0..ms / 100 {
        crew.run_ms(100);
        crew.roll.review_disks(&crew.bench.cluster_state, crew.bench.now_ms);
    }
    let part = &crew.bench.cluster_state.placement().measures[&MATCHING];
    (part.pending, part.given_up)
}

#[test]
fn a_checkpoint_that_fits_nowhere_is_given_up() {
    let (mut crew, batch) = crew_without_its_checkpoint(36, 18);
    assert_eq!(watch(&mut crew, 10_000), (Some(batch), Batch(0)));
    assert_eq!(watch(&mut crew, 20_000), (None, batch));
    let is_put_off = |crew: &Crew| crew.roll.disks.heed(Closing::default()).saving.contains(&MATCHING);
    assert!(is_put_off(&crew));
    crew.bench.commit(Command::Stabilize(MATCHING, batch));
    assert!(crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch < batch);
    watch(&mut crew, 60_000);
    assert!(!is_put_off(&crew));
    crew.slow_keepers.clear();
    assert!(stabilizes(&mut crew, 3_000));
}

#[test]
fn deletes_after_a_checkpoint_was_given_up_leave_the_cells_their_space() {
    let (mut crew, batch) = crew_without_its_checkpoint(36, 18);
    assert_eq!(watch(&mut crew, 30_000), (None, batch));
    let mut are_taken_with = |temporary_mib: u64| {
        crew.files = Some(FileSizes { saved_bytes: 90 * MIB, temporary_bytes: temporary_mib * MIB, latent_bytes: 0 });
        watch(&mut crew, 1_000);
        let request = Request { update_count: 5_000, ..delete(MATCHING) };
        crew.roll.disks.obstacle(&crew.bench.cluster_state, (&request, 50_000), crew.bench.now_ms).is_none()
    };
    assert_eq!([1, 30].map(&mut are_taken_with), [true, false]);
}

#[test]
fn a_checkpoint_that_is_only_slow_is_not_given_up() {
    let (mut crew, batch) = crew_without_its_checkpoint(1_000, 18);
    assert_eq!(watch(&mut crew, 120_000), (Some(batch), Batch(0)));
}

#[test]
fn a_checkpoint_is_not_given_up_while_a_cell_has_no_stable_one() {
    let (mut crew, batch) = crew_without_its_checkpoint(36, 18);
    crew.empty_handed.extend([0, 1, 2].map(NodeId));
    assert_eq!(watch(&mut crew, 120_000), (Some(batch), Batch(0)));
}

/// See journal/bugs/handover-fills-short-disks.md.
#[test]
#[should_panic = "it was pending until the upgrade ended"]
fn a_checkpoint_that_fits_nowhere_is_given_up_during_an_upgrade_too() {
    let (mut crew, batch) = crew_without_its_checkpoint(36, 17);
    let (pending, _) = watch(&mut crew, 120_000);
    crew.bench.commit(Command::Upgrade(FormatVersion(18)));
    assert_eq!(watch(&mut crew, 30_000), (None, batch));
    assert_eq!(pending, None, "it was pending until the upgrade ended");
}

/// See journal/bugs/checkpoint-that-never-fits.md.
#[test]
#[should_panic = "it is still pending"]
fn a_checkpoint_that_fits_nowhere_is_given_up_under_manual_batches_too() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(3) });
    bench.commit(Command::Upgrade(FormatVersion(18)));
    bench.save(delete(MATCHING)).unwrap();
    let batch = bench.run(false, [MIB, 0]);
    bench.commit(Command::Checkpoint(MATCHING));
    let pending = |bench: &Bench| bench.cluster_state.placement().measures[&MATCHING].pending;
    assert_eq!(pending(&bench), Some(batch));
    bench.commit(Command::GiveUpCheckpoint(MATCHING, batch));
    assert_eq!(pending(&bench), None, "it is still pending");
}

#[test]
fn a_stable_checkpoint_is_not_given_up_by_a_late_entry() {
    let mut crew = small_crew();
    crew.bench.commit(Command::Upgrade(FormatVersion(18)));
    assert!(stabilizes(&mut crew, 3_000));
    let stable = crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch;
    crew.bench.commit(Command::GiveUpCheckpoint(MATCHING, stable));
    assert_eq!(watch(&mut crew, 100), (None, Batch(0)));
}
