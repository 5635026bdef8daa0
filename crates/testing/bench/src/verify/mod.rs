//! Checks a run's record against the reference.
//!
//! Every result that was seen must have the digest and edge count of the graph that the receipts imply (P1, P2), and a
//! bound that is in range (P4). Every result whose pairs were fetched must be a matching of that graph within its
//! capacities that keeps its claims (P9), with the size, weight and digest of its summary, and must agree with what
//! readers were told. Some are compared with the exact optimum, and with greedy.

mod claims;
mod edges;
mod held;
mod pairs;
mod planted;
mod replay;
#[cfg(test)]
mod tests;
mod waits;

use anyhow::{Result, bail, ensure};
use roundhouse_client::{Batch, Matching, Pair};
use roundhouse_workload::reference::{Indexed, Problem};

use crate::record::{Record, Sent, weight, whole};
use pairs::check_pairs;
use replay::{Share, replay};
pub use waits::Waits;
use waits::pair_waits;

/// More than the error of multiplying by 2+ε in floating point, and far less than a pair.
const ROUNDING: f64 = 1e-6;
const THREADS_MAX: usize = 16;
/// The reference takes some 60 bytes an edge, so a large graph is replayed in more shares than run at a time.
const UPDATES_PER_SHARE_MAX: usize = 8_000_000;
/// Likewise, samples are solved side by side only up to this many edges in all.
const EDGES_SOLVED_AT_ONCE_MAX: u64 = 300_000_000;

/// What the reference knows of a run that passed.
#[derive(Default)]
pub struct Verified {
    /// The sampled batches, and the weight of an optimum at each.
    pub maxima: Vec<(Batch, u64)>,
    /// The weight that heaviest-first greedy gets at each of them, unless the graph is plain.
    pub greedy: Vec<Option<u64>>,
    /// The planted optimum at each result after the load, if there is one.
    pub planted: Vec<(Batch, u64)>,
    /// For each step, the pairs that were undone although their edge had not been deleted.
    pub unforced: Vec<u64>,
    pub waits: Waits,
    /// How many lookups were answered by a batch whose pairs are known.
    pub reads_checked: usize,
    pub edge_reads_checked: usize,
}

/// How many threads to compute on.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX)
}

