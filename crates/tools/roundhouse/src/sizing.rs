//! `roundhouse plan`: the cluster that a matching needs, by the arithmetic with which a real one hands out its room.

use std::num::NonZero;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use roundhouse_bench::parse_count;
use roundhouse_cluster_state::{ClusterState, Limits};
use roundhouse_model::{Grid, RecordsBuilder, Update, mix};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, Demand, GAINING_PERCENT_MAX, Plan, Policy, REPLICAS, SecondReplica};
use roundhouse_rounds::{Definition, Layout, Measure, Outcome};
use serde::Serialize;

const USUAL_MEMORIES_MIB: [u64; 5] = [64, 256, 1 << 10, 4 << 10, 16 << 10];
/// The rest is for hubs, for growth, and for what deletes free only at the next checkpoint.
const FULLNESS_MAX: f64 = 0.8;
/// For how long an insert has room reserved: until its batch closes, and then until its job ends.
const RESERVED_S: f64 = 0.5;
/// The most nodes that the widest grid can use, with three replicas.
const NODES_MAX: u32 = 3 * (Grid::SIDE_MAX as u32).pow(2) + 200;
/// What a keeper of a cell needs of its disk, in hundredths of the cell's memory, with numbers and with text ids. That is in a
/// move, which has the old checkpoint, the export and the new checkpoint at once. See journal/disk-room.md.
const KEPT_PERCENT: [u64; 2] = [150, 600];
/// The same for the temporary files of a node that runs it, twice over.
const RUN_PERCENT: u64 = 50;
/// For the log, and for a minute of results of a graph that is loaded in that time.
const FURTHER_DISK_BYTES: u64 = 1024 * MIB;
const SAMPLE_UPDATES: u64 = 4096;

/// The flags of `roundhouse plan`.
#[derive(clap::Args)]
pub struct Sizing {
    /// How many edges the graph has, such as 50M or 2B.
    #[arg(long, value_parser = parse_count)]
    edges: usize,
    /// How many vertices it has on both sides together.
    #[arg(long, value_parser = parse_count)]
    vertices: usize,
    /// How many of those are right vertices, such as carriers [default: half].
    #[arg(long, value_parser = parse_count)]
    right: Option<usize>,
    /// Updates a second, of which half are taken to be inserts.
    #[arg(long, value_parser = parse_count)]
    rate: Option<usize>,
    /// Its edges have weights.
    #[arg(long)]
    weighted: bool,
    /// What its vertices are called by. Texts are taken to be as long as a UUID.
    #[arg(long, value_parser = ["number", "text"], default_value = "number")]
    ids: String,
    /// How many cores each node has. On large nodes, a busy graph is split among them and then takes more memory.
    #[arg(long, default_value = "1")]
    cores: NonZero<usize>,
    /// The memory of each node [default: several sizes].
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Says how full so many nodes would be, and fails if the graph would not fit [default: the fewest that are enough].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(NODES_MAX)))]
    nodes: Option<u32>,
    /// On how many nodes each cell runs, from 1 to 3 [default: 2 from eight nodes up, and from three of 1 GB while there is room].
    #[arg(long)]
    replicas: Option<usize>,
    /// Prints JSON.
    #[arg(long)]
    json: bool,
}

/// One cluster with the graph in it.
#[derive(Serialize)]
struct Fit {
    nodes: u32,
    node_memory_bytes: u64,
    rows: u16,
    columns: u16,
    replicas: usize,
    /// The graph's `memory_bytes` in the status.
    graph_memory_bytes: u64,
    /// As in the status, while updates come at the rate.
    fullness: f64,
    survives_node_loss: bool,
    log_bytes_per_second: u64,
    /// The most log that each of the log's nodes keeps on its disk.
    log_bytes_max: u64,
    /// The disk that each node needs to take the graph and to move it, with its reserve.
    node_disk_bytes: u64,
}

impl Sizing {
    pub fn run(self) -> Result<()> {
        let [lefts, rights] = self.sides();
        ensure!(lefts > 0 && rights > 0, "--vertices counts both sides, and each needs at least one");
        ensure!(self.edges as u64 <= lefts.saturating_mul(rights), "so few vertices cannot have so many edges");
        let memories = self.memory.map_or(USUAL_MEMORIES_MIB.map(|mib| mib * MIB).into(), |size| vec![size.as_u64()]);
        let mut fits = Vec::<Fit>::new();
        for memory_bytes in memories {
            fits.extend(match self.nodes {
                Some(nodes) => Some(self.fit(nodes, memory_bytes)?),
                None if fits.last().is_some_and(|fit| fit.nodes == REPLICAS as u32) => None,
                None => self.smallest(memory_bytes)?,
            });
        }
        ensure!(!fits.is_empty(), "no number of such nodes holds this graph: give them more --memory");
        match self.json {
            true => say!("{}", serde_json::json!({ "clusters": fits })),
            false => self.describe(&fits),
        }
        ensure!(fits.iter().any(|fit| fit.fullness <= 1.0), "the graph does not fit: take more --nodes or --memory");
        Ok(())
    }

