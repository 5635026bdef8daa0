//! The exact map from the keys of a table's live rows to their edges.

use anyhow::Result;
use roundhouse_client::{NamedUpdate, Update};
use roundhouse_model::mix;
use serde::{Deserialize, Serialize};

use crate::inward::scratch::Scratch;

/// A row's edge.
#[derive(PartialEq, Serialize, Deserialize)]
struct Edge {
    hash: u128,
    ends: [u64; 2],
    names: Option<[String; 2]>,
}

/// The rows of one graph are apart from those of another: the hashes of keys and edges include the graph.
#[derive(Default)]
pub struct Rows {
    /// A row that was set aside has no edge.
    edges: Scratch<Option<Option<Edge>>>,
    /// For each edge, its rows' keys and weights. The one that was written last comes last.
    weights: Scratch<Vec<(u128, u32)>>,
}

fn term(key: u128, edge: u128, weight: u32) -> u32 {
    mix(mix((key ^ edge) as u64) ^ u64::from(weight)) as u32
}

impl Rows {
    pub fn has(&mut self, key: u128) -> Result<bool> {
        Ok(self.edges.entry(key)?.is_some())
    }

    /// The ends of a row's edge, if it has one, and those are text.
    pub fn names(&mut self, key: u128) -> Result<Option<[String; 2]>> {
        Ok(self.edges.entry(key)?.iter().flatten().find_map(|edge| edge.names.clone()))
    }

    /// Adds a row that is not there, with the hash and the insert of its edge. `sum` is the checksum of its graph's rows.
    pub fn add(&mut self, key: u128, insert: Option<(u128, &NamedUpdate)>, sum: &mut u32) -> Result<()> {
        let row = self.edges.entry(key)?.insert(None);
        if let Some((hash, named)) = insert {
            let Update { src, dst, weight, .. } = named.update;
            *row = Some(Edge { hash, ends: [src, dst], names: named.names().map(|names| names.map(Into::into)) });
            self.weights.entry(hash)?.push((key, weight));
            *sum ^= term(key, hash, weight);
        }
        Ok(())
    }

    /// Removes a row. It returns the hash of its edge, and the update that leaves that as its other rows have it.
    pub fn remove(&mut self, key: u128, sum: &mut u32) -> Result<Option<(u128, NamedUpdate)>> {
        let Some(Edge { hash, ends: [src, dst], names }) = self.edges.entry(key)?.take().flatten() else {
            return Ok(None);
        };
        let weights = self.weights.entry(hash)?;
        weights.extract_if(.., |row| row.0 == key).for_each(|(_, weight)| *sum ^= term(key, hash, weight));
        let update = weights.last().map_or(Update::delete(src, dst), |&(_, weight)| Update::weighted(src, dst, weight));
        Ok(Some((hash, names.map_or(update.into(), |[src, dst]| NamedUpdate::new(update, &src, &dst)))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edge_whose_rows_have_gone_takes_no_room() {
        let (mut rows, insert) = (Rows::default(), Update::weighted(1, 40, 5).into());
        [1, 2].into_iter().for_each(|key| rows.add(key, Some((7, &insert)), &mut 0).unwrap());
        rows.add(3, None, &mut 0).unwrap();
        for key in 1..=3 {
            rows.remove(key, &mut 0).unwrap();
            assert!(rows.edges.entry(key).unwrap().is_none());
        }
        assert!(rows.weights.entry(7).unwrap().is_empty());
    }
}
