//! Reading a cluster while the benchmark loads it, so that a run at full size is judged like any other.
//!
//! Our own writers stay out, as the benchmark checks its answers too and must know every write. It hands over what it
//! sent and the receipts that it got, and those join the record.

use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use fastrand::Rng;
use serde::Deserialize;

use super::remote::Elsewhere;
use crate::answers::Receipt;
use crate::clients::{Session, Witness, await_healthy, await_published, await_whole_matching, under_readers};
use crate::record::{Answer, Event, Exchange, Graph, Request, Sample, Spelling, Write, map_lines};

/// A whole matching may have tens of millions of pairs.
const STREAM_TIMEOUT: Duration = Duration::from_secs(120);
/// The benchmark's times come by way of the wall clock. Widening them by this much keeps their order with ours certain.
const CLOCK_SLACK_US: u64 = 50_000;
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// A benchmark that is about to start on this machine.
#[derive(Clone, Debug, Args)]
pub struct Beside {
    /// The cluster that it will load.
    #[command(flatten)]
    pub cluster: Elsewhere,
    /// The file that `roundhouse bench --writes` leaves when it is done.
    #[arg(long)]
    pub writes: PathBuf,
    /// The seed of the reads.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Leaves `routes` unread, because another benchmark writes to it.
    #[arg(long)]
    pub without_routes: bool,
    /// Reads the graph of `planted --weighted`, which must have been loaded, in place of `compat`.
    #[arg(long)]
    pub weighted: bool,
}

/// One line of that file.
#[derive(Deserialize)]
struct Line {
    sample: Option<Sample>,
    #[serde(flatten)]
    saved: Option<Saved>,
}

/// A write of the benchmark.
#[derive(Deserialize)]
struct Saved {
    graph: String,
    due_unix_us: u64,
    saved_unix_us: u64,
    receipt: serde_json::Value,
    csv: String,
}

impl Saved {
    fn graph(&self) -> Graph {
        if self.graph == "routes" { Graph::Routes } else { Graph::Compat }
    }
}

/// Reads until the benchmark is done, waits for the cluster to heal, and leaves the record of both for the judge.
pub fn record_beside(beside: &Beside) -> Result<()> {
    ensure!(!beside.writes.exists(), "{} is left from another run", beside.writes.display());
    let mut rng = Rng::with_seed(beside.seed);
    let graphs = if beside.without_routes { vec![Graph::Compat] } else { vec![Graph::Compat, Graph::Routes] };
    let matching = if beside.weighted { "weighted" } else { "compat" };
    let mut session = beside.cluster.join(graphs, matching, &mut rng)?.0;
    session.stream_timeout = STREAM_TIMEOUT;
    under_readers(&session, &mut rng, || {
        while !beside.writes.exists() {
            thread::sleep(LOOK_EVERY);
        }
    });
    // The receipts come first, so that we know what has to be published. The rest can wait until the cluster is gone.
    let are_samples = map_lines(&beside.writes, |line: Line| {
        let Some(saved) = line.saved else { return Ok(true) };
        let name = saved.graph.as_str();
        ensure!(
            [matching, "routes"].contains(&name),
            "the benchmark wrote to `{name}`, but `{matching}` was read: see --weighted"
        );
        session.learn_saved(saved.graph(), Receipt::deserialize(&saved.receipt)?.batch);
        Ok(false)
    })?;
    ensure!(!beside.weighted || are_samples.contains(&true), "of the graphs with weights, only planted can be judged");
    // A wait that fails is in the record, and so is for the judge to report.
    if await_healthy(&session, Witness::Every, || ()) && await_published(&session) {
        await_whole_matching(&session, &mut rng);
    }
    eprintln!("the cluster is no longer needed");
    map_lines(&beside.writes, |line| adopt(&session, line))?;
    session.finish()
}

fn adopt(session: &Session, line: Line) -> Result<()> {
    if let Some(sample) = line.sample {
        session.note(&Event::Sample(sample));
        return Ok(());
    }
    let saved = line.saved.context("a line is neither a write nor a sample")?;
    let updates = saved.csv.lines().map(str::parse).collect::<Result<_>>()?;
    session.note(&Event::Exchange(Exchange {
        gateway: 0,
        sent_us: session.clock_us_at(saved.due_unix_us - CLOCK_SLACK_US),
        done_us: session.clock_us_at(saved.saved_unix_us + CLOCK_SLACK_US),
        request: Request::Write(Write { graph: saved.graph(), sender: None, spelling: Spelling::Csv, updates }),
        outcome: Ok(Answer { status: 200, body: saved.receipt.to_string(), ..Answer::default() }),
    }));
    Ok(())
}
