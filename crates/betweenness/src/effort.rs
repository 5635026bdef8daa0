//! The balance of time and accuracy.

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
}
