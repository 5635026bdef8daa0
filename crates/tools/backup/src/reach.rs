//! Bringing all the graphs of a backup to one batch, and copying the log up to it.

use std::cell::Cell;

use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use roundhouse_client::Graph;
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{
    CloseForAll, EndOfBatch, GetGraph, GetPlacement, GetStatus, GraphEntry, LayoutPlacement, Placement, Watch,
};
use roundhouse_store::Runs;
use tokio::time::{sleep, timeout};

use crate::Missed;
use crate::bookings::JobEnd;
use crate::describe::Described;
use crate::source::{ATTEMPT_PAUSE, Chosen, Source};
use crate::tail::Tail;

impl Source {
    /// Finds the backup's batch, unless that is `named` or has been `closed` for it. Returns that, and for each graph its
    /// updates since its checkpoint and its description. Those that have `halted` have no result to be described by.
    pub(crate) async fn reach(
        &self,
        placement: &Placement,
        chosen: &[Chosen<'_>],
        halted: &[LayoutId],
        named: Option<Batch>,
        closed: Option<Batch>,
        is_repeat: bool,
    ) -> Result<(Batch, Vec<(Runs, Vec<JobEnd>)>, Vec<Described>)> {
        // The first two graphs come to a common batch by themselves. With others, each has jobs only as it needs them.
        // And the positions of sources are kept only for a batch that is closed for all.
        // Under manual batches, a later graph may have been created at batch 0 too.
        let is_later =
            |graph: &GraphEntry| graph.created > Batch(0) || Graph::FIRST.iter().all(|it| it.name() != graph.name);
        let ids = Vec::from_iter(chosen.iter().map(|&(id, _)| id));
        // Coming to a common batch takes a link that keeps up with the writes, so a second try does without.
        let needs_close = is_repeat
            || !halted.is_empty()
            || placement.measures.values().any(|part| is_later(&part.graph))
            || self.has_sources(&ids).await?
            || (named.is_none() && self.has_unpublished_updates(chosen).await?);
        let wanted = match named.or(closed) {
            Some(batch) => batch,
            None if needs_close => self.close_for_all(chosen, false).await?,
            None => {
                let status = self.log.ask(&GetStatus, self.patience).await?;
                status.measures.values().map(|measure| measure.published).max().unwrap_or_default()
            }
        };
        self.ensure_is_not_lost(named).await?;
        let mut positions = self.positions_at(&ids, wanted).await?;
        let oldest = chosen.iter().map(|(_, part)| part.stable.batch).max().unwrap_or_default();
        ensure!(wanted >= oldest, "batch {wanted} is before the newest checkpoint, which is at batch {oldest}");

        let mut tails = chosen.iter().map(|&(id, _)| Tail::new(self, id, placement)).collect::<Result<Vec<_>>>()?;
        for (tail, _) in tails.iter_mut().zip(&ids).filter(|(_, id)| halted.contains(id)) {
            let end = self.log.ask(&EndOfBatch(wanted), self.patience).await?;
            tail.end_with(end.ok_or(Missed(format!("the end of batch {wanted}")))?, wanted, placement);
        }
        let describe = async |it: Chosen<'_>, batch| match halted.contains(&it.0) {
            true => Ok((batch, self.outline(&it.1.graph).await?, Vec::new())),
            false => self.describe(it, placement, batch).await,
        };
        let is_settled = needs_close || named.is_some();
        let reaching = async {
            // Copying the log may take longer than a result stays readable.
            let early = try_join_all(chosen.iter().filter(|_| is_settled).map(|&it| describe(it, wanted)));
            let ((batch, jobs), early) = tokio::select! {
                followed = try_join(self.follow(&mut tails, wanted, named, is_settled), early) => followed?,
                Err(error) = self.close_for_all_after(chosen, named.filter(|_| needs_close)) => return Err(error),
                Err(error) = self.look_for_new_graphs(placement), if self.only.is_empty() || !needs_close => return Err(error),
            };
            if batch != wanted || positions.contains(&None) {
                positions = self.positions_at(&ids, batch).await?;
                ensure!(named.is_some() || !positions.contains(&None), Missed("the sources' positions".into()));
            }
            self.ensure_none_is_left_out(chosen, batch).await?;
            let early = early.into_iter().map(Some).chain(std::iter::repeat_with(|| None));
            let each =
                chosen.iter().zip(jobs).zip(early).zip(positions).map(async |(((&it, job), early), positions)| {
                    let (found, mut contents, claims) = match early.filter(|&(found, ..)| found == job) {
                        Some(early) => early,
                        None => describe(it, job).await?,
                    };
                    ensure!(found == job, Missed(format!("batch {job}, which is no longer readable")));
                    contents.lacks_sources = positions.is_none();
                    Ok((contents, claims, self.known_or_lost(it.0, positions).await?))
                });
            Ok((batch, try_join_all(each).await?))
        };
        let reached = timeout(self.patience, reaching).await;
        let (batch, described) = reached
            .with_context(|| format!("batch {wanted} has not been published, or its log not copied, in time"))??;
        let updates = tails.iter().map(|tail| tail.through(batch)).collect::<Result<Vec<_>>>();
        // A graph that had too many jobs in hand could not take the batch that was closed for all.
        let updates = updates
            .map_err(|error| if named.is_some() { error } else { error.context(Missed("a common batch".into())) })?;
        Ok((batch, updates, described))
    }

