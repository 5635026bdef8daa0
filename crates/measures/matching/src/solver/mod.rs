//! The heaviest matching of a graph in memory, kept exact from batch to batch, with prices that prove it.
//!
//! The solver stores no edge. It reads them from a [`Graph`], and keeps for each vertex a price and its pairs.
//!
//! # The rules
//!
//! There are two matchings: the *published* one, which readers have seen, and the *working* one. An edge's *value* is its weight,
//! plus the switch cost if it is a published pair. Every price is 0 or more, and:
//!
//! 1. An edge that is no working pair has a value of at most its ends' prices.
//! 2. A working pair has a value of at least its ends' prices.
//!
//! A vertex with a price and a spare place is a *defect*. Without defects, these are the conditions of complementary slackness,
//! so no matching has a greater value than the working one. With or without, rule 1 makes the prices a bound on every matching.
//!
//! # One job
//!
//! ```text
//! raise prices and undo working pairs until the batch's changes keep the rules        repair
//! repeat:
//!     while work is left, give each new defect a short search of its own              search
//!     while work is left, search from all other defects at once
//!     find the differences between the two matchings that pay their switch costs      publish
//!     if the prices prove that result good enough: publish it, and end
//!     if no defect is left: lower the switch cost
//!     allow more work
//! ```
//!
//! The searches change only the working matching, so a job that runs out of work shows no half-done change, and loses none.
//!
//! # Why every job ends
//!
//! No search makes a new defect, and each tree that it finishes fills a spare place of a defect or takes its price to 0. A long search
//! that is cut off before it has removed any defect is allowed twice the work the next time, and a tree has only so many edges to
//! look at. Hence the defects run out. Each lowering halves the switch cost, and at 0 the bound equals the weight.
//!
//! # The papers, and where we depart from them
//!
//! The searches are those of the Hungarian method with Dijkstra's algorithm (Tomizawa, 1971; Edmonds and Karp, 1972). Those keep
//! a pair's value equal to its prices. Rule 2 lets it be more, so publishing a pair breaks no rule, and a fleet's price moves
//! without those of all its loads. Growing many trees by the same radius is as in Mehlhorn and Schäfer (2002).

mod agenda;
mod part;
mod publish;
mod repair;
mod saved;
mod search;
mod state;

use agenda::Agenda;
pub use part::Tenure;
use state::{Fleets, SlotSet, Tag, Vertex};

use crate::layout::Side;
use crate::store::Slot;

/// Prices and switch costs are in hundredths of a weight, so they are exact decimals.
pub const UNIT: i64 = 100;
/// The most memory that a vertex takes: its record (72), its tag (16) and its places in five sets (21), all with room to grow,
/// and its entry among a fleet's pairs (40). The rest is for the lists of one job, or for a list that moves in order to grow.
pub const VERTEX_BYTES: u64 = 272;
/// Each defect first has a search to itself, of up to so many looks. That is quicker than among others, and removes nearly all.
const SHORT_SEARCH_LOOKS: u64 = 8192;
/// When those that fail have taken this much, and the second for each that did not, they get only the second.
const SHORT_SEARCHES_CREDIT: i64 = 16 * 8192;
const SHORTEST_SEARCH_LOOKS: u64 = 512;
/// Work that has been doubled so often has no limit.
const STALLS_MAX: u32 = 63;

/// The problem. Vertices of each side are numbered from 0.
pub trait Graph {
    /// The other end and the weight of each edge of a vertex. Their order decides ties, so it must be the same in every replay.
    fn edges(&self, side: Side, vertex: Slot) -> impl Iterator<Item = (Slot, u32)>;

    fn degree(&self, side: Side, vertex: Slot) -> usize;

    /// The weight of an edge, which is 1 or more.
    fn weight(&self, edge: [Slot; 2]) -> Option<u32>;

    /// The carrier that a load must have. Their edge exists.
    fn claim(&self, load: Slot) -> Option<Slot>;

    /// How many pairs a carrier may have beside its claims.
    fn places(&self, carrier: Slot) -> u32;

    /// Says that the edges of a vertex will probably be read soon.
    fn prefetch(&self, _side: Side, _vertex: Slot) {}
}

/// One load's pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pair {
    pub carrier: Slot,
    pub weight: u32,
}

/// What is asked of one job.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    /// The least gain for which a published pair is undone, in [`UNIT`]s.
    pub switch_cost: i64,
    /// After so many looks at edges, it stops improving a result that is good enough.
    pub looks_max: u64,
    /// A result is good enough if it is proved within 2 + ε.
    pub epsilon_thousandths: u32,
}

/// What is known of a published result.
#[derive(Clone, Copy, Debug)]
pub struct Proof {
    /// No matching that keeps the claims weighs more.
    pub upper_bound: u64,
    /// That of the [`Terms`], or less if 2 + ε demanded it.
    pub switch_cost: i64,
    /// Whether no matching is better, when each pair of the last result counts the switch cost more.
    pub is_exact: bool,
}

