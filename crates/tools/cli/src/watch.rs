//! `roundhouse watch`.
//!
//! It asks for the latest result again and again, instead of subscribing. A person wants fewer lines than there are
//! batches, and a plain read fails where a subscription to a gateway that is cut off would only fall quiet. But one
//! vertex is followed by a subscription, so that none of its changes is missed.

use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use roundhouse_client::{
    At, Batch, Change, Client, Error, Graph, Id, Matching, Pair, Vertex, VertexId, VertexNews, digest_after,
};
use serde::Serialize;

use crate::connect::Connect;
use crate::results::write_summary;
use crate::write_json;

/// The batch that was printed last, and the digest of its pairs.
type Shown = (Batch, u64);

/// The flags of `roundhouse watch`.
#[derive(clap::Args)]
pub struct Watch {
    /// The graph.
    #[arg(long, default_value = "compat")]
    graph: Graph,
    /// Prints the pairs too: all of them at first, and then those that have left and joined.
    #[arg(long)]
    changes: bool,
    /// Prints only the pairs of this left vertex, whenever they change.
    #[arg(long, value_name = "ID", conflicts_with_all = ["right", "every"])]
    left: Option<Id>,
    /// The same for a right vertex.
    #[arg(long, value_name = "ID", conflicts_with = "every")]
    right: Option<Id>,
    /// How often to look for a newer result.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// Stops after this many results.
    #[arg(long)]
    count: Option<u64>,
    /// Prints a line of JSON for each result.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: Connect,
}

/// A result that is newer than the last one printed.
#[derive(Serialize)]
struct News {
    #[serde(flatten)]
    summary: Matching,
    #[serde(flatten)]
    difference: Option<Difference>,
}

#[derive(Default, Serialize)]
struct Difference {
    /// Whether it starts from no pairs, and not from the last result printed.
    snapshot: bool,
    removed: Vec<Pair<Id>>,
    added: Vec<Pair<Id>>,
}

impl Difference {
    fn of(snapshot: bool, changes: Vec<Change<Pair<Id>>>) -> Self {
        let mut difference = Self { snapshot, ..Self::default() };
        for change in changes {
            match change {
                Change::Removed(pair) => difference.removed.push(pair),
                Change::Added(pair) => difference.added.push(pair),
            }
        }
        difference
    }
}

impl Watch {
    pub async fn run(self, out: &mut impl Write) -> Result<()> {
        let (client, mut shown, mut count) = (self.connect.client()?.with_ids().on(self.graph), None, 0);
        if let Some(vertex) = self.left.clone().map(Vertex::Left).or(self.right.clone().map(Vertex::Right)) {
            return self.follow(&client, vertex, out).await;
        }
        while self.count != Some(count) {
            if shown.is_some() {
                tokio::time::sleep(self.every).await;
            }
            match self.look(&client, shown).await {
                Ok(Some(news)) => {
                    self.print(out, &news)?;
                    (shown, count) = (Some((news.summary.batch, news.summary.matching_digest)), count + 1);
                }
                Ok(None) => {}
                Err(error @ (Error::Unavailable(_) | Error::CutOff(_))) if shown.is_some() => {
                    remark!("The last result may be stale: {error}");
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    async fn follow(&self, client: &Client<Id>, vertex: Vertex<Id>, out: &mut impl Write) -> Result<()> {
        let (mut follower, mut count) = (client.follow(vertex)?, 0);
        while self.count != Some(count) {
            match follower.next().await {
                Ok(VertexNews { summary, is_snapshot, pairs, .. }) if is_snapshot || !pairs.is_empty() => {
                    self.print(out, &News { summary, difference: Some(Difference::of(is_snapshot, pairs)) })?;
                    count += 1;
                }
                Ok(_) => {}
                Err(error @ Error::Unavailable(_)) if count > 0 => remark!("The last result may be stale: {error}"),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    async fn look(&self, client: &Client<Id>, shown: Option<Shown>) -> Result<Option<News>, Error> {
        let summary = client.matching(At::Latest).await?;
        if Some((summary.batch, summary.matching_digest)) == shown {
            return Ok(None);
        }
        if !self.changes {
            return Ok(Some(News { summary, difference: None }));
        }
        let difference = difference(client, shown, &summary).await?;
        Ok(difference.is_some().then_some(News { summary, difference }))
    }

    fn print(&self, out: &mut impl Write, news: &News) -> std::io::Result<()> {
        if self.json {
            write_json(out, news)?;
            return out.flush();
        }
        write_summary(out, &news.summary, false)?;
        if let Some(Difference { snapshot, removed, added }) = &news.difference {
            if *snapshot {
                writeln!(out, "  All its pairs:")?;
            }
            for (sign, pairs) in [('-', removed), ('+', added)] {
                pairs
                    .iter()
                    .try_for_each(|(left, right)| writeln!(out, "  {sign} {},{}", left.to_csv(), right.to_csv()))?;
            }
        }
        out.flush()
    }
}

/// What leads from the pairs that were `shown` to those of `to`: their changes, or else a snapshot.
///
/// `None` if neither does, because the graph has just been replaced by another that has a batch of the same number.
async fn difference(client: &Client<Id>, shown: Option<Shown>, to: &Matching) -> Result<Option<Difference>, Error> {
    if let Some((from, digest)) = shown {
        match client.all_changes(from, At::Exactly(to.batch)).await {
            Ok((_, changes)) if digest_after(digest, changes.iter().cloned()) == to.matching_digest => {
                return Ok(Some(Difference::of(false, changes)));
            }
            Ok(_) | Err(Error::Refused { status: 404 | 410, .. }) => {}
            Err(error) => return Err(error),
        }
    }
    let (_, added) = client.all_pairs(At::Exactly(to.batch)).await?;
    let is_right = digest_after(0, added.iter().cloned().map(Change::Added)) == to.matching_digest;
    Ok(is_right.then_some(Difference { snapshot: true, removed: Vec::new(), added }))
}
