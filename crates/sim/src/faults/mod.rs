//! Chooses faults, as harshly as the contract allows.
//!
//! Any number of nodes may crash, pause or be cut off at once. Only the loss of disks is limited: one, between a
//! healthy state and the next. A disk that is wiped, rolled back, damaged or gone for good counts, and so does one
//! whose syncs fail.

mod fault;

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use roundhouse_model::NodeId;
use roundhouse_sim_machine::DiskCopy;

use crate::Machines;
use crate::clients::Shared;
pub(crate) use fault::Fault;

/// A status may be this old, so only a later one says anything of a fault.
const STATUS_AGE_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Nemesis {
    rng: Rng,
    faults: Vec<Fault>,
    gap_ms_max: u64,
    next_at: Duration,
    /// One fault at a time for each node, with the time when it ends.
    active: BTreeMap<NodeId, (Fault, Duration)>,
    /// Each node's disk, as it was at some earlier time.
    backups: BTreeMap<NodeId, DiskCopy>,
    /// No disk may be lost until a status that was asked for after this time says healthy.
    fragile_since: Option<Duration>,
}

impl Nemesis {
    pub(crate) fn new(rng: Rng, faults: Vec<Fault>, gap_ms_max: u64) -> Self {
        let (active, backups) = Default::default();
        Self { rng, faults, gap_ms_max, next_at: Duration::ZERO, active, backups, fragile_since: None }
    }

    /// Ends the faults whose time is up, and perhaps begins one.
    pub(crate) fn poll(&mut self, machines: &mut Machines, shared: &mut Shared) {
        let now = machines.world.now();
        self.end_by(now, machines);
        if let Some((asked_at, health)) = &shared.health {
            self.fragile_since.take_if(|since| health.healthy && *since < *asked_at);
        }
        if now < self.next_at {
            return;
        }
        self.next_at = now + Duration::from_millis(self.rng.u64(..=self.gap_ms_max));
        let any = self.rng.choice(machines.nodes()).expect("a cluster has a node");
        self.backups.insert(any, machines.world.disk(any).copy());

        let leader = shared.health.as_ref().and_then(|(_, health)| health.leader).filter(|_| self.rng.u8(..3) == 0);
        let node = leader.or_else(|| self.rng.choice(machines.nodes())).expect("a cluster has a node");
        if let Some(&fault) = self.rng.choice(&self.faults)
            && self.is_allowed(fault, node, machines)
        {
            shared.record.had_fast_clock |= fault == Fault::FastClock;
            self.begin(fault, node, machines);
        }
    }

    /// Ends the faults that are to end by `time`.
    pub(crate) fn end_by(&mut self, time: Duration, machines: &mut Machines) {
        self.active.retain(|&node, &mut (fault, ends_at)| {
            if ends_at <= time {
                tracing::info!(ms = machines.world.now().as_millis(), "END {fault:?} at node {node}");
                fault.end(node, machines);
            }
            ends_at > time
        });
    }

    fn is_allowed(&self, fault: Fault, node: NodeId, machines: &Machines) -> bool {
        let (node_count, roles) = (machines.nodes().len(), machines.plan.roles(node));
        let may_lose_disk = self.fragile_since.is_none() && (node_count > 1 || fault == Fault::SyncsFail);
        // Only an operator can replace a log node, and the others must have room for the work.
        let may_lose_node = !roles.log && !roles.gateway && machines.lost.len() < node_count / 4;
        !self.active.contains_key(&node)
            && !machines.lost.contains(&node)
            && (may_lose_disk || !fault.loses_disk())
            && (may_lose_node || fault != Fault::LoseForGood)
    }

    fn begin(&mut self, fault: Fault, node: NodeId, machines: &mut Machines) {
        // Some end before anyone notices, and some only after the node's work has been given to others.
        let length_ms_max = self.rng.choice([50, 1000, 1000, 4000, 4000, 15_000]).expect("there are lengths");
        let now = machines.world.now();
        let ends_at = now + Duration::from_millis(self.rng.u64(..length_ms_max));
        tracing::info!(ms = now.as_millis(), "BEGIN {fault:?} at node {node}");
        fault.begin(node, machines, &mut self.rng, self.backups.get(&node));
        if fault.loses_disk() {
            self.fragile_since = Some(if fault == Fault::SyncsFail { ends_at } else { now } + STATUS_AGE_MAX);
        }
        self.active.insert(node, (fault, ends_at));
    }
}
