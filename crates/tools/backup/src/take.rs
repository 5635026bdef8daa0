//! Taking a backup.
//!
//! All that it needs is first copied to this machine, and only then turned into updates and stored. The log and the
//! claims come first, since that is a race with the next checkpoint. Once that has been lost, the leader is asked to hold
//! the checkpoint back. If writes outrun that too, the batch is given checkpoints of its own, and no log is needed.
//! The checkpoints, which are the bulk, are leased.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use roundhouse_client::NamedUpdate;
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{GetPlacement, GetStatus, HoldLog, LayoutPlacement, MeasureStatus, Placement};
use roundhouse_rounds::Measure;
use tokio::time::{Instant, sleep};

use crate::archive::{Draft, TAKEN};
use crate::bookings::{self, JobEnd};
use crate::check::check;
use crate::describe::Described;
use crate::graph::{Makings, push_export};
use crate::layouts::Layouts;
use crate::source::{ATTEMPT_PAUSE, Chosen, Source, base_of};
use crate::{Archive, Contents, Manifest, Missed};

/// A race that is lost is run again this often at least, and then for as long as the patience lasts.
const ATTEMPTS_MIN: usize = 5;
/// The graphs whose checkpoints are copied at the same time.
const GRAPHS_AT_ONCE: usize = 8;
const HOLD_PAUSE: Duration = Duration::from_secs(1);

impl Source {
    /// Copies the graphs as of `batch`, or else as of one that has all updates that are saved now, an open manual batch aside.
    pub async fn back_up(&self, batch: Option<Batch>, archive: &Archive) -> Result<Manifest> {
        ensure!(!archive.is_taken().await? && !archive.is_followed().await, TAKEN);
        self.back_up_from_attempt(0, batch, archive).await
    }

    /// The same as of a batch that is closed for it, and so is as new as any.
    pub(crate) async fn back_up_now(&self, archive: &Archive) -> Result<Manifest> {
        self.back_up_from_attempt(1, None, archive).await
    }

