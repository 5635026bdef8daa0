//! Pretended workers, which do what the placement says after a delay, under the real leader's decisions.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_cluster_state::leader::{Roll, Survey};
use roundhouse_cluster_state::{Command, Limits, Move};
use roundhouse_model::{CellId, FormatVersion, NodeId};
use roundhouse_plan::Cluster;
use roundhouse_protocol::{DatedHeartbeat, FileSizes, Heartbeat, Holding, Space, Vitals};

use crate::bench::Bench;

const STEP_MS: u64 = 100;
/// How long it takes to load a cell or fetch a checkpoint.
const FETCH_MS: u64 = 1_000;

pub struct Crew {
    pub bench: Bench,
    pub roll: Roll,
    pub down: BTreeSet<NodeId>,
    /// Nodes whose cells never catch up, as when their replays need a cell that has stopped.
    pub behind: BTreeSet<NodeId>,
    /// Nodes whose cells have loaded, and lack so many batches.
    pub trailing: BTreeMap<NodeId, u64>,
    /// Whether loaded cells follow each new batch at once, and the leader looks for stragglers.
    pub is_streaming: bool,
    pub degraded: BTreeSet<NodeId>,
    /// Nodes that never get a pending checkpoint. While there are any, the leader looks for stragglers.
    pub slow_keepers: BTreeSet<NodeId>,
    /// The one cell of which they never do, if not all.
    pub slow_cell: Option<CellId>,
    /// What is free of the 32 GiB of each disk that tells.
    pub free_bytes: BTreeMap<NodeId, u64>,
    /// What every node says of its files and its device.
    pub files: Option<FileSizes>,
    pub device: Option<u64>,
    /// Nodes that hold no checkpoint.
    pub empty_handed: BTreeSet<NodeId>,
    /// How often each node has been restarted.
    pub restarts: BTreeMap<NodeId, u64>,
    /// The newest format of each node that has been given another program.
    pub programs: BTreeMap<NodeId, FormatVersion>,
    /// When each node was told to run a cell (`true`) or to keep a checkpoint (`false`).
    begun_ms: BTreeMap<NodeId, BTreeMap<(bool, Holding), u64>>,
    /// Every assignment given or taken so far.
    pub moves: Vec<Move>,
}

impl Crew {
    /// A cluster whose cells take `cell_bytes`, and which has a stable checkpoint.
    pub fn new(cluster: Cluster, cell_bytes: u64) -> Self {
        let mut bench = Bench::new(Cluster { checkpoint_every_bytes: Some(1), ..cluster });
        bench.cluster_state.measures().for_each(|measure| drop(bench.save(crate::bench::delete(measure))));
        bench.run(false, [cell_bytes, 0]);
        let mut crew = Self {
            bench,
            roll: Roll::new(1, None, 0),
            down: BTreeSet::new(),
            behind: BTreeSet::new(),
            trailing: BTreeMap::new(),
            is_streaming: false,
            degraded: BTreeSet::new(),
            slow_keepers: BTreeSet::new(),
            slow_cell: None,
            free_bytes: BTreeMap::new(),
            files: None,
            device: None,
            empty_handed: BTreeSet::new(),
            restarts: BTreeMap::new(),
            programs: BTreeMap::new(),
            begun_ms: BTreeMap::new(),
            moves: vec![],
        };
        crew.run_ms(5_000);
        assert!(crew.bench.cluster_state.placement().measures.values().all(|measure| measure.stable.batch.0 == 1));
        crew
    }

    pub fn problems(&self) -> Vec<String> {
        Survey::new(&self.bench.cluster_state, &self.roll, self.bench.now_ms).problems()
    }

    /// Stops a node, which loses its disk.
    pub fn kill(&mut self, node: NodeId) {
        self.down.insert(node);
        self.begun_ms.remove(&node);
    }

