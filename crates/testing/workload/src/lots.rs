//! A market in which loads are posted in *lots*, and each lot gives way to a new one when its time is up.
//!
//! The loads of a lot are alike: they have the same carriers at the same prices. Ids count up, as a database's do.
//! Meanwhile dispatchers book single loads, whose places stay empty until then.

use std::ops::Range;

use roundhouse_model::Update;

use crate::dice::Dice;
use crate::market::Market;
use crate::{Edge, Side};

/// One load is booked for so many that are posted.
const POSTED_PER_BOOKING: usize = 8;
/// A load that is repriced costs its list price, or this much more.
const PREMIUM: f64 = 1.05;
const WINDOW_DEGREE: usize = 12;
/// A load can go with trucks that leave up to this many places after it.
const WINDOW: usize = 400;
/// Supply swings by this share around demand, in waves of so many places.
const SWING: f64 = 0.15;
const WAVE: f64 = 20_000.0;

/// What is posted.
#[derive(Clone, Copy)]
enum Kind {
    Windows,
    Tenders { carriers: usize },
}

#[derive(Clone, Default)]
struct Load {
    id: u64,
    /// As (carrier, weight). None once it is booked.
    edges: Vec<(u64, u32)>,
    partner: Option<u64>,
}

pub struct Lots {
    kind: Kind,
    lots: Vec<Range<usize>>,
    /// How many lots have been posted.
    posted: usize,
    /// The load at each place.
    loads: Vec<Load>,
    bookings_due: usize,
    dice: Dice,
}

impl Lots {
    /// Loads and trucks along a line of time: the oldest expire at one end, and all newcomers arrive at the other. Trucks
    /// are by turns short and to spare, so surplus travels along augmenting paths of dozens of pairs.
    pub fn windows(edges: usize, seed: u64) -> Self {
        Self::new(Kind::Windows, (0..edges.div_ceil(WINDOW_DEGREE)).map(|place| place..place + 1).collect(), seed)
    }

    /// Shippers' tenders, of one load to 1,500 identical ones, for fleets at a few round prices. Ties are everywhere.
    pub fn tenders(edges: usize, seed: u64) -> Self {
        let (mut dice, mut lots, mut places, mut total) = (Dice::new(seed, "tenders"), Vec::new(), 0, 0);
        while total < edges {
            let size = (edges as f64).sqrt().clamp(5.0, 7_500.0).powf(dice.unit()) as usize / 5 + 1;
            lots.push(places..places + size);
            (places, total) = (places + size, total + size * tender_degree(size));
        }
        Self::new(Kind::Tenders { carriers: places.div_ceil(8) }, lots, seed)
    }

    fn new(kind: Kind, lots: Vec<Range<usize>>, seed: u64) -> Self {
        let loads = vec![Load::default(); lots[lots.len() - 1].end];
        Self { kind, lots, posted: 0, loads, bookings_due: 0, dice: Dice::new(seed, "lots") }
    }

    /// The edges of each load of the next lot, which has `size` of them.
    fn draw(&mut self, size: usize) -> Vec<(u64, u32)> {
        let (dice, time) = (&mut self.dice, self.posted as f64);
        let pays = 20 + (20.0 / (1.01 - dice.unit()).sqrt()) as usize;
        let mut edges: Vec<(usize, usize)> = match self.kind {
            Kind::Windows => {
                let first = time + SWING * WAVE / std::f64::consts::TAU * (std::f64::consts::TAU * time / WAVE).sin();
                let delays = (0..WINDOW_DEGREE).map(|_| dice.below(WINDOW));
                delays.map(|delay| (first as usize + delay, 25 * pays - delay / 4)).collect()
            }
            Kind::Tenders { carriers } => {
                let bid = |_| (dice.below(carriers), 100 * (pays / 4 - dice.below(3)));
                (0..tender_degree(size)).map(bid).collect()
            }
        };
        edges.sort_unstable();
        edges.dedup_by_key(|edge| edge.0);
        edges.into_iter().map(|(carrier, weight)| (carrier as u64, weight as u32)).collect()
    }

    fn remove(&mut self, place: usize, out: &mut Vec<Update>) {
        let Load { id, edges, partner } = &mut self.loads[place];
        out.extend((!edges.is_empty()).then(|| Side::Left.deletion(*id)));
        (*edges, *partner) = (Vec::new(), None);
    }

    /// Replaces the oldest lot.
    fn post(&mut self, out: &mut Vec<Update>) -> usize {
        let places = self.lots[self.posted % self.lots.len()].clone();
        let (first_id, edges) = (self.posted / self.lots.len() * self.loads.len(), self.draw(places.len()));
        self.posted += 1;
        for place in places.clone() {
            self.remove(place, out);
            let id = (first_id + place) as u64;
            out.extend(edges.iter().map(|&(carrier, weight)| Update::weighted(id, carrier, weight)));
            self.loads[place] = Load { id, edges: edges.clone(), partner: None };
        }
        places.len()
    }
}

fn tender_degree(size: usize) -> usize {
    4 + size / 6
}

impl Market for Lots {
    fn load(&mut self, out: &mut Vec<Update>) -> bool {
        self.posted < self.lots.len() && self.post(out) > 0
    }

    fn step(&mut self, out: &mut Vec<Update>) {
        if self.bookings_due < POSTED_PER_BOOKING {
            self.bookings_due += self.post(out);
            return;
        }
        self.bookings_due -= POSTED_PER_BOOKING;
        let place = self.dice.below(self.loads.len());
        if self.loads[place].partner.is_some() {
            self.remove(place, out);
        }
    }

    fn restate(&mut self, whole_load: bool, out: &mut Vec<Update>) -> f64 {
        let Load { id, edges, .. } = &self.loads[self.dice.below(self.loads.len())];
        let (skipped, count) = if whole_load { (0, edges.len()) } else { (self.dice.below(edges.len()), 1) };
        out.extend(edges.iter().skip(skipped).take(count).map(|&(right, weight)| Update::weighted(*id, right, weight)));
        if self.dice.chance(0.5) { PREMIUM } else { 1.0 }
    }

    fn note(&mut self, (left, right): Edge, published: bool) {
        let place = left as usize % self.loads.len();
        let Load { id, partner, .. } = &mut self.loads[place];
        if *id == left && (published || *partner == Some(right)) {
            *partner = published.then_some(right);
        }
    }

    fn sever(&mut self, count: usize, scattered: bool) -> Vec<Update> {
        let places = self.dice.tour(self.loads.len(), scattered);
        let sever = |place: usize| {
            let Load { id, edges, partner } = &mut self.loads[place];
            let right = partner.take()?;
            edges.retain(|edge| edge.0 != right);
            Some(Update::delete(*id, right))
        };
        places.filter_map(sever).take(count).collect()
    }

    fn place_count(&self, side: Side) -> usize {
        match (side, self.kind) {
            (Side::Right, Kind::Tenders { carriers }) => carriers,
            _ => self.loads.len(),
        }
    }

    fn vertex_at(&self, side: Side, place: usize) -> u64 {
        match (side, self.kind) {
            (Side::Right, Kind::Tenders { .. }) => place as u64,
            _ => self.loads[place].id.max(place as u64),
        }
    }
}
