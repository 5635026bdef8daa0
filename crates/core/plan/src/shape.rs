//! Roles and grids for a given number of nodes.
//!
//! A small cluster cannot spare a node for one job, so every node works, and the first three also hold the log and
//! serve clients. As it grows, each job moves to nodes of its own.

use std::collections::BTreeSet;

use roundhouse_model::Grid;
use roundhouse_protocol::{Roles, zones_in_turn};

use crate::{Cluster, NodeConfig, Policy};

/// The number of nodes from which matching cells have replicas.
pub(crate) const REPLICAS_FROM: usize = 8;
const LOG_APART_FROM: usize = 16;
const GATEWAYS_APART_FROM: usize = 48;
/// From here several machines fail at once often enough for five voters, and a fourth copy of each checkpoint.
pub(crate) const FIVE_VOTERS_FROM: usize = 200;
/// The number of workers from which some are set aside for betweenness.
const BETWEENNESS_APART_FROM: usize = 96;
/// The most betweenness cells on workers that also match. It holds three million depots.
const BETWEENNESS_SHARED_MAX: usize = 20;
/// The most on workers of their own. More would add messages and no speed, and spare workers stand in for lost ones.
const BETWEENNESS_APART_MAX: usize = 64;

/// The roles of the founding nodes, in their order. A role that some node names is not also given out by default.
///
/// The zones take turns for the log and the gateways, and each has a gateway even if that makes more than are needed.
pub(crate) fn roles(founders: &[&NodeConfig]) -> Vec<Roles> {
    let count = founders.len();
    let is_named = |has: fn(Roles) -> bool| founders.iter().any(|node| node.roles.is_some_and(has));
    let voter_count = match count {
        _ if is_named(|roles| roles.log) => 0,
        FIVE_VOTERS_FROM.. => 5,
        _ => 3,
    };
    let gateways = match count {
        _ if is_named(|roles| roles.gateway) => 0..0,
        // Each gateway follows the leader, so their number may grow no faster than the root.
        GATEWAYS_APART_FROM.. => voter_count..voter_count + (count * 3 / 10).isqrt(),
        _ => 0..3,
    };
    let mut roles: Vec<Roles> = founders.iter().map(|node| node.roles.unwrap_or_default()).collect();
    let unnamed = zones_in_turn((0..count).filter(|&at| founders[at].roles.is_none()), |&at| &founders[at].zone);
    for (place, &at) in unnamed.iter().enumerate() {
        let (log, gateway) = (place < voter_count, gateways.contains(&place));
        let is_apart = (log && count >= LOG_APART_FROM) || (gateway && count >= GATEWAYS_APART_FROM);
        roles[at] = Roles { log, gateway, worker: !is_apart };
    }
    let mut served: BTreeSet<_> = (0..count).filter(|&at| roles[at].gateway).map(|at| &founders[at].zone).collect();
    for &at in unnamed.iter().rev().filter(|_| !gateways.is_empty()) {
        roles[at].gateway |= served.insert(&founders[at].zone);
    }
    roles
}

/// How a graph of each of the first two measures is run, if it has the whole cluster.
pub(crate) fn policies(cluster: &Cluster, node_count: usize, worker_count: usize) -> Vec<Policy> {
    let has_replicas = cluster.twins.unwrap_or(node_count >= REPLICAS_FROM);
    let copies = worker_count.min(cluster.replicas.unwrap_or(1 + usize::from(has_replicas)));
    let matching = cluster.matching_grid.unwrap_or_else(|| matching_grid(worker_count, copies));
    let betweenness =
        (cluster.betweenness_grid).unwrap_or_else(|| betweenness_grid(worker_count, matching.cell_count() * copies));
    vec![
        Policy {
            grid: matching,
            copies,
            every_batch: true,
            overdue_ms: 5_000 + 10 * cluster.round_delay_ms,
            wait_ms_max: 30_000,
        },
        Policy {
            grid: betweenness,
            copies: 1,
            every_batch: cluster.manual_batches,
            overdue_ms: 120_000,
            wait_ms_max: 120_000,
        },
    ]
}

/// The matching's grid, when each cell has `copies` among `worker_count` workers.
fn matching_grid(worker_count: usize, copies: usize) -> Grid {
    let set_aside = match worker_count {
        BETWEENNESS_APART_FROM.. => (worker_count / 6).min(2 * worker_count.isqrt()),
        _ => 0,
    };
    near_square((worker_count - set_aside) / copies)
}

/// The grid of betweenness, when the matching takes `matching_count` of the workers.
fn betweenness_grid(worker_count: usize, matching_count: usize) -> Grid {
    let free_count = worker_count.saturating_sub(matching_count).min(BETWEENNESS_APART_MAX);
    near_square(match worker_count {
        BETWEENNESS_APART_FROM.. if free_count >= BETWEENNESS_SHARED_MAX * 3 / 4 => free_count,
        _ => worker_count.min(BETWEENNESS_SHARED_MAX),
    })
}

/// The largest of [`near_squares`] that has at most `cell_count` cells.
pub(crate) fn near_square(cell_count: usize) -> Grid {
    let fitting = near_squares().filter(|grid| grid.cell_count() <= cell_count);
    fitting.max_by_key(|grid| grid.cell_count()).unwrap_or(Grid::new(1, 1))
}

/// The grids whose sides differ by two at most.
pub(crate) fn near_squares() -> impl Iterator<Item = Grid> {
    (1..=Grid::SIDE_MAX)
        .flat_map(|rows| (rows..=Grid::SIDE_MAX.min(rows + 2)).map(move |columns| Grid::new(rows, columns)))
}
