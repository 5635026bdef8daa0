//! The usage of each fleet, by its slot.
//!
//! Where most carriers have a capacity this is read as often as a record, and a search tree took four cache misses for
//! it. Here a bit says which slots of a block are fleets, and the bits below a slot's own count the entries before it.

use std::collections::BTreeSet;
use std::ops::Index;

use super::{Slot, Usage};

const BLOCK_LEN: Slot = u128::BITS;

#[derive(Default)]
struct Block {
    present: u128,
    usages: Box<[Usage]>,
}

impl Block {
    /// Where the usage of `slot` is, or would be.
    #[inline]
    fn place(&self, slot: Slot) -> usize {
        (self.present & (bit(slot) - 1)).count_ones() as usize
    }

    /// Adds or removes the usage of `slot`. No room is left spare.
    fn toggle(&mut self, slot: Slot, added: Option<Usage>) {
        let (before, after) = self.usages.split_at(self.place(slot));
        self.usages = [before, added.as_slice(), &after[usize::from(added.is_none())..]].concat().into();
        self.present ^= bit(slot);
    }
}

#[inline]
fn bit(slot: Slot) -> u128 {
    1 << (slot % BLOCK_LEN)
}

#[derive(Default)]
pub struct Fleets {
    blocks: Vec<Block>,
    len: usize,
    /// Those whose usage would fit a record again.
    ordinary: BTreeSet<Slot>,
}

impl Fleets {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Sets the usage of a slot, which becomes a fleet if it is none.
    pub fn insert(&mut self, slot: Slot, usage: Usage) {
        let at = (slot / BLOCK_LEN) as usize;
        if at >= self.blocks.len() {
            self.blocks.reserve_exact(at + 1 - self.blocks.len());
            self.blocks.resize_with(at + 1, Block::default);
        }
        let block = &mut self.blocks[at];
        if block.present & bit(slot) == 0 {
            block.toggle(slot, Some(usage));
            self.len += 1;
        } else if std::mem::replace(&mut block.usages[block.place(slot)], usage).is_ordinary() {
            self.ordinary.remove(&slot);
        }
        if usage.is_ordinary() {
            self.ordinary.insert(slot);
        }
    }

    /// The first fleet whose usage would fit a record again.
    pub fn first_ordinary(&self) -> Option<Slot> {
        self.ordinary.first().copied()
    }

    /// Drops a slot that is a fleet.
    pub fn remove(&mut self, slot: Slot) {
        self.blocks[(slot / BLOCK_LEN) as usize].toggle(slot, None);
        self.ordinary.remove(&slot);
        self.len -= 1;
    }

    /// All of them, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Slot, Usage)> {
        (0..).zip(&self.blocks).flat_map(|(at, block)| entries(at, block.present, block.usages.iter().copied()))
    }

    /// The same with each slot moved down to `lower(slot)`. There is no room for two copies, so blocks go as they are read.
    pub fn renumbered(self, lower: impl Fn(Slot) -> Slot) -> Self {
        let (mut moved, blocks) = (Self::default(), (0..).zip(self.blocks));
        drop(self.ordinary);
        for (slot, usage) in blocks.flat_map(|(at, block)| entries(at, block.present, block.usages.into_iter())) {
            moved.insert(lower(slot), usage);
        }
        moved
    }
}

/// The fleets of block number `at`.
fn entries(at: Slot, mut present: u128, usages: impl Iterator<Item = Usage>) -> impl Iterator<Item = (Slot, Usage)> {
    usages.map(move |usage| {
        let slot = at * BLOCK_LEN + present.trailing_zeros();
        present &= present - 1;
        (slot, usage)
    })
}

impl Index<Slot> for Fleets {
    type Output = Usage;

    #[inline]
    fn index(&self, slot: Slot) -> &Usage {
        let block = &self.blocks[(slot / BLOCK_LEN) as usize];
        &block.usages[block.place(slot)]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use roundhouse_model::mix;

    use super::*;

    #[test]
    fn it_holds_what_a_map_would() {
        let (mut fleets, mut map) = (Fleets::default(), BTreeMap::new());
        for luck in (0..5000).map(mix) {
            let (slot, capacity) = (2 * (luck % 300) as Slot, (luck >> 32) as u32 % 4);
            if capacity > 0 {
                fleets.insert(slot, Usage { capacity, ..Usage::default() });
                map.insert(slot, capacity);
            } else if map.remove(&slot).is_some() {
                fleets.remove(slot);
            }
            assert_eq!(fleets.first_ordinary(), map.iter().find(|(_, capacity)| **capacity == 1).map(|it| *it.0));
            assert!(
                fleets.len() == map.len() && map.iter().all(|(&slot, &capacity)| fleets[slot].capacity == capacity)
            );
        }
        let halved = fleets.renumbered(|slot| slot / 2);
        assert!(halved.iter().map(|(slot, usage)| (2 * slot, usage.capacity)).eq(map));
    }
}