#[derive(Default)]
pub struct Solver {
    tags: [Vec<Tag>; 2],
    vertices: [Vec<Vertex>; 2],
    fleets: Fleets,
    switch_cost: i64,
    /// How many long searches from each side in a row have been cut off before they removed a defect. Each doubles the next one's work.
    stalls: [u32; 2],
    /// The published pairs' weight.
    weight: u64,
    /// The sum of every [`Vertex::bound`].
    bound: i128,
    /// The vertices whose places, claims or pairs' edges have changed since the last job.
    stale: [SlotSet; 2],
    /// Those with an edge that may break rule 1.
    suspects: [SlotSet; 2],
    /// Those whose price or pairs have changed since their part of the bound was counted.
    touched: [SlotSet; 2],
    /// All defects that are not `touched`, and perhaps former ones.
    defects: [SlotSet; 2],
    /// All loads whose two pairs differ, and perhaps others.
    unpublished: SlotSet,
    /// The least prices, if the graph is a `part` of another. Otherwise it is empty, and they are 0.
    floors: [Vec<i64>; 2],
    /// In a part: the vertices that have been `touched` since their owner last asked.
    news: [SlotSet; 2],
}

impl Solver {
    /// Takes in the changes since the last job, and publishes a result. It reports each load's old pair and its new one.
    pub fn solve(
        &mut self,
        graph: &impl Graph,
        terms: Terms,
        report: &mut impl FnMut(Slot, [Option<Pair>; 2]),
    ) -> Proof {
        let (mut switch_cost, mut looks_max) = (terms.switch_cost, terms.looks_max);
        loop {
            let first = self.repair(graph, switch_cost, report);
            let is_exact = self.remove_defects(graph, [first, first.other()], looks_max);
            let (plan, upper_bound) = (self.plan(|chain| self.pays(chain, is_exact)), self.upper_bound());
            if u128::from(upper_bound) * 1000 <= u128::from(plan.weight) * u128::from(2000 + terms.epsilon_thousandths)
            {
                self.publish(plan, is_exact, report);
                return Proof { upper_bound: self.upper_bound(), switch_cost, is_exact };
            }
            if is_exact {
                switch_cost /= 2;
            }
            // Planning visits every unpublished load, so the work between two plans must outweigh that.
            looks_max = (terms.looks_max / 4).max(SHORT_SEARCH_LOOKS + 64 * self.unpublished.len() as u64);
        }
    }

    /// Takes in the changes as [`Solver::solve`] does, but keeps every pair that it can, however poor the result.
    pub fn keep(&mut self, graph: &impl Graph, report: &mut impl FnMut(Slot, [Option<Pair>; 2])) -> Proof {
        self.repair(graph, self.switch_cost, report);
        self.forget_published();
        Proof { upper_bound: self.upper_bound(), switch_cost: self.switch_cost, is_exact: false }
    }

    /// Searches until no defect is left, and says so, or until it has made about `looks_max` looks.
    fn remove_defects(&mut self, graph: &impl Graph, sides: [Side; 2], looks_max: u64) -> bool {
        let (mut agenda, mut looks) = (Agenda::default(), 0);
        for side in sides {
            let mut credit = SHORT_SEARCHES_CREDIT;
            for defect in self.shuffled_defects(side) {
                if looks < looks_max && self.is_defect(side, defect) && !self.vertex(side, defect).is_hard {
                    let allowed = if credit > 0 { SHORT_SEARCH_LOOKS } else { SHORTEST_SEARCH_LOOKS };
                    let spent = self.search(graph, &mut agenda, side, &[defect], allowed);
                    looks += spent;
                    credit += if self.is_defect(side, defect) { -(spent as i64) } else { SHORTEST_SEARCH_LOOKS as i64 };
                    self.vertex_mut(side, defect).is_hard = true;
                }
            }
        }
        for side in sides {
            let hard = self.shuffled_defects(side);
            if looks < looks_max && !hard.is_empty() {
                let allowed = (looks_max - looks).saturating_mul(1 << self.stalls[side]);
                looks += self.search(graph, &mut agenda, side, &hard, allowed);
                let has_stalled = hard.iter().all(|&it| self.is_defect(side, it));
                self.stalls[side] = if has_stalled { (self.stalls[side] + 1).min(STALLS_MAX) } else { 0 };
            }
        }
        self.count_touched();
        self.defects.iter().all(|defects| defects.len() == 0)
    }

    /// Neighbours often have neighbouring slots. In that order, the searches would push all shortage into one corner.
    fn shuffled_defects(&mut self, side: Side) -> Vec<Slot> {
        self.count_touched();
        let mut defects = Vec::from_iter(self.defects[side].iter());
        defects.sort_unstable_by_key(|&slot| slot.wrapping_mul(0x9e37_79b9));
        defects
    }

    fn upper_bound(&mut self) -> u64 {
        self.count_touched();
        u64::try_from(self.bound / i128::from(UNIT)).unwrap_or(u64::MAX)
    }
}
