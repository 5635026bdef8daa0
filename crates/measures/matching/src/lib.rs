//! A near-heaviest bipartite matching with capacities, kept current in two exchanges a batch.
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
//! assert_eq!((summary.size, summary.weight, job.exchanges), (2, 1200, 4));
//! assert!(grid.entries(Table::PairsByLeft as u8).any(|pair| pair == (1, 11, 700)));
//! ```
//!
//! # The method
//!
//! Left vertices are *loads*, and right ones *carriers*. An edge lives in the cell where its load's row meets its carrier's
//! column (`layout`), and a cell talks only to its row and its column (`mail`). It knows its own edges, and has a copy of the state of
//! their ends (`store`, `homes`). A graph without weights is the case in which all weights are 1.
//!
//! The cells run an auction that goes on from batch to batch. A free load bids with a seeded sample of its best edges. A column gathers
//! those bids, and each of its cells plays as many phases of the auction among them as it takes, all within one round. The prices
//! that come of this are also the proof: their sum bounds every matching.
//!
//! A job applies its batch, takes the auction two exchanges further, and publishes the pairs as soon as they are proved within 2+ε.
//! So a load that a batch frees may get its pair a result or two later. Under manual batches, a job goes on until its own batch is repaired.
//! A graph of a few thousand edges is gathered whole and solved exactly (`flow`), in four exchanges.
//!
//! The module `auction` follows one load through all that, and says why each promise holds. `budget` has every figure about memory.
//!
//! `filter` stands between the auction and its readers, to keep P10. Two other methods share the grid and the facts. `exact` solves a
//! graph that fits one cell. `blocks` takes that solver to any grid. It is retired, and stays for format 17: see `journal/blocks.md`.
//!
//! # The papers, and where we depart from them
//!
//! The auction is Bertsekas's (1988), and its reverse is from Bertsekas, Castañon and Tsaknakis (1993). They lower the step as they go
//! and then stop. Our graph never stops changing, so the step follows how much the weights differ.
//!
//! Round compression is from Czumaj, Łącki, Mądry, Mitrović, Onak and Sankowski (2018) and from Ghaffari, Gouleakis,
//! Konrad, Mitrović and Rubinfeld (2018). They part all vertices at random, where we let a load choose the column that offers it most.
//! Repairing only what a batch broke is from Nowicki and Onak (2021).
//!
//! Their bounds on rounds assume that updates do not depend on the matching, and our clients delete the very pairs that
//! we publish. So we prove the bound at run time, and promise a number of rounds only by measurement.
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod applied;
mod auction;
mod blocks;
mod budget;
mod charged;
mod claims;
mod exact;
mod facts;
mod filter;
mod flow;
mod forecast;
mod groups;
mod homes;
mod latent;
mod layout;
mod lists;
mod mail;
mod measure;
mod messages;
mod money;
mod named;
#[cfg(feature = "planted-bugs")]
pub mod planted;
mod prefetch;
mod probe;
mod settings;
mod solver;
mod store;
mod summary;
mod switch_cost;
mod table;
mod weight;
mod word;

pub use claims::Reason;
pub use layout::Side;
pub use settings::{Batching, Blocks, Exact, Filter, Matching};
pub use summary::{Exactness, Summary, digest_term};
pub use table::Table;
