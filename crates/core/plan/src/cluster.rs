//! The configuration file that all nodes share.

use std::collections::BTreeSet;
use std::num::NonZero;

use roundhouse_model::{Generation, Grid, NodeId};
use roundhouse_protocol::Roles;
use serde::{Deserialize, Serialize};

use crate::budget::{MEMORY_BYTES_MIN, MIB};

/// A file may say "no limit" with any large number. These take its place, so that sums over all nodes, and percentages of those, fit 64 bits.
const MEMORY_BYTES_MAX: u64 = 8 << 40;
const CORES_MAX: usize = 4_096;

const ROUND_DELAY_MS_MAX: u64 = 86_400_000;

/// A whole cluster. Only `nodes` must be written down.
///
/// The log's first leader writes what follows from it into the log. From then on `seed` is not looked at, and the other
/// settings that results depend on count only for layouts that are chosen later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    /// The version of this file's format.
    pub format: u32,
    /// Tells this cluster's nodes and disks from another's.
    pub id: u64,
    /// Tells the nodes of a copied folder from those of its original, whose disks they share a past with. `up` sets it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copy: Option<u64>,
    /// The source of all randomness that reaches a result. Unset, the cluster draws a secret one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seed: Option<u64>,
    /// The cap on the resident memory of each node that has none of its own.
    pub memory_bytes: u64,
    /// How many cores each worker may use. Unset, the nodes of a computer share all that it has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cores: Option<NonZero<usize>>,
    /// How many cores this process may run on. The node finds that out, and no file can set it.
    #[serde(skip)]
    pub computer_cores: Option<NonZero<usize>>,
    /// How long every message between workers is held, to stand in for a slow network.
    // It gains nothing in service, and is 0 because it only slows results, as BENCHMARKS.md shows for 150 ms.
    // Set it to rehearse a slow network on one machine. See journal/far-letters.md.
    pub round_delay_ms: u64,
    /// Whether a batch closes only when a client asks.
    // With a fixed `seed`, it makes two runs give the same results. It is off because nothing is published until a client
    // closes a batch. Turn it on for tests, and for replaying a history. It is not for speed, and no such gain was measured.
    // See journal/open-batch.md.
    pub manual_batches: bool,
    /// The least time between two batches. A longer one saves CPU and costs freshness. Unset, it is 20 to 100,
    /// by how long jobs take.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub batch_pause_ms: Option<u64>,
    /// The time between two jobs without updates, once a large matching is proved within a thousandth of its best.
    /// Up to 3,000, and unset 1,000. With 0 they follow each other as any jobs do.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub polish_pause_ms: Option<u64>,
    /// Whether that pause also comes before the first four jobs after an update.
    // It took a trickle of updates to 20M edges from 0.7 cores to 0.2. It is off because loads then wait several times as long for
    // their pairs. Turn it on where CPU matters more than that wait. See journal/polishing.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub polish_at_once: bool,
    /// On how many nodes each cell of a matching runs, from 1 to 3. Unset, it is 2 from eight nodes up, and from
    /// three large ones while they have the room.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replicas: Option<usize>,
    /// On how many nodes each checkpoint is, from 3 to 5. Unset, it is 3, or 4 with 3 replicas or 200 nodes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checkpoint_replicas: Option<usize>,
    /// Another way to ask for 2 `replicas`, or for 1.
    // With replicas a failed worker left gaps of 0.3 to 1.4 s between results, and without them 1.9 to 3.3 s (128 nodes). They are
    // off on under eight small nodes, as those then hold half as many cells, for a third more CPU. Turn them on in such a
    // cluster that has the room, and must not go 2 s without a result. See journal/twins.md and journal/second-replica.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub twins: Option<bool>,
    /// Whether inserts must leave room for the work of any one node. Unset, they must, unless batches are manual.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spare_room: Option<bool>,
    /// Whether standbys vote beside the log nodes, and a dead log node loses its vote until it returns. Unset, they do.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_standbys: Option<bool>,
    /// How long the log node must have been dead for that. Unset, it is 45 s, which is longer than a restart takes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_standby_after_ms: Option<u64>,
    /// The slack in the matching's guarantee, in thousandths: 100 is ε = 0.1.
    pub epsilon_thousandths: u32,
    /// How much log may pass between checkpoints. Unset, it grows with the graph.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checkpoint_every_bytes: Option<u64>,
    /// The size of the log at which writes are told to wait for a checkpoint.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_bytes_max: Option<u64>,
    /// Gives a node's cells less room than its memory allows, so that a small graph can fill the cluster.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(rename = "room_bytes_max")]
    pub quota_bytes_max: Option<u64>,
    /// How much each of a graph's cells must store for the graph to spread to more. Unset, it is 8 MiB at most.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spread_from_bytes: Option<u64>,
    /// Whether 0.4.0 started the cluster with blocks. Since format 18 its graphs move to the auction, and all have the filter.
    // It is part of the fingerprint, so it must stay in such a cluster's file. No other has it. See journal/blocks.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub blocks: bool,
    /// Whether the auction's results pass a filter that keeps P10 also in graphs without a `switch_cost`.
    // It keeps P10 at any size and undoes fewer pairs. It is off because readers lose much weight if the auction undoes more
    // pairs than it can judge. Turn it on only to measure or test it. See journal/filter.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub filter: bool,
    /// The matching's grid, in place of the one that suits the number of nodes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub matching_grid: Option<Grid>,
    /// The same for betweenness.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub betweenness_grid: Option<Grid>,
    /// Whether `compat` has weights. It is for the simulation, and no file can set it.
    // It lets the simulation's dispatchers try weights on the graph that its checkers follow. It is off because the contract
    // gives `compat` none, and only those scenarios turn it on. There is no gain to measure. See journal/simulation.md.
    #[serde(skip)]
    pub is_compat_weighted: bool,
    /// The same for a `switch_cost`.
    #[serde(skip)]
    pub compat_switch_cost: Option<u32>,
    /// How many files this process may have open. The node finds that out, and no file can set it.
    #[serde(skip)]
    pub open_files_max: Option<u64>,
    /// The folder of the cluster's keys, counted from that of this file. With it, all connections are authenticated.
    // Keys keep strangers from reading or changing data. They are off so that a cluster on loopback needs no set-up, and they
    // cost CPU: 19.0 s for 17.9 on nine nodes, and 123 for 95 on 120 (one run each). Set them once a node listens beyond
    // loopback, or the machine has other users. See journal/security.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keys: Option<String>,
    /// Lets nodes with no keys listen beyond loopback. Whoever can reach them can then read, change and destroy all data.
    // It saves making keys, and the CPU that they cost (see `keys`). It is off so that no cluster is open by accident. Turn it
    // on only in a network where you trust everyone. See journal/security.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub insecure: bool,
    /// Further names by which clients call the gateways, such as a load balancer's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub gateway_names: Vec<String>,
    /// Whether nodes write their messages for the operator as lines of JSON.
    // A collector can then read their fields without parsing text. It is off because people read plain lines more easily. Turn
    // it on where a program collects them. The gain was not measured, and it has no entry in the journal: see
    // docs/operating.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub json_messages: bool,
    /// The latest forced recovery, if there was one. Nodes that disagree on it refuse each other.
    #[serde(skip_serializing_if = "Generation::is_first")]
    pub generation: Generation,
    /// The nodes.
    pub nodes: Vec<NodeConfig>,
}