    /// Fails if a forced recovery has given up the `named` batch. The log would give the graphs as they were before it.
    async fn ensure_is_not_lost(&self, named: Option<Batch>) -> Result<()> {
        let Some(batch) = named else { return Ok(()) };
        // With an older version, changes of the catalogue would wait for this command as for a gateway.
        let call = Watch {
            gateway: self.host.id(),
            after: None,
            version: u64::MAX,
            wait_ms: 0,
            awaited: Vec::new(),
            rough_edges: Vec::new(),
            timeline: None,
        };
        let is_lost = self.log.ask(&call, self.patience).await?.lost_batches.iter().any(|lost| lost.contains(&batch));
        ensure!(!is_lost, "batch {batch} was lost in a forced recovery");
        Ok(())
    }

    /// Whether a backup of the newest published batch would lack updates that have been acknowledged.
    async fn has_unpublished_updates(&self, chosen: &[Chosen<'_>]) -> Result<bool> {
        let each =
            chosen.iter().map(async |(_, part)| self.log.ask(&GetGraph(part.graph.name.clone()), self.patience).await);
        Ok(try_join_all(each).await?.iter().flatten().any(|state| state.unpublished_updates > 0))
    }

    /// Fails once the graphs are not those of `placement`. Starting again at once finds a named batch still within reach.
    async fn look_for_new_graphs(&self, placement: &Placement) -> Result<()> {
        loop {
            sleep(ATTEMPT_PAUSE).await;
            let status = self.log.ask(&GetStatus, self.patience).await?;
            let is_there = |graph: &GraphEntry| status.measures.values().any(|it| it.name == graph.name);
            let mut wanted = placement.measures.values().filter(|part| self.is_wanted(&part.graph, None));
            ensure!(wanted.all(|part| is_there(&part.graph)), Missed("a graph that has just been dropped".into()));
            let is_known = |id| placement.measures.contains_key(id);
            ensure!(status.measures.keys().all(is_known), Missed("a graph that has just been created".into()));
        }
    }

    /// The graphs were chosen before `batch` was closed. Only now is it known which there are at that batch.
    async fn ensure_none_is_left_out(&self, chosen: &[Chosen<'_>], batch: Batch) -> Result<()> {
        let placement = self.log.ask(&GetPlacement, self.patience).await?;
        for (id, LayoutPlacement { graph, .. }) in &placement.measures {
            let is_left_out = self.is_wanted(graph, Some(batch)) && chosen.iter().all(|(known, _)| known != id);
            let is_leaving = placement.migration_from(*id).is_some();
            ensure!(!is_left_out || is_leaving, Missed(format!("the new graph {}", graph.name)));
        }
        Ok(())
    }

    pub(crate) async fn close_for_all(&self, chosen: &[Chosen<'_>], with_checkpoints: bool) -> Result<Batch> {
        let call = CloseForAll { graphs: chosen.iter().map(|&(id, _)| id).collect(), with_checkpoints };
        Ok(self.log.ask(&call, self.patience).await?.map_err(|_| Missed("a batch for all graphs".into()))?)
    }

    /// Gives every chosen graph a job after `batch`, once that is closed. An idle one would never show that it had got there.
    async fn close_for_all_after(&self, chosen: &[Chosen<'_>], batch: Option<Batch>) -> Result<()> {
        let Some(batch) = batch else { return Ok(()) };
        while self.log.ask(&GetStatus, self.patience).await?.open_batch <= batch {
            sleep(ATTEMPT_PAUSE).await;
        }
        loop {
            match self.close_for_all(chosen, false).await {
                Err(error) if error.is::<Missed>() => sleep(ATTEMPT_PAUSE).await,
                closed => return closed.map(drop),
            }
        }
    }

    /// Follows the log through the `named` batch, or the first from `wanted` on that no measure skips.
    ///
    /// Returns that batch, and for each tail the job that includes it. If it `is_settled`, no later one is expected.
    async fn follow(
        &self,
        tails: &mut [Tail<'_>],
        wanted: Batch,
        named: Option<Batch>,
        is_settled: bool,
    ) -> Result<(Batch, Vec<Batch>)> {
        // One that has got there goes on until all have. If it stood still, the log could be cut ahead of it.
        let short_count = &Cell::new(tails.len());
        let keep_up = async |tail: &mut Tail<'_>| {
            while tail.job_through(wanted).is_none() {
                tail.advance().await?;
            }
            short_count.set(short_count.get() - 1);
            while short_count.get() > 0 && !is_settled {
                tail.advance().await?;
            }
            anyhow::Ok(tail.job_through(wanted))
        };
        let reached = try_join_all(tails.iter_mut().map(keep_up)).await?;
        let (batch, mut jobs) = (named.or(reached.into_iter().flatten().max()).unwrap_or(wanted), Vec::new());
        for tail in tails {
            while tail.job_through(batch).is_none() {
                tail.advance().await?;
            }
            jobs.extend(tail.job_through(batch));
        }
        Ok((batch, jobs))
    }
}
