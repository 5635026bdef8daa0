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
//!     if the searches have been slow at fleets, move all prices in shrinking steps    scaling
//!     find the differences between the two matchings that pay their switch costs      publish
//!     if the prices prove that result good enough: publish it, and end
//!     if no defect is left: the same with the prices of no switch cost, or else lower the switch cost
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
mod loss;
mod part;
mod publish;
mod repair;
mod saved;
mod scaling;
mod search;
mod state;
#[cfg(test)]
mod tests;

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
/// Scaling has its try when the searches have spent half of a job's work at fleets, within these limits. See journal/scaling.md.
const FLEET_LOOKS_PER_EDGE: [u64; 2] = [16, 64];
/// It seldom needs half of this.
const SCALING_LOOKS_PER_EDGE: u64 = 400;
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
    /// Once the searches have made so many looks at fleets, [scaling] has a try.
    pub fleet_looks_max: u64,
    /// How many looks that try may make. Both numbers double when it fails.
    pub scaling_looks_max: u64,
    /// Whether the switch cost is lowered only if the result is too far from the best matching, and not just from its own bound.
    pub seeks_true_bound: bool,
}

impl Terms {
    /// Those of a job that only searches, and goes by its own bound.
    pub fn new(switch_cost: i64, looks_max: u64, epsilon_thousandths: u32) -> Self {
        let (fleet_looks_max, scaling_looks_max, seeks_true_bound) = (u64::MAX, 0, false);
        Self { switch_cost, looks_max, epsilon_thousandths, fleet_looks_max, scaling_looks_max, seeks_true_bound }
    }

    /// The same with scaling, for a graph of so many `edges`. A job that has too little work for that tries it only if it must go on.
    pub fn with_scaling(self, edges: u64) -> Self {
        let [least, most] = FLEET_LOOKS_PER_EDGE.map(|looks| looks * edges.max(1));
        let scaling_looks_max = SCALING_LOOKS_PER_EDGE * edges.max(1);
        Self { fleet_looks_max: (self.looks_max / 2).clamp(least, most), scaling_looks_max, ..self }
    }

