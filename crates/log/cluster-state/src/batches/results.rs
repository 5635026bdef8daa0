//! A measure's readable results.

use std::collections::VecDeque;

use roundhouse_model::Batch;
use roundhouse_protocol::{LogIndex, Published, Publishing, trim_results};
use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The contract's 60 s, and slack for clocks that run at different rates and for news on its way to a gateway.
pub(crate) const READABLE_MS: u64 = 64_000;

/// The results, oldest first. The newest never expires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Results {
    kept: VecDeque<Kept>,
    /// The last entry that added or expired one.
    changed_index: u64,
    /// Readers are told of none before this batch.
    shown_from: Batch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Kept {
    result: Published,
    /// The entry that published it.
    index: u64,
    /// The stamp of that entry, which is before anyone could read it.
    proposed_ms: u64,
    /// A time by which that entry had surely committed. The result before it stays readable for a minute from here.
    committed_ms: MaybeMs,
}

/// An `Option<u64>` in half the room, as a cluster may keep tens of thousands of results.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "Option<u64>", into = "Option<u64>")]
struct MaybeMs(u64);

impl MaybeMs {
    const NONE: Self = Self(u64::MAX);

    fn get(self) -> Option<u64> {
        (self.0 != Self::NONE.0).then_some(self.0)
    }
}

impl From<Option<u64>> for MaybeMs {
    fn from(ms: Option<u64>) -> Self {
        ms.map_or(Self::NONE, Self)
    }
}

impl From<MaybeMs> for Option<u64> {
    fn from(ms: MaybeMs) -> Self {
        ms.get()
    }
}

impl Results {
    pub fn new(first: Published, index: u64) -> Self {
        Self {
            kept: [Kept { result: first, index, proposed_ms: 0, committed_ms: MaybeMs(0) }].into(),
            changed_index: index,
            shown_from: Batch(0),
        }
    }

    pub fn count(&self) -> usize {
        self.kept.len()
    }

    pub fn oldest(&self) -> Batch {
        self.kept[0].result.batch
    }

    pub fn newest(&self) -> Batch {
        self.kept[self.kept.len() - 1].result.batch
    }

    /// The entry that published the newest.
    pub fn newest_index(&self) -> u64 {
        self.kept[self.kept.len() - 1].index
    }

    pub fn newest_summary(&self) -> &[u8] {
        &self.kept[self.kept.len() - 1].result.summary
    }

    pub fn newest_ms(&self) -> u64 {
        self.kept[self.kept.len() - 1].proposed_ms
    }

    /// The batch that was the newest at `at_ms`, or the oldest that is kept.
    pub fn newest_at(&self, at_ms: u64) -> Batch {
        self.kept[self.kept.partition_point(|kept| kept.proposed_ms <= at_ms).saturating_sub(1)].result.batch
    }

    pub fn get(&self, batch: Batch) -> Option<&Published> {
        self.kept.binary_search_by_key(&batch, |kept| kept.result.batch).ok().map(|at| &self.kept[at].result)
    }

    pub fn after(&self, batch: Option<Batch>) -> Publishing {
        self.starting_at(self.kept.partition_point(|kept| Some(kept.result.batch) <= batch))
    }

    /// What the entries after `index` have changed, if anything.
    pub fn since(&self, index: Option<LogIndex>) -> Option<Publishing> {
        let is_known = |entry| Some(LogIndex(entry)) <= index;
        (!is_known(self.changed_index))
            .then(|| self.starting_at(self.kept.partition_point(|kept| is_known(kept.index))))
    }

    pub fn batches_mut(&mut self) -> impl Iterator<Item = &mut Batch> {
        self.kept.iter_mut().map(|kept| &mut kept.result.batch)
    }

    /// Gives all of them one time.
    pub fn date_all(&mut self, time_ms: u64) {
        self.kept.iter_mut().for_each(|kept| kept.result.time_ms = time_ms);
    }

    fn starting_at(&self, start: usize) -> Publishing {
        let results = self.kept.range(start..).map(|kept| &kept.result).filter(|it| it.batch >= self.shown_from);
        Publishing { oldest: self.oldest().max(self.shown_from), results: results.cloned().collect() }
    }

    /// Has readers take the results before `batch` for expired, from the entry `index` on.
    pub fn withhold_before(&mut self, batch: Batch, index: u64) {
        (self.shown_from, self.changed_index) = (batch, index);
    }

    pub fn is_withheld(&self, batch: Batch) -> bool {
        batch < self.shown_from
    }

    pub fn push(&mut self, result: Published, index: u64, now_ms: u64) {
        self.kept.push_back(Kept { result, index, proposed_ms: now_ms, committed_ms: MaybeMs::NONE });
        self.changed_index = index;
    }

    /// Whether an entry stamped `now_ms` would start a result's minute, or end one.
    pub fn wants_tick(&self, now_ms: u64) -> bool {
        self.kept[self.kept.len() - 1].committed_ms.get().is_none() || self.has_expired(now_ms)
    }

    /// The earliest stamp at which [`Self::age`] may change anything.
    pub fn next_aging_ms(&self) -> u64 {
        let dated_ms = |kept: &Kept| kept.committed_ms.get();
        match dated_ms(&self.kept[self.kept.len() - 1]) {
            None => 0,
            Some(_) => self.kept.get(1).and_then(dated_ms).map_or(u64::MAX, |since_ms| since_ms + READABLE_MS),
        }
    }

    /// Lets time pass, in the entry `index`.
    pub fn age(&mut self, stamp: Timestamp, index: u64) {
        let undated = self.kept.iter_mut().rev().take_while(|kept| kept.committed_ms.get().is_none());
        undated.filter(|kept| kept.index <= stamp.committed).for_each(|kept| kept.committed_ms = MaybeMs(stamp.at_ms));
        while self.has_expired(stamp.at_ms) {
            self.kept.pop_front();
            self.changed_index = index;
        }
        trim_results(&mut self.kept);
    }

    fn has_expired(&self, now_ms: u64) -> bool {
        self.kept
            .get(1)
            .and_then(|next| next.committed_ms.get())
            .is_some_and(|since_ms| since_ms + READABLE_MS <= now_ms)
    }
}
