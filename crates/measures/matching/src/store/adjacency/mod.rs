//! The neighbours of one side's vertices.
//!
//! A cell has gone cold since its last job, so what counts is how many cache misses lie between a slot and its links.
//! Each slot has a *head* as large as a link, which gives its degree and says where they are:
//!
//! | degree | the head | misses |
//! |---|---|--:|
//! | 0 | is zero | 1 |
//! | 1, as most are in a sparse graph | is the link itself | 1 |
//! | up to 232 | names a list, in no order, in the `slab` for lists of about that length | 2 |
//! | more | names a `hub` | 4 |

mod bits;
mod hub;
mod link;
mod mirror;
mod saved;
mod slab;
#[cfg(test)]
mod tests;

use std::slice;

use hub::{Hubs, Leaves};
pub use link::Link;
use link::position;
use slab::{LIST_LEN_MAX, ROOMS, Slab, slab_for};

use super::Slot;
use super::changes::Changes;
use super::frozen::Slots;
use super::paged::Paged;
use crate::prefetch::prefetch_index;
use crate::weight::Weight;

/// A smaller hub becomes a list again. The gap up to the longest list keeps a vertex from changing at every update.
const HUB_LEN_MIN: usize = 192;
const CACHE_LINE_BYTES: usize = 64;
/// How many links ahead a walk fetches what it needs of the neighbours.
const WALK_LEAD: usize = 32;

/// What a head says. Its top byte is a list's length, and the rest is a list's or a hub's number.
#[derive(Clone, Copy)]
enum Place {
    Bare,
    Lone,
    List { len: usize, at: u32 },
    Hub { at: usize },
}

impl Place {
    const HUB_LEN: usize = LIST_LEN_MAX + 1;
    const NUMBER: u32 = (1 << 24) - 1;

    #[inline]
    fn of<W: Weight>(head: Link<W>) -> Self {
        match ((head.bits >> 24) as usize, head.bits & Self::NUMBER) {
            (0, _) => Self::Bare,
            (len @ ..=LIST_LEN_MAX, at) => Self::List { len, at },
            (Self::HUB_LEN, at) => Self::Hub { at: at as usize },
            _ => Self::Lone,
        }
    }

    #[inline]
    fn head<W: Weight>(len: usize, at: u32) -> Link<W> {
        Link::word(((len as u32) << 24) | at)
    }
}

/// The links of one slot.
pub struct Links<'a, W> {
    run: slice::Iter<'a, Link<W>>,
    leaves: Leaves<'a, W>,
}

impl<W: Weight> Links<'_, W> {
    /// Calls `fetch` for the first few neighbours, for which [`Links::walk`] would be too late.
    #[inline(always)]
    pub fn fetch_first(&self, fetch: impl Fn(Slot)) {
        self.run.clone().take(WALK_LEAD).for_each(|link| fetch(link.neighbour()));
    }

    /// Visits them all, and calls `fetch` for each of the further neighbours some time before its visit.
    #[inline(always)]
    pub fn walk(mut self, fetch: impl Fn(Slot), mut visit: impl FnMut(Link<W>)) {
        loop {
            let run = self.run.as_slice();
            for (at, &link) in run.iter().enumerate() {
                run.get(at + WALK_LEAD).inspect(|later| fetch(later.neighbour()));
                visit(link);
            }
            let Some(leaf) = self.leaves.next() else { return };
            self.run = leaf.iter();
            prefetch_all(leaf);
            self.fetch_first(&fetch);
        }
    }
}

#[inline]
fn prefetch_all<W>(links: &[Link<W>]) {
    (0..links.len()).step_by(CACHE_LINE_BYTES / size_of::<Link<W>>()).for_each(|at| prefetch_index(links, at));
    prefetch_index(links, links.len());
}

impl<W: Weight> Iterator for Links<'_, W> {
    type Item = Link<W>;

    #[inline]
    fn next(&mut self) -> Option<Link<W>> {
        loop {
            if let Some(&link) = self.run.next() {
                return Some(link);
            }
            self.run = self.leaves.next()?.iter();
        }
    }

    #[inline]
    fn fold<B, F: FnMut(B, Link<W>) -> B>(mut self, mut folded: B, mut step: F) -> B {
        // `step` is called in one place only, so that it is inlined.
        loop {
            for &link in self.run {
                folded = step(folded, link);
            }
            let Some(leaf) = self.leaves.next() else { return folded };
            self.run = leaf.iter();
        }
    }
}

