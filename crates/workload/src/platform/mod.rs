//! A platform on which short-lived *requests*, on the left, are served by lasting *suppliers*, on the right.
//!
//! What is traded is up to a [`Trade`], each of which imitates one kind of user and knows nothing of any algorithm.
//! The events are the same for all:
//! - **A request is served or expires**, and a new one takes its place. Some come in bursts from one origin.
//! - **Suppliers go offline**, and return later to all the open requests that suit them.
//! - **A supplier changes its terms**: its capacity, and all its prices by one factor.

mod adverts;
mod rides;
mod shifts;
mod tasks;

use std::collections::VecDeque;
use std::ops::Range;

use roundhouse_model::Update;

pub use self::{adverts::Adverts, rides::Rides, shifts::Shifts, tasks::Tasks};
use crate::dice::Dice;
use crate::ids::{scramble, unscramble};
use crate::workload::Market;
use crate::{Edge, Side};

/// A day lasts as many updates as there are edges, times this.
const DAY_UPDATES_PER_EDGE: f64 = 2.0;
/// Suppliers cause one update for so many that requests cause.
const UPDATES_PER_SUPPLY: isize = 4;
/// About one supplier in so many is offline.
const SUPPLIERS_PER_OFFLINE: usize = 50;
/// No burst is more than one in so many of the open requests.
const REQUESTS_PER_BURST: usize = 100;

/// One kind of platform. `day` is the time of day, in `0.0..1.0`.
pub trait Trade: Send {
    /// The most requests that come in one burst.
    const BURST_MAX: usize;
    /// How many requests are open at a time, and how many suppliers there are.
    fn size(&self) -> (usize, usize);
    /// Where a request comes from, in the trade's own numbering.
    fn origin(&self, day: f64, dice: &mut Dice) -> usize;
    /// Who can serve a request from there, as (supplier, list price).
    fn offers(&self, origin: usize, dice: &mut Dice) -> Vec<(usize, f64)>;
    /// A supplier's capacity, and the factor on its list prices.
    fn terms(&self, supplier: usize, day: f64, dice: &mut Dice) -> (u32, f64);
    /// Who goes offline when this supplier does.
    fn outage(&self, supplier: usize, _: &mut Dice) -> Range<usize> {
        supplier..supplier + 1
    }
}

#[derive(Clone, Default)]
struct Request {
    /// How many requests this place has seen.
    turn: usize,
    /// As (supplier, list price), in order. Those of suppliers who are offline are no edges.
    offers: Vec<(u32, f32)>,
    partner: Option<u64>,
}

impl Request {
    fn offer_of(&self, supplier: usize) -> Option<(u32, f32)> {
        self.offers.binary_search_by_key(&(supplier as u32), |offer| offer.0).ok().map(|at| self.offers[at])
    }
}

#[derive(Clone, Default)]
struct Supplier {
    is_offline: bool,
    factor: f64,
    /// The places of its requests, and of some that have gone since.
    places: Vec<u32>,
}

pub struct Platform<T> {
    trade: T,
    requests: Vec<Request>,
    suppliers: Vec<Supplier>,
    offline: VecDeque<usize>,
    /// The origin of the next requests, and how many of them there are.
    burst: (usize, usize),
    /// How many suppliers, and then requests, the first load has sent.
    loaded: usize,
    supply_due: isize,
    day: f64,
    day_updates: f64,
    dice: Dice,
}

impl<T: Trade> Platform<T> {
    pub fn new(trade: T, edges: usize, seed: u64) -> Self {
        let (requests, suppliers) = trade.size();
        Self {
            trade,
            requests: vec![Request::default(); requests],
            suppliers: vec![Supplier::default(); suppliers],
            offline: VecDeque::new(),
            burst: (0, 0),
            loaded: 0,
            supply_due: 0,
            day: 0.0,
            day_updates: edges as f64 * DAY_UPDATES_PER_EDGE,
            dice: Dice::new(seed, "platform"),
        }
    }

    fn insertion(&self, place: usize, (supplier, price): (u32, f32)) -> Option<Update> {
        let Supplier { is_offline, factor, .. } = self.suppliers[supplier as usize];
        let weight = ((f64::from(price) * factor) as u32).max(1);
        (!is_offline).then(|| Update::weighted(self.vertex_at(Side::Left, place), scramble(supplier.into()), weight))
    }

    fn post(&mut self, place: usize, out: &mut Vec<Update>) {
        if self.burst.1 == 0 {
            // About a sixth of all requests come in bursts.
            let most = T::BURST_MAX.min(self.requests.len().div_ceil(REQUESTS_PER_BURST)) as f64;
            let size = if self.dice.chance(1.0 / most) { most.powf(self.dice.unit()) } else { 1.0 };
            self.burst = (self.trade.origin(self.day, &mut self.dice), size as usize);
        }
        self.burst.1 -= 1;
        let offers = self.trade.offers(self.burst.0, &mut self.dice).into_iter();
        let mut offers: Vec<(u32, f32)> = offers.map(|(supplier, price)| (supplier as u32, price as f32)).collect();
        offers.sort_by_key(|offer| offer.0);
        offers.dedup_by_key(|offer| offer.0);
        self.requests[place] = Request { turn: self.requests[place].turn + 1, offers: offers.clone(), partner: None };
        for offer in offers {
            let supplier = offer.0 as usize;
            if self.suppliers[supplier].places.len() == self.suppliers[supplier].places.capacity() {
                self.forget_gone(supplier);
            }
            self.suppliers[supplier].places.push(place as u32);
            out.extend(self.insertion(place, offer));
        }
    }

