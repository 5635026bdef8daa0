//! How hard a job works at improving the matching, and when the grid may rest. Every cell has the same copy of this.
//!
//! Effort is counted in invitations. Updates pay for some. Beyond that the search goes on for as long as it pays for itself,
//! in pairs that it improves or in a bound that falls, and dies away when it does not.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::knob::knob;
use crate::tally::Tally;

/// The hashes by which slices of the vertices are chosen go up to here.
const CIRCLE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    effort: u64,
    /// How many searches there have been.
    search_count: u64,
    /// How many jobs this one has had.
    age: u64,
    /// The hashes of the vertices whose prices the next job refreshes, and how much more has been paid for.
    slice: [u32; 2],
    slice_credit: u64,
    /// The lowest bound since the last update.
    least_bound: u64,
}

impl Pace {
    /// The invitations that a search may send in all.
    pub fn effort(&self) -> u64 {
        self.effort.max(knob!("EMIN", 512) as u64)
    }

    pub fn begins_search(&self) -> bool {
        self.age == 0
    }

    /// How many jobs this search lasts.
    ///
    /// A longer one grows deeper and narrower trees for the same effort. Nobody knows how long the paths are, so it follows
    /// the ruler sequence 1, 2, 1, 4, 1, 2, 1, 8, in which each length gets about the same number of jobs.
    fn lifetime(&self) -> u64 {
        (knob!("LIFE", 1) as u64) << (self.search_count + 1).trailing_zeros().min(knob!("DEPTH", 0) as u32)
    }

    /// The invitations of one level.
    pub fn width(&self) -> u64 {
        self.effort() / (2 * self.lifetime())
    }

    /// How many roots a search proposes.
    pub fn root_count(&self) -> u64 {
        (self.width() as f32 / knob!("ROOT", 2)) as u64
    }

    pub fn slice(&self) -> Range<u32> {
        self.slice[0]..self.slice[1]
    }

    /// Notes a job's `totals`, the pairs that it has `undone` and its `bound`. Returns whether another job would be of use.
    ///
    /// No search can use more than `effort_max`, and no job can refresh more than `records_max` records.
    pub fn advance(&mut self, totals: &Tally, undone: u64, bound: u64, effort_max: u64, records_max: u64) -> bool {
        let pairs = totals.sums.pairs;
        let fall = if totals.updates > 0 { 0 } else { self.least_bound.saturating_sub(bound) };
        self.least_bound = if totals.updates > 0 { bound } else { self.least_bound.min(bound) };
        let fruit = undone + fall / (pairs.weight / pairs.count.max(1)).max(1);
        let earned = (totals.updates as f32 * knob!("EUP", 0.1)) as u64 + fruit * knob!("EFRUIT", 32) as u64;
        self.effort = earned.max(self.effort * 7 / 8).min(effort_max);

        self.age += 1;
        if self.age == self.lifetime() {
            (self.age, self.search_count) = (0, self.search_count + 1);
        }

        // Finding a slice takes a look at every record, so small ones are saved up.
        let sweep_cost = totals.sums.edges.count + 6 * totals.records + 1;
        let width_max = (CIRCLE * records_max / totals.records.max(1)).clamp(1, CIRCLE);
        self.slice_credit =
            width_max.min(self.slice_credit + CIRCLE * self.effort() * knob!("SWEEP", 600) as u64 / sweep_cost);
        let width =
            if self.slice_credit >= width_max.min(CIRCLE / 64) { std::mem::take(&mut self.slice_credit) } else { 0 };
        let start = self.slice[1] % CIRCLE as u32;
        self.slice = [start, start + width as u32];

        totals.updates > 0 || fruit > 0 || self.effort > knob!("EMIN", 512) as u64 / 8
    }
}
