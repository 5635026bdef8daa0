//! A near-maximum bipartite matching, kept current in a few rounds a batch.

mod budget;
mod cell;
mod checkpoint;
mod gather;
mod homes;
mod layout;
mod mail;
mod measure;
mod news;
mod records;
mod search;
mod solver;
mod store;
mod summary;
mod tally;
mod word;

pub use layout::Side;
pub use measure::Matching;
pub use summary::{Summary, digest_term};
