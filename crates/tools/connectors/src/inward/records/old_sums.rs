//! The checksum of a table's live rows that a position of release 0.2.0 has.

use anyhow::Result;
use roundhouse_client::Op;
use roundhouse_model::{Shape, mix};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::changes::Change;
use super::{Decoder, Object, Routed};
use crate::inward::scratch::Scratch;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OldRows {
    Sum(u32),
    /// That release took the ends for the table's key, and kept no rows.
    Keyed,
}

pub struct OldSums {
    /// What each live row adds.
    terms: Scratch<u32>,
    /// For each graph.
    sums: Vec<u32>,
}

impl OldSums {
    pub fn new(decoder: &Decoder) -> Self {
        Self { terms: Scratch::default(), sums: vec![0; decoder.graphs.len()] }
    }

    pub fn of(&self, graph: usize) -> OldRows {
        OldRows::Sum(self.sums[graph])
    }

    /// Notes a record with this `value` and these decoded `updates`, for the graphs that it `is_due` for.
    pub fn take(
        &mut self,
        decoder: &Decoder,
        partition: usize,
        change: &Change,
        value: &[u8],
        updates: &[Routed],
        is_due: impl Fn(usize) -> bool,
    ) -> Result<()> {
        for (graph, sum) in self.sums.iter_mut().enumerate().filter(|(graph, _)| is_due(*graph)) {
            let insert = updates.last().filter(|(to, named)| *to == graph && named.update.op == Op::Insert);
            let new = insert.and_then(|insert| term(decoder, value, insert)).unwrap_or(0);
            for (key, term) in [(change.old_key, 0), (change.new_key, new)] {
                let Some(key) = key else { continue };
                let entry = self.terms.entry(key ^ ((graph as u128) << 64) ^ partition as u128)?;
                *sum = sum.wrapping_sub(std::mem::replace(entry, term)).wrapping_add(term);
            }
        }
        Ok(())
    }
}

fn term(decoder: &Decoder, value: &[u8], insert: &Routed) -> Option<u32> {
    let row = Object::payload(value).ok()?.object("after")?;
    let is_reversed = decoder.graphs[insert.0].definition.shape() == Shape::Undirected && !insert.1.ends().is_sorted();
    let others = row.0.iter().filter(|(name, _)| !decoder.is_of_edge(name));
    let content = others.fold(u64::from(is_reversed), |content, (name, value)| {
        content ^ xxh3_64_with_seed(value.get().as_bytes(), xxh3_64_with_seed(name.0.as_bytes(), 0))
    });
    Some(mix(decoder.edge_hash(insert) as u64 ^ content) as u32)
}
