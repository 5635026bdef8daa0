//! Room that is sure to be there, so that most inserts are judged by one comparison.
//!
//! The exact verdict adds up every node's cells, and packs them onto the others to check the [spare room](super::spare). The *headroom*
//! is by how much the reservations on each node could grow before either might fail. An insert that needs more gets the exact verdict.

use std::collections::BTreeMap;

use roundhouse_model::LayoutId;
use roundhouse_protocol::Request;

use crate::memory::needs::Depth;
use crate::memory::reservations::MARGIN_PARTS;
use crate::{ClusterState, Task};

#[derive(Debug, Default)]
pub(crate) struct Headroom {
    left_bytes: u64,
    /// For each layout, the most cells that one node has.
    cell_counts: BTreeMap<LayoutId, u64>,
}

impl Headroom {
    /// The most that any node's reservations grow, with their reserve, if each cell of `measure` takes `more_bytes`.
    fn cost_bytes(&self, measure: LayoutId, more_bytes: u64) -> u64 {
        let with_reserve = more_bytes.saturating_add(more_bytes.div_ceil(MARGIN_PARTS));
        with_reserve.saturating_mul(self.cell_counts.get(&measure).copied().unwrap_or(0))
    }
}

impl ClusterState {
    /// Whether nothing can be against the inserts of `request` for want of room.
    pub(super) fn is_within_headroom(&self, request: &Request) -> bool {
        let headroom = self.memo.headroom.get_or_init(|| self.headroom());
        let ([after_bytes, before_bytes], part) =
            (self.cell_bytes_around(request), &self.placement().measures[&request.measure]);
        let cell_bytes_max = part.graph.layout.setup.cell_bytes_max;
        after_bytes <= cell_bytes_max - self.reserve_of(cell_bytes_max, request)
            && headroom.cost_bytes(request.measure, after_bytes.saturating_sub(before_bytes)) < headroom.left_bytes
    }

    /// Takes from the headroom what `request` needs, which is about to be accepted.
    pub(crate) fn spend_headroom(&mut self, request: &Request) {
        let [after_bytes, before_bytes] = self.cell_bytes_around(request);
        if let Some(headroom) = self.memo.headroom.get_mut() {
            let cost_bytes = headroom.cost_bytes(request.measure, after_bytes.saturating_sub(before_bytes));
            headroom.left_bytes = headroom.left_bytes.saturating_sub(cost_bytes);
        }
    }

    /// The reservation of a cell after `request`, and before it. With a promise, it grows by no more than that.
    fn cell_bytes_around(&self, request: &Request) -> [u64; 2] {
        let needs = &self.layout_state(request.measure).needs;
        [&request.reserve_bytes[..], &[]]
            .map(|more| needs.own_reservation_bytes(needs.reserved_bytes(more, Depth::Past), Depth::Past))
    }

    fn headroom(&self) -> Headroom {
        let members = &self.placement_state.members;
        // Promises end when other clients write, and a verdict must not depend on that.
        if self.has_promises() {
            return Headroom::default();
        }
        let reservations = self.reservations();
        let mut cell_counts = BTreeMap::new();
        let mut left_bytes = match self.keeps_spare_room {
            true => self.sure_spare_bytes(&reservations.clone().grown_by_one_in(2 * MARGIN_PARTS)),
            false => u64::MAX,
        };
        for member in members.values() {
            let mut measures = Vec::from_iter(member.tenants(Task::Run).map(|it| it.measure));
            measures.sort_unstable();
            for cells in measures.chunk_by(PartialEq::eq) {
                let count = cell_counts.entry(cells[0]).or_insert(0);
                *count = (cells.len() as u64).max(*count);
            }
            if !measures.is_empty() {
                let quota_bytes = member.quota_bytes() - member.quota_bytes() / MARGIN_PARTS;
                left_bytes = left_bytes.min(quota_bytes.saturating_sub(reservations.on(member)));
            }
        }
        Headroom { left_bytes, cell_counts }
    }
}
