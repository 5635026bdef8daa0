//! Who is likely to be compatible with whom.
//!
//! Each side has fixed *places*, which vertices occupy one after another. A place has three traits:
//! - a **region**. Their sizes follow Zipf's law, each has more loads or more carriers than it needs, and most edges
//!   stay inside one. Surplus must travel through neighbouring regions, along long augmenting paths.
//! - a **class**. A carrier can take loads of its own class or lower, so a careless matching spends the best carriers
//!   on easy loads. This is what keeps a maximal matching short of the maximum even at degree 100.
//! - a **rank** among those of its region and class. The first ranks draw far more edges than the last.

use std::ops::Range;

use crate::Side;
use crate::dice::Dice;

const CROSS_REGION_SHARE: f64 = 0.1;
/// A region's sides differ from their mean by up to this share.
const IMBALANCE_MAX: f64 = 0.1;
const PLACES_PER_REGION: usize = 8_000;
const REGIONS_MAX: usize = 64;

/// The dimensions of an exchange.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub edges: usize,
    /// For loads, roughly.
    places: usize,
    classes: usize,
    /// How steeply popularity falls with rank; 1 leaves only the heavy tail.
    skew: f64,
    /// Whether all ranks are equally popular after all, and the sides equally large.
    is_uniform: bool,
    regions_max: usize,
    pub loads_per_carrier: usize,
    /// Whether half of the events happen in one busy stretch.
    pub is_uneven: bool,
}

impl Shape {
    pub fn dense(edges: usize) -> Self {
        // A small graph of degree 100 would be complete.
        let degree = (edges.isqrt() / 8).clamp(1, 100);
        Self {
            edges,
            places: edges / degree,
            classes: 8,
            skew: 3.0,
            is_uniform: false,
            regions_max: REGIONS_MAX,
            loads_per_carrier: 1,
            is_uneven: false,
        }
    }

    pub fn wide(edges: usize) -> Self {
        Self { places: edges / 2, classes: 2, skew: 1.0, ..Self::dense(edges) }
    }

    /// Mean degree 20, in one region and one class.
    pub fn flat(edges: usize) -> Self {
        let dense = Self::dense(edges);
        Self { places: dense.places.max(edges / 20), classes: 1, regions_max: 1, is_uneven: true, ..dense }
    }

    /// Past a mean degree of e, pairing off leaves no longer solves a random graph.
    pub fn sparse(edges: usize) -> Self {
        let flat = Self::flat(edges);
        Self { places: flat.places.max(edges / 4), is_uniform: true, ..flat }
    }

    pub fn fleets(edges: usize) -> Self {
        let dense = Self::dense(edges).uneven();
        Self { places: dense.places * 5, loads_per_carrier: 8, ..dense }
    }

    pub fn uneven(self) -> Self {
        Self { is_uneven: true, ..self }
    }
}

/// The places of both sides, in *groups*: one for each region and class.
pub struct Geography {
    pub shape: Shape,
    regions: usize,
    /// For each side, every group's first place, and then the number of places.
    starts: [Vec<usize>; 2],
}

impl Geography {
    pub fn new(shape: Shape, dice: &mut Dice) -> Self {
        let regions = (shape.places / PLACES_PER_REGION).clamp(1, shape.regions_max);
        let harmonic: f64 = (1..=regions).map(|region| 1.0 / region as f64).sum();
        let mut starts = [vec![0], vec![0]];
        for region in 0..regions {
            let mean = shape.places as f64 / harmonic / ((region + 1) * shape.classes) as f64;
            // Surplus and shortage take turns, so that the exchange as a whole is tight.
            let tilt = IMBALANCE_MAX * dice.unit() * if region % 2 == 0 { 0.5 } else { -1.0 };
            let tilt = if shape.is_uniform { 0.0 } else { tilt };
            let sizes = [mean * (1.0 + tilt), mean * (1.0 - tilt) / shape.loads_per_carrier as f64];
            for (starts, size) in starts.iter_mut().zip(sizes) {
                for _ in 0..shape.classes {
                    starts.push(starts[starts.len() - 1] + size.ceil().max(1.0) as usize);
                }
            }
        }
        Self { shape, regions, starts }
    }

    pub fn place_count(&self, side: Side) -> usize {
        self.starts[side as usize][self.regions * self.shape.classes]
    }

    pub fn group(&self, side: Side, place: usize) -> usize {
        self.starts[side as usize].partition_point(|&start| start <= place) - 1
    }

    fn places(&self, side: Side, group: usize) -> Range<usize> {
        self.starts[side as usize][group]..self.starts[side as usize][group + 1]
    }

    /// A random place on the other side that is compatible with `group` on `side`.
    pub fn draw_neighbour(&self, side: Side, group: usize, dice: &mut Dice) -> usize {
        let Shape { classes, skew, .. } = self.shape;
        let (mut region, class) = (group / classes, group % classes);
        if dice.chance(CROSS_REGION_SHARE) {
            region = (region + 2 * dice.below(2)).saturating_sub(1).min(self.regions - 1);
        }
        let class = if side == Side::Left { class + dice.below(classes - class) } else { dice.below(class + 1) };
        let places = self.places(side.other(), region * classes + class);
        if self.shape.is_uniform {
            return places.start + dice.below(places.len());
        }
        let draw = dice.unit();
        let bent = draw / (draw + skew * (1.0 - draw));
        places.start + ((bent * bent.sqrt() * places.len() as f64) as usize).min(places.len() - 1)
    }

    /// How many edges the load at `place` would draw, were edges drawn as in [`Self::draw_neighbour`].
    pub fn expected_degree(&self, place: usize) -> f64 {
        let Shape { classes, skew, edges, .. } = self.shape;
        if self.shape.is_uniform {
            // The edges that are left over at the end of the load go anywhere, which is just what is wanted.
            return 0.0;
        }
        let group = self.group(Side::Left, place);
        let places = self.places(Side::Left, group);
        let share_before = |place: usize| {
            let bent = ((place - places.start) as f64 / places.len() as f64).powf(2.0 / 3.0);
            skew * bent / (1.0 + (skew - 1.0) * bent)
        };
        let class_factor = (2 * (classes - group % classes)) as f64 / (classes + 1) as f64;
        let group_edges = (edges * places.len()) as f64 / self.place_count(Side::Left) as f64 * class_factor;
        group_edges * (share_before(place + 1) - share_before(place))
    }
}
