//! A city in which cars drive about, and each can fetch the loads that are near it. An edge weighs a constant less its seconds.

use roundhouse_model::Update;

use crate::dice::Dice;
use crate::market::Market;
use crate::{Edge, Side};

/// How many loads a car can reach, on average.
const DEGREE: f64 = 25.0;
/// The way to the farthest of them. It is also the unit of length.
const REACH_S: f64 = 180.0;
/// A car that reports its position has come up to this far in each direction.
const DRIVE: f64 = 0.1;
/// The chance that a car with a pair has made a trip instead, and so turns up anywhere.
const TRIP_CHANCE: f64 = 0.1;

type Point = [f64; 2];

#[derive(Clone, Default)]
struct Car {
    at: Point,
    /// The loads that it has edges to.
    loads: Vec<u64>,
    partner: Option<u64>,
}

pub struct City {
    /// It is a square of this side.
    side: f64,
    /// The loads in each square of one reach, row by row.
    blocks: Vec<Vec<(u64, Point)>>,
    load_count: usize,
    cars: Vec<Car>,
    /// How many cars the first load has placed.
    placed: usize,
    dice: Dice,
}

impl City {
    /// If it `has_centre`, every second load waits in the quarter of its area around the middle.
    pub fn new(edges: usize, cars_per_load: f64, has_centre: bool, seed: u64) -> Self {
        let car_count = (edges as f64 / DEGREE).ceil();
        let load_count = (car_count / cars_per_load).ceil() as usize;
        let side = (load_count as f64 * std::f64::consts::PI / DEGREE).sqrt();
        let (blocks, cars) = (vec![Vec::new(); (side as usize + 1).pow(2)], vec![Car::default(); car_count as usize]);
        let mut city = Self { side, blocks, load_count, cars, placed: 0, dice: Dice::new(seed, "city") };
        for load in 0..load_count as u64 {
            let is_central = has_centre && load % 2 == 0;
            let at @ [x, y] = city.anywhere().map(|along| if is_central { side / 4.0 + along / 2.0 } else { along });
            city.blocks[x as usize + y as usize * (side as usize + 1)].push((load, at));
        }
        city
    }

    fn anywhere(&mut self) -> Point {
        [(); 2].map(|()| self.dice.unit() * self.side)
    }

    /// Puts a car `at` a point, and replaces its edges.
    fn report(&mut self, car: usize, at: Point, out: &mut Vec<Update>) {
        let last = self.side as usize;
        let [columns, rows] = at.map(|it| (it as usize).saturating_sub(1)..=last.min(it as usize + 1));
        let blocks = rows.flat_map(|y| columns.clone().map(move |x| x + y * (last + 1)));
        let ways = blocks.flat_map(|it| &self.blocks[it]).map(|&(load, [x, y])| (load, (x - at[0]).hypot(y - at[1])));
        let near = Vec::from_iter(ways.filter(|&(_, way)| way < 1.0));
        let (id, loads, car) = (car as u64, Vec::from_iter(near.iter().map(|it| it.0)), &mut self.cars[car]);
        out.extend(car.loads.iter().filter(|load| !loads.contains(load)).map(|&load| Update::delete(load, id)));
        out.extend(near.iter().map(|&(load, way)| Update::weighted(load, id, u32::MAX - (way * REACH_S) as u32)));
        (car.at, car.loads) = (at, loads);
    }
}

impl Market for City {
    fn load(&mut self, out: &mut Vec<Update>) -> bool {
        let has_more = self.placed < self.cars.len();
        if has_more {
            let at = self.anywhere();
            self.report(self.placed, at, out);
            self.placed += 1;
        }
        has_more
    }

    fn step(&mut self, out: &mut Vec<Update>) {
        let car = self.dice.below(self.cars.len());
        let at = match self.cars[car].partner.is_some() && self.dice.chance(TRIP_CHANCE) {
            true => self.anywhere(),
            false => self.cars[car].at.map(|it| (it + DRIVE * (2.0 * self.dice.unit() - 1.0)).clamp(0.0, self.side)),
        };
        self.report(car, at, out);
    }

    fn restate(&mut self, _: bool, out: &mut Vec<Update>) -> f64 {
        let car = self.dice.below(self.cars.len());
        self.report(car, self.cars[car].at, out);
        1.0
    }

    fn note(&mut self, (left, right): Edge, published: bool) {
        if let Some(car) = self.cars.get_mut(right as usize).filter(|car| published || car.partner == Some(left)) {
            car.partner = published.then_some(left);
        }
    }

    fn sever(&mut self, count: usize, scattered: bool) -> Vec<Update> {
        let places = self.dice.tour(self.cars.len(), scattered);
        let sever = |car: usize| Some(Update::delete(self.cars[car].partner.take()?, car as u64));
        places.filter_map(sever).take(count).collect()
    }

    fn place_count(&self, side: Side) -> usize {
        if side == Side::Left { self.load_count } else { self.cars.len() }
    }

    fn vertex_at(&self, _: Side, place: usize) -> u64 {
        place as u64
    }
}
