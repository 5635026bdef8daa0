//! Taking a backup.
//!
//! The cluster holds nothing back for it. So all that it needs is first copied to this machine, which is a race with the
//! next checkpoint, and only then turned into updates and stored.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_client::{Definition, Graph};
use roundhouse_host::Host;
use roundhouse_model::{Batch, MeasureId, Update};
use roundhouse_protocol::{CloseForAll, GetStatus, GraphEntry, Heartbeats, LogClient, MeasureBoard, Newest};
use roundhouse_rounds::{Figures, Kind, Kinds, Measure};
use tokio::time::{Instant, sleep, timeout};

use crate::archive::{Parts, Series};
use crate::graph::Makings;
use crate::tail::Tail;
use crate::{Archive, Contents, Manifest, Missed, sources};

/// A race that is lost is run again this often at least, and then for as long as the patience lasts.
const ATTEMPTS_MIN: usize = 5;
const ATTEMPT_PAUSE: Duration = Duration::from_millis(100);
/// The graphs whose checkpoints are copied at the same time.
const GRAPHS_AT_ONCE: usize = 8;
const WAIT_MS: u32 = 1_000;

/// A running cluster, as one of its nodes would see it.
pub struct Source {
    /// The way to its nodes, and a disk with room for one copy of its checkpoints.
    pub host: Host,
    /// The way to its leader.
    pub log: LogClient,
    /// The kinds of measure that its graphs can have.
    pub kinds: Kinds,
    /// The graphs to copy. If it is empty, all are.
    pub only: Vec<Graph>,
    /// How long to wait for a leader, for the batch, and for a checkpoint that lasts until it is copied.
    pub patience: Duration,
}

impl Source {
    /// Copies the graphs as of `batch`, or else as of one at least as new as any that is published now.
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

    fn kind(&self, graph: &GraphEntry) -> Result<&Arc<dyn Kind>> {
        let kind = self.kinds.get(&graph.definition.measure);
        kind.with_context(|| format!("this program lacks the measure of {}", graph.name))
    }

    pub(crate) fn measure(&self, graph: &GraphEntry) -> Result<Arc<dyn Measure>> {
        Ok(self.kind(graph)?.build(graph.definition.is_weighted, &graph.layout))
    }

    async fn attempt(&self, named: Option<Batch>, archive: &Archive) -> Result<Manifest> {
        let bulletin = self.log.ask(&Heartbeats::default(), self.patience).await?;
        let board = bulletin.news.and_then(|news| news.update(None)).context("the leader has no board")?;
        ensure!(board.handovers.is_empty(), Missed("a graph that is moving to another grid".into()));
        board.nodes.iter().for_each(|node| self.host.net().learn(node.id, &node.address));
        for graph in &self.only {
            ensure!(board.measures.values().any(|part| part.graph.name == graph.name()), "there is no graph {graph}");
        }
        let is_chosen = |graph: &GraphEntry| {
            let is_named = self.only.is_empty() || self.only.iter().any(|only| only.name() == graph.name);
            is_named && named.is_none_or(|batch| graph.created <= batch)
        };
        let chosen = Vec::from_iter(board.measures.iter().filter(|(_, part)| is_chosen(&part.graph)));
        ensure!(!chosen.is_empty(), "there is no graph to back up");
        // The first two graphs come to a common batch by themselves. With others, each has jobs only as it needs them.
        // And the positions of sources are kept only for a batch that is closed for all.
        let ids = Vec::from_iter(chosen.iter().map(|&(&id, _)| id));
        let needs_close =
            board.measures.values().any(|part| part.graph.created > Batch(0)) || self.has_sources(&ids).await?;
        let wanted = match named {
            Some(batch) => batch,
            None if needs_close => self.close_for_all().await?,
            None => {
                let status = self.log.ask(&GetStatus, self.patience).await?;
                status.measures.values().map(|measure| measure.published).max().unwrap_or_default()
            }
        };
        let mut positions = self.positions_at(&ids, wanted).await?;
        let oldest = chosen.iter().map(|(_, part)| part.stable.batch).max().unwrap_or_default();
        ensure!(wanted >= oldest, "batch {wanted} is before the newest checkpoint, which is at batch {oldest}");

        let mut tails = chosen.iter().map(|&(&id, _)| Tail::new(self, id, &board)).collect::<Result<Vec<_>>>()?;
        let copies = stream::iter(&chosen).map(|&(&id, part)| self.copy_checkpoints(id, part));
        let copying = copies.buffered(GRAPHS_AT_ONCE).try_collect::<Vec<_>>();
        let following = async {
            let (batch, jobs) = self.follow(&mut tails, wanted, named).await?;
            if batch != wanted || positions.contains(&None) {
                positions = self.positions_at(&ids, batch).await?;
                ensure!(named.is_some() || !positions.contains(&None), Missed("the sources' positions".into()));
            }
            let each = chosen.iter().zip(jobs).map(|(&(&id, part), job)| self.describe(id, part, job));
            anyhow::Ok((batch, try_join_all(each).await?))
        };
        let closing = self.close_for_all_after(named.filter(|_| needs_close));
        let following = timeout(self.patience, try_join(following, closing));
        let following = async { following.await.with_context(|| format!("batch {wanted} has not been published"))? };
        let (checkpoints, ((batch, described), ())) = try_join(copying, following).await?;
        let (mut graphs, claims): (Vec<_>, Vec<_>) = described.into_iter().unzip();

        let updates = tails.iter().map(|tail| tail.through(batch)).collect::<Result<Vec<_>>>();
        // A graph that had too many jobs in hand could not take the batch that was closed for all.
        let updates = updates
            .map_err(|error| if named.is_some() { error } else { error.context(Missed("a common batch".into())) })?;
        for (index, (checkpoints, updates)) in checkpoints.into_iter().zip(updates).enumerate() {
            let (entry, mut parts) =
                (&chosen[index].1.graph, Parts::new(archive, Series::Updates(graphs[index].graph)));
            let (measure, is_undirected) = (&*self.measure(entry)?, !self.kind(entry)?.is_bipartite());
            Makings { measure, is_undirected, checkpoints, updates }.write(&mut parts, self.host.disk()).await?;
            graphs[index].parts = parts.finish().await?;
        }
        for ((contents, claims), positions) in graphs.iter_mut().zip(claims).zip(positions) {
            contents.sources = sources::store(archive, contents, positions.unwrap_or_default()).await?;
            let mut parts = Parts::new(archive, Series::Claims(contents.graph));
            parts.extend(claims.into_iter()).await?;
            contents.claim_parts = parts.finish().await?;
        }
        let manifest = Manifest::new(batch, graphs);
        archive.seal(&manifest).await.map(|()| manifest)
    }

