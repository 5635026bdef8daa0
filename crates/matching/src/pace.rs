//! How hard a job works at improving the matching, and when the grid may rest. Every cell has the same copy of this.
//!
//! Effort is counted in invitations, and follows what it gains. So it rises after a load or a storm, settles in a stream
//! where a further invitation no longer pays, and dies away when nothing is left to find.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::knob::knob;
use crate::tally::Tally;

/// The hashes by which slices of the vertices are chosen go up to here.
const CIRCLE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    effort: u64,
    /// The hashes of the vertices whose prices the next job refreshes, and how much more has been paid for.
    slice: [u32; 2],
    slice_credit: u64,
    last_bound: u64,
}

impl Pace {
    /// The invitations of each of a search's two levels.
    pub fn width(&self) -> u64 {
        self.effort.max(knob!("EMIN", 256) as u64)
    }

    pub fn last_bound(&self) -> u64 {
        self.last_bound
    }

    pub fn slice(&self) -> Range<u32> {
        self.slice[0]..self.slice[1]
    }

    /// Notes a job's `totals`, the weight that it has `gained` and its `bound`. Returns whether another would be of use.
    ///
    /// No search can use more than `effort_max`, and no job can refresh more than `records_max` records.
    pub fn advance(&mut self, totals: &Tally, gained: u64, bound: u64, effort_max: u64, records_max: u64) -> bool {
        let (pairs, is_idle) = (totals.sums.pairs, totals.updates == 0);
        let fall = if is_idle { self.last_bound.saturating_sub(bound) } else { 0 };
        self.last_bound = bound;
        let effort_per_pair = if is_idle { knob!("EIDLE", 256) } else { knob!("EFRUIT", 8) } as u64;
        let earned = u128::from(gained + fall) * u128::from(effort_per_pair * pairs.count) / u128::from(pairs.weight.max(1));
        self.effort = (earned.min(effort_max.into()) as u64).max(self.effort - self.effort.div_ceil(knob!("DECAY", 8) as u64));

        // Finding a slice takes a look at every record, so small ones are saved up.
        let sweep_cost = totals.sums.edges.count + 6 * totals.records + 1;
        let width_max = (CIRCLE * records_max / totals.records.max(1)).clamp(1, CIRCLE);
        self.slice_credit += CIRCLE * self.width() * knob!("SWEEP", 600) as u64 / sweep_cost;
        let is_due = self.slice_credit >= width_max.min(CIRCLE / 64);
        let width = if is_due { std::mem::take(&mut self.slice_credit).min(width_max) } else { 0 };
        let start = self.slice[1] % CIRCLE as u32;
        self.slice = [start, start + width as u32];

        !is_idle || gained > 0 || self.effort > knob!("EMIN", 256) as u64 / 8
    }
}
