//! A graph that fits one cell's working memory is gathered in every cell, and solved exactly.
//!
//! Edges go along the rows, and then along the columns. Each cell then knows all pairs and prices, so nothing need be sent back.
//!
//! A larger graph with costs is solved on a *selection* of its edges, if a few of each load fit: the best at the present prices. The
//! solution's own prices then make a better selection, and a few such passes end at the optimum of the whole.

use std::cmp::Reverse;

use bytes::Bytes;
use roundhouse_model::FormatVersion;
use roundhouse_rounds::Tariff;

use super::market::Market;
use super::messages::{WHOLE_FLEETS, WholeEdge, WholeFleet, whole_edges};
use super::proof::Basis;
use super::publish::Former;
use super::rules::UNIT;
use super::scale::Scale;
use super::totals::Totals;
use super::verdicts::Verdicts;
use crate::flow::{self, Edge, NONE, Problem};
use crate::layout::{Layout, Side};
use crate::lists::{Shortlist, collect};
use crate::mail::{Inbox, Outbox};
use crate::store::{Flag, Ids, Link, Slot, Sums};
use crate::weight::Weight;
use crate::word::{Word, packed};
use crate::{Exactness, Matching, Summary};

const SOLUTIONS_STATE_THEIR_SWITCH_COST: FormatVersion = FormatVersion(18);
/// The states of an edge.
const PUBLISHED: u8 = 1;
const CLAIMED: u8 = 2;
/// A unit of weight has so many parts. A published pair has one more, which wins ties, or else one less than the switch cost.
const PARTS: i64 = 1 << 20;
/// What a load and a carrier take while the graph is solved.
const VERTEX_BYTES: [usize; 2] = [44, 68];

/// How often the solver may look at any of so many `edges`, which can take a second. In a large graph each look misses the cache.
fn looks_max(edges: usize, per_edge: usize) -> usize {
    (64 << 20).min((1 << 43) / edges.max(1)).min(edges.saturating_mul(per_edge))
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

fn bytes_for_vertices<W: Weight>(working_bytes: usize, items: u64) -> Option<usize> {
    (working_bytes * 7 / 8).checked_sub(items as usize * (WholeEdge::<W>::BYTES + Offer::BYTES))
}

/// Whether a graph surely has too many vertices to be solved. Its `totals` may count each once for every cell of its line.
pub fn has_too_many_vertices<W: Weight>(totals: &Totals, layout: &Layout, working_bytes: u64) -> bool {
    // They also count a fleet for all its places.
    let counted = Side::BOTH.into_iter().filter(|&side| side == Side::Left || totals.sums.capacities.count == 0);
    let needed: usize =
        counted.map(|side| totals.duals[side].room as usize / layout.line_len(side) * VERTEX_BYTES[side]).sum();
    bytes_for_vertices::<W>(working_bytes as usize, totals.gathered_items()).is_none_or(|bytes| needed > bytes)
}

/// What a graph is solved for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// The best matching. The auction goes on from its prices, as far as its scale can hold them.
    Result,
    /// The same of a small graph, which is published as it is.
    Exact,
    /// The best matching of a selection. The scale is given up, as the next selection needs the true prices.
    Pass,
    /// The best matching by the values of this shrunken scale. Only its prices are ones that the auction would leave alone.
    Trading(Scale),
}

/// Encodes a `summary`. If its pairs `are_steady`, that is the best by the switch cost, readers are told so from format 18 on.
pub fn describe(summary: Summary, are_steady: bool, measure: &Matching) -> Bytes {
    let exactness = Exactness { switch_cost_hundredths: 100 * u64::from(measure.switch_cost), is_exact: true };
    let is_told = are_steady && FormatVersion::in_use() >= SOLUTIONS_STATE_THEIR_SWITCH_COST;
    if is_told { exactness.encode_after(&summary) } else { summary.encode() }
}

