//! Each marketplace has the trait that it is named for.

use std::collections::BTreeSet;

use roundhouse_model::{Op, Update};
use roundhouse_workload::reference::{Graph, Switch};
use roundhouse_workload::{Edge, Workload};

const EDGES: usize = 200_000;

/// The loaded market, which knows the best pairs.
fn published(name: &str) -> (Workload, Graph, BTreeSet<Edge>) {
    let (mut workload, mut graph) = (Workload::named(name, EDGES, 5).unwrap(), Graph::new(true));
    graph.extend(workload.load(usize::MAX));
    let pairs = BTreeSet::from_iter(graph.problem().optimum().pairs);
    pairs.iter().for_each(|&(left, right)| workload.paired(left, right));
    (workload, graph, pairs)
}

fn gone(updates: &[Update], op: Op) -> BTreeSet<u64> {
    updates.iter().filter(|update| update.op == op).map(|update| update.src).collect()
}

#[test]
fn a_rush_gives_the_trucks_near_it_many_more_loads() {
    let busiest = |name| {
        let graph = published(name).1;
        let rights = BTreeSet::from_iter(graph.edges().map(|edge| edge.1));
        let most = rights.iter().map(|&right| graph.lefts_of(right).count()).max().unwrap();
        most as f64 * rights.len() as f64 / EDGES as f64
    };
    assert!(busiest("market-rush") > 1.4 * busiest("market-highways"));
}

#[test]
fn a_hundredth_of_the_freight_has_over_a_tenth_of_the_weight() {
    let (_, graph, pairs) = published("market-freight");
    let mut weights = Vec::from_iter(pairs.iter().map(|&(left, right)| u64::from(graph.weight(left, right).unwrap())));
    weights.sort_unstable();
    assert!(weights.iter().rev().take(pairs.len() / 100).sum::<u64>() * 10 > weights.iter().sum());
}

#[test]
fn a_fleet_leaves_with_dozens_of_pairs() {
    let (mut workload, _, pairs) = published("market-fleets");
    let fleets = gone(&workload.stream(EDGES / 5), Op::DeleteRight);
    assert!(fleets.iter().any(|&fleet| pairs.iter().filter(|pair| pair.1 == fleet).count() > 24));
}

#[test]
fn along_highways_a_few_updates_move_dozens_of_pairs_in_one_path() {
    let (mut workload, mut graph, pairs) = published("market-highways");
    graph.extend(workload.stream(EDGES / 200));
    let switches = Switch::between(&pairs, &graph.problem().optimum().pairs.into_iter().collect());
    assert!(switches.iter().any(|switch| switch.undone.len() > 24));
}

#[test]
fn in_a_shortage_a_fifth_of_the_loads_cost_the_unmatched_cost() {
    let (workload, graph, pairs) = published("market-shortage");
    let loads = BTreeSet::from_iter(graph.edges().map(|edge| edge.0));
    assert!(pairs.len() * 100 < loads.len() * 81);
    assert!(graph.weighted_edges().all(|edge| Some(edge.2) < workload.unmatched_cost()));
}

#[test]
fn most_loads_leave_with_their_published_trucks_and_a_declined_edge_stays_away() {
    let (mut workload, mut graph, pairs) = published("market-bookings");
    let updates = workload.stream(EDGES / 10);
    let [loads, trucks] = [Op::DeleteLeft, Op::DeleteRight].map(|op| gone(&updates, op));
    assert!(pairs.iter().filter(|pair| loads.contains(&pair.0) && trucks.contains(&pair.1)).count() * 2 > loads.len());
    graph.extend(updates);
    let has_stayed = |pair: &&Edge| !loads.contains(&pair.0) && !trucks.contains(&pair.1);
    assert!(pairs.iter().filter(has_stayed).filter(|pair| !graph.contains(pair.0, pair.1)).count() * 10 > loads.len());
}
