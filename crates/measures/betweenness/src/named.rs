//! The betweenness of a graph with text ids.

use bytes::Bytes;
use roundhouse_model::{CellId, PLACING_BITS, Update};
use roundhouse_rounds::{Nameable, Named, Setup, Side};

use crate::store::Stored;
use crate::{Betweenness, Freight, Summary};

impl Betweenness {
    /// The same for a graph with text ids, whose cells have the memory of `setup` for the measure and the names together.
    pub fn named(mut self, setup: Setup) -> Named {
        self.layout.placing_bits = PLACING_BITS;
        Named::new(self, setup)
    }
}

impl Nameable for Betweenness {
    fn is_bipartite(&self) -> bool {
        false
    }

    fn home_of_vertex(&self, _: Side, vertex: u64) -> CellId {
        CellId(self.layout.home(vertex) as u16)
    }

    fn digest_term(&self, edge: &Update) -> u64 {
        Stored::of(edge, self.layout.ways).digest_term()
    }

    fn edge_count(&self, summary: &[u8]) -> u64 {
        Summary::decode(summary).unwrap_or_default().edges
    }

    fn amend(&self, summary: &[u8], [graph, _]: [u64; 2]) -> Bytes {
        let (freight, summary) = (Freight::decode(summary), Summary::decode(summary).expect("it is this measure's"));
        Summary { graph_digest: summary.graph_digest.wrapping_add(graph), ..summary }.encode_with(freight)
    }
}
