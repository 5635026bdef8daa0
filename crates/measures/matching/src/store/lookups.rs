//! Finding the vertices that a line names.
//!
//! Every cell of a line looks each of them up, and in a sparse graph most find nothing. So the ids go through the index in long
//! *stretches*, which leaves enough finds for their own cache misses to overlap.

use smallvec::SmallVec;

use super::ids::STRETCH;
use super::{Slot, Store};
use crate::layout::Side;
use crate::weight::Weight;

/// The place of an item in its stretch, and the slot of its vertex.
pub type Find = (u32, Slot);

impl<W: Weight, M> Store<W, M> {
    /// Visits in order those `items` whose vertices the cell has, each with its slot.
    ///
    /// Lookups are made ahead, so `visit` must neither add nor remove a record.
    #[inline]
    pub fn for_each<T: Copy>(
        &mut self,
        side: Side,
        items: impl Iterator<Item = T>,
        id: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&mut Self, Slot, T),
    ) {
        self.for_each_stretch(side, items, id, |store, items, finds| {
            finds.iter().for_each(|&(at, slot)| visit(store, slot, items[at as usize]));
        });
    }

    /// The same for a stretch of them at a time. The records and heads of its finds are on their way.
    #[inline]
    pub fn for_each_stretch<T: Copy>(
        &mut self,
        side: Side,
        items: impl Iterator<Item = T>,
        id: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&mut Self, &[T], &[Find]),
    ) {
        in_groups_of::<STRETCH, T>(items, |items| {
            let (mut ids, mut finds) = ([0; STRETCH], [Find::default(); STRETCH]);
            ids.iter_mut().zip(items).for_each(|(it, item)| *it = id(item));
            let count = self.find_stretch(side, &ids[..items.len()], &mut finds);
            visit(self, items, &finds[..count]);
        });
    }

    #[inline(never)]
    fn find_stretch(&self, side: Side, ids: &[u64], finds: &mut [Find; STRETCH]) -> usize {
        let vertices = &self.sides[side];
        vertices.ids.find_stretch(ids, finds, |slot| vertices.prefetch(slot))
    }
}

/// Visits `items` `LEN` at a time.
#[inline]
pub fn in_groups_of<const LEN: usize, T>(items: impl Iterator<Item = T>, mut visit: impl FnMut(&[T]))
where
    [T; LEN]: smallvec::Array<Item = T>,
{
    let mut group = SmallVec::<[T; LEN]>::new();
    // The items come through nested adapters, which run far faster in `for_each` than by `next`.
    items.for_each(|item| {
        group.push(item);
        if group.len() == LEN {
            visit(&group);
            group.clear();
        }
    });
    if !group.is_empty() {
        visit(&group);
    }
}
