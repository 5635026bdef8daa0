//! Turns a cell of release 0.1.0, and the log after it, into plain updates.
//!
//! A later program computes other results, so it cannot run that release's jobs again. It needs only what they left:
//! edges, capacities and claims. This crate works those out without any measure's code, so the measures are free to change.
//! Nothing here may follow them.
//!
//! 1. [`read_cell`] lists what a checkpoint holds.
//! 2. A [`Replay`] takes that and the updates of each published job since, and finds the edges that stand at the end.
//! 3. The cells' [`Judge`]s exchange messages to grant the claims that 0.1.0 granted.
//!
//! A fresh cell imports the outcome, as it would an export. It is a function of the log, so it may be cut short at any
//! point and begun again.
//!
//! ```
//! use roundhouse_conversion::Replay;
//! use roundhouse_model::Update;
//!
//! let mut replay = Replay::new(roundhouse_sim_machine::SimDisk::new(0).mount(), true)?;
//! for update in [Update::insert(1, 2), Update::claim(1, 2, 7), Update::claim(1, 2, 8)] {
//!     replay.push(update)?;
//! }
//! replay.end_job()?;
//! let (mut judge, mut inbox) = (replay.settle(1 << 20)?, Vec::new());
//! while let Some(message) = judge.step(&inbox)? {
//!     inbox = vec![message];
//! }
//! let mut outcome = Vec::new();
//! judge.finish()?.for_each(.., |update| Ok(outcome.push(update)))?;
//! assert_eq!(outcome, [Update::insert(1, 2), Update::claimed_pair(1, 2, 7)]);
//! # std::io::Result::Ok(())
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]
//!
//! Every measure must keep three things true for that:
//!
//! - In a given layout, each update goes to the same cells as in 0.1.0, and each vertex has the same row and column.
//! - A cell can send messages to its whole row and column.
//! - An import fits in the memory that 0.1.0 took for the same edges.

mod edge_map;
mod judge;
mod replay;
mod saved;
mod summary;
#[cfg(test)]
mod tests;

pub use judge::Judge;
pub use replay::Replay;
pub use saved::{read_cell, read_graph};
pub use summary::Contents;

/// In an import, this capacity means 1, for a right vertex that may have more claims than that.
const OVERBOOKED_CAPACITY: u32 = u32::MAX;
