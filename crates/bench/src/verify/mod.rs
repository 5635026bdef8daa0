//! Checks a run's record against the reference.
//!
//! Every result that was seen must have the digest and edge count of the graph that the receipts imply (P1, P2), and a
//! bound that is in range (P4). Every result whose pairs were fetched must be a matching of that graph, with the size
//! and digest that it claimed, and must agree with what readers were told. Some are compared with the exact maximum.

mod replay;
#[cfg(test)]
mod tests;

use anyhow::{Context, Result, bail, ensure};
use roundhouse_client::{Batch, Change, Matching};
use roundhouse_workload::reference::{Indexed, Pairs};
use rustc_hash::FxHashMap;

use crate::record::{Record, Sent};
use replay::{Share, replay};

/// More than the error of multiplying by 2+ε in floating point, and far less than a pair.
const ROUNDING: f64 = 1e-6;
const THREADS_MAX: usize = 16;
/// The reference takes some 60 bytes an edge, so a large graph is replayed in more shares than run at a time.
const UPDATES_PER_SHARE_MAX: usize = 8_000_000;
/// Likewise, samples are solved side by side only up to this many edges in all.
const EDGES_SOLVED_AT_ONCE_MAX: u64 = 400_000_000;

/// What the reference knows of a run that passed.
pub struct Verified {
    /// The sampled batches, and the size of a maximum matching at each.
    pub maxima: Vec<(Batch, u64)>,
    /// For each step, the pairs that were undone although their edge had not been deleted.
    pub unforced: Vec<u64>,
    /// How many lookups were answered by a batch whose pairs are known.
    pub reads_checked: usize,
}

/// Checks `record`, and solves the graph exactly at `samples`, which are batches that were seen.
pub fn verify(record: &Record, samples: &[Batch], epsilon: f64) -> Result<Verified> {
    let mut requests: Vec<&Sent> = record.sent.iter().collect();
    requests.sort_by_key(|sent| sent.receipt);
    if let Some(both) = requests.windows(2).find(|two| two[0].receipt == two[1].receipt) {
        bail!("two requests got the same receipt: {:?}", both[0].receipt);
    }
    record.seen.iter().try_for_each(|seen| check_bound(&seen.matching, epsilon))?;
    check_fetches(record)?;

    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let updates: usize = requests.iter().map(|sent| sent.updates.len()).sum();
    let count = (updates / UPDATES_PER_SHARE_MAX + 1).next_multiple_of(threads);
    let (reads_checked, shares) = std::thread::scope(|scope| {
        let pairs = scope.spawn(|| check_pairs(record));
        let shares = in_parallel(count, threads, |index| replay(record, &requests, samples, index, count));
        (pairs.join().expect("checking does not panic"), shares)
    });
    check_graphs(record, &shares)?;
    let reads_checked = reads_checked?;
    if let Some((batch, pair)) = shares.iter().filter_map(|share| share.first_phantom).min() {
        bail!("batch {batch} has the pair {pair:?}, which is not an edge of its graph");
    }

    let solve =
        |sample: usize| Indexed::new(shares.iter().flat_map(|share| &share.snapshots[sample]).copied()).maximum();
    let edges = record.seen.iter().map(|seen| seen.matching.edges).fold(1, u64::max);
    let sizes = in_parallel(samples.len(), threads.min((EDGES_SOLVED_AT_ONCE_MAX / edges).max(1) as usize), solve);
    let maxima: Vec<_> = samples.iter().zip(sizes).map(|(&batch, size)| (batch, size as u64)).collect();
    for &(batch, maximum) in &maxima {
        let Matching { size, upper_bound, .. } = *record.result(batch).expect("samples were seen");
        ensure!(
            (size..=upper_bound).contains(&maximum),
            "batch {batch} has size {size} and upper_bound {upper_bound}, but its maximum is {maximum}"
        );
    }
    let unforced = (0..record.steps.len()).map(|step| shares.iter().map(|share| share.unforced[step]).sum()).collect();
    Ok(Verified { maxima, unforced, reads_checked })
}

/// Does `work` for each number below `count`, on so many `threads` at a time.
fn in_parallel<T: Send>(count: usize, threads: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let (work, items) = (&work, Vec::from_iter(0..count));
    let wave = |items: &[usize]| {
        std::thread::scope(|scope| {
            let threads: Vec<_> = items.iter().map(|&item| scope.spawn(move || work(item))).collect();
            threads.into_iter().map(|thread| thread.join().expect("checking does not panic")).collect::<Vec<_>>()
        })
    };
    items.chunks(threads).flat_map(wave).collect()
}

fn check_bound(&Matching { batch, size, upper_bound, .. }: &Matching, epsilon: f64) -> Result<()> {
    let is_in_range = size <= upper_bound && upper_bound as f64 <= (2.0 + epsilon) * size as f64 + ROUNDING;
    ensure!(is_in_range, "batch {batch} has size {size}, which its upper_bound of {upper_bound} does not fit");
    Ok(())
}

fn check_graphs(record: &Record, shares: &[Share]) -> Result<()> {
    for (index, seen) in record.seen.iter().enumerate() {
        let add = |(edges, digest): (u64, u64), share: &Share| {
            let (own_edges, own_digest) = share.totals[index];
            (edges + own_edges, digest.wrapping_add(own_digest))
        };
        let (edges, digest) = shares.iter().fold((0, 0), add);
        let Matching { batch, edges: claimed, graph_digest, .. } = seen.matching;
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

/// Follows the steps, and returns how many lookups it could check on the way.
fn check_pairs(record: &Record) -> Result<usize> {
    let (mut reads, mut checked) = (FxHashMap::<Batch, Vec<_>>::default(), 0);
    record.reads.iter().for_each(|read| reads.entry(read.answer.batch).or_default().push(read));
    let mut pairs = Pairs::default();
    for step in &record.steps {
        let batch = step.batch;
        let apply = |change: &Change| match *change {
            Change::Added(pair) => pairs.add(pair),
            Change::Removed(pair) => pairs.remove(pair),
        };
        step.changes.iter().try_for_each(apply).with_context(|| format!("batch {batch} is no matching"))?;
        let claimed = record.result(batch).expect("only results that were seen are fetched");
        ensure!(
            (claimed.size, claimed.matching_digest) == (pairs.size() as u64, pairs.digest()),
            "batch {batch} claims {} pairs with the digest {:016x}, but has {} with {:016x}",
            claimed.size,
            claimed.matching_digest,
            pairs.size(),
            pairs.digest()
        );
        for read in reads.remove(&batch).unwrap_or_default() {
            let (told, right) = ((read.answer.left, read.answer.right), pairs.right_of(read.left));
            ensure!(
                told == (Some(read.left), right),
                "at batch {batch}, left {} has {right:?}, not {told:?}",
                read.left
            );
            checked += 1;
        }
    }
    Ok(checked)
}