    fn definition(&self) -> Definition {
        Definition { has_text_ids: self.ids == "text", ..Definition::new("matching", self.weighted) }
    }

    fn sides(&self) -> [u64; 2] {
        let rights = self.right.unwrap_or(self.vertices / 2);
        [self.vertices.saturating_sub(rights) as u64, rights as u64]
    }

    /// One more node can mean less room, as when cells get replicas. But that ends once all roles have nodes of their own.
    fn smallest(&self, memory_bytes: u64) -> Result<Option<Fit>> {
        let if_enough = |nodes| -> Result<Option<Fit>> {
            Ok(Some(self.fit(nodes, memory_bytes)?)
                .filter(|fit| fit.fullness <= FULLNESS_MAX && fit.survives_node_loss))
        };
        let (mut too_few, mut nodes) = (REPLICAS as u32 - 1, REPLICAS as u32);
        let mut best = loop {
            match if_enough(nodes)? {
                Some(fit) => break fit,
                None if nodes == NODES_MAX => return Ok(None),
                None => {
                    (too_few, nodes) = (nodes, if nodes < 100 { nodes + 1 } else { NODES_MAX.min(nodes + nodes / 2) })
                }
            }
        };
        while best.nodes > too_few + 1 {
            let nodes = too_few.midpoint(best.nodes);
            match if_enough(nodes)? {
                Some(fit) => best = fit,
                None => too_few = nodes,
            }
        }
        Ok(Some(best))
    }

    /// The graph on its grid, with a second replica if the cluster would add one there.
    fn fit(&self, nodes: u32, memory_bytes: u64) -> Result<Fit> {
        let (replicas, cores) = (self.replicas, Some(self.cores));
        let plan = Plan::new(&Cluster { memory_bytes, replicas, cores, ..Cluster::of_size(nodes) })?;
        let (layout, policy) = self.shape(&plan)?;
        if plan.second_replica(plan.first_placement(0).nodes) == SecondReplica::Wanted {
            let doubled = Plan::new(&Cluster { replicas: Some(2), ..plan.cluster().clone() })?;
            let fit = self.fit_as(&doubled, (layout, Policy { copies: 2, ..policy }))?;
            if 100.0 * fit.fullness <= GAINING_PERCENT_MAX as f64 {
                return Ok(fit);
            }
        }
        self.fit_as(&plan, (layout, policy))
    }

    /// The grid that the graph would move to: its target on large nodes, and on others a smaller one if it lacks spare room.
    /// If it is full there too, it gives up working memory.
    fn shape(&self, plan: &Plan) -> Result<(Layout, Policy)> {
        if plan.has_large_nodes() {
            let (kinds, definition) = (roundhouse_node::kinds(plan.cluster()), self.definition());
            let kind = kinds.get("matching").context("there is no matching")?;
            let demand = Demand::new(&**kind, &definition, self.edges as u64, self.sides());
            return Ok(plan.bounded_shape(plan.grid_after_loading(&demand)));
        }
        let widest = self.fit_as(plan, plan.widest_shape(true))?;
        let smaller = plan.grids(true).into_iter().filter(|grid| grid.cell_count() < plan.worker_count());
        let lacks_room = widest.replicas == 1 && !widest.survives_node_loss;
        let Some(grid) = smaller.max_by_key(|grid| grid.cell_count()).filter(|_| lacks_room) else {
            return Ok(plan.widest_shape(true));
        };
        let (layout, policy) = plan.shape(true, grid);
        Ok((Layout { is_lean: !self.fit_as(plan, (layout, policy))?.survives_node_loss, ..layout }, policy))
    }

