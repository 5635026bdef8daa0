//! Rows that give one edge several weights, or one vertex several capacities.
//!
//! The graph holds one weight for an edge, and the last insert sets it. But a timetable has a row for each trip, and a
//! street map one for each direction, and their order means nothing.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Result, bail, ensure};
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use roundhouse_client::{NamedUpdate, Op, Update};
use roundhouse_model::{Decimal, Rules, Shape, mix};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::report::StartOver;

/// Which of an edge's weights counts.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Rule {
    Min,
    Max,
    Sum,
    First,
    Last,
}

/// Weights are added up with so many more places than their graph has. A sum of 32 bits then still fits 64.
const FINER_PLACES: u8 = 9;

/// A sum changes what the saved rows come to, so they must not be skipped.
fn needs_rule(cause: String) -> StartOver {
    StartOver(cause + ". Say which counts with --repeats min, max, sum, first or last")
}

/// The weight that each edge has so far.
pub struct Repeats {
    rule: Option<Rule>,
    rules: Rules,
    weights: HashTable<(Key, u32)>,
    /// What rounding has taken off the sums that are not exact, in those finer places.
    remainders: HashMap<Key, i64>,
    /// A secret for the hashes of names.
    seed: u64,
}

/// An edge's two numbers, or 128 bits of a keyed hash of its names. Bytes need no padding, so an entry takes 20 and not 24.
pub type Key = [u8; 16];

/// The key of an update's edge in a graph of this `shape`. The `seed` is a secret.
pub fn key_of(named: &NamedUpdate, shape: Shape, seed: u64) -> Key {
    let Some([mut src, mut dst]) = named.names() else {
        let (src, dst) = shape.ordered(named.update.src, named.update.dst);
        return (u128::from(src) << 64 | u128::from(dst)).to_le_bytes();
    };
    if shape == Shape::Undirected && dst < src {
        (src, dst) = (dst, src);
    }
    let of = |name: &str, seed| xxh3_128_with_seed(name.as_bytes(), seed);
    (of(src, seed) ^ of(dst, mix(seed))).to_le_bytes()
}

fn hash(key: Key) -> u64 {
    let key = u128::from_le_bytes(key);
    mix(mix(key as u64) ^ (key >> 64) as u64)
}

impl Repeats {
    pub fn new(rule: Option<Rule>, rules: Rules) -> Self {
        Self {
            rule,
            rules,
            weights: HashTable::new(),
            remainders: HashMap::new(),
            seed: RandomState::new().hash_one(()),
        }
    }

    pub fn key(&self, named: &NamedUpdate) -> Key {
        // Demand has a direction in any graph.
        key_of(named, if named.update.op == Op::Demand { Shape::Directed } else { self.rules.shape }, self.seed)
    }

    /// Brings these edges' places into the processor's cache. A loop that does nothing else waits for many of them at once.
    pub fn fetch(&self, keys: impl Iterator<Item = Key>) {
        for key in keys {
            std::hint::black_box(self.weights.find(hash(key), |_| true).is_some());
        }
    }

    /// Gives an insert the weight that its edge has after it. So rows are sent as they come, and a second load changes nothing.
    ///
    /// `exact` is its weight before it was rounded.
    pub fn settle(&mut self, key: Key, named: &mut NamedUpdate, exact: Option<Decimal>) -> Result<()> {
        let is_capacity = named.update.op == Op::Capacity;
        let rules = Rules { unmatched_cost: self.rules.unmatched_cost.filter(|_| !is_capacity), ..self.rules };
        let new = rules.written(named.update.weight);
        let unit = 10i64.pow(FINER_PLACES.into());
        let finer = exact.zip(rules.decimals).and_then(|(exact, places)| exact.scaled(places + FINER_PLACES));
        let remainder = finer.map_or(0, |finer| finer as i64 - i64::from(new) * unit);
        let weight = match self.weights.entry(hash(key), |known| known.0 == key, |known| hash(known.0)) {
            Entry::Occupied(known) => &mut known.into_mut().1,
            Entry::Vacant(place) => {
                place.insert((key, new));
                self.remainders.extend((remainder != 0).then_some((key, remainder)));
                return Ok(());
            }
        };
        let (old, [src, dst]) = (*weight, named.ends());
        *weight = match self.rule {
            Some(Rule::Min) => old.min(new),
            Some(Rule::Max) => old.max(new),
            Some(Rule::Sum) => {
                let remainder = remainder + self.remainders.remove(&key).unwrap_or(0);
                let sum = (i64::from(old) + i64::from(new)) * unit + remainder;
                let rounded = Decimal::of(sum, FINER_PLACES).scaled(0).and_then(|it| u32::try_from(it).ok());
                let rounded = rounded.context("the edge's weights add up to over 4294967295")?;
                let remainder = sum - i64::from(rounded) * unit;
                self.remainders.extend((remainder != 0).then_some((key, remainder)));
                rounded
            }
            Some(Rule::First) => old,
            None if old != new && is_capacity => {
                bail!(needs_rule(format!("the vertex {src} has the capacity {new} here, and {old} in an earlier row")))
            }
            None if named.update.op == Op::Demand => {
                bail!(needs_rule(format!("the demand {src},{dst} is {new} here, and {old} in an earlier row")))
            }
            None if old != new => bail!(needs_rule(format!(
                "the edge {src},{dst} has the weight {} here, and {} in an earlier row{}",
                rules.decimal(new),
                rules.decimal(old),
                if rules.shape == Shape::Undirected {
                    " (the graph is not directed, so both directions are one edge)"
                } else {
                    ""
                }
            ))),
            Some(Rule::Last) | None => new,
        };
        let most = Update::CAPACITY_MAX;
        ensure!(!is_capacity || *weight <= most, "the vertex's capacities add up to over {most}");
        ensure!(rules.unmatched_cost.is_none_or(|it| *weight < it), "the edge's costs add up to the unmatched cost");
        named.update.weight = rules.written(*weight);
        Ok(())
    }
}
