//! Repairs that take no exchange at all.
//!
//! A cell that has lost pairs still holds the places of their ends, so it may pair those loads and carriers in any other way. The old
//! pairs have dealt the vertices out among the cells at random, and each cell now solves its own share. When a storm takes every pair of
//! a dense graph, that restores half of them in the storm's own result.

use super::market::{BUSY, Market};
use super::quotas::Quotas;
use super::rules::Rules;
use super::walks::{Fetched, Reach};
use crate::flow::{self, Problem};
use crate::layout::Side;
use crate::lists::push;
use crate::store::{Flag, Slot};
use crate::weight::Weight;

/// The most edges of one load.
const EDGES_MAX: usize = 8;
/// What an edge takes while the cell solves, if it brings a load and a carrier of its own.
const EDGE_BYTES: usize = 96;

/// An edge between two vacated places.
#[derive(Clone, Copy)]
struct Edge {
    /// The carrier's slot, and later its number among those that have such edges.
    carrier: u32,
    weight: u32,
    /// Whether it is nearly worth its ends' prices.
    is_good: bool,
}

impl flow::Edge for Edge {
    fn carrier(self) -> u32 {
        self.carrier
    }

    fn value(self) -> i64 {
        i64::from(self.weight) * (8 + i64::from(self.is_good))
    }
}

impl<W: Weight> Market<W> {
    /// Makes pairs of the places that this cell has vacated. The lines need not hear of it, as they still count those as taken.
    ///
    /// Returns how many pairs it still lacks for its share of the proof.
    pub fn mend(&mut self, rules: &Rules, quotas: &Quotas) -> u64 {
        let vacated = self.sides.iter().map(|side| side.queues.vacated.count()).min().unwrap_or(0);
        if vacated == 0 {
            return 0;
        }
        // A poor edge is taken only as far as the proof of 2+ε needs it, since the auction will have to undo it.
        let enough = (self.sums.pairs.count + vacated) * crate::knob::k('Z', 9) / 16;
        let guessed = (self.sums.pairs.count + vacated) * crate::knob::k('Y', 9) / 16;
        let is_choosy = self.sums.pairs.count >= enough;
        let (loads, mut problem) = self.vacated_edges(is_choosy, quotas.working_bytes / 2 / EDGE_BYTES, rules);
        let mut carriers = Vec::from_iter(problem.offers.iter().map(|edge| edge.carrier));
        carriers.sort_unstable();
        carriers.dedup();
        problem
            .offers
            .iter_mut()
            .for_each(|it| it.carrier = carriers.partition_point(|&slot| slot < it.carrier) as u32);
        let more_places = |&slot: &Slot| self.sides[Side::Right].usage(slot).more_vacated;
        let taken = problem.solve(carriers.iter().map(|slot| 1 + more_places(slot)), 0..loads.len() as u32, 8);
        for of_good in [true, false] {
            for (&load, &at) in loads.iter().zip(&taken) {
                let Some(edge) = problem.offers.get(at as usize).filter(|it| it.is_good == of_good) else { continue };
                if of_good || self.sums.pairs.count < enough {
                    self.pair_vacated([load, carriers[edge.carrier as usize]], edge.weight);
                    if W::IS_STORED && !of_good {
                        self.sides[Side::Left].queues.wanted.set(load);
                    }
                }
            }
        }
        guessed.saturating_sub(self.sums.pairs.count)
    }

    /// Up to about `most` edges between vacated places, and their loads. If it `is_choosy`, they must be good.
    fn vacated_edges(&self, is_choosy: bool, most: usize, rules: &Rules) -> (Vec<Slot>, Problem<Edge>) {
        let [loads, carriers] = &self.sides;
        let (mut slots, mut problem) = (Vec::new(), Problem { starts: vec![0], offers: Vec::new(), bonus: 0 });
        // A row that waits to hear how a load's bid has ended would wait for good.
        let is_loose = |&load: &Slot| {
            loads.record(load).is_tradable() && !loads.record(load).is(Flag::Holds) && self.margin(load) != BUSY
        };
        let mut fetched = Fetched::default();
        for load in loads.queues.vacated.iter().filter(is_loose) {
            self.fetch_from(Side::Left, &loads.queues.vacated, load, Reach::Links, &mut fetched);
            let ask = loads.record(load).ask();
            let vacated = loads.adjacency.links(load).filter(|it| carriers.queues.vacated.has(it.neighbour()));
            let edges = vacated.filter_map(|link| {
                let (slot, weight, carrier) = (link.neighbour(), link.weight(), carriers.record(link.neighbour()));
                let is_good = rules.scale.value(weight) + rules.slack(weight) >= ask + carrier.ask();
                let is_usable = (is_good || !is_choosy) && carrier.is_tradable() && carriers.usage(slot).spare() >= 0;
                is_usable.then_some(Edge { carrier: slot, weight, is_good })
            });
            edges.take(crate::knob::k('X', EDGES_MAX as u64) as usize).for_each(|edge| push(&mut problem.offers, edge));
            if problem.starts.last() != Some(&(problem.offers.len() as u32)) {
                push(&mut slots, load);
                push(&mut problem.starts, problem.offers.len() as u32);
            }
            if problem.offers.len() >= most {
                break;
            }
        }
        (slots, problem)
    }
}