    fn is_near_enough(&self, weight: u64, bound: u64) -> bool {
        u128::from(bound) * 1000 <= u128::from(weight) * u128::from(2000 + self.epsilon_thousandths)
    }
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
    /// How many looks the searches of this job have made at large fleets and their loads.
    fleet_looks: u64,
    /// Whether its last try of scaling has failed.
    has_scaling_failed: bool,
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
        let (mut switch_cost, mut allowed) = (terms.switch_cost, terms);
        // The best matching weighs at least this.
        let mut best_weight = if terms.seeks_true_bound { 0 } else { u64::MAX };
        self.fleet_looks = 0;
        loop {
            let is_exact = self.work(graph, switch_cost, &mut allowed, report);
            let (plan, upper_bound) = (self.plan(|chain| self.pays(chain, is_exact)), self.upper_bound());
            if terms.is_near_enough(plan.weight, upper_bound) {
                self.publish(plan, is_exact, report);
                return Proof { upper_bound: self.upper_bound(), switch_cost, is_exact };
            }
            // Planning visits every unpublished load, so the work between two plans must outweigh that.
            allowed.looks_max = (terms.looks_max / 4).max(SHORT_SEARCH_LOOKS + 64 * self.unpublished.len() as u64);
            if is_exact && terms.is_near_enough(plan.weight, best_weight) {
                // The switch cost is in the prices, and so in their bound. Prices without it may prove the same pairs.
                let (weight, pairs) = (plan.weight, self.planned_pairs(plan));
                while !self.work(graph, 0, &mut allowed, report) && !terms.is_near_enough(weight, self.upper_bound()) {}
                best_weight = self.upper_bound();
                if terms.is_near_enough(weight, best_weight) {
                    pairs.into_iter().for_each(|(load, pair)| self.set_published(load, pair, report));
                    self.forget_published();
                    return Proof { upper_bound: self.upper_bound(), switch_cost, is_exact };
                }
            }
            if is_exact {
                switch_cost /= 2;
            }
        }
    }

    /// Makes the rules hold at a `switch_cost`, removes defects as far as is `allowed`, and says whether none is left.
    ///
    /// Searches and scaling take turns, each with twice the work of its last. So a job takes a few times what the quicker needs.
    fn work(
        &mut self,
        graph: &impl Graph,
        switch_cost: i64,
        allowed: &mut Terms,
        report: &mut impl FnMut(Slot, [Option<Pair>; 2]),
    ) -> bool {
        let (first, mut looks_left) = (self.repair(graph, switch_cost, report), allowed.looks_max);
        loop {
            let (is_done, looks) = self.remove_defects(graph, first, looks_left, allowed.fleet_looks_max);
            if is_done || self.fleet_looks < allowed.fleet_looks_max {
                return is_done;
            }
            self.has_scaling_failed = !self.scale(graph, allowed.scaling_looks_max);
            if !self.has_scaling_failed {
                return true;
            }
            looks_left = looks_left.saturating_sub(looks.saturating_add(allowed.scaling_looks_max));
            allowed.fleet_looks_max = self.fleet_looks.saturating_mul(2);
            allowed.scaling_looks_max = allowed.scaling_looks_max.saturating_mul(2);
        }
    }

    /// Whether scaling has failed in the job that has just ended.
    pub fn take_scaling_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_scaling_failed)
    }

    /// Whether the last result is over a sixteenth short of its bound.
    pub fn is_poor(&self) -> bool {
        self.bound > i128::from(self.weight) * i128::from(UNIT) * 17 / 16
    }

    /// Takes in the changes as [`Solver::solve`] does, but keeps every pair that it can, however poor the result.
    pub fn keep(&mut self, graph: &impl Graph, report: &mut impl FnMut(Slot, [Option<Pair>; 2])) -> Proof {
        self.repair(graph, self.switch_cost, report);
        self.forget_published();
        Proof { upper_bound: self.upper_bound(), switch_cost: self.switch_cost, is_exact: false }
    }

    /// Searches until no defect is left, and says so, or until it has made about `looks_max` looks, or the job `fleet_looks_max` at
    /// fleets. Also returns how many it has made.
    fn remove_defects(&mut self, graph: &impl Graph, first: Side, looks_max: u64, fleet_looks_max: u64) -> (bool, u64) {
        let (mut agenda, mut looks, sides) = (Agenda::default(), 0, [first, first.other()]);
        let may_go_on = |solver: &Self, looks| looks < looks_max && solver.fleet_looks < fleet_looks_max;
        for side in sides {
            let mut credit = SHORT_SEARCHES_CREDIT;
            for defect in self.shuffled_defects(side) {
                if may_go_on(self, looks) && self.is_defect(side, defect) && !self.vertex(side, defect).is_hard {
                    let allowed = if credit > 0 { SHORT_SEARCH_LOOKS } else { SHORTEST_SEARCH_LOOKS };
                    let spent = self.search(graph, &mut agenda, side, &[defect], [allowed, u64::MAX]);
                    looks += spent;
                    credit += if self.is_defect(side, defect) { -(spent as i64) } else { SHORTEST_SEARCH_LOOKS as i64 };
                    self.vertex_mut(side, defect).is_hard = true;
                }
            }
        }
        for side in sides {
            let hard = self.shuffled_defects(side);
            if may_go_on(self, looks) && !hard.is_empty() {
                let allowed = (looks_max - looks).saturating_mul(1 << self.stalls[side]);
                looks += self.search(graph, &mut agenda, side, &hard, [allowed, fleet_looks_max]);
                let has_stalled = hard.iter().all(|&it| self.is_defect(side, it));
                self.stalls[side] = if has_stalled { (self.stalls[side] + 1).min(STALLS_MAX) } else { 0 };
            }
        }
        self.count_touched();
        (self.defects.iter().all(|defects| defects.len() == 0), looks)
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
