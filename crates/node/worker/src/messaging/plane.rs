//! The nodes that one copy exchanges messages with, worked out once for each placement.

use std::sync::{Arc, Weak};

use roundhouse_model::{CellId, LayoutId, NodeId};
use roundhouse_protocol::{Placement, Sender};

use super::post::GRACE;
use crate::handle::CopyHandle;
use crate::shared::Shared;

/// The copies at the same position in the placement as this one. On a calm day its messages stay among them.
#[derive(Default)]
pub(super) struct Plane {
    /// Its version would not do, as one with stand-ins for a missing log node has the same.
    placement: Weak<Placement>,
    /// The other copies of the same sender.
    pub(super) twins: Vec<NodeId>,
    /// Whether it shares the posting with them.
    pub(super) is_paired: bool,
    /// Whether it stands in for them as soon as that pays, and tells them.
    pub(super) races: bool,
    /// Whether it competes for cores with the first of them, and should let that go ahead.
    pub(super) gives_way: bool,
    /// One for each of the copy's receivers.
    pub(super) ways: Vec<Way>,
    /// The nodes that send this one next to nothing but a round's messages, each with the cell that it runs.
    pub(super) quiet: Vec<(NodeId, Sender)>,
}

/// The copies of one receiver.
pub(super) struct Way {
    pub(super) to: CellId,
    /// Those that this copy always posts to.
    pub(super) partners: Vec<NodeId>,
    /// Those that its cell's other replicas post to.
    pub(super) others: Vec<NodeId>,
}

impl Plane {
    /// Follows the newest placement.
    pub(super) fn refresh(&mut self, shared: &Shared, handle: &CopyHandle) {
        shared.with_whole_placement(|placement| {
            if self.placement.as_ptr() != Arc::as_ptr(placement) && placement.measures.contains_key(&handle.measure) {
                *self = Self::new(placement, shared, handle);
            }
        });
    }

    fn new(placement: &Arc<Placement>, shared: &Shared, handle: &CopyHandle) -> Self {
        let (here, part) = (shared.host.id(), &placement.measures[&handle.measure]);
        let copies = part.copies(handle.sender);
        // On a slow network the word between replicas, which is held like any message, would always come too late.
        let place = copies.iter().position(|&node| node == here);
        let place = place.filter(|_| copies.len() > 1 && shared.round_delay < GRACE);
        let way = |&to: &CellId| match (part.copies(Sender::Cell(to)), place) {
            (all, Some(place)) if all.len() == copies.len() => {
                Way { to, partners: vec![all[place]], others: [&all[..place], &all[place + 1..]].concat() }
            }
            (all, _) => Way { to, partners: all.to_vec(), others: Vec::new() },
        };
        let ways: Vec<_> = handle.receivers.iter().map(way).collect();
        let twins: Vec<_> = copies.iter().copied().filter(|&node| node != here).collect();

        let partners = ways.iter().flat_map(|way| way.partners.iter().map(|&node| (node, Sender::Cell(way.to))));
        let nodes =
            partners.filter(|&(_, cell)| cell != handle.sender).chain(twins.iter().map(|&it| (it, handle.sender)));
        let may_doze = is_first_cell(placement, here, handle.measure);
        let quiet = nodes.filter(|&(node, _)| may_doze && is_only_worker(placement, node)).collect();
        let gives_way = shared.is_crowded && copies.first() != Some(&here);
        let (is_paired, races) = (place.is_some(), place.is_some() && shared.is_large && !shared.is_crowded);
        Self { placement: Arc::downgrade(placement), twins, is_paired, races, gives_way, ways, quiet }
    }
}

/// Clients wait for the log and the gateways, so nothing to them or from them is ever held up.
fn is_only_worker(placement: &Placement, node: NodeId) -> bool {
    let entry = placement.nodes.binary_search_by_key(&node, |entry| entry.id).map(|place| &placement.nodes[place]);
    entry.is_ok_and(|entry| entry.roles.is_only_worker())
}

/// Whether `node` runs no other cell of `measure` or of an earlier one. Only one cell can say when a node sleeps, and
/// with two of one grid it could sleep through a message without which the awaited one is never sent.
fn is_first_cell(placement: &Placement, node: NodeId, measure: LayoutId) -> bool {
    let replica_nodes = placement.measures.range(..=measure).flat_map(|(_, part)| &part.replica_nodes);
    replica_nodes.filter(|replica_nodes| replica_nodes.contains(&node)).take(2).count() == 1
}
