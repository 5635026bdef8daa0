//! The reference is what everything else is judged by, so it is itself compared with brute force.

use proptest::prelude::*;
use roundhouse_model::{Op, Update, mix};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::{Graph, Indexed, Invalid, Pairs, digest};

/// Tries every partner, and none, for each left vertex from `left` down.
fn brute_force(edges: &[Edge], left: u64, taken: u32) -> usize {
    let Some(left) = left.checked_sub(1) else { return 0 };
    let open = edges.iter().filter(|&&(l, right)| l == left && taken & (1 << right) == 0);
    let best = open.map(|&(_, right)| 1 + brute_force(edges, left, taken | (1 << right))).max();
    best.unwrap_or(0).max(brute_force(edges, left, taken))
}

proptest! {
    #[test]
    fn the_exact_matcher_finds_a_maximum_matching(edges in prop::collection::vec((0..8u64, 0..8u64), 0..28)) {
        let mut pairs = Pairs::default();
        for pair in Indexed::new(edges.iter().copied()).maximum_pairs() {
            prop_assert!(edges.contains(&pair));
            prop_assert_eq!(pairs.add(pair), Ok(()));
        }
        prop_assert_eq!(pairs.size(), brute_force(&edges, 8, 0));
    }

    #[test]
    fn the_graph_equals_a_list_of_edges(steps in prop::collection::vec((0..7usize, 0..5u64, 0..5u64), 0..80)) {
        let (mut graph, mut list) = (Graph::default(), Vec::new());
        for (code, src, dst) in steps {
            let op = Op::ALL[code.saturating_sub(3)];
            graph.apply(Update { op, src, dst, weight: 1, owner: 0 });
            list.retain(|&(left, right)| match op {
                Op::DeleteLeft => left != src,
                Op::DeleteRight => right != src,
                _ => (left, right) != (src, dst),
            });
            list.extend((op == Op::Insert).then_some((src, dst)));
            list.sort_unstable();
            prop_assert_eq!(&graph.edges().collect::<Vec<_>>(), &list);
            prop_assert_eq!(graph.digest(), digest(list.iter().copied()));
        }
    }
}

#[test]
fn a_path_of_a_million_edges_does_not_overflow_the_stack() {
    // Doubled edges leave no leaves, and this order makes the first phase choose wrongly all along the path.
    let path = (0..500_000).flat_map(|i| [(i, i), (i, i + 1)]).chain([(500_000, 500_000)]);
    assert_eq!(Indexed::new(path.flat_map(|edge| [edge, edge])).maximum(), 500_001);
}

#[test]
fn pairs_refuse_what_is_no_matching() {
    let mut pairs = Pairs::default();
    assert_eq!(pairs.add((1, 2)), Ok(()));
    assert_eq!(pairs.add((1, 3)), Err(Invalid::UsedTwice((1, 3))));
    assert_eq!(pairs.add((3, 2)), Err(Invalid::UsedTwice((3, 2))));
    assert_eq!(pairs.remove((1, 3)), Err(Invalid::Absent((1, 3))));
    assert_eq!((pairs.size(), pairs.digest()), (1, digest([(1, 2)])));
}

/// Tries every edge, and none, for each left vertex from `left` down.
fn heaviest_by_brute_force(graph: &Graph, left: u64, spare: &mut [u32]) -> u64 {
    let Some(left) = left.checked_sub(1) else { return 0 };
    let mut best = heaviest_by_brute_force(graph, left, spare);
    for (right, weight) in graph.rights_of(left) {
        if spare[right as usize] > 0 {
            spare[right as usize] -= 1;
            best = best.max(u64::from(weight) + heaviest_by_brute_force(graph, left, spare));
            spare[right as usize] += 1;
        }
    }
    best
}

proptest! {
    #[test]
    fn the_auction_finds_a_heaviest_matching_and_greedy_half_of_it(
        edges in prop::collection::vec((0..8u64, 0..5u64, prop_oneof![1..4u32, 1..100u32, 1..=u32::MAX]), 0..28),
        mut capacities in prop::collection::vec(0..4u32, 5),
    ) {
        let mut graph = Graph::new(true);
        graph.extend(edges.iter().map(|&(left, right, weight)| Update::weighted(left, right, weight)));
        graph.extend((0..).zip(&capacities).map(|(right, &capacity)| Update::capacity(right, capacity)));
        let [optimum, greedy] = [graph.problem().optimum(), graph.problem().greedy()];
        prop_assert_eq!(optimum.weight, heaviest_by_brute_force(&graph, 8, &mut capacities));
        prop_assert!(2 * greedy.weight >= optimum.weight);
        for solution in [optimum, greedy] {
            let (mut pairs, mut weight) = (Pairs::default(), 0);
            for (left, right) in solution.pairs {
                prop_assert_eq!(pairs.add_within((left, right), graph.capacity(right)), Ok(()));
                weight += u64::from(graph.weight(left, right).expect("a pair is an edge"));
            }
            prop_assert_eq!(weight, solution.weight);
        }
    }
}

#[test]
fn the_digest_has_a_term_for_each_weight_and_each_capacity_other_than_one() {
    let mut graph = Graph::new(true);
    graph.extend([Update::weighted(12, 40, 7), Update::weighted(12, 40, 950), Update::weighted(13, 40, 2)]);
    graph.extend([Update::capacity(40, 3), Update::capacity(41, 0), Update::capacity(41, 1), Update::delete(13, 40)]);
    let edge = mix(mix(mix(12).wrapping_add(40)).wrapping_add(950));
    assert_eq!(graph.digest(), edge.wrapping_add(mix(mix(!40).wrapping_add(3))));
}
