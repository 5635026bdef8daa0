//! From a seed to a cluster, a load and a mix of faults.
//!
//! Each seed leaves out about half of the kinds of fault. With all of them in every run, the cluster would seldom get
//! far enough to meet the bugs that need several of one kind.

use std::num::NonZero;
use std::time::Duration;

use fastrand::Rng;
use roundhouse_betweenness::Effort;
use roundhouse_model::{FormatVersion, NodeId, mix};
use roundhouse_node::kinds;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_protocol::Roles;
use strum::VariantArray;

use crate::clients::{Load, Planner, Producer, Reader, Surveyor};
use crate::faults::{Fault, Mischief, Nemesis};
use crate::pick::pick;
use crate::tenants::Tenant;
use crate::{Broken, Change, Promise, Report, Simulation};

/// What a cramped node has beyond its empty cells: enough for any one request.
const SPARE_QUOTA_BYTES: u64 = 80_000;

/// Everything about one seeded run that is settled before it starts.
#[derive(Debug)]
pub struct Scenario {
    seed: u64,
    load: Load,
    producer_count: usize,
    dispatcher_count: usize,
    /// How many workers join after a tenth of the run. They are drained in its second half.
    added_count: usize,
    /// If there are any, they are the only clients that write.
    tenant_count: usize,
    mischief: Mischief,
    slowness_ms: u64,
    length: Duration,
    effort: Effort,
    /// The newest that the nodes know.
    format: FormatVersion,
    cluster: Cluster,
}

impl Scenario {
    /// The scenario of `seed`. One seed in a hundred has a large cluster, and one in ten a cramped one.
    pub fn new(seed: u64) -> Self {
        Self::roomy(seed).resized()
    }

    /// One with too many routes for a single exchange, so that faults also strike between the rounds of betweenness.
    pub fn with_many_routes(seed: u64) -> Self {
        let mut roomy = Self::roomy(seed);
        (roomy.load.depots, roomy.load.joined_depots) = (Some(60), 65);
        roomy
    }

    /// One whose few routes go the long way of a large graph: through the directory, a census and a gather.
    pub fn with_long_jobs(seed: u64) -> Self {
        let usual = Self::new(seed);
        Self { effort: Effort { small_edges_max: 0, ..usual.effort }, ..usual }
    }

    /// One in which dispatchers race for few trucks. Carriers have capacities, and in half of the seeds edges have weights.
    pub fn with_dispatchers(seed: u64) -> Self {
        Self::roomy(seed).dispatching().resized()
    }

    /// The same while the graph moves to other grids.
    pub fn with_dispatchers_and_growth(seed: u64) -> Self {
        Self::growing(seed, Self::dispatching)
    }

    fn dispatching(mut self) -> Self {
        let rng = &mut Rng::with_seed(mix(!self.seed));
        self.dispatcher_count = pick(rng, &[2, 5, 12]);
        let (vertices, weight_max) = (pick(rng, &[4, 8, 20, 100]), pick(rng, &[1, 1, 1, 3, 1000, u32::MAX]));
        self.load = Load { vertices, weight_max, has_fleets: true, rare_updates_max: 60, ..self.load };
        self.cluster.is_compat_weighted = weight_max > 1;
        self
    }

    /// One in which several clients create graphs of every measure, use them and drop them.
    pub fn with_tenants(seed: u64) -> Self {
        Self { tenant_count: 2 + (mix(!seed) % 5) as usize, ..Self::roomy(seed) }
    }

    /// One in which most faults are failed reads, hung syncs, foreign disks, and log nodes that return once replaced.
    pub fn with_bad_disks(seed: u64) -> Self {
        let mut roomy = Self::roomy(seed);
        roomy.mischief.faults.retain(|&fault| fault != Fault::LoseForGood);
        roomy.mischief.faults.extend(Fault::VARIANTS[Fault::USUAL_COUNT..Fault::WrongClock as usize].repeat(3));
        roomy.mischief.has_operator = seed.is_multiple_of(2) && roomy.cluster.nodes.len() > 1;
        roomy
    }

    /// One in which standbys take the votes of log nodes after a moment's silence, and most faults befall those two kinds.
    pub fn with_standbys(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(mix(seed ^ 1 << 62));
        let mut roomy = if rng.bool() { Self::with_zones(seed) } else { Self::roomy(seed) };
        if roomy.cluster.nodes.len() <= 3 {
            roomy.cluster.nodes = Cluster::of_size(rng.u32(4..=6)).nodes;
        }
        roomy.cluster.log_standby_after_ms = Some(pick(rng, &[0, 0, 500, 3000]));
        roomy.mischief.faults.extend([Fault::CutPower, Fault::Wipe, Fault::RollBack, Fault::Isolate].repeat(2));
        roomy.mischief.faults.push(Fault::CutAllPower);
        (roomy.mischief.gap_ms_max, roomy.length) = (pick(rng, &[5000, 10_000, 15_000]), Duration::from_secs(60));
        roomy
    }

