//! From one measure's checkpoints and the log after them to its graph, with one cell in memory at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use roundhouse_client::NamedUpdate;
use roundhouse_conversion::read_graph;
use roundhouse_environment::Disk;
use roundhouse_model::{LaneSet, Op, Update};
use roundhouse_protocol::Positions;
use roundhouse_rounds::Measure;
use roundhouse_store::checkpoint::{self, SavedCell};
use roundhouse_store::{Runs, RunsBuilder};

use crate::archive::{Draft, Parts, Series};
use crate::checkpoints::Copied;
use crate::dictionary::Dictionary;
use crate::net::Net;
use crate::{Contents, sources};

/// All that a graph is made from.
pub(crate) struct Makings<'a> {
    pub measure: &'a dyn Measure,
    pub is_weighted: bool,
    pub is_undirected: bool,
    /// In the order of the cells, or none.
    pub checkpoints: Vec<Copied>,
    pub updates: Runs,
}

impl Makings<'_> {
    /// Writes all parts of the graph, and counts them in `contents`.
    pub async fn store(
        self,
        draft: &Draft,
        contents: &mut Contents,
        claims: Vec<NamedUpdate>,
        positions: Positions,
        disk: &Arc<dyn Disk>,
    ) -> Result<()> {
        let mut parts = Parts::new(draft, Series::Updates(contents.graph), contents.rules());
        self.write(&mut parts, disk).await?;
        (contents.parts, contents.claims) = (parts.finish().await?, claims.len() as u64);
        let mut parts = Parts::new(draft, Series::Claims(contents.graph), contents.rules());
        parts.extend(claims.into_iter()).await?;
        contents.claim_parts = parts.finish().await?;
        contents.sources = sources::store(draft, contents, positions).await?;
        Ok(())
    }

    /// Writes each edge and each capacity once.
    async fn write(self, parts: &mut Parts<'_>, disk: &Arc<dyn Disk>) -> Result<()> {
        let (grid, mut heard_lanes) = (self.measure.setup().grid, BTreeSet::new());
        // Sorting the updates by diagonal first, as the relays do, reads each of them 2√N times and not N times.
        for diagonal in 0..grid.diagonal_count() {
            let lanes = grid.cells_on(diagonal).flat_map(|cell| self.measure.lanes_of(cell)).collect();
            let updates = self.updates.only(&lanes, &**disk)?;
            for cell in grid.cells_on(diagonal) {
                let (lanes, mut net) = (LaneSet::from_iter(self.measure.lanes_of(cell)), Net::new(self.is_undirected));
                let mut names = Dictionary::of(self.measure);
                for records in updates.iter() {
                    let records = records?;
                    let own = records.iter().filter(|it| lanes.contains(it.lane));
                    own.filter_map(|it| names.renumber(it.update)).for_each(|update| net.apply(update));
                }
                // A whole column hears of a capacity, and in some measures two cells hear of an edge.
                let is_news = |update: &Update| !heard_lanes.contains(&self.measure.lane(update));
                if let Some((which, file)) = self.checkpoints.get(cell.index()) {
                    let saved = SavedCell::verified(file, *which)?;
                    if saved.is_of_first_release() {
                        let mut kept = RunsBuilder::new(&**disk)?;
                        read_graph(&saved, self.is_weighted, &mut |it| kept.push(it))?;
                        for run in kept.finish()?.iter() {
                            parts
                                .extend(run?.updates().filter(|it| net.spares(it) && is_news(it)).map(Into::into))
                                .await?;
                        }
                    } else {
                        let (saved, ..) = checkpoint::read(file, *which, self.measure, disk.clone())?;
                        names.turn_to(&*saved);
                        let kept =
                            |update| names.renumber(update).filter(|it| net.spares(it)).map(|it| names.named(it));
                        parts.extend(saved.edges().filter(|update| update.op != Op::Name).filter_map(kept)).await?;
                    }
                }
                parts.extend(net.inserts().chain(net.capacities()).filter(is_news).map(|it| names.named(it))).await?;
                heard_lanes.extend(self.measure.lanes_of(cell));
            }
        }
        Ok(())
    }
}
