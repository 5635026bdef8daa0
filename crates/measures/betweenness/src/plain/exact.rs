//! The exact scores of a small graph that every cell has been sent.

use super::edges::HopSums;
use super::lists::{EDGE, Sorter};
use super::reduced::Reduced;
use super::scaling::Scaling;
use super::sources::Search;
use crate::link::Link;
use crate::paged::{Access, Memory, Result};
use crate::ranking::{Best, RANKING_CELL, Ranked, RankedEdge, Ties};
use crate::scores::{Scores, are_edges_unranked};
use crate::store::Road;
use crate::way::{Way, Ways};

/// A graph, and the shares that the sources of this cell have given it.
pub(crate) struct Exact {
    ids: Vec<u64>,
    roads: Vec<Road>,
    /// Those of the vertices, and then those of the edges if they are ranked.
    sums: Vec<f64>,
}

impl Exact {
    /// What it takes for a vertex once the search is over, with its rank.
    pub const VERTEX_BYTES: usize = size_of::<(u64, f64)>() + size_of::<Ranked>();

    /// Follows every `step`-th source from `first` on. `ids` are the ends of `roads`, in order and each once.
    pub fn search(
        ids: Vec<u64>,
        roads: Vec<Road>,
        ways: Ways,
        [first, step]: [usize; 2],
        memory: &Memory,
    ) -> Result<Self> {
        let _graph = memory.lease(ids.capacity() * size_of::<u64>() + roads.capacity() * size_of::<Road>(), 100);
        let number = |id| ids.binary_search(&id).expect("every end is listed") as u32;
        let mut sorter = Sorter::new(2 * roads.len(), ways, memory, 80)?;
        let mut open = (EDGE..).zip(&roads).filter(|(_, road)| road.weight > 0);
        open.try_for_each(|(edge, road)| sorter.join({ road.ends }.map(number), road.weight, edge))?;
        let graph = Reduced::unchanged(sorter.into_lists(ids.len(), Access::Random, memory)?, memory)?;
        let mut search = Search::new(graph, memory)?;
        let mut hop_sums = HopSums::new(&search.graph, false, memory)?;
        for source in (first..ids.len()).step_by(step) {
            search.run_with(source as u32, Way::Forward, Scaling::Even, &mut hop_sums)?;
        }
        let (mut graph, mut moments) = search.end();
        let sum_count = ids.len() + roads.len();
        if memory.part_bytes(100) < sum_count * size_of::<f64>() {
            graph.kept.refit(0)?;
        }
        let mut sums = vec![0.0; sum_count];
        let (of_vertices, of_edges) = sums.split_at_mut(ids.len());
        for (vertex, sum) in of_vertices.iter_mut().enumerate() {
            *sum = moments.get(vertex)?.mean(1.0);
        }
        hop_sums.drain(graph, |credit| {
            of_edges[(credit.number - EDGE) as usize] += credit.moments.sum;
            Ok(())
        })?;
        Ok(Self { ids, roads, sums })
    }

    /// Adds up the sums of all cells at the one that keeps the ranking. The others are left with none. Mostly one round.
    pub async fn add_up(mut self, link: &mut Link) -> Self {
        let sent = if link.me == RANKING_CELL.index() { Vec::new() } else { std::mem::take(&mut self.sums) };
        let stream_for = |cell| sent.iter().copied().filter(move |_| cell == RANKING_CELL.index());
        link.scatter(stream_for, |at, shares| self.sums[at] += shares).await;
        self
    }

    pub fn into_scores(self, ties: &Ties) -> Scores {
        let Self { ids, roads, sums: mut scores } = self;
        let (count, mut vertices) = (ids.len(), Best::new(ids.len() as u64, ties));
        scores.iter_mut().for_each(|sum| *sum /= count as f64);
        ids.into_iter()
            .zip(scores.drain(..count.min(scores.len())))
            .for_each(|(vertex, score)| vertices.offer(Ranked { vertex, score }));
        let is_large = are_edges_unranked(roads.len() as u64);
        let (ranking, mut edges) = (vertices.into_ranking(), Best::new(roads.len() as u64, ties));
        roads.iter().zip(&scores).for_each(|(road, &score)| edges.offer(RankedEdge { ends: road.ends, score }));
        let unranked = is_large.then_some((roads, scores));
        Scores { ranking, edges: edges.into_ranking(), spread: None, unranked }
    }
}