    /// Makes a roomy scenario large or cramped, if its seed calls for that.
    fn resized(self) -> Self {
        match self.seed % 100 {
            50 => self.large(),
            last if last % 10 == 9 => self.cramped(),
            _ => self,
        }
    }

    /// One in three or four zones, which fail as a whole, with any number of replicas.
    pub fn with_zones(seed: u64) -> Self {
        let (mut roomy, rng) = (Self::roomy(seed), &mut Rng::with_seed(mix(!seed)));
        let nodes = Cluster::of_size(pick(rng, &[4, 6, 9, 9, 12, 16, 24])).nodes;
        let cluster = Cluster { nodes, twins: None, replicas: Some(rng.usize(1..=3)), ..roomy.cluster };
        roomy.cluster = cluster.in_zones(pick(rng, &[3, 3, 4]));
        roomy
    }

    /// One whose cluster gains many workers and then loses them, so that its graphs move. A third have no room to spare.
    pub fn with_growth(seed: u64) -> Self {
        Self::growing(seed, |roomy| roomy)
    }

    /// The same while graphs are created and dropped, and those move too.
    pub fn with_tenants_and_growth(seed: u64) -> Self {
        // No seed that is a multiple of three, as a cramped cluster has no room for further graphs.
        Self::growing(3 * seed + 1, |roomy| Self { tenant_count: 3, ..roomy })
    }

    /// One whose cluster begins as a single node, and so gains voters too.
    pub fn with_growth_from_one(seed: u64) -> Self {
        Self::growing(seed, |roomy| Self {
            cluster: Cluster { nodes: Cluster::of_size(1).nodes, ..roomy.cluster },
            ..roomy
        })
    }

    fn growing(seed: u64, vary: fn(Self) -> Self) -> Self {
        let rng = &mut Rng::with_seed(mix(seed ^ 1 << 63));
        let mut roomy = if rng.u8(..4) == 0 { Self::with_zones(seed) } else { Self::roomy(seed) };
        if roomy.cluster.zones().is_empty() {
            roomy.cluster.nodes = Cluster::of_size(pick(rng, &[3, 3, 4, 6])).nodes;
        }
        let mut roomy = vary(roomy);
        roomy.cluster.spread_from_bytes = Some(0);
        let mut growing = if seed.is_multiple_of(3) { roomy.cramped() } else { roomy };
        (growing.mischief.has_growth, growing.mischief.has_operator) = (true, false);
        (growing.mischief.gap_ms_max, growing.length) = (20_000, Duration::from_secs(60));
        growing.added_count = rng.usize(2..=9);
        growing
    }

    /// The same with durations of every kind, and calendars that are wrong by seconds or by days.
    #[must_use]
    pub fn with_deadlines(mut self) -> Self {
        self.load.ttl_ms_max = Some(pick(&mut Rng::with_seed(mix(self.seed ^ 1 << 61)), &[200, 1000, 5000]));
        self.mischief.faults.extend([Fault::WrongClock].repeat(self.seed as usize % 4));
        self
    }

    /// The same with dispatchers who claim many pairs at once, some of them in groups.
    #[must_use]
    pub fn with_ticks(mut self) -> Self {
        self.load.has_ticks = true;
        self
    }

    /// The same on large nodes with four slow cores. Graphs are split among those, and batches follow the pace of their jobs.
    #[must_use]
    pub fn with_cores(self) -> Self {
        let (cores, spread_from_bytes) = (NonZero::new(4), self.cluster.spread_from_bytes.or(Some(1 << 10)));
        let cluster =
            Cluster { cores, memory_bytes: 1 << 30, quota_bytes_max: None, spread_from_bytes, ..self.cluster };
        Self { cluster, slowness_ms: self.slowness_ms.max(15 * (self.seed % 2)), ..self }
    }

    /// The same behind the filter, with a graph that is too large to be solved whole unless the cluster is cramped.
    ///
    /// In two seeds of three the graph has a `switch_cost`, and in the third the engine chooses.
    #[must_use]
    pub fn with_filter(mut self) -> Self {
        let (rng, weight_max) = (&mut Rng::with_seed(mix(self.seed ^ 1 << 60)), self.load.weight_max);
        let switch_cost = pick(rng, &[0, 1, weight_max / 10, weight_max / 3, weight_max]);
        self.cluster.compat_switch_cost = (rng.u8(..3) > 0).then_some(switch_cost);
        self.cluster.filter = self.cluster.compat_switch_cost.is_none();
        self.load.has_ballast = self.cluster.quota_bytes_max.is_none();
        self
    }

