//! One graph's way from its files and the log into a backup.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use roundhouse_cluster_state::{Base, ClusterState, Entry, Fit, Form, Mark, Salvageable};
use roundhouse_environment::Disk;
use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::Holding;
use roundhouse_rounds::{Figures, Kind, Kinds};
use roundhouse_store::{Runs, inventory};

use super::Salvage;
use crate::Contents;
use crate::archive::Draft;
use crate::bookings;
use crate::checkpoints::Copied;
use crate::graph::{Makings, push_export, tagged};

impl Salvage {
    /// Writes one graph's parts, and reads them back.
    pub(super) async fn store_graph(
        &self,
        found: &Salvageable,
        base: &Base,
        draft: &Draft,
        kinds: &Kinds,
        scratch: &Arc<dyn Disk>,
    ) -> Result<Contents> {
        let kind = kinds.get(&base.graph().definition.measure).context("this program lacks its measure")?;
        let log = self.cluster_state.as_ref().zip(found.measure).filter(|_| base.fit == Fit::Joined);
        let last_graph = log.map_or(base.graph(), |(cluster_state, id)| &cluster_state.placement().measures[&id].graph);
        let [measure, last_measure] = [base.graph(), last_graph].map(|it| kind.build(&it.definition, &it.layout));

        let (mut checkpoints, mut updates, mut job_ends) = (Vec::new(), Runs::new(&**scratch)?, Vec::new());
        match base.form {
            Form::Empty => {}
            Form::Checkpoint => checkpoints = self.files(base, base.batch)?,
            Form::Export(batch) => {
                push_export(&mut updates, &self.files(base, batch)?, &*measure, last_measure.setup().grid)?
            }
        }
        let format_at = |batch| log.map_or(FormatVersion::NEWEST, |(it, _)| it.placement().format_at(batch));
        job_ends.push((updates.places.len(), format_at(base.batch)));
        let old_through = log.and_then(|(cluster_state, id)| cluster_state.published_by_first_release(id));
        let mut old_job_count = 0;
        for (index, mark, layout) in
            log.into_iter().flat_map(|(cluster_state, id)| cluster_state.marks_after(id, base.batch))
        {
            if let Some(time) = log.and_then(|(cluster_state, id)| cluster_state.telling_before(id, index)) {
                updates.push(&tagged(&*measure, [time].into_iter()))?;
            }
            if let Mark::Closed(job) = mark {
                job_ends.push((updates.places.len(), format_at(job.batch)));
                old_job_count = if Some(job.batch) <= old_through { job_ends.len() } else { old_job_count };
            } else if let Mark::Saved { skipped } = mark
                && let Some((cluster_state, _)) = log
                && let Some(Entry { command, .. }) = self.log.command(cluster_state.carriers().holder(index))?
            {
                let applied = command.applied(index, skipped).filter(|&(id, _)| id == layout);
                updates.push(&tagged(&*measure, applied.flat_map(|(_, records)| records.updates())))?;
            }
        }
        job_ends.push((updates.places.len(), format_at(Batch(u64::MAX))));

        let is_undirected = !kind.is_bipartite() && !base.graph().definition.is_directed;
        let is_weighted = base.graph().definition.is_weighted;
        let takes_freight = kind.takes("demand");
        let makings = Makings { measure: &*measure, is_weighted, is_undirected, takes_freight, checkpoints, updates };
        let bookings = bookings::unpublished(&makings, job_ends.split_at(old_job_count), &**kind, last_graph, scratch)?;
        let contents = Contents::of(base.graph(), log.and_then(|(cluster_state, id)| cluster_state.max_bytes(id)))?;
        let contents = makings.store_unpublished(draft, contents, bookings, found.positions.clone(), scratch).await?;
        log.into_iter()
            .try_for_each(|(cluster_state, id)| hold_against_result(&contents, &**kind, cluster_state, id))?;
        Ok(contents)
    }

    /// The files of all cells of `base`, which have `batch` in their names.
    fn files(&self, base: &Base, batch: Batch) -> Result<Vec<Copied>> {
        let files =
            base.graph().layout.setup.grid.cells().map(|cell| Holding { measure: base.noted.measure, cell, batch });
        files.map(|which| Ok((which, inventory::open(&*self.holders[&which], self.history, which)?))).collect()
    }
}

/// Fails if the cluster has published all of the graph's updates, and came to another graph.
fn hold_against_result(
    contents: &Contents,
    kind: &dyn Kind,
    cluster_state: &ClusterState,
    measure: LayoutId,
) -> Result<()> {
    let Some(summary) = cluster_state.final_summary(measure) else { return Ok(()) };
    let Figures { edges, graph_digest, .. } = kind.figures(summary).context("its last result cannot be read")?;
    let published = (edges, format!("{graph_digest:016x}"), kind.claims(summary).map_or(0, |table| table.count));
    let found = (contents.edges, contents.graph_digest.clone(), contents.claims);
    ensure!(
        found == published,
        "its edges, digest and claims come to {found:?}, and its last result has {published:?}"
    );
    Ok(())
}