pub struct Adjacency<W> {
    heads: Paged<Link<W>>,
    slabs: [Slab<W>; ROOMS.len()],
    hubs: Hubs<W>,
    lone_count: u64,
    link_count: u64,
    /// The slots whose links have changed since the last checkpoint, and about how many links that makes to save.
    changes: Changes,
    changed_links: u64,
    /// Whether it is saved as a [`mirror`], and how many blanks are left while it is loaded.
    is_mirror: bool,
    blank_count: u64,
    /// A vertex's links on their way from one place to another.
    lifted: Vec<Link<W>>,
}

impl<W: Weight> Default for Adjacency<W> {
    fn default() -> Self {
        Self::empty(Vec::with_capacity(LIST_LEN_MAX + 1))
    }
}

impl<W: Weight> Adjacency<W> {
    fn empty(lifted: Vec<Link<W>>) -> Self {
        let (heads, hubs, changes, is_mirror, blank_count) = Default::default();
        let slabs = ROOMS.map(Slab::new);
        Self {
            heads,
            slabs,
            hubs,
            lone_count: 0,
            link_count: 0,
            changes,
            changed_links: 0,
            is_mirror,
            blank_count,
            lifted,
        }
    }

    /// Takes all of it away, with no allocation. The caller puts it back.
    pub fn set_aside(&mut self) -> Self {
        std::mem::replace(self, Self::empty(Vec::new()))
    }

    /// How many slots there are.
    pub fn slots(&self) -> Slot {
        self.heads.len()
    }

    /// Adds a slot with no links.
    pub fn add_slot(&mut self) {
        self.changes.note_added(self.slots());
        self.heads.push(Link::default());
    }

    pub fn link_count(&self) -> u64 {
        self.link_count
    }

    /// How many slots have just one link.
    pub fn lone_count(&self) -> u64 {
        self.lone_count
    }

    /// How many slots have more than one link.
    pub fn list_count(&self) -> u64 {
        self.slabs.iter().map(|slab| u64::from(slab.count())).sum::<u64>() + self.hubs.count() as u64
    }