    pub fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms / STEP_MS {
            self.bench.now_ms += STEP_MS;
            let nodes: Vec<_> = self.bench.cluster_state.placement().nodes.iter().map(|node| node.id).collect();
            let is_due = |node: &NodeId| (self.bench.now_ms / STEP_MS + u64::from(node.0)).is_multiple_of(2);
            for node in nodes.into_iter().filter(|node| is_due(node) && !self.down.contains(node)).collect::<Vec<_>>() {
                let heartbeat = self.heartbeat(node);
                self.roll.hear(&self.bench.cluster_state, heartbeat, self.bench.now_ms);
            }
            self.lead();
            assert!(self.bench.cluster_state.fullness() <= 1.0);
        }
    }

    fn lead(&mut self) {
        self.roll.review_absences(&self.bench.cluster_state, self.bench.now_ms);
        if self.is_streaming || !self.slow_keepers.is_empty() {
            self.roll.review_stragglers(&self.bench.cluster_state, self.bench.now_ms);
        }
        let survey = Survey::new(&self.bench.cluster_state, &self.roll, self.bench.now_ms);
        let mut moves = survey.rescues();
        if moves.is_empty() && self.bench.now_ms.is_multiple_of(500) {
            moves = survey.upkeep();
        }
        let chore = survey.chore(Limits::of(self.bench.plan.cluster()));
        self.moves.extend(moves.iter().filter(|step| matches!(step, Move::Give(..) | Move::Take(..))));
        if let Some(command) = (!moves.is_empty()).then_some(Command::Place(moves)).or(chore) {
            self.bench.commit(command);
        }
    }

    /// What `node` would say now.
    pub fn heartbeat(&mut self, node: NodeId) -> DatedHeartbeat {
        let (cluster_state, now_ms) = (&self.bench.cluster_state, self.bench.now_ms);
        let mut before = self.begun_ms.remove(&node).unwrap_or_default();
        let mut wanted = Vec::new();
        for (&measure, placement) in &cluster_state.placement().measures {
            let own = |lists: &[Vec<NodeId>], batch| -> Vec<Holding> {
                let cells = (0..).map(CellId).zip(lists).filter(|(_, nodes)| nodes.contains(&node));
                cells.map(|(cell, _)| Holding { measure, cell, batch }).collect()
            };
            let cells = own(&placement.replica_nodes, cluster_state.newest(measure));
            for held in cells.iter().filter(|_| self.is_streaming) {
                // It need not load again for each batch.
                let same =
                    before.iter().find(|&(&(is_run, it), _)| is_run && it == Holding { batch: it.batch, ..*held });
                same.map(|(_, &at_ms)| at_ms).and_then(|at_ms| before.insert((true, *held), at_ms));
            }
            wanted.extend(cells.into_iter().map(|held| (true, held)));
            let comes = |held: &Holding| {
                let is_slow = self.slow_keepers.contains(&node) && self.slow_cell.is_none_or(|it| it == held.cell);
                !self.empty_handed.contains(&node) && (!is_slow || held.batch == placement.stable.batch)
            };
            for batch in placement.pending.into_iter().chain([placement.stable.batch]) {
                let kept = own(&placement.checkpoint_replicas, batch).into_iter().filter(comes);
                wanted.extend(kept.map(|held| (false, held)));
            }
        }
        let begun: BTreeMap<_, _> = wanted.into_iter().map(|key| (key, *before.get(&key).unwrap_or(&now_ms))).collect();
        let done = |is_run| {
            begun
                .iter()
                .filter(|&(key, at_ms)| key.0 == is_run && at_ms + FETCH_MS <= now_ms)
                .map(|(key, _)| key.1)
                .collect()
        };
        let (mut running, keeping) = (if self.behind.contains(&node) { Vec::new() } else { done(true) }, done(false));
        let lacking_count = self.trailing.get(&node).copied().unwrap_or(0);
        running.iter_mut().for_each(|cell| cell.batch.0 = cell.batch.0.saturating_sub(lacking_count));
        self.begun_ms.insert(node, begun);
        let heartbeat = Heartbeat {
            node,
            incarnation: self.restarts.get(&node).copied().unwrap_or(0),
            placement_version: cluster_state.placement().version,
            running,
            keeping,
            is_degraded: self.degraded.contains(&node),
            starvation: Default::default(),
            failures: Vec::new(),
            vitals: Vitals {
                newest_format: self.programs.get(&node).copied().unwrap_or(FormatVersion::FIRST_TAGGED),
                space: self.free_bytes.get(&node).map(|&free_bytes| Space { free_bytes, total_bytes: 32 << 30 }),
                resident_bytes: if self.free_bytes.is_empty() { 0 } else { 8 << 30 },
                files: self.files,
                device: self.device,
                ..Vitals::default()
            },
        };
        DatedHeartbeat { heartbeat, after: Some(self.roll.beacon(now_ms)) }
    }

    /// The nodes that have been told to keep each stable checkpoint for long enough to have it.
    pub fn holders(&self) -> BTreeMap<Holding, Vec<NodeId>> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (&node, begun) in &self.begun_ms {
            for (&(_, held), _) in begun.iter().filter(|&(key, at_ms)| !key.0 && at_ms + FETCH_MS <= self.bench.now_ms)
            {
                holders.entry(held).or_default().push(node);
            }
        }
        holders
    }
}
