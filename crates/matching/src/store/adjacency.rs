//! The neighbours of one side's vertices, at four bytes an edge and nothing a vertex.
//!
//! Sixty-four slots form a *block*, whose edges are one sorted sequence of [`Link`]s cut into *leaves*. A vertex of
//! degree one shares a leaf with 63 others and a hub has thousands to itself, so both are found, changed and walked
//! the same way. No leaf is ever much larger than its contents, which gives an edge a worst-case cost near its usual one.

use std::hint::black_box;
use std::io;

use super::{BUNCH, Slot};
use crate::checkpoint::{Loader, Saver, ensure};
use crate::word::packed;

const BLOCK_SLOTS: u32 = 64;
const LEAF_LEN_MAX: usize = 160;
/// The shortest leaf, unless it is its block's only one.
const LEAF_LEN_MIN: usize = 60;
/// A leaf grows by this many links, and shrinks when twice as many are spare.
const LEAF_STEP: usize = 4;
const LINKS_PER_CACHE_LINE: usize = 16;

packed! {
    /// One end's entry for an edge: its slot within the block (6 bits), the neighbour's slot (24), and two flags.
    Link { bits: u32 }
}

/// What may be noted on a [`Link`].
#[derive(Clone, Copy)]
pub enum Flag {
    /// The edge is a pair of the matching.
    Paired = 1,
    /// The search reached the neighbour over this edge.
    Branch = 2,
}

impl Link {
    const FLAGS: u32 = 3;

    fn new(slot: Slot, neighbour: Slot) -> Self {
        Self { bits: ((slot % BLOCK_SLOTS) << 26) | (neighbour << 2) }
    }

    #[inline]
    pub fn neighbour(self) -> Slot {
        (self.bits >> 2) & 0xff_ffff
    }

    #[inline]
    pub fn is(self, flag: Flag) -> bool {
        self.bits & flag as u32 != 0
    }

    #[inline]
    pub fn set(&mut self, flag: Flag, on: bool) {
        self.bits = if on { self.bits | flag as u32 } else { self.bits & !(flag as u32) };
    }

    #[inline]
    fn key(self) -> u32 {
        self.bits & !Self::FLAGS
    }

    #[inline]
    fn slot_in_block(self) -> u32 {
        self.bits >> 26
    }
}

struct Leaf {
    /// No link here has a lower key, and none in an earlier leaf has as high a one.
    floor: u32,
    links: Vec<Link>,
}

impl Leaf {
    fn of(links: &[Link]) -> Self {
        Self { floor: links[0].key(), links: links.to_vec() }
    }

    #[inline]
    fn seek(&self, key: u32) -> usize {
        self.links.partition_point(|link| link.bits < key)
    }

    #[inline]
    fn find(&self, key: u32) -> Result<usize, usize> {
        let at = self.seek(key);
        if self.links.get(at).is_some_and(|link| link.key() == key) { Ok(at) } else { Err(at) }
    }
}

#[derive(Default)]
struct Block(Vec<Leaf>);

impl Block {
    /// The leaf that has `key` or would get it. An empty block answers 0.
    #[inline]
    fn leaf_for(&self, key: u32) -> usize {
        self.0.partition_point(|leaf| leaf.floor <= key).saturating_sub(1)
    }

    fn add_leaf(&mut self, at: usize, leaf: Leaf) {
        self.0.reserve_exact(1);
        self.0.insert(at, leaf);
    }

    fn split_if_long(&mut self, at: usize) {
        let links = &mut self.0[at].links;
        if links.len() > LEAF_LEN_MAX {
            let half = links.len() / 2;
            let upper = Leaf::of(&links[half..]);
            links.truncate(half);
            links.shrink_to_fit();
            self.add_leaf(at + 1, upper);
        }
    }

    /// Restores the rules on a leaf's length after it lost a link.
    fn mend(&mut self, at: usize) {
        let alone = self.0.len() == 1;
        let links = &mut self.0[at].links;
        if links.is_empty() && alone {
            self.0 = Vec::new();
        } else if links.len() < LEAF_LEN_MIN && !alone {
            let lower = at.min(self.0.len() - 2);
            let upper = self.0.remove(lower + 1).links;
            self.0[lower].links.reserve_exact(upper.len());
            self.0[lower].links.extend(upper);
            self.split_if_long(lower);
            self.0.shrink_to_fit();
        } else if links.capacity() > links.len() + 2 * LEAF_STEP {
            links.shrink_to(links.len() + LEAF_STEP / 2);
        }
    }

    /// Moves `links`, which come after all that the block has, into a new last leaf or two.
    fn append(&mut self, links: &[Link]) {
        if !links.is_empty() {
            self.add_leaf(self.0.len(), Leaf::of(links));
            self.0[0].floor = 0;
            self.split_if_long(self.0.len() - 1);
        }
    }
}

/// The links of one slot.
pub struct Links<'a> {
    run: std::slice::Iter<'a, Link>,
    leaves: std::slice::Iter<'a, Leaf>,
    highest: u32,
}

