//! Copying each result's summary, and the pairs and claims that it has changed. The updates never wait for this.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_model::{Batch, LayoutId, Update};
use roundhouse_protocol::{ListResults, Placement, Published};
use roundhouse_rounds::{Change, Figures};

use super::catalogue::Point;
use super::segment::{Changed, Outcome};
use crate::Source;
use crate::claims::CELLS_AT_ONCE;
use crate::source::Chosen;

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// The reads of one graph's cells that are under way.
const READS_AT_ONCE: usize = 64;
/// Changes that cannot be read are asked for again for so long, by the times of later results. Their cell may be restarting.
const RETRY_MS: u64 = 20_000;

impl Source {
    /// Some of the results after `since`, of the graph whose newest layout is `newest`. It is `now_ms` in the cluster.
    pub(super) async fn outcomes(
        &self,
        placement: &Placement,
        newest: LayoutId,
        since: Batch,
        now_ms: u64,
    ) -> Result<Vec<Outcome>> {
        let results = self.log.ask(&ListResults(newest, since.0.checked_sub(1).map(Batch)), ASK_TIMEOUT).await?;
        let viewed = placement.migration_to(newest).filter(|it| !it.is_imported).map_or(newest, |it| it.from);
        let chosen = (viewed, &placement.measures[&viewed]);
        let befores = [None].into_iter().chain(results.iter().map(Some));
        let each = befores.zip(&results).filter(|(_, result)| result.batch > since);
        let each = each.map(|(before, result)| self.outcome(chosen, before, result));
        let is_final =
            |it: &Outcome| it.changes.is_some() || it.since == it.at.batch || it.at.time_ms + RETRY_MS < now_ms;
        let outcomes =
            stream::iter(each).buffered(READS_AT_ONCE / chosen.1.replica_nodes.len().clamp(1, CELLS_AT_ONCE));
        outcomes.try_take_while(|it| std::future::ready(Ok(is_final(it)))).try_collect().await
    }

    /// If the result `before` is no longer readable, the outcome is since itself, and has no changes.
    async fn outcome(&self, chosen: Chosen<'_>, before: Option<&Published>, result: &Published) -> Result<Outcome> {
        let kind = self.kind(&chosen.1.graph)?;
        let Figures { edges, graph_digest, .. } =
            kind.figures(&result.summary).context("the cluster runs another version of Roundhouse")?;
        let changes = match before {
            Some(before) => self.changed(chosen, before, result).await.ok(),
            None => None,
        };
        Ok(Outcome {
            at: Point { batch: result.batch, time_ms: result.time_ms },
            since: before.unwrap_or(result).batch,
            summary: result.summary.to_vec(),
            edges,
            graph_digest,
            claims: kind.claims(&result.summary).map_or(0, |table| table.count),
            changes,
        })
    }

    /// What has ended, and then what has begun.
    async fn changed(&self, chosen: Chosen<'_>, before: &Published, result: &Published) -> Result<Vec<Changed>> {
        let (kind, batches) = (self.kind(&chosen.1.graph)?, [before.batch, result.batch]);
        let read = async |table: Option<u8>| match table {
            Some(table) => self.changes(chosen, batches, table).await,
            None => Ok(Vec::new()),
        };
        let claims = [before, result].into_iter().filter_map(|it| kind.claims(&it.summary)).find(|it| it.count > 0);
        let (pairs, claims) = tokio::try_join!(read(kind.pairs_table()), read(claims.map(|it| it.table)))?;
        let mut changed = Vec::new();
        for (has_begun, batch) in [false, true].into_iter().zip(batches) {
            let [own, other] =
                [has_begun, !has_begun].map(|is_new| move |it: &Change| if is_new { it.new } else { it.old });
            let pairs = pairs.iter().filter(|it| own(it).is_some() && other(it).is_none());
            let pairs = pairs.map(|it| Update::pair(it.key.id, it.key.second));
            let claims = claims.iter().filter_map(|it| Some(Update::claim(it.key.id, it.key.second, own(it)?)));
            let named = self.with_names(chosen, batch, pairs.chain(claims).collect()).await?;
            changed.extend(named.iter().map(|it| Changed::of(it, has_begun)));
        }
        Ok(changed)
    }
}
