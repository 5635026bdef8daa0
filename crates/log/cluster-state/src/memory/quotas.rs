//! The most memory that a graph may take, over all copies of all its cells.
//!
//! A quota only keeps inserts out, and moves that the graph does not need. It sets no room aside. A restore may pass it, since
//! the same graph can need more on another grid.

use roundhouse_model::LayoutId;
use roundhouse_plan::Policy;
use roundhouse_protocol::{CreateError, Created, Request};

use crate::memory::needs::Depth;
use crate::memory::room::may_use_reserve;
use crate::{ClusterState, FirstPlacement, NewGraph, Obstacle};

impl ClusterState {
    /// What the quota of the graph under `measure` leaves to each copy of a cell, if it is run by `policy`.
    pub(crate) fn cell_quota_bytes(&self, measure: LayoutId, policy: Policy) -> Option<u64> {
        Some(self.graph(measure).max_bytes? / (policy.grid.cell_count() * policy.copies) as u64)
    }

    /// Sets or lifts the quota of the graph called `name`, and says whether there is one.
    pub(crate) fn set_quota(&mut self, name: &str, max_bytes: Option<u64>) -> bool {
        let Some(measure) = self.find(name) else { return false };
        if std::mem::replace(&mut self.graph_mut(measure).max_bytes, max_bytes) != max_bytes {
            self.layout_state_mut(measure).needs.before_reserve_bytes = None;
            // Gateways get the quotas with the catalogue.
            self.placement_state.edit_catalogue();
        }
        true
    }

    /// As [`ClusterState::forestall`], for a graph that is to have `max_bytes`.
    pub fn forestall_within(&self, new: &NewGraph, max_bytes: Option<u64>) -> Option<Result<Created, CreateError>> {
        let other =
            self.find(&new.name).map(|measure| self.graph(measure).max_bytes).filter(|&bytes| bytes != max_bytes);
        Some(self.forestall(new)?.and_then(|created| other.map_or(Ok(created), |_| Err(CreateError::OtherQuota))))
    }

    /// Creates a graph together with its quota.
    pub(crate) fn create_within(
        &mut self,
        new: &NewGraph,
        placement: &FirstPlacement,
        max_bytes: Option<u64>,
    ) -> Result<Created, CreateError> {
        let created = self.forestall_within(new, max_bytes).unwrap_or_else(|| self.create(new, placement))?;
        self.set_quota(&new.name, max_bytes);
        Ok(created)
    }

    /// Keeps the reserve from growing with the offers that use it. `request` is about to be accepted.
    pub(crate) fn fix_reserve(&mut self, request: &Request) {
        if self.has_format_16() && !request.reserve_bytes.is_empty() {
            let needs = &mut self.layout_state_mut(request.measure).needs;
            needs.before_reserve_bytes =
                (may_use_reserve(request) && !request.is_restore()).then(|| needs.reserve_start_bytes());
        }
    }

    /// What its graph's quota has against the inserts of `request`.
    pub(crate) fn quota_obstacle(&self, request: &Request, is_freeing: bool) -> Option<Obstacle> {
        let (graph, layout_state) = (self.graph(request.measure), self.layout_state(request.measure));
        let max_bytes = graph.max_bytes?;
        let mut cell_bytes_max = self.cell_quota_bytes(request.measure, layout_state.policy)?;
        // A graph that is at its quota, or over it, takes offers and retirements, as a full cluster does.
        if may_use_reserve(request) {
            if self.has_format_16() {
                cell_bytes_max = cell_bytes_max.max(layout_state.needs.reserve_start_bytes());
            }
            cell_bytes_max = cell_bytes_max.saturating_add(cell_bytes_max / 16);
        }
        let passes = |depth| {
            layout_state
                .needs
                .own_reservation_bytes(layout_state.needs.reserved_bytes(&request.reserve_bytes, depth), depth)
                > cell_bytes_max
        };
        match passes(Depth::Settled) {
            _ if request.reserve_bytes.is_empty() || request.is_restore() => None,
            true if is_freeing => Some(Obstacle::Freeing),
            true => Some(Obstacle::Quota { max_bytes }),
            false => passes(Depth::Reserved).then_some(Obstacle::Reservations),
        }
    }
}
