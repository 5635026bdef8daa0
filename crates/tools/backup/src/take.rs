//! Taking a backup.
//!
//! All that it needs is first copied to this machine, and only then turned into updates and stored. The log and the
//! claims come first, since that is a race with the next checkpoint. Once that has been lost, the leader is asked to hold
//! the checkpoint back. If writes outrun that too, the batch is given checkpoints of its own, and no log is needed.
//! The checkpoints, which are the bulk, are leased.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_client::{Graph, NamedUpdate};
use roundhouse_environment::Host;
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{
    CloseForAll, GetGraph, GetPlacement, GetStatus, GraphEntry, HoldLog, LayoutPlacement, LogClient, MeasureStatus,
    Newest, Placement, Positions,
};
use roundhouse_rounds::{ClaimsTable, Figures, Kind, Kinds, Measure};
use roundhouse_store::Runs;
use tokio::time::{Instant, sleep, timeout};

use crate::archive::{Draft, TAKEN};
use crate::bookings;
use crate::check::check;
use crate::graph::Makings;
use crate::layouts::Layouts;
use crate::tail::Tail;
use crate::{Archive, Contents, Manifest, Missed};

/// A race that is lost is run again this often at least, and then for as long as the patience lasts.
const ATTEMPTS_MIN: usize = 5;
const ATTEMPT_PAUSE: Duration = Duration::from_millis(100);
/// The graphs whose checkpoints are copied at the same time.
const GRAPHS_AT_ONCE: usize = 8;
const HOLD_PAUSE: Duration = Duration::from_secs(1);
const WAIT_MS: u32 = 1_000;

pub(crate) type Chosen<'a> = (LayoutId, &'a LayoutPlacement);
/// What the cluster says of a graph, its claims, and its sources.
type Described = (Contents, Vec<NamedUpdate>, Positions);

/// What a backup needs of a result's summary.
struct Headline {
    batch: Batch,
    edges: u64,
    graph_digest: u64,
    claims: Option<ClaimsTable>,
}

impl Headline {
    fn of(kind: &dyn Kind, batch: Batch, summary: &[u8]) -> Result<Self> {
        let Figures { edges, graph_digest, .. } =
            kind.figures(summary).context("the cluster runs another version of Roundhouse")?;
        Ok(Self { batch, edges, graph_digest, claims: kind.claims(summary) })
    }
}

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
    /// How long to wait for a leader, for the batch, and for a log that is not cut before it is copied.
    pub patience: Duration,
    /// A random number, which tells this backup from others that are being taken.
    pub run: u64,
}

