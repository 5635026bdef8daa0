//! Where the log may be cut.
//!
//! The log can only be cut where its nodes saved the cluster state, and that must be arranged as the entry is applied. So
//! *cut points* are laid down ahead, and the newest one before every entry that is still needed becomes the *cut*.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// The most cut points ahead of the cut, each of which is a file on every log node. No more are laid until it moves.
const POINTS_MAX: usize = 16;

/// The end of one entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Point {
    pub index: u64,
    /// The weight of all entries ever, through this one.
    pub bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cuts {
    pub cut: Point,
    ahead: VecDeque<Point>,
}

impl Cuts {
    pub fn newest(&self) -> Point {
        self.ahead.back().copied().unwrap_or(self.cut)
    }

    /// Where the cut would move to, if anywhere, were `first_needed` the oldest entry to keep.
    pub fn newest_before(&self, first_needed: u64) -> Option<u64> {
        self.ahead.iter().map(|point| point.index).rfind(|&index| index < first_needed)
    }

    /// Makes the entry that is being applied a cut point, unless there are too many.
    pub fn lay(&mut self, end: Point) {
        if self.ahead.len() < POINTS_MAX && self.newest() != end {
            self.ahead.push_back(end);
        }
    }

    /// Moves the cut as far as it can while keeping the entry `first_needed`.
    pub fn advance(&mut self, first_needed: u64) {
        let count = self.ahead.partition_point(|point| point.index < first_needed);
        self.cut = self.ahead.drain(..count).next_back().unwrap_or(self.cut);
    }
}
