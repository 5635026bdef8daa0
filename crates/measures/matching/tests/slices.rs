//! Increments that are written in slices, beside later jobs, against those that are written at once.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::common::{Checked, ROOMY, inserts, matching, setup};
use crate::cases::side_by_side;
use roundhouse_matching::Exact;
use roundhouse_model::{CellId, Coin, Op, Update, mix};
use roundhouse_rounds::{Cell, Keep, Measure, MemoryScratch, Purse, Scratch, ScratchFailed, ScratchFile, Stripes};

/// Counts its files, and may refuse them.
#[derive(Default)]
struct Counted(AtomicU64, bool);

impl Scratch for Counted {
    fn create(&self, page_bytes: usize) -> Result<Box<dyn ScratchFile>, ScratchFailed> {
        self.0.fetch_add(1, Ordering::Relaxed);
        if self.1 { Err(ScratchFailed) } else { MemoryScratch.create(page_bytes) }
    }
}

fn any_grid(seed: u64) -> Checked {
    let shape = [(1, 1), (1, 1), (1, 2), (2, 2)][seed as usize % 4];
    let grid = Checked::with_weights(setup(seed, shape, ROOMY), !seed.is_multiple_of(3));
    if seed.is_multiple_of(4) && !super::HAS_BLOCKS { grid.solved_exactly(Exact::default()) } else { grid }
}

/// Slots come and go, are moved into gaps and are renumbered, and hubs and fleets change, all between two slices.
#[test]
fn p6_slices_have_the_bytes_of_the_cell_as_it_was_whatever_jobs_pass_between_them() {
    let scratch = Arc::new(Counted::default());
    side_by_side(0..24, |seed| {
        let (mut prompt, mut lazy, coin) = (any_grid(seed), any_grid(seed), Coin::new(seed));
        let (cells, mut expected) = (prompt.measure.setup().grid.cells(), Vec::new());
        let (cells, purse_bytes) = (Vec::from_iter(cells), [12 << 10, 40 << 10, 1 << 30][seed as usize / 4 % 3]);
        let keep = Keep { purse: Purse::new(purse_bytes), scratch: scratch.clone() };
        for batch in 0..48 {
            let mut updates = prompt.chaos(coin.with(batch), 2000, if batch % 16 == 0 { 5000 } else { 90 }, true);
            updates.extend(inserts((0..1500).flat_map(|i| [(i, 0), (1, i)]).filter(|_| batch % 23 == 2)));
            updates.extend((0..900).map(|left| Update::on_vertex(Op::DeleteLeft, left)).filter(|_| batch % 19 == 12));
            assert_eq!(prompt.run(&updates), lazy.run(&updates), "seed {seed}");
            if batch < 47 && coin.below(batch, 3) > 0 {
                continue;
            }
            for (&cell, expected) in cells.iter().zip(&expected) {
                assert!(lazy.grid.finish_slices(cell) == *expected, "seed {seed}, batch {batch}");
            }
            assert_eq!(keep.purse.left_bytes(), purse_bytes);
            let (period, work) = (1 << coin.below(100 + batch, 6), 40 << coin.below(200 + batch, 10));
            expected = Vec::from_iter(cells.iter().map(|&cell| prompt.grid.save_increment(cell, period)));
            for &cell in &cells {
                if !lazy.grid.begin_slices(cell, period, &keep, work) {
                    lazy.grid.save_increment(cell, period);
                }
            }
        }
    });
    assert!(scratch.0.load(Ordering::Relaxed) > 20, "hardly anything was spilled");
}

fn edges(numbers: std::ops::Range<u64>) -> Vec<Update> {
    numbers.map(|i| Update::weighted(mix(i) % 8000, mix(!i) % 8000, 1 + (i % 500) as u32)).collect()
}

fn increment(cell: &mut dyn Cell, stripes: Stripes) -> Vec<u8> {
    let (cell, mut saved) = (cell.incremental().unwrap(), Vec::new());
    cell.save_increment(stripes, &mut saved).unwrap();
    cell.forget_changes();
    saved
}

/// The disk may be full for the checkpoint itself, or for a spill.
#[test]
fn slices_that_fail_leave_the_cell_as_if_it_had_been_saved() {
    for (is_spill_refused, room_bytes) in [(true, 1 << 30), (false, 100_000)] {
        let measure = matching(setup(1, (1, 1), ROOMY)).weighted(true);
        let [mut prompt, mut lazy] = [0; 2].map(|_| measure.new_cell(CellId(0)));
        let keep = Keep { purse: Purse::new(64 << 10), scratch: Arc::new(Counted(0.into(), is_spill_refused)) };
        [&mut prompt, &mut lazy].into_iter().for_each(|cell| cell.apply(&edges(0..80_000)));
        increment(&mut *prompt, Stripes::ALL);
        let mut bookmark = lazy.incremental().unwrap().freeze(Stripes::ALL, &keep).unwrap();
        [&mut prompt, &mut lazy].into_iter().for_each(|cell| cell.apply(&edges(80_000..84_000)));
        let mut out = Limited(room_bytes);
        let slices = std::iter::repeat_with(|| lazy.incremental().unwrap().save_slice(&mut bookmark, 5_000, &mut out));
        assert!({ slices }.find(|it| !matches!(it, Ok(false))).unwrap().is_err());
        drop(bookmark);
        assert_eq!(keep.purse.left_bytes(), 64 << 10);
        let stripes = Stripes::in_turn(3, 16);
        assert!(increment(&mut *prompt, stripes) == increment(&mut *lazy, stripes));
        assert!(lazy.incremental().unwrap().freeze(stripes, &keep).is_some());
    }
}

struct Limited(usize);

impl Write for Limited {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 = self.0.checked_sub(bytes.len()).ok_or(io::ErrorKind::StorageFull)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
