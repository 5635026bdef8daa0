//! Applies the saved requests to the reference graph, in the order of their receipts.
//!
//! The reference manages about a million updates a second. So left vertices are dealt out into *shares*, each with a
//! graph of its own. Counts and digests are sums, which makes the whole the sum of its shares.

use roundhouse_client::{Batch, Change, Op, Pair};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::Graph;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::record::{Record, Sent, Step};

/// What one share of the left vertices went through.
#[derive(Default)]
pub struct Share {
    /// Its edge count and digest at each result that was seen.
    pub totals: Vec<(u64, u64)>,
    /// At each step, how many of its pairs were undone with their edge untouched.
    pub unforced: Vec<u64>,
    /// Its edges at each sample.
    pub snapshots: Vec<Vec<Edge>>,
    /// The first published pair that was not an edge.
    pub first_phantom: Option<(Batch, Pair)>,
}

#[derive(Default)]
struct Replay {
    graph: Graph,
    /// The pairs of the last step.
    right_of: FxHashMap<u64, u64>,
    /// Those of them whose edge has been deleted since, even if it has come back.
    hit: FxHashSet<Pair>,
    share: Share,
}

/// Replays share `index` of `count`. `requests` are in the order of their receipts.
pub fn replay(record: &Record, requests: &[&Sent], samples: &[Batch], index: usize, count: usize) -> Share {
    // The multiplication spreads ids that count up, or that step by the number of shares.
    let is_own = |left: u64| ((left.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * count as u64) >> 32 == index as u64;
    let (mut requests, mut steps) = (requests.iter().peekable(), record.steps.iter().peekable());
    let mut replay = Replay::default();
    for batch in record.seen.iter().map(|seen| seen.matching.batch) {
        let Replay { graph, right_of, hit, share } = &mut replay;
        while let Some(sent) = requests.next_if(|sent| sent.receipt.batch <= batch) {
            for &update in sent.updates.iter().filter(|update| update.op == Op::DeleteRight || is_own(update.src)) {
                graph.apply_watching(update, |(left, right)| {
                    hit.extend((right_of.get(&left) == Some(&right)).then_some((left, right)));
                });
            }
        }
        share.totals.push((graph.edge_count() as u64, graph.digest()));
        if samples.contains(&batch) {
            share.snapshots.push(graph.edges().collect());
        }
        if let Some(step) = steps.next_if(|step| step.batch == batch) {
            replay.take(step, is_own);
        }
    }
    replay.share
}

impl Replay {
    /// Moves on to the pairs of `step`. Only new pairs, and those that were hit, can be missing from the graph.
    fn take(&mut self, step: &Step, is_own: impl Fn(u64) -> bool) {
        let (mut unforced, mut added) = (0, Vec::new());
        for &change in step.changes.iter() {
            match change {
                Change::Removed(pair @ (left, _)) if is_own(left) => {
                    self.right_of.remove(&left);
                    unforced += u64::from(!self.hit.remove(&pair));
                }
                Change::Added(pair @ (left, right)) if is_own(left) => {
                    self.right_of.insert(left, right);
                    added.push(pair);
                }
                _ => {}
            }
        }
        self.share.unforced.push(unforced);
        let phantom = self.hit.drain().chain(added).find(|&(left, right)| !self.graph.contains(left, right));
        self.share.first_phantom = self.share.first_phantom.or(phantom.map(|pair| (step.batch, pair)));
    }
}
