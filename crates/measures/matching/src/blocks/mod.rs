//! A matching whose changes are made by the exact solver, in *blocks* that gather the vertices which have business with each other.
//!
//! Edges stay on the grid. Every vertex has a *posted* price, and one *owner*, who alone may move it or change that price. Most vertices
//! *rest*: a pair in the cell of its edge, and a free vertex at its home. Each cell also has a block, which is a cache for the solver.
//! Where the prices and pairs do not prove each other best, the vertices concerned move into a block, and fetch their best neighbours
//! until the solver finds a change that pays. Those that no longer matter go back to rest.
//!
//! # One cycle
//!
//! A job is usually one cycle, which is two exchanges among all cells (`phases`).
//!
//! ```text
//! the cells, for their edges:
//!     tell the owners what the batch has done to pairs, claims and edges within blocks          shard
//!     look at the edges of vertices that are due, and cover them                                scout, copies
//!         send a block its best edges, and wish for the neighbours that it lacks
//! the owners, for their vertices:
//!     judge the claims, all alike                                                               verdicts
//!     solve each block, and publish the chains that pay their switch costs                      block
//!     give spare places to the free loads that have bid for them                                bids
//!     grant wishes, move defects into blocks, and post prices and addresses along the lines     homes, moves
//! all, from the totals: end the job if its pairs are proved within 2 + ε                        job
//! ```
//!
//! This is round compression, with vertices that are gathered by their prices and not by chance. New business goes to as few blocks as
//! can hold it, since two searches meet only within one.
//!
//! # What holds
//!
//! - **Valid.** A load has one owner. A carrier's home lends no more places than there are, and each pair has one. A block hears of every
//!   change to its edges before it solves, as all cells have all addresses whenever a batch is applied.
//! - **Within 2+ε.** The posted prices, with what the cells raise, cover every edge. So their sum bounds every matching.
//! - **Steady.** Only a whole chain that pays is published, and a later cycle of the job undoes no pair without which it could fall apart.
//!   A job that has stalled for ten cycles gives that up, as the bound comes first.
//! - **Sure to end.** After sixteen, every price becomes the weight of its vertex's lightest pair. Those add up to twice the matching's
//!   weight at most, and any edge that beats them is gathered and gains weight. If that stalls too, carriers are gathered before their
//!   loads, and in every other pair of cycles it is drawn by lot which wishes are granted.
//! - **Bounded.** A block takes no more than it has said, every inbox has a cap, and every queue is one bit a vertex.
//! - **Repeatable.** Every choice is a hash of the seed, the cycle and the item.

mod bids;
mod block;
mod cell;
mod copies;
mod course;
mod hearing;
mod homes;
mod job;
mod moves;
mod phases;
mod post;
mod records;
mod roster;
mod scout;
mod shard;
mod terms;
mod verdicts;

pub use cell::BlocksCell;

/// An inbox may take this part of the working memory, up to what fits a frame of 6 MiB.
const MAIL_SHARE: u64 = 6;
const MAIL_BYTES_MAX: u64 = 5 << 20;
/// The most that a vertex of a block takes, with its edges.
const VERTEX_BYTES: u64 = 400;
/// The pages that a block leaves partly filled.
const BLOCK_FIXED_BYTES: u64 = 160 << 10;

/// What an inbox may take of so much working memory. An outbox may take as much, and so may the lists of one step.
fn mail_bytes(working_bytes: u64) -> u64 {
    (working_bytes / MAIL_SHARE).min(MAIL_BYTES_MAX)
}

/// How many vertices a block may have in the rest.
fn block_vertices(working_bytes: u64) -> u32 {
    ((working_bytes - 3 * mail_bytes(working_bytes)).saturating_sub(BLOCK_FIXED_BYTES) / VERTEX_BYTES) as u32
}
