//! Random mixtures of shapes, changed in random ways, on any grid, in any room and with any effort.
//!
//! Each job must keep its room, count the graph right, and come out the same on cells that were reloaded. The last one
//! must also have the right scores.

use proptest::prelude::*;
use proptest::sample::select;
use roundhouse_betweenness::{Betweenness, Effort};
use roundhouse_model::{Op, Update, mix};
use roundhouse_workload::reference::Network;
use roundhouse_workload::routes::{self, Route};

use crate::support::{HASTY, Rig, complete, cramped, inserts, measure};

#[derive(Clone, Copy, Debug)]
enum Shape {
    Roads,
    Hubs,
    Grid,
    SmallWorld,
    Ring,
    Path,
    Star,
    Tree,
    LoneEdges,
    Complete,
}

#[derive(Clone, Copy, Debug)]
enum Change {
    /// A new part, which is joined to some older vertex or stays apart.
    Add {
        shape: Shape,
        vertices: u64,
        weight_max: u32,
        is_joined: bool,
    },
    /// This many updates of the usual kinds.
    Traffic(usize),
    /// One vertex in so many is deleted, or one edge.
    DeleteVertices(usize),
    DeleteEdges(usize),
    /// A vertex is joined to one in so many of the others.
    Hub(usize),
}

impl Shape {
    fn routes(self, vertices: u64, weight_max: u32, seed: u64) -> Vec<Route> {
        let (count, weight) = (vertices as usize, |at: u64| 1 + (mix(at) % u64::from(weight_max)) as u32);
        let each = |parent: fn(u64) -> u64| (1..vertices).map(|at| (parent(at), at, weight(at))).collect();
        match self {
            Self::Roads => routes::roads(count, seed),
            Self::Hubs => routes::hub_and_spoke(count, seed),
            Self::Grid => routes::grid(count, weight_max, seed),
            Self::SmallWorld => routes::small_world(count, 2, weight_max, seed),
            Self::Ring => routes::ring(count, 2, weight_max, seed),
            Self::Path => each(|at| at - 1),
            Self::Star => each(|_| 0),
            Self::Tree => each(|at| at / 5),
            Self::LoneEdges => (0..vertices / 2).map(|at| (2 * at, 2 * at + 1, weight(at))).collect(),
            Self::Complete => complete(vertices.isqrt() * 2, weight_max),
        }
    }
}

impl Change {
    /// `number` tells it from the other changes.
    fn updates(self, network: &Network, number: u64) -> Vec<Update> {
        let known = network.vertices();
        let some_vertex = known.get(mix(number) as usize % known.len().max(1)).copied();
        match self {
            Self::Add { shape, vertices, weight_max, is_joined } => {
                let (routes, id) = (shape.routes(vertices, weight_max, number), |vertex| mix(number << 32 | vertex));
                let joint = some_vertex.filter(|_| is_joined).map(|old| (old, id(0), 1));
                inserts(routes.into_iter().map(|(a, b, weight)| (id(a), id(b), weight)).chain(joint).collect())
            }
            Self::Traffic(count) => traffic(network, count, number),
            Self::DeleteVertices(step) => {
                known.into_iter().step_by(step).map(|vertex| Update::on_vertex(Op::DeleteVertex, vertex)).collect()
            }
            Self::DeleteEdges(step) => {
                network.inserts().step_by(step).map(|it| Update::delete(it.src, it.dst)).collect()
            }
            Self::Hub(step) => {
                let spokes = known.into_iter().step_by(step).filter(|&vertex| Some(vertex) != some_vertex);
                spokes.filter_map(|spoke| Some(Update::insert(some_vertex?, spoke))).collect()
            }
        }
    }
}

/// New weights, closures, new depots and short cuts, spread over the edges.
fn traffic(network: &Network, count: usize, number: u64) -> Vec<Update> {
    let edges: Vec<Update> = network.inserts().collect();
    let update = |at: u64| {
        let bits = mix(number << 32 | at | 1 << 31);
        let [edge, other] = [bits, mix(bits)].map(|bits| edges[(bits >> 8) as usize % edges.len()]);
        match bits % 8 {
            0 => Update::delete(edge.src, edge.dst),
            1 => Update::on_vertex(Op::DeleteVertex, edge.src),
            2 => Update { dst: bits, ..edge },
            3 if other.dst != edge.src => Update { dst: other.dst, ..edge },
            _ => Update { weight: other.weight / 2 + 1, ..edge },
        }
    };
    (0..if edges.is_empty() { 0 } else { count as u64 }).map(update).collect()
}

fn additions(vertices: std::ops::Range<u64>) -> impl Strategy<Value = Change> {
    use Shape::*;
    let shapes = select(&[Roads, Roads, Hubs, Grid, Grid, SmallWorld, Ring, Path, Star, Tree, LoneEdges, Complete][..]);
    (shapes, vertices, select(&[1, 3, 1_000, u32::MAX][..]), any::<bool>())
        .prop_map(|(shape, vertices, weight_max, is_joined)| Change::Add { shape, vertices, weight_max, is_joined })
}

fn changes() -> impl Strategy<Value = Change> {
    let steps = || select(&[1, 2, 10, 300][..]);
    prop_oneof![
        2 => additions(100..400),
        2 => additions(400..3_000),
        4 => (1..600usize).prop_map(Change::Traffic),
        1 => steps().prop_map(Change::DeleteVertices),
        1 => steps().prop_map(Change::DeleteEdges),
        1 => steps().prop_map(Change::Hub),
    ]
}

fn measures() -> impl Strategy<Value = Betweenness> {
    let grids = select(&[(1, 1), (1, 2), (1, 3), (2, 2), (2, 4), (4, 5), (6, 7)][..]);
    let rooms =
        (grids, any::<u64>(), 0..4u64, 1_000..5_000u64).prop_map(|((rows, columns), seed, kind, kib)| match kind {
            0 => cramped(rows, columns, seed),
            1 => measure(rows, columns, seed),
            2 => measure(rows, columns, seed).on_own_nodes(),
            _ => measure(rows, columns, seed).on_shared_nodes(kib << 10, 0),
        });
    let few = Effort { samples: 512, samples_max: 512, visits_per_cell: 1_000_000, ..HASTY };
    let uncontracted = Effort { small_edges_max: 0, samples: 0, ..few };
    let efforts = select(vec![few, Effort { samples: 4_096, samples_max: 4_096, ..few }, uncontracted]);
    (rooms, efforts).prop_map(|(measure, effort)| measure.with_effort(effort))
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4, max_shrink_iters: 20, ..ProptestConfig::default() })]

    #[test]
    fn every_job_keeps_its_promises(
        measure in measures(),
        first in additions(2_000..7_000),
        later in prop::collection::vec(changes(), 0..7),
    ) {
        let (mut steady, mut reloaded, mut network) = (Rig::new(measure.clone()), Rig::new(measure), Network::default());
        let mut last = None;
        for (change, number) in std::iter::once(first).chain(later).zip(1..) {
            let updates = change.updates(&network, number);
            let result = steady.run(&updates);
            prop_assert!(result == reloaded.run(&updates));
            reloaded.reload();
            network.extend(updates);
            prop_assert_eq!(result.summary.graph_digest, network.digest());
            prop_assert_eq!(result.summary.vertices as usize, network.vertices().len());
            last = Some(result);
        }
        let last = last.unwrap();
        let (error, summary) = (last.error(&network.betweenness()), last.summary);
        // The bound itself may be passed one time in ten, which other tests count.
        prop_assert!(error <= 2.0 * summary.error_bound + 1e-11, "{error}, {summary:?}");
    }
}
