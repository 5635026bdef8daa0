//! Every workload of a matching, by name.

use crate::city::City;
use crate::exchange::Shape;
use crate::lots::Lots;
use crate::marketplace::{Marketplace, Pay, Profile, UNMATCHED_COST};
use crate::prices::{Capacities, Tariff};
use crate::{Edge, Workload, adversarial};

/// A kind of workload that can be made at any size.
#[derive(Clone, Copy, Debug)]
pub struct Family {
    /// What it is called on the command line.
    pub name: &'static str,
    /// One line for people.
    pub about: &'static str,
    /// Makes it, with about so many edges, from a seed.
    pub make: fn(usize, u64) -> Workload,
}

/// The families without weights, and then those with.
pub const FAMILIES: &[Family] = &[
    Family {
        name: "dense",
        about: "Mean degree 100, regional and skewed; bookings take published pairs",
        make: Workload::dense,
    },
    Family { name: "wide", about: "Four vertices to five edges, with a hub", make: Workload::wide },
    Family {
        name: "nested",
        about: "Nested classes, in which almost every edge is a mistake",
        make: |edges, seed| trap(adversarial::nested, edges, seed),
    },
    Family {
        name: "half",
        about: "A trap in which a maximal matching is half the maximum",
        make: |edges, seed| trap(adversarial::half, edges, seed),
    },
    Family {
        name: "paths",
        about: "Long paths in their worst order of arrival",
        make: |edges, seed| trap(adversarial::paths, edges, seed),
    },
    Family {
        name: "layers",
        about: "Layers that need augmenting paths of 11 edges",
        make: |edges, seed| trap(adversarial::layers, edges, seed),
    },
    Family {
        name: "sparse",
        about: "A random graph of mean degree 4 with equal sides, in which augmenting paths are long",
        make: |edges, seed| Workload::exchange(Shape::sparse(edges), seed),
    },
    Family {
        name: "rush",
        about: "Dense, with half of the traffic in one busy stretch that moves",
        make: |edges, seed| Workload::exchange(Shape::dense(edges).uneven(), seed),
    },
    Family {
        name: "fleets",
        about: "Eight loads to a carrier, capacities with a long tail, and uneven traffic",
        make: |edges, seed| Workload::exchange(Shape::fleets(edges), seed).with_capacities(Capacities::Fleets),
    },
    Family {
        name: "weighted-dense",
        about: "Dense, with drifting prices and capacities",
        make: |edges, seed| Workload::dense(edges, seed).weighted(),
    },
    Family {
        name: "weighted-giant",
        about: "The same, with one carrier that can take a fifth of the loads, up to 100,000",
        make: |edges, seed| Workload::dense(edges, seed).weighted().with_giant(),
    },
    Family {
        name: "weighted-wide",
        about: "Wide, with drifting prices and capacities",
        make: |edges, seed| Workload::wide(edges, seed).weighted(),
    },
    Family {
        name: "weighted-sparse",
        about: "Sparse, with drifting prices and capacities",
        make: |edges, seed| Workload::exchange(Shape::sparse(edges), seed).weighted(),
    },
    Family {
        name: "weighted-fleets",
        about: "Fleets, with drifting prices that surge where the traffic is",
        make: |edges, seed| {
            Workload::exchange(Shape::fleets(edges), seed).with_capacities(Capacities::Fleets).weighted()
        },
    },
    Family {
        name: "no-geometry",
        about: "No regions or classes, skewed degrees, and a weight for each edge by itself",
        make: |edges, seed| Workload::exchange(Shape::flat(edges), seed).with_tariff(Tariff::Independent),
    },
    Family {
        name: "magnitudes",
        about: "Dense, with weights over six orders of magnitude and uneven traffic",
        make: |edges, seed| Workload::exchange(Shape::dense(edges).uneven(), seed).with_tariff(Tariff::Magnitudes),
    },
    Family {
        name: "greedy-trap",
        about: "Weights on which taking the heaviest edge first gets half the optimum",
        make: |edges, seed| Workload::listed(adversarial::tempting(edges, seed), seed).with_volatility(0.001),
    },
    Family {
        name: "windows",
        about: "Time windows that slide: ids count up, newcomers all arrive at one end, and supply comes in waves",
        make: |edges, seed| {
            Workload::new(Lots::windows(edges, seed), edges, seed).with_tariff(Tariff::Given).with_volatility(0.05)
        },
    },
    Family {
        name: "tenders",
        about: "Up to 1,500 identical loads come and go at once, for fleets at a few round prices",
        make: |edges, seed| {
            let workload = Workload::new(Lots::tenders(edges, seed), edges, seed).with_capacities(Capacities::Fleets);
            workload.with_tariff(Tariff::Given).with_volatility(0.0)
        },
    },
    Family {
        name: "city",
        about: "Cars drive about, five to four loads, and the matching minimises the time to the pickups",
        make: |edges, seed| city(edges, 1.25, false, seed),
    },
    Family {
        name: "city-short",
        about: "The same with four cars to five loads",
        make: |edges, seed| city(edges, 0.8, false, seed),
    },
    Family {
        name: "city-crowded",
        about: "Five cars to four loads, but the centre has too few and the outskirts too many",
        make: |edges, seed| city(edges, 1.25, true, seed),
    },
    Family {
        name: "market-rush",
        about: "Rides: two loads in five come in local rushes at surge prices, and cars drive about",
        make: |edges, seed| marketplace(Profile::RUSH, edges, seed),
    },
    Family {
        name: "market-freight",
        about: "Mean degree 100, three kinds of equipment, and rates by Pareto's law that keep changing",
        make: |edges, seed| marketplace(Profile::FREIGHT, edges, seed),
    },
    Family {
        name: "market-fleets",
        about: "Fleets of up to a hundredth of all trucks leave with their pairs, and others come",
        make: |edges, seed| marketplace(Profile::FLEETS, edges, seed),
    },
    Family {
        name: "market-highways",
        about: "As many trucks as loads along highways, at a flat rate, so alternating paths are long",
        make: |edges, seed| marketplace(Profile::HIGHWAYS, edges, seed),
    },
    Family {
        name: "market-shortage",
        about: "Costs, with four trucks to five loads and fewer in towns; a load without one costs 900 s",
        make: |edges, seed| marketplace(Profile::SHORTAGE, edges, seed),
    },
    Family {
        name: "market-bookings",
        about: "Pairs are offered as soon as they are published: four in five are booked, the rest declined",
        make: |edges, seed| marketplace(Profile::BOOKINGS, edges, seed),
    },
];

