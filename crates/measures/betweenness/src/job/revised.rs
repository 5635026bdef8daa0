//! A job that changes little of a graph that was searched by pairs, and so only revises those. It may be given up.

use bytemuck::Zeroable;

use super::opening::Openings;
use super::{Job, left_of};
use crate::census::{Census, Censuses, Part};
use crate::directory::{Directory, Ends};
use crate::estimate::{EXACT_VERTICES_MAX, Estimate};
use crate::layout::Purpose;
use crate::paged::Result;
use crate::plain::{CHANGE_BYTES, Retained};

/// A revision is tried if the changes are no more than this part of one cell's edges. More mostly leave too many pairs stale.
const EDGES_PER_CHANGE_MIN: u64 = 32;
/// New pairs are drawn once one edge in this many has changed. They are then spread evenly again, and their number fits the graph.
const EDGES_PER_DRIFT_MIN: u64 = 4;
/// Revisions that keep failing are tried ever more rarely, down to once in so many jobs.
const SETBACKS_PER_TRY_MAX: u64 = 32;
/// The least memory in which a revision is worth trying, besides that for the numbers of the edges' ends.
const WORKING_BYTES_MIN: usize = 256 << 10;

impl Job<'_> {
    /// Takes the retained pairs out of the share. Returns them and a window for counting the degrees, if they are to be revised.
    pub(super) fn take_retained(&mut self, openings: &Openings) -> Option<(Retained, usize)> {
        let (mut retained, total) = (self.share.retained.take()?, self.total);
        retained.drift += total.changed;
        if total.changed * self.link.cells as u64 > total.edges / EDGES_PER_CHANGE_MIN
            || retained.drift > total.edges / EDGES_PER_DRIFT_MIN
        {
            return None;
        }
        let working_bytes = WORKING_BYTES_MIN
            + openings.max(|cell| cell.tally.edges + cell.tally.removed) * Ends::<u32>::EDGE_BYTES
            + total.changed as usize * (CHANGE_BYTES + 2 * Directory::WELCOME_BYTES);
        let window_bytes = self.allowance.less(openings.max(|cell| cell.held_bytes)).window_beside(working_bytes)?;
        let setbacks = self.share.setbacks;
        self.share.setbacks += 1;
        (setbacks.is_power_of_two() || setbacks.is_multiple_of(SETBACKS_PER_TRY_MAX))
            .then_some((retained, window_bytes))
    }

    /// The store and the directory are up to date afterwards, also if it gives up.
    pub(super) async fn revise(&mut self, retained: Retained, window_bytes: usize) -> Result<Option<Estimate>> {
        let (Self { share, link, total, .. }, mut newcomers) = (&mut *self, Vec::new());
        if total.added + total.removed > 0 {
            link.set_window(window_bytes);
            share.directory.count_degrees(link, &share.store, Some(&mut newcomers)).await;
        }
        let (residents, held_bytes) = (share.directory.table(), (share.vital_bytes() + retained.bytes()) as u64);
        let sizes = [
            [residents.len(), share.store.table().len()],
            [residents.iter().filter(|resident| resident.degree > 0).count(), share.store.roads().count()],
        ];
        let parts = sizes.map(|[vertices, edges]| Part { vertices: vertices as u64, edges: edges as u64 });
        let all = link.share(parts.map(|stored| Census { stored, held_bytes, ..Census::zeroed() })).await;
        let [union, new] = [0, 1].map(|which| Censuses(all.iter().map(|both| both[which]).collect()));
        drop(all);

        let Self { share, link, total, scratch, allowance, batch, .. } = self;
        let allowance = left_of(*allowance, &union).less(total.changed as usize * CHANGE_BYTES);
        let (coin, lightest, mut revised) =
            (share.layout.coin(Purpose::Sample).with(*batch), total.lightest as u32, None);
        if new.vertices() > EXACT_VERTICES_MAX {
            let union = share.plain(&union, lightest, coin);
            revised = union.revise(link, allowance, scratch.clone(), retained, newcomers).await?;
        }
        share.store.settle();
        share.directory.settle();
        let Some(retained) = revised else { return Ok(None) };
        share.shape = new.shape();
        let estimate = share.plain(&new, lightest, coin).rank(link, allowance, scratch.clone(), &retained).await?;
        (share.retained, share.setbacks) = (Some(retained), 0);
        Ok(Some(estimate))
    }
}
