//! Seeded runs with a limit on the gap between results.
//!
//! A [`Scenario`](crate::Scenario) is as harsh as the contract allows, so it can ask only that the cluster heals in the end.
//! Here the log always has a quorum and every checkpoint a copy that is up. Within that, nodes are slow, are told to stop,
//! and fail while others recover, and results must keep coming.

use std::time::Duration;

use fastrand::Rng;
use roundhouse_model::{NodeId, Update, mix};
use roundhouse_plan::Cluster;
use roundhouse_sim_machine::Trouble;

use crate::pick::pick;
use crate::{Answer, Ask, Broken, Promise, Report, Simulation, What, When};

const SECOND: Duration = Duration::from_secs(1);
/// How long an update may wait for its result, from its sending or from the latest fault.
const GAP_MAX: Duration = Duration::from_secs(2);
/// The same if a node is only told to stop.
const PLANNED_GAP_MAX: Duration = Duration::from_millis(500);
/// A throttled node may hold results up for this long before its work has moved.
const THROTTLE_GRACE: Duration = Duration::from_secs(15);
const EPISODES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// It is killed, and started at once.
    Restart,
    CutPower,
    Pause,
    Isolate,
    Terminate,
    /// Each sync takes 5 s.
    SlowDisk,
    /// It runs for a twentieth of the time.
    Throttle,
}

use Fault::*;

const CRASHES: [Fault; 4] = [Restart, CutPower, Pause, Isolate];

/// One fault or two, from one healthy state to the next.
struct Episode {
    /// One that no fault strikes.
    gateway: NodeId,
    /// The faults that are still to come, each with its time.
    blows: Vec<(Duration, Fault, NodeId)>,
    /// When all of them end, unless they have.
    mend_at: Option<Duration>,
    /// No wait before this counts.
    excused_until: Duration,
    gap_max: Duration,
}

/// Runs the cluster and the faults of `seed`, and checks the gaps and every promise.
pub fn run_with_gap_limit(seed: u64) -> Result<Report, Broken> {
    run_with_gap_limit_and(seed, true)
}

/// The same, with or without standbys. No two voters fail together, so without them more pairs of nodes may.
pub fn run_with_gap_limit_and(seed: u64, has_standbys: bool) -> Result<Report, Broken> {
    let rng = &mut Rng::with_seed(mix(seed));
    let cluster = Cluster {
        seed: Some(rng.u64(..)),
        twins: pick(rng, &[None, None, Some(false), Some(true)]),
        checkpoint_every_bytes: pick(rng, &[None, Some(50_000)]),
        log_standbys: Some(has_standbys),
        ..Cluster::of_size(pick(rng, &[3, 4, 5, 5, 9, 9, 16]))
    };
    tracing::info!(nodes = cluster.nodes.len(), twins = ?cluster.twins, "the cluster");
    let mut sim = Simulation::start(&cluster, seed);
    for _ in 0..EPISODES {
        let health = sim.try_await_health().map_err(|last| stalled(format!("it is never healthy: {last:?}")))?;
        let mut episode = Episode::draw(&sim, health.leader, rng);
        let end = episode.mend_at.unwrap_or_default() + 3 * SECOND;
        while sim.machines.world.now() < end {
            episode.publish(&mut sim, rng)?;
        }
    }
    sim.finish()
}

fn stalled(evidence: String) -> Broken {
    Broken { promise: Promise::Live, evidence }
}