impl Source {
    /// Copies the graphs as of `batch`, or else as of one that has all updates that are saved now, an open manual batch aside.
    pub async fn back_up(&self, batch: Option<Batch>, archive: &Archive) -> Result<Manifest> {
        ensure!(!archive.is_taken().await?, TAKEN);
        let (began, mut attempt_count) = (Instant::now(), 0);
        loop {
            let outcome = self.attempt(batch, attempt_count, archive).await;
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
        Ok(self.kind(graph)?.build(&graph.definition, &graph.layout))
    }

    async fn attempt(&self, named: Option<Batch>, earlier_count: usize, archive: &Archive) -> Result<Manifest> {
        let mut placement = self.log.ask(&GetPlacement, self.patience).await?;
        let status = self.log.ask(&GetStatus, self.patience).await?;
        ensure_steady(&self.choose(&placement, named)?, &placement, &status.measures, named)?;
        // Tries that hold the log alternate with these, as only a hold keeps very many claims readable.
        let (is_repeat, mut closed, mut unsaved) = (earlier_count > 0, None, Vec::new());
        if named.is_none() && is_repeat && earlier_count.is_multiple_of(2) {
            let batch;
            (batch, placement, unsaved) = self.order_checkpoints(&self.choose(&placement, None)?).await?;
            closed = Some(batch);
        }
        placement.nodes.iter().for_each(|node| self.host.net().assume(node.id, &node.address));
        let chosen = self.choose(&placement, named.or(closed))?;
        let copying = async {
            // A named batch may be far off, and the log must not be held for so long.
            let holds_log = is_repeat && named.is_none_or(|batch| batch < status.open_batch);
            let held = chosen.iter().map(|&(id, _)| id).filter(|id| !unsaved.contains(id));
            let reached = tokio::select! {
                biased;
                never = self.hold_log(held.collect()), if holds_log => match never {},
                reached = self.reach(&placement, &chosen, named, closed, is_repeat) => reached?,
            };
            self.await_checkpoints(&unsaved, reached.0).await?;
            let copies = stream::iter(&chosen).map(|&(id, part)| self.copy_checkpoints(id, part));
            anyhow::Ok((reached, copies.buffered(GRAPHS_AT_ONCE).try_collect::<Vec<_>>().await?))
        };
        let ((batch, updates, described), checkpoints) = self.leasing(&chosen, copying).await?;

        let draft = archive.begin(self.run).await?;
        let (mut graphs, gathered) = (Vec::new(), described.into_iter().zip(checkpoints).zip(updates));
        let storing = async {
            for (&(_, LayoutPlacement { graph, .. }), ((described, checkpoints), (updates, job_ends))) in
                chosen.iter().zip(gathered)
            {
                let (measure, judge) = (self.measure(graph)?, bookings::judge(&**self.kind(graph)?, graph));
                let (measure, is_undirected) =
                    (&*measure, !self.kind(graph)?.is_bipartite() && !graph.definition.is_directed);
                let is_weighted = graph.definition.is_weighted;
                graphs.push(
                    self.store(
                        &draft,
                        described,
                        Makings { measure, is_weighted, is_undirected, checkpoints, updates },
                        (judge, &job_ends),
                    )
                    .await?,
                );
            }
            // A restore that follows them clears out the empty graphs of a new cluster, so they must cover all graphs.
            match Layouts::of(&chosen, &placement, &status).filter(|_| self.only.is_empty()) {
                Some(layouts) => layouts.store(&draft).await,
                None => Ok(()),
            }
        };
        match storing.await {
            Ok(()) => draft.seal(batch, graphs).await,
            Err(error) => Err(draft.abandon(error).await),
        }
    }

    /// Keeps the log of some `graphs` from being cut. No further checkpoint begins meanwhile, so their claims stay too.
    async fn hold_log(&self, graphs: Vec<LayoutId>) -> Infallible {
        let call = HoldLog(graphs);
        loop {
            let _asked_again = self.log.ask(&call, HoldLog::TERM).await;
            sleep(HOLD_PAUSE).await;
        }
    }

    /// Writes one graph's parts, and reads them back.
    async fn store(
        &self,
        draft: &Draft,
        (mut contents, claims, positions): Described,
        makings: Makings<'_>,
        (judge, job_ends): (Arc<dyn Measure>, &[usize]),
    ) -> Result<Contents> {
        let is_undirected = makings.is_undirected;
        let replay = || bookings::replay(&makings, (&[], job_ends), judge, self.host.disk());
        let bookings = makings.is_timed()?.then(replay).transpose()?;
        // Jobs that release 0.1.0 has judged may come out otherwise. The next try has checkpoints of its own.
        let lines = |claims: &[NamedUpdate]| BTreeSet::from_iter(claims.iter().map(ToString::to_string));
        ensure!(
            bookings.as_ref().is_none_or(|it| lines(&it.claims()) == lines(&claims)),
            Missed("the log's claims".into())
        );
        makings.store(draft, &mut contents, (claims, bookings), positions, self.host.disk()).await?;
        check(&draft.archive, &contents, is_undirected).await.map(|()| contents)
    }

    /// The graphs that a backup as of `batch` has to hold.
    fn choose<'a>(&self, placement: &'a Placement, batch: Option<Batch>) -> Result<Vec<Chosen<'a>>> {
        let mut chosen = Vec::from_iter(placement.measures.iter().map(|(&id, part)| (id, part)));
        chosen.retain(|(_, part)| self.is_wanted(&part.graph, batch));
        let then = batch.map(|batch| format!(" at batch {batch}")).unwrap_or_default();
        for graph in &self.only {
            ensure!(chosen.iter().any(|(_, part)| part.graph.name == graph.name()), "there is no graph {graph}{then}");
        }
        ensure!(!chosen.is_empty(), "there is no graph to back up");
        Ok(chosen)
    }

    pub(crate) fn is_wanted(&self, graph: &GraphEntry, batch: Option<Batch>) -> bool {
        let is_named = self.only.is_empty() || self.only.iter().any(|only| only.name() == graph.name);
        is_named && !graph.is_dropped() && batch.is_none_or(|batch| graph.created <= batch)
    }

    /// Finds the backup's batch, unless that is `named` or has been `closed` for it. Returns that, and for each graph its
    /// updates since its checkpoint and its description.
    async fn reach(
        &self,
        placement: &Placement,
        chosen: &[Chosen<'_>],
        named: Option<Batch>,
        closed: Option<Batch>,
        is_repeat: bool,
    ) -> Result<(Batch, Vec<(Runs, Vec<usize>)>, Vec<Described>)> {
        // The first two graphs come to a common batch by themselves. With others, each has jobs only as it needs them.
        // And the positions of sources are kept only for a batch that is closed for all.
        // Under manual batches, a later graph may have been created at batch 0 too.
        let is_later =
            |graph: &GraphEntry| graph.created > Batch(0) || Graph::FIRST.iter().all(|it| it.name() != graph.name);
        let ids = Vec::from_iter(chosen.iter().map(|&(id, _)| id));
        // Coming to a common batch takes a link that keeps up with the writes, so a second try does without.
        let needs_close = is_repeat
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
        let mut positions = self.positions_at(&ids, wanted).await?;
        let oldest = chosen.iter().map(|(_, part)| part.stable.batch).max().unwrap_or_default();
        ensure!(wanted >= oldest, "batch {wanted} is before the newest checkpoint, which is at batch {oldest}");

        let mut tails = chosen.iter().map(|&(id, _)| Tail::new(self, id, placement)).collect::<Result<Vec<_>>>()?;
        let is_settled = needs_close || named.is_some();
        let reaching = async {
            // Copying the log may take longer than a result stays readable.
            let early =
                try_join_all(chosen.iter().filter(|_| is_settled).map(|&it| self.describe(it, placement, wanted)));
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
                        None => self.describe(it, placement, job).await?,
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
            ensure!(!is_left_out, Missed(format!("the new graph {}", graph.name)));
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

    /// A graph's first result from `batch` on: its batch, what it says, and its claims.
    async fn describe(
        &self,
        chosen: Chosen<'_>,
        placement: &Placement,
        batch: Batch,
    ) -> Result<(Batch, Contents, Vec<NamedUpdate>)> {
        let graph = &chosen.1.graph;
        let Headline { batch, edges, graph_digest, claims } = match self.unconverted_result(chosen, placement)? {
            Some(last) if batch <= last.batch => last,
            _ => self.readable_result(chosen, batch).await?,
        };
        let claims = match claims {
            Some(table) => self.copy_claims(chosen, batch, table).await?,
            None => Vec::new(),
        };
        let state = self.log.ask(&GetGraph(graph.name.clone()), self.patience).await?;
        let max_bytes = state.ok_or(Missed(graph.name.clone()))?.max_bytes;
        let contents =
            Contents { edges, graph_digest: format!("{graph_digest:016x}"), ..Contents::of(graph, max_bytes)? };
        Ok((batch, contents, claims))
    }

    async fn readable_result(
        &self,
        (measure, LayoutPlacement { graph, .. }): Chosen<'_>,
        batch: Batch,
    ) -> Result<Headline> {
        let call = Newest { measure, after: batch.0.checked_sub(1).map(Batch), wait_ms: WAIT_MS };
        loop {
            let results = self.log.ask(&call, self.patience).await?.ok_or(Missed(graph.name.clone()))?.results;
            if let Some(first) = results.first() {
                return Headline::of(&**self.kind(graph)?, first.batch, &first.summary);
            }
        }
    }

    /// The result that the graph's cells begin with, if that may be one of release 0.1.0.
    ///
    /// Readers are not shown it, and an open manual batch puts off the next. But the converted cells have its claims.
    fn unconverted_result(&self, (measure, part): Chosen<'_>, placement: &Placement) -> Result<Option<Headline>> {
        let (graph, kind) = (&part.graph, &**self.kind(&part.graph)?);
        let empty = Headline::of(kind, graph.created, &self.measure(graph)?.empty().summary)?;
        let Some(conversion) = placement.due_conversion(measure) else { return Ok(Some(empty)) };
        let old =
            conversion.summary.as_ref().and_then(|summary| roundhouse_conversion::Contents::of(kind.name(), summary));
        Ok(old.map(|old| Headline {
            batch: conversion.through,
            edges: old.edges,
            graph_digest: old.digest,
            claims: empty.claims.map(|table| ClaimsTable { count: old.claims, ..table }),
        }))
    }
}

/// Fails if one of the `chosen` graphs is moving, or will not come to the batch. What the others do does not matter.
fn ensure_steady(
    chosen: &[Chosen<'_>],
    placement: &Placement,
    measures: &BTreeMap<LayoutId, MeasureStatus>,
    named: Option<Batch>,
) -> Result<()> {
    let is_moving = |id| placement.migration_to(id).is_some();
    for &(id, _) in chosen {
        let Some(MeasureStatus { name, published, is_halted: true, .. }) = measures.get(&id) else { continue };
        let last_result = match is_moving(id) {
            true => String::new(),
            false => {
                format!(". `--graph {name} --batch {published}` gives its last result, without the updates saved since")
            }
        };
        ensure!(
            !is_moving(id) && named.is_some_and(|batch| batch <= *published),
            "the job of graph {name} keeps failing, so it has no result to back up: see the status, and meanwhile \
             name the other graphs with --graph{last_result}"
        );
    }
    ensure!(!chosen.iter().any(|&(id, _)| is_moving(id)), Missed("a graph that is moving to another grid".into()));
    Ok(())
}

#[cfg(test)]
mod tests {
    use roundhouse_plan::{Cluster, Plan};
    use roundhouse_protocol::Migration;

    use super::*;

    fn status_of_routes(is_halted: bool) -> MeasureStatus {
        let (memory_bytes, published, saved_updates, waiting_ms, freshness_ms) = Default::default();
        let name = "routes".into();
        MeasureStatus { name, memory_bytes, published, saved_updates, waiting_ms, freshness_ms, is_halted }
    }

    /// Expected to fail: see docs/known-issues.md.
    #[test]
    #[should_panic = "so it has no result to back up"]
    fn a_graph_whose_job_keeps_failing_can_be_backed_up() {
        let placement = Plan::new(&Cluster::of_size(3)).unwrap().first_placement(2);
        let chosen = Vec::from_iter(placement.measures.iter().map(|(&id, part)| (id, part)));
        ensure_steady(&chosen, &placement, &[(LayoutId(1), status_of_routes(true))].into(), None).unwrap();
    }

    #[test]
    fn the_last_result_of_a_halted_graph_can_be_backed_up_if_that_is_asked_for() {
        let placement = Plan::new(&Cluster::of_size(3)).unwrap().first_placement(2);
        let (id, status) = (LayoutId(1), MeasureStatus { published: Batch(7), ..status_of_routes(true) });
        let outcome =
            |named| ensure_steady(&[(id, &placement.measures[&id])], &placement, &[(id, status.clone())].into(), named);
        assert!(outcome(None).unwrap_err().to_string().contains("`--graph routes --batch 7`"));
        assert!(outcome(Some(Batch(7))).is_ok() && outcome(Some(Batch(8))).is_err());
    }

    #[test]
    fn a_move_that_keeps_failing_is_named_and_holds_up_no_backup_of_other_graphs() {
        let mut placement = Plan::new(&Cluster::of_size(3)).unwrap().first_placement(2);
        let [other, from, to] = [0, 1, 2].map(LayoutId);
        placement.measures.insert(to, placement.measures[&from].clone());
        placement.migrations.push(Migration { from, to, saved_as: None, is_imported: false });
        let outcome = |ids: &[LayoutId], is_halted| {
            let chosen = Vec::from_iter(ids.iter().map(|id| (*id, &placement.measures[id])));
            ensure_steady(&chosen, &placement, &[(to, status_of_routes(is_halted))].into(), None)
        };
        assert!(outcome(&[other], true).is_ok() && outcome(&[other], false).is_ok());
        assert!(outcome(&[other, from, to], false).unwrap_err().is::<Missed>());
        assert!(outcome(&[other, from, to], true).unwrap_err().to_string().contains("graph routes keeps failing"));
    }
}
