//! P7: no shape makes a cell pass its room. The rig counts every byte at every step, here and in all other tests.

use roundhouse_betweenness::Effort;
use roundhouse_model::{Coin, Lane, Op, Update};
use roundhouse_rounds::Measure;
use roundhouse_workload::reference::Network;
use roundhouse_workload::routes::{self, Route, Traffic};

use crate::support::{HASTY, Rig, complete, cramped, inserts, measure, side_by_side};

/// Loads the graph in two jobs, changes it, and deletes it in two: where room is tightest, and where it ramps up.
fn survive(routes: Vec<Route>) {
    let measures =
        [measure(1, 1, 1), cramped(1, 1, 1), cramped(1, 3, 1), cramped(4, 4, 1), measure(4, 4, 1).on_own_nodes()];
    side_by_side(measures.into_iter().chain([cramped(1, 2, 1).lean(), cramped(3, 3, 1).lean()]), |measure| {
        let (mut rig, mut network) = (Rig::new(measure.with_effort(HASTY)), Network::default());
        let mut traffic = Traffic::new(routes.clone(), 1);
        let mut run = |network: &mut Network, updates: Vec<Update>| {
            let summary = rig.run(&updates).summary;
            network.extend(updates);
            assert_eq!((summary.graph_digest, summary.vertices as usize), (network.digest(), network.vertices().len()));
        };
        for updates in
            [traffic.load(routes.len() * 31 / 32), traffic.load(usize::MAX), traffic.stream(routes.len() / 8)]
        {
            run(&mut network, updates);
        }
        let most = network.inserts().skip(routes.len() / 100).map(|edge| Update::delete(edge.src, edge.dst)).collect();
        run(&mut network, most);
        let rest = network.vertices().into_iter().map(|vertex| Update::on_vertex(Op::DeleteVertex, vertex)).collect();
        run(&mut network, rest);
    });
}

const EDGES: u64 = 160_000;

#[test]
fn an_empty_cell_promises_little() {
    assert!(measure(1, 3, 1).empty().cell_bytes < 3 << 18);
}

/// A cluster of three nodes must hold dozens of such graphs.
#[test]
fn a_graph_of_a_thousand_edges_takes_little_room_and_no_disk() {
    for routes in [routes::roads(850, 1), (0..1_000).map(|at| (2 * at, 2 * at + 1, 1)).collect()] {
        let mut rig = Rig::new(measure(1, 1, 1));
        rig.run(&inserts(routes.into_iter().take(1_000).collect()));
        assert!(rig.peak_and_quota_bytes().1 < 600 << 10 && rig.files() == 0);
    }
}

#[test]
fn cells_stay_within_their_room_with_separate_edges() {
    survive((0..EDGES).map(|at| (2 * at, 2 * at + 1, 1)).collect());
}

/// Ids that all have the first cell as their home, under the seed 1, on up to sixteen cells.
fn ids_of_one_home() -> impl Iterator<Item = u64> {
    let homes = Coin::new(1).with(u64::from_be_bytes(*b"routes\0\0")).with(0);
    (0..).filter(move |&id| homes.below(id, 16) == 0)
}

#[test]
fn cells_stay_within_their_room_with_ids_that_were_chosen_to_have_one_home() {
    let ids: Vec<u64> = ids_of_one_home().take(EDGES as usize).collect();
    side_by_side([(1, 3), (4, 4)], |(rows, columns)| {
        let lone: Vec<Route> = ids.chunks(2).map(|ends| (ends[0], ends[1], 1)).collect();
        let roads =
            routes::roads(60_000, 1).into_iter().map(|(a, b, weight)| (ids[a as usize], ids[b as usize], weight));
        side_by_side([lone, roads.collect()], |routes| {
            for measure in [cramped(rows, columns, 1), cramped(rows, columns, 1).lean(), measure(rows, columns, 1)] {
                let mut rig = Rig::new(measure.with_effort(HASTY));
                let updates = inserts(routes.clone());
                for part in [0..2_000, 2_000..20_000, 20_000..60_000, 60_000..62_000] {
                    rig.run(&updates[part]);
                }
            }
        });
    });
}

#[test]
fn cells_stay_within_their_room_with_edges_that_were_chosen_to_have_one_store() {
    side_by_side([cramped(4, 4, 1), cramped(4, 4, 1).lean(), measure(4, 4, 1)], |measure| {
        let all = (0..3_000).flat_map(|a| (3_000..3_700).map(move |b| Update::insert(a, b)));
        let chosen: Vec<Update> = all.filter(|update| measure.lane(update) == Lane(0)).collect();
        let mut rig = Rig::new(measure.with_effort(HASTY));
        rig.run(&inserts(routes::roads(10_000, 1).into_iter().map(|(a, b, weight)| (!a, !b, weight)).collect()));
        chosen.chunks(50_000).for_each(|updates| drop(rig.run(updates)));
    });
}

#[test]
fn a_usage_probe_charges_little_for_vertices_that_are_known_and_nothing_for_new_weights() {
    let ring = |stride: u64, weight| inserts((0..60_000).map(|at| (at, (at + stride) % 60_000, weight)).collect());
    let mut rig = Rig::new(cramped(1, 3, 1).with_effort(HASTY));
    for updates in [ring(1, 1), ring(2, 1), ring(2, 5)] {
        rig.run(&updates);
        let (_, quota_bytes) = rig.peak_and_quota_bytes();
        assert!(rig.weighed_bytes <= quota_bytes + quota_bytes / 4, "{} for {quota_bytes}", rig.weighed_bytes);
    }
    assert_eq!(rig.weighed_bytes, rig.peak_and_quota_bytes().1);
}

