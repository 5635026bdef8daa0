//! Searching a graph as it is, because it is small enough for exact scores or does not contract.
//!
//! | | every cell can gather it ([`whole`]) | it stays spread ([`lists`]) |
//! |---|---|---|
//! | searches from both ends meet early: a small world | random pairs | random pairs, on fetched lists ([`pairs`]) |
//! | they do not: a grid, a long path | all targets of random [`sources`] | the same in [`bands`], or failing that by [`waves`] |
//!
//! A pair costs about the root of what a source does in a small world, and nearly as much in a grid. No statistic of
//! the degrees tells the two apart, so some pairs are simply tried.

mod bands;
mod deadline;
mod exact;
mod lists;
mod meet;
mod moments;
mod numbering;
mod pairs;
mod sources;
mod waves;
mod whole;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Coin;

use self::bands::Patch;
pub(crate) use self::exact::Exact;
use self::lists::Lists;
use self::numbering::Numbering;
use crate::adjacency::Adjacency;
use crate::allowance::Allowance;
use crate::census::Censuses;
use crate::estimate::Estimate;
use crate::layout::Layout;
use crate::link::Link;
use crate::share::Share;
use crate::store::Store;

/// One way along an edge. A vertex's hops are sorted, the lightest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct Hop {
    weight: u32,
    to: u32,
}

/// A graph that one cell has all of.
type Whole = Adjacency<Hop>;

impl Whole {
    #[inline]
    fn join(&mut self, [a, b]: [u32; 2], weight: u32) {
        self.push(a, Hop { weight, to: b });
        self.push(b, Hop { weight, to: a });
    }
}

/// The least weight among the `hops` of a vertex, but for the one back to `from`.
#[inline]
fn lightest_onward(hops: &[Hop], from: u32) -> u32 {
    hops.iter().find(|hop| hop.to != from).map_or(u32::MAX, |hop| hop.weight)
}

/// A graph that has an edge, and what all its searches need to know.
pub(crate) struct Plain<'a> {
    layout: Layout,
    store: &'a Store,
    censuses: &'a Censuses,
    numbering: Numbering<'a>,
    vertices: usize,
    edges: usize,
    /// The least weight of any edge.
    lightest: u32,
    coin: Coin,
}

impl<'a> Plain<'a> {
    pub fn new(share: &'a Share, censuses: &'a Censuses, lightest: u32, coin: Coin) -> Self {
        let (layout, store) = (share.layout, &share.store);
        let (numbering, shape) = (Numbering::new(layout, &share.directory, censuses), censuses.shape());
        let (vertices, edges) = (shape.vertices as usize, shape.edges as usize);
        Self { layout, store, censuses, numbering, vertices, edges, lightest, coin }
    }

    /// `allowance` is what is free on the fullest cell.
    pub async fn search(&self, link: &mut Link, allowance: Allowance) -> Estimate {
        if self.edges as u64 <= self.layout.effort.gathered_edges_max
            && let Some(estimate) = whole::search(self, link, allowance).await
        {
            return estimate;
        }
        let (mut lists, beside_lists) = Lists::spread(self, link, allowance).await;
        if let Some(patch) = Patch::gather(self, &lists, link, beside_lists, allowance).await {
            drop(lists);
            if let Some(estimate) = bands::search(self, patch, link, allowance).await {
                return estimate;
            }
            (lists, _) = Lists::spread(self, link, allowance).await;
        }
        match pairs::search(self, &lists, link, beside_lists).await {
            Some(estimate) => estimate,
            None => waves::search(self, &lists, link, beside_lists).await,
        }
    }

    /// The most vertices that one cell is the home of.
    fn residents_max(&self) -> usize {
        self.censuses.max(|cell| cell.stored.vertices)
    }

    /// The most edges that one cell stores.
    fn stored_max(&self) -> usize {
        self.censuses.max(|cell| cell.stored.edges)
    }

    /// Two different vertices, each such pair being as likely. `drawer` and `at` name the draw.
    fn pair(&self, drawer: usize, at: u64) -> [u32; 2] {
        let (coin, vertices) = (self.coin.with(drawer as u64), self.vertices as u64);
        let first = coin.below(2 * at, vertices);
        [first, (first + 1 + coin.below(2 * at + 1, vertices - 1)) % vertices].map(|vertex| vertex as u32)
    }
}
