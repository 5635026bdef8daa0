//! The balance of time and accuracy.

use crate::census::Censuses;

/// More cells have no more room for the core, so they make a job faster and not its sample larger.
const CELLS_COUNTED_MAX: u64 = 20;
/// The same for a graph that is searched as it is, as its cells may be sharing cores with each other and with the matching.
/// After a fault, two or three jobs in a row must end before all is published, so the work follows the graph and not the
/// cells. A larger graph needs more samples and pays more for each: it counts one cell for so many edges, and four for twice
/// as many. It counts at least the second number, and each cell twice at most.
const EDGES_OF_ONE_COUNTED_CELL: u64 = 690_000;
const WHOLE_CELLS_COUNTED_MIN: u64 = 4;
/// That is cut to fit the dearest jobs, those of large small worlds. Up to so many edges, a graph costs next to nothing to
/// gather. It counts one cell for the second number of them, and at least the third.
const SMALL_EDGES_MAX: u64 = 200_000;
const SMALL_EDGES_PER_COUNTED_CELL: u64 = 50_000;
const SMALL_CELLS_COUNTED_MIN: u64 = 6;
/// A larger graph is a *map* if no more of its hops are far. Its scores are close together, so its ranks suffer most from a
/// small sample. It counts at least the second number of cells.
const MAP_FAR_PERCENT_MAX: u64 = 3;
const MAP_CELLS_COUNTED_MIN: u64 = 8;
/// A graph has hubs if some vertex has more edges.
pub(crate) const USUAL_DEGREE_MAX: usize = 32;

/// It is a network of hubs if they have one end of an edge in this many. A map with airports has far fewer.
const ENDS_PER_HUB_END_MAX: u64 = 16;

/// How hard a job tries on a graph that is too large for exact scores. It counts operations, never time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effort {
    /// How many samples are tried first. They are halved while the core is too large. With none, no graph is contracted.
    pub samples: u64,
    /// How far they are raised if the core is small.
    pub samples_max: u64,
    /// A contraction is given up if the scores around rank 1,000 are off by more than so many percent of themselves.
    pub relative_error_percent_max: u16,
    /// How many vertices and edges one cell's searches may visit in a job. Sources are left out to keep to it.
    pub visits_per_cell: u64,
    /// However long it takes, a search has this many sources.
    pub sources_min: u64,
    /// The most pairs that are drawn in a small world.
    pub pairs_max: u64,
    /// A cell that has no more than an even share of this many edges sends them all in a job's first exchange. Up to
    /// sixteen times as many are sent in the second. It is at most 2,048, as so many edges may have 4,096 vertices.
    pub small_edges_max: u64,
}

impl Effort {
    /// A job takes a cell a few seconds, or ten to twenty if the graph is large and does not contract.
    pub const USUAL: Self = Self {
        samples: 4_096,
        samples_max: 32_768,
        relative_error_percent_max: 15,
        visits_per_cell: 100_000_000,
        sources_min: 64,
        pairs_max: 640_000,
        small_edges_max: 2_048,
    };

    /// As many samples as there is room for, up to `samples`, however long they take and however few that is.
    pub fn of_samples(samples: u64) -> Self {
        Self {
            samples,
            samples_max: samples,
            relative_error_percent_max: u16::MAX,
            visits_per_cell: 1 << 40,
            pairs_max: 64 * samples,
            ..Self::USUAL
        }
    }

    /// How many visits each of `cells` may spend on a `graph` that is searched as it is.
    pub(crate) fn visits_on_whole_graph(self, graph: Whole, cells: u64) -> u64 {
        let counted_min = match graph.edges {
            _ if graph.pays_for_far_hops() => WHOLE_CELLS_COUNTED_MIN.min(cells),
            ..=SMALL_EDGES_MAX => SMALL_CELLS_COUNTED_MIN.min(cells).max(graph.edges / SMALL_EDGES_PER_COUNTED_CELL),
            _ => MAP_CELLS_COUNTED_MIN,
        };
        self.visits_per_cell * cells_counted_for(graph.edges).max(counted_min).min(2 * cells) / cells
    }

    /// The same for pairs, where a far hop makes a step take twice as long.
    ///
    /// That is charged only to the work that any graph gets. What a large one gets besides was measured with such steps.
    pub(crate) fn visits_on_pairs(self, graph: Whole, cells: u64) -> u64 {
        let by_size = self.visits_per_cell * cells_counted_for(graph.edges).min(2 * cells) / cells;
        let far_percent = if graph.pays_for_far_hops() { graph.far_percent } else { 0 };
        by_size.max(self.visits_on_whole_graph(graph, cells) * 100 / (100 + far_percent))
    }

    /// Whether a contraction of `graph` is likely to be given up, so that pairs had better be tried before it.
    pub(crate) fn doubts_contraction(self, graph: &Censuses) -> bool {
        self.relative_error_percent_max < u16::MAX
            && graph.sum(|cell| cell.hub_degrees) * ENDS_PER_HUB_END_MAX >= 2 * graph.shape().edges
    }

