//! Taking a backup.
//!
//! The cluster holds nothing back for it. So all that it needs is first copied to this machine, which is a race with the
//! next checkpoint, and only then turned into updates and stored.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use roundhouse_client::Graph;
use roundhouse_host::Host;
use roundhouse_model::{Batch, MeasureId};
use roundhouse_protocol::{GetStatus, GraphEntry, Heartbeats, LogClient, Newest};
use roundhouse_rounds::{Kinds, Measure};
use tokio::time::{Instant, sleep, timeout};

use crate::archive::Parts;
use crate::graph::Makings;
use crate::tail::Tail;
use crate::{Archive, Contents, Manifest, Missed};

/// A race that is lost is run again this often at least, and then for as long as the patience lasts.
const ATTEMPTS_MIN: usize = 5;
const ATTEMPT_PAUSE: Duration = Duration::from_millis(100);
const WAIT_MS: u32 = 1_000;

/// A running cluster, as one of its nodes would see it.
pub struct Source {
    /// The way to its nodes, and a disk with room for one copy of its checkpoints.
    pub host: Host,
    /// The way to its leader.
    pub log: LogClient,
    /// The kinds of measure that its graphs can have.
    pub kinds: Kinds,
    /// How long to wait for a leader, for the batch, and for a checkpoint that lasts until it is copied.
    pub patience: Duration,
}

impl Source {
    /// Copies both graphs as of `batch`, or else as of one at least as new as any that is published now.
    pub async fn back_up(&self, batch: Option<Batch>, archive: &Archive) -> Result<Manifest> {
        ensure!(archive.manifest().await?.is_none(), "there is a backup there already");
        let (began, mut attempt_count) = (Instant::now(), 0);
        loop {
            let outcome = self.attempt(batch, archive).await;
            attempt_count += 1;
            let may_go_on = attempt_count < ATTEMPTS_MIN || began.elapsed() < self.patience;
            match outcome {
                Err(error) if error.is::<Missed>() && may_go_on => sleep(ATTEMPT_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    pub(crate) fn measure(&self, graph: &GraphEntry) -> Result<Arc<dyn Measure>> {
        graph.measure(&self.kinds).with_context(|| format!("this program lacks the measure of {}", graph.name))
    }

    async fn attempt(&self, named: Option<Batch>, archive: &Archive) -> Result<Manifest> {
        let bulletin = self.log.ask(&Heartbeats::default(), self.patience).await?;
        let board = bulletin.news.and_then(|news| news.update(None)).context("the leader has no board")?;
        board.nodes.iter().for_each(|node| self.host.net().learn(node.id, &node.address));
        let status = self.log.ask(&GetStatus, self.patience).await?;
        let wanted = named.or(status.measures.values().map(|measure| measure.published).max()).unwrap_or_default();
        let oldest = board.measures.values().map(|measure| measure.stable.batch).max().unwrap_or_default();
        ensure!(wanted >= oldest, "batch {wanted} is before the newest checkpoint, which is at batch {oldest}");

        let measures = || board.measures.iter().map(|(&id, part)| (id, part));
        ensure!(board.measures.keys().eq(&[MeasureId(0), MeasureId(1)]), "only compat and routes can be backed up");
        let mut tails = measures().map(|(id, _)| Tail::new(self, id, &board)).collect::<Result<Vec<_>>>()?;
        let copying = try_join_all(measures().map(|(id, part)| self.copy_checkpoints(id, part)));
        let following = timeout(self.patience, self.follow(&mut tails, wanted, named));
        let following = async { following.await.with_context(|| format!("batch {wanted} has not been published"))? };
        let (checkpoints, (batch, mut graphs)) = try_join(copying, following).await?;

        let updates = tails.iter().map(|tail| tail.through(batch)).collect::<Result<Vec<_>>>()?;
        for (index, (checkpoints, updates)) in checkpoints.into_iter().zip(updates).enumerate() {
            let mut parts = Parts::new(archive, Graph::ALL[index]);
            let (measure, is_undirected) =
                (&*self.measure(&board.measures[&MeasureId(index as u32)].graph)?, Graph::ALL[index] == Graph::Routes);
            Makings { measure, is_undirected, checkpoints, updates }.write(&mut parts, self.host.disk()).await?;
            graphs[index].parts = parts.finish().await?;
        }
        let manifest = Manifest::new(batch, graphs);
        archive.seal(&manifest).await.map(|()| manifest)
    }

    /// Follows the log through the `named` batch, or the first from `wanted` on that no measure skips.
    async fn follow(
        &self,
        tails: &mut [Tail<'_>],
        wanted: Batch,
        named: Option<Batch>,
    ) -> Result<(Batch, [Contents; 2])> {
        // One that has got there goes on until all have. If it stood still, the log could be cut ahead of it.
        let short_count = &Cell::new(tails.len());
        let keep_up = async |tail: &mut Tail<'_>| {
            while tail.job_through(wanted).is_none() {
                tail.advance().await?;
            }
            short_count.set(short_count.get() - 1);
            while short_count.get() > 0 {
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
        let describe = |measure: MeasureId| self.describe(measure, jobs[measure.index()]);
        Ok((batch, try_join(describe(MeasureId(0)), describe(MeasureId(1))).await?.into()))
    }

    /// What the cluster says of a graph once `job` is published.
    async fn describe(&self, measure: MeasureId, job: Batch) -> Result<Contents> {
        let call = Newest { measure, after: job.0.checked_sub(1).map(Batch), wait_ms: WAIT_MS };
        let result = loop {
            if let Some(first) =
                self.log.ask(&call, self.patience).await?.ok_or(Missed("a graph".into()))?.results.into_iter().next()
            {
                break first;
            }
        };
        ensure!(result.batch == job, "batch {job} is no longer readable");
        let graph = Graph::ALL[measure.index()];
        let figures = match graph {
            Graph::Compat => {
                roundhouse_matching::Summary::decode(&result.summary).map(|it| (it.edges, it.graph_digest))
            }
            Graph::Routes => {
                roundhouse_betweenness::Summary::decode(&result.summary).map(|it| (it.edges, it.graph_digest))
            }
        };
        let (edges, digest) = figures.context("the cluster runs another version of Roundhouse")?;
        Ok(Contents { graph: graph.name().into(), parts: 0, edges, graph_digest: format!("{digest:016x}") })
    }
}
