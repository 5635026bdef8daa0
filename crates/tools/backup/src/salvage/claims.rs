//! Finding out who holds which claim, where no cell is left to ask.
//!
//! The log says only what was asked for. But a claim's fate depends on nothing but its edge, the capacity and the other claims. So
//! the measure's own cells judge them again, job by job, on a graph that has only the edges which some claim names.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use roundhouse_model::{Batch, Op, Update};
use roundhouse_rounds::{Lockstep, Measure};
use roundhouse_store::checkpoint;

use crate::graph::Makings;

/// The claims that stand after all of `makings`. Each of `job_ends` is how many runs of updates there were at the end of a job.
pub(super) fn replay(makings: &Makings, job_ends: &[usize], judge: Arc<dyn Measure>) -> Result<Vec<Update>> {
    let claimed_edge = |it: Update| matches!(it.op, Op::Claim | Op::ClaimedPair).then_some((it.src, it.dst));
    let (mut named, mut job) = (BTreeSet::new(), Vec::new());
    for records in makings.updates.iter() {
        named.extend(records?.updates().filter_map(claimed_edge));
    }
    for (which, file) in &makings.checkpoints {
        let cell = checkpoint::read_cell(file, *which, makings.measure, u64::MAX)?;
        named.extend(cell.results().filter_map(claimed_edge));
        job.extend(cell.edges().chain(cell.results()).filter(|update| matters(update, &named)));
    }
    if named.is_empty() {
        return Ok(Vec::new());
    }
    let rights = BTreeSet::from_iter(named.iter().map(|&(_, right)| right));
    let (mut cells, mut runs, mut run_count) = (Lockstep::new(judge), makings.updates.iter(), 0);
    for (batch, &end) in (1..).map(Batch).zip(job_ends) {
        for records in runs.by_ref().take(end - run_count) {
            job.extend(records?.updates().filter(|update| matters(update, &named)));
        }
        run_count = end;
        job.retain(|update| update.op != Op::Capacity || rights.contains(&update.src));
        if !job.is_empty() {
            cells.run(batch, &std::mem::take(&mut job));
        }
    }
    let held = cells.contents().into_iter().filter(|update| update.op == Op::ClaimedPair);
    Ok(held.map(|pair| Update::claim(pair.src, pair.dst, pair.owner)).collect())
}

fn matters(update: &Update, named: &BTreeSet<(u64, u64)>) -> bool {
    update.op != Op::Pair && (!update.op.is_on_edge() || named.contains(&(update.src, update.dst)))
}
