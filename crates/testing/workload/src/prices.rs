//! Weights and capacities, laid over any market.
//!
//! An edge has a *list price*, which is a formula of its two ids or comes with the edge. What is sent drifts around
//! that: with the level of the whole market, which rises and falls slowly, and by chance. Three things happen beside
//! the market's own events:
//! - **A load is repriced**: all its edges move by one factor.
//! - **A carrier quotes again**: one edge moves.
//! - **A carrier's capacity changes**, to within one of its usual.

use std::f64::consts::TAU;

use roundhouse_model::{Coin, Op, Update};

use crate::dice::{Dice, unit};
use crate::market::{Departure, Market};
use crate::{Edge, Side};

/// One update of a new price is sent for so many of the market's own.
const UPDATES_PER_PRICE: usize = 3;
const UPDATES_PER_CAPACITY: usize = 2_000;
/// Of the changes of price, this share reprices a whole load.
const WHOLE_LOAD_SHARE: f64 = 0.05;
/// The level of the market goes through a cycle in as many updates as there are edges, times this.
const CYCLE_UPDATES_PER_EDGE: f64 = 2.0;
/// The giant has an edge to every second load, and room for a fifth of all loads or this many.
const GIANT_CAPACITY_MAX: usize = 100_000;

/// Where list prices come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tariff {
    /// There are no weights.
    None,
    /// The market's own.
    Given,
    /// What a load pays, with a long tail, less the carrier's costs and its way there. All want the same carriers.
    Freight,
    /// Up to 1,000, for each edge by itself.
    Independent,
    /// From 1 to a million: four orders of magnitude by the load, one by the carrier and one by the edge.
    Magnitudes,
}

/// How much a carrier can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Capacities {
    /// One load.
    One,
    /// One on average: a tenth are off duty, and a twentieth take two to four.
    Trucks,
    /// About eight on average, by Pareto's law.
    Fleets,
}

pub struct Prices {
    pub tariff: Tariff,
    pub capacities: Capacities,
    /// How far prices stray, as the logarithm of a factor.
    pub volatility: f64,
    pub has_giant: bool,
    cycle_updates: f64,
    elapsed: usize,
    prices_due: isize,
    /// How many of the places, first the carriers' and then the loads', the first load has dealt with.
    loaded: usize,
    coin: Coin,
    dice: Dice,
}

impl Prices {
    /// Prices that change nothing.
    pub fn new(edges: usize, seed: u64) -> Self {
        let mut dice = Dice::new(seed, "prices");
        Self {
            tariff: Tariff::None,
            capacities: Capacities::One,
            volatility: 0.2,
            has_giant: false,
            cycle_updates: edges as f64 * CYCLE_UPDATES_PER_EDGE,
            elapsed: 0,
            prices_due: 0,
            loaded: 0,
            coin: Coin::new(dice.bits()),
            dice,
        }
    }

    fn list_price(&self, (left, right): Edge, given: u32) -> f64 {
        let of_left = self.coin.with(left);
        let [load, carrier, edge] = [of_left.toss(0), self.coin.toss(right), of_left.with(1).toss(right)].map(unit);
        match self.tariff {
            Tariff::None | Tariff::Given => given.into(),
            Tariff::Freight => 600.0 / (1.001 - load).sqrt() * (1.0 - 0.3 * carrier) - 300.0 * edge,
            Tariff::Independent => 1_000.0 * edge,
            Tariff::Magnitudes => 10f64.powf(4.0 * load + carrier + edge),
        }
    }

    /// Turns the inserts among `updates` from the market's weights to the list prices times `factor`.
    fn price(&self, updates: &mut [Update], factor: f64) {
        if self.tariff == Tariff::None {
            return;
        }
        let level = (self.volatility * (TAU * self.elapsed as f64 / self.cycle_updates).sin()).exp();
        for update in updates.iter_mut().filter(|update| update.op == Op::Insert) {
            let price = self.list_price((update.src, update.dst), update.weight) * level * factor;
            update.weight = (price.round() as u32).max(1);
        }
    }

