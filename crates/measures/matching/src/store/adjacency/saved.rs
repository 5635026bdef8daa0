//! The links of one side in a checkpoint: vertex by vertex, in their order.
//!
//! Where a list lies in its slab is not saved, as nothing that a cell computes depends on it. A list's links take as many
//! bits as their slots and weights differ in, or plain bytes if that is shorter. A hub's take only the step from one neighbour to
//! the next, and those of a [mirror](super::mirror) next to nothing.
//!
//! An update changes one place of a list. So outside its stripe a list is saved as a *patch*: its length, and its unsaved links
//! with their places. Increments are loaded newest first, and each place is taken from the first that has it.

use std::io;
use std::ops::Range;

use bytemuck::{bytes_of, pod_read_unaligned};
use roundhouse_rounds::{Keep, Stripes, Unsaved, ensure};

use super::hub::LEAF_LEN_MAX;
use super::mirror::{pack_ranks, rank_in_order, unpack_ranks};
use super::slab::{LIST_LEN_MAX, slab_for};
use super::{Adjacency, Link, Place, bits};
use crate::store::Slot;
use crate::store::changes::{Changes, Packer, Striped, Unpacker, is_in};
use crate::store::frozen::{Freeze, Slots};
use crate::store::paged::Paged;
use crate::weight::Weight;

/// What a link usually takes beside its weight, and a vertex beside its links.
const LINK_BYTES: u64 = 3;
const VERTEX_BYTES: u64 = 3;
/// A vertex begins with its *shape*: four times the length of its whole list, plus the bytes of a slot less one. So the shapes
/// below four are free. Zero is for no links. A patch has one more than its number of links, or this, and then that number.
const LONG_PATCH: usize = 3;
/// The shape of a hub, and of a mirror's, which has only the outline of its leaves.
const HUB: usize = 4 * Place::HUB_LEN;
const OUTLINE: usize = HUB + 1;
/// The later shapes are one of these plus the length of a list: in bits, a mirror's ranks, and a mirror's that is sorted.
const IN_BITS: usize = 0x400;
const RANKS: usize = 0x500;
const SORTED: usize = 0x600;
/// A mirror's patch takes about as much for one link as its ranks do for so many.
const RANKS_PER_PATCHED_LINK: usize = 8;
/// About what a list in bits takes for its lowest slot and weight, its widths and its longer shape.
const FRAME_BYTES: usize = 8;
/// No link takes more with its share of a leaf, and no vertex beside its links.
const LINK_BYTES_MAX: usize = 10;
const VERTEX_BYTES_MAX: usize = 32;

impl<W: Weight> Striped for Adjacency<W> {
    fn unsaved(&self) -> Unsaved {
        let link_bytes = LINK_BYTES + W::BYTES as u64;
        let all_links_bytes = self.link_count * if self.is_mirror { 1 } else { link_bytes };
        Unsaved {
            changed_bytes: self.changes.count() * VERTEX_BYTES
                + all_links_bytes.min(self.changed_links * (link_bytes + 1)),
            whole_bytes: u64::from(self.slots()) + all_links_bytes,
        }
    }

    fn len(&self) -> Slot {
        self.slots()
    }

    fn loaded_count(&self) -> u64 {
        self.changes.count()
    }

    fn forget_changes(&mut self) {
        let mut changes = std::mem::take(&mut self.changes);
        // A cell that has just been loaded has all slots noted, and no unsaved link.
        if self.changed_links > 0 {
            changes.iter().for_each(|slot| self.mark_saved(slot));
        }
        changes.forget();
        self.changes = changes;
        self.changed_links = 0;
    }

    fn freeze(&mut self, stripes: Stripes, keep: &Keep) {
        self.begin(stripes, keep);
        self.changed_links = 0;
    }

    fn begin_loading(&mut self, len: Slot) {
        self.heads = Paged::zeroed(len);
        self.changes.fit(len);
    }

    fn save(&self, stripes: Stripes, packer: &mut Packer) -> io::Result<()> {
        self.changes.save(self, stripes, packer)
    }

