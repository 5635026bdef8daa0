//! Production nodes on simulated machines.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Router;
use axum::http::Method;
use roundhouse_betweenness::Effort;
use roundhouse_model::{FormatVersion, Generation, NodeId};
use roundhouse_node::{BetweennessKind, Departure, MatchingKind, Node, Sequencer, kinds};
use roundhouse_plan::{Cluster, Plan};
use roundhouse_rounds::{Definition, Figures, Kind, Kinds, Layout, Measure, Setup};
use roundhouse_sim_machine::{DiskCopy, Task, Weather, World};

use crate::{Answer, Ask, Layouts, Record, Reply, http};

/// A cluster's machines, and the hands of whoever runs them.
pub struct Machines {
    /// The machines and their network. Faults are done to it directly.
    pub world: World,
    /// What the nodes are started from.
    pub plan: Arc<Plan>,
    /// The configurations that some have got back with an old disk, and start from instead.
    pub(crate) own_plans: BTreeMap<NodeId, Arc<Plan>>,
    /// The layouts that they have been told of.
    pub layouts: Layouts,
    /// The nodes that will never be started again.
    lost: BTreeSet<NodeId>,
    /// A planted bug: nodes that start from now on compute with this other plan's seed.
    pub replay_plan: Option<Plan>,
    /// If set, nodes that start from now on have these in place of the program's kinds of measure.
    pub kinds: Option<Kinds>,
    /// How slow syncs and computations usually are, for [`World::set_slowness`].
    pub(crate) slowness_ms: u64,
    /// What the nodes' betweenness may spend.
    effort: Effort,
    /// Whether plain requests say that they are a restore's.
    pub says_restore: bool,
    routes: BTreeMap<NodeId, Router>,
    sequencers: BTreeMap<NodeId, Sequencer>,
    departures: BTreeMap<NodeId, Departure>,
    /// The nodes that have been told to stop, and are handing over.
    stopping: BTreeMap<NodeId, Task<()>>,
    /// Each ends if its node wants to be started again.
    outgrown: BTreeMap<NodeId, Task<()>>,
}

impl Machines {
    pub(crate) fn new(cluster: &Cluster, seed: u64, effort: Effort, format: FormatVersion) -> Self {
        // Simulated jobs take no time, so there would be five times as many. Only a cluster that is given cores pays for those.
        let batch_pause_ms = cluster.batch_pause_ms.or(cluster.cores.is_none().then_some(100));
        let plan =
            Arc::new(Plan::new(&Cluster { batch_pause_ms, ..cluster.clone() }).expect("the configuration is sound"));
        let mut machines = Self {
            world: World::new(seed),
            plan,
            own_plans: BTreeMap::new(),
            layouts: Layouts::default(),
            lost: BTreeSet::new(),
            replay_plan: None,
            kinds: None,
            slowness_ms: 1,
            effort,
            says_restore: false,
            routes: BTreeMap::new(),
            sequencers: BTreeMap::new(),
            departures: BTreeMap::new(),
            stopping: BTreeMap::new(),
            outgrown: BTreeMap::new(),
        };
        machines.world.newest_format = format;
        machines.start_all();
        machines
    }

