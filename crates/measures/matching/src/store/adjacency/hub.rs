//! The links of the vertices that have too many to search one by one: sorted, and cut into *leaves*.
//!
//! No leaf is ever much larger than its contents, which gives a link a worst-case cost near its usual one. Leaves lie in
//! slabs, like lists. As blocks of the allocator's they would leave holes of under a page whenever they grew or went,
//! which stay resident and which nothing else fits.

use std::slice;

use super::Link;
use super::slab::Slab;
use crate::store::Slot;
use crate::weight::Weight;

pub(super) const LEAF_LEN_MAX: usize = 400;
/// The shortest leaf, unless it is the only one.
const LEAF_LEN_MIN: usize = 160;
/// How many links the leaves of each slab have room for. Each is an eighth more than the last, which leaves the rest of
/// a link's charge for the hub itself.
const ROOMS: [usize; 8] = [180, 202, 227, 255, 286, 321, 361, LEAF_LEN_MAX];

/// All hubs of one side, by number.
pub(super) struct Hubs<W> {
    hubs: Vec<Hub>,
    /// In place of a vertex, each leaf names the number of its hub.
    slabs: [Slab<W>; ROOMS.len()],
}

struct Hub {
    slot: Slot,
    len: u32,
    leaves: Vec<Leaf>,
}

#[derive(Clone, Copy)]
struct Leaf {
    /// No link here has a lower neighbour, and none in an earlier leaf has as high a one.
    floor: Slot,
    /// Its number in its slab.
    at: u32,
    len: u16,
    slab: u8,
}

/// The links of some leaves, in stretches.
pub(super) struct Leaves<'a, W> {
    of: &'a Hubs<W>,
    leaves: slice::Iter<'a, Leaf>,
}

impl<'a, W: Weight> Iterator for Leaves<'a, W> {
    type Item = &'a [Link<W>];

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.leaves.next().map(|&leaf| self.of.links(leaf))
    }
}

impl<'a, W: Weight> Leaves<'a, W> {}

impl Hub {
    /// The first leaf takes whatever is below the second's floor, so its own floor is never read.
    #[inline]
    fn leaf_for(&self, neighbour: Slot) -> usize {
        self.leaves[1..].partition_point(|leaf| leaf.floor <= neighbour)
    }
}

impl<W: Weight> Default for Hubs<W> {
    fn default() -> Self {
        Self { hubs: Vec::new(), slabs: ROOMS.map(Slab::new) }
    }
}

impl<W: Weight> Hubs<W> {
    pub fn count(&self) -> usize {
        self.hubs.len()
    }

    /// Adds a hub of one leaf, and returns its number.
    pub fn add_hub(&mut self, slot: Slot, links: &mut [Link<W>]) -> u32 {
        links.sort_unstable_by_key(|link| link.bits);
        let leaf = self.put(self.hubs.len(), links[0].neighbour(), links);
        self.hubs.push(Hub { slot, len: links.len() as u32, leaves: vec![leaf] });
        self.hubs.len() as u32 - 1
    }

    /// Drops a hub. Returns the vertex whose hub has that number now, if any.
    pub fn remove_hub(&mut self, hub: usize) -> Option<Slot> {
        while let Some(leaf) = self.hubs[hub].leaves.pop() {
            self.release(leaf);
        }
        self.hubs.swap_remove(hub);
        self.hubs.shrink_to(2 * self.hubs.len());
        let moved = self.hubs.get(hub)?;
        moved.leaves.iter().for_each(|leaf| self.slabs[usize::from(leaf.slab)].set_owner(leaf.at, hub as u32));
        Some(moved.slot)
    }

    pub fn degree(&self, hub: usize) -> usize {
        self.hubs[hub].len as usize
    }

