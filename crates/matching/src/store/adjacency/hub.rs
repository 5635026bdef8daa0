//! The links of a vertex that has too many to search one by one: sorted, and cut into *leaves*.
//!
//! No leaf is ever much larger than its contents, which gives a link a worst-case cost near its usual one.

use std::io;

use roundhouse_rounds::{Loader, Saver, ensure};

use super::Link;
use crate::store::Slot;
use crate::weight::Weight;

pub(super) const LEAF_LEN_MAX: usize = 400;
/// The shortest leaf, unless it is the only one.
const LEAF_LEN_MIN: usize = 160;
/// A leaf grows by this many links, and shrinks when twice as many are spare.
const LEAF_STEP: usize = 8;

pub(super) struct Leaf<W> {
    /// No link here has a lower neighbour, and none in an earlier leaf has as high a one.
    floor: Slot,
    pub links: Vec<Link<W>>,
}

impl<W: Weight> Leaf<W> {
    fn of(links: Vec<Link<W>>) -> Self {
        Self { floor: links[0].neighbour(), links }
    }

    #[inline]
    fn find(&self, neighbour: Slot) -> Result<usize, usize> {
        self.links.binary_search_by_key(&neighbour, |link| link.neighbour())
    }
}

pub(super) struct Hub<W> {
    pub slot: Slot,
    len: u32,
    leaves: Vec<Leaf<W>>,
}

impl<W: Weight> Hub<W> {
    /// A hub of one leaf.
    pub fn new(slot: Slot, links: &[Link<W>]) -> Self {
        let mut links = links.to_vec();
        links.sort_unstable_by_key(|link| link.bits);
        Self { slot, len: links.len() as u32, leaves: vec![Leaf::of(links)] }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn leaves(&self) -> &[Leaf<W>] {
        &self.leaves
    }

    /// The links among which the one to `neighbour` is, or would be.
    #[inline]
    pub fn leaf_links(&self, neighbour: Slot) -> &[Link<W>] {
        &self.leaves[self.leaf_for(neighbour)].links
    }

    pub fn link(&self, neighbour: Slot) -> Option<Link<W>> {
        let leaf = &self.leaves[self.leaf_for(neighbour)];
        leaf.find(neighbour).ok().map(|at| leaf.links[at])
    }

    pub fn link_mut(&mut self, neighbour: Slot) -> Option<&mut Link<W>> {
        let leaf_at = self.leaf_for(neighbour);
        let leaf = &mut self.leaves[leaf_at];
        leaf.find(neighbour).ok().map(|at| &mut leaf.links[at])
    }

    /// Adds a link that is not there yet.
    pub fn add(&mut self, link: Link<W>) {
        let leaf_at = self.leaf_for(link.neighbour());
        let leaf = &mut self.leaves[leaf_at];
        let at = leaf.find(link.neighbour()).expect_err("the link is new");
        if leaf.links.len() == leaf.links.capacity() {
            leaf.links.reserve_exact(LEAF_STEP);
        }
        leaf.links.insert(at, link);
        self.len += 1;
        self.split_if_long(leaf_at);
    }

    pub fn remove(&mut self, neighbour: Slot) -> Option<Link<W>> {
        let leaf_at = self.leaf_for(neighbour);
        let leaf = &mut self.leaves[leaf_at];
        let link = leaf.links.remove(leaf.find(neighbour).ok()?);
        self.len -= 1;
        self.mend(leaf_at);
        Some(link)
    }

    /// Every link, in stretches. If their neighbours change, call [`Hub::renumbered`].
    pub fn leaves_mut(&mut self) -> impl Iterator<Item = &mut [Link<W>]> {
        self.leaves.iter_mut().map(|leaf| leaf.links.as_mut_slice())
    }

    /// Notes that the vertex has a new slot, and that its neighbours have too, in the same order as before.
    pub fn renumbered(&mut self, slot: Slot) {
        self.slot = slot;
        self.leaves.iter_mut().for_each(|leaf| leaf.floor = leaf.links[0].neighbour());
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.records(&[self.slot, self.leaves.len() as u32])?;
        for leaf in &self.leaves {
            saver.records(&[leaf.floor, leaf.links.len() as u32])?;
            saver.records(&leaf.links)?;
        }
        Ok(())
    }

    pub fn load(loader: &mut Loader) -> io::Result<Self> {
        let mut hub = Self { slot: loader.record()?, len: 0, leaves: Vec::new() };
        for _ in 0..loader.record::<u32>()? {
            let (floor, len) = (loader.record()?, loader.record::<u32>()?);
            ensure((1..=LEAF_LEN_MAX).contains(&(len as usize)), "a leaf is empty or too long")?;
            let mut links = vec![Link::default(); len as usize];
            loader.fill(&mut links)?;
            hub.leaves.push(Leaf { floor, links });
            hub.len = hub.len.saturating_add(len);
        }
        hub.leaves.shrink_to_fit();
        Ok(hub)
    }

    /// The first leaf takes whatever is below the second's floor, so its own floor is never read.
    #[inline]
    fn leaf_for(&self, neighbour: Slot) -> usize {
        self.leaves[1..].partition_point(|leaf| leaf.floor <= neighbour)
    }

    fn split_if_long(&mut self, at: usize) {
        let links = &mut self.leaves[at].links;
        if links.len() > LEAF_LEN_MAX {
            let upper = Leaf::of(links.split_off(links.len() / 2));
            links.shrink_to_fit();
            self.leaves.reserve_exact(1);
            self.leaves.insert(at + 1, upper);
        }
    }

    /// Restores the rules on a leaf's length after it lost a link.
    fn mend(&mut self, at: usize) {
        let is_alone = self.leaves.len() == 1;
        let links = &mut self.leaves[at].links;
        if links.len() < LEAF_LEN_MIN && !is_alone {
            let lower = at.min(self.leaves.len() - 2);
            let upper = self.leaves.remove(lower + 1).links;
            self.leaves[lower].links.reserve_exact(upper.len());
            self.leaves[lower].links.extend(upper);
            self.split_if_long(lower);
            self.leaves.shrink_to_fit();
        } else if links.capacity() > links.len() + 2 * LEAF_STEP {
            links.shrink_to(links.len() + LEAF_STEP / 2);
        }
    }

    /// The charge for a link in `budget` assumes this.
    #[cfg(test)]
    pub fn has_full_leaves(&self) -> bool {
        self.leaves.iter().all(|Leaf { links, .. }| {
            let is_long_enough = links.len() >= LEAF_LEN_MIN || self.leaves.len() == 1;
            is_long_enough && links.len() <= LEAF_LEN_MAX && links.capacity() <= links.len() + 2 * LEAF_STEP
        })
    }
}
