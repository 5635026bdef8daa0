//! Sends each load of a row, with its edges, to one solver.
//!
//! Solvers work at once and never talk, so no two may be able to use the same thing. A carrier's spare places belong to the
//! solver of its group. A load belongs to the solver that its relay chooses, and its pair takes its place at the carrier along.
//!
//! The papers part both sides at random, which keeps one edge in k for k solvers, and so suits only dense graphs. Here a
//! load goes where its best edges lead, so none loses its only edge.

use crate::gauge::{STEPS, TIGHT};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::messages::{Claim, Edge, FREE_LOADS, OPEN_CARRIERS, contested, edges};
use crate::money::exp2;
use crate::partition::Partition;
use crate::solver::{EDGE_BYTES, LOAD_BYTES};
use crate::weight::Weight;
use crate::word::Word;

/// When a solver cannot take all edges, it gets each load's best. Ranks from this one on count as equal.
const RANKS: usize = 16;

pub struct Relay {
    pub partition: Partition,
    /// How much of each solver's memory this relay may fill.
    pub solver_bytes: usize,
    /// Turns the order of loads, so that those who are cut off differ from pass to pass.
    pub luck: u64,
}

impl Relay {
    /// Passes the sample on. The loads of `claims`, which are in order, go to the first solver with nothing but their pairs.
    ///
    /// Returns how many free loads the solvers had no room for.
    pub fn pass_on<W: Weight>(&self, claims: &[Claim], inbox: &Inbox, outbox: &mut Outbox) -> u64 {
        let mut pairs = collect(|| inbox.read(Side::Left, contested::<W>()));
        pairs.sort_unstable_by_key(|edge| edge.left);
        pairs.dedup_by_key(|edge| edge.left);
        pairs.iter().for_each(|&edge| outbox.send(Side::Right, self.partition.row_of(0), edges(), for_solver(0, edge)));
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

        let mut allowances = vec![Allowance::new([LOAD_BYTES, EDGE_BYTES]); self.partition.rows.into()];
        loads().for_each(|(solver, of_load)| allowances[usize::from(solver)].ask(of_load.count()));
        outbox.reserve((0..).zip(&mut allowances).map(|(solver, allowance)| {
            (Side::Right, self.partition.row_of(solver), allowance.divide(self.solver_bytes)[1] * Edge::<W>::BYTES)
        }));
        let mut left_out = 0;
        for (solver, of_load) in loads() {
            let count = allowances[usize::from(solver)].take(of_load.clone().count());
            left_out += u64::from(count == 0 && !of_load.clone().any(|edge| edge.is(Edge::<W>::PAIRED)));
            for edge in of_load.take(count) {
                outbox.send(Side::Right, self.partition.row_of(solver), edges(), for_solver(solver, edge));
            }
        }
        let mut counts = vec![0; self.partition.rows.into()];
        for open in inbox.read(Side::Left, OPEN_CARRIERS) {
            counts[usize::from(open.solver)] += 1;
            if counts[usize::from(open.solver)] <= self.solver_bytes / LOAD_BYTES {
                outbox.send(Side::Right, self.partition.row_of(open.solver), OPEN_CARRIERS, open);
            }
        }
        left_out
    }
}

/// A list that takes no more memory than it needs.
pub fn collect<T, I: Iterator<Item = T>>(items: impl Fn() -> I) -> Vec<T> {
    let mut list = Vec::with_capacity(items().count());
    items().for_each(|item| list.push(item));
    list
}

/// Divides a solver's memory among the loads of one sender. All first [`ask`](Self::ask), and then [`take`](Self::take).
///
/// Every load gets its best edges before any gets its worse ones. Its first three go together, as fewer leave no choice.
#[derive(Clone)]
pub struct Allowance {
    load_bytes: usize,
    edge_bytes: usize,
    /// For each turn, the bytes that are wanted, and later those that are left.
    turns: [usize; RANKS],
    /// How many loads have asked, and for how many edges.
    asked: [usize; 2],
}

impl Allowance {
    pub fn new([load_bytes, edge_bytes]: [usize; 2]) -> Self {
        Self { load_bytes, edge_bytes, turns: [0; RANKS], asked: [0; 2] }
    }

    /// The turn of a load's edge of this rank, and what it takes.
    fn charge(&self, rank: usize) -> (usize, usize) {
        (rank.saturating_sub(2).min(RANKS - 1), self.edge_bytes + if rank == 0 { self.load_bytes } else { 0 })
    }

    pub fn ask(&mut self, edges: usize) {
        self.asked = [self.asked[0] + edges.min(1), self.asked[1] + edges];
        for rank in 0..edges {
            let (turn, bytes) = self.charge(rank);
            self.turns[turn] += bytes;
        }
    }

    /// Hands out `most_bytes`. Returns the most loads and the most edges that will be taken.
    pub fn divide(&mut self, most_bytes: usize) -> [usize; 2] {
        let mut left_bytes = most_bytes;
        self.turns.iter_mut().for_each(|bytes| (*bytes, left_bytes) = (left_bytes, left_bytes.saturating_sub(*bytes)));
        let loads = self.asked[0].min(most_bytes / self.charge(0).1);
        let surely_taken = self.asked[0].min(most_bytes / (self.load_bytes + 3 * self.edge_bytes));
        [loads, self.asked[1].min((most_bytes - surely_taken * self.load_bytes) / self.edge_bytes)]
    }

    /// How many of its `edges` a load may send.
    pub fn take(&mut self, edges: usize) -> usize {
        let mut is_paid = |rank| {
            let (turn, bytes) = self.charge(rank);
            self.turns[turn].checked_sub(bytes).map(|rest| self.turns[turn] = rest).is_some()
        };
        (0..edges).take_while(|&rank| is_paid(rank)).count()
    }
}

/// The solver where a load has the most to gain, and its edges there: first its pair, and then the cheapest.
fn choose_solver<W: Weight>(of_load: &[Edge<W>]) -> Option<(u8, impl Iterator<Item = Edge<W>> + Clone)> {
    let is_pair = |edge: &Edge<W>| edge.is(Edge::<W>::PAIRED);
    let mut scores = [0.0_f32; 32];
    for edge in of_load.iter().filter(|edge| !is_pair(edge)) {
        // The root of its fraction, so that several fair edges count for more than one good one.
        let fraction = exp2((TIGHT - i32::from(edge.cost)).min(0) as f32 / (2 * STEPS) as f32);
        // A free load goes where it knows of the most spare places, as others may take some. It never waits for a path.
        let is_match = edge.spare != 0 && !is_pair(&of_load[0]);
        scores[usize::from(edge.solver())] += if is_match { 1.0 + fraction } else { fraction * 1e-12 };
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
