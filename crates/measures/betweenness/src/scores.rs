//! From the scores that each cell has found to the views.
//!
//! The rankings go to one cell. Every score is also kept under its vertex's id: at the vertex's home, or beside the ranking
//! if that has them all, which saves a small graph an exchange. Likewise an edge's is at its store, or beside the ranking.
//!
//! A cell remembers only the ranking of vertices. The other tables are written anew by every job, so they take no room.

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Change, Key, View};

use crate::census::Part;
use crate::layout::Layout;
use crate::link::{Link, Rounds};
use crate::margin::Margin;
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
    /// What it has as a home or a store, if any scores are spread.
    pub spread: Option<Spread>,
    /// All edges and their scores, if it has found them alone and the ranking has no room for them.
    pub unranked: Option<(Vec<Road>, Vec<f64>)>,
}

/// Scores that are kept at their vertices' homes and their edges' stores.
pub(crate) struct Spread {
    /// A vertex is a loop. A second list would take the memory that a small cell needs for its core.
    scores: Sequence<RankedEdge>,
    has_vertices: bool,
    has_edges: bool,
}

impl Spread {
    /// For a part of `graph` that is no larger than `own`, if any of its scores are spread.
    fn new(graph: Shape, own: Part, memory: &Memory, percent: usize) -> Result<Option<Self>> {
        let (has_vertices, has_edges) = (are_spread(graph.vertices), are_edges_unranked(graph.edges));
        let len_max = own.vertices * u64::from(has_vertices) + own.edges * u64::from(has_edges);
        let scores = (has_vertices || has_edges).then(|| Sequence::new(len_max as usize, memory, percent));
        Ok(scores.transpose()?.map(|scores| Self { scores, has_vertices, has_edges }))
    }

    fn note(&mut self, scored @ RankedEdge { ends: [a, b], score }: RankedEdge) -> Result<()> {
        let is_wanted = if a == b { self.has_vertices } else { self.has_edges };
        if is_wanted && score > 0.0 { self.scores.push(scored) } else { Ok(()) }
    }
}

/// Whether a graph has more `edges` than the ranking holds, and all their scores are wanted.
pub(crate) fn are_edges_unranked(edges: u64) -> bool {
    edges > RANKS_MAX as u64
}

impl Scores {
    /// Leaves the edges with no margins of their own.
    pub fn drop_margins_of_edges(&mut self) {
        self.edges.iter_mut().for_each(|edge| edge.score = Margin::split(edge.score).0);
    }

    /// Puts them in the place of the last job's, which had the ranking `old`. Returns the new ranking.
    pub fn publish(self, old: &[Ranked], view: &mut dyn View) -> Result<Vec<Ranked>> {
        ranking::publish(old, &self.ranking, view);
        [RankedEdge::TABLE, FEW_SCORES_TABLE, SPREAD_SCORES_TABLE].into_iter().for_each(|table| view.clear(table));
        ranking::publish(&[], &self.edges, view);
        EDGE_SCORE_TABLES.into_iter().for_each(|table| view.clear(table));
        let mut record = |[of_vertices, of_edges]: [u8; 2], RankedEdge { ends: [id, second], score }| {
            let key = if id == second { Key::first(of_vertices, id) } else { Key { table: of_edges, id, second } };
            view.record(Change { key, old: None, new: Some(ranking::rounded(score).to_bits()) });
        };
        let mut record_few = |scored| record([FEW_SCORES_TABLE, FEW_EDGE_SCORES_TABLE], scored);
        if !self.spread.as_ref().is_some_and(|spread| spread.has_vertices) {
            self.ranking
                .iter()
                .for_each(|it| record_few(RankedEdge { ends: [it.vertex; 2], score: Margin::split(it.score).0 }));
        }
        if let Some((roads, scores)) = self.unranked {
            let edges = roads.into_iter().zip(scores).map(|(Road { ends, .. }, score)| RankedEdge { ends, score });
            edges.filter(|edge| edge.score > 0.0).for_each(record_few);
        } else if !self.spread.as_ref().is_some_and(|spread| spread.has_edges) {
            self.edges.into_iter().for_each(|it| record_few(it.with_score(Margin::split(it.score).0)));
        }
        for scored in self.spread.into_iter().flat_map(|spread| spread.scores.into_records()) {
            record([SPREAD_SCORES_TABLE, SPREAD_EDGE_SCORES_TABLE], scored?);
        }
        Ok(self.ranking)
    }
}

/// The scores that one cell has found. No other cell has one of the same vertex or edge.
pub(crate) struct Found {
    vertices: Best<Ranked>,
    edges: Best<RankedEdge>,
    graph: Shape,
    spread: Option<Spread>,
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
        Best::<RankedEdge>::bytes(graph.edges) + 2 * Spill::BYTES
    }

    /// For a part of `graph` that is no larger than `own`.
    pub fn new(graph: Shape, own: Part, ties: &Ties, memory: &Memory) -> Result<Self> {
        let (vertices, edges) = (Best::new(graph.vertices, ties), Best::new(graph.edges, ties));
        Ok(Self { vertices, edges, graph, spread: Spread::new(graph, own, memory, 50)? })
    }

    pub fn note_vertex(&mut self, vertex: u64, score: f64, margin: Margin) -> Result<()> {
        self.vertices.offer_with(Ranked { vertex, score }, margin);
        self.spread.as_mut().map_or(Ok(()), |all| all.note(RankedEdge { ends: [vertex; 2], score }))
    }

    pub fn note_edge(&mut self, ends: [u64; 2], score: f64, margin: Margin) -> Result<()> {
        self.edges.offer_with(RankedEdge { ends, score }, margin);
        self.spread.as_mut().map_or(Ok(()), |all| all.note(RankedEdge { ends, score }))
    }

    pub fn score_max(&self) -> f64 {
        self.vertices.score_max()
    }

    /// If it has all there are.
    pub fn into_scores(self) -> Scores {
        let edges = self.edges.into_ranking();
        Scores { ranking: self.vertices.into_ranking(), edges, spread: self.spread, unranked: None }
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
        let Some(strays) = self.spread.take() else { return self.merge(link).await };
        self.spread = Spread::new(self.graph, own, memory, 100)?;
        let mut outcome = Ok(());
        let strays = strays.scores.into_records().map_while(|it| it.map_err(|error| outcome = Err(error)).ok());
        let strays = strays.map(|it @ RankedEdge { ends: [a, b], .. }| {
            sent(if a == b { layout.home(a) } else { layout.store_of(a, b) }, SPREAD_SCORES_TABLE, it)
        });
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
            link.shuffle(records, |_, Sent { ends, score, table }| match (table, &mut self.spread) {
                (SPREAD_SCORES_TABLE, Some(own)) => outcome = outcome.and(own.note(RankedEdge { ends, score })),
                (RankedEdge::TABLE, ..) => self.edges.offer_marked(RankedEdge { ends, score }),
                _ => self.vertices.offer_marked(Ranked { vertex: ends[0], score }),
            })
            .await;
            outcome.map(|()| self.into_scores())
        })
    }
}
