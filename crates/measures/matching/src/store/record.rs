//! What a cell knows of a vertex, in nine bytes and a weight.

use super::Slot;
use crate::money::Money;
use crate::weight::Weight;
use crate::word::packed;

/// How many groups of vertices there are, of which each goes to one solver.
pub const GROUPS: u8 = 32;

packed! {
    /// One cell's copy of a vertex's state.
    Record<W> {
        /// The smooth price that guides sampling, or zero if it has none yet.
        price: Money,
        /// The vertex's dual value as the home has it. A copy elsewhere is never higher than the home's.
        dual: Money,
        /// The dual value that this cell's edges rely on. What it has over `dual` is added to the bound here.
        local_dual: Money,
        /// The [`Flag`]s (5), the group (5), and at home the number of other cells that have a copy (6).
        bits: u16,
        /// The cost of its pair, or of a fleet's dearest. The higher it is, the better the partner's other options are.
        pair_cost: u8,
        /// The weight of its pair, unless it is a fleet.
        weight: W,
    }
}

#[derive(Clone, Copy)]
pub enum Flag {
    /// This cell is the vertex's home.
    Home = 1,
    /// The copy is up to date: this is the home, or the home has answered.
    Sure = 2,
    /// It has as many pairs as it may.
    Full = 4,
    /// Claims alone fill it, so it is out of the problem.
    Booked = 8,
    /// Its [`Usage`] is kept apart, as its capacity is not 1, or it still has more than one pair.
    Fleet = 16,
    /// This cell has a pair or a reservation of it. These two are the auction's, which has no groups.
    Holds = 32,
    /// It is a load, and what this cell has of it is a reservation.
    Reserved = 64,
}

const GROUP_SHIFT: u32 = 5;
const COPIES_SHIFT: u32 = 10;

impl<W: Weight> Record<W> {
    #[inline]
    pub fn is(self, flag: Flag) -> bool {
        self.bits & flag as u16 != 0
    }

    #[inline]
    pub fn set(&mut self, flag: Flag, on: bool) {
        self.bits = if on { self.bits | flag as u16 } else { self.bits & !(flag as u16) };
    }

    #[inline]
    pub fn is_priced(self) -> bool {
        self.price() != Money::ZERO
    }

    #[inline]
    pub fn price(self) -> Money {
        self.price
    }

    #[inline]
    pub fn dual(self) -> Money {
        self.dual
    }

    #[inline]
    pub fn local_dual(self) -> Money {
        self.local_dual
    }

    #[inline]
    pub fn group(self) -> u8 {
        (self.bits >> GROUP_SHIFT) as u8 % GROUPS
    }

    #[inline]
    pub fn set_group(&mut self, group: u8) {
        self.bits ^= u16::from(self.group() ^ group) << GROUP_SHIFT;
    }

    #[inline]
    pub fn copies(self) -> u16 {
        self.bits >> COPIES_SHIFT
    }

    #[inline]
    pub fn count_copies(&mut self, change: i16) {
        self.bits = self.bits.wrapping_add_signed(change << COPIES_SHIFT);
    }

    /// What this copy adds to the bound for each unit of capacity. All copies together add no less than any relies on.
    #[inline]
    pub fn bound_parts(self) -> u64 {
        let (dual, local) = (self.dual().parts(), self.local_dual().parts());
        if self.is(Flag::Home) { dual.max(local) } else { local.saturating_sub(dual) }
    }
}

packed! {
    /// How much of a vertex is taken.
    Usage {
        capacity: u32,
        pairs: u32,
        /// How many of the pairs are claimed.
        claims: u32,
        /// The weight of the others.
        weight: u64,
    }
}

impl Usage {
    /// Whether it is that of a vertex with one pair at most, now and later.
    pub fn is_ordinary(self) -> bool {
        self.capacity == 1 && self.pairs <= 1
    }

    /// How many unclaimed pairs it may have.
    #[inline]
    pub fn room(self) -> u32 {
        self.capacity.saturating_sub(self.claims)
    }

    /// How many more it may have. Below zero, so many must go.
    #[inline]
    pub fn spare(self) -> i64 {
        i64::from(self.capacity.max(self.claims)) - i64::from(self.pairs)
    }
}

packed! {
    /// The other end of a load's pair, in the cell that holds the pair's edge.
    ///
    /// A full cluster must take claims, so they can take no memory. But a claimed load needs no price and no dual value.
    /// Their six bytes hold most of the claim's owner, and the rest is here.
    Mate { slot_plus_one: [u8; 3], owner_rest: u16 }
}

impl Mate {
    pub fn at(slot: Slot) -> Self {
        let [low, middle, high, _] = (slot + 1).to_le_bytes();
        Self { slot_plus_one: [low, middle, high], owner_rest: 0 }
    }

    #[inline]
    pub fn slot(self) -> Option<Slot> {
        let [low, middle, high] = self.slot_plus_one;
        Slot::from_le_bytes([low, middle, high, 0]).checked_sub(1)
    }

    pub fn owner<W: Weight>(self, load: Record<W>) -> u64 {
        bytemuck::cast([load.price().0, load.dual().0, load.local_dual().0, self.owner_rest])
    }

    pub fn set_owner<W>(&mut self, load: &mut Record<W>, owner: u64) {
        let [a, b, c, rest]: [u16; 4] = bytemuck::cast(owner);
        (load.price, load.dual, load.local_dual, self.owner_rest) = (Money(a), Money(b), Money(c), rest);
    }
}
