//! A graph that fits one cell's working memory is gathered in every cell, and solved exactly.
//!
//! Edges go along the rows, and then along the columns. Each cell then knows all pairs and prices, so nothing need be sent back.

use super::market::Market;
use super::messages::{WHOLE_FLEETS, WholeEdge, WholeFleet, whole_edges};
use super::rules::UNIT;
use super::scale::Scale;
use super::verdicts::Verdicts;
use crate::flow::{self, NONE, Problem};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Ids};
use crate::weight::Weight;
use crate::word::{Word, packed};

/// The states of an edge.
const PUBLISHED: u8 = 1;
const CLAIMED: u8 = 2;
/// A unit of weight has so many parts. A published pair has one more, which wins ties, or else one less than the switch cost.
const PARTS: i64 = 1 << 20;
/// What a load and a carrier take while the graph is solved.
const VERTEX_BYTES: [usize; 2] = [44, 68];

/// How often the solver may look at any of so many `edges`, which can take a second. In a large graph each look misses the cache.
fn looks_max(edges: usize) -> usize {
    (64 << 20).min((1 << 43) / edges.max(1))
}

packed! {
    Offer { carrier: u32, weight: u32, state: u8 }
}

impl flow::Edge for Offer {
    fn carrier(self) -> u32 {
        self.carrier
    }

    fn value(self) -> i64 {
        i64::from(self.weight) * PARTS
    }

    fn is_favoured(self) -> bool {
        self.state == PUBLISHED
    }
}

/// How many edges can be gathered in `working_bytes`, if each may be held in so many more `copies` than it must.
pub fn edges_max<W: Weight>(working_bytes: u64, copies: usize) -> u64 {
    // One is in the inbox, one in the broadcast, which has slack, and one in the message to the cell itself.
    working_bytes * 7 / ((27 + 8 * copies) * WholeEdge::<W>::BYTES) as u64
}

/// Sends the column what the row has gathered.
pub fn pass_on<W: Weight>(inbox: &Inbox, outbox: &mut Outbox) {
    inbox.read(Side::Left, whole_edges::<W>()).for_each(|edge| outbox.broadcast(Side::Right, whole_edges(), edge));
    inbox.read(Side::Left, WHOLE_FLEETS).for_each(|fleet| outbox.broadcast(Side::Right, WHOLE_FLEETS, fleet));
}

pub struct Solution {
    ids: [Ids; 2],
    problem: Problem<Offer>,
    /// The offer that each load takes.
    taken: Vec<u32>,
    /// The carriers' prices, in units of weight.
    prices: Vec<u32>,
    /// That of all pairs, the claimed ones too.
    pub weight: u64,
}

impl Solution {
    /// Solves the graph, unless some of its `items` have not come, or it has too many vertices for `working_bytes`.
    pub fn of<W: Weight>(
        items: u64,
        working_bytes: usize,
        switch_cost: u32,
        verdicts: &Verdicts,
        inbox: &Inbox,
    ) -> Option<Self> {
        let (edges, fleets) =
            (|| inbox.read(Side::Right, whole_edges::<W>()), || inbox.read(Side::Right, WHOLE_FLEETS));
        let edge_count = Some(edges().count()).filter(|count| (count + fleets().count()) as u64 == items)?;
        let mut bytes = (working_bytes * 7 / 8).checked_sub(items as usize * (WholeEdge::<W>::BYTES + Offer::BYTES))?;
        let mut ids: [Ids; 2] = Default::default();
        for (side, id) in edges().flat_map(|edge| Side::BOTH.into_iter().zip([edge.left, edge.right])) {
            if ids[side].find(id).is_none() {
                bytes = bytes.checked_sub(VERTEX_BYTES[side])?;
                ids[side].push(id);
            }
        }
        let number = |side: Side, id| ids[side].find(id).expect("it was numbered") as usize;
        let [load_count, carrier_count] = ids.each_ref().map(|ids| ids.slots() as usize);
        let (mut starts, mut rooms) = (vec![0; load_count + 1], vec![1_u32; carrier_count]);
        fleets()
            .for_each(|it| ids[Side::Right].find(it.id).into_iter().for_each(|at| rooms[at as usize] = it.capacity));
        edges().for_each(|edge| starts[number(Side::Left, edge.left)] += 1);
        (0..load_count).for_each(|load| starts[load + 1] += starts[load]);
        let (mut offers, mut weight) = (vec![Offer::default(); edge_count], 0);
        for mut edge in edges() {
            edge.state = if verdicts.carrier_of(edge.left) == Some(edge.right) { CLAIMED } else { edge.state };
            let (start, carrier) = (&mut starts[number(Side::Left, edge.left)], number(Side::Right, edge.right));
            *start -= 1;
            offers[*start as usize] = Offer { carrier: carrier as u32, weight: edge.weight.get(), state: edge.state };
            if edge.state == CLAIMED {
                (rooms[carrier], weight) = (rooms[carrier].saturating_sub(1), weight + u64::from(edge.weight.get()));
            }
        }
        let problem = Problem { starts, offers, bonus: (i64::from(switch_cost) * PARTS - 1).max(1) };
        // Loads with pairs go first, and mostly keep them at once.
        let state = |load| problem.offers_of(load).map(|at| problem.offers[at as usize].state).max();
        let in_state = |wanted| (0..load_count as u32).filter(move |&load| state(load) == Some(wanted));
        let (taken, potentials) =
            problem.solve_priced(rooms.into_iter(), in_state(PUBLISHED).chain(in_state(0)), looks_max(edge_count));
        let prices = potentials.iter().map(|it| u32::try_from((it + PARTS / 2) / PARTS).unwrap_or(u32::MAX)).collect();
        weight +=
            taken.iter().filter_map(|&at| problem.offers.get(at as usize)).map(|it| u64::from(it.weight)).sum::<u64>();
        Some(Self { ids, problem, taken, prices, weight })
    }
}