impl Iterator for Links<'_> {
    type Item = Link;

    #[inline]
    fn next(&mut self) -> Option<Link> {
        loop {
            if let Some(&link) = self.run.next() {
                return (link.bits <= self.highest).then_some(link);
            }
            self.run = self.leaves.next().filter(|leaf| leaf.floor <= self.highest)?.links.iter();
        }
    }
}

#[derive(Default)]
pub struct Adjacency {
    blocks: Vec<Block>,
}

impl Adjacency {
    /// Makes room for exactly `slots` slots. None beyond them may have links.
    pub fn resize(&mut self, slots: usize) {
        let len = slots.div_ceil(BLOCK_SLOTS as usize);
        self.blocks.reserve_exact(len.saturating_sub(self.blocks.len()));
        self.blocks.resize_with(len, Block::default);
        self.blocks.shrink_to_fit();
    }

    /// Adds a link, and says whether it is new.
    #[inline]
    pub fn insert(&mut self, slot: Slot, neighbour: Slot) -> bool {
        let (block, link) = (&mut self.blocks[(slot / BLOCK_SLOTS) as usize], Link::new(slot, neighbour));
        if block.0.is_empty() {
            block.add_leaf(0, Leaf { floor: 0, links: Vec::new() });
        }
        let leaf_at = block.leaf_for(link.key());
        let leaf = &mut block.0[leaf_at];
        let Err(at) = leaf.find(link.key()) else { return false };
        if leaf.links.len() == leaf.links.capacity() {
            leaf.links.reserve_exact(LEAF_STEP);
        }
        leaf.links.insert(at, link);
        block.split_if_long(leaf_at);
        true
    }

    /// Removes a link, and says whether it was the slot's last.
    #[inline]
    pub fn remove(&mut self, slot: Slot, neighbour: Slot) -> Option<(Link, bool)> {
        let (block, key) = (&mut self.blocks[(slot / BLOCK_SLOTS) as usize], Link::new(slot, neighbour).key());
        let leaf_at = block.leaf_for(key);
        let leaf = block.0.get_mut(leaf_at)?;
        let at = leaf.find(key).ok()?;
        let is_own = |at: usize| leaf.links.get(at).is_some_and(|link| link.slot_in_block() == slot % BLOCK_SLOTS);
        let has_more = is_own(at.wrapping_sub(1)) | is_own(at + 1);
        let link = leaf.links.remove(at);
        block.mend(leaf_at);
        Some((link, !has_more && self.is_bare(slot)))
    }

    pub fn link_mut(&mut self, slot: Slot, neighbour: Slot) -> Option<&mut Link> {
        let (block, key) = (&mut self.blocks[(slot / BLOCK_SLOTS) as usize], Link::new(slot, neighbour).key());
        let leaf_at = block.leaf_for(key);
        let leaf = block.0.get_mut(leaf_at)?;
        let at = leaf.find(key).ok()?;
        Some(&mut leaf.links[at])
    }

