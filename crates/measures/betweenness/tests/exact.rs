//! Small graphs equal an independent Brandes after every batch, whatever their weights, ties and density.

use roundhouse_betweenness::Effort;
use roundhouse_model::{Coin, Op, Update};
use roundhouse_workload::reference::Network;
use roundhouse_workload::routes::{self, Route};

use crate::support::{HASTY, Published, Rig, complete, cramped, inserts, measure, tail};

fn assert_exact(result: &Published, network: &Network) {
    let (truth, summary) = (network.betweenness(), result.summary);
    let counts = (summary.vertices as usize, summary.edges as usize, summary.graph_digest);
    assert_eq!(counts, (truth.len(), network.edge_count(), network.digest()));
    assert_eq!((summary.samples, summary.error_bound, summary.confidence), (summary.vertices, 0.0, 1.0));
    assert!(result.is_sorted());
    for ranked in &result.top {
        assert!((ranked.score - truth[&ranked.vertex]).abs() < 1e-11, "{ranked:?} is not {}", truth[&ranked.vertex]);
    }
    let is_listed = |vertex| result.top.iter().any(|ranked| ranked.vertex == vertex);
    assert!(truth.iter().all(|(&vertex, &score)| score < 1e-30 || is_listed(vertex)));
}

/// The results of the usual way, and of the long way that a graph takes where room is short.
fn check(routes: Vec<Route>, rows: u16, columns: u16) -> [Published; 2] {
    let (updates, mut network) = (inserts(routes), Network::default());
    network.extend(updates.iter().copied());
    [Effort::USUAL, Effort { small_edges_max: 0, ..Effort::USUAL }].map(|effort| {
        let result = Rig::new(measure(rows, columns, 1).with_effort(effort)).run(&updates);
        assert_exact(&result, &network);
        result
    })
}

#[test]
fn random_batches_with_every_kind_of_update() {
    let grids = (0..12).zip([(1, 1), (1, 3), (2, 3), (4, 5)].into_iter().cycle());
    // Always the shortest way, always the longest, and all three by turns.
    for ((seed, (rows, columns)), small_edges_max) in grids.flat_map(|grid| [2_048, 0, 20].map(|edges| (grid, edges))) {
        let measure = measure(rows, columns, seed).with_effort(Effort { small_edges_max, ..Effort::USUAL });
        let (mut rig, mut network) = (Rig::new(measure), Network::default());
        let (vertices, weight_max) = (5 + seed * 10, [1, 3, u64::from(u32::MAX)][seed as usize % 3]);
        for batch in 0..20 {
            let coin = Coin::new(seed).with(batch);
            let update = |at: u64| {
                let toss = |purpose: u64, bound: u64| coin.with(purpose).below(at, bound);
                let a = toss(0, vertices);
                // Ids wrap around, so that the least and the greatest are among them.
                let [a, b] = [a, (a + 1 + toss(1, vertices - 1)) % vertices].map(|id| id.wrapping_sub(2));
                match toss(2, 10) {
                    0 => Update::on_vertex(Op::DeleteVertex, a),
                    1..4 => Update::delete(a, b),
                    _ => Update { weight: 1 + toss(3, weight_max) as u32, ..Update::insert(a, b) },
                }
            };
            // Now and then there are enough deletions of vertices to need several scans of a store.
            let updates: Vec<Update> = (0..if batch == 9 { 40_000 } else { coin.below(0, 300) }).map(update).collect();
            let result = rig.run(&updates);
            network.extend(updates);
            assert_exact(&result, &network);
        }
        let all = network.vertices().into_iter().map(|vertex| Update::on_vertex(Op::DeleteVertex, vertex));
        assert_exact(&rig.run(&all.collect::<Vec<_>>()), &Network::default());
    }
}

