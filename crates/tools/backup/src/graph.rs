//! From one measure's checkpoints and the log after them to its graph, with one cell in memory at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use roundhouse_client::NamedUpdate;
use roundhouse_conversion::read_graph;
use roundhouse_environment::Disk;
use roundhouse_model::{CellId, Grid, LaneSet, Op, Records, RecordsBuilder, Update};
use roundhouse_protocol::Positions;
use roundhouse_rounds::{Cell, Measure, Named};
use roundhouse_store::checkpoint::{self, SavedCell};
use roundhouse_store::{Runs, RunsBuilder, export};

use crate::archive::{Draft, Parts, Series};
use crate::bookings::Bookings;
use crate::check::tally;
use crate::checkpoints::Copied;
use crate::dictionary::Dictionary;
use crate::net::Net;
use crate::{Contents, sources};

/// All that a graph is made from.
pub(crate) struct Makings<'a> {
    pub measure: &'a dyn Measure,
    pub is_weighted: bool,
    pub is_undirected: bool,
    /// Whether its edges may be closed, or it has demand. Only its own cells know what its updates then come to.
    pub takes_freight: bool,
    /// In the order of the cells, or none.
    pub checkpoints: Vec<Copied>,
    pub updates: Runs,
}

/// `updates` with the lanes of `measure`. They may have been tagged for another layout.
pub(crate) fn tagged(measure: &dyn Measure, updates: impl Iterator<Item = Update>) -> Records {
    let mut records = RecordsBuilder::default();
    updates.for_each(|update| records.push(measure.lane(&update), update));
    records.finish()
}

/// Adds to `runs` what the cells of `measure` have exported for those of `grid`.
pub(crate) fn push_export(runs: &mut Runs, files: &[Copied], measure: &dyn Measure, grid: Grid) -> Result<()> {
    // A name may be in a later file than its edges, so all names are taken first.
    let passes = &[true, false][usize::from(Named::of(measure).is_none())..];
    for (&wants_names, (which, file)) in passes.iter().flat_map(|pass| std::iter::repeat(pass).zip(files)) {
        for cell in grid.cells() {
            for records in export::records(&**file, *which, cell)? {
                let is_wanted = |update: &Update| (update.op == Op::Name) == wants_names;
                runs.push(&tagged(measure, records?.iter().flat_map(|it| it.updates()).filter(is_wanted)))?;
            }
        }
    }
    Ok(())
}