    async fn close_for_all(&self) -> Result<Batch> {
        Ok(self.log.ask(&CloseForAll, self.patience).await?.map_err(|_| Missed("a batch for all graphs".into()))?)
    }

    /// Gives every graph a job after `batch`, once that is closed. An idle one would never show that it had got there.
    async fn close_for_all_after(&self, batch: Option<Batch>) -> Result<()> {
        let Some(batch) = batch else { return Ok(()) };
        while self.log.ask(&GetStatus, self.patience).await?.open_batch <= batch {
            sleep(ATTEMPT_PAUSE).await;
        }
        self.close_for_all().await.map(drop)
    }

    /// Follows the log through the `named` batch, or the first from `wanted` on that no measure skips.
    ///
    /// Returns that batch, and for each tail the job that includes it.
    async fn follow(&self, tails: &mut [Tail<'_>], wanted: Batch, named: Option<Batch>) -> Result<(Batch, Vec<Batch>)> {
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
        Ok((batch, jobs))
    }

    /// What the cluster says of a graph once `job` is published, and its claims.
    async fn describe(&self, measure: MeasureId, board: &MeasureBoard, job: Batch) -> Result<(Contents, Vec<Update>)> {
        let graph = &board.graph;
        let call = Newest { measure, after: job.0.checked_sub(1).map(Batch), wait_ms: WAIT_MS };
        let result = loop {
            if let Some(first) =
                self.log.ask(&call, self.patience).await?.ok_or(Missed(graph.name.clone()))?.results.into_iter().next()
            {
                break first;
            }
        };
        ensure!(result.batch == job, "batch {job} is no longer readable");
        let figures = self.kind(graph)?.figures(&result.summary);
        let Figures { edges, graph_digest, .. } = figures.context("the cluster runs another version of Roundhouse")?;
        let claims = match self.kind(graph)?.claims(&result.summary) {
            Some(table) => self.copy_claims((measure, board), job, table).await?,
            None => Vec::new(),
        };
        let contents = Contents {
            graph: graph.name.parse()?,
            definition: Some(Definition {
                measure: graph.definition.measure.clone(),
                weighted: graph.definition.is_weighted,
            }),
            parts: 0,
            claim_parts: 0,
            sources: 0,
            claims: claims.len() as u64,
            edges,
            graph_digest: format!("{graph_digest:016x}"),
        };
        Ok((contents, claims))
    }
}
