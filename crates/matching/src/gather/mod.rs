//! Gathering small subgraphs with disjoint vertices at solvers, in two hops.

mod relay;
mod sample;
mod seating;

pub use relay::relay;
pub use sample::Sampler;
pub use seating::{Harvest, Seating};