/// One node of a [`Cluster`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Its number, which no other node ever has.
    pub id: NodeId,
    /// The `host:port` where other nodes reach it.
    pub address: String,
    /// The `host:port` where it serves clients, if it is a gateway.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    /// Nodes that name the same machine fail together. Unset, it is the host of `address`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub machine: Option<String>,
    /// Its machine's zone: a rack, a room or a site, all of which may fail together. All nodes have one, or none has.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "crate::zones::name_or_number")]
    pub zone: Option<String>,
    /// What it does. Unset, that follows from its place in the list and from the roles that others have taken.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub roles: Option<Roles>,
    /// The cap on its resident memory, in place of the cluster's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory_bytes: Option<u64>,
    /// It was added to a running cluster, and so has no say in the first grids, the first placement or others' roles.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joined: bool,
    /// The command that listed it, if that has not ended. The log may then know of it or not.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending: Option<Pending>,
    /// While it is pending, a hash of the place that the log was told of. It tells a corrected address from another node's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub enlisted_as: Option<u32>,
    /// It is to add a copy of the log, and that command has not seen it run. Until it has, it does not tell the log of it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unstarted: bool,
    /// It was drained or replaced, and is not started any more. It stays in the list, which fixes others' roles.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub left: bool,
}

