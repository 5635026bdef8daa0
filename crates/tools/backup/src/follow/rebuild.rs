//! From an archive to a backup of one of its moments, which is checked against what the cluster has published.
//!
//! A graph's base and its updates since go the way that a salvage takes an export and the log. So all is read and checked before
//! a restore touches any cluster.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use roundhouse_client::Graph;
use roundhouse_environment::Disk;
use roundhouse_model::{Batch, FormatVersion, Update};
use roundhouse_protocol::{GraphEntry, Positions, SourceMoves};
use roundhouse_rounds::{Kind, Kinds, Measure};
use roundhouse_store::Runs;
use tempfile::TempDir;

use super::base::{self, Vouched};
use super::catalogue::{Loss, Span, Start, Track};
use super::past::{Moment, Past, graphs_at};
use super::segment::{Item, Outcome, Piece};
use crate::archive::{Draft, Series};
use crate::bookings::{self, JobEnd};
use crate::graph::{Makings, tagged};
use crate::{Archive, Contents, sources};

/// The result that vouches for a batch is looked for in so many segments after it.
const LATER_SEGMENTS_MAX: usize = 240;

/// A backup in a temporary folder, which goes with it.
pub struct Rebuilt {
    /// Where it is.
    pub archive: Archive,
    /// What an operator should know of it.
    pub warnings: Vec<String>,
    _folder: TempDir,
}

impl Rebuilt {
    async fn begin() -> Result<(Self, Draft)> {
        let folder = tempfile::tempdir()?;
        let archive = Archive::temporary(folder.path())?;
        let draft = archive.begin(0).await?;
        Ok((Self { archive, warnings: Vec::new(), _folder: folder }, draft))
    }
}

/// All that has been read of one graph.
struct Gathered<'a> {
    track: &'a Track,
    name: &'a str,
    start: Start<'a>,
    kind: &'a dyn Kind,
    measure: Arc<dyn Measure>,
    base: Vouched,
    runs: Runs,
    /// The batch of each run.
    run_batches: Vec<Batch>,
    jobs: Vec<(Batch, JobEnd)>,
    results: Vec<Outcome>,
    /// As of the last batch of each segment.
    positions: Vec<(Batch, Result<Positions, Vec<String>>)>,
    moves: Vec<(Batch, SourceMoves)>,
}

impl Past {
    /// A backup of the graphs, or of `only` some, at `moment`.
    pub async fn rebuild(
        &self,
        moment: Moment,
        only: &[Graph],
        kinds: &Kinds,
        disk: &Arc<dyn Disk>,
    ) -> Result<Rebuilt> {
        let (span, batch) = self.find(moment).await?;
        let mut graphs = Vec::new();
        for (track, name) in graphs_at(span, (moment, batch), only)? {
            graphs.push(self.read_base(span, (track, name), batch, kinds, &**disk).await?);
        }
        self.read_segments(span, (moment, batch), &mut graphs).await?;
        let ((mut rebuilt, draft), mut all_contents) = (Rebuilt::begin().await?, Vec::new());
        for graph in &graphs {
            let stored = graph.store_checked(&draft, batch, disk, &mut rebuilt.warnings).await;
            all_contents.push(stored.with_context(|| format!("cannot rebuild {}", graph.name))?);
        }
        if moment == Moment::Newest && self.catalogue.spans.last().is_some_and(|last| last.first.is_none()) {
            rebuilt
                .warnings
                .push(format!("the cluster has gone on after batch {batch}, but the archive has no base for that"));
        }
        let is_lacking = |loss: &&Loss| only.is_empty() && loss.is_at(batch) && loss.after.batch < batch;
        rebuilt.warnings.extend(span.losses.iter().filter(is_lacking).map(Loss::describe));
        let names = Vec::from_iter(graphs.iter().map(|graph| graph.name));
        if let Some(base) = graphs[0].start.base.filter(|_| only.is_empty())
            && let Some(layouts) = base::layouts(&self.archive.base(base.name), &names).await
        {
            draft.write(Series::Layouts, 0, &layouts).await?;
        }
        draft.seal(batch, all_contents).await.map(|_| rebuilt)
    }

