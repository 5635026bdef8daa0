//! Route graphs that are not street maps, with vertices numbered from 0.

use std::ops::Range;

use super::Route;
use crate::dice::Dice;

/// How the tiers of a freight network are joined. Each array is for customers, depots, regional and national hubs.
#[derive(Clone, Copy, Debug)]
pub struct Tiers {
    /// The mean number of routes to the next tier up, of which there is at least one; for national hubs, to each other.
    pub upward: [f64; 4],
    /// The mean number of further routes within the tier.
    pub sideways: [f64; 4],
    /// The mean weight of a route that starts in the tier, or `None` if all routes count the same.
    pub weights: Option<[f64; 4]>,
}

impl Tiers {
    /// Two customers in five have a second depot, and depots and hubs have several. Weights are costs, least on trunk routes.
    pub const USUAL: Self = Self {
        upward: [1.4, 2.2, 2.8, 8.0],
        sideways: [0.02, 0.5, 1.5, 0.0],
        weights: Some([9_000.0, 6_000.0, 4_000.0, 3_000.0]),
    };
    /// Everybody has several ways to go, so hardly any vertex has a low degree.
    pub const MESHED: Self = Self { upward: [3.2, 4.0, 5.0, 12.0], sideways: [0.3, 2.0, 4.0, 0.0], ..Self::USUAL };
    /// Weights are hours, least on local routes. So customers with two depots are shortcuts, and the hubs matter little.
    pub const SHORTCUTS: Self = Self { weights: Some([1_800.0, 7_200.0, 14_000.0, 20_000.0]), ..Self::USUAL };
    /// Routes count as legs, so there are many equally short paths.
    pub const LEGS: Self = Self { weights: None, ..Self::USUAL };
}

/// Customers, depots, regional hubs and national hubs. Routes follow no map, and go to the larger of a tier more often.
///
/// Vertex 0 is the largest national hub. At 3M vertices there are 144 of those, 4,555 regional ones and 150,000 depots.
pub fn tiered(vertices: usize, tiers: Tiers, seed: u64) -> Vec<Route> {
    let depots = (vertices / 20).max(8);
    let nationals = (depots as f64).powf(0.417).max(3.0) as usize;
    let regionals = (nationals * depots).isqrt();
    let [first_depot, first_customer] = [nationals + regionals, nationals + regionals + depots];
    let ranges = [first_customer..vertices, first_depot..first_customer, nationals..first_depot, 0..nationals];
    let (mut dice, mut routes) = (Dice::new(seed, "tiered"), Vec::new());
    let popular =
        |range: &Range<usize>, dice: &mut Dice| range.start + (dice.unit().powi(2) * range.len() as f64) as usize;
    for (tier, range) in ranges.iter().enumerate() {
        for vertex in range.clone() {
            let mut others = Vec::new();
            // A geometric number, so that a few have very many.
            while others.is_empty() || dice.chance(1.0 - 1.0 / tiers.upward[tier]) {
                others.push(popular(&ranges[(tier + 1).min(3)], &mut dice));
            }
            let sideways = (tiers.sideways[tier] + dice.unit()) as usize;
            others.extend((0..sideways).map(|_| range.start + dice.below(range.len())));
            for other in others {
                let weight = tiers.weights.map_or(1.0, |weights| weights[tier] * (0.25 + 1.5 * dice.unit()));
                routes.push((vertex as u64, other as u64, weight as u32));
            }
        }
    }
    simple(routes)
}

/// Points on a map, each with straight routes to its five nearest. It has no chains or leaves, and no faster roads.
pub fn nearest_neighbours(vertices: usize, seed: u64) -> Vec<Route> {
    const NEAREST: usize = 5;
    let (side, mut dice, mut routes) = (vertices.isqrt().max(3), Dice::new(seed, "nearest"), Vec::new());
    let mut near = |line: usize| line as f64 + 2.0 * dice.unit();
    let points: Vec<(f64, f64)> = (0..side * side).map(|at| (near(at % side), near(at / side))).collect();
    let around = |line: usize| line.saturating_sub(3)..(line + 4).min(side);
    for (at, &(x, y)) in points.iter().enumerate() {
        let others = around(at / side).flat_map(|row| around(at % side).map(move |column| row * side + column));
        let length = |other: usize| 1 + (1_000.0 * (points[other].0 - x).hypot(points[other].1 - y)) as u32;
        let mut candidates: Vec<Route> = others.map(|other| (at as u64, other as u64, length(other))).collect();
        candidates.sort_unstable_by_key(|&(_, other, length)| (length, other));
        routes.extend(&candidates[..=NEAREST]);
    }
    simple(routes)
}

/// Random graphs of mean degree 5, from tens of vertices to a tenth of all, with a few slow ferries between them.
pub fn islands(vertices: usize, seed: u64) -> Vec<Route> {
    let (mut dice, mut routes, mut start) = (Dice::new(seed, "islands"), Vec::new(), 0);
    while start < vertices {
        let size = (10.0 * (vertices as f64 / 100.0).powf(dice.unit().powi(3))).max(10.0) as usize;
        for _ in 0..size * 5 / 2 {
            routes.push((
                (start + dice.below(size)) as u64,
                (start + dice.below(size)) as u64,
                1 + dice.below(1_000) as u32,
            ));
        }
        for _ in (0..2 + size.isqrt() / 20).filter(|_| start > 0) {
            routes.push((
                (start + dice.below(size)) as u64,
                dice.below(start) as u64,
                5_000 + dice.below(20_000) as u32,
            ));
        }
        start += size;
    }
    simple(routes)
}

/// Depots in alliances of 8 to 40, within which all have routes to each other, and of which a fifth serve two. Most
/// vertices are customers on rounds of up to 60 stops, which end at their own depot or, one in five, at any other.
pub fn alliances(vertices: usize, seed: u64) -> Vec<Route> {
    let (depots, mut dice, mut routes, mut next) = (vertices / 25, Dice::new(seed, "alliances"), Vec::new(), 0);
    let mut route = |a: usize, b: usize, dice: &mut Dice| {
        routes.push((a as u64, b as u64, (100.0 * 300f64.powf(dice.unit())) as u32));
    };
    while next < depots {
        let own = next..depots.min(next + 7 + dice.below(26));
        let guests: Vec<usize> =
            (0..own.len().div_ceil(4)).map(|_| (dice.unit().powi(2) * depots as f64) as usize).collect();
        let members: Vec<usize> = own.clone().chain(guests).collect();
        for (at, &a) in members.iter().enumerate() {
            members[..at].iter().for_each(|&b| route(a, b, &mut dice));
        }
        next = own.end;
    }
    while next < vertices {
        let (depot, stops) = (dice.below(depots), next..vertices.min(next + 60f64.powf(dice.unit()) as usize));
        let end = if dice.chance(0.2) { dice.below(depots) } else { depot };
        let path: Vec<usize> = [depot].into_iter().chain(stops.clone()).chain([end]).collect();
        path.windows(2).for_each(|leg| route(leg[0], leg[1], &mut dice));
        next = stops.end;
    }
    simple(routes)
}

/// Without loops, and with one route between any two vertices.
fn simple(mut routes: Vec<Route>) -> Vec<Route> {
    routes.retain(|&(a, b, _)| a != b);
    routes.iter_mut().for_each(|route| *route = (route.0.min(route.1), route.0.max(route.1), route.2));
    routes.sort_unstable();
    routes.dedup_by_key(|route| (route.0, route.1));
    routes
}