/// Checks `record`, and solves the graph exactly at `samples`, which are batches that were seen, in order.
pub fn verify(record: &Record, samples: &[Batch], epsilon: f64) -> Result<Verified> {
    let mut requests: Vec<&Sent> = record.sent.iter().collect();
    requests.sort_by_key(|sent| sent.receipt);
    if let Some(both) = requests.windows(2).find(|two| two[0].receipt == two[1].receipt) {
        bail!("two requests got the same receipt: {:?}", both[0].receipt);
    }
    record.seen.iter().try_for_each(|seen| check_bound(&seen.matching, epsilon))?;
    check_fetches(record)?;

    let needed = requests.iter().map(|sent| sent.updates.len()).sum::<usize>() / UPDATES_PER_SHARE_MAX + 1;
    let count = if record.planted.is_some() { 1 } else { needed.next_multiple_of(threads()) };
    let is_in = |index: usize, count: usize| {
        move |id: u64| match &record.planted {
            Some(run) => run.start.follows(id),
            // The multiplication spreads ids that count up, or that step by the number of shares.
            None => ((id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * count as u64) >> 32 == index as u64,
        }
    };
    let spared = claims::spared(record, &requests)?;
    let (followed, waits, shares) = std::thread::scope(|scope| {
        let followed = scope.spawn(|| check_pairs(record, &requests, samples));
        let waits = scope.spawn(|| pair_waits(record, &requests, is_in(0, needed)));
        let shares =
            in_parallel(count, threads(), |index| replay(record, (&requests, &spared), samples, is_in(index, count)));
        (followed.join().expect("checking does not panic"), waits.join().expect("nor does this"), shares)
    });
    let planted_totals = record.planted.as_ref().map(|run| planted::totals(record, run, &requests));
    check_graphs(record, |index| match &planted_totals {
        Some(totals) => (totals[index].edges, totals[index].digest),
        None => shares.iter().map(|share| share.totals[index]).fold((0, 0), |a, b| (a.0 + b.0, a.1.wrapping_add(b.1))),
    })?;
    let followed = followed?;
    if let Some((batch, pair)) = shares.iter().filter_map(|share| share.first_phantom).min() {
        bail!("batch {batch} has the pair {pair:?}, which is not an edge of its graph");
    }

    let mut verified = Verified { waits, reads_checked: followed.reads_checked, ..Verified::default() };
    verified.edge_reads_checked = edges::check_edge_reads(record, &shares)?;
    let one_in = record.planted.as_ref().map_or(1, |run| run.start.loads_per_followed());
    let unforced = |step: usize| one_in * shares.iter().map(|share| share.unforced[step]).sum::<u64>();
    verified.unforced = (0..record.steps.len()).map(unforced).collect();
    if let Some((run, totals)) = record.planted.as_ref().zip(planted_totals) {
        planted::check_ends(record, run, &followed.pairs, threads())?;
        verified.planted = planted::check_optima(record, &totals)?;
        return Ok(verified);
    }
    for (index, step) in record.steps.iter().enumerate() {
        check_weight(record, step.batch, shares.iter().map(|share| share.weights[index]).sum())?;
    }
    solve_samples(record, samples, &shares, &followed.claimed, &mut verified)?;
    Ok(verified)
}

fn solve_samples(
    record: &Record,
    samples: &[Batch],
    shares: &[Share],
    claimed: &[Vec<Pair>],
    verified: &mut Verified,
) -> Result<()> {
    let is_plain = record.is_plain();
    let solve = |sample: usize| {
        let snapshots = shares.iter().map(|share| &share.snapshots[sample]);
        let edges = snapshots.clone().flat_map(|snapshot| &snapshot.edges).copied();
        if is_plain {
            return (Indexed::new(edges.map(|(left, right, _)| (left, right))).maximum() as u64, None);
        }
        let problem = Problem::new(edges, snapshots.flat_map(|snapshot| &snapshot.capacities).copied());
        let problem = problem.keeping(claimed[sample].iter().copied());
        (problem.optimum().weight, Some(problem.greedy().weight))
    };
    let edges = record.seen.iter().map(|seen| seen.matching.edges).fold(1, u64::max);
    let solved = in_parallel(samples.len(), threads().min((EDGES_SOLVED_AT_ONCE_MAX / edges).max(1) as usize), solve);
    for (&batch, (maximum, greedy)) in samples.iter().zip(solved) {
        let result = record.result(batch).expect("samples were seen");
        let (weight, upper_bound) = (weight(result), whole(result.upper_bound));
        ensure!(
            (weight..=upper_bound).contains(&maximum),
            "batch {batch} has weight {weight} and upper_bound {upper_bound}, but its maximum is {maximum}"
        );
        verified.maxima.push((batch, maximum));
        verified.greedy.push(greedy);
    }
    Ok(())
}

/// Does `work` for each number below `count`, on so many `threads` at a time.
pub fn in_parallel<T: Send>(count: usize, threads: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let (work, items) = (&work, Vec::from_iter(0..count));
    let wave = |items: &[usize]| {
        std::thread::scope(|scope| {
            let threads: Vec<_> = items.iter().map(|&item| scope.spawn(move || work(item))).collect();
            threads.into_iter().map(|thread| thread.join().expect("checking does not panic")).collect::<Vec<_>>()
        })
    };
    items.chunks(threads).flat_map(wave).collect()
}

fn check_bound(result: &Matching, epsilon: f64) -> Result<()> {
    let (batch, upper_bound, weight) = (result.batch, whole(result.upper_bound), weight(result));
    let is_in_range = weight <= upper_bound && upper_bound as f64 <= (2.0 + epsilon) * weight as f64 + ROUNDING;
    ensure!(is_in_range, "batch {batch} has weight {weight}, which its upper_bound of {upper_bound} does not fit");
    Ok(())
}

fn check_weight(record: &Record, batch: Batch, sum: u64) -> Result<()> {
    let weight = weight(record.result(batch).expect("only results that were seen are fetched"));
    let &Matching { size, cost, .. } = record.result(batch).expect("as above");
    let expected = record.unmatched_cost.map(|unmatched| size * u64::from(unmatched) - sum);
    ensure!(cost.map(whole) == expected, "batch {batch} claims the cost {cost:?}, but its pairs cost {expected:?}");
    ensure!(weight == sum, "batch {batch} claims the weight {weight}, but its pairs weigh {sum}");
    Ok(())
}

/// `totals` gives the true edge count and digest of each result that was seen, by its index.
fn check_graphs(record: &Record, totals: impl Fn(usize) -> (u64, u64)) -> Result<()> {
    for (index, seen) in record.seen.iter().enumerate() {
        let ((edges, digest), Matching { batch, edges: claimed, graph_digest, .. }) = (totals(index), seen.matching);
        ensure!(
            (claimed, graph_digest) == (edges, digest),
            "batch {batch} claims {claimed} edges with the digest {graph_digest:016x}, \
             but its receipts give {edges} with {digest:016x}"
        );
    }
    Ok(())
}

fn check_fetches(record: &Record) -> Result<()> {
    for fetched in &record.fetches {
        if let (Some(from), Some(to)) = (record.result(fetched.from), record.result(fetched.to)) {
            ensure!(
                from.matching_digest.wrapping_add(fetched.digest_change) == to.matching_digest,
                "a follower's changes from batch {} do not lead to batch {}",
                from.batch,
                to.batch
            );
        }
    }
    Ok(())
}
