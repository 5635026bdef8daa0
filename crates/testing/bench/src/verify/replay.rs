//! Applies the saved requests to the reference graph, in the order of their receipts.
//!
//! The reference manages about a million updates a second. So left vertices are dealt out into *shares*, each with a
//! graph of its own. Counts, weights and digests are sums, which makes the whole the sum of its shares.

use roundhouse_client::{Batch, Change, Op, Pair, Receipt, Update};
use roundhouse_workload::WeightedEdge;
use roundhouse_workload::reference::Graph;
use rustc_hash::{FxHashMap, FxHashSet};

use super::edges::Tally;
use crate::record::{Record, Sent, Step};

/// What one share of the left vertices went through.
#[derive(Default)]
pub struct Share {
    /// Its edge count and digest at each result that was seen.
    pub totals: Vec<(u64, u64)>,
    /// At each step, how many of its pairs were undone with their edge untouched.
    pub unforced: Vec<u64>,
    /// At each step, the weight of its pairs.
    pub weights: Vec<u64>,
    /// Its edges and capacities at each sample.
    pub snapshots: Vec<Snapshot>,
    /// What it says of each read of edges.
    pub tallies: Vec<Tally>,
    /// The first published pair that was not an edge.
    pub first_phantom: Option<(Batch, Pair)>,
}

pub struct Snapshot {
    pub edges: Vec<WeightedEdge>,
    pub capacities: Vec<(u64, u32)>,
}

#[derive(Default)]
struct Replay {
    graph: Graph,
    /// The pairs of the last step, as the right vertex and the weight then, and the sum of those weights.
    pairs: FxHashMap<u64, (u64, u32)>,
    weight: u64,
    /// Those of them whose edge has been deleted since, even if it has come back.
    hit: FxHashSet<Pair>,
    /// Those whose weight may have changed.
    repriced: FxHashSet<Pair>,
    share: Share,
}

/// Replays the share that `is_own` picks, by the first id of an update. `requests` are in the order of their receipts,
/// and come with the edges that their clears have spared.
pub fn replay(
    record: &Record,
    (requests, spared): (&[&Sent], &FxHashSet<(Receipt, u64, u64)>),
    samples: &[Batch],
    is_own: impl Fn(u64) -> bool,
) -> Share {
    let (mut requests, mut steps) = (requests.iter().peekable(), record.steps.iter().peekable());
    let mut replay =
        Replay { graph: Graph::new(record.is_weighted).with_costs(record.unmatched_cost), ..Replay::default() };
    replay.graph.extend(record.followed_inserts());
    replay.share.tallies = vec![Tally::default(); record.edge_reads.len()];
    let mut reads = FxHashMap::<Batch, Vec<usize>>::default();
    (0..).zip(&record.edge_reads).for_each(|(index, read)| reads.entry(read.answer.batch).or_default().push(index));
    for batch in record.seen.iter().map(|seen| seen.matching.batch) {
        while let Some(sent) = requests.next_if(|sent| sent.receipt.batch <= batch) {
            let own = sent
                .updates
                .iter()
                .filter(|update| matches!(update.op, Op::DeleteRight | Op::ClearRight) || is_own(update.src));
            for &update in own {
                if let (Op::ClearRight, right) = (update.op, update.src) {
                    let lefts =
                        replay.graph.lefts_of(right).filter(|&left| !spared.contains(&(sent.receipt, left, right)));
                    Vec::from_iter(lefts).into_iter().for_each(|left| replay.apply(Update::delete(left, right)));
                }
                replay.apply(update);
            }
        }
        let Replay { graph, share, .. } = &mut replay;
        share.totals.push((graph.edge_count() as u64, graph.digest()));
        for index in reads.remove(&batch).unwrap_or_default() {
            share.tallies[index] = Tally::of(&record.edge_reads[index], graph, record.unmatched_cost);
        }
        if samples.contains(&batch) {
            let (edges, capacities) = (graph.weighted_edges().collect(), graph.capacities().collect());
            share.snapshots.push(Snapshot { edges, capacities });
        }
        if let Some(step) = steps.next_if(|step| step.batch == batch) {
            replay.take(step, &is_own);
        }
    }
    replay.share
}

impl Replay {
    fn apply(&mut self, update: Update) {
        let is_pair = |&(left, right): &Pair| self.pairs.get(&left).is_some_and(|pair| pair.0 == right);
        self.graph.apply_watching(update, |edge| self.hit.extend(Some(edge).filter(is_pair)));
        if update.op == Op::Insert {
            self.repriced.extend(Some((update.src, update.dst)).filter(is_pair));
        }
    }

    /// Moves on to the pairs of `step`. Only new pairs, and those that were hit, can be missing from the graph.
    fn take(&mut self, step: &Step, is_own: impl Fn(u64) -> bool) {
        let (mut unforced, mut added) = (0, Vec::new());
        for &change in step.changes.iter() {
            match change {
                Change::Removed(pair @ (left, _)) if is_own(left) => {
                    self.weight -= self.pairs.remove(&left).map_or(0, |(_, weight)| u64::from(weight));
                    self.repriced.remove(&pair);
                    unforced += u64::from(!self.hit.remove(&pair));
                }
                Change::Added(pair @ (left, _)) if is_own(left) => added.push(pair),
                _ => {}
            }
        }
        for (left, right) in self.hit.drain().chain(self.repriced.drain()).chain(added) {
            let Some(weight) = self.graph.weight(left, right) else {
                self.share.first_phantom.get_or_insert((step.batch, (left, right)));
                continue;
            };
            self.weight += u64::from(weight);
            self.weight -= self.pairs.insert(left, (right, weight)).map_or(0, |(_, weight)| u64::from(weight));
        }
        self.share.unforced.push(unforced);
        self.share.weights.push(self.weight);
    }
}
