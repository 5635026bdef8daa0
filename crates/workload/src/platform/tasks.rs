//! A cluster's scheduler: tasks, and the three machines that hold each one's input. There are no weights.

use std::ops::Range;

use roundhouse_model::Coin;

use super::Trade;
use crate::dice::Dice;

const RACK: usize = 20;
/// The slots of a machine, by its rack's generation, and how many tasks there are for each machine.
const SLOTS: [u32; 3] = [4, 8, 16];
const TASKS_PER_MACHINE: usize = 9;
/// A data set has about so many blocks.
const BLOCKS: usize = 2_000;

pub struct Tasks {
    tasks: usize,
    racks: usize,
    coin: Coin,
}

impl Tasks {
    pub fn new(edges: usize, seed: u64) -> Self {
        let tasks = edges.div_ceil(3);
        Self {
            tasks,
            racks: tasks.div_ceil(TASKS_PER_MACHINE * RACK),
            coin: Coin::new(Dice::new(seed, "tasks").bits()),
        }
    }
}

impl Trade for Tasks {
    /// A large job starts.
    const BURST_MAX: usize = 10_000;

    fn size(&self) -> (usize, usize) {
        (self.tasks, self.racks * RACK)
    }

    /// A data set. The newest are read most, and new ones appear all day.
    fn origin(&self, day: f64, dice: &mut Dice) -> usize {
        let sets = (4 * self.tasks).div_ceil(BLOCKS) as f64;
        (sets * (1.0 + day / 4.0 - dice.unit().powi(3))) as usize
    }

    /// A block has one replica in one rack and two in another. A data set lies in a twentieth of the racks, or in 30.
    fn offers(&self, set: usize, dice: &mut Dice) -> Vec<(usize, f64)> {
        let of_set = self.coin.with(set as u64);
        let of_block = of_set.with(dice.below(BLOCKS) as u64);
        let rack = |item| of_set.below(of_block.below(item, (self.racks as u64 / 20).max(30)), self.racks as u64);
        let machine = |rack: u64, item| (rack as usize * RACK + of_block.below(item, RACK as u64) as usize, 1.0);
        vec![machine(rack(0), 2), machine(rack(1), 3), machine(rack(1), 4)]
    }

    /// Other work takes a slot now and then.
    fn terms(&self, machine: usize, _: f64, dice: &mut Dice) -> (u32, f64) {
        (SLOTS[machine / RACK % SLOTS.len()] - u32::from(dice.chance(0.2)), 1.0)
    }

    /// One failure in twenty is a whole rack's.
    fn outage(&self, machine: usize, dice: &mut Dice) -> Range<usize> {
        let count = if dice.below(20) == 0 { RACK } else { 1 };
        machine / count * count..(machine / count + 1) * count
    }
}
