//! Passing the stores' changes on to the directory, and to the regions if they are worth keeping.

use super::Job;
use super::opening::Openings;
use crate::directory::{Directory, Ends};
use crate::place::Place;
use crate::regions::Regions;

/// New vertices only take a neighbour's place, so the order is renewed if more than one edge in this many is new.
const EDGES_PER_ADDITION_MIN: u64 = 16;
/// It also is once the edges that have come or gone since it was made are more than one in this many.
const EDGES_PER_DRIFT_MIN: u64 = 2;

impl Job<'_> {
    /// Six rounds at most if the regions are kept, and one if not, unless a window is too narrow.
    pub(super) async fn pass_on_changes(&mut self, openings: &Openings) {
        let Self { share, link, total, allowance, .. } = self;
        let (added_max, drift) = (openings.max(|cell| cell.tally.added), total.added + total.removed);
        let counting_bytes = openings.max(|cell| cell.tally.added + cell.tally.removed) * Directory::COUNTING_BYTES
            + openings.newcomers_max() * Directory::WELCOME_BYTES;
        let lookup_bytes = openings.max(|cell| cell.tally.changed) * Ends::<Place>::EDGE_BYTES;
        let working_bytes = counting_bytes + lookup_bytes + Regions::uncontracted_bytes(added_max, added_max);
        let window_bytes = allowance.less(openings.max(|cell| cell.held_bytes)).window_beside(working_bytes);
        let is_worth_keeping = |Regions { cut, .. }: &Regions| {
            total.added <= total.edges / EDGES_PER_ADDITION_MIN && cut.drift + drift <= cut.edges / EDGES_PER_DRIFT_MIN
        };
        // Regions that are not kept must be gone before anything else takes their room.
        let kept = share.regions.take().filter(is_worth_keeping).zip(window_bytes);

        if let Some((mut regions, window_bytes)) = kept {
            link.set_window(window_bytes);
            regions.cut.drift += drift;
            let mut newcomers = Vec::new();
            if drift > 0 {
                share.directory.count_degrees(link, &share.store, Some(&mut newcomers)).await;
            }
            if total.added > 0 {
                share.directory.welcome(link, newcomers).await;
            }
            let free = allowance.less(share.vital_bytes() + lookup_bytes + 2 * window_bytes);
            regions.catch_up(link, &share.store, &share.directory, free.free_bytes()).await;
            share.regions = Some(regions);
        } else if drift > 0 {
            let free = openings.granted().less(openings.max(|cell| cell.vital_bytes));
            link.set_window(free.window_beside_vital(counting_bytes));
            share.directory.count_degrees(link, &share.store, None).await;
        }
        share.store.settle();
        share.directory.settle();
    }
}
