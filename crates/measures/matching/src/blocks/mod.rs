//! A matching whose changes are all made by the exact solver, in blocks that gather the vertices which have business with each other.

mod bids;
mod block;
mod cell;
mod copies;
mod course;
mod homes;
mod job;
mod moves;
mod post;
mod records;
mod roster;
mod scout;
mod shard;
mod verdicts;

pub use cell::BlocksCell;

/// An inbox may take this part of the working memory, and so may an outbox.
const MAIL_SHARE: u64 = 6;
/// A message must fit a frame of 6 MiB.
const MAIL_BYTES_MAX: u64 = 5 << 20;
/// The most that a vertex of a block takes, with its edges.
const VERTEX_BYTES: u64 = 400;
const BLOCK_FIXED_BYTES: u64 = 160 << 10;

/// How many vertices a block may have, in so much working memory.
fn block_vertices(working_bytes: u64) -> u32 {
    (((working_bytes - 3 * mail_bytes(working_bytes)).saturating_sub(BLOCK_FIXED_BYTES) / VERTEX_BYTES) as i64 * course::knob("size", 10) / 10) as u32
}

/// What an inbox may take of so much working memory. An outbox may take as much, and so may the lists of one step.
fn mail_bytes(working_bytes: u64) -> u64 {
    (working_bytes / MAIL_SHARE).min(MAIL_BYTES_MAX)
}
