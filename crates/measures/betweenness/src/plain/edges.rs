//! The shares that one cell's samples give the edges. They go to the cells that store those, which know their ids.

use bytemuck::{Pod, Zeroable};

use super::lists::{EDGE, Sorter};
use super::moments::{Credit, Moments, add_upward};
use super::reduced::Reduced;
use crate::paged::{Access, Lease, Memory, Paged, Result, Sequence};
use crate::way::Ways;

/// There is a sum for each edge if that takes no more of the memory that is free.
const SUMS_PERCENT_MAX: usize = 40;
/// The memory that a list sets aside for being folded: so much, and no more than a part of what is free.
const FOLDING_BYTES: usize = 512 << 10;
const FOLDING_PERCENT_MAX: usize = 20;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct EdgeShare {
    edge: u32,
    share: f64,
}

impl EdgeShare {
    fn credit(self) -> Credit {
        Credit { number: self.edge, moments: Moments { sum: self.share, squares: 0.0 } }
    }
}

/// Their size follows the graph, however many edges the sampled paths have.
pub(super) enum EdgeShares {
    /// A sum for each edge, in memory.
    Summed(Paged<f64>),
    /// Shares as they come, which costs less than sums on the disk would. When it is full, it is *folded* to one for each edge.
    Listed { shares: Sequence<EdgeShare>, memory: Memory, for_folding: Lease },
    /// What sources gave the hops. Only these have squares.
    OfHops(Sequence<Credit>),
}

impl EdgeShares {
    /// None yet, for so many `edges`.
    pub fn new(edges: usize, memory: &Memory) -> Result<Self> {
        if edges * size_of::<f64>() <= memory.part_bytes(SUMS_PERCENT_MAX) {
            return Paged::new(edges, Access::Random, memory, 100).map(Self::Summed);
        }
        let (shares, memory) = (Sequence::new(edges + edges.div_ceil(2), memory, 0)?, memory.clone());
        Ok(Self::Listed { shares, for_folding: memory.lease(FOLDING_BYTES, FOLDING_PERCENT_MAX), memory })
    }

    pub fn push(&mut self, edge: u32, share: f64) -> Result<()> {
        match self {
            Self::Summed(sums) => sums.get_mut((edge - EDGE) as usize).map(|sum| *sum += share),
            Self::Listed { shares, memory, for_folding } => {
                if shares.is_full() {
                    let bytes = std::mem::replace(for_folding, memory.lease(0, 0)).bytes;
                    fold(shares, memory)?;
                    *for_folding = memory.lease(bytes, 100);
                }
                shares.push(EdgeShare { edge, share })
            }
            Self::OfHops(_) => unreachable!("the sources have all been searched"),
        }
    }

    /// One credit for each edge that has a share, in an order in which the stores take turns.
    pub fn add_up(self, memory: &Memory) -> Result<Sequence<Credit>> {
        match self {
            Self::Summed(mut sums) => {
                let count = sums.len();
                let share_at = move |at| Ok(EdgeShare { edge: EDGE + at as u32, share: *sums.get(at)? }.credit());
                add_up(count, (0..count).map(share_at), memory)
            }
            Self::Listed { shares, for_folding, .. } => {
                drop(for_folding);
                add_up(shares.len(), shares.into_records().map(|share| share.map(EdgeShare::credit)), memory)
            }
            Self::OfHops(credits) => add_up(credits.len(), credits.into_records(), memory),
        }
    }
}

fn fold(shares: &mut Sequence<EdgeShare>, memory: &Memory) -> Result<()> {
    let mut adder = Adder::new(shares.len(), memory)?;
    shares.retain(|share| adder.push(share.credit()).map(|()| false))?;
    adder.drain(|Credit { number, moments }| shares.push(EdgeShare { edge: number, share: moments.sum }))
}

fn add_up(count: usize, credits: impl Iterator<Item = Result<Credit>>, memory: &Memory) -> Result<Sequence<Credit>> {
    let (mut sums, mut adder) = (Sequence::new(count, memory, 10)?, Adder::new(count, memory)?);
    for credit in credits {
        adder.push(credit?)?;
    }
    adder.drain(|sum| sums.push(sum)).map(|()| sums)
}

/// Adds up the credits of each edge by sorting them.
struct Adder(Sorter);

impl Adder {
    fn new(count_max: usize, memory: &Memory) -> Result<Self> {
        Sorter::new(count_max, Ways::Undirected, memory, 90).map(Self)
    }

    fn push(&mut self, Credit { number, moments: Moments { sum, squares } }: Credit) -> Result<()> {
        let entry = u128::from(number.reverse_bits()) << 96 | u128::from(sum.to_bits()) << 32;
        if sum == 0.0 { Ok(()) } else { self.0.push_entry(entry | u128::from(squares.to_bits())) }
    }

    fn drain(mut self, mut receive: impl FnMut(Credit) -> Result<()>) -> Result<()> {
        let mut sum = None::<Credit>;
        self.0.drain(|entry| {
            let number = ((entry >> 96) as u32).reverse_bits();
            let moments = Moments { sum: f64::from_bits((entry >> 32) as u64), squares: f32::from_bits(entry as u32) };
            sum.take_if(|sum| sum.number != number).into_iter().try_for_each(&mut receive)?;
            sum.get_or_insert(Credit { number, moments: Moments::default() }).moments.merge(moments);
            Ok(())
        })?;
        sum.into_iter().try_for_each(receive)
    }
}

/// A sum for each hop. A source touches most edges, and does so in the order of the hops.
pub(super) struct HopSums {
    sums: Paged<f64>,
    /// Only an error bound needs them. A search uses one hop of an edge at most, so those of its hops add up to the edge's.
    squares: Option<Paged<f32>>,
}

impl HopSums {
    pub fn new(graph: &Reduced, has_squares: bool, memory: &Memory) -> Result<Self> {
        let sums = Paged::new(graph.hop_count(), Access::Sequential, memory, 80)?;
        let squares = has_squares.then(|| Paged::new(sums.len(), Access::Sequential, memory, 80)).transpose()?;
        Ok(Self { sums, squares })
    }

    #[inline(always)]
    pub fn add(&mut self, hop: usize, share: f64) -> Result<()> {
        if let Some(squares) = &mut self.squares {
            squares.get_mut(hop).map(|squares| *squares = add_upward(*squares, share * share))?;
        }
        self.sums.get_mut(hop).map(|sum| *sum += share)
    }

    /// Hands out the sums by edge. An edge may come twice.
    pub fn drain(mut self, mut graph: Reduced, mut receive: impl FnMut(Credit) -> Result<()>) -> Result<()> {
        for hop in 0..self.sums.len() {
            let (sum, number) = (*self.sums.get(hop)?, graph.via(hop)?);
            if sum > 0.0 && number >= EDGE {
                let squares = self.squares.as_mut().map_or(Ok(0.0), |squares| squares.get(hop).copied())?;
                receive(Credit { number, moments: Moments { sum, squares } })?;
            }
        }
        Ok(())
    }

    pub fn into_shares(self, graph: Reduced, memory: &Memory) -> Result<EdgeShares> {
        let mut credits = Sequence::new(self.sums.len(), memory, 50)?;
        self.drain(graph, |credit| credits.push(credit)).map(|()| EdgeShares::OfHops(credits))
    }
}
