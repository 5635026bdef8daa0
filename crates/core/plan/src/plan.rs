//! What every node works out from the configuration.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, Grid, LayoutId, NodeId, mix};
use roundhouse_protocol::{FIRST_GRAPHS, GraphEntry, NodeEntry, Placement, Roles};
use roundhouse_rounds::{Definition, Kinds, Layout, Measure, Method, Setup};

use crate::budget::{Budget, MEMORY_BYTES_MIN};
use crate::seating::Seating;
use crate::voters::choose_standbys;
use crate::{Cluster, Electorate, NodeConfig, Pending, PlanError, Policy, shape};

/// The `compat` graph that a new cluster has.
pub const MATCHING: LayoutId = LayoutId(0);
/// The `routes` graph that it has.
pub const BETWEENNESS: LayoutId = LayoutId(1);

const ONLY_WORKER: Roles = Roles { log: false, gateway: false, worker: true };
/// The fewest copies of all saved data, in a cluster that has as many nodes.
pub const REPLICAS: usize = 3;
/// A matching with no more cells than three nodes have gets no more working memory than they do.
const FEW_CELLS_MAX: usize = 3;

/// A checked [`Cluster`], and what follows from it.
#[derive(Clone, Debug)]
pub struct Plan {
    pub(crate) cluster: Cluster,
    /// In order of id.
    pub(crate) founders: Vec<NodeEntry>,
    pub(crate) policies: Vec<Policy>,
    pub(crate) replicas: usize,
    /// Whether it asks for replicas of the matching which have only one cell among the fewest workers. Any cluster may come to those.
    pub(crate) has_whole_replicas: bool,
    pub(crate) log_standbys: Vec<NodeId>,
}

impl Plan {
    /// The plan of `cluster`.
    pub fn new(cluster: &Cluster) -> Result<Self, PlanError> {
        cluster.check()?;
        let mut configs: Vec<&NodeConfig> = cluster.nodes.iter().filter(|node| !node.joined).collect();
        configs.sort_by_key(|node| node.id);
        let roles = shape::roles(&configs);
        let needed = configs.len().min(REPLICAS);
        let count = |role, has: fn(&&Roles) -> bool| match roles.iter().filter(has).count() {
            count if count < needed => Err(PlanError::Role { role, needed }),
            count => Ok(count),
        };
        count("log", |roles| roles.log)?;
        count("gateway", |roles| roles.gateway)?;
        let worker_count = count("worker", |roles| roles.worker)?;

        let policies = shape::policies(cluster, configs.len(), worker_count);
        // Others can take over from all of a cell's replicas only if its checkpoint is somewhere else too.
        let is_large = configs.len() >= shape::REPLICAS_FROM;
        let runs_on_all = is_large && policies[MATCHING.index()].copies >= REPLICAS;
        // And among hundreds of cells, three copies of some cell are lost together too often.
        let is_vast = configs.len() >= shape::FIVE_VOTERS_FROM
            && configs.iter().any(|node| !node.shares_computer_with(configs[0]));
        let usual_replicas = REPLICAS + usize::from(runs_on_all || is_vast);
        let replicas = worker_count.min(cluster.checkpoint_replicas.unwrap_or(usual_replicas));
        let founders = configs.into_iter().zip(roles).map(|(node, roles)| entry(cluster, node, roles)).collect();
        let Policy { grid, copies, .. } = shape::policies(cluster, REPLICAS, REPLICAS)[MATCHING.index()];
        let has_whole_replicas = copies > 1 && grid.cell_count() == 1;
        let plan = Self {
            cluster: cluster.clone(),
            founders,
            policies,
            replicas,
            has_whole_replicas,
            log_standbys: Vec::new(),
        };
        Ok(Self { log_standbys: plan.choose_log_standbys(), ..plan })
    }

    fn choose_log_standbys(&self) -> Vec<NodeId> {
        if self.cluster.log_standby_patience_ms().is_none() {
            return Vec::new();
        }
        let (mut nodes, mut kinds) = (Vec::from_iter(self.cluster.present()), BTreeSet::new());
        nodes.sort_by_key(|node| node.id);
        // A machine has one standby at most, and may have a thousand nodes.
        nodes.retain(|it| self.roles(it.id).log || kinds.insert((it.machine(), &it.zone, it.memory_bytes)));
        let nodes = Vec::from_iter(nodes.iter().filter_map(|it| self.entry(it.id)));
        let log_nodes = Vec::from_iter(nodes.iter().filter(|node| node.roles.log));
        choose_standbys(&log_nodes, nodes.iter(), |_| true).into_iter().map(|node| node.id).collect()
    }

