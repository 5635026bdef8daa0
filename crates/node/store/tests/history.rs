//! A history against a plain map for each batch (P2), and checkpoints against damage.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::*;
use roundhouse_environment::{Disk, File};
use roundhouse_linux::{Folder, Identity};
use roundhouse_matching::Matching;
use roundhouse_model::{Batch, CellId, Coin, Grid, LayoutId, NodeId};
use roundhouse_protocol::{Holding, Positions, Provenance, SOURCE_POSITION_BYTES_MAX};
use roundhouse_rounds::{Change, Key, Measure, Setup, View};
use roundhouse_sim_machine::SimDisk;
use roundhouse_store::{History, Results, checkpoint};

type Map = BTreeMap<Key, u64>;

fn measure() -> Matching {
    Matching::new(Setup { seed: 1, grid: Grid::new(1, 1), cell_bytes_max: 8 << 20, epsilon_thousandths: 100 })
}

fn at(batch: usize) -> Holding {
    Holding { measure: LayoutId(0), cell: CellId(0), batch: Batch(batch as u64) }
}

/// Runs one job of `count` random changes on each history and on the model.
fn run_job(histories: &mut [&mut History], maps: &mut Vec<Map>, coin: Coin, count: u64, ids: u64) {
    let (mut map, coin) = (maps[maps.len() - 1].clone(), coin.with(maps.len() as u64));
    histories.iter_mut().for_each(|history| history.begin(Batch(maps.len() as u64)));
    for item in 0..count {
        let (table, place) = (coin.with(1).below(item, 2) as u8, coin.with(2).below(item, ids));
        let key = Key { table, id: u64::MAX - place / 4, second: (place % 4) << (place % 61) };
        let new = coin.with(3).below(item, 4).checked_sub(1).map(|value| value << coin.with(4).below(item, 63));
        let old = match new {
            Some(value) => map.insert(key, value),
            None => map.remove(&key),
        };
        histories.iter_mut().for_each(|history| history.record(Change { key, old, new }));
    }
    histories.iter_mut().for_each(|history| history.commit().unwrap());
    maps.push(map);
}

fn assert_reads_right(results: &Results, maps: &[Map], since: usize, batch: usize) {
    let (mut scanned, old, new) = (Vec::new(), &maps[since], &maps[batch]);
    for table in 0..2 {
        let mut start = Some(Key::first(table, 0));
        while let Some(key) = start {
            let mut page = results.scan(Batch(since as u64), Batch(batch as u64), key, 1 + 500 * batch).unwrap();
            results.top_up(&mut page, Batch(since as u64), Batch(batch as u64), 1 + 500 * batch).unwrap();
            scanned.extend(page.changes.iter());
            start = page.next;
        }
    }
    let change = |&key: &Key| (key, Change { key, old: old.get(&key).copied(), new: new.get(&key).copied() });
    let all: BTreeMap<_, _> = old.keys().chain(new.keys()).map(change).collect();
    assert_eq!(scanned, all.values().copied().filter(|change| change.old != change.new).collect::<Vec<_>>());
    for change in all.values().step_by(all.len() / 20 + 1) {
        assert_eq!(results.lookup(Batch(batch as u64), change.key).unwrap(), change.new);
        let start = Key { second: 0, ..change.key };
        let page = results.entries_of(Batch(batch as u64), start, 2).unwrap();
        let entries = new.range(start..=Key { second: u64::MAX, ..start }).take(2);
        assert!(page.changes.iter().map(|it| (it.key, it.new)).eq(entries.map(|(&key, &value)| (key, Some(value)))));
    }
}

