//! Open-loop load on a clock that runs only while the peer works.
//!
//! Requests fall due every 10 ms, as in `roundhouse bench`. Whenever the peer is free it takes all that are due as one
//! batch, and the clock moves on by the time that this took. Freshness is from due until the end of that batch. The
//! generator books the peer's own pairs. Generating and checking are not timed.

use std::fmt;

use anyhow::{Result, ensure};
use roundhouse_model::Update;
use roundhouse_workload::reference::Pairs;
use roundhouse_workload::{Edge, Workload};
use rustc_hash::FxHashSet;

use crate::Peer;

const TICK_S: f64 = 0.01;

pub struct Trial {
    peer: Box<dyn Peer>,
    workload: Workload,
    pairs: FxHashSet<Edge>,
}

/// What one rate gave.
#[derive(Default)]
pub struct Figures {
    /// Of every request, in order of size.
    freshness_s: Vec<f64>,
    batches: usize,
    churn_percent_sum: f64,
}

impl Trial {
    /// Gives the peer the whole graph as one batch, and says how many seconds that took.
    pub fn load(peer: Box<dyn Peer>, edges: usize, seed: u64) -> Result<(Self, f64)> {
        let mut trial = Self { peer, workload: Workload::dense(edges, seed), pairs: FxHashSet::default() };
        let load = trial.workload.load(usize::MAX);
        let (seconds, _) = trial.batch(&load)?;
        Ok((trial, seconds))
    }

    pub fn stream(&mut self, updates_per_s: f64, seconds: f64) -> Result<Figures> {
        let (mut figures, mut now_s, mut streamed) = (Figures::default(), 0.0, 0);
        let due_s = |streamed: usize| streamed as f64 / updates_per_s;
        while due_s(streamed) < seconds {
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
            figures.churn_percent_sum += 100.0 * unforced as f64 / self.pairs.len() as f64;
        }
        figures.freshness_s.sort_by(f64::total_cmp);
        Ok(figures)
    }

    /// Runs one batch and checks its matching. Returns its seconds, and how many pairs it undid whose edge is still there.
    fn batch(&mut self, batch: &[Update]) -> Result<(f64, usize)> {
        let ((pairs, seconds), mut checked, mut unforced) = (self.peer.update(batch), Pairs::default(), 0);
        for &pair in &pairs {
            checked.add(pair)?;
            ensure!(self.peer.store().contains(pair), "the pair {pair:?} is not an edge");
        }
        let pairs: FxHashSet<Edge> = pairs.into_iter().collect();
        for &(left, right) in self.pairs.difference(&pairs) {
            self.workload.unpaired(left, right);
            unforced += usize::from(self.peer.store().contains((left, right)));
        }
        pairs.difference(&self.pairs).for_each(|&(left, right)| self.workload.paired(left, right));
        self.pairs = pairs;
        Ok((seconds, unforced))
    }

    /// The matching's size over the maximum.
    pub fn quality(&self) -> f64 {
        self.pairs.len() as f64 / self.peer.store().maximum_pairs().len() as f64
    }

    #[cfg(test)]
    pub fn is_maximal(&self) -> bool {
        let (lefts, rights): (FxHashSet<u64>, FxHashSet<u64>) = self.pairs.iter().copied().unzip();
        self.peer.store().edges().all(|(left, right)| lefts.contains(&left) || rights.contains(&right))
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let percentile =
            |percent: usize| self.freshness_s.get((self.freshness_s.len() * percent / 100).saturating_sub(1));
        let [p50, p99, max] = [50, 99, 100].map(|percent| percentile(percent).map_or(0.0, |s| s * 1000.0));
        let (batches, churn) = (self.batches, self.churn_percent_sum / self.batches as f64);
        write!(f, "freshness p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms; {batches} results, churn {churn:.2}%")
    }
}
