//! The balance of time and accuracy.

/// More cells have no more room for the core, so they make a job faster and not its sample larger.
const CELLS_COUNTED_MAX: u64 = 20;

/// How hard a job tries on a graph that is too large for exact scores. It counts operations, never time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Effort {
    /// How many samples are tried first. They are halved while the core is too large.
    pub samples: u64,
    /// How far they are raised if the core is small.
    pub samples_max: u64,
    /// How many vertices and edges one cell's searches may visit in a job. Sources are left out to keep to it.
    pub visits_per_cell: u64,
}

impl Effort {
    /// A job takes a few seconds at most.
    pub const USUAL: Self = Self { samples: 4_096, samples_max: 32_768, visits_per_cell: 100_000_000 };

    /// As many samples as there is room for, up to `samples`, however long they take.
    pub fn of_samples(samples: u64) -> Self {
        Self { samples, samples_max: samples, visits_per_cell: 1 << 40 }
    }

    /// How many samples to try first. A graph of middling size has the room and the time for half as many again.
    pub(crate) fn first_samples(self, vertices: u64) -> u64 {
        let is_middling = (24 * self.samples..128 * self.samples).contains(&vertices);
        (self.samples + if is_middling { self.samples / 2 } else { 0 }).min(self.samples_max)
    }

    /// By how much to multiply `samples`, when they left a core of `core_size` vertices and edges.
    ///
    /// It means contracting everything again, so it is done only where the core is much too small, as around hubs.
    pub(crate) fn samples_factor(self, samples: u64, core_size: u64, vertices: u64, cells: u64) -> u64 {
        // The core grows no faster than the samples, so the cost of searching it no faster than their square.
        let affordable = (self.visits_per_cell * cells.min(CELLS_COUNTED_MAX) / (samples * core_size).max(1)).isqrt();
        Some(affordable.min(self.samples_max.min(vertices / 64) / samples)).filter(|&factor| factor >= 3).unwrap_or(1)
    }
}