    fn load(&mut self, unpacker: &mut Unpacker) -> io::Result<()> {
        let (mut changes, mut links) = (std::mem::take(&mut self.changes), [Link::default(); LEAF_LEN_MAX]);
        let loaded = changes.load(self.slots(), unpacker, |slot, is_kept, unpacker| {
            let len = match unpacker.number()? as usize {
                0 => 0,
                shape @ ..=LONG_PATCH => unpack_patch(shape, unpacker, &mut links)?,
                shape @ (HUB | OUTLINE) => {
                    ensure(!is_kept || self.is_bare(slot), "a patch is of a hub")?;
                    return self.unpack_hub(is_kept.then_some(slot), shape, unpacker, &mut links).map(|()| true);
                }
                shape @ IN_BITS.. => {
                    let (kind, len) = (shape & !0xff, shape & 0xff);
                    ensure(len <= LIST_LEN_MAX && kind <= SORTED, "a list is too long")?;
                    match kind {
                        IN_BITS => unpack_bits(unpacker, &mut links[..len], is_kept)?,
                        RANKS => unpack_ranks(unpacker, &mut links[..len])?,
                        _ => rank_in_order(&mut links[..len]),
                    }
                    len
                }
                shape => {
                    let (len, width) = (shape / 4, shape % 4 + 1);
                    ensure(len <= LIST_LEN_MAX, "a list is too long")?;
                    let bytes = unpacker.bytes(len * (width + W::BYTES))?;
                    match width {
                        _ if !is_kept => {}
                        1 => unpack_list::<W, 1>(bytes, &mut links),
                        2 => unpack_list::<W, 2>(bytes, &mut links),
                        3 => unpack_list::<W, 3>(bytes, &mut links),
                        _ => unpack_list::<W, 4>(bytes, &mut links),
                    }
                    len
                }
            };
            Ok(is_kept && self.fill(slot, &links[..len]))
        });
        self.changes = changes;
        loaded.and(ensure(self.is_mirror || self.blank_count == 0, "it has blanks that nothing fills"))
    }
}

impl<W: Weight> Slots for Adjacency<W> {
    fn slot_count(&self) -> Slot {
        self.slots()
    }

    fn changes(&self) -> &Changes {
        &self.changes
    }

    fn changes_mut(&mut self) -> &mut Changes {
        &mut self.changes
    }

    #[inline]
    fn fetch(&self, run: Range<Slot>, has_heads: bool) {
        match has_heads {
            false => self.prefetch_head(run.start),
            true => run.for_each(|slot| self.prefetch_links(slot, 0)),
        }
    }

    #[inline]
    fn pack(&self, run: Range<Slot>, stripes: Stripes, packer: &mut Packer) -> io::Result<()> {
        for slot in run {
            match self.place(slot) {
                Place::Hub { at } => self.pack_hub(at, packer)?,
                _ if is_in(stripes, slot) => self.pack_list(self.links(slot).run.as_slice(), packer),
                _ => self.pack_changes(self.links(slot).run.as_slice(), packer),
            }
            packer.end_item()?;
        }
        Ok(())
    }

    fn settle(&mut self, slots: impl Iterator<Item = Slot>) {
        for slot in slots {
            if slot < self.slots() && !self.changes.has(slot) {
                self.mark_saved(slot);
            }
        }
    }
}

impl<W: Weight> Adjacency<W> {
    #[inline]
    fn mark_saved(&mut self, slot: Slot) {
        self.list_mut(slot).iter_mut().for_each(|link| link.set_unsaved(false));
    }

    #[inline]
    pub(super) fn keep_if_owed(&mut self, slot: Slot) {
        if self.changes.owes(slot) {
            let packed_count = match self.place(slot) {
                Place::Hub { at } if self.is_mirror => self.hubs.floors(at).count(),
                _ => self.degree(slot),
            };
            self.keep(slot, VERTEX_BYTES_MAX + packed_count * LINK_BYTES_MAX);
        }
    }

    /// Gives `slot` those of `links` whose places no later increment has filled, and says whether it now has all.
    ///
    /// Where a patch has no link, the word is zero.
    #[inline]
    fn fill(&mut self, slot: Slot, links: &[Link<W>]) -> bool {
        let is_filled = |link: &Link<W>| link.bits != 0;
        if !self.is_bare(slot) {
            let (own, mut blank_count) = (self.list_mut(slot), 0);
            for (own, &link) in own.iter_mut().zip(links).filter(|(own, _)| !is_filled(own)) {
                (*own, blank_count) = (link, blank_count + u64::from(link.is_blank()));
            }
            let has_all = own.iter().all(is_filled);
            self.blank_count += blank_count;
            return has_all;
        }
        self.link_count += links.len() as u64;
        self.blank_count += links.iter().filter(|link| link.is_blank()).count() as u64;
        match links.len() {
            0 => {}
            1 => self.set_lone(slot, links[0]),
            len => self.heads[slot] = Place::head(len, self.slabs[slab_for(len)].add(slot, links)),
        }
        links.iter().all(is_filled)
    }