    /// The links of `slot`. Their order follows from the updates so far, and is the same in every copy of the cell.
    #[inline(always)]
    pub fn links(&self, slot: Slot) -> Links<'_, W> {
        let head = &self.heads[slot];
        let run: &[Link<W>] = match Place::of(*head) {
            Place::Bare => &[],
            Place::Lone => slice::from_ref(head),
            Place::List { len, at } => self.slabs[slab_for(len)].links(at, len),
            Place::Hub { at } => return Links { run: [].iter(), leaves: self.hubs.leaves(at) },
        };
        Links { run: run.iter(), leaves: self.hubs.no_leaves() }
    }

    /// The same, but of a hub only those in so many leaves, which `luck` chooses.
    pub fn some_links(&self, slot: Slot, leaf_count: usize, luck: u64) -> Links<'_, W> {
        match self.place(slot) {
            Place::Hub { at } => Links { run: [].iter(), leaves: self.hubs.some_leaves(at, leaf_count, luck) },
            _ => self.links(slot),
        }
    }

    /// How many links `slot` has.
    #[inline]
    pub fn degree(&self, slot: Slot) -> usize {
        match self.place(slot) {
            Place::Bare => 0,
            Place::Lone => 1,
            Place::List { len, .. } => len,
            Place::Hub { at } => self.hubs.degree(at),
        }
    }

    #[inline]
    pub fn is_bare(&self, slot: Slot) -> bool {
        matches!(self.place(slot), Place::Bare)
    }

    #[inline]
    pub fn link(&self, slot: Slot, neighbour: Slot) -> Option<Link<W>> {
        let links = match self.place(slot) {
            Place::Hub { at } => return self.hubs.link(at, neighbour),
            _ => self.links(slot).run.as_slice(),
        };
        position(links, neighbour).map(|at| links[at])
    }

    pub fn link_mut(&mut self, slot: Slot, neighbour: Slot) -> Option<&mut Link<W>> {
        self.note_change(slot);
        if let Place::Hub { at } = self.place(slot) {
            return self.hubs.link_mut(at, neighbour);
        }
        let links = self.list_mut(slot);
        let link = &mut links[position(links, neighbour)?];
        link.set_unsaved(true);
        Some(link)
    }

    /// The links of `slot`, unless it is a hub.
    #[inline]
    fn list_mut(&mut self, slot: Slot) -> &mut [Link<W>] {
        match self.place(slot) {
            Place::Bare | Place::Hub { .. } => &mut [],
            Place::Lone => slice::from_mut(&mut self.heads[slot]),
            Place::List { len, at } => self.slabs[slab_for(len)].links_mut(at, len),
        }
    }

    /// Adds a link that is not there yet.
    #[inline]
    pub fn add(&mut self, slot: Slot, neighbour: Slot, weight: W) {
        self.put(slot, Link::to(neighbour, weight));
    }

    /// Has the link of `slot` to the neighbour `from` lead to `to`.
    pub(super) fn redirect(&mut self, slot: Slot, from: Slot, to: Slot) {
        const MISSING: &str = "an edge has a link at both ends";
        // Only a hub keeps its links in order.
        if let Place::Hub { .. } = self.place(slot) {
            let link = self.remove(slot, from).expect(MISSING);
            self.put(slot, link.moved_to(to));
        } else {
            let link = self.link_mut(slot, from).expect(MISSING);
            *link = link.moved_to(to);
        }
    }

    /// Drops the slots from `len` on, which have no links.
    pub(super) fn truncate(&mut self, len: Slot) {
        (len..self.slots()).for_each(|slot| self.keep_if_owed(slot));
        self.changes.truncate(self.slots(), len);
        self.heads.truncate(len);
    }

    /// Adds a link as it is, be it a pair's or not.
    #[inline]
    pub(super) fn put(&mut self, slot: Slot, mut link: Link<W>) {
        self.note_change(slot);
        self.link_count += 1;
        let place = self.place(slot);
        link.set_unsaved(!matches!(place, Place::Hub { .. }));
        match place {
            Place::Bare => self.set_lone(slot, link),
            Place::List { len, at } if len < ROOMS[slab_for(len)] => {
                self.slabs[slab_for(len)].links_mut(at, len + 1)[len] = link;
                self.heads[slot] = Place::head(len + 1, at);
            }
            Place::Hub { at } => self.hubs.add(at, link),
            Place::Lone | Place::List { .. } => self.rehouse(slot, |links| links.push(link)),
        }
    }

    #[inline]
    pub fn remove(&mut self, slot: Slot, neighbour: Slot) -> Option<Link<W>> {
        self.note_change(slot);
        self.take_out(slot, neighbour).inspect(|_| self.link_count -= 1)
    }

    #[inline]
    fn take_out(&mut self, slot: Slot, neighbour: Slot) -> Option<Link<W>> {
        match self.place(slot) {
            Place::Bare => None,
            Place::Lone => {
                Some(self.heads[slot]).filter(|link| link.neighbour() == neighbour).inspect(|_| self.vacate(slot))
            }
            Place::List { len, at } => {
                let links = self.slabs[slab_for(len)].links_mut(at, len);
                let gap = position(links, neighbour)?;
                links.swap(gap, len - 1);
                links[gap].set_unsaved(true);
                let link = std::mem::take(&mut links[len - 1]);
                if len > 2 && slab_for(len - 1) == slab_for(len) {
                    self.heads[slot] = Place::head(len - 1, at);
                } else {
                    self.rehouse(slot, |links| links.truncate(len - 1));
                }
                Some(link)
            }
            Place::Hub { at } => {
                let link = self.hubs.remove(at, neighbour)?;
                if self.hubs.degree(at) < HUB_LEN_MIN {
                    self.rehouse(slot, |links| links.iter_mut().for_each(|link| link.set_unsaved(true)));
                }
                Some(link)
            }
        }
    }

    /// Drops all links of `slot`.
    #[inline]
    pub fn clear(&mut self, slot: Slot) {
        self.note_change(slot);
        self.link_count -= self.degree(slot) as u64;
        self.vacate(slot);
    }

    /// Frees the place where the links of `slot` lie.
    #[inline]
    fn vacate(&mut self, slot: Slot) {
        let moved = match self.place(slot) {
            Place::Bare => return,
            Place::Lone => {
                self.lone_count -= 1;
                None
            }
            Place::List { len, at } => self.slabs[slab_for(len)].remove(at),
            Place::Hub { at } => self.hubs.remove_hub(at),
        };
        let number = std::mem::take(&mut self.heads[slot]).bits & Place::NUMBER;
        if let Some(moved) = moved {
            self.heads[moved].bits = (self.heads[moved].bits & !Place::NUMBER) | number;
        }
    }

    /// Changes the links of `slot`, which must be few, and moves them to the place that then suits them.
    fn rehouse(&mut self, slot: Slot, change: impl FnOnce(&mut Vec<Link<W>>)) {
        let mut links = std::mem::take(&mut self.lifted);
        let Links { run, leaves } = self.links(slot);
        links.extend(run);
        leaves.for_each(|leaf| links.extend(leaf));
        change(&mut links);
        self.vacate(slot);
        match links.len() {
            1 => self.set_lone(slot, links[0]),
            len @ ..=LIST_LEN_MAX => self.heads[slot] = Place::head(len, self.slabs[slab_for(len)].add(slot, &links)),
            len => {
                links.iter_mut().for_each(|link| link.set_unsaved(false));
                self.heads[slot] = Place::head(Place::HUB_LEN, self.hubs.add_hub(slot, &mut links));
                self.changed_links += len as u64;
            }
        }
        links.clear();
        self.lifted = links;
    }

    #[inline]
    fn set_lone(&mut self, slot: Slot, link: Link<W>) {
        self.heads[slot] = link;
        self.lone_count += 1;
    }

    /// Drops the slots that `is_vacant` names, which have no links, and gives all others lower numbers in the same order.
    pub fn renumber(
        &mut self,
        is_vacant: impl Fn(Slot) -> bool,
        lower_slot: impl Fn(Slot) -> Slot,
        lower_neighbour: impl Fn(Slot) -> Slot,
    ) {
        self.spill();
        self.heads.retain(|slot, _| !is_vacant(slot));
        self.redirect_every_link(lower_neighbour);
        self.slabs.iter_mut().for_each(|slab| slab.renumber(&lower_slot));
        self.hubs.renumber(lower_slot);
        self.changes.note_all(self.slots());
        self.changed_links = self.link_count;
    }

    fn redirect_every_link(&mut self, new_neighbour: impl Fn(Slot) -> Slot) {
        let lists = self.heads.pages_mut().chain(self.slabs.iter_mut().flat_map(Slab::pages_mut));
        for (words, is_list) in lists.map(|it| (it, true)).chain(self.hubs.pages_mut().map(|it| (it, false))) {
            for link in words.iter_mut().filter(|word| word.is_link()) {
                *link = link.moved_to(new_neighbour(link.neighbour()));
                link.set_unsaved(is_list);
            }
        }
    }

    /// Starts fetching the head of `slot`.
    #[inline]
    pub fn prefetch_head(&self, slot: Slot) {
        self.heads.prefetch(slot);
    }

    /// Reads the head of `slot`, and starts fetching its links: of a hub, those around `neighbour`.
    #[inline]
    pub fn prefetch_links(&self, slot: Slot, neighbour: Slot) {
        let links = match self.place(slot) {
            Place::Bare | Place::Lone => return,
            Place::List { len, at } => self.slabs[slab_for(len)].links(at, len),
            Place::Hub { at } => self.hubs.leaf_links(at, neighbour),
        };
        prefetch_all(links);
    }

    /// The same for only the place where a link to `neighbour` would be added.
    #[inline]
    pub fn prefetch_end(&self, slot: Slot, neighbour: Slot) {
        match self.place(slot) {
            Place::List { len, at } if len < ROOMS[slab_for(len)] => {
                prefetch_index(self.slabs[slab_for(len)].links(at, len), len);
            }
            _ => self.prefetch_links(slot, neighbour),
        }
    }

    #[inline]
    fn place(&self, slot: Slot) -> Place {
        Place::of(self.heads[slot])
    }

    /// Notes for the next checkpoint that the links of `slot` are about to change.
    #[inline]
    fn note_change(&mut self, slot: Slot) {
        self.keep_if_owed(slot);
        self.changed_links += match (self.changes.note(slot), self.place(slot)) {
            (true, Place::Hub { at }) if self.is_mirror => (self.hubs.degree(at) / HUB_LEN_MIN) as u64 + 1,
            (true, Place::Hub { at }) => self.hubs.degree(at) as u64 + 1,
            _ => 1,
        };
    }
}
