//! Removing all defects at once, where fleets make the searches slow.
//!
//! A search moves one load, and may have to visit every load of a fleet for that. Here a carrier's price moves by a whole *step* each
//! time that its edges are read, and any number of loads follow it. Only carriers have prices. Every load has a carrier or none, and
//! is *content*: no other choice is worth over a step more to it. A carrier may have too many loads for a while.
//!
//! ```text
//! repeat, with a step that is a quarter of the last:
//!     each load that is no longer content takes its best choice
//!     each carrier with too many loads raises its price, until enough of them leave
//!     each carrier with a price and a spare place lowers it, until enough loads come
//!     if the prices can be rounded so that every load has its very best choice: end
//! ```
//!
//! The step begins small, and grows until the first round ends, so a small change moves prices little.
//!
//! This is the auction for transportation problems with ε-scaling (Bertsekas and Castañón, 1989), with the current arc of push and
//! relabel (Goldberg and Tarjan, 1990). It is slow on long chains, where the searches are quick. So it works on a copy, and may give up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use roundhouse_rounds::end_if_unwanted;

use super::state::NONE;
use super::{Graph, Pair, Solver, UNIT};
use crate::layout::Side;
use crate::lists::Shortlist;
use crate::store::Slot;

/// Each step is so many times the next.
const STEP_RATIO: i64 = 4;
/// The first step grows whenever all edges have been read so many more times.
const PASSES_PER_GROWTH: u64 = 2;
/// A carrier with so many edges goes on reading them where it has stopped.
const HUB_DEGREE_MIN: usize = 64;
/// No value is greater, so the difference of two of them, with their prices, is a number.
const VALUE_MAX: i64 = 1 << 59;
/// The price of a carrier without places.
const OUT_OF_REACH: i64 = 1 << 61;
/// More than any choice is worth.
const UNKNOWN: i64 = VALUE_MAX + 1;
/// The carrier of a load that has a claim, and so takes no part.
const CLAIMED: Slot = NONE - 1;

#[derive(Clone, Copy)]
struct Load {
    /// Its choice, which may be [`Pair::NONE`].
    pair: Pair,
    published: Slot,
    /// While prices rise, no other choice is worth more. That spares reading the edges of most loads that stay.
    others_worth: i64,
}

#[derive(Clone, Copy)]
struct Carrier {
    price: i64,
    /// How many more loads it has than places.
    excess: i32,
    is_queued: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trend {
    Rising,
    Falling,
}

struct Scaling<'a, G> {
    graph: &'a G,
    loads: Vec<Load>,
    carriers: Vec<Carrier>,
    /// What a weight of 1 and the switch cost count here. Every value is a multiple of the `grain`, which is more than there are prices.
    per_weight: i64,
    switch_cost: i64,
    grain: i64,
    step: i64,
    trend: Trend,
    queue: VecDeque<Slot>,
    /// The edges that each hub has not read since its price last moved. No load of the others would move.
    unread: BTreeMap<Slot, Box<dyn Iterator<Item = (Slot, u32)> + 'a>>,
    looks: u64,
}

impl Solver {
    /// Removes all defects and says so, or changes nothing if that takes over `looks_max` looks. The rules must hold.
    pub(super) fn scale(&mut self, graph: &impl Graph, looks_max: u64) -> bool {
        let divisor = (1..=UNIT).rfind(|it| UNIT % it == 0 && self.switch_cost % it == 0).unwrap_or(1);
        let Some(mut scaling) = Scaling::of(self, graph, divisor) else { return false };
        let Some(offset) = scaling.run(looks_max) else { return false };
        let Scaling { loads, carriers, grain, .. } = scaling;
        for (slot, carrier) in (0..).zip(carriers).filter(|it| it.1.price != OUT_OF_REACH) {
            self.set_price(Side::Right, slot, (carrier.price + offset) / grain * divisor);
        }
        for (load, Load { pair, .. }) in (0..).zip(loads).filter(|it| it.1.pair.carrier != CLAIMED) {
            let old = self.vertex(Side::Left, load).working();
            (old != pair && old != Pair::NONE).then(|| self.part(load));
            let price = self.least_price(graph, load, pair.carrier);
            (price != self.price(Side::Left, load)).then(|| self.set_price(Side::Left, load, price));
            (old != pair && pair != Pair::NONE).then(|| self.join(load, pair));
        }
        self.stalls = [0; 2];
        self.count_touched();
        debug_assert!(self.defects.iter().all(|defects| defects.len() == 0), "scaling has left a defect");
        true
    }
}

