//! One end's entry for an edge.

use crate::store::Slot;
use crate::word::packed;

packed! {
    /// Six set bits, the neighbour's slot (24), and two flags.
    ///
    /// Heads and slabs hold other words among their links. None of those begins with five set bits, but a *ghost* does:
    /// it is what is left of a link, in the head of a vertex that has no more.
    Link { bits: u32 }
}

/// What may be noted on a [`Link`].
#[derive(Clone, Copy)]
pub enum Flag {
    /// The edge is a pair of the matching.
    Paired = 1,
    /// The search reached the neighbour over this edge.
    Branch = 2,
}

impl Link {
    const MARK: u32 = 0x3f << 26;
    const GHOST_MARK: u32 = 0x3e << 26;
    const FLAGS: u32 = 3;

    #[inline]
    pub(super) fn to(neighbour: Slot) -> Self {
        Self { bits: Self::MARK | (neighbour << 2) }
    }

    #[inline]
    pub fn neighbour(self) -> Slot {
        (self.bits & !Self::MARK) >> 2
    }

    #[inline]
    pub fn is(self, flag: Flag) -> bool {
        self.bits & flag as u32 != 0
    }

    #[inline]
    pub fn set(&mut self, flag: Flag, on: bool) {
        self.bits = if on { self.bits | flag as u32 } else { self.bits & !(flag as u32) };
    }

    pub(super) fn ghost_of(neighbour: Slot) -> Self {
        Self { bits: Self::GHOST_MARK | (neighbour << 2) }
    }

    /// Whether this word is a link at all.
    #[inline]
    pub(super) fn is_link(self) -> bool {
        self.bits >= Self::MARK
    }

    /// Whether it is a link or a ghost.
    #[inline]
    pub(super) fn names_neighbour(self) -> bool {
        self.bits >= Self::GHOST_MARK
    }

    /// The same with another neighbour.
    pub(super) fn moved_to(self, neighbour: Slot) -> Self {
        Self { bits: (self.bits & (Self::MARK | Self::FLAGS)) | (neighbour << 2) }
    }
}

/// Where the link to `neighbour` is among `links`, which are in no order.
#[inline]
pub(super) fn position(links: &[Link], neighbour: Slot) -> Option<usize> {
    let wanted = Link::to(neighbour).bits | Link::FLAGS;
    let is_wanted = |link: &Link| link.bits | Link::FLAGS == wanted;
    // With no early exit inside a group, the compiler compares all of it at once.
    let lacks_it = |group: &&[Link; 8]| !group.iter().fold(false, |found, link| found | is_wanted(link));
    let passed = 8 * links.as_chunks().0.iter().take_while(lacks_it).count();
    links[passed..].iter().position(is_wanted).map(|at| passed + at)
}
