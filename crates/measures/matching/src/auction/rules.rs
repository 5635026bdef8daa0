//! What an edge is worth to a load, and by how much a bid must beat another.

use roundhouse_model::Coin;

use super::market::TIRED_AGE;
use super::ration::Ration;
use super::refinement::Refinement;
use super::scale::Scale;
pub use crate::money::UNIT;
use crate::store::Flag;

/// A full carrier's price falls only if it is too high by more than so many steps.
pub const FALL_STEPS: u64 = 2;

/// Which bids the cells make. All cells are in the same mode.
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Mode {
    Open,
    /// Only free loads bid, and only for spare places. Every such bid gains weight, so they come to an end.
    Closing,
}

/// The rules of one exchange.
#[derive(Clone, Copy)]
pub struct Rules {
    pub mode: Mode,
    pub scale: Scale,
    /// How often the step is doubled, because a job is late.
    pub haste: u32,
    /// The same, because many pairs are being undone.
    pub heat: u32,
    /// A job that is late has none.
    pub refinement: Refinement,
    /// The graph's, or zero in a job that is late, as the proof of 2+ε comes first.
    pub switch_cost: u32,
    /// Whether updates keep coming that may bring a free carrier its load, so that it need not undo a pair to get one.
    pub is_patient: bool,
    /// Whether the last job had no updates, and whether the grid has stayed far from its bound without them. Neither in format 15.
    pub is_quiet: bool,
    pub is_searching: bool,
    /// Without one, no search rests.
    pub ration: Option<Ration>,
    /// What shows that a carrier has no spare place.
    pub taken: Flag,
    /// By how many steps a spare place leads.
    pub spare_lead: u64,
    pub coin: Coin,
}

impl Rules {
    /// Whether a free load of this `age` takes only a spare place.
    #[inline]
    pub fn is_tired(&self, age: u8) -> bool {
        self.ration.is_some() && age >= TIRED_AGE
    }

    #[inline]
    pub fn step(&self, weight: u32) -> u64 {
        self.refinement.of_step(self.scale.step(weight)) << self.haste.max(self.heat)
    }

    /// What it takes off an edge's worth to evict a load, or for a load to leave its pair.
    #[inline]
    pub fn toll(&self, weight: u32) -> u64 {
        self.scale.toll(weight, self.switch_cost)
    }

    /// What an edge would leave its load at this `price`, unless that is not worth a bid.
    ///
    /// A spare place is always worth a little, so that no load waits beside one.
    #[inline]
    pub fn worth(&self, weight: u32, price: u64, is_open: bool) -> Option<u64> {
        let worth = self.scale.value(weight).saturating_sub(price + if is_open { 0 } else { self.toll(weight) });
        match self.mode {
            _ if is_open => Some(worth.max(1)),
            #[cfg(feature = "planted-bugs")]
            Mode::Open if crate::planted::is_planted(crate::planted::Bug::NoOpenEvictions) => None,
            Mode::Open => (worth > self.step(weight) / 2).then_some(worth),
            Mode::Closing => None,
        }
    }

    /// What is added to an edge's worth when a load chooses: luck, so that equal loads spread, and some steps for a spare place.
    #[inline]
    pub fn lead(&self, weight: u32, is_open: bool, ends: [u32; 2]) -> u64 {
        let luck = self.coin.toss((u64::from(ends[0]) << 32) | u64::from(ends[1])) >> 58;
        let parts = luck + if is_open { 256 * self.spare_lead } else { 0 };
        self.step(weight) * parts
    }

    /// How much less a bidder will take than it has seen in another column.
    #[inline]
    pub fn slack(&self, weight: u32) -> u64 {
        2 * self.step(weight)
    }
}

/// The order in which a load likes its edges. A lead has finer parts than a worth.
#[inline]
pub fn rank(worth: u64, lead: u64) -> u64 {
    (worth << 8) + lead
}