impl<'a, G: Graph> Scaling<'a, G> {
    /// A copy of the solver's prices and working pairs, whose values are all multiples of `divisor`. None if they are too great.
    fn of(solver: &Solver, graph: &'a G, divisor: i64) -> Option<Self> {
        let [loads, carriers] = &solver.vertices;
        let grain = carriers.len() as i64 + 2;
        let weights = (0..loads.len() as Slot).flat_map(|load| graph.edges(Side::Left, load)).map(|edge| edge.1);
        let greatest = i64::from(weights.max().unwrap_or(0)) * UNIT + solver.switch_cost;
        (greatest / divisor).checked_mul(grain).filter(|&it| it <= VALUE_MAX)?;
        let loads = loads.iter().map(|it| Load {
            pair: if it.places == 0 { Pair { carrier: CLAIMED, weight: 0 } } else { it.working() },
            published: it.published.carrier,
            others_worth: UNKNOWN,
        });
        let carriers = (0..).zip(carriers).map(|(slot, it)| Carrier {
            price: solver.price_of(Side::Right, slot).map_or(OUT_OF_REACH, |it| it.min(greatest) / divisor * grain),
            excess: it.pairs as i32 - it.places as i32,
            is_queued: false,
        });
        Some(Self {
            graph,
            loads: loads.collect(),
            carriers: carriers.collect(),
            per_weight: UNIT / divisor * grain,
            switch_cost: solver.switch_cost / divisor * grain,
            grain,
            step: (UNIT / divisor * grain / STEP_RATIO).max(1),
            trend: Trend::Rising,
            queue: VecDeque::new(),
            unread: BTreeMap::new(),
            looks: 0,
        })
    }

    /// Returns what to add to each price before it is rounded down.
    fn run(&mut self, looks_max: u64) -> Option<i64> {
        self.content_loads();
        let looks_per_growth = PASSES_PER_GROWTH * self.looks;
        let mut growth_at = self.looks + looks_per_growth;
        loop {
            for trend in [Trend::Rising, Trend::Falling] {
                self.trend = trend;
                self.unread.clear();
                (0..self.carriers.len() as Slot).for_each(|carrier| self.enqueue(carrier));
                while let Some(carrier) = self.queue.pop_front() {
                    if self.looks > looks_max {
                        return None;
                    }
                    if self.looks > growth_at {
                        self.step = self.step.min(VALUE_MAX / STEP_RATIO) * STEP_RATIO;
                        growth_at = self.looks + looks_per_growth;
                    }
                    end_if_unwanted();
                    self.carriers[carrier as usize].is_queued = false;
                    self.settle(carrier);
                }
            }
            if let Some(offset) = self.rounding_offset() {
                return Some(offset);
            }
            (self.step, growth_at) = ((self.step / STEP_RATIO).max(1), u64::MAX);
            self.content_loads();
        }
    }

    /// What a choice is worth to a load, at its carrier's price.
    #[inline]
    fn worth(&self, load: Load, Pair { carrier, weight }: Pair) -> i64 {
        let Some(Carrier { price, .. }) = self.carriers.get(carrier as usize) else { return 0 };
        i64::from(weight) * self.per_weight + if load.published == carrier { self.switch_cost } else { 0 } - price
    }

    /// A load's best other choice, and how much more that is worth than its own. Among ties it is the one with most room.
    #[inline]
    fn best_other(&mut self, slot: Slot) -> (i64, Pair) {
        let load = self.loads[slot as usize];
        let mut best = ((0, Reverse(0)), Pair::NONE);
        self.looks += 1 + self.graph.degree(Side::Left, slot) as u64;
        self.graph.edges(Side::Left, slot).for_each(|(carrier, weight)| {
            let pair = Pair { carrier, weight };
            let rank = (self.worth(load, pair), Reverse(self.carriers[carrier as usize].excess));
            if rank > best.0 && carrier != load.pair.carrier {
                best = (rank, pair);
            }
        });
        self.loads[slot as usize].others_worth = best.0.0;
        (best.0.0 - self.worth(load, load.pair), best.1)
    }

    fn content_loads(&mut self) {
        end_if_unwanted();
        for load in 0..self.loads.len() as Slot {
            if self.loads[load as usize].pair.carrier != CLAIMED
                && let (gain, pair) = self.best_other(load)
                && gain > self.step
            {
                self.choose(load, pair);
            }
        }
    }