    /// Founds a cluster state whose `compat` is the graph in that shape, and asks that.
    fn fit_as(&self, plan: &Plan, (layout, Policy { grid, copies, .. }): (Layout, Policy)) -> Result<Fit> {
        let cluster = Cluster { matching_grid: Some(grid), ..plan.cluster().clone() };
        let (plan, kinds, rate) =
            (Plan::new(&cluster)?, roundhouse_node::kinds(&cluster), self.rate.unwrap_or(0) as f64);
        let kind = kinds.get("matching").context("there is no matching")?;
        let is_lean = layout.is_lean && kind.gains_by_being_lean(layout.setup);
        let matching = kind.build(&self.definition(), &Layout { is_lean, ..layout });
        let [_, routes] = plan.first_measures(&kinds);
        let need = matching.typical_need(self.edges as u64, self.sides()).context("the matching has no estimate")?;
        let (reserved_bytes, logged_bytes) = self.costs_of_an_insert(&*matching);
        let cell_bytes = need.reservation_bytes((reserved_bytes * rate / 2.0 * RESERVED_S) as u64);
        let cluster_state = ClusterState::new(&plan, &[Outcome { cell_bytes, ..Outcome::default() }, routes.empty()]);
        let state_bytes = need.reservation_bytes(0) * grid.cell_count() as u64;
        // A cell can outgrow its layout on a node that has room left.
        let cell_fullness = cell_bytes as f64 / layout.setup.cell_bytes_max as f64;
        let fullness = cluster_state.fullness().max(if cell_fullness > 1.0 { cell_fullness } else { 0.0 });
        Ok(Fit {
            nodes: cluster.nodes.len() as u32,
            node_memory_bytes: cluster.memory_bytes,
            rows: grid.rows,
            columns: grid.columns,
            replicas: copies,
            graph_memory_bytes: state_bytes * copies as u64,
            fullness,
            survives_node_loss: fullness <= 1.0 && cluster_state.single_point_of_failure(|_| true).is_none(),
            log_bytes_per_second: (logged_bytes * rate) as u64,
            log_bytes_max: Limits::of(&cluster).log_bytes_max(state_bytes),
            node_disk_bytes: self.node_disk_bytes(&plan, need.reservation_bytes(0), (grid, copies)),
        })
    }

    fn node_disk_bytes(&self, plan: &Plan, cell_bytes: u64, (grid, copies): (Grid, usize)) -> u64 {
        let worker_count = plan.worker_count();
        let share = |copies: usize| (grid.cell_count() * copies.min(worker_count)).div_ceil(worker_count) as u64;
        let percent = share(REPLICAS) * KEPT_PERCENT[usize::from(self.ids == "text")] + share(copies) * RUN_PERCENT;
        // The reserve is at most a tenth of the disk.
        (cell_bytes / 100 * percent + FURTHER_DISK_BYTES) / 9 * 10
    }

    /// The bytes that an insert reserves in the average cell, and takes in the log.
    fn costs_of_an_insert(&self, measure: &dyn Measure) -> (f64, f64) {
        let [lefts, rights] = self.sides();
        let draw = |number| Update::insert(mix(2 * number) % lefts, mix(2 * number + 1) % rights);
        let inserts = Vec::from_iter((0..SAMPLE_UPDATES).map(draw));
        let (mut cell_bytes, mut records) = (vec![0; measure.setup().grid.cell_count()], RecordsBuilder::default());
        measure.reserve(&inserts, &mut cell_bytes);
        inserts.iter().for_each(|insert| records.push(measure.lane(insert), *insert));
        let reserved_bytes = cell_bytes.iter().sum::<u64>() as f64 / cell_bytes.len() as f64;
        (reserved_bytes / SAMPLE_UPDATES as f64, records.len_bytes() as f64 / SAMPLE_UPDATES as f64)
    }

    fn describe(&self, fits: &[Fit]) {
        say!(
            "nodes  memory each     grid  replicas  graph's memory   full  survives a loss  log a second  log's disk   disk each"
        );
        for fit in fits {
            let Fit { nodes, replicas, .. } = fit;
            let [memory, graph, written, log, disk] = [
                fit.node_memory_bytes,
                fit.graph_memory_bytes,
                fit.log_bytes_per_second,
                fit.log_bytes_max,
                fit.node_disk_bytes,
            ]
            .map(|bytes| ByteSize(bytes).to_string());
            let (grid, percent) = (format!("{}×{}", fit.rows, fit.columns), 100.0 * fit.fullness);
            let survives = if fit.survives_node_loss { "yes" } else { "no" };
            say!(
                "{nodes:5} {memory:>12} {grid:>8} {replicas:9} {graph:>15} {percent:5.0}% {survives:>16} {written:>13} {log:>11} {disk:>11}"
            );
        }
        say!("");
        if self.nodes.is_none() {
            say!(
                "Each row has the fewest nodes that are at most {}% full and survive the loss of one.",
                100.0 * FULLNESS_MAX
            );
        }
        if self.replicas.is_none() && fits.iter().any(|fit| fit.replicas == 1 && fit.nodes >= REPLICAS as u32) {
            say!("With one replica, results wait while a lost node's cells are rebuilt. Try --replicas 2.");
        }
        say!("The log takes no more than the disks have room for, so `disk each` includes it.");
        say!("Allow a core for each node. `roundhouse bench` measures how fresh the results are on your machines.");
    }
}