/// A lone cell is tightest with somewhat more vertices than edges.
#[test]
fn cells_stay_within_their_room_with_one_hub_beside_separate_edges_on_a_lone_cell() {
    const EDGES: u64 = 240_000;
    for percent in [2, 18, 24, 28, 32, 50] {
        let edge = |at: u64| (if at % 100 < percent { 2 * at + 1 } else { 0 }, 2 * at + 2, 1);
        let mut rig = Rig::new(cramped(1, 1, 1).with_effort(Effort { pairs_max: 0, ..HASTY }));
        rig.run(&inserts((0..EDGES).map(edge).collect()));
        let (peak_bytes, quota_bytes) = rig.peak_and_quota_bytes();
        assert!(peak_bytes <= quota_bytes, "{peak_bytes} of {quota_bytes} with {percent}% apart");
    }
}

#[test]
fn cells_stay_within_their_room_with_one_hub() {
    survive((1..=EDGES).map(|at| (0, at, 1)).collect());
}

#[test]
fn cells_stay_within_their_room_with_two_hubs_with_the_same_spokes() {
    survive((0..EDGES).map(|at| (at % 2, 2 + at / 2, 1)).collect());
}

#[test]
fn cells_stay_within_their_room_with_one_long_path() {
    survive((0..EDGES).map(|at| (at, at + 1, u32::MAX)).collect());
}

#[test]
fn cells_stay_within_their_room_with_a_bushy_tree() {
    survive((1..=EDGES).map(|at| (at / 14, at, 5)).collect());
}

#[test]
fn cells_stay_within_their_room_with_hubs_and_spokes() {
    survive(routes::hub_and_spoke(EDGES as usize * 3 / 4, 1));
}

#[test]
fn cells_stay_within_their_room_with_roads() {
    survive(routes::roads(EDGES as usize / 4, 1));
}

#[test]
fn cells_stay_within_their_room_with_a_small_world() {
    survive(routes::small_world(EDGES as usize / 2, 2, 5, 1));
}

#[test]
fn cells_stay_within_their_room_with_a_grid_of_equal_weights() {
    survive(routes::grid(EDGES as usize / 2, 1, 1));
}

#[test]
fn cells_stay_within_their_room_with_a_dense_graph_beside_lone_edges() {
    let lone = (0..EDGES / 20).map(|at| (1_000 + 2 * at, 1_001 + 2 * at, 1));
    survive(complete(450, 1_000).into_iter().chain(lone).collect());
}

/// Between the least room and a comfortable one, each stage in turn only just fits.
#[test]
fn cells_stay_within_every_room_between_the_least_and_the_comfortable() {
    let shapes = [
        routes::grid(30_000, 1, 1),
        routes::roads(50_000, 1),
        routes::hub_and_spoke(45_000, 1),
        routes::small_world(30_000, 2, 9, 1),
    ];
    side_by_side(shapes.into_iter().zip((0..).step_by(100)), |(routes, first_kib)| {
        side_by_side((3_000 + first_kib..7_000).step_by(400), |node_kib| {
            let measure = measure(2, 2, 1).on_shared_nodes(node_kib << 10, 0).with_effort(HASTY);
            let mut rig = Rig::new(measure);
            // A load has its reservations to spare, which later jobs do not.
            rig.run(&inserts(routes.clone()));
            let (peak_bytes, quota_bytes) = rig.peak_and_quota_bytes();
            assert!(peak_bytes <= quota_bytes, "{peak_bytes} of {quota_bytes} on nodes of {node_kib} KiB");
        });
    });
}

/// The inserts are stored while the regions of the last job still fill all that is comfortable.
#[test]
fn cells_stay_within_their_room_with_a_great_batch_on_top_of_a_contracted_graph() {
    side_by_side([5_000, 6_500, 8_000], |node_kib| {
        let mut rig = Rig::new(measure(1, 3, 1).on_shared_nodes(node_kib << 10, 0).with_effort(HASTY));
        rig.run(&inserts(routes::roads(40_000, 1)));
        for batch in [0..1_000, 1_000..20_000, 20_000..EDGES] {
            rig.run(&inserts(batch.map(|at| (u64::MAX - 2 * at, u64::MAX - 2 * at - 1, 1)).collect()));
        }
    });
}

#[test]
fn cells_stay_within_their_room_with_edges_that_come_and_go_within_a_job() {
    let mut rig = Rig::new(cramped(1, 3, 1).with_effort(HASTY));
    let come = inserts(routes::grid(EDGES as usize / 2, 1, 1));
    let go = come.iter().map(|edge| Update::delete(edge.src, edge.dst));
    assert_eq!(rig.run(&come.iter().copied().chain(go).collect::<Vec<_>>()).summary.edges, 0);
}

/// Somewhere among these sizes, sending all edges to all cells only just fits. A change of weight reserves next to nothing.
#[test]
fn cells_stay_within_their_room_with_every_size_of_a_small_graph() {
    for (rows, columns) in [(1, 1), (1, 3), (3, 3)] {
        for edges in [2_100, 6_000, 14_000, 32_768] {
            let apart = (0..edges).map(|at| (2 * at, 2 * at + 1, 1));
            let dense = (0..edges).map(|at| (at % 100, 100 + at / 100, 1));
            for routes in [apart.collect::<Vec<_>>(), dense.collect()] {
                for measure in [cramped(rows, columns, 1), measure(rows, columns, 1)] {
                    let (mut rig, (a, b, _)) = (Rig::new(measure.with_effort(HASTY)), routes[0]);
                    rig.run(&inserts(routes.clone()));
                    assert_eq!(rig.run(&inserts(vec![(a, b, 2)])).summary.edges, edges);
                }
            }
        }
    }
}