fn marketplace(profile: Profile, edges: usize, seed: u64) -> Workload {
    Workload::new(Marketplace::new(profile, edges, seed), edges, seed)
        .with_costs((profile.pay == Pay::Seconds).then_some(UNMATCHED_COST))
        .with_tariff(Tariff::Given)
        .with_volatility(0.0)
}

fn city(edges: usize, cars_per_load: f64, has_centre: bool, seed: u64) -> Workload {
    Workload::new(City::new(edges, cars_per_load, has_centre, seed), edges, seed)
        .with_costs(Some(u32::MAX))
        .with_tariff(Tariff::Given)
        .with_volatility(0.0)
}

fn trap(edges_of: fn(usize, u64) -> Vec<Edge>, edges: usize, seed: u64) -> Workload {
    Workload::fixed(edges_of(edges, seed), seed)
}

impl Workload {
    /// The workload of the [`Family`] that has this name.
    ///
    /// ```
    /// use roundhouse_workload::{FAMILIES, Workload, reference::Graph};
    ///
    /// for family in FAMILIES {
    ///     let mut workload = Workload::named(family.name, 2_000, 1).unwrap();
    ///     let mut graph = Graph::new(workload.is_weighted());
    ///     graph.extend(workload.load(usize::MAX));
    ///     assert!(graph.problem().greedy().weight <= graph.problem().optimum().weight);
    /// }
    /// ```
    pub fn named(name: &str, edges: usize, seed: u64) -> Option<Self> {
        FAMILIES.iter().find(|family| family.name == name).map(|family| (family.make)(edges, seed))
    }
}