impl<W: Weight> Market<W> {
    /// Sends the row this cell's share of the graph.
    pub fn gather(&self, outbox: &mut Outbox) {
        let [loads, carriers] = &self.sides;
        for load in loads.occupied() {
            for link in loads.adjacency.links(load) {
                let [left, right] = self.ids([load, link.neighbour()]);
                let is_published = self.mate(load) == Some(link.neighbour());
                let state =
                    if link.is_paired() && self.has_claim(load) { CLAIMED } else { PUBLISHED * u8::from(is_published) };
                outbox.broadcast(
                    Side::Left,
                    whole_edges(),
                    WholeEdge { left, right, weight: W::new(link.weight()), state },
                );
            }
        }
        for (slot, usage) in
            carriers.fleets().iter().filter(|&(slot, it)| it.capacity != 1 && carriers.record(slot).is(Flag::Home))
        {
            outbox.broadcast(
                Side::Left,
                WHOLE_FLEETS,
                WholeFleet { id: carriers.ids.id(slot), capacity: usage.capacity },
            );
        }
    }

    /// Takes over the pairs and prices of a `solution`, as every cell does in the same step. All copies must be sure.
    pub fn adopt(&mut self, Solution { ids, problem, taken, prices, .. }: &Solution) {
        self.clear();
        let scale = self.method.scale;
        let scaled = |price: u32| Scale::default().convert(u64::from(price) * UNIT, scale);
        let slot = |market: &Self, side: Side, number| market.sides[side].ids.find(ids[side].id(number));
        for (number, &price) in (0..).zip(prices) {
            if let Some(carrier) = slot(self, Side::Right, number) {
                self.sides[Side::Right].edit(carrier, |record| record.set_ask(scaled(price)));
            }
        }
        for (number, &at) in (0..).zip(taken).filter(|&(_, &at)| at != NONE) {
            let Offer { carrier, weight, .. } = problem.offers[at as usize];
            let slots = [slot(self, Side::Left, number), slot(self, Side::Right, carrier)];
            for side in Side::BOTH {
                slots[side].into_iter().for_each(|slot| self.count_places(side, slot, 1));
            }
            if let Some(load) = slots[Side::Left] {
                let profit = scale.value(weight).saturating_sub(scaled(prices[carrier as usize]));
                self.sides[Side::Left].edit(load, |record| record.set_ask(profit));
            }
            if let [Some(load), Some(carrier)] = slots {
                self.reserve([load, carrier]);
                self.confirm([load, carrier], weight);
                // A search that was cut short can leave a price that its pair would not pay. And an eviction can be kept to
                // the switch cost only by a price that is all that the pair would pay, which the load bids when it is called.
                if problem.bonus > 1 || self.sides[Side::Right].record(carrier).ask() > scale.value(weight) {
                    self.sides[Side::Left].queues.wanted.set(load);
                }
            }
        }
        self.review_loads(true);
    }

    /// Follows up the edges of all free loads, whose calls may have been dropped. First it covers all edges, if that `is_needed`.
    pub fn review_loads(&mut self, is_needed: bool) {
        for load in 0..self.sides[Side::Left].ids.slots() {
            if is_needed {
                self.cover_edges(Side::Left, load);
            }
            if !self.sides[Side::Left].record(load).is(Flag::Full) {
                self.review(Side::Left, load);
            }
        }
    }
}