    async fn read_base<'a>(
        &self,
        span: &'a Span,
        (track, name): (&'a Track, &'a str),
        batch: Batch,
        kinds: &'a Kinds,
        disk: &dyn Disk,
    ) -> Result<Gathered<'a>> {
        let lack =
            || format!("the archive has no base for {name} at batch {batch}: name another batch, or the other graphs");
        let (start, GraphEntry { definition, layout, .. }) =
            (span.start_of(track, batch).with_context(lack)?, &track.graph);
        let kind =
            &**kinds.get(&definition.measure).with_context(|| format!("this program lacks the measure of {name}"))?;
        let (measure, runs) = (kind.build(definition, layout), Runs::new(disk)?);
        let (base, run_batches, jobs, results, positions, moves) = Default::default();
        let mut graph =
            Gathered { track, name, start, kind, measure, base, runs, run_batches, jobs, results, positions, moves };
        if let Some(base) = start.base {
            let then = (track.life_at(start.batch).map_or(name, |life| &*life.name), base.checksum);
            let (place, rules) = (self.archive.base(base.name), definition.rules(kind.is_bipartite()));
            let vouched =
                base::read(&place, then, rules, |updates| graph.push(start.batch, updates.iter().copied())).await?;
            graph.base = vouched;
        }
        graph.end_job(start.batch, FormatVersion::NEWEST);
        Ok(graph)
    }

    /// Reads on from the graphs' starts through `batch`, and then until a result vouches for each. For the newest it reads all, so that
    /// a trial restore shows any damage since the base.
    async fn read_segments(
        &self,
        span: &Span,
        (moment, batch): (Moment, Batch),
        graphs: &mut [Gathered<'_>],
    ) -> Result<()> {
        let first = graphs.iter().map(|graph| graph.start.segment).min().unwrap_or(0);
        let names = self.catalogue.names(first..=*span.segments.end());
        let mut segments = pin!(self.archive.segments(names, |segment| segment));
        let (mut is_known, mut later_count) = (graphs.iter().any(|graph| graph.start.batch == batch), 0);
        while let Some(segment) = segments.next().await {
            let mut segment = match segment {
                Err(_) if later_count > 0 && moment != Moment::Newest => break,
                Err(error) if later_count > 0 => return Err(error.context(format!("name batch {batch} with --batch"))),
                segment => segment?,
            };
            let last = segment.last().batch;
            is_known |= segment.batches.iter().any(|point| point.batch == batch);
            for graph in graphs.iter_mut() {
                graph.take(segment.pieces.remove(&graph.track.id).unwrap_or_default(), last)?;
            }
            later_count += usize::from(last >= batch);
            let is_done =
                |graph: &Gathered| graph.vouching(batch).1 && graph.positions.last().is_some_and(|it| it.1.is_ok());
            let has_enough = later_count > LATER_SEGMENTS_MAX || (later_count > 0 && graphs.iter().all(is_done));
            if has_enough && moment != Moment::Newest {
                break;
            }
        }
        ensure!(is_known && later_count > 0, self.lacks(&format!("batch {batch}, whose number was skipped")));
        Ok(())
    }
}