/// Whether only a solution can show that a graph with these `totals` is the best by its switch cost.
pub fn states_switch_cost(measure: &Matching, totals: &Totals) -> bool {
    let is_told = FormatVersion::in_use() >= SOLUTIONS_STATE_THEIR_SWITCH_COST;
    is_told && measure.switch_cost > 0 && super::job::is_small(totals)
}

/// How many of a graph's edges are gathered, beside its pairs.
#[derive(Clone, Copy)]
pub struct Selection {
    chosen: u64,
    edges: u64,
}

impl Selection {
    /// The fewest for each load: for one of several passes, and for prices that the auction is to go on from at once.
    const EDGES_PER_LOAD_MIN: [u64; 2] = [4, 6];

    /// That of a graph with these `totals`, if one is worth making within `items_max`.
    pub fn of(totals: &Totals, items_max: u64, is_resting: bool) -> Option<Self> {
        let loads = totals.duals[Side::Left].room as u64 + totals.sums.claims.count;
        let chosen = items_max.checked_sub(loads + totals.sums.capacities.count)?;
        (chosen >= Self::EDGES_PER_LOAD_MIN[usize::from(!is_resting)] * loads)
            .then_some(Self { chosen, edges: totals.sums.edges.count.max(1) })
    }
}

/// Sends the column what the row has gathered.
pub fn pass_on<W: Weight>(inbox: &Inbox, outbox: &mut Outbox) {
    inbox.read(Side::Left, whole_edges::<W>()).for_each(|edge| outbox.broadcast(Side::Right, whole_edges(), edge));
    inbox.read(Side::Left, WHOLE_FLEETS).for_each(|fleet| outbox.broadcast(Side::Right, WHOLE_FLEETS, fleet));
}

/// How many edges and fleets that is.
pub fn count_in_row<W: Weight>(inbox: &Inbox) -> u64 {
    (inbox.read(Side::Left, whole_edges::<W>()).count() + inbox.read(Side::Left, WHOLE_FLEETS).count()) as u64
}

/// What one run of the solver finds. The fields are those of a [`Solution`].
struct Found {
    taken: Vec<u32>,
    prices: Vec<u32>,
    weight: u64,
    bound: u64,
    potentials: Vec<i64>,
    is_steady: bool,
}

impl Found {
    /// The carriers have `rooms` beside the claims, which weigh `claimed`. It has potentials only if its bound `is_proof`.
    fn of(problem: &Problem<Offer>, rooms: &[u32], claimed: u64, looks: usize, is_proof: bool) -> Self {
        let offers = |load| problem.offers_of(load).map(|at| problem.offers[at as usize]);
        let loads = 0..problem.starts.len() as u32 - 1;
        let in_state = |state| loads.clone().filter(move |&load| offers(load).map(|it| it.state).max() == Some(state));
        // Loads with pairs go first, and mostly keep them at once.
        let unclaimed = || in_state(PUBLISHED).chain(in_state(0));
        let (taken, potentials, was_cut) = problem.solve_priced(rooms.iter().copied(), unclaimed(), looks);
        let weights = taken.iter().filter_map(|&at| problem.offers.get(at as usize)).map(|it| u64::from(it.weight));
        // Whatever the prices, all places and each load's best profit are worth as much as any matching.
        let profit = |load| offers(load).map(|it| it.value() - potentials[it.carrier as usize]).fold(0, i64::max);
        let places = potentials.iter().zip(rooms).map(|(&price, &room)| i128::from(price) * i128::from(room));
        let parts: i128 = places.chain(unclaimed().map(|load| profit(load).into())).sum();
        Self {
            weight: claimed + weights.sum::<u64>(),
            bound: u64::try_from(i128::from(claimed) + parts / i128::from(PARTS)).unwrap_or(u64::MAX),
            prices: potentials.iter().map(|it| u32::try_from((it + PARTS / 2) / PARTS).unwrap_or(u32::MAX)).collect(),
            taken,
            potentials: if is_proof { potentials } else { Vec::new() },
            is_steady: !was_cut && problem.bonus > 1,
        }
    }
}

