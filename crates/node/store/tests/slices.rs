//! A checkpoint whose cell is written beside later updates.

use std::ops::Range;
use std::sync::Arc;

use roundhouse_environment::File;
use roundhouse_matching::Matching;
use roundhouse_model::{Batch, CellId, Grid, LayoutId, Update, mix};
use roundhouse_protocol::Holding;
use roundhouse_rounds::{Cell, Keep, Measure, Named, Purse, Setup};
use roundhouse_sim_machine::SimDisk;
use roundhouse_store::checkpoint::{Draft, Lineage};
use roundhouse_store::{DiskScratch, History};

const SETUP: Setup =
    Setup { seed: 1, grid: Grid { rows: 1, columns: 1 }, cell_bytes_max: 64 << 20, epsilon_thousandths: 100 };
const WHICH: Holding = Holding { measure: LayoutId(0), cell: CellId(0), batch: Batch(0) };

fn insert(cell: &mut dyn Cell, numbers: Range<u64>) {
    let updates = Vec::from_iter(numbers.map(|it| Update::insert(mix(it) % 30_000, mix(!it) % 30_000)));
    if let Some(inner) = cell.wrapped() { inner.apply(&updates) } else { cell.apply(&updates) }
}

fn contents(file: &dyn File) -> Vec<u8> {
    let mut bytes = vec![0; file.len_bytes().unwrap() as usize];
    file.read_at(0, &mut bytes).map(|()| bytes).unwrap()
}

#[test]
fn a_job_waits_only_for_the_head_and_the_file_is_the_same() {
    let measures: [&dyn Measure; 2] = [&Matching::new(SETUP), &Named::new(Matching::new(SETUP), SETUP)];
    for (measure, purse_bytes) in measures.into_iter().flat_map(|it| [0, 64 << 10, 64 << 20].map(|bytes| (it, bytes))) {
        let (disk, mut cell) = (SimDisk::new(0).mount(), measure.new_cell(CellId(0)));
        let (history, file) = (History::new(disk.clone()), disk.scratch().unwrap());
        insert(&mut *cell, 0..200_000);
        let draft =
            Draft::begin(None, disk.scratch().unwrap(), WHICH, &mut *cell, &history, Lineage::default()).unwrap();
        let mut expected = Vec::new();
        cell.save(&mut expected).unwrap();
        let at_once = contents(&*draft.finish(&Default::default()).unwrap());
        assert!(at_once.windows(expected.len()).any(|it| it == expected));

        let keep = Keep { purse: Purse::new(purse_bytes), scratch: Arc::new(DiskScratch::new(disk.clone())) };
        let mut draft =
            Draft::begin(Some(&keep), file.clone(), WHICH, &mut *cell, &history, Lineage::default()).unwrap();
        assert_eq!(20 * file.len_bytes().unwrap() < at_once.len() as u64, purse_bytes > 0);
        let mut next = 200_000;
        while draft.lacks_slices() {
            let before = file.len_bytes().unwrap();
            insert(&mut *cell, next..next + 200);
            next += 200;
            draft.save_slice(&mut *cell, 50_000).unwrap();
            assert!(file.len_bytes().unwrap() < before + 60_000);
        }
        assert!(contents(&*draft.finish(&Default::default()).unwrap()) == at_once);
        assert_eq!(keep.purse.left_bytes(), purse_bytes);
    }
}
