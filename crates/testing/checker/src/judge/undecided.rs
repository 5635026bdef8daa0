//! Anonymous writes whose outcome nobody learned.
//!
//! Such a write cannot be sent again, and may take effect in any later batch, or never. The recorder gives each one
//! edges that no later write touches, so it shifts the digest by a fixed amount whenever it lands. A batch's digest is
//! then accepted if *some* subset of the writes that are still out explains it exactly, and those count as applied from
//! then on. A torn write, or one that lands and vanishes again, has no such explanation.

use std::collections::HashMap;

use super::{History, Verdict};
use crate::record::Write;
use crate::reference::{Compat, Pair, Update, pair_digest};

/// The search takes 2^(n/2) steps for n writes, so the recorder stops sending anonymously after this many doubts.
/// A wrong digest is then accepted by chance once in 2^32 times.
pub const UNDECIDED_MAX: usize = 32;

pub struct Undecided<'a>(Vec<&'a Write>);

impl<'a> Undecided<'a> {
    pub fn new(history: &History<'a>) -> Self {
        let undecided = history.submissions.iter().filter(|it| it.write.sender.is_none() && it.is_undecided());
        Undecided(undecided.map(|submission| submission.write).take(UNDECIDED_MAX).collect())
    }

    /// Whether a write that is still out would add this edge.
    pub fn inserts(&self, (left, right): Pair) -> bool {
        self.0.iter().any(|write| write.updates.contains(&Update::Insert(left, right, 1)))
    }

    /// Applies the writes that give the graph this digest, if there are any.
    pub fn explain(&mut self, digest: u64, graph: &mut Compat, verdict: &mut Verdict) {
        let shifts: Vec<u64> = self.0.iter().map(|write| shift(write, graph)).collect();
        let Some(chosen) = subset_with_sum(&shifts, digest.wrapping_sub(graph.digest())) else { return };
        for at in (0..shifts.len()).rev().filter(|at| chosen >> at & 1 == 1) {
            graph.apply(&[&self.0.remove(at).updates]);
            verdict.count("undecided writes that landed");
        }
    }
}

fn shift(write: &Write, graph: &Compat) -> u64 {
    let has = |left, right| graph.contains((left, right));
    write.updates.iter().fold(0, |sum: u64, update| match *update {
        Update::Insert(left, right, _) if !has(left, right) => sum.wrapping_add(pair_digest((left, right))),
        Update::Delete(left, right) if has(left, right) => sum.wrapping_sub(pair_digest((left, right))),
        _ => sum,
    })
}

/// A bit mask of the values whose wrapping sum is `target`, found by meeting in the middle.
fn subset_with_sum(values: &[u64], target: u64) -> Option<usize> {
    let (low, high) = values.split_at(values.len() / 2);
    let low_masks: HashMap<u64, usize> = subset_sums(low).into_iter().zip(0..).collect();
    let complete = |(mask, sum): (usize, u64)| Some(low_masks.get(&target.wrapping_sub(sum))? | mask << low.len());
    subset_sums(high).into_iter().enumerate().find_map(complete)
}

/// The sum of every subset, indexed by its mask.
fn subset_sums(values: &[u64]) -> Vec<u64> {
    values.iter().fold(vec![0], |sums, &value| {
        sums.iter().copied().chain(sums.iter().map(|sum| sum.wrapping_add(value))).collect()
    })
}
