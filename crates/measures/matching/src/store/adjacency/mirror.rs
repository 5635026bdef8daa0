//! Saving an edge at only one of its ends.
//!
//! The links of one side say which links the other has, but not in which order, and all copies of a cell must agree on that.
//! So a *mirror* saves of each list only the *rank* of each link: how many of the list's neighbours have a lower slot. A hub is
//! sorted, and needs only the outline of its leaves. Both are loaded as *blanks*, which the other side's links then fill.
//!
//! A later patch may have put real links into some places of such a list. The other places have not changed since their ranks were
//! saved, so those still tell their order.

use std::io;

use roundhouse_rounds::ensure;

use super::link::position;
use super::slab::LIST_LEN_MAX;
use super::{Adjacency, Link, Place, bits};
use crate::prefetch::prefetch_index;
use crate::store::Slot;
use crate::store::changes::{Packer, Unpacker};
use crate::weight::Weight;

/// So many links have their heads fetched, and then their lists, before any of them is filled in.
const LINKS_AT_ONCE: usize = 64;

impl<W: Weight> Adjacency<W> {
    /// Has it saved as a mirror from now on. Between two jobs, each of its links must be one of the other side's, reversed.
    pub fn make_mirror(&mut self) {
        self.is_mirror = true;
    }

    /// Fills the blanks that have been loaded with the links of the `other` side.
    pub fn fill_blanks(&mut self, other: &Self) -> io::Result<()> {
        if self.blank_count == 0 {
            return Ok(());
        }
        let mut cursors = Vec::from_iter((0..self.slots()).map(|slot| {
            self.prefetch_links((slot + 4).min(self.slots() - 1), 0);
            thread_blanks(self.list_mut(slot))
        }));
        let mut bunch = Vec::with_capacity(LINKS_AT_ONCE);
        for slot in 0..other.slots() {
            other.prefetch_links((slot + 4).min(other.slots() - 1), 0);
            for link in other.links(slot) {
                ensure(link.neighbour() < self.slots(), "a link leads nowhere")?;
                self.prefetch_head(link.neighbour());
                prefetch_index(&cursors, link.neighbour() as usize);
                bunch.push((link.neighbour(), link.moved_to(slot)));
                if bunch.len() == LINKS_AT_ONCE {
                    self.fill_bunch(&mut bunch, &mut cursors)?;
                }
            }
        }
        self.fill_bunch(&mut bunch, &mut cursors)?;
        ensure(self.blank_count == 0, "its sides have different edges")
    }

    fn fill_bunch(&mut self, bunch: &mut Vec<(Slot, Link<W>)>, cursors: &mut [Cursor]) -> io::Result<()> {
        for &(slot, link) in bunch.iter() {
            match cursors[slot as usize] {
                Cursor { place, has_links: false } => prefetch_index(self.list_mut(slot), place.into()),
                _ => self.prefetch_links(slot, link.neighbour()),
            }
        }
        let has_all = bunch.drain(..).all(|(slot, link)| self.fill_blank(slot, link, &mut cursors[slot as usize]));
        ensure(has_all, "its sides have different edges")
    }

    /// Puts `link` into the lowest blank of `slot`, unless it is there. Says whether it now is.
    #[inline]
    fn fill_blank(&mut self, slot: Slot, link: Link<W>, cursor: &mut Cursor) -> bool {
        let (links, place) = if let Place::Hub { at } = self.place(slot) {
            let links = self.hubs.leaf_links_mut(at, link.neighbour());
            let place = links.partition_point(|it| !it.is_blank());
            (links, place)
        } else {
            (self.list_mut(slot), cursor.place.into())
        };
        if (cursor.has_links || place >= links.len()) && position(links, link.neighbour()).is_some() {
            return true;
        }
        let Some(blank) = links.get_mut(place).filter(|it| it.is_blank()) else { return false };
        cursor.place = std::mem::replace(blank, link).bits as u8;
        self.blank_count -= 1;
        true
    }
}

/// Where the next link of a list goes.
#[derive(Clone, Copy)]
struct Cursor {
    place: u8,
    /// Whether the list was loaded with some real links.
    has_links: bool,
}

/// Has each blank name the place of the next higher one, in place of its rank, and returns that of the lowest.
#[inline]
fn thread_blanks<W: Weight>(links: &mut [Link<W>]) -> Cursor {
    const NONE: u8 = u8::MAX;
    let (mut places, mut rank_count, mut cursor) = ([NONE; 256], 0, Cursor { place: NONE, has_links: false });
    for (place, link) in (0..).zip(links.iter()) {
        if link.is_blank() {
            let rank = usize::from(link.bits as u8);
            (places[rank], rank_count) = (place, rank_count.max(rank + 1));
        } else {
            cursor.has_links = true;
        }
    }
    for &place in places[..rank_count].iter().rev().filter(|&&place| place != NONE) {
        links[usize::from(place)] = Link::blank(std::mem::replace(&mut cursor.place, place).into());
    }
    cursor
}

fn rank_width(len: usize) -> u32 {
    bits::width_of(len as u32 - 1)
}

/// Writes the ranks of a list of two links or more.
#[inline]
pub(super) fn pack_ranks<W: Weight>(links: &[Link<W>], packer: &mut Packer) {
    // Side by side and signed, so that the compiler compares several at once.
    let mut slots = [0; LIST_LEN_MAX];
    slots.iter_mut().zip(links).for_each(|(slot, link)| *slot = link.neighbour() as i32);
    let slots = &slots[..links.len()];
    let ranks = slots.iter().map(|own| u64::from(slots.iter().map(|other| u32::from(other < own)).sum::<u32>()));
    bits::pack(ranks, rank_width(links.len()), &mut packer.block);
}

/// Reads those as `blanks`.
#[inline]
pub(super) fn unpack_ranks<W: Weight>(unpacker: &mut Unpacker, blanks: &mut [Link<W>]) -> io::Result<()> {
    ensure(blanks.len() >= 2, "a list is too short")?;
    let width = rank_width(blanks.len());
    let bytes = unpacker.bytes(bits::len_bytes(blanks.len(), width))?;
    blanks.iter_mut().enumerate().for_each(|(place, it)| *it = Link::blank(bits::get(bytes, place, width) as u32));
    Ok(())
}

/// Makes the `blanks` of a sorted list.
#[inline]
pub(super) fn rank_in_order<W: Weight>(blanks: &mut [Link<W>]) {
    (0..).zip(blanks).for_each(|(rank, blank)| *blank = Link::blank(rank));
}
