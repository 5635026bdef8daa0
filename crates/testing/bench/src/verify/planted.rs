//! The checks of a run whose graph is a formula. Its record has the totals of each request, in place of all its edges.

use anyhow::{Context, Result, ensure};
use roundhouse_client::{Batch, Change, Matching, Pair};
use roundhouse_workload::planted::{Planted, Totals};
use roundhouse_workload::reference::Pairs;

use super::in_parallel;
use crate::record::{PlantedRun, Record, Sent};

/// The graph's totals at each result that was seen. `requests` are in the order of their receipts.
pub fn totals(record: &Record, run: &PlantedRun, requests: &[&Sent]) -> Vec<Totals> {
    let (mut requests, mut totals) = (requests.iter().peekable(), run.found);
    let at = |batch: Batch| {
        while let Some(sent) = requests.next_if(|sent| sent.receipt.batch <= batch) {
            totals += sent.abridged.unwrap_or_default().change;
        }
        totals
    };
    record.seen.iter().map(|seen| seen.matching.batch).map(at).collect()
}

/// Holds every result from the first step on against the planted optimum, and returns that for each.
pub fn check_optima(record: &Record, totals: &[Totals]) -> Result<Vec<(Batch, u64)>> {
    let results = record.seen.iter().map(|seen| seen.matching).zip(totals);
    let check = |(result, totals): (Matching, &Totals)| {
        let (Matching { batch, upper_bound, .. }, weight) = (result, crate::record::weight(&result));
        let upper_bound = crate::record::whole(upper_bound);
        let (least, optimum) = (totals.optimum.saturating_sub(totals.cut_weight), totals.optimum);
        // Claims can only lower the optimum.
        ensure!(
            weight <= optimum && (upper_bound >= least || result.claimed > 0),
            "batch {batch} has weight {weight} and upper_bound {upper_bound}, but its optimum is {least} to {optimum}"
        );
        Ok((batch, optimum))
    };
    results.filter(|(result, _)| result.batch >= record.steps[0].batch).map(check).collect()
}

/// Looks up every pair of the first step and of the last in the formula, and adds up their weights.
pub fn check_ends(record: &Record, run: &PlantedRun, last_pairs: &Pairs, threads: usize) -> Result<()> {
    let (first, last) = (&record.steps[0], &record.steps[record.steps.len() - 1]);
    let first_pairs = first.changes.iter().map(|&(Change::Added(pair) | Change::Removed(pair))| pair).collect();
    let ends: [(Batch, &Planted, Vec<Pair>); 2] =
        [(first.batch, &run.start, first_pairs), (last.batch, &run.end, last_pairs.iter().collect())];
    for (batch, planted, pairs) in ends {
        let weigh = |&pair: &Pair| {
            let weight = planted.weight(pair).map(u64::from);
            weight.with_context(|| format!("batch {batch} has the pair {pair:?}, which is not an edge of its graph"))
        };
        let sums: Vec<Result<u64>> =
            in_parallel(threads, threads, |first| pairs.iter().skip(first).step_by(threads).map(weigh).sum());
        super::check_weight(record, batch, sums.into_iter().sum::<Result<u64>>()?)?;
    }
    Ok(())
}
