//! Sends each load of a row, with its edges, to one solver.
//!
//! Solvers work at once and never talk, so no two may be able to use the same thing. A carrier's spare places belong to the
//! solver of its group. A load belongs to the solver that its collector chooses, and its pair takes its place at the carrier along.
//!
//! The papers part both sides at random, which keeps one edge in k for k solvers, and so suits only dense graphs. Here a
//! load goes where its best edges lead, so none loses its only edge.

use crate::gauge::{STEPS, TIGHT};
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{Claim, Edge, FREE_LOADS, OPEN_CARRIERS, contested, edges};
use crate::money::exp2;
use crate::solver::{EDGE_BYTES, LOAD_BYTES};
use crate::weight::Weight;

/// When a solver cannot take all edges, it gets each load's best. Ranks from this one on count as equal.
const RANKS: usize = 16;

pub struct Collector {
    /// The row of the first solver. The others follow it.
    pub first_row: Position,
    pub rows: usize,
    /// How much of each solver's memory this collector may fill.
    pub solver_bytes: usize,
    /// Turns the order of loads, so that those who are cut off differ from pass to pass.
    pub luck: u64,
}

impl Collector {
    pub fn row_of(&self, solver: u8) -> Position {
        ((usize::from(self.first_row) + usize::from(solver)) % self.rows) as Position
    }

    /// Passes the sample on. The loads of `claims`, which are in order, go to the first solver with nothing but their pairs.
    ///
    /// Returns whether some load's solver had no room for it.
    pub fn pass_on<W: Weight>(&self, claims: &[Claim], has_sample: bool, inbox: &Inbox, outbox: &mut Outbox) -> bool {
        let mut pairs = collect(|| inbox.read(Side::Left, contested::<W>()));
        pairs.sort_unstable_by_key(|edge| edge.left);
        pairs.dedup_by_key(|edge| edge.left);
        pairs.iter().for_each(|&edge| outbox.send(Side::Right, self.row_of(0), edges(), for_solver(0, edge)));
        if !has_sample {
            return false;
        }
        let is_contested = |left| {
            pairs.binary_search_by_key(&left, |edge| edge.left).is_ok()
                || claims.binary_search_by_key(&left, |claim| claim.pair.left).is_ok()
        };

        let mut free = collect(|| inbox.read(Side::Left, FREE_LOADS));
        free.sort_unstable();
        let mut sample = collect(|| inbox.read(Side::Left, edges::<W>()));
        sample.sort_unstable_by_key(|edge| {
            (edge.left.wrapping_mul(self.luck | 1), !edge.is(Edge::<W>::PAIRED), edge.rank, edge.right, !edge.bits)
        });
        sample.dedup_by_key(|edge| (edge.left, edge.right));
        let is_usable = |of_load: &&[Edge<W>]| {
            let is_known = of_load.iter().any(|edge| edge.is(Edge::<W>::PAIRED | Edge::<W>::FREE));
            (is_known || free.binary_search(&{ of_load[0].left }).is_ok()) && !is_contested(of_load[0].left)
        };
        let loads = || sample.chunk_by(|a, b| a.left == b.left).filter(is_usable).filter_map(choose_solver);

        let mut wanted_bytes = vec![[0; RANKS]; self.rows];
        for (solver, of_load) in loads() {
            of_load.enumerate().for_each(|(rank, _)| wanted_bytes[usize::from(solver)][class(rank)] += bytes(rank));
        }
        let is_partial = wanted_bytes.iter().any(|by_rank| by_rank[0] > self.solver_bytes);
        for by_rank in &mut wanted_bytes {
            let mut left_bytes = self.solver_bytes;
            by_rank.iter_mut().for_each(|bytes| (*bytes, left_bytes) = (left_bytes, left_bytes.saturating_sub(*bytes)));
        }
        for (solver, of_load) in loads() {
            for (rank, edge) in of_load.enumerate() {
                let left_bytes = &mut wanted_bytes[usize::from(solver)][class(rank)];
                let Some(rest) = left_bytes.checked_sub(bytes(rank)) else { break };
                *left_bytes = rest;
                outbox.send(Side::Right, self.row_of(solver), edges(), for_solver(solver, edge));
            }
        }
        let mut counts = vec![0; self.rows];
        for open in inbox.read(Side::Left, OPEN_CARRIERS) {
            counts[usize::from(open.solver)] += 1;
            if counts[usize::from(open.solver)] <= self.solver_bytes / LOAD_BYTES {
                outbox.send(Side::Right, self.row_of(open.solver), OPEN_CARRIERS, open);
            }
        }
        is_partial
    }
}

/// A list that takes no more memory than it needs.
pub fn collect<T, I: Iterator<Item = T>>(items: impl Fn() -> I) -> Vec<T> {
    let mut list = Vec::with_capacity(items().count());
    items().for_each(|item| list.push(item));
    list
}

/// The turn in which a load's edge of this rank is given room. Its first three go together, as fewer leave no choice.
fn class(rank: usize) -> usize {
    rank.saturating_sub(2).min(RANKS - 1)
}

/// What a solver needs for a load's edge of this rank.
fn bytes(rank: usize) -> usize {
    EDGE_BYTES + if rank == 0 { LOAD_BYTES } else { 0 }
}

/// The solver where a load has the most to gain, and its edges there: first its pair, and then the cheapest.
fn choose_solver<W: Weight>(of_load: &[Edge<W>]) -> Option<(u8, impl Iterator<Item = Edge<W>>)> {
    let is_pair = |edge: &Edge<W>| edge.is(Edge::<W>::PAIRED);
    let mut scores = [0.0_f32; 32];
    for edge in of_load.iter().filter(|edge| !is_pair(edge)) {
        // The root of its fraction, so that several fair edges count for more than one good one.
        let fraction = exp2((TIGHT - i32::from(edge.cost)).min(0) as f32 / (2 * STEPS) as f32);
        // A free load takes a spare place if it knows of one, so that it never waits for a path.
        let is_match = edge.spare != 0 && !is_pair(&of_load[0]);
        scores[usize::from(edge.solver())] += if is_match { fraction } else { fraction * 1e-12 };
    }
    let best =
        of_load.iter().map(Edge::solver).max_by(|&a, &b| scores[usize::from(a)].total_cmp(&scores[usize::from(b)]));
    let solver = if of_load[0].is(Edge::<W>::PINNED) { of_load[0].solver() } else { best? };
    Some((solver, of_load.iter().copied().filter(move |edge| is_pair(edge) || edge.solver() == solver)))
}

/// An edge as `solver` may use it: without spare places that are another's.
fn for_solver<W: Weight>(solver: u8, edge: Edge<W>) -> Edge<W> {
    Edge { spare: if edge.solver() == solver { edge.spare } else { 0 }, ..edge }
}
