//! From the scores that each cell has found to the views.
//!
//! The rankings go to one cell. Every score is also kept under its vertex's id: at the vertex's home, or beside the ranking
//! if that has them all, which saves a small graph an exchange.
//!
//! A cell remembers only the ranking of vertices. The other tables are written anew by every job, so they take no room.

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Change, Key, View};

use crate::layout::Layout;
use crate::link::{Link, Rounds};
use crate::paged::{Memory, Result, Sequence, Spill};
use crate::ranking::{self, Best, RANKING_CELL, RANKS_MAX, Rank, Ranked, RankedEdge, Ties};
use crate::room::Shape;

const FEW_SCORES_TABLE: u8 = 2;
pub(crate) const SPREAD_SCORES_TABLE: u8 = 3;

/// Where the views of a graph of so many `vertices` have the bits of one vertex's score, unless that is zero.
pub fn score_key(vertices: u64, vertex: u64) -> Key {
    Key::first(if are_spread(vertices) { SPREAD_SCORES_TABLE } else { FEW_SCORES_TABLE }, vertex)
}

fn are_spread(vertices: u64) -> bool {
    vertices > RANKS_MAX as u64
}

/// What one cell has for its view.
#[derive(Default)]
pub(crate) struct Scores {
    pub ranking: Vec<Ranked>,
    pub edges: Vec<RankedEdge>,
    /// Those of the vertices that it is the home of, if they are spread.
    pub spread: Option<Sequence<Ranked>>,
}

impl Scores {
    /// Puts them in the place of the last job's, which had the ranking `old`. Returns the new ranking.
    pub fn publish(self, old: &[Ranked], view: &mut dyn View) -> Result<Vec<Ranked>> {
        ranking::publish(old, &self.ranking, view);
        [RankedEdge::TABLE, FEW_SCORES_TABLE, SPREAD_SCORES_TABLE].into_iter().for_each(|table| view.clear(table));
        ranking::publish(&[], &self.edges, view);
        let mut record = |table, Ranked { vertex, score }| {
            let new = Some(ranking::rounded(score).to_bits());
            view.record(Change { key: Key::first(table, vertex), old: None, new });
        };
        match self.spread {
            Some(all) => all.into_records().try_for_each(|it| it.map(|it| record(SPREAD_SCORES_TABLE, it)))?,
            None => self.ranking.iter().for_each(|&ranked| record(FEW_SCORES_TABLE, ranked)),
        }
        Ok(self.ranking)
    }
}

/// The scores that one cell has found. No other cell has one of the same vertex or edge.
pub(crate) struct Found {
    vertices: Best<Ranked>,
    edges: Best<RankedEdge>,
    /// Those of all its vertices, if they are to be spread.
    spread: Option<Sequence<Ranked>>,
}

/// A score on its way to another cell.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Sent {
    ends: [u64; 2],
    score: f64,
    /// The table that it is for.
    table: u8,
}

impl Found {
    /// The least that the ranking of edges and the spread scores take.
    pub fn details_bytes(graph: Shape) -> usize {
        Best::<RankedEdge>::bytes(graph.edges) + 2 * Spill::BYTES
    }

    /// For up to `own_count` of the vertices of `graph`.
    pub fn new(graph: Shape, own_count: usize, ties: &Ties, memory: &Memory) -> Result<Self> {
        let spread = are_spread(graph.vertices).then(|| Sequence::new(own_count, memory, 50));
        Ok(Self {
            vertices: Best::new(graph.vertices, ties),
            edges: Best::new(graph.edges, ties),
            spread: spread.transpose()?,
        })
    }

    pub fn note_vertex(&mut self, vertex: u64, score: f64) -> Result<()> {
        self.vertices.offer(Ranked { vertex, score });
        self.spread.as_mut().filter(|_| score > 0.0).map_or(Ok(()), |all| all.push(Ranked { vertex, score }))
    }

    pub fn note_edge(&mut self, ends: [u64; 2], score: f64) {
        self.edges.offer(RankedEdge { ends, score });
    }

    pub fn score_max(&self) -> f64 {
        self.vertices.score_max()
    }

    /// If it has all there are.
    pub fn into_scores(self) -> Scores {
        let edges = self.edges.into_ranking();
        Scores { ranking: self.vertices.into_ranking(), edges, spread: self.spread }
    }

    /// Merges the best of all cells, each of which has found the vertices that it is the home of.
    pub async fn merge(self, link: &mut Link) -> Result<Scores> {
        self.exchange(link, std::iter::empty()).await
    }

    /// The same if each vertex has yet to go to its home. This cell is that of `own_count`.
    pub async fn merge_and_spread(
        mut self,
        link: &mut Link,
        layout: &Layout,
        own_count: usize,
        memory: &Memory,
    ) -> Result<Scores> {
        let Some(strays) = self.spread.take() else { return self.merge(link).await };
        self.spread = Some(Sequence::new(own_count, memory, 100)?);
        let mut outcome = Ok(());
        let strays = strays.into_records().map_while(|ranked| ranked.map_err(|error| outcome = Err(error)).ok());
        let scores = self.exchange(link, strays.map(move |ranked| (layout.home(ranked.vertex), ranked))).await;
        outcome.and(scores)
    }

    fn exchange<'a>(
        mut self,
        link: &'a mut Link,
        strays: impl Iterator<Item = (usize, Ranked)> + Send + 'a,
    ) -> Rounds<'a, Result<Scores>> {
        fn sent(to: usize, table: u8, ranked: impl Rank) -> (usize, Sent) {
            let (score, ends) = ranked.parts();
            (to, Sent { ends, score, table })
        }
        fn for_ranking<T: Rank>(ranked: T) -> (usize, Sent) {
            sent(RANKING_CELL.index(), T::TABLE, ranked)
        }
        Box::pin(async move {
            let (vertices, mut outcome) = (self.vertices.take_for_sending(link.me), Ok(()));
            let edges = self.edges.take_for_sending(link.me);
            let strays = strays.map(|(home, ranked)| sent(home, SPREAD_SCORES_TABLE, ranked));
            let records = strays.chain(vertices.map(for_ranking)).chain(edges.map(for_ranking));
            link.shuffle(records, |_, Sent { ends, score, table }| match (table, &mut self.spread) {
                (SPREAD_SCORES_TABLE, Some(own)) => outcome = outcome.and(own.push(Ranked { vertex: ends[0], score })),
                (RankedEdge::TABLE, _) => self.note_edge(ends, score),
                _ => self.vertices.offer(Ranked { vertex: ends[0], score }),
            })
            .await;
            outcome.map(|()| self.into_scores())
        })
    }
}
