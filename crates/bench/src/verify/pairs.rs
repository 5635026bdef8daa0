//! Follows the published pairs from step to step: they fit the capacities, their summaries, and what readers were told.

use anyhow::{Context, Result, ensure};
use roundhouse_client::{Batch, Change, Op};
use roundhouse_workload::reference::Pairs;
use rustc_hash::FxHashMap;

use crate::record::{Record, Sent};

/// What is left of following the steps.
pub struct Followed {
    /// How many lookups could be checked on the way.
    pub reads_checked: usize,
    /// The pairs of the last step.
    pub last_pairs: Pairs,
}

/// `requests` are in the order of their receipts.
pub fn check_pairs(record: &Record, requests: &[&Sent]) -> Result<Followed> {
    let (mut reads, mut reads_checked) = (FxHashMap::<Batch, Vec<_>>::default(), 0);
    record.reads.iter().for_each(|read| reads.entry(read.answer.batch).or_default().push(read));
    let (mut requests, mut pairs, mut capacities) =
        (requests.iter().peekable(), Pairs::default(), FxHashMap::default());
    for step in &record.steps {
        let (batch, mut changed_rights) = (step.batch, Vec::new());
        while let Some(sent) = requests.next_if(|sent| sent.receipt.batch <= batch) {
            for update in sent.updates.iter().filter(|update| update.op == Op::Capacity) {
                capacities.insert(update.src, update.weight);
                changed_rights.push(update.src);
            }
        }
        let room = |right: u64| capacities.get(&right).copied().unwrap_or(1);
        let apply = |change: &Change| match *change {
            Change::Added(pair) => pairs.add_within(pair, room(pair.1)),
            Change::Removed(pair) => pairs.remove(pair),
        };
        step.changes.iter().try_for_each(apply).with_context(|| format!("batch {batch} is no matching"))?;
        for right in changed_rights {
            let (uses, room) = (pairs.uses(right), room(right));
            ensure!(uses <= room, "at batch {batch}, right {right} is in {uses} pairs, but has room for {room}");
        }
        let summary = record.result(batch).expect("only results that were seen are fetched");
        ensure!(
            (summary.size, summary.matching_digest) == (pairs.size() as u64, pairs.digest()),
            "batch {batch} claims {} pairs with the digest {:016x}, but has {} with {:016x}",
            summary.size,
            summary.matching_digest,
            pairs.size(),
            pairs.digest()
        );
        for read in reads.remove(&batch).unwrap_or_default() {
            let (left, told, right) = (read.left, (read.answer.left, read.answer.right), pairs.right_of(read.left));
            ensure!(told == (Some(left), right), "at batch {batch}, left {left} has {right:?}, not {told:?}");
            reads_checked += 1;
        }
    }
    Ok(Followed { reads_checked, last_pairs: pairs })
}
