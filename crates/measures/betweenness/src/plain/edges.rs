//! The shares that one cell's samples give the edges. They go to the cells that store those, which know their ids.

use bytemuck::{Pod, Zeroable};

use super::lists::{EDGE, Sorter};
use super::reduced::Reduced;
use crate::paged::{Access, Memory, Paged, Result, Sequence};
use crate::way::Ways;

/// No disk has room for more.
const SHARES_MAX: usize = 1 << 38;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct EdgeShare {
    pub edge: u32,
    pub share: f64,
}

/// Shares as they come. A pair touches few edges, so appending them costs less than an array of all edges would.
pub(super) struct EdgeShares(Sequence<EdgeShare>);

impl EdgeShares {
    pub fn new(memory: &Memory) -> Result<Self> {
        Sequence::new(SHARES_MAX, memory, 0).map(Self)
    }

    pub fn push(&mut self, edge: u32, share: f64) -> Result<()> {
        self.0.push(EdgeShare { edge, share })
    }

    /// One share for each edge, in an order in which the stores take turns.
    pub fn add_up(self, memory: &Memory) -> Result<Sequence<EdgeShare>> {
        let mut sums = Sequence::new(self.0.len(), memory, 10)?;
        let mut sorter = Sorter::new(self.0.len(), Ways::Undirected, memory, 90)?;
        for record in self.0.into_records() {
            let EdgeShare { edge, share } = record?;
            sorter.push_entry(u128::from(edge.reverse_bits()) << 64 | u128::from(share.to_bits()))?;
        }
        let mut sum = None::<EdgeShare>;
        sorter.drain(|entry| {
            let edge = ((entry >> 64) as u32).reverse_bits();
            sum.take_if(|sum| sum.edge != edge).into_iter().try_for_each(|sum| sums.push(sum))?;
            sum.get_or_insert(EdgeShare { edge, share: 0.0 }).share += f64::from_bits(entry as u64);
            Ok(())
        })?;
        sum.into_iter().try_for_each(|sum| sums.push(sum)).map(|()| sums)
    }
}

/// A sum for each hop. A source touches most edges, and does so in the order of the hops.
pub(super) struct HopSums(Paged<f64>);

impl HopSums {
    pub fn new(graph: &Reduced, memory: &Memory) -> Result<Self> {
        Paged::new(graph.hop_count(), Access::Sequential, memory, 80).map(Self)
    }

    #[inline(always)]
    pub fn add(&mut self, hop: usize, share: f64) -> Result<()> {
        self.0.get_mut(hop).map(|sum| *sum += share)
    }

    /// Hands out the sums by edge. An edge may come twice.
    pub fn drain(mut self, mut graph: Reduced, mut receive: impl FnMut(u32, f64) -> Result<()>) -> Result<()> {
        for hop in 0..self.0.len() {
            let (sum, via) = (*self.0.get(hop)?, graph.via(hop)?);
            if sum > 0.0 && via >= EDGE {
                receive(via, sum)?;
            }
        }
        Ok(())
    }

    pub fn into_shares(self, graph: Reduced, memory: &Memory) -> Result<EdgeShares> {
        let mut shares = EdgeShares(Sequence::new(self.0.len(), memory, 50)?);
        self.drain(graph, |edge, sum| shares.push(edge, sum)).map(|()| shares)
    }
}