/// How a node is joining a running cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pending {
    /// As one more.
    Add,
    /// In the place of this log node.
    Replace(NodeId),
}

/// What is wrong with a configuration.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// Another version of Roundhouse wrote it.
    #[error("the configuration has format {0}, and this program reads format {known}", known = Cluster::FORMAT)]
    Format(u32),
    /// It has no nodes, or two.
    #[error("a cluster has 1 node, or 3 or more, not {0}")]
    Size(usize),
    /// A node's address has no port.
    #[error("the address of node {0} is not host:port")]
    Address(NodeId),
    /// Two nodes share an id or an address.
    #[error("node {0} has the id or the address of another")]
    Repeated(NodeId),
    /// Too few nodes have some role.
    #[error("at least {needed} nodes must have the role {role}")]
    Role {
        /// The role.
        role: &'static str,
        /// How many must have it.
        needed: usize,
    },
    /// A node could not even start in that memory.
    #[error("a node needs at least {} MiB of memory", MEMORY_BYTES_MIN / MIB)]
    Memory,
    /// No job would ever end.
    #[error("the round delay is at most a day")]
    RoundDelay,
    /// A grid has a side of zero, or too long.
    #[error("a grid has 1 to {} rows and columns", Grid::SIDE_MAX)]
    Grid,
    /// A number of replicas is out of range, or given twice.
    #[error("`replicas` is 1 to 3, in place of `twins`, and `checkpoint_replicas` is 3 to 5")]
    Replicas,
    /// A node's zone is missing, or contradicts another's.
    #[error("all nodes or none have a zone, and those of one machine have the same; node {0} breaks that rule")]
    Zone(NodeId),
    /// It asks for security and turns it off.
    #[error("the configuration has both `keys` and `insecure`")]
    Security,
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            format: Self::FORMAT,
            copy: None,
            id: 0,
            seed: Some(1),
            memory_bytes: 64 * MIB,
            cores: None,
            computer_cores: None,
            round_delay_ms: 0,
            manual_batches: false,
            batch_pause_ms: None,
            polish_pause_ms: None,
            polish_at_once: false,
            replicas: None,
            checkpoint_replicas: None,
            twins: None,
            spare_room: None,
            log_standbys: None,
            log_standby_after_ms: None,
            epsilon_thousandths: 100,
            checkpoint_every_bytes: None,
            log_bytes_max: None,
            quota_bytes_max: None,
            spread_from_bytes: None,
            blocks: false,
            filter: false,
            matching_grid: None,
            betweenness_grid: None,
            is_compat_weighted: false,
            compat_switch_cost: None,
            open_files_max: None,
            keys: None,
            insecure: false,
            gateway_names: Vec::new(),
            json_messages: false,
            generation: Generation::default(),
            nodes: Vec::new(),
        }
    }
}

impl Cluster {
    /// The format that this program reads and writes.
    pub const FORMAT: u32 = 1;

    /// Whether inserts must leave room for the work of any one node. A manual batch is promised more than a small cluster could spare.
    pub fn keeps_spare_room(&self) -> bool {
        self.spare_room.unwrap_or(!self.manual_batches)
    }

    /// How long a log node may be dead before it loses its vote, if there are standbys at all.
    pub fn log_standby_patience_ms(&self) -> Option<u64> {
        (self.log_standbys != Some(false)).then(|| self.log_standby_after_ms.unwrap_or(45_000))
    }

    /// A cluster of default settings, whose nodes are on the hosts `node0`, `node1` and so on.
    pub fn of_size(node_count: u32) -> Self {
        let nodes = (0..node_count).map(|id| NodeConfig::new(NodeId(id), format!("node{id}:7300"))).collect();
        Self { nodes, ..Self::default() }
    }

    /// The settings of one node.
    pub fn node(&self, id: NodeId) -> Option<&NodeConfig> {
        self.nodes.iter().find(|node| node.id == id)
    }

    /// The cap on one node's resident memory.
    pub fn memory_bytes_of(&self, id: NodeId) -> u64 {
        self.node(id).and_then(|node| node.memory_bytes).unwrap_or(self.memory_bytes).min(MEMORY_BYTES_MAX)
    }

    /// How many nodes run on the computer of `node`.
    pub fn neighbour_count(&self, node: &NodeConfig) -> usize {
        self.present().filter(|other| other.shares_computer_with(node)).count().max(1)
    }

