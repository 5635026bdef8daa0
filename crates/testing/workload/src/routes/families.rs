//! Every route graph with its traffic, by name.

use super::{
    Tiers, Traffic, alliances, grid, hub_and_spoke, islands, nearest_neighbours, ring, roads, roads_and_airports,
    small_world, tiered,
};

/// A kind of route graph that can be made at any size from 100 vertices up.
#[derive(Clone, Copy, Debug)]
pub struct Family {
    /// What it is called on the command line.
    pub name: &'static str,
    /// One line for people.
    pub about: &'static str,
    /// Makes it, with about so many vertices, from a seed.
    pub make: fn(usize, u64) -> Traffic,
}

/// The stand-in for a road network.
pub const ROADS: Family = Family {
    name: "roads",
    about: "Streets, main roads and motorways, thousands of hops across",
    make: |vertices, seed| Traffic::new(roads(vertices, seed), seed),
};

/// The families of route graphs.
pub const FAMILIES: &[Family] = &[
    ROADS,
    Family {
        name: "hubs",
        about: "Spokes around hubs of very different sizes, on a map",
        make: |vertices, seed| Traffic::new(hub_and_spoke(vertices, seed), seed),
    },
    Family {
        name: "grid",
        about: "A square grid of equal weights",
        make: |vertices, seed| Traffic::new(grid(vertices, 1, seed), seed),
    },
    Family {
        name: "small-world",
        about: "A Barabási–Albert graph",
        make: |vertices, seed| Traffic::new(small_world(vertices, 2, 100, seed), seed),
    },
    Family {
        name: "ring",
        about: "A Watts–Strogatz graph, a small world without hubs",
        make: |vertices, seed| Traffic::new(ring(vertices, 2, 100, seed), seed),
    },
    Family {
        name: "airports",
        about: "Roads, with flights between far places",
        make: |vertices, seed| Traffic::new(roads_and_airports(vertices, seed), seed),
    },
    Family {
        name: "tiered",
        about: "Customers, depots, regional and national hubs, on no map; the top hub closes and reopens",
        make: |vertices, seed| freight(vertices, Tiers::USUAL, seed),
    },
    Family {
        name: "tiered-meshed",
        about: "The same with three depots to a customer, and more routes in every tier",
        make: |vertices, seed| freight(vertices, Tiers::MESHED, seed),
    },
    Family {
        name: "tiered-shortcuts",
        about: "Tiered with slow trunk routes, so that paths run through customers",
        make: |vertices, seed| freight(vertices, Tiers::SHORTCUTS, seed),
    },
    Family {
        name: "tiered-legs",
        about: "Tiered with equal weights, and so with many ties",
        make: |vertices, seed| freight(vertices, Tiers::LEGS, seed),
    },
    Family {
        name: "nearest",
        about: "Points on a map, each joined to its five nearest",
        make: |vertices, seed| Traffic::new(nearest_neighbours(vertices, seed), seed),
    },
    Family {
        name: "islands",
        about: "Random graphs of very different sizes, with a few ferries between them",
        make: |vertices, seed| Traffic::new(islands(vertices, seed), seed),
    },
    Family {
        name: "alliances",
        about: "Overlapping cliques of depots, and long delivery rounds; the busiest depot closes and reopens",
        make: |vertices, seed| Traffic::new(alliances(vertices, seed), seed).with_closing_hub(0),
    },
];

fn freight(vertices: usize, tiers: Tiers, seed: u64) -> Traffic {
    Traffic::new(tiered(vertices, tiers, seed), seed).with_closing_hub(0)
}

impl Traffic {
    /// The traffic of the [`Family`] that has this name.
    pub fn named(name: &str, vertices: usize, seed: u64) -> Option<Self> {
        FAMILIES.iter().find(|family| family.name == name).map(|family| (family.make)(vertices, seed))
    }
}