    /// The same with blocks in place of the auction, on nodes of format 17, which is the last that has those.
    #[must_use]
    pub fn with_blocks(mut self) -> Self {
        (self.cluster.blocks, self.format) = (true, FormatVersion(17));
        // Their empty cells take more room.
        if self.cluster.quota_bytes_max.is_some() { self.cramped() } else { self }
    }

    /// The same, but half of its faults are the loss of a worker for good.
    #[must_use]
    pub fn with_losses(mut self) -> Self {
        let count = self.mischief.faults.len().max(1);
        self.mischief.faults.extend(std::iter::repeat_n(Fault::LoseForGood, count));
        self
    }

    /// Enough nodes that the log and the gateways have their own, and four to a machine.
    fn large(mut self) -> Self {
        self.cluster.nodes = Cluster::of_size(52).nodes;
        self.cluster.nodes.iter_mut().for_each(|node| node.machine = Some(format!("machine{}", node.id.0 % 13)));
        self.mischief.gap_ms_max /= 3;
        self
    }

    /// Leaves so little room that the load fills it. A node that is lost gets a successor, as the others could not take its work.
    fn cramped(mut self) -> Self {
        let with_room = |bytes| Cluster { quota_bytes_max: Some(bytes), ..self.cluster.clone() };
        let least_bytes = (1..).map(|steps| steps << 14).find(|&bytes| holds_empty_cells(&with_room(bytes)));
        self.cluster = with_room(least_bytes.expect("the cells fit some room") + SPARE_QUOTA_BYTES);
        self.load = Load {
            vertices: 3000,
            depots: None,
            joined_depots: 0,
            usual_updates_max: 120,
            rare_updates_max: 120,
            rest_ms_max: 100,
            ..self.load
        };
        self.mischief.has_operator = false;
        self
    }

    fn roomy(seed: u64) -> Self {
        let rng = &mut Rng::with_seed(mix(seed));
        let cluster = cluster(rng);
        let load = Load {
            vertices: pick(rng, &[6, 40, 40, 300, 3000]),
            depots: pick(&mut Rng::with_seed(!seed), &[None, None, Some(8), Some(60)]),
            joined_depots: 0,
            has_ballast: false,
            usual_updates_max: 8,
            rare_updates_max: pick(rng, &[10, 100, 100, 100, 1000]),
            rest_ms_max: pick(rng, &[100, 400, 400, 3000]),
            weight_max: 1,
            has_fleets: false,
            ttl_ms_max: None,
            has_ticks: false,
        };
        let mischief = Mischief {
            faults: Fault::VARIANTS[..Fault::USUAL_COUNT].iter().copied().filter(|_| rng.bool()).collect(),
            gap_ms_max: pick(rng, &[1000, 3000, 6000]),
            has_ambushes: rng.u8(..3) == 0,
            has_operator: rng.u8(..5) == 0 && cluster.nodes.len() > 1,
            has_growth: false,
        };
        let length = Duration::from_secs(pick(rng, &[10, 20, 20, 30, 30, 30, 30, 90]));
        Self {
            seed,
            load,
            producer_count: rng.usize(1..=3),
            dispatcher_count: 0,
            added_count: 0,
            tenant_count: 0,
            mischief,
            slowness_ms: pick(rng, &[1, 1, 3, 10]),
            length,
            effort: Effort::USUAL,
            format: FormatVersion::NEWEST,
            cluster,
        }
    }

    /// Runs it to the end, and checks every promise.
    pub fn run(&self) -> Result<Report, Broken> {
        self.run_with(|_| {})
    }

    /// The same, after `tamper` has had its way with the newly started cluster.
    pub fn run_with(&self, tamper: impl FnOnce(&mut Simulation)) -> Result<Report, Broken> {
        self.run_watched(tamper, |_| {})
    }