    #[inline]
    fn pack_list(&self, links: &[Link<W>], packer: &mut Packer) {
        if !self.is_mirror || links.is_empty() {
            pack_links(links, packer);
        } else if links.is_sorted_by_key(|link| link.neighbour()) {
            packer.number((SORTED + links.len()) as u32);
        } else {
            packer.number((RANKS + links.len()) as u32);
            pack_ranks(links, packer);
        }
    }

    /// Writes the unsaved `links`, or all if that is about as short.
    #[inline]
    fn pack_changes(&self, links: &[Link<W>], packer: &mut Packer) {
        let count = links.iter().filter(|link| link.is_unsaved()).count();
        if links.len() < 2 || count * if self.is_mirror { RANKS_PER_PATCHED_LINK } else { 2 } > links.len() {
            self.pack_list(links, packer);
        } else {
            pack_patch(links, count, packer);
        }
    }

    fn pack_hub(&self, hub: usize, packer: &mut Packer) -> io::Result<()> {
        packer.number(if self.is_mirror { OUTLINE } else { HUB } as u32);
        for (floor, links) in self.hubs.floors(hub).zip(self.hubs.leaves(hub)) {
            packer.number(links.len() as u32);
            packer.number(floor);
            let mut last = 0;
            for link in if self.is_mirror { &[] } else { links } {
                packer.number(link.saved() - std::mem::replace(&mut last, link.saved()));
                packer.block.extend_from_slice(bytes_of(&{ link.weight }));
            }
            packer.end_item()?;
        }
        packer.number(0);
        Ok(())
    }

    /// Reads a hub, and gives it to `slot` if there is one.
    fn unpack_hub(
        &mut self,
        slot: Option<Slot>,
        shape: usize,
        unpacker: &mut Unpacker,
        links: &mut [Link<W>],
    ) -> io::Result<()> {
        let hub = slot.map(|slot| (slot, self.hubs.add_bare_hub(slot)));
        while let len @ 1.. = unpacker.number()? as usize {
            ensure(len <= LEAF_LEN_MAX, "a leaf is too long")?;
            let (floor, mut saved) = (unpacker.number()?, 0u32);
            if shape == OUTLINE {
                rank_in_order(&mut links[..len]);
            } else {
                for link in &mut links[..len] {
                    saved = saved.wrapping_add(unpacker.number()?);
                    *link = Link::loaded(saved, unpack_weight(unpacker)?);
                }
            }
            if let Some((slot, at)) = hub {
                self.blank_count += if shape == OUTLINE { len as u64 } else { 0 };
                self.hubs.append_leaf(at as usize, floor, &links[..len]);
                (self.heads[slot], self.link_count) = (Place::head(Place::HUB_LEN, at), self.link_count + len as u64);
            }
        }
        Ok(())
    }
}

/// Writes the `count` of `links` that are unsaved.
#[inline]
fn pack_patch<W: Weight>(links: &[Link<W>], count: usize, packer: &mut Packer) {
    packer.number((count + 1).min(LONG_PATCH) as u32);
    (count + 1 >= LONG_PATCH).then(|| packer.number(count as u32));
    packer.number(links.len() as u32);
    for (at, link) in (0..).zip(links).filter(|(_, link)| link.is_unsaved()) {
        packer.number(at);
        packer.number(link.saved());
        packer.block.extend_from_slice(bytes_of(&{ link.weight }));
    }
}

/// Reads a patch into `links`, with zeros at the places that it leaves, and returns the length of its list.
#[inline]
fn unpack_patch<W: Weight>(shape: usize, unpacker: &mut Unpacker, links: &mut [Link<W>]) -> io::Result<usize> {
    let count = if shape == LONG_PATCH { unpacker.number()? } else { shape as u32 - 1 };
    let len = unpacker.number()? as usize;
    ensure((2..=LIST_LEN_MAX).contains(&len), "a patch has no list")?;
    links[..len].fill(Link::default());
    for _ in 0..count {
        let at = unpacker.number()? as usize;
        ensure(at < len, "a patch passes its list")?;
        links[at] = Link::loaded(unpacker.number()?, unpack_weight(unpacker)?);
    }
    Ok(len)
}