    fn choose(&mut self, load: Slot, pair: Pair) {
        let old = std::mem::replace(&mut self.loads[load as usize].pair, pair);
        self.loads[load as usize].others_worth = UNKNOWN;
        for (carrier, change) in [(old.carrier, -1), (pair.carrier, 1)].into_iter().filter(|it| it.0 != NONE) {
            self.carriers[carrier as usize].excess += change;
            self.enqueue(carrier);
        }
    }

    /// How many loads should leave a carrier while prices rise, or come to it while they fall.
    #[inline]
    fn need(&self, carrier: Slot) -> usize {
        let Carrier { price, excess, .. } = self.carriers[carrier as usize];
        match self.trend {
            Trend::Rising => excess.max(0) as usize,
            Trend::Falling if price > 0 => (-excess).max(0) as usize,
            Trend::Falling => 0,
        }
    }

    #[inline]
    fn enqueue(&mut self, carrier: Slot) {
        if self.need(carrier) > 0 && !std::mem::replace(&mut self.carriers[carrier as usize].is_queued, true) {
            self.queue.push_back(carrier);
        }
    }

    /// The move by which the load of one of its edges would meet a carrier's need, and the load's gain, if that is over `least`.
    #[inline(always)]
    fn move_of(&mut self, carrier: Slot, (slot, weight): (Slot, u32), least: i64) -> Option<(i64, Pair)> {
        let (load, pair) = (self.loads[slot as usize], Pair { carrier, weight });
        self.looks += 1;
        let found = match self.trend {
            Trend::Rising if load.pair.carrier != carrier => return None,
            Trend::Rising if load.others_worth - self.worth(load, pair) <= least => return None,
            Trend::Rising => self.best_other(slot),
            Trend::Falling if [carrier, CLAIMED].contains(&load.pair.carrier) => return None,
            Trend::Falling => (self.worth(load, pair) - self.worth(load, load.pair), pair),
        };
        (found.0 > least).then_some(found)
    }

    /// Meets a carrier's need.
    fn settle(&mut self, carrier: Slot) {
        let is_hub = self.graph.degree(Side::Right, carrier) >= HUB_DEGREE_MIN;
        if is_hub && let Some(mut edges) = self.unread.remove(&carrier) {
            while self.need(carrier) > 0
                && let Some(edge) = edges.next()
            {
                if let Some((_, pair)) = self.move_of(carrier, edge, 0) {
                    self.choose(edge.0, pair);
                }
            }
            self.unread.insert(carrier, edges);
        }
        if self.need(carrier) > 0 {
            self.reprice(carrier);
            if is_hub {
                self.unread.insert(carrier, Box::new(self.graph.edges(Side::Right, carrier)));
            }
        }
    }

    /// Moves the loads that gain most, and the carrier's price as far as leaves the others content.
    fn reprice(&mut self, carrier: Slot) {
        let (need, graph) = (self.need(carrier), self.graph);
        let (mut moves, mut least) = (Shortlist::new(need + 1), i64::MIN);
        graph.edges(Side::Right, carrier).for_each(|edge| {
            if let Some((gain, pair)) = self.move_of(carrier, edge, least) {
                moves.offer((Reverse(gain), edge.0, pair.carrier, pair.weight));
                least = moves.threshold().map_or(least, |(Reverse(gain), ..)| gain);
            }
        });
        let price = &mut self.carriers[carrier as usize].price;
        let shift = moves.threshold().map_or(*price, |(Reverse(gain), ..)| self.step - gain);
        let shift = if self.trend == Trend::Rising { shift } else { shift.min(*price) };
        *price += if self.trend == Trend::Rising { shift } else { -shift };
        for (Reverse(gain), load, carrier, weight) in moves.into_sorted().into_iter().take(need) {
            if gain + shift > 0 {
                self.choose(load, Pair { carrier, weight });
            }
        }
    }

    /// An offset with which no price, nor 0, is less than a step above a multiple of the grain. At a step of 1 there is one.
    ///
    /// A price that is a step lower is then rounded down to the same multiple, so a load that is content has its best choice.
    fn rounding_offset(&self) -> Option<i64> {
        let prices = self.carriers.iter().filter(|it| it.price != OUT_OF_REACH).map(|it| it.price % self.grain);
        let mut rests = Vec::from_iter(prices.chain([0, self.grain]));
        rests.sort_unstable();
        rests.windows(2).find(|pair| pair[1] - pair[0] > self.step).map(|pair| self.grain - 1 - pair[0])
    }
}