    /// The same, and shows `watch` the cluster after each step of the load, unless that is the tenants'.
    pub fn run_watched(
        &self,
        tamper: impl FnOnce(&mut Simulation),
        mut watch: impl FnMut(&mut Simulation),
    ) -> Result<Report, Broken> {
        let mut sim = Simulation::start_with(&self.cluster, self.seed, self.effort, self.format);
        sim.machines.slowness_ms = self.slowness_ms;
        sim.machines.mend();
        tamper(&mut sim);
        if self.tenant_count > 0 {
            return self.run_tenants(sim);
        }
        (1..=self.producer_count).for_each(|name| sim.clients.add(Producer::new(name, self.load)));
        (0..2).for_each(|_| sim.clients.add(Reader { load: self.load, seen_batch: 0 }));
        sim.clients.add(Surveyor);
        if self.load.depots.is_some() {
            sim.clients.add(Planner::default());
        }
        if self.cluster.quota_bytes_max.is_some() {
            sim.clients.add(Producer::janitor(self.producer_count + 1, self.load));
        }
        let (first_name, eager) = (self.producer_count + 2, Load { rest_ms_max: 200, ..self.load });
        (first_name..).take(self.dispatcher_count).for_each(|name| sim.clients.add(Producer::dispatcher(name, eager)));
        // Only the configuration tells a starting node not to follow those that come back.
        let mut nemesis = Nemesis::new(sim.clients.shared.rng.fork(), self.mischief.clone());
        let mut added = Vec::new();
        while sim.machines.world.now() < self.length {
            if !nemesis.is_replacing {
                self.grow_or_shrink(&mut sim, &mut added);
            }
            nemesis.poll(&mut sim);
            sim.step();
            watch(&mut sim);
        }
        nemesis.end_by(Duration::MAX, &mut sim.machines);
        sim.finish()
    }

    /// Begins the next change of members that is due. `added` has the nodes so far, and whether each is still to be drained.
    fn grow_or_shrink(&self, sim: &mut Simulation, added: &mut Vec<(NodeId, bool)>) {
        let (now, plan) = (sim.machines.world.now(), &sim.machines.plan);
        if sim.operation.is_some() || now < self.length / 10 {
            return;
        }
        if added.len() < self.added_count {
            added.push((NodeId(plan.cluster().nodes.len() as u32), plan.roles_to_add().is_only_worker()));
            sim.begin(Change::AddWorker);
        } else if let Some((node, is_due)) = added.iter_mut().find(|(_, is_due)| *is_due && now >= self.length / 2) {
            *is_due = false;
            sim.begin(Change::Drain(*node));
        }
    }

    /// The usual checkers know only of `compat`, and that it skips no batch. So the tenants check for themselves.
    fn run_tenants(&self, mut sim: Simulation) -> Result<Report, Broken> {
        let rng = &mut sim.clients.shared.rng;
        let mut tenants = Vec::from_iter((0..self.tenant_count).map(|number| Tenant::new(number, rng.fork())));
        let mut nemesis = Nemesis::new(rng.fork(), self.mischief.clone());
        while sim.machines.world.now() < self.length {
            nemesis.poll(&mut sim);
            sim.step();
            tenants.iter_mut().try_for_each(|tenant| tenant.poll(&mut sim))?;
        }
        nemesis.end_by(Duration::MAX, &mut sim.machines);
        sim.clients.shared.is_loading = false;
        sim.machines.mend();
        let (has_time, stuck) = (sim.patience(), |evidence| Broken { promise: Promise::Live, evidence });
        while let Some(waiting) = tenants.iter_mut().filter_map(|it| (!it.wind_down()).then(|| it.describe())).last() {
            if !has_time(&sim) {
                return Err(stuck(format!("{waiting} never ends; the status is {:?}", sim.clients.shared.health)));
            }
            sim.step();
            tenants.iter_mut().try_for_each(|tenant| tenant.poll(&mut sim))?;
        }
        sim.try_await_health().map_err(|last| stuck(format!("the cluster is never healthy: {last:?}")))?;
        Ok(sim.report())
    }
}

fn cluster(rng: &mut Rng) -> Cluster {
    let mut cluster = Cluster {
        seed: Some(rng.u64(..)),
        twins: Some(rng.bool()),
        manual_batches: rng.u8(..6) == 0,
        round_delay_ms: pick(rng, &[0, 0, 0, 10, 150]),
        checkpoint_every_bytes: Some(pick(rng, &[500, 4000, 4000, 50_000])),
        log_bytes_max: pick(rng, &[None, None, None, Some(30_000)]),
        ..Cluster::of_size(pick(rng, &[1, 3, 3, 3, 3, 4, 5, 5, 5, 9, 9, 16]))
    };
    if cluster.nodes.len() >= 5 && rng.u8(..4) == 0 {
        let everything = Roles { log: true, gateway: true, worker: true };
        cluster.nodes[..5].iter_mut().for_each(|node| node.roles = Some(everything));
    }
    cluster
}

fn holds_empty_cells(cluster: &Cluster) -> bool {
    let plan = Plan::new(cluster).expect("the configuration is sound");
    let measures = plan.first_measures(&kinds(cluster));
    let mut needed_bytes = vec![0; cluster.nodes.len()];
    for (measure, part) in measures.iter().zip(plan.first_placement(measures.len()).measures.into_values()) {
        part.replica_nodes
            .concat()
            .into_iter()
            .for_each(|node| needed_bytes[node.index()] += measure.empty().cell_bytes);
    }
    needed_bytes.into_iter().max() <= cluster.quota_bytes_max
}