    /// The nodes that are likely to vote beside the log nodes, or in the place of a dead one. The leader decides, by the cluster state.
    pub fn log_standbys(&self) -> &[NodeId] {
        &self.log_standbys
    }

    /// The nodes that vote while all run, as far as the configuration knows.
    pub fn voters(&self) -> BTreeSet<NodeId> {
        let entries = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().filter_map(|&node| self.entry(node)));
        let (owners, standbys) = (entries(&self.log_contacts()), entries(&self.log_standbys));
        Electorate { owners: owners.iter().collect(), standbys: standbys.iter().collect() }.whole()
    }

    /// The configuration.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// A node of the configuration, as the placement has it or would have it.
    pub fn entry(&self, node: NodeId) -> Option<NodeEntry> {
        let founder =
            self.founders.binary_search_by_key(&node, |founder| founder.id).ok().map(|at| self.founders[at].clone());
        founder.or_else(|| {
            self.cluster.node(node).map(|joined| entry(&self.cluster, joined, joined.roles.unwrap_or(ONLY_WORKER)))
        })
    }

    /// What `node` does; nothing if the configuration does not have it.
    pub fn roles(&self, node: NodeId) -> Roles {
        self.entry(node).map(|entry| entry.roles).unwrap_or_default()
    }

    /// A hash of the cluster's id and of the settings that are not in its log.
    ///
    /// Nodes and disks that differ in it refuse each other: a slip in one host's file would otherwise mix two clusters. It is
    /// shown in messages, so the seed must stay out of it.
    pub fn fingerprint(&self) -> u64 {
        let Cluster { id, manual_batches, epsilon_thousandths, blocks, filter, .. } = *self.cluster();
        let log_nodes = self.log_nodes().into_iter().map(|node| u64::from(node.0));
        let settings = [u64::from(manual_batches), epsilon_thousandths.into()];
        let methods = blocks.then_some(u64::MAX).into_iter().chain(filter.then_some(u64::MAX - 1));
        log_nodes.chain(settings).chain(methods).fold(mix(id), |hash, setting| mix(hash ^ setting))
    }

    /// The log's first voters, in order.
    pub fn log_nodes(&self) -> Vec<NodeId> {
        self.founders.iter().filter(|node| node.roles.log).map(|node| node.id).collect()
    }

    /// The nodes that hold the log now, as far as the configuration knows. Any of them can point to the leader.
    pub fn log_contacts(&self) -> Vec<NodeId> {
        self.cluster.present().map(|node| node.id).filter(|&node| self.roles(node).log).collect()
    }

    /// The roles of the next node to be added. A cluster that began with one node first makes up its log and its gateways.
    pub fn roles_to_add(&self) -> Roles {
        let lasting = self.cluster.present().filter(|node| !matches!(node.pending, Some(Pending::Replace(_))));
        let is_short = lasting.filter(|node| self.roles(node.id).log).count() < REPLICAS;
        Roles { log: is_short, gateway: is_short, worker: true }
    }

    /// On how many nodes a checkpoint must be before the log behind it is cut.
    pub fn replicas(&self) -> usize {
        self.replicas
    }

    /// How a node of the configuration divides its memory. A standby sizes its buffers as if it held the log.
    pub fn budget(&self, node: NodeId) -> Budget {
        let roles = self.roles(node);
        self.divide(
            self.cluster.memory_bytes_of(node),
            Roles { log: roles.log || self.log_standbys.contains(&node), ..roles },
        )
    }

    /// The same for any node, by its roles alone. A standby's cells may have the log's share until it takes a vote.
    pub fn budget_for(&self, node: &NodeEntry) -> Budget {
        self.divide(node.memory_bytes.max(MEMORY_BYTES_MIN), node.roles)
    }

    /// The same once it holds the log.
    pub fn budget_with_log(&self, node: &NodeEntry) -> Budget {
        self.divide(node.memory_bytes.max(MEMORY_BYTES_MIN), Roles { log: true, ..node.roles })
    }

    fn divide(&self, memory_bytes: u64, roles: Roles) -> Budget {
        Budget::new(memory_bytes, self.cluster.quota_bytes_max, roles, self.has_whole_replicas)
    }

    /// How one of the first two graphs is run.
    pub fn policy(&self, measure: LayoutId) -> Policy {
        self.policies[measure.index()]
    }

    /// The room of the smallest worker when it has a cell and a relay of each measure. `None` if there are workers
    /// enough for every cell to have its own.
    pub fn shared_quota_bytes(&self) -> Option<u64> {
        let copies: usize = self.policies.iter().map(|policy| policy.grid.cell_count() * policy.copies).sum();
        (copies > self.worker_count()).then(|| self.smallest_quota_bytes())
    }

    pub(crate) fn smallest_quota_bytes(&self) -> u64 {
        let (workers, measures) = (self.founders.iter().filter(|node| node.roles.worker), self.policies.len() as u64);
        workers.map(|node| self.budget_for(node).quota_bytes(measures, measures)).min().expect("a plan has a worker")
    }

    /// The room to which a matching on `grid` fits its working memory.
    ///
    /// That is the largest worker's, as storms gain from it. But the smallest worker decides when the cluster is full,
    /// and where each cell holds a large part of the graph it has no room to spare. A lone cell holds all of it, and sends
    /// no messages.
    pub fn working_quota_bytes(&self, grid: Grid) -> u64 {
        let quotas_bytes = self.lone_cell_quotas_bytes();
        let quota_bytes = match grid.cell_count() {
            1 => quotas_bytes.min().map(|bytes| bytes / 3 * 2),
            ..=FEW_CELLS_MAX => quotas_bytes.min(),
            _ => quotas_bytes.max(),
        };
        quota_bytes.expect("a plan has a worker")
    }

    /// What a cell could take on each worker, were it alone there.
    pub(crate) fn lone_cell_quotas_bytes(&self) -> impl Iterator<Item = u64> {
        self.founders.iter().filter(|node| node.roles.worker).map(|node| self.budget_for(node).quota_bytes(1, 0))
    }

    /// One of the first two graphs.
    pub fn first_graph(&self, measure: LayoutId) -> GraphEntry {
        let (name, kind, is_weighted) = FIRST_GRAPHS[measure.index()];
        let switch_cost = self.cluster.compat_switch_cost.filter(|_| measure == MATCHING);
        let definition =
            Definition { switch_cost, ..Definition::new(kind, is_weighted || self.cluster.is_compat_weighted) };
        GraphEntry::new(name.into(), definition, self.layout(measure), Batch(0))
    }

    /// The measures of the first two graphs, in the order of their ids.
    pub fn first_measures(&self, kinds: &Kinds) -> [Arc<dyn Measure>; 2] {
        [MATCHING, BETWEENNESS].map(|id| self.first_graph(id).measure(kinds).expect("every program has these kinds"))
    }

    pub(crate) fn layout(&self, measure: LayoutId) -> Layout {
        let working_quota_bytes = self.working_quota_bytes(self.policy(MATCHING).grid);
        let shared_quota_bytes = self.shared_quota_bytes();
        Layout {
            setup: self.setup(measure),
            working_quota_bytes,
            shared_quota_bytes,
            urgent_grid: self.policy(MATCHING).grid,
            is_lean: false,
            claims_min: 0,
            method: Method::Distributed,
            has_blocks: self.cluster.blocks,
            has_real_charges: false,
            has_hurried_import: false,
            has_room_for_demand: false,
        }
    }

    /// What the measure of one of the first two graphs is built from.
    pub fn setup(&self, measure: LayoutId) -> Setup {
        Setup {
            seed: self.cluster.seed.unwrap_or_default(),
            grid: self.policy(measure).grid,
            cell_bytes_max: self.lone_cell_quotas_bytes().max().expect("a plan has a worker"),
            epsilon_thousandths: self.cluster.epsilon_thousandths,
        }
    }

    /// The placement of a new cluster that has the first `measure_count` of its two graphs.
    pub fn first_placement(&self, measure_count: usize) -> Placement {
        let mut seating = Seating::new(&self.founders);
        let place = |id| (id, seating.place(Arc::new(self.first_graph(id)), self.policy(id).copies, self.replicas()));
        let measures = (0..).map(LayoutId).take(measure_count).map(place).collect();
        Placement {
            version: 1,
            history: 0,
            nodes: self.founders.clone(),
            measures,
            next_measure: LayoutId(measure_count as u32),
            migrations: Vec::new(),
            members_version: 1,
            moved_versions: BTreeMap::new(),
            conversions: BTreeMap::new(),
            descent: Default::default(),
            eras: Vec::new(),
            formats: vec![(Batch(0), FormatVersion::FIRST_TAGGED)],
        }
    }
}

fn entry(cluster: &Cluster, node: &NodeConfig, roles: Roles) -> NodeEntry {
    NodeEntry {
        id: node.id,
        address: node.address.clone(),
        machine: node.machine().to_owned(),
        zone: node.zone.clone(),
        roles,
        memory_bytes: cluster.memory_bytes_of(node.id),
    }
}
