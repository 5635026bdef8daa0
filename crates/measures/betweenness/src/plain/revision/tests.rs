//! Revised sums against a plain search of the same pairs in the new graph.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use roundhouse_model::{Batch, Grid, Op, Update};
use roundhouse_rounds::{Lockstep, Measure, Setup};
use roundhouse_workload::routes::{self, Route, Tiers, Traffic};

use super::*;
use crate::layout::Layout;
use crate::plain::meet::UNREACHED;
use crate::share::Share;
use crate::{Betweenness, Effort};

/// For each vertex, its distance from `source` and its number of shortest paths.
fn search(lists: &[Vec<(usize, u64)>], source: u32) -> Vec<(u64, f64)> {
    let (mut labels, mut queue) = (vec![(UNREACHED, 0.0); lists.len()], BinaryHeap::new());
    labels[source as usize] = (0, 1.0);
    queue.push(Reverse((0, source as usize)));
    while let Some(Reverse((distance, vertex))) = queue.pop() {
        let (least, paths) = labels[vertex];
        for &(to, weight) in lists[vertex].iter().filter(|_| distance == least) {
            if distance + weight < labels[to].0 {
                labels[to] = (distance + weight, 0.0);
                queue.push(Reverse((distance + weight, to)));
            }
            labels[to].1 += if distance + weight == labels[to].0 { paths } else { 0.0 };
        }
    }
    labels
}

fn assert_sums_are_those_of_the_pairs(shares: &[Share]) {
    let retained = || shares.iter().map(|share| share.retained.as_ref().unwrap());
    let residents = shares.iter().flat_map(|share| share.directory.table().iter());
    let numbers: BTreeMap<u64, usize> = residents.map(|resident| resident.id).zip(0..).collect();
    let stored = shares.iter().flat_map(|share| share.store.table().iter());
    let edges = Vec::from_iter(stored.map(|edge| (numbers[&edge.a], numbers[&edge.b], u64::from(edge.weight))));
    let arcs_per_edge = if shares[0].layout.ways.is_directed() { 1 } else { 2 };
    let arcs = |&(a, b, weight)| [(a, b, weight), (b, a, weight)].into_iter().take(arcs_per_edge);
    let mut lists = [(); 2].map(|()| vec![Vec::new(); numbers.len()]);
    for (a, b, weight) in edges.iter().flat_map(arcs) {
        let [a, b]: [usize; 2] = [a, b];
        lists[0][a].push((b, weight));
        lists[1][b].push((a, weight));
    }
    let mut of_vertices = Vec::from_iter(retained().flat_map(|it| &it.sums.vertices).map(|it| it.mean(1.0)));
    let mut of_edges = Vec::from_iter(retained().flat_map(|it| &it.sums.edges).copied());
    let weighted = retained().flat_map(|it| it.pairs.iter().zip((0..).map(|index| it.stand_ins.weight_of(index))));
    for (&Pair { ends, distance }, times) in weighted {
        let [from, to] = [0, 1].map(|side| search(&lists[side], ends[side]));
        let (true_distance, paths) = from[ends[1] as usize];
        assert_eq!(distance, true_distance);
        let share = |(a, b, weight): (usize, usize, u64)| {
            let is_tight = paths > 0.0 && from[a].0 + weight + to[b].0 == distance;
            if is_tight { times * from[a].1 * to[b].1 / paths } else { 0.0 }
        };
        for vertex in (0..numbers.len()).filter(|&vertex| !ends.contains(&(vertex as u32))) {
            of_vertices[vertex] -= share((vertex, vertex, 0));
        }
        of_edges.iter_mut().zip(&edges).for_each(|(sum, edge)| *sum -= arcs(edge).map(share).sum::<f64>());
    }
    assert!(of_vertices.iter().chain(&of_edges).all(|left| left.abs() < 1e-6));
}

/// Loads `routes`, and changes them in jobs that must all be revisions.
fn check(routes: Vec<Route>, is_directed: bool) {
    let setup = Setup { seed: 1, grid: Grid::new(1, 3), cell_bytes_max: 47 << 20, epsilon_thousandths: 100 };
    let effort = Effort { samples: 0, visits_per_cell: 2_000_000, pairs_max: 900, ..Effort::USUAL };
    let measure = Betweenness::new(setup).on_own_nodes().with_effort(effort);
    let measure = if is_directed { measure.directed() } else { measure };
    let (mut cells, mut traffic) = (Lockstep::new(Arc::new(measure.clone())), Traffic::new(routes, 1));
    cells.run(Batch(1), &traffic.load(usize::MAX));
    for batch in 2..40 {
        let mut updates = traffic.stream(8);
        updates.push(Update::insert(traffic.id(batch * 31), traffic.id(batch * 97)));
        updates.push(Update::on_vertex(Op::DeleteVertex, traffic.id(batch * 101)));
        cells.run(Batch(batch), &updates);
    }
    let shares =
        Vec::from_iter(measure.setup().grid.cells().map(|cell| {
            Share::load(Layout { me: cell.index(), ..measure.layout }, &mut &cells.reload(cell)[..]).unwrap()
        }));
    assert!(shares[0].retained.as_ref().unwrap().drift > 38 * 8, "a new sample was drawn");
    assert_sums_are_those_of_the_pairs(&shares);
}

#[test]
fn revised_sums_are_those_of_the_new_graph_with_weights() {
    check(routes::tiered(5_000, Tiers::USUAL, 1), false);
}

#[test]
fn revised_sums_are_those_of_the_new_graph_with_ties() {
    check(routes::small_world(5_000, 2, 3, 1), false);
}

#[test]
fn revised_sums_are_those_of_the_new_graph_with_directions_and_unreachable_pairs() {
    check(routes::one_way(&routes::small_world(5_000, 2, 9, 1), 60, 1), true);
}
