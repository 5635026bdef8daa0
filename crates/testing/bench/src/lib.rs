//! `roundhouse bench` and `roundhouse demo`: load through the public API alone, as any client could send it.
//!
//! A run has three parts. `drive` loads a graph, streams updates at a fixed rate whatever the cluster does, and only
//! records what happens. `verify` then replays that record on the reference, so checking takes no CPU from the
//! cluster while it is timed. `report` turns a record that passed into figures; one that failed gets none.
//!
//! ```
//! use clap::{Args, FromArgMatches};
//!
//! let command = roundhouse_bench::Args::augment_args(clap::Command::new("bench"));
//! let line = "bench dense --edges 50M --nodes 128 --rate 500k --duration 60s --fault kill,pause --json";
//! let args = roundhouse_bench::Args::from_arg_matches(&command.get_matches_from(line.split(' '))).unwrap();
//! assert_eq!((args.graph.edges, args.rate), (50_000_000, 500_000));
//! // Then: roundhouse_bench::run(args)
//! ```

#[macro_use(remark, say)]
extern crate roundhouse_cli;

mod archive;
mod args;
mod bench;
pub mod demo;
mod drive;
mod local;
mod neighbours;
mod record;
mod report;
mod routes;
mod runtime;
mod target;
mod verify;
mod writes;

pub use archive::ArchiveArgs;
pub use args::{Args, ClaimArgs, ClusterArgs, FaultArgs, GraphArgs, ReaderArgs, parse_count};
pub use bench::run;
pub use neighbours::NeighbourArgs;
pub use routes::RoutesArgs;
