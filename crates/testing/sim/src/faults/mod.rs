//! Chooses faults, as harshly as the contract allows.
//!
//! Any number of nodes may crash, pause or be cut off at once. Only the loss of disks is limited: one, between a
//! healthy state and the next. A disk that is wiped, rolled back, damaged or gone for good counts, and so does one
//! whose syncs fail. In a cluster with zones, half of the faults befall a whole zone, whose disks count as one.

mod fault;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use roundhouse_model::NodeId;
use roundhouse_protocol::Admin;
use roundhouse_sim_machine::DiskCopy;

use crate::pick::pick;
use crate::{Change, Machines, Simulation};
pub(crate) use fault::Fault;

/// A status may be this old, so only a later one says anything of a fault.
const STATUS_AGE_MAX: Duration = Duration::from_secs(2);
/// Some faults end before anyone notices, and some only after the node's work has been given to others.
const LENGTHS_MS_MAX: [u64; 6] = [50, 1000, 1000, 4000, 4000, 15_000];

/// Whether a cramped cluster is being drained. That may use up the room of a lost worker's successor, and results go on only
/// if there is room.
fn is_giving_up_room(sim: &Simulation) -> bool {
    sim.machines.plan.cluster().quota_bytes_max.is_some()
        && sim.operation.as_ref().is_some_and(|operation| matches!(operation.call, Admin::Drain(_)))
}

/// What a run's nemesis may do.
#[derive(Clone, Debug)]
pub(crate) struct Mischief {
    pub(crate) faults: Vec<Fault>,
    pub(crate) gap_ms_max: u64,
    pub(crate) has_ambushes: bool,
    pub(crate) has_operator: bool,
    /// Whether the operator adds many workers and then drains them, and faults aim at the graphs that move.
    pub(crate) has_growth: bool,
}

#[derive(Clone, Copy)]
struct Blow {
    fault: Fault,
    node: NodeId,
    begins_at: Duration,
    ends_at: Duration,
}

pub(crate) struct Nemesis {
    rng: Rng,
    mischief: Mischief,
    next_at: Duration,
    planned: Vec<Blow>,
    /// One at a time for each node.
    active: Vec<Blow>,
    /// Each node's disk, as it was at some earlier time.
    backups: BTreeMap<NodeId, DiskCopy>,
    /// No disk may be lost until a status that was asked for after this time says healthy.
    fragile_since: Option<Duration>,
    /// How many migrations it has seen begin.
    migration_count: usize,
    has_been_healthy: bool,
    /// Whether a cramped cluster has lost a worker, and not been healthy since.
    pub(crate) is_replacing: bool,
}

impl Nemesis {
    pub(crate) fn new(rng: Rng, mischief: Mischief) -> Self {
        let (next_at, planned, active, backups, fragile_since, migration_count, has_been_healthy) = Default::default();
        Self {
            rng,
            mischief,
            next_at,
            planned,
            active,
            backups,
            fragile_since,
            migration_count,
            has_been_healthy,
            is_replacing: false,
        }
    }

