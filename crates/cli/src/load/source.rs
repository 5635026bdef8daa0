//! A file as a stream of updates.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use indicatif::ProgressBar;
use roundhouse_client::{Body, Definition, Graph, Update};
use tokio::sync::mpsc;

use super::columns::Choice;
use super::csv::Dialect;
use super::input;
use crate::graphs::define;

/// Further bad rows are only counted.
const BAD_ROWS_NAMED_MAX: u64 = 20;

/// Which updates to make of which file.
#[derive(Clone, clap::Args)]
pub struct Source {
    /// CSV, gzipped CSV or Parquet, told apart by their first bytes. `-` is standard input.
    file: PathBuf,
    /// The graph to change.
    #[arg(long, default_value = "compat")]
    pub graph: Graph,
    /// Creates the graph with this measure, such as matching or betweenness, unless it exists already.
    #[arg(long, value_name = "MEASURE", requires = "graph")]
    create: Option<String>,
    /// Gives the matching that is created weights, as --weight does too.
    // It is `create --weighted`, which graphs.rs explains, as does journal/matching-priced.md.
    #[arg(long, requires = "create")]
    weighted: bool,
    #[command(flatten)]
    choice: Choice,
    #[command(flatten)]
    dialect: Dialect,
    /// Leaves out this many rows at the start, such as those that an earlier load saved. A header is not a row.
    #[arg(long, default_value_t = 0, value_name = "ROWS")]
    pub skip: u64,
    /// Leaves out the rows that are no valid update, and names them. Without it, the first such row ends the load.
    // A file with a few bad rows then loads in one go. It is off because the graph would lack rows that the file has. Turn it
    // on when you have seen the bad rows, and can do without them. The gain was not measured. See journal/loading.md.
    #[arg(long)]
    skip_bad_rows: bool,
}

/// A row's update, or `None` for a bad row that is left out. That keeps its place, as `--skip` and `--settle` count rows.
pub type Row = Option<Update>;

impl Source {
    /// What the graph is to be, if the user has said so.
    pub fn asked_definition(&self) -> Option<Definition> {
        self.create.clone().map(|measure| define(measure, self.weighted || self.choice.has_weight()))
    }

    /// What the graph is, as far as that can be told without a cluster.
    pub fn likely_definition(&self) -> Result<Definition> {
        let definition = self.asked_definition().or_else(|| self.graph.first_definition());
        definition.with_context(|| format!("say what kind of graph {} is with --create", self.graph))
    }

    /// Reads on a thread of its own. Nothing waits for that, since it may be stuck on a quiet pipe.
    pub fn start(self, definition: Definition, progress: ProgressBar) -> mpsc::Receiver<Result<Row>> {
        let (queue, rows) = mpsc::channel(2 * Body::UPDATES_MAX);
        std::thread::spawn(move || {
            let (weak_queue, name) = (queue.downgrade(), self.file.display().to_string());
            let fail = move |error: anyhow::Error| {
                drop(weak_queue.upgrade().map(|queue| queue.blocking_send(Err(error.context(name.clone())))));
            };
            report_panics(fail.clone());
            let say = |words| progress.suspend(|| remark!("{words}"));
            self.read(&definition, &progress, say, |row| queue.blocking_send(Ok(row)).is_ok()).unwrap_or_else(fail);
        });
        rows
    }

    /// Hands the rows to `take` in order, until it says no, the file ends or an error ends the load.
    /// `say` is told how the columns are taken.
    pub fn read(
        &self,
        definition: &Definition,
        progress: &ProgressBar,
        say: impl FnOnce(String),
        mut take: impl FnMut(Row) -> bool,
    ) -> Result<()> {
        let mut table = input::open(&self.file, &self.dialect, progress)?;
        if table.heading().is_empty() && self.skip == 0 {
            return Ok(());
        }
        let layout = self.choice.layout(table.heading(), definition)?;
        table.select(&layout)?;
        say(layout.describe(table.heading(), self.graph));
        for skipped in 0..self.skip {
            anyhow::ensure!(table.advance()?, "it has only {skipped} rows to skip");
        }
        let mut bad_count = 0;
        while table.advance()? {
            let row = match layout.update(&*table).with_context(|| table.place()) {
                Err(error) if self.skip_bad_rows => {
                    bad_count += 1;
                    if bad_count <= BAD_ROWS_NAMED_MAX {
                        progress.suspend(|| remark!("left out {error:#}"));
                    }
                    None
                }
                update => Some(update?),
            };
            if !take(row) {
                break;
            }
        }
        Ok(())
    }
}

/// Has a panic of this thread reported to `fail`, and the thread then stand still.
///
/// The Parquet library panics on some damaged files. That would end the process before it has said what is saved.
fn report_panics(fail: impl Fn(anyhow::Error) + Send + Sync + 'static) {
    let (reader, usual) = (std::thread::current().id(), std::panic::take_hook());
    std::panic::set_hook(Box::new(move |panic| {
        if std::thread::current().id() != reader {
            return usual(panic);
        }
        fail(anyhow!("it is damaged: {}", panic.payload_as_str().unwrap_or_default()));
        loop {
            std::thread::park();
        }
    }));
}
