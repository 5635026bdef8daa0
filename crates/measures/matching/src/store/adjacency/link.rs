//! One end's entry for an edge.

use crate::store::Slot;
use crate::weight::Weight;
use crate::word::packed;

packed! {
    /// Six set bits, whether it is unsaved (1), the neighbour's slot (24), whether the edge is a pair (1), and the weight if there is one.
    ///
    /// Heads and slabs hold other words among their links. None of those begins with six set bits.
    Link<W> { bits: u32, weight: W }
}

const MARK: u32 = 0x3f << 26;
/// The last checkpoint has another link at this place of the list, or none. No link of a hub has this bit.
const UNSAVED: u32 = 1 << 25;
const PAIRED: u32 = 1;
/// What a blank begins with. As a head it passes for a lone link, and it is lower than any link.
const BLANK: u32 = 0xf0 << 24;

impl<W: Weight> Link<W> {
    #[inline]
    pub(super) fn to(neighbour: Slot, weight: W) -> Self {
        Self { bits: MARK | (neighbour << 1), weight }
    }

    /// A word that is no link.
    #[inline]
    pub(super) fn word(bits: u32) -> Self {
        Self { bits, weight: W::default() }
    }

    /// What stands for a link of this `rank` while a [mirror](super::mirror) is loaded.
    #[inline]
    pub(super) fn blank(rank: u32) -> Self {
        Self::word(BLANK | rank)
    }

    #[inline]
    pub(super) fn is_blank(self) -> bool {
        (BLANK..MARK).contains(&{ self.bits })
    }

    #[inline]
    pub fn neighbour(self) -> Slot {
        self.saved() >> 1
    }

    #[inline]
    pub fn weight(self) -> u32 {
        self.weight.get()
    }

    #[inline]
    pub fn is_paired(self) -> bool {
        self.bits & PAIRED != 0
    }

    #[inline]
    pub fn set_paired(&mut self, is_paired: bool) {
        self.bits = (self.bits & !PAIRED) | u32::from(is_paired);
    }

    #[inline]
    pub(super) fn is_link(self) -> bool {
        self.bits >= MARK
    }

    /// Its neighbour and whether it is a pair, in a number that rises with the neighbour.
    #[inline]
    pub(super) fn saved(self) -> u32 {
        self.bits & !(MARK | UNSAVED)
    }

    #[inline]
    pub(super) fn is_unsaved(self) -> bool {
        self.bits & UNSAVED != 0
    }

    #[inline]
    pub(super) fn set_unsaved(&mut self, is_unsaved: bool) {
        self.bits = (self.bits & !UNSAVED) | if is_unsaved { UNSAVED } else { 0 };
    }

    #[inline]
    pub(super) fn loaded(saved: u32, weight: W) -> Self {
        Self { bits: MARK | saved, weight }
    }

    /// The same with another neighbour.
    pub(super) fn moved_to(self, neighbour: Slot) -> Self {
        Self { bits: (self.bits & (MARK | UNSAVED | PAIRED)) | (neighbour << 1), ..self }
    }
}

/// Where the link to `neighbour` is among `links`, which are in no order.
#[inline]
pub(super) fn position<W: Weight>(links: &[Link<W>], neighbour: Slot) -> Option<usize> {
    let wanted = MARK | UNSAVED | (neighbour << 1) | PAIRED;
    let is_wanted = |link: &Link<W>| link.bits | (UNSAVED | PAIRED) == wanted;
    // With no early exit inside a group, the compiler compares all of it at once.
    let lacks_it = |group: &&[Link<W>; 8]| !group.iter().fold(false, |found, link| found | is_wanted(link));
    let passed = 8 * links.as_chunks().0.iter().take_while(lacks_it).count();
    links[passed..].iter().position(is_wanted).map(|at| passed + at)
}
