//! From independent samples to scores.
//!
//! A sample is a pair or a source. It gives each vertex a share, whose mean over all possible samples is the score.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::Scratch;

use super::bound::{Drawn, Findings};
use super::edges::EdgeShares;
use super::lists::EDGE;
use super::{Plain, evenly_spread};
use crate::Method;
use crate::allowance::Allowance;
use crate::estimate::Estimate;
use crate::link::Link;
use crate::paged::{Access, Memory, Paged, Result};
use crate::scores::Found;

/// So many numbers in a row are sent before another home has its turn.
const STRETCH: usize = 512;
/// What is left of a sum whose shares have all been taken back is less than this.
const RESIDUE_MAX: f64 = 1e-7;

/// The shares that one vertex got, and their squares.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Moments {
    pub sum: f64,
    pub squares: f32,
}

/// The sum, rounded up. A variance is what squares have above the square of their mean, which rounding down can erase.
#[inline]
pub(super) fn add_upward(squares: f32, more: f64) -> f32 {
    let exact = f64::from(squares) + more;
    let nearest = exact as f32;
    if f64::from(nearest) < exact { nearest.next_up() } else { nearest }
}

impl Moments {
    /// A negative `share` takes one back.
    #[inline]
    pub fn note(&mut self, share: f64) {
        self.add(share, share * share.abs());
    }

    #[inline]
    pub fn merge(&mut self, other: Self) {
        self.add(other.sum, other.squares.into());
    }

    #[inline]
    fn add(&mut self, sum: f64, squares: f64) {
        let squares = add_upward(self.squares, squares);
        *self = Self { sum: self.sum + sum, squares };
    }

    /// The score, if there were `count` samples.
    pub fn mean(self, count: f64) -> f64 {
        self.sum / count
    }
}

/// What one cell's samples gave the vertices and the edges.
pub(super) struct Shares {
    pub moments: Paged<Moments>,
    pub edges: EdgeShares,
}

impl Shares {
    /// None yet, for so many `vertices` and `edges`. The former take at most `percent` of the `memory` that is free.
    pub fn new(vertices: usize, edges: usize, memory: &Memory, percent: usize) -> Result<Self> {
        Ok(Self {
            edges: EdgeShares::new(edges, memory)?,
            moments: Paged::new(vertices, Access::Random, memory, percent)?,
        })
    }

    /// Gives a share to a vertex or an edge.
    pub fn note(&mut self, number: u32, share: f64) -> Result<()> {
        match number {
            EDGE.. => self.edges.push(number, share),
            _ => self.moments.get_mut(number as usize).map(|moments| moments.note(share)),
        }
    }
}

/// What the samples of all cells gave one cell's vertices and edges, in the order of its directory and of its store.
#[derive(Default)]
pub(super) struct Sums {
    pub vertices: Vec<Moments>,
    pub edges: Vec<f64>,
    /// It is empty unless sources were sampled.
    pub edge_squares: Vec<f32>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Credit {
    /// Of a vertex or an edge.
    pub number: u32,
    pub moments: Moments,
}

impl Sums {
    /// The most that they take on any cell.
    pub fn bytes_max(plain: &Plain) -> usize {
        plain.censuses.max(|cell| cell.stored.vertices) * size_of::<Moments>()
            + plain.censuses.max(|cell| cell.stored.edges) * size_of::<Moments>()
    }

