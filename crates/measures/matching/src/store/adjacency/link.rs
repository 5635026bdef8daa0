//! One end's entry for an edge.

use crate::store::Slot;
use crate::weight::Weight;
use crate::word::packed;

packed! {
    /// The neighbour's slot (23), whether the edge is a pair (1), and the weight if there is one.
    Link<W> { low: u16, high: u8, weight: W }
}

packed! {
    /// A vertex's only link or the number of its list, and which of those it is.
    Head<W> { link: Link<W>, kind: u8 }
}

const PAIRED: u32 = 1;

impl<W: Weight> Link<W> {
    #[inline]
    pub(super) fn to(neighbour: Slot, weight: W) -> Self {
        Self::loaded(neighbour << 1, weight)
    }

    /// A word that is no link.
    #[inline]
    pub(super) fn word(bits: u32) -> Self {
        Self::loaded(bits, W::default())
    }

    #[inline]
    pub fn neighbour(self) -> Slot {
        self.bits() >> 1
    }

    #[inline]
    pub fn weight(self) -> u32 {
        self.weight.get()
    }

    #[inline]
    pub fn is_paired(self) -> bool {
        self.bits() & PAIRED != 0
    }

    #[inline]
    pub fn set_paired(&mut self, is_paired: bool) {
        self.low = (self.low & !1) | u16::from(is_paired);
    }

    #[inline]
    pub(super) fn bits(self) -> u32 {
        u32::from(self.low) | (u32::from(self.high) << 16)
    }

    /// Its neighbour and whether it is a pair, in a number that rises with the neighbour.
    #[inline]
    pub(super) fn saved(self) -> u32 {
        self.bits()
    }

    #[inline]
    pub(super) fn loaded(saved: u32, weight: W) -> Self {
        Self { low: saved as u16, high: (saved >> 16) as u8, weight }
    }

    /// The same with another neighbour.
    pub(super) fn moved_to(self, neighbour: Slot) -> Self {
        Self::loaded((self.bits() & PAIRED) | (neighbour << 1), self.weight)
    }
}

/// Where the link to `neighbour` is among `links`, which are in no order.
#[inline]
pub(super) fn position<W: Weight>(links: &[Link<W>], neighbour: Slot) -> Option<usize> {
    let wanted = (neighbour << 1) | PAIRED;
    let is_wanted = |link: &Link<W>| link.bits() | PAIRED == wanted;
    // With no early exit inside a group, the compiler compares all of it at once.
    let lacks_it = |group: &&[Link<W>; 8]| !group.iter().fold(false, |found, link| found | is_wanted(link));
    let passed = 8 * links.as_chunks().0.iter().take_while(lacks_it).count();
    links[passed..].iter().position(is_wanted).map(|at| passed + at)
}

impl<W: Weight> Head<W> {
    #[inline]
    pub(super) fn lone(&self) -> &Link<W> {
        bytemuck::from_bytes(&bytemuck::bytes_of(self)[..size_of::<Link<W>>()])
    }

    #[inline]
    pub(super) fn lone_mut(&mut self) -> &mut Link<W> {
        bytemuck::from_bytes_mut(&mut bytemuck::bytes_of_mut(self)[..size_of::<Link<W>>()])
    }
}
