//! Following a graph's results into a destination.
//!
//! The cluster keeps a result for only a minute, and a destination may have been away for longer, or been edited, or been
//! written from another cluster. So nothing rests on a saved position. A session begins by reading the pairs that the
//! destination holds. It uses the cluster's lists of changes only while they lead to the digest of the new matching.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use roundhouse_client::{At, Batch, Client, Definition, Error, Id, Matching, Score, digest_after};
use serde_json::value::RawValue;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::Context;
use crate::graphs::Graph;
use crate::sessions::{Retries, fatal};

pub type Pair = roundhouse_client::Pair<Id>;
pub type Change = roundhouse_client::Change<Pair>;
pub type Betweenness = roundhouse_client::Betweenness<Score<Id>>;

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// Which results to write.
#[derive(clap::Args)]
pub struct ResultFlags {
    /// The graph whose results are written.
    #[arg(long, default_value = "compat")]
    pub graph: String,
    /// For betweenness: how many of the top vertices.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    top: u16,
    /// The least time between two results. Those in between are skipped, and their changes merged.
    #[arg(long, default_value = "200ms", value_parser = humantime::parse_duration)]
    interval: Duration,
}

/// One session with a destination, which no other connector writes to meanwhile.
pub trait Sink {
    /// Waits until that is so.
    async fn await_turn(&mut self) -> Result<()> {
        Ok(())
    }
    /// Fails if the destination may no longer be as this session left it. In a quiet graph, no write would find that out.
    async fn check(&mut self) -> Result<()>;
    /// The pairs that it holds.
    async fn pairs(&mut self) -> Result<HashSet<Pair>>;
    /// Applies `changes`, whose removals come first, in one step. It then holds `matching`.
    async fn write_changes(&mut self, matching: &Matching, changes: &[Change]) -> Result<()>;
    /// Replaces the top vertices in one step. Only the `published` text has every digit of a cost.
    async fn write_top(&mut self, top: &Betweenness, published: &RawValue) -> Result<()>;
}

impl ResultFlags {
    /// Writes results to one session after another, of those that `open` gives.
    pub async fn follow<S: Sink>(&self, context: &Context, open: impl AsyncFn(&Graph) -> Result<S>) -> Result<()> {
        let graph = self.find(context).await?;
        let context = &Context { client: context.client.on(graph.id), ..context.clone() };
        let (mut first, mut retries) = (Some((open(&graph).await?, graph)), Retries::new(&context.metrics));
        loop {
            let session = async {
                let (sink, graph) = match first.take() {
                    Some(first) => first,
                    None => {
                        let graph = self.find(context).await?;
                        (open(&graph).await?, graph)
                    }
                };
                self.session(Follower {
                    context,
                    client: context.client.with_ids(),
                    graph: &graph,
                    sink,
                    written: None,
                })
                .await
            };
            let outcome = session.await;
            if let Some(error @ Error::Refused { status: 401 | 403, .. }) =
                outcome.as_ref().err().and_then(|error| error.downcast_ref())
            {
                fatal!("cannot read {}: {error}", self.graph);
            }
            retries.outlast(outcome).await?;
        }
    }

    async fn find(&self, context: &Context) -> Result<Graph> {
        let graph = Graph::find(&context.client, &self.graph).await?;
        let Definition { measure, .. } = &graph.definition;
        ensure!(["matching", "betweenness"].contains(&measure.as_str()), "the results of {measure} cannot be written");
        Ok(graph)
    }

    async fn session(&self, mut follower: Follower<'_, impl Sink>) -> Result<()> {
        follower.sink.await_turn().await?;
        tracing::info!("writing the results of {}", self.graph);
        let mut turns = interval(self.interval.max(Duration::from_millis(1)));
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut checked = Instant::now();
        loop {
            turns.tick().await;
            if checked.elapsed() >= CHECK_EVERY {
                follower.sink.check().await?;
                checked = Instant::now();
            }
            match follower.graph.definition.is_matching() {
                true => follower.write_matching().await?,
                false => follower.write_top(self.top.into()).await?,
            }
            follower.context.metrics.note_progress();
        }
    }
}

