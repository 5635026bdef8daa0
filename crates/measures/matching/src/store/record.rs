//! What a cell knows of a vertex, in nine bytes.

use super::Slot;
use crate::money::Money;
use crate::word::packed;

pub const AGE_MAX: u8 = 7;

packed! {
    /// One cell's copy of a vertex's state.
    Record {
        /// See [`Record::ask`].
        ask_low: u32,
        ask_high: u8,
        /// See [`Record::raise`].
        raise: Money,
        /// The [`Flag`]s (7), the age (3), and at home the number of other cells that have a copy (6).
        bits: u16,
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
    /// This cell has a pair or a reservation of it.
    Holds = 32,
    /// It is a load, and what this cell has of it is a reservation.
    Reserved = 64,
}

const AGE_SHIFT: u32 = 7;
const COPIES_SHIFT: u32 = 10;

impl Record {
    /// The vertex's price, in 40 bits. All sure copies have the same. A load's is the most that it could get elsewhere.
    #[inline]
    pub fn ask(self) -> u64 {
        u64::from(self.ask_low) | (u64::from(self.ask_high) << 32)
    }

    #[inline]
    pub fn set_ask(&mut self, ask: u64) {
        (self.ask_low, self.ask_high) = (ask as u32, (ask >> 32) as u8);
    }

    /// What this cell adds to the price, so that its own edges are covered.
    #[inline]
    pub fn raise(self) -> u64 {
        self.raise.parts()
    }

    /// Of a load, how many evictions and lost bids have led to its search. Of a carrier, one more than its calls in vain.
    ///
    /// It is 0 for a vertex that an update has left free, until that has had its first chance.
    #[inline]
    pub fn age(self) -> u8 {
        (self.bits >> AGE_SHIFT) as u8 & AGE_MAX
    }

    #[inline]
    pub fn set_age(&mut self, age: u8) {
        self.bits ^= u16::from(self.age() ^ age.min(AGE_MAX)) << AGE_SHIFT;
    }

    /// Whether this cell may trade with the vertex: it knows its state, and claims have not filled it.
    #[inline]
    pub fn is_tradable(self) -> bool {
        self.is(Flag::Sure) && !self.is(Flag::Booked)
    }

    #[inline]
    pub fn is(self, flag: Flag) -> bool {
        self.bits & flag as u16 != 0
    }

    #[inline]
    pub fn set(&mut self, flag: Flag, on: bool) {
        self.bits = if on { self.bits | flag as u16 } else { self.bits & !(flag as u16) };
    }

    #[inline]
    pub fn copies(self) -> u16 {
        self.bits >> COPIES_SHIFT
    }

    #[inline]
    pub fn count_copies(&mut self, change: i16) {
        self.bits = self.bits.wrapping_add_signed(change << COPIES_SHIFT);
    }
}

packed! {
    /// How much of a vertex is taken.
    Usage {
        capacity: u32,
        pairs: u32,
        /// How many of the pairs are claimed.
        claims: u32,
        /// The places that this cell has vacated, beyond the first. It is each copy's own.
        more_vacated: u32,
    }
}

impl Usage {
    pub fn with_more_vacated(self, more_vacated: u32) -> Self {
        Self { more_vacated, ..self }
    }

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
    /// The other end of a load's published pair and its weight, in the cell that holds the pair's edge.
    ///
    /// A full cluster must take claims, so they can take no memory. But a claimed load needs no price and no raise.
    /// Six of their bytes hold most of the claim's owner, and the rest is here.
    Mate<W> { slot_plus_one: [u8; 3], owner_rest: u16, weight: W }
}

impl<W: Copy> Mate<W> {
    pub fn set_slot(&mut self, slot: Option<Slot>) {
        let [low, middle, high, _] = slot.map_or(0, |slot| slot + 1).to_le_bytes();
        self.slot_plus_one = [low, middle, high];
    }

    #[inline]
    pub fn slot(self) -> Option<Slot> {
        let [low, middle, high] = self.slot_plus_one;
        Slot::from_le_bytes([low, middle, high, 0]).checked_sub(1)
    }

    pub fn owner(self, load: Record) -> u64 {
        u64::from(load.ask_low) | (u64::from(load.raise.0) << 32) | (u64::from(self.owner_rest) << 48)
    }

    pub fn set_owner(&mut self, load: &mut Record, owner: u64) {
        (load.ask_low, load.raise, self.owner_rest) = (owner as u32, Money((owner >> 32) as u16), (owner >> 48) as u16);
    }
}
