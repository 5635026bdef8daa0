//! The commands that are clients of a running cluster. Each prints for people, or with `--json` for programs.
//!
//! ```no_run
//! use clap::Parser;
//! use roundhouse_cli::Command;
//!
//! Command::parse_from(["roundhouse", "load", "edges.csv.gz", "--dir", "/tmp/freight"]).run()?;
//! # anyhow::Ok(())
//! ```

#[macro_use]
mod words;

mod claims;
pub mod config;
mod connect;
mod doubt;
mod dropped;
mod edges;
mod graphs;
mod load;
mod nodes;
mod prices;
mod results;
mod status;
mod ticks;
mod watch;
mod what_if;

use std::io::{self, BufWriter, Write};

use anyhow::Result;
pub use connect::{Connect, explain_silence};

/// A command, with its flags.
#[derive(clap::Parser)]
pub enum Command {
    /// Lists the graphs.
    Graphs(graphs::ListGraphs),
    /// Creates an empty graph, unless it exists already.
    Create(graphs::CreateGraph),
    /// Changes how much memory a graph may take.
    Quota(graphs::SetQuota),
    /// Drops a graph. For a day, `undrop` brings it back.
    Drop(graphs::DropGraph),
    /// Lists the dropped graphs that can be brought back.
    Dropped(dropped::ListDropped),
    /// Brings back the last dropped graph of a name, with its edges, capacities, claims and sources.
    Undrop(dropped::Undrop),
    /// Removes the dropped graphs of a name from the disks. This cannot be undone.
    Purge(dropped::Dropped),
    /// Saves the edges, capacities or claims in a file: CSV, Parquet or another format.
    Load(Box<load::Load>),
    /// Says how a cluster is, and fails if it is not healthy.
    Status(status::ShowStatus),
    /// Lists the nodes, with their ids, roles, versions and memory.
    Nodes(nodes::ListNodes),
    /// Prints the matching's summary, one vertex's partner, or all the pairs, claims or prices.
    Matching(results::ShowMatching),
    /// Books a pair, which then stays in the matching. It fails if the claim is refused.
    Claim(claims::MakeClaim),
    /// Books the pairs of a table in one request, and prints what became of each.
    ClaimMany(ticks::ClaimMany),
    /// Ends an offer and keeps its pair apart for a while, unless another owner holds it.
    Decline(claims::Decline),
    /// Ends a claim.
    Release(claims::Booking),
    /// Prints one vertex's heaviest edges.
    Edges(edges::ShowEdges),
    /// Prints the most central vertices.
    Top(results::ShowTop),
    /// Prints what some updates would do to a graph of betweenness, and saves nothing.
    WhatIf(what_if::AskWhatIf),
    /// Follows the matching as it changes.
    Watch(watch::Watch),
}

impl Command {
    /// Runs it, with its answer on standard output.
    pub fn run(self) -> Result<()> {
        let out = &mut BufWriter::new(io::stdout().lock());
        let outcome = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            match self {
                Self::Graphs(list) => list.run(out).await,
                Self::Create(create) => create.run(out).await,
                Self::Quota(quota) => quota.run(out).await,
                Self::Drop(drop) => drop.run(out).await,
                Self::Dropped(list) => list.run(out).await,
                Self::Undrop(undrop) => undrop.run(out).await,
                Self::Purge(dropped) => dropped.purge(out).await,
                Self::Load(load) => load.run(out).await,
                Self::Status(status) => status.run(out).await,
                Self::Nodes(list) => list.run(out).await,
                Self::Matching(matching) => matching.run(out).await,
                Self::Claim(claim) => claim.run(out).await,
                Self::ClaimMany(claims) => claims.run(out).await,
                Self::Decline(decline) => decline.run(out).await,
                Self::Release(booking) => booking.release(out).await,
                Self::Edges(edges) => edges.run(out).await,
                Self::Top(top) => top.run(out).await,
                Self::WhatIf(top) => top.run(out).await,
                Self::Watch(watch) => watch.run(out).await,
            }
        });
        match outcome.and_then(|()| Ok(out.flush()?)) {
            // A reader such as `head` has seen enough.
            Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => Ok(()),
            outcome => outcome,
        }
    }
}

fn write_json(out: &mut impl Write, value: &impl serde::Serialize) -> io::Result<()> {
    serde_json::to_writer(&mut *out, value)?;
    writeln!(out)
}
