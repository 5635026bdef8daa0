//! From the scores that each cell has found to the views.
//!
//! The rankings go to one cell. Every score is also kept under its vertex's id: at the vertex's home, or beside the ranking
//! if that has them all, which saves a small graph an exchange. Likewise an edge's is at its store, or beside the ranking.
//!
//! A cell remembers only the ranking of vertices. The other tables are written anew by every job, so they take no room.

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Change, Key, View};

use crate::census::Part;
use crate::format::lists_all_edges;
use crate::layout::Layout;
use crate::link::{Link, Rounds};
use crate::paged::{Memory, Result, Sequence, Spill};
use crate::ranking::{self, Best, RANKING_CELL, RANKS_MAX, Rank, Ranked, RankedEdge, Ties};
use crate::room::Shape;
use crate::store::Road;

const FEW_SCORES_TABLE: u8 = 2;
pub(crate) const SPREAD_SCORES_TABLE: u8 = 3;
const FEW_EDGE_SCORES_TABLE: u8 = 4;
pub(crate) const SPREAD_EDGE_SCORES_TABLE: u8 = 5;

/// The tables that together have the bits of each vertex's score, unless that is zero.
pub const SCORE_TABLES: [u8; 2] = [FEW_SCORES_TABLE, SPREAD_SCORES_TABLE];
/// The same for the edges, by their ends, in a result that [has them all](crate::Summary::has_all_edges).
pub const EDGE_SCORE_TABLES: [u8; 2] = [FEW_EDGE_SCORES_TABLE, SPREAD_EDGE_SCORES_TABLE];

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
    pub all_edges: AllEdges,
}

/// Where the scores of all edges are.
#[derive(Default)]
pub(crate) enum AllEdges {
    /// The ranking has room for them.
    #[default]
    Ranked,
    /// The ranking's cell has every edge, and a score for each.
    Together(Vec<Road>, Vec<f64>),
    /// Each cell has those that it stores.
    Spread(Sequence<RankedEdge>),
}

impl AllEdges {
    fn publish(self, ranking: &[RankedEdge], view: &mut dyn View) -> Result<()> {
        EDGE_SCORE_TABLES.into_iter().for_each(|table| view.clear(table));
        let mut record = |table, RankedEdge { ends: [id, second], score }| {
            let new = Some(ranking::rounded(score).to_bits());
            view.record(Change { key: Key { table, id, second }, old: None, new });
        };
        match self {
            Self::Ranked => ranking.iter().for_each(|&edge| record(FEW_EDGE_SCORES_TABLE, edge)),
            Self::Together(roads, scores) => {
                let edges = roads.into_iter().zip(scores).map(|(Road { ends, .. }, score)| RankedEdge { ends, score });
                edges.filter(|edge| edge.score > 0.0).for_each(|edge| record(FEW_EDGE_SCORES_TABLE, edge));
            }
            Self::Spread(own) => {
                own.into_records().try_for_each(|it| it.map(|edge| record(SPREAD_EDGE_SCORES_TABLE, edge)))?;
            }
        }
        Ok(())
    }
}

/// Whether a graph has more `edges` than the ranking holds, and all their scores are wanted.
pub(crate) fn are_edges_unranked(edges: u64) -> bool {
    edges > RANKS_MAX as u64 && lists_all_edges()
}

