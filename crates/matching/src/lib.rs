//! A near-maximum bipartite matching, kept current in a few rounds a batch.

mod layout;
mod measure;
mod propose;
mod summary;

pub use layout::Side;
pub use measure::Matching;
pub use summary::{Summary, digest_term};