    /// Whether it has several nodes, of which no two share a computer.
    pub fn has_computer_for_each_node(&self) -> bool {
        self.present().count() > 1 && self.present().all(|node| self.neighbour_count(node) == 1)
    }

    /// Whether the computer of `node` has more nodes than cores.
    pub fn is_crowded(&self, node: &NodeConfig) -> bool {
        self.computer_cores.is_some_and(|cores| self.neighbour_count(node) > cores.get())
    }

    /// How many cores `node` may use. Every computer is taken to have as many as this one.
    pub fn cores_of(&self, node: &NodeConfig) -> usize {
        let share = || self.computer_cores.map_or(1, |cores| (cores.get() / self.neighbour_count(node)).max(1));
        self.cores.map_or_else(share, NonZero::get).min(CORES_MAX)
    }

    /// The nodes that are meant to be running.
    pub fn present(&self) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().filter(|node| !node.left)
    }

    pub(crate) fn check(&self) -> Result<(), PlanError> {
        if self.format != Self::FORMAT {
            return Err(PlanError::Format(self.format));
        }
        let founder_count = self.nodes.iter().filter(|node| !node.joined).count();
        if matches!(founder_count, 0 | 2) {
            return Err(PlanError::Size(founder_count));
        }
        if self.nodes.iter().filter_map(|node| node.memory_bytes).fold(self.memory_bytes, u64::min) < MEMORY_BYTES_MIN {
            return Err(PlanError::Memory);
        }
        if self.round_delay_ms > ROUND_DELAY_MS_MAX {
            return Err(PlanError::RoundDelay);
        }
        if self.insecure && self.keys.is_some() {
            return Err(PlanError::Security);
        }
        let is_sound = self.replicas.is_none_or(|count| (1..=3).contains(&count) && self.twins.is_none());
        if !is_sound || self.checkpoint_replicas.is_some_and(|count| !(3..=5).contains(&count)) {
            return Err(PlanError::Replicas);
        }
        self.check_zones()?;
        let grids = [self.matching_grid, self.betweenness_grid].into_iter().flatten();
        if !grids.flat_map(|grid| [grid.rows, grid.columns]).all(|side| (1..=Grid::SIDE_MAX).contains(&side)) {
            return Err(PlanError::Grid);
        }
        if let Some(node) = self.nodes.iter().find(|node| node.port().is_none()) {
            return Err(PlanError::Address(node.id));
        }
        let (mut ids, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        let is_repeated =
            |node: &&NodeConfig| !ids.insert(node.id) || !(node.left || addresses.insert(node.address.clone()));
        let repeated = self.nodes.iter().find(is_repeated);
        repeated.map_or(Ok(()), |node| Err(PlanError::Repeated(node.id)))
    }
}

impl NodeConfig {
    /// Where nodes listen for each other, unless told otherwise. It is below the ports that Linux hands out by itself.
    pub const PORT: u16 = 7300;
    /// A gateway with no `http` address serves clients this far above its own port.
    pub(crate) const HTTP_PORT_OFFSET: u16 = 100;

    /// A founding node with no other settings.
    pub fn new(id: NodeId, address: String) -> Self {
        Self {
            id,
            address,
            http: None,
            machine: None,
            zone: None,
            roles: None,
            memory_bytes: None,
            joined: false,
            pending: None,
            enlisted_as: None,
            unstarted: false,
            left: false,
        }
    }

    /// Whether it runs on the same computer as `other`. All loopback addresses do, although each counts as a machine.
    pub fn shares_computer_with(&self, other: &Self) -> bool {
        computer_of(&self.address) == computer_of(&other.address)
    }

    /// The machine that it runs on.
    pub fn machine(&self) -> &str {
        self.machine.as_deref().unwrap_or(self.host())
    }

    /// The host of its address.
    pub fn host(&self) -> &str {
        host_of(&self.address)
    }

    /// Where it serves clients, if it is a gateway.
    pub fn http_address(&self) -> String {
        let port = u32::from(self.port().unwrap_or(Self::PORT)) + u32::from(Self::HTTP_PORT_OFFSET);
        self.http.clone().unwrap_or_else(|| format!("{}:{port}", self.host()))
    }

    fn port(&self) -> Option<u16> {
        self.address.rsplit_once(':')?.1.parse().ok()
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _port)| host)
}

/// What tells the computer of the node at `address` from others. All loopback addresses are of one.
pub fn computer_of(address: &str) -> &str {
    if address.starts_with("127.") { "127." } else { host_of(address) }
}