impl Scores {
    /// Puts them in the place of the last job's, which had the ranking `old`. Returns the new ranking.
    pub fn publish(self, old: &[Ranked], view: &mut dyn View) -> Result<Vec<Ranked>> {
        ranking::publish(old, &self.ranking, view);
        [RankedEdge::TABLE, FEW_SCORES_TABLE, SPREAD_SCORES_TABLE].into_iter().for_each(|table| view.clear(table));
        ranking::publish(&[], &self.edges, view);
        if lists_all_edges() {
            self.all_edges.publish(&self.edges, view)?;
        }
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
    spread_edges: Option<Sequence<RankedEdge>>,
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

fn sent(to: usize, table: u8, ranked: impl Rank) -> (usize, Sent) {
    let (score, ends) = ranked.parts();
    (to, Sent { ends, score, table })
}

impl Found {
    /// The least that the ranking of edges and the spread scores take.
    pub fn details_bytes(graph: Shape) -> usize {
        Best::<RankedEdge>::bytes(graph.edges) + if are_edges_unranked(graph.edges) { 4 } else { 2 } * Spill::BYTES
    }

    /// For a part of `graph` that is no larger than `own`.
    pub fn new(graph: Shape, own: Part, ties: &Ties, memory: &Memory) -> Result<Self> {
        let spread = are_spread(graph.vertices).then(|| Sequence::new(own.vertices as usize, memory, 50));
        let spread_edges = are_edges_unranked(graph.edges).then(|| Sequence::new(own.edges as usize, memory, 50));
        Ok(Self {
            vertices: Best::new(graph.vertices, ties),
            edges: Best::new(graph.edges, ties),
            spread: spread.transpose()?,
            spread_edges: spread_edges.transpose()?,
        })
    }

    pub fn note_vertex(&mut self, vertex: u64, score: f64) -> Result<()> {
        self.vertices.offer(Ranked { vertex, score });
        self.spread.as_mut().filter(|_| score > 0.0).map_or(Ok(()), |all| all.push(Ranked { vertex, score }))
    }

    pub fn note_edge(&mut self, ends: [u64; 2], score: f64) -> Result<()> {
        self.edges.offer(RankedEdge { ends, score });
        self.spread_edges.as_mut().filter(|_| score > 0.0).map_or(Ok(()), |all| all.push(RankedEdge { ends, score }))
    }

    pub fn score_max(&self) -> f64 {
        self.vertices.score_max()
    }

    /// If it has all there are.
    pub fn into_scores(self) -> Scores {
        let edges = self.edges.into_ranking();
        let all_edges = self.spread_edges.map_or(AllEdges::Ranked, AllEdges::Spread);
        Scores { ranking: self.vertices.into_ranking(), edges, spread: self.spread, all_edges }
    }

    /// Merges the best of all cells, each of which has found the vertices that it is the home of, and its own edges.
    pub async fn merge(self, link: &mut Link) -> Result<Scores> {
        self.exchange(link, std::iter::empty()).await
    }

    /// The same if each vertex has yet to go to its home, and each edge to its store. This cell has the `own` part.
    pub async fn merge_and_spread(
        mut self,
        link: &mut Link,
        layout: &Layout,
        own: Part,
        memory: &Memory,
    ) -> Result<Scores> {
        let (vertices, edges) = (self.spread.take(), self.spread_edges.take());
        self.spread = vertices.is_some().then(|| Sequence::new(own.vertices as usize, memory, 100)).transpose()?;
        self.spread_edges = edges.is_some().then(|| Sequence::new(own.edges as usize, memory, 100)).transpose()?;
        let vertices = vertices.into_iter().flat_map(Sequence::into_records);
        let vertices = vertices.map(|it| it.map(|it| sent(layout.home(it.vertex), SPREAD_SCORES_TABLE, it)));
        let to_store = |it: RankedEdge| sent(layout.store_of(it.ends[0], it.ends[1]), SPREAD_EDGE_SCORES_TABLE, it);
        let edges = edges.into_iter().flat_map(Sequence::into_records).map(|it| it.map(to_store));
        let mut outcome = Ok(());
        let strays = vertices.chain(edges).map_while(|stray| stray.map_err(|error| outcome = Err(error)).ok());
        let scores = self.exchange(link, strays).await;
        outcome.and(scores)
    }

    fn exchange<'a>(
        mut self,
        link: &'a mut Link,
        strays: impl Iterator<Item = (usize, Sent)> + Send + 'a,
    ) -> Rounds<'a, Result<Scores>> {
        fn for_ranking<T: Rank>(ranked: T) -> (usize, Sent) {
            sent(RANKING_CELL.index(), T::TABLE, ranked)
        }
        Box::pin(async move {
            let (vertices, mut outcome) = (self.vertices.take_for_sending(link.me), Ok(()));
            let edges = self.edges.take_for_sending(link.me);
            let records = strays.chain(vertices.map(for_ranking)).chain(edges.map(for_ranking));
            link.shuffle(records, |_, Sent { ends, score, table }| {
                match (table, &mut self.spread, &mut self.spread_edges) {
                    (SPREAD_SCORES_TABLE, Some(own), _) => {
                        outcome = outcome.and(own.push(Ranked { vertex: ends[0], score }))
                    }
                    (SPREAD_EDGE_SCORES_TABLE, _, Some(own)) => {
                        outcome = outcome.and(own.push(RankedEdge { ends, score }))
                    }
                    (RankedEdge::TABLE, ..) => self.edges.offer(RankedEdge { ends, score }),
                    _ => self.vertices.offer(Ranked { vertex: ends[0], score }),
                }
            })
            .await;
            outcome.map(|()| self.into_scores())
        })
    }
}