    /// Ends and begins the faults whose time has come, and perhaps plans more.
    pub(crate) fn poll(&mut self, sim: &mut Simulation) {
        let now = sim.machines.world.now();
        self.end_by(now, &mut sim.machines);
        if let Some((asked_at, health)) = &sim.clients.shared.health {
            self.has_been_healthy |= health.healthy;
            self.fragile_since.take_if(|since| health.healthy && *since < *asked_at);
        }
        self.is_replacing &= self.fragile_since.is_some();
        // The log has its third replica only once that node has joined.
        if sim.operation.as_ref().is_some_and(|it| matches!(&it.call, Admin::Add(new) if new.roles.log)) {
            self.fragile_since = self.fragile_since.max(Some(now + STATUS_AGE_MAX));
        }
        if self.mischief.has_growth {
            self.aim_at_migrations(sim);
        }
        if now >= self.next_at {
            self.next_at = now + self.up_to_ms(self.mischief.gap_ms_max);
            for node in sim.machines.nodes() {
                if self.rng.u8(..4) == 0 {
                    self.backups.insert(node, sim.machines.world.disk(node).copy());
                }
            }
            match self.rng.u8(..4) {
                0 if self.mischief.has_ambushes => self.plan_ambush(&sim.machines),
                1 if self.mischief.has_operator => self.change_members(sim),
                _ => self.plan_fault(sim, Duration::ZERO),
            }
        }
        for blow in self.planned.extract_if(.., |blow| blow.begins_at <= now).collect::<Vec<_>>() {
            // Until the founding has reached all logs, a foreign disk looks just like the only one that it has reached.
            let is_early = blow.fault == Fault::ForeignDisk && !self.has_been_healthy;
            let is_unfair = blow.fault == Fault::LoseForGood && is_giving_up_room(sim);
            if self.is_allowed(blow, &sim.machines) && !is_early && !is_unfair {
                self.victims(blow, sim).into_iter().for_each(|node| self.strike(Blow { node, ..blow }, sim));
            }
        }
    }

    /// Ends the faults that are to end by `time`.
    pub(crate) fn end_by(&mut self, time: Duration, machines: &mut Machines) {
        for Blow { fault, node, .. } in self.active.extract_if(.., |blow| blow.ends_at <= time) {
            tracing::info!(ms = machines.world.now().as_millis(), "END {fault:?} at node {node}");
            fault.end(node, machines);
        }
    }

    /// Plans a few faults for the first moments of each migration. No graph begins to move while a node is down, so chance
    /// alone would seldom strike one.
    fn aim_at_migrations(&mut self, sim: &Simulation) {
        let count = sim.machines.layouts.migrations.len();
        if std::mem::replace(&mut self.migration_count, count) < count {
            for _ in 0..self.rng.u8(..4) {
                let delay_ms_max = pick(&mut self.rng, &[30, 300, 2000]);
                let delay = self.up_to_ms(delay_ms_max);
                self.plan_fault(sim, delay);
            }
        }
    }

    fn plan_fault(&mut self, sim: &Simulation, delay: Duration) {
        let leader = sim.clients.shared.health.as_ref().and_then(|(_, health)| health.leader);
        let (plan, mut nodes) = (&sim.machines.plan, sim.machines.nodes());
        let aims_at_standbys = has_eager_standbys(plan);
        if aims_at_standbys && self.rng.u8(..4) > 0 {
            nodes.retain(|&node| plan.roles(node).log || plan.log_standbys().contains(&node));
        }
        let node = leader.filter(|_| self.rng.u8(..3) == 0).unwrap_or_else(|| pick(&mut self.rng, &nodes));
        // A vote changes hands only in a fault that lasts a few seconds.
        let lengths_ms_max = &LENGTHS_MS_MAX[if aims_at_standbys { 4 } else { 0 }..];
        let (begins_at, length_ms_max) = (sim.machines.world.now() + delay, pick(&mut self.rng, lengths_ms_max));
        let ends_at = begins_at + self.up_to_ms(length_ms_max);
        self.planned.extend(self.rng.choice(&self.mischief.faults).map(|&fault| Blow {
            fault,
            node,
            begins_at,
            ends_at,
        }));
    }

