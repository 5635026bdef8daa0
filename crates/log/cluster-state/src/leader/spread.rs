//! How widely copies are spread over the things that fail as one: nodes, machines and zones.

use std::collections::BTreeSet;

use roundhouse_model::NodeId;
use roundhouse_protocol::{NodeEntry, Roles};

use super::Survey;
use crate::placement::PlacementState;
use crate::{Assignment, Task};

/// With this many zones, or machines, the loss of one is promised to lose nothing.
const SURVIVABLE_FROM: usize = 3;

/// On how many of each some copies are, or should be. Without zones, all nodes are in one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Spread {
    pub nodes: usize,
    pub machines: usize,
    pub zones: usize,
}

impl Spread {
    pub fn of(placement_state: &PlacementState, nodes: impl Iterator<Item = NodeId>) -> Self {
        let entries: Vec<_> =
            nodes.map(|node| placement_state.entry(node).expect("only members are surveyed")).collect();
        Self {
            nodes: entries.len(),
            machines: entries.iter().map(|entry| &entry.machine).collect::<BTreeSet<_>>().len(),
            zones: entries.iter().map(|entry| &entry.zone).collect::<BTreeSet<_>>().len(),
        }
    }

    /// The least that a checkpoint must be spread, if the `working` ones of `all` workers are there to keep it.
    ///
    /// That is as widely as those allow, up to `replicas`. But the last zone of three must not hold the only copies,
    /// whatever has happened to the other two: they may return, and it may still be lost.
    pub fn least(all: Self, working: Self, replicas: usize) -> Self {
        let least = |all: usize, working: usize| working.min(replicas).max(if all >= SURVIVABLE_FROM { 2 } else { 1 });
        Self {
            nodes: least(all.nodes, working.nodes),
            machines: least(all.machines, working.machines),
            zones: least(all.zones, working.zones),
        }
    }

    pub fn covers(self, least: Self) -> bool {
        self.nodes >= least.nodes && self.machines >= least.machines && self.zones >= least.zones
    }
}

impl Survey<'_> {
    /// What the loss of one zone would cost beyond the contract's promise, in words for an operator.
    pub(super) fn zone_warnings(&self) -> Vec<String> {
        let (placement_state, nodes) = (&self.cluster_state.placement_state, &self.cluster_state.placement().nodes);
        let zones: BTreeSet<&str> = nodes.iter().filter_map(|node| node.zone.as_deref()).collect();
        let count = |zone: &str, has_role: fn(Roles) -> bool| {
            nodes.iter().filter(|node: &&NodeEntry| has_role(node.roles) && node.zone.as_deref() == Some(zone)).count()
        };
        let mut warnings = Vec::new();
        let worker_zone_count =
            Spread::of(placement_state, nodes.iter().map(|node| node.id).filter(|&id| placement_state.is_worker(id)))
                .zones;
        if !zones.is_empty() && worker_zone_count < SURVIVABLE_FROM {
            warnings.push(format!(
                "workers are in {worker_zone_count} of the three zones that it takes to lose one safely"
            ));
        }
        let voter_count = nodes.iter().filter(|node| node.roles.log).count();
        for zone in &zones {
            let count_here = count(zone, |roles| roles.log);
            // The count is even for a moment while a node is replaced.
            if 2 * count_here >= voter_count && voter_count % 2 == 1 {
                warnings.push(format!(
                    "zone {zone} has {count_here} of the log's {voter_count} nodes: replace some by nodes in other zones"
                ));
            }
            if count(zone, |roles| roles.gateway) == 0 {
                warnings.push(format!("zone {zone} has no gateway, so its clients depend on another zone"));
            }
        }
        let is_huddled = |&assignment: &Assignment| {
            let Assignment { measure, task, .. } = assignment;
            let copies = if task == Task::Keep {
                placement_state.replicas
            } else {
                self.cluster_state.layout_state(measure).policy.copies
            };
            let holders = self.holders_where(assignment, |node| self.is_trusted(node, task));
            Spread::of(placement_state, holders.into_iter()).zones < copies.min(worker_zone_count).min(2)
        };
        let huddled_count =
            if worker_zone_count > 1 { placement_state.assignments().filter(is_huddled).count() } else { 0 };
        if huddled_count > 0 {
            warnings.push(format!(
                "{huddled_count} cells, relays and checkpoints are not spread over zones: if that lasts, add workers to the \
                 zones that are short of room"
            ));
        }
        warnings
    }
}
