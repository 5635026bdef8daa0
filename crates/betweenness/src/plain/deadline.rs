//! Keeping searches that go out and come back, pass after pass, within their rounds.
//!
//! The log cannot be cut while a job runs. So a search that is too deep turns back, and widens the bound instead.

use crate::effort::Effort;
use crate::link::Link;

/// The exchange of the job by which the last pass should be back.
#[derive(Clone, Copy)]
pub(super) struct Deadline(u32);

impl Deadline {
    pub fn new(link: &Link, effort: Effort) -> Self {
        Self(link.exchanges().saturating_add(effort.rounds_max))
    }

    /// Whether a pass that `began` at that exchange must turn back now. The way back takes as long again.
    pub fn turns_back(self, link: &Link, began: u32) -> bool {
        2 * link.exchanges() - began >= self.0
    }

    /// Whether there is time for a pass that is somewhat longer than the one that `began` then and has just ended.
    pub fn allows_another(self, link: &Link, began: u32) -> bool {
        link.exchanges() + (link.exchanges() - began) * 5 / 4 < self.0
    }
}
