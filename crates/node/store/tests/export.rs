//! A graph that moves to another grid keeps its edges and every readable result.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_environment::Disk;
use roundhouse_matching::{Matching, Table};
use roundhouse_model::{Batch, CellId, Grid, LayoutId, Round, Update, mix};
use roundhouse_protocol::{EarlyPart, Holding, PartStart};
use roundhouse_rounds::{Cell, Change, Key, Measure, Moment, Setup, Step, View};
use roundhouse_sim_machine::SimDisk;
use roundhouse_store::{History, Results, checkpoint, export};

const EXPORT: Holding = Holding { measure: LayoutId(0), cell: CellId(0), batch: Batch(4) };

fn matching(rows: u16, columns: u16) -> Matching {
    Matching::new(Setup { seed: 1, grid: Grid::new(rows, columns), cell_bytes_max: 40 << 20, epsilon_thousandths: 100 })
}

/// A lone cell after three jobs, each of which deletes some vertices of the one before.
fn old_cell(disk: &Arc<dyn Disk>) -> (Box<dyn Cell>, History) {
    let (mut cell, mut history) = (matching(1, 1).new_cell(CellId(0)), History::new(disk.clone()));
    for batch in 1..=3 {
        let edge = |number: u64| (mix(number) % 9_000, mix(!number) % 9_000);
        let old = (0..5_000).map(|number| edge((batch - 1) * 20_000 + number)).map(|(a, b)| Update::delete(a, b));
        let new = (0..20_000).map(|number| edge(batch * 20_000 + number)).map(|(a, b)| Update::insert(a, b));
        cell.apply(&Vec::from_iter(old.chain(new)));
        history.begin(Batch(batch));
        let (mut at, mut inbox) = (Moment { batch: Batch(batch), round: Round(0) }, Vec::new());
        while let Step::Send(sent) = cell.step(at, inbox, &mut history) {
            (at.round, inbox) = (at.round.next(), sent);
        }
        history.commit().unwrap();
    }
    (cell, history)
}

fn changes(results: &[Results], since: u64, batch: u64) -> BTreeMap<Key, Change> {
    let mut all = BTreeMap::new();
    for results in results {
        let mut start = Some(Key::first(Table::PairsByLeft as u8, 0));
        while let Some(key) = start {
            let page = results.scan(Batch(since), Batch(batch), key, 1000).unwrap();
            all.extend(page.changes.iter().map(|change| (change.key, change)));
            start = page.next;
        }
    }
    all
}

#[test]
fn new_cells_have_the_edges_and_the_past_and_entering_the_result_again_changes_nothing() {
    let (disk, successor) = (SimDisk::new(0).mount(), matching(2, 3));
    let (old, old_history) = old_cell(&disk);
    let file = export::write(disk.scratch().unwrap(), EXPORT, &*old, &old_history, None, &successor).unwrap();
    checkpoint::verify(&file, EXPORT).unwrap();

    let old_results = [old_history.results()];
    let (mut edges, mut results) = (Vec::new(), Vec::new());
    for to in successor.setup().grid.cells() {
        let (mut cell, mut history) = (successor.new_cell(to), History::new(disk.clone()));
        for start in export::read_part(&*file, EXPORT, to, None).unwrap().starts {
            let part = export::read_part(&*file, EXPORT, to, Some(start)).unwrap();
            export::import(&part, &mut *cell, &mut history).unwrap();
        }
        history.begin_again(Batch(0), Batch(3));
        let own = changes(&old_results, 0, 3).into_values().filter(|change| successor.home_of(change.key) == to);
        own.for_each(|change| history.record(change));
        history.commit().unwrap();
        history.begin(Batch(5));
        history.commit().unwrap();
        edges.extend(cell.edges().map(|edge| (edge.src, edge.dst)));
        results.push(history.results());
    }

    let mut old_edges = Vec::from_iter(old.edges().map(|edge| (edge.src, edge.dst)));
    [&mut edges, &mut old_edges].into_iter().for_each(|edges| edges.sort_unstable());
    assert!(edges == old_edges && !changes(&old_results, 1, 2).is_empty());
    for (since, batch) in [(0, 1), (0, 3), (1, 2), (2, 3), (0, 5), (1, 5), (3, 5)] {
        assert!(changes(&results, since, batch) == changes(&old_results, since, batch.min(3)), "{since} to {batch}");
    }
}

#[test]
fn early_parts_are_the_listed_ones_unless_they_are_beyond_the_list_or_the_askers_room() {
    let disk = SimDisk::new(0).mount();
    let (mut old, history) = old_cell(&disk);
    old.apply(&Vec::from_iter((0..90_000).map(|id| Update::insert(1 << 40 | id, id))));
    let file = export::write(disk.scratch().unwrap(), EXPORT, &*old, &history, None, &matching(1, 2)).unwrap();
    let slices = |start| export::read_part(&*file, EXPORT, CellId(1), Some(start)).unwrap().slices;
    let early =
        |number, bytes_max| slices(PartStart { early: Some(EarlyPart { number, bytes_max }), ..PartStart::default() });
    let (starts, mut bytes) = (export::read_part(&*file, EXPORT, CellId(1), None).unwrap().starts, 0);
    for (number, run) in (0..).zip(starts.chunks(EarlyPart::RUN)) {
        let listed = Vec::from_iter(run.iter().copied().flat_map(slices));
        bytes += export::bytes_of(run);
        assert_eq!(listed.concat().len() as u64, export::bytes_of(run));
        assert!(early(number, bytes) == listed && early(number, bytes - 1).is_empty(), "run {number}");
    }
    let run_count = starts.len().div_ceil(EarlyPart::RUN) as u32;
    assert!(run_count > 1 && early(run_count, u64::MAX).is_empty() && early(u32::MAX, u64::MAX).is_empty());
}

#[test]
fn a_damaged_export_gives_an_error_and_never_less_data() {
    let disk = SimDisk::new(0).mount();
    let (old, history) = old_cell(&disk);
    let file = export::write(disk.scratch().unwrap(), EXPORT, &*old, &history, None, &matching(1, 1)).unwrap();
    let mut bytes = vec![0; file.len_bytes().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    let first_stripe = bytes.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    let start = PartStart {
        checksum: checkpoint::checksum(&*file).unwrap(),
        offset: first_stripe as u64,
        ..PartStart::default()
    };
    for place in first_stripe..first_stripe + 40 {
        let damaged = disk.scratch().unwrap();
        bytes[place] ^= 1;
        damaged.append(&bytes).unwrap();
        bytes[place] ^= 1;
        assert!(export::read_part(&*damaged, EXPORT, CellId(0), Some(start)).is_err(), "{place}");
    }
}
