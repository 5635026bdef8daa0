//! What the updates of the coming job have done to one cell, as far as its room depends on that.

use roundhouse_model::{FormatVersion, Op, Update};
use roundhouse_rounds::EdgeChange;

use crate::budget::Budget;
use crate::store::Contents;

/// Before this format, a new capacity passed for a new weight.
const TALLIES_REVISE_NOTHING: FormatVersion = FormatVersion(18);

#[derive(Default)]
pub struct Applied {
    pub updates: u64,
    /// Pairs from another grid.
    pub imported: u64,
    /// Edges and capacities.
    pub inserted: u64,
    pub deleted: u64,
    reweighted: u64,
    /// Changes of capacities, blocks and retirements.
    tallied: u64,
    /// The deadlines that the updates may have set.
    timed: u64,
    before: Contents,
}

impl From<Contents> for Applied {
    /// No update yet, in a store that has these contents.
    fn from(before: Contents) -> Self {
        Self { before, ..Self::default() }
    }
}

impl Applied {
    /// Counts each change of an edge on its way to `report`.
    pub fn counting(&mut self, report: &mut dyn FnMut(EdgeChange)) -> impl FnMut(EdgeChange) {
        move |change| {
            self.inserted += u64::from(change.old == 0);
            self.deleted += u64::from(change.new == 0);
            if change.old != 0 && change.new != 0 {
                *if change.tally().is_some() { &mut self.tallied } else { &mut self.reweighted } += 1;
            }
            report(change);
        }
    }

    /// Counts `updates` that have been applied, among which so many deadlines `ran_out`.
    pub fn count(&mut self, updates: &[Update], ran_out: u64) {
        self.updates += updates.len() as u64 + ran_out;
        for update in updates.iter().filter(|it| !matches!(it.op, Op::Insert | Op::Delete)) {
            self.imported += u64::from(matches!(update.op, Op::Pair | Op::ClaimedPair));
            self.inserted += u64::from(update.op == Op::Capacity && update.weight != 1);
            self.timed += u64::from(update.term().is_some()) + 2 * u64::from(update.op.blocks());
            // Time that passes is no update, or the cells would never rest.
            self.updates -= u64::from(update.op == Op::Time);
            // Nor is a tag that only helps to read an outcome, or the pairs would depend on it.
            self.updates -= u64::from(update.is_lone_tag());
        }
    }

    /// How many of the changes are more than new edges and capacities. It goes by the job's format, so only a step may ask.
    pub fn revisions(&self) -> u64 {
        let tallied = if FormatVersion::in_use() < TALLIES_REVISE_NOTHING { self.tallied } else { 0 };
        self.deleted + self.reweighted + self.imported + tallied
    }

    /// The most that a store can have taken on its way to `contents`. Records go only within a job, but links go at once.
    pub fn peak_stored_bytes(&self, budget: &Budget, contents: Contents) -> u64 {
        let with =
            |it: Contents, edges| budget.links_bytes(it.lists, it.listed_links) + edges * budget.edge_bytes_max();
        let deadlines = contents.deadlines.max(self.before.deadlines + self.timed);
        budget.vertices_bytes(Contents { deadlines, ..contents })
            + with(self.before, self.inserted).min(with(contents, self.deleted))
    }
}
