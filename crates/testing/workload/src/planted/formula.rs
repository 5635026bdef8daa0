//! The edges of each load, as a function of its place and its history.

use roundhouse_model::Coin;

use crate::WeightedEdge;
use crate::dice::{Dice, unit};
use crate::ids::{scramble, unscramble};

/// How many places make a ring.
pub const RING: usize = 8;
/// So that an event, which sends a load's edges twice, fits the room that is left in a request.
const DEGREE_MAX: usize = 1_000;
const CLASSES: usize = 8;
const PLACES_PER_REGION: usize = 8_000;
const REGIONS_MAX: usize = 64;
const CROSS_REGION_SHARE: f64 = 0.1;
const HUB_DEGREE_MAX: usize = 5_000_000;
/// The hub is the carrier at this place.
pub const HUB: usize = 0;
/// No profit and price add up to more.
pub const WEIGHT_MAX: u32 = 12_000;

/// A load: the `generation`th at its place, at the price that it has had since it was repriced so many times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub place: u32,
    pub generation: u16,
    pub repricings: u16,
}

/// There are as many carriers as loads, each at a place. Places are in *groups*, one for each region and class.
#[derive(Clone, Copy, Debug)]
pub struct Formula {
    pub is_weighted: bool,
    pub places: usize,
    group_places: usize,
    regions: usize,
    degree: usize,
    hub_degree: usize,
    keys: [u64; 2],
    coin: Coin,
}

impl Formula {
    pub fn new(edges: usize, given_degree: Option<usize>, is_weighted: bool, seed: u64) -> Self {
        let mut dice = Dice::new(seed, "planted");
        let degree = given_degree.unwrap_or(edges.isqrt() / 16).clamp(4, 100);
        let regions = (edges / degree / PLACES_PER_REGION).clamp(1, REGIONS_MAX);
        let group_places = (edges / degree / regions / CLASSES).max(1).next_multiple_of(RING);
        let places = group_places * regions * CLASSES;
        // A given degree is for mimicking a few cells of 2 billion edges, where the hub has a quarter of the loads.
        let hub_degree = (if given_degree.is_some() { places / 4 } else { places }).min(HUB_DEGREE_MAX);
        let (keys, coin) = ([dice.bits(), dice.bits()], Coin::new(dice.bits()));
        Self { is_weighted, places, group_places, regions, degree, hub_degree, keys, coin }
    }

    pub fn left(&self, load: Load) -> u64 {
        scramble(self.keys[0] ^ (u64::from(load.generation) << 32 | u64::from(load.place)))
    }

    pub fn right(&self, place: usize) -> u64 {
        scramble(self.keys[1] ^ place as u64)
    }

    /// The place that a load with this id would have.
    pub fn place_of(&self, left: u64) -> usize {
        (unscramble(left) ^ self.keys[0]) as u32 as usize
    }

    /// A load's share of the optimum.
    pub fn profit(&self, load: Load) -> u32 {
        let coin = self.coin.with(self.left(load));
        let drift = 0.8 + 0.4 * unit(coin.with(1).toss(load.repricings.into()));
        if self.is_weighted { (300.0 / (1.001 - unit(coin.with(2).toss(0))).sqrt() * drift) as u32 } else { 1 }
    }

    /// A carrier's share of it. The higher classes are dearer.
    pub fn price(&self, place: usize) -> u32 {
        let class = place / self.group_places % CLASSES;
        if self.is_weighted { 20 * class as u32 + self.coin.below(place as u64, 400) as u32 } else { 0 }
    }

    /// The carriers that the load has tight edges to, of which the planted matching gives it one.
    fn tight(&self, load: Load) -> [usize; 2] {
        let place = load.place as usize;
        if place.is_multiple_of(RING) {
            [place + self.coin.with(self.left(load)).with(3).below(0, RING as u64) as usize; 2]
        } else {
            [place - 1, place]
        }
    }

    /// A carrier of the load's class or a higher one, in its region or the next, and a popular one more likely.
    fn decoy(&self, place: usize, bits: u64) -> usize {
        let group = place / self.group_places;
        let (region, class) = (group / CLASSES, group % CLASSES);
        let is_away = f64::from(bits as u8) < 256.0 * CROSS_REGION_SHARE;
        let region = (region + usize::from(is_away)) % self.regions;
        let class = class + (usize::from((bits >> 8) as u8) * (CLASSES - class)) / 256;
        let draw = unit(bits);
        let rank = (draw * draw.sqrt() * self.group_places as f64) as usize;
        (region * CLASSES + class) * self.group_places + rank.min(self.group_places - 1)
    }

    /// Every edge of a load.
    pub fn edges(&self, load: Load) -> impl Iterator<Item = WeightedEdge> + use<> {
        let (place, left) = (load.place as usize, self.left(load));
        let coin = self.coin.with(left);
        // The degree goes with the place, which keeps the graph's size steady.
        let degree = -(1.0 - unit(self.coin.with(4).toss(place as u64))).ln() * (self.degree - 2) as f64;
        let decoys =
            (0..(degree.round() as usize).min(DEGREE_MAX - 3)).map(|at| self.decoy(place, coin.toss(at as u64)));
        let hub = self.is_given_the_hub(place).then_some(HUB);
        let mut carriers: Vec<usize> = decoys.chain(self.tight(load)).chain(hub).collect();
        carriers.sort_unstable();
        carriers.dedup();
        carriers.into_iter().map(self.edge_to(load))
    }

    /// The load's edge to the hub, if it has one. For most loads this needs none of their other edges.
    pub fn hub_edge(&self, load: Load) -> Option<WeightedEdge> {
        let place = load.place as usize;
        let may_draw_it = [0, (self.regions - 1) * CLASSES].contains(&(place / self.group_places));
        match self.is_given_the_hub(place) {
            true => Some(self.edge_to(load)(HUB)),
            false if may_draw_it => self.edges(load).find(|edge| edge.1 == self.right(HUB)),
            false => None,
        }
    }

    fn is_given_the_hub(&self, place: usize) -> bool {
        place * self.hub_degree % self.places < self.hub_degree
    }

    fn edge_to(&self, load: Load) -> impl Fn(usize) -> WeightedEdge + use<> {
        let (formula, left, tight, profit) = (*self, self.left(load), self.tight(load), self.profit(load));
        let coin = self.coin.with(left);
        move |carrier| {
            let (right, most) = (formula.right(carrier), u64::from(profit + formula.price(carrier)));
            let is_slack = formula.is_weighted && !tight.contains(&carrier);
            (left, right, (most - if is_slack { 1 + coin.below(right, most / 2) } else { 0 }) as u32)
        }
    }
}
