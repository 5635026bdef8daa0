//! `roundhouse load`.
//!
//! A thread reads rows and checks them by the gateway's own rules, and one producer sends them in order. So whatever
//! stops a load, what it saved is the file's first so many rows, and at most two requests after them are in doubt.

mod claims;
mod closed;
mod columns;
mod csv;
mod decimals;
mod directions;
mod edge_list;
mod first_line;
mod formats;
mod ids;
mod input;
mod layout;
mod lines;
mod lone;
mod matrix;
mod names;
mod numbers;
mod parquet;
mod preamble;
mod record;
mod repeats;
mod report;
mod requests;
mod second_header;
mod send;
mod sense;
mod source;
mod timetable;
mod twins;
mod vocabulary;
mod ways;

use std::io::Write;

use anyhow::{Context, Result, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use roundhouse_client::{At, Client, Decimal, Definition, Graph, Ids, NamedUpdate};

pub(crate) use self::claims::read_claims;
pub(crate) use self::csv::Dialect;
pub(crate) use self::ids::csv_ends;
use self::report::{Doubt, Report, StartOver};
use self::send::Sender;
use self::source::{Row, Source};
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
    // A read straight after the load then has its rows. It is off because they are safe before that, and under manual batches
    // the result waits for a close. Turn it on in a script that reads next. The gain was not measured. See journal/loading.md.
    #[arg(long)]
    wait: bool,
    /// Only reads the file and counts its rows, to find a bad one before any is saved. It needs no cluster.
    // It keeps a bad row from leaving a file half loaded. It is not part of every load, as a pipe cannot be read twice. Use it
    // first on a file that you do not trust. The gain was not measured. See journal/loading.md.
    #[arg(long, conflicts_with_all = ["settle", "wait"])]
    check: bool,
    /// Prints what was saved as JSON, also after a failure.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

impl Load {
    /// Hands the file's updates to `take`, up to the first bad row, and saves nothing.
    pub fn read(&self, mut take: impl FnMut(NamedUpdate)) -> Result<()> {
        let take = |row: Row| {
            row.update().cloned().into_iter().for_each(&mut take);
            true
        };
        self.source.read(&self.source.likely_definition()?, &ProgressBar::hidden(), drop, take).map(drop)
    }

    pub(crate) async fn run(self, out: &mut impl Write) -> Result<()> {
        if self.check { self.count(out).await } else { self.save(out).await }
    }

    async fn count(self, out: &mut impl Write) -> Result<()> {
        let [good, bad] = self.source.count().await?;
        Ok(match self.json {
            true => write_json(out, &serde_json::json!({ "good_rows": good, "bad_rows": bad })),
            false => writeln!(out, "Good rows: {}. Bad rows: {}. None is saved.", HumanCount(good), HumanCount(bad)),
        }?)
    }

    async fn save(self, out: &mut impl Write) -> Result<()> {
        let (client, graph) = (self.connect.client()?, self.source.graph);
        let progress = ProgressBar::no_length().with_style(ProgressStyle::with_template("{spinner} {msg}")?);
        let report = Report::new(graph, self.source.skip, self.settle);
        let mut sender = Sender::new(&client, graph, report, progress.clone())?;
        let outcome = async {
            let (definition, is_new) = sender.stop.unless(prepare(&client, &self.source)).await??;
            let (reader, runtime) = (client.on(graph), tokio::runtime::Handle::current());
            let has_claims = move || Ok(!is_new && runtime.block_on(reader.matching(At::Latest))?.claimed > 0);
            let is_file = self.source.can_be_read_twice();
            let had_updates = !is_new && sender.stop.unless(has_updates(&client, graph)).await??;
            if had_updates && is_file {
                let (source, definition) = (self.source.clone(), definition.clone());
                let deletes = sender.stop.unless(source.work_out(move |it| Ok(it.closed_ways(&definition)))).await??;
                sender.stop.unless(closed::ensure_none_saved(&client, graph, deletes)).await??;
            }
            let (mut rows, deletes) = self.source.start(definition.clone(), progress.clone(), has_claims);
            // A file without a good row has shown neither its ids nor its weights, so its graph might not suit the next one.
            if is_new {
                let first = sender.stop.unless(rows.recv()).await?;
                first.with_context(|| format!("the file has no rows, so the graph {graph} is not created"))??;
                sender.stop.unless(client.create_graph(graph, &definition)).await??;
            }
            let state = sender.stop.unless(client.graph_state(graph)).await??;
            let state = state.filter(|state| state.definition.rules() == definition.rules());
            sender.producer.keep_to(graph, state.context("the graph has been dropped")?.id);
            sender.send_all(rows, definition.rules(), is_file).await?;
            // A pipe can be judged only at its end.
            if had_updates && !is_file {
                sender.stop.unless(closed::ensure_none_saved(&client, graph, deletes.await?)).await??;
            }
            anyhow::Ok(definition)
        };
        let outcome = outcome.await;
        progress.finish_and_clear();

        let mut report = sender.report;
        report.error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        report.must_start_over = outcome.as_ref().is_err_and(|error| error.is::<StartOver>());
        let printed = if self.json { write_json(out, &report) } else { writeln!(out, "{report}") };
        let printed = printed.and_then(|()| out.flush());
        let definition = outcome?;
        if let (true, Some(batch)) = (self.wait, report.last_batch) {
            let client = client.on(graph);
            let shown = client.headline(&definition.measure, At::After(batch));
            match sender.stop.unless(shown).await.context("the rows are saved, but no result shows them yet")? {
                Err(error) if error.shows_loss_before(1) => {
                    return Err(error).context("rows that were reported as saved may be lost: load them all again");
                }
                shown => shown?,
            };
        } else if self.wait {
            sender.stop.unless(all_shown(&client, graph)).await.context("no result shows the skipped rows yet")??;
        }
        Ok(printed?)
    }
}

async fn has_updates(client: &Client, graph: Graph) -> Result<bool> {
    Ok(client.graph_state(graph).await?.is_some_and(|state| state.saved_updates > 0))
}

/// Returns once a result shows all that `graph` has saved by now, such as the rows of an earlier load.
async fn all_shown(client: &Client, graph: Graph) -> Result<()> {
    ensure!(client.shows_all_saved(graph).await?, "the graph has been dropped");
    Ok(())
}

/// What the graph is, and whether it is yet to be created.
async fn prepare(client: &Client, source: &Source) -> Result<(Definition, bool)> {
    let graph = source.graph;
    if let Some(mut definition) = source.asked_definition() {
        let existing = client.definition(graph).await?;
        let is_new = existing.is_none();
        definition.max_bytes = existing.as_ref().and_then(|existing| existing.max_bytes);
        if source.may_choose_ids() {
            definition.ids = match &existing {
                Some(existing) => existing.ids,
                None => choose_ids(source.clone(), definition.clone()).await?,
            };
        }
        if definition.weighted && definition.decimals.is_none() {
            match existing {
                Some(existing) => definition.decimals = existing.decimals,
                None => definition.decimals = choose_decimals(source.clone(), definition.clone()).await?,
            }
        }
        if !is_new {
            // That fails if it has another definition.
            client.create_graph(graph, &definition).await?;
        }
        return Ok((definition, is_new));
    }
    let advice = || format!("there is no graph {graph}: add --create matching or --create betweenness to make it");
    client.definition(graph).await?.with_context(advice).map(|definition| (definition, false))
}

/// Looks through the file, and says what it has found.
async fn choose_ids(source: Source, definition: Definition) -> Result<Ids> {
    let name = source.work_out(move |source| Ok(source.first_name(&definition))).await?;
    name.iter().for_each(|name| {
        remark!("The ids are not all plain numbers, as `{name}` shows, so the graph gets --ids text.")
    });
    Ok(if name.is_some() { Ids::Text } else { Ids::Number })
}

/// Likewise.
async fn choose_decimals(source: Source, definition: Definition) -> Result<Option<u8>> {
    let Some(places) = source.work_out(move |source| source.decimals_needed(&definition)).await? else {
        return Ok(None);
    };
    let most = Decimal::of(u32::MAX, places);
    remark!(
        "The weights have fractions, so the graph gets --decimals {places}: they are rounded to that, and at most {most}."
    );
    Ok(Some(places))
}

#[cfg(test)]
mod tests;
