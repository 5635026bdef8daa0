//! Marketplaces on a map, whose dispatchers act on the published pairs.
//!
//! A carrier has an edge to each load within its reach, so nothing is kept for an edge. Whoever leaves is replaced by a
//! newcomer elsewhere. New loads look further while edges are scarce, which keeps the graph's size steady.
//! A [`Profile`] sets the rest. None was chosen by how a method does on it. See journal/market-gate.md.

mod map;
mod profile;

use std::collections::VecDeque;
use std::f64::consts::{PI, TAU};

use roundhouse_model::Update;

use crate::dice::Dice;
use crate::ids::{scramble, unscramble};
use crate::market::Market;
use crate::{Edge, Side};
use map::{Map, Point, Spot, way};
use profile::Event;
pub use profile::{Pay, Profile, UNMATCHED_COST};

const ACCEPTED_SHARE: f64 = 0.8;
/// The square of a load's [`Spot::reach`] is this on average.
const LOAD_REACH_SQUARED: f64 = 0.5;
/// A truck that reports its position has come up to this far in each direction.
const DRIVE: f64 = 0.06;
/// Each estimate of a way is off by up to this share.
const WAY_ERROR: f64 = 0.04;
/// So many rushes go on at once. Each brings from a 2,000th to a 50th of all loads, twice as densely as the others lie.
const RUSHES: usize = 4;
const SURGE: f64 = 1.5;
/// No fleet has more than one truck for so many loads.
const LOADS_PER_FLEET_TRUCK: usize = 100;
/// For so many loads, one fleet's truck is away on a trip, and one pair waits for its offer.
const LOADS_PER_WAITING: usize = 50;

#[derive(Clone, Default)]
struct Load {
    id: u64,
    spot: Spot,
    offer: f64,
    partner: Option<u64>,
    /// The carriers that have declined it.
    declined: Vec<u64>,
}

#[derive(Clone, Copy, Default)]
struct Carrier {
    id: u64,
    spot: Spot,
    margin: f64,
    trucks: u32,
    /// How many of those are on trips.
    away: u32,
}

#[derive(Clone, Copy, Default)]
struct Rush {
    at: Point,
    radius: f64,
    loads_to_come: usize,
}

pub struct Marketplace {
    profile: Profile,
    map: Map,
    loads: Vec<Load>,
    carriers: Vec<Carrier>,
    /// How many carriers, and then loads, the first load has placed.
    placed: usize,
    /// How many loads and carriers are within reach of each other, and how many should be.
    edges: usize,
    edges_wanted: usize,
    loads_per_area: f64,
    rushes: [Rush; RUSHES],
    /// The updates that each of the profile's events has caused.
    spent: Vec<usize>,
    /// Edges that are yet to be sent: those of a new fleet, and those that a storm took.
    owed: VecDeque<Edge>,
    just_published: VecDeque<Edge>,
    /// The fleet of each truck that is away, oldest first.
    trips: VecDeque<u64>,
    newcomers: u64,
    key: u64,
    dice: Dice,
}

impl Marketplace {
    pub fn new(profile: Profile, edges: usize, seed: u64) -> Self {
        let mut dice = Dice::new(seed, "marketplace");
        let load_count = ((edges as f64 / profile.degree) as usize).max(8);
        let truck_count = (load_count as f64 * profile.supply) as usize;
        let (mut carriers, mut spare) = (Vec::new(), truck_count);
        while spare > 0 {
            let size = if profile.has_fleets { (1.0 - dice.unit()).powf(-1.0 / 1.1) as usize } else { 1 };
            let trucks = size.min(load_count / LOADS_PER_FLEET_TRUCK + 1).min(spare);
            carriers.push(Carrier { trucks: trucks as u32, ..Carrier::default() });
            spare -= trucks;
        }
        let suited = (profile.classes + 1) as f64 / (2 * profile.classes) as f64;
        let covered = if profile.has_highways { 2.0 * LOAD_REACH_SQUARED.sqrt() } else { PI * LOAD_REACH_SQUARED };
        let area = truck_count as f64 * covered * suited / profile.degree;
        Self {
            profile,
            map: Map::new(area, profile.has_highways),
            loads: vec![Load::default(); load_count],
            carriers,
            placed: 0,
            edges: 0,
            edges_wanted: edges,
            loads_per_area: load_count as f64 / area,
            rushes: Default::default(),
            spent: vec![0; profile.events.len()],
            owed: VecDeque::new(),
            just_published: VecDeque::new(),
            trips: VecDeque::new(),
            newcomers: 0,
            key: dice.bits(),
            dice,
        }
    }

