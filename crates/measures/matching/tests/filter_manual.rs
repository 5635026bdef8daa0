//! The filter under manual batches.

use roundhouse_model::{Update, mix};

use super::common::{Checked, ROOMY, setup};

#[test]
fn no_load_waits_for_a_later_batch() {
    let mut grid = Checked::with_weights(setup(1, (2, 2), ROOMY), true).filtered(400);
    let edge = |i: u64| Update::weighted(mix(i) % 6000, mix(!i) % 6000, 1 + (mix(i << 20) % 500) as u32);
    grid.run(&Vec::from_iter((0..12_000).map(edge)));
    (60..80).for_each(|batch| drop(grid.run(&Vec::from_iter((200 * batch..200 * batch + 200).map(edge)))));
}
