//! What a cell puts in its [tally](crate::tally).

use super::MatchingCell;
use crate::budget::{EDGE_BYTES, FREED_BYTES_MAX};
use crate::layout::Side;
use crate::search::{forest, surplus};
use crate::solver::Solved;
use crate::store::Vertices;
use crate::tally::Tally;

impl MatchingCell {
    /// What the records and edges will take after this job, with the records that asks are still to bring.
    fn stored_bytes(&self) -> u64 {
        let mut contents = self.store.contents();
        if self.job.compacts {
            contents.records = self.store.records();
        }
        self.measure.budget.stored_bytes(contents, self.job.lookups.owed())
    }

    /// The most that they can take in this job, in whatever order its updates came.
    pub(super) fn peak_bytes(&self) -> u64 {
        let stored_bytes = self.measure.budget.stored_bytes(self.store.contents(), self.job.lookups.owed());
        stored_bytes + self.job.deleted * FREED_BYTES_MAX
    }

    /// The [tally](Self::tally) of a step in which this cell has been a solver.
    pub(super) fn tally_after(&self, solved: Solved) -> Tally {
        let tally = self.tally();
        Tally {
            pairs: tally.pairs.wrapping_add(solved.gain.count),
            matching_digest: tally.matching_digest.wrapping_add(solved.gain.digest),
            solved_edges: solved.solved_edges,
            ..tally
        }
    }

    /// This cell's figures. The covers are right only while no ask, claim or colour is on its way.
    pub(super) fn tally(&self) -> Tally {
        let (store, job) = (&self.store, &self.job);
        let sum = |count: fn(&Vertices) -> u64| store.sides.iter().map(count).sum::<u64>();
        let [lefts, rights] = store.sides.each_ref().map(|side| side.table.census());
        let dirty = sum(|side| side.queues.dirty.count()) + 2 * store.broken_count();
        // A light job ends on its first tally, when the pairs that it broke may all be on their way.
        let on_their_way = if job.schedule.exchanges == 0 { job.broken - store.broken_count() } else { 0 };
        let is_left_sparse = store.is_sparse() && !job.compacts;
        Tally {
            edges: store.edges.count,
            graph_digest: store.edges.digest,
            pairs: store.pairs.count,
            matching_digest: store.pairs.digest,
            cover_by_pairs: 2 * (store.pairs.count + on_their_way) + dirty,
            cover_by_lefts: lefts.at_home + lefts.unsure,
            cover_by_rights: rights.at_home + rights.unsure,
            cover_by_forest: forest::cover(store),
            cover_by_prices: surplus::cover(store),
            cover_by_paired_lefts: job.covers[Side::Left].paired,
            cover_by_paired_rights: job.covers[Side::Right].paired,
            cover_by_cheap_lefts: job.covers[Side::Left].cheap,
            cover_by_cheap_rights: job.covers[Side::Right].cheap,
            inserted: job.inserted,
            inserted_max: job.inserted,
            broken: job.broken,
            dirty,
            chores: lefts.unsure + rights.unsure + sum(|side| side.queues.idle.count()) + u64::from(is_left_sparse),
            stored_bytes: self.stored_bytes(),
            reserved_bytes: job.inserted * EDGE_BYTES + job.admitted * self.measure.budget.vertex_bytes(),
            peak_bytes: self.peak_bytes(),
            frontier: sum(|side| side.queues.frontier.count()),
            reached: self.forest.reached,
            hits: self.forest.hits,
            forest_work: self.forest.work,
            flipped: job.flipped,
            undone: job.undone,
            ..Tally::default()
        }
    }
}
