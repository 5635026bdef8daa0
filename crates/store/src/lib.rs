//! What a worker keeps on disk for each cell that it runs.
//!
//! - The [`Outbox`] has the letters that the cell sent since the stable checkpoint, so that a peer can replay alone.
//! - The [`History`] has the cell's view at every readable batch.
//! - A [`checkpoint`] has the cell and its history between two jobs.
//!
//! The first two are never synced and do not outlive the process, because a replay makes them again. All three check
//! what they read back, and give an error in place of a wrong byte.

pub mod checkpoint;
mod history;
mod outbox;

use std::io;

pub use history::{History, Results};
pub use outbox::Outbox;

fn damaged(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{what} is damaged"))
}
