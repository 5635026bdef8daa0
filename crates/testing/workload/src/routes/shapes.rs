//! Route graphs, with vertices numbered from 0.

use super::Route;
use crate::dice::Dice;

/// Every so many lines of the street grid is a main road, and of those every so many a motorway.
const MAIN_ROAD_EVERY: u64 = 8;
const MOTORWAY_EVERY: u64 = 64;
/// A river runs between every so many lines. Only main roads have bridges.
const RIVER_EVERY: u64 = 47;
/// How many vertices [`roads`] makes for each junction, on average.
const VERTICES_PER_JUNCTION: f64 = 2.35;

/// A road network of about `vertices`: a street grid with gaps, rivers and faster roads, and depots along the streets.
///
/// Like real ones it has six edges to five vertices. Weights are travel times, longer in the towns.
pub fn roads(vertices: usize, seed: u64) -> Vec<Route> {
    let side = ((vertices as f64 / VERTICES_PER_JUNCTION).sqrt() as u64).max(2);
    let (mut dice, mut routes, mut next_vertex) = (Dice::new(seed, "roads"), Vec::new(), side * side);
    let towns = side.div_ceil(32);
    let slowness: Vec<f64> = (0..towns * towns).map(|_| 1.0 + dice.unit() * dice.unit()).collect();
    for (y, x) in (0..side).flat_map(|y| (0..side).map(move |x| (y, x))) {
        for (line, along, step) in [(y, x, 1), (x, y, side)] {
            let (speed, chance) = match line {
                _ if line % MOTORWAY_EVERY == MOTORWAY_EVERY / 2 => (4.0, 1.0),
                _ if line % MAIN_ROAD_EVERY == 0 => (2.0, 0.97),
                _ => (1.0, if along % RIVER_EVERY == RIVER_EVERY - 1 { 0.0 } else { 0.65 }),
            };
            if along + 1 == side || !dice.chance(chance) {
                continue;
            }
            let (mut from, pieces) = (y * side + x, 1 + dice.below(3));
            let time = 60_000.0 * slowness[(y / 32 * towns + x / 32) as usize] / speed / pieces as f64;
            for piece in 1..=pieces {
                let to = if piece == pieces { y * side + x + step } else { next_vertex };
                next_vertex += u64::from(piece < pieces);
                routes.push((from, to, (time * (0.5 + dice.unit())) as u32));
                from = to;
            }
        }
    }
    routes
}

/// One hub for each thousand `vertices`, on a map. The k-th largest has 1/k as many spokes as the largest.
///
/// Hubs have trunk routes to their neighbours and to the nearest major hub, and the majors all to each other. A fifth of
/// the spokes also serve a neighbouring hub, and a tenth have a route to another spoke.
pub fn hub_and_spoke(vertices: usize, seed: u64) -> Vec<Route> {
    let side = (vertices / 1_000).isqrt().max(2);
    let (mut dice, mut routes, hubs) = (Dice::new(seed, "hubs"), Vec::new(), side * side);
    let by_size: Vec<usize> = dice.tour(hubs, true).collect();
    let majors = &by_size[..side.div_ceil(2)];
    let apart = |a: usize, b: usize| {
        (((a / side).abs_diff(b / side).pow(2) + (a % side).abs_diff(b % side).pow(2)) as f64).sqrt()
    };
    let route = |dice: &mut Dice, a: usize, b: usize, time: f64| {
        (a as u64, b as u64, (time * (0.75 + dice.unit() / 2.0)) as u32)
    };
    let beside = |hub: usize| [(hub % side + 1 < side).then_some(hub + 1), (hub + side < hubs).then_some(hub + side)];
    for hub in 0..hubs {
        routes.extend(beside(hub).into_iter().flatten().map(|other| route(&mut dice, hub, other, 10_000.0)));
        let nearest = majors.iter().min_by(|&&a, &&b| apart(hub, a).total_cmp(&apart(hub, b)));
        let is_served = |&&major: &&usize| if majors.contains(&hub) { major < hub } else { Some(&major) == nearest };
        for &major in majors.iter().filter(is_served).filter(|&&major| apart(hub, major) > 1.0) {
            routes.push(route(&mut dice, hub, major, 20_000.0 + 5_000.0 * apart(hub, major)));
        }
    }
    let (shares, mut spoke): (f64, _) = ((1..=hubs).map(|rank| 1.0 / rank as f64).sum(), hubs);
    for (rank, &hub) in by_size.iter().enumerate() {
        for number in 0..((vertices - hubs) as f64 / shares / (rank + 1) as f64).round() as usize {
            routes.push(route(&mut dice, spoke, hub, 5_000.0));
            if let Some(other) = beside(hub)[dice.below(2)].filter(|_| dice.chance(0.2)) {
                routes.push(route(&mut dice, spoke, other, 9_000.0));
            }
            if number > 0 && dice.chance(0.1) {
                routes.push(route(&mut dice, spoke, spoke - 1, 2_000.0));
            }
            spoke += 1;
        }
    }
    routes
}

