//! What one gateway has heard of a measure's results.

use std::collections::VecDeque;

use roundhouse_model::Batch;
use roundhouse_protocol::{Published, Publishing, trim_results};

/// The readable results, with no gaps: every batch that was published between the first and the last is here. The log
/// bounds how many there are.
#[derive(Default)]
pub(super) struct Catalog {
    results: VecDeque<Published>,
    /// No batch before this one is readable. After an upgrade, that may be all that have been published.
    oldest: Batch,
}

/// What a catalog can tell of one batch.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Readable(Published),
    /// The measure went past it without a result.
    Skipped,
    /// It is older than every readable result.
    Expired,
    /// It is newer than all that the gateway has heard of.
    Unheard,
}

impl Catalog {
    pub fn newest(&self) -> Option<&Published> {
        self.results.back()
    }

    /// The first batch that can have a result, if an upgrade or a drop has withdrawn all so far.
    pub fn withdrawn_before(&self) -> Option<Batch> {
        (self.results.is_empty() && self.oldest > Batch(0)).then_some(self.oldest)
    }

    /// The readable results, from the newest back to `oldest`.
    pub fn back_to(&self, oldest: Batch) -> impl Iterator<Item = &Published> {
        self.results.iter().rev().take_while(move |result| result.batch >= oldest)
    }

    pub fn standing(&self, batch: Batch) -> Standing {
        match self.results.binary_search_by_key(&batch, |result| result.batch) {
            Ok(index) => Standing::Readable(self.results[index].clone()),
            Err(index) if index == self.results.len() && (index > 0 || batch >= self.oldest) => Standing::Unheard,
            Err(0) => Standing::Expired,
            Err(_) => Standing::Skipped,
        }
    }

    /// Takes the leader's answer about what follows some result that is here, and says whether it brought a newer one.
    /// Answers may overlap, and come in any order.
    pub fn learn(&mut self, Publishing { oldest, results }: Publishing) -> bool {
        let known = self.newest().map(|result| result.batch);
        self.oldest = self.oldest.max(oldest);
        self.results.extend(results.into_iter().filter(|result| Some(result.batch) > known));
        // None is left if a graph has been dropped and brought back, until it has published again.
        while self.results.front().is_some_and(|result| result.batch < oldest) {
            self.results.pop_front();
        }
        trim_results(&mut self.results);
        self.newest().map(|result| result.batch) > known
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn result(batch: u64) -> Published {
        Published { batch: Batch(batch), summary: Default::default(), rounds: 1, time_ms: 0 }
    }

    fn answer(oldest: u64, batches: &[u64]) -> Publishing {
        Publishing { oldest: Batch(oldest), results: batches.iter().copied().map(result).collect() }
    }

    #[test]
    fn a_graph_that_goes_quiet_keeps_no_room_for_its_busy_minute() {
        let mut catalog = Catalog::default();
        (0..2_100).for_each(|batch| _ = catalog.learn(answer(0, &[batch])));
        assert!(catalog.results.capacity() < 2_700);
        catalog.learn(answer(2_099, &[]));
        assert!(catalog.results.capacity() < 10);
    }

    #[test]
    fn a_late_answer_neither_repeats_nor_revives_a_result() {
        let mut catalog = Catalog::default();
        assert_eq!(catalog.standing(Batch(0)), Standing::Unheard);
        assert!(catalog.learn(answer(0, &[0, 2])));
        assert!(catalog.learn(answer(2, &[3, 6])));
        assert!(!catalog.learn(answer(0, &[0, 2, 3])));
        let standings = [0, 2, 4, 6, 7].map(|batch| catalog.standing(Batch(batch)));
        let readable = |batch| Standing::Readable(result(batch));
        assert_eq!(standings, [Standing::Expired, readable(2), Standing::Skipped, readable(6), Standing::Unheard]);
    }
}