struct Follower<'a, S> {
    context: &'a Context,
    client: Client<Id>,
    graph: &'a Graph,
    sink: S,
    /// The batch that this session wrote last, and the digest of its pairs or else of its graph.
    written: Option<(Batch, u64)>,
}

impl<S: Sink> Follower<'_, S> {
    async fn write_matching(&mut self) -> Result<()> {
        let newest = self.client.matching(At::Latest).await?;
        if !self.is_news(newest.batch, newest.matching_digest) {
            return Ok(());
        }
        let (matching, changes) = match self.listed_changes(&newest).await? {
            Some(changes) => (newest, changes),
            None => self.compare().await?,
        };
        self.check_graph().await?;
        self.sink.write_changes(&matching, &changes).await?;
        self.note(matching.batch, matching.matching_digest, changes.len());
        Ok(())
    }

    /// The cluster's list of the changes since the last write, if it still has one, and that leads to `matching`.
    async fn listed_changes(&self, matching: &Matching) -> Result<Option<Vec<Change>>> {
        let Some((from, digest)) = self.written.filter(|&(from, _)| from < matching.batch) else { return Ok(None) };
        match self.client.all_changes(from, At::Exactly(matching.batch)).await {
            Ok((_, changes)) => {
                Ok((digest_after(digest, changes.iter().cloned()) == matching.matching_digest).then_some(changes))
            }
            Err(Error::Refused { status: 404 | 410, .. }) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// The newest matching, and the changes that lead there from what the destination holds.
    async fn compare(&mut self) -> Result<(Matching, Vec<Change>)> {
        // This comes first, as it may take longer than a result stays readable.
        let held = self.sink.pairs().await?;
        let matching = self.client.matching(At::Latest).await?;
        let (_, pairs) = self.client.all_pairs(At::Exactly(matching.batch)).await?;
        let changes = difference(held, pairs);
        tracing::info!("the destination is {} changes away from batch {}", changes.len(), matching.batch);
        Ok((matching, changes))
    }

    async fn write_top(&mut self, count: usize) -> Result<()> {
        let newest = self.client.betweenness(1, At::Latest).await?;
        if self.is_news(newest.batch, newest.graph_digest) {
            let published: Box<RawValue> = self.client.result("betweenness", count, At::Exactly(newest.batch)).await?;
            let top: Betweenness = serde_json::from_str(published.get())?;
            self.check_graph().await?;
            self.sink.write_top(&top, &published).await?;
            self.note(top.batch, top.graph_digest, top.top.len());
        }
        Ok(())
    }

    /// Fails if what has been read may be of a namesake, whose ids the destination was not opened for.
    async fn check_graph(&self) -> Result<()> {
        let now = Graph::find(&self.context.client, self.graph.name()).await?;
        ensure!(now.has_text_ids() == self.graph.has_text_ids(), "{} has been made again, with other ids", now.name());
        Ok(())
    }

    fn is_news(&self, batch: Batch, digest: u64) -> bool {
        let written = self.written.map_or(Batch(0), |(written, _)| written);
        self.context.metrics.lag.set(batch.0.saturating_sub(written.0) as i64);
        self.written != Some((batch, digest))
    }

    fn note(&mut self, batch: Batch, digest: u64, row_count: usize) {
        self.written = Some((batch, digest));
        self.context.metrics.batch.set(batch.0 as i64);
        self.context.metrics.updates.inc_by(row_count as u64);
    }
}

/// What leads from `held` to `wanted`, removals first.
fn difference(mut held: HashSet<Pair>, mut wanted: Vec<Pair>) -> Vec<Change> {
    wanted.retain(|pair| !held.remove(pair));
    held.into_iter().map(Change::Removed).chain(wanted.into_iter().map(Change::Added)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_score_is_read_with_every_digit() {
        for score in (1..1000).map(|number| f64::from(number) / 7e-3) {
            let read: Score<Id> = serde_json::from_str(&format!(r#"{{"vertex": 1, "score": {score}}}"#)).unwrap();
            assert_eq!(read.score.to_bits(), score.to_bits());
        }
    }
}