    async fn back_up_from_attempt(&self, first: usize, batch: Option<Batch>, archive: &Archive) -> Result<Manifest> {
        let (began, mut attempt_count) = (Instant::now(), first);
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

    async fn attempt(&self, named: Option<Batch>, earlier_count: usize, archive: &Archive) -> Result<Manifest> {
        let mut placement = self.log.ask(&GetPlacement, self.patience).await?;
        let status = self.log.ask(&GetStatus, self.patience).await?;
        ensure_steady(&self.choose(&placement, named)?, &placement, &status.measures, named)?;
        let halted = status.measures.iter().filter(|(_, it)| it.is_halted && named.is_none());
        let halted = Vec::from_iter(halted.map(|(&id, _)| id));
        // Tries that hold the log alternate with these, as only a hold keeps very many claims readable.
        let (is_repeat, mut closed, mut unsaved) = (earlier_count > 0, None, Vec::new());
        if named.is_none() && is_repeat && earlier_count.is_multiple_of(2) {
            let batch;
            (batch, placement, unsaved) = self.order_checkpoints(&self.choose(&placement, None)?, &halted).await?;
            closed = Some(batch);
        }
        placement.nodes.iter().for_each(|node| self.host.net().assume(node.id, &node.address));
        let chosen = self.choose(&placement, named.or(closed))?;
        if let Some(batch) = named {
            self.ensure_none_is_gone(&chosen, batch).await?;
        }
        let bases = Vec::from_iter(chosen.iter().map(|&it| base_of(&placement, it)));
        let copying = async {
            // A named batch may be far off, and the log must not be held for so long.
            let holds_log = is_repeat && named.is_none_or(|batch| batch < status.open_batch);
            let held = chosen.iter().map(|&(id, _)| id).filter(|id| !unsaved.contains(id));
            let reached = tokio::select! {
                biased;
                never = self.hold_log(held.collect()), if holds_log => match never {},
                reached = self.reach(&placement, &chosen, &halted, named, closed, is_repeat) => reached?,
            };
            self.await_checkpoints(&unsaved, reached.0).await?;
            let copies = stream::iter(&bases).map(|&(id, part)| self.copy_checkpoints(id, part));
            anyhow::Ok((reached, copies.buffered(GRAPHS_AT_ONCE).try_collect::<Vec<_>>().await?))
        };
        let ((batch, updates, described), checkpoints) = self.leasing(&bases, copying).await?;

        let draft = archive.begin(self.run).await?;
        let (mut graphs, gathered) = (Vec::new(), described.into_iter().zip(checkpoints).zip(updates));
        let storing = async {
            for (&(id, newest), ((described, mut checkpoints), (mut updates, mut job_ends))) in
                chosen.iter().zip(gathered)
            {
                let LayoutPlacement { graph, stable, .. } = base_of(&placement, (id, newest)).1;
                let (measure, judge) = (self.measure(graph)?, bookings::judge(&**self.kind(graph)?, graph));
                let (measure, is_undirected) =
                    (&*measure, !self.kind(graph)?.is_bipartite() && !graph.definition.is_directed);
                // The old cells of a move have stopped, and left only their export. It comes before the log's updates.
                if placement.migration_to(id).is_some_and(|it| it.saved_as == Some(stable.batch)) {
                    let (files, log_count) = (std::mem::take(&mut checkpoints), updates.places.len());
                    push_export(&mut updates, &files, measure, newest.graph.layout.setup.grid)?;
                    updates.places.rotate_left(log_count);
                    job_ends.iter_mut().for_each(|end| end.0 += updates.places.len() - log_count);
                }
                let is_weighted = graph.definition.is_weighted;
                let takes_freight = self.kind(graph)?.takes("demand");
                let makings = Makings { measure, is_weighted, is_undirected, takes_freight, checkpoints, updates };
                graphs.push(if halted.contains(&id) {
                    let ((contents, _, positions), kind) = (described, &**self.kind(graph)?);
                    let bookings = bookings::unpublished(&makings, (&[], &job_ends), kind, graph, self.host.disk())?;
                    makings.store_unpublished(&draft, contents, bookings, positions, self.host.disk()).await?
                } else {
                    self.store(&draft, described, makings, (judge, &job_ends)).await?
                });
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
        (judge, job_ends): (Arc<dyn Measure>, &[JobEnd]),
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
}

/// Fails if one of the `chosen` graphs is in a move that may yet end, or will not come to the batch. What the others do does not matter.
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
            named.is_none_or(|batch| !is_moving(id) && batch <= *published),
            "the job of graph {name} keeps failing, so it has no result to back up: see the status, and meanwhile \
             name the other graphs with --graph{last_result}"
        );
    }
    let may_move_on = |id| is_moving(id) && measures.get(&id).is_none_or(|it| !it.is_halted);
    ensure!(!chosen.iter().any(|&(id, _)| may_move_on(id)), Missed("a graph that is moving to another grid".into()));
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

    #[test]
    fn the_last_result_of_a_halted_graph_can_be_backed_up_if_that_is_asked_for() {
        let placement = Plan::new(&Cluster::of_size(3)).unwrap().first_placement(2);
        let (id, status) = (LayoutId(1), MeasureStatus { published: Batch(7), ..status_of_routes(true) });
        let outcome =
            |named| ensure_steady(&[(id, &placement.measures[&id])], &placement, &[(id, status.clone())].into(), named);
        assert!(outcome(Some(Batch(8))).unwrap_err().to_string().contains("`--graph routes --batch 7`"));
        assert!(outcome(Some(Batch(7))).is_ok() && outcome(None).is_ok());
    }

    /// What is said of the layouts `ids` while `routes` moves from 1 to 2.
    fn outcome(ids: &[LayoutId], is_halted: bool, named: Option<Batch>) -> Result<()> {
        let mut placement = Plan::new(&Cluster::of_size(3)).unwrap().first_placement(2);
        let [from, to] = [1, 2].map(LayoutId);
        placement.measures.insert(to, placement.measures[&from].clone());
        placement.migrations.push(Migration { from, to, saved_as: None, is_imported: false, cell_bytes: 0 });
        let chosen = Vec::from_iter(ids.iter().map(|id| (*id, &placement.measures[id])));
        ensure_steady(&chosen, &placement, &[(to, status_of_routes(is_halted))].into(), named)
    }

    #[test]
    fn a_move_that_keeps_failing_is_named_and_holds_up_no_backup_of_other_graphs() {
        let [other, from, to] = [0, 1, 2].map(LayoutId);
        assert!(outcome(&[other], true, None).is_ok() && outcome(&[other], false, None).is_ok());
        assert!(outcome(&[other, from, to], false, None).unwrap_err().is::<Missed>());
        assert!(outcome(&[other, from, to], true, None).is_ok());
        let refusal = outcome(&[other, from, to], true, Some(Batch(0))).unwrap_err();
        assert!(refusal.to_string().contains("graph routes keeps failing"));
    }
}
