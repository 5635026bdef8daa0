//! The arcs of DIMACS and Matrix Market, which go one way, in a graph without directions.

use anyhow::{Result, ensure};
use roundhouse_client::{NamedUpdate, Op};
use roundhouse_model::{Shape, mix};
use xxhash_rust::xxh3::xxh3_64;

use super::input::Table;
use super::layout::Layout;
use super::report::StartOver;

/// How a format has arcs, and so how it would have each edge of an undirected graph only once.
#[derive(Clone, Copy, PartialEq)]
pub enum Arcs {
    /// With either end first.
    Listed,
    /// In one triangle of a matrix.
    Cells,
}

pub struct Directions {
    kind: Arcs,
    /// A hash of each arc's edge, with its direction in the last bit.
    arcs: Vec<u64>,
}

impl Directions {
    pub fn new(table: &dyn Table, layout: &Layout) -> Option<Self> {
        let kind = table.arcs().filter(|_| layout.shape == Shape::Undirected && layout.usual_op == Op::Insert)?;
        Some(Self { kind, arcs: Vec::new() })
    }

    pub fn note(&mut self, insert: &NamedUpdate) {
        let hashes =
            insert.names().map(|names| names.map(|name| name.parse().unwrap_or_else(|_| xxh3_64(name.as_bytes()))));
        let [src, dst] = hashes.unwrap_or([insert.update.src, insert.update.dst]);
        self.arcs.push(mix(mix(src.min(dst)).wrapping_add(src.max(dst))) << 1 | u64::from(src < dst));
    }

    /// Fails unless every arc has had its reverse, or the file lists each edge of an undirected graph once.
    pub fn ensure_both_ways(mut self) -> Result<()> {
        self.arcs.sort_unstable();
        self.arcs.dedup();
        let count = self.arcs.chunk_by(|one, other| one >> 1 == other >> 1).filter(|arcs| arcs.len() == 1).count();
        let is_triangle = || self.arcs.iter().all(|arc| arc & 1 == self.arcs[0] & 1);
        let advice = "load it into a graph with --directed, or add --repeats min to take them both ways";
        ensure!(
            count == 0 || count == self.arcs.len() && (self.kind == Arcs::Listed || is_triangle()),
            StartOver(format!("the graph is not directed, and edges go only one way ({count}): {advice}"))
        );
        Ok(())
    }
}