    /// How many samples to try first. A graph of middling size has the room and the time for twice as many.
    pub(crate) fn first_samples(self, vertices: u64) -> u64 {
        let is_middling = (16 * self.samples..128 * self.samples).contains(&vertices);
        (self.samples * if is_middling { 2 } else { 1 }).min(self.samples_max)
    }

    /// By how much to multiply `samples`, when they left a core of `core_size` vertices and edges of `graph`.
    ///
    /// It is as many as there is time for, and at least twice as many where there are hubs.
    /// Neighbours then take very different routes, and a sample stands less well for its stratum.
    pub(crate) fn samples_factor(self, samples: u64, core_size: u64, graph: &Censuses, cells: u64) -> u64 {
        // The core grows no faster than the samples, so the cost of searching it no faster than their square.
        let affordable = (self.visits_per_cell * cells.min(CELLS_COUNTED_MAX) / (samples * core_size).max(1)).isqrt();
        let wanted =
            affordable.max(1 + u64::from(affordable > 0 && graph.max(|cell| cell.degree_max) > USUAL_DEGREE_MAX));
        wanted.min(self.samples_max.min(graph.vertices() / 64) / samples).max(1)
    }
}

/// What the work on a graph that is searched as it is depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Whole {
    pub edges: u64,
    /// How many of a hundred hops lead far away in the numbering, and so wait for main memory.
    pub far_percent: u64,
}

impl Whole {
    /// Whether it is a large small world.
    pub fn pays_for_far_hops(self) -> bool {
        self.edges > SMALL_EDGES_MAX && self.far_percent > MAP_FAR_PERCENT_MAX
    }
}

fn cells_counted_for(edges: u64) -> u64 {
    edges.saturating_pow(2) / EDGES_OF_ONE_COUNTED_CELL.pow(2)
}

/// From so many cells on, more of them spend no more visits on a graph of `edges` that is searched as it is.
pub(crate) fn useful_cells_max(edges: u64) -> u64 {
    let least = if edges <= SMALL_EDGES_MAX { SMALL_CELLS_COUNTED_MIN } else { WHOLE_CELLS_COUNTED_MIN };
    cells_counted_for(edges).div_ceil(2).max(least)
}

#[cfg(test)]
mod tests {
    use super::{Effort, Whole, useful_cells_max};

    /// The visits of all cells together.
    fn millions(edges: u64, far_percent: u64, cells: u64) -> u64 {
        (Effort::USUAL.visits_on_whole_graph(Whole { edges, far_percent }, cells) * cells).div_ceil(1_000_000)
    }

    /// The visits of one cell.
    fn millions_on_pairs(edges: u64, far_percent: u64, cells: u64) -> u64 {
        Effort::USUAL.visits_on_pairs(Whole { edges, far_percent }, cells) / 1_000_000
    }

    #[test]
    fn cells_are_called_useful_for_just_as_long_as_they_add_work() {
        for edges in [5_000, 200_000, 200_001, 800_000, 2_000_000, 4_400_000, 6_000_000] {
            for far_percent in [0, 50] {
                let (millions, most) = (|cells| millions(edges, far_percent, cells), useful_cells_max(edges));
                assert!(millions(most - 1) < millions(most) && millions(most) == millions(300), "{edges} edges");
            }
        }
    }

    /// The first is the checker's `--worlds 800000`, with 39 far hops in a hundred.
    #[test]
    fn the_work_of_a_job_follows_the_graph_and_not_the_cells() {
        for far_percent in [4, 39, 100] {
            assert_eq!([3, 4, 12, 64].map(|cells| millions(800_000, far_percent, cells)), [300, 400, 400, 400]);
        }
        for far_percent in [0, 100] {
            assert_eq!([3, 20, 64].map(|cells| millions(4_400_000, far_percent, cells)), [600, 4_000, 4_000]);
        }
    }

    /// The checker's `full-of-routes` ends with about 60 far hops in a hundred.
    #[test]
    fn pairs_pay_for_far_hops_unless_the_graph_is_large() {
        assert_eq!([25, 60, 100].map(|far| millions_on_pairs(700_000, far, 3)), [80, 62, 50]);
        assert_eq!([0, 100].map(|far| millions_on_pairs(4_400_000, far, 20)), [200; 2]);
    }

    #[test]
    fn small_graphs_and_maps_do_not_pay_for_the_haste_of_large_small_worlds() {
        assert_eq!([1, 3, 12].map(|cells| millions(40_000, 0, cells)), [100, 300, 600]);
        assert_eq!([1, 3, 12].map(|cells| millions(200_000, 40, cells)), [200, 400, 600]);
        assert_eq!([1, 3, 12].map(|cells| millions_on_pairs(200_000, 40, cells)), [200, 133, 50]);
        assert_eq!([1, 3, 12].map(|cells| millions(680_000, 0, cells)), [200, 600, 800]);
        assert_eq!([0, 3, 4].map(|far| millions_on_pairs(700_000, far, 3)), [200, 200, 96]);
    }
}
