//! What a worker keeps on disk for each cell that it runs.
//!
//! - The [`Outbox`] has the messages that the cell sent since the stable checkpoint, so that a peer can replay alone.
//! - The [`History`] has the cell's view at every readable batch.
//! - The [`UndoLog`] has what the cell's latest jobs did to its edges.
//! - The [`DiskScratch`] has the working data of a job that does not fit in memory.
//! - A [`PriceList`] has the prices that prove a result's bound.
//! - A [`checkpoint`] has the cell and its history between two jobs. That of a large cell is a [`chain`] of small files.
//! - An [`export`] has the same, split up for the cells of another grid.
//! - [`Runs`] has updates that are on their way to a backup or a converted cell.
//!
//! The first five are never synced and do not outlive the process, because a replay makes them again. All of them check
//! what they read back, and give an error in place of a wrong byte. They are written through a [`Tenant`], which leaves the log its space.
//!
//! ```
//! use roundhouse_model::Batch;
//! use roundhouse_rounds::{Change, Key, View};
//! use roundhouse_sim_machine::SimDisk;
//! use roundhouse_store::History;
//!
//! // Load 12 goes with carrier 40 from batch 1 on, and with carrier 41 from batch 3 on.
//! let (mut history, load) = (History::new(SimDisk::new(0).mount()), Key::first(0, 12));
//! for (batch, old, new) in [(1, None, Some(40)), (3, Some(40), Some(41))] {
//!     history.begin(Batch(batch));
//!     history.record(Change { key: load, old, new });
//!     history.commit()?;
//! }
//! let results = history.results();
//! assert_eq!(results.lookup(Batch(1), load)?, Some(40));
//! assert_eq!(results.lookup(Batch(3), load)?, Some(41));
//! # std::io::Result::Ok(())
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod buffered;
pub mod chain;
pub mod checkpoint;
mod edges;
pub mod export;
mod history;
pub mod inventory;
pub mod layouts;
mod names;
mod outbox;
mod prices;
pub mod quarantine;
mod runs;
mod scratch;
mod tenant;

use std::io;

pub use edges::{Found, Heaviest, UndoLog, UndoStretch, record_edge};
pub use history::{Chore, History, Merged, Results};
pub use outbox::Outbox;
pub use prices::{PriceList, SortedPrices};
pub use runs::{Runs, RunsBuilder};
pub use scratch::DiskScratch;
pub use tenant::Tenant;

fn damaged(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{what} is damaged"))
}