    fn new_id(&mut self, place: usize) -> u64 {
        self.newcomers += 1;
        scramble(self.key ^ (self.newcomers << 28 | place as u64))
    }

    /// The place of a vertex, unless it has left.
    fn place_of(&self, side: Side, id: u64) -> Option<usize> {
        let place = ((unscramble(id) ^ self.key) % (1 << 28)) as usize;
        (place < self.place_count(side) && self.vertex_at(side, place) == id).then_some(place)
    }

    /// The places of both ends, if they are still there and within reach.
    fn places_of(&self, (left, right): Edge) -> Option<(usize, usize)> {
        let (load, carrier) = (self.place_of(Side::Left, left)?, self.place_of(Side::Right, right)?);
        way(&self.loads[load].spot, &self.carriers[carrier].spot).map(|_| (load, carrier))
    }

    /// Sends the weight of an edge, by a new estimate of its way.
    fn quote(&mut self, load: usize, carrier: usize, out: &mut Vec<Update>) {
        let (load, carrier) = (&self.loads[load], &self.carriers[carrier]);
        if let Some(way) = way(&load.spot, &carrier.spot).filter(|_| !load.declined.contains(&carrier.id)) {
            let way = way * (1.0 + WAY_ERROR * (2.0 * self.dice.unit() - 1.0));
            out.push(Update::weighted(load.id, carrier.id, self.profile.pay.weight(load.offer, carrier.margin, way)));
        }
    }

    fn point_in_a_rush(&mut self) -> Point {
        let rush = &mut self.rushes[self.dice.below(RUSHES)];
        if rush.loads_to_come == 0 {
            let size = self.loads.len() as f64 / 50.0 / 40f64.powf(self.dice.unit());
            let (at, radius) = (self.map.anywhere(0.0, &mut self.dice), (size / self.loads_per_area / TAU).sqrt());
            *rush = Rush { at, radius, loads_to_come: size as usize + 1 };
        }
        rush.loads_to_come -= 1;
        let (far, (y, x)) = (rush.radius * self.dice.unit().sqrt(), (TAU * self.dice.unit()).sin_cos());
        self.map.nearest([f64::from(rush.at[0]) + far * x, f64::from(rush.at[1]) + far * y])
    }

    fn post_load(&mut self, place: usize, out: &mut Vec<Update>) {
        let (at, surge) = match self.dice.chance(self.profile.rush_share) {
            true => (self.point_in_a_rush(), SURGE),
            false => (self.map.anywhere(self.profile.crowding[0], &mut self.dice), 1.0),
        };
        let loaded = (self.placed - self.carriers.len()) as f64 / self.loads.len() as f64;
        let lacking = (loaded - self.edges as f64 / self.edges_wanted as f64).clamp(-0.02, 0.02);
        let squared = LOAD_REACH_SQUARED * (0.3 + 1.4 * self.dice.unit()) * (50.0 * lacking).exp();
        let class = self.dice.below(self.profile.classes) as u8;
        let spot = Spot { place: place as u32, at, reach: squared.min(1.0).sqrt() as f32, class };
        let (id, offer) = (self.new_id(place), surge * self.profile.pay.draw(&mut self.dice));
        self.loads[place] = Load { id, spot, offer, ..Load::default() };
        for carrier in self.map.set_load(spot, true) {
            self.edges += 1;
            self.quote(place, carrier as usize, out);
        }
    }

    fn replace_load(&mut self, place: usize, out: &mut Vec<Update>) {
        self.edges -= self.map.set_load(self.loads[place].spot, false).len();
        out.push(Side::Left.deletion(self.loads[place].id));
        self.post_load(place, out);
    }

