//! Rows that give one edge several weights, or one vertex several capacities.
//!
//! The graph holds one weight for an edge, and the last insert sets it. But a timetable has a row for each trip, and a
//! street map one for each direction, and their order means nothing.

use std::collections::hash_map::Entry;

use anyhow::{Context, Result, bail, ensure};
use roundhouse_client::{NamedUpdate, Op, Update};
use roundhouse_model::{Rules, Shape};
use rustc_hash::FxHashMap;

/// Which of an edge's weights counts.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Rule {
    Min,
    Max,
    Sum,
    First,
    Last,
}

/// The weight that each edge has so far.
pub struct Repeats {
    rule: Option<Rule>,
    rules: Rules,
    /// Ends as bytes need no padding, so that an entry takes 20 bytes and not 24.
    weights: FxHashMap<[[u8; 8]; 2], u32>,
    /// A number for each text id.
    numbers: FxHashMap<Box<str>, u64>,
}

impl Repeats {
    pub fn new(rule: Option<Rule>, rules: Rules) -> Self {
        Self { rule, rules, weights: FxHashMap::default(), numbers: FxHashMap::default() }
    }

    /// Gives `insert` the weight that its edge has after it. So rows are sent as they come, and a second load changes nothing.
    pub fn settle(&mut self, named: &mut NamedUpdate) -> Result<()> {
        let (insert, is_capacity) = (named.update, named.update.op == Op::Capacity);
        let [src, dst] = named.names().map_or([insert.src, insert.dst], |names| names.map(|name| self.number(name)));
        let rules = Rules { unmatched_cost: self.rules.unmatched_cost.filter(|_| !is_capacity), ..self.rules };
        let (new, ends) = (rules.written(insert.weight), <[u64; 2]>::from(rules.shape.ordered(src, dst)));
        let weight = match self.weights.entry(ends.map(u64::to_le_bytes)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                place.insert(new);
                return Ok(());
            }
        };
        let (old, [src, dst]) = (*weight, named.ends());
        *weight = match self.rule {
            Some(Rule::Min) => old.min(new),
            Some(Rule::Max) => old.max(new),
            Some(Rule::Sum) => old.checked_add(new).context("the edge's weights add up to over 4294967295")?,
            Some(Rule::First) => old,
            None if old != new && is_capacity => bail!(
                "the vertex {src} has the capacity {new} here, and {old} in an earlier row. \
                 Say which counts with --repeats min, max, sum, first or last"
            ),
            None if old != new => bail!(
                "the edge {src},{dst} has the weight {new} here, and {old} in an earlier row{}. \
                 Say which counts with --repeats min, max, sum, first or last",
                if rules.shape == Shape::Undirected {
                    " (the graph is not directed, so both directions are one edge)"
                } else {
                    ""
                }
            ),
            Some(Rule::Last) | None => new,
        };
        let most = Update::CAPACITY_MAX;
        ensure!(!is_capacity || *weight <= most, "the vertex's capacities add up to over {most}");
        ensure!(rules.unmatched_cost.is_none_or(|it| *weight < it), "the edge's costs add up to the unmatched cost");
        named.update.weight = rules.written(*weight);
        Ok(())
    }

    fn number(&mut self, name: &str) -> u64 {
        let next = self.numbers.len() as u64;
        self.numbers.get(name).copied().unwrap_or_else(|| *self.numbers.entry(name.into()).or_insert(next))
    }
}
