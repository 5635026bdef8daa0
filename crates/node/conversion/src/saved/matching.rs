//! A saved cell of the matching: a head, each left vertex's partner, and then the left side and the right one.
//!
//! A side numbers its vertices by *slots*. It has their ids, their records, their *links* to the other side's slots, some
//! sets of slots, and the capacities other than 1.

use std::io;

use roundhouse_model::Update;
use roundhouse_store::checkpoint::SavedCell;

use super::{Input, Visit, invalid};
use crate::OVERBOOKED_CAPACITY;

const FORMAT_BYTES: u64 = 8;
const REFUSAL_BYTES: u64 = 17;
const SUMS_BYTES: u64 = 96;
/// How many links the lists of each size have room for.
const LIST_ROOMS: [u32; 20] = [2, 3, 4, 5, 7, 9, 12, 15, 19, 24, 30, 38, 48, 60, 75, 94, 118, 148, 185, 232];
/// These bits tell a link from the other words among which it lies. The slot follows, and then one bit more.
const LINK_MARK: u32 = 0x7f << 25;
const SLOT_SETS: usize = 12;
/// A set has a bit for each slot, up to a multiple of this.
const SLOT_SET_STEP: u64 = 2048;
/// The flag of a claimed left vertex, in the seventh byte of its record. The six before it then begin the owner.
const CLAIMED: u8 = 8;

/// What is needed of one side, by slot.
struct Side {
    ids: Vec<u64>,
    owners: Vec<(u32, [u8; 6])>,
    capacities: Vec<(u32, u32)>,
}

struct Reader {
    input: Input,
    is_weighted: bool,
}

/// The left side's links come before the right side's ids, so the cell is read twice. Its edges are never in memory.
pub(super) fn read(cell: &SavedCell, is_weighted: bool, visit: Visit) -> io::Result<()> {
    let mut reader = Reader::after_head(cell, is_weighted)?;
    // Three bytes of the partner's slot plus one, and the last two of the owner.
    let partners = reader.input.list(Input::bytes::<5>)?;
    let (left, right) = (reader.side()?, reader.side()?);
    for (slot, [low, middle, high, g, h]) in (0..).zip(partners) {
        let Some(partner) = u32::from_le_bytes([low, middle, high, 0]).checked_sub(1) else { continue };
        let (src, dst) = (left.id(slot)?, right.id(partner)?);
        visit(match left.owners.binary_search_by_key(&slot, |it| it.0).map(|at| left.owners[at].1) {
            Ok([a, b, c, d, e, f]) => Update::claimed_pair(src, dst, u64::from_le_bytes([a, b, c, d, e, f, g, h])),
            Err(_) => Update::pair(src, dst),
        })?;
    }
    for &(slot, capacity) in &right.capacities {
        visit(Update::capacity(right.id(slot)?, if capacity == 1 { OVERBOOKED_CAPACITY } else { capacity }))?;
    }

    let mut reader = Reader::after_head(cell, is_weighted)?;
    let record_bytes = if is_weighted { 13 } else { 9 };
    [5, 8, record_bytes].into_iter().try_for_each(|item_bytes| reader.input.skip_list(item_bytes))?;
    reader.links(&mut |slot, other, weight| visit(Update::weighted(left.id(slot)?, right.id(other)?, weight)))
}

impl Side {
    fn id(&self, slot: u32) -> io::Result<u64> {
        self.ids.get(slot as usize).copied().ok_or_else(invalid)
    }
}

/// Takes a slot, the other side's slot, and a weight.
type VisitLink<'a> = &'a mut dyn FnMut(u32, u32, u32) -> io::Result<()>;

impl Reader {
    fn after_head(cell: &SavedCell, is_weighted: bool) -> io::Result<Self> {
        let mut input = Input::of(cell);
        input.skip(FORMAT_BYTES)?;
        input.skip_list(1)?;
        input.skip_list(REFUSAL_BYTES)?;
        input.skip(SUMS_BYTES)?;
        Ok(Self { input, is_weighted })
    }

    fn weight(&mut self) -> io::Result<u32> {
        if self.is_weighted { self.input.u32() } else { Ok(1) }
    }

    fn side(&mut self) -> io::Result<Side> {
        let (ids, mut owners) = (self.input.list(Input::u64)?, Vec::new());
        for slot in 0..self.input.u32()? {
            let ([owner @ .., flags, _, _], _) = (self.input.bytes::<9>()?, self.weight()?);
            owners.extend((flags & CLAIMED != 0).then_some((slot, owner)));
        }
        self.links(&mut |_, _, _| Ok(()))?;
        let input = &mut self.input;
        for _ in 0..SLOT_SETS {
            if let (1.., _cursor) = (input.u32()?, input.u32()?) {
                input.skip((ids.len() as u64).next_multiple_of(SLOT_SET_STEP) / 8)?;
            }
        }
        let counts = input.list(Input::bytes::<1>)?;
        let (_, _, count): (u128, u64, u32) = postcard::from_bytes(counts.as_flattened()).map_err(|_| invalid())?;
        let capacity = |_| {
            let slot_and_capacity = (input.u32()?, input.u32()?);
            input.bytes::<16>().map(|_usage| slot_and_capacity)
        };
        Ok(Side { ids, owners, capacities: (0..count).map(capacity).collect::<io::Result<_>>()? })
    }

    /// A vertex with one link has it in a word of its own, one with up to 232 has a list, and any other has leaves.
    fn links(&mut self, visit: VisitLink) -> io::Result<()> {
        (0..self.input.u32()?).try_for_each(|slot| self.words(slot, 1, visit))?;
        for room in LIST_ROOMS {
            for _ in 0..self.input.u32()? {
                let (slot, _) = (self.input.u32()?, self.weight()?);
                self.words(slot, room, visit)?;
            }
        }
        for _ in 0..self.input.u32()? {
            let slot = self.input.u32()?;
            for _ in 0..self.input.u32()? {
                let (_floor, count) = (self.input.u32()?, self.input.u32()?);
                self.words(slot, count, visit)?;
            }
        }
        Ok(())
    }

    fn words(&mut self, slot: u32, count: u32, visit: VisitLink) -> io::Result<()> {
        (0..count).try_for_each(|_| match (self.input.u32()?, self.weight()?) {
            (word @ LINK_MARK.., weight) => visit(slot, (word & !LINK_MARK) >> 1, weight),
            _ => Ok(()),
        })
    }
}