pub struct Solution {
    ids: [Ids; 2],
    problem: Problem<Offer>,
    /// The offer that each load takes.
    taken: Vec<u32>,
    /// The carriers' prices, in units of weight.
    prices: Vec<u32>,
    /// That of all pairs, the claimed ones too.
    weight: u64,
    /// No matching of the gathered edges that keeps the claims weighs more.
    bound: u64,
    /// The prices that prove that, in [`PARTS`].
    potentials: Vec<i64>,
    purpose: Purpose,
    /// Whether there is a switch cost, and these are the best pairs by it.
    pub is_steady: bool,
}

impl Solution {
    /// Solves the graph, unless some of the `expected_edges` have not come, or it has too many vertices for `working_bytes`.
    pub fn of<W: Weight>(
        expected_edges: Option<u64>,
        working_bytes: usize,
        looks_per_edge: usize,
        measure: &Matching,
        purpose: Purpose,
        verdicts: &Verdicts,
        inbox: &Inbox,
    ) -> Option<Self> {
        let (edges, fleets) =
            (|| inbox.read(Side::Right, whole_edges::<W>()), || inbox.read(Side::Right, WHOLE_FLEETS));
        let edge_count = edges().count();
        let items =
            expected_edges.is_none_or(|it| it == edge_count as u64).then(|| edge_count + fleets().count())? as u64;
        let mut bytes = bytes_for_vertices::<W>(working_bytes, items)?;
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
            let value = match purpose {
                Purpose::Trading(scale) => scale.value(edge.weight.get()).div_ceil(UNIT) as u32,
                _ => edge.weight.get(),
            };
            offers[*start as usize] = Offer { carrier: carrier as u32, weight: value, state: edge.state };
            if edge.state == CLAIMED {
                (rooms[carrier], weight) = (rooms[carrier].saturating_sub(1), weight + u64::from(edge.weight.get()));
            }
        }
        let mut problem = Problem { starts, offers, bonus: (i64::from(measure.switch_cost) * PARTS - 1).max(1) };
        let looks = looks_max(edge_count, looks_per_edge);
        let mut found = Found::of(&problem, &rooms, weight, looks, purpose == Purpose::Exact);
        if purpose == Purpose::Exact && found.bound > found.weight {
            // The switch cost is in those prices. The true best is a closer bound, and takes the pairs' place if 2+ε needs that.
            let bonus = std::mem::replace(&mut problem.bonus, 1);
            found.potentials = Vec::new();
            let best = Found::of(&problem, &rooms, weight, looks, true);
            found = if measure.is_near_enough(found.weight, best.bound) {
                Found { bound: best.bound, potentials: best.potentials, ..found }
            } else {
                best
            };
            problem.bonus = bonus;
        }
        let Found { taken, prices, weight, bound, potentials, is_steady } = found;
        Some(Self { ids, problem, taken, prices, weight, bound, potentials, purpose, is_steady })
    }

    /// Its bound, and the prices that prove that of the carriers which have edges in `market`.
    pub fn into_proof<W: Weight>(self, market: &Market<W>) -> ((u64, Basis), Vec<(u64, u64)>) {
        let (Self { ids: [_, ids], potentials, bound, .. }, carriers) = ({ self }, &market.sides[Side::Right]);
        let is_here = |id| carriers.ids.find(id).is_some_and(|slot| !carriers.adjacency.is_bare(slot));
        let prices = || (0..).zip(&potentials).map(|(number, &price)| (ids.id(number), price as u64));
        let prices = collect(|| prices().filter(|&(id, price)| price > 0 && is_here(id)));
        ((bound, Basis::Solution(Tariff::of_parts(PARTS as u32, u32::MAX))), prices)
    }

    /// Whether it should replace the auction's `pairs`. One whose searches were cut short may be worse.
    pub fn is_good(&self, Sums { pairs, claims, .. }: Sums) -> bool {
        let count = self.taken.iter().filter(|&&at| at != NONE).count() as u64 + claims.count;
        match self.purpose {
            Purpose::Trading(_) => count >= pairs.count - pairs.count / 100,
            Purpose::Exact => true,
            _ => self.weight >= pairs.weight,
        }
    }
}

