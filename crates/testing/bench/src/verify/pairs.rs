//! Follows the published pairs from step to step: they fit the capacities, the claims, their summaries, and what
//! readers were told.

use anyhow::{Context, Result, ensure};
use roundhouse_client::{Batch, Change, Matching, Op, Pair};
use roundhouse_workload::reference::Pairs;
use rustc_hash::FxHashMap;

use super::claims::Claims;
use crate::record::{Read, Record, Sent, Step};

/// What is left of following the steps.
#[derive(Default)]
pub struct Followed {
    /// How many lookups could be checked on the way.
    pub reads_checked: usize,
    /// The pairs of the last step.
    pub pairs: Pairs,
    /// The claimed pairs at each sample.
    pub claimed: Vec<Vec<Pair>>,
    capacities: FxHashMap<u64, u32>,
    /// The right vertices that have got a capacity since the last step.
    resized: Vec<u64>,
}

/// `requests` are in the order of their receipts.
pub fn check_pairs(record: &Record, requests: &[&Sent], samples: &[Batch]) -> Result<Followed> {
    let mut reads = FxHashMap::<Batch, Vec<&Read>>::default();
    record.reads.iter().for_each(|read| reads.entry(read.answer.batch).or_default().push(read));
    let (mut requests, mut steps) = (requests.iter().peekable(), record.steps.iter().peekable());
    let (mut followed, mut claims) = (Followed::default(), Claims::new(record));
    for result @ &Matching { batch, claimed, .. } in record.seen.iter().map(|seen| &seen.matching) {
        while let Some(sent) = requests.next_if(|sent| sent.receipt.batch <= batch) {
            claims.grant_before(sent.receipt.batch)?;
            claims.expire_at(sent.receipt.batch);
            for update in &sent.updates {
                claims.apply(update);
                if update.op == Op::Capacity {
                    followed.capacities.insert(update.src, update.weight);
                    followed.resized.push(update.src);
                }
            }
        }
        claims.grant_before(batch.next())?;
        claims.expire_at(batch);
        let held = claims.pairs().size() as u64;
        ensure!(claimed == held, "batch {batch} has {claimed} claims, but the answers to them give {held}");
        if samples.contains(&batch) {
            followed.claimed.push(claims.pairs().iter().collect());
        }
        if let Some(step) = steps.next_if(|step| step.batch == batch) {
            followed.take(step, &mut claims).with_context(|| format!("batch {batch} is no matching"))?;
            followed.compare(result, &reads.remove(&batch).unwrap_or_default())?;
        }
    }
    Ok(followed)
}

impl Followed {
    fn take(&mut self, step: &Step, claims: &mut Claims) -> Result<()> {
        let mut touched = std::mem::take(&mut claims.changed);
        let room = |right: u64| self.capacities.get(&right).copied().unwrap_or(1).max(claims.pairs().uses(right));
        for &change in step.changes.iter() {
            match change {
                Change::Added(pair) => self.pairs.add_within(pair, room(pair.1))?,
                Change::Removed(pair) => self.pairs.remove(pair).map(|()| touched.push(pair))?,
            }
        }
        for right in self.resized.drain(..).chain(touched.iter().map(|pair| pair.1)) {
            let (uses, room) = (self.pairs.uses(right), room(right));
            ensure!(uses <= room, "right {right} is in {uses} pairs, but has room for {room}");
        }
        for (left, _) in touched {
            let claimed = claims.pairs().right_of(left);
            ensure!(claimed.is_none_or(|_| self.pairs.right_of(left) == claimed), "it lacks the claim of left {left}");
        }
        Ok(())
    }

    fn compare(&mut self, &Matching { batch, size, matching_digest, .. }: &Matching, reads: &[&Read]) -> Result<()> {
        let (count, digest) = (self.pairs.size() as u64, self.pairs.digest());
        ensure!(
            (size, matching_digest) == (count, digest),
            "batch {batch} claims {size} pairs with the digest {matching_digest:016x}, but has {count} with {digest:016x}"
        );
        for read in reads {
            let (left, told, right) =
                (read.left, (read.answer.left, read.answer.right), self.pairs.right_of(read.left));
            ensure!(told == (Some(left), right), "at batch {batch}, left {left} has {right:?}, not {told:?}");
        }
        self.reads_checked += reads.len();
        Ok(())
    }
}