    /// Adds up the `shares` of all cells at the homes of their vertices and the stores of their edges.
    ///
    /// `numbers` says which vertex each of the moments is of, unless they are in order.
    pub async fn add(
        &mut self,
        plain: &Plain<'_>,
        link: &mut Link,
        allowance: Allowance,
        memory: &Memory,
        Shares { mut moments, edges }: Shares,
        mut numbers: Option<Paged<u32>>,
    ) -> Result<()> {
        moments.refit(25)?;
        let has_squares = matches!(edges, EdgeShares::OfHops(_));
        let (edges, mut outcome) = (edges.add_up(memory)?, Ok(()));
        let (own, first_edge) = (plain.numbering.of(link.me), plain.numbering.first_edges()[link.me]);
        self.vertices.resize(own.len(), Moments::default());
        self.edges.resize(plain.store.table().len(), 0.0);
        self.edge_squares = vec![0.0; if has_squares { self.edges.len() } else { 0 }];
        let shares_bytes = allowance.free_bytes() * 3 / 8 + allowance.free_bytes() / 10;
        link.set_window(allowance.window_beside_vital(shares_bytes + Self::bytes_max(plain)));
        // Neighbouring numbers have the same home, whose message would be full while all the others are empty.
        let count = moments.len();
        let stretches = evenly_spread(count.div_ceil(STRETCH) as u64, plain.coin).map(|at| at as usize * STRETCH);
        let of_vertices = stretches.flat_map(|start| start..count.min(start + STRETCH)).map(move |at| {
            let number = numbers.as_mut().map_or(Ok(at as u32), |numbers| numbers.get(at).copied())?;
            Ok(Credit { number, moments: *moments.get(at)? })
        });
        let credits = of_vertices
            .chain(edges.into_records())
            .map_while(|credit| credit.map_err(|error| outcome = Err(error)).ok());
        let credits = credits.filter(|it| it.moments.sum != 0.0 || it.moments.squares != 0.0);
        link.shuffle(credits.map(|it| (plain.numbering.home(it.number), it)), |_, Credit { number, moments }| {
            match number {
                EDGE.. => {
                    let at = (number - first_edge) as usize;
                    self.edges[at] += moments.sum;
                    if let Some(squares) = self.edge_squares.get_mut(at) {
                        *squares = add_upward(*squares, moments.squares.into());
                    }
                }
                _ => self.vertices[number as usize - own.start].merge(moments),
            }
        })
        .await;
        outcome
    }

    /// Makes those zero that are so on paper, which keeps them out of the rankings.
    pub fn clear_residues(&mut self) {
        self.vertices.iter_mut().filter(|it| it.sum < RESIDUE_MAX).for_each(|it| *it = Moments::default());
        self.edges.iter_mut().filter(|sum| **sum < RESIDUE_MAX).for_each(|sum| *sum = 0.0);
    }

    /// Ranks the vertices and edges of all cells, which have `drawn` these samples. `allowance` is what the sums leave free.
    pub async fn rank(
        &self,
        plain: &Plain<'_>,
        link: &mut Link,
        allowance: Allowance,
        scratch: Arc<dyn Scratch>,
        drawn: Drawn,
        mut findings: Findings,
    ) -> Result<Estimate> {
        let (graph, memory) = (plain.network, Memory::new(scratch, allowance.free_bytes() * 2 / 5));
        let details_bytes = Found::details_bytes(graph) + allowance.free_bytes() / 5;
        let own = plain.censuses.0[link.me].stored;
        let (mut found, count) = (Found::new(graph, own, plain.ties, &memory)?, drawn.searches as f64);
        for (resident, &moments) in plain.numbering.residents().zip(&self.vertices) {
            let variance = findings.note(moments, drawn);
            found.note_vertex(resident.id, moments.mean(count), drawn.margin(variance, plain.vertices))?;
        }
        for (at, (edge, &sum)) in plain.store.table().iter().zip(&self.edges).enumerate() {
            let variance = match self.edge_squares.get(at) {
                Some(&squares) => findings.note(Moments { sum, squares }, drawn),
                None => findings.note_edge_of_pairs(sum / count),
            };
            found.note_edge([edge.a, edge.b], sum / count, drawn.margin(variance, plain.vertices))?;
        }
        link.set_window(allowance.window_beside_vital(details_bytes));
        findings.best_score = found.score_max();
        findings.post(link);
        let mut scores = found.merge(link).await?;
        let findings = Findings::of_all(link);
        if findings.has_stand_ins() {
            scores.drop_margins_of_edges();
        }
        let method = match drawn.sources {
            0 => Method::Pairs,
            all if all == plain.vertices as u64 => Method::Exact,
            _ => Method::Sources,
        };
        let (error_bound, best_score) = (findings.error_bound(drawn, plain.vertices), findings.best_score);
        Ok(Estimate { scores, method, samples: drawn.samples(), error_bound, best_score, relative_error: 0.0 })
    }
}