/// A square grid with weights up to `weight_max`. With equal weights it hardly contracts, and path counts are huge.
pub fn grid(vertices: usize, weight_max: u32, seed: u64) -> Vec<Route> {
    let (side, mut dice) = (vertices.isqrt() as u64, Dice::new(seed, "grid"));
    let across = (0..side * side).filter(|at| at % side + 1 < side).map(|at| (at, at + 1));
    let down = (0..side * side - side).map(|at| (at, at + side));
    across.chain(down).map(|(a, b)| (a, b, 1 + dice.below(weight_max as usize) as u32)).collect()
}

/// Barabási and Albert's graph: each vertex joins `degree` earlier ones, the well connected more likely.
pub fn small_world(vertices: usize, degree: usize, weight_max: u32, seed: u64) -> Vec<Route> {
    let (mut dice, mut routes) = (Dice::new(seed, "small world"), vec![(0, 1, 1)]);
    for vertex in 2..vertices as u64 {
        let earlier = routes.len();
        for _ in 0..degree {
            let (a, b, _) = routes[dice.below(earlier)];
            let other = if dice.chance(0.5) { a } else { b };
            if routes[earlier..].iter().all(|route| route.1 != other) {
                routes.push((vertex, other, 1 + dice.below(weight_max as usize) as u32));
            }
        }
    }
    routes
}

/// Watts and Strogatz's small world, which has no hubs: a ring on which each vertex joins the next `degree`, except that
/// one edge in ten goes anywhere instead.
pub fn ring(vertices: usize, degree: usize, weight_max: u32, seed: u64) -> Vec<Route> {
    let (mut dice, mut routes) = (Dice::new(seed, "ring"), Vec::new());
    for (vertex, step) in (0..vertices).flat_map(|vertex| (1..=degree).map(move |step| (vertex, step))) {
        let step = if dice.chance(0.1) { degree + 1 + dice.below(vertices / 2 - degree - 1) } else { step };
        routes.push((vertex as u64, ((vertex + step) % vertices) as u64, 1 + dice.below(weight_max as usize) as u32));
    }
    routes
}

/// [`roads`] with an airport for each thousand vertices. Flights form a [`small_world`], and take as long as some streets.
pub fn roads_and_airports(vertices: usize, seed: u64) -> Vec<Route> {
    let (mut dice, mut routes) = (Dice::new(seed, "airports"), roads(vertices, seed));
    let junctions = (vertices as f64 / VERTICES_PER_JUNCTION) as usize;
    let airports: Vec<usize> = dice.tour(junctions, true).take((vertices / 1_000).max(3)).collect();
    let flight = |(a, b, time): Route| (airports[a as usize] as u64, airports[b as usize] as u64, 200_000 + time);
    routes.extend(small_world(airports.len(), 4, 400_000, seed).into_iter().map(flight));
    routes
}