/// 3^700 shortest paths join its ends, which are more than 2^42 apart.
#[test]
fn path_counts_pass_f64_and_distances_pass_32_bits() {
    let diamond = |at: u64| (1..4).flat_map(move |middle| [0, 4].map(|end| (4 * at + end, 4 * at + middle, u32::MAX)));
    check((0..700).flat_map(diamond).collect(), 1, 3);
}

#[test]
fn the_largest_exact_graph_is_gathered_in_a_few_rounds() {
    let [usual, long] = check(routes::grid(4_096, 1, 1), 1, 3).map(|result| result.rounds);
    assert!(usual == 4 && long <= 12, "{usual} and {long} rounds");
}

/// Lone edges have the most vertices, and so take the most room.
#[test]
fn a_small_graph_takes_one_exchange_in_the_least_room() {
    let apart = |edges: u64| (0..edges).map(|at| (2 * at, 2 * at + 1, 1)).collect::<Vec<_>>();
    for (rows, columns, routes) in [(1, 1, apart(2_048)), (1, 3, routes::grid(900, 2, 1)), (8, 8, apart(1_000))] {
        let (mut rig, mut network) = (Rig::new(cramped(rows, columns, 1)), Network::default());
        let all = inserts(routes);
        for updates in [all.clone(), vec![Update::delete(all[0].src, all[0].dst)]] {
            let result = rig.run(&updates);
            network.extend(updates);
            assert_exact(&result, &network);
            assert_eq!(result.rounds, 2);
        }
    }
}

#[test]
fn equal_scores_go_by_id() {
    for length in [101, 2_101] {
        for result in check((0..length).map(|at| (at, (at + 1) % length, 7)).collect(), 2, 2) {
            assert!(result.top.iter().map(|ranked| ranked.vertex).eq(0..length));
        }
    }
}

/// The sums of mirror images are added up in different orders, and so differ in their last bits.
#[test]
fn scores_of_mirror_images_in_a_grid_go_by_id() {
    for (side, columns) in [(24, 1), (30, 3), (33, 2), (47, 4), (64, 3)] {
        let top = Rig::new(measure(1, columns, 1)).run(&inserts(routes::grid((side * side) as usize, 1, 1))).top;
        let mut scores = vec![0.0; top.len()];
        top.iter().for_each(|ranked| scores[ranked.vertex as usize] = ranked.score);
        for (at, score) in (0..).zip(&scores) {
            let (row, column): (u64, u64) = (at / side, at % side);
            for image in [column * side + row, row * side + side - 1 - column] {
                assert_eq!(*score, scores[image as usize], "{at} and {image} in a grid of {side}");
            }
        }
        assert!(top.is_sorted_by_key(|it| (-it.score, it.vertex)));
    }
}

/// Deletions reserve nothing, so there is no room to gather the dense part in memory.
#[test]
fn a_dense_graph_is_gathered_in_the_least_room_even_if_deletions_made_it_small() {
    let updates = inserts(complete(520, 12).into_iter().chain(tail(520, 3_600)).collect());
    let (mut rig, mut network) = (Rig::new(cramped(4, 5, 1).with_effort(HASTY)), Network::default());
    assert!(rig.run(&updates).summary.error_bound > 0.0);
    let deletions: Vec<Update> = (530..4_120).map(|vertex| Update::on_vertex(Op::DeleteVertex, vertex)).collect();
    let result = rig.run(&deletions);
    network.extend(updates.into_iter().chain(deletions));
    assert_exact(&result, &network);
    assert!(result.rounds <= 20 && result.sent_bytes < 50_000_000, "{} rounds", result.rounds);
}

#[test]
fn a_job_without_a_change_takes_one_exchange() {
    let mut rig = Rig::new(measure(2, 2, 1));
    let first = rig.run(&inserts(routes::roads(2_000, 1)));
    for updates in
        [vec![], inserts(routes::roads(2_000, 1)), vec![Update::insert(1 << 40, 1), Update::delete(1, 1 << 40)]]
    {
        let again = rig.run(&updates);
        assert_eq!((again.rounds, again.summary, &again.top), (2, first.summary, &first.top));
    }
}
