//! The measure on metered cells, against exact scores.

mod coverage;
mod details;
mod disk;
mod exact;
mod failing_disk;
mod freight;
mod lone;
mod misses;
mod mixtures;
mod plain;
mod revised;
mod room;
mod sampled;
mod support;
mod ties;
