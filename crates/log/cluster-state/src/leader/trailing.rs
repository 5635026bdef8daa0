//! Spacing batches out for a replica that trails, so that a slower machine keeps its cells and can take over at once.
//!
//! Results go at the pace of each cell's faster replica. Left alone, the other would fall ever further behind, and results would
//! wait for all of that after a fault. The cells rest the longer the further it trails, so it settles where it just keeps pace.
//! See journal/trailing-replicas.md.

use std::collections::BTreeMap;

use roundhouse_model::{LayoutId, NodeId};

use super::Survey;
use crate::Task;

/// A node with less of a graph than this catches up in a moment, or is cheap to replace.
const HELD_BYTES_MIN: u64 = 64 << 20;
/// A replica may trail by this much, beyond the job that the others have just ended.
const FREE_MS: u64 = 200;
/// For each further step the cells rest a fifth of the time that they work, and at most as long. That is before it counts as behind.
const STEP_MS: u64 = 200;
const STEP_COUNT: u64 = 5;

impl Survey<'_> {
    /// For each graph with a replica that trails: how long its cells should rest, in percent of the time that they work.
    pub(super) fn rests_percent(&self) -> BTreeMap<LayoutId, u64> {
        let mut rests = BTreeMap::new();
        for &node in self.cluster_state.placement_state.members.keys().filter(|&&it| self.is_reliable(it, Task::Run)) {
            for (measure, percent) in self.rests_for(node) {
                rests.entry(measure).and_modify(|it: &mut u64| *it = percent.max(*it)).or_insert(percent);
            }
        }
        rests
    }

    /// The same for each cell in which `node` trails. One that it is still loading would gain nothing.
    fn rests_for(&self, node: NodeId) -> impl Iterator<Item = (LayoutId, u64)> {
        let cluster_state = self.cluster_state;
        let cells =
            || cluster_state.placement_state.members[&node].assignments.iter().filter(|it| it.task == Task::Run);
        let mut held_bytes = BTreeMap::<_, u64>::new();
        for cell in cells() {
            *held_bytes.entry(cell.measure).or_default() +=
                cluster_state.layout_state(cell.measure).needs.settled_bytes();
        }
        cells().filter(move |it| held_bytes[&it.measure] >= HELD_BYTES_MIN).filter_map(move |&cell| {
            let (reached, heard_ms) = (self.reached(node, cell)?, self.roll.heard(node)?.at_ms);
            let trails = |step: &u64| {
                let past_ms = heard_ms.saturating_sub(FREE_MS + step * STEP_MS);
                reached.next() < cluster_state.newest_at(cell.measure, past_ms)
            };
            let count = (0..STEP_COUNT).take_while(trails).count() as u64;
            (count > 0).then_some((cell.measure, 100 * count / STEP_COUNT))
        })
    }
}
