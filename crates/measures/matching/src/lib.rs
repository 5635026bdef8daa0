//! A near-heaviest bipartite matching with capacities, repaired in five exchanges a batch.
//!
//! ```
//! use std::sync::Arc;
//!
//! use roundhouse_matching::{Matching, Summary, Table};
//! use roundhouse_model::{Batch, Grid, Update};
//! use roundhouse_rounds::{Lockstep, Setup};
//!
//! let setup = Setup { seed: 7, grid: Grid::new(2, 2), cell_bytes_max: 44 << 20, epsilon_thousandths: 100 };
//! let mut grid = Lockstep::new(Arc::new(Matching::new(setup).weighted(true)));
//! grid.run(Batch(1), &[Update::weighted(1, 10, 900)]);
//!
//! // Load 2 can only go with carrier 10, so load 1 moves over to carrier 11, although that pays less.
//! let job = grid.run(Batch(2), &[Update::weighted(2, 10, 500), Update::weighted(1, 11, 700)]);
//! let summary = Summary::decode(&job.outcome.summary).unwrap();
//! assert_eq!((summary.size, summary.weight, job.exchanges), (2, 1200, 5));
//! assert!(grid.entries(Table::PairsByLeft as u8).any(|pair| pair == (1, 11, 700)));
//! ```
//!
//! A second [`Method`], an auction whose jobs take two exchanges, is described in the module `auction`.
//!
//! # The method
//!
//! Left vertices are *loads*, and right ones *carriers*. An edge lives in the cell where its load's row meets its carrier's
//! column (`layout`), and a cell talks only to its row and its column. It knows its own edges, and has a copy of the state of
//! their ends (`store`, `homes`). A graph without weights is the case in which all weights are 1.
//!
//! It is a primal-dual method, in four parts.
//!
//! 1. **Prices.** Every vertex has a price, kept warm by half-steps of Sinkhorn's algorithm (`prices`). An edge is *tight* if
//!    its weight is about the sum of its ends' prices. Good matchings use tight edges.
//! 2. **A certificate.** From the prices the cells keep a feasible solution of the dual problem (`store::duals`), whose value
//!    bounds every matching. A free vertex with a high price is a share of the gap between the weight and that bound.
//! 3. **A sample.** Those vertices invite their tightest neighbours, and these their partners (`search`). The best few edges
//!    of all of them are sampled (`sample`), and gathered at solvers that have no vertex in common (`partition`, `collector`).
//! 4. **Solvers.** Each finds the best matching of its share by min-cost flow (`solver`, `flow`). That compresses rounds: what
//!    an auction would do in dozens of exchanges takes none. It also prefers tight edges, so a load with few options displaces
//!    one with many, which the next job places. A path that is too long for any sample is thus walked in pieces.
//!
//! Every job has the same steps (`job`, `steps`):
//!
//! | exchange | the pairs | what rides along |
//! |---|---|---|
//! | 1 | those that updates broke, to their rows and columns (`news`) | new copies to homes; quotes for carriers; roots |
//! | 2 | the sample, along the rows to collectors | claims; carriers' prices; invitations |
//! | 3 | the same, along one column to solvers | claims; quotes for loads; invitations |
//! | 4 | the solvers' changes, across to their vertices' lines | loads' prices; invitations |
//! | 5 | the same, along those lines | invitations |
//!
//! Totals ride on every message (`tally`), so the cells decide alike with no coordinator. Exchanges 2 to 5 are a *pass*. It is
//! repeated after a storm of deletions, or while the solvers are full. If the bound is not yet proved, or the weight has stalled far
//! below it, an audit takes one more exchange and chooses the sample of a further pass. Exchange 1 is repeated until all is announced.
//! A claim is an edge that the solver must take if it can (`claims`).
//!
//! # What holds
//!
//! - **Valid.** A load goes to one solver, with its pair. A carrier's spare places go to one. So solvers cannot collide.
//!   Every vertex's home checks that all the same (`news`).
//! - **Within 2+ε.** A job ends only when the bound is at most (2+ε) times the weight. If the prices are too stale for that, it
//!   takes the pairs' own weights as dual values, which greedy steps always bring within a factor of two (`audit`).
//! - **Steady.** A solver's changes are dropped unless they raise its weight, or a claim or a lower capacity forces them.
//! - **Bounded.** Everything that is sent has a quota (`budget`), and every queue is one bit a vertex.
//! - **Repeatable.** Every choice is a hash of the seed, the batch and the item. Work is counted, and never timed.
//!
//! # The papers, and where we depart from them
//!
//! Round compression is from Czumaj, Łącki, Mądry, Mitrović, Onak and Sankowski (2018) and from Ghaffari, Gouleakis,
//! Konrad, Mitrović and Rubinfeld (2018). They part all vertices at random, where we let a load choose its solver and keep a
//! search tree together. Repairing only what a batch broke is from Nowicki and Onak (2021). The prices are those of
//! proportional allocation, by Agrawal, Mirrokni and Zadimoghaddam (2018), with a temperature for each edge.
//!
//! Their bounds on rounds assume that updates do not depend on the matching, and our clients delete the very pairs that
//! we publish. So we prove the bound at run time, and promise a number of rounds only by measurement.
//!
//! # Shortcuts
//!
//! - A graph that fits one solver is sampled whole, if it has only a few thousand edges or is largely new.
//! - Only one column of cells solves in a pass, or two in a flood, as a row or a column could not hear of many more changes anyway.
//! - A solver cuts a search short when it has used its share of the work.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod applied;
mod auction;
mod audit;
mod budget;
mod cell;
mod charged;
mod claims;
mod collector;
mod flow;
mod forecast;
mod gauge;
mod homes;
mod job;
mod layout;
mod mail;
mod measure;
mod messages;
mod money;
mod named;
mod news;
mod pace;
mod partition;
#[cfg(feature = "planted-bugs")]
pub mod planted;
mod prices;
mod probe;
mod sample;
mod search;
mod solver;
mod steps;
mod store;
mod summary;
mod table;
mod tally;
mod weight;
mod word;

pub use layout::Side;
pub use measure::{Matching, Method};
pub use summary::{Summary, digest_term};
pub use table::Table;
