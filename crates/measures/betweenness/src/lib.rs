//! The most central vertices and edges of a changing weighted graph, in a few rounds a batch.
//!
//! A round for each hop would be thousands of rounds on a road network, so the hops are compressed away:
//!
//! 1. Edges are stored by hash. Their copies are sorted into regions, along an order in which neighbours are close.
//! 2. One sample vertex is drawn from each of a few thousand slices of that order.
//! 3. Each region eliminates its inner vertices, keeping distances and numbers of shortest paths. Only the regions that
//!    a batch touched are done again.
//! 4. One cell, or a few, gather the small core that is left, and find the flows between the samples by a hierarchy of it.
//!    If that does not fit, every cell gathers the core, and searches from its share of the samples.
//! 5. The flows go back through the eliminations, which gives every vertex a score, and one cell picks the best.
//!
//! Up to 4,096 vertices all are sources, and the scores are exact. Such a job mostly takes three exchanges. Up to about
//! 2,000 edges it takes one, as does any job that changes nothing. A graph that does not contract is searched as it is,
//! by every cell alone and with the help of its disk: a small world between random pairs, and a grid from random sources.
//! Pairs are retained, and after a small batch one cell searches again just those that it can have affected.
//!
//! In a directed graph each sampled source is searched forward and backward, which is what one search does in an undirected
//! graph. So the estimates and their bounds are the same for both.
//!
//! A graph with demand counts the amounts that its clients set, and not all pairs. They are sent exactly, over a
//! hierarchy of the whole graph if one cell has the room, and else by a search from every origin.
//! A [`WhatIf`] does the same outside the cells, for a graph with some updates and without them.
//!
//! | modules, in the order to read them | |
//! |---|---|
//! | `measure`, `cell`, `link` | what the runtime sees, and how a job comes to be straight-line code |
//! | `share`, `store`, `directory`, `layout` | what a cell keeps between jobs, and which cell keeps what |
//! | `job`, `census` | one job, and how all cells choose the same way to search |
//! | `order`, `regions`, `gathered`, `flow` | the five steps above |
//! | `hierarchy` | flows between many origins and many destinations, in memory |
//! | `plain`, `paged` | graphs that are searched as they are, and arrays that overflow to the disk |
//! | `estimate`, `ranking`, `margin`, `scores`, `summary` | the result |
//! | `room`, `weight`, `allowance`, `effort` | the limits of memory and of work |
//! | `count`, `fold`, `queue`, `table`, `way` | small structures whose size is known |
//!
//! ```
//! use std::sync::Arc;
//!
//! use roundhouse_betweenness::{Betweenness, RANKING_TABLE, Rank, Ranked, Summary};
//! use roundhouse_model::{Batch, Grid, Update};
//! use roundhouse_rounds::{Lockstep, Setup};
//!
//! let setup = Setup { seed: 7, grid: Grid::new(1, 3), cell_bytes_max: 28 << 20, epsilon_thousandths: 100 };
//! let mut cells = Lockstep::new(Arc::new(Betweenness::new(setup)));
//! let report = cells.run(Batch(1), &[Update::insert(10, 20), Update::insert(20, 30)]);
//! assert_eq!(Summary::decode(&report.outcome.summary).unwrap().vertices, 3);
//!
//! // Two of the six ordered pairs pass through the middle.
//! let values: Vec<u64> = cells.table(RANKING_TABLE).map(|(_, value)| value).collect();
//! let best = Ranked::from_view(&values).next().unwrap();
//! assert!(best.vertex == 20 && (best.score - 1.0 / 3.0).abs() < 1e-12);
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod allowance;
mod cell;
mod census;
mod count;
mod directory;
mod effort;
mod estimate;
mod flow;
mod fold;
mod gathered;
mod hierarchy;
mod job;
mod layout;
mod link;
mod margin;
mod measure;
mod named;
mod order;
mod paged;
mod place;
mod plain;
mod queue;
mod ranking;
mod regions;
mod room;
mod scores;
mod share;
mod store;
mod summary;
mod table;
mod way;
mod weight;

pub use effort::Effort;
pub use measure::Betweenness;
pub use plain::{AllNames, Comparison, Shift, SomeNames, Version, WhatIf};
pub use ranking::{RANKING_CELL, RANKING_TABLE, RANKS_MAX, Rank, Ranked, RankedEdge};
pub use scores::{EDGE_SCORE_TABLES, SCORE_TABLES, score_key};
pub use store::{CLOSED_TABLE, DEMAND_TABLE};
pub use summary::{Freight, Method, Summary};