    fn post_carrier(&mut self, place: usize, out: &mut Vec<Update>) {
        let (at, trucks) = (self.map.anywhere(self.profile.crowding[1], &mut self.dice), self.carriers[place].trucks);
        let class = self.dice.below(self.profile.classes) as u8;
        let (id, spot) = (self.new_id(place), Spot { place: place as u32, at, reach: (trucks as f32).sqrt(), class });
        self.carriers[place] = Carrier { id, spot, margin: self.dice.unit(), trucks, away: 0 };
        out.extend((trucks > 1).then(|| Update::capacity(id, trucks)));
        for load in self.map.set_carrier(spot, true) {
            self.edges += 1;
            match trucks {
                1 => self.quote(load as usize, place, out),
                _ => self.owed.push_back((self.loads[load as usize].id, id)),
            }
        }
    }

    fn replace_carrier(&mut self, place: usize, out: &mut Vec<Update>) {
        let Carrier { id, spot, trucks, .. } = self.carriers[place];
        self.edges -= self.map.set_carrier(spot, false).len();
        out.push(Side::Right.deletion(id));
        out.extend((trucks > 1).then(|| Update::capacity(id, 1)));
        self.post_carrier(place, out);
    }

    /// The places of a published pair that still stands, if a few tries find one.
    fn any_pair(&mut self) -> Option<(usize, usize)> {
        (0..16).find_map(|_| {
            let load = &self.loads[self.dice.below(self.loads.len())];
            self.places_of((load.id, load.partner?))
        })
    }

    fn pair_to_offer(&mut self) -> Option<(usize, usize)> {
        while let Some(pair) = self.just_published.pop_front() {
            if let Some(places) = self.places_of(pair).filter(|it| self.loads[it.0].partner == Some(pair.1)) {
                return Some(places);
            }
        }
        self.any_pair()
    }

    fn offer(&mut self, out: &mut Vec<Update>) {
        let Some((load, carrier)) = self.pair_to_offer() else { return self.withdraw(out) };
        let Carrier { id, trucks, away, .. } = self.carriers[carrier];
        if !self.dice.chance(ACCEPTED_SHARE) {
            self.loads[load].partner = None;
            self.loads[load].declined.push(id);
            return out.push(Update::delete(self.loads[load].id, id));
        }
        self.replace_load(load, out);
        if trucks == 1 {
            self.replace_carrier(carrier, out);
        } else if away < trucks {
            self.set_away(carrier, away + 1, out);
            self.trips.push_back(id);
        }
        if self.trips.len() > self.loads.len() / LOADS_PER_WAITING
            && let Some(fleet) = self.trips.pop_front().and_then(|id| self.place_of(Side::Right, id))
        {
            self.set_away(fleet, self.carriers[fleet].away - 1, out);
        }
    }

    fn set_away(&mut self, fleet: usize, away: u32, out: &mut Vec<Update>) {
        let fleet = &mut self.carriers[fleet];
        fleet.away = away;
        out.push(Update::capacity(fleet.id, fleet.trucks - away));
    }

    fn withdraw(&mut self, out: &mut Vec<Update>) {
        let [load, carrier] = [self.loads.len(), self.carriers.len()].map(|count| self.dice.below(count));
        match self.carriers[carrier].trucks == 1 && self.dice.chance(0.4) {
            true => self.replace_carrier(carrier, out),
            false => self.replace_load(load, out),
        }
    }

    fn drive(&mut self, out: &mut Vec<Update>) {
        let place = self.dice.below(self.carriers.len());
        let Carrier { id, spot: old, .. } = self.carriers[place];
        let at = self.map.nearest(old.at.map(|along| f64::from(along) + DRIVE * (2.0 * self.dice.unit() - 1.0)));
        let new = Spot { at, ..old };
        self.carriers[place].spot = new;
        let [before, after] = [(old, false), (new, true)].map(|(spot, is_there)| self.map.set_carrier(spot, is_there));
        self.edges = self.edges + after.len() - before.len();
        let lost = before.iter().map(|&load| &self.loads[load as usize]).filter(|it| way(&it.spot, &new).is_none());
        out.extend(lost.map(|load| Update::delete(load.id, id)));
        after.into_iter().for_each(|load| self.quote(load as usize, place, out));
    }