impl Gathered<'_> {
    fn push(&mut self, batch: Batch, updates: impl Iterator<Item = Update>) -> Result<()> {
        self.run_batches.push(batch);
        Ok(self.runs.push(&tagged(&*self.measure, updates))?)
    }

    fn end_job(&mut self, batch: Batch, format: FormatVersion) {
        self.jobs.push((batch, (self.run_batches.len(), format)));
    }

    /// Adds a piece of the segment that ends with the batch `last`.
    fn take(&mut self, Piece { items, results, positions }: Piece, last: Batch) -> Result<()> {
        let after = self.start.batch;
        for (batch, item) in items.into_iter().filter(|&(batch, _)| batch > after) {
            match item {
                Item::Updates(records) => self.push(batch, records.updates())?,
                Item::JobEnd(format) => self.end_job(batch, format),
                Item::Moves(moves) => self.moves.insert(self.moves.partition_point(|it| it.0 <= batch), (batch, moves)),
            }
        }
        self.results.extend(results.into_iter().filter(|result| result.at.batch > after));
        if last >= after && self.track.end.is_none_or(|end| last <= end) {
            self.positions.push((last, positions.unwrap_or(Ok(Positions::new()))));
        }
        Ok(())
    }

    fn run_count(&self, batch: Batch) -> usize {
        self.run_batches.partition_point(|&it| it <= batch)
    }

    /// How many results lead to the one that `batch` is checked by, and whether that covers all of its updates.
    fn vouching(&self, batch: Batch) -> (usize, bool) {
        let count = self.results.partition_point(|result| result.at.batch <= batch);
        if self.run_count(self.batch_after(count)) == self.run_count(batch) {
            return (count, true);
        }
        let is_read = |result: &Outcome| self.jobs.last().is_some_and(|job| job.0 >= result.at.batch);
        if self.results.get(count).is_some_and(is_read) { (count + 1, true) } else { (count, false) }
    }

    fn batch_after(&self, result_count: usize) -> Batch {
        self.results[..result_count].last().map_or(self.start.batch, |result| result.at.batch)
    }

    async fn store_checked(
        &self,
        draft: &Draft,
        batch: Batch,
        disk: &Arc<dyn Disk>,
        warnings: &mut Vec<String>,
    ) -> Result<Contents> {
        let (count, is_covered) = self.vouching(batch);
        let (checked, (contents, claims)) = (self.batch_after(count), self.store(draft, batch, disk).await?);
        if self.run_count(checked) == self.run_count(batch) {
            self.check(count, &contents, &claims)?;
        } else {
            let (_folder, other) = Rebuilt::begin().await?;
            let (contents, claims) = self.store(&other, checked, disk).await?;
            self.check(count, &contents, &claims)?;
        }
        if !is_covered {
            let name = self.name;
            warnings.push(format!("the archive has no result of {name} after batch {checked}, so only checksums vouch for its later updates"));
        }
        Ok(contents)
    }

    /// Writes the graph as it was at `batch`, and returns its claims too.
    async fn store(&self, draft: &Draft, batch: Batch, disk: &Arc<dyn Disk>) -> Result<(Contents, BTreeSet<String>)> {
        let (graph, mut updates) =
            (GraphEntry { name: self.name.into(), ..self.track.graph.clone() }, self.runs.clone());
        updates.places.truncate(self.run_count(batch));
        let jobs = self.jobs.iter().take_while(|job| job.0 <= batch).map(|job| job.1);
        let job_ends = Vec::from_iter(jobs.chain([(updates.places.len(), FormatVersion::NEWEST)]));
        let (is_weighted, is_undirected) =
            (graph.definition.is_weighted, !self.kind.is_bipartite() && !graph.definition.is_directed);
        let (measure, takes_freight) = (&*self.measure, self.kind.takes("demand"));
        let makings = Makings { measure, is_weighted, is_undirected, takes_freight, checkpoints: Vec::new(), updates };
        let bookings = bookings::unpublished(&makings, (&[], &job_ends), self.kind, &graph, disk)?;
        let (claims, positions) =
            (bookings.claims().iter().map(ToString::to_string).collect(), self.positions_at(batch));
        let contents = Contents { lacks_sources: positions.is_err(), ..Contents::of(&graph, self.track.max_bytes)? };
        let positions = positions.unwrap_or_else(sources::lost);
        Ok((makings.store_unpublished(draft, contents, bookings, positions, disk).await?, claims))
    }

    /// Where the sources stood, if that is known, or else their names.
    fn positions_at(&self, batch: Batch) -> Result<Positions, Vec<String>> {
        let (earlier, later) = self.positions.split_at(self.positions.partition_point(|it| it.0 < batch));
        if let Some((_, Ok(known))) = later.first().filter(|it| it.0 == batch) {
            return Ok(known.clone());
        }
        let moved = self.moved_positions(batch);
        let names =
            |it: &(Batch, Result<Positions, _>)| it.1.clone().map_or_else(|names| names, |it| it.into_keys().collect());
        // The archive may have missed a request without updates that created or deleted a source, on either side of `batch`.
        let leads_to = |moved: &Positions, next: &(Batch, _)| {
            let mut expected = BTreeSet::from_iter(moved.keys());
            for (_, SourceMoves { created, positions, .. }) in
                self.moves.iter().filter(|it| batch < it.0 && it.0 <= next.0)
            {
                expected.extend(created);
                expected.retain(|&name| positions.get(name) != Some(&None));
            }
            expected.into_iter().eq(&names(next))
        };
        if let Some(moved) = moved.as_ref().filter(|moved| later.first().is_some_and(|next| leads_to(moved, next))) {
            return Ok(moved.clone());
        }
        // Failing that, another batch must do, if the graph was the same at it, and no source is known to have moved between.
        let is_same = |&&(at, _): &&(Batch, _)| {
            let between = |it: &(Batch, _)| at.min(batch) < it.0 && it.0 <= at.max(batch);
            self.run_count(at) == self.run_count(batch) && !self.moves.iter().any(between)
        };
        let mut same = later.iter().take_while(is_same).chain(earlier.iter().rev().take_while(is_same));
        // A source may have been forgotten since, which takes no update.
        let has_all = |known: &Positions| moved.iter().flat_map(Positions::keys).all(|name| known.contains_key(name));
        if let Some(known) = same.find_map(|(_, known)| known.clone().ok().filter(has_all)) {
            return Ok(known);
        }
        let around = earlier.last().into_iter().chain(later.first()).flat_map(names);
        let names = Vec::from_iter(around.chain(moved.into_iter().flat_map(Positions::into_keys)));
        if names.is_empty() { Ok(Positions::new()) } else { Err(names) }
    }

    /// The last positions that are known before `batch`, moved on by the requests since.
    ///
    /// A move without updates may be missing. The source then stands where it did before, and has no update twice.
    fn moved_positions(&self, batch: Batch) -> Option<Positions> {
        let earlier =
            self.positions.iter().rev().filter(|it| it.0 <= batch).find_map(|it| Some((it.0, it.1.as_ref().ok()?)));
        let at_start = (!self.base.lacks_sources).then_some((self.start.batch, &self.base.positions));
        let (known, mut positions) = earlier.or(at_start).map(|(known, positions)| (known, positions.clone()))?;
        for (_, moves) in self.moves.iter().filter(|it| known < it.0 && it.0 <= batch) {
            if moves.is_partial {
                return None;
            }
            for (name, position) in moves.positions.clone() {
                match position {
                    Some(position) => positions.insert(name, position),
                    None => positions.remove(&name),
                };
            }
        }
        Some(positions)
    }

    /// Fails unless the graph was published so after `count` results.
    fn check(&self, count: usize, contents: &Contents, claims: &BTreeSet<String>) -> Result<()> {
        let (results, batch) = (&self.results[..count], self.batch_after(count));
        let of_base = (self.base.edges, self.base.graph_digest, self.base.claims.len() as u64);
        let (edges, digest, claim_count) = results.last().map_or(of_base, |it| (it.edges, it.graph_digest, it.claims));
        let published = (edges, format!("{digest:016x}"), claim_count);
        let found = (contents.edges, contents.graph_digest.clone(), contents.claims);
        ensure!(
            found == published,
            "at batch {batch} its edges, digest and claims come to {found:?}, and not to the published {published:?}"
        );
        let mut held = BTreeSet::from_iter(self.base.claims.iter().map(ToString::to_string));
        for (place, result) in results.iter().enumerate() {
            // Without all of their changes, only the number of the claims is known.
            let Some(changes) = result.changes.as_ref().filter(|_| result.since == self.batch_after(place)) else {
                return Ok(());
            };
            for change in changes.iter().filter(|change| change.owner.is_some()) {
                let line = change.named().to_string();
                _ = if change.has_begun { held.insert(line) } else { held.remove(&line) };
            }
        }
        let odd = held.symmetric_difference(claims).next();
        odd.map_or(Ok(()), |odd| {
            anyhow::bail!("at batch {batch} its claims are not the published ones, as {odd} shows")
        })
    }
}
