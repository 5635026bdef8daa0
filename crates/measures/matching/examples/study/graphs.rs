//! The graphs that the study knows by name.
//!
//! Those that are made here are in no benchmark. They show whether a design only fits the graphs that it was tuned on.

use anyhow::Result;
use roundhouse_model::Coin;
use roundhouse_workload::planted::Planted;
use roundhouse_workload::{Edge, Workload, adversarial, parse_weighted_edges};

use crate::source::Source;

/// The graph of this `name` with about so many `edges`, or else the one in the CSV file of that name.
pub fn source(name: &str, edges: usize, degree: Option<usize>, seed: u64) -> Result<Source> {
    match name {
        "planted" | "weighted-planted" => {
            Ok(Source::Planted(Planted::with_degree(edges, degree, name != "planted", seed), 0))
        }
        "uneven-planted" => Ok(Source::Planted(Planted::with_degree(edges, degree, true, seed).uneven(), 0)),
        _ => workload(name, edges, seed).map(Source::Market),
    }
}

fn workload(name: &str, edges: usize, seed: u64) -> Result<Workload> {
    if let Some(workload) = Workload::named(name, edges, seed) {
        return Ok(workload);
    }
    let (count, coin) = (edges as u64, Coin::new(seed).with(u64::MAX));
    let mut list = match name {
        "stars" => adversarial::stars(edges, seed),
        "scattered" => adversarial::scattered(edges, seed),
        "couples" => (0..count).map(|i| (i, i)).collect(),
        "squares" => (0..count).map(|i| (i / 2, i / 4 * 2 + i % 2)).collect(),
        "popular" => popular(count, coin),
        "coast" => coast(count, coin),
        path => return Ok(Workload::listed(parse_weighted_edges(&std::fs::read_to_string(path)?)?, seed)),
    };
    list.sort_unstable();
    list.dedup();
    Ok(Workload::fixed(list, seed))
}

/// Thirty edges to a vertex, with degrees that follow a power law on both sides.
fn popular(edges: u64, coin: Coin) -> Vec<Edge> {
    let end = |item| (fraction(coin, item).powi(3) * (edges / 30) as f64) as u64;
    (0..edges).map(|i| (end(2 * i), end(2 * i + 1))).collect()
}

/// Loads and carriers along a line, forty edges to a load. Loads crowd into twenty ports, and have very uneven reaches.
fn coast(edges: u64, coin: Coin) -> Vec<Edge> {
    let count = (edges / 40) as f64;
    let edge = |i| {
        let load = (fraction(coin, 2 * i).powf(1.5) * count) as u64;
        let (along, reach) = (fraction(coin.with(0), load), fraction(coin.with(1), load).powi(2) * count / 40.0 + 30.0);
        let place = (along + (along * 20.0 * std::f64::consts::TAU).sin() / 250.0) * count;
        (load, (place + (fraction(coin, 2 * i + 1) - 0.5) * reach).rem_euclid(count) as u64)
    };
    (0..edges).map(edge).collect()
}

fn fraction(coin: Coin, item: u64) -> f64 {
    coin.toss(item) as f64 / 2f64.powi(64)
}
