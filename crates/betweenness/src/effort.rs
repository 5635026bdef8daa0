//! The balance of time and accuracy.

use crate::room::Shape;

/// More cells have no more room for the core, so they make a job faster and not its sample larger.
const CELLS_COUNTED_MAX: u64 = 20;
/// A search from both ends keeps its labels in a table, so crossing an edge costs it as much as this many visits.
pub(crate) const VISITS_PER_STEP: u64 = 3;

/// How hard a job tries on a graph that is too large for exact scores. It counts operations, never time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effort {
    /// How many samples are tried first. They are halved while the core is too large.
    pub samples: u64,
    /// How far they are raised if the core is small.
    pub samples_max: u64,
    /// How many vertices and edges one cell's searches may visit in a job. Sources are left out to keep to it.
    pub visits_per_cell: u64,
    /// The most pairs that are drawn in a small world.
    pub pairs_max: u64,
    /// A cell that has no more than an even share of this many edges sends them all in a job's first exchange. Up to
    /// sixteen times as many are sent in the second. It is at most 2,048, as so many edges may have 4,096 vertices.
    pub small_edges_max: u64,
    /// A graph of more edges is not gathered even if there is room. It lets the slower ways be tried on graphs whose exact
    /// scores are known.
    pub gathered_edges_max: u64,
    /// How many hops deep a rim may be, when a grid is searched in bands. A deeper one costs more rounds to find than it
    /// saves. Zero leaves such graphs to waves.
    pub rim_hops_max: usize,
    /// About how much a cell may send to search a graph that none can gather. It stays on disk until the next checkpoint.
    pub sent_bytes_per_cell: u64,
    /// The most rounds that bands or waves may take. The log cannot be cut meanwhile.
    pub rounds_max: u32,
}

impl Effort {
    /// A job takes a few seconds at most.
    pub const USUAL: Self = Self {
        samples: 4_096,
        samples_max: 32_768,
        visits_per_cell: 100_000_000,
        pairs_max: 1_000_000,
        small_edges_max: 2_048,
        gathered_edges_max: u64::MAX,
        rim_hops_max: 48,
        sent_bytes_per_cell: 128 << 20,
        rounds_max: 1_280,
    };

    /// The usual effort, with no more rounds than make a minute and a half when each is held for `round_delay_ms`. The
    /// log has room for two such jobs beside the matching's full rate.
    pub fn with_delay(round_delay_ms: u64) -> Self {
        let rounds_max = (90_000 / round_delay_ms.max(1)).clamp(256, Self::USUAL.rounds_max.into()) as u32;
        Self { rounds_max, ..Self::USUAL }
    }

    /// As many samples as there is room for, up to `samples`, however long they take.
    pub fn of_samples(samples: u64) -> Self {
        Self { samples, samples_max: samples, visits_per_cell: 1 << 40, pairs_max: 64 * samples, ..Self::USUAL }
    }

    /// Whether contracting the whole graph takes no longer than searching its core.
    pub(crate) fn is_quick_to_contract(self, vertices: u64) -> bool {
        vertices < 128 * self.samples
    }

    /// How many samples to try first. A graph of middling size has the room and the time for twice as many.
    pub(crate) fn first_samples(self, vertices: u64) -> u64 {
        let is_middling = vertices >= 16 * self.samples && self.is_quick_to_contract(vertices);
        (self.samples * if is_middling { 2 } else { 1 }).min(self.samples_max)
    }

    /// By how much to multiply `samples`, when they left a core of `core_size` vertices and edges of `graph`.
    ///
    /// It is as many as there is time for, and at least twice as many where there are hubs.
    /// Neighbours then take very different routes, and a sample stands less well for its stratum.
    pub(crate) fn samples_factor(self, samples: u64, core_size: u64, graph: Shape, cells: u64) -> u64 {
        // The core grows no faster than the samples, so the cost of searching it no faster than their square.
        let affordable = (self.visits_per_cell * cells.min(CELLS_COUNTED_MAX) / (samples * core_size).max(1)).isqrt();
        let wanted = affordable.max(1 + u64::from(affordable > 0 && graph.excess_degree > 0));
        wanted.min(self.samples_max.min(graph.vertices / 64) / samples).max(1)
    }
}