    #[inline]
    pub fn leaves(&self, hub: usize) -> Leaves<'_, W> {
        Leaves { of: self, leaves: self.hubs[hub].leaves.iter() }
    }

    /// Up to `count` of them in a row, from where `luck` says.
    pub fn some_leaves(&self, hub: usize, count: usize, luck: u64) -> Leaves<'_, W> {
        let leaves = &self.hubs[hub].leaves;
        let end = (luck % (leaves.len() + count - 1) as u64) as usize + 1;
        let start = end.saturating_sub(count).min(leaves.len().saturating_sub(count));
        Leaves { of: self, leaves: leaves[start..leaves.len().min(start + count)].iter() }
    }

    #[inline]
    pub fn no_leaves(&self) -> Leaves<'_, W> {
        Leaves { of: self, leaves: [].iter() }
    }

    /// The links among which the one to `neighbour` is, or would be.
    #[inline]
    pub fn leaf_links(&self, hub: usize, neighbour: Slot) -> &[Link<W>] {
        self.links(self.leaf_for(hub, neighbour).1)
    }

    #[inline]
    pub fn leaf_links_mut(&mut self, hub: usize, neighbour: Slot) -> &mut [Link<W>] {
        self.links_mut(self.leaf_for(hub, neighbour).1)
    }

    pub fn link(&self, hub: usize, neighbour: Slot) -> Option<Link<W>> {
        let links = self.leaf_links(hub, neighbour);
        find(links, neighbour).ok().map(|at| links[at])
    }

    pub fn link_mut(&mut self, hub: usize, neighbour: Slot) -> Option<&mut Link<W>> {
        let links = self.leaf_links_mut(hub, neighbour);
        find(links, neighbour).ok().map(|at| &mut links[at])
    }

    /// Adds a link that is not there yet.
    pub fn add(&mut self, hub: usize, link: Link<W>) {
        let (leaf_at, mut leaf) = self.leaf_for(hub, link.neighbour());
        let at = find(self.links(leaf), link.neighbour()).expect_err("the link is new");
        self.hubs[hub].len += 1;
        if usize::from(leaf.len) == ROOMS[usize::from(leaf.slab)] {
            let (before, after) = self.links(leaf).split_at(at);
            return self.replace(hub, leaf_at, &[before, &[link], after].concat());
        }
        leaf.len += 1;
        let links = self.links_mut(leaf);
        links.copy_within(at..links.len() - 1, at + 1);
        links[at] = link;
        self.hubs[hub].leaves[leaf_at] = leaf;
    }

    pub fn remove(&mut self, hub: usize, neighbour: Slot) -> Option<Link<W>> {
        let (leaf_at, leaf) = self.leaf_for(hub, neighbour);
        let links = self.links_mut(leaf);
        let at = find(links, neighbour).ok()?;
        let link = links[at];
        links.copy_within(at + 1.., at);
        links[links.len() - 1] = Link::default();
        self.hubs[hub].leaves[leaf_at].len -= 1;
        self.hubs[hub].len -= 1;
        self.mend(hub, leaf_at);
        Some(link)
    }

    /// Every link, in stretches, among words that are none. If their neighbours change, call [`Hubs::renumber`].
    pub fn pages_mut(&mut self) -> impl Iterator<Item = &mut [Link<W>]> {
        self.slabs.iter_mut().flat_map(Slab::pages_mut)
    }

    /// Gives each vertex its new slot, and notes that its neighbours have new ones too, in the same order as before.
    pub fn renumber(&mut self, lower_slot: impl Fn(Slot) -> Slot) {
        for hub in &mut self.hubs {
            hub.slot = lower_slot(hub.slot);
            for leaf in &mut hub.leaves {
                leaf.floor = self.slabs[usize::from(leaf.slab)].links(leaf.at, 1)[0].neighbour();
            }
        }
    }

    pub fn floors(&self, hub: usize) -> impl Iterator<Item = Slot> {
        self.hubs[hub].leaves.iter().map(|leaf| leaf.floor)
    }

    /// Adds a hub that is being loaded, and returns its number.
    pub fn add_bare_hub(&mut self, slot: Slot) -> u32 {
        self.hubs.push(Hub { slot, len: 0, leaves: Vec::new() });
        self.hubs.len() as u32 - 1
    }

    /// Gives such a hub its next leaf.
    pub fn append_leaf(&mut self, hub: usize, floor: Slot, links: &[Link<W>]) {
        let leaf = self.put(hub, floor, links);
        let Hub { len, leaves, .. } = &mut self.hubs[hub];
        leaves.reserve_exact(1);
        leaves.push(leaf);
        *len = len.saturating_add(links.len() as u32);
    }

    /// The leaf for `neighbour`, after its place among the hub's.
    #[inline]
    fn leaf_for(&self, hub: usize, neighbour: Slot) -> (usize, Leaf) {
        let at = self.hubs[hub].leaf_for(neighbour);
        (at, self.hubs[hub].leaves[at])
    }

    #[inline]
    fn links(&self, leaf: Leaf) -> &[Link<W>] {
        self.slabs[usize::from(leaf.slab)].links(leaf.at, leaf.len.into())
    }

    #[inline]
    fn links_mut(&mut self, leaf: Leaf) -> &mut [Link<W>] {
        self.slabs[usize::from(leaf.slab)].links_mut(leaf.at, leaf.len.into())
    }

    /// Restores the rules on a leaf's length and slab after it lost a link.
    fn mend(&mut self, hub: usize, at: usize) {
        let leaves = &self.hubs[hub].leaves;
        let leaf = leaves[at];
        if usize::from(leaf.len) < LEAF_LEN_MIN && leaves.len() > 1 {
            let lower = at.min(leaves.len() - 2);
            let links = [self.links(leaves[lower]), self.links(leaves[lower + 1])].concat();
            let upper = self.hubs[hub].leaves.remove(lower + 1);
            self.release(upper);
            self.replace(hub, lower, &links);
            self.hubs[hub].leaves.shrink_to_fit();
        } else if slab_for(leaf.len.into()) != leaf.slab {
            let links = self.links(leaf).to_vec();
            self.replace(hub, at, &links);
        }
    }

    /// Gives a leaf other `links`, and splits it if they are too many.
    fn replace(&mut self, hub: usize, at: usize, links: &[Link<W>]) {
        let old = self.hubs[hub].leaves[at];
        self.release(old);
        let (lower, upper) = links.split_at(if links.len() > LEAF_LEN_MAX { links.len() / 2 } else { links.len() });
        self.hubs[hub].leaves[at] = self.put(hub, old.floor, lower);
        if let Some(first) = upper.first() {
            let leaf = self.put(hub, first.neighbour(), upper);
            self.hubs[hub].leaves.reserve_exact(1);
            self.hubs[hub].leaves.insert(at + 1, leaf);
        }
    }

    fn put(&mut self, hub: usize, floor: Slot, links: &[Link<W>]) -> Leaf {
        let slab = slab_for(links.len());
        Leaf { floor, at: self.slabs[usize::from(slab)].add(hub as u32, links), len: links.len() as u16, slab }
    }

    /// Frees the place of `leaf` in its slab, and tells the leaf that takes it.
    fn release(&mut self, leaf: Leaf) {
        let slab = &mut self.slabs[usize::from(leaf.slab)];
        if let Some(owner) = slab.remove(leaf.at) {
            let hub = &mut self.hubs[owner as usize];
            let moved = hub.leaf_for(slab.links(leaf.at, 1)[0].neighbour());
            hub.leaves[moved].at = leaf.at;
        }
    }

    /// The charge for a link in `budget` assumes this.
    #[cfg(test)]
    pub fn has_full_leaves(&self) -> bool {
        let leaf_count: usize = self.hubs.iter().map(|hub| hub.leaves.len()).sum();
        let is_full = |hub: &Hub, leaf: &Leaf| {
            (usize::from(leaf.len) >= LEAF_LEN_MIN || hub.leaves.len() == 1) && leaf.slab == slab_for(leaf.len.into())
        };
        self.slabs.iter().map(|slab| slab.count() as usize).sum::<usize>() == leaf_count
            && self.hubs.iter().all(|hub| hub.leaves.iter().all(|leaf| is_full(hub, leaf)))
    }
}

fn slab_for(len: usize) -> u8 {
    ROOMS.partition_point(|&room| room < len) as u8
}

#[inline]
fn find<W: Weight>(links: &[Link<W>], neighbour: Slot) -> Result<usize, usize> {
    links.binary_search_by_key(&neighbour, |link| link.neighbour())
}
