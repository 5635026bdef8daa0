//! The graphs that the study knows by name.
//!
//! Those that are made here are in no benchmark. They show whether a design only fits the graphs that it was tuned on.

use std::ops::Range;

use anyhow::Result;
use roundhouse_model::{Coin, Update};
use roundhouse_workload::planted::Planted;
use roundhouse_workload::{Edge, Workload, adversarial, parse_weighted_edges};

/// Where the updates come from.
pub enum Traffic {
    Workload(Workload),
    /// The graph of the largest runs, and the places that are still to be loaded.
    Planted(Planted, Range<usize>),
}

impl Traffic {
    /// The graph of this `name` with about so many `edges`, or else the one in the CSV file of that name.
    pub fn named(name: &str, edges: usize, seed: u64) -> Result<Self> {
        if !["planted", "weighted-planted"].contains(&name) {
            return workload(name, edges, seed).map(Self::Workload);
        }
        let planted = Planted::new(edges, name != "planted", seed);
        let places = 0..planted.place_count();
        Ok(Self::Planted(planted, places))
    }

    pub fn is_weighted(&self) -> bool {
        match self {
            Self::Workload(workload) => workload.is_weighted(),
            Self::Planted(planted, _) => planted.is_weighted(),
        }
    }

    /// The next `count` or slightly more updates of the load; none once it is complete.
    pub fn load(&mut self, count: usize) -> Vec<Update> {
        match self {
            Self::Workload(workload) => workload.load(count),
            Self::Planted(planted, places) => {
                let mut updates = Vec::new();
                while updates.len() < count && !Range::is_empty(places) {
                    updates.extend(planted.inserts(places.take(1)));
                }
                updates
            }
        }
    }

    pub fn stream(&mut self, count: usize) -> Vec<Update> {
        match self {
            Self::Workload(workload) => workload.stream(count),
            Self::Planted(planted, _) => planted.stream(count).updates,
        }
    }

    pub fn storm(&mut self, pairs: Option<usize>) -> Vec<Update> {
        match self {
            Self::Workload(workload) => workload.storm(pairs),
            Self::Planted(planted, _) => {
                let parts = planted.storm(pairs.unwrap_or(planted.place_count() / 40), usize::MAX);
                parts.into_iter().flat_map(|part| part.updates).collect()
            }
        }
    }

    /// Learns that a pair has been published, or has been withdrawn.
    pub fn note(&mut self, pair @ (left, right): Edge, is_published: bool) {
        match self {
            Self::Workload(workload) if is_published => workload.paired(left, right),
            Self::Workload(workload) => workload.unpaired(left, right),
            Self::Planted(planted, _) => planted.note(pair, is_published),
        }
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