    /// It goes with the place. Were it drawn afresh, bookings would leave only those who are off duty.
    fn usual_capacity(&self, place: usize) -> u32 {
        let draw = unit(self.coin.with(place as u64).toss(2));
        match self.capacities {
            Capacities::Trucks if draw < 0.1 => 0,
            Capacities::Trucks if draw >= 0.95 => 2 + ((draw - 0.95) * 60.0) as u32,
            Capacities::Fleets => (3.0 * (1.0001 - draw).powf(-2.0 / 3.0)) as u32,
            _ => 1,
        }
    }

    fn announce(&self, place: usize, market: &dyn Market, out: &mut Vec<Update>) {
        let (carrier, capacity) = (market.vertex_at(Side::Right, place), self.usual_capacity(place));
        out.extend((capacity != 1).then(|| Update::capacity(carrier, capacity)));
    }

    fn giant(&self) -> u64 {
        self.coin.with(0).toss(3)
    }

    fn giant_serves(&self, place: usize) -> bool {
        self.has_giant && place.is_multiple_of(2)
    }

    /// Appends the next capacity or edge of the giant, if any, of the first load. False when all are sent.
    pub fn load(&mut self, market: &dyn Market, out: &mut Vec<Update>) -> bool {
        let [loads, carriers] = [Side::Left, Side::Right].map(|side| market.place_count(side));
        match self.loaded.checked_sub(carriers) {
            None => self.announce(self.loaded, market, out),
            Some(place) if place >= loads || !self.has_giant => return false,
            Some(place) => {
                if place == 0 {
                    out.push(Update::capacity(self.giant(), loads.div_ceil(5).min(GIANT_CAPACITY_MAX) as u32));
                }
                if self.giant_serves(place) {
                    out.push(Update::insert(market.vertex_at(Side::Left, place), self.giant()));
                }
            }
        }
        self.loaded += 1;
        true
    }

    /// Gives the inserts of the first load their weights.
    pub fn price_load(&self, updates: &mut [Update]) {
        self.price(updates, 1.0);
    }

    /// Prices the event that begins at `out[start]`, and appends what follows from it and what else is due.
    pub fn step(&mut self, start: usize, market: &mut dyn Market, out: &mut Vec<Update>) {
        for &Departure { side, place, id } in market.departures() {
            let newcomer = market.vertex_at(side, place);
            if side == Side::Right && self.capacities != Capacities::One {
                // A capacity outlives its vertex's edges, so a careful client takes it back.
                out.push(Update::capacity(id, 1));
                self.announce(place, market, out);
            } else if side == Side::Left && self.giant_serves(place) {
                out.extend([Update::delete(id, self.giant()), Update::insert(newcomer, self.giant())]);
            }
        }
        self.price(&mut out[start..], 1.0);
        let (before, count) = (self.elapsed, out.len() - start);
        self.elapsed += count;
        if self.capacities != Capacities::One && before / UPDATES_PER_CAPACITY < self.elapsed / UPDATES_PER_CAPACITY {
            let place = self.dice.below(market.place_count(Side::Right));
            let capacity = (self.usual_capacity(place) + self.dice.below(3) as u32).saturating_sub(1);
            out.push(Update::capacity(market.vertex_at(Side::Right, place), capacity));
        }
        if self.tariff != Tariff::None {
            self.prices_due += count as isize;
            while self.prices_due > 0 {
                self.prices_due -= (self.reprice(market, out).max(1) * UPDATES_PER_PRICE) as isize;
            }
        }
    }

    /// Returns how many updates it took.
    fn reprice(&mut self, market: &mut dyn Market, out: &mut Vec<Update>) -> usize {
        let start = out.len();
        let surge = market.restate(self.dice.chance(WHOLE_LOAD_SHARE), out);
        let factor = surge * (self.volatility * 2.0 * (self.dice.unit() - self.dice.unit())).exp();
        self.price(&mut out[start..], factor);
        out.len() - start
    }
}
