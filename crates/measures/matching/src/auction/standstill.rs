//! Telling when a job has stopped moving.

use super::totals::Totals;

/// A job has come to a standstill after so many cuts in which nothing has moved.
const STANDSTILL_CUTS: u32 = 512;

/// Counts the cuts that have had the same pairs and bound, and no less left to do than an earlier one of them.
#[derive(Default)]
pub struct Standstill {
    figures: [u64; 2],
    least_left: u64,
    cuts: u32,
}

impl Standstill {
    pub fn note(&mut self, totals: &Totals, bound: u64) {
        let (figures, left) = ([totals.sums.pairs.digest, bound], totals.counts.work + totals.counts.idle);
        let is_sending = totals.counts.backlog + totals.counts.untold > 0;
        match figures == self.figures && left >= self.least_left && !is_sending {
            true => self.cuts += 1,
            false => *self = Self { figures, least_left: left, cuts: 0 },
        }
    }

    pub fn has_come(&self) -> bool {
        self.cuts >= STANDSTILL_CUTS
    }
}