    /// The links of `slot`, in the order of the neighbours' slots.
    #[inline]
    pub fn links(&self, slot: Slot) -> Links<'_> {
        let (block, lowest) = (self.block(slot), Link::new(slot, 0).bits);
        let mut leaves = block.0[block.leaf_for(lowest)..].iter();
        let run = leaves.next().map_or(&[][..], |leaf| &leaf.links[leaf.seek(lowest)..]);
        Links { run: run.iter(), leaves, highest: lowest | ((1 << 26) - 1) }
    }

    /// How many links `slot` has, or `most` if that is fewer.
    #[inline]
    pub fn degree(&self, slot: Slot, most: usize) -> usize {
        let Links { run, leaves, highest } = self.links(slot);
        let mut degree = 0;
        for run in [run.as_slice()].into_iter().chain(leaves.map(|leaf| &leaf.links[..])) {
            let own = run.partition_point(|link| link.bits <= highest);
            degree += own;
            if own < run.len() || degree >= most {
                break;
            }
        }
        degree.min(most)
    }

    pub fn is_bare(&self, slot: Slot) -> bool {
        self.links(slot).next().is_none()
    }

    pub fn clear_everywhere(&mut self, flag: Flag) {
        for leaf in self.blocks.iter_mut().flat_map(|block| &mut block.0) {
            leaf.links.iter_mut().for_each(|link| link.set(flag, false));
        }
    }

    /// Brings into the cache the leaves that have, or would get, these `[slot, neighbour]` links.
    ///
    /// Nearly all of a cell's time is cache misses. Here none depends on another, so the processor overlaps them.
    #[inline]
    pub fn warm(&self, links: impl Iterator<Item = [Slot; 2]>) {
        let mut leaves: [&[Link]; BUNCH] = [&[]; BUNCH];
        for (found, [slot, neighbour]) in leaves.iter_mut().zip(links) {
            let block = self.block(slot);
            *found = block.0.get(block.leaf_for(Link::new(slot, neighbour).key())).map_or(&[], |leaf| &leaf.links);
        }
        let mut sum = 0;
        for leaf in leaves.into_iter().filter(|leaf| !leaf.is_empty()) {
            for line in 0..=LEAF_LEN_MAX / LINKS_PER_CACHE_LINE {
                sum ^= leaf[(line * LINKS_PER_CACHE_LINE).min(leaf.len() - 1)].bits;
            }
        }
        black_box(sum);
    }

    #[inline]
    fn block(&self, slot: Slot) -> &Block {
        &self.blocks[(slot / BLOCK_SLOTS) as usize]
    }

    /// Gives every slot and neighbour a lower number, in the same order. Old leaves are freed as new ones are made.
    pub fn renumber(&mut self, lower_slot: impl Fn(Slot) -> Slot, lower_neighbour: impl Fn(Slot) -> Slot) {
        let (mut filling, mut links) = (0, Vec::with_capacity(3 * LEAF_LEN_MIN));
        for old_at in 0..self.blocks.len() {
            for old in std::mem::take(&mut self.blocks[old_at]).0.into_iter().flat_map(|leaf| leaf.links) {
                let slot = lower_slot(old_at as Slot * BLOCK_SLOTS + old.slot_in_block());
                if (slot / BLOCK_SLOTS) as usize != filling {
                    self.blocks[filling].append(&links);
                    links.clear();
                    filling = (slot / BLOCK_SLOTS) as usize;
                } else if links.len() == 3 * LEAF_LEN_MIN {
                    self.blocks[filling].append(&links[..2 * LEAF_LEN_MIN]);
                    links.drain(..2 * LEAF_LEN_MIN);
                }
                let key = Link::new(slot, lower_neighbour(old.neighbour())).key();
                links.push(Link { bits: key | (old.bits & Link::FLAGS) });
            }
        }
        if let Some(block) = self.blocks.get_mut(filling) {
            block.append(&links);
        }
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        for block in &self.blocks {
            saver.word(block.0.len() as u32)?;
            for leaf in &block.0 {
                saver.words(&[leaf.floor, leaf.links.len() as u32])?;
                saver.words(&leaf.links)?;
            }
        }
        Ok(())
    }

    /// Reads saved links into this empty adjacency, which must have been resized as that one was.
    pub fn load(&mut self, loader: &mut Loader) -> io::Result<()> {
        for block in &mut self.blocks {
            for _ in 0..loader.word::<u32>()? {
                let (floor, len) = (loader.word()?, loader.word::<u32>()? as usize);
                ensure(len <= LEAF_LEN_MAX, "a leaf is too long")?;
                let mut links = vec![Link::default(); len];
                loader.fill(&mut links)?;
                block.0.push(Leaf { floor, links });
            }
            block.0.shrink_to_fit();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use roundhouse_model::Coin;

    use super::*;

    /// The charge for an edge in `budget` assumes these limits on a leaf.
    #[test]
    fn leaves_stay_full_and_hold_what_a_set_would() {
        let (mut adjacency, mut model, coin) = (Adjacency::default(), BTreeSet::new(), Coin::new(1));
        adjacency.resize(256);
        for (round, inserts_in_10) in (0..).zip([10, 7, 1, 0, 9, 0, 0, 0]) {
            for coin in (0..20_000).map(|at| coin.with(round).with(at)) {
                let (slot, neighbour) =
                    (2 * coin.below(0, 1 + coin.below(1, 128)) as Slot, 2 * coin.below(2, 400) as Slot);
                if coin.below(3, 10) < inserts_in_10 {
                    assert_eq!(adjacency.insert(slot, neighbour), model.insert((slot, neighbour)));
                } else {
                    let was_last = model
                        .remove(&(slot, neighbour))
                        .then(|| model.range((slot, 0)..(slot + 1, 0)).next().is_none());
                    assert_eq!(adjacency.remove(slot, neighbour).map(|(_, is_bare)| is_bare), was_last);
                }
            }
            check(&adjacency, model.iter().copied());
        }
        adjacency.renumber(|slot| slot / 2, |neighbour| neighbour / 2);
        check(&adjacency, model.iter().map(|&(slot, neighbour)| (slot / 2, neighbour / 2)));
    }

    fn check(adjacency: &Adjacency, expected: impl Iterator<Item = (Slot, Slot)>) {
        assert!((0..256).flat_map(|slot| adjacency.links(slot).map(move |link| (slot, link.neighbour()))).eq(expected));
        assert!((0..256).all(|slot| adjacency.degree(slot, 300) == adjacency.links(slot).take(300).count()));
        for Block(leaves) in &adjacency.blocks {
            for Leaf { links, .. } in leaves {
                assert!(links.len() <= LEAF_LEN_MAX && (links.len() >= LEAF_LEN_MIN || leaves.len() == 1));
                assert!(links.capacity() <= links.len() + 2 * LEAF_STEP);
            }
        }
    }
}
