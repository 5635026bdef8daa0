//! A near-maximum bipartite matching, kept current in two to five exchanges a batch.
//!
//! ```
//! use std::sync::Arc;
//!
//! use roundhouse_matching::{Matching, Summary, Table};
//! use roundhouse_model::{Batch, Grid, Update};
//! use roundhouse_rounds::{Lockstep, Setup};
//!
//! let setup = Setup { seed: 7, grid: Grid::new(2, 2), cell_bytes_max: 44 << 20, epsilon_thousandths: 100 };
//! let mut grid = Lockstep::new(Arc::new(Matching::new(setup)));
//! grid.run(Batch(1), &[Update::insert(1, 10)]);
//!
//! // Load 2 can only go with carrier 10, so load 1 moves over to carrier 11.
//! let job = grid.run(Batch(2), &[Update::insert(2, 10), Update::insert(1, 11)]);
//! let summary = Summary::decode(&job.outcome.summary).unwrap();
//! assert_eq!((summary.size, summary.upper_bound, job.exchanges), (2, 2, 5));
//! assert!(grid.entries(Table::PairsByLeft as u8).any(|pair| pair == (1, 11, 1)));
//! ```
//!
//! # The method
//!
//! An edge lives in the cell where its left end's row meets its right end's column (`layout`). A cell knows its own
//! edges, and whether their ends are matched (`store`). A job compresses rounds: instead of proposing and accepting
//! over the network, it *gathers* small subgraphs at *solvers*, which run all the phases of Hopcroft and Karp in memory.
//!
//! | exchange | what travels | module |
//! |---|---|---|
//! | 1 | pairs that deletions broke, to their rows and columns; asks about new vertices, to their homes | `news`, `homes` |
//! | 2 | a seeded sample of the edges that need work, to relays | `gather` |
//! | 3 | the same edges, to solvers with disjoint vertices | `gather` |
//! | 4 | whole augmenting paths, across to their vertices' lines | `solver` |
//! | 5 | the same, along those lines | `news` |
//!
//! Totals ride on every message (`tally`), so the cells choose their course and end the job by themselves (`forecast`,
//! `schedule`, `verdict`):
//!
//! - In a steady stream the first two exchanges are one, and the vertices that a job frees are gathered by the next.
//! - While such a stream has left little missing, several small jobs share one gather. The others end after two.
//! - With nothing to gather, a job ends after three.
//! - When more is free than a gather can carry, each free vertex of one side takes its best edges to the line
//!   where they are worth most, and each line solves for itself. That takes six (`storm`).
//!   If one solver can hold the whole graph, it is shipped there instead, in six. If even the lines cannot hold all that
//!   is free, the cells of a small grid take turns at matching their own edges, in nine at most.
//! - If the bound is not proved at the end, exchanges 2 to 5 are repeated.
//!
//! The edges that need work are the *residual* ones, with both ends free, and those that the two searches have marked
//! as likely to lie on an augmenting path (`search`). The searches use the room that the exchanges leave.
//!
//! # What holds
//!
//! - **Valid.** All cells of a line agree on each vertex, as they hear the same broadcasts. So they agree on its solver.
//!   A solver changes only vertices that are surely free, or whose pair it was sent in this very pass.
//! - **Within 2+ε.** No matching is larger than a vertex cover. Cells keep count of several covers, and a job ends only
//!   when the smallest, or the last bound plus the inserts, is at most (2+ε) times the size. One cover is both ends of
//!   every pair and an end of every residual edge, and a pass always shrinks that last part. So the job does end.
//! - **Steady.** A pair is undone only by a deletion, or by an augmenting path that is flipped whole in one job.
//! - **Bounded.** Every channel has a cap (`mail`), every queue is a bit per vertex, and `budget` adds it all up. What
//!   does not fit waits for a later step or job, except broken pairs, which the job waits for.
//! - **Repeatable.** Every choice is a hash of the seed, the batch and the item. Budgets count links, never time.
//!
//! # The papers, and where we depart from them
//!
//! Round compression is from Czumaj, Łącki, Mądry, Mitrović, Onak and Sankowski (2018) and from Ghaffari, Gouleakis,
//! Konrad, Mitrović and Rubinfeld (2018). They part the vertices at random, which keeps one edge in k for k solvers and
//! so suits only dense graphs. We part only one side at random and let the other choose its solver, or else the
//! partition follows the trees of a search. Repairing only what a batch broke is from Nowicki and Onak (2021).
//! Walking along a fractional matching is from Goel, Kapralov and Khanna (2010), whose walks are random and ours greedy.
//!
//! Their bounds on rounds assume that updates do not depend on the matching, and our clients delete the very pairs that
//! we publish. So we prove the bound at run time, and promise a number of rounds only by measurement.
//!
//! # Shortcuts
//!
//! - A graph of up to 16,384 edges is gathered whole, if it fits one solver, and so is solved exactly.
//! - Planting and harvesting a forest each sweep a cell's share of the graph in one step. `search::pace` makes the
//!   updates pay for that.
//! - No path through more than 64 pairs is flipped.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod budget;
mod cell;
mod cover;
mod forecast;
mod gather;
mod homes;
mod layout;
mod mail;
mod measure;
mod news;
mod records;
mod schedule;
mod search;
mod solver;
mod store;
mod storm;
mod summary;
mod table;
mod tally;
mod verdict;
mod weight;
mod word;

pub use layout::Side;
pub use measure::Matching;
pub use summary::{Summary, digest_term};
pub use table::Table;
