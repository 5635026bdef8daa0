//! Open-loop load on a clock that runs only while the peer works.
//!
//! Requests fall due every 10 ms, as in `roundhouse bench`. Whenever the peer is free it takes all that are due as one
//! batch, and the clock moves on by the time that this took. Freshness is from due until the end of that batch. The
//! generator books the peer's own pairs. Generating and checking are not timed.

use std::fmt;

use anyhow::{Result, ensure};
use roundhouse_model::{Op, Update};
use roundhouse_workload::Workload;
use roundhouse_workload::reference::Pairs;
use rustc_hash::FxHashMap;

use crate::{Outcome, Peer};

const TICK_S: f64 = 0.01;
/// A stream ends early once an update has waited this long. The peer is then far beyond any freshness that is compared.
const WAIT_S_MAX: f64 = 4.0;

pub struct Trial {
    peer: Box<dyn Peer>,
    workload: Workload,
    pairs: Pairs,
    left_of: FxHashMap<u64, u64>,
}

/// What one rate gave.
#[derive(Default)]
pub struct Figures {
    /// Of every request, in order of size.
    freshness_s: Vec<f64>,
    batches: usize,
    churn_percent_sum: f64,
    was_cut_short: bool,
}

impl Trial {
    /// Gives the peer the graph in batches of `batch_edges`, and says how many seconds that took.
    pub fn load(peer: Box<dyn Peer>, edges: usize, batch_edges: usize, seed: u64) -> Result<(Self, f64)> {
        let (pairs, left_of) = Default::default();
        let mut trial = Self { peer, workload: Workload::dense(edges, seed), pairs, left_of };
        let mut seconds = 0.0;
        while let load @ [_, ..] = &trial.workload.load(batch_edges)[..] {
            seconds += trial.batch(load)?.0;
        }
        Ok((trial, seconds))
    }

    /// Lets the peer finish what the last batch left for the next, off the clock.
    pub fn settle(&mut self) -> Result<()> {
        self.batch(&[]).map(drop)
    }

    pub fn stream(&mut self, updates_per_s: f64, seconds: f64) -> Result<Figures> {
        let (mut figures, mut now_s, mut streamed) = (Figures::default(), 0.0, 0);
        let due_s = |streamed: usize| streamed as f64 / updates_per_s;
        while due_s(streamed) < seconds && !figures.was_cut_short {
            now_s = due_s(streamed).max(now_s);
            let (mut batch, mut dues_s) = (Vec::new(), Vec::new());
            while due_s(streamed + batch.len()) <= now_s.min(seconds) {
                dues_s.push(due_s(streamed + batch.len()));
                batch.extend(self.workload.stream((updates_per_s * TICK_S).ceil() as usize));
            }
            streamed += batch.len();
            let (work_s, unforced) = self.batch(&batch)?;
            now_s += work_s;
            figures.freshness_s.extend(dues_s.iter().map(|due_s| now_s - due_s));
            figures.batches += 1;
            figures.churn_percent_sum += 100.0 * unforced as f64 / self.pairs.size() as f64;
            figures.was_cut_short = now_s - dues_s[0] > WAIT_S_MAX;
        }
        figures.freshness_s.sort_by(f64::total_cmp);
        Ok(figures)
    }

    /// Runs one batch and checks its matching. Returns its seconds, and how many pairs it undid whose edge is still there.
    fn batch(&mut self, batch: &[Update]) -> Result<(f64, usize)> {
        let Outcome { undone, made, seconds } = self.peer.update(batch);
        for &(left, right) in &undone {
            self.pairs.remove((left, right))?;
            self.left_of.remove(&right);
            self.workload.unpaired(left, right);
        }
        for &(left, right) in &made {
            self.pairs.add((left, right))?;
            self.left_of.insert(right, left);
            self.workload.paired(left, right);
        }
        // A pair can have lost its edge only to one of this batch's deletions.
        let endangered = batch.iter().filter_map(|&Update { op, src, dst, .. }| match op {
            Op::Delete => (self.pairs.right_of(src) == Some(dst)).then_some((src, dst)),
            Op::DeleteRight => Some((*self.left_of.get(&src)?, src)),
            Op::DeleteLeft | Op::DeleteVertex => Some((src, self.pairs.right_of(src)?)),
            _ => None,
        });
        let store = self.peer.store();
        for pair in endangered.chain(made) {
            ensure!(store.contains(pair), "the pair {pair:?} is not an edge");
        }
        Ok((seconds, undone.into_iter().filter(|&pair| store.contains(pair)).count()))
    }

    /// The matching's size over the maximum.
    pub fn quality(&self) -> f64 {
        self.pairs.size() as f64 / self.peer.store().maximum_pairs().len() as f64
    }

    /// Whether every edge has a matched end.
    pub fn is_maximal(&self) -> bool {
        self.peer
            .store()
            .edges()
            .all(|(left, right)| self.pairs.right_of(left).is_some() || self.left_of.contains_key(&right))
    }
}

impl Figures {
    pub fn freshness_s(&self, percentile: usize) -> f64 {
        self.freshness_s[(self.freshness_s.len() * percentile).div_ceil(100) - 1]
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p99] = [50, 99].map(|percentile| self.freshness_s(percentile) * 1000.0);
        let (batches, churn) = (self.batches, self.churn_percent_sum / self.batches as f64);
        let ending = if self.was_cut_short { "; cut short" } else { "" };
        write!(f, "p50 {p50:.0} ms, p99 {p99:.0} ms; {batches} results, churn {churn:.2}%{ending}")
    }
}
