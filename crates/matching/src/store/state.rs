//! What a cell knows about one vertex, in four bytes.
//!
//! The *shared* part (status, owner, colour) is the same in every cell of the line that is sure of the vertex. It changes
//! only when a broadcast is heard, in the sender as in the others. Solvers get disjoint vertices because of that.

use crate::layout::{Position, Side};
use crate::word::packed;

/// The number that the search gives to a tree. Trees of one colour go to one solver.
pub type Colour = u16;
pub const COLOURS: u32 = 1 << 11;

/// Says of a matched vertex which free vertex has walked to it: its side, and which 31st of all hashes it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(u8);

impl Tag {
    const CLASSES: u32 = 31;

    pub fn new(side: Side, hash: u64) -> Self {
        let class = ((hash >> 32) * u64::from(Self::CLASSES)) >> 32;
        Self(((class as u8 + 1) << 1) | side as u8)
    }

    pub fn from_bits(bits: u8) -> Option<Self> {
        (bits > 1).then_some(Self(bits))
    }

    pub fn bits(self) -> u8 {
        self.0
    }

    pub fn side(self) -> Side {
        Side::BOTH[usize::from(self.0 & 1)]
    }

    /// Which of so many equal `parts` of all hashes has most of the class.
    #[inline]
    pub fn part(self, parts: u32) -> u32 {
        (u32::from(self.0 & !1) - 1) * parts / (2 * Self::CLASSES)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// New to this cell, which has yet to ask the vertex's home about it.
    Unasked,
    /// The home's answer is on its way.
    Asked,
    Free,
    Matched,
}

packed! {
    /// See the module's documentation.
    State { bits: u32 }
}

/// A run of bits in a [`State`].
#[derive(Clone, Copy)]
struct Field {
    shift: u32,
    width: u32,
}

const STATUS: Field = Field { shift: 0, width: 2 };
const OWNER: Field = Field { shift: 2, width: 5 };
const REACHED: Field = Field { shift: 7, width: 1 };
const COLOUR: Field = Field { shift: 8, width: 11 };
const SHARED: Field = Field { shift: 0, width: 19 };
const CLAIMED: Field = Field { shift: 19, width: 1 };
const HOLDERS: Field = Field { shift: 20, width: 6 };
const TAG: Field = Field { shift: 26, width: 6 };

impl State {
    /// A vertex that is new to its own home, and so to the graph.
    pub fn new_at_home() -> Self {
        Self::default().with_status(Status::Free).with(HOLDERS, 1)
    }

    #[inline]
    pub fn status(self) -> Status {
        [Status::Unasked, Status::Asked, Status::Free, Status::Matched][self.get(STATUS) as usize]
    }

    #[inline]
    pub fn is_sure(self) -> bool {
        self.get(STATUS) >= Status::Free as u32
    }

    #[inline]
    pub fn is_matched(self) -> bool {
        self.get(STATUS) == Status::Matched as u32
    }

    pub fn with_status(self, status: Status) -> Self {
        self.with(STATUS, status as u32).with(OWNER, 0).with(TAG, 0)
    }

    /// The position of the cell that holds the vertex's matched edge.
    #[inline]
    pub fn owner(self) -> Option<Position> {
        self.is_matched().then_some(self.get(OWNER) as Position)
    }

    pub fn matched_at(self, owner: Position) -> Self {
        self.with_status(Status::Matched).with(OWNER, owner.into())
    }

    /// The colour of the tree that has reached the vertex.
    #[inline]
    pub fn colour(self) -> Option<Colour> {
        (self.get(REACHED) == 1).then_some(self.get(COLOUR) as Colour)
    }

    pub fn reached_by(self, colour: Colour) -> Self {
        self.with(REACHED, 1).with(COLOUR, colour.into())
    }

    pub fn unreached(self) -> Self {
        self.with(REACHED, 0).with(COLOUR, 0).with(CLAIMED, 0)
    }

    /// The colour that this cell means to give a vertex that is not reached yet.
    pub fn promised_colour(self) -> Colour {
        self.get(COLOUR) as Colour
    }

    pub fn promised_to(self, colour: Colour) -> Self {
        self.with(COLOUR, colour.into())
    }

    /// Whether a tree has the vertex, or this cell has already asked for it on behalf of one.
    #[inline]
    pub fn is_spoken_for(self) -> bool {
        self.get(REACHED) | self.get(CLAIMED) == 1
    }

    pub fn claimed(self) -> Self {
        self.with(CLAIMED, 1)
    }

    #[inline]
    pub fn tag(self) -> Option<Tag> {
        Tag::from_bits(self.get(TAG) as u8)
    }

    pub fn with_tag(self, tag: Option<Tag>) -> Self {
        self.with(TAG, tag.map_or(0, Tag::bits).into())
    }

    pub fn shared(self) -> Self {
        Self { bits: self.get(SHARED) }
    }

    /// At the vertex's home, how many cells have a record of it, the home included. Elsewhere 0.
    pub fn holders(self) -> u32 {
        self.get(HOLDERS)
    }

    pub fn with_holders(self, holders: u32) -> Self {
        self.with(HOLDERS, holders)
    }

    #[inline]
    pub fn is_home(self) -> bool {
        self.holders() > 0
    }

    #[inline]
    fn get(self, field: Field) -> u32 {
        (self.bits >> field.shift) & ((1 << field.width) - 1)
    }

    #[inline]
    fn with(self, field: Field, value: u32) -> Self {
        debug_assert!(value < 1 << field.width);
        Self { bits: self.bits & !(((1 << field.width) - 1) << field.shift) | (value << field.shift) }
    }
}
