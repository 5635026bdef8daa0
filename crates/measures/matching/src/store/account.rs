//! Sums over one side's records, which every change of a record keeps current.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::{Flag, Record, Usage};
use crate::money::UNIT;
use crate::weight::Weight;

/// Without weights, the carriers whose values pass a threshold and the loads whose values pass the rest to 1 cover all edges.
/// The best of so many thresholds takes the auction's steps out of the bound.
pub const THRESHOLDS: usize = 16;

/// One side's dual values, each times its vertex's room.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Pod, Zeroable)]
#[repr(C)]
pub struct Duals {
    pub sum: i128,
    /// The room of all vertices, once the number of records is added. A copy that its home may not know yet counts as a vertex.
    pub room: i128,
    /// How many pass just one threshold, just two, and so on.
    pub passing: [i64; THRESHOLDS],
}

impl Duals {
    /// Counts a copy. The home's counts from zero, and any other from the price.
    #[inline]
    pub fn count<W: Weight>(&mut self, record: Record, times: i64) {
        let (from, to) = (if record.is(Flag::Home) { 0 } else { record.ask() }, record.ask() + record.raise());
        self.sum += i128::from(times) * i128::from(to - from);
        if !W::IS_STORED && from < to {
            // The thresholds lie just under the middles of their sixteenths, so two that belong together add up to under 1.
            let width = UNIT / THRESHOLDS as u64;
            for (value, times) in [(from, -times), (to, times)] {
                if let Some(last) = (((value + width / 2) / width) as usize).min(THRESHOLDS).checked_sub(1) {
                    self.passing[last] += times;
                }
            }
        }
    }

    pub fn with_records(self, count: u32) -> Self {
        Self { room: self.room + i128::from(count), ..self }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            sum: self.sum + other.sum,
            room: self.room + other.room,
            passing: std::array::from_fn(|at| self.passing[at] + other.passing[at]),
        }
    }
}

/// Sums over one side's records.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Account {
    pub duals: Duals,
    /// The places that the lines have given out, of the vertices whose home this is.
    pub issued: i64,
    /// The loads with [`Flag::Reserved`].
    pub reserved: i64,
    /// The vacated places of fleets, beyond the first of each.
    pub more_vacated: i64,
}

impl Account {
    /// Adds a record (1), or takes it off (−1).
    #[inline]
    pub fn count<W: Weight>(&mut self, record: Record, usage: Usage, sign: i64) {
        self.duals.count::<W>(record, sign * i64::from(usage.room()));
        let room = if record.is(Flag::Home) { i64::from(usage.room()) } else { (!record.is(Flag::Sure)).into() };
        self.duals.room += i128::from(sign * (room - 1));
        self.issued += sign * i64::from(if record.is(Flag::Home) { usage.pairs } else { 0 });
        self.reserved += sign * i64::from(record.is(Flag::Reserved));
        self.more_vacated += sign * i64::from(usage.more_vacated);
    }
}