    /// Leaves a minority of the log behind. Then one of the others forgets what it knows, just as the rest go silent.
    /// Chance alone seldom lines that up.
    fn plan_ambush(&mut self, machines: &Machines) {
        let (mut nodes, now) = (machines.voters(), machines.world.now());
        self.rng.shuffle(&mut nodes);
        let (turn, stale_count) = (now + self.up_to_ms(2500), (nodes.len() - 1) / 2);
        for (place, node) in nodes.into_iter().enumerate() {
            let (faults, begins_at, ends_at) = match place.cmp(&stale_count) {
                Ordering::Less => ([Fault::Isolate, Fault::Isolate, Fault::Kill], now, turn),
                Ordering::Equal => ([Fault::Wipe, Fault::RollBack, Fault::Corrupt], turn, turn + self.up_to_ms(300)),
                Ordering::Greater => {
                    ([Fault::CutPower, Fault::Pause, Fault::Isolate], turn, turn + self.up_to_ms(6000))
                }
            };
            self.planned.push(Blow { fault: pick(&mut self.rng, &faults), node, begins_at, ends_at });
        }
    }

    fn change_members(&mut self, sim: &mut Simulation) {
        let node = pick(&mut self.rng, &sim.machines.nodes());
        sim.begin(match sim.machines.plan.roles(node) {
            _ if self.rng.u8(..4) == 0 => Change::AddWorker,
            roles if roles.log => Change::ReplaceLogNode(node),
            _ => Change::Drain(node),
        });
    }

    fn is_allowed(&self, Blow { fault, node, .. }: Blow, machines: &Machines) -> bool {
        let (nodes, roles) = (machines.nodes(), machines.plan.roles(node));
        let may_lose_disk = self.fragile_since.is_none() && (nodes.len() > 1 || fault == Fault::SyncsFail);
        // The log cannot do without a node if another restarts, and the workers that are left must have room.
        // In a cramped cluster they have none, and the operator brings another.
        let may_vote =
            roles.log || (has_eager_standbys(&machines.plan) && machines.plan.log_standbys().contains(&node));
        let may_lose_node = !may_vote
            && !self.mischief.has_operator
            && 4 * (nodes.len() - 1) >= 3 * machines.plan.cluster().nodes.len();
        nodes.contains(&node)
            && self.active.iter().all(|blow| blow.node != node)
            && (may_lose_disk || !fault.loses_disk())
            && (may_lose_node || fault != Fault::LoseForGood)
    }

    /// The node of `blow`, and perhaps the rest of its zone, unless the operator has left the cluster too few zones.
    fn victims(&mut self, blow: Blow, sim: &Simulation) -> Vec<NodeId> {
        let mut zone = sim.machines.zone_of(blow.node);
        zone.retain(|&node| self.active.iter().all(|other| other.node != node));
        let is_warned = sim.clients.shared.health.iter().flat_map(|(_, it)| &it.warnings).any(|it| it.contains("zone"));
        let is_spared = blow.fault == Fault::LoseForGood || (blow.fault.loses_disk() && is_warned);
        if zone.len() > 1 && !is_spared && self.rng.bool() { zone } else { vec![blow.node] }
    }

    fn strike(&mut self, blow: Blow, sim: &mut Simulation) {
        let (Blow { fault, node, ends_at, .. }, now) = (blow, sim.machines.world.now());
        tracing::info!(ms = now.as_millis(), "BEGIN {fault:?} at node {node}");
        fault.begin(node, &mut sim.machines, &mut self.rng, self.backups.entry(node).or_default());
        if fault.loses_disk() {
            self.fragile_since = Some(if fault.is_hidden() { ends_at } else { now } + STATUS_AGE_MAX);
        }
        if fault == Fault::LoseForGood && sim.machines.plan.cluster().quota_bytes_max.is_some() {
            self.is_replacing = true;
            sim.send_for_successor(node);
        }
        sim.clients.shared.record.had_fast_clock |= fault == Fault::FastClock;
        self.active.push(blow);
    }

    fn up_to_ms(&mut self, most_ms: u64) -> Duration {
        Duration::from_millis(self.rng.u64(..=most_ms))
    }
}

/// Whether standbys take votes sooner than by default, and so within the faults of a scenario.
fn has_eager_standbys(plan: &roundhouse_plan::Plan) -> bool {
    plan.cluster().log_standby_after_ms.is_some() && !plan.log_standbys().is_empty()
}
