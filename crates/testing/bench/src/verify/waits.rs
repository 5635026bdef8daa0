//! Pair wait: from when an update was due that leaves an edge with both ends free, until a client can read a result in
//! which one of those ends is matched.
//!
//! Nothing is sent to measure it. The ordinary stream is replayed beside the published pairs, for a sample of the loads.
//! An end is free if it has room in the last result before the update, once the pairs that were deleted since are gone.
//! A load has one wait at a time, and a carrier one for each free slot, or a hub's arrival would drown all others.

use std::time::{Duration, Instant};

use roundhouse_client::{Change, Op, Pair, Update};
use roundhouse_workload::reference::Graph;
use rustc_hash::FxHashMap;

use super::held::Held;
use crate::record::{Record, Sent, Step};

/// The waits of a run.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Waits {
    /// For an edge that was inserted between two free ends.
    pub new: Vec<Duration>,
    /// For a load that lost its carrier, and had an edge to a free one.
    pub freed: Vec<Duration>,
    /// How many of them had not ended by the last result. They count until then.
    pub unserved: usize,
}

struct Wait {
    right: u64,
    due: Instant,
    is_freed: bool,
    /// Whether a result has passed it over.
    is_overdue: bool,
}

#[derive(Default)]
struct Watch {
    /// The edges of the sampled loads, and all capacities.
    graph: Graph,
    live: Held,
    /// The pairs of the last result that `live` has lost.
    lost: Vec<Pair>,
    by_left: FxHashMap<u64, Wait>,
    waiting_for: FxHashMap<u64, u32>,
    waits: Waits,
}

/// `requests` are in the order of their receipts.
pub fn pair_waits(record: &Record, requests: &[&Sent], is_sampled: impl Fn(u64) -> bool) -> Waits {
    let (mut requests, mut watch) = (requests.iter().peekable(), Watch::default());
    watch.graph.extend(record.followed_inserts());
    for (index, step) in record.steps.iter().enumerate() {
        while let Some(sent) = requests.next_if(|sent| sent.receipt.batch <= step.batch) {
            // Before the first step no pairs are known, so nobody is known to wait.
            let due = (index > 0).then_some(sent.due);
            sent.updates.iter().for_each(|update| watch.apply(update, due, &is_sampled));
        }
        let at = record.showing(step.batch).expect("only results that were seen are fetched").at;
        watch.publish(step, at, index + 1 == record.steps.len());
    }
    watch.waits
}

impl Watch {
    fn free_slots(&self, right: u64) -> u32 {
        self.graph.capacity(right).saturating_sub(self.live.pairs.uses(right))
    }

    fn has_unawaited_slot(&self, right: u64) -> bool {
        self.free_slots(right) > self.waiting_for.get(&right).copied().unwrap_or(0)
    }

    fn apply(&mut self, update: &Update, due: Option<Instant>, is_sampled: impl Fn(u64) -> bool) {
        let is_kept = matches!(update.op, Op::DeleteRight | Op::Capacity) || is_sampled(update.src);
        if is_kept {
            self.graph.apply(*update);
        }
        let Some(due) = due else { return };
        for (left, right) in self.live.lose_to(update) {
            self.lost.push((left, right));
            let other = self.graph.rights_of(left).find(|&(other, _)| self.has_unawaited_slot(other));
            other.into_iter().for_each(|(other, _)| self.begin((left, other), due, true));
        }
        let is_candidate = is_kept && update.op == Op::Insert && self.live.pairs.right_of(update.src).is_none();
        if is_candidate && self.has_unawaited_slot(update.dst) {
            self.begin((update.src, update.dst), due, false);
        }
    }

    fn begin(&mut self, (left, right): Pair, due: Instant, is_freed: bool) {
        self.by_left.entry(left).or_insert_with(|| {
            *self.waiting_for.entry(right).or_default() += 1;
            Wait { right, due, is_freed, is_overdue: false }
        });
    }

    fn publish(&mut self, step: &Step, at: Instant, is_last: bool) {
        std::mem::take(&mut self.lost).into_iter().for_each(|pair| _ = self.live.add(pair));
        for &change in step.changes.iter() {
            match change {
                Change::Added(pair) => self.live.add(pair),
                Change::Removed(pair) => self.live.remove(pair),
            };
        }
        self.waiting_for.clear();
        for (left, wait) in std::mem::take(&mut self.by_left) {
            let is_there = self.graph.contains(left, wait.right);
            let is_waiting = is_there && self.live.pairs.right_of(left).is_none() && self.free_slots(wait.right) > 0;
            if is_waiting && !is_last {
                *self.waiting_for.entry(wait.right).or_default() += 1;
                self.by_left.insert(left, Wait { is_overdue: true, ..wait });
            } else if is_there || wait.is_overdue {
                // An edge that came and went between two results kept nobody waiting.
                let list = if wait.is_freed { &mut self.waits.freed } else { &mut self.waits.new };
                list.push(at.saturating_duration_since(wait.due));
                self.waits.unserved += usize::from(is_waiting);
            }
        }
    }
}