    /// Every node that has not been destroyed.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.plan.cluster().nodes.iter().map(|node| node.id).filter(|node| !self.lost.contains(node)).collect()
    }

    /// The nodes that serve clients.
    pub fn gateways(&self) -> Vec<NodeId> {
        self.routes.keys().copied().collect()
    }

    /// The nodes that hold the log, or are about to.
    pub fn log_nodes(&self) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|&node| self.plan.roles(node).log).collect()
    }

    /// The log nodes, and the standbys that vote while all nodes run.
    pub fn voters(&self) -> Vec<NodeId> {
        let voters = self.plan.voters();
        self.nodes().into_iter().filter(|node| voters.contains(node)).collect()
    }

    /// The nodes that are in the zone of `node`, which without zones is that node alone.
    pub fn zone_of(&self, node: NodeId) -> Vec<NodeId> {
        let zone = |node| self.plan.cluster().node(node).and_then(|node| node.zone.as_ref());
        let is_beside = |&other: &NodeId| other == node || (zone(node).is_some() && zone(other) == zone(node));
        self.nodes().into_iter().filter(is_beside).collect()
    }

    /// Whether nothing that `node` sends can reach another, and it is no majority of the log by itself.
    pub(crate) fn is_cut_off(&self, node: NodeId) -> bool {
        self.world.is_muted(node) && !self.sequencers.get(&node).is_some_and(Sequencer::votes_alone)
    }

    /// Ends `node` for good.
    pub fn destroy(&mut self, node: NodeId) {
        self.world.cut_power(node);
        self.routes.remove(&node);
        self.lost.insert(node);
    }

    /// Starts `node` on whatever its disk holds, unless it is up or lost.
    pub fn start(&mut self, node: NodeId) {
        if self.world.is_up(node) || self.lost.contains(&node) {
            return;
        }
        let usual = || kinds(self.plan.cluster()).with(BetweennessKind(self.effort));
        let plan = self.own_plans.get(&node).unwrap_or(&self.plan).clone();
        let (is_founder, mut kinds) = (plan.log_nodes() == [node], self.kinds.clone().unwrap_or_else(usual));
        if let Some(other) = &self.replay_plan {
            kinds = kinds.with(Reseeded(other.cluster().seed.unwrap_or_default()));
        }
        let started = self.world.start(node, |host| Node { host, plan, kinds }.start());
        self.routes.extend(started.routes.map(|routes| (node, routes)));
        self.sequencers.extend(started.sequencer.borrow().clone().map(|sequencer| (node, sequencer)));
        self.departures.insert(node, started.departure);
        self.stopping.remove(&node);
        if is_founder {
            self.outgrown.insert(node, self.world.spawn(node, |_| async { drop(started.outgrown.await) }));
        }
        self.layouts.follow(node, started.placement);
        self.world.set_slowness(node, self.slowness_ms);
    }

    /// Tells `node` to stop, as SIGTERM does. It ends once it has handed over.
    pub fn terminate(&mut self, node: NodeId) {
        if self.world.is_up(node) {
            self.stopping.insert(node, self.world.spawn(node, |_| self.departures[&node].clone().hand_over()));
        }
    }

    /// Runs the nodes for a few milliseconds.
    pub(crate) fn step(&mut self) {
        self.world.step();
        self.layouts.poll();
        self.stopping.extract_if(.., |_, task| task.poll().is_some()).for_each(|(node, _)| self.world.kill(node));
        for (node, _) in
            Vec::from_iter(self.outgrown.extract_if(.., |&node, task| self.world.is_up(node) && task.poll().is_some()))
        {
            self.world.kill(node);
            self.start(node);
        }
    }

    /// Notes in the configuration that the nodes which were destroyed have left, for those that start from now on.
    pub fn mark_left(&mut self) {
        let mut cluster = self.plan.cluster().clone();
        cluster.nodes.iter_mut().for_each(|node| node.left |= self.lost.contains(&node.id));
        self.plan = Arc::new(Plan::new(&cluster).expect("the configuration is still sound"));
    }

    /// Starts a node that has left, with a configuration from before that. No client knows of it.
    pub fn start_retired(&mut self, node: NodeId, plan: Arc<Plan>) {
        let kinds = kinds(plan.cluster()).with(BetweennessKind(self.effort));
        self.world.start(node, |host| Node { host, plan, kinds }.start());
    }

    /// Does as an operator would who gives up the logs of `lost`: stops all nodes, and starts the others again.
    pub fn force_recovery(&mut self, lost: &[NodeId]) {
        let left = self.plan.cluster().nodes.iter().filter(|node| node.left).map(|node| node.id);
        let number = self.plan.cluster().generation.number + 1;
        let generation = Generation { number, lost: lost.iter().copied().chain(left).collect(), above: None };
        let cluster = Cluster { generation, ..self.plan.cluster().clone() };
        self.plan = Arc::new(Plan::new(&cluster).expect("the configuration is sound"));
        self.own_plans.clear();
        self.nodes().into_iter().for_each(|node| self.world.kill(node));
        // A real node names its generation when it connects, and is turned away by every other.
        self.world.lose_frames_in_flight();
        self.nodes().into_iter().filter(|node| !lost.contains(node)).for_each(|node| self.start(node));
    }

    /// The files of the log on `node`, as they are now.
    pub fn log_of(&mut self, node: NodeId) -> DiskCopy {
        let mut log = self.world.disk(node).copy();
        log.0.retain(|name, _| name.starts_with("log-"));
        log
    }

    /// Forces a recovery from `log` on `node` alone. The standbys lose their logs, and all other files stay as they are.
    pub fn recover_from(&mut self, node: NodeId, log: DiskCopy) {
        for other in self.nodes() {
            if other == node || !(self.plan.roles(other).log || self.log_of(other).0.is_empty()) {
                self.world.cut_power(other);
                let mut files = self.world.disk(other).copy();
                files.0.retain(|name, _| !name.starts_with("log-"));
                files.0.extend(log.0.clone().into_iter().filter(|_| other == node));
                self.world.disk(other).restore(&files);
            }
        }
        self.force_recovery(&Vec::from_iter(self.log_nodes().into_iter().filter(|&other| other != node)));
    }

    /// Starts every node that is down and not lost.
    pub fn start_all(&mut self) {
        self.nodes().into_iter().for_each(|node| self.start(node));
    }

    /// Ends every fault but the loss of a node for good.
    pub fn mend(&mut self) {
        self.world.heal();
        self.world.set_weather(Weather::CALM);
        for node in self.nodes() {
            self.world.disk(node).set_trouble(None);
            self.world.disk(node).keep_power();
            self.world.set_paused(node, false);
            self.world.set_throttle(node, 1);
            self.world.set_clock_rate(node, 1);
            self.world.set_slowness(node, self.slowness_ms);
        }
        self.start_all();
    }

    /// The routes of a gateway, for a client that does not simply wait for a whole answer.
    pub fn routes(&self, gateway: NodeId) -> Router {
        self.routes[&gateway].clone()
    }

    /// Hands any request to a gateway, if it is up. It is not recorded, so no checker learns of it.
    pub fn send_plain(&self, gateway: NodeId, method: Method, url: &str, body: String) -> Option<Task<Reply>> {
        self.send_showing(None, gateway, method, url, body)
    }

    /// The same for a request that may show a ticket.
    pub fn send_showing(
        &self,
        ticket: Option<String>,
        gateway: NodeId,
        method: Method,
        url: &str,
        body: String,
    ) -> Option<Task<Reply>> {
        let call = |_| {
            let restore = self.says_restore.then(|| ("roundhouse-restore", "true".into()));
            let headers = Vec::from_iter(ticket.map(|it| (http::TICKET, it)).into_iter().chain(restore));
            let reply = http::call_plain(self.routes[&gateway].clone(), method, url.into(), headers, body);
            async { http::abridged(reply.await) }
        };
        self.world.is_up(gateway).then(|| self.world.spawn(gateway, call))
    }

    /// The same for a read whose headers matter.
    pub fn read_whole(&self, gateway: NodeId, url: &str) -> Option<Task<http::WholeReply>> {
        self.send_whole(None, gateway, Method::GET, url, String::new())
    }

    /// The same for any request.
    pub fn send_whole(
        &self,
        ticket: Option<String>,
        gateway: NodeId,
        method: Method,
        url: &str,
        body: String,
    ) -> Option<Task<http::WholeReply>> {
        let headers = Vec::from_iter(ticket.map(|it| (http::TICKET, it)));
        let call = |_| http::call_plain(self.routes[&gateway].clone(), method, url.into(), headers, body);
        self.world.is_up(gateway).then(|| self.world.spawn(gateway, call))
    }

    /// Hands a request to a gateway, if it is up. Giving up on the task does not stop the gateway's work.
    pub(crate) fn send(&self, gateway: NodeId, ask: Ask, record: &Record) -> Option<Task<Answer>> {
        let call = |_| http::call(self.routes[&gateway].clone(), ask, http::request(ask, record));
        self.world.is_up(gateway).then(|| self.world.spawn(gateway, call))
    }
}

/// A planted bug: the matching, with this seed in place of its graph's.
struct Reseeded(u64);

impl Kind for Reseeded {
    fn name(&self) -> &'static str {
        MatchingKind::of(&Cluster::default()).name()
    }

    fn is_bipartite(&self) -> bool {
        true
    }

    fn is_weighted(&self) -> Option<bool> {
        None
    }

    fn is_urgent(&self) -> bool {
        true
    }

    fn build(&self, definition: &Definition, layout: &Layout) -> Arc<dyn Measure> {
        MatchingKind::of(&Cluster::default())
            .build(definition, &Layout { setup: Setup { seed: self.0, ..layout.setup }, ..*layout })
    }

    fn figures(&self, summary: &[u8]) -> Option<Figures> {
        MatchingKind::of(&Cluster::default()).figures(summary)
    }
}
