//! Ride hailing: riders and the few drivers near each, in cities whose demand moves in and out with the rush hours.

use std::f64::consts::TAU;

use super::Trade;
use crate::dice::Dice;

/// A rider is offered to so many drivers, drawn with repeats from up to `REACH` blocks away.
const OFFERS: usize = 6;
const REACH: usize = 3;
/// A city is a square of so many blocks a side. Each block has a driver.
const CITY: usize = 60;

pub struct Rides {
    riders: usize,
    /// The map is a square of so many blocks a side, which wraps around.
    side: usize,
}

impl Rides {
    pub fn new(edges: usize) -> Self {
        let riders = (edges * 21 / 20).div_ceil(OFFERS);
        Self { riders, side: riders.isqrt() }
    }
}

impl Trade for Rides {
    /// A train arrives, or a concert ends.
    const BURST_MAX: usize = 200;

    fn size(&self) -> (usize, usize) {
        (self.riders, self.side * self.side)
    }

    fn origin(&self, day: f64, dice: &mut Dice) -> usize {
        loop {
            let block = dice.below(self.side * self.side);
            let [x, y] = [block % self.side, block / self.side].map(|at| -(TAU * at as f64 / CITY as f64).cos());
            // People leave the suburbs in the morning and the centre in the evening.
            if dice.chance(0.6 + 0.2 * (x + y) * (TAU * day).cos()) {
                return block;
            }
        }
    }

    /// The fare in cents, less the cost of the way to the rider.
    fn offers(&self, block: usize, dice: &mut Dice) -> Vec<(usize, f64)> {
        let fare = 600.0 - 900.0 * (1.0 - dice.unit()).ln();
        let offer = |_| {
            let [east, north] = [(); 2].map(|()| dice.below(2 * REACH + 1));
            let driver = (block / self.side + north) % self.side * self.side + (block + east) % self.side;
            (driver, fare - 70.0 * (east.abs_diff(REACH) + north.abs_diff(REACH)) as f64)
        };
        (0..OFFERS).map(offer).collect()
    }

    /// One car in twelve is shared, and drivers with better ratings are preferred a little.
    fn terms(&self, _: usize, _: f64, dice: &mut Dice) -> (u32, f64) {
        (if dice.below(12) == 0 { 2 } else { 1 }, 0.95 + 0.1 * dice.unit())
    }
}
