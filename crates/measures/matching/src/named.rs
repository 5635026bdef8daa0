//! The matching of a graph with text ids.

use bytes::Bytes;
use roundhouse_model::{CellId, Op, PLACING_BITS, Update};
use roundhouse_rounds::{Nameable, Named, Side};

use crate::summary::{capacity_term, digest_term, edge_term};
use crate::{Matching, Summary, Table};

impl Matching {
    /// The same for a graph with text ids.
    pub fn named(self) -> Named {
        self.named_with_room_for(0)
    }

    /// The same, with room for the names of at least `claims_min` claims.
    pub fn named_with_room_for(mut self, claims_min: u32) -> Named {
        self.layout.placing_bits = PLACING_BITS;
        // A claim of unknown vertices waits with their names, in the room of several claims.
        self.claim_shares = 4;
        self.budget.listed_claims_min = (claims_min * self.claim_shares).into();
        let setup = self.setup;
        Named::new(self, setup)
    }
}

impl Nameable for Matching {
    fn is_bipartite(&self) -> bool {
        true
    }

    fn home_of_vertex(&self, side: Side, vertex: u64) -> CellId {
        self.home(side.into(), vertex)
    }

    fn digest_term(&self, &Update { op, src, dst, weight, .. }: &Update) -> u64 {
        match op {
            Op::Capacity => capacity_term(src, weight),
            Op::Insert if self.is_weighted => {
                edge_term::<u32>([src, dst], self.unmatched_cost.map_or(weight, |cost| cost.wrapping_sub(weight)))
            }
            _ => digest_term(src, dst),
        }
    }

    fn pair_tables(&self) -> Option<[u8; 2]> {
        Some([Table::PairsByLeft as u8, Table::PairsByRight as u8])
    }

    fn edge_count(&self, summary: &[u8]) -> u64 {
        Summary::decode(summary).unwrap_or_default().edges
    }

    fn amend(&self, bytes: &[u8], [graph, pairs]: [u64; 2]) -> Bytes {
        let mut summary = Summary::decode(bytes).expect("it is this measure's");
        summary.graph_digest = summary.graph_digest.wrapping_add(graph);
        summary.matching_digest = summary.matching_digest.wrapping_add(pairs);
        [&summary.encode(), &bytes[size_of::<Summary>()..]].concat().into()
    }
}
