//! The exact scores of a small graph that every cell has been sent.

use super::Whole;
use super::moments::Moments;
use super::sources::{Scaling, Search};
use crate::link::Link;
use crate::ranking::{Best, RANKING_CELL, Ranked};
use crate::store::Road;

pub(crate) struct Exact {
    ids: Vec<u64>,
    graph: Whole,
}

impl Exact {
    /// What a vertex takes besides its hops: its id, its list, its search, its sums twice, and its rank.
    pub const VERTEX_BYTES: usize = 12 + Search::VERTEX_BYTES + 2 * size_of::<Moments>() + size_of::<Ranked>();

    /// `ids` are the ends of `roads`, in order and each once.
    pub fn new(mut ids: Vec<u64>, roads: Vec<Road>) -> Self {
        ids.shrink_to_fit();
        let numbers = |road: &Road| { road.ends }.map(|id| ids.binary_search(&id).expect("every end is listed") as u32);
        let mut graph = Whole::with_ends(ids.len(), roads.iter().flat_map(numbers));
        roads.into_iter().for_each(|road| graph.join(numbers(&road), road.weight));
        Self { ids, graph }
    }

    /// The ranking, with no exchange.
    pub fn rank_alone(self) -> Vec<Ranked> {
        self.rank(self.search(0, 1))
    }

    /// Searches this cell's share of the sources, and gives the ranking to the cell that keeps it. One round.
    pub async fn rank_together(self, link: &mut Link) -> Vec<Ranked> {
        let own = self.search(link.me, link.cells);
        let count_for = |cell| if cell == RANKING_CELL.index() { own.len() } else { 0 };
        let mut sums = vec![Moments::default(); count_for(link.me)];
        link.scatter(|to| own[..count_for(to)].iter().copied(), |at, moments| sums[at].merge(moments)).await;
        self.rank(sums)
    }

    /// Follows every `step`-th source from `first` on.
    fn search(&self, first: usize, step: usize) -> Vec<Moments> {
        let count = self.ids.len();
        let (mut search, mut moments) = (Search::new(&self.graph, count), vec![Moments::default(); count]);
        (first..count).step_by(step).for_each(|source| search.run(source as u32, Scaling::Even, &mut moments));
        moments
    }

    fn rank(&self, sums: Vec<Moments>) -> Vec<Ranked> {
        let mut best = Best::new(sums.len() as u64);
        self.ids.iter().zip(sums).for_each(|(&id, moments)| best.offer(id, moments.mean(self.ids.len() as f64)));
        best.into_ranking()
    }
}