impl<W: Weight> Market<W> {
    /// Visits the edges that this cell adds to a `selection`. Its loads get equal parts of its share.
    fn select(&self, selection: Selection, mut visit: impl FnMut(Slot, Link<W>)) {
        let [loads, carriers] = &self.sides;
        let share =
            (u128::from(self.sums.edges.count) * u128::from(selection.chosen) / u128::from(selection.edges)) as usize;
        let taken = |most: usize| loads.occupied().map(|it| loads.adjacency.degree(it).min(most)).sum::<usize>();
        let bits = (0..usize::BITS - share.leading_zeros()).rev().map(|bit| 1 << bit);
        let most = bits.fold(0, |most, bit| if taken(most + bit) <= share { most + bit } else { most });
        let mut rest = share - taken(most);
        for load in loads.occupied() {
            let extra = usize::from(rest > 0 && loads.adjacency.degree(load) > most);
            rest -= extra;
            let mut best = Shortlist::new((most + extra).min(loads.adjacency.degree(load)));
            for link in loads.adjacency.links(load) {
                let (carrier, value) = (link.neighbour(), self.method.scale.value(link.weight()));
                let worth = value as i64 - carriers.record(carrier).ask() as i64;
                match link.is_paired() {
                    true => visit(load, link),
                    false => best.offer(Reverse((self.mate(load) == Some(carrier), worth, carrier))),
                }
            }
            for Reverse((.., carrier)) in best.into_sorted() {
                visit(load, loads.adjacency.link(load, carrier).expect("it was just seen"));
            }
        }
    }

    /// Sends the row this cell's share of the graph, or of a `selection`. See [`Totals::has_idle_capacities`].
    pub fn gather(
        &self,
        selection: Option<Selection>,
        has_idle_capacities: bool,
        former: &Former,
        outbox: &mut Outbox,
    ) {
        let [loads, carriers] = &self.sides;
        let mut send = |load, link: Link<W>| {
            let [left, right] = self.ids([load, link.neighbour()]);
            let is_published = former.had([left, right]).unwrap_or(self.mate(load) == Some(link.neighbour()));
            let state =
                if link.is_paired() && self.has_claim(load) { CLAIMED } else { PUBLISHED * u8::from(is_published) };
            outbox.broadcast(
                Side::Left,
                whole_edges(),
                WholeEdge { left, right, weight: W::new(link.weight()), state },
            );
        };
        match selection {
            Some(selection) => self.select(selection, send),
            None => loads.occupied().for_each(|load| loads.adjacency.links(load).for_each(|link| send(load, link))),
        }
        let is_own = |slot| match has_idle_capacities {
            true => !carriers.adjacency.is_bare(slot),
            false => carriers.record(slot).is(Flag::Home),
        };
        for (slot, usage) in carriers.fleets().iter().filter(|&(slot, it)| it.capacity != 1 && is_own(slot)) {
            outbox.broadcast(
                Side::Left,
                WHOLE_FLEETS,
                WholeFleet { id: carriers.ids.id(slot), capacity: usage.capacity },
            );
        }
    }

    /// Takes over the pairs and prices of a `solution`, as every cell does in the same step. All copies must be sure.
    pub fn adopt(&mut self, Solution { ids, problem, taken, prices, purpose, .. }: &Solution) {
        self.clear();
        if *purpose == Purpose::Pass {
            self.method.scale = Scale::default();
        }
        // A solution for trading has values in place of weights already.
        let scale = if matches!(purpose, Purpose::Trading(_)) { Scale::default() } else { self.method.scale };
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
                self.confirm([load, carrier], self.link([load, carrier]).expect("it was gathered").weight());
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
