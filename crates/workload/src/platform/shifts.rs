//! A staffing agency: open shifts, and the workers of the right profession who live near enough. There are no weights.

use std::f64::consts::TAU;

use super::Trade;
use crate::dice::Dice;

/// Workers live along a line, and take turns at the professions. Each can also do the work of the one below.
const PROFESSIONS: usize = 5;
/// Demand is above supply in some regions and below in others, which have about so many workers.
const REGION: f64 = 7_000.0;
/// A shift suits between 1 and this many workers, evenly on a logarithmic scale.
const OFFERS_MAX: f64 = 300.0;

pub struct Shifts {
    shifts: usize,
    /// How many workers each profession has.
    colleagues: usize,
    offers_max: f64,
}

impl Shifts {
    pub fn new(edges: usize) -> Self {
        let offers_max = ((edges as f64).sqrt() / 4.0).clamp(2.0, OFFERS_MAX);
        let shifts = (1.1 * edges as f64 * offers_max.ln() / (offers_max - 1.0)).ceil() as usize;
        Self { shifts, colleagues: shifts.div_ceil(3 * PROFESSIONS), offers_max }
    }
}

impl Trade for Shifts {
    /// A hospital posts next month's rota.
    const BURST_MAX: usize = 400;

    fn size(&self) -> (usize, usize) {
        (self.shifts, self.colleagues * PROFESSIONS)
    }

    /// The nearest worker of the profession that is wanted.
    fn origin(&self, day: f64, dice: &mut Dice) -> usize {
        loop {
            let worker = dice.below(self.colleagues * PROFESSIONS);
            let season = day + (worker % PROFESSIONS) as f64 / PROFESSIONS as f64;
            if dice.chance(0.7 + 0.15 * (TAU * worker as f64 / REGION).sin() + 0.15 * (TAU * season).sin()) {
                return worker;
            }
        }
    }

    fn offers(&self, nearest: usize, dice: &mut Dice) -> Vec<(usize, f64)> {
        let count = self.offers_max.powf(dice.unit()).round() as usize;
        let offer = |_| {
            let reach = 10 + 5 * count;
            let home = nearest / PROFESSIONS + reach * self.colleagues + dice.below(reach) - dice.below(reach);
            // One worker in ten applies for nearly everything.
            let home = if dice.chance(0.3) { home % self.colleagues / 10 * 10 } else { home % self.colleagues };
            let profession = (nearest % PROFESSIONS + usize::from(dice.chance(0.1))).min(PROFESSIONS - 1);
            (home * PROFESSIONS + profession, 1.0)
        };
        (0..count).map(offer).collect()
    }

    /// A worker wants one to five shifts.
    fn terms(&self, _: usize, _: f64, dice: &mut Dice) -> (u32, f64) {
        (1 + dice.below(5) as u32, 1.0)
    }
}