impl Makings<'_> {
    /// Whether what the updates come to depends on the time, or on who holds which claim.
    pub fn is_timed(&self) -> Result<bool> {
        let is_timed = |it: Update| matches!(it.op, Op::Time | Op::ClearLeft | Op::ClearRight) || it.op.is_deferred();
        for records in self.updates.iter() {
            if records?.updates().any(is_timed) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Writes all parts of the graph, and counts them in `contents`. It needs the bookings if it [is timed](Self::is_timed).
    pub async fn store(
        self,
        draft: &Draft,
        contents: &mut Contents,
        (claims, bookings): (Vec<NamedUpdate>, Option<Bookings>),
        positions: Positions,
        disk: &Arc<dyn Disk>,
    ) -> Result<()> {
        let mut parts = Parts::new(draft, Series::Updates(contents.graph), contents.rules());
        let mut deadlines = Parts::new(draft, Series::Deadlines(contents.graph), contents.rules());
        let unbooked = || Bookings { names: Dictionary::of(self.measure), ..Bookings::default() };
        match if self.takes_freight { Some(unbooked()) } else { bookings } {
            Some(bookings) => self.write_by_cells(bookings, [&mut parts, &mut deadlines], disk).await?,
            None => self.write([&mut parts, &mut deadlines], disk).await?,
        }
        contents.deadline_parts = deadlines.finish().await?;
        (contents.parts, contents.claims) = (parts.finish().await?, claims.len() as u64);
        let mut parts = Parts::new(draft, Series::Claims(contents.graph), contents.rules());
        parts.extend(claims.into_iter()).await?;
        contents.claim_parts = parts.finish().await?;
        contents.sources = sources::store(draft, contents, positions).await?;
        Ok(())
    }

    /// The same for a graph that no result describes. Its edges and its digest are those of the parts as they are read back.
    pub async fn store_unpublished(
        self,
        draft: &Draft,
        mut contents: Contents,
        bookings: Bookings,
        positions: Positions,
        disk: &Arc<dyn Disk>,
    ) -> Result<Contents> {
        let (is_undirected, booked) = (self.is_undirected, (bookings.claims(), self.is_timed()?.then_some(bookings)));
        self.store(draft, &mut contents, booked, positions, disk).await?;
        (contents.edges, contents.graph_digest) = tally(&draft.archive, &contents, is_undirected).await?;
        Ok(contents)
    }

    /// Has the measure's own cells apply the updates, one cell after another, and writes what they have then.
    ///
    /// They run no job, and so judge no claim. The edges whose fate may depend on one are taken from the `bookings`.
    async fn write_by_cells(
        self,
        Bookings { named, contents, mut names }: Bookings,
        [parts, deadlines]: [&mut Parts<'_>; 2],
        disk: &Arc<dyn Disk>,
    ) -> Result<()> {
        let grid = self.measure.setup().grid;
        let is_booked = |it: &Update| it.op == Op::Insert && named.contains(&(it.src, it.dst));
        let is_of_pair = |it: &Update| it.op.is_judged() || matches!(it.op, Op::Pair | Op::ClaimedPair);
        for diagonal in 0..grid.diagonal_count() {
            let lanes = grid.cells_on(diagonal).flat_map(|cell| self.measure.lanes_of(cell)).collect();
            let updates = self.updates.only(&lanes, &**disk)?;
            for id in grid.cells_on(diagonal) {
                let (lanes, mut cell) = (LaneSet::from_iter(self.measure.lanes_of(id)), self.load(id)?);
                for records in updates.iter() {
                    let records = records?;
                    let own = records.iter().filter(|it| lanes.contains(it.lane) && !is_of_pair(&it.update));
                    cell.apply(&Vec::from_iter(own.map(|it| it.update)));
                }
                // A cell may put the deletions of vertices off until this.
                cell.changed_edges(&mut |_, _, _| {});
                names.turn_to(&*cell);
                let kept = |update| names.renumber(update).filter(|it| !is_booked(it)).map(|it| names.named(it));
                parts.extend(cell.edges().filter(|update| update.op != Op::Name).filter_map(kept)).await?;
            }
        }
        parts.extend(contents.iter().copied().filter(is_booked).map(|it| names.named(it))).await?;
        deadlines.extend(contents.into_iter().filter(|it| it.op.is_deferred()).map(|it| names.named(it))).await
    }

    fn load(&self, id: CellId) -> Result<Box<dyn Cell>> {
        let mut cell = self.measure.new_cell(id);
        if let Some((which, file)) = self.checkpoints.get(id.index()) {
            let saved = SavedCell::verified(file, *which)?;
            if !saved.is_of_first_release() {
                return Ok(checkpoint::read_cell(file, *which, self.measure, u64::MAX)?);
            }
            read_graph(&saved, self.is_weighted, &mut |update| {
                cell.apply(&[update]);
                Ok(())
            })?;
        }
        Ok(cell)
    }

    /// Writes each edge and each capacity once. If a checkpoint has deadlines, no update has come since.
    async fn write(self, [parts, deadlines]: [&mut Parts<'_>; 2], disk: &Arc<dyn Disk>) -> Result<()> {
        let (grid, mut heard_lanes) = (self.measure.setup().grid, BTreeSet::new());
        // Sorting the updates by diagonal first, as the relays do, reads each of them 2√N times and not N times.
        for diagonal in 0..grid.diagonal_count() {
            let lanes = grid.cells_on(diagonal).flat_map(|cell| self.measure.lanes_of(cell)).collect();
            let updates = self.updates.only(&lanes, &**disk)?;
            for cell in grid.cells_on(diagonal) {
                let lanes = LaneSet::from_iter(self.measure.lanes_of(cell));
                let (mut names, mut outcome) = (Dictionary::of(self.measure), Ok(()));
                let runs = updates.iter().map_while(|records| records.map_err(|error| outcome = Err(error)).ok());
                let own = runs.flat_map(|records| {
                    let own = records.iter().filter(|it| lanes.contains(it.lane));
                    Vec::from_iter(own.filter_map(|it| names.renumber(it.update)))
                });
                let net = Net::of(self.is_undirected, own);
                outcome?;
                let (net, mut names) = (Arc::new(net), Arc::new(names));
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
                        Arc::make_mut(&mut names).turn_to(&*saved);
                        let kept = {
                            let (net, names) = (net.clone(), names.clone());
                            move |update| names.translate(update).filter(|it| net.spares(it)).map(|it| names.named(it))
                        };
                        parts.extend_by(saved.edges().filter(|update| update.op != Op::Name), kept).await?;
                        let deferred = saved.results().filter(|update| update.op.is_deferred());
                        deadlines
                            .extend(deferred.filter_map(|it| names.translate(it).map(|it| names.named(it))))
                            .await?;
                    }
                }
                parts
                    .extend_by(net.inserts().chain(net.capacities()).filter(is_news), move |it| Some(names.named(it)))
                    .await?;
                heard_lanes.extend(self.measure.lanes_of(cell));
            }
        }
        Ok(())
    }
}
