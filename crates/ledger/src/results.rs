//! A measure's readable results.

use std::collections::VecDeque;

use roundhouse_model::Batch;
use roundhouse_protocol::{Published, Publishing};
use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The contract's 60 s, and slack for clocks that run at different rates and for news on its way to a gateway.
const READABLE_MS: u64 = 64_000;

/// The results, oldest first. The newest never expires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Results(VecDeque<Kept>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Kept {
    result: Published,
    /// The entry that published it.
    index: u64,
    /// The stamp of that entry, which is before anyone could read it.
    proposed_ms: u64,
    /// A time by which that entry had surely committed. The result before it stays readable for a minute from here.
    committed_ms: Option<u64>,
}

impl Results {
    pub fn new(first: Published) -> Self {
        Self([Kept { result: first, index: 0, proposed_ms: 0, committed_ms: Some(0) }].into())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn oldest(&self) -> Batch {
        self.0[0].result.batch
    }

    pub fn newest(&self) -> Batch {
        self.0[self.0.len() - 1].result.batch
    }

    pub fn newest_ms(&self) -> u64 {
        self.0[self.0.len() - 1].proposed_ms
    }

    /// The batch that was the newest at `at_ms`, or the oldest that is kept.
    pub fn newest_at(&self, at_ms: u64) -> Batch {
        self.0[self.0.partition_point(|kept| kept.proposed_ms <= at_ms).saturating_sub(1)].result.batch
    }

    pub fn get(&self, batch: Batch) -> Option<&Published> {
        self.0.binary_search_by_key(&batch, |kept| kept.result.batch).ok().map(|at| &self.0[at].result)
    }

    pub fn after(&self, batch: Option<Batch>) -> Publishing {
        let start = self.0.partition_point(|kept| Some(kept.result.batch) <= batch);
        Publishing { oldest: self.oldest(), results: self.0.range(start..).map(|kept| kept.result.clone()).collect() }
    }

    pub fn push(&mut self, result: Published, index: u64, now_ms: u64) {
        self.0.push_back(Kept { result, index, proposed_ms: now_ms, committed_ms: None });
    }

    /// Whether an entry stamped `now_ms` would start a result's minute, or end one.
    pub fn wants_tick(&self, now_ms: u64) -> bool {
        self.0[self.0.len() - 1].committed_ms.is_none() || self.has_expired(now_ms)
    }

    /// Lets time pass.
    pub fn age(&mut self, stamp: Timestamp) {
        let undated = self.0.iter_mut().rev().take_while(|kept| kept.committed_ms.is_none());
        undated.filter(|kept| kept.index <= stamp.committed).for_each(|kept| kept.committed_ms = Some(stamp.at_ms));
        while self.has_expired(stamp.at_ms) {
            self.0.pop_front();
        }
    }

    fn has_expired(&self, now_ms: u64) -> bool {
        self.0.get(1).and_then(|next| next.committed_ms).is_some_and(|since_ms| since_ms + READABLE_MS <= now_ms)
    }
}