    fn quote_load(&mut self, place: usize, out: &mut Vec<Update>) {
        let carriers = self.map.carriers_of(self.loads[place].spot);
        carriers.into_iter().for_each(|carrier| self.quote(place, carrier as usize, out));
    }

    /// A load without a pair raises its offer, and one with a pair lowers it as often.
    fn reprice(&mut self, out: &mut Vec<Update>) {
        let place = self.dice.below(self.loads.len());
        let (load, draw) = (&mut self.loads[place], self.dice.unit());
        let range = if self.profile.pay == Pay::Flat { 0.02 } else { 0.15 };
        let change = range * if load.partner.is_some() { 2.0 * draw - 1.0 } else { draw };
        load.offer = (load.offer * change.exp()).min(1e8);
        self.quote_load(place, out);
    }

    /// Every truck is as likely to be in the fleet that leaves.
    fn shift(&mut self, out: &mut Vec<Update>) {
        let place = self.any_pair().map_or_else(|| self.dice.below(self.carriers.len()), |pair| pair.1);
        self.replace_carrier(place, out);
    }
}

impl Market for Marketplace {
    fn load(&mut self, out: &mut Vec<Update>) -> bool {
        match self.placed.checked_sub(self.carriers.len()) {
            None => self.post_carrier(self.placed, out),
            Some(place) if place < self.loads.len() => self.post_load(place, out),
            Some(_) => return false,
        }
        self.placed += 1;
        true
    }

    fn step(&mut self, out: &mut Vec<Update>) {
        let lead = |kind: usize| self.spent[kind] as f64 / self.profile.events[kind].1;
        let kind = (0..self.spent.len()).min_by(|&a, &b| lead(a).total_cmp(&lead(b))).expect("there are events");
        let (start, owed) = (out.len(), self.owed.len());
        match self.profile.events[kind].0 {
            Event::Offer => self.offer(out),
            Event::Withdrawal => self.withdraw(out),
            Event::Drive => self.drive(out),
            Event::Repricing => self.reprice(out),
            Event::Shift => self.shift(out),
        }
        self.spent[kind] += (out.len() - start + self.owed.len() - owed).max(1);
        for _ in start..out.len() {
            let Some(edge) = self.owed.pop_front() else { break };
            self.places_of(edge).into_iter().for_each(|(load, carrier)| self.quote(load, carrier, out));
        }
    }

    fn restate(&mut self, _: bool, out: &mut Vec<Update>) -> f64 {
        let place = self.dice.below(self.loads.len());
        self.quote_load(place, out);
        1.0
    }

    fn note(&mut self, (left, right): Edge, published: bool) {
        let Some(place) = self.place_of(Side::Left, left) else { return };
        if published || self.loads[place].partner == Some(right) {
            self.loads[place].partner = published.then_some(right);
        }
        if published && self.profile.offers_at_once {
            self.just_published.push_back((left, right));
            self.just_published.drain(..self.just_published.len().saturating_sub(self.loads.len() / LOADS_PER_WAITING));
        }
    }

    fn sever(&mut self, count: usize, scattered: bool) -> Vec<Update> {
        let places = self.dice.tour(self.loads.len(), scattered);
        let pairs = places.filter_map(|place| Some((self.loads[place].id, self.loads[place].partner.take()?)));
        let pairs = Vec::from_iter(pairs.take(count));
        self.owed.extend(&pairs);
        pairs.into_iter().map(|(left, right)| Update::delete(left, right)).collect()
    }

    fn place_count(&self, side: Side) -> usize {
        if side == Side::Left { self.loads.len() } else { self.carriers.len() }
    }

    fn vertex_at(&self, side: Side, place: usize) -> u64 {
        if side == Side::Left { self.loads[place].id } else { self.carriers[place].id }
    }
}
