//! Finding out who holds which claim, where no cell is left to ask, and what has become of the edges that depend on that.
//!
//! The log says only what was asked for. But a claim's fate depends on nothing but its edge, the capacity and the other claims. So
//! they are judged again, job by job, on a graph that has only the edges which some claim names. The conversion does that for the
//! jobs that release 0.1.0 has published, and the measure's own cells for all later ones.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use anyhow::Result;
use roundhouse_client::NamedUpdate;
use roundhouse_conversion::{Replay, read_cell};
use roundhouse_environment::Disk;
use roundhouse_model::{Batch, FormatVersion, Op, Update};
use roundhouse_protocol::GraphEntry;
use roundhouse_rounds::{Definition, Kind, Lockstep, Measure, Named};
use roundhouse_store::checkpoint::{self, SavedCell};

use crate::checkpoints::Copied;
use crate::dictionary::Dictionary;
use crate::graph::Makings;

/// The conversion makes more passes over its updates if they would take more than half of this.
const CONVERSION_BYTES: u64 = 1 << 30;

/// How many runs of updates there were at the end of a job, and the format that it runs in.
pub(crate) type JobEnd = (usize, FormatVersion);

/// The part of a graph that depends on who was granted what.
#[derive(Default)]
pub(crate) struct Bookings {
    /// The edges that any claim has named. A clear or an expiry may have spared them.
    pub named: BTreeSet<(u64, u64)>,
    /// What stands of those in the end, with the claims and all deadlines.
    pub contents: Vec<Update>,
    /// What the numbers in both stand for.
    pub names: Dictionary,
}

impl Bookings {
    pub fn claims(&self) -> Vec<NamedUpdate> {
        let held = self.contents.iter().filter(|update| update.op == Op::ClaimedPair);
        held.map(|pair| self.names.named(Update::claim(pair.src, pair.dst, pair.owner))).collect()
    }
}

/// The measure that judges the claims of `graph` again. It knows only numbers.
pub(crate) fn judge(kind: &dyn Kind, graph: &GraphEntry) -> Arc<dyn Measure> {
    kind.build(&Definition { has_text_ids: false, ..graph.definition.clone() }, &graph.layout)
}

/// The bookings of a `graph` whose last updates no result vouches for. Only some kinds have any.
pub(crate) fn unpublished(
    makings: &Makings,
    job_ends: (&[JobEnd], &[JobEnd]),
    kind: &dyn Kind,
    graph: &GraphEntry,
    scratch: &Arc<dyn Disk>,
) -> Result<Bookings> {
    match kind.claims(&makings.measure.empty().summary) {
        Some(_) => replay(makings, job_ends, judge(kind, graph), scratch),
        None => Ok(Bookings::default()),
    }
}

/// The bookings after all of `makings`.
///
/// The `judge` is for a graph of numbers. The `old_ends` are those of the jobs of 0.1.0.
pub(crate) fn replay(
    makings: &Makings,
    (old_ends, new_ends): (&[JobEnd], &[JobEnd]),
    judge: Arc<dyn Measure>,
    scratch: &Arc<dyn Disk>,
) -> Result<Bookings> {
    let claimed_edge = |it: Update| matches!(it.op, Op::Claim | Op::ClaimedPair).then_some((it.src, it.dst));
    let (mut named, mut job, mut names) = (BTreeSet::new(), Vec::new(), Dictionary::of(makings.measure));
    for records in makings.updates.iter() {
        named.extend(records?.updates().filter_map(|update| names.renumber(update)).filter_map(claimed_edge));
    }
    for copied in &makings.checkpoints {
        visit_cell(makings, copied, &mut names, |update| named.extend(claimed_edge(update)))?;
        visit_cell(makings, copied, &mut names, |update| job.extend(matters(&update, &named).then_some(update)))?;
    }
    if named.is_empty() && !makings.is_timed()? {
        return Ok(Bookings::default());
    }
    let rights = BTreeSet::from_iter(named.iter().map(|&(_, right)| right));
    let (mut runs, mut run_count) = (makings.updates.iter(), 0);
    let mut job_through = |end: usize, mut job: Vec<Update>| {
        for records in runs.by_ref().take(end - std::mem::replace(&mut run_count, end)) {
            job.extend(
                records?.updates().filter_map(|update| names.renumber(update)).filter(|update| matters(update, &named)),
            );
        }
        job.retain(|update| update.op != Op::Capacity || rights.contains(&update.src));
        io::Result::Ok(job)
    };
    if !old_ends.is_empty() {
        job = convert(old_ends.iter().map(|&(end, _)| job_through(end, std::mem::take(&mut job))), scratch)?;
    }
    // The checkpoint, or what the old jobs have left, is a job of its own.
    let (mut cells, first_end) = (Lockstep::new(judge), old_ends.last());
    for (batch, &(end, format)) in (1..).map(Batch).zip(first_end.into_iter().chain(new_ends)) {
        let mut updates = job_through(end, std::mem::take(&mut job))?;
        updates.splice(..0, overbooked(&updates));
        // Cells with text ids hear of a job's claims last.
        if Named::of(makings.measure).is_some() {
            updates.sort_by_key(|update| update.op.is_judged());
        }
        if !updates.is_empty() {
            format.applying_to(|| cells.run(batch, &updates));
        }
    }
    Ok(Bookings { named, contents: cells.contents(), names })
}

/// What must come before a `job` that imports several claimed pairs of a right vertex. A base has no line for a capacity of 1.
fn overbooked(job: &[Update]) -> Vec<Update> {
    let mut seen = BTreeSet::new();
    let shared = job.iter().filter(|it| it.op == Op::ClaimedPair && !seen.insert(it.dst));
    let shared = BTreeSet::from_iter(shared.map(|it| it.dst));
    shared.into_iter().map(|right| Update::capacity(right, Update::COUNTED_CAPACITY)).collect()
}

/// Visits the updates that would make a saved cell again.
fn visit_cell(
    makings: &Makings,
    (which, file): &Copied,
    names: &mut Dictionary,
    mut visit: impl FnMut(Update),
) -> io::Result<()> {
    let saved = SavedCell::verified(file, *which)?;
    if saved.is_of_first_release() {
        return read_cell(&saved, makings.is_weighted, &mut |update| {
            visit(update);
            Ok(())
        });
    }
    let cell = checkpoint::read_cell(file, *which, makings.measure, u64::MAX)?;
    names.turn_to(&*cell);
    cell.edges().chain(cell.results()).filter_map(|update| names.renumber(update)).for_each(visit);
    Ok(())
}

/// What some `jobs` of 0.1.0 have left, as if one cell had run them all.
fn convert(jobs: impl Iterator<Item = io::Result<Vec<Update>>>, scratch: &Arc<dyn Disk>) -> io::Result<Vec<Update>> {
    let mut replay = Replay::new(scratch.clone(), true)?;
    for job in jobs {
        job?.into_iter().try_for_each(|update| replay.push(update))?;
        replay.end_job()?;
    }
    let (mut judge, mut inbox, mut left) = (replay.settle(CONVERSION_BYTES)?, Vec::new(), Vec::new());
    while let Some(message) = judge.step(&inbox)? {
        inbox = vec![message];
    }
    for run in judge.finish()?.iter() {
        left.extend(run?.updates());
    }
    Ok(left)
}

fn matters(update: &Update, named: &BTreeSet<(u64, u64)>) -> bool {
    update.op != Op::Pair
        && (!update.op.is_on_edge() || update.op.blocks() || named.contains(&(update.src, update.dst)))
}