impl Episode {
    fn draw(sim: &Simulation, leader: Option<NodeId>, rng: &mut Rng) -> Self {
        let (mut nodes, voters) = (sim.machines.nodes(), sim.machines.voters());
        let first = leader.filter(|_| rng.u8(..3) == 0).unwrap_or_else(|| pick(rng, &nodes));
        let fault = if rng.bool() { pick(rng, &CRASHES) } else { pick(rng, &[Terminate, SlowDisk, Throttle]) };
        let at = sim.machines.world.now() + Duration::from_millis(rng.u64(500..5000));
        let mut blows = vec![(at, fault, first)];
        nodes.retain(|node| *node != first && !(voters.contains(node) && voters.contains(&first)));
        if let Some(second) = rng.choice(nodes).filter(|_| CRASHES.contains(&fault)) {
            let apart_ms_max = pick(rng, &[0, 500, 2000]);
            blows.push((at + Duration::from_millis(rng.u64(..=apart_ms_max)), pick(rng, &CRASHES), second));
        }
        let mut gateways = sim.machines.gateways();
        gateways.retain(|&gateway| blows.iter().all(|&(.., node)| node != gateway));
        let length = if matches!(fault, SlowDisk | Throttle) { THROTTLE_GRACE + 5 * SECOND } else { 5 * SECOND };
        let gap_max = if fault == Terminate { PLANNED_GAP_MAX } else { GAP_MAX };
        Self {
            gateway: pick(rng, &gateways),
            blows,
            mend_at: Some(at + length),
            excused_until: Duration::ZERO,
            gap_max,
        }
    }

    /// Saves some updates, and waits for their result.
    fn publish(&mut self, sim: &mut Simulation, rng: &mut Rng) -> Result<(), Broken> {
        let (began, count) = (sim.machines.world.now(), pick(rng, &[1, 10, 10, 100]));
        let update = |_| pick(rng, &[Update::insert, Update::delete])(rng.u64(..60), rng.u64(..20));
        let write = sim.draft((0..count).map(update).collect());
        let saved = |answer: &Answer| if let Answer::Saved(receipt) = answer { Some(receipt.batch) } else { None };
        let read = Ask::Read(What::Summary, When::AtLeast(self.insist(sim, write, began, saved)?));
        self.insist(sim, read, began, |answer| matches!(answer, Answer::Result(..)).then_some(()))
    }

    /// Asks until `accept` takes the answer, while the faults come and go.
    fn insist<T>(
        &mut self,
        sim: &mut Simulation,
        ask: Ask,
        began: Duration,
        accept: fn(&Answer) -> Option<T>,
    ) -> Result<T, Broken> {
        let mut flight = None;
        loop {
            let sent = flight.get_or_insert_with(|| sim.clients.send(self.gateway, ask, 60 * SECOND, &sim.machines));
            self.strike(sim);
            sim.step();
            if let Some(answer) = sim.clients.land(sent, &sim.machines) {
                match accept(&answer) {
                    Some(accepted) => return Ok(accepted),
                    None => flight = None,
                }
            }
            let now = sim.machines.world.now();
            if now > began.max(self.excused_until) + self.gap_max {
                return Err(stalled(format!("an update of {began:?} still waits for {ask:?} at {now:?}")));
            }
        }
    }

    fn strike(&mut self, sim: &mut Simulation) {
        let (now, machines) = (sim.machines.world.now(), &mut sim.machines);
        for (_, fault, node) in self.blows.extract_if(.., |&mut (at, ..)| at <= now) {
            tracing::info!(ms = now.as_millis(), "BEGIN {fault:?} at node {node}");
            self.excused_until = now + if fault == Throttle { THROTTLE_GRACE } else { Duration::ZERO };
            let others = Vec::from_iter(machines.nodes().into_iter().filter(|&other| other != node));
            match fault {
                Restart => {
                    machines.world.kill(node);
                    machines.start(node);
                }
                CutPower => machines.world.cut_power(node),
                Pause => machines.world.set_paused(node, true),
                Isolate => machines.world.partition(&[node], &others),
                Terminate => machines.terminate(node),
                SlowDisk => machines.world.disk(node).set_trouble(Some(Trouble::SyncsTake(5 * SECOND))),
                Throttle => machines.world.set_throttle(node, 20),
            }
        }
        if self.mend_at.take_if(|at| *at <= now).is_some() {
            tracing::info!(ms = now.as_millis(), "END of all faults");
            machines.mend();
        }
    }
}
