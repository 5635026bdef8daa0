//! The exact scores of a small graph that every cell has been sent.

use bytemuck::{Pod, Zeroable};

use super::lists::Sorter;
use super::reduced::Reduced;
use super::sources::{Scaling, Search};
use crate::link::Link;
use crate::paged::{Access, Memory, Result};
use crate::ranking::{Best, RANKING_CELL, Ranked};
use crate::store::Road;

/// The id of each vertex, and the shares that the sources of this cell have given it.
pub(crate) struct Exact(Vec<Sum>);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Sum {
    id: u64,
    shares: f64,
}

impl Exact {
    /// What it takes for a vertex once the search is over, with its rank.
    pub const VERTEX_BYTES: usize = size_of::<Sum>() + size_of::<Ranked>();

    /// Follows every `step`-th source from `first` on. `ids` are the ends of `roads`, in order and each once.
    pub fn search(ids: Vec<u64>, roads: Vec<Road>, [first, step]: [usize; 2], memory: &Memory) -> Result<Self> {
        let _ids = memory.lease(ids.capacity() * size_of::<u64>(), 100);
        let roads_lease = memory.lease(roads.capacity() * size_of::<Road>(), 100);
        let number = |id| ids.binary_search(&id).expect("every end is listed") as u32;
        let mut sorter = Sorter::new(2 * roads.len(), memory, 80)?;
        roads.into_iter().try_for_each(|road| sorter.join({ road.ends }.map(number), road.weight, 0))?;
        drop(roads_lease);
        let graph = Reduced::unchanged(sorter.into_lists(ids.len(), Access::Random, memory)?, memory)?;
        let mut search = Search::new(graph, memory)?;
        (first..ids.len()).step_by(step).try_for_each(|source| search.run(source as u32, Scaling::Even))?;
        let (mut moments, mut sums) = ({ search }.moments, Vec::new());
        sums.reserve_exact(ids.len());
        for (vertex, id) in ids.into_iter().enumerate() {
            sums.push(Sum { id, shares: moments.get(vertex)?.mean(1.0) });
        }
        Ok(Self(sums))
    }

    /// Adds up the sums of all cells at the one that keeps the ranking. The others are left with none. One round.
    pub async fn add_up(mut self, link: &mut Link) -> Self {
        let sent = if link.me == RANKING_CELL.index() { Vec::new() } else { std::mem::take(&mut self.0) };
        let stream_for = |cell| sent.iter().map(|sum| sum.shares).filter(move |_| cell == RANKING_CELL.index());
        link.scatter(stream_for, |at, shares| self.0[at].shares += shares).await;
        self
    }

    pub fn into_ranking(self) -> Vec<Ranked> {
        let mut best = Best::new(self.0.len() as u64);
        self.0.iter().for_each(|sum| best.offer(sum.id, sum.shares / self.0.len() as f64));
        best.into_ranking()
    }
}