#[inline]
fn unpack_weight<W: Weight>(unpacker: &mut Unpacker) -> io::Result<W> {
    Ok(if W::IS_STORED { pod_read_unaligned(unpacker.bytes(W::BYTES)?) } else { W::default() })
}

/// The lowest of some `numbers`, and the highest.
#[inline]
fn bounds(numbers: impl Iterator<Item = u32>) -> (u32, u32) {
    let (lowest, highest) = numbers.fold((u32::MAX, 0), |(low, high), number| (low.min(number), high.max(number)));
    (lowest.min(highest), highest)
}

/// Writes a whole list in bits or in bytes, whichever is shorter.
#[inline]
fn pack_links<W: Weight>(links: &[Link<W>], packer: &mut Packer) {
    let (lowest, highest) = bounds(links.iter().map(|link| link.saved()));
    let (lightest, heaviest) = bounds(links.iter().map(|link| link.weight()));
    let (slot_width, weight_width) = (bits::width_of(highest - lowest), bits::width_of(heaviest - lightest));
    let (width, width_bytes) = (slot_width + weight_width, (highest | 1).ilog2() as usize / 8 + 1);
    if FRAME_BYTES + bits::len_bytes(links.len(), width) >= links.len() * (width_bytes + W::BYTES) {
        return pack_bytes(links, width_bytes, packer);
    }
    [(IN_BITS + links.len()) as u32, lowest, slot_width].into_iter().for_each(|number| packer.number(number));
    if W::IS_STORED {
        [lightest, weight_width].into_iter().for_each(|number| packer.number(number));
    }
    let number = |link: &Link<W>| u64::from(link.saved() - lowest) | u64::from(link.weight() - lightest) << slot_width;
    bits::pack(links.iter().map(number), width, &mut packer.block);
}

/// Reads a list in bits, and makes its `links` if it `is_kept`.
#[inline]
fn unpack_bits<W: Weight>(unpacker: &mut Unpacker, links: &mut [Link<W>], is_kept: bool) -> io::Result<()> {
    let (lowest, slot_width) = (unpacker.number()?, unpacker.number()?);
    let (lightest, weight_width) = if W::IS_STORED { (unpacker.number()?, unpacker.number()?) } else { (1, 0) };
    let width = slot_width.saturating_add(weight_width);
    ensure((1..=bits::WIDTH_MAX).contains(&width) && !links.is_empty(), "a list has no such width")?;
    let bytes = unpacker.bytes(bits::len_bytes(links.len(), width))?;
    for (place, link) in links.iter_mut().enumerate().take_while(|_| is_kept) {
        let number = bits::get(bytes, place, width);
        let saved = lowest.wrapping_add((number & ((1 << slot_width) - 1)) as u32);
        *link = Link::loaded(saved, W::new(lightest.wrapping_add((number >> slot_width) as u32)));
    }
    Ok(())
}

#[inline]
fn pack_bytes<W: Weight>(links: &[Link<W>], width: usize, packer: &mut Packer) {
    packer.number((4 * links.len() + width - 1) as u32);
    let (start, stride) = (packer.block.len(), width + W::BYTES);
    // Each link is written in four bytes, and what follows covers those that it does not need.
    packer.block.resize(start + links.len() * stride + 4, 0);
    let bytes = &mut packer.block[start..];
    for (at, link) in (0..).step_by(stride).zip(links) {
        bytes[at..at + 4].copy_from_slice(&link.saved().to_le_bytes());
        bytes[at + width..][..W::BYTES].copy_from_slice(bytes_of(&{ link.weight }));
    }
    packer.block.truncate(start + links.len() * stride);
}

#[inline]
fn unpack_list<W: Weight, const WIDTH: usize>(bytes: &[u8], links: &mut [Link<W>]) {
    for (link, bytes) in links.iter_mut().zip(bytes.chunks_exact(WIDTH + W::BYTES)) {
        let mut saved = [0; 4];
        saved[..WIDTH].copy_from_slice(&bytes[..WIDTH]);
        *link = Link::loaded(u32::from_le_bytes(saved), pod_read_unaligned(&bytes[WIDTH..]));
    }
}
