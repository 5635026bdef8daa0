//! The links of one side in a checkpoint: vertex by vertex, in their order.
//!
//! Where a list lies in its slab is not saved, as nothing that a cell computes depends on it. A list's links take as many
//! bytes as the highest slot among them needs, and a hub's only the step from one neighbour to the next.

use std::io;
use std::ops::Range;

use bytemuck::{bytes_of, pod_read_unaligned};
use roundhouse_rounds::{Stripes, Unsaved, ensure};

use super::hub::LEAF_LEN_MAX;
use super::slab::{LIST_LEN_MAX, slab_for};
use super::{Adjacency, Link, Place};
use crate::store::Slot;
use crate::store::changes::{Packer, Striped, Unpacker};
use crate::store::paged::Paged;
use crate::weight::Weight;

/// What a link usually takes beside its weight, and a vertex beside its links.
const LINK_BYTES: u64 = 3;
const VERTEX_BYTES: u64 = 2;

impl<W: Weight> Striped for Adjacency<W> {
    fn unsaved(&self) -> Unsaved {
        let link_bytes = LINK_BYTES + W::BYTES as u64;
        Unsaved {
            changed_bytes: self.changes.count() * VERTEX_BYTES + self.changed_links * link_bytes,
            whole_bytes: u64::from(self.slots()) + self.link_count * link_bytes,
        }
    }

    fn len(&self) -> Slot {
        self.slots()
    }

    fn loaded_count(&self) -> u64 {
        self.changes.count()
    }

    fn forget_changes(&mut self) {
        self.changes.forget();
        self.changed_links = 0;
    }

    fn begin_loading(&mut self, len: Slot) {
        self.heads = Paged::zeroed(len);
        self.changes.fit(len);
    }

    fn save(&self, stripes: Stripes, packer: &mut Packer) -> io::Result<()> {
        let prefetch = |run: Range<Slot>, has_heads| match has_heads {
            false => self.prefetch_head(run.start),
            true => run.for_each(|slot| self.prefetch_links(slot, 0)),
        };
        self.changes.save(self.slots(), stripes, packer, prefetch, |run, packer| {
            for slot in run {
                match self.place(slot) {
                    Place::Hub { at } => self.pack_hub(at, packer)?,
                    _ => pack_list(self.links(slot).run.as_slice(), packer),
                }
                packer.end_item()?;
            }
            Ok(())
        })
    }

    fn load(&mut self, unpacker: &mut Unpacker) -> io::Result<()> {
        let (mut changes, mut links) = (std::mem::take(&mut self.changes), [Link::default(); LEAF_LEN_MAX]);
        let loaded = changes.load(self.slots(), unpacker, |slot, is_kept, unpacker| {
            let (len, width) = match unpacker.number()? as usize {
                0 => return Ok(()),
                shape if shape / 4 == Place::HUB_LEN => {
                    return self.unpack_hub(is_kept.then_some(slot), unpacker, &mut links);
                }
                shape => (shape / 4, shape % 4 + 1),
            };
            ensure((1..=LIST_LEN_MAX).contains(&len), "a list is empty or too long")?;
            let bytes = unpacker.bytes(len * (width + W::BYTES))?;
            if is_kept {
                match width {
                    1 => unpack_list::<W, 1>(bytes, &mut links),
                    2 => unpack_list::<W, 2>(bytes, &mut links),
                    3 => unpack_list::<W, 3>(bytes, &mut links),
                    _ => unpack_list::<W, 4>(bytes, &mut links),
                }
                self.link_count += len as u64;
                match len {
                    1 => self.set_lone(slot, links[0]),
                    _ => self.heads[slot] = Place::head(len, self.slabs[slab_for(len)].add(slot, &links[..len])),
                }
            }
            Ok(())
        });
        self.changes = changes;
        loaded
    }
}

impl<W: Weight> Adjacency<W> {
    fn pack_hub(&self, hub: usize, packer: &mut Packer) -> io::Result<()> {
        packer.number(4 * Place::HUB_LEN as u32);
        for (floor, links) in self.hubs.floors(hub).zip(self.hubs.leaves(hub)) {
            packer.number(links.len() as u32);
            packer.number(floor);
            let mut last = 0;
            for link in links {
                packer.number(link.saved() - std::mem::replace(&mut last, link.saved()));
                packer.block.extend_from_slice(bytes_of(&{ link.weight }));
            }
            packer.end_item()?;
        }
        packer.number(0);
        Ok(())
    }

    /// Reads a hub, and gives it to `slot` if there is one.
    fn unpack_hub(&mut self, slot: Option<Slot>, unpacker: &mut Unpacker, links: &mut [Link<W>]) -> io::Result<()> {
        let hub = slot.map(|slot| (slot, self.hubs.add_bare_hub(slot)));
        while let len @ 1.. = unpacker.number()? as usize {
            ensure(len <= LEAF_LEN_MAX, "a leaf is too long")?;
            let (floor, mut saved) = (unpacker.number()?, 0u32);
            for link in &mut links[..len] {
                saved = saved.wrapping_add(unpacker.number()?);
                let weight = if W::IS_STORED { pod_read_unaligned(unpacker.bytes(W::BYTES)?) } else { W::default() };
                *link = Link::loaded(saved, weight);
            }
            if let Some((slot, at)) = hub {
                self.hubs.append_leaf(at as usize, floor, &links[..len]);
                (self.heads[slot], self.link_count) = (Place::head(Place::HUB_LEN, at), self.link_count + len as u64);
            }
        }
        Ok(())
    }
}

#[inline]
fn pack_list<W: Weight>(links: &[Link<W>], packer: &mut Packer) {
    let highest = links.iter().fold(0, |bits, link| bits | link.saved());
    let width = (highest | 1).ilog2() as usize / 8 + 1;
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
