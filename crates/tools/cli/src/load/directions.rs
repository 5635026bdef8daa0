//! DIMACS's arcs, which go one way, in a graph without directions.

use anyhow::{Result, ensure};
use roundhouse_client::{NamedUpdate, Op};
use roundhouse_model::{Shape, mix};
use xxhash_rust::xxh3::xxh3_64;

use super::input::Table;
use super::layout::Layout;
use super::report::StartOver;

pub struct Directions {
    /// A hash of each arc's edge, with its direction in the last bit.
    arcs: Vec<u64>,
}

impl Directions {
    pub fn new(table: &dyn Table, layout: &Layout) -> Option<Self> {
        let may_be_lost = table.has_arcs() && layout.shape == Shape::Undirected && layout.usual_op == Op::Insert;
        may_be_lost.then(|| Self { arcs: Vec::new() })
    }

    pub fn note(&mut self, insert: &NamedUpdate) {
        let hashes = insert.names().map(|names| names.map(|name| xxh3_64(name.as_bytes())));
        let [src, dst] = hashes.unwrap_or([insert.update.src, insert.update.dst]);
        self.arcs.push(mix(mix(src.min(dst)).wrapping_add(src.max(dst))) << 1 | u64::from(src < dst));
    }

    /// Fails if only some arcs have had their reverse. If none has, the file lists each edge of an undirected graph once.
    pub fn ensure_both_ways(mut self) -> Result<()> {
        self.arcs.sort_unstable();
        self.arcs.dedup();
        let count = self.arcs.chunk_by(|one, other| one >> 1 == other >> 1).filter(|arcs| arcs.len() == 1).count();
        let advice = "load it into a graph with --directed, or add --repeats min to take them both ways";
        ensure!(
            count == 0 || count == self.arcs.len(),
            StartOver(format!("the graph is not directed, and edges go only one way ({count}): {advice}"))
        );
        Ok(())
    }
}