    fn forget_gone(&mut self, supplier: usize) {
        let places = &mut self.suppliers[supplier].places;
        places.sort_unstable();
        places.dedup();
        places.retain(|&place| self.requests[place as usize].offer_of(supplier).is_some());
        places.reserve_exact(places.len() / 2 + 1);
    }

    /// Gives a supplier new terms, and sends its edges if it was offline or its prices have moved.
    fn revise(&mut self, supplier: usize, out: &mut Vec<Update>) {
        let (capacity, factor) = self.trade.terms(supplier, self.day, &mut self.dice);
        out.push(Update::capacity(scramble(supplier as u64), capacity));
        let old = &mut self.suppliers[supplier];
        if std::mem::take(&mut old.is_offline) | (std::mem::replace(&mut old.factor, factor) != factor) {
            self.forget_gone(supplier);
            let places = self.suppliers[supplier].places.iter().map(|&place| place as usize);
            out.extend(places.filter_map(|place| self.insertion(place, self.requests[place].offer_of(supplier)?)));
        }
    }

    fn change_supply(&mut self, out: &mut Vec<Update>) {
        let supplier = self.dice.below(self.suppliers.len());
        if self.offline.len() > self.suppliers.len() / SUPPLIERS_PER_OFFLINE {
            let returning = self.offline.pop_front().expect("some are offline");
            self.revise(returning, out);
        } else if self.dice.chance(0.5) {
            for supplier in self.trade.outage(supplier, &mut self.dice) {
                if !std::mem::replace(&mut self.suppliers[supplier].is_offline, true) {
                    self.offline.push_back(supplier);
                    out.push(Side::Right.deletion(scramble(supplier as u64)));
                }
            }
        } else if !self.suppliers[supplier].is_offline {
            self.revise(supplier, out);
        }
    }
}

impl<T: Trade> Market for Platform<T> {
    fn load(&mut self, out: &mut Vec<Update>) -> bool {
        match self.loaded.checked_sub(self.suppliers.len()) {
            None => self.revise(self.loaded, out),
            Some(place) if place < self.requests.len() => self.post(place, out),
            Some(_) => return false,
        }
        self.loaded += 1;
        true
    }

    fn step(&mut self, out: &mut Vec<Update>) {
        let before = out.len();
        if self.supply_due > 0 {
            self.change_supply(out);
            self.supply_due -= (out.len() - before) as isize * UPDATES_PER_SUPPLY;
        } else {
            // A request that has a partner is served sooner than one without expires.
            let [first, second] = [(); 2].map(|()| self.dice.below(self.requests.len()));
            let place = if self.requests[first].partner.is_some() { first } else { second };
            out.push(Side::Left.deletion(self.vertex_at(Side::Left, place)));
            self.post(place, out);
            self.supply_due += (out.len() - before) as isize;
        }
        self.day = (self.day + (out.len() - before) as f64 / self.day_updates).fract();
    }

    fn restate(&mut self, whole_load: bool, out: &mut Vec<Update>) -> f64 {
        let place = self.dice.below(self.requests.len());
        let offers = &self.requests[place].offers;
        let (skipped, count) = if whole_load { (0, offers.len()) } else { (self.dice.below(offers.len()), 1) };
        out.extend(offers.iter().skip(skipped).take(count).filter_map(|&offer| self.insertion(place, offer)));
        1.0
    }

    fn note(&mut self, (left, right): Edge, published: bool) {
        let place = unscramble(left) as usize % self.requests.len();
        if self.vertex_at(Side::Left, place) == left && (published || self.requests[place].partner == Some(right)) {
            self.requests[place].partner = published.then_some(right);
        }
    }

    fn sever(&mut self, count: usize, scattered: bool) -> Vec<Update> {
        let places = self.dice.tour(self.requests.len(), scattered);
        let sever = |place: usize| {
            let right = self.requests[place].partner.take()?;
            self.requests[place].offers.retain(|offer| scramble(offer.0.into()) != right);
            Some(Update::delete(self.vertex_at(Side::Left, place), right))
        };
        places.filter_map(sever).take(count).collect()
    }

    fn place_count(&self, side: Side) -> usize {
        if side == Side::Left { self.requests.len() } else { self.suppliers.len() }
    }

    fn vertex_at(&self, side: Side, place: usize) -> u64 {
        let earlier_turns = if side == Side::Left { self.requests[place].turn.saturating_sub(1) } else { 0 };
        scramble((earlier_turns * self.requests.len() + place) as u64)
    }
}
