//! `roundhouse load`.
//!
//! A thread reads rows and checks them by the gateway's own rules, and one producer sends them in order. So whatever
//! stops a load, what it saved is the file's first so many rows, and at most one request after them is in doubt.

mod columns;
mod csv;
mod input;
mod parquet;
mod report;
mod send;

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use roundhouse_client::{At, Body, Graph, Update};
use tokio::sync::mpsc;

use self::columns::Choice;
use self::csv::Dialect;
use self::report::{Doubt, Report};
use self::send::Sender;
use crate::connect::Connect;
use crate::write_json;

/// The flags of `roundhouse load`.
#[derive(clap::Args)]
pub struct Load {
    #[command(flatten)]
    source: Source,
    /// Repeats the request that an earlier load left in doubt, so that it is applied once. That load gave the value.
    #[arg(long, value_name = "REQUEST")]
    settle: Option<Doubt>,
    /// Returns only once a published result shows all the rows.
    #[arg(long)]
    wait: bool,
    /// Prints what was saved as JSON, also after a failure.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

/// Which updates to make of which file.
#[derive(Clone, clap::Args)]
struct Source {
    /// CSV, gzipped CSV or Parquet, told apart by their first bytes. `-` is standard input.
    file: PathBuf,
    /// The graph to change: compat or routes.
    #[arg(long, default_value = "compat", value_parser = graph_named)]
    graph: Graph,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    dialect: Dialect,
    /// Leaves out this many rows at the start, such as those that an earlier load saved. A header is not a row.
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    skip: u64,
}

fn graph_named(name: &str) -> Result<Graph> {
    [Graph::Compat, Graph::Routes].into_iter().find(|graph| graph.name() == name).context("it is compat or routes")
}

impl Load {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let (client, graph) = (self.connect.client()?, self.source.graph);
        let progress = ProgressBar::no_length().with_style(ProgressStyle::with_template("{spinner} {msg}")?);
        let (queue, rows) = mpsc::channel(2 * Body::UPDATES_MAX);
        let report = Report::new(graph, self.source.skip, self.settle);
        let mut sender = Sender::new(&client, graph, report, progress.clone())?;
        let (source, bar) = (self.source, progress.clone());
        // Nothing waits for this thread, since it may be stuck on a quiet pipe.
        std::thread::spawn(move || {
            if let Err(error) = source.read(&bar, |update| queue.blocking_send(Ok(update)).is_ok()) {
                drop(queue.blocking_send(Err(error.context(source.file.display().to_string()))));
            }
        });
        let outcome = sender.send_all(rows).await;
        progress.finish_and_clear();

        let mut report = sender.report;
        report.error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        let printed = if self.json { write_json(out, &report) } else { writeln!(out, "{report}") };
        let printed = printed.and_then(|()| out.flush());
        outcome?;
        if let (true, Some(batch)) = (self.wait, report.last_batch) {
            let shown = async {
                match graph {
                    Graph::Compat => client.matching(At::AtLeast(batch)).await.map(drop),
                    Graph::Routes => client.betweenness(1, At::AtLeast(batch)).await.map(drop),
                }
            };
            sender.stop.unless(shown).await.context("the rows are saved, but no result shows them yet")??;
        }
        Ok(printed?)
    }
}

impl Source {
    /// Hands the updates to `take` in order, until it says no, the file ends or a row is bad.
    fn read(&self, progress: &ProgressBar, mut take: impl FnMut(Update) -> bool) -> Result<()> {
        let mut table = input::open(&self.file, &self.dialect, progress)?;
        if table.heading().is_empty() && self.skip == 0 {
            return Ok(());
        }
        let layout = self.choice.layout(table.heading(), self.graph)?;
        table.select(&layout)?;
        for skipped in 0..self.skip {
            anyhow::ensure!(table.advance()?, "it has only {skipped} rows to skip");
        }
        while table.advance()? {
            if !take(layout.update(&*table).with_context(|| table.place())?) {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