fn saved(disk: &Arc<dyn Disk>, history: &History, batch: usize) -> (Arc<dyn File>, Vec<u8>) {
    let draft = checkpoint::Draft::begin(
        None,
        disk.scratch().unwrap(),
        at(batch),
        &mut *measure().new_cell(CellId(0)),
        history,
        Default::default(),
    );
    let file = draft.unwrap().finish(&Default::default()).unwrap();
    let mut bytes = vec![0; file.len_bytes().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    (file, bytes)
}

fn provenance(positions: Positions) -> Provenance {
    Provenance { positions, fingerprint: u32::MAX, ..Provenance::default() }
}

fn saved_with(disk: &Arc<dyn Disk>, positions: &Provenance) -> Arc<dyn File> {
    let (mut cell, history) = (measure().new_cell(CellId(0)), History::new(disk.clone()));
    checkpoint::Draft::begin(None, disk.scratch().unwrap(), at(0), &mut *cell, &history, Default::default())
        .unwrap()
        .finish(positions)
        .unwrap()
}

/// A forced recovery can leave a graph twice as many sources as may be created: its checkpoint's, and those of the log's end.
#[test]
fn a_checkpoint_with_the_most_positions_that_a_graph_can_have_is_read_back() {
    let positions = (0..256).map(|number| (format!("{number:064}"), "p".repeat(SOURCE_POSITION_BYTES_MAX))).collect();
    let (disk, positions) = (SimDisk::new(0).mount(), provenance(positions));
    let file = saved_with(&disk, &positions);
    assert!(checkpoint::read(&file, at(0), &measure(), disk).is_ok());
    assert!(checkpoint::read_provenance(&*file, at(0)).unwrap() == positions);
}

#[test]
fn positions_are_read_rightly_or_not_at_all_whatever_is_flipped_or_cut_off() {
    let (disk, positions) = (SimDisk::new(0).mount(), provenance([("source".into(), "17".into())].into()));
    let file = saved_with(&disk, &positions);
    let mut bytes = vec![0; file.len_bytes().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let read = |bytes: &[u8]| {
        let file = disk.scratch().unwrap();
        file.append(bytes).unwrap();
        checkpoint::read_provenance(&*file, at(0)).ok()
    };
    assert_eq!(read(&bytes).as_ref(), Some(&positions));
    for bit in 0..8 * bytes.len() {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(read(&flipped).is_none_or(|found| found == positions));
        assert_eq!(read(&bytes[..bit / 8]), None);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    #[test]
    fn every_remembered_batch_reads_right_and_a_reloaded_peer_replica_saves_the_same_bytes(
        seed: u64,
        ids in prop_oneof![1..20u64, 1000..20_000u64],
        jobs in prop::collection::vec((prop_oneof![8 => 0..60u64, 1 => 0..20_000u64], any::<bool>()), 1..30),
    ) {
        let (disk, coin) = (SimDisk::new(seed).mount(), Coin::new(seed));
        let (mut steady, mut reloaded) = (History::new(disk.clone()), History::new(disk.clone()));
        let (mut maps, mut horizon) = (vec![Map::new()], 0);
        for (count, has_checkpoint) in jobs {
            run_job(&mut [&mut steady, &mut reloaded], &mut maps, coin, count, ids);
            let newest = maps.len() - 1;
            if has_checkpoint {
                horizon = horizon.max(newest.saturating_sub(4));
                [&mut steady, &mut reloaded].into_iter().for_each(|it| it.forget_before(Batch(horizon as u64)).unwrap());
                let (file, bytes) = saved(&disk, &reloaded, newest);
                prop_assert!(bytes == saved(&disk, &steady, newest).1);
                reloaded = checkpoint::read(&file, at(newest), &measure(), disk.clone()).unwrap().1;
            }
            let pick = |key, from: usize| from + coin.with(key).below(newest as u64, (newest - from + 1) as u64) as usize;
            let since = pick(4, horizon);
            for results in [steady.results(), reloaded.results()] {
                assert_reads_right(&results, &maps, 0, since);
                assert_reads_right(&results, &maps, since, pick(5, since));
            }
        }
    }

    #[test]
    fn a_changed_or_missing_byte_of_a_checkpoint_is_an_error(place: prop::sample::Index, flip in 0..=255u8) {
        let disk = SimDisk::new(0).mount();
        let mut history = History::new(disk.clone());
        run_job(&mut [&mut history], &mut vec![Map::new()], Coin::new(0), 20, 20);
        let (sound, mut bytes) = saved(&disk, &history, 1);
        prop_assert!(checkpoint::verify(&sound, at(1)).is_ok());
        prop_assert!(checkpoint::verify(&sound, at(2)).is_err());
        let place = place.index(bytes.len());
        if flip == 0 { bytes.truncate(place) } else { bytes[place] ^= flip }
        let file = disk.scratch().unwrap();
        file.append(&bytes).unwrap();
        prop_assert!(checkpoint::read(&file, at(1), &measure(), disk).is_err());
    }
}

#[test]
fn a_history_stays_the_same_size_when_ids_never_repeat() {
    let disk = SimDisk::new(0).mount();
    let mut history = History::new(disk.clone());
    let mut sizes = Vec::new();
    // From here on, all batch numbers take the same number of bytes.
    for batch in 300..700 {
        history.begin(Batch(batch));
        history.record(Change { key: Key::first(0, batch), old: None, new: Some(1) });
        if batch > 300 {
            history.record(Change { key: Key::first(0, batch - 1), old: Some(1), new: None });
        }
        history.commit().unwrap();
        history.forget_before(Batch(batch.saturating_sub(10))).unwrap();
        sizes.push(saved(&disk, &history, 400).1.len());
    }
    assert_eq!(sizes[20], sizes[399]);
}

#[test]
fn a_pair_that_has_come_and_gone_names_its_ends_once() {
    let disk = SimDisk::new(0).mount();
    let mut history = History::new(disk.clone());
    let empty_bytes = saved(&disk, &history, 2).1.len();
    for (batch, old, new) in [(1, None, Some(1)), (2, Some(1), None)] {
        history.begin(Batch(batch));
        (0..1_000).for_each(|at| history.record(Change { key: Key { table: 0, id: !at, second: !at }, old, new }));
        history.commit().unwrap();
    }
    assert!(saved(&disk, &history, 2).1.len() - empty_bytes < 1_000 * (16 + 2 * 7));
}

/// On a real disk, as a simulated one keeps its files in memory.
#[test]
fn a_large_view_takes_next_to_no_memory_and_finds_every_key() {
    const KEY_COUNT: u64 = 1_500_000;
    let folder = tempfile::tempdir().unwrap();
    let disk = Folder::open(folder.path(), Identity { cluster: 1, node: NodeId(0) }).unwrap();
    let mut history = History::new(Arc::new(disk));
    let key = |number: u64| Key::first(0, number.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let counted = allocation_counter::measure(|| {
        history.begin(Batch(1));
        (0..KEY_COUNT).for_each(|at| history.record(Change { key: key(at), old: None, new: Some(!at) }));
        history.commit().unwrap();
    });
    assert!(counted.bytes_current < 64 << 10, "{counted:?}");
    let results = history.results();
    for number in (0..KEY_COUNT + 100_000).step_by(997) {
        assert_eq!(results.lookup(Batch(1), key(number)).unwrap(), (number < KEY_COUNT).then_some(!number));
    }
    let (mut start, mut count) = (Some(Key::default()), 0);
    while let Some(key) = start {
        let page = results.scan(Batch(0), Batch(1), key, usize::MAX).unwrap();
        (start, count) = (page.next, count + page.changes.iter().count() as u64);
    }
    assert_eq!(count, KEY_COUNT);
}

#[test]
fn a_few_changes_that_were_merged_into_a_large_run_still_come_in_one_page() {
    let mut history = History::new(SimDisk::new(1).mount());
    let entry = |id| Change { key: Key::first(0, id), old: None, new: Some(id) };
    let few = Vec::from_iter((0..100).map(|step| entry(1_500 * step + 1)));
    let many = |rest: u64| Vec::from_iter((0..50_000).map(|step| entry(3 * step + rest)));
    for (batch, changes) in (1..).zip([many(0), few.clone(), many(2)]) {
        history.begin(Batch(batch));
        changes.into_iter().for_each(|change| history.record(change));
        history.commit().unwrap();
    }
    let results = history.results();
    let mut page = results.scan(Batch(1), Batch(2), Key::default(), 256).unwrap();
    assert!(page.changes.iter().count() < 20);
    while results.top_up(&mut page, Batch(1), Batch(2), 256).unwrap() {}
    assert_eq!((Vec::from_iter(page.changes.iter()), page.next), (few, None));
}
